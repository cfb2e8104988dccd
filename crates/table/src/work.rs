//! Does what the sections of one push or pull ask for, with the outcome of doing them one by one.
//!
//! Gathers and updates wait in a [`Window`], to be done together. All else first empties it.

use crate::answer::Pen;
use crate::batch::{Action, Section};
use crate::cut::Unread;
use crate::hash::{Order, stripe_of};
use crate::store::{Moment, Run, Store, Trim, Window};
use crate::stripes::Stripes;

/// A deletion of more IDs gets no list of them, which would take about as much memory again, and a full node must take it.
pub(crate) const MAX_LISTED_DELETIONS: usize = 16 << 10;

/// Tells which IDs of a table a push is for, and who still needs their rows as they are.
pub(crate) struct Sieve {
    pub(crate) order: Order,
    /// With it, only the IDs that come before that.
    pub(crate) below_hash: Option<u32>,
    pub(crate) cuts: Vec<Unread>,
}

impl Sieve {
    /// The stripe of an ID that passes.
    #[inline(always)]
    pub(crate) fn stripe(&self, id: [u8; 8], stripes: usize) -> Option<usize> {
        let hash = self.order.cursor_hash(u64::from_le_bytes(id));
        self.below_hash.is_none_or(|below| hash < below).then(|| stripe_of(hash, stripes))
    }

    fn positions(
        &self,
        section: &Section,
        stripe: usize,
        stripes: usize,
    ) -> impl Iterator<Item = u32> + Clone {
        let ids = section.ids;
        (0..ids.len() as u32).filter(move |at| self.stripe(ids[*at as usize], stripes) == Some(stripe))
    }
}

/// A section that fits its table.
#[derive(Clone, Copy)]
pub(crate) struct Share<'a> {
    pub(crate) section: Section<'a>,
    pub(crate) table: &'a Stripes,
    /// Where its rows start in the answer to a pull.
    pub(crate) row_bytes: usize,
}

/// It must be [finished](Self::finish).
pub(crate) struct Work<'a> {
    /// Of a push.
    at: Option<Moment>,
    /// Of a pull.
    answer: Pen<'a>,
    window: Window<'a>,
}

impl<'a> Work<'a> {
    pub(crate) fn new(at: Option<Moment>, answer: Pen<'a>) -> Self {
        Self { at, answer, window: Window::default() }
    }

    /// Does the section in all stripes.
    #[inline(always)]
    pub(crate) fn add(&mut self, share: Share<'a>, sieve: &Sieve) {
        let Share { section, table, row_bytes } = share;
        if !self.goes_by_window(&share, sieve) || sieve.below_hash.is_some() {
            return (0..table.count()).for_each(|stripe| self.add_stripe(share, stripe, sieve));
        }
        self.add_run(Run { section, stores: table.stores(), positions: None, row_bytes });
        for stripe in (0..table.count()).take_while(|_| !sieve.cuts.is_empty()) {
            preserve(
                &mut table.store(stripe),
                &section,
                sieve.positions(&section, stripe, table.count()),
                sieve,
            );
        }
    }

    /// Does a section of a push in one stripe, which picks its own IDs from it.
    pub(crate) fn add_stripe(&mut self, share: Share<'a>, stripe: usize, sieve: &Sieve) {
        let Share { section, table, .. } = share;
        let Some(at) = self.at.filter(|_| !section.packed_ids.is_empty()) else {
            return self.act(share, stripe, sieve.positions(&section, stripe, table.count()), sieve);
        };
        let ids =
            section.each_id().filter(|id| sieve.stripe(id.to_le_bytes(), table.count()) == Some(stripe));
        self.empty_window();
        if !sieve.cuts.is_empty() {
            preserve_ids(&mut table.store(stripe), ids.clone(), sieve);
        }
        table.store(stripe).delete_on_request(ids, at);
    }

