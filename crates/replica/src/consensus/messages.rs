//! The translation between the library's messages and ours.

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{Position, ReplicaId};
use raft::Raft;
use raft::eraftpb::{self, MessageType};

use super::MAX_INDEX;
use super::log::{Log, outline};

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

/// A message that has arrived, and is safe to show to the library.
pub(crate) struct Inbound(pub(super) eraftpb::Message);

/// A message that the library wants sent. It only names its entries.
pub(crate) struct Outbound(pub(super) eraftpb::Message);

/// Our form of a message that Raft wants sent, with the entries it names, and whom it is for.
pub(super) fn to_wire(Outbound(message): &Outbound, log: &Log) -> Option<(ReplicaId, RaftMessage)> {
    let (kind, _) = *KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type)?;
    // A response may name a term and an index that are not of one entry here. Only Raft looks at those.
    let named = Position { term: message.log_term, index: message.index, ..Position::default() };
    let ours = RaftMessage {
        kind,
        term: message.term,
        position: log.position(named.index).filter(|own| own.term == named.term).unwrap_or(named),
        commit: log.position(message.commit).unwrap_or_default(),
        reject: message.reject,
        reject_hint: message.reject_hint,
        handover: message.context == raft::CAMPAIGN_TRANSFER,
        entries: message.entries.iter().map(|entry| log.get(entry.index).cloned()).collect::<Option<_>>()?,
        kept: Vec::new(),
    };
    Some((ReplicaId(message.to), ours))
}

/// Raft's form of a message that has arrived. `None` if it is one on which the library would panic.
pub(super) fn from_wire(from: ReplicaId, message: &RaftMessage, raft: &Raft<Log>) -> Option<Inbound> {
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
    Some(Inbound(eraftpb::Message {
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
    }))
}
