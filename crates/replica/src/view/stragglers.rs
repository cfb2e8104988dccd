//! Which replicas are behind, and whether that holds pushes back.
//!
//! As a rule it does not. There is one exception, without which a shard could run for ever with no replica to spare:
//! a node whose link is the limit, or that has more room than the replica ([`crate::grants::Congestion`]).

use super::{Peer, Peers, Presence};
use crate::consensus::Voters;
use crate::context::Env;
use crate::grants::{Congestion, PERIODS_TO_GAIN, Stopwatch, StragglerNeed};
use crate::machine::Machine;

/// A replica this far behind cannot serve. While it is waited for, it is kept within half as far.
const BEHIND_TICKS: usize = 8;

impl Peers {
    /// Looks at the replicas that this one feeds, at each tick. A leader gives the stopwatch of its `majority`, and how many
    /// `windows` it sends at once.
    pub(crate) fn follow_stragglers(
        &mut self,
        env: &Env,
        machine: &Machine,
        voters: &Voters,
        (majority, windows): (Option<&Stopwatch>, usize),
        congestion: &Congestion,
        need: &mut StragglerNeed,
    ) {
        let is_fed = |peer: &&mut Peer| match peer.standing {
            Presence::InGroup => majority.is_some() && peer.heard_within(env.election_timeout(), env.now),
            // Only the source of a copy hears of its progress.
            Presence::Away => peer
                .progressed
                .is_some_and(|at| env.now - at < env.limits.congestion_period * PERIODS_TO_GAIN),
            Presence::Lost => false,
        };
        // With even the majority far away, the word of each is old. Only falling behind the best then counts.
        let best = machine.members().members().filter_map(|it| Some(self.get(it.id)?.progress)).max();
        let round_trip = voters.round_trip(None);
        let is_far = round_trip > env.election_timeout() / 2;
        // Room for twice what is sent at once holds nobody back, however much more this node has.
        let ample_bytes = 2 * env.replication_bytes() * windows;
        for member in machine.members().members() {
            let Some(peer) = self.get_mut(member.id).filter(is_fed) else { continue };
            let trailing_ticks = peer.straggler.trail(peer.progress, best.unwrap_or(0));
            let ticks = machine.ticks_beyond(peer.progress);
            // Followers take their batches at different points of a round trip.
            let trailing_ticks =
                trailing_ticks.saturating_sub(round_trip.div_duration_f64(env.limits.tick) as usize);
            let behind_ticks = if is_far { ticks.min(trailing_ticks) } else { ticks };
            let is_behind = behind_ticks >= BEHIND_TICKS / 2;
            let lag_entries = is_behind.then(|| machine.applied().saturating_sub(peer.progress));
            let is_urgent = behind_ticks >= BEHIND_TICKS && is_moving(env, peer);
            let own = peer.straggler.tick(env.now, congestion, (peer.progress, lag_entries), is_urgent);
            // One that has no time to spare is not starved by this node's link.
            let could_do_more = !voters.is_saturated(member.id);
            need.is_urgent |= own.is_urgent && could_do_more;
            need.is_hopeful |= own.is_hopeful && could_do_more;
            need.is_saturated |= !is_behind && !could_do_more;
            // Nearby, a little less room than this node's is enough.
            let distance = voters.extra_distance(member.id);
            let is_near = distance <= env.limits.turn / 2;
            let enough_bytes =
                ample_bytes.min(if is_near { env.backlog_bytes() / 4 * 3 } else { env.backlog_bytes() });
            if let Some(bytes) = peer.backlog_bytes.filter(|bytes| *bytes < enough_bytes)
                && is_behind
                && !voters.is_slow_by_itself(member.id)
                && !majority.is_some_and(|it| peer.stopwatch.is_slow_beside(it, distance))
            {
                let times = env.backlog_bytes().div_ceil(bytes.max(1)).try_into().unwrap_or(u32::MAX);
                need.times_less_room = need.times_less_room.max(times);
            }
        }
    }
}

fn is_moving(env: &Env, peer: &Peer) -> bool {
    peer.heard_within(env.election_timeout(), env.now)
        && peer.progressed.is_some_and(|at| env.now - at < env.limits.straggler_timeout)
}
