//! The steps of a snapshot, which go through each shard's log, and those of a restore, which go through the catalog's.

use std::collections::{BTreeMap, BTreeSet};

use embedps_table::{Cursor, Init, Loss, Optimizer, Rate, Table, TableId, TableSet, TableSpec};
use serde::{Deserialize, Serialize};

use crate::Level;

/// The parts of a restore meet in one more staged table, the *ledger*. It has this in its name.
pub const LEDGER_INFIX: &str = ".restore-";
/// That of a ledger, which may also have a capacity.
pub const LEDGER_SPEC: TableSpec = TableSpec::new(3, Optimizer::Sgd { lr: 0.0 }, Init::Zeros, 0);

/// What a snapshot asks of one shard. `key` is drawn by the asker, so nobody else can end its cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum CutStep {
    /// Has every replica keep these tables as they are at this entry, whose index names the *cut*. A replica that
    /// has a cut with this key keeps that and answers with it, since a copy of the request may come after the answer.
    Take { key: u64, tables: Vec<TableId> },
    /// The rows before `to` have been read, and the others are still wanted. [`Cursor::END`] ends the cut, and so does a
    /// [lease](crate::Settings::lease) without this step.
    Advance { key: u64, to: Cursor },
}

/// Why a replica does not hold a cut. Another may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum CutFate {
    #[error("it has too little memory for so many snapshots at once")]
    OutOfRoom,
    #[error("it has restarted or was built since the cut, or gave it up for its silence or for later ones")]
    Unknown,
    #[error("its disk was too slow for the rows that training changed since the cut")]
    SlowDisk,
    #[error("its disk has no room for the rows that training changed since the cut")]
    FullDisk,
    #[error("its disk failed to keep the rows that training changed since the cut")]
    BadDisk,
}

impl From<Loss> for CutFate {
    fn from(loss: Loss) -> Self {
        match loss {
            Loss::Ended => Self::Unknown,
            Loss::NoMemory => Self::OutOfRoom,
            Loss::SlowDisk => Self::SlowDisk,
            Loss::FullDisk => Self::FullDisk,
            Loss::BadDisk => Self::BadDisk,
        }
    }
}

/// A restore or a clone loads *staged* tables, which no client sees, and then puts all of them in place with one change of the
/// map. `key` is drawn by the asker. A late copy of any step does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RestoreStep {
    /// As [`Self::Begin`], but ends all other restores. Only in the logs of earlier releases.
    BeginAlone { key: u64, tables_version: u64, tables: Vec<(String, TableSpec, Rate)> },
    /// The staged tables take the places of those with their names, which are dropped.
    Finish { key: u64 },
    /// Drops the staged tables.
    Abandon { key: u64 },
    /// Stages empty tables with these names, definitions and learning rates, and ends the restores that load any of those names.
    /// Ignored unless the tables still have this version.
    Begin { key: u64, tables_version: u64, tables: Vec<(String, TableSpec, Rate)> },
    /// As [`Self::Finish`] if that would replace no table, and otherwise as [`Self::Abandon`].
    FinishAsNew { key: u64 },
    /// Says that the restore goes on, which it must within each [lease](crate::Settings::lease). It is never logged.
    Renew { key: u64 },
    /// Drops this version of a table to make room. Its names stay reserved until a table takes its place. Since level 2.
    Vacate { id: TableId, version: u64 },
    /// Frees such a name or a table's former one, and is refused for any other. Since level 2.
    Release { name: String },
    /// As [`Self::Finish`] if that would [replace](TableSet::replaced_by) just these tables, and otherwise nothing. Since level 3.
    Replace { key: u64, replaced: Vec<TableId> },
}

impl RestoreStep {
    /// `id_step` lies between the IDs of new tables.
    pub(crate) fn apply(&self, set: &mut TableSet, id_step: u64, level: Level) {
        match *self {
            Self::Begin { key, tables_version, ref tables }
            | Self::BeginAlone { key, tables_version, ref tables }
                if tables_version == set.version =>
            {
                let names: BTreeSet<_> = tables.iter().map(|(name, ..)| name).collect();
                let is_rival =
                    |it: &&Table| matches!(self, Self::BeginAlone { .. }) || names.contains(&it.name);
                let ended: BTreeSet<_> =
                    set.tables.iter().filter(is_rival).filter_map(|it| it.staged).collect();
                let rivals =
                    set.tables.extract_if(.., |it| it.staged.is_some_and(|key| ended.contains(&key)));
                // At level 1 a staged table reserves no name.
                let mut reserved = BTreeMap::from_iter(rivals.map(|it| (it.name, it.former_names)));
                set.version = set.version.saturating_add(1);
                for (name, spec, rate) in tables {
                    set.version = set.version.saturating_add(id_step);
                    let table = Table::new(TableId(set.version), name.clone(), *spec);
                    let former_names = reserved.remove(name).unwrap_or_default();
                    set.tables.push(Table { rate: *rate, staged: Some(key), former_names, ..table });
                }
            }
            Self::Finish { key } if set.staged_by(key).next().is_some() => {
                set.version = set.version.saturating_add(1);
                let mut replaced = Vec::new();
                for at in 0..set.tables.len() {
                    let new = &set.tables[at];
                    if new.staged == Some(key) {
                        let old = set.named(&new.name);
                        replaced.extend(old.map(|old| old.id));
                        // With this version, a request for it waits for a shard to have dropped the old one.
                        let mut placed = Table { staged: None, version: set.version, ..new.clone() };
                        if let Some(old) = old.filter(|old| old.spec.is_like(&new.spec)) {
                            (placed.origin, placed.former_names) = (old.origin, old.former_names.clone());
                            placed.spec = new.spec.with_marks_of(&old.spec);
                        }
                        if let Some(old) = old.filter(|_| level >= Level::SECOND) {
                            placed.former_names.clone_from(&old.former_names);
                        }
                        set.tables[at] = placed;
                    }
                }
                // The restore was ordered to replace these, and has seen every shard save the rows of the new ones.
                set.tables.retain(|table| !replaced.contains(&table.id));
                set.free_taken_names();
            }
            Self::FinishAsNew { key } if set.is_replaced_by(key) => {
                Self::Abandon { key }.apply(set, id_step, level)
            }
            Self::FinishAsNew { key } => Self::Finish { key }.apply(set, id_step, level),
            // A staged table has only rows from the snapshot, and its restore has reported no success.
            Self::Abandon { key } if set.staged_by(key).next().is_some() => {
                set.version = set.version.saturating_add(1);
                set.tables.retain(|table| table.staged != Some(key));
            }
            _ => {}
        }
    }
}

