//! `embedps init`: the nodes in the lobby get their first map.
//!
//! Nothing else creates a shard, so empty disks can never pass for an empty table.

use std::sync::Arc;

use embedps_protocol::{Answer, ClusterId, ClusterMap, Decline, MapUpdate, Refusal, Settings};

use super::discovery::Discovery;
use crate::catalog::first_map;
use crate::catalog::placement::check_empty_replicas;
use crate::context::Context;
use crate::disk::Record;

impl Discovery {
    /// Creates the cluster from the nodes in the lobby.
    pub(super) fn init(
        &mut self,
        cx: &mut Context,
        cluster: ClusterId,
        nodes: u32,
        settings: Settings,
    ) -> Result<Answer, Decline> {
        match &cx.map {
            Some(map) if map.cluster == cluster => return Ok(Answer::Map(MapUpdate::Whole(map.clone()))),
            Some(map) => return Err(Decline::WrongCluster(map.cluster)),
            None => {}
        }
        if self.lobby.first_map.is_some() {
            return Err(Decline::Enlisting { nodes: vec![cx.address.clone()] });
        }
        let settings = settings.sized_for(nodes, cx.limits.threads);
        if let Err(why) = settings.check(nodes) {
            return Ok(Answer::Refused(Refusal::Invalid(why)));
        }
        if let Some(node) = self.lobby.with_checkpoints(cx).first() {
            return Ok(Answer::Refused(Refusal::Invalid(format!(
                "{node} has lost its log but holds checkpoints of a cluster, which a new one would overwrite. Start that \
                 cluster's other nodes, and run `embedps recover` if `embedps status` says so; or empty this node's folder"
            ))));
        }
        let nodes = self.lobby.enlist(cx, &self.seeds, nodes)?;
        let seeds = nodes.keys().filter(|node| self.seeds.lead_to(node)).cloned().collect();
        let level = cx.limits.levels.newest;
        let map = first_map(cluster, nodes, &seeds, settings, || cx.nonce());
        if let Err(why) = check_empty_replicas(&map) {
            return Ok(Answer::Refused(Refusal::Invalid(why)));
        }
        let seed = cx.limits.routing_seed.unwrap_or(map.seed);
        let map = Arc::new(ClusterMap { level, ..map.with_seed(seed) });
        // The log keeps the floor before the map.
        cx.raise_floor(level);
        let write = cx.write(Record::Map(map.clone()));
        self.lobby.first_map = Some((map, write));
        Err(Decline::Enlisting { nodes: vec![cx.address.clone()] })
    }

    /// Returns the map that `init` has made, once the disk has it.
    pub(super) fn take_first_map(&mut self, cx: &mut Context) -> Option<Arc<ClusterMap>> {
        self.lobby.handle_synced(cx);
        self.lobby.first_map.take_if(|(_, write)| cx.disk.is_synced(*write)).map(|(map, _)| map)
    }
}
