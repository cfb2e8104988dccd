//! A read for which the disk gave an error is tried again, until it works or the replica has been replaced.
//!
//! Only that one read is repeated, so a bad sector costs little, and `recover` never finds such a replica loading. Once
//! it works, the replica is opened as at a start. Its entries are as they were when it was [given up](super).
//!
//! A successor's copy goes on, unless it has lost its sources. It would then hide what may be all that is left from `recover`.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Entry, ShardId, Time};

use crate::context::{Disk, Env, Outbox};
use crate::disk::{CheckpointOp, LogOp, Ticket};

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

    pub(crate) fn outlines(&self, shard: ShardId) -> Option<&[Entry]> {
        self.outlines.get(&shard).map(Vec::as_slice)
    }

    pub(crate) fn forget(&mut self, shard: ShardId) {
        self.cancel(shard);
        self.forget_outlines(shard);
    }

    pub(crate) fn forget_outlines(&mut self, shard: ShardId) -> Option<Vec<Entry>> {
        self.outlines.remove(&shard)
    }

    /// Returns whether the ticket is that of such a read. It stays on the list.
    pub(crate) fn finish(&mut self, now: Time, shard: ShardId, ticket: Ticket) -> bool {
        let ours = self.failed.get_mut(&shard).filter(|it| it.attempt == Attempt::UnderWay(ticket));
        ours.map(|it| it.attempt = Attempt::DueAt(now + PAUSE)).is_some()
    }

    pub(super) fn cancel(&mut self, shard: ShardId) {
        self.failed.remove(&shard);
    }

    /// At each tick.
    pub(crate) fn repeat_failed_reads(&mut self, env: &Env, out: &mut Outbox, disk: &mut Disk) {
        // As after a start, all that the replica wrote must be synced.
        let failed = self.failed.iter().filter(|(_, it)| disk.is_synced(it.last_write));
        let due = failed.filter(|(_, it)| matches!(it.attempt, Attempt::DueAt(at) if at <= env.now));
        for (shard, failed) in due.map(|(shard, it)| (*shard, *it)).collect::<Vec<_>>() {
            let ticket = out.ticket();
            self.failed.insert(shard, Failed { attempt: Attempt::UnderWay(ticket), ..failed });
            match failed.read {
                Read::Head => out.checkpoint(shard, CheckpointOp::ReadHead { ticket }),
                Read::Piece(number) => out.checkpoint(shard, CheckpointOp::Read { ticket, number }),
                Read::Entries { from, to, max_bytes } => {
                    disk.log(env, out, LogOp::Read { shard, ticket, from, to, max_bytes })
                }
            }
        }
    }
}
