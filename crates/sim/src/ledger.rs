//! What the workers sent and got back, in true time, and the checker's verdict on it.
//!
//! The oracle rows lie in *lanes*, which are ranges of hashes that always have one owner. Without splits they are the shards.
//! `embedps recover` may lose pushes, and says so. The shard's lanes then begin a new epoch with oracle rows of its
//! own. The old epoch is still judged, up to that moment.
//!
//! A worker that dies leaves pushes whose fate it never learned. If dozens are refused here and there, the
//! checker's bounded search may miss the choice that fits. So it is told which of them no replica ever applied.
//! That only takes choices away: no pull may show such a push.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use embedps_checker::{History, Outcome, Pull, Push, check};
use embedps_protocol::{HashRange, MAX_STALENESS, Settings, ShardId, routing_hash};
use embedps_table::batch;

use crate::World;

/// The most worker processes in a run: each has two columns of the oracle table to itself.
pub(crate) const MAX_WORKERS: usize = 10;
pub(crate) const ORACLE_DIM: usize = 2 * MAX_WORKERS;

#[derive(Default)]
pub(crate) struct Ledger {
    history: History,
    lanes: Vec<Lane>,
    /// Of the routing hash.
    pub(crate) seed: u64,
    /// IDs below this have been considered for an epoch.
    next_row: u64,
    reads: Vec<Read>,
    /// What some replica has applied, as worker, weight and row.
    applied: BTreeSet<(u32, i32, u64)>,
    /// Between a rollback and its verdict, a worker is promised only its own pushes.
    is_rolled_back: bool,
    /// The pushes that had no answer at a rollback, each with the number of pulls until then, and its time.
    open_at_rollback: Vec<(usize, usize, Duration)>,
    /// The pulls of those times, without the other workers' columns.
    own_pulls: Vec<Pull>,
}

struct Lane {
    hashes: HashRange,
    /// What the checker knows as the shard. Each epoch has another.
    number: u32,
    rows: Vec<u64>,
}

/// One lane's part of a worker's pull.
struct Read {
    lane: usize,
    began: Duration,
    served: bool,
}

/// What the workers have had from a shard, counting the calls that they began in some period.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Service {
    pub pulls_served: usize,
    pub pulls_failed: usize,
    pub pushes_saved: usize,
    /// Of the pushes saved.
    pub slowest_push: Duration,
    /// Refused, left in doubt, or turned away by a full window.
    pub pushes_failed: usize,
    /// Of those.
    pub pushes_in_doubt: usize,
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

/// Holds each worker's pulls to its own pushes alone.
fn judge_own(pushes: &[Push], pulls: &[Pull]) {
    for worker in pulls.iter().map(|pull| pull.worker).collect::<BTreeSet<_>>() {
        let pushes = pushes.iter().filter(|push| push.worker == worker).cloned().collect();
        let pulls = pulls.iter().filter(|pull| pull.worker == worker).cloned().collect();
        let verdict = check(&[History { pushes, pulls, ..History::default() }]);
        assert!(verdict.passed(), "a worker misses its own pushes after a rollback: {verdict}");
    }
}

fn lane_of(push: &Push) -> usize {
    (push.shard % Settings::MAX_SHARDS) as usize
}

impl Ledger {
    pub(crate) fn add_lane(&mut self, seed: u64, hashes: HashRange, rows: usize) {
        self.seed = seed;
        let rows = self.new_rows(hashes, rows);
        self.lanes.push(Lane { hashes, number: self.lanes.len() as u32, rows });
    }

    pub(crate) fn begin_epoch(&mut self, lane: usize) {
        self.lanes[lane].rows = self.new_rows(self.lanes[lane].hashes, self.lanes[lane].rows.len());
        self.lanes[lane].number += Settings::MAX_SHARDS;
    }

    fn new_rows(&mut self, hashes: HashRange, count: usize) -> Vec<u64> {
        let rows = Vec::from_iter((self.next_row..).filter(|id| hashes.contains(self.hash(*id))).take(count));
        self.next_row = rows.last().map_or(self.next_row, |last| last + 1);
        rows
    }

    pub(crate) fn hash(&self, id: u64) -> u64 {
        routing_hash(self.seed, id)
    }

    pub(crate) fn lanes(&self) -> Range<usize> {
        0..self.lanes.len()
    }

    /// The present oracle rows.
    pub(crate) fn rows(&self, lane: usize) -> &[u64] {
        &self.lanes[lane].rows
    }

    fn is_present(&self, id: &u64) -> bool {
        self.lanes.iter().any(|lane| lane.rows.contains(id))
    }

    pub(crate) fn begin_rollback(&mut self, now: Duration) {
        self.is_rolled_back = true;
        let pushes = self.history.pushes.iter().enumerate();
        let open = pushes.filter(|(_, push)| push.outcome == Outcome::Pending);
        self.open_at_rollback.extend(open.map(|(number, _)| (number, self.history.pulls.len(), now)));
    }

