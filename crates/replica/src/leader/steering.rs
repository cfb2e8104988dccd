//! How the leader moves its group towards the catalog's target.
//!
//! Members change one at a time. A new one is invited, added as a learner, and promoted once its copy is
//! whole, durable and level with the leader. A replica that is lost is never refilled: it is removed, and
//! its node is invited like any other. The steps keep the voters [spread](super::spread). None of this needs the catalog to be up,
//! except that workers find a shard only by the voters in the map. So a voter that is not lost stays while those would be no majority without it.
//!
//! A voter whose node the catalog has given up, and that no other hears, is removed too, without waiting for a successor. As long
//! as it is a voter, no other gets over a reboot (`trust/recovery.rs`). But the rest must first show that they can save an entry.
//! If they could not, the voter might return, and be of no use to them.
//!
//! A voter that the catalog still waits for, as it does for a zone, loses its vote after the grace period all the same. It stays
//! as a learner, so it only has to catch up if it returns.

use std::time::Duration;

use embedps_protocol::peer::Note;
use embedps_protocol::{Address, Level, Member, Membership, NodeInfo, ReplicaId};

use super::spread::VoterSpread;
use crate::consensus::{Sighting, Stalls};
use crate::context::Outbox;
use crate::view::View;

/// The catalog gets so long to give a node up first, which spares each group a change of members.
const CATALOG_LEAD_ANNOUNCEMENTS: u32 = 2;

/// A change of members that is made only once the voters have shown that they can save an entry.
#[derive(Clone, Copy)]
pub(crate) enum Trial {
    /// The removal of a voter that is given up. The rest must save the entry by themselves.
    GivenUp,
    /// Likewise for the demotion of one that has been silent for the grace period.
    Silent,
    /// The promotion of a learner that [fills the last seat](fills_last_seat).
    ///
    /// A voter that reboots must ask the learner as soon as its promotion is in a log, and may not reach it. But the learner
    /// makes up for that voter only when the promotion is committed. So that must not be left waiting.
    LastSeat,
}

