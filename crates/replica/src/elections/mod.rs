//! When a replica stands for election, when it helps to vote a leader out, and whether it wants the lead.
//!
//! Raft decides who wins, so nothing here bears on safety, except that only an [eligible](Trust::is_eligible) replica stands.

mod cause;
mod detours;
mod oldest_work;
#[cfg(test)]
mod tests;

use std::time::Duration;

use embedps_protocol::peer::{Complaint, Prospects};
use embedps_protocol::{Member, ReplicaId, ShardId, Time};
use embedps_table::mix;

pub(crate) use self::cause::Cause;
pub(crate) use self::detours::{Detours, try_lane_to_leader};
pub(crate) use self::oldest_work::OldestPendingWork;
use crate::consensus::{CampaignBackoff, Complaints, ElectionTimer, Patience, Situation, Voters};
use crate::context::Env;
use crate::link::{Delays, Links};
use crate::trust::{StartupWait, Trust};
use crate::view::View;

/// For so many [`crate::Limits::slow_span`] at most, a slow voter holds its complaint back until a quick one could win.
const HEIR_SPANS: u32 = 8;
/// One more lead would leave a node that is this busy no time to spare.
const BUSY_HEIR_PERCENT: u8 = 60;

#[derive(Default)]
pub(crate) struct Elections {
    timer: ElectionTimer,
    complaints: Complaints,
    patience: Patience,
    campaign_backoff: CampaignBackoff,
    /// If the term is still this when the replica is able to, it stands without waiting for a timeout.
    stand_in_term: Option<u64>,
    last_leader: Option<ReplicaId>,
    /// The first since it last had a leader.
    cause: Option<Cause>,
}

impl Elections {
    /// The sender of the last heartbeat.
    pub(crate) fn last_leader(&self) -> Option<ReplicaId> {
        self.last_leader
    }

    pub(crate) fn hear_heartbeat(&mut self, from: ReplicaId) {
        self.last_leader = Some(from);
    }

    /// The leader that it follows has said this of itself.
    pub(crate) fn follow(&mut self, prospects: Prospects) {
        self.patience = Patience::new(prospects.doublings);
        self.campaign_backoff.note_successor();
        self.cause = None;
    }

    /// At each tick.
    pub(crate) fn note_term(&mut self, view: &View) {
        self.timer.note_term(view.meta.term, view.committed_position().term == view.meta.term);
    }

    /// For how long the leader may be silent before this replica stands.
    pub(crate) fn wait(&mut self, view: &View, voters: &Voters, chance: impl FnOnce() -> f64) -> Duration {
        let situation = Situation {
            term: view.meta.term,
            has_leader: view.engine.followed().is_some(),
            rank: self.rank(view, voters),
            round_trip: voters.round_trip(self.last_leader),
            sync_time: view.sync_time(),
        };
        self.timer.wait(&view.env.limits, situation, chance)
    }

    pub(crate) fn stand(&mut self) {
        self.timer.stand();
    }

    pub(crate) fn note_cause(&mut self, cause: Cause) {
        self.cause.get_or_insert(cause);
    }

    /// Returns why the election was held.
    pub(crate) fn note_win(&mut self, term: u64) -> Cause {
        self.timer.note_leader(term);
        self.cause.take().unwrap_or(Cause::NoLeader)
    }

    /// Has it stand in that term as soon as it can, or in none.
    pub(crate) fn become_heir(&mut self, term: Option<u64>) {
        self.stand_in_term = term;
    }

    pub(crate) fn is_heir(&self) -> bool {
        self.stand_in_term.is_some()
    }

    /// Returns whether it should stand now. The chance passes with the term.
    pub(crate) fn stands_as_heir(&mut self, own_term: u64, may_stand: bool) -> bool {
        self.stand_in_term.take_if(|term| may_stand || *term != own_term) == Some(own_term)
    }

    /// Returns the leader's delay, once a majority have complained of it.
    pub(crate) fn hear_complaint(
        &mut self,
        view: &View,
        from: ReplicaId,
        complaint: Complaint,
    ) -> Option<Duration> {
        self.complaints.hear(view.env.now, &view.env.limits, view.members(), (from, complaint))
    }

    pub(crate) fn is_voted_out(&self, env: &Env, term: u64) -> bool {
        self.complaints.is_upheld(env.now, term, env.election_timeout())
    }

    pub(crate) fn vote_out(&mut self, leader: ReplicaId, term: u64) {
        self.timer.vote_out_leader(term);
        self.last_leader = Some(leader);
    }

    /// A leader is voted out as slow. If the one before gave way, the work is the likelier cause, and the next needs longer.
    pub(crate) fn note_slow_leader(&mut self) {
        if self.patience.doublings() > 0 {
            self.patience = Patience::new(self.patience.doublings() + 1);
        }
    }

    /// For the replica's impasses while it leads. It outlasts the term.
    pub(crate) fn patience_mut(&mut self) -> &mut Patience {
        &mut self.patience
    }

    /// The replica gives the lead up. Returns how often the next leader's patience is to be doubled.
    pub(crate) fn campaign_backoff(&mut self, env: &Env) -> u8 {
        self.campaign_backoff.begin(env.now, &env.limits);
        self.patience.doublings() + 1
    }

    pub(crate) fn hear_giving_way(&mut self, now: Time, term: u64, doublings: u8) {
        self.patience = Patience::new(doublings);
        self.complaints.uphold(now, term);
    }

