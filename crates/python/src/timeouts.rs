//! A timeout as Python gives it: seconds, or the `WhileServing` of `embedps._timeouts`.

use std::sync::{Mutex, PoisonError};

use embedps_client::{Client, Patience, Wait};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyFloat;

use crate::errors::exception;
use crate::process::{Local, seconds};

/// A call that can show no progress takes an `f64` instead, which either kind converts to.
pub(crate) struct Timeout(pub(crate) Patience);

impl FromPyObject<'_, '_> for Timeout {
    type Error = PyErr;

    fn extract(timeout: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if !timeout.is_instance_of::<PyFloat>()
            && let Some(stall_s) = timeout.getattr_opt(intern!(timeout.py(), "stall_s"))?
        {
            return Ok(Self(Patience::WhileServing(seconds(stall_s.extract()?))));
        }
        Ok(Self(Patience::Within(seconds(timeout.extract()?))))
    }
}

/// A wait in Python, for a thread that the client's pushes hold up.
#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct PushWait(Local<(Client, Mutex<Wait>)>);

impl PushWait {
    pub(crate) fn begin(client: &Client, patience: Patience) -> Self {
        Self(Local::new((client.clone(), patience.begin().into())))
    }
}

#[pymethods]
impl PushWait {
    /// The seconds to wait before asking again, or `None` if the wait has run out.
    fn pause(&self) -> PyResult<Option<f64>> {
        let (client, wait) = self.0.get()?;
        let pause = client.pause_in(&mut wait.lock().unwrap_or_else(PoisonError::into_inner));
        Ok(pause.map_err(exception)?.map(|it| it.as_secs_f64()))
    }
}
