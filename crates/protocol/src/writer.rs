//! Writers: workers with a name, whose numbered batches count once on each shard across their restarts.
//!
//! A writer's *position* in a table is the next batch: the shard has all of its batches to that table below it.

use std::collections::BTreeSet;
use std::sync::Arc;

use embedps_table::TableId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::codec::list_bytes;

/// What a writer adds to each part of its pushes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterTag {
    /// The writer's.
    pub name: Arc<str>,
    /// The key with which this process took the name.
    #[serde(with = "postcard::fixint::le")]
    pub holder: u64,
    /// A push without one is only fenced.
    pub batch: Option<Batch>,
}

impl WriterTag {
    /// The name under which `embedps follow` writes to the table of this name.
    pub fn name_of_follower(table: &str) -> String {
        /// What a writer's name leaves for a table's.
        const MAX_TABLE_BYTES: usize = 200;
        if table.len() <= MAX_TABLE_BYTES {
            return format!("follow/{table}");
        }
        let hash = embedps_table::name_hash(table);
        format!("follow/{}{hash:016x}", &table[..table.floor_char_boundary(MAX_TABLE_BYTES)])
    }

    /// What it takes, in memory or encoded.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.name.len() + self.batch.as_ref().map_or(0, |batch| list_bytes(&batch.tables))
    }
}

/// A push that has a number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// At most [`Batch::MAX_NUMBER`].
    pub number: u64,
    /// Its tables in order of ID, whether or not the shard gets rows of them. With each comes the position that the shard
    /// must have reached, so that no batch overtakes one that was refused or lost.
    pub tables: Vec<(TableId, u64)>,
}

impl Batch {
    /// So that the position after it is an int64.
    pub const MAX_NUMBER: u64 = i64::MAX as u64 - 1;
    /// Stands for the position in a table that was restored from shards which disagreed on it. The rows hold parts of
    /// batches, and no shard can tell which. It is above all real positions, so it stays until the writer is forgotten.
    pub const UNKNOWN_POSITION: u64 = Self::MAX_NUMBER + 2;
    /// So that the tag fits in the head of a request.
    pub const MAX_TABLES: usize = 2048;

    /// Whether it is as its fields and bounds say.
    pub fn is_sound(&self) -> bool {
        self.number <= Self::MAX_NUMBER
            && self.tables.len() <= Self::MAX_TABLES
            && self.tables.is_sorted_by(|earlier, later| earlier.0 < later.0)
    }
}

/// What a shard knows of a writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterState {
    /// See [`check_writer_name`].
    pub name: Arc<str>,
    /// The [`fingerprint`] of the process that last took the name, in the answer to a request about this name alone.
    pub holder: Option<u64>,
    /// In order of ID. In any other table the position is 0, but see [`Self::UNLISTED`].
    pub positions: Vec<(TableId, u64)>,
}

impl WriterState {
    /// What a shard counts for a writer beside its name and positions, in a tree whose nodes are half empty and in the head
    /// of a checkpoint, which stays in memory too. Every replica must reckon the same.
    pub const BYTES: usize = 192;
    /// Likewise.
    pub const POSITION_BYTES: usize = 36;
    /// This name stands for the writers that a restore had no room for, or that its token may not name. Where its position is
    /// [unknown](Batch::UNKNOWN_POSITION), so is that of every writer that has none of its own.
    pub const UNLISTED: &str = "(unlisted)";

    /// Says that these tables may hold batches of writers that are not listed.
    pub fn unlisted(tables: &BTreeSet<TableId>) -> Self {
        let positions = tables.iter().map(|table| (*table, Batch::UNKNOWN_POSITION)).collect();
        Self { name: Self::UNLISTED.into(), holder: None, positions }
    }

    /// What a shard counts for a writer with so many positions.
    pub fn room_bytes(name: &str, positions: usize) -> usize {
        Self::BYTES + 2 * name.len() + positions * Self::POSITION_BYTES
    }

    /// The most that a shard needs to [take these](WriterOp::Raise), of which several may be of one writer.
    pub fn room_bytes_of(states: &[Self]) -> usize {
        let names: BTreeSet<_> = states.iter().map(|state| &state.name).collect();
        let positions: usize = states.iter().map(|state| state.positions.len()).sum();
        names.iter().map(|name| Self::room_bytes(name, 0)).sum::<usize>() + positions * Self::POSITION_BYTES
    }
}

