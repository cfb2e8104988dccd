//! When a leader holds pushes back for replicas that are behind.
//!
//! As a rule it never does: a majority is enough, and one slow node must not slow the workers. Two exceptions
//! keep a shard from running for ever without a spare replica.
//!
//! - A **sole voter** has nothing else to slow it down, so it stays close to its best learner.
//! - A **congested leader**, whose own link is the limit, would give all of it to the majority. So for a spell it
//!   admits less whenever a follower is behind that it could bring level that way. It keeps at least half its pace,
//!   and a follower too slow to gain on that is not waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{ReplicaId, Time};

use super::Replica;
use super::throttle::SYNCS_PER_ENTRY;
use crate::Limits;
use crate::context::Context;

/// A sole voter leads its best learner by at most this fraction of a parcel, and of its share of the log.
const LEADS_PER_BOUND: usize = 16;
/// An entry is late if the majority takes this much longer over it than the disk explains.
const LATE_TICKS: u32 = 2;
/// A leader is congested if most bytes were late in this many periods in a row. A fault makes only one late.
const CONGESTED_PERIODS: u32 = 2;
const SPELL_PERIODS: u32 = 15;
/// A follower this far behind cannot serve, and starts a spell. In a spell, half as far counts.
const BEHIND_TICKS: usize = 8;
/// Of the pace before the spell: what the leader keeps, and what a follower must reach to be waited for.
const LEAST_PACE: f64 = 0.5;
const FOLLOWER_PACE: f64 = 0.6;

/// A leader's record of its followers' pace and its own, in periods of `peer_patience`.
#[derive(Default)]
pub(super) struct Stragglers {
    period_began: Time,
    /// Of the entries answered in this period.
    answered_bytes: usize,
    late_bytes: usize,
    /// How many periods in a row were late, and the most bytes answered in one of them.
    congested: (u32, usize),
    followers: BTreeMap<ReplicaId, Follower>,
    spell: Option<Spell>,
}

#[derive(Default)]
struct Follower {
    matched: u64,
    /// In this period.
    confirmed_bytes: usize,
    is_within_reach: bool,
}

struct Spell {
    periods_left: u32,
    /// In a period before the spell.
    pace_bytes: usize,
    /// What may still be admitted in this tick. `None` while nobody is waited for.
    credit_bytes: Option<f64>,
}

/// What a leader sees of a follower at a tick.
struct Sighting {
    id: ReplicaId,
    matched: u64,
    confirmed_bytes: usize,
    behind_ticks: usize,
}

impl Stragglers {
    pub(super) fn admitted(&mut self, bytes: usize) {
        if let Some(Spell { credit_bytes: Some(credit_bytes), .. }) = &mut self.spell {
            *credit_bytes -= bytes as f64;
        }
    }

    pub(super) fn answered(&mut self, limits: &Limits, bytes: usize, took: Duration, sync_time: Duration) {
        self.answered_bytes += bytes;
        if took > limits.tick * LATE_TICKS + sync_time * SYNCS_PER_ENTRY {
            self.late_bytes += bytes;
        }
    }

    fn has_room(&self) -> bool {
        self.spell.as_ref().and_then(|spell| spell.credit_bytes).is_none_or(|bytes| bytes > 0.0)
    }

    /// `present` are the followers that answer.
    fn tick(&mut self, now: Time, limits: &Limits, present: &[Sighting]) {
        self.followers.retain(|id, _| present.iter().any(|seen| seen.id == *id));
        for seen in present {
            let follower = self.followers.entry(seen.id).or_default();
            follower.matched = seen.matched;
            follower.confirmed_bytes += seen.confirmed_bytes;
        }
        if now - self.period_began >= limits.peer_patience {
            self.period_began = now;
            self.end_period(present);
        }
        let waits = self.is_anyone_behind(present, BEHIND_TICKS / 2);
        if let Some(spell) = &mut self.spell {
            let share = LEAST_PACE * limits.tick.div_duration_f64(limits.peer_patience);
            let debt_bytes = spell.credit_bytes.unwrap_or(0.0).min(0.0);
            spell.credit_bytes = waits.then_some(debt_bytes + spell.pace_bytes as f64 * share);
        }
    }

