//! One shard's unanswered pushes, and the session that makes them apply in order and exactly once.
//!
//! A part gets its sequence number when it is first sent, and keeps it and its session for good. Whatever goes
//! wrong, the cure is a new *attempt*: every unanswered part is sent again from the oldest, under the same tags,
//! and the shard tells the repeats from the new. If the session ends, the parts that have a number are in doubt
//! and are never sent again, unless they were first sent after `embedps recover` had ended it.
//!
//! Parts travel on the leader's standing grant. One that exceeds it is offered first, and sent when it has been granted.
//! Small parts that wait behind it join its offer, so the longer the backlog, the fewer messages each costs. They do so
//! after a failure too: a repeated offer keeps its place in the leader's line, so a smaller one would wait out the turn of the larger.
//!
//! A standing grant is a share among the few that have just pushed, so it expires. Otherwise thousands would each keep one, and
//! send whole parts to a leader that has slowed down. Those would lie in its sockets, and cost it more the longer they did.
//!
//! Time alone starts no attempt: see [`super::overdue`].

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Address, Answer, Decline, Op, PushTag, Refusal, SessionId, ShardId, Time, WriterTag};

use super::CallId;
use super::backoff::Backoff;
use super::budget::Retry;
use super::context::{Attempt, Context, Task, Topic};
use super::lag::Calls;
use super::overdue::Overdue;
use super::recovered::Recovered;
use super::routes::PathToLeader;
use super::window_limit::WindowLimit;
use crate::Outcome;
use crate::plan::Payload;

/// What a part takes beside its batch, here and at the shard, so that tiny pushes are bounded too.
const PART_OVERHEAD_BYTES: usize = 256;
/// Parts join an offer while it stays within this.
const MAX_JOINT_OFFER_BYTES: usize = 64 << 10;
/// An offer is one turn at the leader. If that is too short of room to grant even one part unasked, turns of a whole
/// window would serve each worker in rare bursts.
const SHORT_TURN_PARTS: usize = 4;
/// A push outwaits its timeout for at most so many [turns](super::crowd::Crowd::turn), since a line may also stand still.
const MAX_AWAITED_TURNS: u32 = 4;

#[derive(Clone)]
pub(super) struct Part {
    pub serial: u64,
    pub call: CallId,
    pub batch: Payload,
    pub writer: Option<Arc<WriterTag>>,
    pub tables_version: u64,
    /// The node that should pass it on: see [`super::entry`].
    pub entry: Option<Address>,
    pub admitted: Time,
    /// How many parts its window had with it.
    pub depth: usize,
    pub sent: Option<FirstSend>,
}

/// A part's first sending.
#[derive(Clone, Copy)]
pub(super) struct FirstSend {
    sequence: u64,
    at: Time,
    /// Every copy carries the claims that the client took before this serial number.
    serial: u64,
}

/// Parts that have left their window.
pub(super) type Ended = Vec<(Part, Outcome)>;

#[derive(Clone, Copy)]
enum Session {
    None,
    Opening { key: u64 },
    Open { id: SessionId, next_sequence: u64 },
}

/// In this attempt, for so many parts from the next to be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Offer {
    None,
    Made(usize),
    Granted(usize),
}

/// Where an attempt went.
struct Flight {
    way: PathToLeader,
    is_detour: bool,
    /// It began with a copy, and has made no progress. If it breaks off too, the next one only tests the way.
    is_repeat: bool,
    connection: u32,
    overdue: Overdue,
}

