//! Hands one shard's row jobs out to threads, a step at a time, so that the outcome is that of running them in order.
//!
//! Jobs run in order, one at a time, and small pushes many in one step. Visiting stripes costs more than that, so the queue does it
//! only once one thread has fallen behind and it has been [given another](JobQueue::share), and until it has caught up.
//!
//! A push, a pull or a large cut then begins in order. A thread takes a stripe through all the jobs that have begun, in that order, so
//! the stripes do not wait for each other. Any other job waits until they are through with all. Results leave in order. No step waits for another, unless both divide a table into stripes: a
//! thread that finds none to take is free for other work.
//!
//! The one exception is that pulls may be put off. They then show more of the committed pushes, never fewer.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use embedps_replica::disk::Ticket;
use embedps_replica::{BegunJob, RowJob, RowResult, RowWorker};

use crate::intake::Permit;

/// The most jobs that run at once: enough that each visit of a stripe serves many, and few enough to scan for each visit.
const MAX_BEGUN_JOBS: usize = 32;
/// A batch of this size is a long job: some 16,000 rows of 64 floats, which take a millisecond or two.
const LONG_BATCH_BYTES: usize = 4 << 20;
const LONG_KEYS_BYTES: usize = 128 << 10;
/// Pushes begin in one step while they have no more than this together, and so take a small part of a turn.
const MAX_STEP_BYTES: usize = 256 << 10;
/// One step takes a stripe through jobs of at most this many bytes.
const MAX_VISIT_BYTES: usize = 4 << 20;
/// The queue is behind if this many bytes of pushes wait, or pulls of as many rows. It is more than a node hands a shard that has
/// two of its threads, since sockets keep the second busy.
const BEHIND_BYTES: usize = 5 << 19;
/// Any job takes about as long as a push of this size.
const MIN_JOB_BYTES: usize = 8 << 10;

pub(super) struct JobQueue {
    waiting: VecDeque<RowJob>,
    /// `None` while a thread uses it to begin a job.
    worker: Option<Box<RowWorker>>,
    begun: VecDeque<RunningJob>,
    /// A bit for each stripe that a thread is in.
    taken: u32,
    /// Whether pushes and pulls visit stripes.
    is_shared: bool,
    /// How many jobs have left the queue, and so the number of the first in `begun`.
    finished: u64,
    /// Intake permits, each with the number of jobs that must have left the queue before it is released.
    places: VecDeque<(u64, Permit)>,
    /// The tickets of the read tokens' jobs that wait.
    readers_tickets: BTreeSet<Ticket>,
}

pub(super) struct RunningJob {
    job: Job,
    /// A bit for each stripe that the job has yet to finish.
    stripes: u32,
    /// Those of its stripes that the job may visit now.
    open: u32,
    /// About what a visit of all takes, as the bytes of a push.
    bytes: usize,
    kind: Kind,
}

enum Job {
    Visiting(Arc<BegunJob>),
    Over(Option<(Ticket, RowResult)>),
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Kind {
    /// Whether it may take more than a millisecond or two.
    pub(super) is_long: bool,
    pub(super) is_a_readers: bool,
}

/// Work for one thread.
pub(super) struct Step {
    work: Work,
    pub(super) kind: Kind,
}

enum Work {
    Begin {
        worker: Box<RowWorker>,
        jobs: Vec<RowJob>,
        is_shared: bool,
    },
    /// Each job with its number.
    Visit {
        stripe: usize,
        jobs: Vec<(u64, Arc<BegunJob>)>,
    },
}

/// A step that has been run, for [`JobQueue::handle_done`].
pub(super) enum Done {
    Began { worker: Box<RowWorker>, jobs: Vec<RunningJob> },
    Visited { stripe: usize, jobs: Vec<(u64, Arc<BegunJob>)> },
}

impl Step {
    pub(super) fn run(self) -> Done {
        match self.work {
            Work::Begin { mut worker, jobs, is_shared } => {
                let begin = |job| {
                    let bytes = work_bytes(&job);
                    let (job, stripes, open) = match is_shared {
                        false => (Job::Over(worker.run(job)), 0, 0),
                        true => {
                            let job = worker.begin(job);
                            let (stripes, open) = (job.unvisited(), job.next_stripes());
                            (Job::Visiting(Arc::new(job)), stripes, open)
                        }
                    };
                    RunningJob { job, stripes, open, bytes, kind: self.kind }
                };
                let jobs = jobs.into_iter().map(begin).collect();
                Done::Began { jobs, worker }
            }
            Work::Visit { stripe, jobs } => {
                jobs.iter().for_each(|(_, job)| job.visit(stripe));
                Done::Visited { stripe, jobs }
            }
        }
    }
}

impl JobQueue {
    pub(super) fn new(worker: RowWorker) -> Self {
        let worker = Some(Box::new(worker));
        Self {
            waiting: VecDeque::new(),
            worker,
            begun: VecDeque::new(),
            taken: 0,
            is_shared: false,
            finished: 0,
            places: VecDeque::new(),
            readers_tickets: BTreeSet::new(),
        }
    }

