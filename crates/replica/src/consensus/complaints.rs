//! How followers agree to replace a leader that is slow, but not silent.
//!
//! The leader may be unable to act, or its word to get through. So each follower that finds it slow tells all the
//! voters, at every tick. Whoever hears that from a majority takes the leader for gone, and does not listen to it
//! until there has been time for an election. Voters that do not hear the leader at all count towards that
//! majority. One follower alone achieves nothing. Only timers are changed and
//! messages dropped, so nothing here bears on safety.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::Complaint;
use embedps_protocol::{Membership, ReplicaId, Time};

use crate::Limits;

#[derive(Default)]
pub(crate) struct Complaints {
    /// The last of each voter.
    heard: BTreeMap<ReplicaId, (Complaint, Time)>,
    /// The term whose leader was last voted out, and when.
    upheld: Option<(u64, Time)>,
    /// The term whose leader has seemed slow without a break, and since when.
    suspected: Option<(u64, Time)>,
    /// The term whose leader was last judged, and its [balance](Self::weigh).
    balance: Option<(u64, Duration)>,
}

impl Complaints {
    /// For how long the leader of this term has seemed slow without a break.
    pub(crate) fn suspect(&mut self, now: Time, term: u64, is_slow: bool) -> Duration {
        self.suspected.take_if(|(suspected, _)| !is_slow || *suspected != term);
        if is_slow { now - self.suspected.get_or_insert((term, now)).1 } else { Duration::ZERO }
    }

    /// At each tick. Returns for how much longer the leader of this term has lately seemed slow than not, up to `most`.
    pub(crate) fn weigh(&mut self, tick: Duration, term: u64, is_slow: bool, most: Duration) -> Duration {
        let before = self.balance.filter(|(judged, _)| *judged == term).map_or(Duration::ZERO, |(_, it)| it);
        let balance = if is_slow { most.min(before + tick) } else { before.saturating_sub(tick) };
        self.balance = Some((term, balance));
        balance
    }

    /// If a majority of the voters now make this complaint, returns the least delay that they name.
    pub(crate) fn hear(
        &mut self,
        now: Time,
        limits: &Limits,
        members: &Membership,
        (from, complaint): (ReplicaId, Complaint),
    ) -> Option<Duration> {
        self.heard.insert(from, (complaint, now));
        self.heard.retain(|id, (_, at)| members.is_voter(*id) && now - *at < limits.slow_span);
        let delay_of = |id| {
            let (theirs, _) = self.heard.get(&id)?;
            ((theirs.leader, theirs.term) == (complaint.leader, complaint.term)).then_some(theirs.delay)
        };
        let delays = members.voters.iter().filter_map(|voter| delay_of(voter.id));
        let count = delays.clone().count() + usize::from(complaint.unled);
        let delay = delays.min().filter(|_| count >= members.majority())?;
        self.uphold(now, complaint.term);
        Some(delay)
    }

    /// Whether the voter has lately complained of the leader of this term.
    pub(crate) fn is_made_by(&self, now: Time, limits: &Limits, voter: ReplicaId, term: u64) -> bool {
        self.heard.get(&voter).is_some_and(|(theirs, at)| theirs.term == term && now - *at < limits.slow_span)
    }

    /// Takes the leader of this term for gone.
    pub(crate) fn uphold(&mut self, now: Time, term: u64) {
        self.heard.clear();
        self.upheld = Some((term, now));
    }

    /// Whether the leader of this term was voted out within `span`.
    pub(crate) fn is_upheld(&self, now: Time, term: u64, span: Duration) -> bool {
        self.upheld.is_some_and(|(upheld, at)| upheld == term && now - at < span)
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Member;

    use super::*;

    #[test]
    fn it_takes_a_majority_of_voters_at_one_time_and_about_one_term() {
        let voters = (1..=3).map(|id| Member { id: ReplicaId(id), node: "node".into() }).collect();
        let (members, mut complaints) =
            (Membership { voters, ..Membership::default() }, Complaints::default());
        let mut hear = |at_ms, from: u64, term| {
            let complaint =
                Complaint { leader: ReplicaId(1), term, delay: Duration::from_secs(from), unled: 0 };
            let now = Time::default() + Duration::from_millis(at_ms);
            complaints.hear(now, &Limits::default(), &members, (ReplicaId(from), complaint))
        };
        assert_eq!([hear(0, 2, 7), hear(1, 2, 7), hear(2, 9, 7), hear(3, 3, 6), hear(900, 3, 7)], [None; 5]);
        assert_eq!(hear(901, 2, 7), Some(Duration::from_secs(2)));
    }
}