pub(super) struct Window {
    shard: ShardId,
    session: Session,
    recovered: Recovered,
    /// In order of serial number. Those that were ever sent come first.
    parts: VecDeque<Part>,
    bytes: usize,
    limit: WindowLimit,
    /// Since when the oldest part has been the oldest.
    waiting_since: Time,
    /// What has been done about that wait.
    has_probed: bool,
    enquiries: u32,
    lacks_leader: bool,
    /// For how long the last part to be answered was the oldest.
    last_wait: Duration,
    /// For how long the last part to be sent had waited for its grant, if it needed one.
    grant_wait: Duration,
    /// The last part to be answered took too long to afford an entry node.
    is_slow: bool,
    /// When the leader first said that it was busy, unless it has been replaced or has granted or answered anything since.
    busy_since: Option<Time>,
    attempt: Attempt,
    /// None until something is sent in this attempt.
    flight: Option<Flight>,
    /// How many of the first parts have been sent in this attempt, and their size.
    in_flight: usize,
    in_flight_bytes: usize,
    /// How much the leader last allowed, once it has said so.
    credit_bytes: Option<usize>,
    offer: Offer,
    /// Attempts that have failed since the last progress. After one, a single part or an offer tests the way.
    failures: u32,
    backoff: Backoff,
}

impl Part {
    pub(super) fn is_numbered(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.batch.is_some())
    }

    /// Whether a split has left it nothing but its sequence number to use up. Its call does not wait for it.
    pub(super) fn is_filler(&self) -> bool {
        self.batch.len() == 0 && !self.is_numbered()
    }

    fn cost_bytes(&self) -> usize {
        self.bytes() + PART_OVERHEAD_BYTES
    }

    fn bytes(&self) -> usize {
        self.batch.len() + self.writer.as_ref().map_or(0, |writer| writer.bytes())
    }
}

/// How many of the first parts to offer, and their size. The shard adds the overhead of one by itself.
fn joint_offer(parts: &VecDeque<Part>, most: usize, claims_bytes: usize, room_bytes: usize) -> (usize, u32) {
    let (mut count, mut bytes) = (0, 0);
    for part_bytes in parts.iter().take(most).map(|part| part.bytes() + claims_bytes + PART_OVERHEAD_BYTES) {
        if count > 0 && bytes + part_bytes > room_bytes {
            break;
        }
        (count, bytes) = (count + 1, bytes + part_bytes);
    }
    (count, (bytes - PART_OVERHEAD_BYTES) as u32)
}

impl Flight {
    /// Whether its way is open, and still goes where `now` does.
    fn is_on_course(&self, cx: &mut Context, shard: ShardId, now: &PathToLeader) -> bool {
        let PathToLeader { leader, relay } = &self.way;
        // A way around a leader that is out of reach has only another like it to fall back on.
        let patience = if self.is_detour { cx.limits.resend } else { cx.limits.silence };
        leader.node == now.leader.node
            && (leader.term == now.leader.term || leader.term == 0)
            && self.is_detour == now.relay.is_some()
            && self.connection == cx.nodes.connection(self.way.first_stop())
            && !relay
                .as_ref()
                .is_some_and(|relay| cx.is_silent(relay, shard, patience) && cx.may_retry(Retry::Resend))
    }

    /// Whether its relay has long left the oldest part unread, while another has answered every probe. A node with a
    /// growing backlog is never silent, since it keeps answering old requests.
    fn has_quicker_detour(&self, cx: &Context, now: &PathToLeader) -> bool {
        self.overdue.is_unread_for(cx.now, cx.limits.resend / 2)
            && now.relay != self.way.relay
            && !cx.nodes.owes_answer(now.first_stop())
    }
}

impl Window {
    pub(super) fn new(shard: ShardId) -> Self {
        Self {
            shard,
            session: Session::None,
            parts: VecDeque::new(),
            bytes: 0,
            limit: WindowLimit::default(),
            waiting_since: Time::default(),
            has_probed: false,
            enquiries: 0,
            lacks_leader: false,
            last_wait: Duration::ZERO,
            grant_wait: Duration::ZERO,
            is_slow: false,
            busy_since: None,
            attempt: 0,
            flight: None,
            in_flight: 0,
            in_flight_bytes: 0,
            credit_bytes: None,
            offer: Offer::None,
            failures: 0,
            backoff: Backoff::default(),
            recovered: Recovered::default(),
        }
    }

