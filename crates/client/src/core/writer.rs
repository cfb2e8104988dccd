//! A client that holds a writer's name: which batch may come next in each table, and which position it follows.
//!
//! Batches follow each other as a chain, which the shards check. A process joins that chain at the least position of all
//! shards, and may not jump over a batch that only some of them have.
//!
//! So it must have read the positions first. Taking the name reads those of the tables that are in place. A restore or a clone
//! brings a table with positions of its own, which are read before its first batch. The batches that this process had pushed to
//! the table before it may not be jumped over either.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{Batch, WriterTag};
use embedps_table::{Table, TableId};

use crate::Error;

pub(super) struct Writer {
    pub name: Arc<str>,
    pub holder: u64,
    /// A shard has said that the name is no longer this process's.
    pub is_fenced: bool,
    tables: BTreeMap<TableId, Progress>,
    /// By [origin](Table::origin), the newest of those tables.
    latest: BTreeMap<TableId, TableId>,
    /// Likewise by name, since a table that is restored after a drop has an origin of its own.
    named: BTreeMap<String, TableId>,
    /// The tables in which the name had positions when it was taken. The map of that time may have lacked some.
    pub inherited: BTreeSet<TableId>,
}

#[derive(Default)]
struct Progress {
    /// One past the last batch pushed since `known` was read.
    next: u64,
    /// The positions that the shards had then, and this process too.
    known: BTreeSet<u64>,
    /// A restore has undone batches, and the caller has not gone back yet. Any number may have been one of them.
    must_go_back: bool,
    /// One past the last batch that any shard had when `known` was read.
    stored: u64,
}

fn furthest_of(positions: impl Iterator<Item = u64>) -> u64 {
    positions.filter(|it| *it < Batch::UNKNOWN_POSITION).max().unwrap_or(0)
}

impl Progress {
    /// The position that every shard has once the batches so far are saved.
    fn reached(&self) -> u64 {
        self.known.first().map_or(self.next, |least| self.next.max(*least))
    }

    /// One past the last batch that was pushed or is owed.
    fn furthest(&self) -> u64 {
        furthest_of(self.known.iter().copied().chain([self.next]))
    }
}

impl Writer {
    pub(super) fn new(name: Arc<str>, holder: u64) -> Self {
        Self {
            name,
            holder,
            is_fenced: false,
            tables: BTreeMap::new(),
            latest: BTreeMap::new(),
            named: BTreeMap::new(),
            inherited: BTreeSet::new(),
        }
    }

    /// Whether the table may have come with positions that this process has not read. Putting a staged one in place changes it.
    pub(super) fn must_read(&self, table: &Table) -> bool {
        !self.tables.contains_key(&table.id)
            && (table.version != table.id.0 || self.inherited.contains(&table.id))
    }

    /// As [`Self::resume`], for such a table. But the caller has not gone back, so it owes what it had pushed before a restore.
    pub(super) fn join(&mut self, table: &Table, mut known: BTreeSet<u64>) {
        if !self.tables.contains_key(&table.id) {
            // The shards refuse such a batch themselves, and it is reported like any other.
            known.remove(&Batch::UNKNOWN_POSITION);
            let replaced = self
                .latest
                .get(&table.origin)
                .or_else(|| self.named.get(&table.name).filter(|id| **id < table.id));
            let owed = replaced.and_then(|id| self.tables.get(id)).map_or(0, Progress::furthest);
            let must_go_back = known.first().is_some_and(|least| *least < owed);
            let stored = furthest_of(known.iter().copied());
            known.extend(Some(owed).filter(|owed| known.last() < Some(owed)));
            self.tables.insert(table.id, Progress { next: 0, known, must_go_back, stored });
        }
    }

    /// A restore may put others in the place of these.
    pub(super) fn note_tables(&mut self, tables: &[Table]) {
        for table in tables.iter().filter(|table| self.tables.contains_key(&table.id)) {
            let last = self.latest.entry(table.origin).or_insert(table.id);
            *last = table.id.max(*last);
            if self.named.get(&table.name) < Some(&table.id) {
                self.named.insert(table.name.clone(), table.id);
            }
        }
    }

    /// The shards are at these positions, and the table's numbers may begin again.
    pub(super) fn resume(&mut self, table: TableId, mut known: BTreeSet<u64>) {
        let progress = self.tables.entry(table).or_default();
        let stored = furthest_of(known.iter().copied());
        // Batches that were pushed while the shards were asked may be in none of the answers.
        known.extend(Some(progress.next).filter(|next| known.last() < Some(next)));
        *progress = Progress { next: 0, known, must_go_back: false, stored };
    }

