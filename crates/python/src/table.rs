//! A table's identity and definition. It is plain data, so it stays good after a fork.

use embedps_table::{Admission, Init, Optimizer, TableSpec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// An optimizer or an initializer: the name of its Python class, and its fields in order. An optimizer's start
/// with `weight_decay` and `max_gradient`.
pub(crate) type Choice = (String, Vec<f64>);
/// `admit_after`, `candidates` and `expire_after`.
pub(crate) type Lifetime = (u8, u32, Option<u32>);
/// `dim`, `optimizer`, `init`, `seed`, `lifetime` and `wire`.
pub(crate) type Definition = (u32, Choice, Choice, u64, Lifetime, String);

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
    fn wire(&self) -> String {
        self.0.spec.wire.to_string()
    }

    #[getter]
    fn lr(&self) -> f64 {
        widen(&self.0.lr)
    }

    #[getter]
    fn state_floats(&self) -> u32 {
        self.0.spec.whole_row_floats() - self.0.spec.dim
    }

    /// There are no candidates without admission.
    #[getter]
    fn lifetime(&self) -> Lifetime {
        let (pushes, candidates) =
            self.0.spec.admission.map_or((1, 0), |rule| (rule.pushes, rule.candidates));
        (pushes, candidates, self.0.spec.expire_after_s)
    }

    #[getter]
    fn optimizer(&self) -> Choice {
        let TableSpec { optimizer, weight_decay, max_gradient, .. } = self.0.spec;
        let (name, own) = match optimizer {
            Optimizer::Sgd { lr } => ("SGD", vec![lr]),
            Optimizer::RowwiseAdagrad { lr, eps } => ("RowwiseAdagrad", vec![lr, eps]),
            Optimizer::Adagrad { lr, eps, decay } => ("Adagrad", vec![lr, eps, decay]),
            Optimizer::Adam { lr, beta1, beta2, eps } => ("Adam", vec![lr, beta1, beta2, eps]),
            Optimizer::Ftrl { lr, beta, l1, l2 } => ("FTRL", vec![lr, beta, l1, l2]),
        };
        choice(name, &[vec![weight_decay, max_gradient.unwrap_or(f32::INFINITY)], own].concat())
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

pub(crate) fn spec((dim, optimizer, init, seed, lifetime, wire): Definition) -> PyResult<TableSpec> {
    let fields: Vec<_> = optimizer.1.iter().map(|field| *field as f32).collect();
    let (&[weight_decay, max_gradient], own) = fields.split_first_chunk().unwrap_or((&[0.0; 2], &[]));
    let optimizer = match (optimizer.0.as_str(), own) {
        ("SGD", &[lr]) => Optimizer::Sgd { lr },
        ("RowwiseAdagrad", &[lr, eps]) => Optimizer::RowwiseAdagrad { lr, eps },
        ("Adagrad", &[lr, eps, decay]) => Optimizer::Adagrad { lr, eps, decay },
        ("Adam", &[lr, beta1, beta2, eps]) => Optimizer::Adam { lr, beta1, beta2, eps },
        ("FTRL", &[lr, beta, l1, l2]) => Optimizer::Ftrl { lr, beta, l1, l2 },
        (name, _) => return Err(PyValueError::new_err(format!("the servers have no optimizer {name}"))),
    };
    let init = match (init.0.as_str(), &init.1[..]) {
        ("Zeros", []) => Init::Zeros,
        ("Uniform", &[low, high]) => Init::Uniform { low: low as f32, high: high as f32 },
        ("Normal", &[mean, std]) => Init::Normal { mean: mean as f32, std: std as f32 },
        (name, _) => return Err(PyValueError::new_err(format!("the servers have no initializer {name}"))),
    };
    let (pushes, candidates, expire_after_s) = lifetime;
    let admission = (pushes != 1).then_some(Admission { pushes, candidates });
    let max_gradient = Some(max_gradient).filter(|max| *max != f32::INFINITY);
    let wire = wire.parse().map_err(PyValueError::new_err)?;
    Ok(TableSpec { dim, optimizer, init, seed, max_gradient, weight_decay, admission, expire_after_s, wire })
}

fn choice(name: &str, fields: &[f32]) -> Choice {
    (name.into(), fields.iter().map(widen).collect())
}

/// By way of the shortest decimal, so that a rate of 0.05 comes back as 0.05.
fn widen(value: &f32) -> f64 {
    value.to_string().parse().unwrap_or(f64::from(*value))
}
