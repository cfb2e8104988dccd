//! What a leader [cannot get done](crate::consensus::Impasses), whether others could, and how it gives way to them.

use std::time::Duration;

use embedps_protocol::peer::{Body, Prospects};
use embedps_protocol::{Impasse, ReplicaId, ShardId};

use super::Replica;
use super::handover::time_for_size;
use super::leader::SYNCS_PER_ENTRY;
use crate::consensus::{Obstacle, Patience, Voters};
use crate::context::Context;

/// A new leader may have to ask a follower where its log ends, before it can send an entry and hear of its commit.
const ROUND_TRIPS_PER_ENTRY: u32 = 4;

impl Replica {
    /// What this replica tells the others.
    pub(super) fn prospects(&self, cx: &Context) -> Prospects {
        let members = self.machine.members();
        let can_write = self.is_able(cx) && !self.is_backlogged(cx);
        let writes = |id| if id == self.meta.id { can_write } else { self.prospects_of(cx, id).can_write };
        let leader = self.engine.leader();
        let needs_no_leader = can_write && members.is_majority(|id| Some(id) != leader && writes(id));
        // A handover lapses after an election timeout. A shard's heir is held to a far smaller margin anyway.
        let votes_in_time = self.shard != ShardId::CATALOG || 2 * cx.disk.sync_time() < cx.election_timeout();
        Prospects {
            can_write,
            wants_lead: can_write
                && votes_in_time
                && members.is_majority(writes)
                && !self.retreat.declines_lead(cx.now),
            needs_no_leader,
            is_unled: needs_no_leader && leader.is_none() && self.is_eligible(cx),
            cannot_relay: self.cannot_relay(cx),
            doublings: self.patience.doublings(),
            hears: self.heard_voters(cx),
            unreached: self.unreached_voters(cx),
        }
    }

    /// One that is silent, or out of the group, has none.
    pub(super) fn prospects_of(&self, cx: &Context, id: ReplicaId) -> Prospects {
        self.peers.get(id).filter(|_| self.is_present(cx, id)).map(|it| it.prospects).unwrap_or_default()
    }

    /// Whether that voter could be handed the lead without running into an impasse.
    pub(super) fn wants_lead(&self, cx: &Context, id: ReplicaId) -> bool {
        self.prospects_of(cx, id).wants_lead
            && self.peers.get(id).is_some_and(|peer| peer.map_version >= cx.map_version())
    }

    /// Whether this replica should let the others stand first.
    pub(super) fn is_poor_candidate(&self, cx: &Context) -> bool {
        self.retreat.declines_lead(cx.now) || self.durable && cx.disk.log_full
    }

    pub(super) fn impasse(&self, cx: &Context) -> Option<Impasse> {
        self.leader.as_ref()?.impasses.current(&cx.limits)
    }

    /// At each tick of a leader.
    pub(super) fn give_way_if_stuck(&mut self, cx: &mut Context, voters: &Voters) {
        let obstacles = self.obstacles(cx, voters);
        let Some(leader) = &mut self.leader else { return };
        let due = leader.impasses.tick(&cx.limits, &mut self.patience, obstacles.into_iter().flatten());
        let Some(impasse) = due else { return };
        tracing::warn!(shard = %self.shard, "the leader gives way to another, because {impasse}");
        cx.cover("stuck leader gives way");
        self.retreat.begin(cx.now, &cx.limits);
        // All else works then, and an election could go to another that lacks the map.
        if let Some(heir) = self.heir_with_newer_map(cx).filter(|_| impasse == Impasse::Map) {
            return self.hand_over(cx, heir);
        }
        // A handover would need its disk, and its entries to get through.
        let (term, doublings) = (self.meta.term, self.patience.doublings() + 1);
        for voter in self.machine.members().voters.iter().filter(|voter| voter.id != self.meta.id) {
            self.send(cx, voter.id, Body::GivesWay { term, doublings });
        }
        self.handle_gives_way(cx, self.meta.id, term, doublings);
    }