/// A request about writers. It goes through the log, and a late copy of it does no harm.
///
/// `seen` is the [`WriterPage::index`] of an earlier look. The request has no effect if the name has changed hands since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum WriterOp {
    Look {
        name: Arc<str>,
    },
    /// The names after this one, as many as fit in an answer.
    List {
        after: Arc<str>,
    },
    /// Makes `holder` the only process that may push under the name.
    Take {
        name: Arc<str>,
        holder: u64,
        seen: u64,
    },
    Forget {
        name: Arc<str>,
        seen: u64,
    },
    /// Raises positions to these, as for the tables that a restore makes. Holders stay as they are.
    Raise {
        writers: Vec<WriterState>,
    },
    /// Forgets the [unlisted](WriterState::UNLISTED) writers of these tables alone, since all teams share that name.
    ForgetUnlisted {
        tables: Vec<TableId>,
    },
    /// A look that also sets room aside for positions in these tables, if `holder` still has the name. Level 1 takes it for a look.
    Reserve {
        name: Arc<str>,
        holder: u64,
        tables: Vec<TableId>,
    },
    /// As `Take`, and gives the name the highest [ID](WriterPage::id) of all shards. Positions of an earlier one become unknown.
    TakeId {
        name: Arc<str>,
        holder: u64,
        seen: u64,
        ids: WriterIds,
    },
    /// As `Forget`, with an ID for the name that is above those of all shards.
    ForgetId {
        name: Arc<str>,
        seen: u64,
        next_id: u64,
    },
}

/// What a look at all shards has found of a name's [IDs](WriterPage::id).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct WriterIds {
    pub highest: u64,
    pub highest_without_positions: u64,
    pub lowest_with_positions: Option<u64>,
}

impl WriterIds {
    /// Takes in one shard's answer.
    pub fn add(&mut self, page: &WriterPage) {
        self.highest = self.highest.max(page.id);
        if page.writers.iter().all(|writer| writer.positions.is_empty()) {
            self.highest_without_positions = self.highest_without_positions.max(page.id);
        } else {
            self.lowest_with_positions = Some(self.lowest_with_positions.unwrap_or(u64::MAX).min(page.id));
        }
    }
}

impl WriterOp {
    /// Whether it takes a name without proof that no shard has gone back to before the name was forgotten.
    ///
    /// `Take` compares no IDs. And positions under a lower ID than other positions may be a refilled shard's, or the last job's.
    pub fn needs_catalog(&self) -> bool {
        match self {
            Self::Take { .. } => true,
            Self::TakeId { ids, .. } => ids
                .lowest_with_positions
                .is_some_and(|id| (ids.highest_without_positions..ids.highest).contains(&id)),
            _ => false,
        }
    }

    /// Whether it may change a holder or a position.
    pub fn is_update(&self) -> bool {
        !matches!(self, Self::Look { .. } | Self::List { .. } | Self::Reserve { .. })
    }

    /// What it takes, in memory or encoded.
    pub(crate) fn bytes(&self) -> usize {
        let held_bytes = match self {
            Self::Look { name }
            | Self::List { after: name }
            | Self::Take { name, .. }
            | Self::TakeId { name, .. }
            | Self::ForgetId { name, .. }
            | Self::Forget { name, .. } => name.len(),
            Self::ForgetUnlisted { tables } => list_bytes(tables),
            Self::Reserve { name, tables, .. } => name.len() + list_bytes(tables),
            Self::Raise { writers } => {
                list_bytes(writers)
                    + writers.iter().map(|writer| size_of_val(&*writer.positions)).sum::<usize>()
            }
        };
        size_of::<Self>() + held_bytes
    }
}

/// The answer to a [`WriterOp`]: the writers that it named or listed, as they were after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterPage {
    /// Of the request's entry.
    pub index: u64,
    /// In order of name.
    pub writers: Vec<WriterState>,
    /// The list goes on.
    pub more: bool,
    /// In a list, for each writer: the index of the entry that took its name anew after any was forgotten, or else 0.
    /// For one from level 1, the last index at which its name may have been forgotten.
    #[serde(skip_serializing_if = "crate::layout::omits", deserialize_with = "crate::layout::added")]
    pub births: Vec<u64>,
    /// Of the name that the request was about. It rises each time that the name is forgotten, and is 0 before level 3.
    #[serde(
        skip_serializing_if = "crate::layout::omits_before_3",
        deserialize_with = "crate::layout::added_in_3"
    )]
    pub id: u64,
}

/// What anybody may know of a holder's key. A process can tell its own by it, and no other can push with it.
pub fn fingerprint(holder: u64) -> u64 {
    let digest = Sha256::new_with_prefix(b"writer").chain_update(holder.to_le_bytes()).finalize();
    u64::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"))
}

/// Says what is wrong with a writer's name.
pub fn check_writer_name(name: &str) -> Result<(), String> {
    const MAX_BYTES: usize = 255;
    if name.is_empty() || name.len() > MAX_BYTES || name.chars().any(char::is_control) {
        return Err(format!("a writer's name has 1 to {MAX_BYTES} bytes, and no control characters"));
    }
    Ok(())
}
