//! A table's rows range by range: as pieces, as fingerprints, and as the pages of an export.
//!
//! A piece holds each row as `id: u64 | the slot's state, if it is used | the record | its mark`. If the table has
//! admission, the rows come behind their count, a `u32`, and before the buckets of counts.

use std::ops::Range;
use std::sync::MutexGuard;

use bytemuck::{bytes_of, cast_slice, cast_slice_mut};
use bytes::Bytes;

use super::{Mark, Marks, Owned, Store};
use crate::admission::{self, Counts, ENCODED_BUCKET_BYTES};
use crate::cpu::{Spot, prefetch, vectorized};
use crate::hash::{Order, STEP, stripe_of};
use crate::index::Slot;
use crate::page::{Exported, Listing};
use crate::{BadPiece, Storage, TableSpec, mix};

const ID_BYTES: usize = size_of::<u64>();
/// The misses of so many rows are waited for together.
const BLOCK_ROWS: usize = 64;
/// A sample of so many rows stands for a table, and takes a millisecond or two.
const SAMPLED_ROWS: usize = 1 << 14;
/// A large piece starts on such a boundary, so that a disk can take it from where it lies.
const DISK_BLOCK_BYTES: usize = 4096;
const MIN_ALIGNED_BYTES: usize = 32 * DISK_BLOCK_BYTES;

/// What lies between two cursors.
pub(crate) struct Span {
    pub(crate) slots: Vec<Slot>,
    pub(crate) buckets: Range<usize>,
    /// Where the rest of the table starts, if there is any.
    pub(crate) to_hash: Option<u32>,
}

/// All stripes of a table, as one.
pub(crate) struct Whole<'a> {
    spec: TableSpec,
    pub(super) order: Order,
    /// Ranges pass over the rows of other IDs.
    pub(super) sieve: Option<Owned>,
    pub(super) stores: Vec<MutexGuard<'a, Store>>,
}

impl<'a> Whole<'a> {
    pub(crate) fn new(spec: TableSpec, order: Order, stores: Vec<MutexGuard<'a, Store>>) -> Self {
        let sieve = stores.iter().find_map(|store| store.cession.as_ref()?.sieve());
        Self { spec, order, sieve, stores }
    }

    /// With the rows that it has ceded and not yet freed.
    pub(crate) fn with_ceded(self) -> Self {
        Self { sieve: None, ..self }
    }

    pub(crate) fn spec(&self) -> &TableSpec {
        &self.spec
    }

    pub(super) fn stripe_of(&self, id: u64) -> usize {
        stripe_of(self.order.cursor_hash(id), self.stores.len())
    }

    /// The rows from a cursor's hash on, in order.
    fn ordered(&self, from_hash: u32) -> impl Iterator<Item = Slot> {
        let stores = self.stores[stripe_of(from_hash, self.stores.len())..].iter();
        let starts = std::iter::once(u64::from(from_hash) << 32).chain(std::iter::repeat(0));
        stores
            .zip(starts)
            .flat_map(|(store, from_hash)| store.index.ordered(from_hash))
            .filter(|slot| self.sieve.is_none_or(|owned| owned.contains(slot.id)))
    }

    /// Those of all rows, in order.
    pub(crate) fn cursor_hashes(&self) -> impl Iterator<Item = u32> {
        self.ordered(0).map(|slot| self.order.cursor_hash(slot.id))
    }

    pub(super) fn mark(&self, slot: &Slot) -> Mark {
        Marks::of(self.stores[self.stripe_of(slot.id)].marks.as_deref(), slot, 0)
    }

    /// Whether a capacity would have nothing but chance to go by, as in a table that has not been trained since it got a lifetime.
    pub(crate) fn is_unranked(&self) -> bool {
        let rank = |Mark { age_s, heat }| if self.spec.capacity.is_some() { heat } else { age_s.into() };
        let mut ranks = self.ordered(0).take(SAMPLED_ROWS).map(|slot| rank(self.mark(&slot)));
        ranks.next().is_none_or(|first| ranks.all(|it| it == first))
    }

