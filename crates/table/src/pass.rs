//! A push or a pull on its way through a shard's stripes.
//!
//! Its IDs are sorted by stripe when it begins. It then visits the stripes in any order, on any threads and
//! side by side. If each stripe is visited by the passes in the order in which they began, every row sees the pushes in
//! the order of the log, and a pull sees all of each push before it and nothing of a later one.
//!
//! A pass takes less memory than its batch, however many sections that has.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;

use crate::TableId;
use crate::answer::Answer;
use crate::batch::{Action, Section, sections};
use crate::store::Moment;
use crate::stripes::{Stripes, Striping};
use crate::work::{MAX_LISTED_DELETIONS, Share, Sieve, Work};

/// What is left of a push or a pull once the tables that are not divided have had their part.
pub struct Pass<B> {
    batch: B,
    /// Of a push.
    at: Option<Moment>,
    sorted: Sorted,
    /// Of a pull.
    rows: Answer,
}

#[derive(Default)]
struct Sorted {
    tables: BTreeMap<TableId, (Stripes, Sieve)>,
    parts: Vec<Part>,
    /// Of the IDs in their sections: part after part, and in each stripe after stripe. Within one they keep their order.
    positions: Vec<u32>,
    /// The stripe of each of those.
    stripes: Vec<u8>,
    unvisited: AtomicU32,
}

/// A section that has IDs for a table that is divided. No batch has 4 GiB.
struct Part {
    row_bytes: usize,
    batch_bytes: u32,
    /// How many of them are sorted. None are in a [large deletion](MAX_LISTED_DELETIONS).
    ids: u32,
}

impl Sorted {
    fn add(&mut self, batch_bytes: usize, Share { section, table, row_bytes }: Share, sieve: Sieve) {
        let start = self.positions.len();
        let stripes: Vec<_> =
            section.ids.iter().map(|id| sieve.stripe(*id, table.count()).map(|it| it as u8)).collect();
        let mut next = [0; Striping::MAX_STRIPES];
        stripes.iter().flatten().for_each(|stripe| next[usize::from(*stripe)] += 1);
        for (stripe, next) in next.iter_mut().enumerate().take(table.count()) {
            let count = std::mem::replace(next, self.stripes.len());
            *self.unvisited.get_mut() |= u32::from(count > 0) << stripe;
            self.stripes.resize(*next + count, stripe as u8);
        }
        self.positions.resize(self.stripes.len(), 0);
        for (position, stripe) in (0..).zip(stripes) {
            if let Some(next) = stripe.map(|stripe| &mut next[usize::from(stripe)]) {
                self.positions[*next] = position;
                *next += 1;
            }
        }
        if self.positions.len() > start {
            let ids = (self.positions.len() - start) as u32;
            self.add_part(
                Part { row_bytes, batch_bytes: batch_bytes as u32, ids },
                (section.table, table),
                sieve,
            );
        }
    }

    fn add_part(&mut self, part: Part, (id, table): (TableId, &Stripes), sieve: Sieve) {
        self.tables.entry(id).or_insert_with(|| (table.clone(), sieve));
        self.parts.push(part);
    }
}

