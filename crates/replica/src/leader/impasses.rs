//! What a leader [cannot get done](crate::consensus::Impasses), and whether others could.

use std::time::Duration;

use embedps_protocol::Impasse;

use super::Leader;
use super::bounds::{SYNCS_PER_ENTRY, TURNS_PER_ENTRY};
use super::handover::{has_newer_map, heir_with_newer_map};
use crate::Limits;
use crate::consensus::{Obstacle, Patience, Voters};
use crate::link::Delays;
use crate::reserve::Reserve;
use crate::view::View;

/// A new leader may have to ask a follower where its log ends, before it can send an entry and hear of its commit.
const ROUND_TRIPS_PER_ENTRY: u32 = 4;
/// An entry may take this long for its size alone, so that large pushes do not make their leader slow.
const TIME_PER_BYTE: Duration = Duration::from_nanos(40);

impl Leader {
    pub(crate) fn impasse(&self, limits: &Limits) -> Option<Impasse> {
        self.impasses.current(limits)
    }

    /// At each tick. Returns the impasse for which it should give way now.
    pub(crate) fn watch_obstacles(
        &mut self,
        view: &View,
        reserve: &Reserve,
        is_in_office: bool,
        voters: &Voters,
        patience: &mut Patience,
    ) -> Option<Impasse> {
        let obstacles = self.obstacles(view, reserve, is_in_office, voters);
        self.impasses.tick(&view.env.limits, patience, obstacles.into_iter().flatten())
    }

    /// For how much longer its oldest entry has been under way than its size and the other voters explain.
    pub(crate) fn unexplained_wait(&self, view: &View, delays: &Delays) -> Option<Duration> {
        let (since, bytes) = self.oldest_entry()?;
        let usual = time_for_size(bytes) + view.env.turn() * TURNS_PER_ENTRY;
        let explained = view.voters(delays).explained_wait(view.meta.id).saturating_add(usual);
        Some((view.env.now - since).saturating_sub(explained))
    }

    /// The likeliest cause first.
    fn obstacles(
        &self,
        view: &View,
        reserve: &Reserve,
        is_in_office: bool,
        voters: &Voters,
    ) -> [Option<Obstacle>; 5] {
        let mut others = view.members().voters.iter().filter(|voter| voter.id != view.meta.id);
        let is_avoidable = others.any(|voter| view.prospects_of(voter.id).needs_no_leader);
        let obstacle =
            |impasse, reached| Obstacle { impasse, reached, allowance: Duration::ZERO, is_avoidable };
        [
            view.has_disk_trouble().then(|| obstacle(Impasse::Disk, (0, 0))),
            view.is_log_full().then(|| obstacle(Impasse::Log, (0, 0))),
            self.oldest_work(view, reserve, is_in_office, voters).map(|reached| Obstacle {
                allowance: self.allowance(view, voters),
                ..obstacle(Impasse::Entries, reached)
            }),
            self.lacks_map(view).then(|| Obstacle {
                is_avoidable: heir_with_newer_map(view).is_some(),
                ..obstacle(Impasse::Map, (view.env.map_version(), 0))
            }),
            is_out_of_reach(view).then(|| obstacle(Impasse::Relays, (0, 0))),
        ]
    }

    /// The first entry that is still to be applied or answered, and how far a majority have got towards committing it.
    /// With an empty log, the work is whatever waits to get in.
    fn oldest_work(
        &self,
        view: &View,
        reserve: &Reserve,
        is_in_office: bool,
        voters: &Voters,
    ) -> Option<(u64, u64)> {
        let index = self.oldest_index().unwrap_or(u64::MAX).min(view.machine.applied() + 1);
        // Any other leader would keep to the same rate.
        if index > view.log().last().index
            && is_in_office
            && (self.is_throttled() || self.giving.is_braking(view.env.now))
        {
            return None;
        }
        if index > view.log().last().index && is_in_office && !self.has_requests() {
            // Any other leader would wait as long for the pushes that it has granted.
            if view.env.is_grant_window_full || (self.inbox.has_grants() && voters.is_saturated(view.meta.id))
            {
                return None;
            }
            // Only offers can be left. They take turns at the reserve with those of the node's other shards.
            return (!self.is_idle()).then(|| (index, reserve.repayments()));
        }
        let members = view.members();
        let matched = members.voters.iter().map(|voter| view.engine.matched(voter.id));
        let held = matched.filter(|it| members.is_majority(|id| view.engine.matched(id) >= *it)).max();
        Some((index, held?.min(index.max(self.first_index))))
    }

    fn allowance(&self, view: &View, voters: &Voters) -> Duration {
        let bytes = self.oldest_entry().map_or(0, |(_, bytes)| bytes);
        time_for_size(bytes)
            + voters.round_trip(None).min(view.env.limits.disk_patience) * ROUND_TRIPS_PER_ENTRY
            + view.sync_time().min(view.env.limits.disk_patience) * SYNCS_PER_ENTRY
    }

    /// Whether another voter has a newer map, or a client seems to. A client's word is enough only to tell operators.
    fn lacks_map(&self, view: &View) -> bool {
        self.vetting.lacks_tables(view.env)
            || view.members().voters.iter().any(|voter| has_newer_map(view, voter.id))
    }
}

/// Whether a majority cannot pass pushes on to this leader, and could elect another.
fn is_out_of_reach(view: &View) -> bool {
    let is_no_way = |id| {
        let theirs = view.prospects_of(id);
        id != view.meta.id && (theirs.cannot_relay || theirs.is_unled || !view.is_present(id))
    };
    let mut prospects = view.other_voters().map(|voter| view.prospects_of(voter.id));
    prospects.any(|it| it.cannot_relay && it.needs_no_leader) && view.members().is_majority(is_no_way)
}

fn time_for_size(bytes: usize) -> Duration {
    TIME_PER_BYTE * bytes.try_into().unwrap_or(u32::MAX)
}
