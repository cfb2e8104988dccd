//! The Raft library, and the translation between its messages and ours.
//!
//! A replica is *in* its group only while its rows are whole and its disk is trusted. Out of it, it has a
//! log but no Raft node, so it can neither vote nor confirm an entry.

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Member, Membership, Position, ReplicaId};
use raft::eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType};
use raft::{Raft, RaftState};

use super::log::{Log, outline};
use crate::Limits;
use crate::disk::Meta;

/// Appends that may be on their way to one follower, for each [`Limits::replication_bytes`] of its room.
pub(crate) const MAX_APPENDS_IN_FLIGHT: usize = 16;
/// No honest term or index comes near this, and arithmetic below it cannot overflow.
pub(crate) const MAX_INDEX: u64 = 1 << 62;

const KINDS: [(RaftKind, MessageType); 9] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

pub(crate) enum Engine {
    Out(Box<Log>),
    In(Box<Raft<Log>>),
}

impl Engine {
    pub(crate) fn out(log: Log) -> Self {
        Self::Out(Box::new(log))
    }

    pub(crate) fn log(&self) -> &Log {
        match self {
            Self::Out(log) => log,
            Self::In(raft) => raft.store(),
        }
    }

    pub(crate) fn log_mut(&mut self) -> &mut Log {
        match self {
            Self::Out(log) => log,
            Self::In(raft) => raft.mut_store(),
        }
    }

    pub(crate) fn raft(&self) -> Option<&Raft<Log>> {
        if let Self::In(raft) = self { Some(raft) } else { None }
    }

    pub(crate) fn raft_mut(&mut self) -> Option<&mut Raft<Log>> {
        if let Self::In(raft) = self { Some(raft) } else { None }
    }

    /// Starts the Raft node. It fails only on members that no leader would have proposed.
    pub(crate) fn enter(&mut self, meta: &Meta, members: &Membership, limits: &Limits) -> raft::Result<()> {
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
            // A follower takes an append whole, so a small log needs small ones to keep near its bound.
            max_size_per_msg: limits.log_bytes.min(limits.replication_bytes as u64)
                / MAX_APPENDS_IN_FLIGHT as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            check_quorum: true,
            pre_vote: true,
            // Followers learn of commits from statuses, which do not wait behind entries.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let mut raft = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))?;
        raft.raft_log.persisted = synced;
        *self = Self::In(Box::new(raft));
        Ok(())
    }

    pub(crate) fn leave(&mut self) {
        *self = Self::out(std::mem::take(self.log_mut()));
    }
}

/// Whether the members could be a group's: at least one voter, and no replica twice.
pub(crate) fn is_sound(voters: &[Member], learners: &[Member]) -> bool {
    let ids: std::collections::BTreeSet<_> =
        voters.iter().chain(learners).map(|member| member.id.0).collect();
    !voters.is_empty() && ids.len() == voters.len() + learners.len() && !ids.contains(&raft::INVALID_ID)
}

/// Tells Raft that an applied entry has changed the members from `old` to `new`.
pub(crate) fn change_members(raft: &mut Raft<Log>, old: &Membership, new: &Membership) {
    let promoted = new.voters.iter().filter(|member| !old.is_voter(member.id));
    let added = new.learners.iter().filter(|member| !old.contains(member.id));
    let removed = old.members().filter(|member| !new.contains(member.id));
    let steps = (promoted.map(|member| (member, ConfChangeType::AddNode)))
        .chain(added.map(|member| (member, ConfChangeType::AddLearnerNode)))
        .chain(removed.map(|member| (member, ConfChangeType::RemoveNode)));
    for (member, change_type) in steps {
        let step = ConfChangeSingle { change_type, node_id: member.id.0, ..Default::default() };
        if let Err(error) =
            raft.apply_conf_change(&ConfChangeV2 { changes: vec![step].into(), ..Default::default() })
        {
            tracing::error!(%error, "Raft rejected a committed change of members");
        }
    }
}

/// Our form of a message that Raft wants sent, with the entries it names.
pub(crate) fn to_wire(message: &eraftpb::Message, log: &Log) -> Option<RaftMessage> {
    let (kind, _) = *KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type)?;
    // A response may name a term and an index that are not of one entry here. Only Raft looks at those.
    let named = Position { term: message.log_term, index: message.index, ..Position::default() };
    Some(RaftMessage {
        kind,
        term: message.term,
        position: log.position(named.index).filter(|own| own.term == named.term).unwrap_or(named),
        commit: log.position(message.commit).unwrap_or_default(),
        reject: message.reject,
        reject_hint: message.reject_hint,
        handover: message.context == raft::CAMPAIGN_TRANSFER,
        entries: message.entries.iter().map(|entry| log.get(entry.index).cloned()).collect::<Option<_>>()?,
    })
}

/// Raft's form of a message that has arrived. `None` if it is one on which the library would panic.
pub(crate) fn from_wire(
    from: ReplicaId,
    message: &RaftMessage,
    raft: &Raft<Log>,
) -> Option<eraftpb::Message> {
    let RaftMessage { kind, term, position, commit, .. } = *message;
    let log = raft.store();
    let in_range = (1..MAX_INDEX).contains(&term) && position.index.max(message.reject_hint) < MAX_INDEX;
    let plausible = match kind {
        RaftKind::Append => {
            let mut end = position;
            let in_order = message.entries.iter().all(|entry| {
                let before = std::mem::replace(&mut end, entry.position);
                Some(end.index) == before.index.checked_add(1)
                    && (end.term > before.term || end.covers(before))
            });
            in_order && position.term > 0 && end.term <= term
        }
        _ if !message.entries.is_empty() => false,
        RaftKind::AppendResponse => term != raft.term || position.index <= log.last().index,
        _ => true,
    };
    if !in_range || !plausible || from.0 == raft::INVALID_ID || from.0 == raft.id {
        return None;
    }
    // The library takes a heartbeat's commit index on trust, but this log may be an older one than the leader saw.
    let commit = if kind == RaftKind::Append || log.holds(commit) { commit } else { Position::default() };
    Some(eraftpb::Message {
        msg_type: KINDS.iter().find(|(ours, _)| *ours == kind)?.1,
        from: from.0,
        to: raft.id,
        term,
        log_term: position.term,
        index: position.index,
        commit: commit.index,
        commit_term: commit.term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        context: if message.handover { raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
        entries: message.entries.iter().map(|entry| outline(entry.position)).collect(),
        ..Default::default()
    })
}
