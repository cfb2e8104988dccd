//! When the lead passes from a leader that is still there to another voter.
//!
//! The leader *hands over* when its node stops, or to a voter that reaches more of the others, or else to the one that the
//! catalog prefers. So beside a cut link the voter in the middle leads, and both ends get entries. It is *voted out* when its
//! node's [delay](crate::link::Delays) holds the group up. It *gives way* when it gets nothing done ([`super::impasses`]).
//! Each ends in an election, so none bears on safety.

use embedps_protocol::{Address, Member, ReplicaId, ShardId, Time};

use super::Leader;
use crate::link::{Delays, Links};
use crate::view::View;

/// A stand-in keeps the lead for so many [`crate::Limits::handover_delay`] at least, which outlasts a restart.
const STAND_IN_DELAYS: u32 = 10;

impl Leader {
    pub(crate) fn note_handover(&mut self, now: Time, heir: ReplicaId) {
        (self.last_handover, self.last_heir) = (now, Some(heir));
    }

    /// To whom it last tried to hand over.
    pub(crate) fn last_heir(&self) -> Option<ReplicaId> {
        self.last_heir
    }

    /// The voter that should lead instead, if one should and can.
    pub(crate) fn heir(&self, view: &View, links: &Links, delays: &Delays) -> Option<ReplicaId> {
        let target = view.target();
        let rank = |node: &Address| target.iter().position(|wanted| wanted == node).unwrap_or(usize::MAX);
        let unreached = view.unreached_voters(links);
        if rank(&view.env.address) == 0 && unreached == 0 && !view.env.stopping {
            return None;
        }
        if self.giving.is_filling()
            && unreached == 0
            && !view.env.stopping
            && rank(&view.env.address) < usize::MAX
        {
            return None;
        }
        let voters = view.voters(delays);
        let order = |voter: &&Member| {
            let rank = rank(&voter.node);
            let unreached = view.prospects_of(voter.id).unreached;
            let is_slow = voters.is_slow(voter.id) && !is_needed(view, delays, voter);
            (rank == usize::MAX, !view.wants_lead(voter.id), is_slow, unreached, rank)
        };
        let best = view.fit_voters().min_by_key(order)?;
        if view.env.stopping {
            return Some(best.id);
        }
        let (delay, peer) = (view.env.limits.handover_delay, view.peers.get(best.id)?);
        // When a node goes or comes, the voters do not all notice at once.
        let reaches_more = peer
            .reaches_more_since
            .is_some_and(|at| view.env.now - at >= view.env.limits.reconnect_time + delay / 2);
        let better = (reaches_more && rank(&best.node) < usize::MAX)
            || (rank(&best.node) == 0 && peer.prospects.unreached <= unreached)
            || (rank(&view.env.address) == usize::MAX && rank(&best.node) < usize::MAX);
        (better && self.may_pass_to(view, delays, best)).then_some(best.id)
    }

    /// If it has long led in place of the catalog's choice, which is away or behind: the voters that could do that as well.
    pub(crate) fn other_stand_ins<'a>(
        &self,
        view: View<'a>,
        links: &Links,
        delays: &Delays,
    ) -> Vec<&'a Member> {
        let is_missed =
            |node: &Address| *node != view.env.address && view.fit_voters().all(|it| it.node != *node);
        if !view.target().first().is_some_and(is_missed)
            || view.env.now - self.last_handover < view.env.limits.handover_delay * STAND_IN_DELAYS
            || self.giving.is_filling()
        {
            return Vec::new();
        }
        let is_as_good = |voter: &&Member| {
            !view.is_leaving(&voter.node)
                && view.prospects_of(voter.id).unreached <= view.unreached_voters(links)
                && self.may_pass_to(&view, delays, voter)
        };
        view.fit_voters().filter(is_as_good).collect()
    }

    /// A handover holds up pushes for a moment, so it waits until both sides have been steady.
    fn may_pass_to(&self, view: &View, delays: &Delays, heir: &Member) -> bool {
        let (now, limits) = (view.env.now, &view.env.limits);
        let (delay, Some(peer)) = (limits.handover_delay, view.peers.get(heir.id)) else { return false };
        let is_as_good = view.wants_lead(heir.id)
            && (view.voters(delays).is_about_as_quick(heir.id, view.meta.id)
                || is_needed(view, delays, heir))
            && peer.bids.is_none_or(|it| it.allow_retry(view.env));
        now - self.last_handover >= delay
            && peer.fit_since.is_some_and(|since| now - since >= delay)
            && (is_as_good || view.is_leaving(&view.env.address))
            && peer.returned.is_none_or(|at| now - at >= limits.reconnect_time + delay / 2)
    }
}

/// Whether a crowd waits for this leader while the heir is ready to help. Delays and CPU times would then mislead: a node that has
/// just caught up is remembered for a long delay, and one that leads nothing uses less CPU however quick it is.
fn is_needed(view: &View, delays: &Delays, heir: &Member) -> bool {
    view.env.crowd_time().is_some()
        && delays.own().is_saturated
        && delays.of(view.env.now, &heir.node).is_some_and(|it| {
            !it.was_voted_out && it.strain_percent.is_some_and(|theirs| theirs < delays.strain.percent())
        })
}

/// The catalog's leader has the map from its own log.
pub(super) fn has_newer_map(view: &View, id: ReplicaId) -> bool {
    view.shard() != ShardId::CATALOG
        && view.is_present(id)
        && view.peers.get(id).is_some_and(|peer| peer.map_version > view.env.map_version())
}

pub(crate) fn heir_with_newer_map(view: &View) -> Option<ReplicaId> {
    let heirs = view.fit_voters().map(|voter| voter.id).filter(|id| has_newer_map(view, *id));
    let heirs = heirs.filter(|id| view.prospects_of(*id).can_write);
    heirs.max_by_key(|id| (view.wants_lead(*id), view.engine.matched(*id)))
}
