//! What a node asks of its disk. Real files and the simulator both implement this.
//!
//! A node has one log, shared by its replicas, and at most one finished checkpoint for each shard.
//! [`LogOp`]s take effect in the order given, and so do [`CheckpointOp`]s; the two streams are independent.
//! Only a write that waits for room may be overtaken, by any other request that does not depend on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::codec::Message;
use crate::peer::Lives;
use crate::{
    Address, ClusterId, ClusterMap, Entry, FolderLevels, Loss, MapDelta, Membership, Position, ReplicaId,
    ShardId,
};
use bytes::Bytes;
use embedps_table::{Cursor, Piece};
use serde::{Deserialize, Serialize};

/// Ties a completion to its request. A node never uses one twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Whether a disk holds all that was ever synced to it. The numbers order the variants by doubt, and are not stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// It does: the mark in the machine's memory says so.
    Current = 0,
    /// There is no mark, as after a reboot.
    #[default]
    Unproven = 2,
    /// It does not: the mark is ahead of it.
    RolledBack = 3,
    /// Only of a replica, from level 2 on. It has caught up with the voters that it knows, but they may all be former ones.
    Unchecked = 1,
}

/// What a replica must remember besides its entries and rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta {
    /// Who it is.
    pub id: ReplicaId,
    /// Raft's current term.
    pub term: u64,
    /// Whom it voted for in that term.
    pub vote: Option<ReplicaId>,
    /// The log is committed at least this far.
    pub commit: u64,
    /// At least [`Trust::Unproven`] until it has asked the other voters and caught up with them.
    pub trust: Trust,
    /// The newest membership that it knows to be committed.
    pub members: Membership,
    /// Its own, and those of the others that it has heard of.
    pub lives: Lives,
    /// What it starts from after a restart.
    pub origin: Origin,
    /// Once it knows that its history has lost committed entries. It then never enters its group again.
    pub halted: Option<Loss>,
}

/// Another replica's life, which the mark keeps because the disk is slow to. A start adds it to the shard's [`Meta`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct MarkedLife {
    pub shard: ShardId,
    pub replica: ReplicaId,
    pub life: u64,
}

impl Meta {
    /// Takes in what the mark says.
    pub fn add_mark(&mut self, shard: ShardId, trust: Trust, lives: &[MarkedLife]) {
        self.trust = self.trust.max(trust);
        for marked in lives {
            if marked.shard == shard && marked.life > self.lives.of(marked.replica) {
                self.lives.0.retain(|(id, _)| *id != marked.replica);
                self.lives.0.push((marked.replica, marked.life));
            }
        }
    }

    /// Of these entries of its log, which have no gap: a committed one in the reign of the last update, if they show any.
    ///
    /// A leader logs no update before its first entry is committed. The update itself may never have been.
    pub fn proof_of_pushes(&self, entries: &[Entry]) -> Option<Position> {
        let update = entries.iter().rfind(|it| it.command.is_update())?.position;
        let start = entries.iter().position(|it| it.position.term == update.term)?;
        let Entry { position, command, .. } = &entries[start];
        // If the reign's first entry is cut off, an update still shows that the entry before it is of the same reign.
        let index = position.index.checked_sub(command.is_update().into())?;
        let is_committed = match self.origin {
            Origin::Copy(_) | Origin::Retiring(_) => false,
            Origin::Draft(_) | Origin::Checkpoint(_) => start > 0 || index <= self.commit,
        };
        (is_committed && index >= self.members.history.first_index).then_some(Position { index, ..*position })
    }
}

/// What a log that cannot be replayed still shows of a replica's pushes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Trace {
    /// Of the node, at that time.
    pub cluster: ClusterId,
    /// The last that the replica knew of.
    pub members: Membership,
    /// A committed entry that members hold if they have those pushes.
    pub proof: Position,
}

/// By the shard and the replica that left them.
pub type Traces = BTreeMap<(ShardId, ReplicaId), Trace>;

/// What a replica's rows can be brought back from. It follows the newest checkpoint, ahead of any trim. An older one is only a
/// relic, unless the log still leads from there to here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A new copy, which must start at or after this committed position.
    Copy(Position),
    /// A checkpoint from this position if that got finished, and otherwise a new copy.
    Draft(Position),
    /// A checkpoint from this position or a later one. It has been in its group, so nothing else will do.
    Checkpoint(Position),
    /// Likewise, but it is no member any more. It only writes its rows to a last checkpoint, and then ends.
    Retiring(Position),
}

impl Origin {
    /// The position, whichever kind it is.
    pub fn position(self) -> Position {
        let (Self::Copy(position)
        | Self::Draft(position)
        | Self::Checkpoint(position)
        | Self::Retiring(position)) = self;
        position
    }

