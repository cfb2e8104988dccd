//! Runs each shard's row jobs, on as many threads at once as its [`JobQueue`] has work for.
//!
//! Tasks take turns of about a millisecond, first come first served, and after a few turns the sockets and
//! the driver run. So a heartbeat waits for those few however many shards are busy. A shard gets further tasks only
//! while it is behind and there are threads without one, so a hot shard takes little from its neighbours. A step too long for a turn
//! goes to a thread that the kernel can interrupt.
//!
//! A pull that finds its shard idle is run at once by whoever brings it, so its rows are still in that thread's cache when
//! they are written. Where there is one thread, each turn comes after those of all busy connections. So there a short pull
//! is also run at once after the few pushes before it, and ahead of the other pulls.
//!
//! The lines have no bound here, because the node bounds in bytes the work that it hands out or [permits](pulls).

mod job_queue;
mod pulls;
mod share;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};
use std::time::{Duration, Instant};

use embedps_protocol::{Op, Request, Role, ShardId, Time};
use embedps_replica::disk::Ticket;
use embedps_replica::{ReadPermit, RowJob, RowResult, RowWorker};
use embedps_table::{PageDraft, Striping, TableSet};
use tokio::sync::Semaphore;
use tokio::task;

use self::job_queue::{Done, JobQueue, Step, reading_ticket};
use self::pulls::Pulls;
pub(crate) use self::pulls::Tally;
use self::share::ReadersShare;
use crate::inbox::Inbox;
use crate::intake::{LARGE_BYTES, Permit, READERS_SMALL_BYTES};
use crate::outlets::Outlet;

const TURN: Duration = Duration::from_millis(1);
/// How many turns each thread's row tasks take in a row. With fewer, the sockets would take in more than the rows get through, and
/// pulls would wait behind that backlog.
const TURNS_IN_A_ROW: usize = 8;
/// The keys of a short pull: some 128 rows, which take about ten microseconds.
const SHORT_KEYS_BYTES: usize = 1 << 10;
/// With one thread the driver's time is worth no more than any other task's, so longer pulls count as short.
const SHORT_KEYS_BYTES_ON_ONE_THREAD: usize = 4 << 10;
/// The keys and rows of the pulls of one read that are run at once: some 2,000 rows, or a fifth of a turn.
const AT_ONCE_BYTES: usize = 512 << 10;
/// With this many replicas for each thread, tables are not divided into stripes: even a shard with ten times its share needs less
/// than one thread.
const UNDIVIDED_REPLICAS_PER_THREAD: usize = 5;
const MIN_UNDIVIDED_REPLICAS: usize = 16;

/// The driver's handle to the rows of all shards.
pub(crate) struct Rows {
    pub(crate) shared: Arc<Shards>,
    /// The same as in `shared`, without a lock.
    shards: BTreeMap<ShardId, Arc<Shard>>,
    /// The intake permits of read tokens' requests whose jobs, if they have any, come with the node's next outputs.
    places: Vec<(ShardId, Permit)>,
    /// The shards that those outputs have read from.
    read_shards: Vec<ShardId>,
    /// The shards that those outputs have given pushes, and that have no task for them yet.
    pushed_shards: Vec<Arc<Shard>>,
    /// How many replicas the node has now. A shard's [`striping`] is chosen when the shard first comes.
    pub(crate) replicas: usize,
    inbox: Inbox,
}

/// The connections' handle to the rows of all shards.
pub(crate) struct Shards {
    shards: RwLock<BTreeMap<ShardId, Arc<Shard>>>,
    crew: Arc<SharedByShards>,
}

/// What the tasks of all shards share.
struct SharedByShards {
    threads: usize,
    turns: Semaphore,
    tasks: AtomicUsize,
    readers_share: ReadersShare,
}

struct Shard {
    id: ShardId,
    /// Never held during a step.
    state: Mutex<State>,
    readers_share: ReadersShare,
    crew: Arc<SharedByShards>,
    inbox: Inbox,
}

struct State {
    line: JobQueue,
    pulls: Pulls,
    /// A task ends only when the line has no step for it. So one is left for as long as any job is, unless the worker is lent or
    /// the driver is still handing in pushes.
    tasks: usize,
}