impl Trial {
    /// The members after the change, if it is called for.
    fn members(self, view: &View) -> Option<Membership> {
        match self {
            Self::GivenUp => Some(without_unheard_voter(view, |voter| is_given_up(view, voter))?.0),
            Self::Silent => {
                let (mut members, voter) = without_unheard_voter(view, |voter| is_overdue(view, voter))?;
                members.learners.push(voter);
                Some(members)
            }
            Self::LastSeat => promotion(view, |learner| fills_last_seat(view, learner.id)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Steering {
    stalls: Stalls,
    /// For each kind of [`Trial`] that is under way, its entry.
    trial_indexes: [Option<u64>; 3],
}

impl Steering {
    /// Returns whether the trial begins now. The next entry of the log must then be one for it.
    pub(crate) fn begin_trial(&mut self, view: &View, trial: Trial) -> bool {
        let index = &mut self.trial_indexes[trial as usize];
        let earlier = index.take();
        *index = trial.members(view).map(|_| earlier.unwrap_or(view.log().last().index + 1));
        earlier.is_none() && index.is_some()
    }

    /// The new members, once the trial has been passed.
    pub(crate) fn end_trial(&mut self, view: &View, trial: Trial) -> Option<Membership> {
        let (index, members) = (self.trial_indexes[trial as usize]?, trial.members(view)?);
        let tried = match trial {
            Trial::GivenUp | Trial::Silent => &members,
            Trial::LastSeat => view.members(),
        };
        self.trial_indexes[trial as usize].take_if(|_| has_passed_trial(view, tried, index))?;
        Some(members)
    }

    /// The nodes whose replicas have lagged this leader for so long, and gained nothing.
    pub(crate) fn stalled_for(&self, span: Duration) -> impl Iterator<Item = &Address> {
        self.stalls.longer_than(span)
    }

    pub(crate) fn watch_laggards(&mut self, view: &View) {
        let has_applied =
            view.machine.applied_earlier().is_some_and(|before| before < view.machine.applied());
        if view.has_disk_trouble() || (!has_applied && view.machine.applied() < view.log().last().index) {
            return;
        }
        let members = view.members();
        let member_on =
            |node: &Address| members.members().find(|it| it.node == *node && !view.peers.is_lost(it.id));
        let sight = |member: &Member| Sighting {
            matched: view.engine.matched(member.id),
            headway: view.peers.get(member.id).map(|peer| peer.headway).unwrap_or_default(),
            is_queued: view.hears(member.id) && view.peers.get(member.id).is_some_and(|peer| peer.is_queued),
            is_level: view.engine.matched(member.id) >= view.machine.applied()
                && view.prospects_of(member.id).can_write,
        };
        // One that is on its way out is watched too, or it could be given its place back.
        let target = view.target();
        let leaving = members.voters.iter().map(|voter| &voter.node).filter(|node| !target.contains(node));
        let others = target.iter().chain(leaving).filter(|node| **node != view.env.address);
        let seen = others.map(|node| (node, member_on(node).map(sight).unwrap_or_default()));
        self.stalls.observe(view.env.limits.tick, seen);
    }
}

/// Whether the node should have a replica and has none.
pub(crate) fn lacks(view: &View, node: &Address) -> bool {
    view.target().contains(node)
        && !view.members().members().any(|member| member.node == *node && !view.peers.is_lost(member.id))
}

pub(crate) fn invite_lacking(view: &View, out: &mut Outbox) {
    for node in view.target().iter().filter(|node| lacks(view, node)) {
        let members = view.members().clone();
        out.send(node, Note::Invite { shard: view.shard(), leader: view.meta.id, members });
    }
}

pub(crate) fn next_members(view: &View) -> Option<(Membership, &'static str)> {
    let (target, members) = (view.target(), view.members());
    let lost = |member: &Member| view.peers.is_lost(member.id);
    let unwanted = |member: &&Member| lost(member) || !target.contains(&member.node);
    let without = |gone: &Member| {
        let mut members = members.clone();
        members.voters.retain(|voter| voter != gone);
        members.learners.retain(|learner| learner != gone);
        members
    };
    if target.is_empty() {
        return None;
    }
    // The others would keep their logs for it without end.
    let is_dead = |member: &Member| is_given_up(view, member) && is_long_silent(view, member);
    if let Some(learner) = members.learners.iter().find(|it| unwanted(it) || is_dead(it)) {
        return Some((without(learner), "learner removed"));
    }

    let leaving = members.voters.iter().filter(|voter| voter.id != view.meta.id).filter(unwanted);
    let leaving = leaving.filter_map(|voter| {
        let (spread, rest) = (spread(view)?, without(voter));
        spread.allows(&rest).then(|| (voter, spread.crowding(&rest)))
    });
    if let Some((voter, _)) =
        leaving.min_by_key(|(it, crowding)| (!lost(it), view.is_present(it.id), *crowding))
    {
        // The voters never fall more than one short, so their majority stays a majority of the full count.
        let spare = members.voters.len() + usize::from(lost(voter)) > target.len();
        let rest = without(voter);
        let may_go = lost(voter) || can_be_found(view, &rest);
        if spare && may_go && rest.is_majority(|id| view.is_present(id)) {
            return Some((rest, "voter removed"));
        }
    }
    Some((promotion(view, |learner| view.is_level(learner.id))?, "learner promoted"))
}

/// Whether the map names the nodes of a majority of these voters.
fn can_be_found(view: &View, members: &Membership) -> bool {
    let listed = view.env.placement(view.shard()).map_or(&[][..], |it| &it.members.voters);
    let is_listed = |voter: &&Member| listed.iter().any(|it| it.node == voter.node);
    members.voters.iter().filter(is_listed).count() >= members.majority()
}

/// The members with one more voter, if a learner is ready and may vote now.
fn promotion(view: &View, is_ready: impl Fn(&&Member) -> bool) -> Option<Membership> {
    view.members().learners.iter().filter(is_ready).find_map(|learner| {
        let mut members = view.members().clone();
        members.learners.retain(|other| other != learner);
        members.voters.push(learner.clone());
        spread(view)?.allows(&members).then_some(members)
    })
}

fn spread<'a>(view: &'a View) -> Option<VoterSpread<'a>> {
    Some(VoterSpread::new(view.env.map.as_ref()?, view.members(), view.target()))
}

/// Whether the learner keeps up with a group that is one voter short, and has long lacked nothing but a proof.
///
/// It may never get one, since its own answer does not count yet: of two voters it must reach both. And the majority
/// is no larger with it.
fn fills_last_seat(view: &View, id: ReplicaId) -> bool {
    let members = view.members();
    let needed = view.machine.applied_earlier().unwrap_or(view.machine.applied()).max(members.index);
    let since = view.peers.get(id).and_then(|peer| peer.proofless_since);
    members.voters.len() + 1 == view.target().len()
        && members.voters.len().is_multiple_of(2)
        && view.is_present(id)
        && view.engine.matched(id) >= needed
        && since.is_some_and(|since| view.env.now - since > view.env.limits.reconnect_time)
}

/// Whether a majority of these voters have the entry at `trial`, and can save another.
fn has_passed_trial(view: &View, members: &Membership, trial: u64) -> bool {
    let works =
        |id| view.engine.matched(id) >= trial && (id == view.meta.id || view.prospects_of(id).can_write);
    members.is_majority(works) && view.can_write()
}

fn is_given_up(view: &View, member: &Member) -> bool {
    view.env.map.as_ref().and_then(|map| map.nodes.get(&member.node)).is_some_and(NodeInfo::is_given_up)
}

fn is_long_silent(view: &View, member: &Member) -> bool {
    let (env, margin) = (view.env, view.env.limits.announce * CATALOG_LEAD_ANNOUNCEMENTS);
    env.map
        .as_ref()
        .zip(view.peers.get(member.id))
        .is_some_and(|(map, it)| it.silence > env.grace(map) + margin)
}

/// A leader of release 0.3.0 could fill the empty seat from a zone that has a voter already.
fn is_overdue(view: &View, member: &Member) -> bool {
    view.env.map.as_ref().is_some_and(|map| map.level >= Level::SECOND)
        && is_long_silent(view, member)
        && !is_given_up(view, member)
}

/// Takes a voter that is gone out of the members, unless they are one short already.
///
/// The map may be old. And if any voter still hears the node, the fault may lie with those that do not.
fn without_unheard_voter(view: &View, is_gone: impl Fn(&Member) -> bool) -> Option<(Membership, Member)> {
    let voters = &view.members().voters;
    if view.env.map.as_ref()?.repairs_paused || !(1..=voters.len()).contains(&view.target().len()) {
        return None;
    }
    let heard = || voters.iter().fold(view.heard_voters(), |all, it| all | view.prospects_of(it.id).hears);
    let at = voters.iter().zip(0..u8::BITS).position(|(it, bit)| is_gone(it) && heard() & (1 << bit) == 0)?;
    let mut rest = view.members().clone();
    let voter = rest.voters.remove(at);
    spread(view)?.allows(&rest).then_some((rest, voter))
}
