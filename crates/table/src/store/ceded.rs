//! The rows that a shard has given to another in a split, until they are freed.
//!
//! From the entry that cedes them they count in no pool, and no range of rows has them but a piece. So no entry's effect
//! depends on them, and each replica may free them when it likes.
//!
//! That entry must know how many rows leave each pool. They are counted beforehand, a few at a time, so it takes no pause.

use super::{Division, Moment, Store, Trim};
use crate::cut::Unread;
use crate::{Portion, mix};

/// The IDs of a shard.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Owned {
    /// The cluster's.
    pub(crate) seed: u64,
    pub(crate) portion: Portion,
}

impl Owned {
    #[inline(always)]
    pub(crate) fn contains(self, id: u64) -> bool {
        (self.portion.first..=self.portion.last).contains(&mix(id ^ self.seed))
    }
}

/// What a store knows of its shard's splits.
#[derive(Default)]
pub(super) struct Cession {
    /// Unless they are all that it has been given.
    owned: Option<Owned>,
    rows: usize,
    /// The cursor's hash from which they have yet to be freed.
    freed_to: u64,
    forecast: Option<Forecast>,
}

/// How many rows the next split would take from each pool, or from the store if it has none.
struct Forecast {
    kept: Owned,
    counted_to: u64,
    leaving: Vec<usize>,
}

impl Cession {
    /// What tells its own rows from the ceded ones, while it has any of those.
    pub(super) fn sieve(&self) -> Option<Owned> {
        self.owned.filter(|_| self.rows > 0)
    }
}

impl Store {
    pub(crate) fn ceded_rows(&self) -> usize {
        self.cession.as_ref().map_or(0, |it| it.rows)
    }

    pub(crate) fn owned(&self) -> Option<Owned> {
        self.cession.as_ref()?.owned
    }

    /// It must have no rows but those and the ceded ones.
    pub(crate) fn set_owned(&mut self, owned: Owned) {
        self.cession.get_or_insert_default().owned = Some(owned);
    }

    pub(super) fn is_ceded(&self, id: u64) -> bool {
        self.owned().is_some_and(|owned| !owned.contains(id))
    }

    /// Counts a row that has come or gone: in its pool, or as ceded.
    #[inline(always)]
    pub(super) fn count_row(&mut self, id: u64, change: isize) {
        let pools = self.marks.as_mut().and_then(|marks| marks.pools.as_mut());
        if let Some(cession) = &mut self.cession {
            if cession.owned.is_some_and(|owned| !owned.contains(id)) {
                cession.rows = cession.rows.wrapping_add_signed(change);
                return;
            }
            if let Some(forecast) = &mut cession.forecast
                && u64::from(self.order.cursor_hash(id)) < forecast.counted_to
                && !forecast.kept.contains(id)
            {
                let leaving = &mut forecast.leaving[pools.as_ref().map_or(0, |it| it.position(id))];
                *leaving = leaving.wrapping_add_signed(change);
            }
        }
        pools.into_iter().for_each(|pools| if change > 0 { pools.add(id) } else { pools.remove(id) });
    }

    /// Its pools are about to change.
    pub(super) fn forget_forecast(&mut self) {
        self.cession.iter_mut().for_each(|it| it.forecast = None);
    }

    /// About so many IDs from a cursor's hash on, and where the rest begins. `hashes` are those of the stripe.
    fn next_ids(
        &self,
        from: u64,
        hashes: &std::ops::Range<u64>,
        rows: usize,
    ) -> (impl Iterator<Item = u64> + use<>, u64) {
        let width = u128::from(hashes.end - hashes.start) * rows as u128 / self.len().max(1) as u128;
        let from = from.max(hashes.start);
        let to = (u128::from(from) + width.max(1)).min(hashes.end.into()) as u64;
        let slots = if from < to && !self.is_empty() {
            self.index.within(from as u32..=(to - 1) as u32)
        } else {
            Vec::new()
        };
        (slots.into_iter().map(|slot| slot.id), to)
    }

