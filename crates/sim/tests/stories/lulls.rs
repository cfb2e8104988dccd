//! A worker that waits for each push. No later one comes to wake what has fallen asleep.

use embedps_sim::{Plan, Weather, World, ms};

const SEEDS: u64 = 40;

/// As for a snapshot of all disks, on a busy machine. The seed chooses how young the cluster is, and who is late.
#[test]
fn a_lone_push_is_answered_after_all_nodes_were_paused() {
    for seed in 0..SEEDS {
        println!("with seed {seed}");
        let mut plan = Plan::calm(seed);
        plan.workload.workers = 1;
        let mut world = World::found(plan);
        let disk_delay = world.draw_span(ms(1)..=ms(40));
        world.weather = Weather { disk_delay, batching: 0.5, ..Weather::CALM };
        for _ in 0..4 {
            (0..3).for_each(|_| world.push_alone(ms(5000)));
            let lull = world.draw_span(ms(1)..=ms(1000)) / 2;
            world.run_for(lull);
            let mut ends: Vec<_> = (0..3).map(|node| (world.draw_span(ms(300)..=ms(900)), node)).collect();
            for node in 0..3 {
                let skew = world.draw_span(ms(1)..=ms(100)) / 2;
                world.run_for(skew);
                world.pause(node);
            }
            ends.sort_unstable();
            let paused = world.now();
            world.run_for(ends[0].0);
            world.begin_lone_push();
            for (end, node) in ends {
                world.run_for((paused + end).saturating_sub(world.now()));
                world.resume(node);
            }
            world.push_alone(ms(5000));
        }
    }
}
