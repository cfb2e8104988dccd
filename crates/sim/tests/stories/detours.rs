//! A worker cannot reach a leader that all the nodes can.

use embedps_protocol::ShardId;
use embedps_sim::{Host, World, ms};

use crate::{SHARD, assert_no_errors, cast, tell};

fn relayed(world: &World) -> u64 {
    world.coverage().get("push answered through a relay").copied().unwrap_or(0)
}

#[test]
fn a_worker_that_is_cut_off_from_the_leader_alone_pushes_through_a_follower() {
    tell(
        |plan| plan.workload.workers = 1,
        |world| {
            let [leader, ..] = cast(world);
            let cut = world.cut(&[Host::Worker(0)], &[Host::Node(leader)], true, None);
            world.run_for(ms(4500));
            assert_no_errors(world, |_| ());
            assert_eq!(world.leader(SHARD), Some(leader));

            world.mend(cut);
            world.run_for(ms(1000));
            let before = relayed(world);
            assert_no_errors(world, |_| ());
            assert_eq!(relayed(world), before, "the detour has outlasted the cut");
        },
    );
}

#[test]
fn a_worker_that_has_never_reached_the_leaders_opens_its_tables_and_sessions_through_followers() {
    tell(
        |plan| plan.workload.workers = 1,
        |world| {
            let leader = world.leader(ShardId::CATALOG).unwrap();
            let nodes: Vec<_> = world.running().into_iter().map(Host::Node).collect();
            world.cut(&[Host::Worker(0)], &nodes, true, None);
            let (since, newcomer) = (world.now() + ms(1), world.add_worker());
            world.cut(&[Host::Worker(newcomer)], &[Host::Node(leader)], true, None);
            world.run_for(ms(7000));
            for shard in world.shards() {
                assert!(world.service(shard, since).pushes_saved > 0, "shard {shard}");
            }
            assert_eq!(world.leader(ShardId::CATALOG), Some(leader));
        },
    );
}