type Locked<'a> = MutexGuard<'a, State>;

impl Shard {
    fn state(&self) -> Locked<'_> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// The caller runs a short pull itself if it can, and any pull for which it `has_time`.
    fn submit<'a>(self: &'a Arc<Self>, mut state: Locked<'a>, job: RowJob, has_time: bool, is_reader: bool) {
        let readers_ticket = reading_ticket(&job).filter(|_| is_reader);
        let is_alone = self.crew.threads == 1;
        let short_bytes = if is_alone { SHORT_KEYS_BYTES_ON_ONE_THREAD } else { SHORT_KEYS_BYTES };
        let is_short = matches!(&job, RowJob::Gather { keys, .. } if keys.len() <= short_bytes);
        if (is_short || has_time)
            && let Some(mut worker) = state.line.lend_worker()
        {
            drop(state);
            let result = self.timing(readers_ticket.is_some(), || worker.run(job));
            let mut state = self.give_back(Done::Began { worker, jobs: Vec::new() });
            self.deliver(&mut state.pulls, result.into_iter());
            return self.add_task(state);
        }
        readers_ticket.into_iter().for_each(|ticket| state.line.note_reader(ticket));
        state.line.handle_job(job);
        if is_short
            && is_alone
            && state.pulls.may_be_put_off()
            && let Some(behind) = state.line.put_off_pulls()
        {
            while state.line.len() > behind
                && let Some(step) = state.line.poll_step()
            {
                drop(state);
                state = self.give_back(self.run(step));
            }
        }
        self.add_task(state);
    }

    fn run(&self, step: Step) -> Done {
        self.timing(step.kind.is_a_readers, || step.run())
    }

    /// Runs `work`, and charges read tokens for its time. They are not charged on a node that takes no pushes.
    fn timing<T>(&self, is_a_readers: bool, work: impl FnOnce() -> T) -> T {
        let began = is_a_readers.then(embedps_net::now).filter(|now| self.inbox.huge_pulls.is_trained(*now));
        let result = work();
        if let Some(began) = began {
            let now = embedps_net::now();
            self.readers_share.charge(now, now - began, 1);
            self.crew.readers_share.charge(now, now - began, self.crew.threads);
        }
        result
    }

    fn rests_until(&self) -> Time {
        self.readers_share.rests_until().max(self.crew.readers_share.rests_until())
    }

    /// Starts another task for the shard, if its queue has work for one.
    fn add_task(self: &Arc<Self>, mut state: Locked) {
        let SharedByShards { threads, tasks, .. } = &*self.crew;
        let is_wanted = match state.tasks {
            0 => state.line.len() > 0,
            _ => tasks.load(Relaxed) < *threads && state.line.share() && state.line.has_step(),
        };
        if is_wanted {
            state.tasks += 1;
            drop(state);
            tasks.fetch_add(1, Relaxed);
            let shard = self.clone();
            tokio::spawn(async move {
                work(&shard).await;
                shard.crew.tasks.fetch_sub(1, Relaxed);
            });
        }
    }

    /// Delivers the results under the lock, which keeps them in order.
    fn give_back(&self, done: Done) -> Locked<'_> {
        let mut state = self.state();
        let State { line, pulls, .. } = &mut *state;
        line.handle_done(done);
        self.deliver(pulls, std::iter::from_fn(|| line.poll_result()));
        state
    }

    fn deliver(&self, pulls: &mut Pulls, results: impl Iterator<Item = (Ticket, RowResult)>) {
        for (ticket, result) in results {
            match pulls.finish(ticket) {
                Some(asked) => asked.answer(result),
                None => self.inbox.rows(self.id, ticket, result),
            }
        }
    }

    /// Runs steps for as long as there are any, but no longer than a turn. If it meets a long step, it returns that instead of
    /// running it.
    fn take_turn(self: &Arc<Self>, mut step: Step) -> Option<Step> {
        let began = Instant::now();
        while !step.kind.is_long {
            let done = self.run(step);
            let is_over = began.elapsed() >= TURN;
            let mut state = self.give_back(done);
            step = (!is_over).then(|| state.line.poll_step())??;
            self.add_task(state);
        }
        Some(step)
    }
}

