//! One request to one node, with a short timeout, over a connection that is kept for the next. An answer that has begun to
//! arrive may take any time, unless it stands still for that timeout.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_net::{Callee, Connection, Credentials, Error, PULSE_BYTES, Purpose};
use embedps_protocol::{
    Address, Answer, ClusterId, CutStep, Decline, Epoch, Identity, Op, Ranges, Refusal, Request, Response,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// For what a node answers from memory.
pub(crate) const QUICK: Duration = Duration::from_secs(2);
/// For what goes through a log.
pub(crate) const SLOW: Duration = Duration::from_secs(5);
/// With those in use, this stays under the usual limit of 1,024 descriptors.
const MAX_IDLE_CONNECTIONS: usize = 256;
/// For [`Links::ask_in_turn`]. Each takes a connection, of which a node allows a read token few.
const MAX_TURNS_PER_NODE: usize = 8;
/// Requests with small answers have more, of their own. They wait for a round of the node's, which costs it time for each
/// of its shards and serves all that wait.
const MAX_SMALL_TURNS_PER_NODE: usize = 48;
/// How often a request looks whether any bytes have come.
const LOOK_PERIOD: Duration = Duration::from_millis(100);
const BUSY_PAUSE: Duration = Duration::from_millis(10);

/// The node's answer, why it gave none, or why it was not heard.
pub type Reply = Result<Result<Answer, Decline>, Error>;

/// A request, with the epoch of the shard that it names.
#[derive(Clone)]
pub struct Question {
    /// What is asked.
    pub op: Op,
    /// The shard's, if it names one.
    pub epoch: Epoch,
    /// See [`Self::with_map_version`].
    map_version: u64,
}

impl Question {
    /// For a shard that owns what these say.
    pub fn new(ranges: &Ranges, op: Op) -> Self {
        Self { epoch: ranges.epoch_for(&op), op, map_version: 0 }
    }

    /// For a follower of the catalog to pass on. See [`Op::needs_fence`].
    pub(crate) fn fenced(op: Op, map_version: u64) -> Self {
        Self { epoch: if op.needs_fence() { Epoch(map_version) } else { Epoch::NONE }, ..op.into() }
    }

    /// For tables that the asker has from this map. A node with an older one is behind, whatever it says against them.
    pub(crate) fn with_map_version(self, map_version: u64) -> Self {
        Self { map_version, ..self }
    }
}

/// For a node or the catalog.
impl From<Op> for Question {
    fn from(op: Op) -> Self {
        Self { op, epoch: Epoch::NONE, map_version: 0 }
    }
}

pub(crate) struct Links {
    pub(crate) credentials: Credentials,
    idle: Mutex<Vec<(Address, Connection)>>,
    peers: Mutex<BTreeMap<Address, Arc<Peer>>>,
    /// The least time that a connection has taken to be made. It tells how far away the cluster is.
    connecting: Mutex<Option<Duration>>,
}

/// What a request has seen of its node.
#[derive(PartialEq, Eq)]
enum Sign {
    Connected,
    PartOfAnswer,
    Answer,
    /// With the version of the map that the response has shown.
    Response(u64),
}

/// What the requests to one node share.
struct Peer {
    turns: Semaphore,
    small_turns: Semaphore,
    /// Of all its connections.
    pulse: Pulse,
    /// When a request was made that it has left unanswered, unless it has been heard since.
    silent_since: Mutex<Option<Instant>>,
}

/// When a request last got on. That tells a slow link from a silent node.
pub(crate) struct Pulse(Mutex<Instant>);

impl Pulse {
    pub(crate) fn new() -> Self {
        Self::at(Instant::now())
    }

    pub(crate) fn at(last: Instant) -> Self {
        Self(Mutex::new(last))
    }

    pub(crate) fn last(&self) -> Instant {
        *lock(&self.0)
    }

    pub(crate) fn beat(&self, at: Instant) {
        let mut last = lock(&self.0);
        *last = at.max(*last);
    }

    /// Returns once it has not got on for this long.
    pub(crate) async fn stopped_for(&self, time: Duration) {
        while self.last().elapsed() < time {
            sleep_until(self.last() + time).await;
        }
    }
}

impl Links {
    pub(crate) fn new(credentials: Credentials) -> Self {
        Self { credentials, idle: Mutex::default(), peers: Mutex::default(), connecting: Mutex::default() }
    }

    /// Asks the node of exactly this name.
    pub(crate) async fn ask(
        &self,
        node: &Address,
        cluster: Option<ClusterId>,
        op: impl Into<Question>,
        limit: Duration,
    ) -> Reply {
        self.call(node, Callee::Member(cluster), op, limit).await
    }

    /// As [`Links::ask`], but a follower passes it on to its leader.
    pub(crate) async fn ask_through(
        &self,
        node: &Address,
        cluster: ClusterId,
        op: impl Into<Question>,
        limit: Duration,
    ) -> Reply {
        let asking = self.send(node, Callee::Member(Some(cluster)), op.into(), true, &|_| ());
        timeout(limit, asking).await.unwrap_or(Err(Error::TimedOut))
    }

    /// For a caller that may have any number of requests at once, with large answers. It times out only when `pulse` has
    /// stopped for `silence`: no byte of the answer has come, or none from the node while it waits for its turn.
    ///
    /// It also returns the version of the map that the response has shown.
    pub(crate) async fn ask_in_turn(
        &self,
        (node, cluster): (&Address, ClusterId),
        (question, relay): (Question, bool),
        pulse: &Pulse,
        silence: Duration,
    ) -> (Reply, u64) {
        let (peer, map_version) = (self.peer(node), AtomicU64::new(0));
        let hear = |sign| {
            if let Sign::Response(shown) = sign {
                return map_version.store(shown, Ordering::Relaxed);
            }
            let now = Instant::now();
            pulse.beat(now);
            peer.pulse.beat(now);
            *lock(&peer.silent_since) = None;
        };
        let asking = async {
            let is_large = matches!(&question.op, Op::Changes { queries, .. }
                if queries.iter().any(|it| it.max_bytes > 0 || !it.to_check.is_empty()));
            let turns = if is_large { &peer.turns } else { &peer.small_turns };
            let mut waiting = pin!(turns.acquire());
            let _turn = loop {
                let turn = timeout(LOOK_PERIOD, &mut waiting).await;
                pulse.beat(peer.pulse.last());
                if let Ok(turn) = turn {
                    break turn;
                }
            };
            self.send(node, Callee::Member(Some(cluster)), question, relay, &hear).await
        };
        let reply = tokio::select! {
            biased;
            reply = asking => reply,
            () = pulse.stopped_for(silence) => Err(Error::TimedOut),
        };
        if reply.is_err() && !relay {
            self.note_silence(node, pulse);
        }
        (reply, map_version.into_inner())
    }

    /// The node has kept this request waiting. That counts unless it has answered others meanwhile.
    pub(crate) fn note_silence(&self, node: &Address, pulse: &Pulse) {
        let (peer, since) = (self.peer(node), pulse.last());
        if peer.pulse.last() <= since {
            lock(&peer.silent_since).get_or_insert(since);
        }
    }

    /// For how long the node has left the requests of [`Links::ask_in_turn`] unanswered, if it has.
    pub(crate) fn silence_of(&self, node: &Address) -> Option<Duration> {
        lock(&self.peer(node).silent_since).map(|since| since.elapsed())
    }

    fn peer(&self, node: &Address) -> Arc<Peer> {
        let [turns, small_turns] = [MAX_TURNS_PER_NODE, MAX_SMALL_TURNS_PER_NODE].map(Semaphore::new);
        let new =
            || Arc::new(Peer { turns, small_turns, pulse: Pulse::new(), silent_since: Mutex::default() });
        lock(&self.peers).entry(node.clone()).or_insert_with(new).clone()
    }

    /// [`QUICK`], and what the way there and back adds to a request that needs a connection.
    pub(crate) fn quick(&self) -> Duration {
        QUICK + 2 * lock(&self.connecting).unwrap_or_default()
    }

    fn note_connected(&self, took: Duration) {
        let mut least = lock(&self.connecting);
        *least = Some(least.map_or(took, |least| least.min(took)));
    }

    /// Who is at each of these addresses, as far as that shows quickly.
    pub(crate) async fn meet(&self, seeds: &[Address]) -> Vec<(Address, Result<Identity, Error>)> {
        embedps_net::meet(seeds.to_vec(), Purpose::Client, &self.credentials, self.quick()).await
    }

    /// Read tokens share a node's time for maps and reports. One that says so is not down, and is asked again.
    pub(crate) async fn call(
        &self,
        node: &Address,
        callee: Callee,
        op: impl Into<Question>,
        limit: Duration,
    ) -> Reply {
        self.call_and_watch(node, callee, op, limit, || ()).await
    }

    /// `on_part` is called whenever an answer that is not yet whole has grown.
    pub(crate) async fn call_and_watch(
        &self,
        node: &Address,
        callee: Callee,
        op: impl Into<Question>,
        limit: Duration,
        on_part: impl Fn(),
    ) -> Reply {
        let pulse = Pulse::new();
        let hear = |sign| {
            if sign == Sign::PartOfAnswer {
                pulse.beat(Instant::now());
                on_part();
            }
        };
        let question = op.into();
        let is_shared = matches!(question.op, Op::Map { .. } | Op::WorkerMap { .. } | Op::Inspect);
        let mut reply = Err(Error::TimedOut);
        let asking = async {
            loop {
                reply = self.send(node, callee, question.clone(), false, &hear).await;
                if !(is_shared && matches!(reply, Ok(Err(Decline::Busy)))) {
                    break;
                }
                sleep(BUSY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            () = asking => {}
            () = pulse.stopped_for(limit) => {}
        }
        reply
    }

    /// A connection serves one request at a time, and is dropped with a request that gets no response.
    async fn send(
        &self,
        node: &Address,
        callee: Callee,
        Question { op, epoch, map_version }: Question,
        relay: bool,
        hear: &impl Fn(Sign),
    ) -> Reply {
        let cluster = if let Callee::Member(cluster) = callee { cluster } else { None };
        let takes_cut = matches!(op, Op::Cut { step: CutStep::Take { .. }, .. });
        let result_of = |response: Response| match response.result {
            result if response.map_version >= map_version => result,
            Ok(Answer::Refused(Refusal::TableDropped(_))) => Err(Decline::Behind),
            // It may not know that the tables are this token's.
            Ok(Answer::Refused(Refusal::Invalid(_))) if takes_cut && response.map_version > 0 => {
                Err(Decline::Behind)
            }
            result => result,
        };
        let request = Request { cluster, relay, id: embedps_net::random(), epoch, op };
        // A kept connection may lead to a process that has since been restarted.
        if let Some(connection) = self.take_idle(node)
            && callee.check(node, &connection.identity).is_ok()
            && let Ok(response) = self.exchange(node, connection, request.clone(), hear).await
        {
            return Ok(result_of(response));
        }
        let began = Instant::now();
        let connection = embedps_net::connect(node, callee, Purpose::Client, &self.credentials).await?;
        self.note_connected(began.elapsed());
        hear(Sign::Connected);
        Ok(result_of(self.exchange(node, connection, request, hear).await?))
    }

    async fn exchange(
        &self,
        node: &Address,
        mut link: Connection,
        mut request: Request,
        hear: &impl Fn(Sign),
    ) -> Result<Response, Error> {
        let id = request.id;
        if let Some(refusal) = link.pass.access.levels.refuse_for(node, &request.op) {
            return Ok(Response::bare(id, Ok(refusal)));
        }
        request.op.adapt_to(link.pass.access.levels);
        link.writer.write(request).await?;
        loop {
            let arrived_bytes = link.reader.arrived_bytes();
            let read = timeout(LOOK_PERIOD, link.reader.read::<Response>()).await;
            // A node that takes no requests still sends pulses.
            if link.reader.arrived_bytes() > arrived_bytes + PULSE_BYTES as u64 {
                hear(if read.is_ok() { Sign::Answer } else { Sign::PartOfAnswer });
            }
            let Ok(response) = read else { continue };
            let response = response?;
            if response.id == id {
                hear(Sign::Response(response.map_version));
                let mut idle = lock(&self.idle);
                if idle.len() == MAX_IDLE_CONNECTIONS {
                    idle.remove(0);
                }
                idle.push((node.clone(), link));
                return Ok(response);
            }
        }
    }

    fn take_idle(&self, node: &Address) -> Option<Connection> {
        let mut idle = lock(&self.idle);
        let at = idle.iter().rposition(|(address, _)| address == node)?;
        Some(idle.remove(at).1)
    }
}

/// Says why a reply is not the answer that was hoped for.
pub(crate) fn excuse(node: &Address, reply: Reply) -> String {
    match reply {
        Ok(Ok(Answer::Refused(refusal))) => format!("{node}: {refusal}"),
        Ok(Ok(_)) => format!("{node}: its answer does not fit the question"),
        Ok(Err(decline)) => format!("{node}: {decline}"),
        Err(error) => format!("{node}: {error}"),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
