//! The cluster map: the nodes, where each shard lives, and the tables.
//!
//! The catalog decides it, and every node holds a copy that may be out of date. That is safe,
//! because who may answer for a shard is decided by the shard's own log, never by the map.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_table::{Rate, Table, TableEdit, TableId, TableSet, TableSpec};
use serde::{Deserialize, Serialize};

use crate::membership::{Membership, Placement};
use crate::node_info::{NodeInfo, NodeState};
use crate::settings::Settings;
use crate::snapshot::restores_crossed_by_renames;
use crate::tombstones::NextWriterIds;
use crate::{
    Address, Claim, ClusterId, Level, Lineage, Position, Prefix, Ranges, RestoreStep, Routing, Ruling,
    Rulings, ShardId, SplitChange, Splitting, TableLoad, Team, Tombstones, Verdict,
};

/// The catalog's reigns that a map remembers, counting only those in which it changed.
const MAX_MAP_REIGNS: usize = 32;

/// Everything the catalog decides.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct ClusterMap {
    pub cluster: ClusterId,
    /// The index in the catalog's log of the last change.
    pub version: u64,
    /// Of the changes so far. A catalog that was rolled back uses the same versions again, for other maps.
    pub lineage: Lineage,
    pub settings: Settings,
    /// Whether an operator has paused repairs and balancing.
    pub repairs_paused: bool,
    /// See [`crate::Levels`].
    pub level: Level,
    pub nodes: BTreeMap<Address, NodeInfo>,
    /// By shard number.
    pub shards: Vec<Placement>,
    /// Of as many shards.
    pub routing: Routing,
    pub catalog: Placement,
    pub tables: TableSet,
    /// See [`Change::Quota`].
    pub quotas: BTreeMap<Prefix, u64>,
    pub splitting: Splitting,
    pub tombstones: Arc<Tombstones>,
    /// See [`RestoreStep::Vacate`].
    pub vacated: Vec<Table>,
    /// Of the tables that have come by a restore or a clone.
    pub loads: BTreeMap<TableId, TableLoad>,
    /// Of the last change that was not [of placement](Change::is_of_placement), or of the last `recover`. Since level 3.
    pub last_decision: Option<Position>,
    pub rulings: Rulings,
    /// Of the names that have a tombstone. Since level 3.
    pub next_writer_ids: Arc<NextWriterIds>,
    /// Of the tables that were staged with a team's token, or vacated for such a one. Since level 4.
    pub loading_teams: BTreeMap<TableId, Team>,
}

/// One edit of the map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Change {
    /// Adds a node, changes it or, with `None`, removes it.
    Node(Address, Option<NodeInfo>),
    Target(ShardId, Vec<Address>),
    /// Ignored unless it is newer than what the map has.
    Members(ShardId, Membership),
    /// Ignored if the name is taken.
    CreateTable(String, TableSpec),
    DropTable(TableId),
    /// Ignored unless the table still has this [`Table::version`], so that a late copy undoes no later change.
    SetRate {
        id: TableId,
        version: u64,
        rate: Rate,
    },
    /// Changes what is given, and keeps the rest.
    Repairs {
        paused: Option<bool>,
        grace: Option<Duration>,
    },
    Restore(RestoreStep),
    /// See [`TableSet::edit`].
    EditTable {
        id: TableId,
        version: u64,
        edit: TableEdit,
    },
    /// Ignored unless it is higher.
    Level(Level),
    /// Sets what the tables under the prefix may [reserve](Prefix::reserved), in bytes, or lifts that bound.
    Quota(Prefix, Option<u64>),
    Split(SplitChange),
    /// Every shard has forgotten the writer, at this team's request. It gives the tables a new version. Since level 2.
    WriterForgotten(Team, Arc<str>),
    /// Ignored unless the tables still have this version. Since level 3.
    Rule {
        tables_version: u64,
        ruling: Ruling,
    },
    /// As [`Self::WriterForgotten`], with the ID that the name has since. Since level 3.
    WriterIdForgotten {
        team: Team,
        name: Arc<str>,
        next_id: u64,
    },
    /// This team has staged the tables with this key. Since level 4.
    StagedBy {
        key: u64,
        team: Team,
    },
}

