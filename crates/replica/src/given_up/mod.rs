//! What is left in the node's log of replicas that were given up. It may be the last copy of their pushes.
//!
//! A read that fails today may work tomorrow, so giving a replica up erases nothing, and it is [tried again](rereads). To
//! its group that is a node that was away. Its record goes only when
//!
//! - another replica takes its place on this node, by a committed change of members or by the operator's order, and has all
//!   its rows. Until then the newcomer writes nothing to the log, since its source may be one disk. After `recover` it also
//!   [waits](crate::group::Replica::is_retiring) until it makes a majority, and has written its checkpoint, or
//! - the map shows a majority that goes on without it, or
//! - the disk has given wrong bytes and never an error, and the record has held the node's log up to its bound. The
//!   entries cannot be replayed then.
//!
//! If a majority of its voters are no members any more, they may have [gone another way](crate::trust::Parting). Then the map ends no record,
//! and no newcomer takes the place of one that may read again, or whose [trace](crate::disk::Trace) the members have yet to dismiss.
//!
//! Meanwhile its entries are parked, so that they do not keep all that the node's other shards write after them.
//!
//! Before `recover` replaces its history, or else when the new one invites this node, the record is marked, so that the replica
//! can come back only to [retire](crate::group::Replica::is_retiring).

mod rereads;

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Entry, HistoryId, Membership, ReplicaId, ShardId};

pub(crate) use self::rereads::Read;
use self::rereads::Rereads;
use crate::context::{Disk, Env, Outbox};
use crate::disk::{CheckpointHead, Meta, Origin, Record, Ticket, Traces};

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
    pub(crate) rereads: Rereads,
    /// The shards whose checkpoints reading has shown to be damaged, each with the index of that checkpoint.
    damaged: BTreeMap<ShardId, u64>,
}

impl GivenUp {
    pub(crate) fn note_failed_read(&mut self, shard: ShardId) {
        self.unreadable.insert(shard);
    }

    /// The shards that this node should hold, and whose log or checkpoint may be readable at the next start.
    pub(crate) fn unreadable(&self, env: &Env) -> impl Iterator<Item = ShardId> {
        let is_member = |shard| {
            env.placement(shard)
                .is_some_and(|it| it.members.members().any(|member| member.node == env.address))
        };
        self.unreadable.iter().copied().filter(move |it| self.records.contains_key(it) || is_member(*it))
    }

    /// The shards of which the disk has failed a read, and has not given those bytes since.
    pub(crate) fn failed_reads(&self) -> impl Iterator<Item = ShardId> {
        self.unreadable.iter().copied()
    }

    /// The disk reads again. Returns the record and its entries, unless the checkpoint is all that there is.
    pub(crate) fn take_back(&mut self, shard: ShardId) -> Option<(Meta, Vec<Entry>)> {
        self.unreadable.remove(&shard);
        self.damaged.remove(&shard);
        self.rereads.cancel(shard);
        self.rereads.outlines(shard)?;
        let (meta, _) = self.records.remove(&shard)?;
        Some((meta, self.rereads.forget_outlines(shard)?))
    }

    pub(crate) fn has_failed_read(&self, shard: ShardId) -> bool {
        self.unreadable.contains(&shard)
    }

    /// A replica that `recover` has made of a checkpoint has no record yet, and its forerunner may have. That one stays.
    pub(crate) fn keep_record(&mut self, shard: ShardId, meta: &Meta, offset: u64) {
        self.records.entry(shard).or_insert_with(|| (meta.clone(), offset));
    }

    pub(crate) fn note_retirement(&mut self, shard: ShardId, write: Ticket) {
        self.retirements.insert(shard, write);
    }

    /// The checkpoint is kept all the same, since the pieces before the damage may be the last copy of their rows.
    pub(crate) fn note_damage(&mut self, shard: ShardId, index: u64) {
        self.damaged.insert(shard, index);
    }

