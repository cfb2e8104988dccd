//! A replica whose disk may be older than its promises.
//!
//! After a reboot a replica cannot tell its current disk from a restored one. If it has forgotten a vote or
//! an entry that it confirmed, it could help elect a leader that lacks an acknowledged push. So before it
//! enters its group it asks **every** other voter, since any one of them may be the only other witness.
//!
//! - A voter that leads or stands for election first moves to a new term. That voids every vote and
//!   confirmation from the asker's earlier life, counted or still on its way.
//! - Once all have answered, the asker begins a new life, and asks again until all have synced that (`lives.rs`).
//!   One whose disk hangs answers from memory, and keeps that life in its mark instead (`group/trust.rs`).
//! - While an answer is late, the question and its answer also go by way of the other members (`link/forwarding.rs`).
//! - The asker takes the highest term it hears, and casts no vote in it.
//! - It takes the best log end it hears from then on as its *floor*, and enters the group. It votes for no shorter log,
//!   and neither stands nor serves until Raft's usual catching up has taken its own log that far.
//!   If no leader does that, it fetches the entries from a witness (`tails.rs`).
//! - Until then it keeps asking. If a witness loses entries in turn, the floor sinks with it: only a
//!   minority of the disks can be old ones, so whatever was committed is still on another.
//!
//! Voters that are recovering answer too, so a power cut of the whole cluster needs no leader. A node that
//! has lost its replica is no witness. If one is missing for long and the group has a majority without the
//! asker, as five replicas may, the leader replaces the asker with a new member.
//!
//! Just after `embedps recover` even all the voters may be too few to ask: see [`super::regrowth`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::Testimony;
use embedps_protocol::{Member, Membership, Position, ReplicaId, Settings, Time};

use super::regrowth;
use crate::Limits;

const ASK_TICKS: u32 = 4;
/// A log that has stood still below its floor for so many election timeouts gets nothing from a leader.
const TIMEOUTS_BEFORE_FETCH: u32 = 4;
/// The wait for a tail doubles up to so many times, since a slow link may still be carrying the last.
const MAX_FETCH_DOUBLINGS: u32 = 4;

/// What the recovering replica knows by itself.
pub(crate) struct OwnEvidence<'a> {
    pub(crate) id: ReplicaId,
    pub(crate) testimony: &'a Testimony,
    pub(crate) members: &'a Membership,
    /// Once its node has a map.
    pub(crate) settings: Option<&'a Settings>,
    /// Whether it is of the catalog, and its node has yet to [hear half of all](super::Census).
    pub(crate) lacks_census: bool,
}

/// What the replica must do, in this order.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct RecoveryStep {
    /// Learn where these voters are.
    pub(crate) meet: Vec<Member>,
    pub(crate) begin_life: Option<u64>,
    /// Take this term, and cast no vote in it. There is a floor from now on.
    pub(crate) enter_term: Option<u64>,
}

pub(crate) struct Recovery {
    nonce: u64,
    began: Time,
    next_ask_at: Time,
    witnesses: BTreeMap<ReplicaId, Witness>,
    /// When each last answered over its own link.
    answered: BTreeMap<ReplicaId, Time>,
    asked: Vec<ReplicaId>,
    /// Those of them whose answer, or whose log, the next step needs.
    awaited: Vec<ReplicaId>,
    /// Once every witness has been heard.
    life: Option<u64>,
    /// Once every witness knows of that life.
    floor: Option<Position>,
    /// The highest index that it has confirmed to a leader.
    confirmed: u64,
    fetching: Option<Fetching>,
}

struct Fetching {
    /// The end of the replica's log, as it was last seen.
    last: Position,
    due: Time,
    /// How many requests have brought nothing. They go to the witnesses in turn.
    in_vain: u32,
    /// The end of the last tail.
    fetched: Option<Position>,
}

struct Witness {
    newest: Testimony,
    /// The shortest log it has told of since it knew the asker's latest life.
    least: Position,
}

