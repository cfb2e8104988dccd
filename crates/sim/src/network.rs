//! Decides when a message arrives, if at all, and how often.
//!
//! It is worse than TCP in every way that the protocol allows. Each lane between two hosts has its own
//! queue, so a stall on one lets the others overtake it by seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use embedps_protocol::peer::Lane;

use crate::dice::{Dice, ms, us};

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    /// The machine with this number.
    Node(usize),
    /// The training process with this number.
    Worker(usize),
    /// Whoever runs the admin commands.
    Operator,
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(number) => f.pad(&format!("n{number}")),
            Self::Worker(number) => f.pad(&format!("w{number}")),
            Self::Operator => f.pad("op"),
        }
    }
}

/// How badly the network and the machines behave between faults. Chances are per message or per step.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// The typical time of a message, one way.
    pub delay: Duration,
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that it arrives a second time.
    pub duplication: f64,
    /// The chance that it leaves its place in its lane.
    pub reordering: f64,
    /// The chance that it takes up to seconds. If it keeps its place, so do all behind it.
    pub stall: f64,
    /// The typical time of a step of a disk.
    pub disk_delay: Duration,
    /// The typical time of a job on a shard's rows.
    pub rows_delay: Duration,
    /// For how long each packet, in or out, keeps a node's core busy.
    pub packet_cost: Duration,
    /// The chance that a node lets inputs pile up for a moment, and then takes them as one batch.
    pub batching: f64,
}

impl Weather {
    /// A good day in a data centre.
    pub const CALM: Self = Self {
        delay: us(300),
        loss: 0.0,
        duplication: 0.0,
        reordering: 0.0,
        stall: 0.0,
        disk_delay: us(500),
        rows_delay: us(50),
        packet_cost: Duration::ZERO,
        batching: 0.1,
    };

    pub(crate) fn draw(dice: &mut Dice) -> Self {
        Self {
            delay: dice.span(us(50)..=ms(12)),
            loss: dice.pick(&[0.0, 0.0, 0.001, 0.01, 0.03, 0.1]),
            duplication: dice.pick(&[0.0, 0.001, 0.02, 0.1]),
            reordering: dice.pick(&[0.0, 0.001, 0.02, 0.3]),
            stall: dice.pick(&[0.0, 0.0001, 0.0005, 0.002]),
            disk_delay: dice.span(us(50)..=ms(20)),
            rows_delay: dice.span(us(5)..=ms(3)),
            packet_cost: Duration::ZERO,
            batching: dice.pick(&[0.0, 0.1, 0.6]),
        }
    }
}

/// Names a partition, to mend it by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut(u64);

struct Partition {
    /// Sender and receiver.
    links: BTreeSet<(Host, Host)>,
    /// If known in advance. Some messages then wait for the end instead of being lost, as under TCP.
    ends: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Network {
    partitions: BTreeMap<Cut, Partition>,
    cuts_made: u64,
    /// When the last message that kept its place arrives.
    lane_tails: BTreeMap<(Host, Host, Lane), Duration>,
    cut_lanes: BTreeSet<(Host, Host, Lane)>,
    /// Of the ways that carry only so many bytes of entries and copies a second: that number, and when they are
    /// next idle. A way leads to one host, or to all.
    narrow: BTreeMap<(Host, Option<Host>), (f64, Duration)>,
    /// Of the hosts that lose all larger messages to nodes.
    pub(crate) max_bytes: BTreeMap<Host, usize>,
    /// What every message takes on top, from a sender to a receiver.
    delays: BTreeMap<(Host, Host), Duration>,
}

impl Network {
    pub(crate) fn narrow(&mut self, from: Host, to: Option<Host>, bytes_per_s: f64) {
        self.narrow.insert((from, to), (bytes_per_s, Duration::ZERO));
    }

    pub(crate) fn cut_lane(&mut self, from: Host, to: Host, lane: Lane) {
        self.cut_lanes.insert((from, to, lane));
    }

    pub(crate) fn delay(&mut self, from: Host, to: Host, span: Duration) {
        self.delays.insert((from, to), span);
    }

    /// When a message sent now has left its host.
    pub(crate) fn departure(
        &mut self,
        now: Duration,
        (from, to, lane): (Host, Host, Lane),
        bytes: impl FnOnce() -> usize,
    ) -> Duration {
        let way = (from, Some(to).filter(|_| self.narrow.contains_key(&(from, Some(to)))));
        let is_bulk = lane != Lane::Control || matches!(from, Host::Worker(_));
        let Some((bytes_per_s, idle_at)) = self.narrow.get_mut(&way).filter(|_| is_bulk) else {
            return now;
        };
        *idle_at = now.max(*idle_at) + Duration::from_secs_f64(bytes() as f64 / *bytes_per_s);
        *idle_at
    }

    /// What is sent on the lane from now on, and keeps its place, arrives no sooner.
    pub(crate) fn hold_until(&mut self, route: (Host, Host, Lane), time: Duration) {
        let tail = self.lane_tails.entry(route).or_default();
        *tail = time.max(*tail);
    }

    pub(crate) fn cut(&mut self, links: BTreeSet<(Host, Host)>, ends: Option<Duration>) -> Cut {
        self.cuts_made += 1;
        self.partitions.insert(Cut(self.cuts_made), Partition { links, ends });
        Cut(self.cuts_made)
    }

    pub(crate) fn mend(&mut self, cut: Cut) {
        self.partitions.remove(&cut);
    }

    pub(crate) fn mend_all(&mut self) {
        self.partitions.clear();
        self.cut_lanes.clear();
        self.narrow.clear();
        self.max_bytes.clear();
        self.delays.clear();
    }

    /// When every lane has delivered what it holds now.
    pub(crate) fn clear_at(&self) -> Duration {
        self.lane_tails.values().copied().max().unwrap_or_default()
    }

    pub(crate) fn is_cut(&self, from: Host, to: Host) -> bool {
        self.partitions.values().any(|partition| partition.links.contains(&(from, to)))
    }

    /// When a message sent now arrives, and when its duplicate does.
    pub(crate) fn route(
        &mut self,
        now: Duration,
        (from, to, lane): (Host, Host, Lane),
        weather: &Weather,
        dice: &mut Dice,
    ) -> Option<(Duration, Option<Duration>)> {
        let mut leaves = now;
        for partition in self.partitions.values().filter(|partition| partition.links.contains(&(from, to))) {
            leaves = leaves.max(partition.ends?);
        }
        if self.cut_lanes.contains(&(from, to, lane)) || dice.chance(weather.loss) {
            return None;
        }
        let mut arrives =
            leaves + dice.latency(weather.delay) + self.delays.get(&(from, to)).copied().unwrap_or_default();
        if dice.chance(weather.stall) {
            arrives += dice.span(ms(50)..=ms(4000));
        }
        if dice.chance(weather.reordering) {
            arrives += dice.span(us(100)..=ms(60));
        } else {
            let tail = self.lane_tails.entry((from, to, lane)).or_default();
            arrives = arrives.max(*tail);
            *tail = arrives;
        }
        let again = dice.chance(weather.duplication).then(|| arrives + dice.span(us(100)..=ms(4000)));
        Some((arrives, again))
    }
}
