//! Lets one step's buffers serve the next, because having the kernel zero new pages costs more than filling them.
//!
//! The allocator serves this module alone, not Python or NumPy. It holds its locks across a fork, so the child of
//! a threaded process can use it.

use embedps_cli::Allocator;
use mimalloc::sys;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A freed buffer of this size or more goes back to the kernel at once, and a smaller one after some seconds.
const MAX_KEPT_KIB: std::ffi::c_long = 1 << 20;

/// The allocator's own limit is 32 MiB, less than the rows of a large step.
#[allow(unsafe_code)]
pub(crate) fn keep_large_buffers() {
    // SAFETY: it takes two integers, and none of this module's threads exists yet to read the option.
    unsafe { sys::mi_option_set(sys::mi_option_arena_purge_immediate_size, MAX_KEPT_KIB) };
}
