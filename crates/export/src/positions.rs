//! The writers' positions in a snapshot, and which of them each shard gets in a restore.
//!
//! A position says which batches one shard's rows hold. Where the rows of several shards are dealt out anew, it is true
//! of the result only if they all had the same. Otherwise it becomes *unknown*: the rows are restored, and the writer can
//! neither resume nor push a batch until it is forgotten.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Batch, HashRange, ShardId, WriterState};
use embedps_table::Table;
use serde::{Deserialize, Serialize};

use crate::subject::ShardRange;

/// By the names of table and writer, the next batch. One that is not listed is 0, and `None` is unknown.
type Positions = BTreeMap<String, BTreeMap<String, Option<u64>>>;
/// By the name of a writer, the positions that shards had in the tables where they disagreed.
type Disputes = BTreeMap<String, BTreeSet<u64>>;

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
                    let position = Some(*position).filter(|it| *it != Batch::UNKNOWN_POSITION);
                    positions.entry(tables[at].name.clone()).or_default().insert(name.to_string(), position);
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

    pub(crate) fn keep_tables(&mut self, tables: &BTreeSet<&str>) {
        self.0.iter_mut().for_each(|alike| alike.positions.retain(|table, _| tables.contains(&**table)));
    }

    fn insert(&mut self, new: Alike) {
        match self.0.iter_mut().find(|old| old.positions == new.positions) {
            Some(old) => old.shards.extend(new.shards),
            None => self.0.push(new),
        }
    }

    /// What holds for rows from all these shards: a position on which they disagree is unknown.
    fn agreed(&self, is_source: impl Fn(&u32) -> bool, disputes: &mut Disputes) -> Positions {
        let sources = Vec::from_iter(self.0.iter().filter(|alike| alike.shards.iter().any(&is_source)));
        let mut agreed = Positions::new();
        for (table, writers) in sources.iter().flat_map(|alike| &alike.positions) {
            let agreed = agreed.entry(table.clone()).or_default();
            for (writer, position) in writers {
                agreed.entry(writer.clone()).or_insert_with(|| {
                    let find = |it: &Alike| it.positions.get(table)?.get(writer).copied();
                    let all: BTreeSet<_> = sources.iter().map(|it| find(it).unwrap_or(Some(0))).collect();
                    if all.len() > 1 && !all.contains(&None) {
                        disputes.entry(writer.clone()).or_default().extend(all.iter().flatten());
                    }
                    position.filter(|_| all.len() == 1)
                });
            }
        }
        agreed
    }

    pub(crate) fn count_shards(&self) -> usize {
        self.0.iter().map(|alike| alike.shards.len()).sum()
    }
}

/// Deals a snapshot's positions out to the ranges that get its rows.
pub(crate) struct Dealer {
    held: ShardPositions,
    /// Those of the snapshot's shards, unless it is of another cluster, whose hashes mean nothing here.
    ranges: Option<Vec<ShardRange>>,
    /// By the snapshot's shards that they are from, or all.
    dealt: RefCell<BTreeMap<Option<BTreeSet<u32>>, Positions>>,
    disputes: RefCell<Disputes>,
}

impl Dealer {
    pub(crate) fn new(held: ShardPositions, mut ranges: Option<Vec<ShardRange>>) -> Self {
        // Shards with equal positions stand for each other, so that each answer is worked out and kept once.
        let firsts =
            held.0.iter().flat_map(|alike| alike.shards.iter().map(|shard| (*shard, alike.shards[0])));
        let firsts = BTreeMap::from_iter(firsts);
        ranges
            .iter_mut()
            .flatten()
            .for_each(|it| it.shard = firsts.get(&it.shard).copied().unwrap_or(it.shard));
        Self { held, ranges, dealt: RefCell::default(), disputes: RefCell::default() }
    }

