//! The way back to clients. One that does not read its responses costs bounded memory and holds up no other.
//!
//! First its requests are no longer read. But a few bytes can ask for many rows or a whole map, so the answers that
//! wait for all clients together have a bound too. At that bound, whoever is behind is told `Busy`. That and other
//! short answers need no room, and a connection for which a few hundred of them wait is not read either.
//!
//! The answer to a pull that the [line](crate::admission) has let in is sent in any case, since the line has counted it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use embedps_net::Outbox;
use embedps_protocol::codec::{Encoded, MAX_MESSAGE_BYTES, encode};
use embedps_protocol::spare::give_back;
use embedps_protocol::{
    Access, Answer, CROWD_CLIENTS, Decline, Level, Refusal, Request, Response, Role, Team, Time,
};
use embedps_replica::{ConnectionId, MeasuredPull};
use tokio::sync::OwnedSemaphorePermit;

use crate::allowance::Allowance;
use crate::limits::counted_clients;
use crate::pool::Pool;

/// While more than this waits for a client, none of its requests is read.
const MAX_UNREAD_BYTES: usize = 16 << 20;
/// An answer of this size is short. Acknowledgements and declines are, even with the longest name of a leader.
const SHORT_BYTES: usize = 320;
/// As [`MAX_UNREAD_BYTES`], for the chunks of short answers.
const MAX_UNREAD_SHORT_CHUNKS: usize = 512;
/// What a longer answer takes in an outbox beside its bytes.
const OVERHEAD_BYTES: usize = 256;
/// An answer with rows is a head and a payload.
const CHUNKS_OF_ROWS: usize = 2;
/// An answer that takes longer than this to gather is waiting for its shard, and must not keep other shards' pulls in line.
const PROMPT_PROMISE: Duration = Duration::from_millis(200);
/// After this long, the answer to an admitted pull is no longer expected.
const PROMISE_LIFETIME: Duration = Duration::from_secs(5);

/// The driver's list of the outlets.
pub(crate) struct Clients {
    outlets: BTreeMap<ConnectionId, Outlet>,
    /// The driver's time that read tokens may take, all together and on each connection.
    readers_time: Allowance,
    reader_times: BTreeMap<ConnectionId, Allowance>,
    /// The connections with new responses whose writers have not been woken yet.
    answered: Vec<ConnectionId>,
}

/// What all outlets share.
pub(crate) struct Answers {
    /// How many connections each role has.
    of_role: [AtomicU32; 3],
    /// Bounds the answers that have not been written yet.
    room: Pool,
    /// The part of `room` that read tokens cannot take.
    kept_bytes: usize,
}

/// The way back to one client, for any thread. Its clones share it.
#[derive(Clone)]
pub(crate) struct Outlet(Arc<OutletState>);

pub(crate) struct OutletState {
    pub(crate) outbox: Outbox,
    pub(crate) from: SocketAddr,
    pub(crate) role: Role,
    team: Team,
    access: Access,
    answers: Arc<Answers>,
    /// Its role's room for the answers to clients that keep up.
    reserve: Pool,
    /// How many chunks hold an [`AnswerPermit`], in the outbox or on their way there.
    paid_chunks: Arc<AtomicUsize>,
    /// The pulls that the [line](crate::admission) has let in and that have no response yet, oldest first.
    promised: Mutex<VecDeque<Promise>>,
}

struct Promise {
    id: u64,
    answer_bytes: usize,
    made: Time,
}

/// An answer's share of the bound. It is held until the answer is written, or dropped with its connection.
struct AnswerPermit {
    chunks: usize,
    paid_chunks: Arc<AtomicUsize>,
    _bytes: Option<OwnedSemaphorePermit>,
}

/// The room for rows that have yet to be gathered.
pub(crate) struct ReservedAnswer(Outlet, AnswerPermit);

impl Drop for AnswerPermit {
    fn drop(&mut self) {
        self.paid_chunks.fetch_sub(self.chunks, Relaxed);
    }
}

