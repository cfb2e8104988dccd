//! The gradients of a lookup's distinct rows, for PyTorch on a CPU.

use embedps_table::cpu::prefetch_unaligned;
use numpy::{PyReadonlyArray1, PyReadonlyArray2, PyReadwriteArray2, PyUntypedArrayMethods};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::process::detach;

/// So many rows of the sums are on their way from memory at a time.
const AHEAD_ROWS: usize = 8;

/// Sets `sums` to zero. Then it adds each source's row of `values`, times its weight, to its target's row there.
#[pyfunction]
pub(crate) fn sum_rows(
    py: Python,
    values: PyReadonlyArray2<f32>,
    sources: PyReadonlyArray1<i64>,
    weights: PyReadonlyArray1<f32>,
    targets: PyReadonlyArray1<i32>,
    mut sums: PyReadwriteArray2<f32>,
) -> PyResult<()> {
    let (dim, values, sums) = (sums.shape()[1], values.as_slice()?, sums.as_slice_mut()?);
    let (sources, weights, targets) = (sources.as_slice()?, weights.as_slice()?, targets.as_slice()?);
    let row = |nth: i64| nth as u32 as usize * dim..(nth as u32 as usize + 1) * dim;
    let add = || {
        sums.fill(0.0);
        for (nth, target) in targets.iter().enumerate() {
            if let Some(ahead) = targets.get(nth + AHEAD_ROWS) {
                prefetch_unaligned(sums.get(row((*ahead).into()))?);
            }
            let (source, weight) = (values.get(row(*sources.get(nth)?))?, *weights.get(nth)?);
            for (sum, value) in sums.get_mut(row((*target).into()))?.iter_mut().zip(source) {
                *sum += weight * value;
            }
        }
        Some(())
    };
    detach(py, add)?.ok_or_else(|| PyValueError::new_err("the offsets of the bags do not fit their IDs"))
}
