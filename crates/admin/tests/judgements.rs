//! What `status` and `recover` make of the nodes' reports.

mod fixtures;

use std::sync::Arc;

use embedps_admin::{Force, RecoveryOptions, RecoveryPlan, Reports, Source, Status};
use embedps_protocol::{
    Address, Change, ClusterMap, History, HistoryId, Level, Levels, Lineage, Member, NodeReport, Phase,
    Position, Reign, Relic, ReplicaId, ReplicaReport, ShardId, TableLoad,
};
use embedps_table::{Doubt, Init, Optimizer, Table, TableId, TableSpec};
use fixtures::{SHARD, at, map, well};

const NODES: [&str; 3] = ["a", "b", "c"];

/// Only these nodes answer, and nobody leads or serves.
fn stalled(up: &[&str]) -> Reports {
    let mut reports = well(NODES);
    reports.retain(|node, _| up.contains(&node.as_str()));
    for replica in reports.values_mut().flat_map(|report| &mut report.replicas) {
        (replica.phase, replica.fresh) = (Phase::Following, false);
    }
    reports
}

fn node<'a>(reports: &'a mut Reports, name: &str) -> &'a mut NodeReport {
    reports.get_mut(&name.into()).unwrap()
}

fn relic(index: u64, updates: u64) -> Relic {
    Relic {
        shard: SHARD,
        position: at(index),
        cluster: None,
        history: History::default(),
        updates,
        damaged: false,
        tenancy: None,
        is_committed: true,
        committed_updates: 0,
        tables_version: None,
        is_set_aside: false,
        ancestry: Default::default(),
        load_marks: None,
    }
}

fn restart_of_shard(watch: &[Reports]) -> Option<(String, Source, u64)> {
    let plan = RecoveryPlan::draw_with(&map(NODES), watch, &RecoveryOptions::emptying());
    let restart = plan.restarts.into_iter().find(|restart| restart.shard == SHARD)?;
    Some((restart.node.to_string(), restart.source, restart.above))
}

#[test]
fn the_json_has_the_documented_fields() {
    let json = serde_json::to_value(Status::assemble(&map(NODES), &well(NODES))).unwrap();
    assert_eq!((&json["healthy"], &json["moving"]), (&true.into(), &false.into()));
    assert_eq!((&json["nodes"][1]["address"], &json["nodes"][1]["up"]), (&"b".into(), &true.into()));
    let shard = &json["shards"][0];
    assert_eq!((&shard["id"], &shard["leader"], &shard["rows"]), (&0.into(), &"a".into(), &1000.into()));
    assert_eq!(shard["replicas"], serde_json::json!(["a", "b", "c"]));
    assert_eq!(json["problems"], serde_json::json!([]));
}

#[test]
fn any_flaw_in_a_replica_is_unhealthy_and_named() {
    let flaws: [fn(&mut NodeReport); 4] = [
        |node| node.replicas[0].fresh = false,
        |node| node.replicas[1].fresh = false,
        |node| node.replicas[0].id = ReplicaId(99),
        |node| node.replicas.clear(),
    ];
    for flaw in flaws {
        let mut reports = well(NODES);
        flaw(node(&mut reports, "c"));
        let status = Status::assemble(&map(NODES), &reports);
        assert!(!status.healthy && status.problems[0].contains(" on c. "), "{status}");
    }
}

#[test]
fn a_shard_that_cannot_be_loaded_needs_a_higher_limit() {
    let mut reports = stalled(&NODES);
    for report in reports.values_mut() {
        report.out_of_memory = true;
        report.replicas.iter_mut().for_each(|replica| replica.phase = Phase::Loading);
    }
    let status = Status::assemble(&map(NODES), &reports);
    assert!(status.problems[0].contains("only a higher --memory-limit helps"), "{status}");
}

#[test]
fn a_replica_knows_the_members_better_than_an_old_map() {
    let mut reports = well(NODES);
    let members = &mut node(&mut reports, "a").replicas[0].members;
    members.index = 50;
    members.voters.pop();
    let status = Status::assemble(&map(NODES), &reports);
    assert!(!status.healthy && status.moving);
    assert_eq!(status.problems, ["shard 0: 2 of 3 replicas. If that lasts, add a node with free memory"]);
}