    /// Moves on to a finished checkpoint, and returns whether that is a change. A copy has no log to go with one.
    pub fn advance(&mut self, to: Position) -> bool {
        match self {
            Self::Draft(position) | Self::Checkpoint(position) | Self::Retiring(position)
                if *position < to =>
            {
                *position = to;
                true
            }
            _ => false,
        }
    }
}

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// Replaces the node's map.
    Map(Arc<ClusterMap>),
    /// Replaces the shard's [`Meta`].
    Meta(ShardId, Meta),
    /// Replaces the shard's entries from this index on. It follows one of them, unless there are none.
    Entry(ShardId, Entry),
    /// Forgets the shard's entries and its [`Meta`].
    Clear(ShardId),
    /// Replaces the list of what [`LogOp::Park`] has set apart. Only the store writes it.
    Parked(BTreeMap<ShardId, Parked>),
    /// Replaces the pledge of a node without a cluster. A map ends it.
    Pledge(Option<Pledge>),
    /// Replaces the folder's levels. They are durable before the rest of the write, and outlast the loss of the log.
    Levels(FolderLevels),
    /// Changes the node's map, which is that of the last such record or [`Record::Map`]. See [`follow_deltas`].
    MapDeltas(Vec<MapDelta>),
}

/// What [`Record::MapDeltas`] does to the map of the records before it.
pub fn follow_deltas(map: &mut Option<Arc<ClusterMap>>, deltas: &[MapDelta]) {
    if let Some(map) = map.as_mut().map(Arc::make_mut) {
        deltas.iter().for_each(|delta| _ = map.apply(delta));
    }
}

/// A node's word that it founds a cluster with this bid of this host, or with none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Pledge {
    pub host: Address,
    pub bid: u64,
}

/// A shard's entries in files that the log may have left behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    /// Their numbers, in order.
    pub files: Vec<u64>,
    /// Earlier entries there had been trimmed.
    pub first_index: u64,
    /// Of the places of the others.
    pub checksum: u64,
}

/// A request to the log.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum LogOp {
    /// Appends the records, all or none, syncs them and advances the mark. Then [`DiskEvent::Synced`].
    ///
    /// On a full disk it waits for room. Any other failure ends the process.
    Write { ticket: Ticket, records: Vec<Record> },
    /// The shard's entries up to this index are no longer needed. They may still be there after a restart.
    Trim { shard: ShardId, through: u64 },
    /// The shard's entries will not be trimmed for a long time. They stay, but must not keep what others write after them.
    Park { shard: ShardId },
    /// Reads synced entries in `from..=to`: the first, and more while under `max_bytes`. Then
    /// [`DiskEvent::Entries`]. It need not hold up later writes.
    Read { shard: ShardId, ticket: Ticket, from: u64, to: u64, max_bytes: usize },
    /// It need not hold up later writes.
    Aside(AsideOp),
}

/// Names files that a node keeps for lack of proof that others hold their pushes. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AsideId(pub u64);

/// A request about files that are kept where no replica overwrites them. They take effect in the order given.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum AsideOp {
    /// Keeps the shard's finished checkpoint, and `with_log` its [`Meta`] and entries, durably and all or none. They also stay
    /// where they are. Then [`DiskEvent::SetAside`].
    Keep {
        shard: ShardId,
        id: AsideId,
        with_log: bool,
    },
    /// As [`CheckpointOp::Read`].
    ReadPiece {
        shard: ShardId,
        id: AsideId,
        ticket: Ticket,
        number: u64,
    },
    /// As [`LogOp::Read`]. An entry that is not there is damage.
    ReadEntries {
        shard: ShardId,
        id: AsideId,
        ticket: Ticket,
        from: u64,
        to: u64,
        max_bytes: usize,
    },
    Erase(AsideId),
}

/// What has been set aside: a replica, or a whole log that failed its checks.
#[derive(Clone, Debug, PartialEq)]
pub struct Aside {
    /// `None` for such a log.
    pub shard: Option<ShardId>,
    /// If it has a checkpoint, and that is sound. It has its [end](CheckpointHead::end) if the disk allows.
    pub head: Option<CheckpointHead>,
    /// As in [`Found::replicas`].
    pub record: Option<(Meta, Vec<Entry>)>,
    /// Whether any of that is missing because it is damaged or cannot be read.
    pub is_unreadable: bool,
    /// The size of its files.
    pub bytes: u64,
}

/// Everything in a checkpoint but the rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointHead {
    /// Who wrote it.
    pub replica: ReplicaId,
    /// Where it was begun. No piece has an older stamp.
    pub position: Position,
    /// Sessions, tables and members as of there.
    pub state: Bytes,
    /// Unknown in those of release 0.2.0. The store keeps it behind the other fields.
    #[serde(skip)]
    pub cluster: Option<ClusterId>,
    /// Whether its position was surely committed. That of a replica which retired need not be, and those of formats before 7 do not
    /// say. The store keeps it last.
    #[serde(skip)]
    pub is_committed: bool,
    /// Whether a seal follows the last piece, if any piece is later than the head. Earlier releases wrote none, and pass over it.
    /// The store keeps this behind the cluster.
    #[serde(skip)]
    pub is_sealed: bool,
    /// Unless it `is_committed`: at least so many of its state's updates were. The store keeps it with `is_sealed`.
    #[serde(skip)]
    pub committed_updates: u64,
    /// The newest entry that any piece holds, if that is known. It is not stored, and a start does not read so far.
    #[serde(skip)]
    pub end: Option<Position>,
}

