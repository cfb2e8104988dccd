//! Which tables a shard has, once it has followed a map. `crates/model` checks these rules.
//!
//! `embedps recover` keeps one line of maps, and merges nothing into it. A shard may have followed another line, and may return long
//! after that command. So each shard decides for itself: it drops a table only for a map that descends from the one that it has
//! the table from. Any other table that the map lacks is [parked](Doubt::Parked), and a stricter lifetime stays
//! [unconfirmed](Doubt::Unconfirmed). Only a [`Ruling`] of the operator ends such a doubt. If `recover` sees that an `alter` may be
//! lost, it also [suspends](embedps_table::Suspension) the lifetime in the map itself.
//!
//! A tombstone proves nothing here. The other line may have trained the table further, or have given its ID to another.

use std::borrow::Cow;
use std::collections::{BTreeSet, VecDeque};

use embedps_table::{Doubt, Table, TableEdit, TableId, TableSet};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Level, MAX_TABLES};

/// What the operator decides about a table that shards have in doubt. Since level 3.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ruling {
    /// Puts a parked table into the map. Ignored if its name or its ID is taken.
    Adopt(Box<Table>),
    /// Has every shard delete the parked table with this ID. One that the map has is not concerned.
    Discard(TableId),
    /// Has every shard apply the lifetime that the map has for this table.
    Confirm(TableId),
    /// Has the shards that have lost this table's rows serve it, with initial values.
    AcceptGaps(TableId),
}

/// What a map remembers of them, for the shards that are away.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rulings {
    /// The tables whose lifetimes have been confirmed or altered since the catalog's last `recover`.
    pub confirmed: BTreeSet<TableId>,
    /// Oldest first. A shard that misses one that gives way keeps that table parked.
    pub discarded: VecDeque<TableId>,
    /// The tables for whose lost rows the operator has accepted initial values, in or since the catalog's last `recover`.
    pub with_gaps: BTreeSet<TableId>,
}

