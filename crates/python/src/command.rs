//! The `embedps` command, for an installation that has only the Python package.

use std::ffi::OsString;

use pyo3::prelude::*;

/// Runs a command line, and returns its exit code. `this` is how to run the same program again.
#[pyfunction]
pub(crate) fn run_command(py: Python, this: Vec<OsString>, args: Vec<OsString>) -> i32 {
    py.detach(|| embedps_cli::run(this, args))
}