    /// An empty window for a shard that owns a part of this one's range.
    ///
    /// A child gets the session only if it needs it. An idle one may long have ended, and a child could not say since when.
    pub(super) fn bequeath(&self, shard: ShardId) -> Self {
        let Self { session, recovered, limit, credit_bytes, .. } = *self;
        let new = Self { limit, attempt: self.attempt.wrapping_add(1), ..Self::new(shard) };
        match self.parts.front().and_then(|part| part.sent) {
            _ if shard == self.shard => Self { session, recovered, credit_bytes, ..new },
            Some(_) => Self { session, ..new },
            None => new,
        }
    }

    /// Its parts, which have no outcome yet.
    pub(super) fn drain(self, cx: &mut Context) -> VecDeque<Part> {
        cx.stats.window_bytes -= self.bytes as u64;
        self.parts
    }

    /// The size of the next part does not count, so a large one cannot starve.
    ///
    /// If that has gradients, `earlier` has the unanswered pushes of each of its tables that may have too many.
    pub(super) fn is_full(&self, cx: &Context, earlier: Option<&BTreeSet<&Calls>>) -> bool {
        let limits = &cx.limits;
        let holds = |call: &&CallId| self.parts.binary_search_by_key(*call, |part| part.call).is_ok();
        let is_ahead = match earlier {
            Some(_) if self.parts.len() < limits.max_unacknowledged => false,
            Some(earlier) => {
                earlier.iter().any(|it| it.iter().filter(holds).count() >= limits.max_unacknowledged)
            }
            // A bulk load gains nothing from queueing more than may be under way.
            None => self.bytes >= limits.in_flight_bytes,
        };
        !self.parts.is_empty()
            && (is_ahead
                || self.bytes >= limits.window_bytes
                || cx.stats.window_bytes >= limits.total_window_bytes as u64)
    }

    /// See [`super::window_limit`].
    pub(super) fn is_ahead_of_shard(&mut self, cx: &Context) -> bool {
        let mut awaits_credit = self.busy_since.is_some();
        if let Some(flight) = self.flight_in_reach(cx) {
            let heard_at = cx.nodes.heard_at(flight.way.first_stop());
            let queue_time = flight.overdue.queue_time(heard_at);
            // At that pace, a whole window would outlast the target.
            let is_slow = heard_at >= self.waiting_since + cx.limits.push_target / 16;
            awaits_credit |= is_slow && self.lacks_credit(cx);
            self.limit.note_queue(cx.now, queue_time, cx.limits.push_target);
        }
        self.limit.holds_back(self.parts.len(), awaits_credit)
    }

    fn lacks_credit(&self, cx: &Context) -> bool {
        self.bytes > self.credit_bytes.unwrap_or(cx.limits.first_credit_bytes)
    }

    /// The attempt, unless the node that has it is silent.
    fn flight_in_reach(&self, cx: &Context) -> Option<&Flight> {
        self.flight
            .as_ref()
            .filter(|it| !cx.nodes.is_silent(cx.now, it.way.first_stop(), cx.leader_patience()))
    }

    /// See [`super::Core::awaits_turn`].
    pub(super) fn awaits_turn(&self, cx: &Context) -> bool {
        let patience = cx.crowd.period(&cx.limits).max(cx.limits.outage);
        let runs = |flight: &Flight| !cx.nodes.is_silent(cx.now, flight.way.first_stop(), patience);
        (self.flight_in_reach(cx).is_some_and(runs) || self.busy_since.is_some())
            && cx.now - self.waiting_since < cx.crowd.turn(&cx.limits) * MAX_AWAITED_TURNS
    }

    /// See [`super::Core::doubt_leaders`].
    pub(super) fn doubt_leader(&self, cx: &mut Context, timeout: Duration) {
        if let Some(node) = self.flight.as_ref().map(|flight| flight.way.first_stop())
            && cx.now - cx.nodes.heard_at(node).max(self.waiting_since) >= timeout
            && !cx.nodes.is_doubted(node)
        {
            cx.probe(node, self.shard);
        }
    }

