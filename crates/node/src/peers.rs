//! Connections to other nodes: one for each node and lane, made when there is something to send. A large node
//! spreads its entries over [several](crate::stripes), which count as one here.
//!
//! Sending never waits. A frame is dropped if its node cannot be reached or its lane is full, and the
//! protocol sends again what still matters. A name that leads to another node counts as out of reach, and is
//! looked up again.
//!
//! Frames go both ways on one connection, so that TCP's acknowledgements ride on them. It is the one that the node
//! with the lesser name has made. The other node still makes its own, to check whom the name leads to, and uses the
//! shared one only while both have the same process at their far end. So nobody gets a node's frames by claiming its name.
//!
//! Both ends of every connection send pulses, and hang up when nothing arrives. So one that is stuck either way is replaced.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{Discriminant, discriminant};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_net::{
    Callee, Connection, Credentials, Error, Names, Outbox, PULSE_BYTES, Purpose, Reader, Writer,
    keep_pulsing, now,
};
use embedps_protocol::codec::decode;
use embedps_protocol::peer::{Frame, Hello, Lane, Stripe};
use embedps_protocol::{Address, Time};
use futures_util::future::try_join_all;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::express::Express;
use crate::identity::OwnIdentity;
use crate::inbox::Inbox;
use crate::memory::Sender;
use crate::stripes::{self, Calls};

/// A connection that has carried no frame for this long is closed.
const IDLE_AFTER: Duration = Duration::from_secs(90);
/// And all connections to a node that has been sent nothing on any lane, or their pulses would cost the seeds and the
/// catalog's leader more than all else. It is over two of the longest periods of announcements.
const UNUSED_NODE_AFTER: Duration = Duration::from_secs(12);
const SWEEP_PERIOD: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(10);
/// Well under an election's timeout, so a node that comes back hears its leaders before it stands.
const MAX_BACKOFF: Duration = Duration::from_millis(160);
/// For a wrong secret, certificate or version, which only a person will change.
const REFUSED_BACKOFF: Duration = Duration::from_secs(1);
/// Nodes never start at quite the same moment, so a shorter silence is not worth a line in the log.
const WARN_AFTER: Duration = Duration::from_secs(2);
const HELLO_PATIENCE: Duration = Duration::from_secs(5);
/// For a call's further connections. It outlasts the caller's own timeouts for the greeting, a connection and a handshake
/// together, so that several connections reach as far as one does.
const STRIPES_PATIENCE: Duration = Duration::from_secs(15);
/// In the place of a process.
const NOBODY: u64 = 0;

/// The bulk of a frame is shared with the log's cache and with the frames to other followers.
fn bound_bytes(lane: Lane) -> usize {
    match lane {
        Lane::Control => 4 << 20,
        Lane::Log => 128 << 20,
        Lane::Copy => 64 << 20,
    }
}

/// What the tasks of all connections between nodes share.
pub(crate) struct Exchange {
    own: OwnIdentity,
    hello: Hello,
    credentials: Credentials,
    names: Names,
    inbox: Inbox,
    max_lane_bytes: usize,
    threads: usize,
    calls: Calls,
    /// The connections that nodes with lesser names have made, each with its caller's process.
    accepted: Mutex<BTreeMap<(Address, Lane), (u64, Outbox)>>,
}

impl Exchange {
    pub(crate) fn new(
        own: OwnIdentity,
        credentials: Credentials,
        inbox: Inbox,
        max_lane_bytes: usize,
        threads: usize,
    ) -> Arc<Self> {
        let hello = Hello { from: own.get().name, process: embedps_net::random().max(NOBODY + 1) };
        Arc::new(Self {
            own,
            hello,
            credentials,
            names: Names::default(),
            inbox,
            max_lane_bytes,
            threads,
            calls: Calls::default(),
            accepted: Mutex::default(),
        })
    }

    /// Serves a connection that another node has made, until it ends.
    pub(crate) async fn answer(
        &self,
        lane: Lane,
        mut reader: Reader,
        mut writer: Writer,
    ) -> Result<(), Error> {
        let Hello { from, process } = reader.arrivals().unless_silent(reader.read()).await?;
        let stripe: Stripe = reader.arrivals().unless_silent(reader.read()).await?;
        if stripe.nth > 0 {
            self.calls.add(stripe, (reader, writer));
            return Ok(());
        }
        let gathering = self.calls.begin(stripe);
        writer.write(self.hello.clone()).await?;
        let whole = timeout(STRIPES_PATIENCE, gathering.finish((reader, writer)))
            .await
            .map_err(|_| Error::TimedOut)??;
        let accepted = Accepted { exchange: self, key: (from, lane), outbox: self.outbox(lane) };
        if accepted.key.0 < self.hello.from {
            self.accepted().insert(accepted.key.clone(), (process, accepted.outbox.clone()));
        }
        self.carry(lane, whole, &accepted.outbox, &mut JoinSet::new()).await
    }