impl CheckpointHead {
    /// Sets [`Self::end`] by the last piece that is sound, if any is. A seal begins with that entry. Any other piece has only its
    /// index, so it counts as of the head's leader: members that have another entry there prove nothing.
    pub fn ending_with(self, last: Option<&Piece>) -> Self {
        let seal = last.filter(|it| it.from == Cursor::END);
        let named = seal.and_then(|it| postcard::take_from_bytes(&it.rows).ok()).map(|(end, _)| end);
        let index = last.map_or(0, |it| it.stamp).max(self.position.index);
        Self { end: named.or(Some(Position { index, ..self.position })), ..self }
    }
}

/// A request about a shard's checkpoint.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum CheckpointOp {
    /// Starts a draft, and discards any earlier draft. Drafts do not survive a restart.
    Begin(CheckpointHead),
    /// Adds to the draft. Then [`DiskEvent::Written`].
    Add { ticket: Ticket, piece: Piece },
    /// Syncs the draft and puts it in the place of the finished checkpoint, atomically. Then
    /// [`DiskEvent::Written`].
    Finish { ticket: Ticket },
    /// Discards the draft.
    Abandon,
    /// Reads a piece of the finished checkpoint, counted from 0. Then [`DiskEvent::Piece`].
    Read { ticket: Ticket, number: u64 },
    /// Reads the head of the finished checkpoint, and its [end](CheckpointHead::end) if the disk allows. Then [`DiskEvent::Head`].
    ReadHead { ticket: Ticket },
    /// Deletes the draft and the finished checkpoint.
    Delete,
    /// Gives the finished checkpoint a name under which it is neither found nor overwritten.
    SetAside,
}

/// The bytes on the disk are not those that were written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damaged;

/// A request has been carried out.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum DiskEvent {
    /// This write and all before it are durable.
    Synced(Ticket),
    /// Comes before a [`Damaged`] that stands for an error of the disk. The bytes may be sound, and readable later.
    ReadFailed(ShardId, Ticket),
    /// Empty if the first entry is no longer there.
    Entries { shard: ShardId, ticket: Ticket, entries: Result<Vec<Entry>, Damaged> },
    /// If not `ok`, say on a full disk, the draft is gone and the finished checkpoint is as it was.
    Written { shard: ShardId, ticket: Ticket, ok: bool },
    /// A checkpoint that does not exist is damage too.
    Head { shard: ShardId, ticket: Ticket, head: Result<CheckpointHead, Damaged> },
    /// A piece that does not exist is damage too.
    Piece { shard: ShardId, ticket: Ticket, piece: Result<Piece, Damaged> },
    /// `None` if it has failed, say on a full disk.
    SetAside { shard: ShardId, id: AsideId, kept: Option<Box<Aside>> },
}

/// What a store has lately measured of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskRoom {
    /// What is free, or lies in the log's spare files.
    pub free_bytes: u64,
    /// The part of that in the spare files, which no other node can take.
    pub spare_bytes: u64,
    /// What is left of replaced checkpoints, which are kept for a moment to be overwritten.
    pub replaced_bytes: u64,
    /// See [`crate::peer::Announcement::file_system`].
    pub file_system: Option<u64>,
    /// What the log's files take besides the node's records: each begins with the map and all replicas' states.
    pub summary_bytes: u64,
}

impl Default for DiskRoom {
    fn default() -> Self {
        Self { free_bytes: u64::MAX, spare_bytes: 0, replaced_bytes: 0, file_system: None, summary_bytes: 0 }
    }
}

/// What a node finds on its disk when it starts. A damaged log is set aside and counts as an empty one.
#[derive(Clone, Debug, Default)]
pub struct Found {
    /// What the mark says about the log.
    pub trust: Trust,
    /// The last ones written.
    pub levels: FolderLevels,
    /// The last one written.
    pub map: Option<Arc<ClusterMap>>,
    /// Likewise, unless there is a map.
    pub pledge: Option<Pledge>,
    /// Of each shard that has a [`Meta`]: that, and its entries in order, **without their payloads**.
    pub replicas: BTreeMap<ShardId, (Meta, Vec<Entry>)>,
    /// Of each replica that has been in its group: the entries after its commit index, with their payloads, if they can be read.
    pub uncommitted: BTreeMap<ShardId, Vec<Entry>>,
    /// Of each finished checkpoint whose head is sound.
    pub checkpoints: BTreeMap<ShardId, CheckpointHead>,
    /// The shards whose checkpoints are not among those because the disk gave an error.
    pub unreadable: BTreeSet<ShardId>,
    /// Those whose heads have wrong bytes.
    pub headless: BTreeSet<ShardId>,
    /// From the sound parts of the logs that this start or an earlier one has set aside.
    pub traces: Traces,
    /// Those logs, and the replicas that were set aside.
    pub aside: BTreeMap<AsideId, Aside>,
    /// The size of the log.
    pub log_bytes: u64,
}

impl Message for Record {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Self::Entry(_, entry) = self {
            entry.payloads(visit);
        }
    }
}

impl Message for CheckpointHead {}
