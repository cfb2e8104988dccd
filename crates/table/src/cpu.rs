//! What is asked of the machine by name. None of it can change a result.

#![allow(unsafe_code)]

use memmap2::{MmapMut, UncheckedAdvice};

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Where something starts. It is only ever prefetched, so it need not be valid.
#[derive(Clone, Copy)]
pub struct Spot(*const i8);

impl Spot {
    #[inline(always)]
    pub(crate) fn at<T>(address: *const T) -> Self {
        Self(address.cast())
    }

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
    prefetch_each(spots.iter().copied(), bytes);
}

#[inline(always)]
pub(crate) fn prefetch_each(spots: impl Iterator<Item = Spot>, bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("sse4a") {
        return prefetch_runs::<true>(spots, bytes);
    }
    prefetch_runs::<false>(spots, bytes);
}

/// Starts loading so many bytes into the first-level cache.
#[inline(always)]
pub fn prefetch_near(spot: Spot, bytes: usize) {
    prefetch_runs::<true>([spot].into_iter(), bytes);
}

/// A CPU overlaps only the misses that fit in its window of instructions. So there is a loop for each length,
/// with nothing in it but the requests.
#[inline(always)]
fn prefetch_runs<const NEAR: bool>(spots: impl Iterator<Item = Spot>, bytes: usize) {
    #[inline(always)]
    fn run<const NEAR: bool>(spots: impl Iterator<Item = Spot>, lines: usize) {
        for Spot(start) in spots {
            for line in 0..lines {
                prefetch_line::<NEAR>(start.wrapping_add(line * CACHE_LINE_BYTES));
            }
        }
    }
    match bytes.div_ceil(CACHE_LINE_BYTES) {
        0 => {}
        1 => run::<NEAR>(spots, 1),
        2 => run::<NEAR>(spots, 2),
        3 | 4 => run::<NEAR>(spots, 4),
        5 | 6 => run::<NEAR>(spots, 6),
        // Of a longer run, the hardware fetches the rest by itself.
        _ => run::<NEAR>(spots, 8),
    }
}

/// Starts loading every line of a value.
#[inline(always)]
pub(crate) fn prefetch_whole<T>(value: &T) {
    for line in 0..=size_of::<T>().div_ceil(CACHE_LINE_BYTES) {
        prefetch_line::<true>(Spot::at(value).0.wrapping_add(line * CACHE_LINE_BYTES));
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

/// Adds the upper half to the lower, until one value is left. A chain of fifteen additions would take longer than the rest of an update.
#[inline(always)]
pub(crate) fn add_lanes(lanes: [f32; 16]) -> f32 {
    /// Otherwise the stack's position decides whether the loads get the stored vector at once. See `journal/2400`.
    #[repr(align(64))]
    struct Line([f32; 16]);
    // A compiler that sees how the lanes are added up computes them two at a time.
    let Line(lanes) = std::hint::black_box(Line(lanes));
    let mut four = [0.0; 4];
    for at in 0..4 {
        four[at] = (lanes[at] + lanes[at + 8]) + (lanes[at + 4] + lanes[at + 12]);
    }
    let four = std::hint::black_box(four);
    (four[0] + four[2]) + (four[1] + four[3])
}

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

/// Which of x86-64's vector instructions are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(crate) enum Vectors {
    Baseline,
    Avx2,
    Avx512,
}

#[cfg(test)]
thread_local! {
    /// Lets a test play an older CPU.
    pub(crate) static WIDEST: std::cell::Cell<Vectors> = const { std::cell::Cell::new(Vectors::Avx512) };
}

/// Runs `work`, compiled for the widest vectors that the CPU has. Only what is inlined into `work` is affected.
///
/// Rust neither reorders nor fuses floating-point operations, so the width of a vector changes no bit.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
    macro_rules! has {
        ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
    }
    // The CPUs that slow down for 512-bit vectors are those that lack VBMI2.
    static VECTORS: std::sync::LazyLock<Vectors> = std::sync::LazyLock::new(|| match has!("avx2", "bmi2") {
        true if has!("avx512bw", "avx512dq", "avx512vl", "avx512vbmi2") => Vectors::Avx512,
        true => Vectors::Avx2,
        false => Vectors::Baseline,
    });
    #[target_feature(enable = "avx512bw,avx512dq,avx512vl,bmi2")]
    fn with_avx512<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
    #[target_feature(enable = "avx2,bmi2")]
    fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
    #[inline(never)]
    fn with_baseline<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
    let vectors = *VECTORS;
    #[cfg(test)]
    let vectors = vectors.min(WIDEST.get());
    match vectors {
        // SAFETY: the CPU has these instructions.
        Vectors::Avx512 => unsafe { with_avx512(work) },
        // SAFETY: as above.
        Vectors::Avx2 => unsafe { with_avx2(work) },
        Vectors::Baseline => with_baseline(work),
    }
}

/// Runs `work`. Other CPUs always have the vectors that are used.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub fn vectorized<R>(work: impl FnOnce() -> R) -> R {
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

/// Compiles `work` anew for each value that there can be, so that it never branches on it.
macro_rules! known {
    ($value:expr, [$($each:path),*], |$known:ident| $work:expr) => {
        match $value {
            $($each => { let $known = $each; $work })*
        }
    };
}
pub(crate) use known;