    /// The node for whose grant a part of an earlier call waits, if that grant or the last has taken beyond the target. A slow transfer does not count,
    /// since a pull can use the other direction meanwhile.
    pub(super) fn long_line(&self, cx: &Context, before: CallId) -> Option<&Address> {
        let wait = if let Offer::Made(_) = self.offer { cx.now - self.waiting_since } else { Duration::ZERO };
        let is_long = self.parts.get(self.in_flight).is_some_and(|it| it.call < before)
            && wait.max(self.grant_wait) >= cx.limits.push_target;
        Some(self.flight.as_ref().filter(|_| is_long && self.awaits_turn(cx))?.way.first_stop())
    }

    /// Whether it has parts that a node has declined, or for which no leader is known.
    pub(super) fn is_troubled(&self) -> bool {
        !self.parts.is_empty() && (self.failures > 0 || self.lacks_leader)
    }

    pub(super) fn is_stuck(&self, cx: &Context) -> bool {
        !self.parts.is_empty() && cx.now - self.waiting_since >= cx.limits.outage
    }

    pub(super) fn oldest(&self) -> Option<CallId> {
        self.parts.iter().find(|part| !part.is_filler()).map(|part| part.call)
    }

    pub(super) fn add(&mut self, cx: &mut Context, part: Part) {
        if self.parts.is_empty() {
            if cx.now - self.waiting_since > cx.limits.credit_lifetime {
                self.limit_credit(cx.crowd.idle_credit_bytes(&cx.limits));
            }
            self.waiting_since = cx.now;
        }
        self.bytes += part.cost_bytes();
        cx.stats.window_bytes += part.cost_bytes() as u64;
        self.parts.push_back(Part { depth: self.parts.len() + 1, ..part });
        cx.wake(Task::Window(self.shard));
    }

    pub(super) fn drive(&mut self, cx: &mut Context) -> Option<Time> {
        self.parts.front()?;
        let way = cx.way_to_leader(self.shard);
        self.lacks_leader = way.is_none();
        let Some(way) = way else {
            return Some(cx.search_leader(self.shard, self.waiting_since));
        };
        if let Some(flight) = &self.flight {
            // An entry node may answer probes while its way to the leader is choked, and it adds to a narrow link's load.
            let is_held_up = match flight.is_detour {
                true => {
                    self.in_flight_bytes <= cx.limits.max_relayed_bytes && flight.has_quicker_detour(cx, &way)
                }
                false => flight.way.relay.is_some() && cx.now - self.parts[0].admitted >= cx.relay_patience(),
            };
            if !flight.is_on_course(cx, self.shard, &way) || (is_held_up && cx.may_retry(Retry::Resend)) {
                self.failures += u32::from(flight.is_repeat);
                self.new_attempt();
            } else if flight.overdue.is_lost() {
                self.failures += 1;
                self.new_attempt();
            }
        }
        let next = self.backoff.wait(cx).unwrap_or_else(|| {
            self.send(cx, way);
            self.watch_flight(cx)
        });
        Some(self.watch_for_election(cx).map_or(next, |at| at.min(next)))
    }

    /// Has a follower speak up once an election could be over. Returns when to ask next, if at all.
    ///
    /// After a part that waited as long, another such wait suggests no election, and a question that stands is enough. Otherwise a
    /// crowd asks nodes of release 0.4.0 once more after a period, since those send no news.
    fn watch_for_election(&mut self, cx: &mut Context) -> Option<Time> {
        let (election, period) = (cx.limits.resend / 2, cx.crowd.period(&cx.limits));
        let is_usual = self.last_wait >= election;
        let ask_at = self.waiting_since
            + match self.enquiries {
                0 => election,
                1 if !is_usual && cx.has_met_older_node && cx.crowd.is_large(&cx.limits) => {
                    period.max(2 * election)
                }
                _ => return None,
            };
        if cx.now < ask_at {
            return Some(ask_at);
        }
        // A follower tells those first who have asked last.
        cx.ask_heirs(self.shard, if is_usual { Duration::MAX } else { election });
        self.enquiries += 1;
        self.watch_for_election(cx)
    }

