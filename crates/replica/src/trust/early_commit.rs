//! When a follower may take an entry for committed before its leader says so.
//!
//! A leader syncs an entry before it sends it. Of three voters, it and one follower are a majority. So a follower
//! that syncs an entry of the leader's own term knows it to be committed, and its confirmation says so. That saves
//! the round trip in which a majority would be told. It is safe only if
//!
//! 1. the two are among exactly three voters, and no unapplied change of members comes before the entry;
//! 2. a voter has answered the follower since it started. Until then it may be an old disk with a stale mark, or not
//!    know that the append is from an earlier life of the leader's;
//! 3. a recovery's floor counts only what a witness said once it knew the new life. Before that it might still have
//!    taken an append from the earlier one, and committed it with nobody hearing of it. `recovery.rs` sees to that.
//!
//! The first two must hold when the append arrives, since that is when the lives are compared.

use std::collections::VecDeque;

use embedps_protocol::{Membership, Position, ReplicaId};

use crate::link::is_no_earlier;

/// Beyond this many appends that wait for the disk, the newest count as one.
const MAX_UNSYNCED: usize = 64;

pub(crate) struct EarlyCommit {
    /// The first round that began after the replica started, until a voter has answered that or a later one.
    awaited_round: Option<u64>,
    /// The ends of the appends that are committed once they are synced, oldest first.
    unsynced: VecDeque<Position>,
}

/// An append that a follower's log has accepted.
pub(crate) struct Accepted {
    pub(crate) leader: ReplicaId,
    pub(crate) follower: ReplicaId,
    /// The leader's.
    pub(crate) term: u64,
    pub(crate) end: Position,
}

impl EarlyCommit {
    pub(crate) fn new(next_round: u64) -> Self {
        Self { awaited_round: Some(next_round), unsynced: VecDeque::new() }
    }

    /// Another voter has answered this round, and the lives that it knows have been taken in.
    pub(crate) fn hear_voter(&mut self, round: u64) {
        self.awaited_round.take_if(|awaited| is_no_earlier(round, *awaited));
    }

    /// `members` are the applied ones, and `next_change` the index of the first change after them in the log.
    pub(crate) fn accept(&mut self, append: Accepted, members: &Membership, next_change: Option<u64>) {
        let are_majority =
            members.voters.len() == 3 && members.is_voter(append.leader) && members.is_voter(append.follower);
        let is_before_change = next_change.is_none_or(|index| append.end.index < index);
        if are_majority && is_before_change && append.end.term == append.term && self.awaited_round.is_none()
        {
            self.unsynced.truncate(MAX_UNSYNCED - 1);
            self.unsynced.push_back(append.end);
        }
    }

    /// The next position that is committed, provided that the log still holds it.
    pub(crate) fn take_synced(&mut self, synced_index: u64) -> Option<Position> {
        self.unsynced.pop_front_if(|end| end.index <= synced_index)
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Member;

    use super::*;

    const ROUND: u64 = 70;

    /// Whether replica 2 commits entry 9 of term 5 from replica 1, once it has synced it.
    fn commits(voters: &[u64], next_change: Option<u64>, term: u64, answered_round: u64) -> bool {
        let voters = voters.iter().map(|id| Member { id: ReplicaId(*id), node: "n".into() }).collect();
        let end = Position { term: 5, index: 9, ..Position::default() };
        let mut early = EarlyCommit::new(ROUND);
        early.hear_voter(answered_round);
        let append = Accepted { leader: ReplicaId(1), follower: ReplicaId(2), term, end };
        early.accept(append, &Membership { voters, ..Membership::default() }, next_change);
        early.hear_voter(ROUND);
        assert_eq!(early.take_synced(8), None, "an entry is committed before it is synced");
        early.take_synced(9) == Some(end)
    }

    #[test]
    fn two_of_three_voters_commit_an_entry_of_the_leaders_term() {
        assert!(commits(&[1, 2, 3], None, 5, ROUND) && commits(&[1, 2, 3], Some(10), 5, ROUND + 1));
        assert!(!commits(&[1, 2, 3], None, 6, ROUND), "an earlier term's entry is committed early");
    }

    #[test]
    fn nothing_is_committed_early_by_two_that_may_be_no_majority() {
        for (voters, next_change) in
            [(&[1, 2, 3, 4][..], None), (&[1, 3, 4], None), (&[2, 3, 4], None), (&[1, 2, 3], Some(8))]
        {
            assert!(!commits(voters, next_change, 5, ROUND), "committed early among {voters:?}");
        }
    }

    #[test]
    fn nothing_is_committed_early_that_came_before_a_voter_had_answered() {
        assert!(!commits(&[1, 2, 3], None, 5, ROUND - 1), "committed early straight after a start");
    }
}
