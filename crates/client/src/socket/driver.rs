//! Holds the core under a lock, and carries out what it asks for.
//!
//! Callers, connections and the timer all run the core themselves, so a request reaches its outbox with no
//! hop between threads. Nothing under the lock waits, and only a split has rows copied there.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use embedps_net::{Callee, Connection, Credentials, Landing, Outbox};
use embedps_protocol::{
    Address, Answer, ClusterId, Identity, Level, Levels, Request, Response, Time, WorkerMap,
};
use embedps_table::Table;
use futures_util::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::failures::{Callers, Failures};
use super::first_map::FirstMap;
use super::home::Home;
use super::matrices::Destinations;
use super::panics::{Unanswered, catch_panic, error_of};
use super::{Config, Losses, link};
use crate::{
    CallId, Core, Error, Outage, Output, Patience, Positions, PullPlan, Pulled, QuickMap, Skip, TableCall,
};

/// A waiter looks again this often, because time alone can make a shard unavailable.
const RECHECK: Duration = Duration::from_millis(50);
/// After so long, shards that fail have been found unavailable, and a waiter with a long timeout looks a tenth as often.
const LONG_WAIT: Duration = Duration::from_secs(4);
/// More connections than this are woken by a task of the runtime.
const MAX_DIRECT_WAKES: usize = 16;
/// How long a pull that may skip shards waits for the catalog to say whether a restore has replaced a table that is gone.
const SUCCESSOR_PATIENCE: Duration = Duration::from_secs(2);

pub(super) struct Driver {
    pub credentials: Credentials,
    pub names: embedps_net::Names,
    pub home: Arc<Home>,
    pub losses: Losses,
    state: Mutex<State>,
    runtime: Handle,
    /// Requests share their bytes with the windows, so the bound of all windows does for one node too.
    outbox_bytes: usize,
    /// The core needs polling sooner than the timer knows.
    hurry: Notify,
    /// A push has ended, or the map or the client's own state has changed.
    changed: Notify,
}

pub(super) struct State {
    pub core: Core,
    pub waiters: BTreeMap<CallId, Waiter>,
    pub last_push: CallId,
    /// A close waits only for the pushes before it, so it must admit no more.
    pub is_closing: bool,
    pub failures: Failures,
    /// When a node last responded, or was [asked in vain](super::wires).
    pub heard_at: Instant,
    /// From the first call after a pause until the wires have been renewed, since that call may be for other tables.
    pub doubts_wires: bool,
    /// Goes on asking for the wires, after no node has answered in time.
    pub wires_call: Option<CallId>,
    /// What the pushes that were given up had waited for, until that is reported.
    abandoned: Vec<Outage>,
    seeds: BTreeSet<Address>,
    pub first_map: FirstMap,
    links: QuickMap<Address, Link>,
    pub tasks: Vec<AbortHandle>,
    /// What every call fails with, once the client has panicked.
    pub panic: Option<Error>,
    timer: Option<Time>,
}

pub(super) enum Waiter {
    Pull(oneshot::Sender<Result<Pulled, Error>>, Destinations),
    Push(Unanswered),
    Tables(oneshot::Sender<Result<Vec<Table>, Error>>),
    Writers(oneshot::Sender<Result<Positions, Error>>),
}

struct Link {
    callee: Callee,
    /// Whom its present connection leads to.
    reached: Option<Identity>,
    task: AbortHandle,
    outbox: Outbox,
    failure: Option<embedps_net::Error>,
    has_answered: bool,
    /// Requests that an older node could not decode, and those for the [first map](FirstMap). They wait for the link's task, which
    /// knows the node's levels.
    held: Vec<Request>,
    holds: Arc<Notify>,
}

/// A call other than a push. Dropping it cancels it.
pub(super) struct Call<T> {
    driver: Arc<Driver>,
    id: Result<CallId, Error>,
    receiver: oneshot::Receiver<Result<T, Error>>,
}

impl<T> Call<T> {
    pub(super) async fn answer(mut self) -> Result<T, Error> {
        self.id.clone()?;
        (&mut self.receiver).await.unwrap_or(Err(Error::Closed))
    }
}

impl<T> Drop for Call<T> {
    fn drop(&mut self) {
        if let Ok(id) = self.id {
            let _ = self.driver.act(|state, _| state.waiters.remove(&id).map(|_| state.core.cancel(id)));
        }
    }
}

