use super::*;

fn seats(cluster: &Cluster) -> usize {
    cluster.map.catalog.target.len()
}

#[test]
fn the_catalog_has_five_replicas_from_15_nodes_and_three_again_below_9() {
    assert_eq!([14, 15, 600].map(|nodes| seats(&Cluster::new(&[""].repeat(nodes), 30, 3))), [3, 5, 5]);
    let mut cluster = Cluster::new(&["a", "b", "c"], 30, 3);
    for nodes in 4..=15 {
        cluster.add(["a", "b", "c"][(nodes - 1) % 3]);
        cluster.settle();
        assert_eq!(voters(&cluster.map.catalog).len(), if nodes < 15 { 3 } else { 5 });
    }
    for left in (3..15).rev() {
        cluster.assert_spread();
        cluster.set(left, NodeState::Draining, true);
        cluster.settle();
        assert_eq!(seats(&cluster), if left < 9 { 3 } else { 5 });
        assert!(cluster.map.catalog.target.iter().all(|node| cluster.is_usable(node)));
    }
}

#[test]
fn five_replicas_give_no_zone_or_host_more_power_than_three() {
    let mut lopsided = Cluster::new(&[&["a"; 14][..], &["b", "c"]].concat(), 16, 3);
    lopsided.settle();
    let on_hosts = |hosts: usize| {
        let nodes = (0..20).map(|nth| (format!("h{}:{nth}", nth % hosts).as_str().into(), info("")));
        seats(&Cluster::of(nodes.collect(), 20, 3))
    };
    assert_eq!([seats(&lopsided), on_hosts(4), on_hosts(5)], [3, 3, 5]);
}

#[test]
fn a_zone_gets_two_of_five_replicas_only_if_one_could_be_rebuilt_without_it() {
    let seats = ["aabbc", "aaabbbc", "aabcd", "aabbcc", "aabbcd", "abcde"].map(|hosts| {
        let node = |nth: usize| (format!("h{}:{nth}", nth / 3).as_str().into(), info(&hosts[nth / 3..][..1]));
        let mut cluster = Cluster::of((0..3 * hosts.len()).map(node).collect(), 9, 3);
        cluster.settle();
        seats(&cluster)
    });
    assert_eq!(seats, [3, 3, 3, 5, 5, 5]);
}

#[test]
fn a_catalog_that_has_grown_to_five_leaves_the_seeds() {
    let mut cluster = Cluster::new(&[""; 3], 15, 3);
    (0..12).for_each(|_| cluster.add(""));
    cluster.seeds = (0..3).map(address).collect();
    cluster.settle();
    let on_seeds = cluster.map.catalog.target.iter().filter(|node| cluster.seeds.contains(node));
    assert!(seats(&cluster) == 5 && on_seeds.count() <= 2);
}
