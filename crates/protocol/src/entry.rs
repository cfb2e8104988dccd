//! The entries of a shard's log.

use bytes::Bytes;
use embedps_table::{Cursor, ShrinkStep, Sweep, TableChanges, TableId};
use serde::{Deserialize, Serialize};

use crate::codec::{Message, encoded_bytes, list_bytes};
use crate::{
    Change, Claim, CutStep, History, Level, Loss, Member, Position, Progress, ShardId, SplitStep, WriterOp,
    WriterState, WriterTag,
};

/// One client's stream of pushes to one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    /// Of the entry that opened it, so a late duplicate of that request opens another instead of reviving it.
    pub index: u64,
    /// Drawn by the client, so no other can use the session.
    #[serde(with = "postcard::fixint::le")]
    pub key: u64,
}

/// The identity of one shard's part of a push, the same in every retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushTag {
    /// Whose it is.
    pub session: SessionId,
    /// Counts the session's pushes from 0, without gaps.
    pub sequence: u64,
    /// The client has the answers to all pushes before this one, so the shard may forget them.
    pub answered_below: u64,
}

/// Why a request was turned down for good. It changed no row's values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("the table has been dropped, or replaced by a restore; open it again by its name")]
    TableDropped(TableId),
    #[error(
        "a node of the shard is at its memory limit, or would be; add nodes, delete rows or raise --memory-limit. If the \
         call adds no row, split it"
    )]
    OutOfMemory,
    #[error("{}", crate::request::HALTED)]
    Halted,
    #[error("{0}")]
    Invalid(String),
    #[error(
        "one shard's part of the call is over the {max_bytes} bytes that its node takes at once; split the call, or \
         raise --memory-limit"
    )]
    TooLarge { max_bytes: u64 },
    #[error(
        "this process no longer holds its writer's name: a newer one has taken it, the name was forgotten, or \
         `embedps recover` has restarted a shard"
    )]
    Fenced,
    #[error("an earlier batch was not saved there; call resume(), and push again from where it says")]
    LacksBatch { position: u64 },
    #[error(
        "a shard has no room for more writers and their positions; forget the names that are no longer used, or raise \
         --memory-limit"
    )]
    TooManyWriters,
    #[error(
        "the table has rows of a snapshot whose shards disagreed on this writer's position, or since which the \
         writer has gone back, or `recover` has loaded a checkpoint that was damaged or did not record the position, \
         or a shard has missed that the name was forgotten, so some of its batches could count twice or be skipped; \
         call forget_writer(), connect anew, and choose the batch to go on from. If that does not help, the \
         restore left writers out, for lack of room or because they are outside its token's prefix, or the \
         checkpoint did not list them; forget {unlisted:?} too",
        unlisted = WriterState::UNLISTED
    )]
    UnknownPosition,
    #[error(
        "the shard's disks are too small for new rows, since a node needs about four times the size of its rows; free some \
         space, add nodes or delete rows, or set --log-limit and accept slower pushes"
    )]
    OutOfDisk,
}

/// What an entry does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Command {
    /// Opens a leader's term, or marks a moment in the log.
    Noop,
    /// Applies the entry's payload, a batch of gradients, assignments or deletions, if the tag is the next in its session.
    Push(PushTag),
    /// Uses up the tag, if it is the next in its session, so that no retry can be applied either. The payload only
    /// keeps the push's rows from expiring.
    Refuse(PushTag, Refusal),
    /// Answers a retry as its first arrival was answered.
    Repeat(PushTag),
    /// Opens a session, and ends the least recently used ones beyond `max_sessions`. From here on the shard keeps at
    /// most `max_refusal_bytes` of refusals.
    OpenSession {
        key: u64,
        max_sessions: u32,
        max_refusal_bytes: u32,
    },
    CloseSession(SessionId),
    /// As [`Command::TablesOf`], from an unknown map. Only in logs of release 0.2.0.
    Tables(TableChanges),
    /// Replaces the group's members. It differs from the last such entry by one member.
    Members {
        history: History,
        voters: Vec<Member>,
        learners: Vec<Member>,
    },
    /// Has every replica fingerprint the range of rows that starts here.
    Digest(Cursor),
    /// Begins, continues or ends a snapshot of the shard.
    Cut(CutStep),
    /// Changes the cluster map. Only in the catalog's log.
    Catalog(Vec<Change>),
    /// Ages the shard, and deletes the expired rows of a range.
    Sweep(Sweep),
    /// Updates the claims that the catalog keeps of the shards. Only in the catalog's log.
    Record(Vec<(ShardId, Progress)>),
    /// Stops the group until `embedps recover`. It goes through the log so that a deposed leader, which may
    /// well lack a committed entry, raises no false alarm.
    Halt(Loss),
    /// As [`Command::Push`], from a writer. It is refused if that is fenced, and a batch that the shard has is skipped.
    Write(PushTag, Box<WriterTag>),
    /// From here on the shard's writers may take `max_bytes`.
    Writers {
        op: Box<WriterOp>,
        max_bytes: u32,
    },
    /// Brings the shard's tables up to date with those of the map that has this claim.
    TablesOf(Box<Claim>, TableChanges),
    /// As [`Command::Catalog`], for a change that is refused if the tables would then not fit on the nodes, or in a quota.
    AddTables(Box<Change>),
    /// Any row may have been in a push whose IDs were too many to read. So none expires for a whole lifetime from here.
    KeepAll,
    /// Forgets the writers that a restore has brought, that nobody has taken, and whose tables are all gone.
    ForgetStrays,
    /// From here on the shard applies, checkpoints and fingerprints by the rules of this level.
    Level(Level),
    /// A step of a split, in the parent's log or the child's.
    Split(Box<SplitStep>),
    /// Takes a large table a step towards a lower capacity.
    Shrink(TableId, ShrinkStep),
    /// As [`Command::Sweep`], but it deletes only the rows that had expired so long ago, since pushes have waited for that long.
    LaggingSweep {
        sweep: Sweep,
        lag_s: u32,
        /// The tables that lag further, in order.
        table_lags_s: Vec<(TableId, u32)>,
    },
    /// As [`Command::KeepAll`], for these tables alone.
    KeepTables(Vec<TableId>),
    /// All rows that a restore or a clone has for these staged tables come before this entry. Since level 3.
    Loaded(Vec<TableId>),
    /// The catalog has put these tables in place, and the log has no such entry for them, or has dropped them. So the shard refuses them.
    LoadsMissing(Vec<TableId>),
    /// As [`Command::AddTables`], unless it is outdated. Since level 3.
    KeyedEdit(Box<crate::KeyedEdit>),
    /// As [`Command::AddTables`], for the creation of all these tables or none. Since level 3.
    CreateTables(Vec<(String, embedps_table::TableSpec)>),
    /// The operator has accepted initial values for the rows that these tables lack, so the shard serves them. Since level 3.
    GapsAccepted(Vec<TableId>),
}

