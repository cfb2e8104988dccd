//! What a log does to the state at each level. Replicas of two releases must agree on every byte of it; see golden/README.md.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Batch, Change, ClusterMap, Command, HashRange, KeyedEdit, Level, PushTag, Refusal, RestoreStep, Ruling,
    SessionId, ShardId, SplitStep, Team, WriterIds, WriterOp, WriterTag,
};
use embedps_table::{
    Alteration, Aspects, Doubt, Init, Optimizer, Rate, Sweep, Table, TableChanges, TableEdit, TableId,
    TableSpec,
};

use super::{Machine, State};
use crate::testing::{Scene, TABLE, gradient, position, tag};

const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

/// From index 2 on.
fn log() -> Vec<Command> {
    let open = Command::OpenSession { key: 9, max_sessions: 2, max_refusal_bytes: 1000 };
    let [first, second] = [2, 3].map(|index| SessionId { index, key: 9 });
    let writers = |op| Command::Writers { op: Box::new(op), max_bytes: 1 << 20 };
    let write = |sequence, holder, number, after| {
        let batch = Some(Batch { number, tables: vec![(TABLE, after)] });
        Command::Write(tag(second, sequence), Box::new(WriterTag { name: "w".into(), holder, batch }))
    };
    vec![
        open.clone(),
        open.clone(),
        Command::Push(tag(first, 0)),
        Command::Push(tag(first, 0)),
        Command::Push(tag(first, 5)),
        Command::Refuse(tag(first, 1), Refusal::OutOfMemory),
        Command::Push(tag(first, 1)),
        Command::Push(PushTag { answered_below: 2, ..tag(first, 2) }),
        writers(WriterOp::Take { name: "w".into(), holder: 4, seen: 0 }),
        write(0, 4, 10, 0),
        write(1, 4, 10, 0),
        write(2, 4, 30, 20),
        write(3, 5, 11, 11),
        Command::Sweep(Sweep { age_s: 300, part: 0, parts: 1 }),
        Command::KeepAll,
        open,
        Command::Push(tag(first, 3)),
        Command::Tables(TableChanges { version: 2, defined: Vec::new(), dropped: vec![TABLE] }),
        Command::Push(tag(second, 4)),
        writers(WriterOp::Forget { name: "w".into(), seen: 4 }),
        Command::CloseSession(second),
        Command::Level(Level::FIRST),
    ]
}

/// Applies the command, and returns the state's line.
fn state_after(scene: &mut Scene, command: Command) -> String {
    let has_rows = matches!(command, Command::Push(_) | Command::Write(..));
    scene.apply(command, if has_rows { gradient() } else { Bytes::new() });
    let bytes = scene.machine.state().encode();
    assert_eq!(State::decode(&bytes).unwrap().encode(), bytes);
    format!("entry {}: {}\n", scene.machine.applied(), hex::encode(bytes))
}

fn states(log: Vec<Command>) -> String {
    let mut scene = Scene::new();
    log.into_iter().map(|command| state_after(&mut scene, command)).collect()
}

#[test]
fn a_log_leaves_the_same_states() {
    let now = states(log());
    assert!(now == include_str!("../../../../golden/level-1/states.txt"), "the states are now:\n{now}");
}

#[test]
fn a_split_leaves_the_same_states() {
    let split = |step| Command::Split(Box::new(step));
    let now = states(vec![
        Command::Level(Level::SECOND),
        split(SplitStep::Renounce { child: ShardId(1) }),
        split(SplitStep::Cede {
            child: ShardId(2),
            range: HashRange { first: 1 << 63, last: u64::MAX },
            seal: position(19),
        }),
    ]);
    assert!(now == include_str!("../../../../golden/level-2/states.txt"), "the states are now:\n{now}");
}