impl Witness {
    /// Until it knows of the new life, it may take an append from the earlier one, and commit that early.
    fn after(earlier: Option<Self>, testimony: Testimony) -> Self {
        match earlier {
            Some(earlier) if testimony.life < earlier.newest.life => earlier,
            Some(earlier) if testimony.life == earlier.newest.life => {
                Self { least: earlier.least.min(testimony.last), newest: testimony }
            }
            _ => Self { least: testimony.last, newest: testimony },
        }
    }
}

impl Recovery {
    pub(crate) fn new(now: Time, nonce: u64) -> Self {
        Self {
            nonce,
            began: now,
            next_ask_at: now,
            witnesses: BTreeMap::new(),
            answered: BTreeMap::new(),
            asked: Vec::new(),
            awaited: Vec::new(),
            life: None,
            floor: None,
            confirmed: 0,
            fetching: None,
        }
    }

    pub(crate) fn nonce(&self) -> u64 {
        self.nonce
    }

    /// The shortest log that the replica may vote for. `None` while it may not vote at all.
    pub(crate) fn floor(&self) -> Option<Position> {
        self.floor
    }

    pub(crate) fn awaited(&self) -> &[ReplicaId] {
        &self.awaited
    }

    /// Whether the replica should be replaced.
    pub(crate) fn is_stuck(&self, now: Time, limits: &Limits) -> bool {
        self.floor.is_none() && now - self.began > limits.recovery_timeout
    }

    pub(crate) fn hear(&mut self, from: ReplicaId, testimony: Testimony) {
        let earlier = self.witnesses.remove(&from);
        self.witnesses.insert(from, Witness::after(earlier, testimony));
    }

    pub(crate) fn note_direct_answer(&mut self, from: ReplicaId, now: Time) {
        self.answered.insert(from, now);
    }

    /// Whether the link to that voter may be cut.
    pub(crate) fn is_late(&self, id: ReplicaId, now: Time, limits: &Limits) -> bool {
        now - self.answered.get(&id).copied().unwrap_or(self.began) > limits.election_timeout()
    }

    /// Draws the conclusions from all that has been heard.
    pub(crate) fn advance(&mut self, now: Time, limits: &Limits, own: &OwnEvidence) -> RecoveryStep {
        let step = if self.floor.is_none() {
            self.find_floor(now, limits, own)
        } else {
            self.lower_floor(own);
            RecoveryStep::default()
        };
        self.awaited = self.asked.iter().copied().filter(|id| self.awaits(*id)).collect();
        step
    }

    /// Whom to ask now.
    pub(crate) fn poll_questions(&mut self, now: Time, limits: &Limits) -> Vec<ReplicaId> {
        if now < self.next_ask_at {
            return Vec::new();
        }
        self.next_ask_at = now + limits.tick * ASK_TICKS;
        self.asked.clone()
    }

    pub(crate) fn note_confirmed(&mut self, index: u64) {
        self.confirmed = self.confirmed.max(index);
    }

    /// Whether a tail that was sent for `floor` may replace the log from this index on.
    pub(crate) fn admits_tail(&self, floor: Position, first_index: u64) -> bool {
        self.floor == Some(floor) && first_index > self.confirmed
    }

    /// Whom to ask for a tail now, while the log ends at `last`, below the floor. The best log comes first.
    pub(crate) fn poll_source(&mut self, now: Time, limits: &Limits, last: Position) -> Option<ReplicaId> {
        let patience = limits.election_timeout() * TIMEOUTS_BEFORE_FETCH;
        self.fetching.take_if(|it| it.last != last);
        let fetching =
            self.fetching.get_or_insert(Fetching { last, due: now + patience, in_vain: 0, fetched: None });
        if now < fetching.due {
            return None;
        }
        let mut ahead: Vec<_> = self.witnesses.iter().filter(|(_, it)| it.least > last).collect();
        ahead.sort_by_key(|(_, witness)| Reverse(witness.least));
        let (source, _) = ahead.get(fetching.in_vain as usize % ahead.len().max(1))?;
        fetching.due = now + patience * (1 << fetching.in_vain.min(MAX_FETCH_DOUBLINGS));
        fetching.in_vain += 1;
        Some(**source)
    }

