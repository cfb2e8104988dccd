//! Former members that have gone their own way, and saved nothing on it, give way and halt nobody.
//!
//! A majority of an earlier membership may return on old disks, and elect a leader before it is found. Its entries
//! contradict the present members', which [halts](super::rollbacks) whoever hears of them. But an election loses nothing. So
//! notes also name the sender's last *update*, the last entry that somebody could miss.
//!
//! - A replica that holds the last update of one that is no member does not halt for its other entries. It *dismisses* it.
//! - The other ends only if that is still its last update, and the members are newer than its own. So no two dismiss each other.
//! - For the catalog a new voter is an update, and the present one has had some. So it is never dismissed, and former members
//!   end because they lack that update, even if they have been busier.
//! - A shard's busier ones end if their map lists the others, and those have applied more pushes. Whoever has the most stays.
//!
//! With an update that the present members lack, or with any doubt of that, both sides halt.
//!
//! So a replica must not simply end when it reads in a map that it is no member. Unless it can see that the members go on
//! from its own log, it *parts*: it leaves its group, keeps its rows, and shows them its last update until they answer.
//!
//! Where nobody can compare the logs, since one cannot be read or the other has forgotten so old a reign, the rows stay. They
//! go only if the members [include a witness](Membership::may_lack_pushes_of) of all that it may have saved.

use embedps_protocol::peer::Body;
use embedps_protocol::{Address, Claim, Holder, Membership, Position, ReplicaId, ShardId};

use super::{Replica, Stage};
use crate::context::Context;

const PARTING_TICKS: u64 = 4;

impl Replica {
    /// Whether it may have saved pushes that these members, of which it is none, lack. The catalog has its map for that.
    pub(super) fn may_have_forked_from(&self, cx: &Context, members: &Membership) -> bool {
        self.shard != ShardId::CATALOG
            && members.history.id == self.history().id
            && self.is_whole()
            && !(self.is_retiring() || matches!(self.stage, Stage::Founding | Stage::Copying(_)))
            && !members.position().covers(self.view(cx).proven_position())
            && !self.view(cx).has_entry(members.position())
    }

    /// A replica of the catalog cannot tell later members from former ones that have gone their own way. Its node's map can.
    pub(super) fn awaits_map_for(&self, members: &Membership, holder: &Holder) -> bool {
        self.shard == ShardId::CATALOG
            && *holder != Holder::Catalog
            && members.may_lack_pushes_of(&self.meta.members)
    }

    pub(super) fn is_parting(&self) -> bool {
        let is_present =
            |it: &Membership| it.history.id == self.history().id && !self.meta.members.is_newer_than(it);
        self.successors.as_ref().is_some_and(is_present)
            && self.takeover.is_none()
            && self.meta.halted.is_none()
    }

    /// Whether it parts for good, since the members cannot tell whether they have its pushes.
    pub(crate) fn is_unjudged(&self) -> bool {
        self.is_kept_aside && self.is_parting()
    }

    pub(super) fn begin_parting(&mut self, cx: &mut Context, members: Membership) {
        let was_parting = self.is_parting();
        if !was_parting || self.successors.as_ref().is_some_and(|it| members.is_newer_than(it)) {
            self.successors = Some(members);
        }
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
        let body = Body::Parting { last_update: self.last_saved_update(cx), is_sure: self.is_established() };
        for voter in self.successors.iter().flat_map(|it| &it.voters) {
            self.peers.meet(voter.id, &voter.node);
            self.send(cx, voter.id, body.clone());
        }
    }

    /// Or a later entry. A deposed leader has updates that the members lack, so for uncommitted ones only their reign counts.
    fn last_saved_update(&self, cx: &Context) -> Position {
        let is_applied = self.is_established() && self.machine.applied() == self.meta.commit;
        let applied = self
            .machine
            .state()
            .last_update
            .filter(|_| is_applied)
            .unwrap_or(self.view(cx).committed_position());
        self.log().reign_of_update_after(self.meta.commit).unwrap_or(applied)
    }

    fn dismiss(&mut self, cx: &mut Context, (id, node): (ReplicaId, &Address), last_update: Position) {
        self.peers.meet(id, node);
        if self.view(cx).are_members_settled() {
            let is_sure = last_update.index == 0 || self.view(cx).has_entry(last_update);
            let (members, pushes) = (self.meta.members.clone(), self.machine.state().updates);
            self.send(cx, id, Body::Dismissed { members, last_update, is_sure, pushes });
        }
    }

    /// Whether the node's map lists these members, and this log did not lead to them. A map that is merely old does not count.
    fn is_mapped_to_other_branch(&self, cx: &Context, members: &Membership) -> bool {
        cx.placement(self.shard).is_some_and(|it| it.members == *members)
            && self.view(cx).lacks_entry(&members.claim())
    }

    /// Returns whether the note is dealt with, and must not be taken for a sign of a loss.
    pub(super) fn part_ways(
        &mut self,
        cx: &mut Context,
        (from, node): (ReplicaId, &Address),
        (committed, last_update): (Claim, Option<Position>),
        body: &Body,
    ) -> bool {
        if committed.history != self.history().id {
            return false;
        }
        if let Body::Dismissed { members, last_update: named, is_sure, pushes } = body {
            let has_more = if self.shard == ShardId::CATALOG {
                self.view(cx).lacks_entry(&last_update.map_or(committed, |it| self.view(cx).claim_at(it)))
            } else {
                *is_sure
                    && *pushes > self.machine.state().updates
                    && self.is_mapped_to_other_branch(cx, members)
            };
            let is_former =
                (members.is_newer_than(&self.meta.members) || has_more) && !members.contains(self.meta.id);
            let is_answer = self.is_parting() && self.last_saved_update(cx) == *named;
            if !is_sure && members.may_lack_pushes_of(&self.meta.members) {
                cx.cover("former member is older than the members remember");
                self.is_kept_aside = self.is_parting();
            } else if is_answer || (is_former && self.view(cx).last_update() == Some(*named)) {
                cx.cover("former member is dismissed");
                self.give_way_to(cx, members);
            }
            return true;
        }
        if self.is_parting() {
            return !matches!(body, Body::Members(_) | Body::Halted(_));
        }
        let is_stranger = !self.meta.members.contains(from) && self.meta.halted.is_none();
        if let Body::Parting { last_update, is_sure } = *body {
            let is_held = !self.view(cx).lacks_entry(&self.view(cx).claim_at(last_update));
            if is_held && is_stranger {
                self.dismiss(cx, (from, node), last_update);
            }
            return !is_sure || (is_held && self.meta.halted.is_none());
        }
        let Some(last_update) = last_update.filter(|_| is_stranger) else { return false };
        let is_decided = |claim: &Claim| claim.position.index <= self.meta.commit || self.leader.is_some();
        // One that has halted may have heard of a loss that this side has too.
        let missed = match body {
            Body::Halted(loss) => Some(loss.claim),
            _ if is_decided(&committed) && self.view(cx).lacks_entry(&committed) => None,
            _ => return false,
        };
        // A later term is no sign of another way, but of a leader that this one has not heard of.
        let is_later =
            committed.position.index > self.meta.commit && committed.position.term > self.meta.term;
        let mut lacking = missed
            .into_iter()
            .chain([self.view(cx).claim_at(last_update)])
            .filter(|it| self.view(cx).lacks_entry(it));
        match lacking.next() {
            _ if is_later && missed.is_none() => false,
            // A follower may only be behind. Its leader is told too.
            Some(claim) => !is_decided(&claim) && missed.is_some(),
            None => {
                self.dismiss(cx, (from, node), last_update);
                true
            }
        }
    }
}
