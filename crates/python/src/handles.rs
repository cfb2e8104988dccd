//! Pulls and pushes under way. Any number of threads may wait for one, and a wait may be given up and resumed.

use embedps_client::{Losses, Rows};
use numpy::PyArray1;
use pyo3::prelude::*;

use crate::errors::exception;
use crate::losses;
use crate::process::{Local, block_on, detach, seconds};
use crate::pulling::Pulling;
use crate::waits::Wait;

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Pull {
    pulling: Local<Pulling>,
    waited: Wait,
    losses: Losses,
}

impl Pull {
    pub(crate) fn new(pulling: Pulling, waited: Wait, losses: Losses) -> Self {
        Self { pulling: Local::new(pulling), waited, losses }
    }

    fn outcome(&self, py: Python) -> PyResult<&Rows> {
        let outcome = self.waited.time(|| block_on(py, self.pulling.get()?.result()))?;
        losses::warn(py, &self.losses)?;
        outcome.as_ref().map_err(|error| exception(error.clone()))
    }
}

#[pymethods]
impl Pull {
    /// Says whether it has ended.
    fn wait(&self, py: Python, timeout: f64) -> PyResult<bool> {
        self.waited.time(|| ends_within(py, timeout, self.pulling.get()?.result()))
    }

    /// Waits, and raises if it has failed.
    fn check(&self, py: Python) -> PyResult<()> {
        self.outcome(py).map(drop)
    }

    /// One flat array for each table. NumPy would ask the kernel for fresh pages every time, which costs more than filling them.
    fn rows<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyArray1<f32>>>> {
        let (pulling, rows) = (self.pulling.get()?, self.outcome(py)?);
        Ok(detach(py, || pulling.take(rows))?.into_iter().map(|it| PyArray1::from_vec(py, it)).collect())
    }

    fn found<'py>(&self, py: Python<'py>, nth: usize) -> PyResult<Bound<'py, PyArray1<bool>>> {
        Ok(PyArray1::from_vec(py, self.outcome(py)?.found(nth)))
    }

    fn available<'py>(&self, py: Python<'py>, nth: usize) -> PyResult<Bound<'py, PyArray1<bool>>> {
        Ok(PyArray1::from_vec(py, self.outcome(py)?.available(nth)))
    }
}

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Ack {
    ack: Local<embedps_client::Ack>,
    waited: Wait,
    losses: Losses,
}

impl Ack {
    pub(crate) fn new(ack: embedps_client::Ack, waited: Wait, losses: Losses) -> Self {
        Self { ack: Local::new(ack), waited, losses }
    }

    pub(crate) fn get(&self) -> PyResult<&embedps_client::Ack> {
        self.ack.get()
    }
}

#[pymethods]
impl Ack {
    /// Says whether it has ended.
    fn wait(&self, py: Python, timeout: f64) -> PyResult<bool> {
        self.waited.time(|| ends_within(py, timeout, self.ack.get()?.wait()))
    }

    /// Waits, and raises if it has failed.
    fn check(&self, py: Python) -> PyResult<()> {
        self.waited.time(|| block_on(py, self.ack.get()?.wait()))?;
        losses::warn(py, &self.losses)?;
        self.ack.get()?.mark_seen();
        self.ack.get()?.error().map_or(Ok(()), |error| Err(exception(error)))
    }
}

pub(crate) fn ends_within(py: Python, timeout: f64, future: impl Future + Send) -> PyResult<bool> {
    block_on(py, async {
        tokio::select! {
            biased;
            _ = future => true,
            // Even a sleep of zero lasts until the timer's next millisecond.
            () = async { if timeout > 0.0 { tokio::time::sleep(seconds(timeout)).await } } => false,
        }
    })
}
