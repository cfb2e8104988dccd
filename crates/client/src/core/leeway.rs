//! Leaves a leader alone while it says that it has a backlog.
//!
//! A late push is chased: its leader is probed, other replicas are asked who leads, and in the end it is sent
//! again. That finds a failed node quickly. But when thousands of clients overload a cluster, each is chasing every
//! shard, and the questions and copies outnumber the pushes. From outside, a push that queues looks like one that is
//! lost. So the leader says which it may be, and only its word earns it *leeway*: silence earns none.

use std::time::Duration;

use embedps_protocol::{Answer, Decline, ShardId, Time};

use super::context::{Context, Task};

/// The most leeway, in [`crate::Limits::outage`].
const MAX_LEEWAY_OUTAGES: u32 = 4;

impl Context {
    /// Takes in a response from the shard's leader. Says whether its backlog has ended, as far as this client goes.
    pub(super) fn learn_backlog(&mut self, shard: ShardId, result: &Result<Answer, Decline>) -> bool {
        match result {
            Ok(Answer::Backlog) => drop(self.backlogs.insert(shard)),
            Ok(Answer::Done | Answer::Saved { .. }) if self.backlogs.remove(&shard) => {
                self.wake(Task::Window(shard));
                return true;
            }
            _ => {}
        }
        false
    }

    /// How long to put off questions about a request that has waited since `since`. It grows with the shards that
    /// have a backlog, so the client's questions stay few on a cluster of any size. It is never longer than the wait so
    /// far, which a leader that hangs meanwhile can therefore at most double.
    pub(super) fn leeway(&self, shard: ShardId, since: Time) -> Duration {
        let shards = if self.backlogs.contains(&shard) { self.backlogs.len() as u32 } else { 0 };
        (self.limits.max_backoff * shards).min(self.most_leeway()).min(self.now - since)
    }

    pub(super) fn most_leeway(&self) -> Duration {
        self.limits.outage * MAX_LEEWAY_OUTAGES
    }
}
