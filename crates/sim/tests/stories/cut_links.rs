//! Two voters cannot reach each other, and both reach a third.

use embedps_protocol::ShardId;
use embedps_protocol::peer::Lane;
use embedps_sim::{Host, Plan, World, ms};

use crate::{SHARD, cast, elections, tell};

fn one_shard(plan: &mut Plan) {
    plan.settings.shards = 1;
}

/// Both ways, either way alone, and only the connection for small notes.
const CUTS: [fn(&mut World, usize, usize); 4] = [
    |world, a, b| _ = world.cut(&[Host::Node(a)], &[Host::Node(b)], true, None),
    |world, a, b| _ = world.cut(&[Host::Node(a)], &[Host::Node(b)], false, None),
    |world, a, b| _ = world.cut(&[Host::Node(b)], &[Host::Node(a)], false, None),
    |world, a, b| [(a, b), (b, a)].into_iter().for_each(|(from, to)| world.cut_lane(from, to, Lane::Control)),
];

#[test]
fn a_rebooted_voter_recovers_though_it_cannot_reach_one_witness() {
    for cut in CUTS {
        tell(one_shard, |world| {
            let [_, rebooted, far] = cast(world);
            cut(world, rebooted, far);
            world.power_off(rebooted);
            world.start(rebooted);
            world.run_for(ms(4000));
            let report = world.report(rebooted).unwrap();
            assert_eq!(report.counters.full_recoveries, 2, "the shard or the catalog still recovers");
        });
    }
}

#[test]
fn a_forwarded_note_does_not_hide_a_cut_link() {
    tell(one_shard, |world| {
        let [_, rebooted, far] = cast(world);
        CUTS[0](world, rebooted, far);
        world.run_for(ms(3000));
        world.power_off(rebooted);
        world.start(rebooted);
        let hears_all = |world: &World| world.replica(far, SHARD).unwrap().missing.is_empty();
        assert!(!world.run_until(ms(2000), hears_all), "a voter seems to be heard across the cut");
        assert!(world.coverage().contains_key("note arrives by way of another node"));
    });
}

#[test]
fn nothing_is_forwarded_while_the_links_work() {
    tell(one_shard, |world| {
        let [_, rebooted, _] = cast(world);
        world.power_off(rebooted);
        world.start(rebooted);
        world.settle();
        assert!(!world.coverage().contains_key("note arrives by way of another node"));
    });
}

#[test]
fn the_lead_goes_to_the_voter_that_reaches_both_others_and_stays_there() {
    for cut in CUTS {
        let stage = |plan: &mut Plan| (plan.settings.shards, plan.settings.grace) = (1, ms(3000));
        tell(stage, |world| {
            let [leader, far, middle] = cast(world);
            cut(world, leader, far);
            world.run_for(ms(10_000));
            let before = elections(world);
            world.run_for(ms(20_000));
            assert_eq!(elections(world), before, "the lead goes back and forth");
            for group in [SHARD, ShardId::CATALOG] {
                assert_eq!(world.leader(group), Some(middle), "shard {group}");
                assert_eq!(world.voters(group).len(), 3, "a sound voter is removed");
                assert!((0..3).all(|node| world.replica(node, group).unwrap().fresh), "shard {group}");
            }
        });
    }
}

#[test]
fn a_node_that_only_the_catalogs_leader_cannot_reach_is_not_given_up_and_serves_after_a_reboot() {
    let stage = |plan: &mut Plan| (plan.nodes, plan.settings.shards, plan.settings.grace) = (6, 4, ms(3000));
    for cut in CUTS {
        tell(stage, |world| {
            let (leader, voters) = (world.leader(ShardId::CATALOG).unwrap(), world.voters(ShardId::CATALOG));
            let shard = world.shards().into_iter().find(|it| !world.voters(*it).contains(&leader)).unwrap();
            let far = world.voters(shard).into_iter().find(|it| !voters.contains(it)).unwrap();
            cut(world, leader, far);
            let gives_up = |world: &World| world.map().unwrap().nodes.values().any(|it| it.is_given_up());
            assert!(!world.run_until(ms(10_000), gives_up), "a sound node is given up");
            world.power_off(far);
            world.start(far);
            assert!(!world.run_until(ms(10_000), gives_up), "a rebooted node is given up");
            assert!(world.replica(far, shard).is_some_and(|it| it.fresh));
            world.crash(far);
            assert!(world.run_until(ms(5000), gives_up), "a dead node is kept");
        });
    }
}

/// The voter that is still heard by one other hears nobody, so no leader could do better.
#[test]
fn the_lead_stays_beside_a_voter_that_is_dead_or_deaf() {
    for is_dead in [true, false] {
        tell(one_shard, |world| {
            let [leader, faulty, other] = cast(world);
            if is_dead {
                world.crash(faulty);
            } else {
                CUTS[0](world, leader, faulty);
                CUTS[1](world, other, faulty);
            }
            let before = elections(world);
            world.run_for(ms(20_000));
            assert_eq!(elections(world), before);
        });
    }
}

#[test]
fn a_group_that_is_a_voter_short_regrows_though_its_leader_cannot_reach_the_third_node() {
    let stage = |plan: &mut Plan| (plan.settings.shards, plan.settings.grace) = (1, ms(3000));
    for cut in CUTS {
        tell(stage, |world| {
            let [leader, far, _] = cast(world);
            let have_voters = |world: &World, count| {
                [SHARD, ShardId::CATALOG].iter().all(|it| world.voters(*it).len() == count)
            };
            world.pause(far);
            assert!(world.run_until(ms(10_000), |world| have_voters(world, 2)));
            cut(world, leader, far);
            world.crash(far);
            world.start(far);
            world.run_for(ms(20_000));
            assert!(have_voters(world, 3), "a group goes on with no voter to spare");
        });
    }
}
