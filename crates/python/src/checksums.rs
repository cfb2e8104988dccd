//! Tells whether a tensor's contents have changed, without a copy of them.

use pyo3::prelude::*;
use twox_hash::XxHash3_64;

/// The caller must hold a tensor or an array that owns these bytes. A view through NumPy would cost more than hashing a
/// small tensor, and would forbid the loader to resize it.
#[pyfunction]
#[allow(unsafe_code)]
pub(crate) fn checksum_at(address: usize, bytes: usize) -> u64 {
    // SAFETY: the caller keeps the memory alive, and no Python code runs meanwhile, since this keeps the GIL.
    XxHash3_64::oneshot(unsafe { std::slice::from_raw_parts(address as *const u8, bytes) })
}
