//! The writers' positions in a snapshot, and which of them each shard gets in a restore.
//!
//! A position says which batches one shard's rows hold. Where the rows of several shards are dealt out anew, it is true
//! of the result only if they all had the same. Otherwise it becomes *unknown*: the rows are restored, and the writer can
//! neither resume nor push a batch until it is forgotten.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow};
use embedps_protocol::{Batch, HashRange, ShardId, WriterState, check_writer_name};
use embedps_table::Table;
use serde::{Deserialize, Serialize};

use crate::shard_range::ShardRange;

/// By the names of table and writer, the next batch. One that is not listed is 0, and `None` is unknown.
type Positions = BTreeMap<String, BTreeMap<String, Option<u64>>>;
/// By the name of a writer, the positions that shards had in the tables where they disagreed.
type Disputes = BTreeMap<String, BTreeSet<u64>>;

/// Shards with equal positions share an item, so there is only one after a barrier. The others say only how they differ from
/// the first, or else thousands of writers and hundreds of tables would be repeated for each shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardPositions(Vec<Alike>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Alike {
    shards: Vec<u32>,
    /// Empty if it has differences.
    positions: Positions,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    differences: Option<Vec<Difference>>,
}

/// A batch mostly goes to all tables, so they mostly differ in the same way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Difference {
    tables: BTreeSet<String>,
    positions: BTreeMap<String, Option<u64>>,
    /// The writers that have no position here.
    absent: BTreeSet<String>,
}

fn differences(base: &Positions, other: &Positions) -> Vec<Difference> {
    let (mut alike, none) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::new());
    for table in BTreeSet::from_iter(base.keys().chain(other.keys())) {
        let [old, new] = [base, other].map(|it| it.get(table).unwrap_or(&none));
        if old != new {
            let changed = new.iter().filter(|(writer, position)| old.get(*writer) != Some(position));
            let changed = BTreeMap::from_iter(changed.map(|(writer, position)| (writer.clone(), *position)));
            let absent = BTreeSet::from_iter(old.keys().filter(|writer| !new.contains_key(*writer)).cloned());
            alike.entry((changed, absent)).or_default().insert(table.clone());
        }
    }
    alike.into_iter().map(|((positions, absent), tables)| Difference { tables, positions, absent }).collect()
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
        self.insert(vec![shard.0], positions);
    }

    pub(crate) fn merge<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            part.0.iter().for_each(|alike| all.insert(alike.shards.clone(), part.positions_of(alike)));
        }
        all
    }

    /// Without differences, which release 0.3.0 cannot read.
    pub(crate) fn spelled_out(&self) -> Self {
        let spell = |it: &Alike| Alike {
            shards: it.shards.clone(),
            positions: self.positions_of(it),
            differences: None,
        };
        Self(self.0.iter().map(spell).collect())
    }

    fn positions_of(&self, alike: &Alike) -> Positions {
        let Some(differences) = &alike.differences else { return alike.positions.clone() };
        let mut all = self.0[0].positions.clone();
        for Difference { tables, positions, absent } in differences {
            for table in tables {
                let writers = all.entry(table.clone()).or_default();
                absent.iter().for_each(|writer| _ = writers.remove(writer));
                writers.extend(positions.clone());
            }
        }
        all
    }

    pub(crate) fn keep_tables(&mut self, tables: &BTreeSet<&str>) {
        for Alike { positions, differences, .. } in &mut self.0 {
            positions.retain(|table, _| tables.contains(&**table));
            differences
                .iter_mut()
                .flatten()
                .for_each(|it| it.tables.retain(|table| tables.contains(&**table)));
        }
    }

    /// With this before the name of each table and writer.
    pub(crate) fn prefixed(self, prefix: &str) -> Result<Self> {
        if prefix.is_empty() {
            return Ok(self);
        }
        let mut all = Self::default();
        for alike in &self.0 {
            let mut positions = Positions::new();
            for (table, writers) in self.positions_of(alike) {
                let renamed = positions.entry(format!("{prefix}{table}")).or_default();
                for (writer, position) in writers {
                    let name =
                        if writer == WriterState::UNLISTED { writer } else { format!("{prefix}{writer}") };
                    check_writer_name(&name)
                        .map_err(|why| anyhow!("the prefix makes the name {name:?}, but {why}"))?;
                    renamed.insert(name, position);
                }
            }
            all.insert(alike.shards.clone(), positions);
        }
        Ok(all)
    }

    fn insert(&mut self, shards: Vec<u32>, positions: Positions) {
        let Some(first) = self.0.first() else {
            return self.0.push(Alike { shards, positions, differences: None });
        };
        let differences = Some(differences(&first.positions, &positions)).filter(|it| !it.is_empty());
        match self.0.iter_mut().find(|old| old.differences == differences) {
            Some(old) => old.shards.extend(shards),
            None => self.0.push(Alike { shards, positions: Positions::new(), differences }),
        }
    }

    /// What holds for rows from all these shards: a position on which they disagree is unknown.
    fn agreed(&self, is_source: impl Fn(&u32) -> bool, disputes: &mut Disputes) -> Positions {
        let sources = self.0.iter().filter(|alike| alike.shards.iter().any(&is_source));
        let mut sources = sources.map(|alike| self.positions_of(alike));
        let (mut agreed, mut others) =
            (sources.next().unwrap_or_default(), BTreeMap::<_, BTreeSet<_>>::new());
        for Difference { tables, positions, absent } in sources.flat_map(|other| differences(&agreed, &other))
        {
            for (writer, position) in positions.into_iter().chain(absent.into_iter().map(|it| (it, Some(0))))
            {
                for table in &tables {
                    others.entry((table.clone(), writer.clone())).or_default().insert(position);
                }
            }
        }
        for ((table, writer), mut all) in others {
            let position = agreed.entry(table).or_default().entry(writer.clone()).or_insert(Some(0));
            all.insert(*position);
            if all.len() > 1 && !all.contains(&None) {
                disputes.entry(writer).or_default().extend(all.iter().flatten());
            }
            position.take_if(|_| all.len() > 1);
        }
        agreed
    }

    /// By the name of a table, the greatest known position of that writer.
    pub(crate) fn furthest(&self, writer: &str) -> BTreeMap<String, u64> {
        let mut furthest = BTreeMap::<_, u64>::new();
        for (table, writers) in self.0.iter().flat_map(|alike| self.positions_of(alike)) {
            let most = furthest.entry(table).or_default();
            *most = writers.get(writer).copied().flatten().unwrap_or(0).max(*most);
        }
        furthest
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
    /// The last ones, by the snapshot's shards that they are from, or all.
    dealt: RefCell<BTreeMap<Option<BTreeSet<u32>>, Positions>>,
    /// By writer, the tables in which it was dealt an unknown position.
    unknown: RefCell<BTreeMap<String, BTreeSet<String>>>,
    disputes: RefCell<Disputes>,
}

