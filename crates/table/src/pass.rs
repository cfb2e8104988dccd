//! A push or a pull on its way through a shard's stripes.
//!
//! Its IDs are sorted by stripe when it begins. It then visits the stripes one at a time, in any order and on any
//! thread. If each stripe is visited by the passes in the order in which they began, every row sees the pushes in
//! the order of the log, and a pull sees all of each push before it and nothing of a later one.
//!
//! A pass takes less memory than its batch, however many sections that has.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::TableId;
use crate::batch::{Action, Section, sections};
use crate::cut::Unread;
use crate::hash::{Order, stripe_of};
use crate::store::{Moment, Store};
use crate::stripes::{Stripes, Striping};

/// A deletion of more IDs is not sorted, which would take about as much memory again, and a full node must take it.
/// Each stripe picks its own IDs from it.
const MAX_SORTED_DELETIONS: usize = 16 << 10;

/// What is left of a push or a pull once the tables that are not divided have had their part.
pub struct Pass<B> {
    batch: B,
    /// Of a push.
    at: Option<Moment>,
    tables: BTreeMap<TableId, (Stripes, Vec<Unread>, Sieve)>,
    parts: Vec<Part>,
    /// Of the IDs in their sections: part after part, and in each stripe after stripe. Within one they keep their order.
    positions: Vec<u32>,
    /// The stripe of each of those.
    stripes: Vec<u8>,
    unvisited: u32,
    /// Of a pull.
    rows: Vec<u8>,
}

/// A section that has IDs for a table that is divided. No batch has 4 GiB.
struct Part {
    row_bytes: usize,
    batch_bytes: u32,
    /// How many of them are sorted. None are in a [large deletion](MAX_SORTED_DELETIONS).
    ids: u32,
}

/// Tells which IDs of a table a pass is for.
#[derive(Clone, Copy)]
struct Sieve {
    order: Order,
    below_hash: Option<u32>,
}

impl Sieve {
    fn delete(self, table: &Stripes, stripe: usize, section: &Section, cuts: &[Unread]) {
        let pick = |id: &[u8; 8]| {
            let id = u64::from_le_bytes(*id);
            let hash = self.order.cursor_hash(id);
            let is_live = self.below_hash.is_none_or(|below| hash < below);
            (is_live && stripe_of(hash, table.count()) == stripe).then_some(id)
        };
        let store = &mut table.store(stripe);
        for chunk in section.ids.chunks(MAX_SORTED_DELETIONS) {
            store.preserve(chunk.iter().filter_map(pick), cuts);
        }
        store.delete(section.ids.iter().filter_map(pick));
    }
}

/// Where a section starts in its batch, and its rows in the answer to a pull.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) batch_bytes: usize,
    pub(crate) row_bytes: usize,
}

impl<B: AsRef<[u8]>> Pass<B> {
    pub(crate) fn push(batch: B, at: Moment) -> Self {
        Self::new(batch, Some(at), Vec::new())
    }

    pub(crate) fn pull(keys: B, answer_bytes: usize) -> Self {
        Self::new(keys, None, vec![0; answer_bytes])
    }

    fn new(batch: B, at: Option<Moment>, rows: Vec<u8>) -> Self {
        let (tables, parts, positions, stripes) = Default::default();
        Self { batch, at, tables, parts, positions, stripes, unvisited: 0, rows }
    }

