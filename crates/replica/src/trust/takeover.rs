//! What a group starts from after `embedps recover`.

use std::sync::Arc;

use embedps_protocol::{
    ClusterMap, FoundShards, HashRange, Member, Membership, Order, Position, ReplicaId, ShardId, Source,
    Splitting, Tenancy,
};

use crate::view::View;

/// After `recover`, the tables' version is this many times the index at least. Each new table takes a long step.
const TABLE_VERSIONS_PER_INDEX: u64 = 1 << 12;

/// An operator's order to start the group anew from this replica alone.
pub(crate) struct Takeover {
    order: Order,
}

impl Takeover {
    pub(crate) fn new(order: Order) -> Self {
        Self { order }
    }

    pub(crate) fn accepts_damage(&self) -> bool {
        matches!(self.order.source, Source::DamagedRelic(_))
    }

    pub(crate) fn accepts_lost_loads(&self) -> bool {
        !self.order.refuses_lost_loads
    }

    /// A higher version alone is no reason to prefer one: it may be a deposed leader's, or come after a rollback.
    fn newest<'a>(
        &'a self,
        held: Option<&'a Arc<ClusterMap>>,
        logged: Option<&'a Arc<ClusterMap>>,
    ) -> &'a ClusterMap {
        let mut newest = &self.order.map;
        for map in held.into_iter().chain(logged) {
            // The order's map may have later tables than its version says, from shards.
            if map.version > newest.version
                && map.comes_from(&newest.claim())
                && map.tables.version >= newest.tables.version
            {
                newest = map;
            }
        }
        newest
    }

    /// The map that the catalog goes on from. It takes no table from another line, since the shards park those.
    fn map(&self, held: Option<&Arc<ClusterMap>>, logged: Option<&Arc<ClusterMap>>) -> ClusterMap {
        let newest = self.newest(held, logged);
        let mut map = newest.clone();
        map.keep_forgotten_writers(&self.order.map);
        map.rulings.with_gaps.clone_from(&self.order.map.rulings.with_gaps);
        // The plan's orders for the shards would be refused for a history that only this log has heard of.
        let known = held.filter(|held| held.is_newer_than(&self.order.map)).unwrap_or(&self.order.map);
        for (placement, known) in map.shards.iter_mut().zip(&known.shards) {
            if placement.members.history.id != known.members.history.id {
                placement.members.clone_from(&known.members);
            }
        }
        if let Some(FoundShards { ranges, placements }) = &self.order.found
            && map.shards.len() + placements.len() == ranges.tenures().len()
        {
            (map.ranges, map.splitting) = (ranges.clone(), Splitting::default());
            map.shards.extend_from_slice(placements);
        }
        map
    }

    /// What the shard is to own. A cession of which the order does not know stands, unless its child has been abandoned.
    pub(crate) fn range(&self, own: Option<Tenancy>) -> Option<HashRange> {
        let ordered = self.order.range?;
        match own {
            Some(Tenancy::Owns { range, ceded: Some((heir, _)), .. })
                if range.first == ordered.first && !self.order.map.ranges.is_abandoned(heir) =>
            {
                Some(HashRange { last: range.last.min(ordered.last), ..range })
            }
            _ => Some(ordered),
        }
    }

    /// The newest that the operator has seen.
    pub(crate) fn ordered_map(&self) -> &Arc<ClusterMap> {
        &self.order.map
    }

    /// The identity that the replica is to take.
    pub(crate) fn replica(&self) -> ReplicaId {
        self.order.replica
    }

    /// Whether the loss of a minority could take back a push that has been applied here. If no majority has survived, there may be
    /// nobody to wait for. The catalog cannot wait either, since no group regrows without its map.
    fn is_in_doubt(&self, view: &View) -> bool {
        let (history, survivors) = (&view.machine.members().history, &self.order.survivors);
        if history.id == self.order.history.id {
            // This order has begun it once already, and the node has crashed then.
            return history.began_in_doubt();
        }
        let has_all = |last: &&Position| last.index >= view.machine.last_visible() && view.has_entry(**last);
        let needed = view.env.majority() - 1;
        view.shard() != ShardId::CATALOG
            && self.order.source != Source::Snapshot
            && survivors.len() >= needed
            && survivors.iter().filter(has_all).count() < needed
    }

    /// The members of the new history, and its map if it is the catalog's.
    pub(crate) fn first_state(&self, view: &View) -> (Membership, Option<Arc<ClusterMap>>) {
        let (env, machine) = (view.env, view.machine);
        let (id, mut history) = (self.order.replica, self.order.history.clone());
        history.replace(machine.members().history.ids());
        if self.is_in_doubt(view) {
            history.begin_in_doubt();
        }
        let position @ Position { term, index, reign } = history.first_position();
        let members = Membership {
            history,
            index,
            term,
            reign,
            voters: vec![Member { id, node: env.address.clone() }],
            learners: Vec::new(),
        };
        let map = (machine.shard() == ShardId::CATALOG).then(|| {
            let (held, logged) = (env.map.as_ref(), machine.state().map.as_ref());
            let mut map = self.map(held, logged);
            map.advance_to(position);
            map.catalog.members = members.clone();
            map.begin_line(&self.order.tables);
            // Shards and clients may know of tables that lost entries made, and must take them for dropped.
            let least = index.saturating_mul(TABLE_VERSIONS_PER_INDEX).min(u64::MAX / 2);
            map.tables.version = map.tables.version.max(least);
            map.suspend_like(&self.order.map.tables);
            // Those that a rival has forgotten are above the newest map's version.
            let rolled_back = logged.filter(|_| view.meta.halted.is_some()).map(Arc::as_ref);
            map.postdate_forgotten_writers(self.newest(held, logged).tables.version, rolled_back);
            Arc::new(map)
        });
        (members, map)
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{
        Change, ClusterMap, Level, MapDelta, Membership, Placement, Position, Reign, Team,
    };

    use crate::node::map_with;

    fn map_at_level_2() -> ClusterMap {
        let placement = Placement { members: Membership::default(), target: Vec::new() };
        ClusterMap { level: Level::SECOND, ..map_with(placement) }
    }

    fn forget(map: &mut ClusterMap, name: &str) {
        let position = Position { index: map.version + 1, term: 1, reign: Reign(1) };
        let changes = vec![Change::WriterForgotten(Team::UNCONFINED, name.into())];
        assert!(map.apply(&MapDelta { from: map.claim().position, to: position, changes }));
    }

    fn stopped(map: &ClusterMap, version: u64) -> Option<[bool; 3]> {
        map.tombstones.postdated_after(version).map(|it| ["early", "late", "kept"].map(it))
    }

    fn fill_the_tombstones(map: &mut ClusterMap) {
        (0..16 << 10).for_each(|nth| forget(map, &format!("w{nth}")));
    }

    #[test]
    fn a_full_list_of_tombstones_stops_only_the_writer_that_a_rolled_back_catalog_lacks() {
        let mut old = map_at_level_2();
        forget(&mut old, "early");
        fill_the_tombstones(&mut old);
        let (mut lost, mut merged) = (old.clone(), old.clone());
        forget(&mut lost, "late");
        merged.keep_forgotten_writers(&lost);
        let outcomes = [lost, merged].map(|mut map| {
            let version = map.tables.version;
            map.postdate_forgotten_writers(version, Some(&old));
            stopped(&map, version)
        });
        assert_eq!(outcomes, [Some([false, true, false]); 2]);
    }

    #[test]
    fn all_writers_stop_if_a_tombstone_that_a_rolled_back_catalog_lacks_has_given_way() {
        let mut old = map_at_level_2();
        let mut lost = old.clone();
        forget(&mut lost, "late");
        fill_the_tombstones(&mut lost);
        // After the rollback it uses the same versions again, and one of them for the same name.
        ["early", "w0"].into_iter().for_each(|name| forget(&mut old, name));
        let mut merged = old.clone();
        merged.keep_forgotten_writers(&lost);
        for mut map in [lost, merged] {
            let version = map.tables.version;
            map.postdate_forgotten_writers(version, Some(&old));
            assert!(matches!(stopped(&map, version), Some([_, true, true])));
        }
    }

    #[test]
    fn shards_stop_once_the_writers_that_a_rolled_back_catalog_lacks() {
        let mut map = map_with(Placement { members: Membership::default(), target: Vec::new() });
        forget(&mut map, "early");
        let old = map.clone();
        forget(&mut map, "late");
        let version = map.tables.version;
        map.postdate_forgotten_writers(version, None);
        assert_eq!(stopped(&map, 0), None);
        map.postdate_forgotten_writers(version, Some(&old));
        assert_eq!(stopped(&map, version), Some([false, true, false]));
        assert_eq!(stopped(&map, map.tables.version), None);
        forget(&mut map, "late");
        assert_eq!(stopped(&map, version), Some([false; 3]));
    }
}
