//! Damage on the disk costs no more than it must.

use embedps_sim::ms;

use crate::{SHARD, cast, tell};

/// Both replicas that have a push find its entry damaged, as they read it for the third. Their rows still have it.
#[test]
fn a_damaged_entry_does_not_cost_the_rows_that_have_it() {
    tell(
        |plan| plan.limits.log_cache_bytes = 1 << 10,
        |world| {
            let [a, b, away] = cast(world);
            world.crash(away);
            world.run_for(ms(20_000));
            [a, b].into_iter().for_each(|node| world.damage_entry(node, SHARD));
            let ids = [a, b].map(|node| world.replica(node, SHARD).unwrap().id);
            world.start(away);
            world.settle();
            let now = [a, b].map(|node| world.replica(node, SHARD).unwrap().id);
            assert_eq!(now, ids, "a replica with sound rows was given up");
            assert!(world.coverage().contains_key("damaged entry replaced by a checkpoint"));
        },
    );
}
