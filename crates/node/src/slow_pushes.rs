//! Tells the driver while a connection's requests are slow to arrive, so that the rows of its pushes do not expire meanwhile.
//!
//! A push has a part for each shard, and the parts for one node arrive one after the other. They count as one *upload*, from the
//! first byte of the first.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use embedps_net::{Arrivals, now};
use embedps_protocol::{Op, ShardId, Time};
use embedps_replica::{ConnectionId, MIN_UPLOAD_BYTES_PER_S, RETRY_PATIENCE};

use crate::inbox::Inbox;

/// A quicker upload costs no message. A longer pause between two requests ends an upload.
const BRIEF: Duration = Duration::from_millis(200);

pub(crate) struct Upload<'a> {
    inbox: &'a Inbox,
    connection: ConnectionId,
    arrivals: Arrivals,
    since: Time,
    /// The time that the node has spent waiting for it.
    spent: Duration,
    /// The latest of those waits.
    wait: std::ops::Range<Time>,
    /// Those whose parts have arrived.
    shards: BTreeSet<ShardId>,
    is_waiting: bool,
    is_reported: bool,
}

impl<'a> Upload<'a> {
    pub(crate) fn new(inbox: &'a Inbox, connection: ConnectionId, arrivals: Arrivals) -> Self {
        let (since, spent, wait, shards, is_waiting, is_reported) = Default::default();
        Self { inbox, connection, arrivals, since, spent, wait, shards, is_waiting, is_reported }
    }

    /// Runs a step of reading a request. It costs nothing unless that has to wait.
    pub(crate) async fn during<T>(&mut self, step: impl Future<Output = T>) -> T {
        let result = tokio::select! {
            biased;
            result = step => result,
            never = self.report() => match never {},
        };
        if std::mem::take(&mut self.is_waiting) {
            self.wait.end = now();
            self.spent += self.wait.end - self.wait.start;
        }
        self.set_reported(false);
        result
    }

    /// Call it with each request that has arrived. Only a push's part for yet another shard continues the upload.
    pub(crate) fn arrived(&mut self, op: &Op) {
        match op {
            _ if self.spent.is_zero() => {}
            Op::Push { shard, .. } if self.shards.insert(*shard) => {}
            Op::Push { shard, .. } => {
                (self.since, self.spent) = (self.wait.start, self.wait.end - self.wait.start);
                self.shards = [*shard].into();
            }
            _ => self.spent = Duration::ZERO,
        }
    }

    async fn report(&mut self) -> Infallible {
        let start = now();
        if self.spent.is_zero() || start > self.wait.end + BRIEF {
            (self.since, self.spent) = (start, Duration::ZERO);
            self.shards.clear();
        }
        (self.wait.start, self.is_waiting) = (start, true);
        tokio::time::sleep(BRIEF.saturating_sub(self.spent)).await;
        self.set_reported(true);
        loop {
            let before = self.arrivals.bytes();
            tokio::time::sleep(RETRY_PATIENCE).await;
            let least = MIN_UPLOAD_BYTES_PER_S as u64 * RETRY_PATIENCE.as_secs();
            self.set_reported(self.arrivals.bytes() - before >= least);
        }
    }

    fn set_reported(&mut self, is_reported: bool) {
        if std::mem::replace(&mut self.is_reported, is_reported) != is_reported {
            self.inbox.upload(self.connection, is_reported.then_some(self.since));
        }
    }
}
