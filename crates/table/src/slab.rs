//! An array of equal records that grows without a pause, and gives its memory back when it shrinks or is dropped.
//!
//! A small slab lives on the heap, so that a tiny table costs no system call. A large one lives in mapped
//! chunks, which never move and are resident only as far as they are used.

use std::alloc::{Layout, handle_alloc_error};
use std::marker::PhantomData;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::cpu::{CACHE_LINE_BYTES, release};

/// The most that is kept on the heap, and so the most that growth ever copies.
const MAX_HEAP_BYTES: usize = 64 << 10;
/// A chunk has a power of two of records, and from this to twice this many bytes.
const MIN_CHUNK_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A slab starts with this much in ordinary pages, so a half-used huge page is never most of it.
const SMALL_PAGED_BYTES: usize = 2 * HUGE_PAGE_BYTES;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; CACHE_LINE_BYTES]);

struct Chunk {
    map: MmapMut,
    /// Of the first address in `map` that is aligned to a huge page.
    start: usize,
}

impl Chunk {
    fn new(bytes: usize, small_paged_bytes: usize) -> Self {
        let map = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(bytes).expect("a chunk is under 64 MB"))
        });
        let start = map.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        // A kernel that has no huge pages refuses, which only costs speed.
        #[cfg(target_os = "linux")]
        let _ =
            map.advise_range(memmap2::Advice::HugePage, start + small_paged_bytes, bytes - small_paged_bytes);
        Self { map, start }
    }
}

/// Records of `width` values each, numbered from 0. The first starts on a cache line.
pub(crate) struct Slab<T> {
    width: usize,
    len: usize,
    /// A chunk holds `1 << chunk_bits` records.
    chunk_bits: u32,
    /// Holds the records while there is no chunk.
    heap: Vec<CacheLine>,
    chunks: Vec<Chunk>,
    values: PhantomData<T>,
}

impl<T: Pod> Slab<T> {
    pub(crate) fn new(width: usize) -> Self {
        let chunk_bits = MIN_CHUNK_BYTES.div_ceil(width * size_of::<T>()).next_power_of_two().ilog2();
        Self { width, len: 0, chunk_bits, heap: Vec::new(), chunks: Vec::new(), values: PhantomData }
    }

    pub(crate) fn width(&self) -> usize {
        self.width
    }

    /// Adds a record of zeros, and returns its number.
    pub(crate) fn push(&mut self) -> usize {
        let record = self.len;
        self.len += 1;
        let (bytes, chunk_bytes) = (self.len * self.record_bytes(), self.record_bytes() << self.chunk_bits);
        if bytes <= MAX_HEAP_BYTES && self.chunks.is_empty() {
            self.heap.resize(bytes.div_ceil(CACHE_LINE_BYTES), CacheLine::zeroed());
        } else if self.chunks.is_empty() {
            let (mut chunk, heap) =
                (Chunk::new(chunk_bytes, SMALL_PAGED_BYTES), std::mem::take(&mut self.heap));
            chunk.map[chunk.start..][..size_of_val(&*heap)].copy_from_slice(cast_slice(&heap));
            self.chunks.push(chunk);
        } else if record >> self.chunk_bits == self.chunks.len() {
            self.chunks.push(Chunk::new(chunk_bytes, 0));
        }
        record
    }

    /// Drops the records from `len` on.
    pub(crate) fn truncate(&mut self, len: usize) {
        let (record_bytes, chunk_bits) = (self.record_bytes(), self.chunk_bits);
        let last = len.saturating_sub(1) >> chunk_bits;
        let bytes = |len: usize| (len - (last << chunk_bits)).min(1 << chunk_bits) * record_bytes;
        let (kept, used) = (bytes(len), bytes(self.len));
        self.len = len;
        self.chunks.truncate(last + 1);
        let Some(Chunk { map, start }) = self.chunks.last_mut() else {
            return cast_slice_mut::<_, u8>(&mut self.heap)[kept..used].fill(0);
        };
        let page_bytes = if last == 0 && kept < SMALL_PAGED_BYTES { MAX_HEAP_BYTES } else { HUGE_PAGE_BYTES };
        let boundary = *start + kept.next_multiple_of(page_bytes);
        map[*start + kept..boundary.min(*start + used)].fill(0);
        if boundary < *start + used {
            release(map, boundary);
        }
    }

    pub(crate) fn copy(&mut self, from: usize, to: usize) {
        let values = self.get(from).to_vec();
        self.get_mut(to).copy_from_slice(&values);
    }

    #[inline(always)]
    pub(crate) fn get(&self, record: usize) -> &[T] {
        let (offset, bytes) = (self.offset(record), self.record_bytes());
        cast_slice(match self.chunks.get(record >> self.chunk_bits) {
            Some(chunk) => &chunk.map[chunk.start + offset..][..bytes],
            None => &cast_slice::<_, u8>(&self.heap)[offset..][..bytes],
        })
    }

    #[inline(always)]
    pub(crate) fn get_mut(&mut self, record: usize) -> &mut [T] {
        let (offset, bytes) = (self.offset(record), self.record_bytes());
        cast_slice_mut(match self.chunks.get_mut(record >> self.chunk_bits) {
            Some(chunk) => &mut chunk.map[chunk.start + offset..][..bytes],
            None => &mut cast_slice_mut::<_, u8>(&mut self.heap)[offset..][..bytes],
        })
    }

    /// What is resident, to within a page.
    pub(crate) fn memory_bytes(&self) -> usize {
        match self.len * self.record_bytes() {
            _ if self.chunks.is_empty() => self.heap.capacity() * CACHE_LINE_BYTES,
            bytes @ ..=SMALL_PAGED_BYTES => bytes,
            bytes => bytes.next_multiple_of(HUGE_PAGE_BYTES),
        }
    }

    #[inline(always)]
    fn record_bytes(&self) -> usize {
        self.width * size_of::<T>()
    }

    #[inline(always)]
    fn offset(&self, record: usize) -> usize {
        debug_assert!(record < self.len);
        (record & ((1 << self.chunk_bits) - 1)) * self.record_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_start_as_zeros_and_keep_their_values_from_the_heap_into_a_second_chunk_and_back() {
        let mut slab = Slab::<u32>::new(1025);
        for record in 0..(1 << slab.chunk_bits) + 3 {
            assert_eq!(slab.push(), record);
            assert!(slab.get(record).iter().all(|value| *value == 0));
            slab.get_mut(record).fill(record as u32 + 1);
            assert_eq!(slab.get(0).as_ptr().addr() % CACHE_LINE_BYTES, 0);
        }
        assert_eq!(slab.chunks.len(), 2);
        for record in 0..slab.len {
            assert!(slab.get(record).iter().all(|value| *value == record as u32 + 1));
        }

        for len in [slab.len - 1, 5000, 700, 3, 0] {
            slab.truncate(len);
            assert!((0..len).all(|record| slab.get(record)[1024] == record as u32 + 1));
            for record in len..len + 1000 {
                assert_eq!(slab.push(), record);
                assert!(slab.get(record).iter().all(|value| *value == 0));
            }
        }
    }
}
