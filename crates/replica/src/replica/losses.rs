//! How a leader finds out that appends were lost, while its window to that follower is full.
//!
//! Raft's library sends more entries with each heartbeat in any case. On a slow link that fills the queues with
//! copies, and a window that has shrunk since takes many heartbeats to open. So the leader sends an empty append
//! instead. It travels behind the others, and the answer says whether they arrived.

use embedps_protocol::ReplicaId;
use embedps_protocol::peer::{RaftKind, RaftMessage};
use raft::ProgressState;

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Looks at a follower's response before Raft does. Returns whether Raft must not see it.
    pub(super) fn look_for_losses(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        response: &RaftMessage,
    ) -> bool {
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == response.term) else {
            return false;
        };
        let Some(raft) = self.engine.raft_mut() else { return false };
        let last_sent = raft.prs().get(from.0).and_then(|it| raft.store().position(it.next_idx - 1));
        let Some(progress) = raft.mut_prs().get_mut(from.0) else { return false };
        match (response.kind, last_sent) {
            (RaftKind::AppendResponse, _) if response.reject => {}
            (RaftKind::AppendResponse, _) if response.position.index > progress.matched => {
                leader.throttle.count_confirmation(from);
            }
            // The empty append has arrived, and the one before it has not.
            (RaftKind::AppendResponse, _) if progress.state == ProgressState::Probe => progress.resume(),
            (RaftKind::HeartbeatResponse, Some(position)) if progress.is_paused() => {
                progress.recent_active = true;
                cx.cover("empty append behind a full window");
                self.send_raft(cx, from, RaftMessage::empty_append(response.term, position));
                return true;
            }
            // Raft now finds that the follower needs a copy.
            (RaftKind::HeartbeatResponse, None) => progress.become_probe(),
            _ => {}
        }
        false
    }
}