impl<B: AsRef<[u8]>> Pass<B> {
    /// Takes on the sections of a push, or without a moment those of a pull, each with where it starts in the batch.
    /// Unless it is `shared` among threads, it does them all at once.
    pub(crate) fn begin<'a>(
        batch: B,
        at: Option<Moment>,
        answer_bytes: usize,
        shares: impl Iterator<Item = (usize, Share<'a>, Sieve)>,
        is_shared: bool,
    ) -> Self {
        let (mut sorted, mut rows) = (Sorted::default(), Answer::zeroed(answer_bytes));
        let mut work = Work::new(at, rows.pen());
        let has_ids =
            |section: &Section| !section.ids.is_empty() || (at.is_some() && !section.packed_ids.is_empty());
        for (batch_bytes, share, sieve) in shares.filter(|(_, share, _)| has_ids(&share.section)) {
            let Share { section, table, row_bytes } = share;
            if !is_shared || table.count() == 1 {
                work.add(share, &sieve);
            } else if at.is_some()
                && section.action == Action::Delete
                && (section.ids.len() > MAX_LISTED_DELETIONS || !section.packed_ids.is_empty())
            {
                *sorted.unvisited.get_mut() |= (1 << table.count()) - 1;
                let part = Part { row_bytes, batch_bytes: batch_bytes as u32, ids: 0 };
                sorted.add_part(part, (section.table, table), sieve);
            } else {
                sorted.add(batch_bytes, share, sieve);
            }
        }
        work.finish();
        Self { batch, at, sorted, rows }
    }

    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        self.sorted.unvisited.load(Relaxed)
    }

    /// Does its work in one of the [unvisited](Self::unvisited) stripes.
    #[allow(unsafe_code)]
    pub fn visit(&self, stripe: usize) {
        let unvisited = self.sorted.unvisited.fetch_and(!(1 << stripe), Relaxed);
        assert!(unvisited >> stripe & 1 == 1, "a stripe is visited once");
        // SAFETY: it writes only the rows at this stripe's positions. Each position was sorted into one stripe, the sections'
        // rows follow each other, and this is the stripe's only visit.
        let pen = unsafe { self.rows.shared_pen() };
        let (sorted, mut work, mut start) = (&self.sorted, Work::new(self.at, pen), 0);
        for part in &sorted.parts {
            let stripes = &sorted.stripes[start..][..part.ids as usize];
            let [from, to] = [stripe, stripe + 1]
                .map(|next| start + stripes.partition_point(|it| usize::from(*it) < next));
            start += stripes.len();
            if (from < to || part.ids == 0)
                && let Some(section) = section_at(&self.batch, part.batch_bytes as usize)
            {
                let (table, sieve) = &sorted.tables[&section.table];
                let share = Share { section, table, row_bytes: part.row_bytes };
                if part.ids > 0 {
                    work.add_sorted(share, stripe, &sorted.positions[from..to], sieve);
                } else if stripe < table.count() {
                    // Another table may have more stripes.
                    work.add_stripe(share, stripe, sieve);
                }
            }
        }
        work.finish();
    }

    /// Visits the stripes that are left. Returns the rows of a pull.
    pub fn finish(self) -> Bytes {
        while self.unvisited() != 0 {
            self.visit(self.unvisited().trailing_zeros() as usize);
        }
        self.rows.finish()
    }
}

fn section_at(batch: &impl AsRef<[u8]>, batch_bytes: usize) -> Option<Section<'_>> {
    sections(&batch.as_ref()[batch_bytes..]).next()?.ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cursor, Init, Optimizer, Rows, Spools, Table, TableSet, TableSpec};

    const TABLE: TableId = TableId(1);

    fn section(action: Action, dim: u32, ids: &[u64]) -> Vec<u8> {
        let mut bytes = action.header(TABLE, dim, ids.len() as u32).to_vec();
        bytes.extend(ids.iter().flat_map(|id| id.to_le_bytes()));
        bytes.extend(1f32.to_le_bytes().repeat(ids.len() * dim as usize));
        bytes
    }

    #[test]
    fn a_large_deletion_takes_no_memory_and_does_what_small_ones_do() {
        let spec = TableSpec::new(1, Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 }, Init::Zeros, 0);
        let tables = TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] };
        let (ids, start) = (Vec::from_iter(0..40_000), Cursor { table: TABLE, hash: 0 });
        let doomed = &ids[10_000..];
        let small = doomed.chunks(1000).flat_map(|ids| section(Action::Delete, 0, ids)).collect();
        let batches = [section(Action::Delete, 0, doomed), small];
        for stripes in [1, 4, 16] {
            let with_table = |rows: Rows| {
                let mut rows = rows.striped(Striping { stripes, min_rows: 100 });
                rows.set_tables(&tables);
                rows
            };
            let [large, small] = batches.each_ref().map(|batch| {
                let (mut rows, mut copy) = (with_table(Rows::new(7)), with_table(Rows::hollow(7)));
                rows.apply(1, &section(Action::Update, 1, &ids));
                // The second piece is from after the deletion, so its rows must stay.
                let first = rows.cut(Cursor::START, 1, 100_000);
                copy.install(&first).unwrap();
                copy.install(&rows.cut(first.to, 3, 100_000)).unwrap();
                copy.apply(2, batch);

                rows.freeze(1, &[TABLE], Spools::default().open());
                let pass = rows.begin_apply(2, batch);
                assert!(batch != &batches[0] || pass.sorted.positions.is_empty(), "it is sorted");
                pass.finish();
                let (mut frozen, mut next_hash) = (0, Some(0));
                while let Some(hash) = next_hash {
                    let page = rows
                        .scan_frozen(1, Cursor { hash, ..start }, 100_000)
                        .and_then(crate::PageDraft::finish)
                        .unwrap();
                    let page = crate::batch::Page::parse(&page).unwrap();
                    (frozen, next_hash) = (frozen + page.rows.ids.len(), page.next_hash);
                }
                assert_eq!(frozen, ids.len(), "the cut has changed");
                assert_eq!(rows.row_counts(), [(TABLE, 10_000)]);
                let page = rows.scan(start, usize::MAX);
                (format!("{:?}", crate::batch::Page::parse(&page).unwrap().rows), copy.row_counts())
            });
            assert!(large == small, "{stripes} stripes");
        }
    }
}