impl ClusterMap {
    /// What a shard makes of its `own` tables. `descends` says whether this map comes from the one that gave it those.
    pub fn tables_for_shard(&self, own: &TableSet, descends: bool) -> Cow<'_, TableSet> {
        let (mut tables, mut find) = (Cow::Borrowed(&self.tables), self.tables.finder());
        for table in &own.tables {
            let listed = find(table.id);
            let Some(doubt) = self.doubt_about(table, listed, descends) else { continue };
            let kept = match listed.filter(|_| doubt == Doubt::Unconfirmed) {
                Some(it) if self.level >= Level::FOURTH => {
                    Table { spec: it.spec.suspend(), ..it.in_doubt(doubt) }
                }
                other => other.unwrap_or(table).in_doubt(doubt),
            };
            tables.to_mut().put(kept);
        }
        tables
    }

    fn doubt_about(&self, own: &Table, listed: Option<&Table>, descends: bool) -> Option<Doubt> {
        let doubt = own.doubt();
        let is_discarded = || self.rulings.discarded.contains(&own.id);
        match listed {
            Some(listed) if own.is_rival_of(listed) => (!is_discarded()).then_some(Doubt::Rival),
            _ if descends && doubt.is_none() => None,
            Some(listed) if listed.staged.is_none() => {
                let is_due =
                    listed.spec.is_stricter_than(&own.spec) && !self.rulings.confirmed.contains(&own.id);
                is_due.then_some(Doubt::Unconfirmed)
            }
            // The restore of a table that the map has only staged may have ended in the other line.
            _ if is_discarded() || (descends && !own.is_parked()) => None,
            _ if own.staged.is_some() || doubt == Some(Doubt::ParkedWhileLoading) => {
                Some(Doubt::ParkedWhileLoading)
            }
            _ => Some(Doubt::Parked),
        }
    }

    /// Call it only for the version of the tables that the ruling was made for, so that a late copy does nothing.
    pub(crate) fn rule(&mut self, ruling: &Ruling) {
        let mut version = self.tables.version.saturating_add(1);
        match ruling {
            Ruling::Adopt(table) => {
                if self.tables.named(&table.name).is_some() || self.tables.get(table.id).is_some() {
                    return;
                }
                // A client's handle follows restores by the origin, which no two tables may share.
                let is_shared = self.tables.tables.iter().any(|it| it.origin == table.origin);
                let origin = if is_shared { table.id } else { table.origin };
                version = version.max(table.id.0.saturating_add(1));
                self.tables.put(Table {
                    version,
                    origin,
                    staged: None,
                    former_names: Vec::new(),
                    fence: Default::default(),
                    ..(**table).clone()
                });
                self.tables.free_taken_names();
                self.rulings.discarded.retain(|id| *id != table.id);
                self.vacated.retain(|it| it.id != table.id);
                self.confirm(table.id);
                // With its own origin it counts as a table that began empty.
                if table.origin == table.id {
                    self.accept_gaps(table.id);
                }
            }
            Ruling::Discard(id) => {
                self.vacated.retain(|it| it.id != *id || !it.is_parked());
                let discarded = &mut self.rulings.discarded;
                discarded.push_back(*id);
                discarded.drain(..discarded.len().saturating_sub(MAX_TABLES));
            }
            Ruling::Confirm(id) => {
                self.confirm(*id);
                if let Some(table) = self.tables.in_place(*id).filter(|it| !it.spec.suspended.is_none()) {
                    self.tables.put(Table { spec: table.spec.confirm(), version, ..table.clone() });
                }
            }
            Ruling::AcceptGaps(id) => self.accept_gaps(*id),
        }
        self.tables.version = version;
    }

    /// Call it after an edit. To alter a lifetime confirms it, unless only its admission changes.
    pub(crate) fn confirm_altered(&mut self, before: &TableSet, table: TableId, edit: &TableEdit) {
        let is_recovered = self.level >= Level::THIRD && self.catalog.members.history.first_index > 0;
        let is_of_lifetime =
            matches!(edit, TableEdit::Alter(it) | TableEdit::AlterAtRate(it) if it.aspects.lifetime);
        let is_of_admission = before.get(table).zip(self.tables.get(table)).is_some_and(|(old, new)| {
            let (old, new) = (old.spec, new.spec);
            let keeps_the_rest = (old.expire_after_s, old.capacity) == (new.expire_after_s, new.capacity);
            self.level >= Level::FOURTH && keeps_the_rest && old.admission != new.admission
        });
        if is_recovered && is_of_lifetime && !is_of_admission && self.tables.version != before.version {
            self.confirm(table);
        }
    }

    /// For `embedps recover`, once the tables have the first version of the new history: suspends what the order's tables have.
    pub fn suspend_like(&mut self, ordered: &TableSet) {
        let is_due = |it: &&mut Table| ordered.get(it.id).is_some_and(|it| !it.spec.suspended.is_none());
        let version = self.tables.version;
        for table in self.tables.tables.iter_mut().filter(is_due).filter(|it| it.staged.is_none()) {
            (table.spec, table.version) = (table.spec.suspend(), version);
        }
    }

    /// For `embedps recover`, once the map has the first position of the new history.
    ///
    /// It reserves the last names of the `parked` tables. Otherwise a worker that restarts would create them anew, and train on empty rows.
    pub fn begin_line(&mut self, parked: &[Table]) {
        self.last_decision = (self.level >= Level::THIRD).then(|| self.lineage.last());
        self.rulings.confirmed.clear();
        for table in parked.iter().filter(|_| self.level >= Level::SECOND) {
            let is_free = self.tables.tables.iter().all(|it| it.id != table.id && it.name != table.name);
            if is_free && self.vacancy(&table.name).is_none() {
                self.vacated.push(table.clone());
            }
        }
    }

    fn accept_gaps(&mut self, table: TableId) {
        self.rulings.with_gaps.insert(table);
        self.rulings.with_gaps.retain(|id| self.tables.has_in_place(*id));
    }

    fn confirm(&mut self, table: TableId) {
        self.rulings.confirmed.insert(table);
        self.rulings.confirmed.retain(|id| self.tables.get(*id).is_some());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;
    use crate::{ClusterId, Durability, Membership, Placement, Settings};

    const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    const ID: TableId = TableId(1);

    fn table(name: &str, expire_after_s: Option<u32>) -> Table {
        Table::new(ID, name.into(), TableSpec { expire_after_s, ..SPEC })
    }

    fn set(table: Table) -> TableSet {
        TableSet { version: 1, tables: vec![table] }
    }

    fn map(tables: impl IntoIterator<Item = Table>) -> ClusterMap {
        let placement = Placement { members: Membership::default(), target: Vec::new() };
        let settings =
            Settings { shards: 1, replicas: 1, durability: Durability::Disk, grace: Duration::ZERO };
        let tables = TableSet { version: 9, tables: Vec::from_iter(tables) };
        ClusterMap { tables, ..ClusterMap::new(ClusterId(1), settings, vec![placement.clone()], placement) }
    }

    /// The shard takes the first map after a `recover`, and then one that descends from that.
    fn cross_over(map: &ClusterMap, own: Table) -> TableSet {
        map.tables_for_shard(&map.tables_for_shard(&set(own), false), true).into_owned()
    }

    fn after(ruling: Ruling, map: &ClusterMap, own: &TableSet) -> (ClusterMap, TableSet) {
        let mut map = map.clone();
        map.rule(&ruling);
        let tables = map.tables_for_shard(own, true).into_owned();
        (map, tables)
    }

    #[test]
    fn a_table_is_dropped_only_for_a_map_that_descends_from_its_own() {
        assert!(map([]).tables_for_shard(&set(table("t", None)), true).tables.is_empty());
        let parked = cross_over(&map([]), table("t", Some(5)));
        assert_eq!(
            (parked.tables[0].doubt(), parked.tables[0].spec.expire_after_s),
            (Some(Doubt::Parked), None)
        );
        assert!(parked.served(ID).is_none());

        assert!(after(Ruling::Discard(ID), &map([]), &parked).1.tables.is_empty());
        let adopted = Table { name: "u".into(), ..parked.tables[0].clone() };
        let (map, tables) = after(Ruling::Adopt(adopted.into()), &map([]), &parked);
        assert!(tables == map.tables && tables.served(ID).is_some_and(|it| it.name == "u"));
    }

    #[test]
    fn a_restored_table_outlasts_a_map_that_takes_it_for_staged_and_abandons_it() {
        let staged = Table { staged: Some(7), ..table("t", None) };
        for (own, doubt) in [(table("t", None), Doubt::Parked), (staged.clone(), Doubt::ParkedWhileLoading)] {
            let parked = cross_over(&map([staged.clone()]), own);
            assert_eq!(map([]).tables_for_shard(&parked, true).tables[0].doubt(), Some(doubt));
        }
    }

    #[test]
    fn only_a_stricter_lifetime_waits_for_the_operator() {
        let bounded = map([table("t", Some(5))]);
        for own in [Some(4), Some(5)] {
            assert_eq!(cross_over(&bounded, table("t", own)), bounded.tables);
        }
        for own in [Some(6), None] {
            let spared = cross_over(&bounded, table("t", own));
            assert_eq!(spared.served(ID).map(|it| it.spec.expire_after_s), Some(None));
            let (map, tables) = after(Ruling::Confirm(ID), &bounded, &spared);
            assert_eq!(tables, map.tables);
        }
    }

    #[test]
    fn two_tables_with_one_id_never_share_rows() {
        let wider = Table { version: 5, ..Table::new(ID, "t".into(), TableSpec { dim: 2, ..SPEC }) };
        for listed in [wider, table("other", None)] {
            let own = cross_over(&map([listed.clone()]), table("t", None));
            // A new version hides that their first names differ.
            let later = map([Table { version: 7, ..listed }]);
            let own = later.tables_for_shard(&own, true).into_owned();
            assert_eq!((own.tables[0].doubt(), own.tables[0].spec.dim), (Some(Doubt::Rival), 1));
            assert_eq!(map([]).tables_for_shard(&own, true).tables[0].doubt(), Some(Doubt::Parked));
            let (map, tables) = after(Ruling::Discard(ID), &later, &own);
            assert_eq!(tables, map.tables);
        }
    }
}
