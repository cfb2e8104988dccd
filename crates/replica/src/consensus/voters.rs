//! Compares the [delays](crate::link::Delays) of a group's voters, as one of them sees them.

use std::time::Duration;

use embedps_protocol::ReplicaId;

use crate::link::Health;

/// A node is slow if its delay exceeds this many times its peers', by a margin. Among equal
/// nodes, one may well have twice the work of another.
const SLOW_FACTOR: u32 = 3;
/// A saturated node that uses less than this share of its peers' CPU time is held back by more than its load.
const STARVED_SHARE: f64 = 0.75;

pub(crate) struct Voters {
    /// Those that are in the group and not silent, this replica among them.
    present: Vec<(ReplicaId, Health)>,
    majority: usize,
    margin: Duration,
    /// One that would lose any election, however quick it is.
    pub(crate) unelectable: Option<ReplicaId>,
}

impl Voters {
    pub(crate) fn new(margin: Duration, majority: usize, present: Vec<(ReplicaId, Health)>) -> Self {
        assert!(majority > 0);
        Self { present, majority, margin, unelectable: None }
    }

    fn get(&self, id: ReplicaId) -> Option<&Health> {
        self.present.iter().find(|(other, _)| *other == id).map(|(_, health)| health)
    }

    fn without(&self, id: Option<ReplicaId>) -> impl Iterator<Item = &Health> {
        self.present.iter().filter(move |(other, _)| Some(*other) != id).map(|(_, health)| health)
    }

    /// What the quickest majority of these takes, if they are a majority.
    fn of_majority(&self, times: impl Iterator<Item = Duration>) -> Option<Duration> {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        times.get(self.majority - 1).copied()
    }

    /// To a majority that could do without the `leader`, or failing that to any.
    pub(crate) fn round_trip(&self, leader: Option<ReplicaId>) -> Duration {
        let without = |id| self.of_majority(self.without(id).map(|health| health.round_trip));
        without(leader).or_else(|| without(None)).unwrap_or_default()
    }

    /// How much longer the way to the voter and back is than that to a majority, without the queues on either.
    pub(crate) fn extra_distance(&self, id: ReplicaId) -> Duration {
        let usual = self.of_majority(self.without(None).map(|health| health.least_round_trip));
        self.get(id)
            .zip(usual)
            .map_or(Duration::ZERO, |(it, usual)| it.least_round_trip.saturating_sub(usual))
    }

    /// How much of the age of a leader's entries is due to its followers, and the way there and back, twice.
    pub(crate) fn explained_wait(&self, leader: ReplicaId) -> Duration {
        let waits = self.without(Some(leader)).map(|it| it.local + it.silence + 2 * it.round_trip);
        self.of_majority(waits.chain([Duration::ZERO])).unwrap_or(Duration::MAX)
    }

    /// The leader's delay, if it is slow, and the others could elect a better one without it.
    pub(crate) fn slow_leader(&self, leader: ReplicaId) -> Option<Duration> {
        let theirs = self.get(leader)?;
        let delay = theirs.recent + theirs.least_round_trip;
        let round_trip = self.of_majority(self.without(Some(leader)).map(|health| health.round_trip))?;
        let expected = |it: &Health| it.usual + it.round_trip.max(round_trip);
        if self.is_judged_by_cpu(leader) {
            // Grants keep a backlog at the workers, where no delay counts it. So if the heirs have time to spare, the
            // delay need only show that the leader is still held back, and did not just freeze once.
            let margin = if self.are_saturated(leader) { self.margin } else { self.margin * 3 / 4 };
            let better = self.without(Some(leader)).filter(|it| gets_less_cpu(theirs, it));
            return (delay > self.of_majority(better.map(expected))? + margin).then_some(delay);
        }
        // One heir will do if it has time to spare. Under overload, the shards would pile up on the least busy node.
        let heirs = self.present.iter().filter(|(id, _)| *id != leader && Some(*id) != self.unelectable);
        let prompt = heirs.map(|(_, it)| it).filter(|it| it.usual <= self.margin / 2).map(expected);
        let theirs = prompt.chain(self.of_majority(self.without(Some(leader)).map(expected))).min()?;
        (delay > theirs * SLOW_FACTOR + self.margin).then_some(delay)
    }

    pub(crate) fn is_saturated(&self, id: ReplicaId) -> bool {
        self.get(id).is_some_and(|it| it.is_saturated)
    }

    /// Whether CPU times tell more about the leader than delays do.
    pub(crate) fn is_judged_by_cpu(&self, leader: ReplicaId) -> bool {
        self.are_saturated(leader) || self.is_starved(leader)
    }

    /// Whether the voter has no time to spare, though it gets less CPU time than a majority without it use.
    fn is_starved(&self, id: ReplicaId) -> bool {
        self.get(id).is_some_and(|node| {
            node.is_saturated
                && self.without(Some(id)).filter(|it| gets_less_cpu(node, it)).count() >= self.majority
        })
    }

    /// Whether the others could not take on the leader's work without one that has no time to spare. Delays then tell
    /// only where the backlog has gathered.
    fn are_saturated(&self, leader: ReplicaId) -> bool {
        self.without(Some(leader)).filter(|it| !it.is_saturated).count() < self.majority
    }

