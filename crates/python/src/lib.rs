//! `embedps._native`: the Rust client, as far as the Python package needs it.
//!
//! The package checks and converts the arguments, and holds the documentation. Here a call lets go of the
//! GIL while it waits, or works for long.

mod allocator;
mod callers;
mod changes;
mod checksums;
mod client;
mod command;
mod errors;
mod exit_code;
mod handles;
mod huge;
mod ids;
mod loads;
mod losses;
mod matrices;
mod process;
mod pulling;
mod scans;
mod snapshots;
mod store;
mod sums;
mod table;
mod table_stats;
mod timeouts;
mod waits;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::callers::Caller;
    #[pymodule_export]
    use crate::checksums::checksum_at;
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::command::run_command;
    #[pymodule_export]
    use crate::exit_code::{Failure, exit_code};
    #[pymodule_export]
    use crate::handles::{Ack, Pull};
    #[pymodule_export]
    use crate::ids::are_same_ids;
    #[pymodule_export]
    use crate::matrices::Layout;
    #[pymodule_export]
    use crate::process::{note_fork, this_process};
    #[pymodule_export]
    use crate::scans::Scan;
    #[pymodule_export]
    use crate::snapshots::{SavedTable, Transfer, check_location, snapshot_notes};
    #[pymodule_export]
    use crate::store::Store;
    #[pymodule_export]
    use crate::sums::sum_rows;
    #[pymodule_export]
    use crate::table::Table;
    #[pymodule_export]
    use crate::waits::enter_background;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_export]
    const HUGE_GRADIENT: f32 = crate::huge::HUGE_GRADIENT;

    #[pymodule_init]
    fn init(_module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::allocator::keep_large_buffers();
        Ok(())
    }
}
