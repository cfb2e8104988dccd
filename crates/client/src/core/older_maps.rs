//! Shows a shard's claims to the nodes that hold it by an older map than the client's.
//!
//! After a rollback the shard is back on those nodes, while the client keeps its later map and asks only nodes that lack the shard.
//! So a client that doubts its map, and finds a node with an older one, fetches that too. It takes no route from it and reads no
//! answer, since the node may merely lag, or be a former member. A shard that has lost nothing is none the worse for a claim.

use bytes::Bytes;
use embedps_protocol::{Address, Op, ShardId, WorkerMap};

use super::context::{Attempt, Context, Topic};

/// Marks the request for a node's whole map, among those of [`Topic::Map`].
pub(super) const OLDER_MAP: Attempt = 1;
/// Marks a request that only shows claims.
pub(super) const SHOWN_CLAIMS: Attempt = 2;

impl Context {
    /// The node has answered the request for a map, and has none that the client could take.
    pub(super) fn fetch_older_map(&mut self, node: &Address) {
        if self.routes.values().any(|route| !route.claims.list().is_empty()) {
            self.send(node, Topic::Map, OLDER_MAP, Op::WorkerMap { known: None, claims: Default::default() });
        }
    }

    pub(super) fn show_claims_by(&mut self, older: &WorkerMap) {
        let claimed = older.shard_ids().filter(|shard| !self.claims(*shard).is_empty());
        for shard in Vec::<ShardId>::from_iter(claimed) {
            let (asked, claims, keys) = (self.replicas(shard), self.claims(shard), Bytes::new());
            let op = Op::Pull { shard, claims, tables_version: 0, hedge: false, keys };
            let voters = older.location(shard).into_iter().flat_map(|it| it.voters.iter());
            for node in voters.filter(|node| !asked.contains(node)) {
                self.send(node, Topic::Map, SHOWN_CLAIMS, op.clone());
            }
        }
    }
}
