//! Deals a table's IDs out to the shards, and deduplicates each shard's.
//!
//! Dealing comes first, because then a shard's index is small enough to stay in the cache. Nothing is allocated or
//! cleared for each shard: with hundreds of tables, a shard has only a few IDs of each.

use std::ops::Range;

use embedps_protocol::Routing;

/// Where an ID went: its shard, and its position among the IDs once they are sorted by shard.
#[derive(Clone, Copy, Debug)]
pub(super) struct Place {
    pub shard: u32,
    pub turn: u32,
}

/// One table's distinct IDs by shard, and the way from each given ID to its own. A *row* is a position among them.
#[derive(Debug)]
pub(super) struct Split {
    /// For each ID as it was given.
    pub places: Vec<Place>,
    /// For each turn.
    pub rows: Vec<u32>,
    /// Shard after shard, each in order of first occurrence.
    pub ids: Vec<u64>,
    /// Each shard's first row, and last where they all end.
    pub starts: Vec<u32>,
}

/// The positions at which each row's ID was given, in order.
pub(super) struct Repeats {
    /// Row after row.
    pub positions: Vec<u32>,
    /// Where each row's begin, and last where they all end.
    pub starts: Vec<u32>,
}

impl Split {
    /// It takes a copy, because another thread of a Python program may change the caller's IDs while they are dealt.
    pub(super) fn new(routing: &Routing, given: Vec<u64>) -> Self {
        let mut turns = vec![0; routing.ranges.tenures().len() + 1];
        let shards = given.iter().map(|id| routing.shard_of(*id).0);
        let mut places: Vec<_> =
            shards.map(|shard| Place { shard, turn: count_up(&mut turns[shard as usize]) }).collect();
        let most = turns.iter().copied().max().unwrap_or(0) as usize;
        counts_to_starts(&mut turns);
        let mut ids = vec![0; given.len()];
        for (place, id) in places.iter_mut().zip(given) {
            place.turn += turns[place.shard as usize];
            ids[place.turn as usize] = id;
        }

        // Open addressing over rows. Whether an ID is new is as good as a coin's toss, so nothing branches on it: a
        // vacant slot leads to where the ID goes if it is new, and so finds it there. An earlier shard's slots are vacant.
        let mut slots = vec![u32::MAX; (8 * most).next_power_of_two()];
        let (mut rows, mut starts) = (vec![0; ids.len()], Vec::with_capacity(turns.len()));
        let (mask, mut kept) = (slots.len() - 1, 0);
        for bounds in turns.windows(2) {
            let first = kept;
            starts.push(first);
            for turn in bounds[0] as usize..bounds[1] as usize {
                // The IDs that are kept move to the front, where they overwrite only those that have been seen.
                let id = ids[turn];
                ids[kept as usize] = id;
                let row_in = |slot: u32| first + slot.wrapping_sub(first).min(kept - first);
                let mut slot = routing.hash_of(id) as usize & mask;
                while ids[row_in(slots[slot]) as usize] != id {
                    slot = (slot + 1) & mask;
                }
                let row = row_in(slots[slot]);
                (slots[slot], rows[turn]) = (row, row);
                kept += u32::from(row == kept);
            }
        }
        starts.push(kept);
        ids.truncate(kept as usize);
        Self { places, rows, ids, starts }
    }

    #[inline(always)]
    pub(super) fn rows_of(&self, shard: usize) -> Range<usize> {
        self.starts[shard] as usize..self.starts[shard + 1] as usize
    }

    /// Those of the shards that have IDs, with those.
    pub(super) fn sections(&self, shards: Range<usize>) -> impl Iterator<Item = (usize, &[u64])> {
        shards.map(|shard| (shard, &self.ids[self.rows_of(shard)])).filter(|(_, ids)| !ids.is_empty())
    }

    /// How many rows each shard has.
    pub(super) fn counts(&self) -> impl Iterator<Item = usize> {
        self.starts.iter().zip(&self.starts[1..]).map(|(start, end)| (end - start) as usize)
    }

    pub(super) fn repeats(&self) -> Repeats {
        // By turns, which stay within one shard's rows for long, and so in the cache.
        let mut starts = vec![0; self.ids.len() + 1];
        let mut slots: Vec<_> = self.rows.iter().map(|row| count_up(&mut starts[*row as usize])).collect();
        counts_to_starts(&mut starts);
        slots.iter_mut().zip(&self.rows).for_each(|(slot, row)| *slot += starts[*row as usize]);
        let mut positions = vec![0; slots.len()];
        (0..).zip(&self.places).for_each(|(at, place)| positions[slots[place.turn as usize] as usize] = at);
        Repeats { positions, starts }
    }
}

/// Replaces each count by the sum of those before it.
pub(super) fn counts_to_starts<T: Copy + Default + std::ops::AddAssign>(counts: &mut [T]) {
    let mut sum = T::default();
    for count in counts {
        let own = std::mem::replace(count, sum);
        sum += own;
    }
}

/// Returns the count before.
fn count_up(count: &mut u32) -> u32 {
    std::mem::replace(count, *count + 1)
}
