//! The books of a replica's share of the node's log on disk: which writes are under way, which messages wait for them,
//! and where its entries lie.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embedps_protocol::peer::Body;
use embedps_protocol::{ReplicaId, Time};

use crate::context::Env;
use crate::disk::Ticket;

/// Beyond this many messages waiting for the disk, more are dropped, as the network might drop them.
const MAX_HELD_MESSAGES: usize = 1024;
/// Room for more is given back, since a node may have hundreds of replicas.
const USUAL_HELD_MESSAGES: usize = 4;
/// The least log that calls for a checkpoint is tracked in this many steps.
const OFFSET_STEPS: u64 = 64;

/// Where and when an entry was written.
#[derive(Clone, Copy, Default)]
struct Written {
    index: u64,
    /// In the node's log.
    offset: u64,
    /// The replica's [own](Journal::written_bytes) before it.
    own_bytes: u64,
    at: Time,
}

#[derive(Default)]
pub(crate) struct Journal {
    /// Whether entries go to the disk. Not in memory mode, and not before a copy is whole.
    open: bool,
    /// Of the last write, and of the last that changed the term, the vote or the members.
    last_write: Ticket,
    last_meta_write: Ticket,
    /// Likewise, but for the members. Only this holds heartbeats back, or each change of members on a slow disk would depose the leader.
    last_own_meta_write: Ticket,
    /// Whether entries have been written without the commit index that came with them.
    commit_unsaved: bool,
    /// Writes under way, and the end of the log after each.
    unsynced: VecDeque<(Ticket, u64)>,
    held: VecDeque<(Ticket, ReplicaId, Body)>,
    /// Of some entries, in their order.
    offsets: VecDeque<Written>,
    /// Of all entries that this process has written.
    written_bytes: u64,
    reading: Option<Ticket>,
    /// The disk has given up the entries to here. Those that the log still has are all in memory.
    trimmed: u64,
    /// Some entry up to here could not be read back.
    damaged_through: u64,
}

impl Journal {
    /// For a log that starts afresh on the disk.
    pub(super) fn opened() -> Self {
        Self { open: true, ..Self::default() }
    }

    /// For a log in memory, once that write has cleared it from the disk.
    pub(super) fn closed(cleared: Ticket) -> Self {
        Self {
            last_write: cleared,
            last_meta_write: cleared,
            last_own_meta_write: cleared,
            ..Self::default()
        }
    }

    /// For a log found on the disk.
    pub(super) fn reopened() -> Self {
        Self { open: true, offsets: [Written::default()].into(), ..Self::default() }
    }

    pub(crate) fn is_open(&self) -> bool {
        self.open
    }

    pub(super) fn drop_held_messages(&mut self) {
        self.held.clear();
    }

    pub(crate) fn holds_message_for(&self, id: ReplicaId) -> bool {
        self.held.iter().any(|(_, to, _)| *to == id)
    }

    pub(crate) fn awaits_sync(&self) -> bool {
        !self.unsynced.is_empty() || !self.held.is_empty()
    }

    pub(crate) fn last_write(&self) -> Ticket {
        self.last_write
    }

    pub(crate) fn last_meta_write(&self) -> Ticket {
        self.last_meta_write
    }

    pub(crate) fn last_own_meta_write(&self) -> Ticket {
        self.last_own_meta_write
    }

    pub(crate) fn is_commit_unsaved(&self) -> bool {
        self.commit_unsaved
    }

    /// The commit index has been written, or needs no writing.
    pub(super) fn saved_commit(&mut self, write: Option<Ticket>) {
        self.last_write = write.unwrap_or(self.last_write);
        self.commit_unsaved = false;
    }

    /// The last write has changed the term, the vote or what the replica knows of lives and of its disk.
    pub(super) fn changed_meta(&mut self) {
        (self.last_meta_write, self.last_own_meta_write) = (self.last_write, self.last_write);
    }

    pub(super) fn changed_members(&mut self) {
        self.last_meta_write = self.last_write;
    }