impl Answers {
    fn clients_from(&self, least: Role) -> u32 {
        counted_clients(self.of_role[least as usize..].iter().map(|it| it.load(Relaxed)).sum())
    }

    pub(crate) fn new(bound_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            of_role: Default::default(),
            room: Pool::new(bound_bytes),
            kept_bytes: bound_bytes / 2,
        })
    }
}

impl Deref for Outlet {
    type Target = OutletState;

    fn deref(&self) -> &OutletState {
        &self.0
    }
}

impl Outlet {
    pub(crate) fn new(from: SocketAddr, access: Access, reserve: Pool, answers: Arc<Answers>) -> Self {
        // There is room for acknowledgements even behind the largest answer.
        let outbox = Outbox::new(MAX_MESSAGE_BYTES + MAX_UNREAD_BYTES);
        Self(Arc::new(OutletState {
            outbox,
            from,
            role: access.role,
            team: access.team(),
            access,
            answers,
            reserve,
            paid_chunks: Arc::default(),
            promised: Mutex::default(),
        }))
    }

    /// Whether the node has a crowd, counting clients of all roles.
    pub(crate) fn is_in_crowd(&self) -> bool {
        self.answers.clients_from(Role::Read) >= CROWD_CLIENTS
    }

    pub(crate) fn takes_notices(&self) -> bool {
        self.access.levels.newest >= Level::THIRD
    }

    /// Counts the answers to these pulls as under way.
    pub(crate) fn promise(
        &self,
        now: Time,
        pulls: Vec<MeasuredPull>,
    ) -> impl Iterator<Item = Request> + use<> {
        let promises =
            pulls.iter().map(|(pull, bytes)| Promise { id: pull.id, answer_bytes: *bytes, made: now });
        self.promised().extend(promises);
        pulls.into_iter().map(|(pull, _)| pull)
    }

    /// The bytes of the answers that are still being gathered for this client. `None` if there are none.
    pub(crate) fn promised_bytes(&self, now: Time) -> Option<usize> {
        let mut promised = self.promised();
        promised.retain(|it| now < it.made + PROMISE_LIFETIME);
        give_back(&mut *promised);
        let prompt = promised.iter().filter(|it| now < it.made + PROMPT_PROMISE);
        (!promised.is_empty()).then(|| prompt.map(|it| it.answer_bytes).sum())
    }

    fn keep_promise(&self, id: u64) {
        let mut promised = self.promised();
        if let Some(at) = promised.iter().position(|it| it.id == id) {
            promised.remove(at);
            give_back(&mut *promised);
        }
    }

