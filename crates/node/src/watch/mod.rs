//! Measures the node from outside, by what goes in and out of it, for metrics and `status`.
//!
//! It costs a request a few additions and no allocation, never looks at a row, and keeps a bounded amount
//! whatever the clients do. Where there is more to time than it has room for, it times a sample.

mod demand;
mod events;
mod hot;
mod round_trips;
mod tails;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use embedps_protocol::peer::Frame;
use embedps_protocol::{
    Activity, Answer, Decline, Load, Op, Ranges, Request, Response, Settings, ShardId, Time,
};
use embedps_replica::disk::{DiskEvent, LogOp, Ticket};
use embedps_replica::{ConnectionId, Output};
use embedps_table::{batch, mix};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

pub(crate) use self::demand::{Caller, DemandMeter};
pub use self::events::EventRing;
use self::hot::HotIds;
use self::round_trips::RoundTrips;
use self::tails::Tails;
use crate::rows::Tally;

/// An [`Activity`] covers the window that is open and the one before it.
const WINDOW: Duration = Duration::from_secs(5);
/// A mean of fewer says more about one accident than about the node.
const MIN_SAMPLES: u32 = 10;
/// Requests that are being timed at once.
const STOPWATCHES: usize = 4096;
/// Not every request gets a response, so a stopwatch that has run this long may be taken for another.
const STOPWATCH_PATIENCE: Duration = Duration::from_secs(30);
/// A leader that keeps a request for this long is overloaded. One that is not takes milliseconds.
const OVERLOAD_WAIT: Duration = Duration::from_millis(250);

/// What is timed; an index into [`Totals::times`].
#[derive(Clone, Copy)]
pub(crate) enum Timed {
    Pull,
    Push,
    Sync,
    Stall,
}

/// Since the node started. Clones share the numbers.
#[derive(Clone)]
pub(crate) struct Totals {
    pub(crate) times: [Histogram; 4],
    pub(crate) hedges: Counter,
    pub(crate) offers: Counter,
    pub(crate) probes: Counter,
    pub(crate) overloaded_s: Counter<f64, AtomicU64>,
    pub(crate) declines: Family<[(&'static str, &'static str); 1], Counter>,
}

#[derive(Default)]
struct Window {
    began: Time,
    times: [(Duration, u32); 4],
    /// Pulled and pushed.
    rows: BTreeMap<ShardId, [u64; 2]>,
}

#[derive(Clone, Copy)]
struct Stopwatch {
    request: (ConnectionId, u64),
    started: Time,
}

pub(crate) struct Watch {
    pub(crate) totals: Totals,
    /// The one before, and the one that is open.
    windows: [Window; 2],
    stopwatches: Vec<Option<Stopwatch>>,
    syncing: Option<(Ticket, Time)>,
    last_tick: Time,
    round_trips: RoundTrips,
    hot: HotIds,
    demand: Arc<DemandMeter>,
    /// Of pulls, and of pushes.
    tails: [Tails; 2],
    /// Those that the rows were counted for.
    ranges: Option<Ranges>,
}

impl Watch {
    pub(crate) fn new(now: Time, demand: Arc<DemandMeter>) -> Self {
        // From 125 µs to 8 s.
        let times = std::array::from_fn(|_| Histogram::new(exponential_buckets(125e-6, 2.0, 17)));
        let (hedges, offers, probes, overloaded_s, declines) = Default::default();
        let totals = Totals { times, hedges, offers, probes, overloaded_s, declines };
        // Prometheus sees no rise in a series that begins with its first event.
        REASONS.iter().for_each(|&reason| drop(totals.declines.get_or_create(&[("reason", reason)])));
        Self {
            totals,
            windows: std::array::from_fn(|_| Window { began: now, ..Window::default() }),
            stopwatches: vec![None; STOPWATCHES],
            syncing: None,
            last_tick: now,
            round_trips: RoundTrips::default(),
            hot: HotIds::default(),
            demand,
            tails: Default::default(),
            ranges: None,
        }
    }

    /// The node is about to be polled, and wanted that by `due`.
    pub(crate) fn polling(&mut self, now: Time, due: Time) {
        if now < due {
            return;
        }
        if now - self.windows[1].began >= WINDOW {
            self.windows[0] =
                std::mem::replace(&mut self.windows[1], Window { began: now, ..Window::default() });
            self.round_trips.forget_silent(now);
            self.demand.open_window();
            self.tails.iter_mut().for_each(Tails::open_window);
        }
        self.took(Timed::Stall, now - due);
        self.hot.tick(now);
        self.demand.tick(now);
    }