    fn counts(&self) -> impl Iterator<Item = &Counts> {
        self.stores.iter().filter_map(|store| store.counts.as_ref())
    }

    /// The first `max_rows` (at least 1) rows from a cursor's hash on. Rows that a cursor cannot tell apart stay
    /// together, and so do those of one bucket of counts or one pool.
    pub(crate) fn span(&self, from_hash: u32, max_rows: usize) -> Span {
        let (slots, to_hash) = self.first_slots(from_hash, max_rows);
        let division = self.stores[0].marks.as_ref().and_then(|marks| Some(marks.pools.as_ref()?.division));
        if self.spec.admission.is_none() && division.is_none() {
            return Span { slots, buckets: 0..0, to_hash };
        }
        let max_buckets = max_rows.saturating_mul(encoded_row_bytes(&self.spec)) / ENCODED_BUCKET_BYTES;
        let candidates = self.spec.admission.map(|rule| rule.candidates);
        let to_hash = candidates
            .map_or(to_hash, |it| admission::span_end(it, self.counts(), (from_hash, to_hash), max_buckets));
        let to_hash = division.map_or(to_hash, |division| division.round(from_hash, to_hash?));
        let buckets = candidates.map_or(0..0, |it| admission::buckets_between(it, from_hash, to_hash));
        Span { slots: self.slots_between(from_hash, to_hash), buckets, to_hash }
    }

    /// The rows, and the hash of the row after them.
    pub(crate) fn first_slots(&self, from_hash: u32, max_rows: usize) -> (Vec<Slot>, Option<u32>) {
        let mut slots = Vec::with_capacity(max_rows.min(self.stores.iter().map(|store| store.len()).sum()));
        let mut last_hash = None;
        for slot in self.ordered(from_hash) {
            let hash = Some(self.order.cursor_hash(slot.id));
            if slots.len() >= max_rows.max(1) && hash != last_hash {
                return (slots, hash);
            }
            slots.push(slot);
            last_hash = hash;
        }
        (slots, None)
    }

