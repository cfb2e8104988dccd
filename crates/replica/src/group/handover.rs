//! When the lead passes from a leader that is still there to another voter.
//!
//! The leader *hands over* when its node stops, or to a voter that reaches more of the others, or else to the one that the
//! catalog prefers. So beside a cut link the voter in the middle leads, and both ends get entries. It is *voted out* when its
//! node's [delay](crate::link::Delays) holds the group up. It *gives way* when it gets nothing done ([`super::impasses`]).
//! Each ends in an election, so none bears on safety.

use embedps_protocol::peer::{Body, Complaint};
use embedps_protocol::{Member, ReplicaId};

use super::Replica;
use crate::context::Context;
use crate::link::Ages;

impl Replica {
    /// This replica's part in its node's delay. Call it at each tick.
    pub(crate) fn unfinished_work(&mut self, cx: &Context) -> Ages {
        let (members, mut ages) =
            (self.machine.members(), Ages { leads: self.is_leader(), ..Ages::default() });
        let others = members.voters.iter().filter_map(|voter| self.peers.get(voter.id));
        let committed = others.map(|peer| peer.progress).fold(self.meta.commit, u64::max);
        let serves = self.engine.is_in_group() && members.is_voter(self.meta.id);
        if let Some((age, index)) =
            self.lag.tick(cx.now, if serves { committed } else { 0 }, self.machine.applied())
        {
            // Entries that have not come are this node's fault only if their leader is well, and has time to send them.
            let leader =
                self.engine.followed().and_then(|id| cx.delays.of(cx.now, &self.peers.get(id)?.node));
            if index <= self.log().last().index.min(self.meta.commit) {
                ages.local = age;
            } else if leader.is_some_and(|it| {
                !it.is_saturated && it.usual + it.silence + it.round_trip <= cx.limits.slow_span / 2
            }) {
                ages.in_transit = age;
            }
        }
        let last = self.engine.followed().map(|_| self.log().last().index);
        ages.local = ages.local.max(self.dropped.tick(cx.now, last));
        if let Some(wait) =
            self.leader.as_ref().and_then(|it| it.unexplained_wait(&self.view(cx), &cx.delays))
        {
            ages.in_transit = wait;
        }
        ages
    }

    /// Complains of a slow leader, if this replica could help to elect another.
    pub(super) fn watch_leader(&mut self, cx: &mut Context) {
        let can_vote = self.is_eligible(cx) && cx.disk.wait(cx) < cx.limits.slow_span;
        let Some(leader) = self.engine.followed().filter(|_| can_vote) else { return };
        let mut voters = self.view(cx).voters(&cx.delays);
        // One that has been left behind has no work, and so looks quick. The others would only take turns for its sake.
        let last = self.log().last();
        let is_ahead = |voter: &Member| self.peers.get(voter.id).is_some_and(|it| it.progress > last.index);
        let is_left_behind = last.term < self.meta.term && self.machine.members().voters.iter().any(is_ahead);
        voters.unelectable = is_left_behind.then_some(self.meta.id);
        let delay = voters.slow_leader(leader);
        let suspected = self.complaints.suspect(cx.now, self.meta.term, delay.is_some());
        if suspected < self.patience.of_predecessor(&cx.limits) {
            return;
        }
        let has_lasted = suspected >= 4 * cx.limits.slow_span;
        let Some(delay) =
            delay.filter(|_| has_lasted || voters.is_judged_by_cpu(leader) || !voters.are_mostly_slow())
        else {
            return;
        };
        let is_unled = |voter: &&Member| voter.id != leader && self.view(cx).prospects_of(voter.id).is_unled;
        let unled = self.machine.members().voters.iter().filter(is_unled).count() as u8;
        let complaint = Complaint { leader, term: self.meta.term, delay, unled };
        for voter in self.machine.members().voters.iter().filter(|voter| voter.id != self.meta.id) {
            self.send(cx, voter.id, Body::Complaint(complaint));
        }
        self.handle_complaint(cx, self.meta.id, complaint);
    }

    pub(super) fn handle_complaint(&mut self, cx: &mut Context, from: ReplicaId, complaint: Complaint) {
        let upheld = self.complaints.hear(cx.now, &cx.limits, self.machine.members(), (from, complaint));
        let Some(delay) = upheld else { return };
        if complaint.leader == self.meta.id {
            tracing::warn!(shard = %self.shard, ?delay, "this node is much slower than its peers, and loses the lead");
            cx.delays.remember(cx.now, delay);
        }
        if (self.engine.term(), self.engine.leader()) == (Some(complaint.term), Some(complaint.leader)) {
            cx.cover("slow leader voted out");
            self.drop_leader(cx, complaint.leader, complaint.term);
        }
    }

    /// Has the next election begin at once. The leader may be this replica.
    pub(super) fn drop_leader(&mut self, cx: &mut Context, leader: ReplicaId, term: u64) {
        self.engine.step_down(term);
        self.election_timer.vote_out_leader(term);
        self.last_leader = Some(leader);
        self.absorb(cx, Vec::new());
    }

    pub(super) fn hand_over_if_wanted(&mut self, cx: &mut Context) {
        if let Some(heir) = self.leader.as_ref().and_then(|it| it.heir(&self.view(cx), &cx.links, &cx.delays))
        {
            self.hand_over(cx, heir);
        }
    }

    pub(super) fn hand_over(&mut self, cx: &mut Context, heir: ReplicaId) {
        cx.cover("leadership handed over");
        self.leader.iter_mut().for_each(|leader| leader.note_handover(cx.now, heir));
        self.engine.hand_over(heir);
        self.absorb(cx, Vec::new());
    }

    /// For each status, with the round that its frame echoes.
    pub(super) fn note_reach(&mut self, cx: &Context, from: ReplicaId, round: Option<u64>, unreached: u8) {
        let reaches_more = self.leader.is_some() && unreached < self.view(cx).unreached_voters(&cx.links);
        let Some(peer) = self.peers.get_mut(from) else { return };
        peer.echoed_round = round;
        peer.reaches_more_since = reaches_more.then(|| peer.reaches_more_since.unwrap_or(cx.now));
    }

    /// Whether a stopping node should stay up for this replica: it leads, and has requests to answer or an heir to hand over to.
    pub(crate) fn is_needed(&self, cx: &Context) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| !leader.is_idle() || self.view(cx).fit_voters().next().is_some())
    }
}
