//! What a node tells those whose maps are older: the changes since, as far as it remembers them, or else all of it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;

use embedps_protocol::codec::list_bytes;
use embedps_protocol::{Change, Claim, ClusterMap, KnownMap, MapDelta, MapUpdate, WorkerMapUpdate};

/// Whoever is more versions behind than this gets the whole map.
const MAX_DELTAS: usize = 256;
/// And so does one who lacks more than this.
const MAX_DELTA_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct MapUpdates {
    /// Those that led to the node's map, oldest first.
    deltas: VecDeque<MapDelta>,
    delta_bytes: usize,
    /// The last that was made. Thousands of workers may start at once.
    whole: RefCell<Option<(Claim, Arc<WorkerMapUpdate>)>>,
}

impl MapUpdates {
    pub(crate) fn keep(&mut self, delta: MapDelta) {
        self.delta_bytes += list_bytes(&delta.changes);
        self.deltas.push_back(delta);
        while (self.deltas.len() > MAX_DELTAS || self.delta_bytes > MAX_DELTA_BYTES)
            && let Some(oldest) = self.deltas.pop_front()
        {
            self.delta_bytes -= list_bytes(&oldest.changes);
        }
    }

    /// What one who has version `have` lacks of the node's map.
    pub(crate) fn for_node(&self, map: &Arc<ClusterMap>, have: u64) -> MapUpdate {
        match self.deltas.iter().position(|delta| delta.from.index == have) {
            _ if have >= map.version => MapUpdate::Deltas(Vec::new()),
            Some(first) => MapUpdate::Deltas(self.deltas.range(first..).cloned().collect()),
            None => MapUpdate::Whole(map.clone()),
        }
    }

    /// Whether a request that was made for this `version` of the node's map is known to undo no later change.
    pub(crate) fn is_timely(&self, map: &ClusterMap, version: u64) -> bool {
        let newest_first = self.deltas.iter().rev();
        let mut harmless = newest_first.take_while(|it| !it.changes.iter().any(Change::overtakes_requests));
        version == map.version || harmless.any(|delta| delta.from.index == version)
    }

    /// What a worker lacks of `map`, which is the node's or that of its replica of the catalog.
    pub(crate) fn for_worker(&self, map: &ClusterMap, known: Option<KnownMap>) -> Arc<WorkerMapUpdate> {
        let lead_to_map = self.deltas.back().is_some_and(|delta| delta.to == map.lineage.last());
        let first_lacking = |known: KnownMap| match known.claim {
            claim if claim == map.claim() || claim.position.index > map.version => Some(self.deltas.len()),
            claim => self.deltas.iter().position(|delta| lead_to_map && delta.from == claim.position),
        };
        if let Some((known, first)) = known.zip(known.and_then(first_lacking)) {
            let changes = self.deltas.range(first..).flat_map(|delta| &delta.changes);
            return WorkerMapUpdate::since(known, changes, map).into();
        }
        let mut whole = self.whole.borrow_mut();
        whole.take_if(|(claim, _)| *claim != map.claim());
        whole.get_or_insert_with(|| (map.claim(), WorkerMapUpdate::whole(map).into())).1.clone()
    }
}
