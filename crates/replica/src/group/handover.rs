//! When the lead passes from a leader that is still there to another voter.
//!
//! The leader *hands over* when its node stops, or to a voter that reaches more of the others, or else to the one that the
//! catalog prefers. So beside a cut link the voter in the middle leads, and both ends get entries. It is *voted out* when its
//! node's [delay](crate::link::Delays) holds the group up. It *gives way* when it gets nothing done ([`super::impasses`]).
//! Each ends in an election, so none bears on safety.

use std::time::Duration;

use embedps_protocol::peer::{Body, Complaint, RaftKind, RaftMessage};
use embedps_protocol::{Address, Member, ReplicaId, ShardId, Time};

use super::Replica;
use super::leader::TURNS_PER_ENTRY;
use super::peers::Peer;
use crate::consensus::Voters;
use crate::context::Context;
use crate::link::Ages;

/// An entry may take this long for its size alone, so that large pushes do not make their leader slow.
const TIME_PER_BYTE: Duration = Duration::from_nanos(40);

pub(super) fn time_for_size(bytes: usize) -> Duration {
    TIME_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX)
}

/// An heir may be fit by its own word and yet get no votes or not last, and each try ends a term. So after one, two, and more
/// tries in vain, the next waits for so many times the usual delay.
const RETRY_DELAYS: [u32; 3] = [4, 16, 32];

/// Every voter that is asked keeps them, since any may be the next leader.
#[derive(Clone, Copy)]
pub(super) struct Bids {
    earlier: usize,
    term: u64,
    at: Time,
}

impl Replica {
    pub(super) fn note_bids(&mut self, cx: &Context, from: ReplicaId, message: &RaftMessage) {
        match message.kind {
            RaftKind::Vote if message.handover => self.count_bid(cx, from, message.term),
            // An heir that wins, and is too slow to stay, has been tried in vain too.
            RaftKind::Append | RaftKind::Heartbeat if message.term >= self.meta.term => {
                let Some(Peer { bids, .. }) = self.peers.get_mut(from) else { return };
                if let Some(it) = bids.as_mut().filter(|it| it.term < message.term) {
                    (it.term, it.at) = (message.term, cx.now);
                }
                let trial = cx.limits.handover_delay * RETRY_DELAYS[0];
                bids.take_if(|it| it.term == message.term && cx.now - it.at >= trial);
            }
            _ => {}
        }
    }

    /// As its lead ends. Its heir's requests for votes may reach nobody.
    pub(super) fn note_bid_of_heir(&mut self, cx: &Context) {
        if let Some((heir, term)) = self.leader.as_ref().and_then(|it| Some((it.heir?, it.term))) {
            self.count_bid(cx, heir, term.saturating_add(1));
        }
    }

    fn count_bid(&mut self, cx: &Context, heir: ReplicaId, term: u64) {
        let Some(Peer { bids, .. }) = self.peers.get_mut(heir) else { return };
        if bids.is_none_or(|it| it.term < term) {
            let earlier = bids.map_or(0, |it| (it.earlier + 1).min(RETRY_DELAYS.len() - 1));
            *bids = Some(Bids { earlier, term, at: cx.now });
        }
    }

    pub(super) fn voters(&self, cx: &Context) -> Voters {
        let health = |voter: &Member| {
            if voter.id == self.meta.id { Some(cx.delays.own()) } else { cx.delays.of(cx.now, &voter.node) }
        };
        let members = self.machine.members();
        let present = members.voters.iter().filter(|voter| self.is_present(cx, voter.id));
        // No worker waits for the catalog, and a new leader of it has to hear from every node again.
        let margin =
            if self.shard == ShardId::CATALOG { cx.limits.disk_patience } else { cx.limits.slow_margin };
        Voters::new(margin, members.majority(), present.filter_map(|it| Some((it.id, health(it)?))).collect())
    }

