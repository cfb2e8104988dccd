//! How a replica hears who the members are, and how it ends once it is none of them, or cannot be read.

use embedps_protocol::peer::Body;
use embedps_protocol::{
    Address, Claim, HistoryId, Holder, Loss, Member, Membership, Position, ReplicaId, ShardId,
};

use super::{Replica, Sender};
use crate::consensus::{is_sound, is_valid_id};
use crate::context::Context;
use crate::disk::{CheckpointHead, Origin};
use crate::erasure::Proof;
use crate::leader::steering;
use crate::machine::State;
use crate::stage::{EndReason, Stage};
use crate::trust::{Parting, Reaction};

const PARTING_TICKS: u64 = 4;

impl Replica {
    /// A replica with a new identity, which waits to hear that the leader has added it.
    pub(crate) fn invited(cx: &mut Context, shard: ShardId, members: Membership) -> Self {
        let meta = Self::first_meta(ReplicaId(cx.nonce()), members);
        Self::new(cx, shard, meta, Stage::Invited { until: cx.now + cx.limits.invitation_lifetime })
    }

    pub(crate) fn handle_invite(
        &mut self,
        cx: &mut Context,
        node: &Address,
        leader: ReplicaId,
        members: Membership,
    ) {
        let is_new = matches!(self.stage, Stage::Invited { .. });
        if is_new || members.history.id != self.history().id {
            self.hear_members(cx, members, Holder::Node(node.clone()));
        }
        self.peers.meet(leader, node);
        self.renew_invitation(cx);
        match self.stage {
            Stage::Invited { .. } => self.send(cx, leader, Body::Joining),
            Stage::Founding | Stage::Gone(_) => {}
            // A replica that the leader does not count on may hold what the leader has lost. So it shows its claim,
            // and gives way only when the leader has seen that and still answers with its members.
            _ if self.takeover.is_none() && !self.is_retiring() => {
                self.send(cx, leader, Body::Members(self.meta.members.clone()))
            }
            _ => {}
        }
    }

    /// It lasts while the group speaks to the replica, however long a slow disk takes to add it. Then it ends sooner than
    /// `recover` watches, which must not plan by the members that only an invitation has named.
    pub(super) fn renew_invitation(&mut self, cx: &Context) {
        if let Stage::Invited { until } = &mut self.stage {
            *until = (cx.now + cx.limits.invitation_lifetime / 2).max(*until);
        }
    }

    /// Takes note of a committed membership.
    pub(super) fn adopt_members(&mut self, cx: &mut Context, members: Membership) {
        if members.is_newer_than(&self.meta.members) && is_sound(&members) {
            // It may have been invited under the history before.
            if members.history.id != self.history().id {
                self.trust.enter_history(cx.now);
            }
            self.peers.meet_all(&members);
            self.meta.members = members;
            let meta = Some(&self.meta).filter(|_| self.may_write_meta(cx));
            self.storage.save_members(&mut cx.out, &mut cx.disk, meta);
        }
    }

    /// Takes note of a membership that another replica has synced. Only that may end a replica that was
    /// removed, because until then the others could need it as a witness after a power cut.
    pub(crate) fn hear_members(&mut self, cx: &mut Context, members: Membership, holder: Holder) {
        let history = self.history();
        if self.takeover.is_some() || history.replaces(members.history.id) {
            return;
        }
        // Two runs of `recover` did not know of each other. A third must choose, so neither side gives way.
        if !members.history.includes(history.id) {
            cx.cover("replica hears of a rival history");
            return self.halt(cx, Loss { claim: members.claim(), holder });
        }
        // Within a history that has halted, any replica may be the one to keep.
        if members.index < self.meta.members.index
            || (self.meta.halted.is_some() && members.history == *history)
        {
            return;
        }
        let is_member = members.contains(self.meta.id);
        match self.stage {
            Stage::Gone(_) => {}
            Stage::Invited { .. } => {
                self.adopt_members(cx, members);
                if is_member {
                    self.hollow_out(cx, Position::default(), Proof::NoPushes);
                }
            }
            _ if is_member => self.adopt_members(cx, members),
            _ if self.awaits_map_for(&members, &holder) => {}
            _ if self.can_part_from(&members) => self.begin_parting(cx, members),
            _ => self.retire(cx),
        }
    }

    pub(super) fn tell_members(&mut self, cx: &mut Context, to: ReplicaId) {
        let may_tell = if self.meta.members.contains(to) {
            self.view(cx).is_meta_synced()
        } else {
            self.view(cx).are_members_settled()
        };
        if may_tell && !matches!(self.stage, Stage::Invited { .. }) {
            self.send(cx, to, Body::Members(self.meta.members.clone()));
        }
    }

