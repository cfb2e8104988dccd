//! The Raft library, behind methods that speak our terms.
//!
//! A replica is *in* its group only while its rows are whole and its disk is trusted. Out of it, it has a
//! log but no Raft node, so it can neither vote nor confirm an entry, and whatever it is told here has no effect.
//!
//! The library does nothing by itself. After telling it anything, call [`Engine::take_decisions`] and carry them out.

use std::collections::BTreeSet;

use embedps_protocol::peer::RaftMessage;
use embedps_protocol::{Member, Membership, Position, ReplicaId};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, Message, MessageType};
use raft::{ProgressState, Raft, RaftState, StateRole};

use super::log::{Log, outline};
use super::messages::{self, Inbound, Outbound};
use crate::Limits;
use crate::disk::Meta;

/// Appends that may be on their way to one follower, for each [`Limits::replication_bytes`] of its room.
pub(crate) const MAX_APPENDS_IN_FLIGHT: usize = 16;

pub(crate) struct Engine(Place);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    /// It holds a trial vote, which changes no term.
    PreCandidate,
    Candidate,
    Leader,
}

/// All that Raft has decided since it was last asked.
pub(crate) struct Decisions {
    pub(crate) term: u64,
    pub(crate) vote: Option<ReplicaId>,
    pub(crate) commit: u64,
    pub(crate) leads: bool,
    /// Put these into the log, and then call [`Engine::confirm_appended`].
    pub(crate) appended: Option<Appended>,
    /// [Translate](Engine::translate) these after that, since they may name those entries.
    pub(crate) messages: Vec<Outbound>,
}

/// Entries that Raft has accepted. They replace any that the log has from `first_index` on.
#[derive(Clone, Copy)]
pub(crate) struct Appended {
    pub(crate) first_index: u64,
    pub(crate) last_index: u64,
    pub(crate) last_term: u64,
}

enum Place {
    Out(Box<Log>),
    In(Box<Raft<Log>>),
}

impl Engine {
    pub(crate) fn out(log: Log) -> Self {
        Self(Place::Out(Box::new(log)))
    }

    pub(crate) fn log(&self) -> &Log {
        match &self.0 {
            Place::Out(log) => log,
            Place::In(raft) => raft.store(),
        }
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log {
        match &mut self.0 {
            Place::Out(log) => log,
            Place::In(raft) => raft.mut_store(),
        }
    }

    fn raft(&self) -> Option<&Raft<Log>> {
        if let Place::In(raft) = &self.0 { Some(raft) } else { None }
    }

    fn raft_mut(&mut self) -> Option<&mut Raft<Log>> {
        if let Place::In(raft) = &mut self.0 { Some(raft) } else { None }
    }

    /// Starts the Raft node. It fails only on members that no leader would have proposed. Returns whether it has started.
    pub(crate) fn enter(&mut self, meta: &Meta, members: &Membership, limits: &Limits) -> bool {
        if !is_sound(members) {
            return false;
        }
        let mut log = std::mem::take(self.log_mut());
        let ids = |members: &[Member]| members.iter().map(|member| member.id.0).collect::<Vec<_>>();
        let vote = meta.vote.map_or(raft::INVALID_ID, |id| id.0);
        log.initial_state = RaftState::new(
            eraftpb::HardState { term: meta.term, vote, commit: meta.commit, ..Default::default() },
            (ids(&members.voters), ids(&members.learners)).into(),
        );
        let synced = log.synced;
        let config = raft::Config {
            id: meta.id.0,
            election_tick: limits.election_ticks,
            max_election_tick: 2 * limits.election_ticks + 2,
            // Heartbeats travel in statuses, so those of the library are dropped.
            heartbeat_tick: limits.election_ticks - 1,
            max_size_per_msg: max_append_bytes(limits) as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            check_quorum: true,
            pre_vote: true,
            // Followers learn of commits from statuses, which do not wait behind entries.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let Ok(mut raft) = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())) else {
            return false;
        };
        raft.raft_log.persisted = synced;
        *self = Self(Place::In(Box::new(raft)));
        true
    }

    pub(crate) fn leave(&mut self) {
        *self = Self::out(std::mem::take(self.log_mut()));
    }

    pub(crate) fn is_in_group(&self) -> bool {
        self.raft().is_some()
    }

    pub(crate) fn term(&self) -> Option<u64> {
        Some(self.raft()?.term)
    }

    pub(crate) fn role(&self) -> Option<Role> {
        Some(match self.raft()?.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        })
    }

