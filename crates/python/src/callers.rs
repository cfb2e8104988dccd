//! Which thread a call is made for. `embedps._callers` knows, since a thread may push on another's behalf.

use embedps_client::Client;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Caller(embedps_client::Caller);

#[pymethods]
impl Caller {
    #[new]
    fn new() -> Self {
        Self(embedps_client::Caller::default())
    }
}

/// `embedps._callers.current`. Call this early: a client may be closed when nothing can be imported any more.
pub(crate) fn current(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static CURRENT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    CURRENT.import(py, "embedps._callers", "current")
}

/// The client, as those use it for whom this thread now works.
pub(crate) fn on_their_behalf(py: Python, client: &Client) -> PyResult<Client> {
    let callers: Vec<Bound<Caller>> = current(py)?.call0()?.extract()?;
    Ok(client.on_behalf_of(callers.iter().map(|caller| caller.get().0.clone())))
}
