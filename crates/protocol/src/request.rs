//! Between a client and a node.
//!
//! A request or its response may be lost, delayed, reordered or duplicated, and any request may be sent
//! again. Responses come in any order.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_table::{
    ChangePage, ChangeQuery, Cursor, Digest, Rate, Table, TableEdit, TableId, TableSpec, batch,
};
use serde::{Deserialize, Serialize};

use crate::codec::{self, DecodeError, Message};
use crate::layout::{self, Layout};
use crate::{
    Address, Claim, ClusterId, CutFate, CutStep, DiskSize, Epoch, Fill, FillContent, HistoryAge, KnownMap,
    Level, MapUpdate, NodeReport, NodeState, Order, Ownership, Prefix, PushTag, Refusal, RestoreStep,
    SessionId, Settings, ShardId, SignedClaim, SplitStep, Tenancy, WorkerMapUpdate, WriterOp, WriterPage,
    WriterTag,
};

pub(crate) const HALTED: &str = "the shard has lost acknowledged pushes, as its disks were rolled back, and refuses \
                                  everybody until `embedps recover` accepts that";

/// More than a jumbo frame holds, for a message that tests whether large packets get through.
pub static LARGE_PADDING: [u8; 10_000] = [0; _];

/// What a shard has acknowledged to a client. A replica answers only if its state holds them all.
pub type Claims = Arc<[SignedClaim]>;

/// From a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The cluster that the client means, once it has seen a map.
    pub cluster: Option<ClusterId>,
    /// The client's choice; the response repeats it.
    pub id: u64,
    /// Asks a follower to pass it on, if it is [`Op::relayable_to`] a leader. Pushes that come together in this
    /// way are acknowledged together. A pull with it is not declined for a less busy member's sake.
    pub relay: bool,
    /// Of the range that the client believes the [shard](Op::shard) to own. For a request that is
    /// relayed and [needs a fence](Op::needs_fence), the version of the client's map.
    pub epoch: Epoch,
    /// What is asked.
    pub op: Op,
}

