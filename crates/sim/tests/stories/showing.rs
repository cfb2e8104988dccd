//! Three voters of five show nothing that only two of them hold.

use embedps_protocol::{Answer, Op, ShardId};
use embedps_sim::{DiskHealth, World, ms};

use crate::regrowth::{five_replicas, regrow_on};
use crate::{SHARD, tell};

const FAULTS: [fn(&mut World, usize); 2] =
    [World::crash, |world, node| world.set_disk(node, DiskHealth::Hung)];

/// The judgement at the end needs a worker that does not rest.
fn tell_at_rest(story: impl Fn(&mut World)) {
    tell(five_replicas, |world| {
        story(world);
        world.add_worker();
    });
}

/// Returns the two voters that will be left, the group's leader first, and the third. The workers rest.
fn three_at_rest(world: &mut World, group: ShardId) -> ([usize; 2], usize) {
    regrow_on(world, 3);
    world.push_alone(ms(5000));
    world.run_for(ms(1000));
    let leaders = [SHARD, ShardId::CATALOG].map(|group| world.leader(group).unwrap());
    let (leader, third) = (world.leader(group).unwrap(), (0..3).find(|it| !leaders.contains(it)).unwrap());
    ([leader, 3 - leader - third], third)
}

#[test]
fn two_of_three_voters_of_five_show_no_push_that_the_third_lacks() {
    for fault in FAULTS {
        tell_at_rest(|world| {
            let (pair @ [leader, _], third) = three_at_rest(world, SHARD);
            let updates = |world: &World| world.replica(leader, SHARD).unwrap().updates;
            let before = updates(world);
            fault(world, third);
            world.begin_lone_push();
            assert!(
                world.run_until(ms(1000), |world| updates(world) > before),
                "the push is too late for this story"
            );
            for _ in 0..10 {
                assert!(!world.read_from(leader, SHARD), "a push shows that a minority holds");
                world.run_for(ms(100));
            }
            assert!(!world.read_from(pair[1], SHARD), "a push shows that a minority holds");

            world.start(3);
            let is_served = |world: &mut World| pair.iter().all(|node| world.read_from(*node, SHARD));
            world.eventually(|world| {
                is_served(world).then_some(()).ok_or("a fourth voter does not help".into())
            });
        });
    }
}

#[test]
fn two_of_three_voters_of_five_show_what_all_three_hold() {
    tell_at_rest(|world| {
        let (pair, third) = three_at_rest(world, SHARD);
        world.crash(third);
        world.run_for(ms(2000));
        assert!(pair.iter().all(|node| world.read_from(*node, SHARD)), "no pull is served");
        assert!(matches!(
            world.ask(world.leader(ShardId::CATALOG).unwrap(), Op::LatestMap { have: 0 }),
            Some(Ok(_))
        ));
    });
}

#[test]
fn two_of_three_voters_of_five_show_no_table_that_the_third_lacks() {
    for fault in FAULTS {
        tell_at_rest(|world| {
            let ([leader, _], third) = three_at_rest(world, ShardId::CATALOG);
            let spec = world.map().unwrap().tables.tables[0].spec;
            fault(world, third);
            world.tell_as(leader, false, Op::CreateTable { name: "late".into(), spec: Box::new(spec) });
            let is_made = |world: &World| world.map().unwrap().tables.named("late").is_some();
            assert!(world.run_until(ms(1000), is_made), "the table is too late for this story");
            world.run_for(ms(5000));
            let is_shown = |world: &mut World| {
                let leader = world.leader(ShardId::CATALOG).unwrap_or(leader);
                matches!(world.ask(leader, Op::LatestMap { have: 0 }), Some(Ok(Answer::Map(_))))
            };
            assert!(!is_shown(world), "a table shows that a minority holds");

            world.start(3);
            world.eventually(|world| {
                is_shown(world).then_some(()).ok_or("a fourth voter does not help".into())
            });
        });
    }
}
