//! Decides what to send to whom, and when. It does no IO: time, randomness and messages are arguments.
//!
//! Work is divided into *tasks*: one shard's part of a pull, one shard's window of pushes, a call about tables,
//! the refreshing of the map. An input changes a task's state and wakes it; the task then sends whatever its
//! state calls for, and says when to wake it next. So lost, repeated and late messages need no paths of their own.

mod asking;
mod backoff;
mod budget;
mod claims;
mod context;
mod crowd;
mod entry;
mod lag;
mod latency;
mod map;
mod nodes;
mod older_maps;
mod overdue;
mod pull;
mod push;
mod recovered;
mod recoveries;
mod routes;
mod slices;
mod slow_calls;
mod tables;
#[cfg(test)]
pub(crate) mod tests;
mod window;
mod window_limit;
mod witnesses;
mod writer;
mod writer_calls;

use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{
    Address, Answer, Batch, Claim, Decline, HashRange, Request, Response, ShardId, SignedClaim, Time,
    WorkerMap,
};
use embedps_table::{Table, TableId};

use self::context::{Context, Task, Topic};
pub use self::nodes::Pace;
use self::pull::Pulls;
use self::push::Pushes;
use self::recoveries::Recoveries;
pub use self::recoveries::{LogIndexes, is_recovered_between};
pub use self::slow_calls::SlowCall;
use self::tables::TableCalls;
pub use self::tables::{TableCall, check_definition, resolve};
use self::writer_calls::WriterCalls;
pub use self::writer_calls::{Positions, WriterCall};
use crate::plan::check_cluster;
use crate::{Error, Lent, Limits, Outage, Patience, PullPlan, Pulled, PushPlan, PushReport, Wait};

/// Names a call until it ends. Later calls have greater IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// Which shards a call may leave out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Skip {
    /// None.
    Nothing,
    /// Those that have been failing for [`Limits::outage`].
    Unavailable,
    /// Those too whose window of pushes is full.
    Full,
}

/// What the core asks of its driver, or tells it.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Output {
    /// The driver may drop it.
    Send(Address, Request),
    /// Likewise, for a push [that borrows](PushPlan::of_matrices). This is its batch, which the request lacks.
    SendLent(Address, Request, Arc<Lent>),
    /// Shards that were skipped or did not answer in time are missing from an `Ok`.
    Pulled(CallId, Result<Pulled, Error>),
    /// One part of a push is acknowledged, and every later pull will see it. It has the IDs with hashes in `range`.
    Saved { call: CallId, shard: ShardId, range: HashRange },
    /// Every part of a push has its outcome.
    Pushed(CallId, PushReport),
    /// Pushes that this shard had acknowledged to this client are lost, and `embedps recover` has accepted that.
    Lost(ShardId),
    /// The table that was created, opened or dropped, or all tables.
    Tables(CallId, Result<Vec<Table>, Error>),
    /// Of the writer that the call was about, or of all.
    Writers(CallId, Result<Positions, Error>),
}

/// In which directions a connection has lately moved bytes at a useful pace.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Flow {
    pub is_arriving: bool,
    pub is_leaving: bool,
}

impl Flow {
    const LEAST_BYTES_PER_S: f64 = 4096.0;

    /// How long so many bytes take at the slowest such pace.
    pub(crate) fn longest_crossing(bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / Self::LEAST_BYTES_PER_S)
    }
}

/// Counts since the client was made. A pull or a push counts once for each shard that it touches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Stats {
    pub pulls: u64,
    /// Pulls sent to another replica because the first was late or silent.
    pub hedges: u64,
    /// Pulls sent again after a decline or a loss.
    pub pull_retries: u64,
    pub pushes: u64,
    pub push_resends: u64,
    /// Of IDs and gradients.
    pub bytes_sent: u64,
    /// Of rows.
    pub bytes_received: u64,
    /// Of the pushes that are unanswered now.
    pub window_bytes: u64,
    /// Calls that some shard has yet to answer. Each counts once, however many shards it touches.
    pub unacknowledged_pushes: u64,
}

/// The logic of one client. Call [`Core::poll`] after every other call, and at [`Core::next_tick`].
pub struct Core {
    cx: Context,
    pulls: Pulls,
    pushes: Pushes,
    tables: TableCalls,
    writers: WriterCalls,
    recoveries: Recoveries,
    closed: bool,
    /// Why it takes no more calls, though it is open.
    misdirected: Option<String>,
}

