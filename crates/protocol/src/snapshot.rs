//! The steps of a snapshot, which go through each shard's log, and those of a restore, which go through the catalog's.

use embedps_table::{Cursor, Rate, Table, TableId, TableSet, TableSpec};
use serde::{Deserialize, Serialize};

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
    #[error("the rows that changed since the cut took more memory than a snapshot may have")]
    OutOfRoom,
    #[error("it has restarted or was built since the cut, or gave it up for its silence or for later ones")]
    Unknown,
}

/// A restore loads *staged* tables, which no client sees, and then puts all of them in place with one change of the
/// map. `key` is drawn by the asker. A late copy of any step does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RestoreStep {
    /// Stages empty tables with these names, definitions and learning rates, and drops those of any other restore.
    /// Ignored unless the tables still have this version.
    Begin { key: u64, tables_version: u64, tables: Vec<(String, TableSpec, Rate)> },
    /// The staged tables take the places of those with their names, which are dropped.
    Finish { key: u64 },
    /// Drops the staged tables.
    Abandon { key: u64 },
}

impl RestoreStep {
    /// `id_step` lies between the IDs of new tables.
    pub(crate) fn apply(&self, set: &mut TableSet, id_step: u64) {
        match *self {
            Self::Begin { key, tables_version, ref tables } if tables_version == set.version => {
                set.tables.retain(|table| table.staged.is_none());
                set.version = set.version.saturating_add(1);
                for (name, spec, rate) in tables {
                    set.version = set.version.saturating_add(id_step);
                    let table = Table::new(TableId(set.version), name.clone(), *spec);
                    set.tables.push(Table { rate: *rate, staged: Some(key), ..table });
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
                        let origin = old.filter(|old| old.spec == new.spec).map_or(new.id, |old| old.origin);
                        // With this version, a request for it waits for a shard to have dropped the old one.
                        set.tables[at] = Table { origin, staged: None, version: set.version, ..new.clone() };
                    }
                }
                // The restore was ordered to replace these, and has seen every shard save the rows of the new ones.
                set.tables.retain(|table| !replaced.contains(&table.id));
            }
            // A staged table has only rows from the snapshot, and its restore has reported no success.
            Self::Abandon { key } if set.staged_by(key).next().is_some() => {
                set.version = set.version.saturating_add(1);
                set.tables.retain(|table| table.staged != Some(key));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer};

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
        begin(7, &old).apply(&mut set, 1);
        assert!(set.visible().eq(&old.tables) && set.named("new").is_none(), "a staged table shows");

        RestoreStep::Finish { key: 7 }.apply(&mut set, 1);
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
    fn a_late_step_changes_nothing() {
        let mut set = existing();
        let first = [begin(7, &set), RestoreStep::Finish { key: 7 }, RestoreStep::Abandon { key: 7 }];
        first[0].apply(&mut set, 1);
        let second = [begin(8, &set), RestoreStep::Finish { key: 8 }, RestoreStep::Abandon { key: 8 }];
        let assert_idle = |steps: &[RestoreStep], set: &TableSet| {
            let mut after = set.clone();
            steps.iter().for_each(|step| step.apply(&mut after, 1));
            assert!(after == *set, "a late step has changed the tables");
        };
        second[0].apply(&mut set, 1);
        assert_eq!(set.tables.len(), 6);
        first.chunks(1).for_each(|step| assert_idle(step, &set));
        second[1].apply(&mut set, 1);
        second.chunks(1).for_each(|step| assert_idle(step, &set));
    }
}