    /// The leader of this term, if it is known. It may be this replica.
    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        Some(ReplicaId(self.raft()?.leader_id)).filter(|id| is_valid_id(*id))
    }

    /// `None` if the message is one on which the library would panic.
    pub(crate) fn check(&self, from: ReplicaId, message: &RaftMessage) -> Option<Inbound> {
        messages::from_wire(from, message, self.raft()?)
    }

    pub(crate) fn receive(&mut self, Inbound(message): Inbound) {
        self.step(message);
    }

    fn step(&mut self, message: Message) {
        if let Some(raft) = self.raft_mut() {
            // Before it stands, it reads all that it takes for unapplied. The log may have been cut since it was last told.
            raft.raft_log.applied = raft.raft_log.applied.max(raft.store().base().index);
            // The only errors are about proposals, which do not come this way.
            let _ = raft.step(message);
        }
    }

    /// Tells Raft how far the log is synced and applied.
    pub(crate) fn note_progress(&mut self, applied: u64) {
        let synced = self.log().position(self.log().synced).expect("the base is synced");
        if let Some(raft) = self.raft_mut() {
            raft.on_persist_entries(synced.index, synced.term);
            raft.raft_log.applied = applied;
        }
    }

    /// Takes note that `position` is committed, if this log has it and does not lead. Returns the commit index then.
    pub(crate) fn learn_commit(&mut self, position: Position) -> Option<u64> {
        let raft =
            self.raft_mut().filter(|raft| raft.state != StateRole::Leader && raft.store().holds(position))?;
        raft.raft_log.commit_to(position.index);
        Some(raft.raft_log.committed)
    }

    /// Has Raft count among these members from now on. They differ from the last in one voter at most.
    pub(crate) fn count_among(&mut self, new: &Membership) {
        let Some(raft) = self.raft_mut() else { return };
        let old = raft.prs().conf().to_conf_state();
        let lacking = |ids: &[u64], members: &[Member]| {
            members.iter().map(|member| member.id.0).filter(|id| !ids.contains(id)).collect::<BTreeSet<_>>()
        };
        let removed = old.voters.iter().chain(&old.learners).filter(|id| !new.contains(ReplicaId(**id)));
        let steps = [
            (lacking(&old.voters, &new.voters), ConfChangeType::AddNode),
            (lacking(&old.learners, &new.learners), ConfChangeType::AddLearnerNode),
            (removed.copied().collect(), ConfChangeType::RemoveNode),
        ];
        let steps = steps.into_iter().flat_map(|(ids, change)| ids.into_iter().map(move |id| (id, change)));
        for (node_id, change_type) in steps {
            let step = ConfChangeSingle { change_type, node_id, ..Default::default() };
            if let Err(error) =
                raft.apply_conf_change(&ConfChangeV2 { changes: vec![step].into(), ..Default::default() })
            {
                tracing::error!(%error, "Raft rejected a change of members");
            }
        }
    }

    pub(crate) fn take_decisions(&mut self) -> Option<Decisions> {
        let raft = self.raft_mut()?;
        let unstable = raft.raft_log.unstable_entries();
        let appended = unstable.first().zip(unstable.last()).map(|(first, last)| Appended {
            first_index: first.index,
            last_index: last.index,
            last_term: last.term,
        });
        Some(Decisions {
            term: raft.term,
            vote: Some(ReplicaId(raft.vote)).filter(|id| is_valid_id(*id)),
            commit: raft.raft_log.committed,
            leads: raft.state == StateRole::Leader,
            appended,
            messages: std::mem::take(&mut raft.msgs).into_iter().map(Outbound).collect(),
        })
    }

    pub(crate) fn confirm_appended(&mut self, Appended { last_index, last_term, .. }: Appended) {
        self.raft_mut().expect("still in its group").raft_log.stable_entries(last_index, last_term);
    }

    /// The message with its entries, and whom it is for. `None` if it is not to be sent.
    pub(crate) fn translate(&self, message: &Outbound) -> Option<(ReplicaId, RaftMessage)> {
        messages::to_wire(message, self.log())
    }

    /// The leader, unless that is this replica.
    pub(crate) fn followed(&self) -> Option<ReplicaId> {
        self.leader().filter(|id| self.raft().is_some_and(|raft| raft.id != id.0))
    }
}

