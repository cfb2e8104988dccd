//! Between two nodes. Any frame may be lost, delayed, reordered or duplicated.

use std::time::Duration;

use bytes::Bytes;
use embedps_table::{Cursor, Piece, TableId};
use serde::{Deserialize, Serialize};

use crate::codec::Message;
use crate::{
    Address, Answer, Claim, ClusterId, ClusterMap, Entry, Epoch, HistoryId, LevelOffer, Loss, MapUpdate,
    Membership, Op, Position, Progress, ReplicaId, Response, ShardId, Verdict,
};

/// Two nodes keep a connection for each, so that votes never wait behind rows, nor statuses behind slow ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small and urgent.
    Control,
    /// Entries of the log, and small notes while it is clear.
    Log,
    /// Copies of shards, maps, and probes.
    Copy,
}

/// The first message each way on a connection between nodes. Frames follow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's name.
    pub from: Address,
    /// Drawn at each start of the sender.
    pub process: u64,
}

/// All that one node has to say to another on one lane at one moment, whatever shards it is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Frame {
    /// The sender.
    pub from: Address,
    /// The sender's cluster, once it has one.
    pub cluster: Option<ClusterId>,
    /// The sender's. The frame is of its active level.
    pub levels: LevelOffer,
    /// The sender's version of the map, or 0.
    pub map_version: u64,
    /// Whether the sender is at its memory limit.
    pub out_of_memory: bool,
    /// Whether it has run too briefly to have heard of a catalog that its map does not name.
    pub has_just_started: bool,
    /// How the sender is.
    pub delay: Delay,
    /// What concerns the two nodes, and no one shard.
    pub link: LinkHeader,
    /// In order.
    pub notes: Vec<Note>,
}

/// The age of a node's oldest unfinished work, and the stamps by which two nodes time their round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// At its last tick, and only of work that waits for no other node.
    pub local_us: u32,
    /// What it has reached for a good part of the last second, or 0 if it leads nothing. A leader is judged by this.
    pub recent_us: u32,
    /// What it must be expected to reach. One that might lead is judged by this.
    pub usual_us: u32,
    /// Whether it has no time to spare.
    pub is_saturated: bool,
    /// Whether its own disk explains its recent delay.
    pub waits_for_disk: bool,
    /// The thousandths of a core that it has lately used.
    pub millicores: u32,
    /// The sender's clock, which means nothing to the receiver.
    pub sent_us: u32,
    /// The receiver's newest `sent_us`, plus the time for which the sender has had it.
    pub echo_us: Option<u32>,
}

/// What every frame says about the link that it crosses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkHeader {
    /// The sender's newest round, which is the question of all its freshness proofs.
    pub round: u64,
    /// The receiver's newest round that the sender has heard of.
    pub echo: Option<u64>,
    /// Asks for the receiver's statuses in its next turn.
    pub hurry: bool,
    /// On [`Lane::Log`]: all frames up to the end of this batch have gone before.
    pub batch: Option<u64>,
    /// The receiver's newest batch that the sender has read.
    pub heard_batch: Option<u64>,
}

