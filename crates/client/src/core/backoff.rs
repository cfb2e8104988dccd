//! When a request that was declined may be sent again.
//!
//! A decline takes no time, so without a pause a client sends far more while a shard refuses than while it serves. A crowd
//! that does so fills the links, and the votes and freshness proofs that would end the refusal are lost. So the pause grows,
//! the further the more clients there are, and the next try is borrowed from the [retry budget](super::budget).

use std::time::Duration;

use embedps_protocol::Time;

use super::budget::Retry;
use super::context::Context;

/// The longest pause, as a multiple of [`crate::Limits::outage`].
const MAX_BACKOFF_OUTAGES: u32 = 4;

/// The pause after a decline, for the requests to one leader.
#[derive(Default)]
pub(super) struct Backoff {
    paused_until: Time,
    /// Until this time the next try waits for the retry budget. It waits no longer, since a leader keeps rows from expiring only
    /// for a client that comes back.
    owes_until: Time,
}

impl Backoff {
    /// Starts a pause for a request that has waited from `since`, and had `failures` before. A first decline mostly names another
    /// leader, so the try after it is free.
    pub(super) fn declined(&mut self, cx: &mut Context, failures: u32, since: Time) {
        self.paused_until = cx.backoff(failures, since);
        self.owes_until = if failures == 0 { cx.now } else { cx.now + cx.longest_pause() };
    }

    pub(super) fn prolong_to(&mut self, time: Time) {
        self.paused_until = self.paused_until.max(time);
    }

    pub(super) fn end_by(&mut self, time: Time) {
        (self.paused_until, self.owes_until) = (self.paused_until.min(time), self.owes_until.min(time));
    }

    /// When to ask again, unless the request may go now.
    pub(super) fn wait(&mut self, cx: &mut Context) -> Option<Time> {
        if cx.now < self.paused_until {
            return Some(self.paused_until);
        }
        if cx.now < self.owes_until && !cx.may_retry(Retry::Declined) {
            return Some(self.owes_until.min(cx.now + cx.limits.max_backoff));
        }
        self.owes_until = cx.now;
        None
    }
}

impl Context {
    /// When to try again after so many failures in a row. In a crowd, a request pauses for as long as it has waited `since`.
    pub(super) fn backoff(&mut self, failures: u32, since: Time) -> Time {
        let alone =
            self.limits.min_backoff.saturating_mul(1 << failures.min(16)).min(self.limits.max_backoff);
        let longest = self.crowd.turn(&self.limits).min(self.longest_pause());
        self.jittered(alone.max(longest.min(self.now - since)))
    }

    /// The longest pause after a decline, however many clients there are.
    pub(super) fn longest_pause(&self) -> Duration {
        self.limits.outage * MAX_BACKOFF_OUTAGES
    }

    /// A request that had been declined has been served.
    pub(super) fn note_recovery(&mut self) {
        if self.budget.repay_retries() {
            self.wake_all();
        }
    }
}