    /// One for each writer that was dealt an unknown position, and one for all that had no room in the `unlisted` tables.
    pub(crate) fn warnings(&self, unlisted: &[String]) -> Vec<String> {
        let (dealt, disputes) = (self.dealt.borrow(), self.disputes.borrow());
        let mut unknown = BTreeMap::<&str, BTreeSet<_>>::new();
        for table in unlisted {
            unknown.entry(WriterState::UNLISTED).or_default().insert(format!("table {table:?}"));
        }
        for (table, writers) in dealt.values().flatten() {
            for (writer, _) in writers.iter().filter(|(_, position)| position.is_none()) {
                unknown.entry(writer).or_default().insert(format!("table {table:?}"));
            }
        }
        let warn = |(writer, tables): (&str, BTreeSet<String>)| {
            let tables = embedps_client::abridge(&Vec::from_iter(tables));
            if writer == WriterState::UNLISTED {
                return format!(
                    "there was no room for the positions of some writers ({tables}), or they are outside a token's \
                     prefix. Every writer that has none there is stopped: its resume() and its batches fail. \
                     Make room and restore again, or call \
                     forget_writer({writer:?}); batches that they push again after that may count twice"
                );
            }
            let why = match disputes.get(writer).and_then(|all| all.first().zip(all.last())) {
                Some((least, most)) => {
                    format!("the snapshot's shards disagree on it, from {least} to {most}")
                }
                None => "it was so when the snapshot was taken".into(),
            };
            format!(
                "the position of writer {writer:?} is unknown ({tables}): {why}. Its resume() and its batches fail until \
                 forget_writer() is called for it; batches that it pushes again after that may count twice"
            )
        };
        unknown.into_iter().map(warn).collect()
    }

    /// Those for the shard with this range, in these tables.
    pub(crate) fn deal(&self, range: HashRange, tables: &[Table]) -> Vec<WriterState> {
        let overlapping =
            |all: &Vec<ShardRange>| all.iter().filter(|it| it.overlaps(range)).map(|it| it.shard).collect();
        let mut dealt = self.dealt.borrow_mut();
        let positions = dealt.entry(self.ranges.as_ref().map(overlapping)).or_insert_with_key(|sources| {
            let is_source = |shard: &u32| sources.as_ref().is_none_or(|sources| sources.contains(shard));
            self.held.agreed(is_source, &mut self.disputes.borrow_mut())
        });
        let mut states = Vec::new();
        for table in tables {
            for (name, position) in positions.get(&table.name).into_iter().flatten() {
                states.push(WriterState {
                    name: (**name).into(),
                    holder: None,
                    positions: vec![(table.id, position.unwrap_or(Batch::UNKNOWN_POSITION))],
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
    fn positions_that_differ_go_back_only_within_their_own_ranges() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = [Table::new(TableId(1), "t".into(), spec)];
        let at = |position| {
            vec![WriterState { name: "w".into(), holder: None, positions: vec![(TableId(1), position)] }]
        };
        let elsewhere = |parts: &[ShardPositions]| {
            let dealer = Dealer::new(ShardPositions::merge(parts.iter()), None);
            (dealer.deal(HashRange::even(0, 9), &tables), dealer.warnings(&[]).len())
        };
        for other in [at(6), Vec::new(), at(Batch::UNKNOWN_POSITION)] {
            let mut parts = [ShardPositions::default(), ShardPositions::default()];
            parts[0].add(ShardId(0), &at(5), &tables);
            parts[1].add(ShardId(1), &at(5), &tables);
            assert_eq!(elsewhere(&parts), (at(5), 0));

            parts[0].add(ShardId(2), &other, &tables);
            assert_eq!(
                elsewhere(&parts),
                (at(Batch::UNKNOWN_POSITION), 1),
                "shards that differ pass for agreeing"
            );
            let thirds = (0..3).map(|nth| ShardRange::new(ShardId(nth), HashRange::even(nth as usize, 3)));
            let dealer = Dealer::new(ShardPositions::merge(parts.iter()), Some(thirds.collect()));
            let deal = |(nth, count)| dealer.deal(HashRange::even(nth, count), &tables);
            assert_eq!([(1, 3), (2, 3)].map(deal), [at(5), other.clone()]);
            assert_eq!([(3, 6), (4, 6)].map(deal), [at(5), other], "a child lacks its parent's position");
            assert_eq!([(0, 2), (1, 2)].map(deal), [at(5), at(Batch::UNKNOWN_POSITION)]);
        }
    }
}
