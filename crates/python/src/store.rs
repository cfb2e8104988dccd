//! The calls of `embedps._store`. Each opens its folder anew, so a forked child shares no connection with its parent.

use std::os::fd::{IntoRawFd, RawFd};

use anyhow::Result;
use bytes::Bytes;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::errors;
use crate::process::{block_on, seconds};

type Listing = (Vec<(String, u64)>, Vec<String>);

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Store {
    location: String,
    timeout: f64,
}

impl Store {
    fn open(&self) -> PyResult<embedps_export::Store> {
        raised(embedps_export::Store::open(&self.location, seconds(self.timeout)))
    }
}

fn raised<T>(result: Result<T>) -> PyResult<T> {
    result.map_err(|error| errors::snapshot(format!("{error:#}")))
}

#[pymethods]
impl Store {
    #[new]
    fn new(location: String, timeout: f64) -> Self {
        Self { location, timeout }
    }

    fn write(&self, py: Python, name: &str, data: PyBackedBytes) -> PyResult<bool> {
        raised(block_on(py, self.open()?.write(name, Bytes::from_owner(data)))?)
    }

    fn copy(&self, py: Python, name: &str, source: &Self) -> PyResult<bool> {
        raised(block_on(py, self.open()?.copy(name, &source.open()?))?)
    }

    /// The caller must close it.
    fn read(&self, py: Python, name: &str) -> PyResult<Option<RawFd>> {
        Ok(raised(block_on(py, self.open()?.read(name))?)?.map(IntoRawFd::into_raw_fd))
    }

    fn list(&self, py: Python) -> PyResult<Listing> {
        raised(block_on(py, self.open()?.list())?)
    }

    fn has_snapshot(&self, py: Python) -> PyResult<bool> {
        raised(block_on(py, self.open()?.has_snapshot())?)
    }

    fn delete(&self, py: Python, name: &str) -> PyResult<()> {
        raised(block_on(py, self.open()?.delete(name))?)
    }

    fn delete_folder(&self, py: Python, name: &str) -> PyResult<()> {
        raised(block_on(py, self.open()?.delete_folder(name))?)
    }
}
