//! One table's rows in one shard: an index, and the weights that it points to.
//!
//! The time goes to cache misses, one for the slot and then the weights. So IDs are looked up a block at a
//! time, and each kind of miss is started well before its data is needed.

use bytemuck::{bytes_of, cast_slice, cast_slice_mut};

use crate::cpu::prefetch;
use crate::hash::{Order, STEP};
use crate::index::{Index, Place, Slot};
use crate::slab::Slab;
use crate::{BadPiece, TableSpec, initial_row, mix};

/// Few enough that their slots are still cached when their weights are reached.
const BLOCK_IDS: usize = 256;
/// How many rows ahead of their use weights are fetched.
const AHEAD_ROWS: usize = 12;
const ID_BYTES: usize = size_of::<u64>();

pub(crate) struct Store {
    /// Its layout never changes: see [`Store::fits`].
    pub(crate) spec: TableSpec,
    order: Order,
    index: Index,
    weights: Slab<f32>,
}

impl Store {
    /// The definition must be valid.
    pub(crate) fn new(spec: TableSpec, order: Order) -> Self {
        Self { spec, order, index: Index::new(order), weights: Slab::new(spec.dim as usize) }
    }

    /// Whether rows of that definition are laid out as these are.
    pub(crate) fn fits(&self, spec: &TableSpec) -> bool {
        self.spec.dim == spec.dim && self.spec.optimizer.state_floats() == spec.optimizer.state_floats()
    }

    pub(crate) fn len(&self) -> usize {
        self.index.len()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.index.memory_bytes() + self.weights.memory_bytes()
    }

    /// Appends the weights of each ID to `out`.
    pub(crate) fn gather(&self, ids: &[[u8; 8]], out: &mut Vec<u8>) {
        let (mut found, mut initial) = (Vec::new(), Vec::new());
        for ids in ids.chunks(BLOCK_IDS) {
            self.find_block(ids, &mut found);
            for (at, id) in ids.iter().enumerate() {
                self.prefetch_weights(&found, at + AHEAD_ROWS);
                let weights = match found[at] {
                    Found { row: Some(row), .. } => self.weights.get(row as usize),
                    Found { row: None, .. } => {
                        initial.resize(self.weights.width(), 0.0);
                        initial_row(&self.spec, u64::from_le_bytes(*id), &mut initial);
                        &initial
                    }
                };
                out.extend_from_slice(cast_slice(weights));
            }
        }
    }

    /// Applies one gradient for each ID, creating the rows that are missing. An ID may repeat.
    pub(crate) fn update(&mut self, ids: &[[u8; 8]], gradients: &[[u8; 4]]) {
        let (dim, mut found) = (self.weights.width(), Vec::new());
        for (ids, gradients) in ids.chunks(BLOCK_IDS).zip(gradients.chunks(BLOCK_IDS * dim)) {
            self.find_block(ids, &mut found);
            for (at, gradient) in gradients.chunks_exact(dim).enumerate() {
                self.prefetch_weights(&found, at + AHEAD_ROWS);
                if found[at].row.is_some() {
                    self.update_row(found[at].place, gradient);
                }
            }
            // Insertions move slots, so they come last. The gradients of any one ID keep their order.
            for at in (0..ids.len()).filter(|at| found[*at].row.is_none()) {
                let id = u64::from_le_bytes(ids[at]);
                let place = self.index.find_or_insert(id, || {
                    let row = self.weights.push();
                    initial_row(&self.spec, id, self.weights.get_mut(row));
                    row
                });
                self.update_row(place, &gradients[at * dim..][..dim]);
            }
        }
    }

    /// The first `max_rows` (at least 1) rows from a cursor's hash on, and the hash of the row after them.
    /// Rows that a cursor cannot tell apart stay together.
    pub(crate) fn range(&self, from_hash: u32, max_rows: usize) -> (Vec<Slot>, Option<u32>) {
        let mut slots = Vec::with_capacity(max_rows.min(self.len()));
        let mut last_hash = None;
        for slot in self.index.ordered(u64::from(from_hash) << 32) {
            let hash = Some(self.order.cursor_hash(slot.id));
            if slots.len() >= max_rows.max(1) && hash != last_hash {
                return (slots, hash);
            }
            slots.push(slot);
            last_hash = hash;
        }
        (slots, None)
    }

    /// The rows, as a piece holds them.
    pub(crate) fn encode(&self, slots: &[Slot]) -> Vec<u8> {
        let mut out = Vec::with_capacity(slots.len() * encoded_row_bytes(&self.spec));
        for (slot, weights) in self.with_weights(slots) {
            out.extend_from_slice(&slot.id.to_le_bytes());
            out.extend_from_slice(&bytes_of(&slot.state)[..state_bytes(&self.spec)]);
            out.extend_from_slice(cast_slice(weights));
        }
        out
    }

    /// Takes in rows that [`check_encoded`] has passed.
    pub(crate) fn insert_encoded(&mut self, rows: &[u8]) {
        for (id, state, weights) in decode(&self.spec, rows) {
            let place = self.index.find_or_insert(id, || self.weights.push());
            let slot = self.index.slot_mut(place);
            slot.state = state;
            cast_slice_mut(self.weights.get_mut(slot.row())).copy_from_slice(weights);
        }
    }