impl Core {
    /// A client that fetches the map from one of `seeds`. It takes no calls until [`Core::map`] is there.
    pub fn new(seeds: Vec<Address>, limits: Limits, seed: u64, now: Time) -> Self {
        let mut cx = Context::new(seeds, limits, seed, now);
        cx.wake(Task::Map);
        Self {
            cx,
            pulls: Pulls::default(),
            pushes: Pushes::default(),
            tables: TableCalls::default(),
            writers: WriterCalls::default(),
            recoveries: Recoveries::default(),
            closed: false,
            misdirected: None,
        }
    }

    /// Takes the sessions' keys from `draw`. The seeded generator is for replays, and not made to keep secrets.
    pub(crate) fn with_session_keys(mut self, draw: fn() -> u64) -> Self {
        self.cx.draw_key = Some(draw);
        self
    }

    /// The newest map that the client has seen, with the splits that shards have told it of since.
    pub fn map(&self) -> Option<&Arc<WorkerMap>> {
        self.cx.map.current.as_ref()
    }

    /// What the seeds that gave no map said instead.
    pub(crate) fn seed_declines(&self) -> impl Iterator<Item = (&Address, &Decline)> {
        self.cx.map.declines.iter()
    }

    /// The seeds have turned out to span two clusters, so this may be the wrong one. Calls that have begun go on, and
    /// later ones fail with this reason.
    pub(crate) fn refuse_calls(&mut self, reason: String) {
        self.misdirected = Some(reason);
    }

    /// Starts a pull, which ends in [`Output::Pulled`].
    pub fn pull(&mut self, now: Time, plan: &PullPlan, skip: Skip, patience: impl Into<Patience>) -> CallId {
        let (call, wait) = (self.begin(now), Wait::new(patience.into(), now));
        let may_be_held = skip == Skip::Nothing && wait.heeds_progress();
        let tables = if plan.is_probe { &[] } else { &*plan.tables };
        match self.check(tables).and_then(|()| check_cluster(plan.routing(), self.cx.routing())) {
            Ok(()) if may_be_held && self.pushes.line_ahead(&self.cx, call, plan).is_some() => {
                self.pulls.hold(call, plan, wait)
            }
            Ok(()) => self.pulls.start(&mut self.cx, call, plan, skip, wait),
            Err(error) => self.cx.outputs.push(Output::Pulled(call, Err(error))),
        }
        call
    }

    /// A pull that shows the claims for these hashes, apart from those that a `given` claim covers. `None` if none is left.
    pub(crate) fn plan_confirmation(&self, hashes: HashRange, given: Option<Claim>) -> Option<PullPlan> {
        let is_open = |held: &SignedClaim| given.is_none_or(|it| !it.covers(&held.claim));
        let has_open = |shard: &ShardId| self.cx.claims(*shard).iter().any(is_open);
        let shards = self.cx.routing().ranges.shares(hashes).map(|(shard, _)| shard).filter(has_open);
        PullPlan::without_keys(self.cx.routing(), shards)
    }

    /// Takes a push, which ends in [`Output::Pushed`] however long that takes, and names the shards left out.
    ///
    /// After an error nothing has been taken. [`Error::Unavailable`] means that windows are full, or that a shard is
    /// overloaded and has enough to do.
    pub fn push(&mut self, now: Time, plan: &PushPlan, skip: Skip) -> Result<(CallId, Vec<Outage>), Error> {
        self.push_by(now, plan, skip, false)
    }

    /// As [`Self::push`]. A call that `is_late` can wait no longer, and fails only if windows are full.
    pub(crate) fn push_by(
        &mut self,
        now: Time,
        plan: &PushPlan,
        skip: Skip,
        is_late: bool,
    ) -> Result<(CallId, Vec<Outage>), Error> {
        let call = self.begin(now);
        self.check(&plan.tables)?;
        let known = &self.map().expect("the check has found it").tables;
        plan.tables.iter().try_for_each(|table| Error::refuse_displaced(table, known))?;
        Ok((call, self.pushes.admit(&mut self.cx, call, plan, skip, is_late)?))
    }

