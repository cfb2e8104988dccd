//! Which thread a call is made for. `embedps._callers` knows, since a thread may push on another's behalf.

use embedps_client::Client;
use pyo3::prelude::*;

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Caller(embedps_client::Caller);

#[pymethods]
impl Caller {
    #[new]
    fn new() -> Self {
        Self(embedps_client::Caller::default())
    }
}

/// The client, as those use it for whom this thread now works.
pub(crate) fn on_their_behalf(py: Python, client: &Client) -> PyResult<Client> {
    let callers: Vec<Bound<Caller>> = py.import("embedps._callers")?.call_method0("current")?.extract()?;
    Ok(client.on_behalf_of(callers.iter().map(|caller| caller.get().0.clone())))
}