    /// At each tick, with the arrival of the oldest request that the node's leaders have yet to answer.
    pub(crate) fn backlog(&mut self, now: Time, oldest: Option<Time>) {
        let passed = now - std::mem::replace(&mut self.last_tick, now);
        if oldest.is_some_and(|since| now - since >= OVERLOAD_WAIT) {
            self.totals.overloaded_s.inc_by(passed.as_secs_f64());
        }
    }

    /// A shard that has been split keeps only its share of the rows counted. With all, it would seem hot.
    pub(crate) fn follow_ranges(&mut self, new: &Ranges) {
        let Some(old) = self.ranges.replace(new.clone()) else { return };
        for (shard, rows) in self.windows.iter_mut().flat_map(|window| &mut window.rows) {
            if let Some((old, new)) = old.of(*shard).zip(new.of(*shard)) {
                *rows = rows.map(|rows| (rows as f64 * (new.width() as f64 / old.width() as f64)) as u64);
            }
        }
    }

    pub(crate) fn request(&mut self, now: Time, from: ConnectionId, request: &Request) {
        match request.op {
            Op::Offer { .. } => _ = self.totals.offers.inc(),
            Op::FindLeader { .. } => _ = self.totals.probes.inc(),
            _ => {}
        }
        let (shard, payload, column) = match &request.op {
            Op::Pull { shard, keys, .. } => (*shard, keys, 0),
            Op::Push { shard, batch, .. } => (*shard, batch, 1),
            _ => return,
        };
        if shard.0 >= Settings::MAX_SHARDS {
            return;
        }
        let rows: usize = batch::sections(payload).flatten().map(|section| section.ids.len()).sum();
        self.windows[1].rows.entry(shard).or_default()[column] += rows as u64;
        match request.op {
            Op::Pull { hedge: true, .. } => drop(self.totals.hedges.inc()),
            Op::Pull { .. } => self.hot.offer(now, shard, payload, rows),
            _ => {}
        }
        // One that runs is left alone, or slow requests would be the ones that go untimed.
        let stopwatch = self.stopwatch(from, request.id);
        if stopwatch.is_none_or(|running| now - running.started > STOPWATCH_PATIENCE) {
            *stopwatch = Some(Stopwatch { request: (from, request.id), started: now });
        }
    }

    /// These pulls were answered without the node.
    pub(crate) fn permitted_pulls(&mut self, now: Time, shard: ShardId, tally: Tally) {
        self.windows[1].rows.entry(shard).or_default()[0] += tally.rows;
        self.totals.hedges.inc_by(tally.hedges);
        tally.sample.into_iter().for_each(|(keys, rows)| self.hot.offer(now, shard, &keys, rows));
        tally.times.into_iter().for_each(|time| self.took(Timed::Pull, time));
    }

    /// A frame has come.
    pub(crate) fn frame(&mut self, now: Time, frame: &Frame) {
        self.round_trips.received(now, frame);
    }

    pub(crate) fn disk(&mut self, now: Time, event: &DiskEvent) {
        if let DiskEvent::Synced(synced) = event
            && let Some((_, since)) = self.syncing.take_if(|(ticket, _)| *ticket <= *synced)
        {
            self.took(Timed::Sync, now - since);
        }
    }

    pub(crate) fn output(&mut self, now: Time, output: &Output) {
        match output {
            Output::Response(to, response) => self.response(now, *to, response),
            Output::Log(LogOp::Write { ticket, .. }) => drop(self.syncing.get_or_insert((*ticket, now))),
            _ => {}
        }
    }

    fn response(&mut self, now: Time, to: ConnectionId, response: &Response) {
        let ours = self.stopwatch(to, response.id).take_if(|running| running.request == (to, response.id));
        match (&response.result, ours) {
            (Ok(Answer::Rows(_)), Some(ours)) => self.took(Timed::Pull, now - ours.started),
            (Ok(Answer::Saved { .. }), Some(ours)) => self.took(Timed::Push, now - ours.started),
            (Err(decline), _) => {
                self.totals.declines.get_or_create(&[("reason", reason(decline))]).inc();
            }
            _ => {}
        }
    }

    fn stopwatch(&mut self, connection: ConnectionId, id: u64) -> &mut Option<Stopwatch> {
        &mut self.stopwatches[mix(mix(connection.0) ^ id) as usize % STOPWATCHES]
    }

    fn took(&mut self, what: Timed, time: Duration) {
        self.totals.times[what as usize].observe(time.as_secs_f64());
        self.tails.get_mut(what as usize).into_iter().for_each(|tails| tails.took(time));
        let (sum, count) = &mut self.windows[1].times[what as usize];
        (*sum, *count) = (*sum + time, count.saturating_add(1));
    }

