//! The only two ways in which a group begins: `embedps init`, and `embedps recover`.
//!
//! Both start from a state that no log led to, so the replica writes a checkpoint before anything else.

use std::sync::Arc;

use embedps_protocol::{ClusterMap, Member, Membership, Order, Position, Reign, ReplicaId, ShardId, Source};
use embedps_table::Table;

use super::{Replica, Stage};
use crate::consensus::{Engine, Log};
use crate::context::Context;
use crate::disk::{CheckpointHead, Origin};
use crate::push::Journal;
use crate::trust::Probation;

/// Where the log of every new cluster's groups starts.
pub(crate) const FIRST_POSITION: Position = Position { term: 1, index: 1, reign: Reign(0) };
/// After `recover`, the tables' version is this many times the index at least. Each new table takes a long step.
const TABLE_VERSIONS_PER_INDEX: u64 = 1 << 12;

/// An operator's order to start the group anew from this replica alone.
pub(crate) struct Takeover {
    order: Order,
    /// The catalog's map as it was before the end of the log, which may never have been committed, was applied.
    committed_map: Option<Arc<ClusterMap>>,
}

impl Takeover {
    pub(crate) fn new(order: Order) -> Self {
        Self { order, committed_map: None }
    }

    pub(super) fn accepts_damage(&self) -> bool {
        matches!(self.order.source, Source::DamagedRelic(_))
    }

    /// The map that the catalog goes on from, with the tables of all maps that are known to have been committed.
    ///
    /// A higher version alone is no reason to prefer one: it may be a deposed leader's, or come after a rollback.
    fn map(&self, held: Option<&Arc<ClusterMap>>, logged: Option<&Arc<ClusterMap>>) -> ClusterMap {
        let mut newest = &self.order.map;
        for map in held.into_iter().chain(logged) {
            if map.version > newest.version && map.comes_from(&newest.claim()) {
                newest = map;
            }
        }
        let mut map = ClusterMap::clone(newest);
        // The plan's orders for the shards would be refused for a history that only this log has heard of.
        let known = held.filter(|held| held.is_newer_than(&self.order.map)).unwrap_or(&self.order.map);
        for (placement, known) in map.shards.iter_mut().zip(&known.shards) {
            if placement.members.history.id != known.members.history.id {
                placement.members.clone_from(&known.members);
            }
        }
        // The plan knew nothing of what a later map has done to its tables.
        let is_overtaken = |table: &Table| match newest.tables.get(table.id) {
            Some(later) => later.version > table.version,
            None => self.order.map.tables.has_in_place(table.id),
        };
        self.order.tables.iter().filter(|it| !is_overtaken(it)).for_each(|it| map.tables.keep(it.clone()));
        let rivals = held.into_iter().chain(&self.committed_map).filter(|it| !newest.comes_from(&it.claim()));
        for table in rivals.flat_map(|rival| rival.tables.visible()) {
            if let Some(table) = map.tables.to_keep(table, |_| true) {
                map.tables.keep(table);
            }
        }
        map
    }
}

impl Replica {
    /// One of the replicas that `init` named.
    pub(crate) fn founder(cx: &mut Context, shard: ShardId, id: ReplicaId, members: Membership) -> Self {
        let mut replica = Self::new(cx, shard, Self::first_meta(id, members.clone()), Stage::Founding);
        let is_catalog = shard == ShardId::CATALOG;
        if members.index > FIRST_POSITION.index || (is_catalog && cx.map_version() > FIRST_POSITION.index) {
            cx.cover("founder comes late");
            replica.hollow_out(cx, FIRST_POSITION);
        } else {
            let map = cx.map.clone().filter(|_| is_catalog);
            replica.machine.reset_rows(&cx.env, &mut cx.out, true);
            replica.found(cx, id, members, FIRST_POSITION, map);
        }
        replica
    }

    /// A replica that starts from a checkpoint whose log is gone, or from nothing.
    pub(crate) fn salvage(
        cx: &mut Context,
        shard: ShardId,
        relic: Option<&CheckpointHead>,
        takeover: Takeover,
    ) -> Self {
        let mut replica = Self::new(
            cx,
            shard,
            Self::first_meta(takeover.order.replica, Membership::default()),
            Stage::Whole,
        );
        replica.takeover = Some(takeover);
        match relic {
            Some(head) => replica.start_loading(cx, head, Log::after(head.position)),
            None => replica.machine.reset_rows(&cx.env, &mut cx.out, true),
        }
        replica
    }

    /// Whether every row is here or on the way from this node's own disk.
    pub(crate) fn is_whole(&self) -> bool {
        match &self.stage {
            Stage::Invited { .. } | Stage::Gone(_) => false,
            Stage::Copying(copy) => copy.is_whole(),
            Stage::Founding | Stage::Loading(_) | Stage::Replaying | Stage::Whole | Stage::Joined { .. } => {
                !self.is_filling()
            }
        }
    }

    /// Starts the group anew from this replica, which is whole.
    pub(crate) fn take_over(&mut self, cx: &mut Context, takeover: Takeover) {
        self.leave_group(cx);
        self.disown_checkpoints(cx);
        if !matches!(self.stage, Stage::Loading(_) | Stage::Replaying) {
            self.stage = Stage::Whole;
        }
        (self.takeover, self.recovery) = (Some(takeover), None);
        (self.probation, self.in_history_since) = (Probation::Over, cx.now);
    }