    /// The entry at `index` has been written to these `bytes` of the node's log, in place of any from that index on.
    pub(super) fn wrote_entry(&mut self, env: &Env, write: Ticket, index: u64, bytes: Range<u64>) {
        while self.offsets.back().is_some_and(|it| it.index >= index) {
            self.offsets.pop_back();
        }
        let step = env.limits.min_checkpoint_log_bytes / OFFSET_STEPS;
        let offset = bytes.start;
        if self.offsets.back().is_none_or(|last| offset - last.offset >= step) {
            self.offsets.push_back(Written { index, offset, own_bytes: self.written_bytes, at: env.now });
        }
        self.written_bytes += bytes.end - bytes.start;
        self.unsynced.iter_mut().for_each(|(_, end)| *end = (*end).min(index - 1));
        self.unsynced.pop_back_if(|(ticket, _)| *ticket == write);
        self.unsynced.push_back((write, index));
        (self.last_write, self.commit_unsaved) = (write, true);
    }

    /// The end of the log after the oldest write, once that is synced.
    pub(super) fn pop_synced(&mut self, is_synced: impl Fn(Ticket) -> bool) -> Option<u64> {
        self.unsynced.pop_front_if(|(ticket, _)| is_synced(*ticket)).map(|(_, end)| end)
    }

    pub(crate) fn holds_messages(&self) -> bool {
        !self.held.is_empty()
    }

    /// Keeps the message until all that has been written so far is synced. A backlog of statuses asks for the same one many times.
    pub(super) fn hold(&mut self, to: ReplicaId, body: Body) {
        let last = self.held.iter().rfind(|(_, other, _)| *other == to);
        if self.held.len() < MAX_HELD_MESSAGES && last.is_none_or(|(.., last)| *last != body) {
            self.held.push_back((self.last_write, to, body));
        }
    }

    pub(super) fn pop_released(&mut self, is_synced: impl Fn(Ticket) -> bool) -> Option<(ReplicaId, Body)> {
        if self.held.is_empty() {
            self.held.shrink_to(USUAL_HELD_MESSAGES);
        }
        self.held.pop_front_if(|(ticket, ..)| is_synced(*ticket)).map(|(_, to, body)| (to, body))
    }

    pub(crate) fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    pub(super) fn begin_reading(&mut self, ticket: Ticket) {
        assert!(self.reading.replace(ticket).is_none(), "one read at a time");
    }

    /// Returns whether that read is still awaited.
    pub(super) fn finish_reading(&mut self, ticket: Ticket) -> bool {
        self.reading.take_if(|reading| *reading == ticket).is_some()
    }

    /// An offset in the node's log that is no later than the entry after `index`.
    pub(crate) fn offset_after(&self, index: u64) -> Option<u64> {
        let at = self.offsets.partition_point(|it| it.index <= index + 1).saturating_sub(1);
        self.offsets.get(at).map(|it| it.offset)
    }

    /// The entries after `index` take at least so many bytes, and the first is at least so old.
    pub(crate) fn written_after(&self, now: Time, index: u64) -> (u64, Duration) {
        let next = self.offsets.get(self.offsets.partition_point(|it| it.index <= index));
        next.map_or((0, Duration::ZERO), |it| (self.written_bytes - it.own_bytes, now - it.at))
    }

    /// All entries are about to be written again.
    pub(super) fn forget_offsets(&mut self) {
        self.offsets.clear();
    }

    pub(super) fn note_damage(&mut self, through: u64) {
        self.damaged_through = through;
    }

    pub(crate) fn damaged_through(&self) -> u64 {
        self.damaged_through
    }

    pub(crate) fn trimmed(&self) -> u64 {
        self.trimmed
    }

    pub(super) fn trim(&mut self, through: u64, last_index: u64) {
        self.trimmed = through;
        if through == last_index {
            self.offsets.clear();
        }
        while self.offsets.get(1).is_some_and(|it| it.index <= through + 1) {
            self.offsets.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sync_of_entries_that_were_replaced_does_not_count_for_their_replacements() {
        let (mut journal, env) = (Journal::opened(), crate::testing::Scene::new().env);
        for (write, index) in [(1, 5), (1, 6), (1, 7), (2, 6)] {
            journal.wrote_entry(&env, Ticket(write), index, 0..0);
        }
        assert_eq!(journal.pop_synced(|write| write == Ticket(1)), Some(5));
        assert_eq!(journal.pop_synced(|write| write == Ticket(1)), None);
        assert_eq!(journal.pop_synced(|_| true), Some(6));
        assert!(!journal.awaits_sync());
    }
}