/// One thing that a node says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Note {
    /// From one replica to another. `committed` is the newest entry that the sender knows to be so,
    /// unless the body names it. No entry after `last_update` in its log holds anything that could be missed.
    Replica {
        shard: ShardId,
        from: ReplicaId,
        to: ReplicaId,
        lives: Lives,
        history: HistoryId,
        committed: Option<Position>,
        last_update: Option<Position>,
        body: Body,
    },
    /// To the catalog, or to the nodes in `--join`: this node is alive.
    Announce(Box<Announcement>),
    /// Answers an announcement. `leads` is whether the sender leads the catalog.
    Welcome {
        leads: bool,
    },
    /// To the catalog: asks what it has recorded of these shards, and from their leaders says how far they are.
    /// `maps` are the claims for this node's map, for others that its shards have their tables from, and for one that a
    /// client has shown it.
    Report {
        process: u64,
        shards: Vec<(ShardId, Option<Progress>)>,
        maps: Vec<Loss>,
        basis: MapBasis,
    },
    /// Answers `Report`.
    Recorded {
        process: u64,
        shards: Vec<(ShardId, Claim)>,
        /// Of the catalog's map.
        map: Claim,
        /// Those of the report's `maps` that came before it.
        earlier_maps: Vec<Claim>,
    },
    /// Asks for what is newer than the frame's `map_version`.
    WantMap,
    Map(MapUpdate),
    /// From a node that has no cluster.
    Lobby(LobbyNote),
    /// From a group's leader: create a replica, to be added to these members.
    Invite {
        shard: ShardId,
        leader: ReplicaId,
        members: Membership,
    },
    /// To a shard's leader.
    Relay(RelayedRequest),
    /// Answers `Relay`.
    Relayed {
        process: u64,
        connection: u64,
        response: Box<Response>,
    },
    /// From a node that has been ordered to start the group anew.
    RollCall {
        shard: ShardId,
        nonce: u64,
        /// Names the order, if that is forced.
        forced: Option<ReplicaId>,
        /// A replica of one of these histories retires, unless it serves and the order is not forced.
        ending: Vec<HistoryId>,
    },
    /// Answers `RollCall`.
    Present {
        shard: ShardId,
        nonce: u64,
        holding: Holding,
        /// Whether it has a replica that could still help to save a push, if only after a restart.
        may_save: bool,
    },
    /// From the catalog's leader to its members: for how long these nodes have been silent.
    Silences(Vec<(Address, Duration)>),
    /// From the catalog's leader: by how many steps this node is spared work, because it is slower than its equals.
    Relief(u8),
    /// The tables of the restore with this key take memory that pushes need on the sender.
    Crowded(u64),
    /// Tries whether large packets get through.
    Probe {
        #[serde(skip)]
        padding: Bytes,
    },
    /// Answers `Probe`.
    Probed,
    Fragment(Fragment),
    /// Answers `Fragment`.
    GotFragment {
        id: u64,
        offset: u64,
    },
    /// An encoded note that holds an `Ask` or a `Tell`, on its way round a cut link.
    Forward {
        from: Address,
        to: Address,
        #[serde(skip)]
        note: Bytes,
    },
    /// Tries whether a node can be reached.
    Ping,
    /// Answers `Ping`, by the echo in its frame.
    Pong,
}

/// A part of an encoded note that holds a [`Tail`], for a link that loses large packets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fragment {
    /// Tells the note from all others that the sender's node has sent so.
    pub id: u64,
    pub offset: u64,
    pub is_last: bool,
    #[serde(skip)]
    pub bytes: Bytes,
}

/// Enough of a node's map to tell whether it is that of former members, who have only moved replicas since they parted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapBasis {
    /// Of the map itself.
    pub claim: Claim,
    /// Of a map from which it differs only in nodes and placement, and by no new voter of the catalog.
    pub last_update: Claim,
    /// Of the members that it names for the catalog.
    pub catalog_index: u64,
    /// The catalog's voters as of `last_update`.
    pub voters: Vec<ReplicaId>,
}

impl MapBasis {
    /// Whether that map has gone another way, names later members for the catalog, and lacks nothing that could be missed.
    ///
    /// Busy former members can have the higher index. But a map with a new voter gives way to none that lacks it.
    pub fn gives_way_to(&self, map: &ClusterMap) -> bool {
        let members = &map.catalog.members;
        let has_new_voter = members.voters.iter().any(|it| !self.voters.contains(&it.id));
        let is_present = match map.judge(&self.claim) {
            Verdict::Contradicted => has_new_voter || members.index > self.catalog_index,
            // It has the lower version. But no map on the way from `last_update` to this one had that voter.
            Verdict::Ahead => has_new_voter,
            _ => false,
        };
        is_present
            && self.claim.history == map.claim().history
            && map.judge(&self.last_update) == Verdict::Held
    }
}

/// What the catalog needs to know of a node to place replicas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Announcement {
    /// Empty if none was given.
    pub zone: String,
    /// The memberships that this node's leaders know and its map does not.
    pub groups: Vec<(ShardId, Membership)>,
    /// The rows a second that clients have pulled from and pushed to this node since it last said so.
    pub loads: Vec<(ShardId, u32)>,
    /// The memory that its rows may take.
    pub limit_bytes: u64,
    /// What they take, without the replicas that are still being copied or loaded.
    pub used_bytes: u64,
    /// What each of the others takes, or would take elsewhere.
    pub sizes: Vec<(ShardId, u64)>,
    /// The replicas that have lagged this node's leaders, and gained nothing, for the grace period.
    pub stalled: Vec<(ShardId, Address)>,
    /// For how long this process has heard from the catalog, and had no trouble with its disk.
    pub working_for: Duration,
    /// The groups in which its replica leads, or follows a leader.
    pub led: Vec<ShardId>,
    /// What the last [`Note::Silences`] has told it.
    pub silences: Vec<(Address, Duration)>,
    /// Whether this process found replicas on its disk. A drained node has none, unless the disk is an old one.
    pub found_replicas: bool,
    /// Whether its `--join` leads to the recipient. Otherwise it only takes that for a member of the catalog.
    pub is_to_seed: bool,
    /// Whether its `--join` leads to itself.
    pub is_seed: bool,
    /// For how much of the time it has lately had work, in hundredths.
    pub busy_percent: u8,
    /// The groups in which its replica leads.
    pub leading: Vec<ShardId>,
    /// What the last [`Note::Relief`] has told it.
    pub relief: u8,
    /// How many more bytes of rows its disk has room for. `None` until it has been measured.
    pub disk_free_bytes: Option<u64>,
    /// What the larger tables take in one replica of each shard, to judge by one of this node's.
    pub table_bytes: Vec<(TableId, u64)>,
}