/// What a client can ask. `tables_version` is that of the client's map: a shard that knows less waits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Op {
    /// To any voter, for [`Answer::Rows`]. `hedge` says that another replica is late with it, so a node that is no better off may decline.
    Pull {
        shard: ShardId,
        claims: Claims,
        tables_version: u64,
        hedge: bool,
        #[serde(skip)]
        keys: Bytes,
    },
    /// To the leader, for [`Answer::Saved`], [`Answer::Refused`] or [`Answer::SessionEnded`].
    Push {
        shard: ShardId,
        tag: PushTag,
        writer: Option<Box<WriterTag>>,
        claims: Claims,
        /// A [`PushVersion`](embedps_table::PushVersion).
        tables_version: u64,
        #[serde(skip)]
        batch: Bytes,
    },
    /// To the leader, for [`Answer::Session`].
    OpenSession { shard: ShardId, key: u64 },
    /// To the leader, for [`Answer::Done`].
    CloseSession { shard: ShardId, session: SessionId },
    /// To any member, for the [`Response::leader`], and [`Answer::Done`] or [`Answer::Backlog`] unless it is unfit for pulls.
    /// A follower answers a connection's last such question once more if it comes to lead.
    FindLeader { shard: ShardId },
    /// To any node, for [`Answer::Map`] from its own copy. `have` is the client's version, or 0.
    /// `claims` are from [`Response::map_claim`], and expose a catalog that was rolled back.
    Map { have: u64, claims: Claims },

    /// To the catalog's leader, for an [`Answer::Map`] that holds every change made before the request.
    LatestMap { have: u64 },
    /// To the catalog's leader, for the [`Answer::Table`] of that name, whether or not it has this definition.
    CreateTable { name: String, spec: Box<TableSpec> },
    /// To the catalog's leader, for [`Answer::Done`].
    DropTable { id: TableId },
    /// To the catalog's leader, for [`Answer::Done`]: drains nodes, takes that back, or gives them up for dead, all or none.
    SetNodeState { nodes: Vec<Address>, state: NodeState },

    /// To any node, for [`Answer::Map`]. `cluster` is drawn by the asker, so that a retry is no second `init`.
    Init { cluster: ClusterId, nodes: u32, settings: Settings },
    /// To any node, for [`Answer::Report`].
    Inspect,
    /// To the leader, for [`Answer::Saved`]: has every replica fingerprint the range of rows that starts here.
    StartDigest { shard: ShardId, from: Cursor },
    /// To each voter, for the [`Answer::Digest`] it took at that index.
    ReadDigest { shard: ShardId, index: u64 },
    /// To the node with the best remains of a group that has lost its majority, for [`Answer::Done`]: starts
    /// the group anew from them, or from nothing. Only for `embedps recover`, because it may lose pushes.
    Recover(Box<Order>),

    /// To the catalog's leader, for [`Answer::Done`]. See [`crate::Change::SetRate`].
    SetRate { id: TableId, version: u64, rate: Rate },
    /// To the leader, for an [`Answer::Saved`] whose index is past every push acknowledged before the request.
    /// The catalog answers as it does [`Op::LatestMap`]. Neither writes to a log.
    Barrier { shard: ShardId },
    /// As [`Op::Pull`], for [`Answer::Rows`] that are [pages](embedps_table::batch::Page::all): the one that starts at `from`, and
    /// while tables end, the first of as many of `then` as fit. The rows are as they are, or as they were at the `cut` with that
    /// index, whose claim must then be among `claims`.
    Scan {
        shard: ShardId,
        claims: Claims,
        from: Cursor,
        #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
        then: Vec<TableId>,
        cut: Option<u64>,
    },
    /// To the leader, for [`Answer::Saved`].
    Cut { shard: ShardId, step: CutStep },
    /// To any voter, for the [`Answer::CutWriters`] of the cut with this key and index, after the first `skip`.
    CutWriters { shard: ShardId, key: u64, index: u64, skip: u32 },
    /// To the catalog's leader, for [`Answer::Done`].
    Restore(RestoreStep),
    /// To the leader, for an [`Answer::Saved`] whose entry follows this version of the tables in the log.
    AwaitTables { shard: ShardId, tables_version: u64 },
    /// As [`Op::Pull`], for [`Answer::Changes`].
    Changes {
        shard: ShardId,
        claims: Claims,
        #[serde(with = "layout::one_or_list")]
        queries: Vec<ChangeQuery>,
    },
    /// To the leader, for [`Answer::Granted`], before a push that exceeds the session's standing grant, or before several.
    /// The tag's sequence number is that of the last push which the client has queued.
    Offer { shard: ShardId, tag: PushTag, bytes: u32 },
    /// To the catalog's leader, for [`Answer::Done`]. See [`crate::Change::Repairs`].
    SetRepairs { paused: Option<bool>, grace: Option<Duration> },
    /// To the leader, for [`Answer::Writers`] or [`Answer::Refused`].
    Writers { shard: ShardId, op: WriterOp },
    /// To any node, for [`Answer::Turn`]. A run of `embedps recover` takes, renews or ends its [turn](crate::TURN_LEASE).
    Turn { run: u64, is_wanted: bool },
    /// To the node that starts a shard from a snapshot, for [`Answer::Done`].
    Fill(Box<Fill>),
    /// To the catalog's leader, for [`Answer::Done`] or [`Answer::Refused`]. See [`crate::Change::EditTable`].
    EditTable { id: TableId, version: u64, edit: TableEdit },
    /// As [`Op::Map`], for an [`Answer::WorkerMap`].
    WorkerMap { known: Option<KnownMap>, claims: Claims },
    /// As [`Op::LatestMap`], for an [`Answer::WorkerMap`].
    LatestWorkerMap { known: Option<KnownMap> },
    /// To any node, for [`Answer::Done`] once its folder's floor is synced.
    RaiseFloor(Level),
    /// To the catalog's leader, for [`Answer::Done`]. These nodes have raised their floors, and any others must be dead.
    RaiseLevel { level: Level, nodes: Vec<Address> },
    /// To the catalog's leader, for [`Answer::Done`]. See [`crate::Change::Quota`].
    SetQuota { prefix: Prefix, max_bytes: Option<u64> },
    /// To the catalog's leader, for [`Answer::Done`] or [`Answer::Refused`]: splits until there are so many. 0 cancels that.
    SetShards { shards: u32 },
    /// To the leader, for the [`Answer::Tenancy`] after the step. A parent's leader sends it to the child's. Only for
    /// `embedps recover` may a client renounce, open or cancel, under any epoch. For a lost parent, it sends
    /// the renunciation to the catalog, for [`Answer::Done`].
    Split {
        shard: ShardId,
        step: Box<SplitStep>,
        #[serde(skip)]
        payload: Bytes,
    },
    /// To any node, for [`Answer::DiskSize`]. Since level 2.
    DiskSize,
    /// To the catalog's leader, for [`Answer::Done`]. See [`crate::Change::WriterForgotten`].
    WriterForgotten { name: Arc<str> },
    /// As [`Op::Inspect`], with the [ancestry](crate::Ancestry) of all that `embedps recover` could start from. A program of level 3
    /// answers it at every level.
    InspectAncestry,
    /// As [`Op::CutWriters`], for [`Answer::CutOrigin`]. Since level 3.
    CutOrigin { shard: ShardId, key: u64, index: u64 },
    /// To the catalog's leader, for [`Answer::Done`] or [`Answer::Refused`]. See [`crate::Change::Rule`].
    Rule { tables_version: u64, ruling: crate::Ruling },
    /// To the leader, for [`Answer::Done`]. It logs [`crate::Command::Loaded`] for the tables that this version has staged under the key.
    MarkLoaded { shard: ShardId, key: u64, tables_version: u64 },
    /// To the catalog's leader, for [`Answer::Edited`] or [`Answer::Refused`]. Since level 3.
    KeyedEdit(Box<crate::KeyedEdit>),
    /// To the catalog's leader, for [`Answer::Done`] or [`Answer::Refused`]: creates those that do not exist, all or none.
    /// Since level 3.
    CreateTables(Vec<(String, TableSpec)>),
    /// To any node, for [`Answer::Done`]: erases those of the files that it reports as [set aside](NodeReport::set_aside).
    Purge(Vec<crate::disk::AsideId>),
    /// To a node that has said [`Answer::Queued`] of the pull with this request's ID: nobody waits for it any more. It gets no
    /// response. Since level 3, and served at every level.
    CancelPull,
    /// As [`Op::WriterForgotten`], for [`crate::Change::WriterIdForgotten`].
    WriterIdForgotten { name: Arc<str>, next_id: u64 },
    /// To any node, at the start of a connection: the name under which to show its [load](crate::ClientLoad). It gets no response.
    /// Since level 3, and taken at every level.
    Introduce { name: String },
    /// As [`Op::LatestWorkerMap`], but to any voter of the catalog. The map has every change that was acknowledged before, and may
    /// lack one that the leader has only applied. Since level 3.
    FreshWorkerMap { known: Option<KnownMap> },
    /// To a node that shares a group with this one. It gets no response until that no longer hears from it, and then
    /// [`Answer::Silent`]. Since level 4, and served at every level.
    Watch { node: Address },
    /// To any node, for [`Answer::Echo`], which shows that large packets pass both ways. Since level 4, and served at every level.
    Echo {
        #[serde(skip)]
        padding: Bytes,
    },
}

