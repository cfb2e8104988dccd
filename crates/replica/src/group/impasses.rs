//! What a leader [cannot get done](crate::consensus::Impasses), whether others could, and how it gives way to them.

use embedps_protocol::peer::{Body, Prospects};
use embedps_protocol::{Impasse, ReplicaId, ShardId};

use super::Replica;
use crate::consensus::{Patience, Voters};
use crate::context::Context;
use crate::leader::heir_with_newer_map;

impl Replica {
    /// What this replica tells the others.
    pub(super) fn prospects(&self, cx: &Context) -> Prospects {
        let members = self.machine.members();
        let can_write = self.view(cx).can_write();
        let writes =
            |id| if id == self.meta.id { can_write } else { self.view(cx).prospects_of(id).can_write };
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
            hears: self.view(cx).heard_voters(),
            unreached: self.view(cx).unreached_voters(&cx.links),
        }
    }

    /// Whether this replica should let the others stand first.
    pub(super) fn is_poor_candidate(&self, cx: &Context) -> bool {
        self.retreat.declines_lead(cx.now) || self.view(cx).is_log_full()
    }

    pub(super) fn impasse(&self, cx: &Context) -> Option<Impasse> {
        self.leader.as_ref()?.impasse(&cx.limits)
    }

    /// At each tick of a leader.
    pub(super) fn give_way_if_stuck(&mut self, cx: &mut Context, voters: &Voters) {
        let (is_in_office, reserve) = (self.is_in_office(), &cx.buffers.push_reserve);
        let Some(leader) = &mut self.leader else { return };
        let due = leader.watch_obstacles(view!(self, cx), reserve, is_in_office, voters, &mut self.patience);
        let Some(impasse) = due else { return };
        tracing::warn!(shard = %self.shard, "the leader gives way to another, because {impasse}");
        cx.cover("stuck leader gives way");
        self.retreat.begin(cx.now, &cx.limits);
        // All else works then, and an election could go to another that lacks the map.
        if let Some(heir) = heir_with_newer_map(&self.view(cx)).filter(|_| impasse == Impasse::Map) {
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
}