/// Elections. The library's own timer is not used for them: see [`super::ElectionTimer`].
impl Engine {
    /// Counts a tick without a word from a leader. Returns how many there have been in a row.
    pub(crate) fn count_silent_tick(&mut self) -> Option<usize> {
        let raft = self.raft_mut()?;
        raft.election_elapsed += 1;
        Some(raft.election_elapsed)
    }

    pub(crate) fn forget_silence(&mut self) {
        if let Some(raft) = self.raft_mut() {
            raft.election_elapsed = 0;
        }
    }

    /// Begins with a trial vote, which fails while the others hear from a leader.
    pub(crate) fn stand(&mut self) {
        self.step(Message { msg_type: MessageType::MsgHup, ..Default::default() });
    }

    /// A follower stands without a trial vote, and the others vote though they have a leader.
    pub(crate) fn stand_as_heir(&mut self) {
        if let Some(raft) = self.raft_mut().filter(|raft| raft.state == StateRole::Follower) {
            raft.campaign(raft::CAMPAIGN_TRANSFER);
        }
    }

    /// Becomes a follower of nobody in `term`.
    pub(crate) fn step_down(&mut self, term: u64) {
        if let Some(raft) = self.raft_mut() {
            raft.become_follower(term, raft::INVALID_ID);
        }
    }
}

/// What only a leader does.
impl Engine {
    /// Takes the next place in the log, for an entry that goes there with the next decisions.
    pub(crate) fn propose(&mut self) -> Position {
        let raft = self.raft_mut().expect("a leader is in its group");
        let last = raft.store().last();
        let position = Position { index: last.index + 1, ..last };
        assert!(position.term == raft.term, "a leader's log ends in its own reign");
        assert!(raft.state == StateRole::Leader && raft.append_entry(&mut [outline(position)]));
        position
    }

    /// A leader that no majority answers within [`Limits::election_ticks`] of these steps down.
    pub(crate) fn tick_leader(&mut self) {
        if let Some(raft) = self.raft_mut() {
            raft.tick();
        }
    }

    pub(crate) fn hand_over(&mut self, heir: ReplicaId) {
        self.step(Message { msg_type: MessageType::MsgTransferLeader, from: heir.0, ..Default::default() });
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.raft().is_some_and(|raft| raft.lead_transferee.is_some())
    }

    pub(crate) fn has_committed_in_term(&self) -> bool {
        self.raft().is_some_and(Raft::commit_to_current_term)
    }

    /// How far the leader knows the replica's log to be its own.
    pub(crate) fn matched(&self, id: ReplicaId) -> u64 {
        self.raft().and_then(|raft| raft.prs().get(id.0)).map_or(0, |progress| progress.matched)
    }

    /// Whether the follower lacks synced entries, and has room for them.
    pub(crate) fn has_entries_for(&self, follower: ReplicaId) -> bool {
        let unsent = self.log().base().index + 1..=self.log().synced;
        let progress = self.raft().and_then(|raft| raft.prs().get(follower.0));
        progress.is_some_and(|it| unsent.contains(&it.next_idx) && !it.is_paused())
    }

