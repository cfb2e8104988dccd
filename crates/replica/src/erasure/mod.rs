//! A replica's files are erased only with a [`Proof`] that no acknowledged push goes with them. [`erase`] alone asks the disk for that.
//!
//! A map is no proof: the members that it lists may have lost their disks, or gone back to old ones. Nor is `recover`, whose plan
//! may be a mistake. So files that no replica goes with any more stay, while the node [asks](Inquiries) the members whether they
//! hold their [last update](Contents). If a new replica needs their place first, and lacks that update, they are [set aside](Asides).
//!
//! Either way `recover` can start from them, and the node reports them until the members answer or the operator purges them.
//! `model/src/erasure.rs` checks these rules.
//!
//! A replica's own checkpoint replaces its earlier one, and frees the entries that it covers. That needs no proof.
//!
//! All of this is about the rows that the shard still owns. For those that it has ceded, see `node/heirs.rs`.

mod asides;
mod contents;
mod inquiries;
mod question;

use embedps_protocol::ShardId;

pub(crate) use self::asides::{Asides, has_checkpoint};
pub(crate) use self::contents::Contents;
pub(crate) use self::inquiries::{Inquiries, Verdict};
use crate::Output;
use crate::context::{Disk, Outbox};
use crate::disk::{AsideId, AsideOp, CheckpointOp, LogOp, Record, Ticket};

/// Why files may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Proof {
    /// A member that hears a majority has just said that it holds their last update, or the leader has.
    Members,
    /// What takes their place on this disk holds that update.
    Successor,
    /// They have been set aside.
    SetAside,
    /// They have only what a copy has brought, from members that go on.
    NoPushes,
    /// In memory mode, the replica is back among a majority.
    InMemory,
    /// The operator has run `embedps purge`.
    Purge,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Files {
    /// The shard's entries in the node's log, and the term and the vote with them.
    Record(ShardId),
    Checkpoint(ShardId),
    Aside(AsideId),
}

/// Returns the write, if it takes one.
pub(crate) fn erase(out: &mut Outbox, disk: &mut Disk, files: Files, proof: Proof) -> Ticket {
    tracing::debug!(?files, ?proof, "erasing");
    match files {
        Files::Record(shard) => return disk.write(out, Record::Clear(shard)),
        Files::Checkpoint(shard) => out.checkpoint(shard, CheckpointOp::Delete),
        Files::Aside(id) => out.outputs.push(Output::Log(LogOp::Aside(AsideOp::Erase(id)))),
    }
    Ticket::default()
}
