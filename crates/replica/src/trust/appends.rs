//! What a follower makes of its leader's messages, beyond what Raft does.

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Command, Member, Position};

use super::early_commit::EarlyCommit;
use super::regrowth::is_bare_majority;
use super::{Accepted, Trust};
use crate::link::Links;
use crate::view::View;

impl Trust {
    /// None of the appends so far will be committed early.
    pub(crate) fn forget_appends(&mut self, links: &Links) {
        self.early_commit = EarlyCommit::new(links.rounds.next());
    }

    /// A voter has echoed this round.
    pub(crate) fn hear_voter(&mut self, round: u64) {
        self.early_commit.hear_voter(round);
    }

    /// The end of an append that is committed, now that the log is synced so far.
    pub(crate) fn take_early_commit(&mut self, synced: u64) -> Option<Position> {
        self.early_commit.take_synced(synced)
    }

    /// A leader's heartbeat names no entry beyond those that the follower has confirmed to it. Only a machine that
    /// was restored with its memory, or a disk that lies, can have forgotten one.
    pub(crate) fn has_forgotten(&self, view: &View, message: &RaftMessage) -> bool {
        message.kind == RaftKind::Heartbeat
            && message.term >= view.meta.term
            && message.commit.index > view.log().last().index
            && view.engine.is_in_group()
            && self.recovery.is_none()
    }

    /// See [`EarlyCommit`]. Three voters of five may all be old disks, which `trust/regrowth.rs` does not allow for here.
    pub(crate) fn note_append(&mut self, view: &View, append: Accepted) {
        let is_accepted = append.term == view.meta.term && view.log().holds(append.end);
        if is_accepted && let Some(recovery) = &mut self.recovery {
            recovery.note_confirmed(append.end.index);
        }
        if is_accepted && self.recovery.is_none() && !view.is_bare_majority() {
            let next_change = view.log().memberships.front().map(|members| members.index);
            self.early_commit.accept(append, view.members(), next_change);
        }
    }
}

/// A learner takes no entry beyond its promotion until it knows that to be committed. So whenever an entry is
/// committed with its help, it can stand for election, and a recovery that needs its log comes to an end.
/// Returns whether entries were cut off.
///
/// The fourth voter of five cannot wait, since it is needed to commit its own promotion (`trust/regrowth.rs`).
pub(crate) fn end_at_promotion(view: &View, message: &mut RaftMessage) -> bool {
    let id = view.meta.id;
    // A voter that catches up may be sent its demotion and its promotion together.
    let mut was_learner = !view.members().is_voter(id);
    let mut is_awaited = |voters: &[Member]| {
        let is_voter = voters.iter().any(|voter| voter.id == id);
        was_learner |= !is_voter;
        is_voter && was_learner && !is_bare_majority(view.env.settings(), voters.len() - 1)
    };
    let held = view.log().memberships.iter().map(|it| (&it.voters, it.position()));
    let sent = message.entries.iter().filter_map(|entry| match &entry.command {
        Command::Members { voters, .. } => Some((voters, entry.position)),
        _ => None,
    });
    let known = view.meta.commit.max(message.commit.index);
    let changes = held.chain(sent).filter(|(_, at)| at.index > view.members().index);
    let awaited = changes.filter(|(voters, at)| is_awaited(voters) && at.index > known);
    let Some(promotion) = awaited.map(|(_, at)| at.index).min() else { return false };
    let count = message.entries.len();
    message.entries.retain(|entry| entry.position.index <= promotion);
    message.entries.len() < count
}
