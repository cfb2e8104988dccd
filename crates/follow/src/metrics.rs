//! What a follower says about itself: metrics for each table, in Prometheus's text format, and complaints in its log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_protocol::WorkerMap;
use embedps_table::{Table, TableId};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

use crate::record::histories;

/// Between two complaints about one table.
const COMPLAINT_PERIOD: Duration = Duration::from_secs(5);
/// A destination that has not been heard for so long may have lost anything.
const MAX_BLINDNESS: Duration = Duration::from_secs(5);

/// Of all tables. Clones share them.
#[derive(Clone, Default)]
pub struct Metrics {
    meters: Arc<Mutex<BTreeMap<String, Arc<Meter>>>>,
    destination: Arc<Mutex<Option<Sight>>>,
    /// The copies that serve, though the source has no table of their name.
    orphans: Arc<Mutex<Vec<String>>>,
}

/// The destination's map, and when its catalog last vouched for it.
type Sight = (Arc<WorkerMap>, Instant);

/// What holds a copy's rows. An `alter`, a `restore`, a drop or a `recover` at the destination ends it, and may take rows of any age.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Basis {
    table: TableId,
    version: u64,
    histories: u64,
}

impl Basis {
    pub(crate) fn new(table: &Table, destination: &WorkerMap) -> Self {
        Self { table: table.id, version: table.version, histories: histories(destination) }
    }

    pub(crate) fn holds_in(&self, destination: &WorkerMap) -> bool {
        let tables = &destination.tables;
        (tables.version < self.version || tables.get(self.table).is_some_and(|it| it.version == self.version))
            && self.histories == histories(destination)
    }
}

/// Of one table.
pub(crate) struct Meter {
    table: String,
    readings: Mutex<Readings>,
}

#[derive(Clone, Copy, Default)]
struct Readings {
    /// The copy has all that the source had then. Of what an earlier process has left, the age is not known.
    level: Option<(Instant, Basis)>,
    /// Whether the last attempt found a copy that only its operator can mend.
    is_unfit: bool,
    complained_at: Option<Instant>,
    rows: u64,
    deleted_rows: u64,
    read_bytes: u64,
    shard_copies: u64,
}

impl Metrics {
    pub(crate) fn meter(&self, table: &str) -> Arc<Meter> {
        let meter = Arc::new(Meter { table: table.into(), readings: Mutex::default() });
        lock(&self.meters).insert(table.into(), meter.clone());
        meter
    }

    pub(crate) fn forget(&self, table: &str) {
        lock(&self.meters).remove(table);
    }

    pub(crate) fn set_orphans(&self, names: Vec<String>) {
        *lock(&self.orphans) = names;
    }

    /// The tables' tasks may be waiting for either cluster, so their lag is judged by this.
    pub(crate) fn see_destination(&self, map: Arc<WorkerMap>, asked_at: Instant) {
        *lock(&self.destination) = Some((map, asked_at));
    }

    pub(crate) fn are_all_unfit(&self) -> bool {
        lock(&self.meters).values().all(|meter| lock(&meter.readings).is_unfit)
    }

    /// The lag is worked out now, so it grows even if the follower is stuck.
    #[rustfmt::skip]
    pub fn text(&self) -> String {
        let label = |table: &str| [("table", table.to_owned())];
        let tables: Vec<_> = lock(&self.meters).values().map(|it| (label(&it.table), *lock(&it.readings))).collect();
        let (mut registry, lag) = (Registry::with_prefix("embedps_follow"), Family::<_, Gauge<f64, AtomicU64>>::default());
        let sight = lock(&self.destination).clone();
        lock(&self.orphans).iter().for_each(|name| _ = lag.get_or_create(&label(name)).set(f64::INFINITY));
        for (label, readings) in &tables {
            let known = sight.as_ref().and_then(|sight| readings.lag(sight));
            lag.get_or_create(label).set(known.map_or(f64::INFINITY, |lag| lag.as_secs_f64()));
        }
        registry.register("lag_seconds", "Since the last moment of which the copy has every change", lag);
        let mut count = |name, help, value: fn(&Readings) -> u64| {
            let family = Family::<_, Counter>::default();
            tables.iter().for_each(|(label, readings)| _ = family.get_or_create(label).inc_by(value(readings)));
            registry.register(name, help, family);
        };
        count("rows", "Written to the copy", |it| it.rows);
        count("deleted_rows", "IDs deleted from the copy", |it| it.deleted_rows);
        count("read_bytes", "Of the IDs and rows that the source has sent", |it| it.read_bytes);
        count("shard_copies", "Times that a shard of the source began to send all its rows", |it| it.shard_copies);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String accepts everything");
        text
    }
}

impl Readings {
    fn lag(&self, (destination, seen_at): &Sight) -> Option<Duration> {
        let (at, _) = self.level.filter(|(_, basis)| basis.holds_in(destination))?;
        // A round that ends level has saved a record just before, and would have noticed a loss.
        (at.max(*seen_at).elapsed() <= MAX_BLINDNESS).then(|| at.elapsed())
    }
}

impl Meter {
    pub(crate) fn level_at(&self, basis: Basis) -> Option<Instant> {
        lock(&self.readings).level.filter(|(_, then)| *then == basis).map(|(at, _)| at)
    }

    pub(crate) fn set_level_at(&self, time: Option<Instant>, basis: Basis) {
        lock(&self.readings).level = time.map(|at| (at, basis));
    }

    pub(crate) fn set_unfit(&self, is_unfit: bool) {
        lock(&self.readings).is_unfit = is_unfit;
    }

    pub(crate) fn count_page(&self, bytes: usize, begins: bool) {
        let mut readings = lock(&self.readings);
        readings.read_bytes += bytes as u64;
        readings.shard_copies += u64::from(begins);
    }

    pub(crate) fn count_rows(&self, assigned: usize, deleted: usize) {
        let mut readings = lock(&self.readings);
        readings.rows += assigned as u64;
        readings.deleted_rows += deleted as u64;
    }

    pub(crate) fn complain(&self, error: impl Display) {
        let mut readings = lock(&self.readings);
        if readings.complained_at.is_none_or(|last| last.elapsed() >= COMPLAINT_PERIOD) {
            readings.complained_at = Some(Instant::now());
            tracing::warn!("table {:?} falls behind, and is tried again: {error}", self.table);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
