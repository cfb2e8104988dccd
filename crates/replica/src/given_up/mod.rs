//! What is left in the node's log of replicas that were given up. It may be the last copy of their pushes.
//!
//! A read that fails today may work tomorrow, so giving a replica up erases nothing, and it is [tried again](rereads). To
//! its group that is a node that was away. Its record stays until there is a [proof](crate::erasure).
//!
//! A newcomer on this node writes nothing to the log until it has all its rows, since its source may be one disk. After `recover` it
//! also writes its checkpoint first.
//!
//! Meanwhile its entries are parked, so that they do not keep all that the node's other shards write after them.
//!
//! Before `recover` replaces its history, or else when the new one invites this node, the record is marked, so that the replica
//! can come back only to [retire](crate::group::Replica::is_retiring).

mod rereads;

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Entry, HistoryId, ShardId};

pub(crate) use self::rereads::Read;
use self::rereads::Rereads;
use crate::context::{Disk, Env, Outbox};
use crate::disk::{CheckpointHead, Meta, Origin, Record, Ticket};
use crate::erasure::{Contents, Files, Proof, erase, has_checkpoint};

#[derive(Default)]
pub(crate) struct GivenUp {
    records: BTreeMap<ShardId, (Meta, Contents)>,
    /// The shards of which the disk has failed a read.
    unreadable: BTreeSet<ShardId>,
    /// The shards whose checkpoints have damaged heads. No later read will work.
    headless: BTreeSet<ShardId>,
    /// The write that has marked a record as retiring. It counts even if the replica has come back since.
    retirements: BTreeMap<ShardId, Ticket>,
    pub(crate) rereads: Rereads,
    /// The shards whose checkpoints reading has shown to be damaged, each with the index of that checkpoint.
    damaged: BTreeMap<ShardId, u64>,
}

impl GivenUp {
    pub(crate) fn note_failed_read(&mut self, shard: ShardId) {
        self.unreadable.insert(shard);
    }

    pub(crate) fn note_headless(&mut self, shards: BTreeSet<ShardId>) {
        self.headless = shards;
    }

    pub(crate) fn is_headless(&self, shard: ShardId) -> bool {
        self.headless.contains(&shard)
    }

    /// Whether the shard may have a file here that does not tell what it holds.
    pub(crate) fn has_unknown_file(&self, shard: ShardId) -> bool {
        self.has_failed_read(shard) || self.is_headless(shard)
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
    pub(crate) fn keep_record(&mut self, shard: ShardId, meta: &Meta, contents: Contents) {
        self.records.entry(shard).or_insert_with(|| (meta.clone(), contents));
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

    /// The shards that have a record here, or a file that cannot be read.
    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.records.keys().chain(&self.unreadable).chain(&self.headless).copied()
    }

    pub(crate) fn contents(&self, shard: ShardId) -> Option<&Contents> {
        self.records.get(&shard).map(|(_, contents)| contents)
    }

    /// Whether the shard's record tells what its checkpoint holds, if that cannot be read.
    pub(crate) fn speaks_for_checkpoint(&self, shard: ShardId) -> bool {
        self.records.get(&shard).is_some_and(|(meta, _)| has_checkpoint(meta))
    }

    /// The shard's checkpoint is being erased, so no read of it will ever work.
    pub(crate) fn forget_checkpoint(&mut self, shard: ShardId) {
        self.headless.remove(&shard);
        self.unreadable.remove(&shard);
        self.damaged.remove(&shard);
        self.rereads.cancel(shard);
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

    /// Erases the shard's record, whether it is one of these or a replica's own.
    pub(crate) fn clear_record(
        &mut self,
        out: &mut Outbox,
        disk: &mut Disk,
        shard: ShardId,
        proof: Proof,
    ) -> Ticket {
        self.rereads.forget(shard);
        self.unreadable.remove(&shard);
        self.records.remove(&shard);
        erase(out, disk, Files::Record(shard), proof)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SHARD, Scene};

    #[test]
    fn a_retired_record_may_save_until_that_is_synced() {
        let (Scene { env, mut out, mut disk, meta, .. }, mut given_up) = (Scene::new(), GivenUp::default());
        let ending = [meta.members.history.id];
        given_up.keep_record(SHARD, &meta, Contents::default());
        given_up.retire_record(&mut out, &mut disk, SHARD, &ending);
        assert!(given_up.may_save(&disk, SHARD, &ending));
        disk.handle_synced(&env, &mut out, given_up.retirements[&SHARD]);
        assert!(!given_up.may_save(&disk, SHARD, &ending));
    }
}
