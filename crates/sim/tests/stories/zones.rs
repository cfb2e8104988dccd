//! A whole zone goes away, and comes back or does not.

use std::collections::BTreeSet;

use embedps_protocol::{Durability, NodeState, Settings, ShardId};
use embedps_sim::{Plan, World, ms};

use crate::{assert_no_errors, tell};

const NODES: usize = 9;
const GRACE_MS: u64 = 2000;

fn three_zones(plan: &mut Plan) {
    (plan.nodes, plan.zones, plan.settings.shards, plan.settings.grace) = (NODES, 3, 9, ms(GRACE_MS));
    plan.workload.step = ms(200);
}

fn zone(number: usize) -> impl Iterator<Item = usize> {
    (number..NODES).step_by(3)
}

fn copies(world: &World) -> u64 {
    world.running().into_iter().map(|node| world.report(node).unwrap().counters.copies).sum()
}

fn sets(world: &World) -> BTreeSet<BTreeSet<usize>> {
    world.shards().into_iter().map(|shard| world.voters(shard).into_iter().collect()).collect()
}

#[test]
fn a_zone_that_returns_node_by_node_after_many_grace_periods_is_not_copied() {
    tell(three_zones, |world| {
        let before = sets(world);
        assert_no_errors(world, |world| {
            zone(0).for_each(|node| world.power_off(node));
            world.run_for(ms(6 * GRACE_MS));
            let status = world.status().unwrap();
            assert!(status.warnings.iter().any(|it| it.contains("Most of zone z0 is down")), "{status}");
            for node in zone(0) {
                world.start(node);
                world.run_for(ms(GRACE_MS / 4));
            }
            world.settle();
        });
        assert_eq!((copies(world), sets(world)), (0, before));
    });
}

fn reboot_all_beside_a_lost_zone(replicas: u32, has_old_disk: bool) {
    let stage = |plan: &mut Plan| {
        three_zones(plan);
        (plan.settings.replicas, plan.settings.grace) = (replicas, ms(5 * GRACE_MS));
    };
    tell(stage, |world| {
        let old_disk = world.snapshot(1);
        zone(0).for_each(|node| world.power_off(node));
        world.run_for(ms(10 * GRACE_MS));
        assert!(replicas == 5 || copies(world) == 0, "the zone is rebuilt");
        if has_old_disk {
            world.roll_back(1, old_disk);
            world.start(1);
            // It may have lost replicas that are newer than that disk, and no other may reboot until they are replaced.
            world.run_for(ms(3 * GRACE_MS));
        }
        for node in zone(1).chain(zone(2)) {
            world.power_off(node);
            world.start(node);
            world.run_for(ms(GRACE_MS));
            world.await_service(&world.shards());
        }
    });
}

#[test]
fn two_grace_periods_after_the_loss_of_a_zone_any_other_node_may_reboot_on_an_old_disk() {
    reboot_all_beside_a_lost_zone(3, true);
}

/// The zone has two replicas of most groups.
#[test]
fn with_five_replicas_too_any_node_may_reboot_beside_a_lost_zone() {
    reboot_all_beside_a_lost_zone(5, false);
}

/// Open bug: With five replicas, a reboot beside a lost zone can need `recover`.
///
/// The old disk lacks a replica, whose successor would give one zone a majority. So it is not replaced before the next reboot.
#[test]
#[should_panic = "a shard gives the workers no service"]
fn with_five_replicas_one_may_be_lost_beside_a_lost_zone_and_a_reboot() {
    reboot_all_beside_a_lost_zone(5, true);
}

/// The catalog gets a new leader as the first nodes return, or soon after.
#[test]
fn the_last_node_of_a_zone_gets_a_grace_period_from_a_new_leader_too() {
    for delay_ms in [0, 300, 1000, 2000] {
        let stage = |plan: &mut Plan| {
            three_zones(plan);
            plan.settings.grace = ms(5 * GRACE_MS);
        };
        tell(stage, |world| {
            zone(0).for_each(|node| world.power_off(node));
            world.run_for(ms(10 * GRACE_MS));
            let leader = world.leader(ShardId::CATALOG).unwrap();
            zone(0).skip(1).for_each(|node| world.start(node));
            world.run_for(ms(delay_ms));
            world.crash(leader);
            world.start(leader);
            world.run_for(ms(4 * GRACE_MS - delay_ms));
            world.start(0);
            world.settle();
            assert_eq!(copies(world), 0);
        });
    }
}

