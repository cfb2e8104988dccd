//! How far a replica is behind and what waits in it, for metrics and `status`. Nothing here changes it.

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

    /// Takes all tables to be equally large, since the sizes of those to come are not known.
    fn share_before(&self, next: Cursor) -> f32 {
        let tables = &self.state.tables.tables;
        let done = tables.iter().filter(|table| table.id < next.table).count();
        (done as f32 + next.hash as f32 / u32::MAX as f32) / tables.len().max(1) as f32
    }
}
