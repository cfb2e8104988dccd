//! A replica whose disk may be older than its promises.
//!
//! After a reboot a replica cannot tell its current disk from a restored one. If it has forgotten a vote or
//! an entry that it confirmed, it could help elect a leader that lacks an acknowledged push. So before it
//! enters its group it asks **every** other voter, since any one of them may be the only other witness.
//!
//! - A voter that leads or stands for election first moves to a new term. That voids every vote and
//!   confirmation from the asker's earlier life, counted or still on its way.
//! - Once all have answered, the asker begins a new life, and asks again until all have synced that ([`super::lives`]).
//! - The asker takes the highest term it hears, and casts no vote in it.
//! - It takes the best log end it hears from then on as its *floor*, and enters the group. It votes for no shorter log,
//!   and neither stands nor serves until Raft's usual catching up has taken its own log that far.
//! - Until then it keeps asking. If a witness loses entries in turn, the floor sinks with it: only a
//!   minority of the disks can be old ones, so whatever was committed is still on another.
//!
//! Voters that are recovering answer too, so a power cut of the whole cluster needs no leader. A node that
//! has lost its replica is no witness. If one is missing for long and the group has a majority without the
//! asker, as five replicas may, the leader replaces the asker with a new member.
//!
//! Just after `embedps recover` even all the voters may be too few to ask: see [`super::regrowth`].

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::{Body, Testimony};
use embedps_protocol::{Address, Holder, Member, Position, ReplicaId, Time};

use super::regrowth::{self, Heard};
use super::{Replica, Stage};
use crate::consensus::{MAX_INDEX, Role};
use crate::context::Context;
use crate::disk::Trust;

/// Stands for a vote that may have been cast and forgotten.
const NOBODY: ReplicaId = ReplicaId(u64::MAX);
const ASK_TICKS: u32 = 4;
/// In units of [`crate::Limits::peer_patience`].
const PATIENCE_BEFORE_REPLACEMENT: u32 = 5;

pub(super) struct Recovery {
    nonce: u64,
    began: Time,
    next_ask_at: Time,
    witnesses: BTreeMap<ReplicaId, Witness>,
    /// Those whose answer, or whose log, the next step needs.
    awaited: Vec<ReplicaId>,
    /// Once every witness has been heard.
    life: Option<u64>,
    /// Once every witness knows of that life.
    floor: Option<Position>,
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
    pub(super) fn new(cx: &mut Context) -> Self {
        Self {
            nonce: cx.nonce(),
            began: cx.now,
            next_ask_at: cx.now,
            witnesses: BTreeMap::new(),
            awaited: Vec::new(),
            life: None,
            floor: None,
        }
    }

    /// Whether it should be replaced.
    pub(super) fn is_stuck(&self, cx: &Context) -> bool {
        self.floor.is_none() && cx.now - self.began > cx.limits.peer_patience * PATIENCE_BEFORE_REPLACEMENT
    }

    fn awaits(&self, id: ReplicaId) -> bool {
        let has_answered = |witness: &Witness| self.life.is_none_or(|life| witness.newest.life == life);
        self.floor.is_some() || !self.witnesses.get(&id).is_some_and(has_answered)
    }

    /// Whether all of `voters` have answered, and that is enough.
    fn has_heard(&self, cx: &Context, own: Heard, voters: &[ReplicaId]) -> bool {
        let heard: Option<Vec<_>> =
            voters.iter().map(|id| Some((*id, &self.witnesses.get(id)?.newest))).collect();
        // Even with one replica a group may have moved, and the catalog grown, so a sole voter listens for a while.
        heard.is_some_and(|heard| regrowth::can_vouch(cx, own, &heard))
            && (!voters.is_empty() || cx.now - self.began >= cx.election_timeout())
    }

    fn may_lower_floor(&self, cx: &Context, own: Heard) -> bool {
        regrowth::can_vouch(
            cx,
            own,
            &self.witnesses.iter().map(|(id, it)| (*id, &it.newest)).collect::<Vec<_>>(),
        )
    }
}

impl Replica {
    /// The shortest log that this replica may vote for. `None` while it may not vote at all.
    pub(super) fn floor(&self) -> Option<Position> {
        self.recovery.as_ref().map_or(Some(Position::default()), |recovery| recovery.floor)
    }

    /// Whether the replica knows itself to have lost writes, while that keeps it out of its group.
    pub(super) fn is_rolled_back(&self) -> bool {
        self.floor().is_none() && self.meta.trust == Trust::RolledBack
    }

    /// Whom its recovery waits for, whichever membership names them.
    pub(super) fn awaited(&self) -> Vec<Member> {
        let ids = self.recovery.iter().flat_map(|recovery| &recovery.awaited);
        ids.filter_map(|&id| Some(Member { id, node: self.peers.get(id)?.node.clone() })).collect()
    }