/// As in a large cluster, whose nodes announce themselves rarely.
#[test]
fn a_zone_is_waited_for_though_its_nodes_count_as_down_only_when_their_grace_ends() {
    let rare_announcements = |plan: &mut Plan| {
        three_zones(plan);
        plan.limits.announce = ms(GRACE_MS / 4);
    };
    tell(rare_announcements, |world| {
        // A new leader of the catalog would count all silences from its own start.
        let away = (world.leader(ShardId::CATALOG).unwrap() + 1) % 3;
        world.power_off(away);
        world.run_for(ms(GRACE_MS / 4));
        zone(away).skip(1).for_each(|node| world.power_off(node));
        world.run_for(ms(4 * GRACE_MS));
        let map = world.map().unwrap();
        assert_eq!(map.nodes.values().filter(|it| it.state == NodeState::Active).count(), NODES);
        zone(away).for_each(|node| world.start(node));
        world.settle();
        assert_eq!(copies(world), 0);
    });
}

#[test]
fn a_node_that_does_not_return_with_its_zone_is_given_up_soon() {
    tell(three_zones, |world| {
        zone(0).for_each(|node| world.power_off(node));
        world.run_for(ms(2 * GRACE_MS));
        zone(0).skip(1).for_each(|node| world.start(node));
        world.run_for(ms(3 * GRACE_MS));
        assert!(world.map().unwrap().nodes.get(&"n0".into()).is_none_or(|it| it.state == NodeState::Dead));
    });
}

#[test]
fn the_sets_are_whole_again_when_a_zone_returns_after_it_was_rebuilt() {
    tell(three_zones, |world| {
        assert_no_errors(world, |world| {
            zone(0).for_each(|node| world.power_off(node));
            world.run_for(ms(GRACE_MS) * Settings::ZONE_GRACES);
            for (whole, count) in [("without the zone", 2), ("with it", 3)] {
                world.eventually(|world| {
                    let sets = sets(world);
                    let is_whole =
                        sets.len() == count && BTreeSet::from_iter(sets.iter().flatten()).len() == 3 * count;
                    (is_whole && world.status().unwrap().healthy)
                        .then_some(())
                        .ok_or(format!("{whole}: {sets:?}"))
                });
                zone(0).for_each(|node| world.start(node));
            }
        });
    });
}

#[test]
fn a_drain_rebuilds_an_absent_zone_at_once() {
    let stage = |plan: &mut Plan| {
        three_zones(plan);
        plan.settings.grace = Settings::DEFAULT_GRACE;
    };
    tell(stage, |world| {
        zone(0).for_each(|node| world.destroy(node));
        zone(0).for_each(|node| world.drain(node));
        assert!(world.run_until(ms(30_000), |world| sets(world).iter().flatten().all(|node| node % 3 != 0)));
    });
}

/// The routine of docs/operations.md, with reboots that outlast the wait for a zone.
#[test]
fn a_reboot_by_zones_fails_no_call_and_moves_no_replica() {
    for durability in [Durability::Disk, Durability::Memory] {
        let stage = |plan: &mut Plan| {
            three_zones(plan);
            plan.settings.durability = durability;
        };
        tell(stage, |world| {
            let before = sets(world);
            assert_no_errors(world, |world| {
                world.set_repairs(Some(true), None);
                for (number, graces) in [1, Settings::ZONE_GRACES + 2, 2].into_iter().enumerate() {
                    zone(number).for_each(|node| world.stop(node));
                    assert!(world.run_until(ms(10_000), |world| world.running().len() == 6));
                    zone(number).for_each(|node| world.power_off(node));
                    world.run_for(ms(GRACE_MS) * graces);
                    zone(number).for_each(|node| world.start(node));
                    world.eventually(|world| {
                        world
                            .status()
                            .unwrap()
                            .healthy
                            .then_some(())
                            .ok_or("the zone does not catch up".into())
                    });
                }
                world.set_repairs(Some(false), None);
                world.settle();
            });
            assert_eq!(sets(world), before);
        });
    }
}

#[test]
fn a_drain_that_the_reboot_of_its_zone_interrupts_crowds_no_other_zone() {
    tell(three_zones, |world| {
        let is_crowded = |world: &World| {
            sets(world)
                .iter()
                .any(|set| [1, 2].map(|it| zone(it).filter(|node| set.contains(node)).count()) != [1, 1])
        };
        world.set_repairs(Some(true), None);
        world.drain(0);
        zone(0).for_each(|node| world.power_off(node));
        assert!(!world.run_until(ms(10 * GRACE_MS), is_crowded), "{:?}", sets(world));
        zone(0).for_each(|node| world.start(node));
        assert!(world.run_until(ms(60_000), |world| sets(world).iter().all(|set| !set.contains(&0))));
        assert!(!is_crowded(world));
        world.set_repairs(Some(false), None);
    });
}