    /// Holds the permit until the jobs that are now in the queue have left it.
    pub(super) fn keep(&mut self, place: Permit) {
        if self.len() > 0 {
            self.places.push_back((self.finished + self.len() as u64, place));
        }
    }

    /// If the queue is empty, one job may be run outside it. The worker comes back in a [`Done::Began`] with no jobs.
    pub(super) fn lend_worker(&mut self) -> Option<Box<RowWorker>> {
        let is_empty = self.len() == 0;
        self.worker.take_if(|_| is_empty)
    }

    /// Marks the job with this ticket, which is about to be handed in, as a read token's.
    pub(super) fn note_reader(&mut self, ticket: Ticket) {
        self.readers_tickets.insert(ticket);
    }

    pub(super) fn handle_job(&mut self, job: RowJob) {
        self.waiting.push_back(job);
    }

    /// Moves the pulls that wait behind the newest job, and returns how many they are. It does nothing unless all that
    /// stays ahead of that job is soon done, and leaves the tables as those pulls expect them.
    pub(super) fn put_off_pulls(&mut self) -> Option<usize> {
        let is_pull = |job: &RowJob| matches!(job, RowJob::Gather { .. });
        let may_pass = |job: &RowJob| {
            matches!(job, RowJob::Apply { .. } | RowJob::Cut { .. } | RowJob::Measure { .. }) && !is_long(job)
        };
        let is_at_hand =
            self.worker.is_some() && self.taken == 0 && self.begun.iter().all(|it| !it.kind.is_long);
        if !is_at_hand || !self.waiting.iter().all(|job| is_pull(job) || may_pass(job)) {
            return None;
        }
        let newest = self.waiting.pop_back()?;
        self.waiting.make_contiguous().sort_by_key(is_pull);
        let ahead = self.waiting.partition_point(|job| !is_pull(job));
        self.waiting.insert(ahead, newest);
        Some(self.waiting.len() - ahead - 1)
    }

    /// The jobs whose results have not left. Those that are beginning count as one.
    pub(super) fn len(&self) -> usize {
        self.waiting.len() + usize::from(self.worker.is_none()) + self.begun.len()
    }

    /// Offers the queue a further thread, and returns whether it takes that.
    pub(super) fn share(&mut self) -> bool {
        let mut bytes = 0;
        let is_behind = |job: &RowJob| {
            bytes += work_bytes(job);
            bytes > BEHIND_BYTES
        };
        self.is_shared = self.is_shared || self.waiting.iter().any(is_behind);
        self.is_shared
    }

    /// Whether a further thread would find a step.
    pub(super) fn has_step(&self) -> bool {
        self.may_begin() || self.free_stripe().is_some()
    }

