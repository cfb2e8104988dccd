//! One file of a disk goes back, and the others stay.

use embedps_sim::{Plan, ms};

use crate::{SHARD, cast, short_log, tell};

/// The log has given up all of an idle shard's entries, so no gap shows, and the mark vouches for it.
#[test]
fn an_old_checkpoint_does_not_pass_for_current_beside_a_trimmed_log() {
    tell(short_log, |world| {
        let [paused, old, lagging] = cast(world);
        let image = world.snapshot(old);
        world.crash(lagging);
        world.run_for(ms(1000));
        world.push_alone(ms(2000));
        world.run_for(ms(8000));
        world.pause(paused);
        world.replace_checkpoint(old, SHARD, &image);
        [old, lagging].into_iter().for_each(|node| world.start(node));
        world.run_for(ms(3000));
        assert!(world.replica(old, SHARD).is_none(), "a replica that lacks confirmed pushes takes part");
        world.add_worker();
    });
}

/// The checkpoint's stamps then name indexes at which the log has a deposed leader's entries.
#[test]
fn a_truncated_log_does_not_commit_a_deposed_leaders_entries() {
    let slow_checkpoints = |plan: &mut Plan| {
        (plan.settings.shards, plan.limits.piece_bytes) = (1, 32);
        plan.limits.checkpoint_period = ms(20_000);
    };
    tell(slow_checkpoints, |world| {
        let [deposed, ..] = cast(world);
        assert!(world.run_until(ms(60_000), |world| !world.has_draft(deposed, SHARD)));
        assert!(world.run_until(ms(60_000), |world| world.has_draft(deposed, SHARD)));
        let cut = world.isolate(&[deposed]);
        world.run_for(ms(400));
        let (image, id) = (world.snapshot(deposed), world.replica(deposed, SHARD).unwrap().id);
        world.pause(deposed);
        (0..2).for_each(|worker| world.put_worker_to_sleep(worker, ms(20_000)));
        world.run_for(ms(3000));
        world.mend(cut);
        world.resume(deposed);
        assert!(world.run_until(ms(60_000), |world| !world.has_draft(deposed, SHARD)));
        world.roll_back_log(deposed, image);
        world.start(deposed);
        world.run_for(ms(3000));
        assert!(world.replica(deposed, SHARD).is_none_or(|it| it.id != id), "the files pass for a pair");
    });
}
