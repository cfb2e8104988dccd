//! Former members whose pushes are in no checkpoint, and whose logs cannot be replayed.

use embedps_sim::{Host, Plan, World, ms};

use crate::erasures::purge;
use crate::former::{REIGNS, end_job, outlive_the_lineage, return_with_a_new_job};
use crate::remains::{end_a_second_cluster, leave_the_first_behind};
use crate::rollbacks::has_halted;
use crate::{SHARD, assert_no_errors, tell};

/// Each leaves the node down.
const HARMS: [fn(&mut World, usize); 2] = [World::damage_start_of_log, spoil_checkpoint];

fn spoil_checkpoint(world: &mut World, node: usize) {
    while world.snapshot(node).has_checkpoint_of(SHARD) {
        world.damage_checkpoint(node, SHARD);
    }
}

fn no_checkpoints(plan: &mut Plan) {
    (plan.settings.shards, plan.settings.grace, plan.limits.reigns) = (1, ms(3000), REIGNS);
    (plan.limits.checkpoint_period, plan.limits.log_bytes) = (ms(3_600_000), 1 << 30);
}

#[test]
fn former_members_whose_damaged_logs_show_pushes_halt_the_shard() {
    for harm in HARMS {
        tell(no_checkpoints, |world| {
            end_a_second_cluster(world);
            for node in 0..3 {
                harm(world, node);
                world.start(node);
            }
            let is_noticed = world.run_until(ms(10_000), |world| has_halted(world, SHARD));
            assert!(is_noticed, "the shard serves without a push");
            world.see_rollback_through();
        });
    }
}

/// The members have forgotten so old a reign, and have no other node to go to.
#[test]
fn remains_whose_log_is_not_judged_are_set_aside() {
    for harm in HARMS {
        tell(no_checkpoints, |world| {
            // Otherwise their logs would still show that reign.
            world.limits_for_next_starts().checkpoint_period = ms(1000);
            leave_the_first_behind(world);
            outlive_the_lineage(world);
            harm(world, 0);
            world.start(0);
            world.destroy(2);
            assert!(
                world.run_until(ms(20_000), |world| world.voters(SHARD).contains(&0)),
                "the repair is barred"
            );
            world.run_for(ms(6000));
            assert!(world.report(0).unwrap().has_set_aside, "a push is given up in silence");
            purge(world, 0);
        });
    }
}

/// The shard has no other node to go to. The first node has led it, and logged pushes that nobody else got.
#[test]
fn a_copy_takes_the_place_of_a_damaged_log_whose_pushes_the_members_have() {
    for harm in HARMS {
        tell(no_checkpoints, |world| {
            assert!(world.run_until(ms(10_000), |world| world.leader(SHARD) == Some(0)));
            world.run_for(ms(2000));
            let cut = world.cut(&[Host::Node(0)], &[1, 2].map(Host::Node), true, None);
            world.run_for(ms(200));
            assert!(world.replica(0, SHARD).is_some_and(|it| it.last.index > it.applied));
            world.crash(0);
            world.mend(cut);
            leave_the_first_behind(world);
            harm(world, 0);
            world.start(0);
            world.destroy(2);
            let is_repaired = world.run_until(ms(20_000), |world| world.voters(SHARD).contains(&0));
            assert!(is_repaired, "the repair is barred");
            assert!(world.coverage().contains_key("checkpoint of a former member is dismissed"));
        });
    }
}

/// They have elected leaders, with no job.
#[test]
fn damaged_logs_of_former_members_without_a_push_halt_nothing() {
    for harm in HARMS {
        tell(no_checkpoints, |world| {
            let (worker, cut) = return_with_a_new_job(world, 3);
            end_job(world, worker, 3);
            world.run_for(ms(8000));
            (0..3).for_each(|node| world.crash(node));
            (0..3).for_each(|node| harm(world, node));
            world.mend(cut);
            (0..3).for_each(|node| world.start(node));
            world.run_for(ms(10_000));
            assert!(!has_halted(world, SHARD), "a sound group halts");
            assert_eq!(world.see_rollback_through(), 0);
        });
    }
}

/// It was merely away while a second voter was replaced, and has no checkpoint that shows it. Nobody needs its node.
#[test]
fn a_record_whose_pushes_the_members_hold_goes_and_harms_nobody() {
    tell(no_checkpoints, |world| {
        leave_the_first_behind(world);
        spoil_checkpoint(world, 0);
        world.start(0);
        assert_no_errors(world, |world| world.run_for(ms(10_000)));
        assert!(!world.snapshot(0).names_a_replica_of(SHARD) && world.replica(0, SHARD).is_none());
        assert_eq!(world.status().unwrap().problems, Vec::<String>::new());
    });
}
