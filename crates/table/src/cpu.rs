//! The three things asked of the machine by name. None can change a result, and they are all the `unsafe` here.

#![allow(unsafe_code)]

use memmap2::{MmapMut, UncheckedAdvice};

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Of a longer run, the hardware fetches the rest by itself.
const MAX_PREFETCH_BYTES: usize = 512;

/// Starts loading `values` into the second-level cache, which can wait for several times as many misses at
/// once as the first.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    lines(values).for_each(prefetch_line::<false>);
}

/// Starts loading `values` into the first-level cache.
#[inline(always)]
pub fn prefetch_near<T>(values: &[T]) {
    lines(values).for_each(prefetch_line::<true>);
}

#[inline(always)]
fn lines<T>(values: &[T]) -> impl Iterator<Item = *const i8> {
    let count = size_of_val(values).min(MAX_PREFETCH_BYTES).div_ceil(CACHE_LINE_BYTES);
    (0..count).map(|line| values.as_ptr().cast::<i8>().wrapping_add(line * CACHE_LINE_BYTES))
}

/// As [`prefetch`], for a run that may start within a line and so end in one more, as NumPy's rows do.
#[inline(always)]
pub fn prefetch_unaligned<T>(values: &[T]) {
    prefetch(values);
    prefetch(&values[values.len().saturating_sub(1)..]);
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_line<const NEAR: bool>(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
    // SAFETY: every x86-64 CPU has SSE, and a prefetch cannot fault.
    unsafe { if NEAR { _mm_prefetch::<_MM_HINT_T0>(address) } else { _mm_prefetch::<_MM_HINT_T1>(address) } }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line<const NEAR: bool>(_: *const i8) {}

/// Zeroes an anonymous map from a page's start on, and lets the kernel have those pages back.
pub(crate) fn release(map: &mut MmapMut, from: usize) {
    let discard = || {
        // SAFETY: the map is borrowed exclusively, so nobody sees its bytes change. On Linux they become zeros.
        unsafe { map.unchecked_advise_range(UncheckedAdvice::DontNeed, from, map.len() - from) }
    };
    if !cfg!(target_os = "linux") || discard().is_err() {
        map[from..].fill(0);
    }
}

/// Runs `work`, compiled for AVX2 if the CPU has it. Only what is inlined into `work` is affected.
///
/// Rust neither reorders nor fuses floating-point operations, so the width of a vector changes no bit.
#[inline(always)]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        // SAFETY: the CPU has AVX2.
        return unsafe { with_avx2(work) };
    }
    work()
}
