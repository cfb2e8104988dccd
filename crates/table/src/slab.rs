//! An array of equal records that grows without a pause, and gives its memory back when it shrinks or is dropped.
//!
//! A small slab lies on the heap, in chunks of a few pages, where it shares mappings and huge pages with all others:
//! Linux allows a process 65,530 mappings, and may back the first byte of each with 2 MiB. A large one lies in
//! mapped chunks of huge pages, which never move and are resident only as far as they are used.
//!
//! A slab with a [bound](Slab::bound) takes no huge page that it could not fill, so it stays within what was reserved for it.

use std::alloc::{Layout, handle_alloc_error};
use std::marker::PhantomData;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use memmap2::MmapMut;

use crate::cpu::{CACHE_LINE_BYTES, Spot, prefetch_near, release};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The most that is kept on the heap, and so the most that growth ever copies. Beyond it, a half-used huge page is
/// never most of a slab.
const MAX_HEAP_BYTES: usize = 2 * HUGE_PAGE_BYTES;
/// A slab that shrinks to this goes back to the heap.
const MIN_MAPPED_BYTES: usize = MAX_HEAP_BYTES / 4;
/// A chunk has a power of two of records, and from this to twice this many bytes.
pub(crate) const MIN_HEAP_CHUNK_BYTES: usize = 32 << 10;
const MIN_MAPPED_CHUNK_BYTES: usize = 32 << 20;
/// The first chunks grow by steps. Pushes are given room by their rows, so a small slab must not take far more than those.
const STEPWISE_CHUNKS: usize = 8;

/// The largest of the usual pages on any machine.
const SMALL_PAGE_BYTES: usize = 64 << 10;

/// In which steps a mapping becomes resident. The kernel decides that for the whole process.
static PAGE_BYTES: AtomicUsize = AtomicUsize::new(HUGE_PAGE_BYTES);

/// Says that this process gets no huge pages, so that no rows are counted as if they took them.
pub fn count_small_pages() {
    PAGE_BYTES.store(SMALL_PAGE_BYTES, Relaxed);
}

/// What a slab with so many bytes of records leaves unused of its last page, on average.
pub(crate) fn likely_rounding_bytes(bytes: u64) -> u64 {
    if bytes > MAX_HEAP_BYTES as u64 { PAGE_BYTES.load(Relaxed) as u64 / 2 } else { 0 }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; CACHE_LINE_BYTES]);

enum Chunk {
    /// As long as its records need, or a little longer.
    Heap(Vec<CacheLine>),
    /// With where in the map the first huge page starts.
    Mapped(MmapMut, usize),
}

impl Chunk {
    fn mapped(bytes: usize) -> Self {
        let mut map = MmapMut::map_anon(bytes + HUGE_PAGE_BYTES).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(bytes).expect("a chunk is under 64 MB"))
        });
        let start = map.as_mut_ptr().expose_provenance().wrapping_neg() % HUGE_PAGE_BYTES;
        let chunk = Self::Mapped(map, start);
        chunk.advise(true);
        chunk
    }

    /// Chooses the size of the pages that are yet to be touched.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    fn advise(&self, are_huge: bool) {
        // Advice for a part would split the mapping. A kernel that has no huge pages refuses, which only costs speed.
        #[cfg(target_os = "linux")]
        if let Self::Mapped(map, _) = self {
            use memmap2::Advice::{HugePage, NoHugePage};
            let _ = map.advise(if are_huge { HugePage } else { NoHugePage });
        }
    }

    #[inline(always)]
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Heap(lines) => cast_slice(lines),
            Self::Mapped(map, start) => &map[*start..],
        }
    }

    #[inline(always)]
    fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(lines) => cast_slice_mut(lines),
            Self::Mapped(map, start) => &mut map[*start..],
        }
    }

    /// It comes from no reference, so whoever has the chunk to itself may write there.
    #[inline(always)]
    fn address(&self) -> *mut u8 {
        match self {
            Self::Heap(lines) => lines.as_ptr().cast_mut().cast(),
            Self::Mapped(map, start) => std::ptr::with_exposed_provenance_mut(map.as_ptr().addr() + start),
        }
    }

    /// What it takes when so many of its bytes are used.
    fn memory_bytes(&self, used_bytes: usize, page_bytes: usize) -> usize {
        match self {
            Self::Heap(lines) => size_of_val(&**lines),
            Self::Mapped(..) => used_bytes.next_multiple_of(page_bytes),
        }
    }
}

/// Rounds up to one of four sizes in each doubling, as allocators do. So what is counted is what is taken.
fn allocated_lines(bytes: usize) -> usize {
    let lines = bytes.div_ceil(CACHE_LINE_BYTES);
    lines.next_multiple_of((lines.next_power_of_two() / 8).max(1))
}

fn chunk_bits(min_chunk_bytes: usize, record_bytes: usize) -> u32 {
    min_chunk_bytes.div_ceil(record_bytes).next_power_of_two().ilog2()
}