    /// A sum over the rows, which depends on every bit of each and on where in its row the bit is.
    pub(crate) fn fingerprint(&self, slots: &[Slot]) -> u64 {
        let of_row = |(slot, weights): (&Slot, &[f32])| {
            let (mut key, mut sum) = (mix(slot.id), 0);
            for value in weights.iter().chain([&slot.state]) {
                key = key.wrapping_add(STEP);
                sum = mix(key ^ u64::from(value.to_bits())).wrapping_add(sum);
            }
            sum
        };
        self.with_weights(slots).map(of_row).fold(0, u64::wrapping_add)
    }

    fn with_weights<'a>(&'a self, slots: &'a [Slot]) -> impl Iterator<Item = (&'a Slot, &'a [f32])> {
        slots.iter().enumerate().map(|(at, slot)| {
            if let Some(ahead) = slots.get(at + AHEAD_ROWS) {
                prefetch(self.weights.get(ahead.row()));
            }
            (slot, self.weights.get(slot.row()))
        })
    }

    fn find_block(&self, ids: &[[u8; 8]], found: &mut Vec<Found>) {
        found.clear();
        found.extend(ids.iter().map(|id| {
            let place = self.index.home(u64::from_le_bytes(*id));
            self.index.prefetch(place);
            Found { place, row: None }
        }));
        for (id, found) in ids.iter().zip(found.iter_mut()) {
            if let Ok(place) = self.index.search(u64::from_le_bytes(*id), found.place) {
                *found = Found { place, row: Some(self.index.slot(place).row() as u32) };
            }
        }
        (0..AHEAD_ROWS).for_each(|at| self.prefetch_weights(found, at));
    }

    #[inline(always)]
    fn prefetch_weights(&self, found: &[Found], at: usize) {
        if let Some(Found { row: Some(row), .. }) = found.get(at) {
            prefetch(self.weights.get(*row as usize));
        }
    }

    #[inline(always)]
    fn update_row(&mut self, place: Place, gradient: &[[u8; 4]]) {
        let slot = self.index.slot_mut(place);
        self.spec.optimizer.update(self.weights.get_mut(slot.row()), &mut slot.state, gradient);
    }
}

/// The outcome of looking an ID up.
#[derive(Clone, Copy)]
struct Found {
    /// Of its slot, if it has a row.
    place: Place,
    row: Option<u32>,
}

pub(crate) fn encoded_row_bytes(spec: &TableSpec) -> usize {
    ID_BYTES + state_bytes(spec) + spec.dim as usize * size_of::<f32>()
}

/// Checks that `rows` could have come from [`Store::encode`], and that each belongs where `in_range` says.
pub(crate) fn check_encoded(
    spec: &TableSpec,
    order: Order,
    rows: &[u8],
    in_range: impl Fn(u32) -> bool,
) -> Result<(), BadPiece> {
    BadPiece::unless(spec.validate().is_ok(), "its table's definition is invalid")?;
    BadPiece::unless(rows.len().is_multiple_of(encoded_row_bytes(spec)), "it ends within a row")?;
    let mut last_hash = None;
    for (id, state, weights) in decode(spec, rows) {
        let hash = Some(order.hash(id));
        BadPiece::unless(last_hash < hash, "its rows are repeated or out of order")?;
        BadPiece::unless(in_range(order.cursor_hash(id)), "a row is outside its range")?;
        let weights = weights.as_chunks().0.iter();
        let finite =
            weights.fold(state.is_finite(), |all, value| all & f32::from_le_bytes(*value).is_finite());
        BadPiece::unless(finite && state >= 0.0, "a row has a value that no update can yield")?;
        last_hash = hash;
    }
    Ok(())
}

fn state_bytes(spec: &TableSpec) -> usize {
    spec.optimizer.state_floats() * size_of::<f32>()
}

/// The ID, state and weights of each row.
fn decode<'a>(spec: &TableSpec, rows: &'a [u8]) -> impl Iterator<Item = (u64, f32, &'a [u8])> + use<'a> {
    let state_bytes = state_bytes(spec);
    rows.chunks_exact(encoded_row_bytes(spec)).filter_map(move |row| {
        let (id, rest) = row.split_first_chunk()?;
        let (state, weights) = rest.split_at(state_bytes);
        Some((u64::from_le_bytes(*id), state.first_chunk().map_or(0.0, |s| f32::from_le_bytes(*s)), weights))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Init, Optimizer};

    /// The ID that has this hash.
    fn unhash(order: Order, hash: u64) -> u64 {
        let unmix = |mut x: u64| {
            x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
            x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
            x ^ x >> 30 ^ x >> 60
        };
        unmix(hash) ^ unmix(order.hash(0))
    }

    #[test]
    fn ids_chosen_to_collide_cost_little_memory_and_stay_in_one_range() {
        let order = Order::new(1);
        let spec = TableSpec { dim: 1, optimizer: Optimizer::Sgd { lr: 1.0 }, init: Init::Zeros, seed: 0 };
        let hashes = (0..3000).map(|n| 5 << 32 | n).chain([0, u64::MAX]);
        let ids: Vec<_> = hashes.map(|hash| unhash(order, hash).to_le_bytes()).collect();
        let mut store = Store::new(spec, order);
        store.update(&ids, &vec![(-1f32).to_le_bytes(); ids.len()]);

        let mut weights = Vec::new();
        store.gather(&ids, &mut weights);
        assert_eq!(weights, 1f32.to_le_bytes().repeat(ids.len()));
        assert!(store.memory_bytes() < 2 << 20);
        let ranges = [0, 5, u32::MAX].map(|from| store.range(from, 1)).map(|(slots, to)| (slots.len(), to));
        assert_eq!(ranges, [(1, Some(5)), (3000, Some(u32::MAX)), (1, None)]);
    }
}
