//! Nodes of unequal speed, whose time follows the replicas that they hold and lead. Workers go at the pace of the slowest.

use std::time::Duration;

use embedps_protocol::peer::Announcement;

use super::super::Balancer;
use super::*;

const ROWS_PER_S: f64 = 1000.0;

/// A cluster under load.
struct Bench {
    cluster: Cluster,
    balancer: Balancer,
    period: Duration,
    /// The CPU shows only this part of the work. The rest is a disk's or a link's.
    seen_share: f64,
    /// Of the offered load, in the last sample.
    pace: f64,
    busy: Vec<u8>,
    clients: u32,
    /// Of the nodes that set the pace.
    backlog: Duration,
}

impl Bench {
    fn new(nodes: usize, shards: u32) -> Self {
        let (cluster, period) = (Cluster::new(&vec![""; nodes], shards, 3), Duration::from_millis(500));
        Self {
            cluster,
            balancer: Balancer::default(),
            period,
            seen_share: 1.0,
            pace: 1.0,
            busy: Vec::new(),
            clients: 0,
            backlog: Duration::from_secs(5),
        }
    }

    /// A replica keeps a node busy for `percent(node)`, and a leader for half as much again. Returns how often a relief has changed.
    fn work(&mut self, seconds: u64, percent: impl Fn(usize) -> f64) -> usize {
        let mut changes = 0;
        for _ in 0..Duration::from_secs(seconds).div_duration_f64(self.period) as usize {
            let said = self.announcements(&percent);
            self.busy = said.values().map(|it| it.busy_percent).collect();
            changes += self.judge(&said);
        }
        changes
    }

    fn judge(&mut self, said: &BTreeMap<Address, Announcement>) -> usize {
        let changes = self.balancer.sample(&self.cluster.map, said.iter(), self.period);
        self.cluster.reliefs.extend(changes.iter().map(|(node, relief)| ((*node).clone(), *relief)));
        self.cluster.advice = self.balancer.advice();
        self.cluster.finish_moves();
        self.cluster.plan();
        changes.len()
    }

    fn announcements(&mut self, percent: impl Fn(usize) -> f64) -> BTreeMap<Address, Announcement> {
        let map = &self.cluster.map;
        let nodes = Vec::from_iter(self.cluster.facts().up.into_iter().map(|(node, usage)| {
            let leading =
                Vec::from_iter(map.shard_ids().filter(|it| map.shards[it.0 as usize].target[0] == node));
            let number = map.nodes.keys().position(|it| *it == node).unwrap();
            let demand = (usage.sizes.len() as f64 + leading.len() as f64 / 2.0) * percent(number);
            (node, usage, leading, demand)
        }));
        let most = nodes.iter().map(|(.., demand)| *demand).fold(100.0, f64::max);
        self.pace = 100.0 / most;
        let rows = ROWS_PER_S * self.pace;
        let announce = |(node, usage, leading, demand): (Address, Usage, Vec<ShardId>, f64)| {
            let load = |shard| (rows / 3.0 + if leading.contains(shard) { rows } else { 0.0 }) as u32;
            let said = Announcement {
                loads: usage.sizes.iter().map(|(shard, _)| (*shard, load(shard))).collect(),
                pushes: leading.iter().map(|shard| (*shard, rows as u32)).collect(),
                busy_percent: (demand * self.pace * self.seen_share) as u8,
                backlog: if demand >= most { self.backlog } else { Duration::from_millis(20) },
                sizes: usage.sizes.clone(),
                leading: leading.clone(),
                relief: usage.relief,
                clients: self.clients,
                ..Default::default()
            };
            (node, said)
        };
        nodes.into_iter().map(announce).collect()
    }

    /// The numbers of the nodes that hold the first shard.
    fn first_set(&self) -> Vec<usize> {
        let target = &self.cluster.map.shards[0].target;
        (0..self.cluster.map.nodes.len()).filter(|node| target.contains(&address(*node))).collect()
    }
}

fn slowed(nodes: &[usize], factor: f64, usual: f64) -> impl Fn(usize) -> f64 {
    move |node| if nodes.contains(&node) { usual * factor } else { usual }
}