    fn promised(&self) -> MutexGuard<'_, VecDeque<Promise>> {
        self.promised.lock().expect("a panic aborts the process")
    }

    /// Sends a short response that does not come from the driver.
    pub(crate) fn say(&self, id: u64, result: Result<Answer, Decline>) {
        self.send(self.encode(Response::bare(id, result)), None);
        self.outbox.wake_writer();
    }

    pub(crate) fn may_ask(&self) -> bool {
        let (bytes, chunks) = self.outbox.backlog();
        bytes <= MAX_UNREAD_BYTES && chunks <= self.paid_chunks.load(Relaxed) + MAX_UNREAD_SHORT_CHUNKS
    }

    /// Reserves room for a pull's answer. A stalled shard may hold that for long, so it comes only from the half of the bound that
    /// read tokens may take too.
    pub(crate) fn pay_for_rows(&self, bytes: usize) -> Option<ReservedAnswer> {
        let bytes = bytes + SHORT_BYTES + OVERHEAD_BYTES;
        let room = self.has_spare(bytes).then(|| self.answers.room.try_take(bytes))??;
        Some(ReservedAnswer(self.clone(), self.pay(CHUNKS_OF_ROWS, Some(room))))
    }

    fn respond(&self, response: Response) {
        let Response { id, map_version, .. } = response;
        let instead =
            |result| self.send(self.encode(Response { map_version, ..Response::bare(id, result) }), None);
        let encoded = self.encode(response);
        let (bytes, chunks) = (encoded.byte_len(), encoded.chunks.len());
        if !encoded.is_sendable() {
            let why = format!("the answer would have {bytes} bytes, which are too many for one message");
            instead(Ok(Answer::Refused(Refusal::Invalid(why))));
        } else if bytes <= SHORT_BYTES {
            self.send(encoded, None);
        } else {
            match self.room_for(bytes + OVERHEAD_BYTES) {
                None if !self.promised().iter().any(|it| it.id == id) => instead(Err(Decline::Busy)),
                room => self.send(encoded, Some(self.pay(chunks, room))),
            }
        }
        self.keep_promise(id);
    }

    fn encode(&self, response: Response) -> Encoded {
        encode(Response { clients: self.answers.clients_from(self.role), ..response })
    }

    /// A response that does not fit is dropped, since the client asks again for what it does not get.
    fn send(&self, encoded: Encoded, room: Option<AnswerPermit>) {
        let _ = self.outbox.queue_encoded(encoded, room);
    }

    fn pay(&self, chunks: usize, bytes: Option<OwnedSemaphorePermit>) -> AnswerPermit {
        self.paid_chunks.fetch_add(chunks, Relaxed);
        AnswerPermit { chunks, paid_chunks: self.paid_chunks.clone(), _bytes: bytes }
    }

    fn has_spare(&self, bytes: usize) -> bool {
        self.answers.room.free_bytes() >= self.answers.kept_bytes + bytes
    }

    fn room_for(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let may_share = self.role > Role::Read || self.has_spare(bytes);
        // A client that keeps up may use its role's reserve, so neither other roles nor slow readers can shut it out.
        let keeps_up = || self.paid_chunks.load(Relaxed) == 0;
        (may_share.then(|| self.answers.room.try_take(bytes)).flatten())
            .or_else(|| keeps_up().then(|| self.reserve.try_take(bytes)).flatten())
    }
}

impl ReservedAnswer {
    pub(crate) fn send(self, response: Response) {
        let id = response.id;
        self.0.send(self.0.encode(response), Some(self.1));
        self.0.outbox.wake_writer();
        self.0.keep_promise(id);
    }
}

impl Clients {
    pub(crate) fn new() -> Self {
        Self {
            outlets: BTreeMap::new(),
            readers_time: Allowance::of_all_readers(),
            reader_times: BTreeMap::new(),
            answered: Vec::new(),
        }
    }

    pub(crate) fn open(&mut self, id: ConnectionId, outlet: Outlet) {
        outlet.answers.of_role[outlet.role as usize].fetch_add(1, Relaxed);
        if outlet.role == Role::Read {
            self.reader_times.insert(id, Allowance::of_one_reader());
        }
        self.outlets.insert(id, outlet);
    }

    pub(crate) fn close(&mut self, id: ConnectionId) {
        self.reader_times.remove(&id);
        if let Some(outlet) = self.outlets.remove(&id) {
            outlet.answers.of_role[outlet.role as usize].fetch_sub(1, Relaxed);
        }
    }

    /// How many connections may push.
    pub(crate) fn trainers(&self) -> u32 {
        counted_clients((self.outlets.len() - self.reader_times.len()) as u32)
    }

    pub(crate) fn caller(&self, id: ConnectionId) -> Option<(SocketAddr, Role)> {
        self.outlets.get(&id).map(|outlet| (outlet.from, outlet.role))
    }

    pub(crate) fn team(&self, id: ConnectionId) -> Team {
        self.outlets.get(&id).map_or(Team::UNCONFINED, |outlet| outlet.team)
    }

    pub(crate) fn access(&self, id: ConnectionId) -> Option<&Access> {
        self.outlets.get(&id).map(|outlet| &outlet.access)
    }

    /// Whether the connection has used up its time for maps and reports. See [`crate::allowance`].
    pub(crate) fn has_had_its_time(&self, id: ConnectionId, now: Time) -> bool {
        self.reader_times.get(&id).is_some_and(|own| own.is_spent(now) || self.readers_time.is_spent(now))
    }

