//! Holds the core under a lock, and carries out what it asks for.
//!
//! Callers, connections and the timer all run the core themselves, so a request reaches its outbox with no
//! hop between threads. Nothing under the lock touches a row or waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_net::{Callee, Credentials, Outbox};
use embedps_protocol::{Address, ClusterMap, Time};
use embedps_table::Table;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::failures::{Callers, Failures};
use super::{Ack, Config, Losses, link};
use crate::{CallId, Core, Error, Outage, Output, Positions, PullPlan, Pulled, Skip, TableCall};

/// A waiter looks again this often, because time alone can make a shard unavailable.
const RECHECK: Duration = Duration::from_millis(50);
/// More connections than this are woken by a task of the runtime.
const MAX_DIRECT_WAKES: usize = 16;

pub(super) struct Driver {
    pub credentials: Credentials,
    pub losses: Losses,
    state: Mutex<State>,
    runtime: Handle,
    /// Requests share their bytes with the windows, so the bound of all windows does for one node too.
    outbox_bytes: usize,
    /// The core needs polling sooner than the timer knows.
    hurry: Notify,
    /// A push has ended, or the client's own state has changed.
    changed: Notify,
}

pub(super) struct State {
    pub core: Core,
    pub waiters: BTreeMap<CallId, Waiter>,
    pub last_push: CallId,
    pub failures: Failures,
    /// What the pushes that were given up had waited for, until that is reported.
    abandoned: Vec<Outage>,
    seeds: BTreeSet<Address>,
    links: BTreeMap<Address, Link>,
    tasks: Vec<AbortHandle>,
    timer: Option<Time>,
}

pub(super) enum Waiter {
    Pull(oneshot::Sender<Result<Pulled, Error>>),
    Push(Ack, Callers),
    Tables(oneshot::Sender<Result<Vec<Table>, Error>>),
    Writers(oneshot::Sender<Result<Positions, Error>>),
}

struct Link {
    callee: Callee,
    task: AbortHandle,
    outbox: Outbox,
    failure: Option<embedps_net::Error>,
}

/// Cancels a call that nobody waits for any more.
pub(super) struct CancelOnDrop(Arc<Driver>, CallId);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.act(|state, _| state.waiters.remove(&self.1).map(|_| state.core.cancel(self.1)));
    }
}

impl State {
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
    pub(super) fn map(&self) -> Arc<ClusterMap> {
        self.lock().core.map().expect("`connect` waited for it").clone()
    }