    pub(super) fn handle_joining(&mut self, cx: &mut Context, id: ReplicaId, node: &Address) {
        if self.may_change_members(cx) && is_valid_id(id) && steering::lacks(view!(self, cx), node) {
            let mut members = self.machine.members().clone();
            if !members.contains(id) {
                members.learners.push(Member { id, node: node.clone() });
                self.propose_members(cx, members, "learner added");
            }
        }
        self.tell_members(cx, id);
    }

    /// Whether it can show these members, of which it is none, a committed entry of their history. The catalog is held to its maps instead.
    fn can_part_from(&self, members: &Membership) -> bool {
        self.shard != ShardId::CATALOG
            && members.history.id == self.history().id
            && self.is_whole()
            && !(self.is_retiring() || matches!(self.stage, Stage::Founding | Stage::Copying(_)))
    }

    /// A replica of the catalog cannot tell later members from former ones that have gone their own way. Its node's map can.
    fn awaits_map_for(&self, members: &Membership, holder: &Holder) -> bool {
        self.shard == ShardId::CATALOG
            && *holder != Holder::Catalog
            && members.may_lack_pushes_of(&self.meta.members)
    }

    pub(super) fn is_parting(&self) -> bool {
        self.parting.is_under_way(&self.meta) && self.takeover.is_none()
    }

    fn begin_parting(&mut self, cx: &mut Context, members: Membership) {
        let was_parting = self.is_parting();
        self.parting.note_successors(members, was_parting);
        if !was_parting {
            tracing::info!(shard = %self.shard, "the replica is no longer a member, and keeps its rows until the members say that they have its pushes");
            cx.cover("replica parts");
            self.step_out(cx);
            self.ask_to_be_dismissed(cx);
        }
    }

    pub(super) fn tick_parting(&mut self, cx: &mut Context) {
        if cx.ticks.is_multiple_of(PARTING_TICKS) && self.is_parting() {
            self.ask_to_be_dismissed(cx);
        }
    }

    fn ask_to_be_dismissed(&mut self, cx: &mut Context) {
        let body = Parting::request(&self.view(cx), self.is_established());
        for voter in self.parting.judges() {
            self.peers.meet(voter.id, &voter.node);
            self.send(cx, voter.id, body.clone());
        }
    }

    fn dismiss(&self, cx: &mut Context, (id, node): (ReplicaId, &Address), last_update: Position) {
        // It asks whether it may delete a checkpoint, which could be the last or the newest one.
        let lacks_own = self.checkpoints.covered() == 0 || self.checkpoints.has_failed();
        let is_needed = last_update.index == 0 && cx.is_in_memory(self.shard) && lacks_own;
        let view = self.view(cx);
        let speaks_for_majority = self.is_whole() && view.are_members_settled() && view.hears_majority();
        if speaks_for_majority && last_update.index <= self.meta.commit && !is_needed {
            let is_sure = last_update.index == 0
                || view.has_entry(last_update)
                || self.machine.state().has_inherited(last_update);
            let (members, pushes) = (self.meta.members.clone(), self.machine.state().updates);
            // A checkpoint may have been copied to another node than that of its replica.
            cx.send(node, self.note_for(cx, id, Body::Dismissed { members, last_update, is_sure, pushes }));
        }
    }

    /// Returns whether the note is dealt with, and must not be taken for a sign of a loss.
    pub(super) fn part_ways(
        &mut self,
        cx: &mut Context,
        (from, sender): (ReplicaId, &Sender),
        shown: (Claim, Option<Position>),
        body: &Body,
    ) -> bool {
        let must_wait = !sender.may_vouch_for(cx, self.shard) || cx.awaits_heirs.contains(&self.shard);
        match self.parting.judge_note(view!(self, cx), &mut cx.out, &self.stage, from, shown, body) {
            Reaction::Read => return false,
            Reaction::Ignore => {}
            // It will be dismissed again. One that has gone its own way must not serve until then.
            Reaction::GiveWay(members) if must_wait => {
                if members.is_newer_than(&self.meta.members) && self.can_part_from(members) {
                    self.begin_parting(cx, members.clone());
                }
            }
            Reaction::GiveWay(members) if cx.is_held_by_majority(members) => self.end_as_dismissed(cx),
            Reaction::GiveWay(_) | Reaction::Retire => self.retire(cx),
            Reaction::Dismiss(last_update) => self.dismiss(cx, (from, sender.node), last_update),
        }
        true
    }

    /// An operator may yet order it to start the group anew.
    pub(crate) fn is_retiring(&self) -> bool {
        matches!(self.meta.origin, Origin::Retiring(_)) && self.takeover.is_none()
    }

    /// The map shows a majority without it.
    pub(crate) fn is_overdue_to_retire(&self, cx: &Context) -> bool {
        self.is_retiring()
            && cx.placement(self.shard).is_some_and(|it| {
                !self.meta.members.is_newer_than(&it.members)
                    && !it.members.contains(self.meta.id)
                    && cx.is_held_by_majority(&it.members)
            })
    }