    fn end_period(&mut self, present: &[Sighting]) {
        let answered_bytes = std::mem::take(&mut self.answered_bytes);
        let was_late = std::mem::take(&mut self.late_bytes) > answered_bytes / 2 && self.spell.is_none();
        let (periods, most_bytes) = self.congested;
        self.congested =
            if was_late { (periods.saturating_add(1), most_bytes.max(answered_bytes)) } else { (0, 0) };

        let pace_bytes = self.spell.as_ref().map_or(self.congested.1, |spell| spell.pace_bytes);
        for follower in self.followers.values_mut() {
            let confirmed_bytes = std::mem::take(&mut follower.confirmed_bytes);
            follower.is_within_reach = confirmed_bytes as f64 > pace_bytes as f64 * FOLLOWER_PACE;
        }
        let periods_left = match &self.spell {
            Some(spell) => spell.periods_left - 1,
            None if self.congested.0 >= CONGESTED_PERIODS && self.is_anyone_behind(present, BEHIND_TICKS) => {
                SPELL_PERIODS
            }
            None => 0,
        };
        self.spell = (periods_left > 0).then_some(Spell { periods_left, pace_bytes, credit_bytes: None });
    }

    fn is_anyone_behind(&self, present: &[Sighting], ticks: usize) -> bool {
        present.iter().any(|seen| seen.behind_ticks >= ticks && self.followers[&seen.id].is_within_reach)
    }
}

impl Replica {
    /// The leader's turn at each tick.
    pub(super) fn watch_stragglers(&mut self, cx: &mut Context) {
        let Some(leader) = &self.leader else { return };
        let others = self.state.members.members().map(|member| member.id).filter(|id| *id != self.meta.id);
        let sighting = |id| {
            let matched = self.matched(id);
            let before = leader.stragglers.followers.get(&id).map_or(matched, |follower| follower.matched);
            Sighting {
                id,
                matched,
                // One that is further behind than the cache reaches seems to stand still, and is not waited for.
                confirmed_bytes: self.log().cached_bytes_between(before, matched),
                behind_ticks: self.applied_lately.iter().filter(|applied| **applied > matched).count(),
            }
        };
        let present: Vec<_> = others.filter(|id| self.is_present(cx, *id)).map(sighting).collect();
        let stragglers = &mut self.leader_mut().stragglers;
        stragglers.tick(cx.now, &cx.limits, &present);
        if stragglers.spell.as_ref().is_some_and(|spell| spell.credit_bytes.is_some()) {
            cx.cover("congested leader waits for a follower");
        }
    }

    pub(super) fn waits_for_stragglers(&self, cx: &Context) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.stragglers.has_room())
            || self.is_outrunning_its_learners(cx)
    }

    /// After `recover` a sole voter could take pushes faster than any copy follows, and go on saving them on one
    /// disk for ever. A learner that has stopped holds nothing up.
    fn is_outrunning_its_learners(&self, cx: &Context) -> bool {
        let members = &self.state.members;
        if members.voters.len() > 1 || cx.map.as_ref().is_none_or(|map| map.settings.replicas == 1) {
            return false;
        }
        let learners = members.learners.iter().filter_map(|learner| self.peers.get(learner.id));
        let moving = learners.filter(|peer| {
            peer.heard_within(cx.election_timeout(), cx.now)
                && peer.progressed.is_some_and(|at| cx.now - at < cx.limits.peer_patience)
        });
        let lag_bytes = moving.map(|peer| self.log().cached_bytes_after(peer.progress)).min();
        let log_share_bytes = cx.limits.log_bytes as usize / cx.replicas.max(1);
        lag_bytes
            .is_some_and(|bytes| bytes > cx.limits.replication_bytes.min(log_share_bytes) / LEADS_PER_BOUND)
    }
}
