//! What a table is: its width, its optimizer, its initial values and the lifetime of its rows.

use std::ops::RangeInclusive;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::spec_encoding::is_zero;
use crate::store::Mark;
use crate::{Aspects, Capacity, NameFence, Rate, SettingSet, StateStorage, Storage, Suspension, Wire};

/// The most floats a row may have. With its state, it must fit the 16 bits that a section has for a width.
pub const MAX_DIM: u32 = 8192;

/// What may follow a [whole row](TableSpec::whole_row_floats): the seconds since its last push, and how lately and
/// how often it was used, for eviction.
pub const USE_FLOATS: u32 = 3;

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
    /// `s = decay * s + g * g; w -= lr * g / (sqrt(s) + eps)`, with an `s` for each weight.
    Adagrad { lr: f32, eps: f32, decay: f32 },
    /// Kingma and Ba's, with each row counting its own steps. Its state is `m`, `v` and that count.
    Adam { lr: f32, beta1: f32, beta2: f32, eps: f32 },
    /// FTRL-Proximal of McMahan et al. (2013), whose alpha is `lr`. Its state is `z` and `n`.
    Ftrl { lr: f32, beta: f32, l1: f32, l2: f32 },
}

impl Optimizer {
    /// What people call it.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Sgd { .. } => "SGD",
            Self::RowwiseAdagrad { .. } => "row-wise Adagrad",
            Self::Adagrad { .. } => "Adagrad",
            Self::Adam { .. } => "Adam",
            Self::Ftrl { .. } => "FTRL",
        }
    }

    /// Whether its state is only sums of squares, which may have an [initial value](TableSpec::initial_accumulator).
    pub fn is_adagrad(&self) -> bool {
        matches!(self, Self::RowwiseAdagrad { .. } | Self::Adagrad { .. })
    }

    /// Whether it keeps state for each weight, which may then have [fewer bits](TableSpec::state).
    pub fn has_state_per_weight(&self) -> bool {
        self.state_per_weight() > 0
    }

    /// The learning rate.
    pub fn lr(mut self) -> f32 {
        *self.lr_mut()
    }

    pub(crate) fn lr_mut(&mut self) -> &mut f32 {
        let (Self::Sgd { lr }
        | Self::RowwiseAdagrad { lr, .. }
        | Self::Adagrad { lr, .. }
        | Self::Adam { lr, .. }
        | Self::Ftrl { lr, .. }) = self;
        lr
    }

    fn validate(&self) -> Result<(), InvalidSpec> {
        require(is_size(self.lr()), "lr must be finite and not negative")?;
        if let Self::RowwiseAdagrad { eps, .. } | Self::Adagrad { eps, .. } | Self::Adam { eps, .. } = *self {
            require(is_size(eps) && eps > 0.0, "eps must be finite and positive")?;
        }
        match *self {
            Self::Sgd { .. } | Self::RowwiseAdagrad { .. } => Ok(()),
            Self::Adagrad { decay, .. } => require((0.0..=1.0).contains(&decay), "decay must be from 0 to 1"),
            Self::Adam { beta1, beta2, .. } => require(
                [beta1, beta2].iter().all(|beta| (0.0..1.0).contains(beta)),
                "beta1 and beta2 must be at least 0 and less than 1",
            ),
            Self::Ftrl { lr, beta, l1, l2 } => require(
                lr > 0.0 && beta > 0.0 && [beta, l1, l2].into_iter().all(is_size),
                "lr and beta must be positive, l1 and l2 not negative, and all finite",
            ),
        }
    }
}

/// Gives an ID a row only once it has been pushed often enough. The pushes before that are counted and dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The push that creates the row, and is the first to be applied. At least 2.
    pub pushes: u8,
    /// How many IDs without a row each shard can count at once: a power of two in [`Self::CANDIDATES`].
    pub candidates: u32,
}

