//! Whether a window takes another part, and what a caller who must wait is waiting for.

use std::collections::BTreeSet;
use std::time::Duration;

use super::flight::Flight;
use super::{Offer, Window};
use crate::core::CallId;
use crate::core::context::Context;
use crate::core::lag::Calls;

impl Window {
    /// Whether the window is at one of its fixed bounds. The size of the next part does not count, so a large one cannot starve.
    ///
    /// If the next part has gradients, `earlier` has the unanswered pushes of each of its tables that may be at the bound.
    pub(in crate::core) fn is_full(&self, cx: &Context, earlier: Option<&BTreeSet<&Calls>>) -> bool {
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

    /// Whether the worker outruns an overloaded shard, and should wait. See [`crate::core::window_limit`].
    pub(in crate::core) fn is_ahead_of_shard(&mut self, cx: &Context) -> bool {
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

    /// Whether a part of an earlier call waits for a grant at a node that runs, and that wait or the last one has exceeded the target.
    /// A slow transfer does not count, since a pull can use the other direction meanwhile.
    pub(in crate::core) fn has_long_line(&self, cx: &Context, before: CallId) -> bool {
        let wait = if let Offer::Made(_) = self.offer { cx.now - self.waiting_since } else { Duration::ZERO };
        self.parts.get(self.in_flight).is_some_and(|it| it.call < before)
            && wait.max(self.grant_wait) >= cx.limits.push_target
            && self.flight_in_reach(cx).is_some()
    }

    /// Whether the window has parts that a node has declined, or for which no leader is known.
    pub(in crate::core) fn is_troubled(&self) -> bool {
        !self.parts.is_empty() && (self.failures > 0 || self.lacks_leader)
    }

    pub(in crate::core) fn is_stuck(&self, cx: &Context) -> bool {
        !self.parts.is_empty() && cx.now - self.waiting_since >= cx.limits.outage
    }
}
