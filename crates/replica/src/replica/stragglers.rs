//! When a leader holds pushes back for replicas that are behind.
//!
//! As a rule it never does: a majority is enough, and one slow node must not slow the workers. There are two
//! exceptions, without which a shard could run for ever with no replica to spare: a sole voter, and a node whose
//! link is the limit ([`crate::congestion`]).

use embedps_protocol::Time;

use super::Replica;
use super::peers::{Peer, Standing};
use crate::context::Context;

/// A sole voter leads its best learner by at most this fraction of a parcel, and of its share of the log.
const LEADS_PER_BOUND: usize = 16;
/// A replica this far behind cannot serve. In a spell, it is kept within half as far.
const BEHIND_TICKS: usize = 8;
/// A straggler that has not gained for this many times `peer_patience` is too slow to be helped.
const GAIN_PATIENCES: u32 = 2;

/// The closest that a peer has come in this spell, since it was last level.
#[derive(Clone, Copy, Default)]
pub(super) struct Closest {
    lag_entries: u64,
    at: Time,
}

impl Replica {
    /// Whether a replica that this one feeds is far behind, and still moves.
    pub(crate) fn has_straggler(&self, cx: &Context) -> bool {
        let mut peers = self.state.members.members().filter_map(|member| self.peers.get(member.id));
        peers.any(|peer| self.behind_ticks(cx, peer) >= BEHIND_TICKS && is_moving(cx, peer))
    }

    /// Whether a replica that this one feeds is behind, and worth waiting for. Called at each tick of a spell.
    pub(crate) fn follow_stragglers(&mut self, cx: &Context, spell_began: Time) -> bool {
        let mut is_worth_waiting = false;
        for id in self.state.members.members().map(|member| member.id) {
            let is_behind =
                self.peers.get(id).is_some_and(|it| self.behind_ticks(cx, it) >= BEHIND_TICKS / 2);
            let Some(peer) = self.peers.get_mut(id) else { continue };
            let lag_entries = if is_behind { self.applied.saturating_sub(peer.progress) } else { u64::MAX };
            if !is_behind || lag_entries < peer.closest.lag_entries || peer.closest.at < spell_began {
                peer.closest = Closest { lag_entries, at: cx.now };
            }
            is_worth_waiting |=
                is_behind && cx.now - peer.closest.at < cx.limits.peer_patience * GAIN_PATIENCES;
        }
        is_worth_waiting
    }

    /// 0 for a peer that is silent, or that another replica feeds.
    fn behind_ticks(&self, cx: &Context, peer: &Peer) -> usize {
        let is_fed = match peer.standing {
            Standing::InGroup => self.leader.is_some() && peer.heard_within(cx.election_timeout(), cx.now),
            Standing::Away => {
                peer.fetched.is_some_and(|at| cx.now - at < cx.limits.peer_patience * GAIN_PATIENCES)
            }
            Standing::Lost => false,
        };
        self.applied_lately.iter().filter(|applied| is_fed && **applied > peer.progress).count()
    }

    /// Lets a leader admit this much more until the next tick, or any amount.
    pub(crate) fn allow(&mut self, bytes: Option<f64>) {
        if let Some(leader) = &mut self.leader {
            let debt_bytes = leader.allowance_bytes.unwrap_or(0.0).min(0.0);
            leader.allowance_bytes = bytes.map(|bytes| bytes + debt_bytes);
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
