//! How far a replica is behind and what waits in it, for its leader, metrics and `status`. Nothing here changes it.

use embedps_protocol::peer::Headway;
use embedps_protocol::{Gauges, Time};
use embedps_table::Cursor;

use super::copy::Copy;
use super::{Replica, Stage};

impl Replica {
    pub(super) fn gauges(&self, now: Time) -> Gauges {
        let voters = self.meta.members.voters.iter().filter_map(|voter| self.peers.get(voter.id));
        let committed = voters.map(|peer| peer.progress).fold(self.meta.commit, u64::max);
        let next_piece = match &self.stage {
            Stage::Loading(load) => Some(load.intake.next),
            Stage::Copying(Copy { intake: Some(intake), .. }) => Some(intake.next),
            Stage::Copying(_) | Stage::Invited { .. } => Some(Cursor::START),
            _ => None,
        };
        Gauges {
            proof_age: self.proofs.age(now),
            lag_entries: if next_piece.is_some() { 0 } else { committed.saturating_sub(self.applied) },
            pull_bytes: self.pulls.pending_bytes as u64,
            push_bytes: self.leader.as_ref().map_or(0, |leader| leader.pending_bytes() as u64),
            apply_bytes: self.row_work.applying_bytes as u64,
            progress: next_piece.map(|next| self.share_before(next)),
        }
    }

    pub(super) fn headway(&self) -> Headway {
        match &self.stage {
            Stage::Loading(load) => Headway::Rows(load.intake.next),
            Stage::Copying(Copy { whole: true, .. }) => Headway::Checkpoint(self.checkpoints.next()),
            Stage::Copying(Copy { intake: Some(it), .. }) if !it.is_complete() => Headway::Rows(it.next),
            Stage::Copying(Copy { intake: Some(_), .. }) | Stage::Replaying => Headway::Log(self.applied),
            Stage::Whole | Stage::Joined { .. } => Headway::Whole,
            Stage::Copying(_) | Stage::Invited { .. } | Stage::Founding | Stage::Gone(_) => Headway::Nothing,
        }
    }

    /// Whether its size is that of its shard.
    pub(crate) fn has_all_rows(&self) -> bool {
        self.headway() > Headway::Rows(Cursor::END)
    }

    /// Takes all tables to be equally large, since the sizes of those to come are not known.
    fn share_before(&self, next: Cursor) -> f32 {
        let tables = &self.state.tables.tables;
        let done = tables.iter().filter(|table| table.id < next.table).count();
        (done as f32 + next.hash as f32 / u32::MAX as f32) / tables.len().max(1) as f32
    }
}
