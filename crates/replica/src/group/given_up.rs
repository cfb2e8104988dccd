//! What is left in the node's log of replicas that were given up. It may be the last copy of their pushes.
//!
//! A read that fails today may work tomorrow, so giving a replica up erases nothing, and it is [tried again](super::rereads). To
//! its group that is a node that was away. Its record goes only when
//!
//! - another replica takes its place on this node, by a committed change of members or by the operator's order, and has all
//!   its rows. Until then the newcomer writes nothing to the log, since its source may be one disk. After `recover` it also
//!   [waits](super::retirement) until it makes a majority, and has written its checkpoint, or
//! - the map shows a majority that goes on without it, or
//! - the disk has given wrong bytes and never an error, and the record has held the node's log up to its bound. The
//!   entries cannot be replayed then.
//!
//! If a majority of its voters are no members any more, they may have [gone another way](super::former). Then the map ends no record,
//! and no newcomer takes the place of one that may read again, or whose [trace](Trace) the members have yet to dismiss.
//!
//! Meanwhile its entries are parked, so that they do not keep all that the node's other shards write after them.
//!
//! Before `recover` replaces its history, or else when the new one invites this node, the record is marked, so that the replica
//! can come back only to [retire](super::retirement).

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{HistoryId, Membership, Position, ReplicaId, ShardId};

use super::stop::is_in_memory;
use super::{Fate, Replica, Stage};
use crate::context::Context;
use crate::disk::{LogOp, Meta, Origin, Record, Ticket, Trace, Traces};

#[derive(Default)]
pub(crate) struct GivenUp {
    /// Each with the offset from which it keeps the node's log.
    records: BTreeMap<ShardId, (Meta, u64)>,
    /// The shards of which the disk has failed a read.
    unreadable: BTreeSet<ShardId>,
    /// The write that has marked a record as retiring. It counts even if the replica has come back since.
    retirements: BTreeMap<ShardId, Ticket>,
    /// Of these records, and of logs that were set aside. The node asks the members about them.
    pub(crate) traces: Traces,
}

impl GivenUp {
    pub(crate) fn note_failed_read(&mut self, shard: ShardId) {
        self.unreadable.insert(shard);
    }

    /// The shards that this node should hold, and whose log or checkpoint may be readable at the next start.
    pub(crate) fn unreadable(&self, cx: &Context) -> impl Iterator<Item = ShardId> {
        let is_member = |shard| {
            cx.placement(shard).is_some_and(|it| it.members.members().any(|member| member.node == cx.address))
        };
        self.unreadable.iter().copied().filter(move |it| self.records.contains_key(it) || is_member(*it))
    }

    /// The shards of which the disk has failed a read, and has not given those bytes since.
    pub(crate) fn failed_reads(&self) -> impl Iterator<Item = ShardId> {
        self.unreadable.iter().copied()
    }

    /// The disk reads again. Returns what the record says, if the replica `can_reopen`.
    pub(super) fn take_back(&mut self, shard: ShardId, can_reopen: bool) -> Option<Meta> {
        self.unreadable.remove(&shard);
        can_reopen.then(|| self.records.remove(&shard))?.map(|(meta, _)| meta)
    }

    /// Whether the shard's record in the log is one of these, so that no other replica may write to it.
    pub(crate) fn has_record(&self, shard: ShardId) -> bool {
        self.records.contains_key(&shard)
    }

    /// Whether this replica has left a record, or may have left a checkpoint that cannot be read.
    pub(crate) fn may_have_remains_of(&self, shard: ShardId, id: ReplicaId) -> bool {
        self.records.get(&shard).map_or(self.unreadable.contains(&shard), |(meta, _)| meta.id == id)
    }

    /// Whether the shard's record may have pushes that these members lack.
    pub(crate) fn is_in_doubt(&self, shard: ShardId, members: &Membership) -> bool {
        self.records.get(&shard).filter(|_| shard != ShardId::CATALOG).is_some_and(|(meta, _)| {
            !matches!(meta.origin, Origin::Copy(_)) && members.may_lack_pushes_of(&meta.members)
        })
    }

    /// Whether no copy may take the place of the shard's record. Once that reads again, the members can judge it.
    pub(crate) fn bars_copy(&self, shard: ShardId, members: &Membership) -> bool {
        self.unreadable.contains(&shard) && self.is_in_doubt(shard, members)
    }

    /// Whether the shard's record could come back and help to save a push. If histories are `ending`, only they count.
    pub(crate) fn may_save(&self, cx: &Context, shard: ShardId, ending: &[HistoryId]) -> bool {
        self.active(shard).is_some_and(|meta| ending.is_empty() || ending.contains(&meta.members.history.id))
            || self.retirements.get(&shard).is_some_and(|write| !cx.disk.is_synced(*write))
    }

