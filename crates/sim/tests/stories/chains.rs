//! Copies with several parcels under way.

use embedps_protocol::Durability;
use embedps_sim::{Host, Plan, World, ms};

use crate::{SHARD, cast, tell};

const CHAINED: &str = "parcel follows another unasked";

/// After ten seconds the shard takes hundreds of pieces.
fn many_pieces(plan: &mut Plan) {
    (plan.settings.shards, plan.workload.model_rows, plan.workload.step) = (1, 5000, ms(5));
    plan.limits.piece_bytes = 64;
}

fn count(world: &World, path: &str) -> u64 {
    world.coverage().get(path).copied().unwrap_or(0)
}

fn has_copied(world: &World, node: usize) -> bool {
    world.replica(node, SHARD).is_some_and(|it| it.fresh) && world.voters(SHARD).contains(&node)
}

/// Returns the [`cast`], whose last node has lost its disk and is a round trip of 40 ms away.
fn lose_a_distant_replica(world: &mut World) -> [usize; 3] {
    world.run_for(ms(10_000));
    let nodes @ [leader, source, copier] = cast(world);
    world.wipe(copier);
    [leader, source].into_iter().for_each(|node| world.delay(node, copier, ms(20)));
    world.start(copier);
    nodes
}

#[test]
fn a_distant_copy_needs_no_round_trip_for_each_piece() {
    tell(many_pieces, |world| {
        let [.., copier] = lose_a_distant_replica(world);
        assert!(world.run_until(ms(10_000), |world| count(world, CHAINED) > 0));
        let began = world.now();
        assert!(world.run_until(ms(60_000), |world| world.replica(copier, SHARD).is_some_and(|it| it.whole)));
        let (parcels, round_trips) = (count(world, CHAINED), (world.now() - began).as_millis() as u64 / 40);
        assert!(parcels > 3 * round_trips, "{parcels} parcels in {round_trips} round trips");
    });
}

#[test]
fn a_copy_goes_on_through_shuffled_parcels_and_the_loss_of_its_source() {
    let stage = |plan: &mut Plan| {
        many_pieces(plan);
        (plan.weather.reordering, plan.weather.duplication) = (0.2, 0.1);
    };
    tell(stage, |world| {
        let [_, source, copier] = lose_a_distant_replica(world);
        assert!(world.run_until(ms(30_000), |world| count(world, CHAINED) > 10));
        world.crash(source);
        world.run_for(ms(1000));
        world.start(source);
        assert!(world.run_until(ms(120_000), |world| has_copied(world, copier)));
    });
}

#[test]
fn a_copy_that_loses_a_parcel_does_not_turn_to_a_voter_that_cannot_hear_it() {
    tell(many_pieces, |world| {
        let [deaf, source, copier] = lose_a_distant_replica(world).map(|it| [Host::Node(it)]);
        assert!(world.run_until(ms(30_000), |world| count(world, CHAINED) > 10));
        world.cut(&copier, &deaf, false, None);
        let cut = world.cut(&source, &copier, false, None);
        world.run_for(ms(300));
        world.mend(cut);
        let before = count(world, CHAINED);
        assert!(world.run_until(ms(3500), |world| count(world, CHAINED) > before), "the copy stands still");
    });
}

/// Each voter in turn crashes, is replaced on a node with a slow disk, and returns. If the loss excused the learners from
/// their checkpoints, all would vote without one, and the old nodes would delete all that `recover` could start from.
#[test]
fn in_memory_repairs_in_quick_succession_leave_the_shard_its_checkpoints() {
    let stage = |plan: &mut Plan| {
        (plan.settings.shards, plan.workload.model_rows, plan.limits.piece_bytes) = (1, 300, 16);
        (plan.settings.durability, plan.limits.checkpoint_period) = (Durability::Memory, ms(10_000));
        plan.settings.grace = ms(2000);
    };
    tell(stage, |world| {
        let holders = |world: &World| {
            world.running().into_iter().filter(|node| world.has_checkpoint(*node, SHARD)).count()
        };
        assert!(world.run_until(ms(30_000), |world| holders(world) == 3));
        for old in cast(world) {
            let new = world.add_node();
            world.slow_disk(new, ms(100));
            world.crash(old);
            assert!(world.run_until(ms(300_000), |world| has_copied(world, new)));
            world.start(old);
            world.eventually(|world| world.try_drain(old));
            assert!(world.run_until(ms(300_000), |world| !world.has_checkpoint(old, SHARD)));
            assert_eq!(holders(world), 3, "a checkpoint is deleted before another has taken its place");
        }
    });
}
