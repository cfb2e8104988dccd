//! What a manifest describes: the table of an export, or the tables, writers and metadata of a snapshot.

use embedps_table::{Rate, Table, TableSpec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::notes::Notes;
use crate::positions::ShardPositions;

/// What the files of a manifest are of.
pub(crate) trait Subject: Clone + Serialize + DeserializeOwned {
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
    const NOUN: &str = "export";
    const TO_FINISH: &str = "; run `embedps export` for it";
    type Other = Snapshot;
    const IF_MISTAKEN: &str = "the folder holds an export, and no snapshot; load it with `embedps import`";
    const IF_OTHER_SOURCE: &str =
        "it was begun with another table, as when one is dropped or restored between two parts";
}

/// What the manifest of a snapshot's part says besides its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    #[serde(flatten)]
    pub(crate) notes: Notes,
    pub(crate) tables: Vec<Described>,
    pub(crate) writers: ShardPositions,
}

impl Subject for Snapshot {
    const NOUN: &str = "snapshot";
    const TO_FINISH: &str = "; wait for its writer, or use another snapshot";
    type Other = Described;
    const IF_MISTAKEN: &str = "the folder holds a snapshot, and no export; load it with `embedps restore`";
    const IF_OTHER_SOURCE: &str = "it was begun with another ticket";
}
