//! `embedps init`: the first map, and the first replicas.
//!
//! Nothing else creates a shard, so empty disks can never pass for an empty table.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::peer::Note;
use embedps_protocol::{
    Address, Answer, ClusterId, ClusterMap, Decline, Lineage, MapUpdate, Member, Membership, NodeInfo,
    Placement, Refusal, ReplicaId, Settings,
};

use super::Node;
use crate::catalog::placement;
use crate::context::Context;
use crate::disk::Record;
use crate::group::{FIRST_POSITION, Replica};

impl Node {
    /// Creates the cluster from the nodes in the lobby.
    pub(super) fn init(
        &mut self,
        cluster: ClusterId,
        nodes: u32,
        settings: Settings,
    ) -> Result<Answer, Decline> {
        match &self.cx.map {
            Some(map) if map.cluster == cluster => return Ok(Answer::Map(MapUpdate::Whole(map.clone()))),
            Some(map) => return Err(Decline::WrongCluster(map.cluster)),
            None => {}
        }
        if self.discovery.lobby.first_map.is_some() {
            return Err(Decline::Enlisting { nodes: vec![self.cx.address.clone()] });
        }
        if let Err(why) = settings.check(nodes) {
            return Ok(Answer::Refused(Refusal::Invalid(why)));
        }
        if let Some(node) = self.discovery.lobby.with_checkpoints(&self.cx).first() {
            return Ok(Answer::Refused(Refusal::Invalid(format!(
                "{node} has lost its log but holds checkpoints of a cluster, which a new one would overwrite. Start that \
                 cluster's other nodes, and run `embedps recover` if `embedps status` says so; or empty this node's folder"
            ))));
        }
        let nodes = self.discovery.lobby.enlist(&mut self.cx, &self.discovery.seeds, nodes)?;
        let map = Arc::new(first_map(&mut self.cx, cluster, nodes, settings));
        let write = self.cx.write(Record::Map(map.clone()));
        self.discovery.lobby.first_map = Some((map, write));
        Err(Decline::Enlisting { nodes: vec![self.cx.address.clone()] })
    }

    /// After each sync.
    pub(super) fn continue_init(&mut self) {
        let lobby = &mut self.discovery.lobby;
        lobby.handle_synced(&mut self.cx);
        if let Some((map, _)) = lobby.first_map.take_if(|(_, write)| self.cx.disk.is_synced(*write)) {
            self.adopt_map(map.clone());
            map.nodes.keys().for_each(|node| self.cx.send(node, Note::Map(MapUpdate::Whole(map.clone()))));
        }
    }

    /// Only the very process that `init` found may do this. A later one could have lost what they promised.
    pub(super) fn create_first_replicas(&mut self, map: &ClusterMap) {
        if map.nodes.get(&self.cx.address).and_then(|info| info.founder) != Some(self.discovery.process) {
            return;
        }
        for (shard, placement) in map.placements() {
            if let Some(me) = placement.members.voters.iter().find(|voter| voter.node == self.cx.address) {
                self.replicas
                    .insert(shard, Replica::founder(&mut self.cx, shard, me.id, placement.members.clone()));
                self.touched.insert(shard);
            }
        }
    }
}

fn first_map(
    cx: &mut Context,
    cluster: ClusterId,
    nodes: BTreeMap<Address, NodeInfo>,
    settings: Settings,
) -> ClusterMap {
    let (shards, catalog) = placement::initial(&nodes, settings.shards, settings.replicas);
    let seed = cx.nonce();
    let mut place = |target: Vec<Address>| {
        let voters =
            target.iter().map(|node| Member { id: ReplicaId(cx.nonce()), node: node.clone() }).collect();
        Placement {
            members: Membership {
                index: FIRST_POSITION.index,
                term: FIRST_POSITION.term,
                voters,
                ..Membership::default()
            },
            target,
        }
    };
    let (shards, catalog) = (shards.into_iter().map(&mut place).collect(), place(catalog));
    ClusterMap {
        cluster,
        version: FIRST_POSITION.index,
        lineage: Lineage::starting_at(FIRST_POSITION),
        seed,
        settings,
        repairs_paused: false,
        nodes,
        shards,
        catalog,
        tables: Default::default(),
    }
}
