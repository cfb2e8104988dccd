//! Applies gradients to rows, by loops that are compiled for their wire, optimizer, storage and width.
//!
//! Rows go a strip at a time, through three loops: one unpacks their gradients, one works out their steps, and one takes
//! those. A step's square root and division take longer than the rest of its row, and so overlap with the next rows'.

use std::ops::Range;

use bytemuck::cast_slice;

use super::block::{Block, Stretch};
use super::window::Window;
use super::{Moment, Trim};
use crate::batch::Section;
use crate::cpu::{Spot, known, prefetch_near, unrolled};
use crate::cut::Unread;
use crate::optimizer::{Regularizer, Rule, with_rule};
use crate::state::{narrow_state, widen_state};
use crate::storage::{Noise, narrow_row, widen_row};
use crate::{StateStorage, Storage, TableSpec, Wire, initial_row};

const STRIP_ROWS: usize = 8;

/// Room for the forms that rows pass through.
#[derive(Default)]
struct Scratch {
    /// A strip's gradients as float32, if they do not come so.
    unpacked: Vec<[u8; 4]>,
    /// A gradient after clipping and weight decay.
    regularized: Vec<[u8; 4]>,
    /// A row's weights as float32, if they are not stored so.
    weights: Vec<f32>,
    /// Likewise the state for each.
    columns: Vec<f32>,
}

/// Room for what of one record is not stored as float32, and no more.
struct Widened<'a> {
    weights: &'a mut [f32],
    columns: &'a mut [f32],
}

#[inline(always)]
fn room<T: Copy + Default>(buffer: &mut Vec<T>, len: usize) -> &mut [T] {
    if buffer.len() < len {
        buffer.resize(len, T::default());
    }
    &mut buffer[..len]
}

impl Window<'_> {
    /// Applies each run's gradients, creating the rows that are missing and admitted. An ID may repeat.
    /// The rows that this evicts are put aside for `cuts`.
    pub(crate) fn update(&self, at: Moment, cuts: &[Unread]) {
        let (mut stores, mut block) = (self.lock(), Block::new(&self.runs));
        let (mut scratch, mut missing) = (Scratch::default(), Vec::new());
        while block.advance() {
            block.visit(
                &mut stores,
                |store| store.records.width(),
                |run, spec, stretch| {
                    update(&run.section, spec, stretch, at, &mut scratch);
                },
            );
            for (run, rows) in block.rows() {
                if stores[rows[0].store as usize].marks.is_some() {
                    for (row, record) in rows.iter().filter_map(|row| Some((row, row.found()?))) {
                        stores[row.store as usize].note_use(row.id, record, at.age_s);
                    }
                }
                if block.lacks_rows() {
                    missing.extend(rows.iter().filter(|row| row.found().is_none()).map(|row| (run, *row)));
                }
            }
            // Insertions move slots, so they come last. The gradients of any one ID keep their order.
            for (run, row) in missing.drain(..) {
                let store = &mut *stores[row.store as usize];
                if store.admits(row.id) {
                    let place = store.find_or_insert(row.id, |spec, record| {
                        let weights = room(&mut scratch.weights, spec.dim as usize);
                        initial_row(spec, row.id, weights);
                        spec.write_record(cast_slice(weights), &[], record);
                    });
                    Stretch::visit_one(store, place, row.position, |spec, stretch| {
                        update(&self.runs[run].section, spec, stretch, at, &mut scratch);
                    });
                    let record = store.index.slot_mut(place).row();
                    store.note_use(row.id, record, at.age_s);
                }
            }
        }
        stores.iter_mut().for_each(|store| store.settle(at, cuts, Trim::ForMore));
    }
}

/// Updates those of the rows that were found.
fn update(section: &Section, spec: &TableSpec, stretch: Stretch, at: Moment, scratch: &mut Scratch) {
    let factor = section.rate_factor.unwrap_or(1.0);
    // FTRL's weights must not be solved from sums that have been rounded.
    let refits_state = section.refits_state || !spec.state.is_float32();
    with_rule!(spec.optimizer, factor, refits_state, |rule| {
        update_by((rule, factor), section, spec, stretch, at.index, scratch)
    });
}

/// Loops for bfloat16 state are compiled only for the rules that can have it.
#[inline(always)]
fn update_by<R: Rule>(
    (rule, factor): (R, f32),
    section: &Section,
    spec: &TableSpec,
    stretch: Stretch,
    index: u64,
    scratch: &mut Scratch,
) {
    macro_rules! apply {
        ($state:expr, $dim:expr) => {{
            let (regularizer, wire) = (Regularizer::of(spec, factor), section.wire(spec));
            let update =
                Update { rule, regularizer, wire, storage: spec.storage, state: $state, dim: $dim, index };
            update.apply(section.values, stretch, scratch)
        }};
    }
    if R::STATE_PER_WEIGHT > 0 && spec.state == StateStorage::Bfloat16 {
        unrolled!(spec.dim as usize, |dim| apply!(StateStorage::Bfloat16, dim))
    } else {
        unrolled!(spec.dim as usize, |dim| apply!(StateStorage::Float32, dim))
    }
}

/// All that is the same for the rows of a section.
#[derive(Clone, Copy)]
struct Update<R> {
    rule: R,
    regularizer: Option<Regularizer>,
    wire: Wire,
    storage: Storage,
    state: StateStorage,
    dim: usize,
    /// Of the entry in the log.
    index: u64,
}