impl Request {
    /// The ID of the encoded request that begins with these bytes.
    pub fn id_in(start: &[u8]) -> Result<u64, DecodeError> {
        codec::decode_start::<(Option<ClusterId>, u64)>(start).map(|(_, id)| id)
    }

    /// Whether the encoded request that begins with these bytes is an [`Op::Pull`].
    pub fn is_pull(start: &[u8]) -> bool {
        matches!(codec::decode_start::<(Option<ClusterId>, u64, bool, Epoch, u32)>(start), Ok((.., 0)))
    }

    /// Whether the encoded request that begins with these bytes is an [`Op::Restore`].
    pub fn is_restore(start: &[u8]) -> bool {
        const VARIANT: u32 = 20;
        matches!(codec::decode_start::<(Option<ClusterId>, u64, bool, Epoch, u32)>(start), Ok((.., VARIANT)))
    }
}

impl Op {
    /// The most sections in one pull or push. A client sends one or two for each table. Every replica reads each section in one turn, and
    /// millions would keep a leader from its heartbeats.
    pub const MAX_SECTIONS: usize = 16 * crate::MAX_TABLES;
    /// The most tables in one [`Op::Scan`] or [`Op::Changes`].
    pub const MAX_READ_TABLES: usize = 512;
    /// The most tables in one [`Op::CreateTables`]. With the longest names it still fits into a token's request.
    pub const MAX_CREATED_TABLES: usize = 64;
    /// The most [IDs to check](ChangeQuery::to_check) in one [`Op::Changes`].
    pub const MAX_CHECKED_BYTES: usize = 128 << 10;

