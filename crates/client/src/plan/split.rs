//! Deals a table's IDs out to the shards, and deduplicates each shard's.
//!
//! Dealing comes first, because then a shard's index is small enough to stay in the cache, and several
//! threads can take a shard each.

use embedps_protocol::ClusterMap;
use embedps_table::mix;

use crate::Error;

/// The most IDs of one table in one call, so that they can be counted in 32 bits.
const MAX_IDS: usize = 1 << 30;

/// Where an ID went: its shard, and how many IDs went there before it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub shard: u32,
    pub turn: u32,
}

/// One table's IDs by shard, repeats included.
pub(super) struct Deal {
    /// For each ID as it was given.
    pub places: Vec<Place>,
    /// A copy, because another thread of a Python program may change the caller's while they are dealt.
    ids: Vec<u64>,
    seed: u64,
    by_shard: Groups,
}

/// One shard's IDs without repeats.
pub(super) struct Distinct {
    /// In order of first occurrence.
    pub ids: Vec<u64>,
    /// For each turn, which of those it was.
    pub ranks: Vec<u32>,
}

/// Numbers sorted into groups. Within a group they keep their order.
pub(super) struct Groups {
    /// Group after group.
    pub members: Vec<u32>,
    /// Where each group begins, and last where they all end.
    pub starts: Vec<u32>,
}

impl Deal {
    pub(super) fn new(map: &ClusterMap, ids: &[u64]) -> Result<Self, Error> {
        if ids.len() > MAX_IDS {
            return Err(Error::Invalid(format!("{} IDs are too many for one call; split it", ids.len())));
        }
        let (ids, mut counts) = (ids.to_vec(), vec![0; map.shards.len()]);
        let shards = ids.iter().map(|id| map.shard_of(*id).0);
        let places: Vec<_> =
            shards.map(|shard| Place { shard, turn: count_up(&mut counts[shard as usize]) }).collect();
        let by_shard =
            Groups::new(&counts, places.iter().enumerate().map(|(at, it)| (it.shard, it.turn, at as u32)));
        Ok(Self { places, ids, seed: map.seed, by_shard })
    }

    /// For each of a shard's turns, the position at which its ID was given.
    fn positions(&self, shard: usize) -> &[u32] {
        let Groups { members, starts } = &self.by_shard;
        &members[starts[shard] as usize..starts[shard + 1] as usize]
    }

    pub(super) fn distinct(&self, shard: usize) -> Distinct {
        // The IDs that are kept move to the front, where they overwrite only those that have been seen.
        let mut ids: Vec<_> = self.positions(shard).iter().map(|at| self.ids[*at as usize]).collect();
        // Open addressing over ranks. Whether an ID is new is as good as a coin's toss, so nothing branches on
        // it: a vacant slot leads to where the ID goes if it is new, and so finds it there.
        let mut slots = vec![u32::MAX; (4 * ids.len()).next_power_of_two()];
        let (mask, mut kept) = (slots.len() - 1, 0);
        let ranks = (0..ids.len()).map(|turn| {
            let id = ids[turn];
            ids[kept as usize] = id;
            let mut slot = mix(id ^ self.seed) as usize & mask;
            while ids[slots[slot].min(kept) as usize] != id {
                slot = (slot + 1) & mask;
            }
            let rank = slots[slot].min(kept);
            slots[slot] = rank;
            kept += u32::from(rank == kept);
            rank
        });
        let ranks = ranks.collect();
        ids.truncate(kept as usize);
        Distinct { ids, ranks }
    }

    /// For each of a shard's distinct IDs, the positions at which it was given.
    pub(super) fn repeats(&self, shard: usize, distinct: &Distinct) -> Groups {
        let mut counts = vec![0; distinct.ids.len()];
        let before: Vec<_> =
            distinct.ranks.iter().map(|rank| count_up(&mut counts[*rank as usize])).collect();
        let entries = distinct.ranks.iter().zip(before).zip(self.positions(shard));
        Groups::new(&counts, entries.map(|((rank, before), at)| (*rank, before, *at)))
    }
}

impl Groups {
    /// Each entry is a group, a place within it, and the member that goes there.
    fn new(counts: &[u32], entries: impl ExactSizeIterator<Item = (u32, u32, u32)>) -> Self {
        let mut sum = 0;
        let starts: Vec<_> = (counts.iter().chain([&0]))
            .map(|count| {
                sum += count;
                sum - count
            })
            .collect();
        let mut members = vec![0; entries.len()];
        entries
            .for_each(|(group, within, member)| members[(starts[group as usize] + within) as usize] = member);
        Self { members, starts }
    }
}

/// Returns the count before.
fn count_up(count: &mut u32) -> u32 {
    std::mem::replace(count, *count + 1)
}
