//! How calls end, other than well.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use embedps_protocol::{Batch, Refusal, ShardId};
use embedps_table::TableSpec;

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
    #[error("there already is a table {0:?}; choose another name, or first drop or rename that table")]
    TableExists(String),
    #[error("table {0:?} has been dropped; create it or open it again by its name")]
    TableDropped(String),
    #[error(
        "table {0:?} has been restored from a snapshot; to push to it as it now is, open it again by its name"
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

/// What became of one shard's part of a push.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Outcome {
    /// Applied exactly once.
    Saved { index: u64 },
    /// Not applied, and it never will be.
    Refused(Refusal),
    /// Applied once or not at all, and there is no way left to learn which.
    InDoubt,
}

/// What became of a push. It is atomic within a shard, but not across shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PushReport {
    /// For each shard that it touched, in order.
    pub shards: Vec<(ShardId, Outcome)>,
    /// Those on which it is in doubt because they have halted, having lost other pushes.
    pub halted: Vec<ShardId>,
    /// If it had a number.
    pub batch: Option<Batch>,
}

impl PushReport {
    /// Whether it was saved on every shard.
    pub fn is_saved(&self) -> bool {
        self.shards.iter().all(|(_, outcome)| matches!(outcome, Outcome::Saved { .. }))
    }

    /// Whether a shard refused it because its writer is fenced.
    pub fn is_fenced(&self) -> bool {
        self.shards.iter().any(|(_, outcome)| *outcome == Outcome::Refused(Refusal::Fenced))
    }

    /// Whether a shard that serves has refused it. Any other failure comes of an outage.
    pub(crate) fn is_turned_down(&self) -> bool {
        self.shards
            .iter()
            .any(|(_, outcome)| matches!(outcome, Outcome::Refused(why) if *why != Refusal::Halted))
    }

    fn shards_where(&self, test: impl Fn(&Outcome) -> bool) -> Vec<u32> {
        self.shards.iter().filter(|(_, outcome)| test(outcome)).map(|(shard, _)| shard.0).collect()
    }
}

impl fmt::Display for PushReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let saved = self.shards_where(|outcome| matches!(outcome, Outcome::Saved { .. }));
        let push = self.batch.as_ref().map_or("a push".into(), |batch| format!("batch {}", batch.number));
        write!(f, "{push} was saved on shards {saved:?}")?;
        let why = |outcome: &Outcome| match outcome {
            Outcome::Refused(refusal) => Some(refusal.to_string()),
            _ => None,
        };
        for reason in self.shards.iter().filter_map(|(_, outcome)| why(outcome)).collect::<BTreeSet<_>>() {
            let refused = self.shards_where(|outcome| why(outcome).as_ref() == Some(&reason));
            write!(f, ", refused on shards {refused:?} ({reason})")?;
        }
        let in_doubt = self.shards_where(|outcome| *outcome == Outcome::InDoubt);
        if !in_doubt.is_empty() {
            let advice = match self.batch {
                Some(_) => "call resume(), and push again from where it says",
                None => "pushing it again may apply it twice",
            };
            write!(f, ", in doubt on shards {in_doubt:?} ({advice})")?;
        }
        if !self.halted.is_empty() {
            write!(
                f,
                ", since on shards {:?} {}",
                self.halted.iter().map(|it| it.0).collect::<Vec<_>>(),
                Refusal::Halted
            )?;
        }
        Ok(())
    }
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