impl Admission {
    /// With fewer, the rows that share a bucket of counts could be too many for one piece.
    pub const CANDIDATES: RangeInclusive<u32> = 1 << 14..=1 << 26;
    /// For a user who names no number.
    pub const DEFAULT_CANDIDATES: u32 = 1 << 20;
}

/// The value of a row that was never pushed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Init {
    Zeros,
    Uniform { low: f32, high: f32 },
    Normal { mean: f32, std: f32 },
}

/// The definition of a table. A new field needs a place in `spec_encoding.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TableSpec {
    /// Floats in a row, from 1 to [`MAX_DIM`].
    pub dim: u32,
    /// Applied by every replica to every pushed gradient.
    pub optimizer: Optimizer,
    /// The distribution of initial values.
    pub init: Init,
    /// With the row's ID, decides its initial value.
    pub seed: u64,
    /// Each value of a gradient is first clipped to this magnitude.
    pub max_gradient: Option<f32>,
    /// Then this times the weight is added to it.
    pub weight_decay: f32,
    /// Without it, the first push of an ID creates its row.
    pub admission: Option<Admission>,
    /// A row is deleted once it has gone for this long without a push or an assignment.
    pub expire_after_s: Option<u32>,
    /// The form of pulled rows and of gradients. Assignments, scans and copies are always exact.
    pub wire: Wire,
    /// The form of the weights on the servers. Exports that do not name it are of float32.
    #[serde(default)]
    pub storage: Storage,
    /// Without it, no row is ever evicted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity: Option<Capacity>,
    /// This times the learning rate is the part of a weight that each update takes off it.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub decoupled_weight_decay: f32,
    /// Where Adagrad's sums of squares start.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub initial_accumulator: f32,
    /// What is no longer as the table was created.
    #[serde(default, skip_serializing_if = "Aspects::is_none")]
    pub altered: Aspects,
    /// The settings of those aspects that are known to be as they were created. Before level 3, none is.
    #[serde(default, skip_serializing_if = "SettingSet::is_empty")]
    pub unaltered: SettingSet,
    /// The form of the optimizer's state for each weight on the servers.
    #[serde(default, skip_serializing_if = "StateStorage::is_float32")]
    pub state: StateStorage,
    /// What of the lifetime waits for the operator, and deletes no row meanwhile.
    #[serde(default, skip_serializing_if = "Suspension::is_none")]
    pub suspended: Suspension,
}

/// Why a [`TableSpec`] cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidSpec(pub &'static str);

fn require(holds: bool, rule: &'static str) -> Result<(), InvalidSpec> {
    if holds { Ok(()) } else { Err(InvalidSpec(rule)) }
}

fn is_size(value: f32) -> bool {
    value.is_finite() && value >= 0.0
}

impl TableSpec {
    /// With no clipping or weight decay, and rows that live from their first push until they are deleted.
    pub const fn new(dim: u32, optimizer: Optimizer, init: Init, seed: u64) -> Self {
        Self {
            dim,
            optimizer,
            init,
            seed,
            max_gradient: None,
            weight_decay: 0.0,
            admission: None,
            expire_after_s: None,
            wire: Wire::Float32,
            storage: Storage::Float32,
            capacity: None,
            decoupled_weight_decay: 0.0,
            initial_accumulator: 0.0,
            altered: Aspects::NONE,
            unaltered: SettingSet::NONE,
            state: StateStorage::Float32,
            suspended: Suspension::NONE,
        }
    }

    /// The same but for the learning rate.
    pub fn with_lr(mut self, lr: f32) -> Self {
        *self.optimizer.lr_mut() = lr;
        self
    }

    /// The 4-byte words of a pulled row or a gradient.
    #[inline]
    pub const fn wire_words(&self) -> u32 {
        self.wire.words(self.dim)
    }

    /// The floats of a *whole row*: its weights, a like run for each float of state that the optimizer keeps
    /// for a weight, and last the state that it keeps for the row.
    pub fn whole_row_floats(&self) -> u32 {
        // A map from another node may have a definition that was never validated.
        self.dim.saturating_add((self.column_state_floats() + self.optimizer.state_per_row()) as u32)
    }

