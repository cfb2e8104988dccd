//! Answers pulls under [read permits](ReadPermit), as a real node's connections do. The permits are those of the last
//! poll, however long ago that was and whatever the node has been told since.

use std::collections::BTreeMap;

use embedps_protocol::{Op, Request, ShardId, Time};
use embedps_replica::disk::Ticket;
use embedps_replica::{ConnectionId, Node, Output, PermittedPull, Prospects, ReadPermit, RowJob, RowResult};

#[derive(Default)]
pub(crate) struct Permits {
    /// Each with the bytes of the pulls that wait.
    shards: BTreeMap<ShardId, (Option<ReadPermit>, usize)>,
    prospects: BTreeMap<ShardId, Prospects>,
    waiting: BTreeMap<Ticket, (ShardId, ConnectionId, PermittedPull)>,
    pulls: u64,
}

impl Permits {
    pub(crate) fn set(&mut self, shard: ShardId, permit: Option<ReadPermit>) {
        if permit.is_some() {
            self.prospects.entry(shard).or_default().note_permit();
        }
        self.shards.entry(shard).or_default().0 = permit;
    }

    pub(crate) fn prospects(&mut self, shard: ShardId) -> (&mut Prospects, Option<&ReadPermit>) {
        (self.prospects.entry(shard).or_default(), self.shards.get(&shard).and_then(|it| it.0.as_ref()))
    }

    /// The job for the rows, if a permit covers the request.
    pub(crate) fn begin(
        &mut self,
        node: &mut Node,
        now: Time,
        from: ConnectionId,
        request: &Request,
    ) -> Option<Output> {
        let Op::Pull { shard, keys, .. } = &request.op else { return None };
        let (permit, waiting_bytes) = self.shards.get_mut(shard)?;
        let pull = permit.as_ref()?.check(now, request, *waiting_bytes)?;
        *waiting_bytes += pull.bytes;
        node.note_permitted_pulls(now, *shard, 1, pull.rows as u64);
        self.pulls += 1;
        // The node counts its own tickets upwards.
        let ticket = Ticket(u64::MAX - self.pulls);
        self.waiting.insert(ticket, (*shard, from, pull));
        Some(Output::Rows(*shard, RowJob::Gather { ticket, keys: keys.clone() }))
    }

    /// The response, unless the result is for the node.
    pub(crate) fn finish(&mut self, ticket: Ticket, result: &RowResult) -> Option<Output> {
        let RowResult::Gathered(rows) = result else { return None };
        let (shard, to, pull) = self.waiting.remove(&ticket)?;
        self.shards.entry(shard).or_default().1 -= pull.bytes;
        Some(Output::Response(to, pull.response(rows.clone())))
    }
}