    /// Whether a shard had this batch of the table when the positions were last read.
    pub(super) fn is_replay(&self, table: TableId, number: u64) -> bool {
        self.tables.get(&table).is_some_and(|it| number < it.stored)
    }

    /// The tag of a push to these tables.
    pub(super) fn tag(&self, tables: &[Table], number: Option<u64>) -> Result<WriterTag, Error> {
        if self.is_fenced {
            return Err(Error::Fenced(self.name.clone()));
        }
        let is_unknown = |it: &Progress| it.known.contains(&Batch::UNKNOWN_POSITION);
        if number.is_some()
            && let Some(table) =
                tables.iter().find(|table| self.tables.get(&table.id).is_some_and(is_unknown))
        {
            return Err(Error::UnknownPosition { writer: self.name.clone(), table: table.name.clone() });
        }
        let batch = number.map(|number| self.batch(tables, number)).transpose().map_err(Error::Invalid)?;
        Ok(WriterTag { name: self.name.clone(), holder: self.holder, batch })
    }

    fn batch(&self, tables: &[Table], number: u64) -> Result<Batch, String> {
        if number > Batch::MAX_NUMBER || tables.len() > Batch::MAX_TABLES {
            let (numbers, tables) = (Batch::MAX_NUMBER, Batch::MAX_TABLES);
            return Err(format!("a batch has a number up to {numbers}, and at most {tables} tables"));
        }
        let (mut batch, unused) = (Batch { number, tables: Vec::new() }, Progress::default());
        for table @ Table { id, name, .. } in tables {
            if self.must_read(table) {
                return Err(format!("table {name:?} may have been restored; resume() says where to start"));
            }
            let progress = self.tables.get(id).unwrap_or(&unused);
            let reached = progress.reached();
            if number < progress.next {
                return Err(format!(
                    "batch {number} of table {name:?} comes after batch {}, but the numbers must rise; push a batch in \
                     one call, or call resume() to go back",
                    progress.next - 1
                ));
            }
            if progress.must_go_back && number > reached {
                return Err(format!(
                    "batch {number} of table {name:?} would pass batch {reached}, from which on the table lacks this \
                     writer's batches since it was restored or replaced; call resume(), which says where to start"
                ));
            }
            if let Some(passed) = progress.known.range(reached + 1..).next().filter(|next| **next <= number) {
                return Err(format!(
                    "batch {number} of table {name:?} would pass batch {}, which some shards lack; push that first, with \
                     no IDs if it is to be given up. resume() says where to start",
                    passed - 1
                ));
            }
            batch.tables.push((*id, reached));
        }
        batch.tables.sort_unstable();
        Ok(batch)
    }

    /// The batch is in the windows, or has been given up. Either way the next one follows it.
    pub(super) fn pushed(&mut self, batch: &Batch) {
        for (table, _) in &batch.tables {
            let Progress { next, must_go_back, .. } = self.tables.entry(*table).or_default();
            *must_go_back = false;
            *next = (*next).max(batch.number.min(Batch::MAX_NUMBER) + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;

    /// The position that the batch follows, if it is taken.
    fn push(writer: &mut Writer, number: u64) -> Option<u64> {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let batch = writer.tag(&[Table::new(TableId(1), "t".into(), spec)], Some(number)).ok()?.batch?;
        writer.pushed(&batch);
        Some(batch.tables[0].1)
    }

    #[test]
    fn numbers_rise_from_anywhere_and_pass_no_batch_that_only_some_shards_have() {
        let writer = &mut Writer::new("w".into(), 7);
        writer.resume(TableId(1), [11, 21].into());
        let follows = [30, 0, 0, 10, 21, 20, 30, 40].map(|number| push(writer, number));
        assert_eq!(follows, [None, Some(11), None, Some(11), None, Some(11), Some(21), Some(31)]);
    }

    #[test]
    fn a_batch_that_no_shard_has_yet_is_not_passed_after_a_resume() {
        let writer = &mut Writer::new("w".into(), 7);
        push(writer, 5);
        writer.resume(TableId(1), [0].into());
        assert_eq!([6, 5, 6].map(|number| push(writer, number)), [None, Some(0), Some(6)]);
    }
}
