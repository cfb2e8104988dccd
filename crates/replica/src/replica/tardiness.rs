//! Lets followers replace a leader that is not silent, but far too slow to be of use.
//!
//! Over a choked link, a leader's entries and heartbeats trickle in for as long as it has any, and each would
//! restart the election timer. So its messages leave that timer alone while it is *tardy*: it does not answer probes
//! in time, and a majority without it do. With all links slow, nobody is, and all timers run slower.
//!
//! Only timers are changed and some messages dropped, so nothing here bears on safety.

use embedps_protocol::ReplicaId;
use embedps_protocol::peer::{RaftKind, RaftMessage};
use raft::StateRole;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// If the message is from a tardy leader, the ticks that the election timer is to show after it.
    pub(super) fn timer_despite(
        &self,
        cx: &Context,
        from: ReplicaId,
        message: &RaftMessage,
    ) -> Option<usize> {
        let raft = self.engine.raft()?;
        let prompt_rounds = cx.limits.election_ticks / 2;
        let is_prompt = |id| id == self.meta.id || self.unanswered_rounds(id) <= prompt_rounds as u64;
        let is_tardy = matches!(message.kind, RaftKind::Append | RaftKind::Heartbeat)
            && message.term == raft.term
            && !is_prompt(from)
            && self.state.members.is_majority(is_prompt);
        is_tardy.then(|| match raft.state {
            // The message ends this replica's trial vote. It must still be free to support another's.
            StateRole::PreCandidate => cx.limits.election_ticks,
            _ => raft.election_elapsed.max(prompt_rounds),
        })
    }

    /// Whether a prompt voter may still answer the trial vote, which any message from the leader would end.
    pub(super) fn awaits_trial_votes(&self, cx: &Context) -> bool {
        self.engine.raft().is_some_and(|raft| {
            raft.state == StateRole::PreCandidate && raft.election_elapsed < cx.limits.election_ticks / 2
        })
    }

    /// How many probes this replica has sent since the last that the other answered.
    fn unanswered_rounds(&self, id: ReplicaId) -> u64 {
        let echoed = self.peers.get(id).and_then(|peer| peer.echoed_round);
        echoed.map_or(u64::MAX, |round| self.proofs.rounds_since(round))
    }
}