    pub(crate) fn activity(&self, now: Time) -> Activity {
        let seconds = (now - self.windows[0].began).as_secs_f64().max(1.0);
        let mut loads = BTreeMap::<ShardId, Load>::new();
        for (shard, rows) in self.windows.iter().flat_map(|window| &window.rows) {
            let [pulled_rows_per_s, pushed_rows_per_s] = rows.map(|rows| rows as f64 / seconds);
            *loads.entry(*shard).or_default() += Load { pulled_rows_per_s, pushed_rows_per_s };
        }
        let mean = |what: Timed| {
            let [before, open] = self.windows.each_ref().map(|window| window.times[what as usize]);
            let count = before.1.saturating_add(open.1);
            (count >= MIN_SAMPLES).then(|| (before.0 + open.0) / count)
        };
        Activity {
            version: env!("CARGO_PKG_VERSION").into(),
            loads: loads.into_iter().collect(),
            pull: mean(Timed::Pull),
            push: mean(Timed::Push),
            sync: mean(Timed::Sync),
            stall: mean(Timed::Stall),
            round_trips: self.round_trips.medians(),
            hot_ids: self.hot.hottest(),
            events: events::recent(now),
            demand: self.demand.demand(now, seconds),
            pull_tail: self.tails[Timed::Pull as usize].tail(),
            push_tail: self.tails[Timed::Push as usize].tail(),
        }
    }
}

const REASONS: [&str; 7] =
    ["wrong_node", "behind", "no_majority", "busy", "rolled_back", "disk_trouble", "other"];

fn reason(decline: &Decline) -> &'static str {
    match decline {
        Decline::NotHere | Decline::NotLeader | Decline::WrongEpoch(_) => "wrong_node",
        Decline::Behind => "behind",
        Decline::NoMajority { .. } | Decline::TooFewReplicas(_) => "no_majority",
        Decline::Busy => "busy",
        Decline::LacksPush | Decline::Halted | Decline::LoadMissing => "rolled_back",
        Decline::DiskTrouble => "disk_trouble",
        _ => "other",
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use embedps_protocol::Epoch;

    fn at(ms: u64) -> Time {
        Time::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn load_and_latency_are_those_of_the_last_seconds() {
        let (mut watch, client) = (Watch::new(at(0), Arc::default()), ConnectionId(1));
        let keys = [&batch::header(embedps_table::TableId(1), 0, 50)[..], &[0; 400]].concat();
        for id in 0..20 {
            let keys = keys.clone().into();
            let op = Op::Pull {
                shard: ShardId(3),
                claims: Default::default(),
                tables_version: 1,
                hedge: id < 2,
                keys,
            };
            watch.request(
                at(100 * id),
                client,
                &Request { cluster: None, relay: false, id, epoch: Epoch::SOLE, op },
            );
            let rows = Response {
                avoid: None,
                id,
                leader: None,
                map_version: 0,
                map_claim: None,
                clients: 0,
                result: Ok(Answer::Rows("".into())),
            };
            watch.output(at(100 * id + 7), &Output::Response(client, rows));
        }
        let activity = watch.activity(at(2000));
        assert_eq!(activity.loads, [(ShardId(3), Load { pulled_rows_per_s: 500.0, pushed_rows_per_s: 0.0 })]);
        assert_eq!((activity.pull, activity.push), (Some(Duration::from_millis(7)), None));
        assert_eq!(watch.totals.hedges.get(), 2);

        watch.polling(at(5000), at(5000));
        watch.polling(at(10_000), at(10_000));
        let activity = watch.activity(at(10_000));
        assert_eq!((activity.loads, activity.pull), (Vec::new(), None));
    }

    #[test]
    fn a_split_shard_keeps_its_share_of_the_load_from_before() {
        let mut watch = Watch::new(at(0), Arc::default());
        watch.follow_ranges(&Ranges::even(1));
        watch.permitted_pulls(at(0), ShardId(0), Tally { rows: 8000, ..Tally::default() });
        (0..2).for_each(|_| watch.follow_ranges(&Ranges::even(4)));
        assert_eq!(watch.activity(at(1000)).loads[0].1.pulled_rows_per_s, 2000.0);
    }

    #[test]
    fn the_series_of_a_decline_exists_before_its_first_event() {
        let declines = Watch::new(Time::default(), Arc::default()).totals.declines;
        for decline in [
            Decline::NotLeader,
            Decline::Behind,
            Decline::NoMajority { missing: Vec::new() },
            Decline::Busy,
            Decline::Halted,
            Decline::DiskTrouble,
            Decline::Gap,
        ] {
            assert!(declines.get(&[("reason", reason(&decline))]).is_some(), "{decline:?} has no series");
        }
    }
}
