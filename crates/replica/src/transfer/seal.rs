//! What a checkpoint's head cannot say, since its pieces are cut later. It follows the last piece, unless all are as old as the head.
//!
//! A stamp is only an index. The seal names the very entry, so that a start can tell whether a log is the one that goes with the
//! rows. It also says which writers' batches each piece holds, for `recover`, which has no log at all.
//!
//! On the disk it is one more piece, for no rows, which earlier releases never ask for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{Answer, Batch, Command, Position, Tenancy, WriterOp};
use embedps_table::{Cursor, Piece, TableId};
use serde::{Deserialize, Serialize};

use crate::machine::{Applied, Event};
use crate::push::Outcome;
use crate::push::stairs::{Stairs, Step};
use crate::push::writers::Gains;
use crate::view::View;

/// A draft may keep so many steps, and one more for each [`ROW_BYTES_PER_STEP`]. A writer that finds no room is stopped.
const FREE_STEPS: usize = 16 << 10;
const ROW_BYTES_PER_STEP: u64 = 1 << 10;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// The entry of the newest stamp. It must come first, where the store [looks for it](crate::disk::CheckpointHead::ending_with).
    pub(crate) end: Position,
    pub(crate) gains: Gains,
}

impl Seal {
    pub(super) fn decode(piece: &Piece) -> Option<Self> {
        postcard::from_bytes(&piece.rows).ok().filter(|_| piece.from == Cursor::END)
    }
}

type Positions = BTreeMap<TableId, BTreeMap<Arc<str>, u64>>;

/// Follows the log while a draft is cut.
#[derive(Default)]
pub(super) struct Sealing {
    seal: Seal,
    /// Positions that were reached before the last cut, in tables that no piece has come to since.
    before_cut: Positions,
    after_cut: Positions,
    /// The tables that a restore or a split was filling at the last cut.
    unfinished: Vec<TableId>,
    /// The tables of which the draft leaves out the newer rows. Those lack batches that the rows beside them hold.
    thinned: BTreeSet<TableId>,
}

impl Sealing {
    pub(super) fn follow(&mut self, Applied { entry, outcome, event }: &Applied) {
        let mut note = |table: TableId, name: &Arc<str>, position: u64| {
            let noted = self.after_cut.entry(table).or_default().entry(name.clone()).or_default();
            *noted = position.max(*noted);
        };
        match (&entry.command, outcome) {
            (Command::Write(_, writer), _) if matches!(event, Some(Event::Pushed { .. })) => {
                let Some(Batch { number, tables }) = &writer.batch else { return };
                tables.iter().for_each(|(table, _)| note(*table, &writer.name, number.saturating_add(1)));
            }
            (Command::Writers { op, .. }, Outcome::Other(Answer::Writers(page))) => match &**op {
                WriterOp::Raise { writers } => {
                    for writer in writers {
                        writer.positions.iter().for_each(|(table, at)| note(*table, &writer.name, *at));
                    }
                }
                WriterOp::Forget { name, .. } | WriterOp::ForgetId { name, .. }
                    if page.writers.is_empty() =>
                {
                    self.forget(name)
                }
                _ => {}
            },
            _ => {}
        }
    }

    /// The name's later numbers stand for other batches.
    fn forget(&mut self, name: &Arc<str>) {
        for writers in self.before_cut.values_mut().chain(self.after_cut.values_mut()) {
            writers.remove(name);
        }
        self.seal.gains.stairs.remove(|_, of| of == &**name);
        self.seal.gains.forgotten.insert(name.clone());
    }

    /// The next piece will hold all that is applied now.
    pub(super) fn begin_cut(&mut self, view: &View) {
        self.seal.end = view.machine.applied_position(view.log());
        for (table, writers) in std::mem::take(&mut self.after_cut) {
            for (name, position) in writers {
                let noted = self.before_cut.entry(table).or_default().entry(name).or_default();
                *noted = position.max(*noted);
            }
        }
        let is_child = matches!(view.machine.tenancy(view.env), Some(Tenancy::Filling { .. }));
        let tables = view.machine.state().tables.tables.iter();
        self.unfinished = tables.filter(|it| is_child || it.staged.is_some()).map(|it| it.id).collect();
    }

    /// `cut_bytes` are the draft's so far. A table that it leaves out stays as it was at the head.
    pub(super) fn end_cut(&mut self, piece: &Piece, cut_bytes: u64, is_left_out: impl Fn(TableId) -> bool) {
        let is_reached = |table: TableId| Cursor { table, hash: 0 } < piece.to;
        let is_held = |table: TableId| piece.from.table <= table && is_reached(table) && !is_left_out(table);
        let Gains { stairs, unknown, .. } = &mut self.seal.gains;
        unknown.extend(self.unfinished.drain(..).filter(|table| is_held(*table)));
        let max_steps = Stairs::MAX_STEPS.min(FREE_STEPS + (cut_bytes / ROW_BYTES_PER_STEP) as usize);
        let reached = self.before_cut.extract_if(..=piece.to.table, |table, _| is_reached(*table));
        for (table, writers) in reached.filter(|(table, _)| is_held(*table)) {
            let hash = if table == piece.from.table { piece.from.hash } else { 0 };
            for (name, position) in writers {
                // There are no more first steps than the shard has positions.
                let fits = stairs.steps() < max_steps || stairs.of(table, &name).is_empty();
                stairs.add(table, &name, if fits { Step { hash, position } } else { Step::UNKNOWN });
            }
        }
    }

    pub(super) fn note_missing_rows(&mut self, table: TableId) {
        self.thinned.insert(table);
    }

    pub(super) fn finish(mut self) -> Piece {
        self.seal.gains.stairs.make_unknown(|table| self.thinned.contains(&table));
        let rows = postcard::to_stdvec(&self.seal).expect("a Vec accepts every seal").into();
        Piece { rows, ..Piece::empty(Cursor::END, Cursor::END, self.seal.end.index) }
    }
}
