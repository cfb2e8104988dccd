//! Compares a lookup's IDs with those that were prefetched, which the training thread does at every step.

use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray1};
use pyo3::prelude::*;

/// NumPy would first fill an array with a result for each ID. This keeps the GIL, because getting it back from
/// the threads that push and pull takes longer than comparing a table's IDs.
#[pyfunction]
pub(crate) fn are_same_ids(whole: PyReadonlyArray1<i64>, parts: Vec<Bound<PyArray1<i64>>>) -> PyResult<bool> {
    let mut rest = Some(whole.as_slice()?);
    for part in parts {
        let part = part.try_readonly()?;
        let part = part.as_slice()?;
        rest = rest.and_then(|rest| rest.strip_prefix(part));
    }
    Ok(rest.is_some_and(<[i64]>::is_empty))
}