impl Shards {
    /// Whether read tokens have had their [share] of the shard's time.
    pub(crate) fn is_resting(&self, id: ShardId, now: Time) -> bool {
        self.get(id).is_some_and(|shard| now < shard.rests_until())
    }

    /// Gets a read token's request a permit at a time when the shard is not resting.
    pub(crate) async fn after_rest<F: Future<Output = Permit>>(
        &self,
        id: ShardId,
        ask: impl Fn() -> F,
    ) -> Permit {
        let Some(shard) = self.get(id) else { return ask().await };
        loop {
            let (permit, now, until) = (ask().await, embedps_net::now(), shard.rests_until());
            if now >= until {
                return permit;
            }
            drop(permit);
            tokio::time::sleep(until - now).await;
        }
    }

    /// `None` unless it is a pull that is worth a place in [line](crate::admission).
    pub(crate) fn answer_bytes(&self, now: Time, tables: &TableSet, request: &Request) -> Option<usize> {
        let shard = self.get(request.op.shard()?)?;
        let Pulls { prospects, permit, .. } = &mut shard.state().pulls;
        prospects.weigh(now, permit.as_ref(), tables, request)
    }

    /// Whether the shard has stopped serving here.
    pub(crate) fn has_lapsed(&self, now: Time, id: ShardId) -> bool {
        let Some(shard) = self.get(id) else { return true };
        let Pulls { prospects, permit, .. } = &mut shard.state().pulls;
        prospects.are_gone(now, permit.as_ref())
    }

    fn get(&self, id: ShardId) -> Option<Arc<Shard>> {
        self.shards.read().expect("a panic aborts the process").get(&id).cloned()
    }

    /// Takes the pulls that their shards' read permits cover out of `requests`, and has them answered. Returns the
    /// requests' `permit` if any is left for the driver.
    pub(crate) fn serve_pulls(
        &self,
        requests: &mut Vec<Request>,
        outlet: &Outlet,
        permit: Permit,
    ) -> Option<Permit> {
        let (now, mut permit, mut taken_bytes) = (embedps_net::now(), Some(permit), 0);
        let is_reader = outlet.role == Role::Read;
        let mut serve = |request: &mut Request| {
            let Op::Pull { shard, keys, .. } = &request.op else { return None };
            // A larger pull goes to the driver, whose work is negligible beside it. Its keys should not be kept as a sample either.
            let key_bytes = Some(keys.len()).filter(|bytes| *bytes <= 2 * LARGE_BYTES)?;
            let shard = self.get(*shard)?;
            let mut state = shard.state();
            let (job, bytes) = state.pulls.begin(now, request, outlet)?;
            taken_bytes += bytes;
            let has_time =
                taken_bytes <= AT_ONCE_BYTES && (!is_reader || key_bytes <= READERS_SMALL_BYTES / 2);
            shard.submit(state, job, has_time, is_reader);
            // A read token's requests come one at a time.
            if let Some(permit) = permit.take_if(|_| is_reader) {
                shard.state().line.keep(permit);
            }
            Some(())
        };
        requests.retain_mut(|request| serve(request).is_none());
        permit.filter(|_| !requests.is_empty())
    }
}

impl Rows {
    pub(crate) fn new(threads: usize, inbox: Inbox) -> Self {
        let crew = SharedByShards {
            threads,
            turns: Semaphore::new(threads * TURNS_IN_A_ROW),
            tasks: AtomicUsize::new(0),
            readers_share: ReadersShare::default(),
        };
        let shared = Arc::new(Shards { shards: RwLock::default(), crew: Arc::new(crew) });
        Self {
            shared,
            shards: BTreeMap::new(),
            places: Vec::new(),
            read_shards: Vec::new(),
            pushed_shards: Vec::new(),
            replicas: 0,
            inbox,
        }
    }

    /// A read token's request for the shard's rows keeps its permit until they are through with it.
    pub(crate) fn expect(&mut self, shard: ShardId, permit: Permit) {
        self.places.push((shard, permit));
    }

