//! Warns the caller when a shard has lost its pushes and an operator has accepted that.

use std::ffi::CString;

use pyo3::prelude::*;

pyo3::import_exception!(embedps._errors, PushesLost);

/// Called as a pull, a push or a flush ends, so that the warning comes with the first rows that lack them.
pub(crate) fn warn(py: Python, losses: &embedps_client::Losses) -> PyResult<()> {
    let shards: Vec<_> = losses.take().into_iter().map(|shard| shard.0).collect();
    if shards.is_empty() {
        return Ok(());
    }
    let message = format!(
        "shards {shards:?} have lost pushes that they had acknowledged to this client; an operator has accepted \
         that with `embedps recover`"
    );
    PyErr::warn(py, &py.get_type::<PushesLost>(), &CString::new(message)?, 2)
}
