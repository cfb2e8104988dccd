//! Finds a table by its ID, which each section of each request needs several times.
//!
//! With hundreds of replicas on a node, no replica's tables are in the cache. So they lie in one array, and since a request
//! mostly names them in that order, the next ones are fetched ahead and tried first.

use std::ops::{Bound, Index, Range, RangeBounds};

use crate::TableId;
use crate::cpu::prefetch_whole;

/// How many tables a request may leave out before a search starts afresh.
const TRIED_TABLES: usize = 4;
const AHEAD_TABLES: usize = 12;

/// Where the search for the table of a batch's next section begins.
#[derive(Default)]
pub(crate) struct Finger(usize);

impl Finger {
    /// The place of one of these items, whose IDs rise.
    #[inline(always)]
    pub(crate) fn find<T>(
        &mut self,
        items: &[T],
        id: TableId,
        id_of: impl Fn(&T) -> TableId,
    ) -> Option<usize> {
        let near = (self.0..items.len().min(self.0 + TRIED_TABLES)).find(|at| id_of(&items[*at]) == id);
        let at = near.or_else(|| items.binary_search_by_key(&id, id_of).ok())?;
        items.get(at + AHEAD_TABLES).into_iter().for_each(prefetch_whole);
        self.0 = at + 1;
        Some(at)
    }
}

/// A map in the order of its keys.
pub(crate) struct TableMap<T>(Vec<(TableId, T)>);

impl<T> TableMap<T> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    #[inline]
    fn search(&self, id: &TableId) -> Result<usize, usize> {
        self.0.binary_search_by_key(id, |(id, _)| *id)
    }

    #[inline]
    pub(crate) fn get(&self, id: &TableId) -> Option<&T> {
        self.search(id).ok().map(|at| &self.0[at].1)
    }

    #[inline(always)]
    pub(crate) fn find(&self, finger: &mut Finger, id: TableId) -> Option<&T> {
        finger.find(&self.0, id, |(id, _)| *id).map(|at| &self.0[at].1)
    }

    #[inline(always)]
    pub(crate) fn find_mut(&mut self, finger: &mut Finger, id: TableId) -> Option<&mut T> {
        finger.find(&self.0, id, |(id, _)| *id).map(|at| &mut self.0[at].1)
    }

    pub(crate) fn contains_key(&self, id: &TableId) -> bool {
        self.search(id).is_ok()
    }

    pub(crate) fn get_or_insert_with(&mut self, id: TableId, value: impl FnOnce() -> T) -> &mut T {
        let (Ok(at) | Err(at)) = self.search(&id).inspect_err(|at| {
            // Tables are given room by their number, so the array grows by small steps.
            self.0.reserve_exact(if self.0.len() == self.0.capacity() { self.0.len() / 8 + 1 } else { 0 });
            self.0.insert(*at, (id, value()));
        });
        &mut self.0[at].1
    }

    pub(crate) fn retain(&mut self, mut keeps: impl FnMut(&TableId) -> bool) {
        self.0.retain(|(id, _)| keeps(id));
        self.0.shrink_to(self.0.len() + self.0.len() / 4);
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&TableId, &T)> {
        self.range(..)
    }

    pub(crate) fn range(&self, ids: impl RangeBounds<TableId>) -> impl Iterator<Item = (&TableId, &T)> {
        self.0[self.places(ids)].iter().map(|(id, value)| (id, value))
    }

    pub(crate) fn range_mut(
        &mut self,
        ids: impl RangeBounds<TableId>,
    ) -> impl Iterator<Item = (&TableId, &mut T)> {
        let places = self.places(ids);
        self.0[places].iter_mut().map(|(id, value)| (&*id, value))
    }

    fn places(&self, ids: impl RangeBounds<TableId>) -> Range<usize> {
        let start = self.0.partition_point(|(id, _)| !(ids.start_bound(), Bound::Unbounded).contains(id));
        start..start + self.0[start..].partition_point(|(id, _)| ids.contains(id))
    }
}

impl<T> Index<&TableId> for TableMap<T> {
    type Output = T;

    fn index(&self, id: &TableId) -> &T {
        self.get(id).expect("the table is known")
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_finger_finds_what_a_binary_search_does_in_any_order(
            ids in prop::collection::btree_set(0..30u64, 0..20),
            wanted in prop::collection::vec(0..32u64, 0..40),
        ) {
            let (ids, mut finger) = (Vec::from_iter(ids), Finger::default());
            for id in wanted {
                prop_assert_eq!(finger.find(&ids, TableId(id), |id| TableId(*id)), ids.binary_search(&id).ok());
            }
        }
    }
}
