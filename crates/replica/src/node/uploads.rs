//! Takes note of this node's [uploads](crate::push::Uploads), and tells the nodes whose shards the pushes may be for.
//!
//! A worker sends a push to a member of its shard, as far as it knows. So those are the shards that this node has held meanwhile,
//! and all that have been split off from them.

use std::collections::BTreeSet;
use std::time::Duration;

use embedps_protocol::peer::Note;
use embedps_protocol::{Address, ClusterMap, HashRange, Level, ShardId, Team, Time};

use super::Node;
use crate::ConnectionId;
use crate::context::Env;

/// How often the other nodes hear of uploads that go on.
const TELLING_PERIOD: Duration = Duration::from_millis(200);

/// It is empty while the node has no uploads.
#[derive(Default)]
pub(super) struct UploadAudience {
    shards: BTreeSet<ShardId>,
    next_at: Time,
}

impl Node {
    /// Requests have been arriving on the connection `since` then, and are slow to. Call [`Node::end_upload`] when they have.
    pub fn begin_upload(&mut self, (on, team): (ConnectionId, Team), since: Time) {
        self.cx.env.uploads.begin(on, team, since);
    }

    /// The driver has turned the connection's last request away.
    pub fn fail_upload(&mut self, now: Time, on: ConnectionId) {
        self.cx.env.uploads.fail(now, on);
    }

    /// The connection's upload has arrived, or its link counts as cut.
    pub fn end_upload(&mut self, now: Time, on: ConnectionId) {
        self.cx.env.uploads.end(now, on);
    }

    /// At each tick.
    pub(super) fn tell_of_uploads(&mut self) {
        let (now, audience) = (self.cx.now, &mut self.upload_audience);
        let Env { uploads, map, .. } = &mut self.cx.env;
        let mut tables = map.iter().flat_map(|map| &map.tables.tables);
        uploads.tick(now, || tables.any(|table| table.spec.expire_after_s.is_some()));
        let waits = uploads.waits(now);
        if (waits.is_empty() && audience.shards.is_empty()) || now < audience.next_at {
            return;
        }
        let Some(map) = self.cx.map.clone().filter(|_| self.cx.levels.active >= Level::FOURTH) else {
            return;
        };
        audience.shards.extend(self.replicas.keys());
        audience.next_at = now + TELLING_PERIOD;
        let shards = audience.shards.iter().flat_map(|shard| with_descendants(&map, *shard));
        let voters = shards.filter_map(|shard| map.placement(shard)).flat_map(|it| &it.members.voters);
        let nodes: BTreeSet<&Address> =
            voters.map(|it| &it.node).filter(|it| **it != self.cx.address).collect();
        nodes.into_iter().for_each(|node| self.cx.send(node, Note::Uploads(waits.clone())));
        if waits.is_empty() {
            audience.shards.clear();
        }
    }
}

/// A child gets the end of its parent's range and a higher number. So a shard's descendants follow it, up to the next older shard.
fn with_descendants(map: &ClusterMap, shard: ShardId) -> impl Iterator<Item = ShardId> {
    let last = map.first_range(shard).map_or(u64::MAX, |it| it.last);
    let rest = map.ranges.of(shard).map(|range| HashRange { last, ..range });
    let owners = rest.into_iter().flat_map(|rest| map.ranges.shares(rest));
    owners.map(|(owner, _)| owner).take_while(move |owner| *owner >= shard)
}
