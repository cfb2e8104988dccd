//! What a token with a prefix, or a program of another level, may ask and is told. `tests/security/test_teams.py` has the usual cases.

use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::*;
use embedps_table::{Init, Optimizer, Rate, Table, TableId, TableSet, TableSpec, batch};

const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
const OWN: TableId = TableId(1);
const FOREIGN: TableId = TableId(2);
const DROPPED: TableId = TableId(5);
const FUTURE: TableId = TableId(10);
/// Of an operator's restore of both teams' tables.
const KEY: u64 = 7;

fn map() -> Arc<ClusterMap> {
    let placement = Placement { members: Membership::default(), target: Vec::new() };
    let settings =
        Settings { shards: 1, replicas: 1, durability: Durability::Disk, grace: Settings::DEFAULT_GRACE };
    let table = |(id, name, staged): (_, &str, _)| Table {
        staged,
        former_names: vec!["feed.old".into()],
        ..Table::new(TableId(id), name.into(), SPEC)
    };
    let tables = [(1, "ads.t", None), (2, "feed.t", None), (3, "ads.t", Some(KEY)), (4, "feed.t", Some(KEY))];
    let tables = TableSet { version: 9, tables: tables.map(table).into() };
    let quotas = [("feed.".parse().unwrap(), 1)].into();
    ClusterMap {
        tables,
        quotas,
        ..ClusterMap::new(ClusterId(1), settings, vec![placement.clone()], placement)
    }
    .into()
}

fn admit(op: &mut Op) -> Admission {
    Access { role: Role::Train, prefix: "ads.".parse().ok(), levels: Levels::OURS }.admit(op, || Some(map()))
}

fn redacted(mut answer: Answer) -> Answer {
    "ads.".parse::<Prefix>().unwrap().redact(&mut answer, &map());
    answer
}

fn keys(tables: &[TableId]) -> Vec<u8> {
    tables.iter().flat_map(|table| batch::header(*table, 0, 0)).collect()
}

/// What reaches the leader of a push, if it is not declined.
fn pushed(batch: impl Into<Bytes>, numbered: TableId) -> Option<Bytes> {
    let tag = PushTag { session: SessionId { index: 1, key: 1 }, sequence: 0, answered_below: 0 };
    let writer = WriterTag {
        name: "ads.w".into(),
        holder: 1,
        batch: Some(Batch { number: 0, tables: vec![(numbered, 0)] }),
    };
    let mut op = Op::Push {
        shard: ShardId(0),
        tag,
        writer: Some(writer.into()),
        claims: [].into(),
        tables_version: 0,
        batch: batch.into(),
    };
    match (admit(&mut op), op) {
        (Continue(()), Op::Push { batch, .. }) => Some(batch),
        (Break(Err(Decline::Behind)), _) => None,
        other => panic!("a push is refused without the log: {other:?}"),
    }
}

#[test]
fn a_push_that_names_any_table_outside_reaches_the_log_without_its_rows() {
    assert_eq!(pushed(keys(&[OWN]), OWN), Some(keys(&[OWN]).into()));
    let named = |table| [&batch::Action::Keep.header(table, 0, 1)[..], &[7; 8]].concat();
    for table in [FOREIGN, DROPPED, FUTURE] {
        let barred = |kept: &[u8]| (table != FUTURE).then(|| codec::bar(table, kept));
        assert_eq!(pushed([named(OWN), named(table)].concat(), OWN), barred(&named(OWN)));
        assert_eq!(pushed(named(OWN), table), barred(&named(OWN)));
        assert_eq!(pushed(codec::leave_out(&[], 9, named(table)), OWN), barred(&[]));
        assert_eq!(pushed(codec::bar(OWN, &named(table)), OWN), barred(&[]));
    }
}

#[test]
fn a_push_whose_tables_are_unknown_keeps_those_of_its_team_and_no_others() {
    for payload in [codec::leave_out(&[], 9, vec![0; 4]), codec::bar(OWN, &[0; 4])] {
        let payload = pushed(payload, OWN).unwrap();
        let unread = batch::unread_tables(codec::named_rows(&payload), &Default::default());
        assert!(unread.contains(&OWN) && !unread.contains(&FOREIGN), "{unread:?}");
    }
}

