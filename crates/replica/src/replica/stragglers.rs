//! When a leader holds pushes back for replicas that are behind.
//!
//! As a rule it never does: a majority is enough, and one slow node must not slow the workers. There are two
//! exceptions, without which a shard could run for ever with no replica to spare: a sole voter, and a node whose
//! link is the limit ([`crate::congestion`]).

use embedps_protocol::Time;

use super::Replica;
use super::peers::{Peer, Standing};
use crate::congestion::spell_length;
use crate::context::Context;

/// A sole voter leads its best learner by at most this fraction of a parcel, and of its share of the log.
const LEADS_PER_BOUND: usize = 16;
/// A replica this far behind cannot serve. In a spell, it is kept within half as far.
const BEHIND_TICKS: usize = 8;
/// A straggler that has not gained in this many periods in a row is not waited for.
const MAX_VAIN_PERIODS: u32 = 2;

/// How a peer is doing at catching up, over the periods of [`crate::congestion`].
#[derive(Default)]
pub(super) struct Chase {
    /// At the end of the last period, unless it has been level since.
    lag_entries: Option<u64>,
    vain_periods: u32,
    /// Each spell gives it a new chance.
    spell_began: Option<Time>,
    /// When it last failed to gain on a node that was not congested. Then the fault is its own.
    slow_at: Option<Time>,
    /// An index that the best peer had and this one has not, and for how many ticks that has been so.
    trailing: (u64, usize),
}

/// What a node's stragglers ask of it.
#[derive(Default)]
pub(crate) struct Need {
    pub(crate) begin_spell: bool,
    pub(crate) slow_down: bool,
}

impl Chase {
    fn trail(&mut self, progress: u64, best: u64) -> usize {
        let (index, ticks) = self.trailing;
        self.trailing = if progress >= index { (best, 0) } else { (index, ticks + 1) };
        self.trailing.1
    }

    /// `lag_entries` is `None` if the peer is level. Returns whether the congestion may be to blame.
    fn tick(&mut self, cx: &Context, lag_entries: Option<u64>) -> bool {
        if std::mem::replace(&mut self.spell_began, cx.congestion.spell_began()) != self.spell_began {
            self.vain_periods = 0;
        }
        if lag_entries.is_none() || cx.congestion.is_new_period(cx.now) {
            let is_vain = self.lag_entries.is_some() && lag_entries >= self.lag_entries;
            self.vain_periods = if is_vain { self.vain_periods.saturating_add(1) } else { 0 };
            self.lag_entries = lag_entries;
        }
        if self.vain_periods >= MAX_VAIN_PERIODS && cx.congestion.is_absent() {
            self.slow_at = Some(cx.now);
        }
        self.slow_at.is_none_or(|at| cx.now - at > spell_length(&cx.limits))
    }
}

impl Replica {
    /// Looks at the replicas that this one feeds, at each tick.
    pub(crate) fn follow_stragglers(&mut self, cx: &Context, need: &mut Need) {
        let is_fed = |peer: &&mut Peer| match peer.standing {
            Standing::InGroup => self.leader.is_some() && peer.heard_within(cx.election_timeout(), cx.now),
            // Only the source of a copy hears of its progress.
            Standing::Away => {
                peer.progressed.is_some_and(|at| cx.now - at < cx.limits.peer_patience * MAX_VAIN_PERIODS)
            }
            Standing::Lost => false,
        };
        // With even the majority far away, the word of each is old. Only falling behind the best then counts.
        let best = self.state.members.members().filter_map(|it| Some(self.peers.get(it.id)?.progress)).max();
        let round_trip = self.voters(cx).round_trip(None);
        let is_far = round_trip > cx.election_timeout() / 2;
        for member in self.state.members.members() {
            let Some(peer) = self.peers.get_mut(member.id).filter(is_fed) else { continue };
            let trailing_ticks = peer.chase.trail(peer.progress, best.unwrap_or(0));
            let ticks = self.applied_lately.iter().rev().take_while(|it| **it > peer.progress).count();
            // Followers take their batches at different points of a round trip.
            let trailing_ticks =
                trailing_ticks.saturating_sub(round_trip.div_duration_f64(cx.limits.tick) as usize);
            let behind_ticks = if is_far { ticks.min(trailing_ticks) } else { ticks };
            let is_behind = behind_ticks >= BEHIND_TICKS / 2;
            if peer.chase.tick(cx, is_behind.then(|| self.applied.saturating_sub(peer.progress))) {
                need.begin_spell |= behind_ticks >= BEHIND_TICKS && is_moving(cx, peer);
                need.slow_down |= is_behind && peer.chase.vain_periods < MAX_VAIN_PERIODS;
            }
        }
    }

    /// Says whether a leader may admit only what it is [allowed](Self::allow).
    pub(crate) fn ration(&mut self, is_rationed: bool) {
        if let Some(leader) = &mut self.leader {
            leader.allowance_bytes = is_rationed.then(|| leader.allowance_bytes.unwrap_or(0.0));
        }
    }

    /// A debt is carried over, and what was left unused is not.
    pub(crate) fn allow(&mut self, bytes: f64) {
        if let Some(left_bytes) = self.leader.as_mut().and_then(|leader| leader.allowance_bytes.as_mut()) {
            *left_bytes = left_bytes.min(0.0) + bytes;
        }
    }

    pub(crate) fn has_spent_its_allowance(&self) -> bool {
        self.leader.as_ref().and_then(|leader| leader.allowance_bytes).is_some_and(|bytes| bytes <= 0.0)
    }

    /// After `recover` a sole voter could take pushes faster than any copy follows, and go on saving them on one
    /// disk for ever. A learner that has stopped holds nothing up.
    pub(super) fn is_outrunning_its_learners(&self, cx: &Context) -> bool {
        let members = &self.state.members;
        if members.voters.len() > 1 || cx.map.as_ref().is_none_or(|map| map.settings.replicas == 1) {
            return false;
        }
        let learners = members.learners.iter().filter_map(|learner| self.peers.get(learner.id));
        let moving = learners.filter(|peer| is_moving(cx, peer));
        let lag_bytes = moving.map(|peer| self.log().cached_bytes_after(peer.progress)).min();
        let log_share_bytes = cx.limits.log_bytes as usize / cx.replicas.max(1);
        lag_bytes
            .is_some_and(|bytes| bytes > cx.limits.replication_bytes.min(log_share_bytes) / LEADS_PER_BOUND)
    }
}

fn is_moving(cx: &Context, peer: &Peer) -> bool {
    peer.heard_within(cx.election_timeout(), cx.now)
        && peer.progressed.is_some_and(|at| cx.now - at < cx.limits.peer_patience)
}
