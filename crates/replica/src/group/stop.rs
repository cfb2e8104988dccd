//! An orderly stop in memory mode, which loses nothing.
//!
//! A stopping replica leaves its group and becomes a replica on disk: it writes its term, its vote, the lives and
//! the end of its log, and then a checkpoint. Rows alone would not do, because a leader may have committed any entry
//! that it has confirmed. Without that checkpoint the next start gives the replica up, as after a crash.
//!
//! The next start finds it like any replica on disk, under the same rules for old disks ([`super::recovery`],
//! [`super::lives`]). It stays on disk while it loads and waits for the others, so that a crash costs nothing then.
//! In its group it would promise what the disk does not hold. So it enters only once its record has been cleared,
//! and that has been synced. It clears it only when it hears a majority: alone it could do nothing but lose it.

use embedps_protocol::{Durability, ShardId};

use super::{Fate, Replica, Stage};
use crate::context::Context;
use crate::disk::Origin;

const CALL_TICKS: u64 = 4;

/// Whether the shard's replicas keep their logs in memory alone, while they are in their group.
pub(super) fn is_in_memory(cx: &Context, shard: ShardId) -> bool {
    shard != ShardId::CATALOG
        && cx.settings().is_some_and(|settings| settings.durability == Durability::Memory)
}

impl Replica {
    pub(super) fn move_to_disk_if_stopping(&mut self, cx: &mut Context) {
        if !cx.saving || self.durable || self.takeover.is_some() || self.is_retiring() {
            return;
        }
        let origin = match &self.stage {
            Stage::Copying(copy) if copy.is_whole() => Origin::Draft(self.applied_position()),
            Stage::Copying(_) => Origin::Copy(self.meta.origin.position()),
            Stage::Whole | Stage::Joined { .. } => {
                self.leave_group(cx);
                self.stage = Stage::Whole;
                Origin::Checkpoint(self.applied_position())
            }
            _ => return,
        };
        if self.checkpoints.covered() < self.machine.applied() {
            self.disown_checkpoints(cx);
        }
        cx.cover("replica in memory moves to the disk");
        self.durable = true;
        self.restart_journal(cx, origin);
    }

    /// Whether the replica is where it belongs while in its group. If not, it works towards that.
    pub(super) fn prepare_to_join(&mut self, cx: &mut Context) -> bool {
        if !is_in_memory(cx, self.shard) {
            return true;
        }
        if self.durable && !cx.saving {
            if !self.view(cx).hears_majority() {
                return false;
            }
            cx.cover("replica on the disk moves to memory");
            self.durable = false;
            self.close_journal(cx);
        }
        !cx.saving && self.view(cx).is_meta_synced()
    }

    /// Makes itself heard while it waits for a majority. After a stop of all, nobody else would speak first.
    pub(super) fn call_for_majority(&self, cx: &mut Context) {
        let is_waiting = self.durable && is_in_memory(cx, self.shard) && matches!(self.stage, Stage::Whole);
        if is_waiting && !cx.stopping && self.takeover.is_none() && cx.ticks.is_multiple_of(CALL_TICKS) {
            for voter in self.meta.members.voters.iter().filter(|voter| voter.id != self.meta.id) {
                self.excuse(cx, voter.id);
            }
        }
    }

    /// Another replica takes this one's place, and in memory mode will write nothing over its record. It is not whole,
    /// so that record holds no entry.
    pub(crate) fn make_way(&mut self, cx: &mut Context) {
        if self.durable && is_in_memory(cx, self.shard) {
            self.end(cx, Fate::Abandoned);
        }
    }

    /// Whether its node's stop waits for a checkpoint of it.
    pub(super) fn owes_checkpoint(&self, cx: &Context) -> bool {
        cx.saving
            && is_in_memory(cx, self.shard)
            && self.is_established()
            && self.checkpoints.covered() < self.meta.origin.position().index
    }

    /// Whether the end of the process would now cost it nothing that it has promised.
    pub(crate) fn is_saved(&self, cx: &Context) -> bool {
        match self.stage {
            _ if !is_in_memory(cx, self.shard) => true,
            Stage::Invited { .. } | Stage::Loading(_) | Stage::Replaying | Stage::Gone(_) => true,
            Stage::Founding | Stage::Joined { .. } => false,
            Stage::Whole | Stage::Copying(_) => {
                self.durable
                    && self.takeover.is_none()
                    && self.view(cx).is_meta_synced()
                    && !self.owes_checkpoint(cx)
            }
        }
    }
}
