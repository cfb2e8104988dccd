//! A table's identity and definition. It is plain data, so it stays good after a fork.

use std::collections::BTreeMap;

use embedps_client::Subject;
use embedps_table::{Admission, Capacity, Eviction, Init, Optimizer, TableSpec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// An optimizer or an initializer: the name of its Python class, and its fields.
type Choice = (&'static str, BTreeMap<&'static str, f64>);

/// As `embedps._definitions` has it.
#[derive(FromPyObject)]
pub(crate) struct Definition<'py> {
    dim: u32,
    seed: u64,
    optimizer: Bound<'py, PyAny>,
    init: Bound<'py, PyAny>,
    lifetime: Lifetime,
    wire: String,
    storage: String,
    state: String,
}

/// It goes to Python as a dict.
#[derive(FromPyObject, IntoPyObject)]
struct Lifetime {
    admit_after: u8,
    candidates: u32,
    expire_after: Option<u32>,
    max_rows: Option<u64>,
    evict: String,
}

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Table(pub embedps_table::Table);

/// What a rename or a drop is given.
#[derive(FromPyObject)]
pub(crate) enum NameOrTable<'py> {
    Name(String),
    Table(Bound<'py, Table>),
}

impl NameOrTable<'_> {
    pub(crate) fn subject(&self) -> Subject<'_> {
        match self {
            Self::Name(name) => Subject::Named(name),
            Self::Table(table) => Subject::Opened(&table.get().0),
        }
    }
}

impl Table {
    /// It keeps the name under which it was opened, since its pushes must fail once another table has that.
    pub(crate) fn changed_to(&self, changed: embedps_table::Table) -> Self {
        Self(embedps_table::Table { name: self.0.name.clone(), ..changed })
    }
}

#[pymethods]
impl Table {
    #[getter]
    fn name(&self) -> &str {
        &self.0.name
    }

    /// Whether restores have put this table in the place of that one.
    fn replaces(&self, old: &Self) -> bool {
        self.origin() == old.origin() && self.0.id > old.0.id
    }

    /// The table that [replaces](Self::replaces) it, under the name by which this one was opened.
    fn renewed(&self, new: &Self) -> Self {
        self.changed_to(new.0.clone())
    }

    /// Within a cluster, it stays the same through renames. A restore gives a new one.
    #[getter]
    fn id(&self) -> u64 {
        self.0.id.0
    }

    /// Within a cluster, it stays the same through renames and restores.
    #[getter]
    fn origin(&self) -> u64 {
        self.0.origin.0
    }

    /// Raises unless the table has this definition, its altered settings aside.
    fn compare(&self, definition: Definition) -> PyResult<()> {
        embedps_client::check_definition(&self.0, &definition.spec()?).map_err(crate::errors::exception)
    }

    /// The settings that are known to have been altered.
    #[getter]
    fn altered(&self) -> Vec<&'static str> {
        self.0.spec.altered_settings().names().collect()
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
    fn storage(&self) -> String {
        self.0.spec.storage.to_string()
    }

    #[getter]
    fn state(&self) -> String {
        self.0.spec.state.to_string()
    }

    #[getter]
    fn lr(&self) -> f64 {
        widen(&self.0.rate.lr)
    }

    #[getter]
    fn has_old_rate(&self) -> bool {
        self.0.has_old_rate()
    }

    #[getter]
    fn state_floats(&self) -> u32 {
        self.0.spec.whole_row_floats() - self.0.spec.dim
    }

    /// There are no candidates without admission.
    #[getter]
    fn lifetime(&self) -> Lifetime {
        let TableSpec { admission, expire_after_s, capacity, .. } = self.0.spec;
        Lifetime {
            admit_after: admission.map_or(1, |rule| rule.pushes),
            candidates: admission.map_or(0, |rule| rule.candidates),
            expire_after: expire_after_s,
            max_rows: capacity.map(|it| it.max_rows),
            evict: capacity.map_or(Eviction::Lru, |it| it.evict).to_string(),
        }
    }

