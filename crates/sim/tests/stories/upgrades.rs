//! Nodes are replaced by another release under load, and go back. After `finalize` they cannot, whatever crashes on the way.

use embedps_protocol::{Answer, Durability, Level, Levels, Op, RestoreStep, ShardId};
use embedps_sim::{DiskHealth, Plan, World, ms};
use embedps_table::{Alteration, Aspects, Init, Optimizer, Rate, StateStorage, TableEdit, TableSpec};

use crate::assert_no_errors;

const OLD: Levels = Levels::new(1, 1);
const NEW: Levels = Levels::new(1, 2);
const NEXT: Levels = Levels::new(2, 3);

/// The old release founds the cluster.
fn tell(stage: impl Fn(&mut Plan), story: impl Fn(&mut World)) {
    let stage = |plan: &mut Plan| {
        plan.limits.levels = OLD;
        stage(plan);
    };
    crate::tell(stage, story);
}

fn roll(world: &mut World, release: Levels) {
    for node in world.running() {
        assert!(world.restart_as(node, release), "n{node} refuses its folder");
        world.settle();
    }
}

/// In the map, on every running node, and in the state of each of their replicas.
fn await_level(world: &mut World, level: u16) {
    world.eventually(|world| {
        let mut levels = vec![world.map().unwrap().level];
        for report in world.reports().into_values() {
            levels.extend(report.replicas.iter().map(|it| it.level).chain([report.folder_levels.active]));
        }
        levels.iter().all(|it| *it == Level(level)).then_some(()).ok_or(format!("the levels are {levels:?}"))
    });
}

#[test]
fn two_upgrades_and_a_rollback_fail_no_call() {
    for durability in [Durability::Disk, Durability::Memory] {
        tell(
            |plan| plan.settings.durability = durability,
            |world| {
                assert_no_errors(world, |world| {
                    for release in [NEW, OLD, NEW] {
                        roll(world, release);
                        await_level(world, 1);
                    }
                    assert!(world.finalize());
                    await_level(world, 2);
                    roll(world, NEXT);
                    assert!(world.finalize());
                    await_level(world, 3);
                });
            },
        );
    }
}

#[test]
fn no_request_brings_bfloat16_state_into_a_log_until_the_upgrade_is_finalized() {
    let adagrad = Optimizer::Adagrad { lr: 0.1, eps: 1e-8, decay: 1.0 };
    let spec = TableSpec { state: StateStorage::Bfloat16, ..TableSpec::new(3, adagrad, Init::Zeros, 0) };
    let refusals = |world: &mut World| {
        let tables = world.map().unwrap().tables.clone();
        let (first, staged) = (&tables.tables[0], vec![("restored".into(), spec, Rate::chosen(0.1))]);
        let edit = TableEdit::Alter(Alteration { aspects: Aspects::NONE, model: spec }.into());
        [
            Op::Restore(RestoreStep::Begin { key: 1, tables_version: tables.version, tables: staged }),
            Op::CreateTable { name: "new".into(), spec: spec.into() },
            Op::EditTable { id: first.id, version: first.version, edit },
        ]
        .map(|op| {
            let mut answer = None;
            world.eventually(|world| {
                answer =
                    world.leader(ShardId::CATALOG).and_then(|leader| world.ask(leader, op.clone())?.ok());
                answer.as_ref().map(drop).ok_or("no answer".into())
            });
            matches!(answer, Some(Answer::Refused(why)) if why.to_string().contains("upgrade finalize"))
        })
    };
    tell(
        |_| (),
        |world| {
            roll(world, NEW);
            assert_eq!(refusals(world), [true; 3]);
            assert!(world.finalize());
            assert_eq!(refusals(world), [false; 3]);
            world.eventually(|world| {
                world.map().unwrap().tables.named("new").map(drop).ok_or("no table".into())
            });
        },
    );
}

#[test]
fn the_level_stays_while_one_node_is_old_or_cannot_sync_its_floor() {
    tell(
        |_| (),
        |world| {
            roll(world, NEW);
            assert!(world.restart_as(0, OLD));
            world.settle();
            assert!(!world.finalize());
            assert!(matches!(world.ask(0, Op::RaiseFloor(Level(2))), Some(Ok(Answer::Refused(_)))));
            let (leader, nodes) = (world.leader(ShardId::CATALOG).unwrap(), vec!["n1".into(), "n2".into()]);
            assert!(matches!(
                world.ask(leader, Op::RaiseLevel { level: Level(2), nodes }),
                Some(Ok(Answer::Refused(_)))
            ));

            assert!(world.restart_as(0, NEW));
            world.settle();
            world.set_disk(0, DiskHealth::Hung);
            assert!(!world.finalize());
            world.mend_all();
            await_level(world, 1);
        },
    );
}