impl State {
    pub(super) fn hear(&mut self, node: &Address) {
        self.heard_at = Instant::now();
        if let Some(link) = self.links.get_mut(node) {
            link.has_answered = true;
        }
    }

    pub(super) fn hear_levels(&mut self, levels: Levels) {
        if levels.newest < Level::THIRD {
            self.core.note_older_node();
        }
    }

    pub(super) fn has_heard(&self, node: &Address) -> bool {
        self.links.get(node).is_some_and(|link| link.has_answered)
    }

    pub(super) fn is_connected(&self, node: &Address) -> bool {
        self.links.get(node).is_some_and(|link| link.reached.is_some())
    }

    /// Whether it has answered, or has named this cluster in a handshake.
    pub(super) fn has_met(&self, node: &Address, cluster: ClusterId) -> bool {
        let named = self.links.get(node).and_then(|link| link.reached.as_ref()?.cluster);
        self.has_heard(node) || named == Some(cluster)
    }

    /// Why the last connection to the node ended.
    pub(super) fn link_failure(&self, node: &Address) -> Option<&embedps_net::Error> {
        self.links.get(node)?.failure.as_ref()
    }

    /// Ends their flush. Nothing may be awaited after this, or Ctrl-C could drop what it returns.
    pub(super) fn report(&mut self, callers: &Callers) -> Result<(), Error> {
        match self.failures.end_flush(callers) {
            reports if reports.is_empty() => Ok(()),
            reports if self.abandoned.is_empty() => Err(Error::Push(reports)),
            reports => Err(Error::Abandoned { outages: std::mem::take(&mut self.abandoned), reports }),
        }
    }
}

impl Driver {
    pub(super) fn map(&self) -> Arc<WorkerMap> {
        self.lock().core.map().expect("`connect` waited for it").clone()
    }

    /// It is under way at once, and is cancelled when the future is dropped.
    pub(super) fn pull(
        self: &Arc<Self>,
        plan: &PullPlan,
        destinations: Destinations,
        skip: Skip,
        patience: Patience,
    ) -> impl Future<Output = Result<Pulled, Error>> + use<> {
        self.call(
            |sender| Waiter::Pull(sender, destinations),
            |core, now| core.pull(now, plan, skip, patience),
        )
        .answer()
    }

    /// Where the rows of this response go, which have yet to arrive, if their caller has a place for them.
    pub(super) fn landing(
        &self,
        from: &Address,
        response: &Response,
        bytes: usize,
    ) -> Option<Arc<dyn Landing>> {
        let Ok(Answer::Rows(_)) = response.result else { return None };
        let State { core, waiters, .. } = &mut *self.lock();
        let destinations = |call| match waiters.get(&call)? {
            Waiter::Pull(_, destinations) if !destinations.is_empty() => Some(destinations),
            _ => None,
        };
        let (call, shard) =
            core.begin_landing((from, response.id), bytes, |call| destinations(call).is_some())?;
        Some(destinations(call)?[&shard].clone())
    }

    /// Passes a pull's error on, unless restores are its cause and the plan can follow them.
    /// While only the catalog could tell, and does not, the plan's shards count as unavailable.
    pub(super) async fn follow_restores(
        self: &Arc<Self>,
        plan: &mut PullPlan,
        error: Error,
        skip: Skip,
        timeout: Duration,
    ) -> Result<(), Error> {
        if !matches!(error, Error::TableDropped(_) | Error::TableRestored(_)) {
            return Err(error);
        }
        let is_explained = || plan.tables.iter().any(|table| self.map().tables.has_retired(table));
        let patience = if skip == Skip::Nothing { timeout } else { timeout.min(SUCCESSOR_PATIENCE) };
        if !is_explained()
            && let Err(Error::Unavailable(_)) = self.ask_catalog(TableCall::List, patience).await
            && !is_explained()
        {
            let reason = "a table has been restored or dropped, and the catalog has not yet said which";
            let outages =
                plan.parts.iter().map(|(shard, ..)| Outage { shard: *shard, reason: reason.into() });
            return Err(Error::Unavailable(outages.collect()));
        }
        if plan.follow_restores(&self.map().tables) { Ok(()) } else { Err(error) }
    }

    pub(super) async fn ask_catalog(
        self: &Arc<Self>,
        what: TableCall,
        timeout: Duration,
    ) -> Result<Vec<Table>, Error> {
        self.call(Waiter::Tables, |core, now| core.table(now, what, timeout)).answer().await
    }

