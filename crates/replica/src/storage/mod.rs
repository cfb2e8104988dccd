//! A replica's share of the node's log on disk: what it writes there, what waits for the sync, and what
//! it gives back.

mod journal;
#[cfg(test)]
mod tests;
mod trimming;

use embedps_protocol::peer::Body;
use embedps_protocol::{Command, Entry, ReplicaId, ShardId, Time};

pub(crate) use self::journal::Journal;
pub(crate) use self::trimming::TrimLimits;
use crate::consensus::Log;
use crate::context::{Disk, Env, Outbox};
use crate::disk::{AsideId, AsideOp, LogOp, Meta, Record, Ticket};
use crate::erasure::{Files, Proof, erase};
use crate::given_up::{GivenUp, Read};

pub(crate) struct Storage {
    shard: ShardId,
    durable: bool,
    journal: Journal,
    last_read: Read,
    /// The files that `recover` has it load, if they were set aside.
    aside: Option<AsideId>,
    /// Whether `recover` has started it from the checkpoint in its place, without a log.
    is_salvaged: bool,
    /// The commit index that this process has last written.
    saved_commit: u64,
    /// When it last wrote an entry.
    written_at: Time,
}

impl Storage {
    pub(crate) fn new(shard: ShardId, durable: bool) -> Self {
        Self {
            shard,
            durable,
            journal: Journal::default(),
            last_read: Read::default(),
            aside: None,
            is_salvaged: false,
            saved_commit: 0,
            written_at: Time::default(),
        }
    }

    /// Whether the log is kept on the disk. In memory mode it is from a stop until the replica is back in its group.
    pub(crate) fn is_durable(&self) -> bool {
        self.durable
    }

    pub(crate) fn journal(&self) -> &Journal {
        &self.journal
    }

    /// If the replica is given up for an error of the disk, this is the read to repeat.
    pub(crate) fn last_read(&self) -> Read {
        self.last_read
    }

    pub(crate) fn note_read(&mut self, read: Read) {
        self.last_read = read;
    }

    pub(crate) fn make_durable(&mut self) {
        self.durable = true;
    }

    /// Goes on with the entries that were found on the disk.
    pub(crate) fn reopen(&mut self) {
        self.journal = Journal::reopened();
    }

    /// Reads its checkpoint and its entries from these files.
    pub(crate) fn open_aside(&mut self, id: AsideId) {
        self.aside = Some(id);
    }

    pub(crate) fn note_salvaged(&mut self) {
        self.is_salvaged = true;
    }

    pub(crate) fn is_salvaged(&self) -> bool {
        self.is_salvaged
    }

    pub(crate) fn written_at(&self) -> Time {
        self.written_at
    }

    pub(crate) fn aside(&self) -> Option<AsideId> {
        self.aside
    }

    /// Writes no more entries, and forgets what waits for the disk.
    pub(crate) fn abandon(&mut self) {
        (self.journal, self.aside) = Default::default();
    }

    /// Erases the replica's record, to begin anew. A copy writes no entries until it is whole.
    pub(crate) fn erase(
        &mut self,
        out: &mut Outbox,
        disk: &mut Disk,
        given_up: &mut GivenUp,
        is_copy: bool,
        proof: Proof,
    ) {
        // In memory mode too, it takes the place of a replica that was given up, once it has all its rows.
        let has_forerunner = given_up.has_record(self.shard);
        self.is_salvaged &= !is_copy;
        if !is_copy && (has_forerunner || self.durable) {
            given_up.clear_record(out, disk, self.shard, proof);
        } else if !is_copy {
            given_up.rereads.forget(self.shard);
        } else if !has_forerunner {
            // A checkpoint that could not be read stays until the copy is whole, and so it is still tried.
            given_up.rereads.forget_outlines(self.shard);
            if self.durable {
                erase(out, disk, Files::Record(self.shard), proof);
            }
        }
        if self.durable {
            self.journal = if is_copy { Journal::default() } else { Journal::opened() };
        }
    }

    /// Writes the entries after `index` into a log that has just begun anew.
    pub(crate) fn write_after(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        meta: &Meta,
        log: &mut Log,
        index: u64,
    ) {
        if self.journal.is_open() {
            log.compact(index);
            log.synced = index;
            self.rewrite_entries(env, out, disk, meta, log);
        }
    }

    /// As [`Self::save_commit`], for a change of which nobody may hear before it is synced.
    pub(crate) fn save_meta(&mut self, out: &mut Outbox, disk: &mut Disk, meta: Option<&Meta>) {
        self.save_commit(out, disk, meta);
        self.journal.changed_meta();
    }

    /// As [`Self::save_meta`], if only the members have changed.
    pub(crate) fn save_members(&mut self, out: &mut Outbox, disk: &mut Disk, meta: Option<&Meta>) {
        self.save_commit(out, disk, meta);
        self.journal.changed_members();
    }

