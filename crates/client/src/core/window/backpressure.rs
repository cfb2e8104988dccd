//! Whether a window takes another part, and what a caller who must wait is waiting for.

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_protocol::Address;

use super::flight::Flight;
use super::{Offer, Window};
use crate::core::CallId;
use crate::core::context::Context;
use crate::core::lag::Calls;

/// A push outwaits its timeout for at most so many [turns](crate::core::crowd::Crowd::turn), since a line may also stand still.
const MAX_AWAITED_TURNS: u32 = 4;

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

    /// See [`crate::core::Core::awaits_turn`].
    pub(in crate::core) fn awaits_turn(&self, cx: &Context) -> bool {
        let patience = cx.crowd.period(&cx.limits).max(cx.limits.outage);
        let runs = |flight: &Flight| !cx.nodes.is_silent(cx.now, flight.way.first_stop(), patience);
        (self.flight_in_reach(cx).is_some_and(runs) || self.busy_since.is_some())
            && cx.now - self.waiting_since < cx.crowd.turn(&cx.limits) * MAX_AWAITED_TURNS
    }

    /// See [`crate::core::Core::doubt_leaders`].
    pub(in crate::core) fn doubt_leader(&self, cx: &mut Context, timeout: Duration) {
        if let Some(node) = self.flight.as_ref().map(|flight| flight.way.first_stop())
            && cx.now - cx.nodes.heard_at(node).max(self.waiting_since) >= timeout
            && !cx.nodes.is_doubted(node)
        {
            cx.probe(node, self.shard);
        }
    }

    /// The node at which a part of an earlier call waits for a grant, if that wait or the last one has exceeded the target.
    /// A slow transfer does not count, since a pull can use the other direction meanwhile.
    pub(in crate::core) fn long_line(&self, cx: &Context, before: CallId) -> Option<&Address> {
        let wait = if let Offer::Made(_) = self.offer { cx.now - self.waiting_since } else { Duration::ZERO };
        let is_long = self.parts.get(self.in_flight).is_some_and(|it| it.call < before)
            && wait.max(self.grant_wait) >= cx.limits.push_target;
        Some(self.flight.as_ref().filter(|_| is_long && self.awaits_turn(cx))?.way.first_stop())
    }

    /// Whether the window has parts that a node has declined, or for which no leader is known.
    pub(in crate::core) fn is_troubled(&self) -> bool {
        !self.parts.is_empty() && (self.failures > 0 || self.lacks_leader)
    }

    pub(in crate::core) fn is_stuck(&self, cx: &Context) -> bool {
        !self.parts.is_empty() && cx.now - self.waiting_since >= cx.limits.outage
    }
}
