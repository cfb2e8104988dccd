//! When a request that was declined may be sent again.
//!
//! A decline takes no time, so without a pause a client sends far more while a shard refuses than while it serves. A crowd
//! that does so fills the links, and the votes and freshness proofs that would end the refusal are lost. So the pause grows,
//! the further the more clients there are, and the next try is borrowed from the [retry budget](super::budget).

use std::time::Duration;

use embedps_protocol::Time;

use super::budget::Retry;
use super::context::Context;

/// The longest pause, in [`crate::Limits::outage`].
const MAX_BACKOFF_OUTAGES: u32 = 4;

/// For the requests to one leader.
#[derive(Default)]
pub(super) struct Backoff {
    paused_until: Time,
    /// Until then the next try waits for the budget. No longer, since a leader keeps rows alive only for a client that comes back.
    owes_until: Time,
}

impl Backoff {
    /// The request has waited `since` then, and had so many `failures` before. A single decline mostly names another leader, and pays for one try.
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

    /// However many clients there are.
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
