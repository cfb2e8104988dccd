//! Which replicas are behind, and whether that holds pushes back.
//!
//! As a rule it does not. There is one exception, without which a shard could run for ever with no replica to spare:
//! a node whose link is the limit, or that has more room than the replica ([`crate::grants::Congestion`]).

use super::Replica;
use crate::context::Context;
use crate::grants::{Need, PERIODS_TO_GAIN};
use crate::view::{Peer, Standing};

/// A replica this far behind cannot serve. While it is waited for, it is kept within half as far.
const BEHIND_TICKS: usize = 8;

impl Replica {
    /// Looks at the replicas that this one feeds, at each tick.
    pub(crate) fn follow_stragglers(&mut self, cx: &Context, need: &mut Need) {
        let is_fed = |peer: &&mut Peer| match peer.standing {
            Standing::InGroup => self.leader.is_some() && peer.heard_within(cx.election_timeout(), cx.now),
            // Only the source of a copy hears of its progress.
            Standing::Away => {
                peer.progressed.is_some_and(|at| cx.now - at < cx.limits.congestion_period * PERIODS_TO_GAIN)
            }
            Standing::Lost => false,
        };
        // With even the majority far away, the word of each is old. Only falling behind the best then counts.
        let best =
            self.machine.members().members().filter_map(|it| Some(self.peers.get(it.id)?.progress)).max();
        let voters = self.view(cx).voters(&cx.delays);
        let round_trip = voters.round_trip(None);
        let is_far = round_trip > cx.election_timeout() / 2;
        // Room for twice what is sent at once holds nobody back, however much more this node has.
        let ample_bytes = 2 * cx.replication_bytes() * self.windows(cx);
        for member in self.machine.members().members() {
            let Some(peer) = self.peers.get_mut(member.id).filter(is_fed) else { continue };
            let trailing_ticks = peer.straggler.trail(peer.progress, best.unwrap_or(0));
            let ticks = self.machine.ticks_beyond(peer.progress);
            // Followers take their batches at different points of a round trip.
            let trailing_ticks =
                trailing_ticks.saturating_sub(round_trip.div_duration_f64(cx.limits.tick) as usize);
            let behind_ticks = if is_far { ticks.min(trailing_ticks) } else { ticks };
            let is_behind = behind_ticks >= BEHIND_TICKS / 2;
            let lag_entries = is_behind.then(|| self.machine.applied().saturating_sub(peer.progress));
            let is_urgent = behind_ticks >= BEHIND_TICKS && is_moving(cx, peer);
            let own = peer.straggler.tick(cx.now, &cx.congestion, (peer.progress, lag_entries), is_urgent);
            need.is_urgent |= own.is_urgent;
            need.is_hopeful |= own.is_hopeful;
            // Nearby, a little less room than this node's is enough.
            let distance = voters.extra_distance(member.id);
            let is_near = distance <= cx.limits.turn / 2;
            let enough_bytes =
                ample_bytes.min(if is_near { cx.backlog_bytes() / 4 * 3 } else { cx.backlog_bytes() });
            if let Some(bytes) = peer.backlog_bytes.filter(|bytes| *bytes < enough_bytes)
                && is_behind
                && !voters.is_slow_by_itself(member.id)
                && !self
                    .leader
                    .as_ref()
                    .is_some_and(|leader| peer.stopwatch.is_slow_beside(leader.stopwatch(), distance))
            {
                let times = cx.backlog_bytes().div_ceil(bytes.max(1)).try_into().unwrap_or(u32::MAX);
                need.times_less_room = need.times_less_room.max(times);
            }
        }
    }
}

fn is_moving(cx: &Context, peer: &Peer) -> bool {
    peer.heard_within(cx.election_timeout(), cx.now)
        && peer.progressed.is_some_and(|at| cx.now - at < cx.limits.straggler_timeout)
}
