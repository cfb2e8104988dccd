//! One request to a group's leader, sent again until its caller has an answer.

use embedps_protocol::{Op, ShardId, Time};

use super::backoff::Backoff;
use super::budget::Retry;
use super::context::{Attempt, Context, Topic};
use super::routes::Way;

pub(super) struct Asking {
    pub shard: ShardId,
    pub started: Time,
    pub attempt: Attempt,
    /// The node, its connection, and when the request counts as lost.
    sent: Option<(Way, u32, Time)>,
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
        self.sent.take_if(|(old, connection, lost_at)| {
            old.leader.node != way.leader.node
                || old.relay.is_some() != way.relay.is_some()
                || *connection != cx.nodes.connection(old.first_stop())
                || (*lost_at <= cx.now && cx.may_retry(Retry::Resend))
        });
        if self.sent.is_none() {
            let op = op(cx);
            self.attempt = self.attempt.wrapping_add(1);
            cx.send_to_leader(&way, topic, self.attempt, op);
            // When a job starts, thousands of these are late at once.
            let patience = cx.limits.resend.max(cx.crowd.period(&cx.limits));
            self.sent = Some((way, connection, cx.now + patience));
        }
        let late_at = self.started + cx.crowd.push_late(&cx.limits);
        if cx.now < late_at { late_at } else { cx.search_leader(self.shard, self.started) }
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
