//! How calls end, other than well.

use std::fmt;
use std::sync::Arc;

use embedps_protocol::{Refusal, ShardId};
use embedps_table::{Table, TableSet, TableSpec};

use crate::PushReport;

/// A message explains this many shards or pushes, and counts the rest.
const MAX_EXPLAINED: usize = 3;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// The arguments are wrong. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// These shards did not answer in time, or their windows stayed full.
    #[error("{}; try again, or see `embedps status`", abridge(.0))]
    Unavailable(Vec<Outage>),
    /// These pushes were not saved everywhere.
    #[error("{}", abridge(.0))]
    Push(Vec<PushReport>),
    /// Likewise, from a call that has nothing else to do with them.
    #[error("this call was not made, because an earlier push has failed: {}", abridge(.0))]
    EarlierPush(Vec<PushReport>),
    /// The client was closed while pushes were waiting for these shards.
    #[error("closed before every push was saved: {}; {}", abridge(.outages), abridge(.reports))]
    Abandoned { outages: Vec<Outage>, reports: Vec<PushReport> },
    #[error("the cluster refused the request: {0}")]
    Refused(Refusal),
    #[error("there is no table {0:?}; give its definition to create it")]
    NoSuchTable(String),
    #[error("table {old:?} has been renamed to {new:?}; open that, or drop {old:?} to free the name")]
    TableRenamed { old: String, new: String },
    #[error(
        "the table that was opened as {old:?} is now {new:?}, and its name has gone to another table; restart the worker, or open \
         the table that you mean by its name"
    )]
    NameTaken { old: String, new: String },
    /// With a name that the call concerns, what has happened since, and how to make a new change.
    #[error(
        "this call has changed nothing: the same call for {name:?} has failed earlier and may have taken effect, and {since}; {way_out}"
    )]
    MayBeRepeat { name: String, since: &'static str, way_out: String },
    #[error("there already is a table {0:?}; choose another name, or first drop or rename that table")]
    TableExists(String),
    #[error("table {0:?} has been dropped; create it or open it again by its name")]
    TableDropped(String),
    #[error(
        "table {0:?} has been restored from a snapshot; to change it as it now is, open it again by its name"
    )]
    TableRestored(String),
    #[error("table {name:?} exists, but {}; open it by its name alone, alter it, or drop it", differences(.existing, .asked))]
    TableConflict { name: String, existing: Box<TableSpec>, asked: Box<TableSpec> },
    #[error("cannot connect to the cluster: {0}")]
    Connect(String),
    #[error("the client is closed")]
    Closed,
    /// With the panic's message.
    #[error("the client has failed on a bug in embedps ({0}); connect anew, and please report it")]
    Panicked(String),
    /// The client was this writer.
    #[error("writer {0:?} is fenced: {fenced}", fenced = Refusal::Fenced)]
    Fenced(Arc<str>),
    #[error("writer {writer:?} cannot go on in table {table:?}: {why}", why = Refusal::UnknownPosition)]
    UnknownPosition { writer: Arc<str>, table: String },
}

impl Error {
    pub(crate) fn no_writer() -> Self {
        Self::Invalid("only a writer has batches; connect with writer=NAME in the process that pushes".into())
    }

    /// For a table that these no longer have.
    pub(crate) fn of_missing(table: &Table, known: &TableSet) -> Self {
        let error = if known.successor(table).is_some() { Self::TableRestored } else { Self::TableDropped };
        error(table.name.clone())
    }

    /// Fails if the name under which the table was opened has gone to another.
    pub(crate) fn refuse_displaced(table: &Table, known: &TableSet) -> Result<(), Self> {
        let taken = |now: &Table| Err(Self::NameTaken { old: table.name.clone(), new: now.name.clone() });
        known.displaced(table).map_or(Ok(()), taken)
    }

    /// Whether it says that the client no longer holds its writer's name.
    pub fn is_fenced(&self) -> bool {
        match self {
            Self::Push(reports) | Self::EarlierPush(reports) | Self::Abandoned { reports, .. } => {
                reports.iter().any(PushReport::is_fenced)
            }
            other => matches!(other, Self::Fenced(_)),
        }
    }
}

/// A shard that does not serve, and what each of its nodes last said or did.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Outage {
    pub shard: ShardId,
    pub reason: String,
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.shard {
            ShardId::CATALOG => write!(f, "the catalog is unavailable ({})", self.reason),
            shard => write!(f, "shard {shard} is unavailable ({})", self.reason),
        }
    }
}

/// Under the names that Python gives the settings.
fn differences(existing: &TableSpec, asked: &TableSpec) -> String {
    let settings = |spec: &TableSpec| {
        let or_unset = |value: Option<String>| value.unwrap_or_else(|| "unset".into());
        [
            ("dim", spec.dim.to_string()),
            ("optimizer", format!("{:?}", spec.optimizer)),
            ("weight_decay", spec.weight_decay.to_string()),
            ("decoupled_weight_decay", spec.decoupled_weight_decay.to_string()),
            ("initial_accumulator_value", spec.initial_accumulator.to_string()),
            ("max_gradient", or_unset(spec.max_gradient.map(|max| max.to_string()))),
            ("init", format!("{:?}", spec.init)),
            ("seed", spec.seed.to_string()),
            ("admit_after", spec.admission.map_or(1, |rule| rule.pushes).to_string()),
            ("candidates", or_unset(spec.admission.map(|rule| rule.candidates.to_string()))),
            ("expire_after", or_unset(spec.expire_after_s.map(|seconds| seconds.to_string()))),
            ("max_rows", or_unset(spec.capacity.map(|it| it.max_rows.to_string()))),
            ("evict", or_unset(spec.capacity.map(|it| it.evict.to_string()))),
            ("wire", spec.wire.to_string()),
            ("storage", spec.storage.to_string()),
            ("state", spec.state.to_string()),
        ]
    };
    let unlike = std::iter::zip(settings(existing), settings(asked)).filter(|(is, wanted)| is != wanted);
    let told: Vec<_> =
        unlike.map(|((name, is), (_, wanted))| format!("its {name} is {is}, not {wanted}")).collect();
    told.join(", and ")
}

/// The first few, and how many more there are.
pub fn abridge(items: &[impl fmt::Display]) -> String {
    let mut explained: Vec<_> = items.iter().take(MAX_EXPLAINED).map(ToString::to_string).collect();
    if items.len() > MAX_EXPLAINED {
        explained.push(format!("and {} more", items.len() - MAX_EXPLAINED));
    }
    explained.join("; ")
}