    /// Jobs begin first, so that each visit has many.
    pub(super) fn poll_step(&mut self) -> Option<Step> {
        // Behind a large cut, the queue is sure to fall behind.
        self.is_shared |= matches!(self.waiting.front(), Some(cut @ RowJob::Cut { .. }) if cut.may_overlap());
        if self.may_begin() { self.begin() } else { self.free_stripe().map(|stripe| self.visit(stripe)) }
    }

    fn may_begin(&self) -> bool {
        let may_follow = |next: &RowJob| {
            (self.is_shared && next.may_overlap()) || self.begun.iter().all(|it| it.stripes == 0)
        };
        self.worker.is_some()
            && self.begun.len() < MAX_BEGUN_JOBS
            && self.waiting.front().is_some_and(may_follow)
    }

    /// A stripe that no thread is in, chosen for the oldest job that can go on.
    fn free_stripe(&self) -> Option<usize> {
        let mut barred = self.taken;
        self.begun.iter().find_map(|begun| {
            let free = begun.open & !barred;
            barred |= begun.stripes;
            (free != 0).then(|| free.trailing_zeros() as usize)
        })
    }

    fn visit(&mut self, stripe: usize) -> Step {
        let (bit, mut jobs, mut kind, mut bytes) = (1 << stripe, Vec::new(), None, 0);
        for (number, begun) in (self.finished..).zip(&mut self.begun).filter(|(_, it)| it.stripes & bit != 0)
        {
            let Job::Visiting(job) = &begun.job else { continue };
            if begun.open & bit == 0
                || *kind.get_or_insert(begun.kind) != begun.kind
                || bytes >= MAX_VISIT_BYTES
            {
                break;
            }
            begun.open = if job.visits_side_by_side() { begun.open & !bit } else { 0 };
            bytes += begun.bytes;
            jobs.push((number, job.clone()));
        }
        self.taken |= bit;
        Step { work: Work::Visit { stripe, jobs }, kind: kind.unwrap_or_default() }
    }

    fn begin(&mut self) -> Option<Step> {
        let is_shared = self.is_shared && self.waiting.front()?.may_overlap();
        let worker = self.worker.take()?;
        let jobs: Vec<_> = self.waiting.drain(..self.small_pushes().max(1)).collect();
        let is_a_readers = reading_ticket(&jobs[0]).is_some_and(|it| self.readers_tickets.remove(&it));
        let kind = Kind { is_long: is_long(&jobs[0]), is_a_readers };
        Some(Step { kind, work: Work::Begin { worker, jobs, is_shared } })
    }

    /// How many of the next jobs are pushes that can begin in one step.
    fn small_pushes(&self) -> usize {
        let mut bytes = 0;
        let fits = |job: &&RowJob| {
            let RowJob::Apply { batch, .. } = job else { return false };
            bytes += batch.len();
            bytes <= MAX_STEP_BYTES
        };
        self.waiting.iter().take(MAX_BEGUN_JOBS - self.begun.len()).take_while(fits).count()
    }

    pub(super) fn handle_done(&mut self, done: Done) {
        match done {
            Done::Began { worker, jobs } => {
                self.worker = Some(worker);
                self.begun.extend(jobs);
            }
            Done::Visited { stripe, jobs } => {
                self.taken &= !(1 << stripe);
                for (number, job) in jobs {
                    let begun = &mut self.begun[(number - self.finished) as usize];
                    begun.stripes &= !(1 << stripe);
                    if !job.visits_side_by_side() {
                        begun.open = job.next_stripes();
                    }
                }
            }
        }
    }

