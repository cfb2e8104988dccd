//! In a crowd, a trainer's pull waits here while its earlier pushes wait in a leader's line.
//!
//! Its next push would have to wait for those anyway. Rows that it got sooner would only grow stale, and gathering them would take
//! the nodes' time from the pushes that thousands are waiting for. So an overloaded set finishes steps before it begins new ones.
//!
//! Only a timeout that nobody has chosen allows this. It begins anew whenever that leader is heard from, as with a
//! [notice](super::queued). If the leader falls silent, the pull starts while it still has time.

use std::time::Duration;

use embedps_protocol::{Address, ShardId, Time};

use super::Pulls;
use crate::PullPlan;
use crate::core::context::{Context, Task};
use crate::core::{CallId, Skip};

/// The shares of the timeout after which the leader is probed, and after which the pull starts.
const PROBED_SHARE: f64 = 0.7;
const HELD_SHARE: f64 = 0.8;

pub(super) struct HeldPull {
    plan: PullPlan,
    /// When its timeout last began.
    since: Time,
    timeout: Duration,
}

impl HeldPull {
    /// When to look again, unless it must start.
    fn drive(&mut self, cx: &mut Context, (shard, leader): (ShardId, Address)) -> Option<Time> {
        self.since = self.since.max(cx.nodes.heard_at(&leader));
        let [probe_at, until] = [PROBED_SHARE, HELD_SHARE].map(|it| self.since + self.timeout.mul_f64(it));
        if cx.now < probe_at {
            return Some(probe_at);
        }
        if !cx.nodes.is_doubted(&leader) {
            cx.probe(&leader, shard);
        }
        (cx.now < until).then_some(until)
    }
}

impl Pulls {
    pub(in crate::core) fn hold(&mut self, now: Time, call: CallId, plan: &PullPlan, timeout: Duration) {
        self.held.insert(call, HeldPull { plan: plan.clone(), since: now, timeout });
    }

    /// Starts those that have no line to wait for any more. Call it in each poll.
    pub(in crate::core) fn release(
        &mut self,
        cx: &mut Context,
        line_ahead: impl Fn(&Context, CallId, &PullPlan) -> Option<(ShardId, Address)>,
    ) {
        let is_due = |call: &CallId, held: &mut HeldPull| {
            let next = line_ahead(cx, *call, &held.plan).and_then(|line| held.drive(cx, line));
            next.inspect(|at| cx.timers.set(Task::Call(*call), *at)).is_none()
        };
        for (call, HeldPull { plan, since, timeout }) in Vec::from_iter(self.held.extract_if(.., is_due)) {
            cx.timers.remove(Task::Call(call));
            self.start(cx, call, &plan, Skip::Nothing, (since, timeout));
        }
    }
}
