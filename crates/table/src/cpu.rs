//! The three things asked of the machine by name. None can change a result, and they are all the `unsafe` here.

#![allow(unsafe_code)]

use memmap2::{MmapMut, UncheckedAdvice};

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Where something starts. It is only ever prefetched, so it need not be valid.
#[derive(Clone, Copy)]
pub struct Spot(*const i8);

impl Spot {
    pub(crate) const NOWHERE: Self = Self(std::ptr::null());

    /// That of the value at `at`, or of where it would be if the slice went on.
    #[inline(always)]
    pub fn of<T>(values: &[T], at: usize) -> Self {
        Self(values.as_ptr().wrapping_add(at).cast())
    }
}

/// Starts loading so many bytes from each spot, in the way that lets this CPU wait for the most misses at once.
///
/// On Intel's that is into the second-level cache. AMD's, which alone have SSE4a, do better with the first.
#[inline(always)]
pub(crate) fn prefetch(spots: &[Spot], bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4a") {
        return prefetch_runs::<true>(spots, bytes);
    }
    prefetch_runs::<false>(spots, bytes);
}

/// Starts loading so many bytes into the first-level cache.
#[inline(always)]
pub fn prefetch_near(spot: Spot, bytes: usize) {
    prefetch_runs::<true>(&[spot], bytes);
}

/// A CPU overlaps only the misses that fit in its window of instructions. So there is a loop for each length,
/// with nothing in it but the requests.
#[inline(always)]
fn prefetch_runs<const NEAR: bool>(spots: &[Spot], bytes: usize) {
    let run = |lines: usize| {
        for Spot(start) in spots {
            (0..lines).for_each(|line| prefetch_line::<NEAR>(start.wrapping_add(line * CACHE_LINE_BYTES)));
        }
    };
    match bytes.div_ceil(CACHE_LINE_BYTES) {
        0 => {}
        1 => run(1),
        2 => run(2),
        3 | 4 => run(4),
        5 | 6 => run(6),
        // Of a longer run, the hardware fetches the rest by itself.
        _ => run(8),
    }
}

/// As `prefetch`, for a run that may start within a line and so end in one more, as NumPy's rows do, and a message's.
#[inline(always)]
pub fn prefetch_unaligned<T>(values: &[T]) {
    prefetch(&[Spot::of(values, 0)], size_of_val(values));
    prefetch(&[Spot::of(values, values.len().saturating_sub(1))], 1);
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

/// As [`vectorized`], and compiled anew for each usual `dim`, so that loops over a row have no counter.
macro_rules! unrolled {
    ($dim:expr, |$known:ident| $work:expr) => {
        unrolled!($dim, |$known| $work, 16, 32, 64, 128)
    };
    ($dim:expr, |$known:ident| $work:expr, $($usual:literal),*) => {
        match $dim {
            $($usual => $crate::cpu::vectorized(#[inline(always)] || { let $known = $usual; $work }),)*
            $known => $crate::cpu::vectorized(#[inline(always)] || $work),
        }
    };
}
pub(crate) use unrolled;