/// The keys of the restores that would replace a table which has only now got its name, and which nobody meant them to.
pub(crate) fn restores_crossed_by_renames(before: &TableSet, after: &TableSet) -> Vec<u64> {
    let renamed = after.visible().filter(|new| before.get(new.id).is_some_and(|old| old.name != new.name));
    renamed
        .flat_map(|new| after.tables.iter().filter(|it| it.name == new.name))
        .filter_map(|it| it.staged)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPEC: TableSpec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

    fn existing() -> TableSet {
        let table = |(id, name): (u64, &str)| Table::new(TableId(id), name.into(), SPEC);
        TableSet { version: 3, tables: [(1, "same"), (2, "wider"), (3, "other")].map(table).into() }
    }

    fn begin(key: u64, set: &TableSet) -> RestoreStep {
        let tables = [("same", SPEC), ("wider", TableSpec { dim: 2, ..SPEC }), ("new", SPEC)];
        let tables = tables.map(|(name, spec)| (name.into(), spec, Rate::chosen(0.5))).into();
        RestoreStep::Begin { key, tables_version: set.version, tables }
    }

    #[test]
    fn staged_tables_are_hidden_until_all_take_their_places_at_once() {
        let (old, mut set) = (existing(), existing());
        begin(7, &old).apply(&mut set, 1, Level::SECOND);
        assert!(set.visible().eq(&old.tables) && set.named("new").is_none(), "a staged table shows");

        RestoreStep::Finish { key: 7 }.apply(&mut set, 1, Level::SECOND);
        let rates: Vec<_> = set.tables.iter().map(|table| (&*table.name, table.rate.lr)).collect();
        assert_eq!(
            rates,
            [("other", 1.0), ("same", 0.5), ("wider", 0.5), ("new", 0.5)],
            "an old table stays"
        );
        assert_eq!(set.successor(&old.tables[0]), set.named("same"));
        assert!(old.tables[1..].iter().all(|table| set.successor(table).is_none()));
    }

    #[test]
    fn a_clone_loads_beside_a_restore_and_replaces_nothing() {
        let mut set = existing();
        begin(7, &set).apply(&mut set, 1, Level::SECOND);
        for (key, name) in [(8, "clone"), (9, "other")] {
            let tables = vec![(name.into(), SPEC, Rate::chosen(0.5))];
            RestoreStep::Begin { key, tables_version: set.version, tables }.apply(&mut set, 1, Level::SECOND);
        }
        [8, 9].into_iter().for_each(|key| RestoreStep::FinishAsNew { key }.apply(&mut set, 1, Level::SECOND));
        assert_eq!([7, 8, 9].map(|key| set.staged_by(key).count()), [3, 0, 0]);
        assert!(set.named("clone").is_some() && set.named("other") == existing().named("other"));
    }

    #[test]
    fn a_late_step_changes_nothing() {
        let mut set = existing();
        let first = [begin(7, &set), RestoreStep::Finish { key: 7 }, RestoreStep::Abandon { key: 7 }];
        first[0].apply(&mut set, 1, Level::SECOND);
        let second = [begin(8, &set), RestoreStep::Finish { key: 8 }, RestoreStep::Abandon { key: 8 }];
        let assert_idle = |steps: &[RestoreStep], set: &TableSet| {
            let mut after = set.clone();
            steps.iter().for_each(|step| step.apply(&mut after, 1, Level::SECOND));
            assert!(after == *set, "a late step has changed the tables");
        };
        second[0].apply(&mut set, 1, Level::SECOND);
        assert_eq!(set.tables.len(), 6);
        first.chunks(1).for_each(|step| assert_idle(step, &set));
        second[1].apply(&mut set, 1, Level::SECOND);
        second.chunks(1).for_each(|step| assert_idle(step, &set));
    }
}