    /// One connection of a call, as far as this node's greeting.
    async fn dial(&self, to: &Address, lane: Lane, stripe: Stripe) -> Result<Connection, Error> {
        let callee = Callee::Member(self.own.get().cluster);
        let mut connection = self.names.connect(to, callee, Purpose::Peer(lane), &self.credentials).await?;
        connection.writer.write(self.hello.clone()).await?;
        connection.writer.write(stripe).await?;
        Ok(connection)
    }

    /// With several threads, rows are written by a task in `tasks`, so that each direction can have a core to itself.
    async fn carry(
        &self,
        lane: Lane,
        (mut reader, mut writer): (Reader, Writer),
        outbox: &Outbox,
        tasks: &mut JoinSet<Result<(), Error>>,
    ) -> Result<(), Error> {
        let writing = async {
            if lane == Lane::Control || self.threads == 1 {
                return writer.drain(outbox).await;
            }
            let outbox = outbox.clone();
            tasks.spawn(async move { writer.drain(&outbox).await });
            tasks.join_next().await.and_then(Result::ok).unwrap_or(Ok(()))
        };
        let arrivals = reader.arrivals();
        let reading = async {
            loop {
                let size = arrivals.unless_silent(reader.announced_bytes()).await?;
                let coming = if lane == Lane::Control {
                    None
                } else {
                    self.inbox.gate.let_in(Sender::Peer, size).await
                };
                let bytes = arrivals.unless_silent(reader.read_bytes()).await?;
                drop(coming);
                if size > 0 {
                    let frame: Frame = decode(bytes)?;
                    // The level may have risen since the handshake. The next one tells both nodes why they cannot talk.
                    self.credentials.check_levels(frame.levels)?;
                    self.inbox.frame(lane, frame, size).await;
                }
            }
        };
        tokio::select! {
            result = writing => result,
            result = reading => result,
            never = keep_pulsing(outbox) => match never {},
        }
    }

    fn outbox(&self, lane: Lane) -> Outbox {
        Outbox::new(bound_bytes(lane).min(self.max_lane_bytes))
    }

    fn accepted(&self) -> MutexGuard<'_, BTreeMap<(Address, Lane), (u64, Outbox)>> {
        self.accepted.lock().expect("a panic aborts the process")
    }
}

/// Withdraws an accepted connection when it ends, even if its task was cancelled.
struct Accepted<'a> {
    exchange: &'a Exchange,
    key: (Address, Lane),
    outbox: Outbox,
}

impl Drop for Accepted<'_> {
    fn drop(&mut self) {
        self.outbox.close();
        // A newer connection may have taken its place.
        if let Entry::Occupied(listed) = self.exchange.accepted().entry(self.key.clone())
            && listed.get().1.is_closed()
        {
            listed.remove();
        }
    }
}

/// This node's own connection to another, on one lane.
struct Call {
    outbox: Outbox,
    /// The process that the name led to, while the connection lasts.
    reached: Arc<AtomicU64>,
    used_at: Time,
}

pub(crate) struct Peers {
    exchange: Arc<Exchange>,
    express: Express,
    calls: BTreeMap<(Address, Lane), Call>,
    next_sweep: Time,
}

impl Peers {
    pub(crate) fn new(exchange: Arc<Exchange>, express: Express) -> Self {
        Self { exchange, express, calls: BTreeMap::new(), next_sweep: now() + SWEEP_PERIOD }
    }

