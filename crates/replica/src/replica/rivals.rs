//! Settles an election that has gone wrong, without waiting for a second timeout.
//!
//! Two followers may stand at once and split the vote, or the one that stands may lack an entry of the other's.
//! Raft then waits as long again, and pushes with it. But each has seen the other's request, so both know which
//! of them can win. That one stands again soon. Only a timer is changed, so nothing here bears on safety.

use std::cmp::Ordering;

use embedps_protocol::{Position, ReplicaId};
use raft::{INVALID_ID, StateRole};

use super::Replica;
use crate::context::Context;

/// A candidate's votes may still be on their way. They get this many ticks, and the time of two syncs.
const VOTE_TICKS: usize = 3;

impl Replica {
    /// `rival`, whose log ends at `theirs`, has asked for a vote or a trial vote.
    pub(super) fn meet_rival(&mut self, cx: &mut Context, rival: ReplicaId, theirs: Position) {
        let (ours, sync_time) = (self.log().last(), self.disk(cx).sync_time);
        let Some(raft) = self.engine.raft_mut() else { return };
        let vote_ticks = VOTE_TICKS + (2 * sync_time).div_duration_f64(cx.limits.tick) as usize;
        let wait_ticks = match (raft.state, ours.cmp(&theirs)) {
            (StateRole::Candidate, order) if order.then(self.meta.id.cmp(&rival)).is_gt() => vote_ticks,
            (StateRole::PreCandidate, Ordering::Greater) => 1,
            (StateRole::Follower, Ordering::Greater) if raft.election_elapsed >= cx.limits.election_ticks => {
                1
            }
            // An entry came between the trial vote and the real one, whose new term has restarted the timer.
            (StateRole::Follower, Ordering::Greater)
                if (raft.leader_id, raft.vote) == (INVALID_ID, INVALID_ID) =>
            {
                vote_ticks
            }
            _ => return,
        };
        cx.cover("election hastened");
        raft.election_elapsed = raft.election_elapsed.max(self.election_ticks.saturating_sub(wait_ticks));
    }
}
