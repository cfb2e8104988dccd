//! How a replica ends that is no member any more. Its rows are deleted only if a majority of the full count holds the group.
//!
//! After `recover` the members may be one disk, and the replicas that it replaced are all that stands behind it. Such a
//! replica *retires*: it falls silent, and writes all that it has to a last checkpoint, which it leaves behind. That frees the
//! node's log, which the other shards need, and its place for a replica of the new history. The checkpoint stays until a whole
//! copy has taken its place on the disk, or the map shows that majority. Until then another `recover` can start from it.
//!
//! Of five replicas, the first copy makes only two. It is a gain all the same, unless the checkpoint has more pushes than
//! the new history, or may have since it cannot be read. Then the copy *spares* it, and stays in memory until another makes the majority.
//!
//! A replica that restarts meanwhile goes on retiring, or two could serve the old history again.

use embedps_protocol::peer::Headway;
use embedps_protocol::{HistoryId, Member, Membership, Position, ShardId};
use embedps_table::Cursor;

use super::{Fate, Replica, Stage};
use crate::context::Context;
use crate::disk::{CheckpointHead, Origin};
use crate::machine::describe_checkpoint;

impl Replica {
    /// An operator may yet order it to start the group anew.
    pub(crate) fn is_retiring(&self) -> bool {
        matches!(self.meta.origin, Origin::Retiring(_)) && self.takeover.is_none()
    }

    /// Such a one takes its whole log for committed, and no other may learn that from it.
    pub(super) fn leaves_history(&self) -> bool {
        self.is_retiring() || self.takeover.is_some()
    }

    /// The group goes on with these members, of which this replica is none.
    pub(super) fn give_way_to(&mut self, cx: &mut Context, members: &Membership) {
        if cx.is_held_by_majority(members) {
            tracing::info!(shard = %self.shard, "the replica is no longer a member, and is deleted");
            self.end(cx, Fate::Removed);
        } else {
            self.retire(cx);
        }
    }

    /// An order is about to replace these histories. A replica that has halted saves nothing as it is.
    pub(crate) fn retire_from(&mut self, cx: &mut Context, ending: &[HistoryId]) {
        let is_active = self.fate().is_none() && self.takeover.is_none() && self.meta.halted.is_none();
        if is_active && ending.contains(&self.history().id) {
            self.retire(cx);
        }
    }

    /// Whether it could still help to save a push, if only after a restart.
    pub(crate) fn may_save(&self, cx: &Context) -> bool {
        let is_out = self.is_retiring() || self.meta.halted.is_some();
        self.fate().is_none() && !self.is_filling() && !(is_out && self.view(cx).is_meta_synced())
    }

    fn retire(&mut self, cx: &mut Context) {
        if !self.is_whole() {
            self.end(cx, Fate::Abandoned);
        } else if !self.is_retiring() {
            tracing::info!(shard = %self.shard, "the replica is no longer a member, and is deleted once a last checkpoint has its rows");
            cx.cover("replica retires");
            self.step_out(cx);
            self.meta.origin = Origin::Retiring(self.meta.origin.position());
            (self.meta.halted, self.recovery) = (None, None);
            self.save_meta(cx);
        }
    }

    /// The end of its log, or of the part that it will leave in its last checkpoint.
    pub(super) fn last_kept(&self, cx: &Context) -> Position {
        if self.is_retiring() && self.shard == ShardId::CATALOG {
            self.view(cx).committed_position()
        } else {
            self.log().last()
        }
    }

    /// Once its rows are whole.
    pub(super) fn continue_retiring(&mut self, cx: &mut Context) {
        // Any entry that is here may have been acknowledged. But a checkpoint of the catalog passes for a committed map.
        if self.shard != ShardId::CATALOG {
            self.meta.commit = self.log().last().index;
        }
        self.apply_committed(cx);
        if self.machine.applied() < self.meta.commit {
            return;
        }
        if self.checkpoints.covered() >= self.machine.applied() {
            cx.cover("retired replica leaves its checkpoint");
            self.end(cx, Fate::Abandoned);
        } else {
            self.hurry_checkpoint(cx);
        }
    }

    /// Whether this copy must not yet end, as its checkpoint would take the place of a better one.
    pub(super) fn spares(&self, cx: &Context, on_disk: Option<&CheckpointHead>) -> bool {
        let members = &self.meta.members;
        let has_rows = |learner: &&Member| {
            let peer = self.peers.get(learner.id).filter(|it| it.heard_within(cx.election_timeout(), cx.now));
            learner.id == self.meta.id
                || peer.is_some_and(|it| !it.absent && it.headway > Headway::Rows(Cursor::END))
        };
        let is_better = |head: &CheckpointHead| {
            cx.flaws.get(&self.shard).is_none_or(|(index, _)| *index != head.position.index)
                && describe_checkpoint(self.shard, head, false).is_some_and(|relic| {
                    relic.history.id != members.history.id && relic.updates > self.machine.state().updates
                })
        };
        members.voters.len() + members.learners.iter().filter(has_rows).count() < cx.majority()
            && self.has_all_rows()
            && (cx.given_up.failed_reads().any(|it| it == self.shard) || on_disk.is_some_and(is_better))
    }

    /// At each tick. Two copies that spare their checkpoints may be a majority together.
    pub(super) fn tell_other_learners(&self, cx: &mut Context) {
        let members = &self.meta.members;
        if matches!(self.stage, Stage::Copying(_))
            && self.has_all_rows()
            && members.voters.len() < cx.majority()
        {
            for learner in members.learners.iter().filter(|it| it.id != self.meta.id) {
                self.excuse(cx, learner.id);
            }
        }
    }
}