    pub(super) fn call<T>(
        self: &Arc<Self>,
        waiter: impl FnOnce(oneshot::Sender<Result<T, Error>>) -> Waiter,
        start: impl FnOnce(&mut Core, Time) -> CallId,
    ) -> Call<T> {
        let (sender, receiver) = oneshot::channel();
        let id = self.act(|state, now| {
            let id = start(&mut state.core, now);
            state.waiters.insert(id, waiter(sender));
            id
        });
        Call { driver: self.clone(), id, receiver }
    }

    pub(super) fn start(config: Config, credentials: Credentials) -> Arc<Self> {
        let (outbox_bytes, home) = (config.limits.total_window_bytes, Home::new(config.clone()).into());
        let state = State {
            seeds: config.addresses.iter().cloned().collect(),
            core: Core::new(config.addresses, config.limits, embedps_net::random(), embedps_net::now())
                .with_session_keys(embedps_net::random),
            first_map: FirstMap::default(),
            waiters: BTreeMap::new(),
            last_push: CallId(0),
            is_closing: false,
            failures: Failures::default(),
            heard_at: Instant::now(),
            doubts_wires: false,
            wires_call: None,
            abandoned: Vec::new(),
            links: QuickMap::default(),
            tasks: Vec::new(),
            panic: None,
            timer: None,
        };
        let driver = Arc::new(Self {
            credentials,
            names: Default::default(),
            home,
            losses: Losses::default(),
            state: Mutex::new(state),
            runtime: Handle::current(),
            outbox_bytes,
            hurry: Notify::new(),
            changed: Notify::new(),
        });
        driver.spawn(driver.clone().keep_time());
        driver
    }

