//! Finds a table by its ID, which each section of each request needs several times.
//!
//! With hundreds of replicas on a node, no replica's tables are in the cache. So they lie in one array, which a request
//! reads in order, and a search touches only the table that it finds.

use std::ops::{Bound, Index, Range, RangeBounds};

use crate::TableId;

/// As a binary search of items with rising IDs. Those rise by at least one, and mostly by just that, which leaves few places.
#[inline]
pub(crate) fn search<T>(items: &[T], id: TableId, id_of: impl Fn(&T) -> TableId) -> Result<usize, usize> {
    let (Some(first), Some(last)) = (items.first(), items.last()) else { return Err(0) };
    let last_place = items.len() as u64 - 1;
    let to = id.0.checked_sub(id_of(first).0).ok_or(0usize)?.min(last_place) as usize;
    let from = last_place.saturating_sub(id_of(last).0.checked_sub(id.0).ok_or(items.len())?) as usize;
    // A message may list its tables in any order.
    let places = items.get(from..=to).unwrap_or_default();
    places.binary_search_by_key(&id, id_of).map(|at| from + at).map_err(|at| from + at)
}

/// A map in the order of its keys.
pub(crate) struct TableMap<T>(Vec<(TableId, T)>);

impl<T> TableMap<T> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    #[inline]
    fn search(&self, id: &TableId) -> Result<usize, usize> {
        search(&self.0, *id, |(id, _)| *id)
    }

    #[inline]
    pub(crate) fn get(&self, id: &TableId) -> Option<&T> {
        self.search(id).ok().map(|at| &self.0[at].1)
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, id: &TableId) -> Option<&mut T> {
        self.search(id).ok().map(|at| &mut self.0[at].1)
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
        fn a_search_agrees_with_a_binary_one_and_survives_any_order(
            mut ids in prop::collection::vec(prop_oneof![9 => 0..20u64, 1 => Just(u64::MAX)], 0..20),
            id in prop_oneof![9 => 0..22u64, 1 => Just(u64::MAX)],
        ) {
            let find = |ids: &[u64]| search(ids, TableId(id), |id| TableId(*id));
            prop_assert!(find(&ids).ok().is_none_or(|at| ids[at] == id));
            ids.sort_unstable();
            ids.dedup();
            prop_assert_eq!(find(&ids), ids.binary_search(&id));
        }
    }
}
