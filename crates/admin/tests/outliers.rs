//! `status` names the slow node and the hot shard, nobody else, and stays short in a large cluster.

#[allow(dead_code)]
mod fixtures;

use std::time::Duration;

use embedps_admin::{Reports, Status};
use embedps_protocol::{
    Activity, Address, ClientLoad, ClientName, ClusterMap, Event, Level, Levels, Load, Ranges, ShardId, Tail,
};

/// Nodes in threes, each three with one shard, all equally fast and busy.
fn cluster(shards: u32) -> (ClusterMap, Reports) {
    let (mut map, mut reports) = (fixtures::map(["0a", "0b", "0c"]), Reports::new());
    map.shards.clear();
    map.level = Levels::OURS.newest;
    map.ranges = Ranges::even(shards as usize);
    for shard in (0..shards).map(ShardId) {
        let names = ["a", "b", "c"].map(|letter| format!("{shard}{letter}"));
        let names = names.each_ref().map(String::as_str);
        let mut part = fixtures::map(names);
        map.nodes.append(&mut part.nodes);
        map.shards.append(&mut part.shards);
        for (node, mut report) in fixtures::well(names) {
            report.replicas[0].shard = shard;
            report.replicas.truncate(if shard.0 == 0 { 2 } else { 1 });
            let peers = names.map(Address::from).into_iter().filter(|peer| *peer != node);
            let text = "joined the cluster".into();
            report.activity = Activity {
                loads: vec![(shard, Load { pulled_rows_per_s: 5000.0, pushed_rows_per_s: 1000.0 })],
                round_trips: peers.map(|peer| (peer, Duration::from_micros(200))).collect(),
                sync: Some(Duration::from_millis(2)),
                events: vec![Event { age: Duration::from_secs(60), grave: false, shard: None, text }],
                ..Activity::default()
            };
            reports.insert(node, report);
        }
    }
    (map, reports)
}

/// The node finds all its peers slow, and they find it slow.
fn delay_link(reports: &mut Reports, node: &str, delay: Duration) {
    for (from, report) in reports {
        for (to, time) in &mut report.activity.round_trips {
            *time += delay * u32::from(from.as_str() == node || to.as_str() == node);
        }
    }
}

fn activity<'a>(reports: &'a mut Reports, node: &str) -> &'a mut Activity {
    &mut reports.get_mut(&node.into()).unwrap().activity
}

#[test]
fn a_slow_link_is_blamed_on_its_node_and_not_on_the_peers() {
    let (map, mut reports) = cluster(1);
    delay_link(&mut reports, "0b", Duration::from_millis(1));
    assert_eq!(Status::assemble(&map, &reports).warnings, [""; 0], "sixfold, but too small to matter");
    delay_link(&mut reports, "0b", Duration::from_millis(8));
    let status = Status::assemble(&map, &reports);
    assert!(status.healthy && status.warnings.len() == 1, "{status}");
    assert!(status.warnings[0].starts_with("0b is slow: it answers other nodes in 9.2 ms (usual: 0.2)"));
}

#[test]
fn disks_that_are_all_slow_make_no_outlier() {
    let (map, mut reports) = cluster(2);
    reports.values_mut().for_each(|report| report.activity.sync = Some(Duration::from_millis(80)));
    assert_eq!(Status::assemble(&map, &reports).warnings, [""; 0]);
}

#[test]
fn among_a_thousand_nodes_the_odd_ones_come_first_on_one_screen() {
    let (map, mut reports) = cluster(334);
    activity(&mut reports, "217c").sync = Some(Duration::from_millis(90));
    activity(&mut reports, "301a").loads[0].1.pushed_rows_per_s = 200e3;
    let text = Status::assemble(&map, &reports).to_string();
    let lines: Vec<_> = text.lines().collect();
    assert!(lines[3].starts_with("! 217c is slow: its disk syncs in 90.0 ms"), "{text}");
    assert!(lines[4].starts_with("! shard 301 is hot: 217.0k rows/s (usual: 18.0k)"), "{text}");
    assert!(lines[7].starts_with("217c  SLOW") && lines[8].starts_with("301a  up"), "{text}");
    assert!(lines.len() < 40 && text.contains("1002 nodes  joined the cluster"), "{text}");
}

#[test]
fn waits_that_rise_on_most_nodes_are_told_with_those_who_ask_for_most() {
    let (map, mut reports) = cluster(2);
    let client = |name, host: &str, pushed_rows_per_s, active_s| ClientLoad {
        name: Some(ClientName::new(name)),
        prefix: None,
        hosts: vec![host.into()],
        active_for: Duration::from_secs(active_s),
        load: Load { pulled_rows_per_s: 0.0, pushed_rows_per_s },
    };
    let tail = |ms| Some(Tail { now: Duration::from_millis(ms), usual: Duration::from_millis(5) });
    for (node, report) in &mut reports {
        report.activity.push_tail = tail(if node.as_str() == "0a" { 99 } else { 14 });
        report.activity.demand.clients =
            vec![client("train", node.as_str(), 1e3, 7200), client("fill", "z", 1e5, 30)];
    }
    assert_eq!(Status::assemble(&map, &reports).warnings, [""; 0]);
    reports.values_mut().for_each(|report| report.activity.push_tail = tail(25));
    let status = Status::assemble(&map, &reports);
    let text = status.to_string();
    assert!(status.well && text.contains("is healthy, but SLOWED DOWN."), "{text}");
    assert!(
        text.contains("pushes take 25 ms (usual: 5.0)") && text.contains("0a, 0b, 0c and more"),
        "{text}"
    );
    assert!(text.contains(r#""fill" (600.0k rows/s for 30 s), "train" (6.0k rows/s for 2 h)"#), "{text}");
}

#[test]
fn of_many_sets_the_one_with_a_backlog_is_shown() {
    let (map, mut reports) = cluster(171);
    reports.get_mut(&"99b".into()).unwrap().backlog = Duration::from_secs(2);
    let status = Status::assemble(&map, &reports);
    let text = status.to_string();
    assert!(status.slowed && text.contains("1 of 171 replica sets have a backlog, of up to 2.0 s"), "{text}");
    assert!(text.contains("BACKLOG\n99a, 99b, 99c  1       18.0k   2.0 s\n\n"), "{text}");
}

#[test]
fn a_forgotten_finalize_and_an_expiry_that_is_held_back_are_told() {
    let (mut map, mut reports) = cluster(1);
    map.level = Level::SECOND;
    for (node, report) in &mut reports {
        report.folder_levels.active = Level::SECOND;
        report.levels = if node.as_str() == "0c" { Levels::new(1, 2) } else { Levels::OURS };
    }
    assert_eq!(Status::assemble(&map, &reports).warnings, [""; 0], "the upgrade is still under way");
    let last = reports.get_mut(&"0c".into()).unwrap();
    (last.levels, last.replicas[0].gauges.expiry_wait) = (Levels::OURS, Duration::from_secs(300));
    let [expiry, upgrade] = &Status::assemble(&map, &reports).warnings[..] else { panic!() };
    assert!(expiry.starts_with("shard 0: for 5 min, rows have been kept from expiring"), "{expiry}");
    assert!(upgrade.ends_with("run `embedps upgrade finalize`"), "{upgrade}");
}