#[test]
fn a_program_that_is_too_old_or_too_new_refuses_the_folder_and_leaves_it_whole() {
    tell(
        |_| (),
        |world| {
            assert!(!world.restart_as(0, NEXT) && world.restart_as(0, NEW));
            world.settle();
            roll(world, NEW);
            assert!(world.finalize());
            assert!(!world.restart_as(0, OLD) && world.restart_as(0, NEW));
            world.settle();
            assert_eq!(world.report(0).unwrap().counters.copies, 0);
        },
    );
}

#[test]
fn a_power_cut_at_any_step_of_finalize_leaves_it_to_be_run_again() {
    for (step, delay_ms) in (0..4).flat_map(|step| [0, 1, 3, 10].map(|delay_ms| (step, delay_ms))) {
        tell(
            |plan| plan.nodes = 3,
            |world| {
                roll(world, NEW);
                for node in 0..step {
                    let is_done = |answer| (answer == Some(Ok(Answer::Done))).then_some(());
                    world.eventually(|world| {
                        is_done(world.ask(node, Op::RaiseFloor(Level(2)))).ok_or("no floor".into())
                    });
                }
                let (level, nodes) = (Level(2), world.map().unwrap().nodes.keys().cloned().collect());
                match step {
                    3 => world.tell(world.leader(ShardId::CATALOG).unwrap(), Op::RaiseLevel { level, nodes }),
                    node => world.tell(node, Op::RaiseFloor(level)),
                }
                world.run_for(ms(delay_ms));
                (0..3).for_each(|node| world.power_off(node));
                (0..3).for_each(|node| world.start(node));
                world.settle();
                world.finalize();
                await_level(world, 2);
            },
        );
    }
}

/// Returns with node 0 down on the old release, and the others at level 2.
fn finalize_without_a_node(world: &mut World) {
    for node in [1, 2] {
        assert!(world.restart_as(node, NEW));
        world.settle();
    }
    world.crash(0);
    assert!(!world.finalize(), "a node that may be back in a moment is left behind");
    world.eventually(|world| world.finalize().then_some(()).ok_or("not finalized".into()));
    await_level(world, 2);
}

fn short_grace(plan: &mut Plan) {
    (plan.nodes, plan.settings.grace) = (3, ms(3000));
}

#[test]
fn a_node_that_was_away_is_turned_down_and_keeps_its_replicas() {
    tell(short_grace, |world| {
        let replicas =
            |world: &World| Vec::from_iter(world.report(0).unwrap().replicas.iter().map(|it| it.id));
        let before = replicas(world);
        finalize_without_a_node(world);
        world.start(0);
        assert_no_errors(world, |world| world.run_for(ms(10_000)));
        let report = world.report(0).unwrap();
        assert!(report.replicas.iter().all(|it| it.whole && !it.fresh && it.level == Level(1)));

        assert!(world.restart_as(0, NEW));
        assert_eq!(replicas(world), before);
        world.settle();
        await_level(world, 2);
    });
}

#[test]
fn a_disk_from_before_the_upgrade_and_an_empty_one_rise_to_the_level() {
    tell(
        |_| (),
        |world| {
            let old_disk = world.snapshot(0);
            roll(world, NEW);
            assert!(world.finalize());
            world.roll_back(0, old_disk);
            world.start(0);
            world.settle();
            world.wipe(1);
            world.start(1);
            world.settle();
            await_level(world, 2);
        },
    );
}

#[test]
fn a_catalog_that_is_recovered_from_before_the_upgrade_gets_the_level_back() {
    tell(short_grace, |world| {
        finalize_without_a_node(world);
        let away = world.snapshot(1);
        [1, 2].into_iter().for_each(|node| world.wipe(node));
        (0..3).for_each(|node| world.install_release(node, Levels::OURS));
        world.expect_refusal();
        world.start(0);
        world.recover();
        assert_eq!(world.map().unwrap().level, Level(1));
        world.roll_back(1, away);
        [1, 2].into_iter().for_each(|node| world.start(node));
        await_level(world, 2);
    });
}
