//! Writes rows into the answer to a pull, by a loop that is compiled for their wire, storage and width.

use super::block::{Block, Stretch};
use super::window::Window;
use crate::answer::Pen;
use crate::batch::ABSENT;
use crate::cpu::{known, prefetch_near, unrolled};
use crate::{Storage, TableSpec, Wire, initial_row};

impl Window<'_> {
    /// Writes the weights of each run's IDs to their places in `answer`, which is zeros there.
    pub(crate) fn gather(&self, answer: &mut Pen) {
        let (mut stores, mut block, mut buffer) = (self.lock(), Block::new(&self.runs), Vec::new());
        while block.advance() {
            block.visit(
                &mut stores,
                |store| store.spec.weight_words(),
                |run, spec, stretch| {
                    let (out, is_lookup) = ((&mut *answer, run.row_bytes), run.section.is_lookup);
                    buffer.resize(buffer.len().max(spec.dim as usize), 0.0);
                    unrolled!(spec.dim as usize, |dim| {
                        known!(run.section.wire(spec), [Wire::Float32, Wire::Bfloat16, Wire::Int8], |wire| {
                            known!(spec.storage, [Storage::Float32, Storage::Float16], |storage| {
                                gather(stretch, (spec, is_lookup), (wire, storage), &mut buffer[..dim], out)
                            })
                        })
                    });
                },
            );
        }
    }
}

/// `buffer` is as long as a row, and the run's rows begin at `start`.
#[inline(always)]
fn gather(
    mut stretch: Stretch,
    (spec, is_lookup): (&TableSpec, bool),
    (wire, storage): (Wire, Storage),
    buffer: &mut [f32],
    (answer, start): (&mut Pen, usize),
) {
    let dim = buffer.len();
    let row_bytes = 4 * wire.words(dim as u32) as usize;
    for (nth, row) in stretch.rows().iter().enumerate() {
        let (record, position) = stretch.ahead(nth);
        prefetch_near(record, 4 * storage.words(dim));
        prefetch_near(answer.spot(start + position * row_bytes), row_bytes);
        let out = answer.row(start + row.position as usize * row_bytes, row_bytes);
        let weights = match stretch.get(nth) {
            Some((_, record)) => storage.read_into(record, buffer),
            None if is_lookup => {
                out[..ABSENT.len()].copy_from_slice(&ABSENT);
                continue;
            }
            None => {
                initial_row(spec, row.id, buffer);
                &*buffer
            }
        };
        wire.pack_over_zeros(&weights[..dim], out);
    }
}