    /// As [`Self::first_slots`], with their records.
    pub(crate) fn first_rows(&self, from_hash: u32, max_rows: usize) -> Listing<'_> {
        let (slots, to_hash) = self.first_slots(from_hash, max_rows);
        let row = |slot: Slot| {
            let record = self.stores[self.stripe_of(slot.id)].records.get(slot.row());
            Exported { id: slot.id, state: slot.state, record, mark: Default::default() }
        };
        Listing { rows: slots.into_iter().map(row).collect(), counts: Vec::new(), next_hash: to_hash }
    }

    pub(super) fn slots_between(&self, from_hash: u32, to_hash: Option<u32>) -> Vec<Slot> {
        let is_within = |slot: &Slot| to_hash.is_none_or(|to| self.order.cursor_hash(slot.id) < to);
        self.ordered(from_hash).take_while(is_within).collect()
    }

    /// The bytes of a piece.
    pub(crate) fn encode(&self, span: &Span) -> Bytes {
        let row_bytes = span.slots.len() * encoded_row_bytes(&self.spec);
        let alignment = if row_bytes >= MIN_ALIGNED_BYTES { DISK_BLOCK_BYTES } else { 1 };
        let mut out: Vec<u8> = Vec::with_capacity(alignment + row_bytes);
        let start = out.as_ptr().addr().wrapping_neg() % alignment;
        out.resize(start, 0);
        if self.spec.admission.is_some() {
            out.extend_from_slice(&(span.slots.len() as u32).to_le_bytes());
        }
        for (slot, record) in self.with_records(&span.slots) {
            out.extend_from_slice(&slot.id.to_le_bytes());
            out.extend_from_slice(&bytes_of(&slot.state)[..slot_state_bytes(&self.spec)]);
            out.extend_from_slice(cast_slice(record));
            self.mark(slot).encode(&self.spec, &mut out);
        }
        self.counts().for_each(|counts| counts.encode(span.buckets.clone(), &mut out));
        Bytes::from(out).slice(start..)
    }

    /// Takes in the bytes of a piece, which [`check_encoded`] has passed.
    pub(crate) fn insert_encoded(&mut self, bytes: &[u8]) {
        self.insert_encoded_below(bytes, 1 << u32::BITS);
    }

    /// Only what comes before this cursor's hash.
    pub(super) fn insert_encoded_below(&mut self, bytes: &[u8], below: u64) {
        let order = self.order;
        let (rows, buckets) = split_encoded(&self.spec, bytes).unwrap_or_default();
        let (row_bytes, mut last) = (encoded_row_bytes(&self.spec), None);
        let mut ahead =
            rows.chunks_exact(row_bytes).filter_map(|row| row.first_chunk().copied().map(u64::from_le_bytes));
        let rows = decode(&self.spec, rows).take_while(|(id, ..)| u64::from(order.cursor_hash(*id)) < below);
        for (nth, (id, state, record, mark)) in rows.enumerate() {
            if nth % BLOCK_ROWS == 0 {
                ahead
                    .by_ref()
                    .take(BLOCK_ROWS)
                    .for_each(|id| self.stores[self.stripe_of(id)].prefetch_insertion(id));
            }
            let stripe = self.stripe_of(id);
            let store = &mut *self.stores[stripe];
            if let Some((_, last_id)) = last.replace((stripe, id)).filter(|(last, _)| *last == stripe) {
                store.index.part_between(last_id, id);
            }
            let place = store.find_or_insert(id, |_, _| {});
            let slot = store.index.slot_mut(place);
            slot.state = state;
            cast_slice_mut(store.records.get_mut(slot.row())).copy_from_slice(record);
            store.marks.iter_mut().for_each(|marks| marks.set(id, slot.row(), mark));
        }
        for counts in self.stores.iter_mut().filter_map(|store| store.counts.as_mut()) {
            counts.insert_encoded(buckets, counts.number(below));
        }
        let pools = self.stores.iter_mut().filter_map(|store| store.marks.as_mut()?.pools.as_mut());
        pools.for_each(|pools| pools.forget_arrivals());
    }

    /// A sum over the rows, which depends on every bit of each and on where in its row the bit is.
    pub(crate) fn fingerprint(&self, span: &Span) -> u64 {
        let of_row = |(slot, record): (&Slot, &[f32])| {
            let Mark { age_s, heat } = self.mark(slot);
            let key = mix(slot.id) ^ mix(mix(age_s.into()) ^ heat.cast_unsigned());
            vectorized(
                #[inline(always)]
                || {
                    let mut sum = mix(key ^ u64::from(slot.state.to_bits()));
                    for at in 0..record.len() {
                        let key = key.wrapping_add(STEP).wrapping_add(STEP.wrapping_mul(at as u64));
                        sum = mix(key ^ u64::from(record[at].to_bits())).wrapping_add(sum);
                    }
                    sum
                },
            )
        };
        let of_counts =
            self.counts().map(|counts| counts.fingerprint(span.buckets.clone())).fold(0, u64::wrapping_add);
        self.with_records(&span.slots).map(of_row).fold(of_counts, u64::wrapping_add)
    }

    pub(super) fn with_records<'b>(
        &'b self,
        slots: &'b [Slot],
    ) -> impl Iterator<Item = (&'b Slot, &'b [f32])> {
        let record = |slot: &Slot| self.stores[self.stripe_of(slot.id)].records.get(slot.row());
        slots.chunks(BLOCK_ROWS).flat_map(move |block| {
            let mut spots = [Spot::of(block, 0); BLOCK_ROWS];
            spots.iter_mut().zip(block).for_each(|(spot, slot)| *spot = Spot::of(record(slot), 0));
            prefetch(&spots[..block.len()], size_of_val(record(&block[0])));
            block.iter().map(move |slot| (slot, record(slot)))
        })
    }
}

