//! The writers' positions in a snapshot, and which of them each shard gets in a restore.
//!
//! A position says which batches one shard's rows hold. Where the rows of several shards are dealt out anew, it is true
//! of the result only if they all had the same.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use embedps_protocol::{ShardId, WriterState};
use embedps_table::Table;
use serde::{Deserialize, Serialize};

/// By the names of table and writer, the next batch. One that is not listed is 0.
type Positions = BTreeMap<String, BTreeMap<String, u64>>;

/// Shards with equal positions share an item, so there is only one after a barrier.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardPositions(Vec<Alike>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Alike {
    shards: Vec<u32>,
    positions: Positions,
}

impl ShardPositions {
    pub(crate) fn add(&mut self, shard: ShardId, writers: &[WriterState], tables: &[Table]) {
        let mut positions = Positions::new();
        for WriterState { name, positions: own, .. } in writers {
            for (id, position) in own {
                if let Ok(at) = tables.binary_search_by_key(id, |table| table.id) {
                    positions.entry(tables[at].name.clone()).or_default().insert(name.to_string(), *position);
                }
            }
        }
        self.insert(Alike { shards: vec![shard.0], positions });
    }

    pub(crate) fn merge<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        parts.flat_map(|part| &part.0).for_each(|alike| all.insert(alike.clone()));
        all
    }

    fn insert(&mut self, new: Alike) {
        match self.0.iter_mut().find(|old| old.positions == new.positions) {
            Some(old) => old.shards.extend(new.shards),
            None => self.0.push(new),
        }
    }

    /// Fails unless the positions hold however the rows are divided into shards.
    pub(crate) fn check_agreement(&self) -> Result<()> {
        let [one, other, ..] = &self.0[..] else { return Ok(()) };
        for (table, writers) in one.positions.iter().chain(&other.positions) {
            for writer in writers.keys() {
                let find =
                    |it: &Alike| it.positions.get(table).and_then(|all| all.get(writer)).map_or(0, |at| *at);
                let describe =
                    |it: &Alike| format!("{} on shard {}", find(it), it.shards.first().unwrap_or(&0));
                if find(one) != find(other) {
                    bail!(
                        "the snapshot's shards disagree on the position of writer {writer:?} in table {table:?}, which is \
                         {} and {}, so it fits only the cluster that it was taken of. Take one while the writers have \
                         flushed and wait",
                        describe(one),
                        describe(other)
                    );
                }
            }
        }
        Ok(())
    }

    /// Those for one shard of these tables. Unless [all agree](Self::check_agreement), it must be the snapshot's own shard.
    pub(crate) fn of<'a>(&self, shard: ShardId, tables: impl Iterator<Item = &'a Table>) -> Vec<WriterState> {
        let alike = self.0.iter().find(|alike| alike.shards.contains(&shard.0)).or(self.0.first());
        let mut states = Vec::new();
        for table in tables {
            for (name, position) in
                alike.and_then(|alike| alike.positions.get(&table.name)).into_iter().flatten()
            {
                states.push(WriterState {
                    name: (**name).into(),
                    holder: None,
                    positions: vec![(table.id, *position)],
                });
            }
        }
        states
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, TableId, TableSpec};

    use super::*;

    #[test]
    fn positions_that_differ_go_back_only_to_their_own_shards() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = [Table::new(TableId(1), "t".into(), spec)];
        let at = |position| {
            vec![WriterState { name: "w".into(), holder: None, positions: vec![(TableId(1), position)] }]
        };
        for other in [at(6), Vec::new()] {
            let mut parts = [ShardPositions::default(), ShardPositions::default()];
            parts[0].add(ShardId(0), &at(5), &tables);
            parts[1].add(ShardId(1), &at(5), &tables);
            let all = ShardPositions::merge(parts.iter());
            assert!(all.check_agreement().is_ok() && all.of(ShardId(9), tables.iter()) == at(5));

            parts[0].add(ShardId(2), &other, &tables);
            let all = ShardPositions::merge(parts.iter());
            assert!(all.check_agreement().is_err(), "shards that differ pass for agreeing");
            assert_eq!([1, 2].map(|shard| all.of(ShardId(shard), tables.iter())), [at(5), other]);
        }
    }
}