    /// About the most memory that a row of a large table takes, with its share of the index.
    pub fn row_memory_bytes(&self) -> u64 {
        self.record_bytes() + crate::index::MOST_ROW_BYTES
    }

    /// The least, when the index is as full as it gets.
    pub fn least_row_memory_bytes(&self) -> u64 {
        self.record_bytes() + crate::index::LEAST_ROW_BYTES
    }

    /// What so many rows take in one shard, give or take a percent and the rounding to pages.
    pub fn likely_memory_bytes(&self, rows: u64) -> u64 {
        rows.saturating_mul(self.record_bytes()).saturating_add(crate::index::likely_bytes(rows))
    }

    /// What that rounding is likely to add, with the pages of this process.
    pub fn likely_rounding_bytes(&self, rows: u64) -> u64 {
        crate::slab::likely_rounding_bytes(rows.saturating_mul(self.record_bytes()))
    }

    /// What the index and the records leave unused, once a shard has given away all but so many of its `former_rows`.
    pub fn likely_unused_bytes(&self, rows: u64, former_rows: u64) -> u64 {
        let gone_bytes = former_rows.saturating_sub(rows).saturating_mul(self.record_bytes());
        let index_bytes = crate::index::likely_sparse_bytes(rows, former_rows)
            .saturating_sub(crate::index::likely_bytes(rows));
        index_bytes.saturating_add(gone_bytes.min(crate::slab::MIN_HEAP_CHUNK_BYTES as u64))
    }

    /// What the counts for admission take in each replica.
    pub fn count_bytes(&self) -> u64 {
        self.admission.map_or(0, |rule| 8 * u64::from(rule.candidates))
    }

    pub(crate) fn record_bytes(&self) -> u64 {
        (4 * self.record_floats() + Mark::encoded_bytes(self)) as u64
    }

    /// Whether the pieces of a table with that definition are laid out, and parted, as this one's are.
    pub fn has_layout_of(&self, other: &Self) -> bool {
        let layout = |spec: &Self| {
            let record = (spec.dim, spec.storage, spec.state, std::mem::discriminant(&spec.optimizer));
            let candidates = spec.admission.map(|rule| rule.candidates);
            (
                record,
                candidates,
                spec.expire_after_s.is_some(),
                spec.capacity.map(|it| (it.max_rows, spec.suspended.capacity)),
            )
        };
        layout(self) == layout(other)
    }

    /// Of the state that the optimizer keeps for the weights.
    pub(crate) fn column_state_floats(&self) -> usize {
        self.dim as usize * self.optimizer.state_per_weight()
    }

    /// Of a new row as a whole. Where the optimizer keeps none, copies leave it out, so it must be 0.
    pub(crate) fn initial_row_state(&self) -> f32 {
        if self.optimizer.state_per_row() == 0 { 0.0 } else { self.initial_accumulator }
    }

    /// The 4-byte words of the stored weights.
    pub fn weight_words(&self) -> usize {
        self.storage.words(self.dim as usize)
    }

    /// Whether no sum of squares or count is negative, in as much as is given of what follows a whole row's weights.
    pub(crate) fn has_sound_state(&self, state: &[[u8; 4]]) -> bool {
        let signed = self.dim as usize * self.optimizer.state_per_weight().saturating_sub(1);
        state.iter().skip(signed).fold(true, |all, value| all & (f32::from_le_bytes(*value) >= 0.0))
    }

