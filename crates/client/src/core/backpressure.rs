//! Leaves a leader alone for as long as it says that pushes queue there.
//!
//! A late push is chased: its leader is probed, other replicas are asked who leads, and in the end it is sent
//! again. That finds a failed node quickly. But when thousands of clients overload a cluster, the questions and
//! copies outnumber the pushes, and keep the slowest nodes from ever catching up. From outside, a push that queues
//! looks like one that is lost. So the leader says how long its queue is, and the client backs off for as long. One that
//! then hangs costs about as much again as pushes were waiting anyway. Silence earns none.

use std::time::Duration;

use embedps_protocol::{Answer, Decline, ShardId};

use super::context::{Context, Task};

/// The longest such backoff, in [`crate::Limits::outage`].
const MAX_BACKOFF_OUTAGES: u32 = 4;
/// No leader is believed beyond this, so a push that was lost is sent again in the end.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(60);
/// Nor for longer than so many times what it said.
const QUEUE_TIMES_BELIEVED: u32 = 3;

impl Context {
    /// Takes in a response from the shard's leader.
    pub(super) fn learn_queue_time(&mut self, shard: ShardId, result: &Result<Answer, Decline>) {
        match result {
            Ok(Answer::Backlog { wait }) => {
                self.limit_queue_time(shard, *wait);
                let (now, max_queue_backoff, route) = (self.now, self.max_queue_backoff(), self.route(shard));
                (route.queue_time, route.queue_told_at) = (MAX_QUEUE_TIME.min(*wait), now);
                route.next_search = route.next_search.max(now + max_queue_backoff.min(*wait));
            }
            Ok(Answer::Done) => self.limit_queue_time(shard, Duration::ZERO),
            _ => {}
        }
    }

    /// The shard's queue has proved no longer than this.
    pub(super) fn limit_queue_time(&mut self, shard: ShardId, at_most: Duration) {
        let next_search = self.now + at_most.max(self.limits.push_late);
        let route = self.route(shard);
        if at_most < route.queue_time {
            (route.queue_time, route.next_search) = (at_most, route.next_search.min(next_search));
            self.wake(Task::Window(shard));
        }
    }

    pub(super) fn queue_time(&self, shard: ShardId) -> Duration {
        let route = self.routes.get(&shard);
        let recent = route.filter(|it| self.now - it.queue_told_at <= it.queue_time * QUEUE_TIMES_BELIEVED);
        recent.map_or(Duration::ZERO, |route| route.queue_time)
    }

    /// How long to put off questions about the shard's leader, and how much later its answers may come.
    pub(super) fn queue_backoff(&self, shard: ShardId) -> Duration {
        self.queue_time(shard).min(self.max_queue_backoff())
    }

    pub(super) fn max_queue_backoff(&self) -> Duration {
        self.limits.outage * MAX_BACKOFF_OUTAGES
    }
}