/// How far a replica has come on its way into its group. Later steps are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Headway {
    /// It has no rows yet.
    #[default]
    Nothing,
    /// It has loaded or copied the rows before this.
    Rows(Cursor),
    /// It has all rows, and has applied the log up to here.
    Log(u64),
    /// It has written the rows before this to the checkpoint that a copy needs.
    Checkpoint(Cursor),
    /// It lacks nothing but the group's trust.
    Whole,
}

/// What a node has of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Nothing that a group could start from.
    Nothing,
    /// A whole replica, or a checkpoint.
    Remains,
    /// A replica that leads, or answers pulls.
    Serving,
}

/// How nodes without a cluster find each other, and agree on the one *host* that carries out `embedps init`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LobbyNote {
    /// This node is waiting for a cluster.
    Waiting {
        zone: String,
        /// The memory that its rows may take.
        limit_bytes: u64,
        /// Drawn at each start.
        process: u64,
        /// The node that the sender takes for the host.
        host: Address,
        /// The bid of the receiver's to which the sender has pledged itself.
        pledge: Option<u64>,
        wants_answer: bool,
        /// It has lost its log, and waits for the cluster that these are from. A new one would overwrite them.
        has_checkpoints: bool,
    },
    /// From a host: pledge yourself to this bid, and so to no other.
    Enlist { bid: u64 },
    /// From a host: this bid has made no cluster, and never will.
    Release { bid: u64 },
}

/// A client's request, with the way back to it: the relay's process, its name for the connection, and the ID.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RelayedRequest {
    pub process: u64,
    pub connection: u64,
    pub id: u64,
    pub epoch: Epoch,
    pub op: Op,
}

/// The number of each replica's latest known life. A replica begins a new one whenever it cannot prove its disk current.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lives(pub Vec<(ReplicaId, u64)>);

impl Lives {
    /// 0 for a replica that is not listed.
    pub fn of(&self, id: ReplicaId) -> u64 {
        self.0.iter().find(|(other, _)| *other == id).map_or(0, |(_, life)| *life)
    }
}

/// What one replica says to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Body {
    Raft(RaftMessage),
    /// From the leader: its log starts after this committed position, and yours does not seem to reach it.
    Compacted {
        term: u64,
        position: Position,
    },
    Status(Status),

    /// From a replica that cannot prove its disk current.
    Ask {
        nonce: u64,
    },
    Tell {
        nonce: u64,
        testimony: Testimony,
    },

    /// From a replica that is copying. `committed` is the end of its log. If it has not `begun`, the copy
    /// is to begin there or later.
    Fetch {
        nonce: u64,
        committed: Position,
        begun: bool,
        rows_from: Cursor,
    },
    Parcel {
        nonce: u64,
        parcel: Option<Box<Parcel>>,
    },

    /// Accepts an invitation.
    Joining,
    /// The sender is a member, but not in the group for now. `stuck` asks to be replaced.
    Away {
        stuck: bool,
        headway: Headway,
    },
    /// The newest membership that the sender knows.
    Members(Membership),
    /// The sender's history has lost committed entries, and serves nobody.
    Halted(Loss),
    /// From a node, in the name of a replica that it does not have.
    Absent,
    /// From a follower, to all voters.
    Complaint(Complaint),
    /// From a leader that gets nothing done, and has stepped down. `doublings` is for the next one's [`Prospects`].
    GivesWay {
        term: u64,
        doublings: u8,
    },
    /// From a recovering replica that no leader takes to its floor: send the entries after this one.
    WantTail {
        after: Position,
        floor: Position,
    },
    /// Answers `WantTail`.
    Tail(Box<Tail>),
    /// To a former member that has gone another way: these members hold its `last_update`, so it may end. Unless the sender
    /// `is_sure`, it has forgotten that reign. It has applied so many `pushes`.
    Dismissed {
        members: Membership,
        last_update: Position,
        is_sure: bool,
        pushes: u64,
    },
    /// From a replica that is no longer listed, and asks to be `Dismissed`. Unless it `is_sure`, it may name a later entry.
    Parting {
        last_update: Position,
        is_sure: bool,
    },
    /// From a replica that is about to erase its log for a copy: do you have this committed entry?
    IsHeld(Position),
    /// Answers `IsHeld`.
    Held(Position),
}

