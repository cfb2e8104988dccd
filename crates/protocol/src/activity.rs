//! What a node has been doing in the last seconds, so that one survey shows load and slowness.
//!
//! It is for people to read. No decision of the protocol rests on it.

use std::time::Duration;

use embedps_table::TableId;
use serde::{Deserialize, Serialize};

use crate::{Address, Demand, ShardId, layout};

/// Measured by the node's driver. A time is `None` if too little happened to tell.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    /// The release that the node runs.
    pub version: String,
    /// Of the shards that clients asked it about.
    pub loads: Vec<(ShardId, Load)>,
    /// The mean time from taking a pull to having its rows.
    pub pull: Option<Duration>,
    /// The mean time from taking a push to acknowledging it.
    pub push: Option<Duration>,
    /// The mean time until a write to the log is synced.
    pub sync: Option<Duration>,
    /// How late its timers ran on average, which grows when it is short of CPU time.
    pub stall: Option<Duration>,
    /// The median time in which each node that shares a group with it answered.
    pub round_trips: Vec<(Address, Duration)>,
    /// The hottest first.
    pub hot_ids: Vec<HotId>,
    /// The last lines of its log, oldest first.
    pub events: Vec<Event>,
    /// The loads by table and by client.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub demand: Demand,
    /// Of the times whose mean is `pull`.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub pull_tail: Option<Tail>,
    /// Likewise of `push`.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub push_tail: Option<Tail>,
}

/// The time that one request in twenty exceeds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    /// In the last seconds.
    pub now: Duration,
    /// In the better parts of the last hour under load.
    pub usual: Duration,
}

/// What clients asked for, whether or not they got it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Load {
    pub pulled_rows_per_s: f64,
    pub pushed_rows_per_s: f64,
}

impl Load {
    /// Pulled and pushed.
    pub fn rows_per_s(&self) -> f64 {
        self.pulled_rows_per_s + self.pushed_rows_per_s
    }
}

impl std::ops::AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        self.pulled_rows_per_s += other.pulled_rows_per_s;
        self.pushed_rows_per_s += other.pushed_rows_per_s;
    }
}

impl std::ops::Div<f64> for Load {
    type Output = Self;

    fn div(self, by: f64) -> Self {
        Self {
            pulled_rows_per_s: self.pulled_rows_per_s / by,
            pushed_rows_per_s: self.pushed_rows_per_s / by,
        }
    }
}

/// An ID that many pulls of its shard ask for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct HotId {
    pub shard: ShardId,
    pub table: TableId,
    pub id: u64,
    /// Of the sampled pulls of the shard, from 0 to 1.
    pub share: f32,
    /// Where it stood in them on average, from 0 to 1.
    pub place: f32,
}

impl HotId {
    /// Orders the hottest first. A pull names each ID once, so many IDs are in every pull. But it names
    /// them in the order of first occurrence, and the more often an ID occurs in a batch, the earlier that is.
    pub fn by_heat(&self, other: &Self) -> std::cmp::Ordering {
        other.share.total_cmp(&self.share).then(self.place.total_cmp(&other.place))
    }
}

/// A line of a node's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Event {
    pub age: Duration,
    /// Whether it is a warning or an error.
    pub grave: bool,
    pub shard: Option<ShardId>,
    pub text: String,
}
