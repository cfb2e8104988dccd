//! Cuts histories into *lanes*: one worker's pushes to one shard, with all that any pull saw of them.
//!
//! No promise relates two lanes, so each is judged alone, and only one is in memory at a time.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::MAX_STALENESS;

use crate::oracle::{self, MAX_EXACT};
use crate::{History, Kind, Outcome, Pull, Push, Verdict};

/// One worker's pushes to one shard.
pub(crate) struct Lane<'a> {
    pub(crate) worker: u32,
    pub(crate) shard: u32,
    /// In the order sent. Elsewhere a push is named by its place here.
    pub(crate) pushes: Vec<&'a Push>,
    pub(crate) rows: Vec<Row<'a>>,
}

/// One row of a lane.
pub(crate) struct Row<'a> {
    pub(crate) id: u64,
    /// The pushes that touch it, ascending.
    pub(crate) pushes: Vec<usize>,
    pub(crate) readings: Vec<Reading<'a>>,
}

/// What one pull saw in the lane's two columns of one row.
pub(crate) struct Reading<'a> {
    pub(crate) pull: &'a Pull,
    /// Tells pulls apart, across histories.
    pub(crate) pull_number: usize,
    pub(crate) count: f32,
    pub(crate) checksum: f32,
    /// Whether the reader is the lane's worker.
    own: bool,
    /// How far the reader's clock may be from the writer's.
    slack_ns: u64,
}

impl Reading<'_> {
    /// The count and checksum, unless they are numbers that no pushes add up to.
    pub(crate) fn integers(&self) -> Option<(usize, i64)> {
        let exact = |value: f32| value.fract() == 0.0 && value.abs() <= MAX_EXACT as f32;
        (exact(self.count) && self.count >= 0.0 && exact(self.checksum))
            .then_some((self.count as usize, self.checksum as i64))
    }

    /// It must show every push acknowledged before this time.
    pub(crate) fn complete_until_ns(&self) -> u64 {
        let allowed_ns = if self.own { 0 } else { MAX_STALENESS.as_nanos() as u64 };
        self.pull.begin_ns.saturating_sub(allowed_ns).saturating_sub(self.slack_ns)
    }

    /// It may show no push sent after this time.
    pub(crate) fn horizon_ns(&self) -> u64 {
        self.pull.end_ns.saturating_add(self.slack_ns)
    }
}

/// Where a pull returned a row.
struct Sighting {
    pull_number: u32,
    position: u32,
}

