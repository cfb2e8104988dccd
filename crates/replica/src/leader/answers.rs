//! A request is answered only when a majority of the voters know that the entry is committed.
//!
//! That lets any replica prove itself fresh without the leader. It takes one round trip more than Raft needs, unless a
//! follower can commit early (`trust/early_commit.rs`).
//!
//! After `recover` a majority of the voters can be a minority of the replicas that the group should have. Nothing is
//! said to be saved until a majority of those know it too.

use embedps_protocol::{Answer, Decline, HistoryAge, Position};

use super::Leader;
use super::bounds::{SYNCS_PER_ENTRY, TURNS_PER_ENTRY};
use crate::asker::Asker;
use crate::grants::Congestion;
use crate::push::{Outcome, Pending};
use crate::view::View;

/// An entry is late if its majority takes this much longer than syncs and turns explain.
const LATE_TICKS: u32 = 2;

impl Leader {
    /// The answer for the oldest entry, once a majority know that it is committed.
    pub(crate) fn answer_next(
        &mut self,
        view: &View,
        congestion: &mut Congestion,
        history_age: HistoryAge,
        owes_checkpoint: bool,
    ) -> Option<(Asker, Result<Answer, Decline>)> {
        let (now, limits) = (view.env.now, &view.env.limits);
        let next @ &Pending { index, .. } = self.unanswered.next_applied()?;
        let is_known = majority_knows(view, next);
        // One that was let in before a voter was missed would hold up the orders that let the group regrow.
        if !(is_known || ((next.saves || next.shows) && view.has_too_few_replicas())) {
            return None;
        }
        let lacks_voters = next.needs_all && !view.do_all_voters_hold(index, owes_checkpoint);
        if lacks_voters && now - next.admitted < view.env.election_timeout() * 2 {
            return None;
        }
        let (pending, outcome) = self.unanswered.pop_applied()?;
        let result = match outcome {
            _ if !is_known => Err(Decline::TooFewReplicas(history_age)),
            _ if lacks_voters => Ok(Answer::Done),
            Outcome::Saved => {
                // A leader answers only for its own entries, and its log ends in them.
                let claim = view.claim_at(Position { index, ..view.log().last() });
                let credit_bytes = self.standing_grant(view, pending.cost_bytes);
                Ok(Answer::Saved { claim: view.env.sign(view.shard(), claim), credit_bytes })
            }
            Outcome::OutOfOrder => Err(Decline::Gap),
            Outcome::Other(answer) => Ok(answer),
        };
        self.majority.confirm(now, index, limits.rate_period);
        self.stopwatch.confirm(now, index, limits);
        let delay = (now - pending.admitted)
            .saturating_sub(view.sync_time() * SYNCS_PER_ENTRY + view.env.turn() * TURNS_PER_ENTRY);
        congestion.answered(pending.cost_bytes, delay > limits.tick * LATE_TICKS);
        Some((pending.asker, result))
    }

    /// Ends the leadership. Returns all who still wait.
    pub(crate) fn close(self) -> Vec<Asker> {
        let (offerers, requests) = self.inbox.close();
        (self.unanswered.iter().map(|pending| pending.asker))
            .chain(self.next.map(|next| next.asker))
            .chain(requests.into_iter().map(|(asker, ..)| asker))
            .chain(offerers)
            .collect()
    }
}

fn majority_knows(view: &View, pending: &Pending) -> bool {
    let count = view.voters_that_know(pending.index);
    count >= view.members().majority()
        && (count >= view.env.majority() || !pending.saves)
        && (!pending.shows || view.may_show(view.machine.last_visible().min(pending.index)))
}