/// Writers' IDs, the marks of loads, and tables in doubt.
fn shard_log_of_level_3() -> Vec<Command> {
    let writers = |op| Command::Writers { op: Box::new(op), max_bytes: 1 << 20 };
    let take = |holder, seen, highest| {
        let ids = WriterIds { highest, ..WriterIds::default() };
        writers(WriterOp::TakeId { name: "w".into(), holder, seen, ids })
    };
    let batch = Some(Batch { number: 10, tables: vec![(TABLE, 0)] });
    let writer = Box::new(WriterTag { name: "w".into(), holder: 4, batch });
    let table = |id| Table::new(TableId(id), format!("t{id}"), SPEC);
    let tables = |version, defined, dropped| Command::Tables(TableChanges { version, defined, dropped });
    let doubts = [Doubt::Parked, Doubt::ParkedWhileLoading, Doubt::Rival, Doubt::Unconfirmed];
    vec![
        Command::OpenSession { key: 9, max_sessions: 2, max_refusal_bytes: 1000 },
        Command::Level(Level::THIRD),
        take(4, 0, 2),
        Command::Write(tag(SessionId { index: 2, key: 9 }, 0), writer),
        take(5, 4, 3),
        writers(WriterOp::ForgetId { name: "w".into(), seen: 6, next_id: 4 }),
        writers(WriterOp::Take { name: "w".into(), holder: 6, seen: 7 }),
        tables(4, vec![table(2), table(3), table(4)], Vec::new()),
        Command::Loaded(vec![TableId(2)]),
        Command::LoadsMissing(vec![TableId(2), TableId(3), TableId(4)]),
        Command::GapsAccepted(vec![TableId(3)]),
        tables(5, (1..).zip(doubts).map(|(id, doubt)| table(id).in_doubt(doubt)).collect(), Vec::new()),
        tables(6, vec![table(3)], vec![TableId(3), TableId(4)]),
    ]
}

/// Each command is made for the map of its moment.
fn catalog_log_of_level_3() -> Vec<fn(&ClusterMap) -> Command> {
    fn id(map: &ClusterMap, name: &str) -> TableId {
        map.tables.named(name).unwrap().id
    }
    fn edit(map: &ClusterMap, name: &str, edit: TableEdit) -> Command {
        let version_of = |name| map.tables.named(name).map(|it| (it.id, it.version));
        let partner = if let TableEdit::SwapWith(other) = &edit { version_of(other) } else { None };
        let (id, version) = version_of(name).unwrap();
        Command::KeyedEdit(KeyedEdit { key: map.version, since: 0, id, version, partner, edit }.into())
    }
    fn change(change: Change) -> Command {
        Command::AddTables(change.into())
    }
    fn rule(map: &ClusterMap, ruling: Ruling) -> Command {
        change(Change::Rule { tables_version: map.tables.version, ruling })
    }
    vec![
        |_| Command::Catalog(vec![Change::Level(Level::THIRD)]),
        |_| Command::CreateTables(["a", "b", "c"].map(|name| (name.into(), SPEC)).into()),
        |map| edit(map, "a", TableEdit::SwapWith("b".into())),
        |map| edit(map, "c", TableEdit::Rename("d".into())),
        |map| {
            let (aspects, max_gradient) = (Aspects { optimizer: true, ..Aspects::NONE }, Some(1.0));
            edit(
                map,
                "a",
                TableEdit::Alter(Alteration { aspects, model: TableSpec { max_gradient, ..SPEC } }.into()),
            )
        },
        |map| edit(map, "d", TableEdit::Drop),
        |map| {
            let tables = vec![("b".into(), SPEC, Rate::chosen(0.5))];
            change(Change::Restore(RestoreStep::Begin { key: 7, tables_version: map.tables.version, tables }))
        },
        |_| change(Change::Restore(RestoreStep::Replace { key: 7, replaced: Vec::new() })),
        |map| change(Change::Restore(RestoreStep::Replace { key: 7, replaced: vec![id(map, "b")] })),
        |map| rule(map, Ruling::Adopt(Table::new(TableId(90), "parked".into(), SPEC).into())),
        |map| rule(map, Ruling::Discard(TableId(91))),
        |map| rule(map, Ruling::Confirm(id(map, "a"))),
        |map| rule(map, Ruling::AcceptGaps(id(map, "b"))),
        |_| change(Change::WriterIdForgotten { team: Team::UNCONFINED, name: "w".into(), next_id: 3 }),
    ]
}

#[test]
fn the_entries_of_level_3_leave_the_same_states_in_a_shard_and_in_the_catalog() {
    let (mut now, mut catalog) = (states(shard_log_of_level_3()), Scene::new());
    let (members, map) = (catalog.meta.members.clone(), catalog.env.map.clone());
    catalog.machine = Machine::new(ShardId::CATALOG);
    catalog.machine.found(&catalog.env.limits, position(1), members, map);
    for command in catalog_log_of_level_3() {
        let map = Arc::clone(catalog.machine.state().map.as_ref().unwrap());
        now += &format!("catalog, {}", state_after(&mut catalog, command(&map)));
        assert!(catalog.machine.state().map.as_ref().unwrap().version > map.version, "it is refused:\n{now}");
    }
    assert!(now == include_str!("../../../../golden/level-3/states.txt"), "the states are now:\n{now}");
}