    /// The identity that this replica has or is about to take.
    pub(crate) fn intended_id(&self) -> ReplicaId {
        self.takeover.as_ref().map_or(self.meta.id, |takeover| takeover.order.replica)
    }

    pub(super) fn continue_takeover(&mut self, cx: &mut Context) {
        if let Some(takeover) = self.takeover.as_mut().filter(|it| it.committed_map.is_none()) {
            takeover.committed_map.clone_from(&self.machine.state().map);
        }
        // The lost replicas may have committed and acknowledged any entry that is here.
        self.meta.commit = self.log().last().index;
        self.apply_committed(cx);
        let Some(takeover) = self.takeover.take_if(|_| self.machine.applied() == self.meta.commit) else {
            return;
        };
        let (id, mut history) = (takeover.order.replica, takeover.order.history.clone());
        tracing::warn!(shard = %self.shard, "starting the group anew from this node, as the operator ordered");
        cx.cover("group recovered by the operator");
        history.replace(self.machine.members().history.ids());
        let position @ Position { term, index, reign } = history.first_position();
        let members = Membership {
            history,
            index,
            term,
            reign,
            voters: vec![Member { id, node: cx.address.clone() }],
            learners: Vec::new(),
        };
        let map = (self.shard == ShardId::CATALOG).then(|| {
            let mut map = takeover.map(cx.map.as_ref(), self.machine.state().map.as_ref());
            map.advance_to(position);
            map.catalog.members = members.clone();
            // Shards and clients may know of tables that lost entries made, and must take them for dropped.
            let least = index.saturating_mul(TABLE_VERSIONS_PER_INDEX).min(u64::MAX / 2);
            map.tables.version = map.tables.version.max(least);
            Arc::new(map)
        });
        self.found(cx, id, members, position, map);
    }

    fn found(
        &mut self,
        cx: &mut Context,
        id: ReplicaId,
        members: Membership,
        position: Position,
        map: Option<Arc<ClusterMap>>,
    ) {
        self.disown_checkpoints(cx);
        self.meta = Self::first_meta(id, members.clone());
        (self.meta.term, self.meta.commit) = (position.term, position.index);
        (self.engine, self.journal) = (Engine::out(Log::after(position)), Journal::default());
        self.machine.found(&cx.limits, position, members, map);
        self.stage = Stage::Founding;
    }

    /// What the replica was made from stays on the disk until the new checkpoint has replaced it.
    pub(super) fn continue_founding(&mut self, cx: &mut Context) {
        if self.secure(cx) {
            self.stage = Stage::Whole;
            self.restart_journal(cx, Origin::Checkpoint(self.applied_position()));
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{History, OrderStep, Placement, Reign};
    use embedps_table::{Init, Optimizer, Rate, TableId, TableSpec};

    use super::*;
    use crate::node::map_with;

    const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

    fn order(map: ClusterMap, tables: Vec<Table>) -> Order {
        Order {
            shard: ShardId::CATALOG,
            step: OrderStep::Begin,
            replica: ReplicaId(1),
            history: History::default(),
            source: Source::Nothing,
            map: map.into(),
            tables,
            voters: Vec::new(),
            given_up: Vec::new(),
            force: false,
        }
    }

    #[test]
    fn a_table_that_a_rival_map_has_in_place_does_not_stay_staged() {
        let mut ours = map_with(Placement { members: Membership::default(), target: Vec::new() });
        let (table, mut rival) = (Table::new(TableId(1), "t".into(), SPEC), ours.clone());
        ours.tables.keep(Table { staged: Some(7), ..table.clone() });
        rival.tables.keep(table);
        ours.advance_to(Position { index: 2, term: 1, reign: Reign(1) });
        rival.advance_to(Position { index: 2, term: 1, reign: Reign(2) });
        let order = order(ours, Vec::new());
        let map = Takeover { order, committed_map: Some(rival.into()) }.map(None, None);
        assert!(map.tables.named("t").is_some(), "it stays staged, and will be dropped");
    }

    #[test]
    fn a_rate_that_the_plan_keeps_undoes_nothing_that_the_log_has_done_since() {
        let table = |id| Table::new(TableId(id), format!("t{id}"), SPEC);
        let with_rate = |id, version| Table { rate: Rate::chosen(version as f32), version, ..table(id) };
        let mut planned = map_with(Placement { members: Membership::default(), target: Vec::new() });
        planned.advance_to(Position { index: 2, term: 1, reign: Reign(1) });
        let mut logged = planned.clone();
        logged.advance_to(Position { index: 3, term: 1, reign: Reign(1) });
        (1..=3).for_each(|id| planned.tables.keep(table(id)));
        [with_rate(1, 7), table(2)].into_iter().for_each(|it| logged.tables.keep(it));
        let order = order(planned, (1..=3).map(|id| with_rate(id, 3 + id)).collect());
        let map = Takeover::new(order).map(None, Some(&logged.into()));
        assert_eq!(map.tables.tables, [with_rate(1, 7), with_rate(2, 5)]);
    }
}