#[test]
fn a_lost_majority_is_recovered_catalog_first() {
    let reports = stalled(&["b"]);
    assert!(Status::assemble(&map(NODES), &reports).problems[0].contains("no answer from a, c"));
    let plan = RecoveryPlan::draw(&map(NODES), &[reports]);
    let restarts: Vec<_> = plan.restarts.iter().map(|restart| (restart.shard, restart.above)).collect();
    assert_eq!(restarts, [(ShardId::CATALOG, 500), (SHARD, 100)]);
    assert_eq!(plan.dead, ["a", "c"].map(Address::from));
}

#[test]
fn only_a_node_that_is_down_is_to_be_brought_back() {
    let mut reports = stalled(&["a", "b", "c"]);
    ["a", "c"].into_iter().for_each(|name| node(&mut reports, name).replicas.clear());
    let problem = |reports: &Reports| Status::assemble(&map(NODES), reports).problems.remove(0);
    assert!(problem(&reports).contains("lost on a, c") && !problem(&reports).contains("Bring back"));
    reports.remove(&"c".into());
    assert!(problem(&reports).contains("lost on a,") && problem(&reports).contains("Bring back c;"));
}

#[test]
fn a_voter_that_only_a_log_names_is_missed_once_nobody_else_is_awaited() {
    let awaiting = |awaited: &[(u64, &str)]| {
        let mut reports = stalled(&NODES);
        for replica in reports.values_mut().map(|report| &mut report.replicas[0]) {
            let awaited = awaited.iter().map(|&(id, node)| Member { id: ReplicaId(id), node: node.into() });
            replica.phase = Phase::Recovering;
            replica.awaited = awaited.collect();
        }
        reports
    };
    let problems = |reports: &Reports| Status::assemble(&map(NODES), reports).problems.join("\n");
    let cut_off = problems(&awaiting(&[(3, "c"), (4, "d")]));
    assert!(cut_off.contains("checking the disk") && !cut_off.contains("embedps recover"), "{cut_off}");

    let reports = awaiting(&[(4, "d")]);
    assert!(problems(&reports).contains("Bring back d; only if that is impossible, run `embedps recover`"));
    let plan = RecoveryPlan::draw(&map(NODES), &[reports]);
    assert_eq!(plan.dead, [Address::from("d")]);
    assert!(plan.to_string().contains("that were saved on d"), "{plan}");
}

#[test]
fn nothing_is_said_to_be_lost_only_while_a_majority_is_intact() {
    let says_so = |harm: fn(&mut ReplicaReport)| {
        let mut reports = stalled(&["a", "b"]);
        for replica in &mut node(&mut reports, "b").replicas {
            replica.phase = Phase::Recovering;
            harm(replica);
        }
        let problems = Status::assemble(&map(NODES), &reports).problems.join("\n");
        let plan = RecoveryPlan::draw(&map(NODES), &[reports]).to_string();
        [problems, plan]
            .map(|text| text.to_lowercase().contains("loses nothing if the disks of a, b are current"))
    };
    assert_eq!(says_so(|_| ()), [true; 2]);
    assert_eq!(says_so(|replica| replica.rolled_back = true), [false; 2]);
    assert_eq!(says_so(|replica| replica.whole = false), [false; 2]);
    assert_eq!(says_so(|replica| replica.id = ReplicaId(99)), [false; 2]);
}

#[test]
fn a_snapshot_replaces_a_half_restored_replica_unless_it_has_another_table() {
    let is_refilled = |ids: &[u64], tables_version| {
        let (mut map, mut reports) = (map(NODES), stalled(&["a"]));
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        ids.iter().for_each(|id| map.tables.put(Table::new(TableId(*id), format!("t{id}"), spec)));
        map.loads.insert(TableId(5), TableLoad { version: 8, restored_as: None });
        node(&mut reports, "a").replicas.iter_mut().for_each(|it| it.tables_version = Some(tables_version));
        let options = RecoveryOptions { snapshot: Some(Default::default()), ..RecoveryOptions::default() };
        let plan = RecoveryPlan::draw_with(&map, &[reports], &options);
        plan.restarts.iter().any(|it| it.source == Source::Snapshot)
    };
    assert_eq!([4, 5, 7, 8].map(|version| is_refilled(&[5], version)), [true, true, true, false]);
    assert_eq!([4, 5, 7, 8].map(|version| is_refilled(&[1, 5], version)), [false; 4]);
}