/// Entries of a witness's log. They are committed, or lead up to `floor`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Tail {
    pub after: Position,
    pub floor: Position,
    /// How far the witness's log is committed.
    pub commit: u64,
    pub entries: Vec<Entry>,
}

/// The leader of this term is much slower than another voter would be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Complaint {
    pub leader: ReplicaId,
    pub term: u64,
    pub delay: Duration,
    /// How many voters the sender hears that have no leader. They cannot complain of this one, and would vote for another.
    pub unled: u8,
}

/// How a replica is, as of the moment when the frame left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether the sender takes the receiver for a member, and wants to hear from it too.
    pub asks: bool,
    /// Between a leader and its follower.
    pub beat: Option<Beat>,
    /// This much is committed, and synced at the sender.
    pub knows: u64,
    /// Whether the note's `committed` is all that the sender has ever known. After a restart it may not be.
    pub trusted: bool,
    /// Whether the sender has been checked against the catalog. Only then does it count towards a proof.
    pub checked: bool,
    /// Whether it could take over as leader.
    pub fit: bool,
    /// For a leader that may have to give way, or to hand over.
    pub prospects: Prospects,
    /// What the sender's rows may grow by.
    pub room: Room,
    /// From a leader, for a push that needs more.
    pub want: Option<Want>,
    /// The entries that the sender keeps waiting for its disk and its rows. It drops appends beyond that.
    pub backlog_bytes: u32,
    /// `None` while its disk does not work.
    pub log_rate: Option<LogRate>,
    /// A majority of these has new rows refused.
    pub disk_shortage: DiskShortage,
}

/// Whose new rows a node's disk is too small for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskShortage {
    /// It lacks the room for the log that the rows in use need.
    pub for_pushes: bool,
    /// It could hardly take the checkpoints of more rows, so imports and restores must stop.
    pub for_loads: bool,
}

/// How fast a node's checkpoints free its log. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogRate {
    /// In the long run, for all its shards together.
    pub node_bytes_per_s: Option<u64>,
    /// What this shard may log now.
    pub shard_bytes_per_s: Option<u64>,
}

/// The memory that a replica gives its leader for new rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The entries up to here have been measured.
    pub index: u64,
    /// What later ones may add.
    pub bytes: u64,
    /// The ID of the leader's [`Want`], and whether that is promised.
    pub answer: Option<(u64, bool)>,
}

/// The memory that a leader asks for, for one push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// Tells it from the leader's earlier ones.
    pub id: u64,
    /// The entries up to here must be measured first.
    pub after: u64,
    /// What the push adds to the rows.
    pub bytes: u64,
}

/// Whether a replica could help its group to do better than under its present leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prospects {
    /// Whether it can take entries.
    pub can_write: bool,
    /// Whether it also hears a majority that can, and has not lately given way.
    pub wants_lead: bool,
    /// Whether it is among such a majority without its leader.
    pub needs_no_leader: bool,
    /// Whether it hears no leader, and could help to elect one.
    pub is_unled: bool,
    /// Whether the pushes that it passes on to its leader do not get through.
    pub cannot_relay: bool,
    /// How often the time has doubled for which the group's leader may get nothing done.
    pub doublings: u8,
    /// A bit for each voter that it has lately heard, in the order of the members.
    pub hears: u8,
    /// With how many voters, and nodes that should fill an empty seat, it has lately made no round trip.
    pub unreached: u8,
}

/// Raft's heartbeat, or the answer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Beat {
    /// The receiver has confirmed its log as far as `commit`, which is committed.
    Leads { term: u64, commit: Position },
    /// `has_answered` is whether the answer to every append that the sender has taken has left.
    Follows { term: u64, has_answered: bool },
}