#[test]
fn a_slow_node_gives_up_its_leads_and_then_replicas_and_gets_them_back_once_it_is_quick() {
    for (slowdown, loses_replicas) in [(1.35, false), (2.0, true)] {
        let mut bench = Bench::new(12, 48);
        let percent = slowed(&[5], slowdown, 4.6);
        bench.work(75, &percent);
        let (cluster, busy) = (&bench.cluster, bench.busy.clone());
        assert!(busy.iter().all(|percent| *percent < 83), "{busy:?}");
        assert_eq!((cluster.leads()[5], cluster.copies > 0, cluster.most_partners()), (0, loses_replicas, 2));
        assert_eq!((bench.work(1250, &percent), &bench.busy), (0, &busy), "the work goes to and fro");

        bench.work(2000, |_| 4.6);
        assert_eq!((bench.cluster.replicas(), bench.cluster.leads()), (vec![12; 12], vec![4; 12]));
    }
}

#[test]
fn leads_go_to_the_partner_that_has_time_for_as_long_as_it_has() {
    // The first set has one quick node, and the second none that could lead two shards.
    let mut bench = Bench::new(9, 9);
    let percent = |node: usize| [24.0, 27.0, 13.0, 25.0, 23.0, 20.5, 23.0, 23.0, 23.0][node];
    bench.work(75, percent);
    assert_eq!((bench.cluster.leads(), bench.cluster.copies), (vec![0, 0, 3, 1, 1, 1, 1, 1, 1], 0));
    let busy = bench.busy.clone();
    assert_eq!((bench.work(1250, percent), &bench.busy), (0, &busy), "the work goes to and fro");

    // The quick one's neighbours wake up. With all the leads, it still seems to cost less than its partners.
    bench.work(30, |node| if node < 3 { 21.0 } else { percent(node) });
    assert!(bench.cluster.leads()[2] < 3);
}

#[test]
fn nobody_is_relieved_if_all_are_busy_or_none_or_only_the_one_that_leads() {
    assert_eq!(Bench::new(6, 12).work(50, |node| 12.5 + node as f64 / 2.0), 0);
    assert_eq!(Bench::new(6, 12).work(50, |node| 1.0 + node as f64), 0);
    assert_eq!(Bench::new(3, 1).work(50, |_| 60.0), 0);
}

#[test]
fn a_node_that_is_quick_again_gets_its_work_back_though_it_is_busy_now_and_then() {
    let mut bench = Bench::new(12, 48);
    bench.work(75, slowed(&[5], 2.0, 4.6));
    assert_eq!(bench.cluster.leads()[5], 0);
    let samples = std::cell::Cell::new(0_u32);
    let writes_checkpoint = || samples.replace(samples.get() + 1).is_multiple_of(100);
    bench.work(2500, |node| if node == 5 && writes_checkpoint() { 20.0 } else { 4.6 });
    assert_eq!((bench.cluster.replicas(), bench.cluster.leads()), (vec![12; 12], vec![4; 12]));
}

#[test]
fn a_set_at_half_speed_sheds_shards_in_one_step_within_a_minute_however_little_its_cpu_shows() {
    for (nodes, shards, period_ms, seen_share) in
        [(12, 48, 500, 1.0), (12, 48, 500, 0.6), (513, 2052, 5000, 0.7)]
    {
        let mut bench =
            Bench { period: Duration::from_millis(period_ms), seen_share, ..Bench::new(nodes, shards) };
        let (set, full) = (bench.first_set(), 100.0 / (3.5 * f64::from(shards) / nodes as f64));
        assert_eq!(bench.work(55, slowed(&set, 2.0, 0.8 * full)), 3, "one step for each member");
        assert!(bench.pace > 0.95, "{} of the load among {nodes} nodes", bench.pace);
        let copies = bench.cluster.copies;
        bench.work(100, slowed(&set, 2.0, 0.8 * full));
        assert_eq!((bench.cluster.copies, bench.cluster.most_partners()), (copies, 2));
    }
}