#[test]
fn the_best_remains_are_a_whole_replica_then_a_checkpoint_then_nothing() {
    let mut reports = stalled(&["a", "b"]);
    node(&mut reports, "a").replicas[0].phase = Phase::Recovering;
    node(&mut reports, "a").replicas[0].last = at(120);
    node(&mut reports, "a").relics.push(relic(30, 0));
    node(&mut reports, "b").relics.push(relic(20, 0));
    assert_eq!(restart_of_shard(&[reports.clone()]), Some(("a".into(), Source::Replica(at(120)), 120)));
    node(&mut reports, "a").replicas[0].whole = false;
    assert_eq!(restart_of_shard(&[reports.clone()]), Some(("b".into(), Source::Replica(at(100)), 120)));
    node(&mut reports, "b").replicas.clear();
    assert_eq!(restart_of_shard(&[reports.clone()]), Some(("a".into(), Source::Relic(at(30)), 120)));
    reports.values_mut().for_each(|report| report.relics.clear());
    assert_eq!(restart_of_shard(&[reports]), Some(("a".into(), Source::Nothing, 120)));
}

#[test]
fn a_group_that_may_go_on_by_itself_is_left_alone() {
    let with_b = |up, phase| {
        let mut reports = stalled(up);
        node(&mut reports, "b").replicas[0].phase = phase;
        reports
    };
    assert_eq!(restart_of_shard(&[well(NODES), stalled(&["b"])]), None, "it served a moment ago");
    assert_eq!(restart_of_shard(&[stalled(&["a", "b", "c"])]), None, "everybody is there");
    assert_eq!(restart_of_shard(&[with_b(&["b"], Phase::Loading)]), None);
    assert_eq!(restart_of_shard(&[with_b(&["a", "b"], Phase::Copying)]), None);
    assert_eq!(restart_of_shard(&[stalled(&["a"]), stalled(&["a", "b"])]), None, "b has only just come back");
}

#[test]
fn a_host_with_a_majority_is_named_unless_it_is_the_only_one() {
    let finalized = |nodes| ClusterMap { level: embedps_protocol::Levels::OURS.newest, ..map(nodes) };
    let warnings = |nodes| Status::assemble(&finalized(nodes), &well(nodes)).warnings;
    assert!(
        warnings(["a:1", "a:2", "b:1"])[0].starts_with("the catalog and shard 0: host a holds a majority")
    );
    assert!(warnings(["a:1", "a:2", "a:3"]).is_empty() && warnings(["a:1", "b:1", "c:1"]).is_empty());
}

/// Node a has a replica with 10 pushes, and the others only these checkpoints.
fn source_among(relics: [Option<Relic>; 2], change: impl Fn(&mut ReplicaReport)) -> (String, Source) {
    let mut reports = stalled(&NODES);
    let replica = &mut node(&mut reports, "a").replicas[0];
    replica.updates = 10;
    change(replica);
    for (name, relic) in ["b", "c"].into_iter().zip(relics) {
        node(&mut reports, name).replicas.clear();
        node(&mut reports, name).relics.extend(relic);
    }
    restart_of_shard(&[reports]).map(|(node, source, _)| (node, source)).unwrap()
}

#[test]
fn a_checkpoint_is_preferred_to_a_replica_whose_log_does_not_reach_it() {
    let best = |relic| source_among([Some(relic), None], |_| ());
    assert_eq!(best(relic(101, 21)), ("b".into(), Source::Relic(at(101))), "the pushes are given up");
    assert_eq!(best(relic(100, 20)), ("a".into(), Source::Replica(at(100))));
}

