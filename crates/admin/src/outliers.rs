//! Finds the slow node and the hot shard: those that are far from what is usual in their own cluster.
//!
//! Neither makes a cluster unhealthy, since every promise still holds. Each sign has a floor, so that an
//! idle cluster, where microseconds differ threefold, raises no warning.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Activity, Address};

use crate::node_status::Times;
use crate::words::{Count, listed};
use crate::{GroupStatus, NodeStatus, Reports};

/// An outlier is at least this many times the median.
const FACTOR: f64 = 3.0;
const MIN_HOT_ROWS_PER_S: f64 = 1000.0;
/// Of the slow nodes, and of the hot shards, this many get a warning of their own.
const MAX_WARNINGS: usize = 4;

struct Sign {
    time_ms: fn(&Times) -> Option<f64>,
    floor_ms: f64,
    symptom: &'static str,
    advice: &'static str,
}

/// A cause comes before its effects, and the first sign that a node shows gives the advice.
const SIGNS: [Sign; 4] = [
    Sign {
        time_ms: |times| times.stall_ms,
        floor_ms: 4.0,
        symptom: "its timers are late by",
        advice: "Look for a CPU limit, swapping or a busy neighbour",
    },
    Sign {
        time_ms: |times| times.round_trip_ms,
        floor_ms: 2.0,
        symptom: "it answers other nodes in",
        advice: "Check its network and its CPU",
    },
    Sign {
        time_ms: |times| times.sync_ms,
        floor_ms: 25.0,
        symptom: "its disk syncs in",
        advice: "Check its disk",
    },
    Sign {
        time_ms: |times| times.pull_ms,
        floor_ms: 10.0,
        symptom: "a pull takes it",
        advice: "See whether it holds a hot shard, or has too few --threads",
    },
];

pub(crate) fn times(reports: &Reports) -> BTreeMap<&Address, Times> {
    let ms = |time: Option<Duration>| time.map(|time| time.as_secs_f64() * 1e3);
    // A slow node finds all others slow, so a node is only as slow as its kindest observer says.
    let mut round_trips = BTreeMap::<&Address, Duration>::new();
    for (node, time) in reports.values().flat_map(|report| &report.activity.round_trips) {
        round_trips.entry(node).and_modify(|least| *least = (*least).min(*time)).or_insert(*time);
    }
    let of = |node, activity: &Activity| Times {
        round_trip_ms: ms(round_trips.get(node).copied()),
        stall_ms: ms(activity.stall),
        pull_ms: ms(activity.pull),
        push_ms: ms(activity.push),
        sync_ms: ms(activity.sync),
    };
    reports.iter().map(|(node, report)| (node, of(node, &report.activity))).collect()
}

/// Marks the slow nodes and the hot shards, and says what to do about the worst.
pub(crate) fn mark(nodes: &mut [NodeStatus], shards: &mut [GroupStatus]) -> Vec<String> {
    let mut warnings = worst(slow_nodes(nodes), "slow too");
    warnings.extend(worst(hot_shards(shards), "hot too"));
    warnings
}

/// How far out it is, its name, and the warning.
type Outlier = (f64, String, String);

fn slow_nodes(nodes: &mut [NodeStatus]) -> Vec<Outlier> {
    let usual_ms = SIGNS.map(|sign| median(nodes.iter().filter_map(|node| (sign.time_ms)(&node.times))));
    let judge = |node: &mut NodeStatus| {
        let shown = SIGNS.iter().zip(usual_ms).filter_map(|(sign, usual_ms)| {
            let time_ms =
                (sign.time_ms)(&node.times).filter(|ms| *ms >= sign.floor_ms.max(FACTOR * usual_ms))?;
            Some((sign, time_ms, format!("{} {time_ms:.1} ms (usual: {usual_ms:.1})", sign.symptom)))
        });
        let shown: Vec<_> = shown.collect();
        let advice = shown.first()?.0.advice;
        node.slow = true;
        let symptoms: Vec<_> = shown.iter().map(|(.., symptom)| symptom).collect();
        let (name, symptoms) = (&node.address, listed(&symptoms));
        let warning =
            format!("{name} is slow: {symptoms}. {advice}; if it stays slow, `embedps drain {name}`");
        let excess = shown.iter().map(|(sign, time_ms, _)| time_ms / sign.floor_ms).sum();
        Some((excess, name.to_string(), warning))
    };
    nodes.iter_mut().filter_map(judge).collect()
}

fn hot_shards(shards: &mut [GroupStatus]) -> Vec<Outlier> {
    // Splits leave shards of unequal sizes.
    let usual_for_all =
        median(shards.iter().filter(|it| it.serving).map(|it| it.load.rows_per_s() / it.share));
    let judge = |shard: &mut GroupStatus| {
        let (load, usual) = (shard.load.rows_per_s(), usual_for_all * shard.share);
        shard.hot = shard.serving && load >= MIN_HOT_ROWS_PER_S.max(FACTOR * usual);
        shard.hot.then(|| {
            let warning = format!(
                "shard {} is hot: {} rows/s (usual: {}), on {}. Look for a job whose IDs crowd into it \
                 (`table.shard_of`), and give those nodes more cores",
                shard.id,
                Count(load),
                Count(usual),
                listed(&shard.replicas)
            );
            (load, format!("shard {}", shard.id), warning)
        })
    };
    shards.iter_mut().filter_map(judge).collect()
}

fn worst(mut outliers: Vec<Outlier>, others_are: &str) -> Vec<String> {
    outliers.sort_by(|a, b| b.0.total_cmp(&a.0));
    let others: Vec<_> = outliers.iter().skip(MAX_WARNINGS).map(|(_, name, _)| name).collect();
    let others = (!others.is_empty()).then(|| format!("{}: {others_are}", listed(&others)));
    outliers.into_iter().take(MAX_WARNINGS).map(|(.., warning)| warning).chain(others).collect()
}

/// Of two the lower, so that one of two can stand out.
pub(crate) fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
