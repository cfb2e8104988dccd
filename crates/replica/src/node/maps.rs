//! Keeps the node's copy of the map current.
//!
//! Every frame carries its sender's version of the map, and whoever sees a newer one asks for it. So the
//! map reaches a node from any peer, also while the catalog is down.

use std::collections::BTreeSet;
use std::sync::Arc;

use embedps_protocol::peer::{Frame, MapBasis, Note};
use embedps_protocol::{
    Address, Change, Claim, ClusterMap, Holder, MapDelta, MapUpdate, NodeState, ReplicaId, ShardId, Time,
    Verdict,
};
use embedps_table::TableSet;

use super::Node;
use crate::catalog::placement::is_empty;
use crate::disk::{CheckpointHead, Record, Ticket};
use crate::group::Replica;
use crate::split::founding::children_of;

/// Each is a whole copy in memory, for as long as the disk is full or hung.
const MAX_UNSYNCED_MAPS: usize = 2;

#[derive(Default)]
pub(super) struct Maps {
    next_request: Time,
    /// For a node without a map. It may have to turn down what others send, and that must not use up its seeds' turn.
    next_request_to_seed: Time,
    /// The writes of the last maps, oldest first, and whether there is a newer map.
    writes: [Ticket; MAX_UNSYNCED_MAPS],
    is_unwritten: bool,
    /// The version of the last of them, if the present map was made of it by deltas.
    written_version: Option<u64>,
    /// See [`MapBasis::last_update`]. After a start or a whole map it is not known.
    last_update: Option<(Claim, Vec<ReplicaId>)>,
    /// The first voters of children that this process has created.
    founded: BTreeSet<ReplicaId>,
}

impl Node {
    pub(super) fn ask_for_newer_map(&mut self, frame: &Frame) {
        let brings_map = frame.notes.iter().any(|note| matches!(note, Note::Map(_)));
        let is_vouched_for = |cluster| self.discovery.seeds.vouch_for(&frame.from, cluster);
        let is_seed = self.cx.map.is_none() && frame.cluster.is_some_and(is_vouched_for);
        let due = if is_seed { &mut self.maps.next_request_to_seed } else { &mut self.maps.next_request };
        if frame.map_version > self.cx.map_version() && self.cx.now >= *due && !brings_map {
            // A whole map is large, and after `init` every node wants one from the same few.
            let patience = if self.cx.map.is_some() { self.cx.limits.tick } else { self.cx.limits.announce };
            *due = self.cx.now + patience;
            self.cx.send(&frame.from, Note::WantMap);
        }
    }

    pub(super) fn send_map(&mut self, to: &Address, have: u64) {
        if let Some(update) = self.cx.map.as_ref().map(|map| self.cx.map_updates.for_node(map, have)) {
            self.cx.send(to, Note::Map(update));
        }
    }

    pub(super) fn handle_map(&mut self, from: &Address, update: MapUpdate) {
        match update {
            MapUpdate::Deltas(deltas) => self.apply_deltas(deltas),
            // A node with no cluster joins the one that its `--join` leads to, or one that still counts on it.
            MapUpdate::Whole(map) => {
                if self.cx.map.is_some()
                    || self.discovery.seeds.vouch_for(from, map.cluster)
                    || (counts_on(&map, &self.cx.address) && self.discovery.lobby.hear_call(&self.cx, &map))
                {
                    self.adopt_map(map);
                }
            }
        }
    }