impl<R: Rule> Update<R> {
    #[inline(always)]
    fn apply(self, values: &[[u8; 4]], mut stretch: Stretch, scratch: &mut Scratch) {
        let (Self { rule, wire, storage, dim, .. }, rows) = (self, stretch.rows());
        let unpacked = room(
            &mut scratch.unpacked,
            if wire == Wire::Float32 { 0 } else { rows.len().min(STRIP_ROWS) * dim },
        );
        let widened = &mut Widened {
            weights: room(&mut scratch.weights, if storage == Storage::Float32 { 0 } else { dim }),
            columns: room(
                &mut scratch.columns,
                if self.state.is_float32() { 0 } else { R::STATE_PER_WEIGHT * dim },
            ),
        };
        for start in (0..rows.len()).step_by(STRIP_ROWS) {
            let strip = start..rows.len().min(start + STRIP_ROWS);
            let starts = known!(wire, [Wire::Float32, Wire::Bfloat16, Wire::Int8], |wire| {
                Self { wire, ..self }.unpack(values, &stretch, strip.clone(), unpacked)
            });
            let gradients = if wire == Wire::Float32 { values } else { &*unpacked };
            if let Some(regularizer) = self.regularizer {
                // The step then depends on the weights, which an earlier row of the strip may be about to change.
                let regularized = room(&mut scratch.regularized, dim);
                for nth in strip {
                    let Some((state, record)) = stretch.get(nth) else { continue };
                    self.change(
                        rows[nth].id,
                        record,
                        widened,
                        #[inline(always)]
                        |weights, columns| {
                            regularizer.apply(
                                weights,
                                &gradients[starts[nth % STRIP_ROWS]..][..dim],
                                regularized,
                            );
                            rule.advance(state, regularized);
                            rule.take(rule.step(*state), weights, columns, regularized);
                        },
                    );
                }
                continue;
            }
            let (mut states, mut steps) = ([0.0; STRIP_ROWS], [R::Step::default(); STRIP_ROWS]);
            for nth in strip.clone() {
                if let Some((state, _)) = stretch.get(nth) {
                    rule.advance(state, &gradients[starts[nth % STRIP_ROWS]..][..dim]);
                    states[nth % STRIP_ROWS] = *state;
                }
            }
            for at in 0..STRIP_ROWS {
                steps[at] = rule.step(states[at]);
            }
            known!(storage, [Storage::Float32, Storage::Float16], |storage| {
                for nth in strip {
                    let Some((_, record)) = stretch.get(nth) else { continue };
                    Self { storage, ..self }.change(
                        rows[nth].id,
                        record,
                        widened,
                        #[inline(always)]
                        |weights, columns| {
                            rule.take(
                                steps[nth % STRIP_ROWS],
                                weights,
                                columns,
                                &gradients[starts[nth % STRIP_ROWS]..][..dim],
                            );
                        },
                    );
                }
            });
        }
    }

    /// Returns where each gradient starts as float32. It also starts later rows' gradients on their way, and asks for their records again.
    #[inline(always)]
    fn unpack(
        self,
        values: &[[u8; 4]],
        stretch: &Stretch,
        strip: Range<usize>,
        unpacked: &mut [[u8; 4]],
    ) -> [usize; STRIP_ROWS] {
        let (Self { wire, dim, .. }, mut starts) = (self, [0; STRIP_ROWS]);
        let words = wire.words(dim as u32) as usize;
        for nth in strip {
            let (record, position) = stretch.ahead(nth);
            prefetch_near(
                record,
                4 * (self.storage.words(dim) + self.state.words(R::STATE_PER_WEIGHT * dim)),
            );
            prefetch_near(Spot::of(values, position * words), 4 * words);
            // In a stripe the next gradient is not the neighbour, so nothing else asks for this one's last line.
            prefetch_near(Spot::of(values, (position + 1) * words - 1), 1);
            let (from, start) =
                (stretch.rows()[nth].position as usize * words, &mut starts[nth % STRIP_ROWS]);
            if wire == Wire::Float32 {
                *start = from;
            } else {
                *start = nth % STRIP_ROWS * dim;
                wire.unpack(&values[from..][..words], &mut unpacked[*start..][..dim], f32::to_le_bytes);
            }
        }
        starts
    }

    /// Lets `change` have a record's weights, and the state for each, as float32.
    #[inline(always)]
    fn change(
        self,
        id: u64,
        record: &mut [f32],
        widened: &mut Widened,
        change: impl FnOnce(&mut [f32], &mut [f32]),
    ) {
        let (Self { storage, dim, index, .. }, is_narrow) = (self, self.storage == Storage::Float16);
        let ((stored, columns), floats) =
            (record.split_at_mut(storage.words(dim)), R::STATE_PER_WEIGHT * dim);
        let weights = if is_narrow { widen_row(stored, &mut widened.weights[..dim]) } else { &mut *stored };
        let state = if self.state.is_float32() {
            &mut *columns
        } else {
            widen_state(cast_slice(columns), &mut widened.columns[..floats])
        };
        change(&mut weights[..dim], state);
        if is_narrow {
            narrow_row(&widened.weights[..dim], stored, Noise::new(index, id));
        }
        if !self.state.is_float32() {
            narrow_state(&widened.columns[..floats], columns, Noise::new(index, id).after(dim));
        }
    }
}
