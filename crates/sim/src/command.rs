//! Runs an operator's command, which is the product's own code, over the simulated network and clock. It may crash at any request.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use embedps_admin::{Error, Io, Question, Reply};
use embedps_net::Callee;
use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Op, Request, ShardId, WorkerMap};
use embedps_table::mix;

use crate::dice::ms;
use crate::{Host, World};

/// The command has a connection, which loses nothing. Here a request is sent again instead.
const RESEND_PAUSE: Duration = ms(200);
/// Its requests have IDs from here on, and the other ones of the operator stay below.
pub(crate) const FIRST_ID: u64 = 1 << 48;

/// The command's side of the world.
pub(crate) struct Terminal {
    now: Cell<Duration>,
    random: Cell<u64>,
    first_map: RefCell<Option<Arc<ClusterMap>>>,
    next_id: Cell<u64>,
    calls: RefCell<BTreeMap<u64, Call>>,
    alarms: RefCell<BTreeSet<Duration>>,
    wakers: RefCell<Vec<Waker>>,
}

struct Call {
    node: Address,
    request: Request,
    send_at: Duration,
    ends_at: Duration,
    is_sent: bool,
    reply: Option<Reply>,
}

/// What is special about one run.
#[derive(Default)]
pub(crate) struct Circumstances<'a> {
    /// The nodes that it cannot reach.
    pub(crate) hidden: &'a [Address],
    /// It dies when it has sent so many requests. Those may still arrive.
    pub(crate) crashes_after: Option<usize>,
    /// It ends as soon as this is set.
    pub(crate) is_interrupted: Option<&'a Cell<bool>>,
}

/// A request has gone out for the first time, or has been answered.
pub(crate) type Observer<'a> = &'a mut dyn FnMut(&mut World, &Op, Option<&Reply>);

#[derive(Default)]
struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Terminal {
    /// `ready` is asked whenever a reply has come or an alarm has rung.
    async fn wait<T>(&self, mut ready: impl FnMut() -> Option<T>) -> T {
        poll_fn(|cx| {
            ready().map(Poll::Ready).unwrap_or_else(|| {
                self.wakers.borrow_mut().push(cx.waker().clone());
                Poll::Pending
            })
        })
        .await
    }

    fn next_alarm(&self) -> Duration {
        let (calls, mut alarms) = (self.calls.borrow(), self.alarms.borrow_mut());
        alarms.retain(|at| *at > self.now.get());
        let open = calls
            .values()
            .map(|it| if it.reply.is_some() { self.now.get() } else { it.send_at.min(it.ends_at) });
        open.chain(alarms.first().copied()).min().expect("the command waits for something")
    }
}

/// Ends a call whose future is dropped.
struct Hangup<'a>(&'a Terminal, u64);

impl Drop for Hangup<'_> {
    fn drop(&mut self) {
        self.0.calls.borrow_mut().remove(&self.1);
    }
}

impl Io for Terminal {
    fn now(&self) -> Duration {
        self.now.get()
    }

    fn since_epoch(&self) -> Duration {
        self.now.get()
    }

    fn random(&self) -> u64 {
        self.random.set(self.random.get().wrapping_add(1));
        mix(self.random.get())
    }

    fn quick(&self) -> Duration {
        ms(2000)
    }

    async fn sleep(&self, span: Duration) {
        let end = self.now.get() + span;
        self.alarms.borrow_mut().insert(end);
        self.wait(|| (self.now.get() >= end).then_some(())).await;
    }

    async fn call(&self, node: &Address, callee: Callee, question: Question, limit: Duration) -> Reply {
        let (id, now) = (self.next_id.replace(self.next_id.get() + 1), self.now.get());
        let cluster = if let Callee::Member(cluster) = callee { cluster } else { None };
        let request = Request { cluster, relay: false, id, epoch: question.epoch, op: question.op };
        let call = Call {
            node: node.clone(),
            request,
            send_at: now,
            ends_at: now + limit,
            is_sent: false,
            reply: None,
        };
        self.calls.borrow_mut().insert(id, call);
        let _hangup = Hangup(self, id);
        self.wait(|| self.calls.borrow_mut().get_mut(&id)?.reply.take()).await
    }

