use bytes::Bytes;
use embedps_protocol::{Answer, Command};
use embedps_table::{Growth, TableChanges};

use super::*;
use crate::Output;
use crate::push::Outcome;
use crate::testing::{Scene, TABLE, gradient, position, tag};

#[test]
fn a_push_reaches_the_rows_once_however_often_it_is_logged() {
    let mut scene = Scene::new();
    let push = Command::Push(tag(scene.open_session(), 0));
    let [first, again] = [(); 2].map(|()| scene.apply(push.clone(), gradient()));
    assert!(matches!((first.outcome, again.outcome), (Outcome::Saved, Outcome::Saved)));
    assert_eq!((first.event, again.event), (Some(Event::Pushed { rows: 1 }), None));
    assert!(matches!(scene.out.outputs[..], [Output::Rows(_, RowJob::Apply { index: 3, .. })]));
}

#[test]
fn without_memory_an_entry_waits_until_it_is_known_to_add_no_row() {
    let mut scene = Scene::new();
    let push = Command::Push(tag(scene.open_session(), 0));
    (scene.env.limits.row_bytes, scene.env.limits.overdraft_bytes) = (1000, 0);
    scene.memory.tick(2000, 0);
    scene.append(push, gradient());
    assert!(scene.apply_next().is_none() && scene.apply_next().is_none());
    let [Output::Rows(_, RowJob::Weigh { ticket, .. })] = scene.out.outputs[..] else {
        panic!("it is not weighed once")
    };
    scene.machine.handle_rows(ticket, RowResult::Weighed(Growth::default()));
    assert!(scene.apply_next().is_some());
}

#[test]
fn the_replica_is_told_of_a_dropped_table_that_comes_back() {
    let mut scene = Scene::new();
    let defined = scene.machine.state().tables.tables.clone();
    let drop = TableChanges { version: 2, defined: Vec::new(), dropped: vec![TABLE] };
    let back = TableChanges { version: 3, defined, dropped: Vec::new() };
    let events = [drop, back].map(|changes| scene.apply(Command::Tables(changes), Bytes::new()).event);
    assert_eq!(events, [None, Some(Event::RevivedTable)]);
}

#[test]
fn from_level_2_on_a_shard_remembers_a_century_of_hourly_elections() {
    for (level, remembered) in [(Level::FIRST, 1024), (Level::SECOND, 900_000)] {
        let mut scene = Scene::new();
        scene.apply(Command::Level(level), Bytes::new());
        let at = |nth: u64| Position { term: 10 + nth, ..position(10 + nth) };
        let max_reigns = scene.machine.max_reigns(&scene.env.limits);
        (0..=remembered).for_each(|nth| scene.machine.state.lineage.extend(at(nth), max_reigns));
        assert_eq!(scene.machine.state.lineage.has_forgotten(at(0)), level == Level::FIRST);
    }
}

#[test]
fn a_new_history_ends_every_session() {
    let mut scene = Scene::new();
    let push = Command::Push(tag(scene.open_session(), 0));
    scene.machine.found(&scene.env.limits, position(2), scene.machine.members().clone(), None);
    assert!(matches!(scene.apply(push, gradient()).outcome, Outcome::Other(Answer::SessionEnded { .. })));
}