pub(crate) fn encoded_row_bytes(spec: &TableSpec) -> usize {
    ID_BYTES + slot_state_bytes(spec) + spec.record_floats() * size_of::<f32>() + Mark::encoded_bytes(spec)
}

/// The bytes of a piece with only some of its rows, and all of its counts.
pub(crate) fn retain_encoded(spec: &TableSpec, bytes: &[u8], mut keeps: impl FnMut(u64) -> bool) -> Bytes {
    let (rows, buckets) = split_encoded(spec, bytes).unwrap_or_default();
    let rows = rows.chunks_exact(encoded_row_bytes(spec));
    let kept =
        Vec::from_iter(rows.filter(|row| row.first_chunk().is_some_and(|id| keeps(u64::from_le_bytes(*id)))));
    let count = (kept.len() as u32).to_le_bytes();
    let count = spec.admission.map(|_| &count[..]);
    Vec::from_iter(count.into_iter().chain(kept).chain([buckets])).concat().into()
}

/// Checks that the bytes could have come from [`Whole::encode`], and that all belongs where `in_range` says.
pub(crate) fn check_encoded(
    spec: &TableSpec,
    order: Order,
    bytes: &[u8],
    in_range: impl Fn(u32) -> bool,
) -> Result<(), BadPiece> {
    BadPiece::unless(spec.validate().is_ok(), "its table's definition is invalid")?;
    let (rows, buckets) = split_encoded(spec, bytes).ok_or(BadPiece("it ends within a row"))?;
    let (mut last_hash, mut buffer) = (None, Vec::new());
    for (id, state, record, _) in decode(spec, rows) {
        let hash = Some(order.hash(id));
        BadPiece::unless(last_hash < hash, "its rows are repeated or out of order")?;
        BadPiece::unless(in_range(order.cursor_hash(id)), "a row is outside its range")?;
        let (weights, columns) = record.as_chunks().0.split_at(spec.weight_words());
        let columns = spec.state.read(columns.as_flattened(), spec.column_state_floats(), &mut buffer);
        let finite =
            spec.storage.is_finite(weights) && Storage::Float32.is_finite(columns) && state.is_finite();
        let sound = finite && state >= 0.0 && spec.has_sound_state(columns);
        BadPiece::unless(sound, "a row has a value that no update can yield")?;
        last_hash = hash;
    }
    spec.admission.map_or(Ok(()), |rule| admission::check_encoded(rule.candidates, buckets, in_range))
}

/// The rows, and the buckets of counts.
fn split_encoded<'a>(spec: &TableSpec, bytes: &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    if spec.admission.is_none() {
        return bytes.len().is_multiple_of(encoded_row_bytes(spec)).then_some((bytes, &[]));
    }
    let (count, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked((u32::from_le_bytes(*count) as usize).checked_mul(encoded_row_bytes(spec))?)
}

pub(crate) fn slot_state_bytes(spec: &TableSpec) -> usize {
    spec.optimizer.state_per_row() * size_of::<f32>()
}

/// The ID, the slot's state, the record and the mark of each row.
fn decode<'a>(
    spec: &TableSpec,
    rows: &'a [u8],
) -> impl Iterator<Item = (u64, f32, &'a [u8], Mark)> + use<'a> {
    let (spec, state_bytes, record_bytes) =
        (*spec, slot_state_bytes(spec), spec.record_floats() * size_of::<f32>());
    rows.chunks_exact(encoded_row_bytes(&spec)).filter_map(move |row| {
        let (id, rest) = row.split_first_chunk()?;
        let (state, rest) = rest.split_at(state_bytes);
        let (record, mark) = rest.split_at(record_bytes);
        let state = state.first_chunk().map_or(0.0, |state| f32::from_le_bytes(*state));
        Some((u64::from_le_bytes(*id), state, record, Mark::decode(&spec, mark)))
    })
}
