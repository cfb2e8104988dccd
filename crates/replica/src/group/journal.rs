//! A replica's share of the node's log on disk: what it writes there, what waits for the sync, and what
//! it gives back.

use std::collections::VecDeque;

use embedps_protocol::peer::{Body, RaftKind};
use embedps_protocol::{Command, Entry, ReplicaId};

use super::{Replica, Stage};
use crate::context::Context;
use crate::disk::{Damaged, LogOp, Meta, Origin, Record, Ticket};

/// Beyond this many messages waiting for the disk, more are dropped, as the network might drop them.
const MAX_HELD_MESSAGES: usize = 1024;
/// The newest entries that are kept in any case take at most this many times `replication_bytes`.
const MAX_NEWEST_WINDOWS: usize = 16;
/// The least log that calls for a checkpoint is tracked in this many steps.
const OFFSET_STEPS: u64 = 64;

#[derive(Default)]
pub(super) struct Journal {
    /// Whether entries go to the disk. Not in memory mode, and not before a copy is whole.
    open: bool,
    /// Of the last write, and of the last that changed the term, the vote or the members.
    last_write: Ticket,
    last_meta_write: Ticket,
    /// Whether entries have been written without the commit index that came with them.
    commit_unsaved: bool,
    /// Writes under way, and the end of the log after each.
    unsynced: VecDeque<(Ticket, u64)>,
    held: VecDeque<(Ticket, ReplicaId, Body)>,
    /// Some indexes, each with the offset in the node's log at which it was written.
    offsets: VecDeque<(u64, u64)>,
    reading: Option<Ticket>,
    /// The disk has given up the entries to here. Those that the log still has are all in memory.
    trimmed: u64,
}

impl Journal {
    /// For a log found on the disk.
    pub(super) fn reopened() -> Self {
        Self { open: true, offsets: [(0, 0)].into(), ..Self::default() }
    }

    pub(super) fn is_open(&self) -> bool {
        self.open
    }

    pub(super) fn drop_held_messages(&mut self) {
        self.held.clear();
    }

    pub(super) fn holds_message_for(&self, id: ReplicaId) -> bool {
        self.held.iter().any(|(_, to, _)| *to == id)
    }

    pub(super) fn awaits_sync(&self) -> bool {
        !self.unsynced.is_empty() || !self.held.is_empty()
    }
}

impl Replica {
    /// Writes `self.meta`. Call it whenever anything but the commit index has changed.
    pub(super) fn save_meta(&mut self, cx: &mut Context) {
        self.write_meta(cx);
        self.journal.last_meta_write = self.journal.last_write;
    }

    fn write_meta(&mut self, cx: &mut Context) {
        if self.durable
            && !matches!(self.stage, Stage::Invited { .. } | Stage::Founding | Stage::Gone(_))
            && self.takeover.is_none()
        {
            self.journal.last_write = cx.write(Record::Meta(self.shard, self.meta.clone()));
        }
        self.journal.commit_unsaved = false;
    }

    pub(super) fn is_meta_synced(&self, cx: &Context) -> bool {
        cx.is_synced(self.journal.last_meta_write)
    }

    /// Adds the entry to the log, in place of any from its index on.
    pub(super) fn append(&mut self, cx: &mut Context, entry: Entry) {
        let index = entry.position.index;
        cx.links.count_logged(entry.cost_bytes());
        if self.journal.open {
            self.write_entry(cx, entry.clone());
        }
        let log = self.engine.log_mut();
        log.append(entry);
        if !self.journal.open {
            log.synced = index;
        }
    }

    fn write_entry(&mut self, cx: &mut Context, entry: Entry) {
        let index = entry.position.index;
        // The commit index goes into the same write. With it, a log never holds two changes of members
        // without knowing that the first is committed.
        let commit = self.meta.commit.min(index);
        let is_change = matches!(entry.command, Command::Members { .. });
        let journal = &mut self.journal;
        while journal.offsets.back().is_some_and(|(from, _)| *from >= index) {
            journal.offsets.pop_back();
        }
        let step = cx.limits.min_checkpoint_log_bytes / OFFSET_STEPS;
        if journal.offsets.back().is_none_or(|(_, offset)| cx.log_offset - offset >= step) {
            journal.offsets.push_back((index, cx.log_offset));
        }
        journal.last_write = cx.write(Record::Entry(self.shard, entry));
        journal.unsynced.iter_mut().for_each(|(_, end)| *end = (*end).min(index - 1));
        if journal.unsynced.back().is_some_and(|(ticket, _)| *ticket == journal.last_write) {
            journal.unsynced.pop_back();
        }
        journal.unsynced.push_back((journal.last_write, index));
        journal.commit_unsaved = true;
        if is_change {
            cx.write(Record::Meta(self.shard, Meta { commit, ..self.meta.clone() }));
        }
    }