    /// Whether a wait for pushes has run out. `is_awaited` is given each shard that owes an answer, with its oldest push.
    ///
    /// Ask at least twice in each of the wait's question periods, since this also asks the shards for their progress.
    pub(crate) fn has_run_out(
        &mut self,
        now: Time,
        wait: &mut Wait,
        is_awaited: impl Fn(ShardId, CallId) -> bool,
    ) -> bool {
        self.cx.now = now;
        self.pushes.watch(&mut self.cx, wait, is_awaited);
        now >= wait.ends_at()
    }

    /// Stands for a push that could not be made. If that was a batch, no later one overtakes it.
    pub(crate) fn give_up(&mut self, now: Time, batch: Option<&Batch>) -> CallId {
        self.pushes.writer.iter_mut().zip(batch).for_each(|(writer, batch)| writer.pushed(batch));
        self.begin(now)
    }

    /// Starts a call to the catalog, which ends in [`Output::Tables`].
    pub fn table(&mut self, now: Time, what: TableCall, timeout: Duration) -> CallId {
        let call = self.begin(now);
        match self.check(&[]).and_then(|()| what.validate()) {
            Ok(()) => self.tables.start(&mut self.cx, call, what, now + timeout),
            Err(error) => self.cx.outputs.push(Output::Tables(call, Err(error))),
        }
        call
    }

    /// Starts a call about writers, which ends in [`Output::Writers`].
    pub fn writers(&mut self, now: Time, what: WriterCall, timeout: Duration) -> CallId {
        let call = self.begin(now);
        let started = self.check(&[]).and_then(|()| {
            if matches!(what, WriterCall::Resume(_)) {
                self.refuse_if_fenced()?;
            }
            self.writers.start(&mut self.cx, self.pushes.writer.as_ref(), (call, what), now + timeout)
        });
        self.cx.outputs.extend(started.err().map(|error| Output::Writers(call, Err(error))));
        call
    }

    /// Fails once some shard has said that this client's name has gone to another.
    pub fn refuse_if_fenced(&self) -> Result<(), Error> {
        let fenced = self.pushes.writer.as_ref().filter(|writer| writer.is_fenced);
        fenced.map_or(Ok(()), |writer| Err(Error::Fenced(writer.name.clone())))
    }

    /// Those of these tables that need a [`WriterCall::Join`] before their first batch.
    pub fn unread_tables(&self, tables: &[Table]) -> Vec<Table> {
        let must_read = |table: &&Table| self.pushes.writer.as_ref().is_some_and(|it| it.must_read(table));
        tables.iter().filter(must_read).cloned().collect()
    }

    /// Whether the rows of any of these tables have had this batch of the client's writer.
    pub(crate) fn is_replay(&self, tables: &[TableId], number: u64) -> bool {
        self.pushes.writer.as_ref().is_some_and(|it| tables.iter().any(|table| it.is_replay(*table, number)))
    }

    /// The key with which [`WriterCall::TakeAside`] has taken the name. It is given once.
    pub(crate) fn fetch_key(&mut self, name: &str) -> Option<u64> {
        self.writers.keys_aside.remove(name)
    }

    /// The ID that [`WriterCall::Forget`] has given to the name. It is given once.
    pub(crate) fn fetch_next_id(&mut self, name: &str) -> Option<u64> {
        self.writers.next_ids.remove(name)
    }

    /// Grows when a call about writers finds that a shard has been recovered since the last.
    pub(crate) fn recoveries(&self) -> u64 {
        self.recoveries.count
    }

    /// As the calls about writers have found them, or `None` if a shard has answered none.
    pub(crate) fn log_indexes(&self) -> Option<LogIndexes> {
        self.recoveries.log_indexes(&self.cx.routing().ranges)
    }

    /// Forgets a call. A push cannot be taken back.
    pub(crate) fn cancel(&mut self, call: CallId) {
        self.pulls.cancel(&mut self.cx, call);
        self.tables.cancel(call);
        self.writers.cancel(call);
    }

    /// The shards that still owe an answer to this push or an earlier one.
    pub fn unanswered(&self, up_to: CallId) -> Vec<Outage> {
        self.pushes.unanswered(&self.cx, up_to)
    }

    /// Ends every call, and asks once for each session to be closed. Unanswered pushes end in doubt.
    pub fn close(&mut self, now: Time) {
        self.cx.now = now;
        self.closed = true;
        self.pulls.close(&mut self.cx);
        self.pushes.close(&mut self.cx);
        self.tables.close(&mut self.cx);
        self.writers.close(&mut self.cx);
        self.cx.timers.clear();
    }