    /// A tail up to `end` has come, and the log now ends at `last`. The next is asked for at once.
    pub(crate) fn note_fetched(&mut self, now: Time, end: Position, last: Position) {
        self.fetching = Some(Fetching { last, due: now, in_vain: 0, fetched: Some(end) });
    }

    pub(crate) fn fetched(&self) -> Option<Position> {
        self.fetching.as_ref()?.fetched
    }

    fn find_floor(&mut self, now: Time, limits: &Limits, own: &OwnEvidence) -> RecoveryStep {
        let mut step = RecoveryStep { meet: self.other_voters(own), ..RecoveryStep::default() };
        self.asked = step.meet.iter().map(|voter| voter.id).collect::<BTreeSet<_>>().into_iter().collect();
        if !self.has_heard_enough(now, limits, own) || self.are_most_rolled_back(own) {
            return step;
        }
        if own.lacks_census && self.are_most_unproven(own) {
            return step;
        }
        // A life that never got this far may turn out to have had a higher number.
        if self.life != Some(own.testimony.life) {
            (self.life, self.next_ask_at) = (Some(own.testimony.life + 1), now);
            step.begin_life = self.life;
        }
        if self.asked.iter().all(|id| Some(self.witnesses[id].newest.life) == self.life) {
            step.enter_term = self.testimonies(own).map(|testimony| testimony.term).max();
            self.floor = Some(self.best_log(own));
        }
        step
    }

    fn lower_floor(&mut self, own: &OwnEvidence) {
        let ahead = self.witnesses.iter().filter(|(_, witness)| witness.least > own.testimony.last);
        self.asked = ahead.map(|(id, _)| *id).collect();
        let heard: Vec<_> = self.witnesses.iter().map(|(id, it)| (*id, &it.newest)).collect();
        if !self.are_most_rolled_back(own)
            && regrowth::can_vouch(own.settings, (own.id, own.testimony), &heard)
        {
            self.floor = Some(self.best_log(own));
        }
    }

    fn testimonies<'a>(&'a self, own: &OwnEvidence<'a>) -> impl Iterator<Item = &'a Testimony> {
        self.witnesses.values().map(|witness| &witness.newest).chain([own.testimony])
    }

    /// The present voters and, because a change of members may be committed though nobody here knows it,
    /// those of any later membership in the best log.
    fn other_voters(&self, own: &OwnEvidence) -> Vec<Member> {
        let best = self.testimonies(own).max_by_key(|testimony| testimony.last).unwrap_or(own.testimony);
        let later = best.memberships.iter().filter(|members| members.index > own.members.index);
        let voters = later.flat_map(|members| &members.voters).chain(&own.members.voters);
        voters.filter(|voter| voter.id != own.id).cloned().collect()
    }

    fn has_heard_enough(&self, now: Time, limits: &Limits, own: &OwnEvidence) -> bool {
        let heard: Option<Vec<_>> =
            self.asked.iter().map(|id| Some((*id, &self.witnesses.get(id)?.newest))).collect();
        // Even with one replica a group may have moved, and the catalog grown, so a sole voter listens for a while.
        heard.is_some_and(|heard| regrowth::can_vouch(own.settings, (own.id, own.testimony), &heard))
            && (!self.asked.is_empty() || now - self.began >= limits.election_timeout())
    }

    /// With a majority known to have lost writes, nobody may have them.
    fn are_most_rolled_back(&self, own: &OwnEvidence) -> bool {
        let others =
            self.witnesses.iter().filter(|(id, it)| it.newest.rolled_back && own.members.is_voter(**id));
        others.count() + usize::from(own.testimony.rolled_back) >= own.members.majority()
    }

    fn are_most_unproven(&self, own: &OwnEvidence) -> bool {
        own.members
            .is_majority(|id| id == own.id || self.witnesses.get(&id).is_some_and(|it| it.newest.unproven))
    }

    fn best_log(&self, own: &OwnEvidence) -> Position {
        let needed = self.witnesses.iter().filter(|(id, it)| !is_mere_learner(own.members, **id, &it.newest));
        // A sole voter may have committed its members with no witness holding them.
        needed.map(|(_, witness)| witness.least).fold(own.members.position(), Position::max)
    }