    /// Starts the replica's log on the disk afresh. Unless it starts from a copy, with the entries after the origin.
    pub(super) fn restart_journal(&mut self, cx: &mut Context, origin: Origin) {
        self.meta.origin = origin;
        if !self.durable {
            return;
        }
        cx.write(Record::Clear(self.shard));
        self.journal = Journal { open: !matches!(origin, Origin::Copy(_)), ..Journal::default() };
        self.save_meta(cx);
        if self.journal.open {
            let log = self.engine.log_mut();
            log.compact(origin.position().index);
            log.synced = origin.position().index;
            self.rewrite_entries(cx);
        }
    }

    /// Clears the replica from the disk. From now on its log is what it has in memory.
    pub(super) fn close_journal(&mut self, cx: &mut Context) {
        let cleared = cx.write(Record::Clear(self.shard));
        self.journal = Journal { last_write: cleared, last_meta_write: cleared, ..Journal::default() };
        let log = self.engine.log_mut();
        log.synced = log.last().index;
        log.compact(log.cached_from() - 1);
    }

    /// No checkpoint frees uncommitted entries. If they alone hold on to the start of the node's log, they are
    /// written again at its end. Otherwise a shard without a majority would fill the log for all others.
    pub(crate) fn carry_uncommitted_forward(&mut self, cx: &mut Context) {
        if self.applied > self.checkpoints.covered() || !self.is_established() {
            return;
        }
        self.trim(cx, usize::MAX, 0);
        if self.base_on_disk() == self.applied && !self.journal.awaits_sync() {
            cx.cover("uncommitted entries written again");
            self.rewrite_entries(cx);
        }
    }

    fn rewrite_entries(&mut self, cx: &mut Context) {
        let entries: Vec<Entry> = self.log().cached_after(self.base_on_disk()).cloned().collect();
        self.journal.offsets.clear();
        entries.into_iter().for_each(|entry| self.write_entry(cx, entry));
    }

    /// Sends the message once all that this replica has written so far is durable, and its rows keep up.
    pub(super) fn send_after_sync(&mut self, cx: &mut Context, to: ReplicaId, body: Body) {
        if cx.is_synced(self.journal.last_write) && self.journal.held.is_empty() && !self.has_backlog(cx) {
            self.release(cx, to, body);
        } else {
            self.hold_until_synced(to, body);
        }
    }

    pub(super) fn hold_until_synced(&mut self, to: ReplicaId, body: Body) {
        if self.journal.held.len() < MAX_HELD_MESSAGES {
            self.journal.held.push_back((self.journal.last_write, to, body));
        }
    }

    /// Whether many committed entries wait for the rows. A follower then holds back its confirmations,
    /// which slows its leader down before anything has to be dropped and sent again.
    fn has_backlog(&self, cx: &Context) -> bool {
        let committed_bytes = self.log().cached_bytes_between(self.applied, self.meta.commit);
        self.engine.is_in_group() && committed_bytes > cx.limits.replication_bytes / 2
    }

    pub(super) fn take_synced(&mut self, cx: &mut Context) {
        self.former_life = self.former_life.filter(|_| !self.is_meta_synced(cx));
        while let Some((_, end)) = self.journal.unsynced.pop_front_if(|(ticket, _)| cx.is_synced(*ticket)) {
            let log = self.engine.log_mut();
            log.synced = log.synced.max(end);
        }
        self.commit_early(cx);
        while !self.has_backlog(cx)
            && let Some((_, to, body)) = self.journal.held.pop_front_if(|(ticket, ..)| cx.is_synced(*ticket))
        {
            self.release(cx, to, body);
        }
    }

    /// Sends a message that has nothing more to wait for.
    pub(super) fn release(&mut self, cx: &mut Context, to: ReplicaId, mut body: Body) {
        match &mut body {
            Body::Raft(message) if message.kind == RaftKind::Append => {
                self.peers
                    .get_mut(to)
                    .into_iter()
                    .for_each(|it| it.append_round = Some(cx.links.rounds.newest()));
            }
            Body::Raft(message) if message.kind == RaftKind::AppendResponse && self.is_meta_synced(cx) => {
                message.commit = self.log().position(self.known_commit()).unwrap_or(message.commit);
            }
            _ => {}
        }
        self.send(cx, to, body);
    }

    /// Saves the commit index beside the new entries of a turn.
    pub(crate) fn save_commit(&mut self, cx: &mut Context) {
        if self.journal.commit_unsaved && cx.has_writes() {
            self.write_meta(cx);
        }
    }

    /// Reads back an entry that was missed.
    pub(super) fn read_back_wanted(&mut self, cx: &mut Context) {
        if let Some(from) = self.log().wanted.take()
            && self.journal.reading.is_none()
            && from > self.log().base().index
        {
            self.read_back(cx, from, cx.queue_bound(cx.limits.replication_bytes / 2));
        }
    }