    /// Whether [`Core::close`] has been called, and its requests have been answered.
    pub(crate) fn is_closed(&self) -> bool {
        self.closed && self.pushes.closing.is_empty()
    }

    /// Takes in a response, however late or often it comes.
    pub fn handle_response(&mut self, now: Time, from: &Address, response: Response) {
        let (topic, attempt) = Topic::parse(response.id);
        if self.closed {
            if let Topic::Close(shard) = topic {
                self.pushes.closing.remove(&shard);
            }
            return;
        }
        let cx = &mut self.cx;
        cx.now = now;
        cx.crowd.hear(now, response.clients);
        self.pulls.note_arriving(from, None);
        if cx.nodes.heard(now, from) {
            cx.wake_all();
        }
        if let Ok(Answer::Rows(rows)) = &response.result {
            cx.stats.bytes_received += rows.len() as u64;
        }
        // It says nothing of the shard, the leader or the map.
        if let (Topic::Pull(serial), Ok(Answer::Queued { wait })) = (topic, &response.result) {
            return self.pulls.handle_queued(cx, from, (serial, attempt), *wait);
        }
        let shard = match topic {
            Topic::Probe(shard) | Topic::Session(shard) | Topic::Close(shard) => Some(shard),
            Topic::Pull(serial) => self.pulls.shard_of(serial),
            Topic::Push(serial) => self.pushes.shard_of(serial),
            Topic::Table(_) => Some(ShardId::CATALOG),
            Topic::Writer(serial) => self.writers.shard_of(serial),
            Topic::Map | Topic::Progress(_) | Topic::Watch(_) | Topic::Echo => None,
        };
        if topic != Topic::Map && !matches!(response.result, Err(Decline::WrongCluster(_))) {
            cx.saw_map_version(from, response.map_version);
        }
        if let Some(claim) = &response.map_claim {
            cx.map.keep_claim(**claim);
        }
        if let Some(shard) = shard
            && cx.learn_route(shard, from, &response)
        {
            self.pushes.wake(cx, shard);
            self.tables.wake(cx, shard);
            self.writers.wake(cx, shard);
        }
        if let (Some(shard), Err(Decline::WrongEpoch(said))) = (shard, &response.result) {
            cx.hear_ownership(shard, *said);
        }
        match topic {
            Topic::Map => cx.handle_map(from, attempt, response),
            Topic::Pull(serial) => self.pulls.handle(cx, (serial, attempt), response),
            Topic::Push(serial) => self.pushes.handle_push(cx, serial, attempt, response.result),
            Topic::Session(shard) => self.pushes.handle_session(cx, shard, attempt, response.result),
            Topic::Table(call) => self.tables.handle(cx, call, attempt, response.result),
            Topic::Writer(serial) => {
                if let (Some(shard), Ok(Answer::Writers(page))) = (shard, &response.result) {
                    self.recoveries.hear(shard, page.index);
                }
                self.writers.handle(cx, &mut self.pushes.writer, (serial, attempt), response.result);
            }
            Topic::Probe(shard) => {
                cx.probe_answered(from, attempt);
                self.pushes.handle_probe(cx, shard, (from, attempt), &response.result);
            }
            Topic::Progress(shard) => self.pushes.handle_barrier(now, shard, attempt, response.result),
            Topic::Watch(shard) => {
                // A node that declines or refuses the question is not asked again on this connection.
                if let Ok(Answer::Silent(node)) = &response.result {
                    cx.hear_witness(from, node, shard);
                }
            }
            Topic::Close(_) | Topic::Echo => {}
        }
        // Pulls and writers' calls look for themselves, before they send anything.
        if let Some(old) = cx.map.replaced_routing.take() {
            cx.follow_ranges(&old.ranges);
            self.pushes.reroute(cx, &old);
        }
    }

    /// Says whose rows the answer with this ID brings, if they are all of a shard's and no other copy was asked about before.
    /// The driver must then read them into the caller's memory, and hand in the response without them once all are there.
    pub(crate) fn begin_landing(
        &mut self,
        (from, id): (&Address, u64),
        bytes: usize,
        is_wanted: impl FnOnce(CallId) -> bool,
    ) -> Option<(CallId, ShardId)> {
        let (Topic::Pull(serial), attempt) = Topic::parse(id) else { return None };
        self.pulls.note_arriving(from, Some(serial));
        let landing = self.pulls.begin_landing((serial, attempt), bytes, is_wanted)?;
        // Its response will come without the rows.
        self.cx.stats.bytes_received += bytes as u64;
        Some(landing)
    }

