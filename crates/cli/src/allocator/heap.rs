//! Where blocks come from, and how soon the kernel gets freed ones back.
//!
//! mimalloc has pages for each thread and size of block, and one live block keeps its whole page. That wastes about 5 MiB a
//! thread, which a small node cannot spare. So such a node uses the system's allocator, which joins free neighbours.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_long;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use embedps_node::Frugality;
use mimalloc::{MiMalloc, sys};
use rustix::mm::{Advice, madvise};

/// While it is frugal, a free block of this size gives back its pages, though its neighbours are in use. A table's chunks do.
const MIN_RELEASED_BYTES: usize = 32 << 10;
/// Otherwise mimalloc gives back only whole huge pages.
const MIN_PURGED_KIB: c_long = 64;

static IS_FRUGAL: AtomicBool = AtomicBool::new(false);
/// It is never cleared, so whoever holds a block of the system's sees it set.
static IS_COMPACT: AtomicBool = AtomicBool::new(false);

pub(super) struct Heap;

/// See [`embedps_node::Options::set_frugal`].
pub(crate) fn set_frugal(frugality: Frugality) {
    static USUAL_DELAY_MS: OnceLock<c_long> = OnceLock::new();
    let is_frugal = frugality != Frugality::Lavish;
    IS_FRUGAL.store(is_frugal, Relaxed);
    IS_COMPACT.fetch_or(frugality == Frugality::Compact, Relaxed);
    // SAFETY: these take only integers. An option is an atomic, which mimalloc reads anew whenever it frees a page.
    unsafe {
        let usual_ms = *USUAL_DELAY_MS.get_or_init(|| sys::mi_option_get(sys::mi_option_purge_delay));
        sys::mi_option_set(sys::mi_option_purge_delay, if is_frugal { 0 } else { usual_ms });
        sys::mi_option_set(sys::mi_option_arena_purge_min_size, if is_frugal { MIN_PURGED_KIB } else { 0 });
        if is_frugal {
            sys::mi_arenas_purge();
            #[cfg(target_env = "gnu")]
            libc::malloc_trim(0);
        }
    }
}

/// For a process with thousands of threads.
pub(crate) fn be_compact() {
    IS_COMPACT.store(true, Relaxed);
}

#[inline]
pub(super) fn is_compact() -> bool {
    IS_COMPACT.load(Relaxed)
}

/// The blocks from before the node knew its limit are mimalloc's.
#[inline]
fn is_the_systems(block: *mut u8) -> bool {
    // SAFETY: it takes any address, and does not read what is there.
    is_compact() && !unsafe { sys::mi_any_heap_contains(block.cast()) }
}

/// Gives the kernel the pages that lie wholly in a block.
///
/// # Safety
///
/// The block is the caller's, who has no more use for what it holds.
#[cold]
unsafe fn release(block: *mut u8, bytes: usize) {
    let page_bytes = rustix::param::page_size();
    let skipped = block.addr().wrapping_neg() % page_bytes;
    let whole_bytes = bytes.saturating_sub(skipped) / page_bytes * page_bytes;
    // SAFETY: it only zeroes a part of the block. If it fails, the pages are kept.
    let _ = unsafe { madvise(block.wrapping_add(skipped).cast(), whole_bytes, Advice::LinuxDontNeed) };
}

// SAFETY: each call is passed on as it is, and one that has a block goes to the allocator that made the block.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout.
        unsafe { if is_compact() { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout.
        unsafe { if is_compact() { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) } }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller has given the block up, and its pages go before its allocator has it.
        unsafe {
            if layout.size() >= MIN_RELEASED_BYTES && IS_FRUGAL.load(Relaxed) {
                release(block, layout.size());
            }
            if is_the_systems(block) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new size.
        unsafe {
            match is_the_systems(block) {
                true => System.realloc(block, layout, new_bytes),
                false => MiMalloc.realloc(block, layout, new_bytes),
            }
        }
    }
}