    /// Finds out whether the node that has the oldest part still runs, and still has it. Returns when to look again.
    fn watch_flight(&mut self, cx: &mut Context) -> Time {
        let flight = self.flight.as_mut().expect("`send` has made one");
        let (node, is_relayed) = (flight.way.first_stop(), flight.way.relay.is_some());
        let next = flight.overdue.drive(cx, node, self.shard);
        let turn = if is_relayed { Duration::ZERO } else { cx.crowd.longest_turn(&cx.limits) };
        let late_at = self.waiting_since + cx.crowd.push_late(&cx.limits).max(turn);
        if cx.now < late_at {
            return next.min(late_at);
        }
        if !std::mem::replace(&mut self.has_probed, true) || is_relayed {
            cx.probe(node, self.shard);
        }
        match (flight.is_detour, is_relayed) {
            (true, _) => next.min(cx.search_leader(self.shard, self.waiting_since)),
            (false, true) => next.min(cx.now + cx.limits.max_backoff / 4),
            _ if cx.nodes.is_doubted(node) => next.min(cx.now + cx.leader_patience()),
            _ => next,
        }
    }

    /// The entry node for the next part. Whatever has gone wrong is retried directly.
    ///
    /// Parts must arrive in order. So an attempt that is never idle may leave the direct way for the longer one, behind
    /// small parts that are not late, but then keeps to it.
    fn relay(&self, cx: &Context) -> Option<Address> {
        if let Some(relay) = self.flight.as_ref().and_then(|flight| flight.way.relay.clone()) {
            return Some(relay);
        }
        let next = self.parts.get(self.in_flight).filter(|next| next.sent.is_none())?;
        let is_smooth = self.failures == 0
            && !self.is_slow
            && self.in_flight_bytes <= self.in_flight * cx.limits.max_relayed_bytes
            && cx.now < self.parts[0].admitted + cx.crowd.push_late(&cx.limits);
        next.entry.clone().filter(|node| is_smooth && !cx.nodes.is_doubted(node))
    }