    /// A node of release 0.4.0 has been met. Those do not tell of a new leader by themselves.
    pub(crate) fn note_older_node(&mut self) {
        self.cx.has_met_older_node = true;
    }

    /// Takes in that a connection broke or could not be made, which saves waiting for its requests to time out.
    pub fn handle_disconnect(&mut self, now: Time, node: &Address, reason: &str) {
        self.cx.now = now;
        if !self.closed {
            self.cx.disconnected(node, reason);
            self.pulls.note_arriving(node, None);
        }
    }

    /// What must go first on a connection that replaces a broken one.
    ///
    /// A link with a wrong MTU passes handshakes and probes, and then stops at the first rows. Behind a large echo it passes nothing,
    /// so the node counts as unreachable and its detours last. If there is no other way, small requests are better than none.
    pub(crate) fn echo_for(&mut self, node: &Address) -> Option<Request> {
        self.cx.can_do_without(node).then(|| self.cx.echo())
    }

    /// Takes in that a long message is crossing the connection to the node.
    pub(crate) fn note_flow(&mut self, now: Time, node: &Address, flow: Flow) {
        self.cx.now = now;
        let unread_push = flow.is_leaving.then(|| self.pushes.note_upload(now, node)).flatten();
        self.pulls.note_flow(&self.cx, node, flow, unread_push);
    }

    /// Whether only `embedps recover` can make the shard serve again.
    pub(crate) fn is_lost(&self, shard: ShardId) -> bool {
        self.cx.is_lost(shard)
    }

    /// Whether the node has been probed or asked who leads, and has said nothing since.
    pub(crate) fn awaits_probe(&self, node: &Address) -> bool {
        self.cx.nodes.is_awaited(node)
    }

    /// Runs the tasks that are due.
    pub fn poll(&mut self, now: Time) -> impl Iterator<Item = Output> + '_ {
        let cx = &mut self.cx;
        cx.now = now;
        // What the tasks do can end a hold, and a pull that starts can have tasks.
        while let Some(task) = cx.timers.pop_due(now).or_else(|| {
            self.pulls.release(cx, &mut self.pushes);
            cx.timers.pop_due(now)
        }) {
            let next = match task {
                Task::All => {
                    cx.wake_all();
                    None
                }
                Task::Map => cx.refresh_map(),
                Task::Call(call) => self.pulls.drive_call(cx, call),
                Task::Pull(serial) => self.pulls.drive(cx, serial),
                Task::Window(shard) => self.pushes.drive(cx, shard),
                Task::Table(call) => self.tables.drive(cx, call),
                Task::Writers(call) => self.writers.drive_call(cx, call),
                Task::Writer(serial) => self.writers.drive(cx, serial),
            };
            if let Some(next) = next {
                cx.timers.set(task, next.max(now + Duration::from_micros(1)));
            }
        }
        cx.outputs.drain(..)
    }

    /// When to poll next if nothing else happens.
    pub fn next_tick(&self) -> Option<Time> {
        self.cx.timers.next()
    }

    /// What the client has done so far.
    pub fn stats(&self) -> Stats {
        self.cx.stats
    }

    /// The slowest pulls of the last minutes, and the slowest pushes.
    pub fn slow_calls(&self) -> [Vec<SlowCall>; 2] {
        [self.pulls.slow.list(), self.pushes.slow.list()]
    }

    /// How each node has served the client's pulls, the slowest first.
    pub fn paces(&self) -> Vec<(Address, Pace)> {
        self.cx.nodes.paces()
    }

    fn begin(&mut self, now: Time) -> CallId {
        self.cx.now = now;
        CallId(self.cx.serial())
    }

    fn check(&self, tables: &[Table]) -> Result<(), Error> {
        if self.closed {
            return Err(Error::Closed);
        }
        if let Some(reason) = &self.misdirected {
            return Err(Error::Connect(reason.clone()));
        }
        let known = &self.map().ok_or_else(|| Error::Connect("no node has sent the map yet".into()))?.tables;
        let missing = tables.iter().find(|table| known.has_retired(table));
        missing.map_or(Ok(()), |table| Err(Error::of_missing(table, known)))
    }
}
