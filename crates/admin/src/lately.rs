//! Merges what the nodes have seen lately into lists that stay short however large the cluster is.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{Address, ClusterMap, HotId, Load, ShardId};
use serde::Serialize;

use crate::Reports;
use crate::words::group_names;

const MAX_HOT_IDS: usize = 10;
const MAX_EVENTS: usize = 30;
/// The same words within this time are one event, on however many nodes and shards.
const SAME_EVENT_WITHIN: Duration = Duration::from_secs(10);

/// An ID that many pulls ask for.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct HotIdStatus {
    pub table: String,
    /// In decimal, because many readers of JSON round a number of 64 bits.
    pub id: String,
    pub shard: u32,
    /// Of the sampled pulls of that shard, from 0 to 1.
    pub share: f32,
}

/// Something that one or more nodes have logged.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct EventStatus {
    pub age_s: f64,
    /// Whether it is a warning or an error.
    pub grave: bool,
    /// The node, or how many.
    pub source: String,
    pub text: String,
}

/// Of each shard, over all nodes.
pub(crate) fn loads(reports: &Reports) -> BTreeMap<ShardId, Load> {
    let mut loads = BTreeMap::<ShardId, Load>::new();
    for (shard, load) in reports.values().flat_map(|report| &report.activity.loads) {
        *loads.entry(*shard).or_default() += *load;
    }
    loads
}

/// The hottest first.
pub(crate) fn hot_ids(map: &ClusterMap, reports: &Reports) -> Vec<HotIdStatus> {
    let mut ids: Vec<_> = reports.values().flat_map(|report| &report.activity.hot_ids).collect();
    ids.sort_by(|a, b| a.by_heat(b));
    let mut seen = BTreeSet::new();
    let named = ids.into_iter().filter(|hot| seen.insert((hot.table, hot.id))).filter_map(|hot| {
        let HotId { shard: ShardId(shard), table, id, share, .. } = *hot;
        Some(HotIdStatus { table: map.tables.get(table)?.name.clone(), id: id.to_string(), shard, share })
    });
    named.take(MAX_HOT_IDS).collect()
}

/// The newest first. Where there are too many, warnings and errors are the ones that stay.
pub(crate) fn events(reports: &Reports) -> Vec<EventStatus> {
    let all =
        reports.iter().flat_map(|(node, report)| report.activity.events.iter().map(move |at| (node, at)));
    let mut all: Vec<_> = all.collect();
    all.sort_by_key(|(_, event)| (&event.text, event.age));
    let alike = all.chunk_by(|(_, a), (_, b)| a.text == b.text && b.age - a.age < SAME_EVENT_WITHIN);
    let merged = alike.map(|alike| {
        let nodes: BTreeSet<&Address> = alike.iter().map(|(node, _)| *node).collect();
        let shards: BTreeSet<_> = alike.iter().filter_map(|(_, event)| event.shard).collect();
        let (node, newest) = alike[0];
        let about =
            if shards.is_empty() { String::new() } else { group_names(&Vec::from_iter(shards)) + ": " };
        EventStatus {
            age_s: newest.age.as_secs_f64(),
            grave: newest.grave,
            source: if nodes.len() == 1 { node.to_string() } else { format!("{} nodes", nodes.len()) },
            text: about + &newest.text,
        }
    });
    let mut events: Vec<_> = merged.collect();
    events.sort_by(|a, b| a.age_s.total_cmp(&b.age_s));
    keep_newest(events, MAX_EVENTS)
}

/// At most `count`, of which up to half are kept for warnings and errors.
pub(crate) fn keep_newest(mut events: Vec<EventStatus>, count: usize) -> Vec<EventStatus> {
    let mut places = count - events.iter().filter(|event| event.grave).count().min(count / 2);
    events.retain(|event| event.grave || places.checked_sub(1).map(|left| places = left).is_some());
    events.truncate(count);
    events
}
