//! One request to a group's leader, sent again until its caller has an answer.
//!
//! When a job starts, thousands of these wait at one leader. So a crowd only asks a follower to speak up if the leader changes,
//! and searches or sends a copy no sooner than a leader could have answered them all.

use std::time::Duration;

use embedps_protocol::{Op, ShardId, Time};

use super::backoff::Backoff;
use super::budget::Retry;
use super::context::{Attempt, Context, Topic};
use super::routes::PathToLeader;

pub(super) struct Asking {
    pub shard: ShardId,
    pub started: Time,
    pub attempt: Attempt,
    /// The node, its connection, and when the request was sent.
    sent: Option<(PathToLeader, u32, Time)>,
    failures: u32,
    backoff: Backoff,
}

impl Asking {
    pub(super) fn new(shard: ShardId, now: Time) -> Self {
        Self { shard, started: now, attempt: 0, sent: None, failures: 0, backoff: Backoff::default() }
    }

    /// Sends the request if that is due, and says when to come again.
    pub(super) fn drive(&mut self, cx: &mut Context, topic: Topic, op: impl FnOnce(&Context) -> Op) -> Time {
        let Some(way) = cx.way_to_leader(self.shard) else {
            return cx.search_leader(self.shard, self.started);
        };
        if let Some(until) = self.backoff.wait(cx) {
            return until;
        }
        let connection = cx.nodes.connection(way.first_stop());
        let patience = cx.crowd.call_late(&cx.limits);
        self.sent.take_if(|(old, connection, sent_at)| {
            old.leader.node != way.leader.node
                || old.relay.is_some() != way.relay.is_some()
                || *connection != cx.nodes.connection(old.first_stop())
                || (cx.now - *sent_at >= patience.max(cx.limits.resend) && cx.may_retry(Retry::Resend))
        });
        if self.sent.is_none() {
            let op = op(cx);
            self.attempt = self.attempt.checked_add(1).unwrap_or(1);
            cx.send_to_leader(&way, topic, self.attempt, op);
            self.sent = Some((way, connection, cx.now));
        }
        let (enquire_at, late_at) = (self.started + cx.crowd.period(&cx.limits), self.started + patience);
        if cx.now >= late_at {
            return cx.search_leader(self.shard, self.started);
        }
        if !cx.crowd.is_large(&cx.limits) {
            return late_at;
        }
        if cx.now < enquire_at {
            return enquire_at.min(late_at);
        }
        cx.ask_heirs(self.shard, Duration::MAX);
        late_at
    }

    pub(super) fn declined(&mut self, cx: &mut Context, attempt: Attempt) {
        if attempt == self.attempt && self.sent.take().is_some() {
            self.backoff.declined(cx, self.failures, self.started);
            self.failures += 1;
        }
    }

    /// The caller has its answer, and another request for the same leader.
    pub(super) fn answered(&mut self) {
        self.sent = None;
    }
}
