//! A read for which the disk gave an error is tried again, until it works or the replica has been replaced.
//!
//! Only that one read is repeated, so a bad sector costs little, and `recover` never finds such a replica loading. Once
//! it works, the replica is opened as at a start. Its entries are as they were when it was [given up](super::given_up).
//!
//! A successor's copy goes on, unless it has lost its sources. It would then hide what may be all that is left from `recover`.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Entry, ShardId, Time};

use super::{Fate, Replica};
use crate::context::Context;
use crate::disk::{CheckpointHead, CheckpointOp, LogOp, Ticket};

/// Well below the time for which `recover` watches, so that no plan goes by an error that had passed before.
const PAUSE: Duration = Duration::from_secs(2);

/// Of a replica that comes back from the disk.
#[derive(Clone, Copy, Default)]
pub(crate) enum Read {
    #[default]
    Head,
    Piece(u64),
    Entries {
        from: u64,
        to: u64,
        max_bytes: usize,
    },
}

#[derive(Default)]
pub(crate) struct Rereads {
    failed: BTreeMap<ShardId, Failed>,
    /// The entries that the start found, until they have been replayed or erased.
    outlines: BTreeMap<ShardId, Vec<Entry>>,
}

#[derive(Clone, Copy)]
struct Failed {
    read: Read,
    last_write: Ticket,
    attempt: Attempt,
}

#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    DueAt(Time),
    UnderWay(Ticket),
}

impl Rereads {
    pub(crate) fn schedule(&mut self, now: Time, shard: ShardId, read: Read, last_write: Ticket) {
        self.failed.insert(shard, Failed { read, last_write, attempt: Attempt::DueAt(now + PAUSE) });
    }

    pub(crate) fn keep_outlines(&mut self, shard: ShardId, outlines: Vec<Entry>) {
        self.outlines.insert(shard, outlines);
    }

    pub(super) fn outlines(&self, shard: ShardId) -> Option<&[Entry]> {
        self.outlines.get(&shard).map(Vec::as_slice)
    }

    pub(super) fn forget(&mut self, shard: ShardId) {
        self.failed.remove(&shard);
        self.forget_outlines(shard);
    }

    pub(super) fn forget_outlines(&mut self, shard: ShardId) {
        self.outlines.remove(&shard);
    }

    /// Returns whether the ticket is that of such a read. It stays on the list.
    pub(crate) fn finish(&mut self, now: Time, shard: ShardId, ticket: Ticket) -> bool {
        let ours = self.failed.get_mut(&shard).filter(|it| it.attempt == Attempt::UnderWay(ticket));
        ours.map(|it| it.attempt = Attempt::DueAt(now + PAUSE)).is_some()
    }
}

/// At each tick.
pub(crate) fn repeat_failed_reads(cx: &mut Context) {
    // As after a start, all that the replica wrote must be synced.
    let failed = cx.rereads.failed.iter().filter(|(_, it)| cx.disk.is_synced(it.last_write));
    let due = failed.filter(|(_, it)| matches!(it.attempt, Attempt::DueAt(at) if at <= cx.now));
    for (shard, failed) in due.map(|(shard, it)| (*shard, *it)).collect::<Vec<_>>() {
        let ticket = cx.out.ticket();
        cx.rereads.failed.insert(shard, Failed { attempt: Attempt::UnderWay(ticket), ..failed });
        match failed.read {
            Read::Head => cx.out.checkpoint(shard, CheckpointOp::ReadHead { ticket }),
            Read::Piece(number) => cx.out.checkpoint(shard, CheckpointOp::Read { ticket, number }),
            Read::Entries { from, to, max_bytes } => {
                cx.log(LogOp::Read { shard, ticket, from, to, max_bytes })
            }
        }
    }
}

impl Replica {
    /// Whether it lacks rows, and hears no voter that could send them.
    pub(crate) fn is_stranded(&self, cx: &Context) -> bool {
        !self.is_whole() && !self.meta.members.voters.iter().any(|voter| self.view(cx).hears(voter.id))
    }

    /// It has promised nothing and written nothing, so to its group this is a crash.
    pub(crate) fn yield_to_forerunner(&mut self, cx: &mut Context) {
        cx.cover("stranded copy yields to a replica that reads again");
        self.shut_down(cx, Fate::Abandoned);
    }

    /// The read has worked. `None` if the checkpoint is all that there is.
    pub(crate) fn revive(
        cx: &mut Context,
        shard: ShardId,
        checkpoint: Option<&CheckpointHead>,
    ) -> Option<Self> {
        tracing::warn!(%shard, "the disk now reads what it gave an error for");
        cx.rereads.failed.remove(&shard);
        cx.flaws.remove(&shard);
        let meta = cx.given_up.take_back(shard, cx.rereads.outlines.contains_key(&shard))?;
        let outlines = cx.rereads.outlines.remove(&shard)?;
        Some(Self::reopen(cx, shard, meta, outlines, checkpoint))
    }
}
