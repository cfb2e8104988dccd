//! Finds the rows that a sweep deletes, with work that goes by the width of its range.
//!
//! The index can only list a whole segment, and a long lifetime makes thousands of sweeps of one. So a look at a segment notes the rows
//! that could expire before the pass leaves it, and the next sweeps look at those alone. That changes no result.

use std::ops::Range;

use super::Store;
use super::marks::Marks;
use crate::Sweep;
use crate::index::Slot;

/// It holds while no row is given a mark from the past.
pub(super) struct Due {
    /// Of cursors.
    hashes: Range<u64>,
    age_s: u32,
    /// At that age, the other rows with those hashes had gone without a push for no longer.
    others_idle_s: u32,
    /// In falling order of their hashes.
    ids: Vec<u64>,
}

impl Due {
    fn covers(&self, hashes: &Range<u64>, age_s: u32, after_s: u32) -> bool {
        let others_idle_s = age_s.checked_sub(self.age_s).map(|it| it.saturating_add(self.others_idle_s));
        self.hashes.start == hashes.start
            && hashes.end <= self.hashes.end
            && others_idle_s.is_some_and(|it| it <= after_s)
    }
}

impl Store {
    /// The IDs that have gone without a push for too long, in order. The cursor hashes must be some of its own.
    pub(super) fn stale_ids(&mut self, hashes: Range<u64>, age_s: u32, after_s: u32) -> Vec<u64> {
        let known = self.marks.as_mut().and_then(|marks| marks.due.take());
        let known = known.filter(|due| due.covers(&hashes, age_s, after_s));
        let mut due = known.unwrap_or_else(|| self.look_ahead(&hashes, age_s, after_s).into());
        let later = due.ids.partition_point(|id| u64::from(self.order.cursor_hash(*id)) >= hashes.end);
        // The push may have come at the very end of its second, so that one does not count.
        let is_stale = |id: &u64| {
            self.index.search(*id).is_ok_and(|at| self.idle_s(self.index.slot(at), age_s) > after_s)
        };
        let stale = due.ids.drain(later..).rev().filter(is_stale).collect();
        due.hashes.start = hashes.end;
        due.ids.shrink_to_fit();
        if let Some(marks) = self.marks.as_mut().filter(|_| !due.hashes.is_empty()) {
            marks.due = Some(due);
        }
        stale
    }

    fn look_ahead(&self, hashes: &Range<u64>, age_s: u32, after_s: u32) -> Due {
        let last_hash = self.index.end_of_segment((hashes.end - 1) as u32);
        let others_idle_s = after_s.saturating_sub(Sweep::pass_s(after_s));
        let slots = self.index.within(hashes.start as u32..=last_hash);
        let old = slots.iter().filter(|slot| self.idle_s(slot, age_s) > others_idle_s);
        let mut ids = Vec::from_iter(old.map(|slot| slot.id));
        ids.sort_by_cached_key(|id| !self.order.hash(*id));
        Due { hashes: hashes.start..u64::from(last_hash) + 1, age_s, others_idle_s, ids }
    }

    fn idle_s(&self, slot: &Slot, age_s: u32) -> u32 {
        Marks::of(self.marks.as_deref(), slot, age_s).idle_s(age_s)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use crate::batch::header;
    use crate::index::LISTED_SEGMENTS;
    use crate::{Grace, Init, Optimizer, Rows, Striping, Sweep, Table, TableId, TableSet, TableSpec, mix};

    const TABLE: TableId = TableId(1);

    fn shard(after_s: u32, stripes: usize) -> Rows {
        let plain = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let table = Table::new(TABLE, "t".into(), TableSpec { expire_after_s: Some(after_s), ..plain });
        let mut rows = Rows::new(7).striped(Striping { stripes, min_rows: 100 });
        rows.set_tables(&TableSet { version: 1, tables: vec![table] });
        rows
    }

    fn push(rows: &mut Rows, ids: &[u64]) {
        let mut batch = header(TABLE, 1, ids.len() as u32).to_vec();
        batch.extend(ids.iter().flat_map(|id| id.to_le_bytes()));
        batch.extend(1f32.to_le_bytes().repeat(ids.len()));
        rows.apply(1, &batch);
    }

    fn second(age_s: u32, parts: u8) -> impl Iterator<Item = Sweep> {
        std::iter::successors(Some(Sweep::first(age_s, parts)), |it| it.next_part())
    }

    #[test]
    fn a_pass_lists_a_small_table_once_however_many_parts_it_has() {
        let mut rows = shard(1600, 1);
        push(&mut rows, &Vec::from_iter(0..3000));
        LISTED_SEGMENTS.set(0);
        for age_s in 100..200 {
            push(&mut rows, &[1, 3000 + u64::from(age_s)]);
            second(age_s, 32).for_each(|sweep| rows.sweep(1, &sweep));
        }
        assert_eq!(LISTED_SEGMENTS.get(), 1);
    }

    #[test]
    fn each_sweep_deletes_exactly_the_stale_rows_of_its_range() {
        for stripes in [1, 4] {
            let (mut rows, mut pushed_s) = (shard(100, stripes), BTreeMap::new());
            for age_s in 1..500 {
                let grace = Grace {
                    all_s: [0, 0, 1, 30, u32::MAX][mix(age_s.into()) as usize % 5],
                    ..Grace::default()
                };
                for sweep in second(age_s, 3) {
                    rows.sweep_with_grace(1, &sweep, &grace);
                    let (hashes, after_s) = (sweep.hashes(100), grace.all_s.saturating_add(100));
                    pushed_s.retain(|id, at_s| {
                        age_s - *at_s <= after_s || !hashes.contains(&rows.cursor_hash(*id).into())
                    });
                    assert_eq!(rows.row_counts(), [(TABLE, pushed_s.len() as u64)]);
                }
                let ids = Vec::from_iter((0..100).map(|nth| mix(u64::from(age_s) << 8 | nth) % 20_000));
                push(&mut rows, &ids);
                pushed_s.extend(ids.into_iter().map(|id| (id, age_s)));
            }
        }
    }
}
