//! A replica's share of the node's log on disk: what it writes there, what waits for the sync, and what
//! it gives back.

use embedps_protocol::peer::{Body, RaftKind};
use embedps_protocol::{Command, Entry, ReplicaId};

use super::given_up::clear_record;
use super::{Read, Replica, Stage};
use crate::context::Context;
use crate::disk::{Damaged, LogOp, Meta, Origin, Record, Ticket};
use crate::push::Journal;

/// The newest entries that are kept in any case take at most this many times `replication_bytes`.
const MAX_NEWEST_WINDOWS: usize = 16;

impl Replica {
    /// Writes `self.meta`. Call it whenever anything but the commit index has changed.
    pub(super) fn save_meta(&mut self, cx: &mut Context) {
        self.write_meta(cx);
        self.journal.changed_meta();
    }

    fn write_meta(&mut self, cx: &mut Context) {
        let is_on_disk = self.durable
            && !matches!(self.stage, Stage::Invited { .. } | Stage::Founding | Stage::Gone(_))
            && self.takeover.is_none()
            && !cx.given_up.has_record(self.shard);
        self.journal.saved_commit(is_on_disk.then(|| cx.write(Record::Meta(self.shard, self.meta.clone()))));
    }

    /// Adds the entry to the log, in place of any from its index on. Those are uncommitted, since a later leader lacks them.
    pub(super) fn append(&mut self, cx: &mut Context, entry: Entry) {
        let index = entry.position.index;
        cx.links.count_logged(entry.cost_bytes());
        if self.journal.is_open() {
            self.write_entry(cx, entry.clone());
        }
        let log = self.engine.log_mut();
        log.append(entry);
        if !self.journal.is_open() {
            log.synced = index;
        }
    }

    fn write_entry(&mut self, cx: &mut Context, entry: Entry) {
        let index = entry.position.index;
        // The commit index goes into the same write. With it, a log never holds two changes of members
        // without knowing that the first is committed.
        let commit = self.meta.commit.min(index);
        let is_change = matches!(entry.command, Command::Members { .. });
        let offset = cx.disk.log_offset();
        let write = cx.write(Record::Entry(self.shard, entry));
        self.journal.wrote_entry(write, index, offset, &cx.limits);
        if is_change {
            cx.write(Record::Meta(self.shard, Meta { commit, ..self.meta.clone() }));
        }
    }

    /// Starts the replica's log on the disk afresh. Unless it starts from a copy, with the entries after the origin.
    ///
    /// The record that this erases is of no more use: a checkpoint that the operator has ordered covers it, or the replica
    /// is about to [copy](Self::hollow_out), or it holds no entry yet.
    pub(super) fn restart_journal(&mut self, cx: &mut Context, origin: Origin) {
        self.meta.origin = if self.is_retiring() { Origin::Retiring(origin.position()) } else { origin };
        // In memory mode too, it takes the place of a replica that was given up, once it has all its rows.
        let has_forerunner = cx.given_up.has_record(self.shard);
        let is_copy = matches!(origin, Origin::Copy(_));
        if !is_copy && (has_forerunner || self.durable) {
            clear_record(cx, self.shard);
        } else if !is_copy {
            cx.rereads.forget(self.shard);
        } else if !has_forerunner {
            // A checkpoint that could not be read stays until the copy is whole, and so it is still tried.
            cx.rereads.forget_outlines(self.shard);
            if self.durable {
                cx.write(Record::Clear(self.shard));
            }
        }
        if !self.durable {
            return;
        }
        self.journal = if matches!(origin, Origin::Copy(_)) { Journal::default() } else { Journal::opened() };
        self.save_meta(cx);
        if self.journal.is_open() {
            let log = self.engine.log_mut();
            log.compact(origin.position().index);
            log.synced = origin.position().index;
            self.rewrite_entries(cx);
        }
    }

    /// Clears the replica from the disk. From now on its log is what it has in memory. That is all that memory mode
    /// promises once a majority is there, and the checkpoint of its stop stays.
    pub(super) fn close_journal(&mut self, cx: &mut Context) {
        let cleared = clear_record(cx, self.shard);
        self.journal = Journal::closed(cleared);
        let log = self.engine.log_mut();
        log.synced = log.last().index;
        log.compact(log.cached_from() - 1);
    }

    /// No checkpoint frees uncommitted entries. If they alone hold on to the start of the node's log, they are
    /// written again at its end. Otherwise a shard without a majority would fill the log for all others.
    pub(crate) fn carry_uncommitted_forward(&mut self, cx: &mut Context) {
        if self.machine.applied() > self.checkpoints.covered() || !self.is_established() {
            return;
        }
        self.trim(cx, usize::MAX, 0);
        if self.base_on_disk() == self.machine.applied() && !self.journal.awaits_sync() {
            cx.cover("uncommitted entries written again");
            self.rewrite_entries(cx);
        }
    }

