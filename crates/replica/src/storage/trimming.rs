//! How much of its log a replica keeps, in memory and on the disk.

use super::Storage;
use crate::consensus::Log;
use crate::context::{Disk, Env, Outbox};
use crate::disk::LogOp;
use crate::view::View;

/// The newest entries that are kept in any case take at most this many times `replication_bytes`.
const MAX_NEWEST_WINDOWS: usize = 16;

/// How far the log is of no more use to each who may need it.
pub(crate) struct TrimLimits {
    /// Applied and synced by this replica.
    done: u64,
    answering_have: u64,
    all_have: u64,
    not_new: u64,
    /// By its checkpoint.
    covered: u64,
    /// Whether it hears a leader other than itself.
    is_led: bool,
}

impl TrimLimits {
    pub(crate) fn of(view: &View, covered: u64) -> Self {
        let done = view.machine.applied().min(view.log().synced);
        let others = view.meta.members.others(view.meta.id);
        let others = others.filter_map(|member| view.peers.get(member.id)).filter(|peer| !peer.absent);
        let answering =
            others.clone().filter(|peer| peer.heard_within(view.env.election_timeout(), view.env.now));
        let answering_have = answering.map(|peer| peer.progress).fold(done, u64::min);
        // In memory, a silent replica that the log no longer reaches must take a copy, whatever is kept for it.
        let reachable = others
            .map(|peer| peer.progress)
            .filter(|index| view.is_durable || *index >= view.log().base().index);
        let all_have = reachable.fold(answering_have, u64::min);
        let not_new = view.machine.applied_earlier().unwrap_or(0).max(answering_have).min(done);

        // Only a leader can bring a silent replica up to date. And new memory is dear just when a node is missing:
        // in a virtual machine, touching it for the first time can take half a core.
        let leader = view.engine.leader().and_then(|id| view.peers.get(id));
        let is_led =
            leader.is_some_and(|leader| leader.heard_within(view.env.election_timeout(), view.env.now));
        Self { done, answering_have, all_have, not_new, covered, is_led }
    }
}

impl Storage {
    /// Frees the entries that nobody needs. Those that only a lagging replica needs stay within these
    /// bounds; beyond them it will have to take a copy.
    ///
    /// The newest stay in memory in any case, for a replica that answers. Otherwise small bounds could send it from
    /// one copy into the next for ever, though it is fast enough to keep up.
    pub(crate) fn trim(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        log: &mut Log,
        needs: TrimLimits,
        (keep_cache_bytes, keep_log_bytes): (usize, u64),
    ) {
        let TrimLimits { done, answering_have, all_have, not_new, covered, is_led } = needs;
        log.evict(if is_led { answering_have } else { all_have }, 0);
        log.evict(not_new, keep_cache_bytes);
        log.evict(
            done,
            keep_cache_bytes.max(env.queue_bound(MAX_NEWEST_WINDOWS * env.limits.replication_bytes)),
        );
        log.evict_read_back(answering_have);
        if self.aside.is_some() {
            return;
        }
        if !self.journal.is_open() {
            return log.compact(log.cached_from() - 1);
        }
        // Not even the newest stay on the disk: a log that they filled would take no entries at all.
        let unneeded = if self.pinned_log_bytes(disk, log) > keep_log_bytes { done } else { all_have };
        self.trim_disk(env, out, disk, log, covered.min(unneeded));
        // A small disk is no reason to send a replica into a copy while the entries that it lacks fit in memory.
        log.compact(self.journal.trimmed().min(answering_have.max(log.cached_from() - 1)));
    }

    /// Only for entries that this replica's finished checkpoint covers.
    pub(crate) fn trim_disk(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        log: &Log,
        through: u64,
    ) {
        if through <= self.base_on_disk(log) {
            return;
        }
        self.journal.trim(through, log.last().index);
        disk.log(env, out, LogOp::Trim { shard: self.shard, through });
    }

    /// The index through which the disk must give up its entries to be rid of a damaged one.
    pub(crate) fn damage_on_disk(&self, log: &Log) -> Option<u64> {
        Some(self.journal.damaged_through()).filter(|through| *through > self.base_on_disk(log))
    }

    /// How much the node has written to its log since this replica's entry after `index`.
    pub(crate) fn log_bytes_after(&self, disk: &Disk, log: &Log, index: u64) -> u64 {
        if !self.journal.is_open() || index >= log.last().index {
            return 0;
        }
        self.journal.offset_after(index).map_or(0, |offset| disk.log_offset() - offset)
    }

    /// How much of the node's log this replica keeps on the disk.
    pub(crate) fn pinned_log_bytes(&self, disk: &Disk, log: &Log) -> u64 {
        self.log_bytes_after(disk, log, self.base_on_disk(log))
    }

    pub(crate) fn entries_on_disk(&self, log: &Log) -> u64 {
        if self.journal.is_open() { log.last().index.saturating_sub(self.base_on_disk(log)) } else { 0 }
    }

    pub(crate) fn base_on_disk(&self, log: &Log) -> u64 {
        log.base().index.max(self.journal.trimmed())
    }
}