    /// The shard's record, if it would come back with its rows and enter its group.
    fn active(&self, shard: ShardId) -> Option<&Meta> {
        let (meta, _) = self.records.get(&shard)?;
        let has_rows = matches!(meta.origin, Origin::Draft(_) | Origin::Checkpoint(_));
        (has_rows && meta.halted.is_none()).then_some(meta)
    }

    /// The shard's record is being cleared.
    fn forget(&mut self, shard: ShardId) {
        self.unreadable.remove(&shard);
        self.records.remove(&shard);
    }
}

/// An order has replaced these histories, or is about to. The record's entries stay.
pub(crate) fn retire_record(cx: &mut Context, shard: ShardId, ending: &[HistoryId]) {
    let Some(meta) = cx.given_up.active(shard).filter(|it| ending.contains(&it.members.history.id)) else {
        return;
    };
    let meta = Meta { origin: Origin::Retiring(meta.origin.position()), ..meta.clone() };
    cx.cover("replica retires while it is given up");
    let write = cx.write(Record::Meta(shard, meta.clone()));
    cx.given_up.retirements.insert(shard, write);
    cx.given_up.records.entry(shard).and_modify(|(kept, _)| *kept = meta);
}

/// At each tick.
pub(crate) fn clear_useless_records(cx: &mut Context) {
    let is_useless = |shard: &ShardId, (meta, offset): &(Meta, u64)| {
        let listed = cx.placement(*shard).map(|it| &it.members);
        // In memory mode it has no entries, and matters only with a checkpoint that may read again.
        let may_have_pushes = !is_in_memory(cx, *shard) || cx.given_up.unreadable.contains(shard);
        let is_in_doubt = |members| may_have_pushes && cx.given_up.is_in_doubt(*shard, members);
        listed.is_some_and(|it| go_on_without(cx, it, meta) && !is_in_doubt(it))
            || (cx.disk.log_offset() - offset >= cx.limits.log_bytes
                && !cx.given_up.unreadable.contains(shard))
    };
    let records = cx.given_up.records.iter();
    let useless: Vec<_> =
        records.filter(|(shard, it)| is_useless(shard, it)).map(|(shard, _)| *shard).collect();
    for shard in useless {
        clear_record(cx, shard);
    }
}

/// Erases the shard's entries from the node's log, and the term and the vote with them.
pub(super) fn clear_record(cx: &mut Context, shard: ShardId) -> Ticket {
    cx.rereads.forget(shard);
    cx.given_up.forget(shard);
    cx.write(Record::Clear(shard))
}

/// Within a history that has halted, any replica may be the one to keep.
fn go_on_without(cx: &Context, members: &Membership, meta: &Meta) -> bool {
    let has_halted = meta.halted.is_some() && members.history == meta.members.history;
    let has_majority = cx.is_held_by_majority(members);
    // It may have noted its own removal, and crashed before that erased its record.
    let is_current = members.is_newer_than(&meta.members) || *members == meta.members;
    is_current && !members.contains(meta.id) && has_majority && !has_halted
}

impl Replica {
    /// Ends a replica that cannot be trusted. The leader will find it absent, and invite a new one.
    pub(super) fn give_up(&mut self, cx: &mut Context, why: &str) {
        tracing::error!(
            shard = %self.shard,
            "giving up the replica, because {why}; it is rebuilt if the others are a majority, and else tried again"
        );
        cx.cover("damaged replica given up");
        if self.durable && !matches!(self.stage, Stage::Invited { .. }) {
            let offset =
                if self.journal.is_open() { cx.disk.log_offset() - self.pinned_log_bytes(cx) } else { 0 };
            // One that `recover` has made of a checkpoint has no record yet, and its forerunner may have.
            cx.given_up.records.entry(self.shard).or_insert_with(|| (self.meta.clone(), offset));
            cx.log(LogOp::Park { shard: self.shard });
            if let Some((map, proof)) = cx.map.as_ref().zip(self.proof_of_pushes(cx)) {
                let trace = Trace { cluster: map.cluster, members: self.meta.members.clone(), proof };
                cx.given_up.traces.insert((self.shard, self.meta.id), trace);
            }
            if self.is_retiring() && !self.view(cx).is_meta_synced() {
                cx.given_up.retirements.insert(self.shard, self.journal.last_meta_write());
            }
        }
        if cx.given_up.unreadable.contains(&self.shard) {
            cx.rereads.schedule(cx.now, self.shard, self.last_read, self.journal.last_write());
        }
        self.shut_down(cx, Fate::Abandoned);
    }

    /// See [`Trace::proof`].
    fn proof_of_pushes(&self, cx: &Context) -> Option<Position> {
        if self.leaves_history() {
            return None;
        }
        let found = cx.rereads.outlines(self.shard).and_then(|it| self.meta.proof_of_pushes(it));
        found.max(
            self.log().reign_of_update_after(self.machine.applied()).or(self.machine.state().updated_reign),
        )
    }
}