    /// It is under way at once, and is cancelled when the future is dropped.
    pub(super) fn pull(
        self: &Arc<Self>,
        plan: &PullPlan,
        skip: Skip,
        timeout: Duration,
    ) -> impl Future<Output = Result<Pulled, Error>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let call = self.act(|state, now| {
            let call = state.core.pull(now, plan, skip, timeout);
            state.waiters.insert(call, Waiter::Pull(sender));
            call
        });
        let guard = self.cancel_on_drop(call);
        async move {
            let _guard = guard;
            receiver.await.unwrap_or(Err(Error::Closed))
        }
    }

    pub(super) async fn ask_catalog(
        self: &Arc<Self>,
        what: TableCall,
        timeout: Duration,
    ) -> Result<Vec<Table>, Error> {
        let (sender, receiver) = oneshot::channel();
        let call = self.act(|state, now| {
            let call = state.core.table(now, what, timeout);
            state.waiters.insert(call, Waiter::Tables(sender));
            call
        });
        let _guard = self.cancel_on_drop(call);
        receiver.await.unwrap_or(Err(Error::Closed))
    }

    pub(super) fn start(config: Config, credentials: Credentials) -> Arc<Self> {
        let outbox_bytes = config.limits.total_window_bytes;
        let state = State {
            seeds: config.addresses.iter().cloned().collect(),
            core: Core::new(config.addresses, config.limits, embedps_net::random(), embedps_net::now())
                .with_session_keys(embedps_net::random),
            waiters: BTreeMap::new(),
            last_push: CallId(0),
            failures: Failures::default(),
            abandoned: Vec::new(),
            links: BTreeMap::new(),
            tasks: Vec::new(),
            timer: None,
        };
        let driver = Arc::new(Self {
            credentials,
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
    pub(super) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.runtime.spawn(task).abort_handle();
        self.lock().tasks.push(task);
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the client's core has panicked")
    }

    /// Gives the core an input or a call, and carries out what follows from it.
    pub(super) fn act<T>(self: &Arc<Self>, action: impl FnOnce(&mut State, Time) -> T) -> T {
        let state = &mut *self.lock();
        let now = embedps_net::now();
        let was_starting = state.core.map().is_none();
        let result = action(state, now);
        let mut filled = Vec::new();
        for output in state.core.poll(now).collect::<Vec<_>>() {
            self.carry_out(state, output, &mut filled);
        }
        self.wake_writers(filled);
        if state.core.next_tick().is_some_and(|next| state.timer.is_none_or(|timer| next < timer)) {
            state.timer = state.core.next_tick();
            self.hurry.notify_one();
        }
        if (was_starting && state.core.map().is_some()) || state.core.is_closed() {
            self.changed.notify_waiters();
        }
        result
    }

    /// Runs `check` until it gives a result. It is told when the time is up, and must give one then.
    pub(super) async fn wait_until<T>(
        self: &Arc<Self>,
        limit: Duration,
        mut check: impl FnMut(&mut State, Time, bool) -> Option<T>,
    ) -> T {
        let started = Instant::now();
        loop {
            let left = limit.saturating_sub(started.elapsed());
            let changed = self.changed.notified();
            if let Some(result) = self.act(|state, now| check(state, now, left.is_zero())) {
                return result;
            }
            let _ = timeout(left.min(RECHECK), changed).await;
        }
    }

    pub(super) fn cancel_on_drop(self: &Arc<Self>, call: CallId) -> CancelOnDrop {
        CancelOnDrop(self.clone(), call)
    }

    /// Closes the core, which gives up the pushes that are unanswered.
    pub(super) fn abandon(self: &Arc<Self>) {
        self.act(|state, now| {
            let outages = state.core.unanswered(state.last_push);
            state.abandoned.extend(outages);
            state.core.close(now);
        });
    }

    pub(super) fn stop(&self) {
        let tasks = std::mem::take(&mut self.lock().tasks);
        tasks.iter().for_each(AbortHandle::abort);
    }

    /// The outbox is emptied under the lock, so the core knows exactly which requests went down with it.
    pub(super) fn link_failed(self: &Arc<Self>, node: &Address, error: embedps_net::Error) {
        self.act(|state, now| {
            state.core.handle_disconnect(now, node, &error.to_string());
            if let Some(link) = state.links.get_mut(node) {
                link.outbox.clear();
                link.failure = Some(error);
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
            Output::Send(node, request) => {
                // The requests for one entry node mostly follow each other.
                if filled.last().is_none_or(|(last, _)| *last != node) {
                    filled.push((node.clone(), self.outbox(state, node)));
                }
                // A request that does not fit is lost like any other, and the core sends it again.
                let _ = filled[filled.len() - 1].1.queue(request);
            }
            Output::Pulled(call, result) => {
                if let Some(Waiter::Pull(sender)) = state.waiters.remove(&call) {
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
            Output::Saved { call, shard } => {
                if let Some(Waiter::Push(ack, _)) = state.waiters.get(&call) {
                    ack.note_saved(shard);
                }
            }
            Output::Pushed(call, report) => {
                if let Some(Waiter::Push(ack, makers)) = state.waiters.remove(&call) {
                    if !report.is_saved() {
                        state.failures.keep(call, report.clone(), makers);
                    }
                    ack.finish(report);
                }
                self.changed.notify_waiters();
            }
        }
    }

    fn outbox(self: &Arc<Self>, state: &mut State, node: Address) -> Outbox {
        let State { core, seeds, links, tasks, .. } = state;
        let is_seed = || seeds.contains(&node) && core.map().is_none_or(|map| !map.nodes.contains_key(&node));
        // The address has turned out to be a member's name too. As a seed, it may have led to any node.
        if let Some(link) = links.get(&node).filter(|link| link.callee == Callee::Seed && !is_seed()) {
            link.task.abort();
            links.remove(&node);
        }
        let link = links.entry(node.clone()).or_insert_with(|| {
            let cluster = core.map().map(|map| map.cluster);
            let callee = if is_seed() { Callee::Seed } else { Callee::Member(cluster) };
            let outbox = Outbox::new(self.outbox_bytes);
            let task = self.runtime.spawn(link::run(self.clone(), node.clone(), callee, outbox.clone()));
            tasks.push(task.abort_handle());
            Link { callee, task: task.abort_handle(), outbox, failure: None }
        });
        link.outbox.clone()
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            self.act(|_, _| {});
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
