//! The node's one log on disk: the records that wait for the next write, which writes are synced, and how the disk keeps up.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::Time;
use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::peer::DiskShortage;

use super::{Env, Outbox};
use crate::Output;
use crate::directories::Directories;
use crate::disk::{Found, LogOp, MarkedLife, Record, Ticket};
use crate::grants::LogPace;

pub(crate) struct Disk {
    /// The log is at its bound, so no push may be added until a checkpoint is done.
    pub(crate) log_full: bool,
    /// The offset at which it would be well past that. A follower that catches up can get there before the next tick.
    pub(crate) log_overrun_at: u64,
    pub(crate) log_pace: LogPace,
    pub(crate) shortage: DiskShortage,
    pub(crate) directories: Directories,
    /// Records that will go to the disk in one write when the next turn begins.
    batch: Option<(Ticket, Vec<Record>)>,
    /// Whether any is not an entry. Those are rare, and an election or a recovery may wait for them.
    is_batch_urgent: bool,
    unsynced: VecDeque<(Ticket, Time)>,
    synced: Ticket,
    synced_at: Time,
    /// Those that the mark keeps, each with the write that has it.
    marked_lives: Vec<(MarkedLife, Ticket)>,
    sync_time: Duration,
    log_offset: u64,
}

impl Disk {
    pub(crate) fn new(found: &Found, now: Time) -> Self {
        Self {
            log_full: false,
            log_overrun_at: u64::MAX,
            log_pace: LogPace::default(),
            shortage: DiskShortage::default(),
            directories: Directories::new(found),
            batch: None,
            is_batch_urgent: false,
            unsynced: VecDeque::new(),
            synced: Ticket(0),
            synced_at: now,
            marked_lives: Vec::new(),
            sync_time: Duration::ZERO,
            log_offset: found.log_bytes,
        }
    }

    /// All that was ever written to the log, which gives each record an offset.
    pub(crate) fn log_offset(&self) -> u64 {
        self.log_offset
    }

    /// How long a write has lately taken to be synced.
    pub(crate) fn sync_time(&self) -> Duration {
        self.sync_time
    }

    pub(super) fn has_urgent_writes(&self) -> bool {
        self.is_batch_urgent
    }

    /// Trims or reads the log, after the writes asked for so far.
    pub(crate) fn log(&mut self, env: &Env, out: &mut Outbox, op: LogOp) {
        self.flush(env, out);
        out.outputs.push(Output::Log(op));
    }

    /// Adds a record to the log. It is durable once [`Self::is_synced`] says so of the ticket.
    pub(crate) fn write(&mut self, out: &mut Outbox, record: Record) -> Ticket {
        let bytes = match &record {
            Record::Entry(_, entry) => entry.cost_bytes(),
            Record::Map(_)
            | Record::Meta(..)
            | Record::Clear(_)
            | Record::Parked(_)
            | Record::MapDeltas(_)
            | Record::Pledge(_)
            | Record::Levels(_) => encoded_bytes(&record),
        };
        self.is_batch_urgent |= !matches!(record, Record::Entry(..));
        self.log_offset += bytes as u64;
        if let Record::Entry(shard, _) = &record {
            self.log_pace.count(*shard, bytes);
        }
        self.directories.add(&record, bytes);
        let (ticket, mut records) = self.batch.take().unwrap_or_else(|| (out.ticket(), Vec::new()));
        records.push(record);
        self.batch = Some((ticket, records));
        ticket
    }

    /// Has the mark keep it until that write is synced.
    pub(crate) fn mark_life(&mut self, out: &mut Outbox, life: MarkedLife, write: Ticket) {
        if !self.is_synced(write) && self.marked_lives.iter().all(|(marked, _)| *marked != life) {
            self.marked_lives.push((life, write));
            out.outputs.push(Output::MarkLife(Some(life)));
        }
    }

    pub(crate) fn has_writes(&self) -> bool {
        self.batch.is_some()
    }

    pub(crate) fn flush(&mut self, env: &Env, out: &mut Outbox) {
        self.is_batch_urgent = false;
        if let Some((ticket, records)) = self.batch.take() {
            out.counters.log_syncs += 1;
            self.log_offset = self.log_offset.next_multiple_of(env.limits.log_block_bytes);
            self.unsynced.push_back((ticket, env.now));
            out.outputs.push(Output::Log(LogOp::Write { ticket, records }));
        }
    }

    /// Whether it is time for a [probe](Self::probe).
    pub(crate) fn is_idle(&self, env: &Env) -> bool {
        self.unsynced.is_empty() && env.now - self.synced_at >= env.limits.disk_patience
    }

    /// Has an idle disk sync a write without records. Otherwise one that hangs would show only with the next push.
    pub(crate) fn probe(&mut self, env: &Env, out: &mut Outbox) {
        if !self.has_writes() && self.is_idle(env) {
            let ticket = out.ticket();
            self.unsynced.push_back((ticket, env.now));
            out.outputs.push(Output::Log(LogOp::Write { ticket, records: Vec::new() }));
        }
    }

    pub(crate) fn handle_synced(&mut self, env: &Env, out: &mut Outbox, ticket: Ticket) {
        if !self.marked_lives.is_empty() && self.marked_lives.iter().all(|(_, write)| *write <= ticket) {
            self.marked_lives.clear();
            out.outputs.push(Output::MarkLife(None));
        }
        (self.synced, self.synced_at) = (self.synced.max(ticket), env.now);

        while let Some((_, since)) = self.unsynced.pop_front_if(|(waiting, _)| *waiting <= ticket) {
            self.sync_time = (self.sync_time * 15 + (env.now - since)) / 16;
        }
    }

    pub(crate) fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.synced
    }

    /// Whether the disk is full, hung, or too slow to lead from.
    pub(crate) fn has_trouble(&self, env: &Env) -> bool {
        self.wait(env) > env.limits.disk_patience
    }

    /// The age of the oldest write that is not synced.
    pub(crate) fn wait(&self, env: &Env) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, since)| env.now - *since)
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::ShardId;

    use super::*;
    use crate::Limits;

    #[test]
    fn the_records_of_a_turn_share_one_write_and_a_late_sync_is_trouble() {
        let mut env = Env::new("a".into(), Limits::default(), Time::default());
        let (mut disk, mut out) = (Disk::new(&Found::default(), env.now), Outbox::new(&env.limits));
        let [first, second] = [0, 1].map(|shard| disk.write(&mut out, Record::Clear(ShardId(shard))));
        assert!(first == second && out.outputs.is_empty());
        disk.flush(&env, &mut out);
        assert!(
            matches!(&out.outputs[..], [Output::Log(LogOp::Write { records, .. })] if records.len() == 2)
        );

        let later = disk.write(&mut out, Record::Clear(ShardId(2)));
        env.now = env.now + 2 * env.limits.disk_patience;
        assert!(disk.has_trouble(&env) && !disk.is_synced(first));
        disk.handle_synced(&env, &mut out, first);
        assert!(!disk.has_trouble(&env) && disk.is_synced(first) && !disk.is_synced(later));
    }
}