    /// Whether it has more than [`Self::MAX_SECTIONS`].
    pub(crate) fn has_too_many_sections(&self) -> bool {
        let (Self::Pull { keys: payload, .. } | Self::Push { batch: payload, .. }) = self else {
            return false;
        };
        payload.len() > Self::MAX_SECTIONS * batch::HEADER_BYTES
            && batch::sections(codec::named_rows(payload)).nth(Self::MAX_SECTIONS).is_some()
    }

    /// The group that it names.
    pub fn shard(&self) -> Option<ShardId> {
        match self {
            Self::Pull { shard, .. }
            | Self::Push { shard, .. }
            | Self::OpenSession { shard, .. }
            | Self::CloseSession { shard, .. }
            | Self::FindLeader { shard }
            | Self::StartDigest { shard, .. }
            | Self::ReadDigest { shard, .. }
            | Self::Barrier { shard }
            | Self::Scan { shard, .. }
            | Self::Cut { shard, .. }
            | Self::CutWriters { shard, .. }
            | Self::CutOrigin { shard, .. }
            | Self::AwaitTables { shard, .. }
            | Self::MarkLoaded { shard, .. }
            | Self::Changes { shard, .. }
            | Self::Split { shard, .. }
            | Self::Offer { shard, .. }
            | Self::Writers { shard, .. } => Some(*shard),
            _ => None,
        }
    }

    /// Whether a late copy could undo a later change, as a creation could bring back a dropped table. A relay may deliver a
    /// request at any later time, so it must then name its sender's map. See [`crate::Change::overtakes_requests`].
    pub fn needs_fence(&self) -> bool {
        matches!(
            self,
            Self::CreateTable { .. }
                | Self::CreateTables(_)
                | Self::Restore(_)
                | Self::SetNodeState { .. }
                | Self::SetRepairs { .. }
                | Self::SetQuota { .. }
                | Self::SetShards { .. }
        )
    }

    /// The group to whose leader it may be relayed.
    pub fn relayable_to(&self) -> Option<ShardId> {
        match self {
            Self::Push { shard, .. }
            | Self::Offer { shard, .. }
            | Self::Writers { shard, .. }
            | Self::Barrier { shard }
            | Self::Cut { shard, .. }
            | Self::AwaitTables { shard, .. }
            | Self::MarkLoaded { shard, .. }
            | Self::OpenSession { shard, .. }
            | Self::CloseSession { shard, .. } => Some(*shard),
            Self::LatestMap { .. }
            | Self::LatestWorkerMap { .. }
            | Self::DropTable { .. }
            | Self::SetRate { .. }
            | Self::Rule { .. }
            | Self::WriterForgotten { .. }
            | Self::WriterIdForgotten { .. }
            | Self::Restore(RestoreStep::Release { .. })
            | Self::KeyedEdit(_)
            | Self::EditTable { .. } => Some(ShardId::CATALOG),
            _ => self.needs_fence().then_some(ShardId::CATALOG),
        }
    }
}

