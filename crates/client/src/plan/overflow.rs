//! Clips gradients whose squares would overflow. An adaptive optimizer divides a step by the root of those squares, so an
//! overflow would leave the step without a bound.
//!
//! The client does it, since what a log entry does to a row is fixed by its level.

use embedps_table::{Optimizer, Table, batch};

use super::{Payload, PushPlan};

/// The squares of the widest row then add up to an eighth of the largest float. Such a value freezes its weight, clipped or not.
const LIMIT: f32 = (1_u64 << 56) as f32;
/// No push has enough repeats of an ID for smaller values to add up to the limit.
const HARMLESS: f32 = LIMIT / (1_u64 << 32) as f32;

impl PushPlan {
    pub(super) fn without_overflow(mut self) -> Self {
        if self.largest > HARMLESS {
            for (_, part) in &mut self.parts {
                *part = Payload::Own(clip(&part.to_bytes(), &self.tables).into());
            }
        }
        self
    }
}

fn clip(gradients: &[u8], tables: &[Table]) -> Vec<u8> {
    let (mut clipped, mut packed) = (gradients.to_vec(), Vec::new());
    for section in batch::sections(gradients).flatten() {
        let spec = tables.iter().find(|it| it.id == section.table).expect("it was made for these").spec;
        if matches!(spec.optimizer, Optimizer::Sgd { .. }) {
            continue;
        }
        let (wire, mut row) = (section.wire(&spec), vec![0.0; spec.dim as usize]);
        for words in section.values.chunks_exact(wire.words(spec.dim) as usize) {
            wire.unpack(words, &mut row, |value| value);
            if row.iter().any(|value| value.abs() > LIMIT) {
                row.iter_mut().for_each(|value| *value = value.clamp(-LIMIT, LIMIT));
                packed.clear();
                wire.pack(&row, &mut packed);
                let at = words.as_ptr().addr() - gradients.as_ptr().addr();
                clipped[at..][..packed.len()].copy_from_slice(&packed);
            }
        }
    }
    clipped
}