#[test]
fn a_token_cannot_end_a_restore_that_has_others_tables() {
    let begin = |key, name: &str| RestoreStep::Begin {
        key,
        tables_version: 9,
        tables: vec![(name.into(), SPEC, Rate::chosen(1.0))],
    };
    for step in [
        RestoreStep::Finish { key: KEY },
        RestoreStep::Abandon { key: KEY },
        begin(8, "ads.t"),
        begin(KEY, "ads.u"),
    ] {
        assert!(matches!(admit(&mut Op::Restore(step)), Break(Ok(Answer::Refused(_)))));
    }
    assert!(matches!(admit(&mut Op::DropTable { id: TableId(3) }), Break(Ok(Answer::Refused(_)))));
    assert_eq!(admit(&mut Op::Restore(begin(8, "ads.u"))), Continue(()));
}

#[test]
fn no_form_of_the_map_shows_a_name_outside() {
    let changes = vec![Change::CreateTable("feed.t".into(), SPEC)];
    let deltas = vec![MapDelta { from: Position::default(), to: Position::default(), changes }];
    for answer in [
        Answer::Map(MapUpdate::Whole(map())),
        Answer::Map(MapUpdate::Deltas(deltas)),
        Answer::WorkerMap(WorkerMapUpdate::whole(&map()).into()),
        Answer::Table { table: map().tables.tables[0].clone().into(), tables_version: 9 },
    ] {
        let shown = format!("{:?}", redacted(answer));
        assert!(shown.contains("ads.t") && !shown.contains("feed."), "{shown}");
    }
}

#[test]
fn a_list_of_writers_begins_and_ends_with_the_prefix() {
    let list = |after: &str| Op::Writers { shard: ShardId(0), op: WriterOp::List { after: after.into() } };
    let mut op = list("");
    assert!(admit(&mut op).is_continue() && op == list("ads."));
    let writer = |name: &str, tables: &[TableId]| WriterState {
        name: name.into(),
        holder: None,
        positions: tables.iter().map(|id| (*id, 1)).collect(),
    };
    let page =
        |writers, more| Answer::Writers(WriterPage { index: 1, writers, more, births: Vec::new(), id: 0 });
    let whole = page(vec![writer("ads.w", &[OWN, FOREIGN, FUTURE]), writer("feed.w", &[OWN])], true);
    assert_eq!(redacted(whole), page(vec![writer("ads.w", &[OWN, FUTURE])], false));
}

#[test]
fn a_program_of_another_level_works_but_does_not_operate() {
    let access = Access { role: Role::Owner, prefix: None, levels: Levels::new(7, 8) };
    let may = |mut op| access.admit(&mut op, || Some(map())).is_continue();
    assert!(may(Op::LatestWorkerMap { known: None }) && may(Op::Barrier { shard: ShardId(0) }));
    assert!(
        ![Op::LatestMap { have: 0 }, Op::Inspect, Op::Barrier { shard: ShardId::CATALOG }]
            .into_iter()
            .any(may)
    );
}

#[test]
fn a_node_bars_no_table_by_an_older_map_than_the_senders() {
    for version in [9, 10] {
        for id in [OWN, FOREIGN] {
            let (shard, tables_version, keys) = (ShardId(0), version, Bytes::from(keys(&[id])));
            let tag = PushTag { session: SessionId { index: 1, key: 1 }, sequence: 0, answered_below: 0 };
            for mut op in [
                Op::Push { shard, tag, writer: None, claims: [].into(), tables_version, batch: keys.clone() },
                Op::Pull { shard, claims: [].into(), tables_version, hedge: false, keys },
                Op::SetRate { id, version, rate: Rate::chosen(1.0) },
            ] {
                assert_eq!(admit(&mut op) == Break(Err(Decline::Behind)), (version, id) == (10, FOREIGN));
            }
        }
    }
}
