//! What another replica says: first what that shows of the sender, and then the sub-protocol that it is for.

use embedps_protocol::peer::{Body, Lives};
use embedps_protocol::{Claim, Holder, Position, ReplicaId};

use super::{Replica, Sender, Stage};
use crate::context::Context;
use crate::transfer::Fetch;

impl Replica {
    pub(crate) fn handle_note(
        &mut self,
        cx: &mut Context,
        sender: &Sender,
        from: ReplicaId,
        (lives, committed, last_update): (&Lives, Claim, Option<Position>),
        body: Body,
    ) {
        // A founder has not yet written who it is, so it can promise nothing.
        if matches!(self.stage, Stage::Founding | Stage::Gone(_))
            || self.takeover.is_some()
            || self.is_retiring()
            || from == self.meta.id
        {
            return;
        }
        if self.part_ways(cx, (from, sender.node), (committed, last_update), &body) {
            return;
        }
        if !self.check_peer(cx, sender.node, committed, &body) {
            let peer = self.peers.meet(from, sender.node);
            if sender.via.is_none() {
                peer.heard = Some(cx.now);
            }
            return self.turn_away(cx, from, committed, &body);
        }
        self.hear_lives(cx, lives);
        let peer = self.peers.meet(from, sender.node);
        if lives.of(from) < self.meta.lives.of(from) && takes_part(&body) {
            cx.cover("note from an earlier life dropped");
            // Any note tells it of its later life.
            return self.tell_members(cx, from);
        }
        // Of three voters, the one that a stuck one waits for is needed to replace it too. A learner can always be replaced.
        let is_replaceable = self.meta.members.voters.len() > 3 || !self.meta.members.is_voter(from);
        if sender.via.is_none() {
            peer.out_of_memory = sender.out_of_memory;
            peer.map_version = sender.map_version;
            peer.hear(cx.now, cx.election_timeout(), &body, is_replaceable);
        }
        if !self.meta.members.contains(from)
            && !matches!(body, Body::Members(_) | Body::Absent | Body::Joining)
        {
            self.tell_members(cx, from);
        }
        match body {
            Body::Raft(_) if !self.engine.is_in_group() => self.excuse(cx, from),
            Body::Raft(message) => self.handle_raft(cx, from, message),
            Body::Compacted { term, position } => self.handle_compacted(cx, from, term, position),
            Body::Status(status) => self.handle_status(cx, from, (committed.position, sender.echo), status),
            Body::Ask { nonce } => self.handle_ask(cx, (from, sender.via), nonce),
            Body::Tell { nonce, testimony } => self.handle_tell(cx, (from, sender), nonce, testimony),
            Body::WantTail { after, floor } => _ = self.wanted_tails.insert(from, (after, floor)),
            Body::Tail(tail) => self.take_tail(cx, *tail),
            Body::Fetch { nonce, committed, begun, rows_from } => {
                self.handle_fetch(cx, from, Fetch { nonce, committed, begun, rows_from });
            }
            Body::Parcel { nonce, parcel } => self.handle_parcel(cx, from, nonce, parcel),
            Body::Complaint(complaint) => self.handle_complaint(cx, from, complaint),
            Body::GivesWay { term, doublings } => self.handle_gives_way(cx, from, term, doublings),
            Body::Joining => self.handle_joining(cx, from, sender.node),
            Body::Away { .. } => {
                // Its disk may be from before this replica was a member, and without it there may be no leader to say so.
                self.tell_members(cx, from);
                // Its tail begins after this, and what comes before must be had from those who know that to be committed.
                if self.meta.members.is_voter(from) {
                    self.learn_commit(committed.position);
                }
            }
            Body::Members(members) if self.meta.members.is_newer_than(&members) => {
                self.tell_members(cx, from)
            }
            Body::Members(members) => self.hear_members(cx, members, Holder::Node(sender.node.clone())),
            Body::IsHeld(position) => self.confirm_if_held(cx, from, position),
            Body::Held(position) => self.skip_what_does_not_fit(cx, position, committed.position),
            Body::Absent | Body::Halted(_) | Body::Dismissed { .. } | Body::Parting { .. } => {}
        }
    }

    /// Answers a note that was not read. Each side learns from the other's members which history must give way.
    fn turn_away(&mut self, cx: &mut Context, to: ReplicaId, committed: Claim, body: &Body) {
        if committed.history == self.history().id {
            self.answer_halted(cx, to, body);
        } else {
            self.tell_members(cx, to);
        }
    }

    /// Answers one who expects this replica to be in the group.
    pub(super) fn excuse(&self, cx: &mut Context, to: ReplicaId) {
        let stuck = self.recovery.as_ref().is_some_and(|recovery| recovery.is_stuck(cx.now, &cx.limits));
        self.send(cx, to, Body::Away { stuck, headway: self.headway() });
    }
}

/// Whether only a replica that is in its group says this.
fn takes_part(body: &Body) -> bool {
    matches!(body, Body::Raft(_) | Body::Compacted { .. } | Body::Status(_))
}