    pub(super) fn read_back(&mut self, cx: &mut Context, from: u64, max_bytes: usize) {
        let to = self.log().cached_from() - 1;
        if self.journal.reading.is_none() && from <= to {
            let ticket = cx.ticket();
            self.journal.reading = Some(ticket);
            cx.log(LogOp::Read { shard: self.shard, ticket, from, to, max_bytes });
        }
    }

    pub(crate) fn handle_entries(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        entries: Result<Vec<Entry>, Damaged>,
    ) {
        if self.journal.reading.take_if(|reading| *reading == ticket).is_some() {
            match entries {
                Ok(entries) => {
                    cx.cover("entries read back from the disk");
                    self.engine.log_mut().add_read_back(entries);
                }
                Err(Damaged) => self.give_up(cx, "an entry of its log is damaged"),
            }
        }
    }

    /// How much the node has written to its log since this replica's entry after `index`.
    pub(super) fn log_bytes_after(&self, cx: &Context, index: u64) -> u64 {
        if !self.journal.open || index >= self.log().last().index {
            return 0;
        }
        let offsets = &self.journal.offsets;
        let at = offsets.partition_point(|(from, _)| *from <= index + 1).saturating_sub(1);
        offsets.get(at).map_or(0, |(_, offset)| cx.log_offset - offset)
    }

    /// How much of the node's log this replica keeps on the disk.
    pub(crate) fn pinned_log_bytes(&self, cx: &Context) -> u64 {
        self.log_bytes_after(cx, self.base_on_disk())
    }

    pub(crate) fn entries_on_disk(&self) -> u64 {
        if self.journal.open { self.log().last().index.saturating_sub(self.base_on_disk()) } else { 0 }
    }

    fn base_on_disk(&self) -> u64 {
        self.log().base().index.max(self.journal.trimmed)
    }

    pub(crate) fn uncommitted_log_bytes(&self) -> u64 {
        if self.journal.open { self.log().cached_bytes_after(self.meta.commit) as u64 } else { 0 }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.log().cache_bytes()
    }

    /// Frees the entries that nobody needs. Those that only a lagging replica needs stay within these
    /// bounds; beyond them it will have to take a copy.
    ///
    /// The newest stay in any case for a replica that answers. Otherwise small bounds could send it from
    /// one copy into the next for ever, though it is fast enough to keep up.
    pub(crate) fn trim(&mut self, cx: &mut Context, keep_cache_bytes: usize, keep_log_bytes: u64) {
        let done = self.applied.min(self.log().synced);
        let others = self.meta.members.members().filter(|member| member.id != self.meta.id);
        let others = others.filter_map(|member| self.peers.get(member.id)).filter(|peer| !peer.absent);
        let answering = others.clone().filter(|peer| peer.heard_within(cx.election_timeout(), cx.now));
        let answering_have = answering.map(|peer| peer.progress).fold(done, u64::min);
        // In memory, a silent replica that the log no longer reaches must take a copy, whatever is kept for it.
        let reachable = others
            .map(|peer| peer.progress)
            .filter(|index| self.durable || *index >= self.log().base().index);
        let all_have = reachable.fold(answering_have, u64::min);
        let not_new = self.applied_lately.front().copied().unwrap_or(0).max(answering_have).min(done);

        // Only a leader can bring a silent replica up to date. And new memory is dear just when a node is missing:
        // in a virtual machine, touching it for the first time can take half a core.
        let leader = self.engine.leader().and_then(|id| self.peers.get(id));
        let is_led = leader.is_some_and(|leader| leader.heard_within(cx.election_timeout(), cx.now));

        let log = self.engine.log_mut();
        log.evict(if is_led { answering_have } else { all_have }, 0);
        log.evict(not_new, keep_cache_bytes);
        log.evict(
            done,
            keep_cache_bytes.max(cx.queue_bound(MAX_NEWEST_WINDOWS * cx.limits.replication_bytes)),
        );
        log.evict_read_back(all_have);
        if !self.journal.open {
            return log.compact(log.cached_from() - 1);
        }
        let unneeded = if self.pinned_log_bytes(cx) > keep_log_bytes { not_new } else { all_have };
        self.trim_disk(cx, self.checkpoints.covered().min(unneeded));
        // A small disk is no reason to send a replica into a copy while the entries that it lacks fit in memory.
        let log = self.engine.log_mut();
        log.compact(self.journal.trimmed.min(answering_have.max(log.cached_from() - 1)));
    }

    fn trim_disk(&mut self, cx: &mut Context, through: u64) {
        if through <= self.base_on_disk() {
            return;
        }
        self.journal.trimmed = through;
        let offsets = &mut self.journal.offsets;
        if through == self.engine.log().last().index {
            offsets.clear();
        }
        while offsets.get(1).is_some_and(|(from, _)| *from <= through + 1) {
            offsets.pop_front();
        }
        cx.log(LogOp::Trim { shard: self.shard, through });
    }
}