    fn send(&mut self, cx: &mut Context, mut way: PathToLeader) {
        let (shard, is_detour, is_repeat) = (self.shard, way.relay.is_some(), self.parts[0].sent.is_some());
        if !is_detour && self.in_flight == 0 && self.parts[0].entry.is_none() {
            self.flight.take_if(|flight| flight.way.relay.is_some());
        }
        way.relay = self.relay(cx).filter(|_| !is_detour || self.flight.is_some()).or(way.relay);
        // A part that should not be relayed waits for those that are, and then goes directly.
        let is_by_choice = way.relay.is_some() && !is_detour;
        let too_large_bytes = match is_by_choice {
            true if cx.entries.outruns_relays(&cx.limits) => 0,
            true => 2 * cx.limits.max_relayed_bytes,
            false => usize::MAX,
        };
        if let Session::None = self.session {
            self.session = Session::Opening { key: cx.draw_key() };
        }
        match &mut self.session {
            Session::Opening { key } if self.flight.is_none() => {
                cx.send_to_leader(
                    &way,
                    Topic::Session(shard),
                    self.attempt,
                    Op::OpenSession { shard, key: *key },
                );
            }
            Session::Open { id, next_sequence } => {
                let answered_below = self.parts[0].sent.map_or(*next_sequence, |sent| sent.sequence);
                let credit_bytes = self.credit_bytes.unwrap_or(cx.limits.first_credit_bytes);
                // Behind a part that is overdue, others would only fill the log of a leader that has stalled. And
                // where one part has taken that long, a batch would outlast the followers' patience with their leader.
                let is_moving = self.failures == 0
                    && cx.now - self.waiting_since < cx.limits.resend
                    && self.last_wait < 2 * cx.limits.outage;
                let limit_bytes = if is_moving { cx.limits.in_flight_bytes } else { 0 };
                while let Some(part) = self.parts.get_mut(self.in_flight)
                    && (self.in_flight == 0
                        || self.in_flight_bytes < limit_bytes
                        || matches!(self.offer, Offer::Granted(_)))
                    && (part.entry.is_some() || part.batch.len() < too_large_bytes)
                {
                    let claims = cx.route(shard).claims.list();
                    let fits = self.in_flight_bytes + part.cost_bytes() <= credit_bytes;
                    match self.offer {
                        Offer::Granted(parts) if parts > 1 => self.offer = Offer::Granted(parts - 1),
                        Offer::Granted(_) => self.offer = Offer::None,
                        _ if fits => (self.offer, self.grant_wait) = (Offer::None, Duration::ZERO),
                        Offer::None if self.in_flight == 0 => {
                            let serial = part.serial;
                            let is_short = credit_bytes < part.cost_bytes();
                            // It names the last part, so that the leader keeps the rows of the whole backlog alive.
                            let unsent = self.parts.iter().rev().take_while(|it| it.sent.is_none()).count();
                            let sequence = *next_sequence + unsent as u64 - 1;
                            let tag = PushTag { session: *id, sequence, answered_below };
                            let room_bytes = MAX_JOINT_OFFER_BYTES.min(cx.limits.in_flight_bytes);
                            let most = if is_short { SHORT_TURN_PARTS } else { usize::MAX };
                            let (parts, bytes) =
                                joint_offer(&self.parts, most, size_of_val(&*claims), room_bytes);
                            self.offer = Offer::Made(parts);
                            cx.send_to_leader(
                                &way,
                                Topic::Push(serial),
                                self.attempt,
                                Op::Offer { shard, tag, bytes },
                            );
                            break;
                        }
                        _ => break,
                    }
                    cx.stats.push_resends += u64::from(part.sent.is_some());
                    let first = FirstSend { sequence: *next_sequence, at: cx.now, serial: cx.serial() };
                    let sequence = part.sent.get_or_insert(first).sequence;
                    *next_sequence = (*next_sequence).max(sequence + 1);
                    let tag = PushTag { session: *id, sequence, answered_below };
                    let op = |batch| Op::Push {
                        shard,
                        tag,
                        writer: part.writer.as_deref().cloned().map(Box::new),
                        claims,
                        tables_version: part.tables_version,
                        batch,
                    };
                    cx.send_push(&way, Topic::Push(part.serial), self.attempt, &part.batch, op);
                    self.in_flight += 1;
                    self.in_flight_bytes += part.cost_bytes();
                }
            }
            _ => {}
        }
        let connection = cx.nodes.connection(way.first_stop());
        match &mut self.flight {
            Some(flight) => (flight.way.relay, flight.connection) = (way.relay, connection),
            none => {
                let overdue = Overdue::new(cx, self.failures);
                *none = Some(Flight { way, is_detour, is_repeat, connection, overdue });
            }
        }
    }

    /// An answer is final whichever attempt's copy it is for.
    pub(super) fn handle_push(
        &mut self,
        cx: &mut Context,
        serial: u64,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) -> Ended {
        let found = self.parts.binary_search_by_key(&serial, |part| part.serial);
        let Ok(at) = found else { return Ended::new() };
        cx.wake(Task::Window(self.shard));
        match result {
            Ok(Answer::Granted { credit_bytes }) => {
                if let (0, Offer::Made(parts)) = (at, self.offer) {
                    (self.offer, self.credit_bytes, self.busy_since) =
                        (Offer::Granted(parts), Some(credit_bytes as usize), None);
                    self.grant_wait = cx.now - self.waiting_since;
                    self.wait_anew(cx);
                }
                Ended::new()
            }
            Ok(Answer::OfferAgain) => {
                if let (0, Offer::Made(_)) = (at, self.offer) {
                    self.offer = Offer::None;
                    self.wait_anew(cx);
                }
                Ended::new()
            }
            Ok(_) if self.parts[at].sent.is_none() => Ended::new(),
            Ok(Answer::Saved { claim, credit_bytes }) => {
                self.credit_bytes = Some(credit_bytes as usize);
                let (part, serial) = (self.take(cx, at), cx.serial());
                cx.note_round_trip(cx.now - part.admitted);
                let first_sent = part.sent.map_or(0, |sent| sent.serial);
                cx.route(self.shard).claims.acknowledged(claim, first_sent, serial);
                vec![(part, Outcome::Saved { index: claim.claim.position.index })]
            }
            Ok(Answer::Refused(refusal)) => vec![(self.take(cx, at), Outcome::Refused(refusal))],
            Ok(Answer::SessionEnded { session, recovered }) => match self.session {
                Session::Open { id, .. } if id == session => {
                    let ended = recovered.map_or(Duration::ZERO, |age| self.recovered.hear(cx.now, age));
                    self.end_session(cx, ended)
                }
                // The part has since been sent under another.
                _ => Ended::new(),
            },
            Err(Decline::Busy) if attempt == self.attempt => self.declined_as_busy(cx),
            Err(Decline::TooFewReplicas(age)) => {
                self.recovered.hear(cx.now, age);
                self.declined(cx, attempt)
            }
            _ => self.declined(cx, attempt),
        }
    }