    pub(crate) fn end_rollback(&mut self) {
        self.is_rolled_back = false;
    }

    /// Returns the number by which to settle it.
    pub(crate) fn sent(
        &mut self,
        now: Duration,
        worker: u32,
        lane: usize,
        rows: Vec<u64>,
        weight: i32,
    ) -> usize {
        let (shard, sent_ns) = (self.lanes[lane].number, nanos(now));
        let push = Push {
            worker,
            shard,
            batch: None,
            rows,
            weight,
            sent_ns,
            acked_ns: None,
            outcome: Outcome::Pending,
        };
        self.history.pushes.push(push);
        self.history.pushes.len() - 1
    }

    pub(crate) fn settle(&mut self, now: Duration, push: usize, outcome: Outcome) {
        let push = &mut self.history.pushes[push];
        let is_new = push.outcome == Outcome::Pending;
        assert!(is_new || push.outcome == outcome, "a push has two outcomes: {push:?}, and then {outcome:?}");
        push.outcome = outcome;
        if is_new && outcome == Outcome::Saved {
            push.acked_ns = Some(nanos(now));
        }
    }

    pub(crate) fn is_saved(&self, push: usize) -> bool {
        self.history.pushes[push].outcome == Outcome::Saved
    }

    /// Records the rows that came back. Those of a past epoch no longer promise anything.
    pub(crate) fn pulled<'a>(
        &mut self,
        (began, now): (Duration, Duration),
        worker: u32,
        rows: impl Iterator<Item = (u64, &'a [f32])>,
    ) {
        let (begin_ns, end_ns) = (nanos(began), nanos(now));
        let mut pull = Pull { worker, rows: Vec::new(), begin_ns, end_ns, values: Vec::new() };
        for (id, values) in rows.filter(|(id, _)| self.is_present(id)) {
            pull.rows.push(id);
            pull.values.extend(values);
        }
        if pull.rows.is_empty() {
            return;
        }
        if !self.is_rolled_back {
            return self.history.pulls.push(pull);
        }
        let values = pull.values.iter_mut().enumerate();
        values.filter(|(at, _)| at % ORACLE_DIM / 2 != worker as usize).for_each(|(_, value)| *value = 0.0);
        self.own_pulls.push(pull);
    }

    /// One of the lane's oracle rows, and how many pushes to it have been acknowledged to each worker.
    pub(crate) fn saved_in_first_row(&self, lane: usize) -> (u64, BTreeMap<u32, usize>) {
        let (id, mut counts) = (self.rows(lane)[0], BTreeMap::new());
        let saved =
            self.history.pushes.iter().filter(|it| it.outcome == Outcome::Saved && it.rows.contains(&id));
        saved.for_each(|push| *counts.entry(push.worker).or_default() += 1);
        (id, counts)
    }

    /// Whether the lane has saved a push that the worker made at or after `since`.
    pub(crate) fn has_saved(&self, worker: u32, lane: usize, since: Duration) -> bool {
        let mut recent = self.history.pushes.iter().rev().take_while(|push| push.sent_ns >= nanos(since));
        recent.any(|it| (it.worker, lane_of(it), it.outcome) == (worker, lane, Outcome::Saved))
    }

    pub(crate) fn read(&mut self, began: Duration, lane: usize, served: bool) {
        self.reads.push(Read { lane, began, served });
    }

    /// Notes the oracle rows in a batch that a replica applies.
    pub(crate) fn saw_applied(&mut self, batch: &[u8]) {
        for section in batch::sections(batch).flatten().filter(|it| it.dim as usize == ORACLE_DIM) {
            for (id, gradient) in section.ids.iter().zip(section.values.chunks(ORACLE_DIM)) {
                let columns = gradient.chunks(2).map(|pair| [pair[0], pair[1]].map(f32::from_le_bytes));
                if let Some((worker, [_, weight])) = (0..).zip(columns).find(|(_, [count, _])| *count != 0.0)
                {
                    self.applied.insert((worker, -weight as i32, u64::from_le_bytes(*id)));
                }
            }
        }
    }

    fn was_applied(&self, push: &Push) -> bool {
        push.rows.iter().any(|row| self.applied.contains(&(push.worker, push.weight, *row)))
    }

    /// The history, in which an uncertain push that no replica has applied counts as refused.
    fn narrowed(&self) -> History {
        let mut history = self.history.clone();
        for push in history.pushes.iter_mut().filter(|push| push.outcome != Outcome::Saved) {
            if !self.was_applied(push) {
                push.outcome = Outcome::Refused;
            }
        }
        history
    }

