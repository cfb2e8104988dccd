//! One training worker: a thread and a client of its own, as in a real job.
//!
//! Steps are due on a fixed schedule, and a step's wait counts from when it was due. So a stall is charged to
//! every step that it delays, not only to the one that met it. An error ends a step, never the worker.

use std::collections::{HashSet, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use embedps_checker::{Outcome, Pull, Push, oracle as columns};
use embedps_client::{Ack, Client, Config, Error, Gradients, Keys, Patience, Prefetch, Rows, Skip};
use embedps_protocol::Routing;
use embedps_table::{Table, mix};
use rand::SeedableRng;
use tokio::runtime::Handle;

use crate::arrival::Watched;
use crate::batches::{Batches, Random, step_size};
use crate::clock::{Clock, nanos};
use crate::job::Job;
use crate::oracle::{self, OracleRows};
use crate::record::{Step, Trace};

/// A step that has not begun this long after the window closed is skipped.
const OVERTIME: Duration = Duration::from_secs(2);
/// The Python client's default.
const CONNECT_TIMEOUT: Patience = Patience::WhileServing(Duration::from_secs(30));

/// What all workers of a run share.
pub(crate) struct Shared<'a> {
    pub(crate) job: &'a Job,
    pub(crate) batches: Batches,
    pub(crate) tables: Vec<Table>,
    pub(crate) oracle_table: Table,
    /// As it was when the run began.
    pub(crate) routing: Routing,
    pub(crate) clock: Clock,
    pub(crate) runtime: Handle,
    pub(crate) progress: Progress,
    /// Where pulled rows land, as they would in a tensor. Workers borrow these, since one for each would fill a small machine.
    pub(crate) tensors: Mutex<Vec<Vec<f32>>>,
}

/// Since it was last printed.
#[derive(Default)]
pub(crate) struct Progress {
    pub(crate) acknowledged_rows: AtomicU64,
    pub(crate) longest_wait_ns: AtomicU64,
    pub(crate) failed_steps: AtomicU64,
}

pub(crate) struct Worker<'a> {
    shared: &'a Shared<'a>,
    number: u32,
    client: Client,
    oracle_rows: OracleRows,
    random: Random,
    /// Bounded by the client's windows.
    unanswered: VecDeque<SentPush>,
    trace: Trace,
}

/// The IDs of a step, and its pull once that has begun.
struct Batch {
    /// Of each table.
    ids: Vec<Vec<u64>>,
    oracle_ids: Vec<u64>,
    pull: Option<(Duration, Result<Watched<Prefetch>, Error>)>,
}

struct SentPush {
    step: u32,
    sent: Duration,
    ack: Ack,
    /// Of the step, if it pulled all of them and pushed all of them.
    distinct_ids: Option<u32>,
}

impl<'a> Worker<'a> {
    /// Starts as a training script does, when the window opens. One that cannot start has failed its first step.
    pub(crate) fn run_cold(shared: &'a Shared<'a>, number: u32, config: Config) -> Trace {
        let Shared { job, clock, runtime, tables, oracle_table, .. } = shared;
        clock.sleep_until(job.opens());
        let starting = async {
            let client = Client::connect(config, CONNECT_TIMEOUT).await?;
            for table in tables.iter().chain([oracle_table]) {
                client.open_table(&table.name, job.call_timeout()).await?;
            }
            Ok::<_, Error>(client)
        };
        match runtime.block_on(starting) {
            Ok(client) => Self::new(shared, number, client).run(),
            Err(error) => {
                let mut trace = Trace::default();
                trace.steps.push(Step { worker: number, ..Step::due_at(job.opens()) });
                trace.note_error(&error);
                trace
            }
        }
    }

