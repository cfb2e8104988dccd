//! Compares a lookup's IDs with those that were prefetched, which the training thread does at every step.

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

/// NumPy would first fill an array with a result for each ID. This keeps the GIL, because getting it back from
/// the threads that push and pull takes longer than comparing a table's IDs.
#[pyfunction]
pub(crate) fn are_same_ids(one: PyReadonlyArray1<i64>, other: PyReadonlyArray1<i64>) -> PyResult<bool> {
    Ok(one.as_slice()? == other.as_slice()?)
}