    pub(super) fn handle_gives_way(&mut self, cx: &mut Context, from: ReplicaId, term: u64, doublings: u8) {
        if (self.engine.term(), self.engine.leader()) == (Some(term), Some(from)) {
            self.patience = Patience::new(doublings);
            self.complaints.uphold(cx.now, term);
            self.drop_leader(cx, from, term);
        }
    }

    /// The likeliest cause first.
    fn obstacles(&self, cx: &Context, voters: &Voters) -> [Option<Obstacle>; 5] {
        let mut others = self.machine.members().voters.iter().filter(|voter| voter.id != self.meta.id);
        let is_avoidable = others.any(|voter| self.prospects_of(cx, voter.id).needs_no_leader);
        let obstacle =
            |impasse, reached| Obstacle { impasse, reached, allowance: Duration::ZERO, is_avoidable };
        [
            (self.durable && cx.disk_trouble()).then(|| obstacle(Impasse::Disk, (0, 0))),
            (self.durable && cx.disk.log_full).then(|| obstacle(Impasse::Log, (0, 0))),
            self.oldest_work(cx).map(|reached| Obstacle {
                allowance: self.allowance(cx, voters),
                ..obstacle(Impasse::Entries, reached)
            }),
            self.lacks_map(cx).then(|| Obstacle {
                is_avoidable: self.heir_with_newer_map(cx).is_some(),
                ..obstacle(Impasse::Map, (cx.map_version(), 0))
            }),
            self.is_out_of_reach(cx).then(|| obstacle(Impasse::Relays, (0, 0))),
        ]
    }

    /// The first entry that is still to be applied or answered, and how far a majority have got towards committing it.
    /// With an empty log, the work is whatever waits to get in.
    fn oldest_work(&self, cx: &Context) -> Option<(u64, u64)> {
        let leader = self.leader.as_ref()?;
        let index = leader.oldest_index().unwrap_or(u64::MAX).min(self.machine.applied() + 1);
        // Any other leader would keep to the same rate.
        if index > self.log().last().index && self.is_in_office() && self.is_throttled() {
            return None;
        }
        if index > self.log().last().index && self.is_in_office() && !leader.has_requests() {
            // Only offers can be left. They take turns at the reserve with those of the node's other shards.
            return (!leader.is_idle()).then(|| (index, cx.buffers.push_reserve.repayments()));
        }
        let members = self.machine.members();
        let matched = members.voters.iter().map(|voter| self.engine.matched(voter.id));
        let held = matched.filter(|it| members.is_majority(|id| self.engine.matched(id) >= *it)).max();
        Some((index, held?.min(index.max(leader.first_index))))
    }

    fn allowance(&self, cx: &Context, voters: &Voters) -> Duration {
        let bytes =
            self.leader.as_ref().and_then(|leader| leader.oldest_entry()).map_or(0, |(_, bytes)| bytes);
        time_for_size(bytes)
            + voters.round_trip(None).min(cx.limits.disk_patience) * ROUND_TRIPS_PER_ENTRY
            + self.sync_time(cx).min(cx.limits.disk_patience) * SYNCS_PER_ENTRY
    }

    /// Whether another voter has a newer map, or a client seems to. A client's word is enough only to tell operators.
    fn lacks_map(&self, cx: &Context) -> bool {
        let declined = self.leader.as_ref().and_then(|leader| leader.declined_for_tables);
        declined.is_some_and(|at| cx.now - at < cx.limits.push_patience)
            || self.machine.members().voters.iter().any(|voter| self.has_newer_map(cx, voter.id))
    }

    /// The catalog's leader has the map from its own log.
    fn has_newer_map(&self, cx: &Context, id: ReplicaId) -> bool {
        self.shard != ShardId::CATALOG
            && self.is_present(cx, id)
            && self.peers.get(id).is_some_and(|peer| peer.map_version > cx.map_version())
    }

    fn heir_with_newer_map(&self, cx: &Context) -> Option<ReplicaId> {
        let heirs = self.fit_voters(cx).map(|voter| voter.id).filter(|id| self.has_newer_map(cx, *id));
        let heirs = heirs.filter(|id| self.prospects_of(cx, *id).can_write);
        heirs.max_by_key(|id| (self.wants_lead(cx, *id), self.engine.matched(*id)))
    }
}
