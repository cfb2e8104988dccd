//! What a node tells the catalog of its shards' [contents](Contents), from which that prices the replicas of a split.

use std::collections::BTreeMap;

use embedps_protocol::{Contents, ShardId};
use embedps_table::TableId;

use super::Node;
use crate::push::sessions;

impl Node {
    /// With the rows of these tables. It goes by the replica whose state is largest, and is empty if the node has none.
    pub(super) fn contents(&self, tables: &[(TableId, u64)]) -> Contents {
        let (cx, limits) = (&self.cx, &self.cx.limits);
        let whole =
            self.replicas.iter().filter(|(shard, it)| **shard != ShardId::CATALOG && it.has_all_rows());
        let owners = whole.filter_map(|(_, it)| Some((it.machine(), it.machine().tenancy(cx)?.range()?)));
        let Some((machine, range)) = owners.max_by_key(|(machine, _)| machine.state_bytes()) else {
            return Contents::default();
        };
        let (state, usage) = (machine.state(), BTreeMap::from_iter(machine.rows().usage().iter().copied()));
        let in_all = |(id, _): &(TableId, u64)| {
            let rows = (u128::from(usage.get(id)?.rows) << u64::BITS) / range.width();
            Some((*id, u64::try_from(rows).unwrap_or(u64::MAX)))
        };
        // The sessions of killed workers stay until their room is needed. A client is connected to one node of each set at
        // least, and a set has fewer than twice the replicas.
        let set_nodes = 2 * cx.settings().map_or(1, |it| it.replicas as usize);
        let live_sessions = state.sessions.len().min(cx.clients as usize * set_nodes);
        let room_bytes =
            sessions::least_room_bytes(live_sessions).max(state.writers.least_room_bytes(&state.tables));
        let limit_bytes =
            room_bytes as u128 * u128::from(limits.row_bytes) / limits.session_bytes.max(1) as u128;
        Contents {
            rows: tables.iter().filter_map(in_all).collect(),
            state_bytes: machine.state_bytes() - machine.rows().table_bytes() as u64,
            limit_bytes_per_replica: u64::try_from(limit_bytes).unwrap_or(u64::MAX),
        }
    }
}