    /// The jobs of the expected requests have been handed in. Where there was none, all were declined or wait elsewhere.
    pub(crate) fn line_up_places(&mut self) {
        for (id, permit) in self.places.drain(..).filter(|(id, _)| self.read_shards.contains(id)) {
            if let Some(shard) = self.shards.get(&id) {
                shard.state().line.keep(permit);
            }
        }
        self.read_shards.clear();
    }

    /// Starts the tasks for pushes, after all the node's outputs. A task that began with a shard's first push would end and restart
    /// for each.
    pub(crate) fn start_pushes(&mut self) {
        self.pushed_shards.drain(..).for_each(|shard| shard.add_task(shard.state()));
    }

    pub(crate) fn run(&mut self, id: ShardId, job: RowJob) {
        // A worker's pull that the driver has got at the same moment counts as a reader's.
        let is_reader = reading_ticket(&job).is_some() && self.places.iter().any(|(shard, _)| *shard == id);
        if is_reader {
            self.read_shards.push(id);
        }
        if matches!(job, RowJob::Apply { .. }) {
            let is_new = self.pushed_shards.last().is_none_or(|last| last.id != id);
            let shard = self.shard(id);
            shard.state().line.handle_job(job);
            let shard = is_new.then(|| shard.clone());
            return self.pushed_shards.extend(shard);
        }
        let shard = self.shard(id);
        shard.submit(shard.state(), job, false, is_reader);
    }

    pub(crate) fn finish_page(&self, id: ShardId, ticket: Ticket, drafts: Vec<PageDraft>) {
        let inbox = self.inbox.clone();
        task::spawn_blocking(move || inbox.rows(id, ticket, PageDraft::finish_all(drafts).into()));
    }

    pub(crate) fn permit(&mut self, id: ShardId, permit: Option<ReadPermit>) {
        let pulls = &mut self.shard(id).state().pulls;
        if permit.is_some() {
            pulls.prospects.note_permit();
        }
        pulls.permit = permit;
    }

    /// Of the shards that have had pulls under their permits since the last call.
    pub(crate) fn take_tallies(&self) -> impl Iterator<Item = (ShardId, Tally)> {
        let tallies =
            self.shards.iter().map(|(id, shard)| (*id, std::mem::take(&mut shard.state().pulls.tally)));
        tallies.filter(|(_, tally)| tally.pulls > 0 || !tally.times.is_empty())
    }

    fn shard(&mut self, id: ShardId) -> &Arc<Shard> {
        self.shards.entry(id).or_insert_with(|| {
            let crew = self.shared.crew.clone();
            let line = JobQueue::new(RowWorker::new(striping(crew.threads, self.replicas)));
            let state = Mutex::new(State { line, pulls: Pulls::default(), tasks: 0 });
            let shard = Arc::new(Shard {
                id,
                state,
                readers_share: ReadersShare::default(),
                crew,
                inbox: self.inbox.clone(),
            });
            self.shared.shards.write().expect("a panic aborts the process").insert(id, shard.clone());
            shard
        })
    }
}

/// Whether to divide a new shard's tables into stripes. Stripes make each part cost more, and all shards would copy their tables at
/// about the same time.
fn striping(threads: usize, replicas: usize) -> Striping {
    let has_many = replicas >= MIN_UNDIVIDED_REPLICAS.max(threads * UNDIVIDED_REPLICAS_PER_THREAD);
    if has_many { Striping::NONE } else { Striping::for_threads(threads) }
}

async fn work(shard: &Arc<Shard>) {
    loop {
        let turn = shard.crew.turns.acquire().await;
        let step = {
            let mut state = shard.state();
            let Some(step) = state.line.poll_step() else { return state.tasks -= 1 };
            shard.add_task(state);
            step
        };
        if let Some(long) = shard.take_turn(step) {
            drop(turn);
            let own = shard.clone();
            // It fails only when the runtime shuts down.
            let Ok(done) = task::spawn_blocking(move || own.run(long)).await else { return };
            drop(shard.give_back(done));
        } else {
            // Yields with the turn still held. Otherwise the next shard would start before the sockets were polled.
            task::yield_now().await;
        }
    }
}