    /// Takes over what this node's replica of the catalog has applied.
    pub(super) fn follow_catalog(&mut self) {
        let tables_version = self.cx.map.as_ref().map(|map| map.tables.version);
        let deltas = std::mem::take(&mut self.cx.out.deltas);
        let Some(newest) = self.replicas.get(&ShardId::CATALOG).and_then(Replica::map).cloned() else {
            return;
        };
        // A client waits for a new table, and a repair for its group to hear of its target. So those concerned
        // are told now, and not at their next announcement.
        let mut concerned = BTreeSet::new();
        if self.steward.is_some() {
            for change in deltas.iter().flat_map(|delta| &delta.changes) {
                let shards = match change {
                    Change::Target(shard, _) => vec![*shard],
                    Change::Split(change) => change.shards(),
                    _ => continue,
                };
                for shard in shards {
                    let members = newest.placement(shard).into_iter().flat_map(|it| it.members.members());
                    concerned.extend(members.map(|member| &member.node));
                }
            }
            if tables_version < Some(newest.tables.version) {
                concerned.extend(newest.nodes.keys().filter(|node| !self.gathering.spreading.reaches(node)));
            }
        }
        self.apply_deltas(deltas);
        self.adopt_map(newest.clone());
        concerned.into_iter().for_each(|node| self.cx.send(node, Note::Welcome { leads: true }));
    }

    fn apply_deltas(&mut self, deltas: Vec<MapDelta>) {
        let before = self.cx.map_version();
        for delta in deltas {
            if let Some(MapBasis { last_update, voters, .. }) = self.map_basis()
                && let Some(map) = self.cx.env.map.as_mut().filter(|map| map.lineage.last() == delta.from)
                && let is_idle = delta.changes.iter().all(|change| may_be_given_up(map, change))
                && Arc::make_mut(map).apply(&delta)
            {
                self.maps.last_update = is_idle.then_some((last_update, voters));
                self.cx.env.map_updates.keep(delta);
            }
        }
        if self.cx.map_version() > before {
            self.map_changed();
        }
    }

    pub(super) fn adopt_map(&mut self, map: Arc<ClusterMap>) {
        let is_first = self.cx.map.is_none();
        // A map from a catalog that was rolled back may lack tables, and the shards here would drop them.
        let follows = |ours: &Arc<ClusterMap>| {
            let gives_way = || self.map_basis().is_some_and(|basis| basis.gives_way_to(&map));
            (ours.cluster, ours.seed) == (map.cluster, map.seed) && (map.is_newer_than(ours) || gives_way())
        };
        if !self.cx.map.as_ref().is_none_or(follows) || map.shards.is_empty() {
            return;
        }
        // The log that named its cluster is lost. Here the checkpoints would be overwritten, or pass for this cluster's rows.
        if is_first
            && let Some(ours) =
                self.checkpoints.values().filter_map(|it| it.cluster).find(|it| *it != map.cluster)
        {
            return tracing::error!(
                "this data folder holds checkpoints of cluster {ours}, so the node does not join cluster {}; check \
                 --data and --join, or empty the folder",
                map.cluster
            );
        }
        if is_first && self.may_belong_elsewhere() {
            return tracing::error!(
                "the log is lost, and the disk gives errors for the checkpoints that name this node's cluster, so it \
                 does not join cluster {}; mend the disk, or empty the folder",
                map.cluster
            );
        }
        if !self.cx.raise_floor(map.level) {
            return;
        }
        self.cx.env.map = Some(map.clone());
        (self.cx.env.map_updates, self.maps.last_update, self.maps.written_version) = Default::default();
        self.map_changed();
        if is_first {
            tracing::info!(cluster = %map.cluster, "joined the cluster");
            self.discovery.joined(self.cx.ticks);
            self.create_first_replicas(&map);
        }
    }

