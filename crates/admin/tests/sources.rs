//! Which replica, checkpoint or snapshot `recover` starts a shard from, and when it asks.

mod fixtures;

use std::sync::Arc;

use embedps_admin::{RecoveryOptions, RecoveryPlan, Reports, Review, SnapshotCuts};
use embedps_protocol::{
    Ancestry, ClusterMap, CutOrigin, History, HistoryId, Holder, Lineage, Loss, Phase, Position, Reign,
    Relic, ShardId, Source,
};
use embedps_table::{Init, Optimizer, Table, TableId, TableSpec};
use fixtures::{SHARD, well};

const NODES: [&str; 3] = ["a", "b", "c"];
const ASKS: &str = "asks";

/// Each reign is given by its term and its last index. All its entries are committed updates.
fn state(ends: &[(u64, u64)]) -> Ancestry {
    let mut lineage = Lineage::default();
    for &(term, index) in ends {
        lineage.extend(Position { term, index, reign: Reign(term as u32) }, 8);
    }
    let last = lineage.last().index;
    Ancestry { lineage, inherited: Vec::new(), last_update: last, committed: last }
}

/// The history that follows the first, and its first index.
fn recovered(id: u64) -> (History, u64) {
    let history = History::after(HistoryId(id), 100 + 2 * id, [HistoryId(0)]);
    let first = history.first_index;
    (history, first)
}

fn map() -> ClusterMap {
    let mut map = fixtures::map(NODES);
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    map.tables.put(Table::new(TableId(1), "t".into(), spec));
    map
}

/// Node a has a replica, and node b a checkpoint. The first always counts more pushes.
fn reports(replica: Ancestry, checkpoint: Option<Ancestry>) -> Reports {
    let mut reports = well(NODES);
    reports.remove(&"c".into());
    let own = &mut reports.get_mut(&"a".into()).unwrap().replicas[0];
    (own.phase, own.fresh, own.updates) = (Phase::Following, false, 1000);
    (own.last, own.applied, own.ancestry) = (replica.lineage.last(), replica.committed, replica);
    let other = reports.get_mut(&"b".into()).unwrap();
    other.replicas.remove(0);
    other.relics.extend(checkpoint.map(|ancestry| Relic {
        load_marks: None,
        shard: SHARD,
        position: ancestry.lineage.last(),
        cluster: None,
        history: History::default(),
        updates: 5,
        damaged: false,
        tenancy: None,
        is_committed: ancestry.committed >= ancestry.last_update,
        committed_updates: 0,
        tables_version: None,
        is_set_aside: false,
        ancestry,
    }));
    reports
}

fn with_snapshot(ancestry: Ancestry, change: impl FnOnce(&mut SnapshotCuts)) -> RecoveryOptions {
    let (map, origin) = (map(), CutOrigin { ancestry, pushes: 7, has_parked_tables: false });
    let shards = vec![(SHARD, map.ranges.of(SHARD).unwrap(), origin)];
    let mut cuts = SnapshotCuts { cluster: Some(map.cluster), tables: vec![TableId(1)], shards };
    change(&mut cuts);
    RecoveryOptions { snapshot: Some(Arc::new(cuts)), ..RecoveryOptions::default() }
}

fn keeping(source: &str, options: RecoveryOptions) -> RecoveryOptions {
    RecoveryOptions { keep: [(SHARD, source.into())].into(), ..options }
}

fn plan(reports: &Reports, options: &RecoveryOptions) -> RecoveryPlan {
    RecoveryPlan::draw_with(&map(), std::slice::from_ref(reports), options)
}

fn source_with(reports: &Reports, options: &RecoveryOptions) -> String {
    let plan = plan(reports, options);
    assert_eq!(plan.check_forks().is_ok(), !plan.restarts.is_empty(), "{plan}");
    match plan.restarts.first() {
        Some(restart) if restart.source == Source::Snapshot => "snapshot".into(),
        Some(restart) => restart.node.to_string(),
        None => ASKS.into(),
    }
}

fn source(reports: &Reports) -> String {
    source_with(reports, &RecoveryOptions::default())
}

#[test]
fn the_source_that_contains_the_other_wins_whatever_they_count() {
    let with = |ends| source(&reports(state(&[(2, 50), (3, 60)]), Some(state(ends))));
    assert_eq!([with(&[(2, 40)]), with(&[(2, 50), (3, 60)]), with(&[(2, 50), (3, 61)])], ["a", "a", "b"]);
}

