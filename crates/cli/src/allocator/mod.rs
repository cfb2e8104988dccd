//! mimalloc, behind a few small blocks that each thread keeps for itself.
//!
//! The system's allocator maps and unmaps every large buffer, and a node would spend its time on page faults. But
//! mimalloc goes through all the free blocks of a page before it uses one again. Between rows and sockets, they have
//! left the CPU's cache by then, so each of a request's small allocations is a miss. The block freed last is not.

#![allow(unsafe_code)]

mod heap;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use self::heap::Heap;
pub(crate) use self::heap::{be_compact, set_frugal};

/// Small blocks are aligned to this.
const STEP_BYTES: usize = 16;
/// The first sizes are a step apart, up to 512 bytes.
const EVEN_SIZES: usize = 32;
const EVEN_BYTES: usize = EVEN_SIZES * STEP_BYTES;
/// Then there are four to each doubling, as in mimalloc, up to 16 KiB. That holds the answer to a pull of 64 usual rows.
const SIZES: usize = EVEN_SIZES + 5 * 4;
/// Of each size, so that a thread keeps at most 1.6 MiB.
const KEPT_BLOCKS: usize = 15;

/// For `#[global_allocator]`.
pub struct Allocator;

/// Free blocks of one size.
struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; KEPT_BLOCKS],
}

struct ThreadCache([Stack; SIZES]);

thread_local! {
    static KEPT: ThreadCache = const { ThreadCache([const { Stack::new() }; SIZES]) };
}

impl Stack {
    const fn new() -> Self {
        Self { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; KEPT_BLOCKS] }
    }

    #[inline]
    fn push(&self, block: *mut u8) -> bool {
        let Some(place) = self.blocks.get(self.len.get()) else { return false };
        place.set(block);
        self.len.set(self.len.get() + 1);
        true
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        self.len.set(self.len.get().checked_sub(1)?);
        Some(self.blocks.get(self.len.get())?.get())
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        for (size, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: a kept block came from the heap with its size's layout, and nobody else has it.
                unsafe { Heap.dealloc(block, layout_of(size)) };
            }
        }
    }
}

/// The number of the small size that serves this layout, if one does.
#[inline]
fn small_size(layout: Layout) -> Option<usize> {
    let size = match layout.size().checked_sub(1)? {
        last @ ..EVEN_BYTES => last / STEP_BYTES,
        last => EVEN_SIZES + (last / EVEN_BYTES).ilog2() as usize * 4 + (last >> (last.ilog2() - 2)) % 4,
    };
    (size < SIZES && layout.align() <= STEP_BYTES).then_some(size)
}

#[inline]
fn layout_of(size: usize) -> Layout {
    let bytes = match size.checked_sub(EVEN_SIZES) {
        None => (size + 1) * STEP_BYTES,
        Some(beyond) => (EVEN_BYTES / 4 * (5 + beyond % 4)) << (beyond / 4),
    };
    Layout::from_size_align(bytes, STEP_BYTES).expect("it is small")
}

// SAFETY: every block comes from the heap, with the caller's layout or with that of its small size, which is no smaller
// and no less aligned. It goes back with the same. A kept block is in one thread's stack until it is handed out again.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = small_size(layout);
        // A thread that is ending has no stacks any more.
        let kept = size.and_then(|size| KEPT.try_with(|kept| kept.0[size].pop()).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { Heap.alloc(size.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let size = small_size(layout);
        let keep = |size: usize| KEPT.try_with(|kept| kept.0[size].push(block)) == Ok(true);
        if heap::is_compact() || !size.is_some_and(keep) {
            // SAFETY: it was allocated with this layout.
            unsafe { Heap.dealloc(block, size.map_or(layout, layout_of)) };
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        unsafe { Heap.alloc_zeroed(small_size(layout).map_or(layout, layout_of)) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new size. Both blocks hold the bytes that are copied.
        unsafe {
            let new = Layout::from_size_align_unchecked(new_bytes, layout.align());
            match (small_size(layout), small_size(new)) {
                (None, None) => Heap.realloc(block, layout, new_bytes),
                (before, after) if before == after => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, new_bytes.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_node::Frugality;

    use super::*;

    #[test]
    fn blocks_are_aligned_apart_and_intact_through_every_change_of_size() {
        let mut held: Vec<(*mut u8, Layout, u8)> = Vec::new();
        for step in 0..50_000u64 {
            match step {
                15_000 => set_frugal(Frugality::Frugal),
                30_000 | 40_000 => set_frugal(Frugality::Compact),
                _ => {}
            }
            let draw = |salt: u64, below: usize| embedps_table::mix(step << 8 | salt) as usize % below;
            let (bytes, fill) = (1 + draw(0, 1 << draw(5, 18)), step as u8);
            // SAFETY: each block is used within its layout, and is given back once, with that layout.
            unsafe {
                let holds =
                    |block, bytes, fill| std::slice::from_raw_parts::<u8>(block, bytes) == vec![fill; bytes];
                let mut layout = Layout::from_size_align(bytes, 1 << draw(1, 7)).unwrap();
                let block = if draw(2, 1000) < held.len() {
                    let (block, old, fill) = held.swap_remove(draw(3, held.len()));
                    assert!(holds(block, old.size(), fill));
                    if draw(4, 2) == 0 {
                        Allocator.dealloc(block, old);
                        continue;
                    }
                    layout = Layout::from_size_align(bytes, old.align()).unwrap();
                    let block = Allocator.realloc(block, old, bytes);
                    assert!(holds(block, bytes.min(old.size()), fill));
                    block
                } else if draw(4, 2) == 0 {
                    let block = Allocator.alloc_zeroed(layout);
                    assert!(holds(block, bytes, 0));
                    block
                } else {
                    Allocator.alloc(layout)
                };
                assert!(block.addr().is_multiple_of(layout.align()));
                block.write_bytes(fill, bytes);
                held.push((block, layout, fill));
            }
        }
    }

    #[test]
    fn a_layout_gets_the_least_size_that_holds_it() {
        for bytes in 1..20_000 {
            let least = (0..SIZES).find(|size| layout_of(*size).size() >= bytes);
            assert_eq!(small_size(Layout::from_size_align(bytes, 1).unwrap()), least);
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_next() {
        let layout = Layout::new::<[u64; 5]>();
        // SAFETY: the block is not used, and is given back with its layout.
        unsafe {
            let block = Allocator.alloc(layout);
            Allocator.dealloc(block, layout);
            assert_eq!(Allocator.alloc(layout), block);
        }
    }
}
