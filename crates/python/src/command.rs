//! The `embedps` command, for an installation that has only the Python package.

use std::ffi::OsString;

use pyo3::prelude::*;

/// Runs a command line, and returns its exit code. `this` is how to run the same program again.
#[pyfunction]
pub(crate) fn run_command(py: Python, this: Vec<OsString>, args: Vec<OsString>) -> i32 {
    #[cfg(target_env = "gnu")]
    keep_large_buffers();
    py.detach(|| embedps_cli::run(this, args))
}

/// This module uses the system's allocator, because that one is safe in the child of a threaded process. Left
/// alone it returns every large buffer to the kernel, and a node would spend its time on page faults.
#[cfg(target_env = "gnu")]
#[allow(unsafe_code)]
fn keep_large_buffers() {
    // SAFETY: `mallopt` takes two integers, and ignores a value that it does not support.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 20);
    }
}