    pub(super) fn handle_probe(
        &mut self,
        cx: &mut Context,
        (node, number): (&Address, Attempt),
        result: &Result<Answer, Decline>,
    ) {
        if let Some(flight) = self.flight.as_mut().filter(|flight| flight.way.first_stop() == node) {
            let wait = if let Ok(Answer::Backlog { wait }) = result { *wait } else { Duration::ZERO };
            flight.overdue.hear(cx, number, wait);
            self.limit.note_queue(cx.now, wait, cx.limits.push_target);
            // The followers may know what holds the push up, and a call that times out should say so.
            if self.enquiries > 0 && !cx.crowd.is_large(&cx.limits) {
                cx.ask_heirs(self.shard, 2 * cx.limits.outage);
            }
            cx.wake(Task::Window(self.shard));
        }
    }

    /// The parts that were sent are in doubt, but for those first sent less than `ended` ago.
    fn end_session(&mut self, cx: &mut Context, ended: Duration) -> Ended {
        self.session = Session::None;
        self.new_attempt();
        for part in &mut self.parts {
            part.sent.take_if(|sent| cx.now - sent.at < ended);
        }
        let sent = self.parts.iter().take_while(|part| part.sent.is_some()).count();
        (0..sent).map(|_| (self.take(cx, 0), Outcome::InDoubt)).collect()
    }

    /// Gives up the parts that a shard which has halted has turned away. Only `recover` helps it, and ends the session.
    pub(super) fn end_if_halted(&mut self, cx: &mut Context) -> Ended {
        let as_of = self.parts.front().and_then(|_| cx.halted_as_of(self.shard));
        let is_refused = |part: &Part| as_of > Some(part.admitted);
        if !self.parts.front().is_some_and(is_refused) {
            return Ended::new();
        }
        let mut ended = self.end_session(cx, Duration::ZERO);
        while self.parts.front().is_some_and(is_refused) {
            ended.push((self.take(cx, 0), Outcome::Refused(Refusal::Halted)));
        }
        ended
    }

    pub(super) fn handle_session(
        &mut self,
        cx: &mut Context,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) -> Ended {
        let Session::Opening { key } = self.session else { return Ended::new() };
        cx.wake(Task::Window(self.shard));
        match result {
            // Each opening has its own key, so a late answer cannot bring back a session that was used before.
            Ok(Answer::Session(id)) if id.key == key => {
                self.session = Session::Open { id, next_sequence: 0 };
                self.progress(cx);
                self.new_attempt();
                Ended::new()
            }
            Ok(Answer::Refused(refusal)) if attempt == self.attempt => {
                self.new_attempt();
                (0..self.parts.len()).map(|_| (self.take(cx, 0), Outcome::Refused(refusal.clone()))).collect()
            }
            _ => self.declined(cx, attempt),
        }
    }