    pub(crate) fn new(shared: &'a Shared<'a>, number: u32, client: Client) -> Worker<'a> {
        Worker {
            shared,
            number,
            oracle_rows: OracleRows::new(shared.job, number, &shared.routing),
            client,
            random: Random::seed_from_u64(mix(shared.job.seed) ^ u64::from(number)),
            unanswered: VecDeque::new(),
            trace: Trace::default(),
        }
    }

    pub(crate) fn run(mut self) -> Trace {
        let Shared { job, clock, runtime, .. } = self.shared;
        let _inside = runtime.enter();
        let mut batch = self.draw(0);
        // Growing by doubling, the records of all workers would move at the same step, and stall their machine.
        let steps =
            if job.period_ms > 0.0 { job.closes().div_duration_f64(job.period()) as usize + 1 } else { 0 };
        self.trace.steps.reserve(steps);
        self.trace.history.pulls.reserve(steps);
        self.trace.history.pushes.reserve(steps * self.oracle_rows.of_step(0).count());
        clock.sleep_until(job.starts());
        for step in 0.. {
            let due = job.due(self.number, step).unwrap_or_else(|| clock.now());
            if due >= job.shift(self.number).end {
                break;
            }
            let ids = step_size(job, self.number, due) as u32;
            self.trace.steps.push(Step { worker: self.number, ids, ..Step::due_at(due) });
            clock.sleep_until(due);
            let now = clock.now();
            if now > job.closes() + OVERTIME || (job.drop_overdue && now > due + job.period()) {
                self.trace.steps[step as usize].skipped = true;
                self.shared.progress.failed_steps.fetch_add(1, Relaxed);
            } else {
                // After skipped steps, the batch is one that was drawn for an earlier time.
                self.trace.steps[step as usize].ids = batch.ids.iter().map(Vec::len).sum::<usize>() as u32;
                batch = self.step(step, due, batch);
            }
            self.collect_answers();
        }
        if job.is_crowd() {
            // A worker that left after its last step would shrink the crowd, and cost the nodes its goodbyes.
            clock.sleep_until(job.closes());
        }
        self.finish()
    }

    /// Returns the next step's batch, which it draws while it computes.
    fn step(&mut self, step: u32, due: Duration, mut batch: Batch) -> Batch {
        let Shared { job, clock, progress, .. } = self.shared;
        let began = clock.now();
        let is_past = due < job.starts();
        let distinct_ids = match is_past && job.prime_s.is_some() {
            true => Some(batch.ids.iter().map(|ids| HashSet::<_>::from_iter(ids).len() as u32).sum()),
            false => self.pull(step, &mut batch),
        };
        let in_hand = clock.now();

        let mut next = self.draw(step + 1);
        if job.prefetch {
            next.pull = Some(self.begin_pull(&next));
        }
        let computes_from = if is_past { due } else { in_hand };
        let computed = if job.cold && step == 0 { in_hand } else { computes_from + job.period() / 2 };
        // A crowd's periods take minutes, and what follows the window is not measured.
        clock.sleep_until(if job.is_crowd() { computed.min(job.closes()) } else { computed });

        let sent = clock.now();
        let pushed_all = self.push(step, sent, &batch, distinct_ids);
        if pushed_all && distinct_ids.is_some() {
            let (in_pull, in_push) = (in_hand - began, clock.now() - sent);
            let wait = in_hand.saturating_sub(due) + in_push;
            let record = &mut self.trace.steps[step as usize];
            [record.wait_us, record.in_pull_us, record.in_push_us] =
                [wait, in_pull, in_push].map(|span| Some(span.as_micros() as u32));
            progress.longest_wait_ns.fetch_max(nanos(wait), Relaxed);
        } else {
            progress.failed_steps.fetch_add(1, Relaxed);
        }
        next
    }

    fn draw(&mut self, step: u32) -> Batch {
        let Shared { job, batches, clock, .. } = self.shared;
        // The first is drawn before the clock starts.
        let due = job
            .due(self.number, step)
            .unwrap_or_else(|| if step == 0 { Duration::ZERO } else { clock.now() });
        let ids = batches.draw_ids(&mut self.random, step_size(job, self.number, due), due);
        Batch { ids, oracle_ids: self.oracle_rows.ids_of_step(step), pull: None }
    }

    fn begin_pull(&self, batch: &Batch) -> (Duration, Result<Watched<Prefetch>, Error>) {
        let Shared { job, tables, oracle_table, clock, .. } = self.shared;
        let load = tables.iter().zip(&batch.ids).map(|(table, ids)| Keys { table, ids });
        let keys = Vec::from_iter(load.chain([Keys { table: oracle_table, ids: &batch.oracle_ids }]));
        let skip = if job.soak { Skip::Unavailable } else { Skip::Nothing };
        let patience = if skip == Skip::Nothing { Patience::WhileServing } else { Patience::Within };
        (clock.now(), self.client.prefetch(&keys, skip, patience(job.call_timeout())).map(Watched::new))
    }

    /// Returns the number of distinct IDs in the load, if all rows arrived.
    fn pull(&mut self, step: u32, batch: &mut Batch) -> Option<u32> {
        let (begin, pull) = batch.pull.take().unwrap_or_else(|| self.begin_pull(batch));
        let pulled = pull.and_then(|pull| {
            let (rows, came) = self.shared.runtime.block_on(pull.finish());
            Ok((rows?, self.shared.clock.at(came)))
        });
        let (rows, came) = pulled.map_err(|error| self.trace.note_error(&error)).ok()?;
        self.trace.steps[step as usize].fetch_us = Some(came.saturating_sub(begin).as_micros() as u32);
        let times = (begin, self.shared.clock.now());
        self.trace.history.pulls.push(recorded_pull(
            self.number,
            times,
            &batch.oracle_ids,
            &rows,
            batch.ids.len(),
        ));
        let floats =
            batch.ids.iter().zip(&self.shared.tables).map(|(ids, table)| ids.len() * table.spec.dim as usize);
        let tensors = || self.shared.tensors.lock().expect("a worker panicked");
        let mut tensor = tensors().pop().unwrap_or_default();
        tensor.resize(tensor.len().max(floats.clone().sum()), 0.0);
        let mut room = &mut tensor[..];
        rows.write(floats.map(|floats| room.split_off_mut(..floats).expect("there is room for all")));
        tensors().push(tensor);
        if !rows.outages().is_empty() {
            self.trace.note_error(&Error::Unavailable(rows.outages().to_vec()));
            return None;
        }
        Some((rows.distinct_ids() - batch.oracle_ids.len()) as u32)
    }

    /// Says whether every shard's part was sent.
    fn push(&mut self, step: u32, sent: Duration, batch: &Batch, distinct_ids: Option<u32>) -> bool {
        let Shared { job, batches, tables, oracle_table, runtime, .. } = self.shared;
        let mut row = [0.0; oracle::DIM];
        columns::gradient(self.number, columns::weight(self.number, step.into()), &mut row);
        let oracle_ids = self.oracle_rows.ids_of_step(step);
        let oracle_values = row.repeat(oracle_ids.len());
        let load = tables.iter().zip(&batch.ids).map(|(table, ids)| {
            let values = batches.draw_gradients(&mut self.random, ids.len() * table.spec.dim as usize);
            Gradients { table, ids, values }
        });
        let gradients = Vec::from_iter(load.chain([Gradients {
            table: oracle_table,
            ids: &oracle_ids,
            values: &oracle_values,
        }]));
        let pushed = if job.soak {
            embedps_client::PushPlan::new(&self.client.map(), &gradients)
                .and_then(|plan| runtime.block_on(self.client.push_available(plan, job.call_timeout())))
        } else {
            runtime
                .block_on(self.client.push_many(&gradients, Patience::WhileServing(job.call_timeout())))
                .map(|ack| (ack, vec![]))
        };
        match pushed {
            Ok((ack, left_out)) => {
                let whole = left_out.is_empty();
                if !whole {
                    self.trace.note_error(&Error::Unavailable(left_out));
                }
                let distinct_ids = distinct_ids.filter(|_| whole);
                self.unanswered.push_back(SentPush { step, sent, ack, distinct_ids });
                whole
            }
            Err(error) => {
                self.trace.note_error(&error);
                self.record_push(step, sent, |_| (Outcome::Refused, None));
                false
            }
        }
    }

    fn collect_answers(&mut self) {
        while self.unanswered.front().is_some_and(|push| push.ack.report().is_some()) {
            let push = self.unanswered.pop_front().expect("it was just seen");
            self.record_answer(push);
        }
    }

    fn record_answer(&mut self, SentPush { step, sent, ack, distinct_ids }: SentPush) {
        let Shared { clock, progress, .. } = self.shared;
        let report = ack.report();
        match (report.zip(ack.finished_at()), distinct_ids) {
            (None, _) => self.trace.note_error(&"a push was still unanswered when the run ended"),
            (Some((report, _)), _) if !report.is_saved() => {
                self.trace.note_error(&Error::Push(vec![report.clone()]))
            }
            (Some((_, finished)), Some(distinct_ids)) => {
                self.trace.steps[step as usize].acknowledge(sent, clock.at(finished), distinct_ids);
                progress.acknowledged_rows.fetch_add(distinct_ids.into(), Relaxed);
            }
            (Some(_), None) => {}
        }
        let saved = ack.saved();
        self.record_push(step, sent, |id| {
            let hash = ack.routing().hash_of(id);
            let acked = saved.iter().find(|(hashes, _)| hashes.contains(hash)).map(|(_, at)| clock.at(*at));
            let Some(report) = report else {
                return (if acked.is_some() { Outcome::Saved } else { Outcome::Pending }, acked);
            };
            match report.outcome_of(id) {
                Some(embedps_client::Outcome::Saved { .. }) => (Outcome::Saved, acked),
                Some(embedps_client::Outcome::InDoubt) => (Outcome::InDoubt, None),
                Some(embedps_client::Outcome::Refused(_)) | None => (Outcome::Refused, None),
            }
        });
    }

    /// `fate` gives the outcome on the shard of an ID, and when the push was acknowledged there.
    fn record_push(&mut self, step: u32, sent: Duration, fate: impl Fn(u64) -> (Outcome, Option<Duration>)) {
        let (worker, weight) = (self.number, columns::weight(self.number, step.into()));
        self.trace.history.pushes.extend(self.oracle_rows.of_step(step).map(|(shard, rows)| {
            let (outcome, acked) = fate(rows[0]);
            Push {
                batch: None,
                worker,
                shard,
                rows: rows.to_vec(),
                weight,
                sent_ns: nanos(sent),
                acked_ns: acked.map(nanos),
                outcome,
            }
        }));
    }

    fn finish(mut self) -> Trace {
        let Shared { job, runtime, .. } = self.shared;
        let deadline = Instant::now() + job.patience();
        while let Some(push) = self.unanswered.pop_front() {
            // Whether it was answered in time is read from the push itself.
            let _ = runtime.block_on(tokio::time::timeout_at(deadline.into(), push.ack.wait()));
            self.record_answer(push);
        }
        self.trace.count_calls(&self.client.stats());
        // What closing could report, the pushes have reported already.
        let _ = runtime.block_on(self.client.close(job.call_timeout()));
        self.trace
    }
}

/// The oracle rows that arrived, which were the `nth` keys of the pull.
pub(crate) fn recorded_pull(
    worker: u32,
    times: (Duration, Duration),
    ids: &[u64],
    rows: &Rows,
    nth: usize,
) -> Pull {
    let (begin_ns, end_ns) = (nanos(times.0), nanos(times.1));
    let (arrived, values) = (Vec::with_capacity(ids.len()), Vec::with_capacity(ids.len() * oracle::DIM));
    let mut pull = Pull { worker, rows: arrived, begin_ns, end_ns, values };
    for ((id, values), available) in
        ids.iter().zip(rows.to_vec(nth).chunks(oracle::DIM)).zip(rows.available(nth))
    {
        if available {
            pull.rows.push(*id);
            pull.values.extend(values);
        }
    }
    pull
}