#[test]
fn nothing_is_copied_among_equal_sets_however_overloaded_or_through_a_dip() {
    // The backlog gathers at whichever node has a few percent more work.
    let mut bench = Bench::new(12, 48);
    bench.work(600, |node| 20.0 + node as f64 / 10.0);
    let set = bench.first_set();
    for _ in 0..5 {
        bench.work(20, slowed(&set, 2.0, 6.0));
        bench.work(30, |_| 6.0);
    }
    assert_eq!(bench.cluster.copies, 0);
}

#[test]
fn sets_that_have_all_been_behind_at_this_load_are_not_taken_for_quicker_because_their_cores_are_idle() {
    let mut bench = Bench { seen_share: 0.3, ..Bench::new(12, 48) };
    bench.work(10, |_| 20.0);
    let set = bench.first_set();
    bench.work(600, slowed(&set, 1.03, 20.0));
    assert_eq!(bench.cluster.copies, 0);
}

#[test]
fn a_set_whose_member_has_just_returned_keeps_its_shards_and_leads() {
    let mut bench = Bench::new(12, 48);
    let set = bench.first_set();
    bench.cluster.set(set[0], NodeState::Active, false);
    let mut changes = bench.work(60, slowed(&set, 2.0, 6.0));
    bench.cluster.set(set[0], NodeState::Active, true);
    changes += bench.work(60, slowed(&set, 2.0, 6.0));
    assert_eq!((changes, bench.cluster.copies), (0, 0));
}

#[test]
fn a_slow_sets_shards_go_only_to_sets_that_have_the_time_and_the_memory() {
    let mut bench = Bench::new(15, 15);
    bench.cluster.shard_bytes = 100;
    let sets = Vec::from_iter((0..5).map(|set| Vec::from_iter(3 * set..3 * set + 3)));
    (0..15).for_each(|node| bench.cluster.set_limit(node, if sets[2].contains(&node) { 480 } else { 560 }));
    bench.work(120, |node| [60.0, 50.0, 20.0, 22.0, 25.0][node / 3]);
    let held = bench.cluster.replicas();
    assert!(held[0] < 3 && held[3] <= 3 && held[6] == 3 && held[9] == 4, "{held:?}");
}

/// What one node of a set with three shards says, as real machines have under 3,000 workers.
#[derive(Clone, Copy)]
struct Seen {
    busy_percent: u8,
    backlog_s: f64,
    pulled: u32,
}

const fn seen(busy_percent: u8, backlog_s: f64, pulled: u32) -> Seen {
    Seen { busy_percent, backlog_s, pulled }
}

impl Bench {
    /// `pushed` has the pace of the shard that each node led at first. Returns the nodes' leads afterwards.
    fn replay(&mut self, seconds: u32, pushed: [u32; 3], nodes: impl Fn(f64) -> [Seen; 3]) -> Vec<usize> {
        let first_map = Cluster::new(&[""; 3], 3, 3).map;
        let pace = |shard: ShardId| {
            pushed[(0..3).position(|it| address(it) == first_map.shards[shard.0 as usize].target[0]).unwrap()]
        };
        for sample in 0..2 * seconds {
            let mut said = self.announcements(|_| 1.0);
            for (said, seen) in said.values_mut().zip(nodes(f64::from(sample) / 2.0)) {
                (said.busy_percent, said.backlog) =
                    (seen.busy_percent, Duration::from_secs_f64(seen.backlog_s));
                said.pushes.iter_mut().for_each(|(shard, rows)| *rows = pace(*shard));
                for (shard, rows) in &mut said.loads {
                    *rows = seen.pulled / 3 + if said.leading.contains(shard) { pace(*shard) } else { 0 };
                }
            }
            self.judge(&said);
        }
        self.cluster.leads()
    }
}

#[test]
fn the_leads_of_a_saturated_set_stay_though_the_node_with_the_backlog_gets_less_done() {
    for partners_percent in [86, 95] {
        let [behind, partner] = [seen(100, 20.0, 0), seen(partners_percent, 0.05, 210)];
        let mut bench = Bench::new(3, 3);
        assert_eq!(bench.replay(300, [110, 130, 130], |_| [behind, partner, partner]), [1, 1, 1]);
        assert!(bench.cluster.reliefs.values().all(|it| !it.has_leads_by_cost()));
    }
    let [behind, partner] = [seen(100, 20.0, 0), seen(95, 0.05, 210)];
    assert_eq!(Bench::new(3, 3).replay(300, [95, 142, 144], |_| [behind, partner, partner]), [1, 1, 1]);
}