impl Change {
    /// Whether it only concerns nodes and where replicas are, which the catalog would find out or decide again.
    pub fn is_of_placement(&self) -> bool {
        matches!(self, Self::Node(..) | Self::Target(..) | Self::Members(..))
    }

    /// Whether an earlier request that [needs a fence](crate::Op::needs_fence) could undo it.
    pub fn overtakes_requests(&self) -> bool {
        !matches!(
            self,
            Self::Target(..)
                | Self::Members(..)
                | Self::CreateTable(..)
                | Self::SetRate { .. }
                | Self::EditTable { edit: TableEdit::Alter(_) | TableEdit::AlterAtRate(_), .. }
        )
    }
}

/// The changes that turn one version of the map into the next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct MapDelta {
    pub from: Position,
    pub to: Position,
    pub changes: Vec<Change>,
}

/// Brings a copy of the map up to date.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapUpdate {
    /// For one who has no map, or a very old one.
    Whole(Arc<ClusterMap>),
    /// In order. Empty if there is nothing newer.
    Deltas(Vec<MapDelta>),
}

impl ClusterMap {
    /// With even ranges, and with neither nodes nor tables.
    pub fn new(cluster: ClusterId, settings: Settings, shards: Vec<Placement>, catalog: Placement) -> Self {
        Self {
            cluster,
            version: 1,
            lineage: Lineage::default(),
            settings,
            repairs_paused: false,
            level: Level::FIRST,
            quotas: BTreeMap::new(),
            splitting: Splitting::default(),
            tombstones: Arc::default(),
            vacated: Vec::new(),
            loads: BTreeMap::new(),
            last_decision: None,
            rulings: Rulings::default(),
            next_writer_ids: Arc::default(),
            loading_teams: BTreeMap::new(),
            nodes: BTreeMap::new(),
            routing: Routing { seed: 0, ranges: Ranges::even(shards.len()) },
            shards,
            catalog,
            tables: TableSet::default(),
        }
    }

    /// See [`Routing::seed`].
    pub fn with_seed(mut self, seed: u64) -> Self {
        self.seed = seed;
        self
    }

    /// Of a shard or the catalog.
    pub fn placement(&self, shard: ShardId) -> Option<&Placement> {
        if shard == ShardId::CATALOG { Some(&self.catalog) } else { self.shards.get(shard.0 as usize) }
    }

    /// Whether at least half of the active nodes pass the test.
    pub fn is_half_of_its_nodes(&self, test: impl Fn(&Address) -> bool) -> bool {
        let active = self.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
        2 * active.clone().filter(|(node, _)| test(node)).count() >= active.count()
    }

    /// Every shard that owns a range or is pending, and then the catalog.
    pub fn placements(&self) -> impl Iterator<Item = (ShardId, &Placement)> {
        (0..)
            .map(ShardId)
            .zip(&self.shards)
            .filter(|(shard, _)| !self.ranges.is_abandoned(*shard))
            .chain([(ShardId::CATALOG, &self.catalog)])
    }

    /// Applies the delta if it starts from this version, and says whether it did.
    pub fn apply(&mut self, delta: &MapDelta) -> bool {
        if delta.from != self.lineage.last() || delta.to.index <= self.version {
            return false;
        }
        self.advance_to(delta.to);
        delta.changes.iter().for_each(|change| self.edit(change));
        true
    }

    /// Gives the map the version of this entry of the catalog's log.
    pub fn advance_to(&mut self, position: Position) {
        self.version = position.index;
        self.lineage.extend(position, MAX_MAP_REIGNS);
    }

    /// That the catalog has committed this map.
    pub fn claim(&self) -> Claim {
        Claim { history: self.catalog.members.history.id, position: self.lineage.last() }
    }