/// From a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    /// Of the request.
    pub id: u64,
    /// Who leads the shard that the request was about, if this node knows.
    pub leader: Option<LeaderHint>,
    /// Of this node's map, so that the client notices when its own is old. Rows may bring a later one.
    pub map_version: u64,
    /// Beside a map or a table, for the map that it comes from.
    pub map_claim: Option<Box<SignedClaim>>,
    /// How many clients the node has, not counting those with a lesser role. They share its time for probes.
    pub clients: u32,
    /// The answer, or why this node gives none now.
    pub result: Result<Answer, Decline>,
    /// Beside an acknowledgement: a member of the shard that is too slow for pulls. Workers of earlier levels are not told.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub avoid: Option<Address>,
}

impl Response {
    /// One that says nothing but its result.
    pub fn bare(id: u64, result: Result<Answer, Decline>) -> Self {
        Self { id, leader: None, map_version: 0, map_claim: None, clients: 0, result, avoid: None }
    }
}

/// Of two hints, the one with the greater term is the newer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct LeaderHint {
    pub term: u64,
    pub node: Address,
}

/// The final word on a request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Answer {
    Done,
    /// The rows of the keys, in their order.
    Rows(#[serde(skip)] Bytes),
    /// `claim` is for the state that was read. It answers the first queries, as many as fit. One gets no page if the replica
    /// does not reach back to its bookmark.
    Changes {
        claim: SignedClaim,
        #[serde(with = "layout::one_or_list")]
        pages: Vec<Option<ChangePage>>,
    },
    /// Acknowledged: every state that holds `claim` holds it.
    /// `credit_bytes` is a standing grant: how much the client may have in flight to this shard without an [`Op::Offer`].
    Saved {
        claim: SignedClaim,
        credit_bytes: u64,
    },
    /// It was not applied, and never will be. A refused push has used up its sequence number.
    Refused(Refusal),
    /// The shard no longer knows the session, nor whether an earlier copy of this push was applied.
    SessionEnded {
        session: SessionId,
        /// If `embedps recover` ended it. A push first sent since then was not applied.
        recovered: Option<HistoryAge>,
    },
    Session(SessionId),
    Map(MapUpdate),
    /// `tables_version` is that of the catalog once the table existed.
    Table {
        table: Box<Table>,
        tables_version: u64,
    },
    Report(Box<NodeReport>),
    /// `state` fingerprints the sessions, tables and members.
    Digest {
        rows: Digest,
        state: u64,
    },
    /// This node leads, and has requests that it has yet to answer.
    Backlog {
        /// Of the one that has waited longest, but at most two seconds unless some wait for room in the log.
        wait: Duration,
    },
    /// There is room for the push that was offered. `credit_bytes` is as in [`Answer::Saved`].
    Granted {
        credit_bytes: u64,
    },
    /// The leader doubts that the client is still there. An offer that is made again at once keeps its place in line.
    OfferAgain,
    Writers(WriterPage),
    /// The run of `embedps recover` that has it now.
    Turn(Option<u64>),
    WorkerMap(Arc<WorkerMapUpdate>),
    CutWriters(WriterPage),
    /// A majority know that this is committed.
    Tenancy(Box<Tenancy>),
    DiskSize(DiskSize),
    /// To a change of a table. It is not applied if the table has another version. For one with a key, this is the word on all its
    /// copies. A drop without one gets [`Self::Done`]. Since level 2.
    Edited {
        is_applied: bool,
    },
    CutOrigin(Box<crate::CutOrigin>),
    /// Not a final word: the pull waits in the node's line, and its client will hear more within `wait`. Only a client of level 3 gets it.
    Queued {
        wait: Duration,
    },
    /// To [`Op::Watch`]: nothing comes from that node, though others are heard.
    Silent(Address),
    /// With [`LARGE_PADDING`].
    Echo(#[serde(skip)] Bytes),
}

/// Why a node gives no answer now. A declined push may still be applied, from this copy or an earlier
/// one, so it must be sent again with the same tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum Decline {
    #[error(
        "the node belongs to no cluster. If the cluster is new, run `embedps init`; if not, its disk is empty or \
         damaged"
    )]
    Uninitialized,
    #[error("the node belongs to another cluster, {0}")]
    WrongCluster(ClusterId),
    #[error("the node holds no replica of the shard")]
    NotHere,
    #[error("the node does not lead the shard")]
    NotLeader,
    #[error("the replica is catching up")]
    Behind,
    #[error("no majority of the shard's replicas can be reached; missing: {missing:?}")]
    NoMajority { missing: Vec<Address> },
    #[error("the shard is overloaded")]
    Busy,
    #[error("the node's disk is full or does not answer")]
    DiskTrouble,
    /// An earlier push of the session has not arrived. Send again from the first that has no answer.
    #[error("an earlier push has not arrived")]
    Gap,
    #[error("the replica does not hold the snapshot: {0}")]
    NoCut(CutFate),
    #[error("the node is stopping")]
    Stopping,
    /// From a leader that cannot check the claim's signature, and so does not halt. No retry will help.
    #[error(
        "the shard lacks a push that it acknowledged to this client, under a secret since withdrawn, so its disks were \
         rolled back; connect anew to go on without that push"
    )]
    LacksPush,
    #[error("{HALTED}")]
    Halted,
    /// Send the request again without this claim.
    #[error("one of the client's claims is out of date")]
    Outdated(Claim, ClaimFate),
    /// Only for [`Op::Init`].
    #[error("ask {0} instead")]
    Redirect(Address),
    /// Only for [`Op::Init`].
    #[error("only {} of the nodes have been heard from", found.len())]
    TooFewNodes { found: Vec<Address> },
    /// Only for [`Op::Init`].
    #[error(
        "a majority of the seeds in its --join must be up, each with most of its addresses, and {missing:?} are not"
    )]
    TooFewSeeds { missing: Vec<Address> },
    /// Only for [`Op::Init`].
    #[error("{nodes:?} have yet to agree; it must be able to reach them by these names")]
    Enlisting { nodes: Vec<Address> },
    /// From a leader whose group has yet to regrow.
    #[error(
        "after `embedps recover` nothing is saved until a majority of the replicas are rebuilt; see `embedps status`"
    )]
    TooFewReplicas(HistoryAge),
    /// Choose the IDs anew once that is understood, or ask another replica if this one lags.
    #[error("the shard owns another range of IDs than the request was made for, since it has been split")]
    WrongEpoch(Ownership),
    /// Since level 3.
    #[error(
        "the shard has lost the rows that a restore or a clone gave the table, or has dropped it before a `recover`, and refuses that table; see `embedps status`"
    )]
    LoadMissing,
}

