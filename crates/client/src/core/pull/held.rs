//! In a crowd, a trainer's pull waits here while its earlier pushes wait in a leader's line.
//!
//! Its next push would have to wait for those anyway. Rows that it got sooner would only grow stale, and gathering them would take
//! the nodes' time from the pushes that thousands are waiting for. So an overloaded set finishes steps before it begins new ones.
//!
//! Only a default timeout allows this, and only while that shard makes progress. If it makes none, the pull starts while it still
//! has time.

use super::Pulls;
use crate::core::context::{Context, Task};
use crate::core::push::Pushes;
use crate::core::{CallId, Skip};
use crate::{PullPlan, Wait};

/// A pull starts when only this fraction of its timeout is left.
const SPARE_PER_TIMEOUT: u32 = 5;

impl Pulls {
    pub(in crate::core) fn hold(&mut self, call: CallId, plan: &PullPlan, wait: Wait) {
        self.held.insert(call, (plan.clone(), wait));
    }

    /// Starts those that have no line to wait for any more. Call it in each poll.
    pub(in crate::core) fn release(&mut self, cx: &mut Context, pushes: &mut Pushes) {
        let is_due = |call: &CallId, (plan, wait): &mut (PullPlan, Wait)| {
            let Some(ahead) = pushes.line_ahead(cx, *call, plan) else { return true };
            pushes.watch(cx, wait, |shard, _| shard == ahead);
            let left = (wait.ends_at() - cx.now).saturating_sub(wait.span() / SPARE_PER_TIMEOUT);
            cx.timers.set(Task::Call(*call), cx.now + left.min(wait.question_period() / 4));
            left.is_zero()
        };
        for (call, (plan, wait)) in Vec::from_iter(self.held.extract_if(.., is_due)) {
            cx.timers.remove(Task::Call(call));
            self.start(cx, call, &plan, Skip::Nothing, wait);
        }
    }
}