    pub(super) fn poll_result(&mut self) -> Option<(Ticket, RowResult)> {
        while let Some(begun) = self.begun.pop_front_if(|begun| begun.stripes == 0) {
            self.finished += 1;
            while self.places.pop_front_if(|(jobs, _)| *jobs <= self.finished).is_some() {}
            let result = match begun.job {
                Job::Visiting(job) => Arc::into_inner(job).expect("its visits have ended").finish(),
                Job::Over(result) => result,
            };
            if result.is_some() {
                return result;
            }
        }
        if self.len() == 0 {
            self.places.clear();
            self.is_shared = false;
        }
        None
    }
}

/// The job's ticket, if it is of a kind that a read token may ask for.
pub(super) fn reading_ticket(job: &RowJob) -> Option<Ticket> {
    match job {
        RowJob::Gather { ticket, .. } | RowJob::Scan { ticket, .. } | RowJob::Changes { ticket, .. } => {
            Some(*ticket)
        }
        _ => None,
    }
}

/// The size of a push that takes about as long.
fn work_bytes(job: &RowJob) -> usize {
    match job {
        RowJob::Apply { batch, .. } => batch.len(),
        RowJob::Gather { keys, .. } => keys.len() * (LONG_BATCH_BYTES / LONG_KEYS_BYTES),
        RowJob::Cut { max_bytes, .. } => *max_bytes,
        _ => 0,
    }
    .max(MIN_JOB_BYTES)
}

fn is_long(job: &RowJob) -> bool {
    match job {
        RowJob::Apply { batch, .. } => batch.len() > LONG_BATCH_BYTES,
        RowJob::Gather { keys, .. } | RowJob::Weigh { batch: keys, .. } => keys.len() > LONG_KEYS_BYTES,
        RowJob::Install { piece, .. } => piece.rows.len() > LONG_BATCH_BYTES,
        RowJob::Cut { max_bytes, .. } => *max_bytes > LONG_BATCH_BYTES,
        // One such scan is short, but a snapshot asks for hundreds a second, and all other shards would wait behind each.
        RowJob::Scan { frozen_at, .. } => frozen_at.is_some(),
        RowJob::ListRows { .. } => true,
        // These may give gigabytes back to the kernel.
        RowJob::Reset { .. } | RowJob::ChangeTables { .. } | RowJob::Shrink { .. } => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::batch::Action;
    use embedps_table::*;

    use super::*;

    /// Jobs of every kind, on a few hundred rows of two tables. No two pushes of a row commute.
    fn jobs(seed: u64) -> impl Iterator<Item = RowJob> {
        let plain = TableSpec::new(2, Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 }, Init::Zeros, 0);
        let admission = Some(Admission { pushes: 2, candidates: 1 << 14 });
        let fancy = TableSpec { admission, expire_after_s: Some(1), storage: Storage::Float16, ..plain };
        let tables = [(1, plain), (2, fancy)].map(|(id, spec)| Table::new(TableId(id), id.to_string(), spec));
        let start = [
            RowJob::Reset { seed, portion: embedps_table::Portion::ALL, whole: true },
            RowJob::Tables(TableSet { version: 2, tables: tables.into() }),
        ];
        start.into_iter().chain((1..400).map(move |index| {
            let draw = |salt: u64| mix(mix(seed << 32 | index) ^ salt);
            let section = |salt: u64, action: Action, dim: u32| {
                let count = draw(salt) % 40;
                let ids = (0..count).flat_map(|nth| (draw(salt + 1 + nth) % 300).to_le_bytes());
                let values =
                    (0..count * u64::from(dim)).flat_map(|nth| (draw(nth) as i8 as f32).to_le_bytes());
                let header = action.header(TableId(1 + draw(salt + 50) % 2), dim, count as u32);
                header.into_iter().chain(ids).chain(values).collect::<Vec<_>>()
            };
            let batch = |action, dim| [section(100, action, dim), section(200, action, dim)].concat().into();
            let (ticket, from) =
                (Ticket(index), Cursor { table: TableId(draw(1) % 3), hash: draw(2) as u32 });
            match draw(0) % 40 {
                0 => RowJob::Digest { ticket, from },
                1 => RowJob::Cut { ticket, from, stamp: index, max_bytes: 1000 },
                2 => RowJob::Scan { ticket, from, then: Vec::new(), frozen_at: None, max_bytes: 1000 },
                3 => RowJob::Sweep {
                    ticket,
                    index,
                    sweep: Sweep { age_s: index as u32 / 20, part: 0, parts: 1 },
                    grace: Default::default(),
                },
                4 => RowJob::Apply { ticket, index, batch: batch(Action::Delete, 0) },
                5 => RowJob::Apply { ticket, index, batch: batch(Action::Keep, 0) },
                6 => RowJob::Apply { ticket, index, batch: batch(Action::Assign, 2) },
                7..20 => RowJob::Gather { ticket, keys: batch(Action::Update, 0) },
                _ => RowJob::Apply { ticket, index, batch: batch(Action::Update, 2) },
            }
        }))
    }

    #[test]
    fn a_pull_that_passes_others_sees_every_push_before_it_and_so_do_they() {
        let (mut passed, mut refused) = (0, 0);
        for (seed, first) in (0..40).flat_map(|seed| (2..390).step_by(6).map(move |first| (seed, first))) {
            let (mut jobs, mut worker) = (jobs(seed), RowWorker::default());
            jobs.by_ref().take(first).for_each(|job| drop(worker.run(job)));
            let mut line = JobQueue::new(worker);
            jobs.take(5).for_each(|job| line.handle_job(job));
            line.handle_job(RowJob::Gather { ticket: Ticket(0), keys: Default::default() });
            let describe =
                |line: &JobQueue| Vec::from_iter(line.waiting.iter().map(|job| format!("{job:?}")));
            let before = describe(&line);
            let Some(behind) = line.put_off_pulls() else {
                assert_eq!(describe(&line), before);
                refused += 1;
                continue;
            };
            assert!(!before.iter().any(|job| job.starts_with("Sweep")), "it passes what may take long");
            let (pulls, others): (Vec<_>, Vec<_>) =
                before[..5].iter().cloned().partition(|job| job.starts_with("Gather"));
            assert_eq!(behind, pulls.len());
            assert_eq!(describe(&line), [&others, &before[5..], &pulls].concat(), "a pull passes a push");
            passed += behind;
        }
        assert!(passed > 100 && refused > 100, "{passed}, {refused}");
    }

    #[test]
    fn stripes_are_visited_only_from_when_a_line_is_behind_until_it_has_caught_up() {
        let mut line = JobQueue::new(RowWorker::new(Striping { stripes: 4, min_rows: 0 }));
        jobs(0).take(2).for_each(|job| line.handle_job(job));
        let ids = Vec::from_iter((0..10_000u64).flat_map(u64::to_le_bytes));
        let batch = [&Action::Update.header(TableId(1), 2, 10_000)[..], &ids, &[0; 80_000]].concat();
        let mut visits = |pushes: u64, is_offered: bool| {
            let push = |index| RowJob::Apply { ticket: Ticket(index), index, batch: batch.clone().into() };
            (0..pushes).for_each(|index| line.handle_job(push(index)));
            let (is_taken, mut visits) = (is_offered && line.share(), 0);
            while let Some(step) = line.poll_step() {
                visits += if let Work::Visit { jobs, .. } = &step.work { jobs.len() } else { 0 };
                line.handle_done(step.run());
                while line.poll_result().is_some() {}
            }
            (is_taken, visits)
        };
        let seen = [(3, true), (20, false), (20, true), (3, true)].map(|(pushes, it)| visits(pushes, it));
        assert_eq!(seen, [(false, 0), (false, 0), (true, 80), (false, 0)]);
    }

    #[test]
    fn pieces_that_are_cut_beside_pushes_make_an_exact_copy() {
        let mut overlaps = 0;
        for seed in 0..40 {
            let mut line =
                JobQueue::new(RowWorker::new(Striping { stripes: 2 << (seed % 4), min_rows: 100 }));
            let (mut plain, mut dice, mut pieces) = (RowWorker::default(), seed, Vec::<Piece>::new());
            let mut ours = jobs(seed).zip(jobs(seed));
            // The first two jobs have no index.
            for stamp in (3..390).step_by(8) {
                let from = pieces.last().map_or(Cursor::START, |piece| piece.to);
                let cut = |from| RowJob::Cut { ticket: Ticket(0), from, stamp, max_bytes: 2 << 20 };
                let mut tallies = Vec::new();
                for (nth, (job, same)) in ours.by_ref().take(8).enumerate() {
                    if nth == 5 && stamp > 80 && from < Cursor::END {
                        line.handle_job(cut(from));
                        tallies.extend([1, 2].map(|id| {
                            match plain.run(cut(Cursor { table: TableId(id), hash: 0 })) {
                                Some((_, RowResult::Cut(piece))) => (piece.table, piece.tally),
                                _ => unreachable!(),
                            }
                        }));
                    }
                    line.handle_job(job);
                    plain.run(same);
                }
                let mut running = Vec::new();
                while line.len() > 0 {
                    line.is_shared |= seed % 3 > 0;
                    running.extend(std::iter::from_fn(|| line.poll_step()));
                    (overlaps, dice) =
                        (overlaps + usize::from(seed % 3 == 0 && running.len() > 1), mix(dice + 1));
                    line.handle_done(running.swap_remove(dice as usize % running.len()).run());
                    while let Some(result) = line.poll_result() {
                        if let (Ticket(0), RowResult::Cut(piece)) = result {
                            assert!(
                                piece.rows.len() <= 4
                                    || tallies.contains(&(piece.table.clone(), piece.tally))
                            );
                            pieces.push(piece);
                        }
                    }
                }
            }
            ours.for_each(|(job, _)| drop(plain.run(job)));
            let mut copy = RowWorker::default();
            let hollow = RowJob::Reset { seed, portion: Portion::ALL, whole: false };
            let installs = pieces.into_iter().map(|piece| RowJob::Install { ticket: Ticket(0), piece });
            [hollow]
                .into_iter()
                .chain(installs)
                .chain(jobs(seed).skip(1))
                .for_each(|job| drop(copy.run(job)));
            for from in [1, 2].map(|id| Cursor { table: TableId(id), hash: 0 }) {
                let digest = |it: &mut RowWorker| {
                    describe(&it.run(RowJob::Digest { ticket: Ticket(0), from }).unwrap())
                };
                assert_eq!(digest(&mut copy), digest(&mut plain), "seed {seed}");
            }
        }
        assert!(overlaps > 100, "{overlaps}");
    }

    /// All but the memory that a page reports, which does depend on the stripes.
    fn describe((ticket, result): &(Ticket, RowResult)) -> String {
        let page =
            if let RowResult::Gathered(bytes) = result { batch::Page::parse(bytes).ok() } else { None };
        match page {
            Some(page) => {
                format!("{ticket:?} {:?}", batch::Page { usage: Usage { bytes: 0, ..page.usage }, ..page })
            }
            None => format!("{ticket:?} {result:?}"),
        }
    }

    #[test]
    fn the_results_are_those_of_one_thread_without_stripes() {
        let mut most_at_once = 0;
        for seed in 0..40 {
            let mut plain = RowWorker::default();
            let expected: Vec<_> = jobs(seed).filter_map(|job| plain.run(job)).collect();

            let mut line =
                JobQueue::new(RowWorker::new(Striping { stripes: 2 << (seed % 4), min_rows: 100 }));
            jobs(seed).for_each(|job| line.handle_job(job));
            let (mut running, mut results, mut dice) = (Vec::new(), Vec::new(), seed);
            while line.len() > 0 {
                line.is_shared ^= dice.is_multiple_of(if line.is_shared { 97 } else { 7 });
                running.extend(std::iter::from_fn(|| line.poll_step()));
                (most_at_once, dice) = (most_at_once.max(running.len()), mix(dice + 1));
                line.handle_done(running.swap_remove(dice as usize % running.len()).run());
                results.extend(std::iter::from_fn(|| line.poll_result()));
            }
            assert!(
                results.iter().map(describe).eq(expected.iter().map(describe)),
                "seed {seed}: the results differ"
            );
        }
        assert!(most_at_once >= 6, "{most_at_once}");
    }
}