    async fn ask_shard(
        &self,
        routes: Arc<WorkerMap>,
        shard: ShardId,
        op: Op,
        patience: Duration,
    ) -> Result<Answer, Error> {
        let (end, question) = (self.now.get() + patience, Question::new(&routes.ranges, op));
        let voters = routes.location(shard).map_or(Vec::new(), |it| it.voters.to_vec());
        for node in voters.iter().cycle().take_while(|_| self.now.get() < end) {
            match self.ask(node, Some(routes.cluster), question.clone(), self.quick()).await {
                Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                Ok(Ok(answer)) => return Ok(answer),
                _ => self.sleep(ms(50)).await,
            }
        }
        Err(Error::TimedOut { what: "a shard", why: format!("shard {shard} does not serve") })
    }

    fn seeds(&self) -> &[Address] {
        &[]
    }

    async fn first_map(&self) -> Result<Arc<ClusterMap>, Error> {
        self.first_map.borrow().clone().ok_or_else(|| Error::Unreachable("no node has a map".into()))
    }

    async fn check_seeds(&self, _: ClusterId) -> Result<(), Error> {
        Ok(())
    }
}

impl World {
    /// Lets time pass until the command has ended. Returns `None` if it has crashed or been interrupted.
    pub(crate) fn run_command<T>(
        &mut self,
        Circumstances { hidden, mut crashes_after, is_interrupted }: Circumstances,
        observe: Observer,
        command: impl AsyncFnOnce(&Terminal) -> T,
    ) -> Option<T> {
        let random = self.dice.bits();
        let terminal = Terminal {
            now: self.now.into(),
            random: random.into(),
            first_map: RefCell::default(),
            // A late response to an earlier run must fit no request of this one.
            next_id: (FIRST_ID + (random >> 8)).into(),
            calls: RefCell::default(),
            alarms: RefCell::default(),
            wakers: RefCell::default(),
        };
        let (mut command, is_woken) = (pin!(command(&terminal)), Arc::new(Flag::default()));
        let waker = Waker::from(is_woken.clone());
        loop {
            terminal.now.set(self.now);
            terminal.first_map.replace(self.map());
            terminal.wakers.take().into_iter().chain([waker.clone()]).for_each(Waker::wake);
            while is_woken.0.swap(false, Ordering::Relaxed) {
                if let Poll::Ready(result) = command.as_mut().poll(&mut Context::from_waker(&waker)) {
                    return Some(result);
                }
            }
            for call in terminal.calls.borrow_mut().values_mut().filter(|it| it.send_at <= terminal.now.get())
            {
                if !std::mem::replace(&mut call.is_sent, true) {
                    if let Some(left) = &mut crashes_after {
                        *left = left.checked_sub(1)?;
                    }
                    observe(self, &call.request.op, None);
                }
                self.send_call(call, hidden);
            }
            self.run_until(terminal.next_alarm() - self.now, |world| !world.command_responses.is_empty());
            let mut calls = terminal.calls.borrow_mut();
            for response in std::mem::take(&mut self.command_responses) {
                if let Some(call) = calls.get_mut(&response.id).filter(|it| it.reply.is_none()) {
                    observe(self, &call.request.op, Some(call.reply.insert(Ok(response.result))));
                }
            }
            if is_interrupted.is_some_and(Cell::get) {
                return None;
            }
            for call in calls.values_mut().filter(|it| it.ends_at <= self.now) {
                call.reply.get_or_insert(Err(embedps_net::Error::TimedOut));
            }
        }
    }

    fn send_call(&mut self, call: &mut Call, hidden: &[Address]) {
        call.send_at = self.now + RESEND_PAUSE;
        let node = self.numbers.get(&call.node).copied().filter(|_| !hidden.contains(&call.node));
        match node.filter(|node| self.pid(*node).is_some()) {
            Some(node) => self.request(Host::Operator, node, call.request.clone()),
            None => call.reply = Some(Err(embedps_net::Error::Closed)),
        }
    }
}
