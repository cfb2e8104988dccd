//! A table's changes, as the fields of `embedps.Changes`.

use embedps_follow::Batch;
use numpy::{PyArray1, PyArray2, PyArrayMethods};
use pyo3::prelude::*;

#[derive(IntoPyObject)]
pub(crate) struct Changes<'py> {
    ids: Bound<'py, PyArray1<u64>>,
    rows: Bound<'py, PyArray2<f32>>,
    deleted: Bound<'py, PyArray1<u64>>,
    cursor: Vec<u8>,
    more: bool,
    begun: Vec<u32>,
    finished: Vec<u32>,
}

impl<'py> Changes<'py> {
    pub(crate) fn new(py: Python<'py>, batch: Batch) -> PyResult<Self> {
        let Batch { changes, dim, cursor, more, begun, finished } = batch;
        let rows = PyArray1::from_vec(py, changes.weights).reshape([changes.ids.len(), dim as usize])?;
        let [ids, deleted] = [changes.ids, changes.deleted].map(|ids| PyArray1::from_vec(py, ids));
        Ok(Self { ids, rows, deleted, cursor, more, begun, finished })
    }
}