impl Beat {
    /// In Raft's own form.
    pub fn message(self) -> RaftMessage {
        let (kind, term, commit) = match self {
            Self::Leads { term, commit } => (RaftKind::Heartbeat, term, commit),
            Self::Follows { term, .. } => (RaftKind::HeartbeatResponse, term, Position::default()),
        };
        RaftMessage { kind, commit, ..RaftMessage::empty_append(term, Position::default()) }
    }
}

impl Body {
    /// The term of the Raft message that it is or holds.
    pub fn term(&self) -> Option<u64> {
        match self {
            Self::Raft(message) => Some(message.term),
            Self::Status(status) => status.beat.map(|beat| beat.message().term),
            _ => None,
        }
    }
}

/// A message of the Raft library, in our own encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub position: Position,
    pub commit: Position,
    pub reject: bool,
    pub reject_hint: u64,
    /// In a vote: the leader asked for this election.
    pub handover: bool,
    pub entries: Vec<Entry>,
}

impl RaftMessage {
    /// Asks only whether the receiver's log holds `position`.
    pub fn empty_append(term: u64, position: Position) -> Self {
        Self {
            kind: RaftKind::Append,
            term,
            position,
            commit: Position::default(),
            reject: false,
            reject_hint: 0,
            handover: false,
            entries: Vec::new(),
        }
    }
}

/// The Raft messages that cross the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

/// What a voter tells one that may have forgotten its promises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Testimony {
    /// The voter's term. If it led or stood for election when it first heard the question, a later one than that.
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    /// The newest membership it knows to be committed, and then the later ones in its log.
    pub memberships: Vec<Membership>,
    /// Whether it is recovering too.
    pub unproven: bool,
    /// Whether its own disk is known to have been rolled back.
    pub rolled_back: bool,
    /// The asker's latest life that the voter has synced.
    pub life: u64,
}

/// The next part of a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parcel {
    /// In the first parcel.
    pub start: Option<Start>,
    /// Committed entries that follow the asker's log.
    pub entries: Vec<Entry>,
    /// The next rows, unless the asker has them all.
    pub piece: Option<Piece>,
    /// How far the sender has applied its log.
    pub applied: u64,
}

/// Where a copy starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// Of the last entry that is in the state.
    pub position: Position,
    /// Everything but the rows.
    #[serde(skip)]
    pub state: Bytes,
}

impl Note {
    /// The connection that it travels on.
    pub fn lane(&self) -> Lane {
        match self {
            // The catalog's entries hold no rows, and every shard's progress is recorded through them.
            Self::Replica { shard: ShardId::CATALOG, body: Body::Raft(_), .. } => Lane::Control,
            Self::Replica { body: Body::Raft(RaftMessage { kind: RaftKind::Append, .. }), .. } => Lane::Log,
            Self::Replica { body: Body::Parcel { .. } | Body::Tail(_), .. } | Self::Map(_) => Lane::Copy,
            Self::Relayed { response, .. }
                if matches!(response.result, Ok(Answer::Map(_) | Answer::WorkerMap(_))) =>
            {
                Lane::Copy
            }
            Self::Probe { .. } => Lane::Copy,
            Self::Relay(_) => Lane::Log,
            _ => Lane::Control,
        }
    }
}

impl Message for Note {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        match self {
            Self::Replica { body: Body::Raft(message), .. } => {
                message.entries.iter_mut().for_each(|entry| entry.payloads(visit));
            }
            Self::Replica { body: Body::Parcel { parcel: Some(parcel), .. }, .. } => {
                parcel.start.iter_mut().for_each(|start| visit(&mut start.state));
                parcel.entries.iter_mut().for_each(|entry| entry.payloads(visit));
                parcel.piece.iter_mut().for_each(|piece| piece.payloads(visit));
            }
            Self::Replica { body: Body::Tail(tail), .. } => {
                tail.entries.iter_mut().for_each(|entry| entry.payloads(visit));
            }
            Self::Relay(RelayedRequest { op: Op::Push { batch, .. }, .. }) => visit(batch),
            Self::Probe { padding: bytes }
            | Self::Forward { note: bytes, .. }
            | Self::Fragment(Fragment { bytes, .. }) => visit(bytes),
            _ => {}
        }
    }
}

impl Message for Hello {}

/// Follows a caller's [`Hello`]: this connection is the `nth` `of` so many over which one lane's bytes are spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Stripe {
    /// Drawn at random, and the same for all of them.
    pub call: u64,
    pub nth: u8,
    pub of: u8,
}

impl Message for Stripe {}

impl Message for Frame {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        self.notes.iter_mut().for_each(|note| note.payloads(visit));
    }
}
