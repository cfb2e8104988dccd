//! Notes the uses of a stripe's rows, trims its [pools](super::pools), and changes its lifetime.

use super::heat::rank;
use super::marks::Marks;
use super::pools::{Division, Trim};
use super::{Moment, Store};
use crate::admission::Counts;
use crate::cut::Unread;
use crate::index::Slot;
use crate::{Admission, TableSpec, Tally, mix};

impl Store {
    /// Call it for each row that is written, and then [`Self::settle`].
    #[inline(always)]
    pub(super) fn note_use(&mut self, id: u64, record: usize, age_s: u32) {
        if let Some(marks) = &mut self.marks {
            marks.note_use(id, record, age_s);
        }
    }

    /// Ends a [stride](Division::stride) of a section.
    #[inline(always)]
    pub(crate) fn settle(&mut self, at: Moment, cuts: &[Unread], trim: Trim) {
        if let Some(marks) = &mut self.marks {
            marks.warm_used();
            self.evict(at, cuts, trim);
        }
    }

    /// A copy has been told the tally up to some entry, and applies the earlier ones only to some of its rows.
    pub(super) fn count(&mut self, at: Moment, more: Tally) {
        if at.index >= self.tallies_from {
            self.tally = self.tally + more;
        }
    }

    /// Leaves holes, which new rows are usually about to fill.
    pub(super) fn evict(&mut self, at: Moment, cuts: &[Unread], trim: Trim) {
        let trim = if self.spec.suspended.capacity { Trim::Nothing } else { trim };
        while let (Some(marks), Some(capacity)) = (&mut self.marks, self.spec.capacity)
            && let Some(excess) = marks.pools.as_mut().and_then(|pools| pools.next_excess(trim))
        {
            let mut slots = self.index.within(excess.cursor_hashes);
            if let Some(owned) = self.cession.as_ref().and_then(|it| it.sieve()) {
                slots.retain(|slot| owned.contains(slot.id));
            }
            marks.pools.iter_mut().for_each(|pools| pools.recount(excess.position, slots.len()));
            if slots.len() <= excess.max_rows {
                continue;
            }
            // In a loop this short, the misses overlap.
            let mut ranks = Vec::from_iter(slots.iter().map(|slot| marks.heat(slot.row(), excess.clock)));
            marks.pools.iter().for_each(|pools| pools.unshift(&slots, &mut ranks));
            ranks.iter_mut().for_each(|heat| *heat = rank(*heat, capacity.evict));
            let ids = coldest(&slots, &ranks, slots.len() - excess.kept_rows).into_iter();
            self.preserve(ids.clone(), cuts);
            self.evicted.iter_mut().for_each(|evicted| evicted.extend(ids.clone().map(|id| (at.index, id))));
            self.count(at, Tally { evicted: ids.len() as u64, ..Tally::default() });
            ids.for_each(|id| self.remove(id));
        }
    }

    /// Returns the old ones, if the rule has other candidates.
    fn replace_counts(
        &mut self,
        rule: Option<Admission>,
        (bits, stripe): (u32, usize),
        cuts: &[Unread],
    ) -> Option<Counts> {
        let old = std::mem::replace(&mut self.spec.admission, rule);
        if old.map(|it| it.candidates) == rule.map(|it| it.candidates) {
            return None;
        }
        self.preserve_counts(cuts);
        std::mem::replace(&mut self.counts, rule.map(|it| Counts::new(it.candidates, bits, stripe)))
    }

    /// Comes right before the [change of lifetime](Self::change_lifetime) that brings this rule, which would forget them.
    pub(crate) fn carry_counts(&mut self, rule: Option<Admission>, stripe: (u32, usize), cuts: &[Unread]) {
        if let Some((old, new)) = self.replace_counts(rule, stripe, cuts).zip(self.counts.as_mut()) {
            new.succeed(&old);
        }
    }

    /// Takes on another lifetime or division. Unless its rows `are_counted` in pools already, the index says how many they are.
    pub(crate) fn change_lifetime(
        &mut self,
        (spec, division): (TableSpec, Option<Division>),
        (stripe_bits, stripe): (u32, usize),
        are_counted: bool,
        (at, cuts): (Moment, &[Unread]),
        trim: Trim,
    ) {
        let loses_ages = self.spec.expire_after_s.is_some() && spec.expire_after_s.is_none();
        if loses_ages || (self.spec.capacity.is_some() && spec.capacity.is_none()) {
            self.preserve_rows(cuts);
        }
        self.replace_counts(spec.admission, (stripe_bits, stripe), cuts);
        self.spec = spec;
        let mut marks = Marks::new(&spec, division, (self.order, stripe_bits, stripe));
        if let Some(marks) = &mut marks {
            let (records, old_pools) = (self.len() + self.holes.len(), self.pools().map_or(0, |it| it.len()));
            marks.succeed(self.marks.take(), records, (stripe_bits, stripe), at.age_s);
            if let Some(pools) = marks.pools.as_mut().filter(|it| !are_counted || it.len() > old_pools) {
                let known = |rows| if are_counted { rows } else { usize::MAX };
                pools.recount_all(|hashes, rows| self.index.most_within(hashes).min(known(rows)));
            }
        }
        self.marks = marks;
        self.records.bound(Division::stripe_rows(division, stripe_bits));
        self.forget_forecast();
        let before = self.len();
        self.evict(at, cuts, trim);
        self.tidy_after(before - self.len());
    }
}

/// The IDs of so many rows of the lowest ranks. A hash breaks ties, since the slots' order varies with the node.
fn coldest(slots: &[Slot], ranks: &[i64], count: usize) -> Vec<u64> {
    let Some(last) = count.checked_sub(1) else { return Vec::new() };
    let limit = *ranks.to_vec().select_nth_unstable(last).1;
    let cold = std::iter::zip(ranks, slots).filter(|(rank, _)| **rank <= limit);
    let mut cold = Vec::from_iter(cold.map(|(rank, slot)| (*rank == limit, mix(slot.id), slot.id)));
    cold.select_nth_unstable(last);
    cold[..count].iter().map(|(.., id)| *id).collect()
}