    /// Takes on a section, or with `below_hash` only its IDs that come before that. An undivided table is done at once.
    pub(crate) fn add(
        &mut self,
        table: &Stripes,
        order: Order,
        place: Place,
        below_hash: Option<u32>,
        cuts: Vec<Unread>,
    ) {
        let Some(section) = section_at(&self.batch, place.batch_bytes) else { return };
        let (sieve, Place { batch_bytes, row_bytes }) = (Sieve { order, below_hash }, place);
        if self.at.is_some() && section.action == Action::Delete && section.ids.len() > MAX_SORTED_DELETIONS {
            if table.count() == 1 {
                return sieve.delete(table, 0, &section, &cuts);
            }
            self.unvisited |= (1 << table.count()) - 1;
            self.tables.entry(section.table).or_insert_with(|| (table.clone(), cuts, sieve));
            return self.parts.push(Part { row_bytes, batch_bytes: batch_bytes as u32, ids: 0 });
        }
        let hash = |position: u32| order.cursor_hash(u64::from_le_bytes(section.ids[position as usize]));
        let mut positions: Vec<u32> = (0..section.ids.len() as u32).collect();
        if let Some(below_hash) = below_hash {
            positions.retain(|position| hash(*position) < below_hash);
        }
        if positions.is_empty() {
            return;
        }
        if table.count() == 1 {
            return act(
                &mut table.store(0),
                &section,
                &positions,
                (self.at, &cuts),
                &mut self.rows[place.row_bytes..],
            );
        }
        let stripes: Vec<_> = positions.iter().map(|at| stripe_of(hash(*at), table.count()) as u8).collect();
        let mut next = [0; Striping::MAX_STRIPES];
        stripes.iter().for_each(|stripe| next[usize::from(*stripe)] += 1);
        for (stripe, next) in next.iter_mut().enumerate().take(table.count()) {
            let count = std::mem::replace(next, self.stripes.len());
            self.unvisited |= u32::from(count > 0) << stripe;
            self.stripes.resize(*next + count, stripe as u8);
        }
        self.positions.resize(self.stripes.len(), 0);
        for (position, stripe) in positions.iter().zip(stripes.into_iter().map(usize::from)) {
            self.positions[next[stripe]] = *position;
            next[stripe] += 1;
        }
        self.tables.entry(section.table).or_insert_with(|| (table.clone(), cuts, sieve));
        self.parts.push(Part { row_bytes, batch_bytes: batch_bytes as u32, ids: positions.len() as u32 });
    }

    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        self.unvisited
    }

    /// Does its work in one of the [unvisited](Self::unvisited) stripes.
    pub fn visit(&mut self, stripe: usize) {
        assert!(self.unvisited >> stripe & 1 == 1, "a stripe is visited once");
        self.unvisited &= !(1 << stripe);
        let mut start = 0;
        for part in &self.parts {
            let stripes = &self.stripes[start..][..part.ids as usize];
            let [from, to] = [stripe, stripe + 1]
                .map(|next| start + stripes.partition_point(|it| usize::from(*it) < next));
            start += stripes.len();
            if (from < to || part.ids == 0)
                && let Some(section) = section_at(&self.batch, part.batch_bytes as usize)
            {
                let (table, cuts, sieve) = &self.tables[&section.table];
                if part.ids == 0 {
                    // Another table may have more stripes.
                    if stripe < table.count() {
                        sieve.delete(table, stripe, &section, cuts);
                    }
                    continue;
                }
                let store = &mut table.store(stripe);
                act(
                    store,
                    &section,
                    &self.positions[from..to],
                    (self.at, cuts),
                    &mut self.rows[part.row_bytes..],
                );
            }
        }
    }

    /// Visits the stripes that are left. Returns the rows of a pull.
    pub fn finish(mut self) -> Bytes {
        while self.unvisited != 0 {
            self.visit(self.unvisited.trailing_zeros() as usize);
        }
        self.rows.into()
    }
}

fn section_at(batch: &impl AsRef<[u8]>, batch_bytes: usize) -> Option<Section<'_>> {
    sections(&batch.as_ref()[batch_bytes..]).next()?.ok()
}

fn act(
    store: &mut Store,
    section: &Section,
    positions: &[u32],
    (at, cuts): (Option<Moment>, &[Unread]),
    rows: &mut [u8],
) {
    let Some(at) = at else { return store.gather(section, positions, rows) };
    let id = |position: &u32| u64::from_le_bytes(section.ids[*position as usize]);
    if section.action != Action::Keep {
        store.preserve(positions.iter().map(id), cuts);
    }
    match section.action {
        Action::Update => store.update(section, positions, at),
        Action::Assign => {
            for position in positions {
                store.assign(id(position), section.row(*position), at.age_s);
            }
        }
        Action::Delete => store.delete(positions.iter().map(id)),
        Action::Keep => store.keep(section.ids, positions, at.age_s),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cursor, CutRoom, Init, Optimizer, Rows, Table, TableSet, TableSpec};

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

                rows.freeze(1, &[TABLE], CutRoom::default());
                let pass = rows.begin_apply(2, batch);
                assert!(batch != &batches[0] || pass.positions.is_empty(), "it is sorted");
                pass.finish();
                let (mut frozen, mut next_hash) = (0, Some(0));
                while let Some(hash) = next_hash {
                    let page = rows.scan_frozen(1, Cursor { hash, ..start }, 100_000);
                    let page = crate::batch::Page::parse(&page).unwrap();
                    (frozen, next_hash) = (frozen + page.rows.ids.len(), page.next_hash);
                }
                assert_eq!(frozen, ids.len(), "the cut has changed");
                assert_eq!(rows.row_counts(), [(TABLE, 10_000)]);
                (rows.scan(start, usize::MAX), copy.row_counts())
            });
            assert!(large == small, "{stripes} stripes");
        }
    }
}