    /// Checks that the definition can only ever yield finite rows.
    pub fn validate(&self) -> Result<(), InvalidSpec> {
        require((1..=MAX_DIM).contains(&self.dim), "dim must be from 1 to 8192")?;
        self.optimizer.validate()?;
        require(is_size(self.weight_decay), "weight_decay must be finite and not negative")?;
        require(
            is_size(self.decoupled_weight_decay),
            "decoupled_weight_decay must be finite and not negative",
        )?;
        require(
            self.decoupled_weight_decay == 0.0 || !matches!(self.optimizer, Optimizer::Ftrl { .. }),
            "FTRL solves its weights anew at each step, so it cannot have decoupled_weight_decay; use its l2",
        )?;
        require(
            self.initial_accumulator.is_finite() && self.initial_accumulator.is_sign_positive(),
            "initial_accumulator_value must be finite and not negative",
        )?;
        require(
            self.initial_accumulator == 0.0 || self.optimizer.is_adagrad(),
            "only Adagrad has an initial_accumulator_value",
        )?;
        require(
            self.state.is_float32() || self.optimizer.has_state_per_weight(),
            "bfloat16 state would save nothing, since only Adagrad, Adam and FTRL keep state for each weight; leave it out",
        )?;
        require(
            self.max_gradient.is_none_or(|max| is_size(max) && max > 0.0),
            "max_gradient must be positive",
        )?;
        require(self.expire_after_s != Some(0), "rows must live for at least a second")?;
        require(self.capacity.is_none_or(|it| it.max_rows > 0), "max_rows must be positive")?;
        if let Some(Admission { pushes, candidates }) = self.admission {
            require(pushes >= 2, "admission must take at least 2 pushes")?;
            let fits = candidates.is_power_of_two() && Admission::CANDIDATES.contains(&candidates);
            require(fits, "candidates must be a power of two from 2^14 to 2^26")?;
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
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct Table {
    pub id: TableId,
    pub name: String,
    /// As it was created or last altered.
    pub spec: TableSpec,
    /// The present learning rate.
    pub rate: Rate,
    /// The [`TableSet::version`] that created it, restored it or last changed it.
    pub version: u64,
    /// The key of the restore that is still loading it. Until that is done, it is not found by its name.
    pub staged: Option<u64>,
    /// Its own ID, unless a restore has put it in the place of a table with the same definition. Then that one's origin.
    pub origin: TableId,
    /// Those that it had before it was renamed, the latest first. No table can be created under them.
    /// A staged table holds those of a namesake that was dropped meanwhile, and that name itself. A shard may note a
    /// [doubt](Self::doubt) here.
    pub former_names: Vec<String>,
    /// Whose pushes it refuses, because another table has taken its name.
    pub fence: NameFence,
}

impl Table {
    /// A table that has just been created.
    pub fn new(id: TableId, name: String, spec: TableSpec) -> Self {
        let rate = Rate { lr: spec.optimizer.lr(), is_chosen: false };
        Self {
            id,
            name,
            spec,
            rate,
            version: id.0,
            staged: None,
            origin: id,
            former_names: Vec::new(),
            fence: NameFence::default(),
        }
    }

    /// Its definition with the present learning rate. The [encoding](Rate) drops the sign of a zero, which a leader must do too.
    pub fn present_spec(&self) -> TableSpec {
        self.spec.with_lr(self.rate.lr + 0.0)
    }

    /// Whether anybody has altered its optimizer or set its rate, even if that was taken back.
    pub fn is_retuned(&self) -> bool {
        self.spec.altered.optimizer || self.rate.is_chosen || self.has_old_rate()
    }

    /// Whether release 0.2.0 has changed its rate, perhaps for a schedule, and nobody has set one since.
    pub fn has_old_rate(&self) -> bool {
        !self.rate.is_chosen && self.rate.lr != self.spec.optimizer.lr()
    }
}

/// All tables at one moment. An ID that is at most `version` and not listed has been dropped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableSet {
    /// Grows with every change.
    pub version: u64,
    /// In order of ID.
    pub tables: Vec<Table>,
}

/// What turns one [`TableSet`] into a later one. Its size is that of the change, however many tables there are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableChanges {
    /// Of the later set.
    pub version: u64,
    /// The tables that are new or different.
    pub defined: Vec<Table>,
    /// Those that are gone. One that is also defined has given its ID to a [rival](Table::is_rival_of).
    pub dropped: Vec<TableId>,
}

impl TableSet {
    /// What [`Self::apply`] needs to make `later` of this set.
    pub fn changes_to(&self, later: &Self) -> TableChanges {
        let is_gone =
            |old: &&Table| later.get(old.id).is_none_or(|new| !new.is_parked() && old.is_rival_of(new));
        TableChanges {
            version: later.version,
            defined: later.tables.iter().filter(|table| self.get(table.id) != Some(table)).cloned().collect(),
            dropped: self.tables.iter().filter(is_gone).map(|table| table.id).collect(),
        }
    }

