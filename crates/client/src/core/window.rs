//! One shard's unanswered pushes, and the session that makes them apply in order and exactly once.
//!
//! A part gets its sequence number when it is first sent, and keeps it and its session for good. Whatever goes
//! wrong, the cure is a new *attempt*: every unanswered part is sent again from the oldest, under the same tags,
//! and the shard tells the repeats from the new. If the session ends, the parts that have a number are in doubt
//! and are never sent again, unless they were first sent after `embedps recover` had ended it.
//!
//! Time alone starts no attempt: see [`super::overdue`].

mod answers;
mod backpressure;
mod flight;
mod part;
mod progress;
mod send;

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::{Op, Refusal, SessionId, ShardId, Time};

use self::flight::Flight;
pub(super) use self::part::{Ended, Part};
use self::progress::{Answered, Progress};
use super::CallId;
use super::backoff::Backoff;
use super::context::{Attempt, Context, Task, Topic};
use super::overdue::Overdue;
use super::recovered::Recovered;
use super::window_limit::WindowLimit;
use crate::Outcome;

#[derive(Clone, Copy)]
enum Session {
    None,
    Opening { key: u64 },
    Open { id: SessionId, next_sequence: u64 },
}

/// The state of this attempt's offer, and how many parts it covers, counted from the next to be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Offer {
    None,
    Made(usize),
    Granted(usize),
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
    progress: Progress,
    /// Of the last part to be answered.
    answered: Answered,
    /// Whether the node has been probed during that wait, and how often followers were asked who leads.
    has_probed: bool,
    enquiries: u32,
    /// When it last heard of a new leader. The followers that it had asked have then had their say.
    met_leader_at: Time,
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
    /// The leader's latest standing grant, once it has given one.
    credit_bytes: Option<usize>,
    offer: Offer,
    /// Attempts that have failed since the last progress. After one, a single part or an offer tests the way.
    failures: u32,
    backoff: Backoff,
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
            progress: Progress::default(),
            answered: Answered::default(),
            has_probed: false,
            enquiries: 0,
            met_leader_at: Time::default(),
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

    /// Ends the window, and returns its parts without an outcome.
    pub(super) fn drain(self, cx: &mut Context) -> VecDeque<Part> {
        cx.stats.window_bytes -= self.bytes as u64;
        self.parts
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

    /// Returns whether there was a session to close, and a leader to ask.
    pub(super) fn close_session(self, cx: &mut Context) -> bool {
        let (shard, Session::Open { id: session, .. }) = (self.shard, self.session) else { return false };
        let Some(way) = cx.way_to_leader(shard) else { return false };
        cx.send_to_leader(&way, Topic::Close(shard), 0, Op::CloseSession { shard, session });
        true
    }

    /// Ends a long backoff, since a new leader may have room. The old credit is void, because all clients turn to it at once.
    pub(super) fn meet_new_leader(&mut self, cx: &Context) {
        (self.busy_since, self.credit_bytes) = (None, None);
        (self.enquiries, self.met_leader_at) = (0, cx.now);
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
        self.progress = Progress::default();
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
