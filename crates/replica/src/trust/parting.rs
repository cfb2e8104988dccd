//! Former members that have gone their own way, and saved nothing on it, give way and halt nobody.
//!
//! A majority of an earlier membership may return on old disks, and elect a leader before it is found. Its entries
//! contradict the present members', which [halts](super::rollbacks) whoever hears of them. But an election loses nothing. So
//! notes also name the sender's last *update*, the last entry that somebody could miss.
//!
//! - A replica that holds the last update of one that is no member does not halt for its other entries. It *dismisses* it.
//! - The other ends only if that is still its last update, and the members are newer than its own. So no two dismiss each other.
//! - A new voter is an update, and the present members have had some. So they are never dismissed, and the catalog's former ones
//!   end because they lack that update, even if they have been busier.
//! - A shard's busier ones end if their map lists the others, and those have applied more pushes. Whoever has the most stays.
//!   As many will do if the others have an update that they lack.
//!
//! With an update that the present members lack, or with any doubt of that, both sides halt.
//!
//! So a replica must not simply end when it hears that it is no member. It *parts*: it leaves its group, keeps its rows, and shows
//! the members its last update until they answer. That answer is its [proof](crate::erasure). If they have forgotten so old a reign, it retires.

use embedps_protocol::peer::Body;
use embedps_protocol::{Claim, Member, Membership, Position, ReplicaId, ShardId};

use crate::context::Outbox;
use crate::disk::Meta;
use crate::stage::Stage;
use crate::view::View;

#[derive(Default)]
pub(crate) struct Parting {
    /// The members that have yet to dismiss the replica.
    successors: Option<Membership>,
}

/// What to do about a note.
#[derive(Debug, PartialEq)]
pub(crate) enum Reaction<'a> {
    Read,
    Ignore,
    /// These members have dismissed the replica.
    GiveWay(&'a Membership),
    /// They go on without it, and cannot tell whether they have its pushes.
    Retire,
    /// The sender is a former member, and this is its last update.
    Dismiss(Position),
}

impl Reaction<'_> {
    fn ignore_if(is_dealt_with: bool) -> Self {
        if is_dealt_with { Self::Ignore } else { Self::Read }
    }
}

impl Parting {
    pub(crate) fn is_under_way(&self, meta: &Meta) -> bool {
        let is_present =
            |it: &Membership| it.history.id == meta.members.history.id && !meta.members.is_newer_than(it);
        self.successors.as_ref().is_some_and(is_present) && meta.halted.is_none()
    }

    /// Once the replica `is_parting`, only newer members take the place of those that it asks.
    pub(crate) fn note_successors(&mut self, members: Membership, is_parting: bool) {
        if !is_parting || self.successors.as_ref().is_some_and(|it| members.is_newer_than(it)) {
            self.successors = Some(members);
        }
    }

    /// Those who can dismiss the replica.
    pub(crate) fn judges(&self) -> impl Iterator<Item = &Member> {
        self.successors.iter().flat_map(|it| &it.voters)
    }

    /// What it asks them. It `is_sure` of its last update unless it is still loading.
    pub(crate) fn request(view: &View, is_sure: bool) -> Body {
        Body::Parting { last_update: last_saved_update(view, is_sure), is_sure }
    }

    /// Comes before any other look at a note, which could take it for a sign of a loss.
    pub(crate) fn judge_note<'a>(
        &self,
        view: &View,
        out: &mut Outbox,
        stage: &Stage,
        from: ReplicaId,
        (committed, last_update): (Claim, Option<Position>),
        body: &'a Body,
    ) -> Reaction<'a> {
        if committed.history != view.history().id {
            return Reaction::Read;
        }
        if let Body::Dismissed { members, last_update: named, is_sure, pushes } = body {
            // Then nobody on this side can dismiss the sender.
            let lacks_update = view.lacks_entry(&last_update.map_or(committed, |it| view.claim_at(it)));
            let has_more = if view.shard() == ShardId::CATALOG {
                lacks_update
            } else {
                let own = view.machine.state().updates;
                let is_ahead = *pushes > own || (*pushes == own && lacks_update);
                *is_sure && is_ahead && is_mapped_to_other_branch(view, members)
            };
            let is_former =
                (members.is_newer_than(&view.meta.members) || has_more) && !members.contains(view.meta.id);
            let is_answer =
                self.is_under_way(view.meta) && last_saved_update(view, stage.is_ready()) == *named;
            if !(is_answer || (is_former && view.last_update() == Some(*named))) {
                return Reaction::Ignore;
            }
            if !is_sure {
                out.cover("former member is older than the members remember");
                return Reaction::Retire;
            }
            out.cover("former member is dismissed");
            return Reaction::GiveWay(members);
        }
        if self.is_under_way(view.meta) {
            return Reaction::ignore_if(!matches!(body, Body::Members(_) | Body::Halted(_)));
        }
        let is_stranger = !view.meta.members.contains(from) && view.meta.halted.is_none();
        if let Body::Parting { last_update, is_sure } = *body {
            let is_held = !view.lacks_entry(&view.claim_at(last_update))
                || view.machine.state().has_inherited(last_update);
            if is_held && is_stranger {
                return Reaction::Dismiss(last_update);
            }
            return Reaction::ignore_if(!is_sure || (is_held && view.meta.halted.is_none()));
        }
        let Some(last_update) = last_update.filter(|_| is_stranger) else { return Reaction::Read };
        let is_decided = |claim: &Claim| claim.position.index <= view.meta.commit || view.leads();
        // One that has halted may have heard of a loss that this side has too.
        let missed = match body {
            Body::Halted(loss) => Some(loss.claim),
            _ if is_decided(&committed) && view.lacks_entry(&committed) => None,
            _ => return Reaction::Read,
        };
        // A later term is no sign of another way, but of a leader that this one has not heard of.
        let is_later =
            committed.position.index > view.meta.commit && committed.position.term > view.meta.term;
        let mut lacking =
            missed.into_iter().chain([view.claim_at(last_update)]).filter(|it| view.lacks_entry(it));
        match lacking.next() {
            _ if is_later && missed.is_none() => Reaction::Read,
            // A follower may only be behind. Its leader is told too.
            Some(claim) => Reaction::ignore_if(!is_decided(&claim) && missed.is_some()),
            None => Reaction::Dismiss(last_update),
        }
    }
}

/// Or a later entry. A deposed leader has updates that the members lack, so for uncommitted ones only their reign counts.
pub(crate) fn last_saved_update(view: &View, is_established: bool) -> Position {
    let is_applied = is_established && view.machine.applied() == view.meta.commit;
    let applied =
        view.machine.state().last_update.filter(|_| is_applied).unwrap_or(view.committed_position());
    view.log().reign_of_update_after(view.meta.commit).unwrap_or(applied)
}

/// Whether the node's map lists these members, and this log did not lead to them. A map that is merely old does not count.
fn is_mapped_to_other_branch(view: &View, members: &Membership) -> bool {
    view.env.placement(view.shard()).is_some_and(|it| it.members == *members)
        && view.lacks_entry(&members.claim())
}
