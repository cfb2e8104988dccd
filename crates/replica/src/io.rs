//! What a node asks its driver to do.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::peer::{Frame, Lane};
use embedps_protocol::{Address, Response, ShardId, SignedClaim};
use embedps_table::{
    ChangePage, ChangeQuery, Cursor, Digest, Grace, Loss, Manifest, PageDraft, Piece, Portion, Reprieve,
    ShrinkStep, Spool, Sweep, TableChanges, TableId, TableSet, Usage,
};

use crate::ReadPermit;
use crate::asker::ConnectionId;
use crate::disk::{CheckpointOp, LogOp, MarkedLife, Ticket};

/// One thing for the driver to do. It may drop a response, a frame or a meeting, but nothing else.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Output {
    Response(ConnectionId, Response),
    /// For the node of exactly this name, and no other that the name may lead to. Never to the node itself.
    Frame(Address, Lane, Frame),
    /// Finds out which nodes this address of `--join` leads to, for [`crate::Node::handle_seed`].
    Meet(Address),
    Log(LogOp),
    /// Add this to the mark, ahead of all later outputs. `None` says that the log now has all those added so far.
    MarkLife(Option<MarkedLife>),
    Checkpoint(ShardId, CheckpointOp),
    /// For the shard's one `RowWorker`, on any thread, in order.
    Rows(ShardId, RowJob),
    /// [Finish](PageDraft::finish_all) them where a wait for the disk holds up nothing else, and hand in the outcome as the ticket's [`RowResult`].
    Page(ShardId, Ticket, Vec<PageDraft>),
    /// From here on the driver may answer the shard's pulls that this covers, without the node. It need not.
    Permit(ShardId, Option<ReadPermit>),
    /// The node must not go on: tell the operator this, and exit.
    Fatal(String),
}

/// Work on a shard's rows. The node decides what is done and in which order; the rows take the time.
///
/// Because jobs run in order, a pull that is queued after an entry sees that entry.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum RowJob {
    /// Drops all rows. A shard that is not `whole` waits for its pieces.
    Reset {
        seed: u64,
        portion: Portion,
        whole: bool,
    },
    /// The shard's tables, after a reset.
    Tables(TableSet),
    /// Ends in [`RowResult::Applied`].
    ChangeTables {
        ticket: Ticket,
        index: u64,
        changes: TableChanges,
        /// From level 2 on. See [`embedps_table::Rows::change_tables_sparing`].
        spares_rows: bool,
    },
    /// The shard's age in seconds, after a reset.
    Age(u32),
    /// Ends in [`RowResult::Applied`].
    Sweep {
        ticket: Ticket,
        index: u64,
        sweep: Sweep,
        grace: Grace,
    },
    /// Likewise.
    Shrink {
        ticket: Ticket,
        index: u64,
        table: TableId,
        step: ShrinkStep,
    },
    /// Ends in [`RowResult::Gathered`], at a cut by way of [`Output::Page`].
    Scan {
        ticket: Ticket,
        from: Cursor,
        then: Vec<TableId>,
        frozen_at: Option<u64>,
        max_bytes: usize,
    },
    /// Ends in [`RowResult::Changes`]. `claim` is for the last entry before this job.
    Changes {
        ticket: Ticket,
        claim: SignedClaim,
        queries: Vec<ChangeQuery>,
        max_bytes: usize,
    },
    /// See [`embedps_table::Rows::limit_changes`].
    LimitChanges(usize),
    /// See [`embedps_table::Rows::freeze`].
    Freeze {
        index: u64,
        tables: Vec<TableId>,
        reprieves: Vec<(TableId, Reprieve)>,
        spool: Arc<Spool>,
    },
    Thaw {
        index: u64,
        to: Cursor,
    },
    Apply {
        ticket: Ticket,
        index: u64,
        batch: Bytes,
    },
    Gather {
        ticket: Ticket,
        keys: Bytes,
    },
    Cut {
        ticket: Ticket,
        from: Cursor,
        stamp: u64,
        max_bytes: usize,
    },
    Install {
        ticket: Ticket,
        piece: Piece,
    },
    Digest {
        ticket: Ticket,
        from: Cursor,
    },
    Measure {
        ticket: Ticket,
        node_bytes: u64,
    },
    /// See [`embedps_table::Rows::weigh`].
    Weigh {
        ticket: Ticket,
        batch: Bytes,
        node_bytes: u64,
    },
    /// See [`embedps_table::Rows::manifest`].
    ListRows {
        ticket: Ticket,
    },
    Split(crate::SplitJob),
}

/// The result of a [`RowJob`] that had a ticket.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum RowResult {
    Applied,
    Gathered(Bytes),
    Changes(SignedClaim, Vec<Option<ChangePage>>),
    Cut(Piece),
    Installed {
        sound: bool,
    },
    Digest(Digest),
    Measured {
        bytes: u64,
        staged_bytes: u64,
        largest_crowd: u64,
        ceded_rows: u64,
        /// Whether the rows should be measured again, which has them [do another](embedps_table::Rows::do_chore).
        has_chores: bool,
        change_bytes: u64,
        tables: Vec<(TableId, Usage)>,
    },
    Weighed(embedps_table::Growth),
    /// One of the two answers to a scan of a cut.
    Drafted(Vec<PageDraft>),
    CutLost(Loss),
    /// Of [`RowJob::ListRows`].
    Listed(Manifest),
    /// See [`embedps_table::Rows::flow_out`].
    Delivery(Option<embedps_table::Delivery>),
}

impl From<Result<Bytes, Loss>> for RowResult {
    fn from(page: Result<Bytes, Loss>) -> Self {
        page.map_or_else(Self::CutLost, Self::Gathered)
    }
}

/// Each is the method of that name in [`Rows`].
#[derive(Debug)]
#[allow(missing_docs)]
pub enum SplitJob {
    BeginOutflow {
        portion: Portion,
        max_backlog_bytes: usize,
    },
    /// Ends in [`RowResult::Delivery`].
    FlowOut {
        ticket: Ticket,
        max_bytes: usize,
        may_scan: bool,
    },
    EndOutflow,
    ReserveFor(Portion),
    Foresee {
        portion: Portion,
        max_bytes: usize,
    },
    /// Ends in [`RowResult::Applied`], as do the next two.
    FlowIn {
        ticket: Ticket,
        index: u64,
        payload: Bytes,
    },
    Narrow {
        ticket: Ticket,
        index: u64,
        portion: Portion,
    },
    Purge {
        ticket: Ticket,
        max_bytes: usize,
    },
}
