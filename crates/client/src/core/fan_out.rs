//! Keeps down the number of nodes that a pull or a push goes to.
//!
//! On a large cluster a shard's part of a pull is a few rows, and a message costs more than its rows do. Shards
//! share replica sets, so one node of each set can answer for all of the set's shards in one message. Placement
//! fills the sets in the order of zone and address. So taking the same place in that order from every shard
//! covers all shards with the fewest nodes, also where the sets overlap.
//!
//! Each pull takes the next place, which spreads the load and keeps all connections warm. Tiny pushes go to the
//! place of the next pull. The node there relays them to their leaders, and returns the answers with that pull's rows.

use embedps_protocol::{Address, ShardId};

use super::context::Context;
use crate::{PullPlan, PushPlan};

/// A pull that would ask more than this of each node gains more by using all of them.
const MAX_GATHERED_BYTES: usize = 128 << 10;
/// With more than this for each leader, sending the bytes once more costs a relay more than it saves in packets.
const MAX_RELAYED_BYTES: usize = 12 << 10;

/// A shard's voters in the order of zone and address, as of a version of the map.
#[derive(Default)]
pub(super) struct Places {
    map_version: u64,
    nodes: Vec<Address>,
}

impl Context {
    /// The place that all parts of this pull should take, if it should be gathered at all.
    pub(super) fn place_of_pull(&mut self, plan: &PullPlan) -> Option<u32> {
        let map = self.map.current.as_ref()?;
        let sets = map.nodes.len() / map.settings.replicas.max(1) as usize;
        let bytes: usize = plan.parts.iter().map(|(.., answer_bytes)| answer_bytes).sum();
        if sets < 2 || plan.parts.len() <= sets || bytes / sets > MAX_GATHERED_BYTES {
            return None;
        }
        let place = self.next_place;
        self.next_place = place.wrapping_add(1);
        Some(place)
    }

    /// The place through which the parts of this push should be relayed, if they should.
    pub(super) fn place_of_push(&self, plan: &PushPlan) -> Option<u32> {
        let map = self.map.current.as_ref().filter(|map| map.nodes.len() >= self.limits.relay_nodes)?;
        let (sets, leaders) =
            (map.nodes.len() / map.settings.replicas.max(1) as usize, map.nodes.len().min(plan.parts.len()));
        let bytes: usize = plan.parts.iter().map(|(_, batch)| batch.len()).sum();
        (leaders > sets && bytes / leaders <= MAX_RELAYED_BYTES).then_some(self.next_place)
    }

    pub(super) fn node_at(&mut self, shard: ShardId, place: u32) -> Option<Address> {
        let map = self.map.current.clone()?;
        let places = &mut self.route(shard).places;
        if places.map_version != map.version {
            let voters = &map.placement(shard)?.members.voters;
            let mut nodes: Vec<_> = voters.iter().map(|voter| voter.node.clone()).collect();
            nodes.sort_by_cached_key(|node| (map.nodes.get(node).map(|info| &info.zone), node.clone()));
            *places = Places { map_version: map.version, nodes };
        }
        places.nodes.get((place as usize).checked_rem(places.nodes.len())?).cloned()
    }
}