    fn rewrite_entries(&mut self, cx: &mut Context) {
        let entries: Vec<Entry> = self.log().cached_after(self.base_on_disk()).cloned().collect();
        self.journal.forget_offsets();
        entries.into_iter().for_each(|entry| self.write_entry(cx, entry));
    }

    /// Sends the message once all that this replica has written so far is durable, and its rows keep up.
    pub(super) fn send_after_sync(&mut self, cx: &mut Context, to: ReplicaId, body: Body) {
        if cx.disk.is_synced(self.journal.last_write())
            && !self.journal.holds_messages()
            && !self.view(cx).has_backlog()
        {
            self.release(cx, to, body);
        } else {
            self.journal.hold(to, body);
        }
    }

    pub(super) fn take_synced(&mut self, cx: &mut Context) {
        self.former_life = self.former_life.filter(|_| !self.view(cx).is_meta_synced());
        while let Some(end) = self.journal.pop_synced(|write| cx.disk.is_synced(write)) {
            let log = self.engine.log_mut();
            log.synced = log.synced.max(end);
        }
        self.commit_early(cx);
        while !self.view(cx).has_backlog()
            && let Some((to, body)) = self.journal.pop_released(|write| cx.disk.is_synced(write))
        {
            self.release(cx, to, body);
        }
    }

    /// Sends a message that has nothing more to wait for.
    pub(super) fn release(&mut self, cx: &mut Context, to: ReplicaId, mut body: Body) {
        match &mut body {
            Body::Raft(message) if message.kind == RaftKind::Append => {
                if let Some(peer) = self.peers.get_mut(to) {
                    peer.append_round = Some(cx.links.rounds.newest());
                    message
                        .entries
                        .last()
                        .into_iter()
                        .for_each(|it| peer.stopwatch.send(cx.now, it.position.index));
                }
            }
            Body::Raft(message)
                if message.kind == RaftKind::AppendResponse && self.view(cx).is_meta_synced() =>
            {
                message.commit = self.log().position(self.view(cx).known_commit()).unwrap_or(message.commit);
            }
            Body::Tell { .. } => {
                let vias = self.peers.get_mut(to).map(|peer| std::mem::take(&mut peer.asked_via));
                self.forward(cx, to, &body, vias.iter().flatten());
            }
            _ => {}
        }
        self.send(cx, to, body);
    }

    /// Saves the commit index beside the new entries of a turn.
    pub(crate) fn save_commit(&mut self, cx: &mut Context) {
        if self.journal.is_commit_unsaved() && cx.disk.has_writes() {
            self.write_meta(cx);
        }
    }

    /// Reads an entry back from the disk, if one was needed and was not in memory.
    pub(super) fn read_back_wanted(&mut self, cx: &mut Context) {
        if let Some(from) = self.log().wanted.take()
            && !self.journal.is_reading()
            && self.damage_on_disk().is_none()
            && from > self.log().base().index
        {
            self.read_back(cx, from, cx.queue_bound(cx.limits.replication_bytes / 2 * self.windows(cx)));
        }
    }

    pub(super) fn read_back(&mut self, cx: &mut Context, from: u64, max_bytes: usize) {
        let to = self.log().cached_from() - 1;
        if !self.journal.is_reading() && from <= to {
            if !cx.buffers.read_backs.begin(&cx.env.limits, self.shard) {
                return self.log().wanted.set(Some(from));
            }
            let ticket = cx.out.ticket();
            self.journal.begin_reading(ticket);
            self.last_read = Read::Entries { from, to, max_bytes };
            cx.log(LogOp::Read { shard: self.shard, ticket, from, to, max_bytes });
        }
    }

    pub(crate) fn is_reading_back(&self) -> bool {
        self.journal.is_reading()
    }

    /// What it has read back, and has yet to send or to apply.
    pub(crate) fn read_back_bytes(&self) -> usize {
        let is_replaying = matches!(self.stage, Stage::Replaying);
        self.log().read_back_bytes() + if is_replaying { self.machine.rows().applying_bytes() } else { 0 }
    }

    pub(crate) fn let_go_of_read_backs(&mut self) {
        self.engine.log_mut().evict_read_back(u64::MAX);
    }

    /// Of the entries that wait for this follower's own disk or rows, and for no other node.
    pub(crate) fn followed_bytes(&self, cx: &Context) -> usize {
        let log = self.log();
        let committed_bytes = log.cached_bytes_between(self.machine.applied(), self.view(cx).known_commit());
        let bytes =
            log.cached_bytes_after(log.synced) + committed_bytes + self.machine.rows().applying_bytes();
        if self.leader.is_some() { 0 } else { bytes }
    }