/// The histories, by lane and by row.
pub(crate) struct Index<'a> {
    histories: &'a [History],
    dim: usize,
    /// Each with the number of its history.
    pulls: Vec<(usize, &'a Pull)>,
    sightings: BTreeMap<u64, Vec<Sighting>>,
    /// By worker and shard, with the number of their history.
    lanes: BTreeMap<(u32, u32), (usize, Vec<&'a Push>)>,
    /// The worker that pushes to each (row, count column).
    owners: BTreeMap<(u64, usize), u32>,
}

impl<'a> Index<'a> {
    /// Reports a malformed record, and returns nothing for it.
    pub(crate) fn build(histories: &'a [History], verdict: &mut Verdict) -> Option<Index<'a>> {
        let numbered = || histories.iter().enumerate();
        let pulls: Vec<_> = numbered()
            .flat_map(|(number, history)| history.pulls.iter().map(move |pull| (number, pull)))
            .collect();
        let Some(dim) = pulls.iter().find_map(|(_, pull)| pull.values.len().checked_div(pull.rows.len()))
        else {
            verdict.unread_pushes = verdict.saved_pushes;
            return None;
        };
        let (sightings, lanes, owners) = Default::default();
        let mut index = Index { histories, dim, pulls, sightings, lanes, owners };
        match index.add_pulls().and_then(|()| index.add_pushes()) {
            Ok(()) => Some(index),
            Err(problem) => {
                verdict.report(|| (Kind::Malformed, problem));
                None
            }
        }
    }

    fn add_pulls(&mut self) -> Result<(), String> {
        if self.dim == 0 || self.dim % 2 == 1 {
            return Err(format!("oracle rows need two columns a worker, but these have {}", self.dim));
        }
        for (pull_number, (_, pull)) in (0..).zip(&self.pulls) {
            if pull.values.len() != pull.rows.len() * self.dim || pull.end_ns < pull.begin_ns {
                return Err(format!("{pull:?} needs {} values a row, and to end after it began", self.dim));
            }
            for (position, row) in (0..).zip(&pull.rows) {
                self.sightings.entry(*row).or_default().push(Sighting { pull_number, position });
            }
        }
        Ok(())
    }

    fn add_pushes(&mut self) -> Result<(), String> {
        let mut shards = BTreeMap::new();
        for (number, history) in self.histories.iter().enumerate() {
            for push in &history.pushes {
                if push.outcome == Outcome::Saved && push.acked_ns.is_none_or(|at| at < push.sent_ns) {
                    return Err(format!("{push:?} is saved, so it needs an acked_ns at or after sent_ns"));
                }
                if push.rows.iter().collect::<BTreeSet<_>>().len() < push.rows.len() {
                    return Err(format!("{push:?} names a row twice"));
                }
                for row in &push.rows {
                    let column = oracle::column(push.worker, self.dim);
                    let owner = *self.owners.entry((*row, column)).or_insert(push.worker);
                    if owner != push.worker {
                        return Err(format!("{push:?} uses the columns of worker {owner} in row {row}"));
                    }
                    if *shards.entry(*row).or_insert(push.shard) != push.shard {
                        return Err(format!("{push:?} puts row {row} in another shard than earlier pushes"));
                    }
                }
                let (home, pushes) = self.lanes.entry((push.worker, push.shard)).or_insert((number, vec![]));
                if *home != number {
                    return Err(format!("worker {} pushes in two histories", push.worker));
                }
                pushes.push(push);
            }
        }
        self.lanes.values_mut().for_each(|(_, pushes)| pushes.sort_by_key(|push| push.sent_ns));
        Ok(())
    }

    fn values(&self, sighting: &Sighting) -> &'a [f32] {
        let (_, pull) = self.pulls[sighting.pull_number as usize];
        &pull.values[sighting.position as usize * self.dim..][..self.dim]
    }

    /// Columns that no worker pushes to must stay zero.
    pub(crate) fn check_unowned_columns(&self, verdict: &mut Verdict) {
        for (row, sightings) in &self.sightings {
            for column in (0..self.dim).filter(|column| !self.owners.contains_key(&(*row, column / 2 * 2))) {
                if let Some(sighting) = sightings.iter().find(|sighting| self.values(sighting)[column] != 0.0)
                {
                    let (_, pull) = self.pulls[sighting.pull_number as usize];
                    let message = format!(
                        "worker {}'s pull at {} ns got {} in column {column} of row {row}, where nobody pushes",
                        pull.worker,
                        pull.begin_ns,
                        self.values(sighting)[column],
                    );
                    verdict.report(|| (Kind::Invented, message));
                }
            }
        }
    }

    pub(crate) fn lanes(&self) -> impl Iterator<Item = Lane<'a>> {
        self.lanes.iter().map(|(&(worker, shard), (home, pushes))| {
            let mut touching = BTreeMap::<u64, Vec<usize>>::new();
            for (place, push) in pushes.iter().enumerate() {
                push.rows.iter().for_each(|row| touching.entry(*row).or_default().push(place));
            }
            let rows = touching
                .into_iter()
                .map(|(id, pushes)| Row { id, pushes, readings: self.readings(id, worker, *home) })
                .collect();
            Lane { worker, shard, pushes: pushes.clone(), rows }
        })
    }

    fn readings(&self, row: u64, worker: u32, home: usize) -> Vec<Reading<'a>> {
        let column = oracle::column(worker, self.dim);
        let error_ns = |history: usize| self.histories[history].clock_error_ns;
        let reading = |sighting: &Sighting| {
            let pull_number = sighting.pull_number as usize;
            let (history, pull) = self.pulls[pull_number];
            let values = self.values(sighting);
            Reading {
                pull,
                pull_number,
                count: values[column],
                checksum: values[column + 1],
                own: pull.worker == worker,
                slack_ns: if history == home { 0 } else { error_ns(history).saturating_add(error_ns(home)) },
            }
        };
        self.sightings.get(&row).into_iter().flatten().map(reading).collect()
    }
}

impl Lane<'_> {
    /// For each place in `places`, and one past the end: the saved push, there or later, that was acknowledged
    /// first, as (time, place).
    pub(crate) fn first_acks(&self, places: &[usize]) -> Vec<Option<(u64, usize)>> {
        let mut first = vec![None; places.len() + 1];
        for (at, &place) in places.iter().enumerate().rev() {
            let push = self.pushes[place];
            let ack = push.acked_ns.filter(|_| push.outcome == Outcome::Saved).map(|ns| (ns, place));
            first[at] = ack.into_iter().chain(first[at + 1]).min();
        }
        first
    }
}