    /// The task ends with the client at the latest.
    pub(super) fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_in(&mut self.lock(), task);
    }

    fn spawn_in(
        self: &Arc<Self>,
        state: &mut State,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> AbortHandle {
        let driver = self.clone();
        let task = self.runtime.spawn(async move {
            if let Err(panic) = AssertUnwindSafe(task).catch_unwind().await {
                driver.lock().break_down(error_of(panic));
            }
        });
        state.tasks.push(task.abort_handle());
        task.abort_handle()
    }

    /// Whatever runs the core goes through [`Self::act`], so a panic under this lock has left the core whole.
    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives the core an input or a call, and carries out what follows from it.
    ///
    /// It fails if the client has panicked, before or in `action`. Nothing has then been sent for it.
    pub(super) fn act<T>(self: &Arc<Self>, action: impl FnOnce(&mut State, Time) -> T) -> Result<T, Error> {
        let state = &mut *self.lock();
        if let Some(error) = &state.panic {
            return Err(error.clone());
        }
        let now = embedps_net::now();
        let old_map = state.core.map().cloned();
        let result =
            catch_panic(|| action(state, now)).inspect_err(|error| state.break_down(error.clone()))?;
        // Parts of a push may be on their way by now, so its caller gets the handle, which says that it is in doubt.
        catch_panic(|| self.follow_up(state, now, old_map)).unwrap_or_else(|error| state.break_down(error));
        Ok(result)
    }

    fn follow_up(self: &Arc<Self>, state: &mut State, now: Time, old_map: Option<Arc<WorkerMap>>) {
        let mut filled = Vec::new();
        for output in state.core.poll(now).collect::<Vec<_>>() {
            self.carry_out(state, output, &mut filled);
        }
        self.wake_writers(filled);
        if state.core.next_tick().is_some_and(|next| state.timer.is_none_or(|timer| next < timer)) {
            state.timer = state.core.next_tick();
            self.hurry.notify_one();
        }
        let new_map = state.core.map().filter(|map| old_map.is_none_or(|old| !Arc::ptr_eq(&old, map)));
        new_map.iter().for_each(|map| state.failures.reroute(map));
        new_map.iter().for_each(|map| self.home.follow(map));
        if new_map.is_some() || state.core.is_closed() {
            self.changed.notify_waiters();
        }
    }

    /// Runs `check` until it gives a result. It is told when the time is up, and as a rule gives one then.
    pub(super) async fn wait_until<T>(
        self: &Arc<Self>,
        limit: Duration,
        mut check: impl FnMut(&mut State, Time, bool) -> Option<Result<T, Error>>,
    ) -> Result<T, Error> {
        let started = Instant::now();
        loop {
            let left = limit.saturating_sub(started.elapsed());
            let changed = self.changed.notified();
            if let Some(result) = self.act(|state, now| check(state, now, left.is_zero()))? {
                return result;
            }
            let recheck = if started.elapsed() < LONG_WAIT {
                RECHECK
            } else {
                (limit / 16).clamp(RECHECK, 10 * RECHECK)
            };
            let _ = timeout(if left.is_zero() { recheck } else { left.min(recheck) }, changed).await;
        }
    }

    /// Closes the core, which gives up the pushes that are unanswered.
    pub(super) fn abandon(self: &Arc<Self>) {
        let _ = self.act(|state, now| {
            let outages = state.core.unanswered(state.last_push);
            state.abandoned.extend(outages);
            state.core.close(now);
        });
    }

    pub(super) fn stop(&self) {
        let tasks = std::mem::take(&mut self.lock().tasks);
        tasks.iter().for_each(AbortHandle::abort);
    }

    /// `None` once the link has been replaced.
    pub(super) fn callee(&self, node: &Address) -> Option<Callee> {
        Some(self.lock().links.get(node)?.callee)
    }

    /// Fails if a seed has turned out to be a member's name meanwhile, and the connection leads to another node.
    pub(super) fn link_made(
        &self,
        node: &Address,
        connection: Connection,
    ) -> Result<Connection, embedps_net::Error> {
        if let Some(link) = self.lock().links.get_mut(node) {
            link.callee.check(node, &connection.identity)?;
            link.reached = Some(connection.identity.clone());
        }
        Ok(connection)
    }

    /// The outbox is emptied under the lock, so the core knows exactly which requests went down with it.
    pub(super) fn link_failed(self: &Arc<Self>, node: &Address, error: embedps_net::Error) {
        let _ = self.act(|state, now| {
            state.core.handle_disconnect(now, node, &error.to_string());
            if let Some(link) = state.links.get_mut(node) {
                link.outbox.clear();
                link.held.clear();
                (link.failure, link.reached) = (Some(error), None);
            }
        });
    }

    /// Sends the requests that are held for a node that speaks these levels, or refuses them in its place.
    pub(super) fn release_held(self: &Arc<Self>, node: &Address, levels: Levels) {
        let _ = self.act(|state, now| {
            let State { core, links, first_map, .. } = state;
            let is_awaited =
                |seed: &_| links.get(seed).is_some_and(|it| it.reached.is_some() && !it.has_answered);
            let is_map_due = core.map().is_none() && first_map.is_due(now, is_awaited);
            let Some(link) = links.get_mut(node) else { return };
            let for_map = link.held.extract_if(.., |it| it.cluster.is_none()).last();
            if let Some(request) = for_map.filter(|_| is_map_due) {
                first_map.note_asked(now, node);
                _ = link.outbox.send(request);
            }
            for mut request in link.held.drain(..) {
                request.op.adapt_to(levels);
                match levels.refuse_for(node, &request.op).map(|it| Response::bare(request.id, Ok(it))) {
                    Some(refusal) => core.handle_response(now, node, refusal),
                    None => _ = link.outbox.send(request),
                }
            }
        });
    }

    /// Writers are woken only when all requests are queued, so that those for one node leave together. Woken one
    /// by one from a caller's thread, hundreds of them would each take the core from it for one write.
    fn wake_writers(&self, filled: Vec<(Address, Outbox)>) {
        if filled.len() <= MAX_DIRECT_WAKES {
            filled.iter().for_each(|(_, outbox)| outbox.wake_writer());
        } else {
            self.runtime.spawn(async move { filled.iter().for_each(|(_, outbox)| outbox.wake_writer()) });
        }
    }

    fn carry_out(self: &Arc<Self>, state: &mut State, output: Output, filled: &mut Vec<(Address, Outbox)>) {
        match output {
            Output::Send(node, request)
                if request.op.level() > Level::SECOND || state.core.map().is_none() =>
            {
                self.outbox(state, node.clone());
                state.links[&node].held.push(request);
                state.links[&node].holds.notify_one();
            }
            // A request that does not fit is lost like any other, and the core sends it again.
            Output::Send(node, request) => _ = self.to_fill(state, node, filled).queue(request),
            Output::SendLent(node, request, batch) => {
                _ = self.to_fill(state, node, filled).queue_with(request, batch)
            }
            Output::Pulled(call, result) => {
                if let Some(Waiter::Pull(sender, _)) = state.waiters.remove(&call) {
                    let _ = sender.send(result);
                }
            }
            Output::Tables(call, result) => {
                if let Some(Waiter::Tables(sender)) = state.waiters.remove(&call) {
                    let _ = sender.send(result);
                }
            }
            Output::Writers(call, result) => {
                if let Some(Waiter::Writers(sender)) = state.waiters.remove(&call) {
                    let _ = sender.send(result);
                }
            }
            Output::Lost(shard) => self.losses.add(shard),
            Output::Saved { call, range, .. } => {
                if let Some(Waiter::Push(push)) = state.waiters.get(&call) {
                    push.ack.note_saved(range);
                }
            }
            Output::Pushed(call, report) => {
                if let Some(Waiter::Push(Unanswered { ack, makers, tables, .. })) =
                    state.waiters.remove(&call)
                {
                    let failure = (!report.is_saved()).then(|| report.clone());
                    ack.finish(report);
                    if let Some(report) = failure {
                        state.failures.keep(call, report, &tables, makers, Some(ack.seen()));
                    }
                }
                self.changed.notify_waiters();
            }
        }
    }

    fn to_fill<'a>(
        self: &Arc<Self>,
        state: &mut State,
        node: Address,
        filled: &'a mut Vec<(Address, Outbox)>,
    ) -> &'a Outbox {
        // The requests for one entry node mostly follow each other.
        if filled.last().is_none_or(|(last, _)| *last != node) {
            filled.push((node.clone(), self.outbox(state, node)));
        }
        &filled[filled.len() - 1].1
    }

    fn outbox(self: &Arc<Self>, state: &mut State, node: Address) -> Outbox {
        let State { core, seeds, links, .. } = state;
        let is_seed = || seeds.contains(&node) && core.map().is_none_or(|map| !map.nodes.contains_key(&node));
        let seed = self.home.given().cluster.map_or(Callee::Seed, Callee::AnyOf);
        let cluster = core.map().map(|map| map.cluster);
        // The address has turned out to be a member's name too. As a seed, it may have led to any node.
        if let Some(link) = links.get_mut(&node).filter(|link| link.callee == seed && !is_seed()) {
            link.callee = Callee::Member(cluster);
            if link.reached.as_ref().is_some_and(|reached| link.callee.check(&node, reached).is_err()) {
                link.task.abort();
                links.swap_remove(&node);
            }
        }
        if let Some(link) = links.get(&node) {
            return link.outbox.clone();
        }
        let callee = if is_seed() { seed } else { Callee::Member(cluster) };
        let (outbox, holds) = (Outbox::new(self.outbox_bytes), Arc::new(Notify::new()));
        let running = link::run(self.clone(), node.clone(), outbox.clone(), holds.clone());
        let (task, held) = (self.spawn_in(state, running), Vec::new());
        let link = Link {
            callee,
            reached: None,
            task,
            outbox: outbox.clone(),
            failure: None,
            has_answered: false,
            held,
            holds,
        };
        state.links.insert(node, link);
        outbox
    }

    async fn keep_time(self: Arc<Self>) {
        while self.act(|_, _| {}).is_ok() {
            let next = {
                let mut state = self.lock();
                state.timer = state.core.next_tick();
                state.timer
            };
            tokio::select! {
                () = sleep(next.map_or(Duration::MAX, |next| next - embedps_net::now())) => {}
                () = self.hurry.notified() => {}
            }
        }
    }
}

impl State {
    /// Ends all tasks and calls. The core is never run again.
    pub(super) fn break_down(&mut self, error: Error) {
        let error = self.panic.get_or_insert(error).clone();
        self.tasks.drain(..).for_each(|task| task.abort());
        let mut pushes = Vec::new();
        for (call, waiter) in std::mem::take(&mut self.waiters) {
            match waiter {
                Waiter::Pull(sender, _) => drop(sender.send(Err(error.clone()))),
                Waiter::Tables(sender) => drop(sender.send(Err(error.clone()))),
                Waiter::Writers(sender) => drop(sender.send(Err(error.clone()))),
                Waiter::Push(push) => {
                    push.ack.finish(push.report());
                    pushes.push((call, push));
                }
            }
        }
        // Last, since the panic may have come from there.
        for (call, push) in pushes {
            self.failures.keep(call, push.report(), &push.tables, push.makers, Some(push.ack.seen()));
        }
    }
}
