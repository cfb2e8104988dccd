//! What `status` and `recover` make of the nodes' reports. Nodes a, b and c hold one shard and the catalog.

use std::time::Duration;

use embedps_admin::{RecoveryPlan, Reports, Source, Status};
use embedps_protocol::*;

const SHARD: ShardId = ShardId(0);

fn at(index: u64) -> Position {
    Position { term: 2, index }
}

fn members() -> Membership {
    let voters = (1..).zip(["a", "b", "c"]).map(|(id, node)| Member { id: ReplicaId(id), node: node.into() });
    Membership { index: 1, voters: voters.collect(), learners: Vec::new() }
}

fn map() -> ClusterMap {
    let info = NodeInfo { zone: String::new(), state: NodeState::Active, founder: None };
    let target = ["a", "b", "c"].map(Address::from).to_vec();
    let placement = Placement { members: members(), target: target.clone() };
    ClusterMap {
        cluster: ClusterId(7),
        version: 500,
        seed: 0,
        settings: Settings { shards: 1, replicas: 3, durability: Durability::Disk, grace: Duration::ZERO },
        nodes: target.into_iter().map(|node| (node, info.clone())).collect(),
        shards: vec![placement.clone()],
        catalog: placement,
        tables: Default::default(),
    }
}

/// All is well, and a leads.
fn well() -> Reports {
    let node = |member: Member| {
        let replica = |shard| ReplicaReport {
            shard,
            id: member.id,
            phase: if member.id.0 == 1 { Phase::Leading } else { Phase::Following },
            fresh: true,
            whole: true,
            term: 2,
            last: at(100),
            applied: 90,
            members: members(),
            missing: Vec::new(),
            rows: vec![(embedps_table::TableId(1), 1000)],
            row_bytes: 0,
            sessions: 0,
            checkpoints: 0,
        };
        let report = NodeReport {
            address: member.node.clone(),
            zone: String::new(),
            uptime: Duration::ZERO,
            map_version: 500,
            row_bytes: 0,
            memory_limit_bytes: 0,
            out_of_memory: false,
            log_bytes: 0,
            disk_trouble: false,
            counters: Counters::default(),
            replicas: vec![replica(SHARD), replica(ShardId::CATALOG)],
            relics: Vec::new(),
        };
        (member.node, report)
    };
    members().voters.into_iter().map(node).collect()
}

/// Only these nodes answer, and nobody leads or serves.
fn stalled(up: &[&str]) -> Reports {
    let mut reports = well();
    reports.retain(|node, _| up.contains(&node.as_str()));
    for replica in reports.values_mut().flat_map(|report| &mut report.replicas) {
        (replica.phase, replica.fresh) = (Phase::Following, false);
    }
    reports
}

fn node<'a>(reports: &'a mut Reports, name: &str) -> &'a mut NodeReport {
    reports.get_mut(&name.into()).unwrap()
}

fn restart_of_shard(watch: &[Reports]) -> Option<(String, Source, u64)> {
    let plan = RecoveryPlan::draw(&map(), watch);
    let restart = plan.restarts.into_iter().find(|restart| restart.shard == SHARD)?;
    Some((restart.node.to_string(), restart.source, restart.above))
}

#[test]
fn the_json_has_the_documented_fields() {
    let json = serde_json::to_value(Status::assemble(&map(), &well())).unwrap();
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
        let mut reports = well();
        flaw(node(&mut reports, "c"));
        let status = Status::assemble(&map(), &reports);
        assert!(!status.healthy && status.problems[0].ends_with(" on c"), "{status}");
    }
}

#[test]
fn a_replica_knows_the_members_better_than_an_old_map() {
    let mut reports = well();
    let members = &mut node(&mut reports, "a").replicas[0].members;
    members.index = 50;
    members.voters.pop();
    let status = Status::assemble(&map(), &reports);
    assert!(!status.healthy && status.moving);
    assert_eq!(status.problems, ["shard 0: 2 of 3 replicas"]);
}

#[test]
fn a_lost_majority_is_recovered_catalog_first() {
    let reports = stalled(&["b"]);
    assert!(Status::assemble(&map(), &reports).problems[0].contains("lack of the replicas on a, c"));
    let plan = RecoveryPlan::draw(&map(), &[reports]);
    let restarts: Vec<_> = plan.restarts.iter().map(|restart| (restart.shard, restart.above)).collect();
    assert_eq!(restarts, [(ShardId::CATALOG, 500), (SHARD, 100)]);
    assert_eq!(plan.dead, ["a", "c"].map(Address::from));
}

#[test]
fn the_best_remains_are_a_whole_replica_then_a_checkpoint_then_nothing() {
    let mut reports = stalled(&["a", "b"]);
    node(&mut reports, "a").replicas[0].phase = Phase::Recovering;
    node(&mut reports, "a").replicas[0].last = at(120);
    node(&mut reports, "a").relics.push(Relic { shard: SHARD, position: at(30) });
    node(&mut reports, "b").relics.push(Relic { shard: SHARD, position: at(20) });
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
    assert_eq!(restart_of_shard(&[well(), stalled(&["b"])]), None, "it served a moment ago");
    assert_eq!(restart_of_shard(&[stalled(&["a", "b", "c"])]), None, "everybody is there");
    assert_eq!(restart_of_shard(&[with_b(&["b"], Phase::Loading)]), None);
    assert_eq!(restart_of_shard(&[with_b(&["a", "b"], Phase::Copying)]), None);
    assert_eq!(restart_of_shard(&[stalled(&["a"]), stalled(&["a", "b"])]), None, "b has only just come back");
}