    /// Holds every pull so far to the promises.
    pub(crate) fn judge(&self) {
        let history = self.narrowed();
        // A rollback can undo a push that was read but never acknowledged, and its retry may then be refused, or end in doubt.
        let is_undone = |push: &Push| {
            matches!(push.outcome, Outcome::Refused | Outcome::InDoubt) && self.was_applied(push)
        };
        let (mut pushes, mut own_pulls) = (history.pushes.clone(), self.own_pulls.clone());
        for (number, _, at) in self.open_at_rollback.iter().rev() {
            if is_undone(&pushes[*number]) {
                // A replica that has not gone back shows it until its lease ends.
                let later = own_pulls.extract_if(.., |pull| pull.begin_ns > nanos(*at + MAX_STALENESS));
                judge_own(&pushes, &Vec::from_iter(later));
                pushes[*number].outcome = Outcome::Pending;
            }
        }
        judge_own(&pushes, &own_pulls);
        let mut before = history;
        for (number, pulls, _) in self.open_at_rollback.iter().rev() {
            if is_undone(&before.pushes[*number]) {
                let pulls = before.pulls.split_off(before.pulls.len().min(*pulls));
                let verdict =
                    check(&[History { pulls, pushes: before.pushes.clone(), ..History::default() }]);
                assert!(verdict.passed(), "{verdict}");
                before.pushes[*number].outcome = Outcome::Pending;
            }
        }
        let verdict = check(&[before]);
        assert!(verdict.passed(), "{verdict}");
    }

    /// After the final reads: no saved push of a present epoch may have gone unseen.
    pub(crate) fn judge_finally(&self) {
        self.judge();
        let numbers: BTreeSet<_> = self.lanes.iter().map(|lane| lane.number).collect();
        let mut present = self.narrowed();
        present.pushes.retain(|push| numbers.contains(&push.shard));
        present.pulls.retain(|pull| pull.rows.iter().all(|id| self.is_present(id)));
        let verdict = check(&[present]);
        assert!(verdict.unread_pushes == 0, "the final reads lack saved pushes: {verdict}");
    }
}

impl World {
    /// Those that the shard owns, by the newest map.
    pub(crate) fn lanes_of(&self, shard: ShardId) -> Vec<usize> {
        self.ranges().of(shard).map_or(Vec::new(), |range| self.lanes_in(range))
    }

    pub(crate) fn lanes_in(&self, range: HashRange) -> Vec<usize> {
        self.ledger.lanes().filter(|lane| range.contains(self.ledger.lanes[*lane].hashes.first)).collect()
    }

    /// How long each of the worker's pushes took that was acknowledged after `since`, the quickest first.
    pub fn acknowledgements(&self, worker: usize, since: Duration) -> Vec<Duration> {
        let own = self.ledger.history.pushes.iter().filter(|push| push.worker as usize == worker);
        let took_ns =
            own.filter_map(|push| Some(push.acked_ns.filter(|at| *at > nanos(since))? - push.sent_ns));
        let mut times: Vec<_> = took_ns.map(Duration::from_nanos).collect();
        times.sort_unstable();
        times
    }

    /// Of the calls begun at or after `since`.
    pub fn service(&self, shard: ShardId, since: Duration) -> Service {
        let (mut service, lanes) = (Service::default(), self.lanes_of(shard));
        for read in self.ledger.reads.iter().filter(|read| lanes.contains(&read.lane) && read.began >= since)
        {
            if read.served {
                service.pulls_served += 1;
            } else {
                service.pulls_failed += 1;
            }
        }
        let recent = self.ledger.history.pushes.iter().rev().take_while(|push| push.sent_ns >= nanos(since));
        for push in recent.filter(|push| lanes.contains(&lane_of(push))) {
            match push.outcome {
                Outcome::Saved => {
                    let took_ns = push.acked_ns.map_or(0, |acked_ns| acked_ns.saturating_sub(push.sent_ns));
                    service.pushes_saved += 1;
                    service.slowest_push = service.slowest_push.max(Duration::from_nanos(took_ns));
                }
                Outcome::Refused | Outcome::InDoubt => service.pushes_failed += 1,
                Outcome::Pending => {}
            }
            service.pushes_in_doubt += usize::from(push.outcome == Outcome::InDoubt);
        }
        service
    }

    /// Whether a push from before then still waits for the shard. One that is open and waits for none counts against its own.
    pub(crate) fn owes_answer(&self, shard: ShardId, before: Duration) -> bool {
        let earlier = self.ledger.history.pushes.iter().take_while(|push| push.sent_ns < nanos(before));
        earlier.enumerate().filter(|(_, push)| push.outcome == Outcome::Pending).any(|(number, push)| {
            let awaited: Vec<_> = self.workers.iter().flatten().flat_map(|it| it.awaited(number)).collect();
            awaited.contains(&shard) || (awaited.is_empty() && self.lanes_of(shard).contains(&lane_of(push)))
        })
    }
}