#[test]
fn a_later_term_beats_only_entries_that_are_not_known_to_be_committed() {
    let with = |committed, has_halted: bool| {
        let deposed = Ancestry { committed, ..state(&[(2, 300)]) };
        let mut reports = reports(state(&[(2, 50), (3, 60)]), Some(deposed));
        let loss = has_halted.then_some(Loss { claim: Default::default(), holder: Holder::Client });
        reports.get_mut(&"a".into()).unwrap().replicas[0].halted = loss;
        source(&reports)
    };
    assert_eq!([with(50, false), with(51, false), with(300, false)], ["a", ASKS, ASKS]);
    assert_eq!(with(50, true), ASKS, "after a halt, the later term may lack acknowledged pushes");
}

#[test]
fn a_history_without_a_push_of_its_own_gives_way_to_the_one_that_it_replaces() {
    let with = |last_update| {
        let (history, first) = recovered(7);
        let own = Ancestry { last_update, ..state(&[(2, 50), (first, first + 9)]) };
        let mut reports = reports(own, Some(state(&[(2, 60)])));
        let members = &mut reports.get_mut(&"a".into()).unwrap().replicas[0].members;
        (members.index, members.history) = (first, history);
        source(&reports)
    };
    assert_eq!([with(50), with(recovered(7).1 + 9)], ["b", ASKS]);
}

#[test]
fn of_two_histories_the_operator_names_one_and_sees_both_counts() {
    let [one, other] = [7, 8].map(|id| recovered(id).1).map(|first| state(&[(2, 50), (first, first + 9)]));
    let reports = reports(one, Some(other));
    let text = plan(&reports, &RecoveryOptions::default()).to_string();
    let lines = ["--keep 0=SOURCE", "a: a replica with 1000 pushes", "b: a checkpoint with 5 pushes"];
    assert!(lines.iter().all(|it| text.contains(it)), "{text}");
    let kept = ["a", "b", "c", "snapshot"].map(|it| source_with(&reports, &keeping(it, Default::default())));
    assert_eq!(kept, ["a", "b", ASKS, ASKS]);
}

#[test]
fn a_forgotten_reign_is_a_question() {
    let mut own = state(&[(2, 50), (3, 60)]);
    own.lineage = own.lineage.newest(1);
    assert_eq!(source(&reports(own, Some(state(&[(2, 40)])))), ASKS);
}

#[test]
fn a_snapshot_is_ordered_like_any_other_source() {
    let reports = reports(state(&[(2, 50)]), None);
    let with = |ends| source_with(&reports, &with_snapshot(state(ends), |_| ()));
    assert_eq!([with(&[(2, 40)]), with(&[(2, 50)]), with(&[(2, 50), (3, 60)])], ["a", "a", "snapshot"]);
    let apart = with_snapshot(state(&[(2, 40), (3, 60)]), |_| ());
    assert_eq!(source_with(&reports, &apart), ASKS);
    assert_eq!(source_with(&reports, &keeping("snapshot", apart)), "snapshot");
}

#[test]
fn only_a_whole_snapshot_of_the_same_shard_stands_for_its_entries() {
    let flaws: [fn(&mut SnapshotCuts); 5] = [
        |cuts| cuts.tables.clear(),
        |cuts| cuts.shards[0].2.has_parked_tables = true,
        |cuts| cuts.shards[0].0 = ShardId(9),
        |cuts| cuts.shards.clear(),
        |cuts| cuts.cluster = None,
    ];
    for flaw in flaws {
        let (options, mut reports) =
            (with_snapshot(state(&[(2, 60)]), flaw), reports(state(&[(2, 50)]), None));
        assert_eq!(source_with(&reports, &options), ASKS);
        reports.get_mut(&"a".into()).unwrap().replicas.remove(0);
        assert_eq!(source_with(&reports, &options), "snapshot");
    }
}

#[test]
fn a_branch_that_shows_after_the_stop_ends_the_run() {
    let own = || state(&[(2, 50), (3, 60)]);
    let restart = plan(&reports(own(), Some(state(&[(2, 50)]))), &Default::default()).restarts.remove(0);
    let review = |ends| Review::of([&restart], &map(), &reports(own(), Some(state(ends)))).remove(0);
    assert_eq!(review(&[(2, 50), (3, 55)]), Review::Begin);
    assert!(matches!(review(&[(2, 50), (3, 61)]), Review::StopAgain(it) if it.node.as_str() == "b"));
    assert!(matches!(review(&[(2, 51)]), Review::Abandon(_)));
}