    pub(super) fn continue_recovery(&mut self, cx: &mut Context) {
        let Some(mut recovery) = self.recovery.take() else { return };
        let own = Testimony { unproven: true, ..self.testimony(self.meta.id) };
        let heard = || recovery.witnesses.values().map(|witness| &witness.newest).chain([&own]);
        // With a majority known to have lost writes, nobody may have them.
        let forgetful = recovery
            .witnesses
            .iter()
            .filter(|(id, witness)| witness.newest.rolled_back && self.meta.members.is_voter(**id));
        let too_forgetful = forgetful.count() + usize::from(own.rolled_back) >= self.meta.members.majority();
        let needed = recovery.witnesses.iter().filter(|(id, it)| !self.is_mere_learner(**id, &it.newest));
        // A sole voter may have committed its members with no witness holding them.
        let floor =
            needed.map(|(_, witness)| witness.least).fold(self.meta.members.position(), Position::max);

        let to_ask: Vec<ReplicaId> = if recovery.floor.is_some() {
            recovery
                .witnesses
                .iter()
                .filter(|(_, witness)| witness.least > own.last)
                .map(|(id, _)| *id)
                .collect()
        } else {
            self.other_voters(heard().max_by_key(|testimony| testimony.last).unwrap_or(&own))
        };
        let may_enter = recovery.floor.is_none()
            && recovery.has_heard(cx, (self.meta.id, &own), &to_ask)
            && !too_forgetful;
        // A life that never got this far may turn out to have had a higher number.
        if may_enter && recovery.life != Some(self.meta.lives.of(self.meta.id)) {
            (recovery.life, recovery.next_ask_at) = (Some(self.begin_life(cx)), cx.now);
        }
        if may_enter && to_ask.iter().all(|id| Some(recovery.witnesses[id].newest.life) == recovery.life) {
            if floor > own.last {
                cx.cover("recovery finds a longer log");
            }
            self.meta.term = heard().map(|testimony| testimony.term).max().unwrap_or(own.term);
            self.meta.vote = Some(NOBODY);
            self.save_meta(cx);
            recovery.floor = Some(floor);
        } else if recovery.floor.is_some()
            && !too_forgetful
            && recovery.may_lower_floor(cx, (self.meta.id, &own))
        {
            recovery.floor = Some(floor);
        }

        let synced = self.log().position(self.log().synced);
        if let Stage::Joined { started_at } = &mut self.stage
            && let Some(floor) = recovery.floor.filter(|floor| synced >= Some(*floor))
        {
            tracing::debug!(shard = %self.shard, ?floor, "recovered");
            *started_at = floor.max(*started_at);
            cx.counters.full_recoveries += 1;
            self.meta.trust = Trust::Current;
            self.save_meta(cx);
            return self.stand_if_wanted(cx);
        }
        recovery.awaited = to_ask.iter().copied().filter(|id| recovery.awaits(*id)).collect();
        if cx.now >= recovery.next_ask_at && self.former_life.is_none() {
            recovery.next_ask_at = cx.now + cx.limits.tick * ASK_TICKS;
            to_ask.into_iter().for_each(|id| self.send(cx, id, Body::Ask { nonce: recovery.nonce }));
        }
        self.recovery = Some(recovery);
    }

    /// Whether a witness is a learner that has no entry beyond its own promotion. It cannot stand, so a floor that
    /// only it has reached would never be met. Nor is that needed: it has helped to commit nothing.
    fn is_mere_learner(&self, id: ReplicaId, testimony: &Testimony) -> bool {
        self.meta.members.learners.iter().any(|learner| learner.id == id)
            && !testimony.memberships.iter().any(|it| it.is_voter(id) && it.index < testimony.last.index)
    }

    /// The present voters and, because a change of members may be committed though nobody here knows it,
    /// those of any later membership in the `best` log.
    fn other_voters(&mut self, best: &Testimony) -> Vec<ReplicaId> {
        let later = best.memberships.iter().filter(|members| members.index > self.meta.members.index);
        let mut others = BTreeSet::new();
        for voter in later.flat_map(|members| &members.voters).chain(&self.meta.members.voters) {
            if voter.id != self.meta.id {
                self.peers.meet(voter.id, &voter.node);
                others.insert(voter.id);
            }
        }
        others.into_iter().collect()
    }

    fn testimony(&self, asker: ReplicaId) -> Testimony {
        let log = self.log();
        Testimony {
            term: self.meta.term,
            last: log.last().max(self.meta.origin.position()),
            memberships: [&self.meta.members].into_iter().chain(&log.memberships).cloned().collect(),
            unproven: self.recovery.is_some(),
            rolled_back: self.meta.trust == Trust::RolledBack,
            life: self.meta.lives.of(asker),
        }
    }

    pub(super) fn handle_ask(&mut self, cx: &mut Context, from: ReplicaId, nonce: u64) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        let is_new = peer.asked.replace(nonce) != Some(nonce);
        if let Some((role, term)) = self.engine.role().zip(self.engine.term())
            && is_new
            && matches!(role, Role::Leader | Role::Candidate)
        {
            cx.cover("new term for a recovering replica");
            self.stand_in_term = (role == Role::Leader).then_some(term + 1);
            self.engine.step_down(term + 1);
            self.absorb(cx, Vec::new());
        }
        self.send_after_sync(cx, from, Body::Tell { nonce, testimony: self.testimony(from) });
    }

    pub(super) fn handle_tell(
        &mut self,
        cx: &mut Context,
        (from, node): (ReplicaId, &Address),
        nonce: u64,
        testimony: Testimony,
    ) {
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| recovery.nonce == nonce) else {
            return;
        };
        let plausible = testimony.term.max(testimony.last.term).max(testimony.last.index) < MAX_INDEX;
        if let Some(members) = testimony.memberships.first().filter(|_| plausible).cloned() {
            let earlier = recovery.witnesses.remove(&from);
            recovery.witnesses.insert(from, Witness::after(earlier, testimony));
            self.hear_members(cx, members, Holder::Node(node.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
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
}
