//! A table's identity and definition. It is plain data, so it stays good after a fork.

use embedps_table::{Init, Optimizer, TableSpec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// An optimizer or an initializer: the name of its Python class, and its fields in order.
pub(crate) type Choice = (String, Vec<f64>);

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Table(pub embedps_table::Table);

#[pymethods]
impl Table {
    #[getter]
    fn name(&self) -> &str {
        &self.0.name
    }

    #[getter]
    fn dim(&self) -> u32 {
        self.0.spec.dim
    }

    #[getter]
    fn seed(&self) -> u64 {
        self.0.spec.seed
    }

    #[getter]
    fn optimizer(&self) -> Choice {
        match self.0.spec.optimizer {
            Optimizer::Sgd { lr } => choice("SGD", &[lr]),
            Optimizer::RowwiseAdagrad { lr, eps } => choice("RowwiseAdagrad", &[lr, eps]),
        }
    }

    #[getter]
    fn init(&self) -> Choice {
        match self.0.spec.init {
            Init::Zeros => choice("Zeros", &[]),
            Init::Uniform { low, high } => choice("Uniform", &[low, high]),
            Init::Normal { mean, std } => choice("Normal", &[mean, std]),
        }
    }
}

pub(crate) fn spec(dim: u32, optimizer: &Choice, init: &Choice, seed: u64) -> PyResult<TableSpec> {
    let optimizer = match (optimizer.0.as_str(), &optimizer.1[..]) {
        ("SGD", &[lr]) => Optimizer::Sgd { lr: lr as f32 },
        ("RowwiseAdagrad", &[lr, eps]) => Optimizer::RowwiseAdagrad { lr: lr as f32, eps: eps as f32 },
        (name, _) => return Err(PyValueError::new_err(format!("the servers have no optimizer {name}"))),
    };
    let init = match (init.0.as_str(), &init.1[..]) {
        ("Zeros", []) => Init::Zeros,
        ("Uniform", &[low, high]) => Init::Uniform { low: low as f32, high: high as f32 },
        ("Normal", &[mean, std]) => Init::Normal { mean: mean as f32, std: std as f32 },
        (name, _) => return Err(PyValueError::new_err(format!("the servers have no initializer {name}"))),
    };
    Ok(TableSpec { dim, optimizer, init, seed })
}

/// By way of the shortest decimal, so that a rate of 0.05 comes back as 0.05.
fn choice(name: &str, fields: &[f32]) -> Choice {
    (name.into(), fields.iter().map(|field| field.to_string().parse().unwrap_or(f64::from(*field))).collect())
}