    /// Such a one takes its whole log for committed, and no other may learn that from it.
    pub(super) fn leaves_history(&self) -> bool {
        self.is_retiring() || self.takeover.is_some()
    }

    /// A majority of the full count holds its last update, and goes on without it.
    pub(crate) fn end_as_dismissed(&mut self, cx: &mut Context) {
        tracing::info!(shard = %self.shard, "the replica is no longer a member, and is deleted");
        // Until its checkpoint is loaded, that may have more than its log knows of. The node then asks about it.
        let has_proof_for_all = self.has_place() && !matches!(self.stage, Stage::Loading(_));
        self.end(
            cx,
            if has_proof_for_all { EndReason::Removed } else { EndReason::Abandoned },
            Proof::Members,
        );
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

    /// It is no member, and has no [proof](crate::erasure) that a majority of the full count holds its pushes.
    ///
    /// After `recover` the members may be one disk, and the replicas that it replaced are all that stands behind it. Such a
    /// replica *retires*: it falls silent, and writes all that it has to a last checkpoint, which it leaves behind. That frees the
    /// node's log, which the other shards need, and its place for a new replica. Another `recover` can start from the checkpoint.
    ///
    /// A replica that restarts meanwhile goes on retiring, or two could serve the old history again.
    fn retire(&mut self, cx: &mut Context) {
        if !self.is_whole() {
            self.end(cx, EndReason::Abandoned, Proof::NoPushes);
        } else if !self.is_retiring() {
            tracing::info!(shard = %self.shard, "the replica is no longer a member, and is deleted once a last checkpoint has its rows");
            cx.cover("replica retires");
            if self.takeover.is_none() {
                self.machine.note_retiring(self.view(cx).proven_position().index);
            }
            self.step_out(cx);
            self.meta.origin = Origin::Retiring(self.meta.origin.position());
            self.meta.halted = None;
            self.trust.abandon_recovery();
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
            self.machine.resume_retiring(self.view(cx).proven_position().index);
            self.meta.commit = self.log().last().index;
        }
        self.apply_committed(cx);
        if self.machine.applied() < self.meta.commit {
            return;
        }
        if self.checkpoints.covered() >= self.machine.applied() {
            cx.cover("retired replica leaves its checkpoint");
            self.end(cx, EndReason::Abandoned, Proof::Successor);
        } else {
            self.checkpoints.hurry(view!(self, cx), &mut cx.out, &mut cx.transfers);
        }
    }

    /// Ends a replica that cannot be trusted. The leader will find it absent, and invite a new one.
    pub(super) fn give_up(&mut self, cx: &mut Context, why: &str) {
        tracing::error!(
            shard = %self.shard,
            "giving up the replica, because {why}; it is rebuilt if the others are a majority, and else tried again"
        );
        cx.cover("damaged replica given up");
        if let Some(id) = self.storage.aside() {
            cx.asides.note_damage(id, false);
            return self.shut_down(cx, EndReason::Abandoned);
        }
        if cx.given_up.has_failed_read(self.shard) {
            cx.given_up.rereads.schedule(
                cx.now,
                self.shard,
                self.storage.last_read(),
                self.storage.journal().last_write(),
            );
        }
        self.leave_files(cx);
    }

    /// Whether it lacks rows, and hears no voter that could send them.
    pub(crate) fn is_stranded(&self, cx: &Context) -> bool {
        !self.is_whole() && !self.meta.members.voters.iter().any(|voter| self.view(cx).hears(voter.id))
    }

    /// It has promised nothing and written nothing, so to its group this is a crash.
    pub(crate) fn yield_to_forerunner(&mut self, cx: &mut Context) {
        cx.cover("stranded copy yields to a replica that reads again");
        self.shut_down(cx, EndReason::Abandoned);
    }

    /// The read has worked. `None` if the checkpoint is all that there is.
    pub(crate) fn revive(
        cx: &mut Context,
        shard: ShardId,
        checkpoint: Option<&CheckpointHead>,
    ) -> Option<Self> {
        tracing::warn!(%shard, "the disk now reads what it gave an error for");
        let (meta, outlines) = cx.given_up.take_back(shard)?;
        Some(Self::reopen(cx, shard, meta, outlines, checkpoint))
    }

    pub(super) fn shut_down(&mut self, cx: &mut Context, fate: EndReason) {
        self.leave_group(cx);
        self.checkpoints.disown_all(self.shard, &mut cx.out);
        self.storage.abandon();
        self.trust.abandon_recovery();
        self.machine.replace(State::default(), self.machine.applied());
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
        self.stage = Stage::Gone(fate);
    }
}