    /// Whether this map came after the other, and by changes to it or by `embedps recover`.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.version > other.version && self.judge(&other.claim()) != Verdict::Contradicted
    }

    /// Whether it is the map of this claim, or has been made of that by changes. Then it lacks no table that was not dropped.
    pub fn comes_from(&self, claim: &Claim) -> bool {
        match self.judge(claim) {
            Verdict::Held | Verdict::Forgotten => true,
            Verdict::Replaced => self.lineage.has_forgotten(claim.position),
            Verdict::Ahead | Verdict::Contradicted => false,
        }
    }

    /// Whether it has forgotten the claim, or is half way to that.
    pub fn is_forgetting(&self, claim: &Claim) -> bool {
        self.lineage.has_forgotten(claim.position)
            || self.lineage.reigns_since(claim.position) > Some(MAX_MAP_REIGNS / 2)
    }

    /// Whether it is known to come after the map of this claim, by changes or because `embedps recover` has given that up.
    pub fn succeeds(&self, claim: &Claim) -> bool {
        matches!(self.judge(claim), Verdict::Held | Verdict::Replaced)
    }

    /// What it says of the claim for another map.
    pub fn judge(&self, claim: &Claim) -> Verdict {
        self.lineage.judge(&self.catalog.members.history, claim)
    }

    /// Makes one change, and leaves the version alone.
    pub fn edit(&mut self, change: &Change) {
        if self.level.max(change.level()) >= Level::THIRD && !change.is_of_placement() {
            self.last_decision = Some(self.lineage.last());
        }
        if let Change::Restore(RestoreStep::Replace { key, replaced }) = change {
            if self.tables.replaced_by(*key) == *replaced {
                self.edit(&Change::Restore(RestoreStep::Finish { key: *key }));
            }
            return;
        }
        if self.level == Level::FIRST {
            return self.carry_out(change);
        }
        if let Change::Node(..) = change {
            Arc::make_mut(&mut self.tombstones).nodes.follow(&self.nodes, change);
        }
        if change.is_of_placement() {
            return self.carry_out(change);
        }
        let before = Vec::from_iter(self.tables.visible().map(|table| table.id));
        self.carry_out(change);
        if self.level >= Level::FOURTH {
            self.tables.fence_displaced();
        }
        self.fill_vacancies();
        self.note_loads(change, &before);
        let mut find = self.tables.finder();
        for dropped in before.into_iter().filter(|id| find(*id).is_none()) {
            Arc::make_mut(&mut self.tombstones).add_table(dropped);
        }
    }

    fn carry_out(&mut self, change: &Change) {
        match change {
            Change::Node(address, Some(info)) => drop(self.nodes.insert(address.clone(), info.clone())),
            Change::Node(address, None) => drop(self.nodes.remove(address)),
            Change::Target(shard, target) => {
                if let Some(placement) = self.placement_mut(*shard) {
                    placement.target.clone_from(target);
                }
            }
            Change::Members(shard, members) => {
                if let Some(placement) = self.placement_mut(*shard)
                    && members.is_newer_than(&placement.members)
                {
                    placement.members.clone_from(members);
                }
            }
            Change::CreateTable(name, spec) => {
                if self.tables.named(name).is_none() {
                    self.tables.version = self.tables.version.saturating_add(self.table_id_step());
                    let id = TableId(self.tables.version);
                    self.tables.tables.push(Table::new(id, name.clone(), *spec));
                }
            }
            // An owner has named this very table. IDs are not used again, so a late request drops no other.
            Change::DropTable(id) => {
                if self.tables.get(*id).is_some() {
                    self.tables.version = self.tables.version.saturating_add(1);
                    self.tables.tables.retain(|table| table.id != *id);
                }
            }
            Change::EditTable { id, version, edit } if self.level < Level::SECOND => {
                drop(self.tables.edit_at_first_level(*id, *version, edit));
                self.limit_marks(*id);
            }
            Change::EditTable { id, version, edit } => {
                let before = self.tables.clone();
                drop(self.tables.edit(*id, *version, edit));
                if self.level >= Level::THIRD && edit.is_swap() {
                    crate::copies::unmark_strangers(&before, &mut self.tables);
                }
                if self.level >= Level::FOURTH {
                    self.tables.note_renames(&before);
                }
                self.confirm_altered(&before, *id, edit);
                self.limit_marks(*id);
                for key in restores_crossed_by_renames(&before, &self.tables) {
                    self.carry_out(&Change::Restore(RestoreStep::Abandon { key }));
                }
            }
            Change::Restore(step) => {
                let id_step = self.table_id_step();
                let before = (self.level >= Level::THIRD).then(|| self.tables.clone());
                step.apply(&mut self.tables, id_step, self.level);
                if let Some(before) = before {
                    crate::copies::unmark_strangers(&before, &mut self.tables);
                }
                self.follow_restore(step);
            }
            Change::StagedBy { key, team } => {
                self.loading_teams.extend(self.tables.staged_by(*key).map(|table| (table.id, *team)));
            }
            Change::WriterForgotten(team, name) => self.forget_writer(*team, name, None),
            Change::WriterIdForgotten { team, name, next_id } => {
                self.forget_writer(*team, name, Some(*next_id))
            }
            Change::Quota(prefix, Some(bytes)) => _ = self.quotas.insert(prefix.clone(), *bytes),
            Change::Quota(prefix, None) => _ = self.quotas.remove(prefix),
            Change::Split(change) => self.edit_split(change),
            Change::Rule { tables_version, ruling } if *tables_version == self.tables.version => {
                self.rule(ruling)
            }
            Change::Rule { .. } => {}
            Change::Level(level) => self.level = self.level.max(*level),
            Change::Repairs { paused, grace } => {
                self.repairs_paused = paused.unwrap_or(self.repairs_paused);
                self.settings.grace = grace.unwrap_or(self.settings.grace);
            }
            Change::SetRate { id, version, rate } => {
                if let Some(table) = self.tables.tables.iter_mut().find(|table| table.id == *id)
                    && table.version == *version
                    && table.spec.with_lr(rate.lr).validate().is_ok()
                {
                    self.tables.version = self.tables.version.saturating_add(1);
                    (table.rate, table.version) = (*rate, self.tables.version);
                }
            }
        }
    }

    /// Before level 3, a table does not remember which single settings were altered.
    fn limit_marks(&mut self, id: TableId) {
        if self.level < Level::THIRD {
            self.tables.tables.iter_mut().filter(|it| it.id == id).for_each(|it| it.spec.coarsen_marks());
        }
    }

    /// It depends on the reign, so a catalog that was rolled back gives out other IDs.
    fn table_id_step(&self) -> u64 {
        1 + u64::from(self.lineage.last().reign.0)
    }

    fn placement_mut(&mut self, shard: ShardId) -> Option<&mut Placement> {
        if shard == ShardId::CATALOG {
            Some(&mut self.catalog)
        } else {
            self.shards.get_mut(shard.0 as usize).filter(|_| !self.routing.ranges.is_abandoned(shard))
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer};

    use super::*;
    use crate::{Durability, Reign};

    #[test]
    fn a_catalog_that_has_gone_back_gives_a_new_table_another_id() {
        let placement = Placement { members: Membership::default(), target: Vec::new() };
        let saved = ClusterMap::new(
            ClusterId(1),
            Settings { shards: 1, replicas: 1, durability: Durability::Disk, grace: Duration::ZERO },
            vec![placement.clone()],
            placement,
        );
        let [forgotten, new] = [7, 8].map(|reign| {
            let (mut map, spec) =
                (saved.clone(), TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0));
            map.advance_to(Position { term: 2, index: 2, reign: Reign(reign) });
            map.edit(&Change::CreateTable("t".into(), spec));
            map.tables.tables[0].id
        });
        assert_ne!(forgotten, new, "an ID is given out again");
    }
}