impl Dealer {
    pub(crate) fn new(held: ShardPositions, mut ranges: Option<Vec<ShardRange>>) -> Self {
        // Shards with equal positions stand for each other, so that each answer is seldom worked out twice.
        let firsts =
            held.0.iter().flat_map(|alike| alike.shards.iter().map(|shard| (*shard, alike.shards[0])));
        let firsts = BTreeMap::from_iter(firsts);
        ranges
            .iter_mut()
            .flatten()
            .for_each(|it| it.shard = firsts.get(&it.shard).copied().unwrap_or(it.shard));
        Self {
            held,
            ranges,
            dealt: RefCell::default(),
            unknown: RefCell::default(),
            disputes: RefCell::default(),
        }
    }

    /// One for each writer that was dealt an unknown position, and one for all that had no room in the `unlisted` tables.
    pub(crate) fn warnings(&self, unlisted: &[String]) -> Vec<String> {
        let (mut unknown, disputes) = (self.unknown.borrow().clone(), self.disputes.borrow());
        for table in unlisted {
            unknown.entry(WriterState::UNLISTED.into()).or_default().insert(table.clone());
        }
        let warn = |(writer, tables): (String, BTreeSet<String>)| {
            let tables =
                embedps_client::abridge(&Vec::from_iter(tables.iter().map(|it| format!("table {it:?}"))));
            if writer == WriterState::UNLISTED {
                return format!(
                    "there was no room for the positions of some writers ({tables}), or they are outside a token's \
                     prefix. Every writer that has none there is stopped: its resume() and its batches fail. \
                     Make room and restore again, or call \
                     forget_writer({writer:?}); batches that they push again after that may count twice"
                );
            }
            let why = match disputes.get(&writer).and_then(|all| all.first().zip(all.last())) {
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
        let (mut dealt, sources) = (self.dealt.borrow_mut(), self.ranges.as_ref().map(overlapping));
        dealt.retain(|earlier, _| *earlier == sources);
        let positions = dealt.entry(sources).or_insert_with_key(|sources| {
            let is_source = |shard: &u32| sources.as_ref().is_none_or(|sources| sources.contains(shard));
            let agreed = self.held.agreed(is_source, &mut self.disputes.borrow_mut());
            for (table, writers) in &agreed {
                for (writer, _) in writers.iter().filter(|(_, position)| position.is_none()) {
                    self.unknown.borrow_mut().entry(writer.clone()).or_default().insert(table.clone());
                }
            }
            agreed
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
    fn shards_repeat_only_the_positions_in_which_they_differ() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = Vec::from_iter((1..=20).map(|id| Table::new(TableId(id), format!("t{id}"), spec)));
        let (mut all, mut expected) = (ShardPositions::default(), Vec::new());
        for shard in 0..30u64 {
            let state = |nth: u64| WriterState {
                name: format!("w{nth}").into(),
                holder: None,
                positions: tables.iter().map(|it| (it.id, if nth == 50 { shard } else { 7 })).collect(),
            };
            let (writers, mut alone) =
                (Vec::from_iter((0..200).filter(|nth| *nth != shard).map(state)), ShardPositions::default());
            [&mut all, &mut alone]
                .into_iter()
                .for_each(|it| it.add(ShardId(shard as u32), &writers, &tables));
            expected.extend(alone.0);
        }
        let json = |it: &ShardPositions| serde_json::to_string(it).unwrap();
        assert_eq!(serde_json::from_str::<ShardPositions>(&json(&all)).unwrap().spelled_out().0, expected);
        assert!(json(&all).len() * 20 < json(&all.spelled_out()).len());
        assert_eq!(ShardPositions::merge([all.spelled_out()].iter()), all);
    }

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
