//! Nodes of unequal speed, whose time follows the replicas that they hold and lead.

use embedps_protocol::peer::Announcement;

use super::super::Relief;
use super::*;

impl Cluster {
    /// A replica keeps a node busy for `percent(node)`, and a leader for half as much again. Returns how busy the nodes
    /// are after so many samples, and how often a relief has changed.
    fn work(&mut self, samples: usize, percent: impl Fn(usize) -> f64) -> (Vec<u8>, usize) {
        let (mut relief, mut busy, mut changes) = (Relief::default(), Vec::new(), 0);
        for _ in 0..samples {
            let announce = |(number, (node, usage)): (usize, (Address, Usage))| {
                let leads = |shard: &ShardId| self.map.shards[shard.0 as usize].target[0] == node;
                let leading = Vec::from_iter(self.map.shard_ids().filter(leads));
                let work = usage.sizes.len() as f64 + leading.len() as f64 / 2.0;
                let (busy_percent, relief) = ((work * percent(number)).min(100.0) as u8, usage.relief);
                (
                    node,
                    Announcement { sizes: usage.sizes, leading, busy_percent, relief, ..Default::default() },
                )
            };
            let said = BTreeMap::from_iter(self.facts().up.into_iter().enumerate().map(announce));
            busy = said.values().map(|it| it.busy_percent).collect();
            for (node, steps) in relief.sample(&self.map, said.iter(), &vec![1000; self.map.shards.len()]) {
                self.reliefs.insert(node.clone(), steps);
                changes += 1;
            }
            self.costs = relief.costs();
            self.finish_moves();
            self.plan();
        }
        (busy, changes)
    }
}

#[test]
fn a_slow_node_gives_up_its_leads_and_then_replicas_and_gets_them_back_once_it_is_quick() {
    for (slowdown, loses_replicas) in [(1.35, false), (2.0, true)] {
        let mut cluster = Cluster::new(&[""; 12], 48, 3);
        let percent = |node| if node == 5 { 4.6 * slowdown } else { 4.6 };
        let (busy, _) = cluster.work(150, percent);
        assert!(busy.iter().all(|percent| *percent < 83), "{busy:?}");
        assert_eq!((cluster.leads()[5], cluster.copies > 0, cluster.most_partners()), (0, loses_replicas, 2));
        assert_eq!(cluster.work(2500, percent), (busy, 0), "the work goes to and fro");

        cluster.work(4000, |_| 4.6);
        assert_eq!((cluster.replicas(), cluster.leads()), (vec![12; 12], vec![4; 12]));
    }
}

#[test]
fn leads_go_to_the_partner_that_has_time_for_as_long_as_it_has() {
    // The first set has one quick node, and the second none that could lead two shards.
    let mut cluster = Cluster::new(&[""; 9], 9, 3);
    let percent = |node: usize| [24.0, 27.0, 13.0, 25.0, 23.0, 20.5, 23.0, 23.0, 23.0][node];
    let (busy, _) = cluster.work(150, percent);
    assert_eq!((cluster.leads(), cluster.copies), (vec![0, 0, 3, 1, 1, 1, 1, 1, 1], 0));
    assert_eq!(cluster.work(2500, percent), (busy, 0), "the work goes to and fro");

    // The quick one's neighbours wake up. With all the leads, it still seems to cost less than its partners.
    cluster.work(40, |node| if node < 3 { 21.0 } else { percent(node) });
    assert!(cluster.leads()[2] < 3);
}

#[test]
fn nobody_is_relieved_if_all_are_busy_or_none_or_only_the_one_that_leads() {
    assert_eq!(Cluster::new(&[""; 6], 12, 3).work(100, |node| 12.5 + node as f64).1, 0);
    assert_eq!(Cluster::new(&[""; 6], 12, 3).work(100, |node| 1.0 + node as f64).1, 0);
    assert_eq!(Cluster::new(&[""; 3], 1, 3).work(100, |_| 60.0).1, 0);
}

#[test]
fn a_node_that_is_quick_again_gets_its_work_back_though_it_is_busy_now_and_then() {
    let mut cluster = Cluster::new(&[""; 12], 48, 3);
    cluster.work(150, |node| if node == 5 { 9.2 } else { 4.6 });
    assert_eq!(cluster.leads()[5], 0);
    let samples = std::cell::Cell::new(0_u32);
    let writes_checkpoint = || samples.replace(samples.get() + 1).is_multiple_of(100);
    cluster.work(5000, |node| if node == 5 && writes_checkpoint() { 20.0 } else { 4.6 });
    assert_eq!((cluster.replicas(), cluster.leads()), (vec![12; 12], vec![4; 12]));
}