    pub(crate) fn handle_entries(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        entries: Result<Vec<Entry>, Damaged>,
    ) {
        if self.journal.finish_reading(ticket) {
            cx.buffers.read_backs.finish(entries.iter().flatten().map(Entry::cost_bytes).sum());
            match entries {
                Ok(entries) => {
                    cx.cover("entries read back from the disk");
                    self.engine.log_mut().add_read_back(entries);
                }
                // The rows have that entry, and may be its last copy.
                Err(Damaged) if matches!(self.stage, Stage::Whole | Stage::Joined { .. }) => {
                    tracing::warn!(shard = %self.shard, "writing a checkpoint in place of a damaged part of the log");
                    cx.cover("damaged entry replaced by a checkpoint");
                    self.journal.note_damage(self.log().cached_from() - 1);
                    if self.is_checkpointing() {
                        self.disown_checkpoints(cx);
                    }
                }
                Err(Damaged) => self.give_up(cx, "an entry of its log is damaged"),
            }
        }
    }

    /// The index through which the disk must give up its entries to be rid of a damaged one.
    fn damage_on_disk(&self) -> Option<u64> {
        Some(self.journal.damaged_through()).filter(|through| *through > self.base_on_disk())
    }

    /// Drops the entries up to a damaged one, as soon as a checkpoint covers them. Whoever lacks them then takes a copy.
    pub(super) fn outgrow_damage(&mut self, cx: &mut Context) {
        match self.damage_on_disk().filter(|_| self.is_established()) {
            Some(through) if self.checkpoints.covered() >= through => self.trim_disk(cx, through),
            Some(_) => self.begin_urgent_checkpoint(cx),
            None => {}
        }
    }

    /// How much the node has written to its log since this replica's entry after `index`.
    pub(super) fn log_bytes_after(&self, cx: &Context, index: u64) -> u64 {
        if !self.journal.is_open() || index >= self.log().last().index {
            return 0;
        }
        self.journal.offset_after(index).map_or(0, |offset| cx.disk.log_offset() - offset)
    }

    /// How much of the node's log this replica keeps on the disk.
    pub(crate) fn pinned_log_bytes(&self, cx: &Context) -> u64 {
        self.log_bytes_after(cx, self.base_on_disk())
    }

    pub(crate) fn entries_on_disk(&self) -> u64 {
        if self.journal.is_open() { self.log().last().index.saturating_sub(self.base_on_disk()) } else { 0 }
    }

    fn base_on_disk(&self) -> u64 {
        self.log().base().index.max(self.journal.trimmed())
    }

    pub(crate) fn uncommitted_log_bytes(&self) -> u64 {
        if self.journal.is_open() { self.log().cached_bytes_after(self.meta.commit) as u64 } else { 0 }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.log().cache_bytes()
    }

    /// Frees the entries that nobody needs. Those that only a lagging replica needs stay within these
    /// bounds; beyond them it will have to take a copy.
    ///
    /// The newest stay in memory in any case, for a replica that answers. Otherwise small bounds could send it from
    /// one copy into the next for ever, though it is fast enough to keep up.
    pub(crate) fn trim(&mut self, cx: &mut Context, keep_cache_bytes: usize, keep_log_bytes: u64) {
        let done = self.machine.applied().min(self.log().synced);
        let others = self.meta.members.others(self.meta.id);
        let others = others.filter_map(|member| self.peers.get(member.id)).filter(|peer| !peer.absent);
        let answering = others.clone().filter(|peer| peer.heard_within(cx.election_timeout(), cx.now));
        let answering_have = answering.map(|peer| peer.progress).fold(done, u64::min);
        // In memory, a silent replica that the log no longer reaches must take a copy, whatever is kept for it.
        let reachable = others
            .map(|peer| peer.progress)
            .filter(|index| self.durable || *index >= self.log().base().index);
        let all_have = reachable.fold(answering_have, u64::min);
        let not_new = self.machine.applied_earlier().unwrap_or(0).max(answering_have).min(done);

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
        log.evict_read_back(answering_have);
        if !self.journal.is_open() {
            return log.compact(log.cached_from() - 1);
        }
        // Not even the newest stay on the disk: a log that they filled would take no entries at all.
        let unneeded = if self.pinned_log_bytes(cx) > keep_log_bytes { done } else { all_have };
        self.trim_disk(cx, self.checkpoints.covered().min(unneeded));
        // A small disk is no reason to send a replica into a copy while the entries that it lacks fit in memory.
        let log = self.engine.log_mut();
        log.compact(self.journal.trimmed().min(answering_have.max(log.cached_from() - 1)));
    }

    /// Only for entries that this replica's finished checkpoint covers.
    fn trim_disk(&mut self, cx: &mut Context, through: u64) {
        if through <= self.base_on_disk() {
            return;
        }
        self.journal.trim(through, self.log().last().index);
        cx.log(LogOp::Trim { shard: self.shard, through });
    }
}
