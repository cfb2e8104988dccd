//! A push or a pull on its way through a shard's stripes.
//!
//! Its IDs are sorted by stripe when it begins. It then visits the stripes one at a time, in any order and on any
//! thread. If each stripe is visited by the passes in the order in which they began, every row sees the pushes in
//! the order of the log, and a pull sees all of each push before it and nothing of a later one.

use bytes::Bytes;

use crate::batch::{Action, Section, sections};
use crate::hash::{Order, stripe_of};
use crate::store::{Moment, Store};
use crate::stripes::{Stripes, Striping};

/// What is left of a push or a pull once the tables that are not divided have had their part.
pub struct Pass<B> {
    batch: B,
    /// Of a push.
    at: Option<Moment>,
    parts: Vec<Part>,
    unvisited: u32,
    /// Of a pull.
    rows: Vec<u8>,
}

/// A section for a table that is divided.
struct Part {
    table: Stripes,
    place: Place,
    /// Of the IDs in the section, stripe after stripe. Within one they keep their order.
    positions: Vec<u32>,
    starts: [usize; Striping::MAX_STRIPES + 1],
}

/// Where a section starts in its batch, and its rows in the answer to a pull.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub(crate) batch_bytes: usize,
    pub(crate) row_bytes: usize,
}

impl<B: AsRef<[u8]>> Pass<B> {
    pub(crate) fn push(batch: B, at: Moment) -> Self {
        Self { batch, at: Some(at), parts: Vec::new(), unvisited: 0, rows: Vec::new() }
    }

    pub(crate) fn pull(keys: B, answer_bytes: usize) -> Self {
        Self { batch: keys, at: None, parts: Vec::new(), unvisited: 0, rows: vec![0; answer_bytes] }
    }

    /// Takes on a section, or with `below_hash` only its IDs that come before that. An undivided table is done at once.
    pub(crate) fn add(&mut self, table: &Stripes, order: Order, place: Place, below_hash: Option<u32>) {
        let Some(section) = section_at(&self.batch, place) else { return };
        let hash = |position: u32| order.cursor_hash(u64::from_le_bytes(section.ids[position as usize]));
        let mut positions: Vec<u32> = (0..section.ids.len() as u32).collect();
        if let Some(below_hash) = below_hash {
            positions.retain(|position| hash(*position) < below_hash);
        }
        if table.count() == 1 {
            return act(
                &mut table.store(0),
                &section,
                &positions,
                self.at,
                &mut self.rows[place.row_bytes..],
            );
        }
        let stripes: Vec<_> = positions.iter().map(|at| stripe_of(hash(*at), table.count()) as u8).collect();
        let mut starts = [0; Striping::MAX_STRIPES + 1];
        stripes.iter().for_each(|stripe| starts[usize::from(*stripe) + 1] += 1);
        for stripe in 0..Striping::MAX_STRIPES {
            self.unvisited |= u32::from(starts[stripe + 1] > 0) << stripe;
            starts[stripe + 1] += starts[stripe];
        }
        let (mut next, mut sorted) = (starts, vec![0; positions.len()]);
        for (position, stripe) in positions.into_iter().zip(stripes.into_iter().map(usize::from)) {
            sorted[next[stripe]] = position;
            next[stripe] += 1;
        }
        self.parts.push(Part { table: table.clone(), place, positions: sorted, starts });
    }

    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        self.unvisited
    }

    /// Does its work in one of the [unvisited](Self::unvisited) stripes.
    pub fn visit(&mut self, stripe: usize) {
        assert!(self.unvisited >> stripe & 1 == 1, "a stripe is visited once");
        self.unvisited &= !(1 << stripe);
        for Part { table, place, positions, starts } in &self.parts {
            let positions = &positions[starts[stripe]..starts[stripe + 1]];
            if let Some(section) = section_at(&self.batch, *place).filter(|_| !positions.is_empty()) {
                act(
                    &mut table.store(stripe),
                    &section,
                    positions,
                    self.at,
                    &mut self.rows[place.row_bytes..],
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

fn section_at(batch: &impl AsRef<[u8]>, place: Place) -> Option<Section<'_>> {
    sections(&batch.as_ref()[place.batch_bytes..]).next()?.ok()
}

fn act(store: &mut Store, section: &Section, positions: &[u32], at: Option<Moment>, rows: &mut [u8]) {
    let Some(at) = at else { return store.gather(section.ids, positions, rows) };
    let id = |position: &u32| u64::from_le_bytes(section.ids[*position as usize]);
    if section.action != Action::Keep {
        store.preserve(positions.iter().map(id));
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
