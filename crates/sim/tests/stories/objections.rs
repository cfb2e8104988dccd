//! A replica comes back between the two rounds of a roll call, and objects when the others have retired.

use embedps_admin::RecoveryPlan;
use embedps_protocol::{Answer, Op};
use embedps_sim::{World, ms};

use crate::regrowth::five_replicas;
use crate::{SHARD, tell};

fn draw_plan(world: &World) -> RecoveryPlan {
    let reports = [0, 1, 2, 3, 4].map(|node| world.report(node).unwrap()).map(|it| (it.address.clone(), it));
    RecoveryPlan::draw(&world.map().unwrap(), &[reports.into()])
}

fn restart(world: &mut World, nodes: &[usize], is_readable: bool) {
    for &node in nodes {
        world.crash(node);
        world.set_unreadable(node, (!is_readable).then_some(SHARD));
        world.start(node);
    }
}

/// Returns the refusal, if one comes in that time.
fn repeat(world: &mut World, order: &Op, times: usize) -> Option<String> {
    (0..times).find_map(|_| {
        world.run_for(ms(50));
        if let Some(Ok(Answer::Refused(why))) = world.ask(0, order.clone()) {
            Some(why.to_string())
        } else {
            None
        }
    })
}

/// While the order's node is cut off, three come back and save pushes. Then all but their leader are unreadable again.
#[test]
fn a_late_objection_keeps_the_newer_pushes_and_asks_for_another_recover() {
    tell(five_replicas, |world| {
        restart(world, &[1, 2, 3, 4], false);
        world.run_for(ms(5000));
        world.expect_recover_of(SHARD);
        let order = draw_plan(world).restarts[0].op(77, world.map().unwrap());
        assert_eq!(repeat(world, &order, 1), None);
        world.run_for(ms(50));

        let (away, since) = (world.isolate(&[0]), world.now());
        restart(world, &[1, 2, 3], true);
        while world.service(SHARD, since).pushes_saved == 0 {
            assert_eq!(repeat(world, &order, 1), None);
        }
        let leader = world.leader(SHARD).unwrap();
        let others: Vec<_> = (1..5).filter(|node| *node != leader).collect();
        restart(world, &others, false);
        world.mend(away);
        // So that the others hear the call before the objection arrives.
        world.delay(0, leader, ms(100));
        let refusal = repeat(world, &order, 20).expect("the order goes ahead without saved pushes");
        assert!(refusal.contains("run `embedps recover` again"), "the refusal misleads: {refusal}");

        others.iter().for_each(|node| world.set_unreadable(*node, None));
        world.run_for(ms(10_000));
        let plan = draw_plan(world);
        let [again] = &plan.restarts[..] else { panic!("no majority has retired in this story: {plan}") };
        let node = (0..5).find(|it| world.report(*it).unwrap().address == again.node).unwrap();
        world.give_order(node, again);
    });
}
