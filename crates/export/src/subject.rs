//! What a manifest describes: the table of an export, or the tables, writers and metadata of a snapshot.

use embedps_protocol::{CutOrigin, Level};
use embedps_table::{Rate, Table, TableId, TableSpec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::delta::Digest;
use crate::notes::Notes;
use crate::positions::ShardPositions;
use crate::shard_range::ShardRange;

/// What the files of a manifest are of.
pub(crate) trait Subject: Clone + PartialEq + Serialize + DeserializeOwned {
    /// Grows when an older program would misread it. All earlier ones can be read.
    const FORMAT: u32;
    /// Also the name of the command that writes it.
    const NOUN: &str;
    /// What to do about a part that is missing.
    const TO_FINISH: &str;
    /// What is easily mistaken for it.
    type Other: Subject;
    /// What to tell someone who has taken it for the other.
    const IF_MISTAKEN: &str;
    /// Why a part with another source does not belong in a folder.
    const IF_OTHER_SOURCE: &str;
    /// Whether a later attempt has another source, so that a [claim](crate::claim) settles only which part comes first.
    const IS_OF_A_CUT: bool;

    /// The least that has its tables.
    fn level(&self) -> Level;

    /// The one to write. Each level of its tables needs a later one.
    fn format(&self) -> u32 {
        Self::FORMAT - u32::from(Level::THIRD.0 - self.level().0)
    }
}

/// A table, and so the subject of an export.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Described {
    pub(crate) table: String,
    pub(crate) definition: TableSpec,
    pub(crate) lr: f32,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) lr_is_chosen: bool,
}

impl Described {
    pub(crate) fn new(table: &Table) -> Self {
        let Rate { lr, is_chosen } = table.rate;
        Self { table: table.name.clone(), definition: table.spec, lr, lr_is_chosen: is_chosen }
    }

    pub(crate) fn rate(&self) -> Rate {
        Rate { lr: self.lr, is_chosen: self.lr_is_chosen }
    }

    /// A rate that nobody has changed must not look changed in a table that was created with another.
    pub(crate) fn rate_for(&self, spec: &TableSpec) -> Rate {
        let is_first = self.lr == self.definition.optimizer.lr();
        if is_first && self.lr != spec.optimizer.lr() { Rate::chosen(self.lr) } else { self.rate() }
    }
}

impl Subject for Described {
    const FORMAT: u32 = 3;
    const NOUN: &str = "export";
    const TO_FINISH: &str = "; run `embedps export` for it";
    type Other = Snapshot;
    const IF_MISTAKEN: &str = "the folder holds an export, and no snapshot; load it with `embedps import`";
    const IF_OTHER_SOURCE: &str =
        "it was begun with another table, as when one is dropped or restored between two parts";
    const IS_OF_A_CUT: bool = false;

    fn level(&self) -> Level {
        Level::of_specs([&self.definition])
    }
}

/// What the manifest of a snapshot's part says besides its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    #[serde(flatten)]
    pub(crate) notes: Notes,
    pub(crate) tables: Vec<Described>,
    /// Those of them that were dropped before this part had read them, and so are not in the snapshot. Since format 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) left_out: Vec<String>,
    pub(crate) writers: ShardPositions,
    /// Those of this part's shards. Format 1 names none, and its shards have equal ones in the order of their numbers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) ranges: Vec<ShardRange>,
    /// For each of those, the index of the entry at which it was cut.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) cut_indexes: Vec<u64>,
    /// For each of those, where it came from then. It is there from format 4 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) cut_origins: Vec<CutOrigin>,
    /// How many rows each table has in those of this part's files that several share.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) shared_rows: Vec<u64>,
    /// The names of the cluster's other tables. Format 1 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) beside: Option<Vec<String>>,
    /// Format 1 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) catalog: Option<CatalogAtCut>,
    /// If its files have only what has changed. All its rows then count as shared. Only format 5 has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) increment: Option<Increment>,
}

/// What the catalog had just before the shards were cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatalogAtCut {
    pub(crate) tables_version: u64,
    /// The [origin](Table::origin) of each of the snapshot's tables.
    pub(crate) origins: Vec<TableId>,
}

impl Subject for Snapshot {
    const FORMAT: u32 = 5;
    const NOUN: &str = "snapshot";
    const TO_FINISH: &str = "; wait for its writer, or use another snapshot";
    type Other = Described;
    const IF_MISTAKEN: &str = "the folder holds a snapshot, and no export; load it with `embedps restore`";
    const IF_OTHER_SOURCE: &str = "it was begun with another ticket";
    const IS_OF_A_CUT: bool = true;

    /// One that is taken at level 1 names no ranges, and has the format of release 0.3.0.
    fn format(&self) -> u32 {
        if self.increment.is_some() {
            Self::FORMAT
        } else if !self.left_out.is_empty() || !self.cut_origins.is_empty() {
            4
        } else if self.level() > Level::FIRST {
            1 + u32::from(self.level().0)
        } else {
            1 + u32::from(!self.ranges.is_empty() || !self.shared_rows.is_empty())
        }
    }

    fn level(&self) -> Level {
        Level::of_specs(self.tables.iter().map(|table| &table.definition))
    }
}

/// What the manifest of an incremental snapshot's part says more than a full one's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Increment {
    /// The folder beside this one that it builds on.
    pub(crate) parent: String,
    /// The [source](Manifest::source) of the snapshot there.
    pub(crate) parent_source: String,
    /// Both of each of this part's shards. One without files is as in the parent.
    pub(crate) sequences: Vec<(Sequence, Digest)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sequence {
    pub(crate) shard: u32,
    pub(crate) is_counts: bool,
}