    /// From now on, no more than so many are on their way to the follower.
    pub(crate) fn limit_appends(&mut self, follower: ReplicaId, max_appends: usize) {
        if let Some(raft) = self.raft_mut() {
            raft.adjust_max_inflight_msgs(follower.0, max_appends);
        }
    }

    /// Sends what the follower lacks and has room for. Returns whether it lacked any.
    pub(crate) fn send_entries(&mut self, follower: ReplicaId) -> bool {
        let Some(raft) = self.raft_mut() else { return false };
        let mut sent_from = 0;
        while let Some(progress) = raft.prs().get(follower.0)
            && (sent_from + 1..=raft.store().synced).contains(&progress.next_idx)
            && progress.next_idx > raft.store().base().index
        {
            sent_from = progress.next_idx;
            raft.send_append(follower.0);
        }
        sent_from > 0
    }

    /// Counts the follower towards the leader's majority. Returns whether it is a member.
    pub(crate) fn hear_follower(&mut self, follower: ReplicaId) -> bool {
        self.progress_mut(follower).map(|progress| progress.recent_active = true).is_some()
    }

    /// Goes back to the last entry that the follower has confirmed. Returns whether later ones had been sent.
    pub(crate) fn resend_unconfirmed(&mut self, follower: ReplicaId) -> bool {
        let progress = self.progress_mut(follower);
        let ahead =
            progress.filter(|it| it.state == ProgressState::Replicate && it.next_idx > it.matched + 1);
        ahead.map(raft::Progress::become_probe).is_some()
    }

    /// The followers that were found to need entries from before the log's start.
    pub(crate) fn take_left_behind(&mut self) -> Vec<ReplicaId> {
        self.log().left_behind.take().into_iter().map(ReplicaId).collect()
    }

    fn progress_mut(&mut self, follower: ReplicaId) -> Option<&mut raft::Progress> {
        self.raft_mut()?.mut_prs().get_mut(follower.0)
    }
}

/// Unless it is of one entry. A follower takes an append whole, so a small log needs small ones to keep near its bound.
pub(crate) fn max_append_bytes(limits: &Limits) -> usize {
    limits.log_bytes.min(limits.replication_bytes as u64) as usize / MAX_APPENDS_IN_FLIGHT
}

/// Whether the members could be a group's: at least one voter, and no replica twice.
pub(crate) fn is_sound(Membership { voters, learners, .. }: &Membership) -> bool {
    let ids: BTreeSet<_> = voters.iter().chain(learners).map(|member| member.id.0).collect();
    !voters.is_empty() && ids.len() == voters.len() + learners.len() && !ids.contains(&raft::INVALID_ID)
}

/// The library keeps one ID for "nobody".
pub(crate) fn is_valid_id(id: ReplicaId) -> bool {
    id.0 != raft::INVALID_ID
}

#[cfg(test)]
mod tests {
    use embedps_protocol::peer::Lives;
    use embedps_protocol::{Command, Entry};

    use super::*;
    use crate::disk::{Origin, Trust};

    #[test]
    fn it_stands_though_its_log_was_cut_since_it_last_heard_what_is_applied() {
        let member = |id| Member { id: ReplicaId(id), node: format!("a:{id}").as_str().into() };
        let members = Membership { voters: (1..=3).map(member).collect(), ..Membership::default() };
        let at = |index| Position { term: 1, index, ..Position::default() };
        let mut log = Log::after(at(1));
        log.append(Entry { position: at(2), command: Command::Noop, payload: Default::default() });
        log.synced = 2;
        let meta = Meta {
            id: ReplicaId(1),
            term: 1,
            vote: None,
            commit: 2,
            trust: Trust::Current,
            members: members.clone(),
            lives: Lives::default(),
            origin: Origin::Checkpoint(at(1)),
            halted: None,
        };
        let mut engine = Engine::out(log);
        assert!(engine.enter(&meta, &members, &Limits::default()));
        engine.log_mut().compact(2);
        engine.stand();
        assert_eq!(engine.role(), Some(Role::PreCandidate));
    }
}
