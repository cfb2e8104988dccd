//! A step as matrices of distinct rows in the order of the wire, for the package's own buffers.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use numpy::{PyArray1, PyReadonlyArray1, PyReadwriteArray1};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::process::detach;
use crate::table::Table;

/// The arrays that pushes are sent from, each with a count of its users. A thread that sends cannot let go of one itself: it
/// would take a lock without the GIL, and a child could inherit that locked.
static LENT: Mutex<Vec<(Py<PyAny>, Arc<()>)>> = Mutex::new(Vec::new());

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Layout(pub embedps_client::Layout);

type RowKeys<'py> = (Bound<'py, PyArray1<u64>>, Bound<'py, PyArray1<i32>>);

#[pymethods]
impl Layout {
    #[getter]
    fn rows(&self) -> usize {
        self.0.rows()
    }

    /// The ID of each row, and the position of its table.
    fn keys<'py>(&self, py: Python<'py>) -> PyResult<RowKeys<'py>> {
        let (ids, tables) = detach(py, || self.0.keys())?;
        Ok((PyArray1::from_vec(py, ids), PyArray1::from_vec(py, tables)))
    }
}

/// Cuts the IDs into runs, each with the position of its table.
pub(crate) fn runs<'a>(ids: &'a [u64], tables: &[i64], ends: &[i64]) -> PyResult<Vec<(usize, &'a [u64])>> {
    let mut start = 0;
    let run = |(table, end): (&i64, &i64)| {
        let end = usize::try_from(*end).ok()?;
        Some((usize::try_from(*table).ok()?, ids.get(std::mem::replace(&mut start, end)..end)?))
    };
    let runs: Option<Vec<_>> = tables.iter().zip(ends).map(run).collect();
    runs.filter(|_| tables.len() == ends.len() && start == ids.len()).ok_or_else(|| {
        PyValueError::new_err("each run needs a table and an end, and the ends must rise to that of the IDs")
    })
}

pub(crate) fn tables(tables: &[Bound<Table>]) -> Vec<embedps_table::Table> {
    tables.iter().map(|table| table.get().0.clone()).collect()
}

/// One matrix of a pull: its tables and layout, and where its rows go.
pub(crate) type Wanted<'py> = (Vec<Bound<'py, Table>>, Bound<'py, Layout>, PyReadwriteArray1<'py, u8>);

/// One matrix of a push: its tables, layout and values, a factor for each table's rate or none, and its largest magnitude.
pub(crate) type Pushed<'py> =
    (Vec<Bound<'py, Table>>, Bound<'py, Layout>, Values<'py>, Vec<f32>, Option<f32>);

#[derive(FromPyObject)]
pub(crate) enum Values<'py> {
    Packed(PyReadonlyArray1<'py, u8>),
    Floats(PyReadonlyArray1<'py, f32>),
}

struct Loan {
    bytes: &'static [u8],
    _user: Arc<()>,
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        self.bytes
    }
}

impl Values<'_> {
    /// The array must never change again, or a retry would send other gradients.
    #[allow(unsafe_code)]
    pub(crate) fn lend(&self) -> PyResult<Bytes> {
        let (array, bytes): (_, &[u8]) = match self {
            Self::Packed(array) => (array.as_any(), array.as_slice()?),
            Self::Floats(array) => (array.as_any(), bytemuck::cast_slice(array.as_slice()?)),
        };
        let users = Arc::new(());
        LENT.lock().unwrap_or_else(PoisonError::into_inner).push((array.clone().unbind(), users.clone()));
        // SAFETY: `LENT` keeps the array alive while the loan lasts, and the package does not write to it again.
        Ok(Bytes::from_owner(Loan { bytes: unsafe { &*std::ptr::from_ref(bytes) }, _user: users }))
    }
}

/// Lets go of the arrays that no push needs any more.
pub(crate) fn give_back(_gil: Python) {
    let mut lent = LENT.lock().unwrap_or_else(PoisonError::into_inner);
    let unused: Vec<_> = lent.extract_if(.., |(_, users)| Arc::get_mut(users).is_some()).collect();
    // Freeing one may run any code, and let other threads in.
    drop(lent);
    drop(unused);
}