#[test]
fn a_damaged_checkpoint_is_taken_only_if_no_sound_one_has_a_push() {
    let damaged = Relic { damaged: true, ..relic(300, 200) };
    let best = |sound| source_among([Some(damaged.clone()), Some(sound)], |replica| replica.whole = false);
    assert_eq!(best(relic(200, 100)), ("c".into(), Source::Relic(at(200))), "the rows are given up");
    assert_eq!(best(relic(1, 0)), ("b".into(), Source::DamagedRelic(at(300))));
}

/// A map that has gone on to `index` in its own reign. Its last decision is at `decided`.
fn branch(reign: u32, (decided, index): (u64, u64), tables: &[(u64, &str)]) -> Arc<ClusterMap> {
    let (mut map, spec) = (map(NODES), TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
    let own = |index| Position { reign: Reign(if index > 200 { reign } else { 1 }), ..at(index) };
    [200, index].into_iter().for_each(|index| map.advance_to(own(index)));
    map.last_decision = Some(own(decided));
    tables.iter().for_each(|&(id, name)| map.tables.put(Table::new(TableId(id), name.into(), spec)));
    Arc::new(map)
}

/// The nodes a, b and c hold these maps. Returns the plan, and the version of the map that it goes by.
fn plan_among(maps: [&Arc<ClusterMap>; 3], options: &RecoveryOptions) -> (RecoveryPlan, u64) {
    let mut reports = stalled(&["a", "b", "c"]);
    for (report, map) in reports.values_mut().zip(maps) {
        (report.map_version, report.map_claim) = (map.version, map.claim());
    }
    let options = RecoveryOptions { force: Force::Groups(vec![ShardId::CATALOG]), ..options.clone() };
    let (plan, map) = RecoveryPlan::draw_among(maps[0], &maps.map(Arc::clone), &[reports], &options);
    (plan, map.version)
}

fn keeping(node: &str) -> RecoveryOptions {
    RecoveryOptions { keep: [(ShardId::CATALOG, node.into())].into(), ..RecoveryOptions::default() }
}

#[test]
fn of_two_lines_with_decisions_the_operator_keeps_one_and_the_others_tables_are_parked() {
    let (newest, rival) =
        (branch(7, (450, 500), &[(5, "both")]), branch(8, (350, 400), &[(1, "both"), (3, "one")]));
    let older = branch(8, (250, 300), &[(4, "dropped")]);
    for options in [RecoveryOptions::default(), keeping("nobody")] {
        let (plan, _) = plan_among([&newest, &rival, &older], &options);
        assert!(plan.lines.check(&options).is_err(), "a line is given up unasked");
    }
    for (node, version, parked) in [("a", 500, &[1, 3][..]), ("b", 400, &[5]), ("c", 400, &[5])] {
        let (plan, kept) = plan_among([&newest, &rival, &older], &keeping(node));
        plan.lines.check(&keeping(node)).unwrap();
        assert_eq!((kept, &Vec::from_iter(plan.lines.parked.keys().map(|id| id.0))[..]), (version, parked));
    }
}

#[test]
fn a_line_that_has_only_moved_replicas_gives_way_whatever_its_version() {
    let (busy, decided) = (branch(7, (150, 500), &[]), branch(8, (350, 400), &[(1, "t")]));
    let (plan, kept) = plan_among([&busy, &decided, &busy], &RecoveryOptions::default());
    assert_eq!((kept, plan.lines), (400, Default::default()));
}

#[test]
fn a_table_that_the_other_line_has_dropped_returns_only_with_consent() {
    let (stale, mut dropping) = (branch(7, (450, 500), &[(1, "t")]), branch(8, (350, 400), &[(1, "t")]));
    Arc::make_mut(&mut dropping).level = Level::THIRD;
    Arc::make_mut(&mut dropping).edit(&Change::DropTable(TableId(1)));
    let is_accepted = |options: RecoveryOptions| {
        plan_among([&stale, &dropping, &stale], &options).0.lines.check(&options).is_ok()
    };
    assert_eq!(
        [keeping("a"), RecoveryOptions { empty: true, ..keeping("a") }, keeping("b")].map(is_accepted),
        [false, true, true]
    );
}

/// A `recover` on d has ended before the map heard of it. Then a came back, which knows only of b and c.
#[test]
fn the_silent_majority_that_the_chosen_node_knows_is_given_up() {
    let dead = |up: &[&str]| {
        let mut reports = stalled(up);
        let mut stillborn = reports[&"a".into()].clone();
        stillborn.replicas.truncate(1);
        let replica = &mut stillborn.replicas[0];
        let history = History::after(HistoryId(9), 100, [replica.members.history.id]);
        (replica.id, replica.phase, replica.last) =
            (ReplicaId(9), Phase::Recovering, history.first_position());
        replica.ancestry.lineage = Lineage::starting_at(at(50));
        replica.ancestry.lineage.extend(replica.last, 8);
        replica.ancestry.last_update = 50;
        replica.members.voters = vec![Member { id: replica.id, node: "d".into() }];
        (replica.members.index, replica.members.history) = (history.first_index, history);
        node(&mut reports, "a").replicas[0].updates = 50;
        reports.insert("d".into(), stillborn);
        let mut restarts = RecoveryPlan::draw(&map(NODES), &[reports]).restarts;
        let restart = restarts.pop().filter(|it| it.shard == SHARD && it.node.as_str() != "d").unwrap();
        restart.given_up
    };
    assert_eq!(dead(&["a"]), ["b", "c"].map(Address::from), "the order is refused for ever");
    assert_eq!(dead(&["a", "b"]), []);
}

fn run_old_release(reports: &mut Reports, name: &str) {
    node(reports, name).levels = Levels::new(1, 2);
}

fn verdict_on(reports: &Reports, options: &RecoveryOptions) -> Result<(), String> {
    let plan = RecoveryPlan::draw_with(&map(NODES), &[reports.clone(), reports.clone()], options);
    plan.check_releases(&map(NODES), reports).map_err(|error| error.to_string())
}

#[test]
fn the_old_release_restarts_no_shard_and_follows_no_recovered_catalog() {
    let (shard, catalog) = (RecoveryOptions::forcing(SHARD), RecoveryOptions::forcing(ShardId::CATALOG));
    let mut reports = well(NODES);
    let chosen = RecoveryPlan::draw_with(&map(NODES), &[reports.clone()], &shard).restarts[0].node.clone();
    let other = NODES.into_iter().find(|it| *it != chosen.as_str()).unwrap();
    run_old_release(&mut reports, other);
    assert_eq!(verdict_on(&reports, &shard), Ok(()));
    assert!(verdict_on(&reports, &catalog).unwrap_err().contains(&format!("release runs on {other},")));
    run_old_release(&mut reports, chosen.as_str());
    assert!(verdict_on(&reports, &shard).unwrap_err().contains(&format!("release runs on {chosen},")));
}

#[test]
fn before_finalize_the_catalog_waits_for_a_shard_that_may_return() {
    let mut reports = stalled(&["a"]);
    node(&mut reports, "a").replicas.retain(|it| it.shard != SHARD);
    assert!(verdict_on(&reports, &RecoveryOptions::default()).unwrap_err().contains("could return"));
    assert_eq!(verdict_on(&reports, &RecoveryOptions::emptying()), Ok(()));
    node(&mut reports, "a").folder_levels.active = Level::THIRD;
    assert_eq!(verdict_on(&reports, &RecoveryOptions::default()), Ok(()));
}

#[test]
fn a_member_that_a_shard_ignores_for_its_release_is_not_healthy() {
    let (map, mut reports) = (map(NODES), well(NODES));
    run_old_release(&mut reports, "c");
    assert!(Status::assemble(&map, &reports).healthy);
    let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    let parked = Table::new(TableId(9), "lost".into(), spec).in_doubt(Doubt::Parked);
    node(&mut reports, "a").stray_tables.push((map.claim(), parked));
    let status = Status::assemble(&map, &reports);
    assert!(!status.healthy && status.problems[0].contains("the replica on c does not count"), "{status:?}");
}
