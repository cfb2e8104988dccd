//! Runs each shard's row jobs, on as many threads at once as its [`Line`] has work for.
//!
//! Tasks take turns of about a millisecond, first come first served, and after a few turns the sockets and
//! the driver run. So a heartbeat waits for those few however many shards are busy. A shard gets further tasks only
//! while there are threads without one, so a hot shard takes little from its neighbours. A step too long for a turn
//! goes to a thread that the kernel can interrupt.
//!
//! Where there is one thread, each turn comes after those of all busy connections. So a short pull takes none: it is
//! run at once, after the few pushes before it and ahead of the other pulls.
//!
//! The lines have no bound here, because the node bounds in bytes the work that it hands out.

mod line;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_protocol::ShardId;
use embedps_replica::{RowJob, RowWorker};
use embedps_table::Striping;
use tokio::sync::Semaphore;
use tokio::task;

use self::line::{Done, Line, Step};
use crate::inbox::{Inbox, Urgent};
use crate::intake::Place;

const TURN: Duration = Duration::from_millis(1);
/// With fewer, the sockets would take in more than the rows get through, and pulls would wait behind it.
const TURNS_IN_A_ROW: usize = 8;
/// Some 128 rows, which take about ten microseconds.
const SHORT_KEYS_BYTES: usize = 1 << 10;
/// With one thread, the driver's time is no dearer than any other.
const SHORT_KEYS_BYTES_ON_ONE_THREAD: usize = 4 << 10;

pub(crate) struct Rows {
    shards: BTreeMap<ShardId, Arc<Shard>>,
    threads: usize,
    turns: Arc<Semaphore>,
    /// Of all shards.
    tasks: Arc<AtomicUsize>,
    /// Of the requests whose jobs, if they have any, come with the node's next outputs.
    places: Vec<Place>,
    /// The shards that those outputs have read from.
    read_shards: Vec<ShardId>,
    inbox: Inbox,
}

struct Shard {
    id: ShardId,
    /// Never held during a step.
    state: Mutex<State>,
    inbox: Inbox,
}

struct State {
    line: Line,
    /// A task ends only when the line has no step for it. So one is left for as long as any job is.
    tasks: usize,
}

impl Shard {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// Posts the results under the lock, which keeps them in order.
    fn give_back(&self, done: Done) -> MutexGuard<'_, State> {
        let mut state = self.state();
        state.line.handle_done(done);
        let results: Vec<_> = std::iter::from_fn(|| state.line.poll_result()).collect();
        if !results.is_empty() {
            self.inbox.post(Urgent::Rows(self.id, results));
        }
        state
    }

    /// Runs steps for as long as there are any, but no longer than a turn. Returns a long one that it has met.
    fn take_turn(&self, mut step: Step) -> Option<Step> {
        let began = Instant::now();
        while !step.is_long {
            let done = step.run();
            let is_over = began.elapsed() >= TURN;
            let mut state = self.give_back(done);
            step = (!is_over).then(|| state.line.poll_step())??;
        }
        Some(step)
    }
}

impl Rows {
    pub(crate) fn new(threads: usize, inbox: Inbox) -> Self {
        let turns = Arc::new(Semaphore::new(threads * TURNS_IN_A_ROW));
        Self {
            shards: BTreeMap::new(),
            threads,
            turns,
            tasks: Arc::default(),
            places: Vec::new(),
            read_shards: Vec::new(),
            inbox,
        }
    }

    pub(crate) fn expect(&mut self, place: Place) {
        self.places.push(place);
    }

    /// The jobs of the expected requests have been handed in. Where there was none, all were declined or wait elsewhere.
    pub(crate) fn line_up_places(&mut self) {
        for place in self.places.drain(..).filter(|place| self.read_shards.contains(&place.shard)) {
            if let Some(shard) = self.shards.get(&place.shard) {
                shard.state().line.keep(place);
            }
        }
        self.read_shards.clear();
    }

    pub(crate) fn run(&mut self, id: ShardId, job: RowJob) {
        if !self.places.is_empty()
            && matches!(job, RowJob::Gather { .. } | RowJob::Scan { .. } | RowJob::Changes { .. })
        {
            self.read_shards.push(id);
        }
        if matches!(job, RowJob::Apply { .. }) {
            self.inbox.huge_pulls.note_push(embedps_net::now());
        }
        let shard = self.shards.entry(id).or_insert_with(|| {
            let line = Line::new(RowWorker::new(Striping::for_threads(self.threads)));
            Arc::new(Shard { id, state: Mutex::new(State { line, tasks: 0 }), inbox: self.inbox.clone() })
        });
        let short_bytes = if self.threads == 1 { SHORT_KEYS_BYTES_ON_ONE_THREAD } else { SHORT_KEYS_BYTES };
        let is_short = matches!(&job, RowJob::Gather { keys, .. } if keys.len() <= short_bytes);
        let mut state = shard.state();
        state.line.handle_job(job);
        if is_short
            && (self.threads == 1 || state.line.len() == 1)
            && let Some(behind) = state.line.put_off_pulls()
        {
            while state.line.len() > behind
                && let Some(step) = state.line.poll_step()
            {
                drop(state);
                state = shard.give_back(step.run());
            }
        } else if state.tasks == 0
            || (state.tasks < state.line.len() && self.tasks.load(Relaxed) < self.threads)
        {
            state.tasks += 1;
            drop(state);
            self.tasks.fetch_add(1, Relaxed);
            let (working, tasks) = (work(shard.clone(), self.turns.clone()), self.tasks.clone());
            tokio::spawn(async move {
                working.await;
                tasks.fetch_sub(1, Relaxed);
            });
        }
    }
}

async fn work(shard: Arc<Shard>, turns: Arc<Semaphore>) {
    loop {
        let turn = turns.acquire().await;
        let step = {
            let mut state = shard.state();
            let Some(step) = state.line.poll_step() else { return state.tasks -= 1 };
            step
        };
        if let Some(long) = shard.take_turn(step) {
            drop(turn);
            // It fails only when the runtime shuts down.
            let Ok(done) = task::spawn_blocking(move || long.run()).await else { return };
            drop(shard.give_back(done));
        } else {
            // With the turn still held, or the next shard would start before the sockets were looked at.
            task::yield_now().await;
        }
    }
}