    pub(crate) fn may_stand(&self, view: &View, trust: &Trust, arrival: &StartupWait) -> bool {
        trust.is_eligible(view)
            && view.log().synced == view.log().last().index
            && !arrival.forbids_standing()
            && !self.campaign_backoff.forbids_standing(view.env.now)
    }

    /// How many voters should stand before this one. The catalog's choice comes first, and the rest in an order that
    /// differs between shards. The last leader comes after them, and so does one that would lead badly.
    fn rank(&self, view: &View, voters: &Voters) -> u32 {
        let (members, preferred) = (&view.members().voters, view.target().first());
        let order = |id: ReplicaId, node| {
            (
                Some(id) == self.last_leader,
                Some(node) != preferred,
                mix(mix(id.0) ^ u64::from(view.shard().0)),
            )
        };
        let own = order(view.meta.id, &view.env.address);
        let before = members.iter().filter(|voter| order(voter.id, &voter.node) < own).count();
        let is_poor = voters.is_slow(view.meta.id) || self.is_poor_candidate(view);
        (before + if is_poor { members.len().saturating_sub(1) } else { 0 }) as u32
    }

    /// Whether this replica should let the others stand first.
    fn is_poor_candidate(&self, view: &View) -> bool {
        self.campaign_backoff.declines_lead(view.env.now) || view.is_log_full()
    }

    /// What this replica tells the others.
    pub(crate) fn prospects(
        &self,
        view: &View,
        links: &Links,
        trust: &Trust,
        detours: &Detours,
    ) -> Prospects {
        let members = view.members();
        let can_write = view.can_write();
        let writes = |id| if id == view.meta.id { can_write } else { view.prospects_of(id).can_write };
        let leader = view.engine.leader();
        let needs_no_leader = can_write && members.is_majority(|id| Some(id) != leader && writes(id));
        // A handover lapses after an election timeout. A shard's heir is held to a far smaller margin anyway.
        let votes_in_time =
            view.shard() != ShardId::CATALOG || 2 * view.disk.sync_time() < view.env.election_timeout();
        Prospects {
            can_write,
            wants_lead: can_write
                && votes_in_time
                && members.is_majority(writes)
                && !self.campaign_backoff.declines_lead(view.env.now),
            needs_no_leader,
            is_unled: needs_no_leader && leader.is_none() && trust.is_eligible(view),
            cannot_relay: detours.cannot_relay(view, links),
            doublings: self.patience.doublings(),
            hears: view.heard_voters(),
            unreached: view.unreached_voters(links),
        }
    }

    /// At each tick. Returns a complaint of a slow leader, if this replica could help to elect another.
    pub(crate) fn watch_leader(&mut self, view: &View, delays: &Delays, trust: &Trust) -> Option<Complaint> {
        let can_vote = trust.is_eligible(view)
            && (!view.is_durable || view.disk.wait(view.env) < view.env.limits.slow_span);
        let leader = view.engine.followed().filter(|_| can_vote)?;
        let mut voters = view.voters(delays);
        // One that has been left behind has no work, and so looks quick. The others would only take turns for its sake.
        let last = view.log().last();
        let is_ahead = |voter: &Member| view.peers.get(voter.id).is_some_and(|it| it.progress > last.index);
        let is_left_behind = last.term < view.meta.term && view.members().voters.iter().any(is_ahead);
        voters.unelectable = is_left_behind.then_some(view.meta.id);
        let delay = voters.slow_leader(leader);
        let suspected = self.complaints.suspect(view.env.now, view.meta.term, delay.is_some());
        let (limits, crowd_time) = (&view.env.limits, view.env.crowd_time().unwrap_or_default());
        let balance = self.complaints.weigh(limits.tick, view.meta.term, delay.is_some(), 2 * crowd_time);
        let delay = delay?;
        let is_clear = voters.is_judged_by_cpu(leader) || !voters.are_mostly_slow();
        let wait = self.patience.of_predecessor(limits).max(limits.slow_span * if is_clear { 0 } else { 4 });
        let heir_spans = if self.may_beat_heir(view, &voters, leader) { HEIR_SPANS } else { 0 };
        // An heir with no time to spare must first take in the whole crowd, and under overload each node lags in its turn.
        let is_too_dear = (delays.own().is_saturated || delays.strain.percent() >= BUSY_HEIR_PERCENT)
            && balance < crowd_time;
        if suspected < wait + limits.slow_span * heir_spans || is_too_dear {
            return None;
        }
        let is_unled = |voter: &&Member| voter.id != leader && view.prospects_of(voter.id).is_unled;
        let unled = view.members().voters.iter().filter(is_unled).count() as u8;
        Some(Complaint { leader, term: view.meta.term, delay, unled })
    }

    /// Whether this replica is slow too, and no quicker voter that has all its entries has yet turned from the leader.
    ///
    /// It could not vote for a shorter log. And if it complained first, it would go on taking entries until the other did.
    fn may_beat_heir(&self, view: &View, voters: &Voters, leader: ReplicaId) -> bool {
        let is_heir = |id: &ReplicaId| *id != leader && view.is_present(*id) && !voters.is_slow(*id);
        let is_ready = |id| {
            let has_turned = view.prospects_of(id).is_unled
                || self.complaints.is_made_by(view.env.now, &view.env.limits, id, view.meta.term);
            Some(view.peers.get(id)?.progress >= view.log().last().index && has_turned)
        };
        let heirs = view.members().voters.iter().map(|voter| voter.id).filter(is_heir);
        voters.is_slow(view.meta.id) && heirs.filter_map(is_ready).max() == Some(false)
    }
}