    /// The leader that it follows.
    pub(super) fn followed(&self) -> Option<ReplicaId> {
        self.engine.leader().filter(|id| *id != self.meta.id)
    }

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
            let leader = self.followed().and_then(|id| cx.delays.of(cx.now, &self.peers.get(id)?.node));
            if index <= self.log().last().index.min(self.meta.commit) {
                ages.local = age;
            } else if leader.is_some_and(|it| {
                !it.is_saturated && it.usual + it.silence + it.round_trip <= cx.limits.slow_span / 2
            }) {
                ages.in_transit = age;
            }
        }
        let last = self.followed().map(|_| self.log().last().index);
        ages.local = ages.local.max(self.dropped.tick(cx.now, last));
        if let Some((since, bytes)) = self.leader.as_ref().and_then(|leader| leader.oldest_entry()) {
            let for_size = time_for_size(bytes);
            let for_turns = cx.limits.turn * TURNS_PER_ENTRY;
            let explained = self.voters(cx).explained_wait(self.meta.id).saturating_add(for_size + for_turns);
            ages.in_transit = (cx.now - since).saturating_sub(explained);
        }
        ages
    }

    /// Complains of a slow leader, if this replica could help to elect another.
    pub(super) fn watch_leader(&mut self, cx: &mut Context) {
        let can_vote = self.is_eligible(cx) && cx.disk.wait(cx) < cx.limits.slow_span;
        let Some(leader) = self.followed().filter(|_| can_vote) else { return };
        let mut voters = self.voters(cx);
        // One that has been left behind has no work, and so looks quick. The others would only take turns for its sake.
        let last = self.log().last();
        let is_ahead = |voter: &Member| self.peers.get(voter.id).is_some_and(|it| it.progress > last.index);
        let is_left_behind = last.term < self.meta.term && self.machine.members().voters.iter().any(is_ahead);
        voters.unelectable = is_left_behind.then_some(self.meta.id);
        let delay = voters.slow_leader(leader);
        let has_lasted =
            self.complaints.suspect(cx.now, self.meta.term, delay.is_some()) >= 4 * cx.limits.slow_span;
        let Some(delay) =
            delay.filter(|_| has_lasted || voters.is_judged_by_cpu(leader) || !voters.are_mostly_slow())
        else {
            return;
        };
        let is_unled = |voter: &&Member| voter.id != leader && self.prospects_of(cx, voter.id).is_unled;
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
        if let Some(heir) = self.heir(cx) {
            self.hand_over(cx, heir);
        }
    }

    pub(super) fn hand_over(&mut self, cx: &mut Context, heir: ReplicaId) {
        cx.cover("leadership handed over");
        self.leader_mut().last_handover = cx.now;
        self.leader_mut().heir = Some(heir);
        self.engine.hand_over(heir);
        self.absorb(cx, Vec::new());
    }

    /// See [`embedps_protocol::peer::Prospects::unreached`]. Each voter counts for itself, so all compare the same numbers.
    pub(super) fn unreached_voters(&self, cx: &Context) -> u8 {
        let ticks =
            cx.limits.reconnect_time.max(cx.election_timeout()).div_duration_f64(cx.limits.tick) as u64;
        let is_reached = |id| {
            let echoed = self.peers.get(id).and_then(|peer| peer.echoed_round);
            id == self.meta.id || echoed.is_some_and(|round| cx.links.rounds.ticks_since(round) <= ticks)
        };
        self.machine.members().voters.iter().filter(|voter| !is_reached(voter.id)).count() as u8
    }

    /// For each status, with the round that its frame echoes.
    pub(super) fn note_reach(&mut self, cx: &Context, from: ReplicaId, round: Option<u64>, unreached: u8) {
        let reaches_more = self.leader.is_some() && unreached < self.unreached_voters(cx);
        let Some(peer) = self.peers.get_mut(from) else { return };
        peer.echoed_round = round;
        peer.reaches_more_since = reaches_more.then(|| peer.reaches_more_since.unwrap_or(cx.now));
    }

    /// The voter that should lead instead, if one should and can.
    fn heir(&self, cx: &Context) -> Option<ReplicaId> {
        let target = self.target(cx);
        let rank = |node: &Address| target.iter().position(|wanted| wanted == node).unwrap_or(usize::MAX);
        let unreached = self.unreached_voters(cx);
        if rank(&cx.address) == 0 && unreached == 0 && !cx.stopping {
            return None;
        }
        let voters = self.voters(cx);
        let order = |voter: &&Member| {
            let rank = rank(&voter.node);
            let unreached = self.prospects_of(cx, voter.id).unreached;
            (rank == usize::MAX, !self.wants_lead(cx, voter.id), voters.is_slow(voter.id), unreached, rank)
        };
        let best = self.fit_voters(cx).min_by_key(order)?;
        if cx.stopping {
            return Some(best.id);
        }
        // A handover holds up pushes for a moment, so it waits until both sides have been steady.
        let (delay, peer) = (cx.limits.handover_delay, self.peers.get(best.id)?);
        let is_as_good = self.wants_lead(cx, best.id)
            && voters.is_about_as_quick(best.id, self.meta.id)
            && peer.bids.is_none_or(|it| cx.now - it.at >= delay * RETRY_DELAYS[it.earlier]);
        let steady = cx.now - self.leader.as_ref()?.last_handover >= delay
            && cx.now - peer.fit_since? >= delay
            && (is_as_good || self.is_leaving(cx, &cx.address))
            && peer.returned.is_none_or(|at| cx.now - at >= cx.limits.reconnect_time + delay / 2);
        // When a node goes or comes, the voters do not all notice at once.
        let reaches_more =
            peer.reaches_more_since.is_some_and(|at| cx.now - at >= cx.limits.reconnect_time + delay / 2);
        let better = (reaches_more && rank(&best.node) < usize::MAX)
            || (rank(&best.node) == 0 && peer.prospects.unreached <= unreached)
            || (rank(&cx.address) == usize::MAX && rank(&best.node) < usize::MAX);
        (steady && better).then_some(best.id)
    }

    /// Whether the catalog wants the shard off that node.
    pub(super) fn is_leaving(&self, cx: &Context, node: &Address) -> bool {
        let target = self.target(cx);
        !target.is_empty() && !target.contains(node)
    }

    pub(super) fn fit_voters(&self, cx: &Context) -> impl Iterator<Item = &Member> {
        self.machine
            .members()
            .voters
            .iter()
            .filter(|voter| voter.id != self.meta.id && self.is_level(cx, voter.id))
    }

    /// Whether a stopping node should stay up for this replica: it leads, and has requests to answer or an heir to hand over to.
    pub(crate) fn is_needed(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.is_idle() || self.fit_voters(cx).next().is_some())
    }
}