#[test]
fn a_node_that_works_its_backlog_off_keeps_its_lead_and_one_that_cannot_does_not() {
    let leads = |falls_by: f64| {
        let (mut bench, partner) = (Bench::new(3, 3), seen(55, 0.02, 150));
        bench.replay(30, [100; 3], |_| [seen(100, 10.0, 100); 3]);
        bench.replay(20, [100; 3], |second| [seen(100, 10.0 - falls_by * second, 0), partner, partner])[0]
    };
    assert_eq!([leads(0.5), leads(0.0)], [1, 0]);
}

#[test]
fn a_lead_returns_within_seconds_if_its_heir_falls_behind_unless_the_first_node_is_still_full() {
    let leads = |first_percent| {
        let mut bench = Bench::new(3, 3);
        let slowed = [seen(100, 2.0, 0), seen(60, 0.02, 150), seen(55, 0.02, 150)];
        assert_eq!(bench.replay(10, [100; 3], |_| slowed), [0, 1, 2]);
        bench.replay(20, [85; 3], |_| [seen(first_percent, 0.0, 100), seen(80, 0.02, 150), seen(100, 8.0, 0)])
    };
    assert_eq!([leads(83), leads(97)], [[1, 1, 1], [0, 1, 2]]);
}

#[test]
fn no_node_is_found_slow_while_a_crowd_connects() {
    for period_ms in [500, 5000] {
        let mut bench = Bench { period: Duration::from_millis(period_ms), ..Bench::new(3, 3) };
        let mut changes = bench.work(10, |_| 10.0);
        bench.clients = 3000;
        changes += bench.work(55, slowed(&[0], 3.0, 15.0));
        assert_eq!(changes, 0);
        assert!(bench.work(55, slowed(&[0], 3.0, 15.0)) > 0, "one that stays slow is never found");
    }
}

#[test]
fn a_full_set_without_a_backlog_sheds_shards_only_if_it_is_plainly_slower() {
    let copies = [1.5, 2.4].map(|slowdown| {
        let mut bench = Bench { backlog: Duration::from_millis(25), ..Bench::new(12, 48) };
        bench.work(55, slowed(&bench.first_set(), slowdown, 6.0));
        bench.cluster.copies
    });
    assert!(copies[0] == 0 && copies[1] > 0, "{copies:?}");
}

#[test]
fn in_a_crowd_only_a_lasting_backlog_costs_a_node_its_lead_and_a_lull_brings_that_back() {
    let (mut bench, partner) = (Bench { clients: 3000, ..Bench::new(3, 3) }, seen(60, 0.02, 150));
    let now_and_then =
        |second: f64| [seen(98, if second % 20.0 < 2.0 { 3.0 } else { 0.1 }, 0), partner, partner];
    assert_eq!(bench.replay(200, [100; 3], now_and_then), [1, 1, 1]);
    assert_eq!(bench.replay(10, [100; 3], |_| [seen(100, 2.0, 0), partner, partner])[0], 0);
    assert_eq!(
        bench.replay(20, [0; 3], |_| [seen(60, 0.0, 0), seen(20, 0.0, 0), seen(20, 0.0, 0)]),
        [1, 1, 1]
    );
}

#[test]
fn a_lead_that_is_missed_returns_while_a_crowd_connects() {
    let (mut bench, partner) = (Bench::new(3, 3), seen(55, 0.02, 150));
    assert_eq!(bench.replay(10, [100; 3], |_| [seen(100, 2.0, 0), partner, partner])[0], 0);
    bench.clients = 3000;
    let behind = seen(100, 9.0, 150);
    assert_eq!(bench.replay(20, [80; 3], |_| [seen(83, 0.0, 0), behind, behind]), [1, 1, 1]);
}