/// Why a claim is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimFate {
    /// The shard holds it, but will soon have forgotten its reign. This one takes its place.
    Renewed(SignedClaim),
    /// The push is lost, and `embedps recover` has accepted that.
    Lost,
    /// The shard has forgotten its reign, and cannot tell.
    Unknown,
}

impl Message for Request {
    fn layout(&self) -> Layout {
        self.op.layout()
    }

    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Op::Pull { keys: payload, .. }
        | Op::Push { batch: payload, .. }
        | Op::Split { payload, .. }
        | Op::Echo { padding: payload } = &mut self.op
        {
            visit(payload);
        } else if let Op::Changes { queries, .. } = &mut self.op {
            queries.iter_mut().for_each(|query| visit(&mut query.to_check));
        } else if let Op::Fill(fill) = &mut self.op
            && let FillContent::Rows(batch) = &mut fill.content
        {
            visit(batch);
        }
    }
}

impl Message for Response {
    fn layout(&self) -> Layout {
        if self.avoid.is_some() {
            return Layout::Third;
        }
        self.result.as_ref().map_or_else(Decline::layout, Answer::layout)
    }

    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        if let Ok(Answer::Rows(payload) | Answer::Echo(payload)) = &mut self.result {
            visit(payload);
        } else if let Ok(Answer::Changes { pages, .. }) = &mut self.result {
            pages.iter_mut().flatten().for_each(|page| visit(&mut page.batch));
        }
    }
}