    /// Whether most voters are slow, so that the leader is slow only beside the others. Those may just lack work,
    /// because it is held up on its way to them.
    pub(crate) fn are_mostly_slow(&self) -> bool {
        self.of_majority(self.without(None).map(|health| health.usual))
            .is_none_or(|delay| delay > self.margin / 2)
    }

    /// Whether the voter would be a slow leader, and so should leave the lead to others.
    pub(crate) fn is_slow(&self, id: ReplicaId) -> bool {
        self.is_far_above(id, |health| health.usual)
    }

    /// Whether the voter is slow now, and not only remembered for it.
    pub(crate) fn is_struggling(&self, id: ReplicaId) -> bool {
        self.is_far_above(id, |health| health.recent)
    }

    /// Whether the voter's own CPU or disk is what holds it up, and not the entries on their way to it.
    pub(crate) fn is_slow_by_itself(&self, id: ReplicaId) -> bool {
        let least = self.without(Some(id)).map(|health| health.local).min();
        let lags =
            self.get(id).zip(least).is_some_and(|(it, least)| it.local > least * SLOW_FACTOR + self.margin);
        lags || self.is_starved(id)
    }

    fn is_far_above(&self, id: ReplicaId, delay: impl Fn(&Health) -> Duration) -> bool {
        let delay = self.get(id).map(|health| delay(health) + health.least_round_trip);
        let least = self.without(Some(id)).map(|health| health.usual + health.round_trip).min();
        delay.zip(least).is_some_and(|(delay, least)| delay > least * SLOW_FACTOR + self.margin)
    }

    /// Whether a leader may hand over to `heir` without need. The bar is well above that for staying in office, so
    /// that the lead does not go to and fro.
    pub(crate) fn is_about_as_quick(&self, heir: ReplicaId, leader: ReplicaId) -> bool {
        let both = self.get(heir).zip(self.get(leader));
        both.is_some_and(|(heir, leader)| {
            heir.usual <= (leader.usual * SLOW_FACTOR + self.margin) / 2
                && !(heir.is_saturated && gets_less_cpu(heir, leader))
        }) && !self.is_slow(heir)
    }
}

fn gets_less_cpu(node: &Health, other: &Health) -> bool {
    f64::from(node.millicores) < STARVED_SHARE * f64::from(other.millicores)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: ReplicaId = ReplicaId(0);

    /// The delay of each of three voters that is present, and the round trip to it, in milliseconds.
    fn voters(present: &[(u64, u64)]) -> Voters {
        let health = |&(delay, round_trip): &(u64, u64)| {
            let [delay, round_trip] = [delay, round_trip].map(Duration::from_millis);
            Health {
                recent: delay,
                usual: delay,
                round_trip,
                least_round_trip: round_trip,
                ..Health::default()
            }
        };
        Voters::new(
            crate::Limits::default().slow_margin,
            2,
            (0..).map(ReplicaId).zip(present.iter().map(health)).collect(),
        )
    }

    #[test]
    fn a_leader_is_slow_only_against_a_better_voter_that_could_be_elected() {
        let is_slow = |present| voters(present).slow_leader(LEADER).is_some();
        assert!(is_slow(&[(200, 1), (5, 0), (200, 1)]));
        assert!(is_slow(&[(0, 300), (5, 0), (5, 1)]), "its link");
        assert!(!is_slow(&[(60, 1), (0, 0), (0, 1)]), "not worth an election");
        assert!(!is_slow(&[(2000, 1), (900, 0), (1000, 1)]), "all are busy");
        assert!(!is_slow(&[(2000, 1), (100, 0), (1000, 1)]), "one is less so");
        assert!(!is_slow(&[(0, 300), (0, 0), (0, 300)]), "all are far, or this replica is");
        assert!(!is_slow(&[(2000, 1), (0, 0)]), "no majority without it");
    }

    #[test]
    fn among_saturated_nodes_a_leader_is_slow_only_if_it_gets_less_cpu() {
        let is_slow = |delay, millicores| {
            let mut voters = voters(&[(delay, 1), (5, 0), (100, 1)]);
            voters.present.iter_mut().for_each(|(_, it)| (it.is_saturated, it.millicores) = (true, 950));
            voters.present[0].1.millicores = millicores;
            voters.slow_leader(LEADER).is_some()
        };
        assert_eq!([is_slow(2000, 1000), is_slow(200, 650), is_slow(150, 650)], [false, true, false]);
    }

    #[test]
    fn a_starved_leader_is_slow_at_a_short_delay_if_its_heirs_have_time_to_spare() {
        let is_slow = |delay, is_saturated, millicores| {
            let mut voters = voters(&[(delay, 1), (5, 0), (15, 1)]);
            voters.present.iter_mut().for_each(|(_, it)| it.millicores = 250);
            (voters.present[0].1.is_saturated, voters.present[0].1.millicores) = (is_saturated, millicores);
            voters.slow_leader(LEADER).is_some()
        };
        assert!(is_slow(75, true, 130));
        assert!(!is_slow(50, true, 130), "its delay is short");
        assert!(!is_slow(75, true, 1000), "it only has the most work");
        assert!(!is_slow(75, false, 130), "it only has the least work");
        assert!(!is_slow(20, true, 130), "it is no longer held back");
    }

    #[test]
    fn an_election_waits_for_the_voters_that_are_left() {
        let voters = voters(&[(0, 1), (0, 0), (0, 300)]);
        assert_eq!([Some(LEADER), None].map(|lost| voters.round_trip(lost).as_millis()), [300, 1]);
    }
}