    /// `meta` is `None` while the replica must leave no record.
    pub(crate) fn save_commit(&mut self, out: &mut Outbox, disk: &mut Disk, meta: Option<&Meta>) {
        self.saved_commit = meta.map_or(0, |it| it.commit);
        let record = meta.filter(|_| self.durable).map(|meta| Record::Meta(self.shard, meta.clone()));
        self.journal.saved_commit(record.map(|record| disk.write(out, record)));
    }

    /// Whether the disk has a committed update that it does not know to be, and no write is under way that later ones could follow.
    ///
    /// After a restart that update would pass for a deposed leader's. So members that have gone back to just before it would
    /// overrule it unnoticed, however long the lull had lasted.
    pub(crate) fn lags_behind_commit(&self, meta: &Meta, log: &Log) -> bool {
        self.journal.is_open()
            && !self.journal.awaits_sync()
            && self.saved_commit < meta.commit.min(log.last_update())
    }

    /// Tells the log how far it is synced.
    pub(crate) fn take_synced(&mut self, disk: &Disk, log: &mut Log) {
        while let Some(end) = self.journal.pop_synced(|write| disk.is_synced(write)) {
            log.synced = log.synced.max(end);
        }
    }

    /// Keeps the message until all that was written so far is synced.
    pub(crate) fn hold(&mut self, to: ReplicaId, body: Body) {
        self.journal.hold(to, body);
    }

    pub(crate) fn pop_released(&mut self, disk: &Disk) -> Option<(ReplicaId, Body)> {
        self.journal.pop_released(|write| disk.is_synced(write))
    }

    pub(crate) fn drop_held_messages(&mut self) {
        self.journal.drop_held_messages();
    }

    /// Returns whether that was the read that it waits for.
    pub(crate) fn finish_reading(&mut self, ticket: Ticket) -> bool {
        self.journal.finish_reading(ticket)
    }

    /// Some entry that is not in memory could not be read back.
    pub(crate) fn note_damage(&mut self, log: &Log) {
        self.journal.note_damage(log.cached_from() - 1);
    }

    /// Adds the entry to the log, in place of any from its index on. Those are uncommitted, since a later leader lacks them.
    pub(crate) fn append(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        meta: &Meta,
        log: &mut Log,
        entry: Entry,
    ) {
        let index = entry.position.index;
        if self.journal.is_open() {
            self.write_entry(env, out, disk, meta, entry.clone());
        }
        log.append(entry);
        if !self.journal.is_open() {
            log.synced = index;
        }
    }

    fn write_entry(&mut self, env: &Env, out: &mut Outbox, disk: &mut Disk, meta: &Meta, entry: Entry) {
        let index = entry.position.index;
        // The commit index goes into the same write. With it, a log never holds two changes of members
        // without knowing that the first is committed.
        let commit = meta.commit.min(index);
        let is_change = matches!(entry.command, Command::Members { .. });
        let offset = disk.log_offset();
        self.written_at = env.now;
        let write = disk.write(out, Record::Entry(self.shard, entry));
        self.journal.wrote_entry(env, write, index, offset..disk.log_offset());
        if is_change {
            disk.write(out, Record::Meta(self.shard, Meta { commit, ..meta.clone() }));
        }
    }

    pub(crate) fn rewrite_entries(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        meta: &Meta,
        log: &Log,
    ) {
        let entries: Vec<Entry> = log.cached_after(self.base_on_disk(log)).cloned().collect();
        self.journal.forget_offsets();
        entries.into_iter().for_each(|entry| self.write_entry(env, out, disk, meta, entry));
    }

    /// Clears the replica from the disk. From now on its log is what it has in memory. That is all that memory mode
    /// promises once a majority is there, and the checkpoint of its stop stays.
    pub(crate) fn close_journal(
        &mut self,
        out: &mut Outbox,
        disk: &mut Disk,
        given_up: &mut GivenUp,
        log: &mut Log,
    ) {
        let cleared = given_up.clear_record(out, disk, self.shard, Proof::InMemory);
        (self.journal, self.durable) = (Journal::closed(cleared), false);
        log.synced = log.last().index;
        log.compact(log.cached_from() - 1);
    }

    /// Reads the entries from that index on, as far as they are not in memory.
    pub(crate) fn read_back(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        disk: &mut Disk,
        log: &Log,
        from: u64,
        max_bytes: usize,
    ) {
        let (ticket, to) = (out.ticket(), log.cached_from() - 1);
        self.journal.begin_reading(ticket);
        self.last_read = Read::Entries { from, to, max_bytes };
        let shard = self.shard;
        let op = match self.aside {
            Some(id) => LogOp::Aside(AsideOp::ReadEntries { shard, id, ticket, from, to, max_bytes }),
            None => LogOp::Read { shard, ticket, from, to, max_bytes },
        };
        disk.log(env, out, op);
    }
}