    pub(crate) fn is_damaged(&self, shard: ShardId, head: &CheckpointHead) -> bool {
        self.damaged.get(&shard) == Some(&head.position.index)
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
    pub(crate) fn may_save(&self, disk: &Disk, shard: ShardId, ending: &[HistoryId]) -> bool {
        self.active(shard).is_some_and(|meta| ending.is_empty() || ending.contains(&meta.members.history.id))
            || self.retirements.get(&shard).is_some_and(|write| !disk.is_synced(*write))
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

    /// An order has replaced these histories, or is about to. The record's entries stay.
    pub(crate) fn retire_record(
        &mut self,
        out: &mut Outbox,
        disk: &mut Disk,
        shard: ShardId,
        ending: &[HistoryId],
    ) {
        let Some(meta) = self.active(shard).filter(|it| ending.contains(&it.members.history.id)) else {
            return;
        };
        let meta = Meta { origin: Origin::Retiring(meta.origin.position()), ..meta.clone() };
        out.cover("replica retires while it is given up");
        let write = disk.write(out, Record::Meta(shard, meta.clone()));
        self.retirements.insert(shard, write);
        self.records.entry(shard).and_modify(|(kept, _)| *kept = meta);
    }

    /// At each tick.
    pub(crate) fn clear_useless_records(&mut self, env: &Env, out: &mut Outbox, disk: &mut Disk) {
        let is_useless = |shard: &ShardId, (meta, offset): &(Meta, u64)| {
            let listed = env.placement(*shard).map(|it| &it.members);
            // In memory mode it has no entries, and matters only with a checkpoint that may read again.
            let may_have_pushes = !env.is_in_memory(*shard) || self.unreadable.contains(shard);
            let is_in_doubt = |members| may_have_pushes && self.is_in_doubt(*shard, members);
            listed.is_some_and(|it| go_on_without(env, it, meta) && !is_in_doubt(it))
                || (disk.log_offset() - offset >= env.limits.log_bytes && !self.unreadable.contains(shard))
        };
        let records = self.records.iter();
        let useless: Vec<_> =
            records.filter(|(shard, it)| is_useless(shard, it)).map(|(shard, _)| *shard).collect();
        for shard in useless {
            self.clear_record(out, disk, shard);
        }
    }

    /// Erases the shard's entries from the node's log, and the term and the vote with them.
    pub(crate) fn clear_record(&mut self, out: &mut Outbox, disk: &mut Disk, shard: ShardId) -> Ticket {
        self.rereads.forget(shard);
        self.forget(shard);
        disk.write(out, Record::Clear(shard))
    }
}

/// Within a history that has halted, any replica may be the one to keep.
fn go_on_without(env: &Env, members: &Membership, meta: &Meta) -> bool {
    let has_halted = meta.halted.is_some() && members.history == meta.members.history;
    let has_majority = env.is_held_by_majority(members);
    // It may have noted its own removal, and crashed before that erased its record.
    let is_current = members.is_newer_than(&meta.members) || *members == meta.members;
    is_current && !members.contains(meta.id) && has_majority && !has_halted
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SHARD, Scene, member};

    #[test]
    fn a_record_stays_until_the_map_shows_a_majority_without_it() {
        let (mut scene, mut given_up) = (Scene::new(), GivenUp::default());
        given_up.keep_record(SHARD, &scene.meta, 0);
        let stays = [1..=3, 3..=3, 2..=3].map(|voters| {
            let members = &mut scene.map_mut().shards[0].members;
            (members.voters, members.index) = (voters.map(member).collect(), members.index + 1);
            given_up.clear_useless_records(&scene.env, &mut scene.out, &mut scene.disk);
            given_up.has_record(SHARD)
        });
        assert_eq!(stays, [true, true, false]);
    }

    #[test]
    fn a_retired_record_may_save_until_that_is_synced() {
        let (Scene { env, mut out, mut disk, meta, .. }, mut given_up) = (Scene::new(), GivenUp::default());
        let ending = [meta.members.history.id];
        given_up.keep_record(SHARD, &meta, 0);
        given_up.retire_record(&mut out, &mut disk, SHARD, &ending);
        assert!(given_up.may_save(&disk, SHARD, &ending));
        disk.handle_synced(&env, &mut out, given_up.retirements[&SHARD]);
        assert!(!given_up.may_save(&disk, SHARD, &ending));
    }
}
