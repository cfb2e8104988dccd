//! A piece that is cut from one stripe, while pushes and pulls go on in the others.
//!
//! It takes its place in each stripe's order as a [`crate::Pass`] does, so its rows and its tally are those at its stamp.

use super::{Rows, is_worth_a_piece};
use crate::hash::stripe_of;
use crate::store::encoded_row_bytes;
use crate::stripes::Stripes;
use crate::{Cursor, Piece};

/// See [`Rows::begin_cut`].
pub struct Cutting {
    piece: Piece,
    unvisited: u32,
    /// Its table, if it has one, and where its rows start in that.
    table: Option<(Stripes, Cursor)>,
    max_bytes: usize,
}

/// It looks at no table that a pass may have yet to visit.
fn may_be_worth_a_piece(table: &Stripes) -> bool {
    table.count() > 1 || is_worth_a_piece(table)
}

impl Rows {
    /// As [`Rows::cut`], but leaves the work on a divided table to the caller's threads. The piece then ends with its stripe at
    /// the latest, and may have no rows.
    pub fn begin_cut(&self, from: Cursor, stamp: u64, max_bytes: usize) -> Cutting {
        let mut tables = self
            .tables
            .range(from.table..)
            .filter(|(id, it)| **id < Cursor::END.table && may_be_worth_a_piece(it));
        let Some((&id, table)) = tables.next() else {
            return Cutting {
                piece: Piece::empty(from, Cursor::END, stamp),
                unvisited: 0,
                table: None,
                max_bytes,
            };
        };
        let to = tables.next().map_or(Cursor::END, |(&table, _)| Cursor { table, hash: 0 });
        let mut cutting = Cutting {
            piece: Piece { table: Some((id, Box::new(*table.spec()))), ..Piece::empty(from, to, stamp) },
            unvisited: (1 << table.count()) - 1,
            table: Some((table.clone(), from.max(Cursor { table: id, hash: 0 }))),
            max_bytes,
        };
        // A later push changes such a table as soon as it begins.
        if table.count() == 1 {
            cutting.visit(0);
        }
        cutting
    }
}

impl Cutting {
    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        self.unvisited
    }

    /// Those that it should visit next. The one with the rows comes last, so that it holds up no other.
    pub fn next_stripes(&self) -> u32 {
        let own = self.table.as_ref().map_or(0, |(table, start)| 1 << stripe_of(start.hash, table.count()));
        if self.unvisited == own { own } else { self.unvisited & !own }
    }

    /// Does its work in one of the [unvisited](Self::unvisited) stripes.
    pub fn visit(&mut self, stripe: usize) {
        let (table, start) = self
            .table
            .as_ref()
            .filter(|_| self.unvisited >> stripe & 1 == 1)
            .expect("a stripe is visited once");
        self.unvisited &= !(1 << stripe);
        self.piece.tally = self.piece.tally + table.store(stripe).tally;
        if stripe == stripe_of(start.hash, table.count()) {
            let rows = table.one(stripe).with_ceded();
            let span = rows.span(start.hash, self.max_bytes / encoded_row_bytes(table.spec()));
            let stripe_end = u32::try_from(((stripe as u64 + 1) << u32::BITS) / table.count() as u64).ok();
            if let Some(hash) = span.to_hash.into_iter().chain(stripe_end).min() {
                self.piece.to = Cursor { hash, ..*start };
            }
            self.piece.rows = rows.encode(&span);
        }
    }

    /// Visits the stripes that are left.
    pub fn finish(mut self) -> Piece {
        while self.unvisited != 0 {
            self.visit(self.unvisited.trailing_zeros() as usize);
        }
        self.piece
    }
}
