//! What a table is: its width, its optimizer and its initial values.

use serde::{Deserialize, Serialize};

/// The most floats a row may have.
pub const MAX_DIM: u32 = 1024;

/// Names a table for good: it is the [`TableSet::version`] that created the table, so a table that is
/// dropped and made again has a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u64);

/// How a gradient `g` changes a row `w`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Optimizer {
    /// `w -= lr * g`
    Sgd { lr: f32 },
    /// `s += mean(g * g); w -= lr * g / (sqrt(s) + eps)`, with one `s` for the whole row.
    RowwiseAdagrad { lr: f32, eps: f32 },
}

/// The value of a row that was never pushed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Init {
    Zeros,
    Uniform { low: f32, high: f32 },
    Normal { mean: f32, std: f32 },
}

/// The definition of a table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableSpec {
    /// Floats in a row, from 1 to [`MAX_DIM`].
    pub dim: u32,
    /// Applied by every replica to every pushed gradient.
    pub optimizer: Optimizer,
    /// The distribution of initial values.
    pub init: Init,
    /// With the row's ID, decides its initial value.
    pub seed: u64,
}

/// Why a [`TableSpec`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidSpec(pub &'static str);

impl TableSpec {
    /// Checks that the definition can only ever yield finite rows.
    pub fn validate(&self) -> Result<(), InvalidSpec> {
        let require = |holds: bool, rule| if holds { Ok(()) } else { Err(InvalidSpec(rule)) };
        require((1..=MAX_DIM).contains(&self.dim), "dim must be from 1 to 1024")?;
        let (Optimizer::Sgd { lr } | Optimizer::RowwiseAdagrad { lr, .. }) = self.optimizer;
        require(lr.is_finite() && lr >= 0.0, "lr must be finite and not negative")?;
        if let Optimizer::RowwiseAdagrad { eps, .. } = self.optimizer {
            require(eps.is_finite() && eps > 0.0, "eps must be finite and positive")?;
        }
        match self.init {
            Init::Zeros => Ok(()),
            Init::Uniform { low, high } => require(
                (high - low).is_finite() && low <= high,
                "low and high must be finite, with low <= high",
            ),
            Init::Normal { mean, std } => require(
                (mean.abs() + 8.0 * std).is_finite() && std >= 0.0,
                "mean and std must be finite, and std not negative",
            ),
        }
    }
}

/// A table that exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    pub spec: TableSpec,
}

/// All tables at one moment. An ID that is at most `version` and not listed has been dropped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableSet {
    /// Grows with every change.
    pub version: u64,
    /// In order of ID.
    pub tables: Vec<Table>,
}

impl TableSet {
    /// The table with this ID.
    pub fn get(&self, id: TableId) -> Option<&Table> {
        self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|at| &self.tables[at])
    }

    /// The table with this name.
    pub fn named(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }
}