    /// Does the section for the IDs at these positions, which all have passed the sieve for this stripe.
    pub(crate) fn add_sorted(
        &mut self,
        share: Share<'a>,
        stripe: usize,
        positions: &'a [u32],
        sieve: &Sieve,
    ) {
        let Share { section, table, row_bytes } = share;
        if !self.goes_by_window(&share, sieve) {
            return self.act(share, stripe, positions.iter().copied(), sieve);
        }
        self.add_run(Run {
            section,
            stores: &table.stores()[stripe..=stripe],
            positions: Some(positions),
            row_bytes,
        });
        if !sieve.cuts.is_empty() {
            preserve(&mut table.store(stripe), &section, positions.iter().copied(), sieve);
        }
    }

    pub(crate) fn finish(mut self) {
        self.empty_window();
    }

    /// A window evicts only at its end, and knows no cuts.
    #[inline(always)]
    fn goes_by_window(&self, Share { section, table, .. }: &Share, sieve: &Sieve) -> bool {
        let may_evict_there = |stride| section.ids.len() <= stride as usize && sieve.cuts.is_empty();
        self.at.is_none() || (section.action == Action::Update && table.stride().is_none_or(may_evict_there))
    }

    #[inline(always)]
    fn add_run(&mut self, run: Run<'a>) {
        if !self.window.has_room_for(&run) {
            self.empty_window();
        }
        self.window.add(run);
    }

    fn empty_window(&mut self) {
        match self.at {
            _ if self.window.is_empty() => {}
            Some(at) => self.window.update(at, &[]),
            None => self.window.gather(&mut self.answer),
        }
        self.window.clear();
    }

    fn act(
        &mut self,
        share: Share,
        stripe: usize,
        positions: impl Iterator<Item = u32> + Clone,
        sieve: &Sieve,
    ) {
        let (Share { section, table, row_bytes }, Some(at)) = (share, self.at) else { return };
        let id = |position: u32| u64::from_le_bytes(section.ids[position as usize]);
        self.empty_window();
        if !sieve.cuts.is_empty() {
            preserve(&mut table.store(stripe), &section, positions.clone(), sieve);
        }
        match section.action {
            Action::Delete => return table.store(stripe).delete_on_request(positions.map(id), at),
            Action::Keep => return table.store(stripe).keep(positions.map(id), at.age_s),
            Action::Count => {
                let (mut store, count) = (table.store(stripe), |at| f32::from_le_bytes(section.row(at)[0]));
                return positions.for_each(|position| store.set_count(id(position), count(position) as u8));
            }
            Action::Update | Action::Assign => {}
        }
        // Strides go by positions, since the number of IDs in a stripe depends on the node.
        let (stride, mut positions) = (table.stride().unwrap_or(u32::MAX), positions.peekable());
        while let Some(first) = positions.peek() {
            let end = (first / stride + 1).saturating_mul(stride);
            let some = std::iter::from_fn(|| positions.next_if(|position| *position < end));
            if section.action == Action::Assign {
                let mut store = table.store(stripe);
                some.for_each(|position| store.assign(id(position), section.row(position), at.age_s));
                store.settle(
                    at,
                    &sieve.cuts,
                    if section.spares_rows { Trim::BeyondChance } else { Trim::ForMore },
                );
            } else {
                let (positions, mut alone) = (Vec::from_iter(some), Window::default());
                let stores = &table.stores()[stripe..=stripe];
                alone.add(Run { section, stores, positions: Some(&positions), row_bytes });
                alone.update(at, &sieve.cuts);
            }
        }
    }
}

fn preserve(store: &mut Store, section: &Section, positions: impl Iterator<Item = u32>, sieve: &Sieve) {
    preserve_ids(store, positions.map(|at| u64::from_le_bytes(section.ids[at as usize])), sieve);
}

fn preserve_ids(store: &mut Store, ids: impl Iterator<Item = u64>, sieve: &Sieve) {
    let mut ids = ids.peekable();
    while ids.peek().is_some() {
        store.preserve(ids.by_ref().take(MAX_LISTED_DELETIONS), &sieve.cuts);
    }
}