    fn awaits(&self, id: ReplicaId) -> bool {
        let has_answered = |witness: &Witness| self.life.is_none_or(|life| witness.newest.life == life);
        self.floor.is_some() || !self.witnesses.get(&id).is_some_and(has_answered)
    }
}

/// Whether a witness is a learner that has no entry beyond its own promotion. It cannot stand, so a floor that
/// only it has reached would never be met. Nor is that needed: it has helped to commit nothing.
fn is_mere_learner(members: &Membership, id: ReplicaId, testimony: &Testimony) -> bool {
    members.learners.iter().any(|learner| learner.id == id)
        && !testimony.memberships.iter().any(|it| it.is_voter(id) && it.index < testimony.last.index)
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Durability;

    use super::*;

    #[test]
    fn only_what_a_witness_says_once_it_knows_the_new_life_bounds_the_floor() {
        let least = |answers: &[(u64, u64)]| {
            let testimonies = answers.iter().map(|&(life, index)| Testimony {
                term: 1,
                last: Position { term: 1, index, ..Position::default() },
                memberships: Vec::new(),
                unproven: false,
                rolled_back: false,
                life,
            });
            testimonies.fold(None, |earlier, it| Some(Witness::after(earlier, it))).unwrap().least.index
        };
        assert_eq!(
            least(&[(0, 5), (1, 6), (1, 7)]),
            6,
            "an answer from before the new life lowers the floor"
        );
        assert_eq!(
            least(&[(0, 5), (1, 6), (0, 5)]),
            6,
            "a late answer from before the new life lowers the floor"
        );
        assert_eq!(least(&[(0, 5), (1, 6), (1, 4)]), 4);
    }

    #[test]
    fn a_tail_replaces_nothing_that_was_confirmed_in_this_life() {
        let floor = Position { term: 2, index: 9, ..Position::default() };
        let mut recovery = Recovery { floor: Some(floor), ..Recovery::new(Time::default(), 0) };
        recovery.note_confirmed(5);
        assert!(recovery.admits_tail(floor, 6) && !recovery.admits_tail(Position { index: 8, ..floor }, 6));
        assert!(!recovery.admits_tail(floor, 5), "a confirmed entry is replaced");
    }

    #[test]
    fn there_is_a_floor_only_once_every_other_voter_knows_the_new_life() {
        let member = |id| Member { id: ReplicaId(id), node: format!("node{id}:1").as_str().into() };
        let members = Membership { voters: (1..=3).map(member).collect(), ..Membership::default() };
        let says = |term, index, life| Testimony {
            term,
            last: Position { term: 1, index, ..Position::default() },
            memberships: vec![members.clone()],
            unproven: false,
            rolled_back: false,
            life,
        };
        let settings =
            Settings { shards: 1, replicas: 3, durability: Durability::Disk, grace: Default::default() };
        let advance = |recovery: &mut Recovery, life| {
            let own = OwnEvidence {
                id: ReplicaId(1),
                testimony: &says(1, 2, life),
                members: &members,
                settings: Some(&settings),
                lacks_census: false,
            };
            let step = recovery.advance(Time::default(), &Limits::default(), &own);
            (step.begin_life, step.enter_term)
        };
        let recovery = &mut Recovery::new(Time::default(), 0);
        recovery.hear(ReplicaId(2), says(4, 5, 0));
        assert_eq!(advance(recovery, 0), (None, None), "a majority passes for all");
        assert_eq!(recovery.awaited(), [ReplicaId(3)]);

        recovery.hear(ReplicaId(3), says(3, 9, 0));
        assert_eq!(advance(recovery, 0), (Some(1), None));
        recovery.hear(ReplicaId(2), says(4, 5, 1));
        assert_eq!((advance(recovery, 1), recovery.floor()), ((None, None), None));
        recovery.hear(ReplicaId(3), says(3, 9, 1));
        assert_eq!(advance(recovery, 1), (None, Some(4)));
        assert_eq!(recovery.floor().map(|floor| floor.index), Some(9));
    }
}
