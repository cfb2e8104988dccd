//! A part that waits in a node's line costs nothing more, and waits in one line only.
//!
//! The node says by when it will say more. Until then the part is neither hedged nor probed for, unless a [witness](crate::core::witnesses)
//! misses the node. After that its node has broken its word, and the part goes on as any late one does. A copy that nobody waits
//! for any more is cancelled.

use std::time::Duration;

use embedps_protocol::{Address, Op, Time};

use super::Pulls;
use super::part::{Part, SentCopy};
use crate::core::context::{Attempt, Context, Task, Topic};

/// No node is believed beyond this.
const MAX_WAIT: Duration = Duration::from_secs(15);

impl Pulls {
    /// Workers that step together all pull at once again, and it takes a node a while to tell each. Hedges would only triple that.
    pub(super) fn first_hedge(&self, cx: &Context) -> Time {
        cx.now + (2 * self.notice_time).min(cx.crowd.period(&cx.limits))
    }

    pub(in crate::core) fn handle_queued(
        &mut self,
        cx: &mut Context,
        from: &Address,
        (serial, attempt): (u64, Attempt),
        wait: Duration,
    ) {
        let find = |part: &Part| part.copies.iter().position(|copy| copy.attempt == attempt);
        let Some((at, part)) = self.parts.get_mut(&serial).and_then(|part| Some((find(part)?, part))) else {
            return cx.send(from, Topic::Pull(serial), attempt, Op::CancelPull);
        };
        let until = cx.now + wait.min(MAX_WAIT);
        part.copies[at].queued_until = Some(until);
        if !std::mem::replace(&mut part.is_told, true) {
            self.notice_time = cx.now - part.copies[at].at;
        }
        // The earlier copy has the better place, unless its node has gone quiet.
        let is_second = part.copies[..at].iter().any(|copy| copy.is_queued(cx.now));
        while let Some(spare) = match is_second {
            true => find(part),
            false => part.copies.iter().rposition(|it| it.attempt != attempt && it.queued_until.is_some()),
        } {
            part.forget_copy(cx, spare);
        }
        part.wait.note_progress(cx.now);
        // If this node then stops, or declines, there is time to get into another's line.
        part.wait.allow_until(until + cx.longest_pause());
        cx.wake(Task::Pull(serial));
    }
}

impl Part {
    pub(super) fn queued_until(&self, now: Time) -> Option<Time> {
        self.copies.iter().filter(|copy| copy.is_queued(now)).filter_map(|copy| copy.queued_until).max()
    }
}

impl SentCopy {
    fn is_queued(&self, now: Time) -> bool {
        self.queued_until.is_some_and(|until| now < until)
    }

    pub(super) fn cancel_if_queued(&self, cx: &mut Context) {
        if self.queued_until.is_some() && self.connection == cx.nodes.connection(&self.node) {
            cx.send(&self.node, Topic::Pull(self.serial), self.attempt, Op::CancelPull);
        }
    }
}