    /// Charges the connection for the `time` that the driver has spent on a map or a report.
    pub(crate) fn charge_time(&mut self, id: ConnectionId, now: Time, time: Duration) {
        if let Some(own) = self.reader_times.get_mut(&id) {
            own.charge(now, time);
            self.readers_time.charge(now, time);
        }
    }

    /// Queues a response. It leaves with the client's other responses, at [`Self::wake_writers`].
    pub(crate) fn respond(&mut self, id: ConnectionId, response: Response) {
        if let Some(outlet) = self.outlets.get(&id) {
            outlet.respond(response);
            self.answered.push(id);
        }
    }

    pub(crate) fn wake_writers(&mut self) {
        self.answered.sort_unstable();
        self.answered.dedup();
        self.answered.drain(..).filter_map(|id| self.outlets.get(&id)).for_each(|it| it.outbox.wake_writer());
    }

    pub(crate) fn queued_bytes(&self) -> usize {
        self.outlets.values().map(|outlet| outlet.outbox.queued_bytes()).sum()
    }

    pub(crate) async fn flush(mut self) {
        self.wake_writers();
        for outlet in self.outlets.values() {
            outlet.outbox.drained_to(0).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows() -> Response {
        Response::bare(0, Ok(Answer::Rows(vec![0; 4000].into())))
    }

    fn open(answers: &Arc<Answers>, role: Role, reserve: &Pool) -> Outlet {
        let access = Access { role, prefix: None, levels: embedps_protocol::Levels::OURS };
        Outlet::new(([127, 0, 0, 1], 0).into(), access, reserve.clone(), answers.clone())
    }

    #[test]
    fn a_client_that_does_not_read_is_bounded_and_starves_nobody() {
        let (answers, reserve) = (Answers::new(10_000), Pool::new(5000));
        let [stalled, prompt] = [(); 2].map(|()| open(&answers, Role::Owner, &reserve));

        (0..20).for_each(|_| stalled.respond(rows()));
        assert!((8000..10_000).contains(&stalled.outbox.queued_bytes()));
        prompt.respond(rows());
        assert!(prompt.outbox.queued_bytes() > 4000);

        stalled.outbox.clear();
        prompt.respond(rows());
        assert!(prompt.outbox.queued_bytes() > 8000, "the room has come back");
    }

    #[test]
    fn many_readers_that_do_not_read_are_bounded_together_and_leave_room_for_trainers() {
        let (answers, reserve) = (Answers::new(20_000), Pool::new(10_000));
        let readers = [(); 50].map(|()| open(&answers, Role::Read, &reserve));
        readers.iter().for_each(|reader| reader.respond(rows()));
        let queued_bytes: usize = readers.iter().map(|reader| reader.outbox.queued_bytes()).sum();
        assert!((16_000..20_000).contains(&queued_bytes));

        let trainer = open(&answers, Role::Train, &Pool::new(5000));
        (0..2).for_each(|_| trainer.respond(rows()));
        assert!(trainer.outbox.queued_bytes() > 8000);
    }

    #[test]
    fn pulls_behind_a_stalled_shard_leave_room_for_the_answers_of_others() {
        let outlet = open(&Answers::new(20_000), Role::Train, &Pool::new(5000));
        let waiting: Vec<_> = std::iter::from_fn(|| outlet.pay_for_rows(4000)).collect();
        (0..2).for_each(|_| outlet.respond(rows()));
        assert!(waiting.len() == 2 && outlet.outbox.queued_bytes() > 8000);
    }

    #[test]
    fn a_client_is_read_while_rows_wait_for_it_but_not_once_short_answers_pile_up() {
        let outlet = open(&Answers::new(1 << 20), Role::Owner, &Pool::new(5000));
        (0..200).for_each(|_| outlet.respond(rows()));
        assert!(outlet.may_ask());
        (0..2000).for_each(|_| outlet.respond(Response { result: Ok(Answer::Done), ..rows() }));
        assert!(!outlet.may_ask());
    }
}