    #[getter]
    fn optimizer(&self) -> Choice {
        let TableSpec {
            optimizer,
            weight_decay,
            decoupled_weight_decay,
            initial_accumulator,
            max_gradient,
            ..
        } = self.0.spec;
        let (name, mut fields) = match optimizer {
            Optimizer::Sgd { .. } => ("SGD", vec![]),
            Optimizer::RowwiseAdagrad { eps, .. } => ("RowwiseAdagrad", vec![("eps", eps)]),
            Optimizer::Adagrad { eps, decay, .. } => ("Adagrad", vec![("eps", eps), ("decay", decay)]),
            Optimizer::Adam { beta1, beta2, eps, .. } => {
                ("Adam", vec![("beta1", beta1), ("beta2", beta2), ("eps", eps)])
            }
            Optimizer::Ftrl { beta, l1, l2, .. } => ("FTRL", vec![("beta", beta), ("l1", l1), ("l2", l2)]),
        };
        let max_gradient = max_gradient.unwrap_or(f32::INFINITY);
        fields.extend([
            ("lr", optimizer.lr()),
            ("weight_decay", weight_decay),
            ("decoupled_weight_decay", decoupled_weight_decay),
            ("max_gradient", max_gradient),
        ]);
        fields.extend(optimizer.is_adagrad().then_some(("initial_accumulator_value", initial_accumulator)));
        choice(name, &fields)
    }

    #[getter]
    fn init(&self) -> Choice {
        match self.0.spec.init {
            Init::Zeros => choice("Zeros", &[]),
            Init::Uniform { low, high } => choice("Uniform", &[("low", low), ("high", high)]),
            Init::Normal { mean, std } => choice("Normal", &[("mean", mean), ("std", std)]),
        }
    }
}

impl Definition<'_> {
    pub(crate) fn spec(&self) -> PyResult<TableSpec> {
        let Lifetime { admit_after, candidates, expire_after, max_rows, ref evict } = self.lifetime;
        let evict = evict.parse().map_err(PyValueError::new_err)?;
        let (optimizer, field) = (optimizer(&self.optimizer)?, |name| float(&self.optimizer, name));
        Ok(TableSpec {
            dim: self.dim,
            optimizer,
            init: init(&self.init)?,
            seed: self.seed,
            max_gradient: Some(field("max_gradient")?).filter(|max| *max != f32::INFINITY),
            weight_decay: field("weight_decay")?,
            admission: (admit_after != 1).then_some(Admission { pushes: admit_after, candidates }),
            expire_after_s: expire_after,
            capacity: max_rows.map(|max_rows| Capacity { max_rows, evict }),
            decoupled_weight_decay: field("decoupled_weight_decay")?,
            initial_accumulator: if optimizer.is_adagrad() {
                field("initial_accumulator_value")?
            } else {
                0.0
            },
            wire: self.wire.parse().map_err(PyValueError::new_err)?,
            storage: self.storage.parse().map_err(PyValueError::new_err)?,
            state: self.state.parse().map_err(PyValueError::new_err)?,
            altered: embedps_table::Aspects::NONE,
            unaltered: embedps_table::SettingSet::NONE,
            suspended: embedps_table::Suspension::NONE,
        })
    }
}

fn optimizer(object: &Bound<PyAny>) -> PyResult<Optimizer> {
    let field = |name| float(object, name);
    let lr = field("lr")?;
    Ok(match object.get_type().name()?.to_str()? {
        "SGD" => Optimizer::Sgd { lr },
        "RowwiseAdagrad" => Optimizer::RowwiseAdagrad { lr, eps: field("eps")? },
        "Adagrad" => Optimizer::Adagrad { lr, eps: field("eps")?, decay: field("decay")? },
        "Adam" => Optimizer::Adam { lr, beta1: field("beta1")?, beta2: field("beta2")?, eps: field("eps")? },
        "FTRL" => Optimizer::Ftrl { lr, beta: field("beta")?, l1: field("l1")?, l2: field("l2")? },
        name => return Err(PyValueError::new_err(format!("the servers have no optimizer {name}"))),
    })
}

fn init(object: &Bound<PyAny>) -> PyResult<Init> {
    let field = |name| float(object, name);
    Ok(match object.get_type().name()?.to_str()? {
        "Zeros" => Init::Zeros,
        "Uniform" => Init::Uniform { low: field("low")?, high: field("high")? },
        "Normal" => Init::Normal { mean: field("mean")?, std: field("std")? },
        name => return Err(PyValueError::new_err(format!("the servers have no initializer {name}"))),
    })
}

fn float(object: &Bound<PyAny>, field: &str) -> PyResult<f32> {
    object.getattr(field)?.extract()
}

fn choice(name: &'static str, fields: &[(&'static str, f32)]) -> Choice {
    (name, fields.iter().map(|(field, value)| (*field, widen(value))).collect())
}

/// By way of the shortest decimal, so that a rate of 0.05 comes back as 0.05.
fn widen(value: &f32) -> f64 {
    value.to_string().parse().unwrap_or(f64::from(*value))
}
