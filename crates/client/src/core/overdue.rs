//! Tells a push that waits in a leader's line from one that is lost, at a cost that hardly grows with the wait.
//!
//! A connection that stands loses nothing, a leader that steps down declines what waits there, and its heir [says so](super::routes)
//! by itself. So a late push is as a rule only waiting, and nothing is sent for it until it has waited longer than a turn among all
//! the node's clients may take. What is left is rare: a relay has lost it, or a full queue has dropped its answer.
//!
//! The client then asks the node, behind the push, for the age of its oldest request. The first answer shows that the push has been
//! read. If a later one names a shorter time than has passed since, the push is not there. Otherwise the next question waits for as
//! long again. Time alone never sends a copy, so none can fill a slow link.

use std::time::Duration;

use embedps_protocol::{Address, ShardId, Time};

use super::budget::Retry;
use super::context::{Attempt, Context};
use super::nodes::is_at_or_after;

/// The pause between probes doubles with each failed attempt, at most this many times.
const MAX_DOUBLINGS: u32 = 2;
/// The longest queue time that a leader may claim, so that a push that was lost is sent again in the end.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(120);

/// Finds out whether the oldest part of one attempt is still queued, or was lost.
pub(super) struct Overdue {
    since: Time,
    /// The least time between two probes.
    pause: Duration,
    ask_at: Time,
    /// The number of the first probe that is unanswered, and when it was sent.
    asked: Option<(Attempt, Time)>,
    read_by: Option<Time>,
    queue_time: Duration,
    is_lost: bool,
}

impl Overdue {
    pub(super) fn new(cx: &Context, failures: u32) -> Self {
        let pause = cx.limits.resend * (1 << failures.min(MAX_DOUBLINGS)) / 2;
        let (ask_at, queue_time) = (cx.now + pause.max(cx.crowd.longest_turn(&cx.limits)), Duration::ZERO);
        Self { since: cx.now, pause, ask_at, asked: None, read_by: None, queue_time, is_lost: false }
    }

    /// Probes the node if that is due, and returns when to call again.
    pub(super) fn drive(&mut self, cx: &mut Context, node: &Address, shard: ShardId) -> Time {
        if cx.now >= self.ask_at {
            self.ask_at = cx.now + self.pause;
            if self.asked.is_none() || cx.may_retry(Retry::Probe) {
                self.asked.get_or_insert((cx.question(node, shard), cx.now));
                self.ask_at = self.ask_at.max(cx.now + cx.crowd.turn(&cx.limits));
            }
        }
        self.ask_at
    }

    /// The node has answered the probe with this number. Its oldest request for the shard has waited for `queue_time`.
    pub(super) fn hear(&mut self, cx: &Context, number: Attempt, queue_time: Duration) {
        let Some((_, asked_at)) = self.asked.take_if(|(first, _)| is_at_or_after(number, *first)) else {
            return;
        };
        self.queue_time = queue_time.min(MAX_QUEUE_TIME);
        // The margin is for clocks that run at different rates.
        self.is_lost =
            self.read_by.is_some_and(|read_by| self.queue_time + self.pause / 2 < asked_at - read_by);
        self.read_by.get_or_insert(cx.now);
        let in_line = if queue_time.is_zero() { Duration::ZERO } else { cx.crowd.turn(&cx.limits) };
        self.ask_at = cx.now + self.pause.max(self.queue_time).max(in_line);
    }

    pub(super) fn is_read(&self) -> bool {
        self.read_by.is_some()
    }

    pub(super) fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Whether the node has left a probe unanswered for `span`.
    pub(super) fn is_unread_for(&self, now: Time, span: Duration) -> bool {
        self.asked.is_some_and(|(_, at)| now - at >= span)
    }

    /// For how long pushes wait at the leader, as it reports. Before the first probe, this is for how long the leader has kept this
    /// part waiting while it answered other requests. Silence does not count, since a worker rides an outage out.
    pub(super) fn queue_time(&self, heard_at: Time) -> Duration {
        if self.read_by.is_none() { heard_at.max(self.since) - self.since } else { self.queue_time }
    }
}
