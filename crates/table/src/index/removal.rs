//! Takes rows out of the index, and gives back the room that they leave.

use std::ops::RangeInclusive;

use bytemuck::Zeroable;

use super::{Index, MAX_SEGMENT_SLOTS, Segment, Slot, home_slot};

/// Two neighbours become one segment when they have this few rows, well short of splitting again.
const MAX_MERGED_SLOTS: u32 = MAX_SEGMENT_SLOTS as u32 / 2;

impl Index {
    /// Returns the record that the ID had.
    pub(crate) fn remove(&mut self, id: u64) -> Option<usize> {
        let place = self.search(id).ok()?;
        let slots = self.slots.get_mut(place.segment as usize);
        let (mask, mut hole) = (slots.len() - 1, place.slot as usize);
        let (row, mut at) = (slots[hole].row(), (hole + 1) & mask);
        // A search stops at the first empty slot, so later slots move back, as far as their homes allow.
        while slots[at].is_used() {
            let from_home = at.wrapping_sub(home_slot(self.order.hash(slots[at].id), slots.len())) & mask;
            if from_home >= at.wrapping_sub(hole) & mask {
                (slots[hole], hole) = (slots[at], at);
            }
            at = (at + 1) & mask;
        }
        slots[hole] = Slot::zeroed();
        self.segments[place.segment as usize].used_slots -= 1;
        self.len -= 1;
        Some(row)
    }

    /// The rows with these cursor hashes, in no useful order. The hashes are all of this stripe, or cover whole stripes.
    pub(crate) fn within(&self, cursor_hashes: RangeInclusive<u32>) -> Vec<Slot> {
        let hashes = self.own_hashes(cursor_hashes);
        let (mut found, mut number) = (Vec::new(), self.segment_of(*hashes.start()));
        loop {
            #[cfg(test)]
            super::LISTED_SEGMENTS.set(super::LISTED_SEGMENTS.get() + 1);
            let (segment, mut len) = (self.segments[number as usize], found.len());
            let is_within = hashes.contains(&segment.first_hash) && hashes.contains(&segment.last_hash);
            found.resize(len + segment.used_slots as usize + 1, Slot::zeroed());
            // Whether a slot is used is a coin's toss, so nothing branches on that.
            for slot in self.slots.get(number as usize) {
                found[len] = *slot;
                len +=
                    usize::from(slot.is_used() & (is_within || hashes.contains(&self.order.hash(slot.id))));
            }
            found.truncate(len);
            if segment.last_hash >= *hashes.end() {
                return found;
            }
            number = segment.next;
        }
    }

    pub(crate) fn slot(&self, place: super::Place) -> &Slot {
        &self.slots.get(place.segment as usize)[place.slot as usize]
    }

    /// No more rows are [within](Self::within) them. It reads no slot.
    pub(crate) fn most_within(&self, cursor_hashes: RangeInclusive<u32>) -> usize {
        let hashes = self.own_hashes(cursor_hashes);
        let first = &self.segments[self.segment_of(*hashes.start()) as usize];
        let next = |it: &&Segment| (it.last_hash < *hashes.end()).then(|| &self.segments[it.next as usize]);
        std::iter::successors(Some(first), next).map(|segment| segment.used_slots as usize).sum()
    }

    /// The last cursor hash up to which a range that has this one lists no further segment.
    pub(crate) fn end_of_segment(&self, cursor_hash: u32) -> u32 {
        let hash = *self.own_hashes(cursor_hash..=cursor_hash).end();
        let further = self.segments[self.segment_of(hash) as usize].last_hash - hash;
        cursor_hash + (further >> (u32::BITS + self.order.stripe_bits)) as u32
    }

    fn own_hashes(&self, cursor_hashes: RangeInclusive<u32>) -> RangeInclusive<u64> {
        let shift = u32::BITS + self.order.stripe_bits;
        u64::from(*cursor_hashes.start()) << shift..=!(u64::from(!cursor_hashes.end()) << shift)
    }

    pub(crate) fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Merges the segment of this hash with those after it while they are sparse, and lets `relocate` give another
    /// record to each of its rows beyond the first `records`. Returns the first hash of the next segment, going round at the end.
    pub(crate) fn tidy(
        &mut self,
        hash: u64,
        records: usize,
        mut relocate: impl FnMut(usize) -> usize,
    ) -> u64 {
        while self.merge_with_next(self.segment_of(hash)) {}
        let segment = self.segment_of(hash) as usize;
        // Few are, whereas a branch on whether a slot is used could not be predicted.
        for slot in self.slots.get_mut(segment).iter_mut().filter(|slot| slot.row_plus_one as usize > records)
        {
            slot.row_plus_one = relocate(slot.row()) as u32 + 1;
        }
        self.segments[segment].last_hash.wrapping_add(1)
    }

    fn merge_with_next(&mut self, segment: u32) -> bool {
        let lower = self.segments[segment as usize];
        let upper = self.segments[lower.next as usize];
        if lower.last_hash == u64::MAX || lower.used_slots + upper.used_slots > MAX_MERGED_SLOTS {
            return false;
        }
        let merged = &mut self.segments[segment as usize];
        (merged.last_hash, merged.next) = (upper.last_hash, upper.next);
        self.enter_in_directory(segment);
        self.refill(self.used(lower.next).collect());

        // The last segment takes the number that has come free. It is never the first in the order of hashes.
        let (free, last) = (lower.next, self.segments.len() - 1);
        if free as usize != last {
            let before = self.segment_of(self.segments[last].first_hash - 1);
            self.segments[before as usize].next = free;
            self.segments[free as usize] = self.segments[last];
            self.slots.copy(last, free as usize);
            self.enter_in_directory(free);
        }
        self.segments.pop();
        self.slots.truncate(last);
        true
    }
}
