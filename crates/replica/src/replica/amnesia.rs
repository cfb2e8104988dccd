//! A replica that trusted its disk learns from a peer that it has forgotten something.
//!
//! Inside the fault model that cannot happen. It does when a machine is restored with its memory, or a disk claims a
//! sync that it has not done. So this is a second line of defence: it limits the harm and makes it known, but comes
//! too late to keep a promise.

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Address, Position, ReplicaId};

use super::recovery::Recovery;
use super::{Replica, Stage};
use crate::context::Context;
use crate::disk::Trust;

impl Replica {
    /// Leaves the group if the message shows that this replica, or another, has forgotten something.
    pub(super) fn check_for_amnesia(&mut self, cx: &mut Context, from: ReplicaId, message: &RaftMessage) {
        if matches!(message.kind, RaftKind::Heartbeat | RaftKind::Append) {
            self.check_leader(cx, from, message.term);
        }
        match message.kind {
            // A leader's heartbeat names no entry beyond those that the follower has confirmed to it.
            RaftKind::Heartbeat
                if message.term >= self.meta.term
                    && message.commit.index > self.log().last().index
                    && self.engine.raft().is_some()
                    && self.recovery.is_none() =>
            {
                tracing::error!(
                    shard = %self.shard,
                    "the replica has forgotten entries that it confirmed, so its disk is an old one; it stops \
                     until it has caught up with all the others"
                );
                cx.cover("replica hears that it forgot entries");
                self.distrust_disk(cx, None);
            }
            RaftKind::HeartbeatResponse => self.check_history(cx, from, message.commit),
            _ => {}
        }
    }

    /// Looks for a later term's entry that this replica has committed in place of the peer's.
    ///
    /// The peer does not see that and stays in, so every replica of the later history hears of it.
    pub(super) fn check_history(&mut self, cx: &mut Context, from: ReplicaId, committed: Position) {
        let own = self.log().position(committed.index.min(self.meta.commit));
        if own.is_some_and(|own| own.index > 0 && own.term > committed.term) {
            self.halt(cx, from);
        }
    }

    /// Looks for a second leader of one term, which takes a forgotten vote. Their entries would look alike.
    fn check_leader(&mut self, cx: &mut Context, from: ReplicaId, term: u64) {
        match self.newest_leader {
            Some((known_term, leader)) if known_term == term && leader != from => self.halt(cx, from),
            known => self.newest_leader = known.max(Some((term, from))),
        }
    }

    /// Leaves the group for good. Both histories may hold acknowledged pushes, so only an operator may choose.
    fn halt(&mut self, cx: &mut Context, other: ReplicaId) {
        if self.engine.raft().is_some()
            && self.meta.members.contains(other)
            && let Some(node) = self.peers.get(other).map(|peer| peer.node.clone())
        {
            tracing::error!(
                shard = %self.shard,
                "ACKNOWLEDGED PUSHES MAY BE LOST: this replica and that on {node} have different histories, so \
                 an old disk has passed for a current one. It stops; see `embedps status`"
            );
            cx.cover("replica hears of another history");
            self.distrust_disk(cx, Some(node));
        }
    }

    pub(super) fn distrust_disk(&mut self, cx: &mut Context, contradicted_by: Option<Address>) {
        self.leave_group(cx);
        // They would go out under a later life's number.
        self.journal.drop_held_messages();
        if matches!(self.stage, Stage::Joined { .. }) {
            self.stage = Stage::Whole;
        }
        self.meta.trust = Trust::RolledBack;
        self.save_meta(cx);
        self.recovery = Some(Recovery::new(cx, contradicted_by));
    }
}