/// Records of `width` values each, numbered from 0. The first starts on a cache line.
pub(crate) struct Slab<T> {
    width: usize,
    len: usize,
    is_mapped: bool,
    /// What lies beyond so many huge pages gets small ones.
    huge_pages: u16,
    /// A chunk holds `1 << chunk_bits` records.
    chunk_bits: u32,
    chunks: Vec<Chunk>,
    /// Kept here, so that measuring a small table costs no miss for its chunks.
    memory_bytes: usize,
    values: PhantomData<T>,
}

impl<T: Pod> Slab<T> {
    pub(crate) fn new(width: usize) -> Self {
        Self::empty(width, false)
    }

    /// With so many records of zeros. If they are many, it touches none.
    pub(crate) fn zeroed(width: usize, len: usize) -> Self {
        let mut slab = Self::empty(width, len * width * size_of::<T>() > MIN_MAPPED_BYTES);
        if slab.is_mapped {
            let chunk_bytes = slab.record_bytes() << slab.chunk_bits;
            slab.chunks.resize_with(len.div_ceil(1 << slab.chunk_bits), || Chunk::mapped(chunk_bytes));
            slab.len = len;
            slab.count_memory();
        }
        (slab.len..len).for_each(|_| _ = slab.push());
        slab
    }

    fn empty(width: usize, is_mapped: bool) -> Self {
        let min_chunk_bytes = if is_mapped { MIN_MAPPED_CHUNK_BYTES } else { MIN_HEAP_CHUNK_BYTES };
        let chunk_bits = chunk_bits(min_chunk_bytes, width * size_of::<T>());
        Self {
            width,
            len: 0,
            is_mapped,
            huge_pages: u16::MAX,
            chunk_bits,
            chunks: Vec::new(),
            memory_bytes: 0,
            values: PhantomData,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn width(&self) -> usize {
        self.width
    }

    /// Says that it will have about so many records at most.
    pub(crate) fn bound(&mut self, records: u64) {
        let had_huge_pages = self.ends_in_huge_page();
        let bytes = records.saturating_mul(self.record_bytes() as u64);
        self.huge_pages = (bytes / HUGE_PAGE_BYTES as u64).try_into().unwrap_or(u16::MAX);
        if self.is_mapped && had_huge_pages != self.ends_in_huge_page() {
            let (last, page_bytes) = (self.chunks.len() - 1, self.page_bytes());
            let boundary = self.used_bytes(last).next_multiple_of(page_bytes);
            self.chunks[last].advise(!had_huge_pages);
            if let Chunk::Mapped(map, start) = &mut self.chunks[last] {
                release(map, (*start + boundary).min(map.len()));
            }
            self.count_memory();
        }
    }

    fn ends_in_huge_page(&self) -> bool {
        self.len * self.record_bytes() <= usize::from(self.huge_pages) * HUGE_PAGE_BYTES
    }

    /// Of the last page of a mapping.
    fn page_bytes(&self) -> usize {
        if self.ends_in_huge_page() { PAGE_BYTES.load(Relaxed) } else { SMALL_PAGE_BYTES }
    }

    /// Adds a record of zeros, and returns its number.
    pub(crate) fn push(&mut self) -> usize {
        if !self.is_mapped && self.len * self.record_bytes() >= MAX_HEAP_BYTES {
            self.relocate(true);
        }
        let (record, chunk_bytes) = (self.len, self.record_bytes() << self.chunk_bits);
        let (had_huge_pages, needs_chunk) =
            (self.ends_in_huge_page(), record >> self.chunk_bits == self.chunks.len());
        self.len += 1;
        if needs_chunk {
            self.chunks.reserve_exact(self.chunks.is_empty().into());
            self.chunks.push(if self.is_mapped {
                Chunk::mapped(chunk_bytes)
            } else {
                Chunk::Heap(Vec::new())
            });
        }
        let last = self.chunks.len() - 1;
        if (had_huge_pages || needs_chunk) && !self.ends_in_huge_page() {
            self.chunks[last].advise(false);
        }
        let bytes = if last < STEPWISE_CHUNKS { self.used_bytes(last) } else { chunk_bytes };
        if let Some(Chunk::Heap(lines)) = self.chunks.last_mut()
            && size_of_val(&**lines) < bytes
        {
            lines.reserve_exact(allocated_lines(bytes) - lines.len());
            lines.resize(allocated_lines(bytes), CacheLine::zeroed());
        }
        self.count_memory();
        record
    }

    /// Drops the records from `len` on.
    pub(crate) fn truncate(&mut self, len: usize) {
        self.chunks.truncate(len.div_ceil(1 << self.chunk_bits));
        let last = self.chunks.len().saturating_sub(1);
        let used = self.used_bytes(last);
        self.len = len;
        let (kept, page_bytes) = (self.used_bytes(last), self.page_bytes());
        match self.chunks.last_mut() {
            Some(Chunk::Mapped(map, start)) => {
                let boundary = kept.next_multiple_of(page_bytes);
                map[*start..][kept..boundary.min(used)].fill(0);
                if boundary < used {
                    release(map, *start + boundary);
                }
            }
            Some(heap) => heap.bytes_mut()[kept..used].fill(0),
            None => {}
        }
        self.count_memory();
        if self.is_mapped && len * self.record_bytes() <= MIN_MAPPED_BYTES {
            self.relocate(false);
        }
    }

    /// Moves the records into a mapping, or out of it.
    fn relocate(&mut self, is_mapped: bool) {
        let mut moved = Self { huge_pages: self.huge_pages, ..Self::empty(self.width, is_mapped) };
        for record in 0..self.len {
            moved.push();
            moved.get_mut(record).copy_from_slice(self.get(record));
            // Like slabs get here together, on all threads at once. So none may hold its records twice.
            if self.offset(record) == 0 && record > 0 {
                self.chunks[(record >> self.chunk_bits) - 1] = Chunk::Heap(Vec::new());
            }
        }
        *self = moved;
    }

    pub(crate) fn copy(&mut self, from: usize, to: usize) {
        let values = self.get(from).to_vec();
        self.get_mut(to).copy_from_slice(&values);
    }

    #[inline(always)]
    pub(crate) fn get(&self, record: usize) -> &[T] {
        let (offset, bytes) = (self.offset(record), self.record_bytes());
        cast_slice(&self.chunks[record >> self.chunk_bits].bytes()[offset..][..bytes])
    }

    #[inline(always)]
    pub(crate) fn get_mut(&mut self, record: usize) -> &mut [T] {
        let (offset, bytes) = (self.offset(record), self.record_bytes());
        cast_slice_mut(&mut self.chunks[record >> self.chunk_bits].bytes_mut()[offset..][..bytes])
    }

    /// Gives the address of a record, which holds until the slab grows or shrinks.
    #[inline(always)]
    pub(crate) fn addresses(&self) -> impl Fn(usize) -> *mut T + Copy {
        let (chunks, bits, bytes) = (&self.chunks[..], self.chunk_bits, self.record_bytes());
        #[inline(always)]
        move |record| {
            chunks[record >> bits].address().wrapping_add((record & ((1 << bits) - 1)) * bytes).cast()
        }
    }

    /// Starts the list of chunks on its way.
    #[inline(always)]
    pub(crate) fn prefetch_layout(&self) {
        prefetch_near(Spot::of(&self.chunks, 0), size_of_val(&*self.chunks));
    }

    /// What it takes if the kernel hands out huge pages wherever it can.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    fn count_memory(&mut self) {
        let of_chunk = |at: usize| self.chunks[at].memory_bytes(self.used_bytes(at), self.page_bytes());
        // All but the last are full, and alike.
        let of_chunks =
            self.chunks.len().checked_sub(1).map_or(0, |last| last * of_chunk(0) + of_chunk(last));
        self.memory_bytes = self.chunks.capacity() * size_of::<Chunk>() + of_chunks;
    }

    fn used_bytes(&self, chunk: usize) -> usize {
        (self.len - (chunk << self.chunk_bits)).min(1 << self.chunk_bits) * self.record_bytes()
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
    fn a_small_slab_takes_little_more_than_its_records() {
        let mut slab = Slab::<f32>::new(768);
        for records in 1..1000 {
            slab.push();
            assert!(slab.memory_bytes() <= records * 3072 * 13 / 10, "with {records} records");
        }
    }

    #[test]
    fn a_slab_takes_no_huge_page_that_its_bound_would_leave_half_empty() {
        let mut slab = Slab::<f32>::new(256);
        for records in [4200, 6300, 33_000] {
            slab.bound(records as u64);
            while slab.len() < records {
                let record = slab.push();
                slab.get_mut(record).fill(1.0);
                assert!(slab.memory_bytes() <= records * 1024 + 2 * SMALL_PAGE_BYTES);
            }
        }
        slab.bound(u64::MAX);
        slab.bound(100);
        assert!((0..slab.len()).all(|record| slab.get(record) == [1.0; 256]));
    }

    #[test]
    fn records_start_as_zeros_and_keep_their_values_from_the_heap_into_a_second_chunk_and_back() {
        let mut slab = Slab::<u32>::new(1025);
        for record in 0..(1 << chunk_bits(MIN_MAPPED_CHUNK_BYTES, 4100)) + 3 {
            assert_eq!(slab.push(), record);
            assert!(slab.get(record).iter().all(|value| *value == 0));
            slab.get_mut(record).fill(record as u32 + 1);
            assert_eq!(slab.get(0).as_ptr().addr() % CACHE_LINE_BYTES, 0);
        }
        assert_eq!(slab.chunks.len(), 2);
        for record in 0..slab.len {
            assert!(slab.get(record).iter().all(|value| *value == record as u32 + 1));
        }

        for len in [slab.len - 1, 5000, 700, 100, 3, 0] {
            slab.truncate(len);
            assert!((0..len).all(|record| slab.get(record)[1024] == record as u32 + 1));
            for record in len..len + 1000 {
                assert_eq!(slab.push(), record);
                assert!(slab.get(record).iter().all(|value| *value == 0));
            }
        }
    }
}