/// One entry of a log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Entry {
    pub position: Position,
    pub command: Command,
    /// The batch of a [`Command::Push`] or a [`Command::Write`], as the client sent it, or that of a [`Command::Refuse`] or a [`crate::Bequest`].
    /// Otherwise it is empty, or [names a team](Command::names_its_team).
    #[serde(skip)]
    pub payload: Bytes,
}

impl Command {
    /// Whether anybody would miss the entry. Sessions, tables and levels come back by themselves, and rows only expire later.
    pub fn is_update(&self) -> bool {
        match self {
            Self::Catalog(changes) => !changes.iter().all(Change::is_of_placement),
            Self::Noop | Self::Members { .. } | Self::Halt(_) | Self::Record(_) => false,
            Self::OpenSession { .. } | Self::CloseSession(_) | Self::TablesOf(..) => false,
            Self::Level(_) | Self::Digest(_) | Self::Cut(_) | Self::Sweep(_) | Self::Shrink(..) => false,
            Self::LaggingSweep { .. } | Self::LoadsMissing(_) | Self::GapsAccepted(_) => false,
            _ => true,
        }
    }

    /// Whether it is a change of the map that the catalog judges as it applies it.
    pub fn is_judged(&self) -> bool {
        matches!(self, Self::AddTables(_) | Self::KeyedEdit(_) | Self::CreateTables(_))
    }

    /// Whether the entry's payload says for which [team](crate::Team) it is. At level 1 it is empty.
    pub fn names_its_team(&self) -> bool {
        self.is_judged() || matches!(self, Self::OpenSession { .. } | Self::Cut(CutStep::Take { .. }))
    }

    /// What it takes beyond its own fields, in memory or encoded.
    pub fn extra_bytes(&self) -> usize {
        match self {
            Self::Noop | Self::Push(_) | Self::Repeat(_) => 0,
            Self::Tables(changes) | Self::TablesOf(_, changes) => {
                size_of::<Claim>() + list_bytes(&changes.defined) + list_bytes(&changes.dropped)
            }
            Self::Members { history, voters, learners } => {
                list_bytes(&history.replaced) + list_bytes(voters) + list_bytes(learners)
            }
            Self::Cut(CutStep::Take { tables, .. })
            | Self::KeepTables(tables)
            | Self::Loaded(tables)
            | Self::GapsAccepted(tables)
            | Self::LoadsMissing(tables) => list_bytes(tables),
            Self::LaggingSweep { table_lags_s, .. } => list_bytes(table_lags_s),
            Self::Record(reports) => list_bytes(reports),
            Self::Halt(loss) => encoded_bytes(loss),
            Self::Catalog(changes) => list_bytes(changes),
            Self::AddTables(change) => list_bytes(std::slice::from_ref(&**change)),
            Self::KeyedEdit(edit) => list_bytes(std::slice::from_ref(&**edit)),
            Self::CreateTables(tables) => list_bytes(tables),
            Self::Write(_, writer) => writer.bytes(),
            Self::Writers { op, .. } => op.bytes(),
            Self::Split(step) => list_bytes(std::slice::from_ref(&**step)),
            other => encoded_bytes(other),
        }
    }
}

impl Entry {
    /// What the entry takes, in memory or encoded.
    pub fn cost_bytes(&self) -> usize {
        size_of::<Self>() + self.command.extra_bytes() + self.payload.len()
    }
}

impl Message for Entry {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.payload);
    }
}
