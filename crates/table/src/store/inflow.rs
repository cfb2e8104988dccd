//! A *chunk* takes some of one table from a parent's rows to its child's, exactly as they are:
//! `table | replaced hashes | clocks | named IDs | the bytes of a piece`.

use std::ops::Range;

use bytemuck::{bytes_of, cast_slice, pod_read_unaligned};

use super::{Store, Whole, check_encoded};
use crate::TableId;

/// It takes effect in the order of its fields.
pub(crate) struct Chunk<'a> {
    pub(crate) table: TableId,
    /// How far the clocks of these pools have moved since the last chunk. That ages the rows which it does not bring.
    pub(crate) clocks: Vec<[i64; 2]>,
    /// All rows and counts with these cursor hashes go...
    pub(crate) replaced: Range<u64>,
    /// ...and the rows of these IDs, with their buckets of counts.
    pub(crate) named: Vec<u64>,
    pub(crate) piece: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let parts = [cast_slice(&self.clocks), cast_slice(&self.named), self.piece];
        out.extend_from_slice(bytes_of(&[self.table.0, self.replaced.start, self.replaced.end]));
        out.extend_from_slice(bytes_of(&parts.map(|part| part.len() as u64)));
        parts.iter().for_each(|part| out.extend_from_slice(part));
    }

    /// Takes the first off the bytes, unless it is malformed.
    pub(crate) fn read(bytes: &mut &'a [u8]) -> Option<Self> {
        let [table, from, to, clocks, named, piece]: [u64; 6] =
            pod_read_unaligned(bytes.split_off(..size_of::<[u64; 6]>())?);
        let mut part = |len: u64| bytes.split_off(..len as usize);
        let clocks = part(clocks)?.chunks_exact(size_of::<[i64; 2]>()).map(pod_read_unaligned).collect();
        let named = part(named)?.chunks_exact(size_of::<u64>()).map(pod_read_unaligned).collect();
        Some(Self { table: TableId(table), clocks, replaced: from..to, named, piece: part(piece)? })
    }
}

impl Whole<'_> {
    /// The numbers of the pools whose clocks have moved since the last call, and how far.
    pub(crate) fn take_clock_moves(&mut self) -> Vec<[i64; 2]> {
        let pools = self.stores.iter_mut().filter_map(|store| store.marks.as_mut()?.pools.as_mut());
        pools.flat_map(|pools| pools.take_moves()).collect()
    }

    /// Has the next call return these too.
    pub(crate) fn owe_clock_moves(&mut self, moves: &[[i64; 2]]) {
        let pools = self.stores.iter_mut().filter_map(|store| store.marks.as_mut()?.pools.as_mut());
        pools.for_each(|pools| pools.owe_moves(moves));
    }

    /// For the IDs of these hashes, which rise: those that a chunk must name, and the piece with the `wanted` rows among them.
    pub(crate) fn encode_ids(&self, hashes: &[u64], wanted: impl Fn(u64) -> bool) -> (Vec<u64>, Vec<u8>) {
        let (mut named, mut slots) = (Vec::new(), Vec::new());
        let store = |hash: u64| &*self.stores[self.stripe_of(self.order.id(hash))];
        for &hash in hashes {
            let (id, Store { index, counts, .. }) = (self.order.id(hash), store(hash));
            let slot = wanted(id).then(|| index.search(id).ok()).flatten().map(|place| *index.slot(place));
            named.extend((slot.is_none() || counts.is_some()).then_some(id));
            slots.extend(slot);
        }
        let (mut piece, mut last) =
            (Vec::from(self.encode(&super::Span { slots, buckets: 0..0, to_hash: None })), None);
        for (hash, counts) in hashes.iter().filter_map(|hash| Some((hash, store(*hash).counts.as_ref()?))) {
            let number = counts.number(hash >> u32::BITS);
            if last.replace(number) != Some(number) {
                counts.encode(number..number + 1, &mut piece);
            }
        }
        (named, piece)
    }

    /// Takes in the part of a chunk that is below this cursor's hash. One that is malformed changes nothing.
    pub(crate) fn take_in(&mut self, chunk: &Chunk, below: u64) {
        if check_encoded(self.spec(), self.order, chunk.piece, |_| true).is_err() {
            return;
        }
        let (order, lens) = (self.order, Vec::from_iter(self.stores.iter().map(|store| store.len())));
        let replaced = chunk.replaced.start..chunk.replaced.end.min(below);
        let old = match replaced.is_empty() {
            true => Vec::new(),
            false => self.slots_between(replaced.start as u32, replaced.end.try_into().ok()),
        };
        let ids = old.iter().map(|slot| slot.id).chain(chunk.named.iter().copied());
        for (id, hash) in
            ids.map(|id| (id, u64::from(order.cursor_hash(id)))).filter(|(_, hash)| *hash < below)
        {
            let stripe = self.stripe_of(id);
            self.stores[stripe].remove(id);
            self.stores[stripe]
                .counts
                .iter_mut()
                .for_each(|it| it.clear(it.number(hash)..it.number(hash) + 1));
        }
        for store in &mut self.stores {
            store
                .counts
                .iter_mut()
                .for_each(|it| it.clear(it.number(replaced.start)..it.number(replaced.end)));
            store
                .marks
                .iter_mut()
                .flat_map(|marks| &mut marks.pools)
                .for_each(|it| it.move_clocks(&chunk.clocks, below));
        }
        self.insert_encoded_below(chunk.piece, below);
        for (store, before) in self.stores.iter_mut().zip(lens) {
            let removed_rows = before.saturating_sub(store.len());
            store.tidy_after(removed_rows);
        }
    }
}