    /// Gives up every part.
    pub(super) fn abandon(&mut self, cx: &mut Context) -> Ended {
        let unsent =
            Outcome::Refused(Refusal::Invalid("the client was closed before it could be sent".into()));
        let end = |part: Part| match part.sent {
            Some(_) => (part, Outcome::InDoubt),
            None => (part, unsent.clone()),
        };
        (0..self.parts.len()).map(|_| end(self.take(cx, 0))).collect()
    }

    /// Says whether there was a session to close, and a leader to ask.
    pub(super) fn close_session(self, cx: &mut Context) -> bool {
        let (shard, Session::Open { id: session, .. }) = (self.shard, self.session) else { return false };
        let Some(way) = cx.way_to_leader(shard) else { return false };
        cx.send_to_leader(&way, Topic::Close(shard), 0, Op::CloseSession { shard, session });
        true
    }

    /// Only the first decline of an attempt counts: the rest are its echoes. After a second, a large part is only offered.
    fn declined(&mut self, cx: &mut Context, attempt: Attempt) -> Ended {
        if attempt == self.attempt {
            self.backoff.declined(cx, self.failures, self.waiting_since);
            if self.failures > 0 {
                self.limit_credit(cx.limits.first_credit_bytes);
            }
            self.failures += 1;
            self.new_attempt();
        }
        Ended::new()
    }

    /// The leader could not keep its grant, so the next attempt begins with an offer. If it has no room even for that,
    /// thousands are trying, and each pauses for about as long as that has lasted.
    fn declined_as_busy(&mut self, cx: &mut Context) -> Ended {
        let ended = self.declined(cx, self.attempt);
        let since = self.parts[0].admitted.max(*self.busy_since.get_or_insert(cx.now));
        let pause = (cx.now - since).min(cx.longest_pause()).max(cx.crowd.period(&cx.limits));
        self.credit_bytes = Some(0);
        self.backoff.prolong_to(cx.jittered(pause));
        ended
    }

    /// It may have room. But all its clients turn to it at once, and it has granted them nothing yet.
    pub(super) fn meet_new_leader(&mut self, cx: &Context) {
        (self.busy_since, self.credit_bytes) = (None, None);
        self.backoff.end_by(cx.now + cx.limits.max_backoff);
    }

    fn limit_credit(&mut self, most_bytes: usize) {
        self.credit_bytes = self.credit_bytes.map(|bytes| bytes.min(most_bytes));
    }

    fn new_attempt(&mut self) {
        self.attempt = self.attempt.wrapping_add(1);
        (self.flight, self.offer, self.in_flight, self.in_flight_bytes) = (None, Offer::None, 0, 0);
    }

    fn progress(&mut self, cx: &mut Context) {
        if self.failures > 1 {
            cx.note_recovery();
        }
        (self.last_wait, self.enquiries, self.has_probed) = (cx.now - self.waiting_since, 0, false);
        (self.waiting_since, self.failures, self.busy_since) = (cx.now, 0, None);
        self.flight.iter_mut().for_each(|flight| flight.is_repeat = false);
        self.wait_anew(cx);
    }

    fn wait_anew(&mut self, cx: &Context) {
        self.flight.iter_mut().for_each(|flight| flight.overdue = Overdue::new(cx, self.failures));
    }

    fn take(&mut self, cx: &mut Context, at: usize) -> Part {
        let part = self.parts.remove(at).expect("the caller has found it");
        self.limit.note_answer(cx.now, cx.now - part.admitted, part.depth, cx.limits.push_target);
        self.is_slow = cx.now - part.admitted >= cx.relay_patience();
        self.bytes -= part.cost_bytes();
        cx.stats.window_bytes -= part.cost_bytes() as u64;
        if at < self.in_flight {
            self.in_flight -= 1;
            self.in_flight_bytes -= part.cost_bytes();
        }
        // Answers to later parts are no progress: the oldest one's may be lost, and must then time out.
        if at == 0 {
            self.offer = Offer::None;
            self.progress(cx);
        }
        if self.parts.is_empty() {
            self.new_attempt();
        }
        part
    }
}
