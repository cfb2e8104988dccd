//! Seeds that fail, and have no story of their own yet. Any change of timing may make one pass without mending its bug.

use embedps_sim::run_lasting;

fn replay(seed: u64) {
    if let Err(failure) = run_lasting(seed) {
        panic!("{}", failure.message);
    }
}

/// Open bug: A very slow node can make the catalog elect again and again.
#[test]
#[should_panic(expected = "a minority keeps a group electing")]
fn a_slow_node_beside_a_paused_one_leaves_the_catalog_its_leader() {
    replay(31_000_422);
}

/// Open bug: A leader with a very slow disk can keep its shard while most pushes fail.
#[test]
#[should_panic(expected = "a sound majority does not serve")]
fn a_shard_leaves_a_leader_whose_disk_takes_seconds() {
    replay(31_003_091);
}