    /// Only the very process that `init` found may do this. A later one could have lost what they promised.
    fn create_first_replicas(&mut self, map: &ClusterMap) {
        if map.nodes.get(&self.cx.address).and_then(|info| info.founder) != Some(self.cx.process) {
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

    /// Creates this process's replicas of new children, and ends those of abandoned ones.
    fn follow_splits(&mut self, map: &ClusterMap) {
        for (shard, id, members, tenancy) in children_of(map, self.cx.process) {
            let is_vacant = !self.replicas.contains_key(&shard) && !self.checkpoints.contains_key(&shard);
            if self.maps.founded.insert(id) && is_vacant && !self.cx.stopping {
                self.replicas.insert(shard, Replica::child(&mut self.cx, shard, id, members, tenancy));
            }
        }
        self.end_abandoned(map);
    }

    fn end_abandoned(&mut self, map: &ClusterMap) {
        for shard in (map.settings.shards..map.shards.len() as u32)
            .map(ShardId)
            .filter(|it| map.ranges.is_abandoned(*it))
        {
            self.with(shard, Replica::abandon);
        }
    }

    pub(super) fn tick_map(&mut self) {
        self.cx.env.is_map_synced =
            !self.maps.is_unwritten && self.maps.writes.iter().all(|it| self.cx.disk.is_synced(*it));
        // The last process may have ended half way.
        if let Some(map) = self.cx.map.clone().filter(|_| self.cx.ticks == 1) {
            self.end_abandoned(&map);
        }
    }

    /// After each sync.
    pub(super) fn continue_init(&mut self) {
        if let Some(map) = self.discovery.take_first_map(&mut self.cx) {
            self.adopt_map(map.clone());
            map.nodes.keys().for_each(|node| self.cx.send(node, Note::Map(MapUpdate::Whole(map.clone()))));
        }
    }

    /// Whether only checkpoints that cannot be read could tell its cluster. Those of release 0.2.0 name none, but for the map.
    fn may_belong_elsewhere(&self) -> bool {
        let tells =
            |(shard, head): (&ShardId, &CheckpointHead)| head.cluster.is_some() || *shard == ShardId::CATALOG;
        !self.checkpoints.iter().any(tells)
            && self.cx.given_up.failed_reads().any(|shard| !self.checkpoints.contains_key(&shard))
    }

    pub(super) fn map_basis(&self) -> Option<MapBasis> {
        let map = self.cx.map.as_ref()?;
        let (claim, catalog_index) = (map.claim(), map.catalog.members.index);
        let own = || (claim, map.catalog.members.voters.iter().map(|voter| voter.id).collect());
        let (last_update, voters) = self.maps.last_update.clone().unwrap_or_else(own);
        Some(MapBasis { claim, last_update, catalog_index, voters })
    }

    /// Those of its checkpoints, if they come after its map.
    pub(super) fn later_tables(&self) -> Option<&TableSet> {
        let ((tables, claim), map) = self.salvaged_tables.as_ref().zip(self.cx.map.as_ref())?;
        let is_ahead = claim.is_none_or(|claim| map.judge(&claim) == Verdict::Ahead);
        (tables.version > map.tables.version && is_ahead).then_some(tables)
    }

    /// Unless earlier maps, or the floor for its level, still wait for the disk. Call it again after each sync.
    pub(super) fn write_map(&mut self) {
        let (maps, cx) = (&mut self.maps, &mut self.cx);
        if let Some(map) = cx.map.clone()
            && maps.is_unwritten
            && cx.enter_level(map.level)
            && cx.disk.is_synced(maps.writes[0])
        {
            let record = match maps
                .written_version
                .replace(map.version)
                .map(|it| cx.env.map_updates.for_node(&map, it))
            {
                Some(MapUpdate::Deltas(deltas)) => Record::MapDeltas(deltas),
                _ => Record::Map(map),
            };
            (maps.writes[0], maps.is_unwritten) = (cx.write(record), false);
            maps.writes.rotate_left(1);
        }
    }

    fn map_changed(&mut self) {
        self.has_been_member |=
            self.cx.map.as_ref().is_some_and(|it| it.nodes.contains_key(&self.cx.address));
        let Some(map) = self.cx.map.clone() else { return };
        if self.later_tables().is_none() {
            self.salvaged_tables = None;
        }
        (self.maps.is_unwritten, self.cx.env.is_map_synced) = (true, false);
        self.write_map();
        self.gathering.spreading.follow_map(&mut self.cx);
        self.follow_splits(&map);
        self.review_heirs();
        for (shard, replica) in &mut self.replicas {
            if let Some(placement) = map.placement(*shard) {
                replica.hear_members(&mut self.cx, placement.members.clone(), Holder::Catalog);
                self.touched.insert(*shard);
            }
        }
    }
}

/// The present catalog has taken new members since it parted from the former ones. So its map never gives way to theirs.
fn may_be_given_up(map: &ClusterMap, change: &Change) -> bool {
    match change {
        Change::Members(ShardId::CATALOG, members) => {
            members.voters.iter().all(|voter| map.catalog.members.is_voter(voter.id))
        }
        _ => change.is_of_placement(),
    }
}

/// A node that has been drained stays in the map for a while, but is free to go elsewhere.
pub(super) fn counts_on(map: &ClusterMap, node: &Address) -> bool {
    map.nodes.get(node).is_some_and(|info| info.state == NodeState::Active || !is_empty(map, node))
}

#[cfg(test)]
pub(super) mod tests {
    use embedps_protocol::{ClusterId, Durability, Member, Membership, Placement, Position, Settings};

    use super::*;
    use crate::disk::Found;
    use crate::{Config, Limits};

    pub(crate) fn map_with(placement: Placement) -> ClusterMap {
        ClusterMap::new(
            ClusterId(1),
            Settings { shards: 1, replicas: 1, durability: Durability::Memory, grace: Default::default() },
            vec![placement.clone()],
            placement,
        )
    }

    fn node_with(found: Found, map: ClusterMap) -> Node {
        let config =
            Config { address: "a".into(), zone: String::new(), join: Vec::new(), limits: Limits::default() };
        let mut node = Node::new(config, found, 1, Time::default());
        node.adopt_map(map.into());
        node
    }

    fn only(id: u64, index: u64) -> Membership {
        let voters = vec![Member { id: ReplicaId(id), node: "b".into() }];
        Membership { index, voters, ..Membership::default() }
    }

    #[test]
    fn a_change_of_the_map_is_written_without_the_rest() {
        use crate::Output;
        use crate::disk::{LogOp, follow_deltas};

        let mut map = map_with(Placement { members: only(1, 1), target: vec!["b".into()] });
        map.advance_to(Position { term: 1, index: 1, ..Position::default() });
        let (from, to) = (map.lineage.last(), Position { term: 1, index: 2, ..Position::default() });
        let (mut node, mut on_disk) = (node_with(Found::default(), map.clone()), Some(Arc::new(map)));
        node.apply_deltas(vec![MapDelta {
            from,
            to,
            changes: vec![Change::Target(ShardId(0), vec!["c".into()])],
        }]);
        for output in node.poll(Time::default()) {
            let Output::Log(LogOp::Write { records, .. }) = output else { continue };
            for record in records {
                if let Record::MapDeltas(deltas) = record {
                    follow_deltas(&mut on_disk, &deltas);
                }
            }
        }
        assert_eq!((on_disk, node.cx.map_version()), (node.cx.map.clone(), 2));
    }

    #[test]
    fn a_map_with_a_new_voter_does_not_give_way() {
        let at = |index| Position { term: index, index, ..Position::default() };
        let members = |index, id| {
            let voters = vec![Member { id: ReplicaId(id), node: "b".into() }];
            Membership { index, voters, ..Membership::default() }
        };
        let change = |index, id| MapDelta {
            from: at(1),
            to: at(index),
            changes: vec![Change::Members(ShardId::CATALOG, members(index, id))],
        };
        let mut common = map_with(Placement { members: members(1, 1), target: vec!["b".into()] });
        common.lineage.extend(at(1), 8);
        let mut other = common.clone();
        assert!(other.apply(&change(9, 1)));
        for (voter, version) in [(1, 9), (2, 2)] {
            let mut node = node_with(Found::default(), common.clone());
            node.apply_deltas(vec![change(2, voter)]);
            node.adopt_map(other.clone().into());
            assert_eq!(node.cx.map_version(), version, "the wrong map gives way");
        }
    }
}