    pub(crate) fn send(&mut self, to: Address, lane: Lane, frame: Frame) {
        let (key, now) = ((to, lane), now());
        let accepted = self.exchange.accepted().get(&key).cloned();
        let call = self.calls.entry(key).or_insert_with_key(|(to, _)| {
            let (outbox, reached) = (self.exchange.outbox(lane), Arc::new(AtomicU64::new(NOBODY)));
            let calling =
                keep_calling(self.exchange.clone(), to.clone(), lane, outbox.clone(), reached.clone());
            self.express.spawn(Purpose::Peer(lane), calling);
            Call { outbox, reached, used_at: now }
        });
        call.used_at = now;
        // It must not overtake what still waits for this node's own connection.
        let shared = accepted.filter(|(process, _)| {
            *process != NOBODY
                && *process == call.reached.load(Relaxed)
                && call.outbox.queued_bytes() <= PULSE_BYTES
        });
        let _ = shared.as_ref().map_or(&call.outbox, |(_, outbox)| outbox).send(frame);
        if now >= self.next_sweep {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Time) {
        // After a pause of this process, nothing has had the chance to be used.
        if now - std::mem::replace(&mut self.next_sweep, now + SWEEP_PERIOD) > UNUSED_NODE_AFTER / 2 {
            return;
        }
        let lately_used = self.calls.iter().filter(|(_, call)| now - call.used_at < UNUSED_NODE_AFTER);
        let in_use: BTreeSet<_> = lately_used.map(|((node, _), _)| node.clone()).collect();
        self.calls.retain(|(node, _), call| {
            let is_kept = in_use.contains(node) && now - call.used_at < IDLE_AFTER;
            if !is_kept {
                call.outbox.close();
            }
            is_kept
        });
    }

    fn outboxes(&self) -> Vec<Outbox> {
        let own = self.calls.values().map(|call| &call.outbox);
        own.chain(self.exchange.accepted().values().map(|(_, outbox)| outbox)).cloned().collect()
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.outboxes().iter().map(Outbox::queued_bytes).sum()
    }

    pub(crate) async fn flush(self) {
        for outbox in self.outboxes() {
            outbox.drained_to(0).await;
        }
    }
}

/// Logs why a node is out of reach, without repeating itself, and when it is back.
pub(crate) struct OutageLog {
    whom: String,
    since: Option<Time>,
    /// The kind of the last error that was logged.
    warned: Option<Discriminant<Error>>,
}

impl OutageLog {
    pub(crate) fn new(whom: String) -> Self {
        Self { whom, since: None, warned: None }
    }

    pub(crate) fn failed(&mut self, error: &Error) {
        let failing_for = now() - *self.since.get_or_insert_with(now);
        let is_telling =
            error.is_permanent() || matches!(error, Error::WrongNode(_) | Error::WrongCluster(_));
        let is_news = self.warned.is_none_or(|kind| is_telling && kind != discriminant(error));
        if is_news && (is_telling || failing_for >= WARN_AFTER) {
            tracing::warn!("cannot reach {}: {error}", self.whom);
            self.warned = Some(discriminant(error));
        }
    }

    pub(crate) fn ended(&mut self) {
        self.since = None;
        if self.warned.take().is_some() {
            tracing::info!("{} can be reached again", self.whom);
        }
    }
}

async fn keep_calling(
    exchange: Arc<Exchange>,
    to: Address,
    lane: Lane,
    outbox: Outbox,
    reached: Arc<AtomicU64>,
) {
    let (mut backoff, mut trouble) = (MIN_BACKOFF, OutageLog::new(to.to_string()));
    loop {
        outbox.filled().await;
        if outbox.is_closed() {
            return;
        }
        let mut tasks = JoinSet::new();
        let calling = async {
            let first = Stripe {
                call: embedps_net::random(),
                nth: 0,
                of: stripes::connections(lane, exchange.threads),
            };
            let Connection { mut reader, writer, pass, .. } = exchange.dial(&to, lane, first).await?;
            let theirs: Hello =
                timeout(HELLO_PATIENCE, reader.read()).await.map_err(|_| Error::TimedOut)??;
            let others = (1..first.of).map(|nth| exchange.dial(&to, lane, Stripe { nth, ..first }));
            let mut all = vec![(reader, writer)];
            all.extend(try_join_all(others).await?.into_iter().map(|it| (it.reader, it.writer)));
            reached.store(theirs.process, Relaxed);
            trouble.ended();
            backoff = MIN_BACKOFF;
            let carrying = exchange.carry(lane, stripes::join(all), &outbox, &mut tasks);
            exchange.credentials.unless_withdrawn(&pass, carrying).await
        };
        let Err(error) = calling.await else { return };
        reached.store(NOBODY, Relaxed);
        tasks.shutdown().await;
        outbox.clear();

        if lane == Lane::Control {
            trouble.failed(&error);
        }
        tokio::time::sleep(if error.is_permanent() { REFUSED_BACKOFF } else { backoff }).await;
        backoff = (backoff * 2).min(MAX_BACKOFF);
    }
}