    /// Goes on counting the rows that are not `kept`, among about `max_rows`. Returns how many it has looked at.
    pub(crate) fn forecast(&mut self, kept: Owned, hashes: &std::ops::Range<u64>, max_rows: usize) -> usize {
        let pools = self.marks.as_ref().and_then(|marks| marks.pools.as_ref());
        let earlier = self.cession.get_or_insert_default().forecast.take().filter(|it| it.kept == kept);
        let new = || Forecast { kept, counted_to: 0, leaving: vec![0; pools.map_or(1, |it| it.len())] };
        let (mut forecast, mut rows) = (earlier.unwrap_or_else(new), 0);
        let ids;
        (ids, forecast.counted_to) = self.next_ids(forecast.counted_to, hashes, max_rows);
        for id in ids {
            forecast.leaving[pools.map_or(0, |it| it.position(id))] +=
                usize::from(!kept.contains(id) & !self.is_ceded(id));
            rows += 1;
        }
        self.cession.get_or_insert_default().forecast = Some(forecast);
        rows
    }

    /// Cedes all rows but the `kept`, which must be among its own.
    pub(crate) fn cede(&mut self, kept: Owned, hashes: &std::ops::Range<u64>) {
        self.forecast(kept, hashes, 0);
        while self
            .cession
            .as_ref()
            .and_then(|it| it.forecast.as_ref())
            .is_some_and(|it| it.counted_to < hashes.end)
        {
            self.forecast(kept, hashes, 1 << 14);
        }
        let cession = self.cession.get_or_insert_default();
        let leaving = cession.forecast.take().map(|it| it.leaving).unwrap_or_default();
        (cession.owned, cession.freed_to) = (Some(kept), 0);
        cession.rows += leaving.iter().sum::<usize>();
        self.marks
            .iter_mut()
            .flat_map(|marks| &mut marks.pools)
            .for_each(|pools| pools.remove_counts(&leaving));
    }

    /// Takes the ceded rows back that are now `owned` again. Its pools must then be made anew.
    pub(crate) fn take_back(&mut self, owned: Owned) {
        let rows = self.index.ids().filter(|id| !owned.contains(*id)).count();
        self.cession = Some(Cession { owned: Some(owned), rows, ..Cession::default() }.into());
    }

    /// Has the outcome of [`Self::change_lifetime`] for a smaller division, but reads only the pools that are overfull then.
    pub(crate) fn merge_pools(
        &mut self,
        division: Division,
        stripe: (u32, usize),
        (at, cuts): (Moment, &[Unread]),
    ) {
        self.marks
            .iter_mut()
            .flat_map(|marks| &mut marks.pools)
            .for_each(|pools| pools.divide_anew(division, stripe));
        self.evict(at, cuts, Trim::BeyondChance);
    }

    /// Frees about `max_rows` of the ceded rows. Returns its effort, in rows freed.
    pub(crate) fn purge(&mut self, hashes: &std::ops::Range<u64>, max_rows: usize) -> usize {
        /// To free a row takes about as long as to look at so many.
        const LOOKS_PER_ROW: usize = 16;
        let Some(Cession { owned: Some(owned), rows: rows @ 1.., freed_to, .. }) = self.cession.as_deref()
        else {
            return 0;
        };
        let looks = max_rows.saturating_mul((self.len() / rows).min(LOOKS_PER_ROW));
        let ((ids, to), owned, before) = (self.next_ids(*freed_to, hashes, looks), *owned, self.len());
        ids.filter(|id| !owned.contains(*id)).for_each(|id| self.remove(id));
        self.tidy_after(before - self.len());
        // Pieces may bring more.
        self.cession.iter_mut().for_each(|it| it.freed_to = to % hashes.end);
        (before - self.len()).max(looks.min(before) / LOOKS_PER_ROW)
    }
}