    /// Makes the changes.
    pub fn apply(&mut self, changes: &TableChanges) {
        self.version = changes.version;
        self.tables.retain(|table| !changes.dropped.contains(&table.id));
        changes.defined.iter().for_each(|table| self.put(table.clone()));
    }

    /// Adds the table, or replaces the one with its ID. The set's version stays.
    pub fn put(&mut self, table: Table) {
        match self.tables.binary_search_by_key(&table.id, |table| table.id) {
            Ok(at) => self.tables[at] = table,
            Err(at) => self.tables.insert(at, table),
        }
    }

    /// Whether it has this table, and not just staged. One that stays staged is dropped.
    pub fn has_in_place(&self, id: TableId) -> bool {
        self.in_place(id).is_some()
    }

    /// That table.
    pub fn in_place(&self, id: TableId) -> Option<&Table> {
        self.get(id).filter(|it| it.staged.is_none())
    }

    /// The table with this ID.
    #[inline]
    pub fn get(&self, id: TableId) -> Option<&Table> {
        self.tables.binary_search_by_key(&id, |table| table.id).ok().map(|at| &self.tables[at])
    }

    /// As [`Self::get`], and faster for the sections of a batch in turn.
    #[inline]
    pub fn finder<'a>(&'a self) -> impl FnMut(TableId) -> Option<&'a Table> {
        let mut finger = crate::table_map::Finger::default();
        move |id| finger.find(&self.tables, id, |table| table.id).map(|at| &self.tables[at])
    }

    /// The table with this name.
    pub fn named(&self, name: &str) -> Option<&Table> {
        self.visible().find(|table| table.name == name)
    }

    /// Those that are not [staged](Table::staged).
    pub fn visible(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().filter(|table| table.staged.is_none())
    }

    /// Those that the restore with this key is loading.
    pub fn staged_by(&self, key: u64) -> impl Iterator<Item = &Table> {
        self.tables.iter().filter(move |table| table.staged == Some(key))
    }

    /// The tables in use whose names those of this restore have, in order.
    pub fn replaced_by(&self, key: u64) -> Vec<TableId> {
        let names: BTreeSet<_> = self.staged_by(key).map(|table| &table.name).collect();
        self.visible().filter(|table| names.contains(&table.name)).map(|table| table.id).collect()
    }

    /// Whether there are any.
    pub fn is_replaced_by(&self, key: u64) -> bool {
        !self.replaced_by(key).is_empty()
    }

    /// Whether the table existed, and no longer does.
    pub fn has_dropped(&self, id: TableId) -> bool {
        id.0 <= self.version && self.get(id).is_none()
    }

    /// Whether a table that was opened has since been dropped or replaced.
    pub fn has_retired(&self, old: &Table) -> bool {
        self.has_dropped(old.id) || self.successor(old).is_some()
    }

    /// The table that restores have put in the place of this one.
    pub fn successor(&self, old: &Table) -> Option<&Table> {
        // `embedps recover` may have kept a line of maps that still has the table which this one has replaced.
        self.has_dropped(old.id)
            .then(|| self.visible())?
            .filter(|new| new.origin == old.origin && new.id > old.id)
            .last()
    }
}
