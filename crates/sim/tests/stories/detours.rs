//! A worker cannot reach a leader that all the nodes can.

use embedps_protocol::peer::Lane;
use embedps_protocol::{Answer, Op, ShardId};
use embedps_sim::{Host, Plan, World, ms};

use crate::{SHARD, assert_no_errors, cast, tell};

fn one_worker(plan: &mut Plan) {
    (plan.workload.workers, plan.timeouts) = (1, true);
}

fn relayed(world: &World) -> u64 {
    world.coverage().get("push answered through a relay").copied().unwrap_or(0)
}

#[test]
fn a_worker_that_is_cut_off_from_the_leader_alone_pushes_through_a_follower() {
    tell(one_worker, |world| {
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
    });
}

#[test]
fn a_worker_that_has_never_reached_the_leaders_opens_its_tables_and_sessions_through_followers() {
    tell(one_worker, |world| {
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
    });
}

/// The first copy of a creation waits at a paused node. Its client tries elsewhere, and then drops the table.
fn late_creation(at_relay: bool) {
    tell(
        |_| (),
        |world| {
            let leader = world.leader(ShardId::CATALOG).unwrap();
            let relay = world.voters(ShardId::CATALOG).into_iter().find(|it| *it != leader).unwrap();
            let spec = world.map().unwrap().tables.tables[0].spec;
            let create = Op::CreateTable { name: "ghost".into(), spec: Box::new(spec) };
            let paused = if at_relay { relay } else { leader };
            world.pause(paused);
            world.tell_as(paused, at_relay, create.clone());
            world.tell_fenced(paused, world.map().unwrap().version, create.clone());
            world.run_for(ms(2500));
            let leader = world.leader(ShardId::CATALOG).unwrap();
            let Some(Ok(Answer::Table { table, .. })) = world.ask(leader, create) else {
                panic!("not created")
            };
            assert_eq!(world.ask(leader, Op::DropTable { id: table.id }), Some(Ok(Answer::Done)));
            world.run_for(ms(500));
            assert!(world.map().unwrap().tables.named("ghost").is_none());
            world.resume(paused);
            world.run_for(ms(2000));
            assert!(world.map().unwrap().tables.named("ghost").is_none(), "a dropped table is back");
        },
    );
}

#[test]
fn a_paused_leader_brings_no_dropped_table_back() {
    late_creation(false);
}

#[test]
fn a_paused_relay_brings_no_dropped_table_back() {
    late_creation(true);
}

#[test]
fn a_table_is_created_through_a_follower_while_others_are_created() {
    tell(one_worker, |world| {
        let leader = world.leader(ShardId::CATALOG).unwrap();
        let relay = world.voters(ShardId::CATALOG).into_iter().find(|it| *it != leader).unwrap();
        let (version, spec) = world.map().map(|map| (map.version, map.tables.tables[0].spec)).unwrap();
        let create = |name: &str| Op::CreateTable { name: name.into(), spec: Box::new(spec) };
        assert!(matches!(world.ask(leader, create("direct")), Some(Ok(Answer::Table { .. }))));
        world.tell_fenced(relay, version, create("relayed"));
        assert!(world.run_until(ms(1000), |world| world.map().unwrap().tables.named("relayed").is_some()));
    });
}

/// The second follower passes the pushes on, and so seems a way. But it gets only the answers that leave with another
/// worker's entries.
#[test]
fn a_worker_is_served_though_one_relay_cannot_send_and_the_other_loses_answers() {
    tell(
        |plan| (plan.settings.shards, plan.timeouts, plan.workload.step) = (1, true, ms(100)),
        |world| {
            let [leader, mute, deaf] = cast(world);
            world.cut(&[Host::Worker(0)], &[Host::Node(leader)], true, None);
            world.cut_lane(mute, leader, Lane::Log);
            world.cut_lane(leader, deaf, Lane::Control);
            let cut_at = world.now();
            world.run_for(ms(20_000));
            let slowest = world.acknowledgements(0, cut_at).pop().expect("no push is saved");
            // Any dead link costs four seconds, and the leader needs one to find that its answers are lost.
            assert!(slowest < ms(6000), "a push waits for {slowest:?}");
            let since = world.now();
            world.run_for(ms(30_000));
            let saved = world.acknowledgements(0, since).len();
            println!("the slowest took {slowest:?}, and then {saved} were saved");
            assert!(saved > 100, "the worker is kept waiting: {saved} pushes of 300 are saved");
        },
    );
}
