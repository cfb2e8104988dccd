//! What a replica says of itself, to operators, to its leader and to the clients that it turns away.

use embedps_protocol::peer::Headway;
use embedps_protocol::{Decline, Gauges, Impasse, Phase, ReplicaReport, Time};
use embedps_table::Cursor;

use super::{Replica, Stage};
use crate::context::Context;
use crate::transfer::Intake;

impl Replica {
    /// The lack of a majority if that is the trouble, and otherwise `decline`.
    pub(super) fn why_not(&self, cx: &Context, decline: Decline) -> Decline {
        let members = &self.meta.members;
        let mut missing = self.view(cx).missing(&members.voters);
        let hopeless = members.voters.len() - missing.len() < members.majority() || self.floor().is_none();
        if missing.is_empty() {
            missing = self.view(cx).missing(&self.awaited());
        }
        if hopeless && !missing.is_empty() { Decline::NoMajority { missing } } else { decline }
    }

    /// What keeps pushes from being saved, as far as this replica can tell. One that is out of its group has said why.
    pub(crate) fn hold_up(&self, cx: &Context) -> Option<&'static str> {
        let oldest = self.leader.as_ref().and_then(|leader| leader.oldest_unanswered());
        let is_late = oldest.is_some_and(|since| cx.now - since >= cx.limits.push_patience);
        Some(match self.leader {
            _ if self.machine.lacks_room(cx) => "its rows do not fit; raise --memory-limit",
            _ if self.is_unjudged() => {
                "it is no member, and too old for the members to tell whether they have its pushes; empty the folder to give those up"
            }
            _ if !self.engine.is_in_group() => return None,
            _ if self.view(cx).has_disk_trouble() => "its disk does not finish writes",
            None if self.engine.followed().is_none() => "it knows no leader",
            None => return None,
            Some(_) if self.view(cx).is_log_full() => "its log is full",
            Some(_) if !self.is_in_office() => "it leads, but takes no pushes yet",
            Some(_) if self.view(cx).has_too_few_replicas() => {
                "it saves nothing until a majority of its replicas are rebuilt"
            }
            Some(_) if is_late && self.has_entries_under_way() => {
                "its pushes wait for a majority to confirm them"
            }
            Some(_) if is_late => "its pushes wait for their turn",
            Some(_) if self.impasse(cx) == Some(Impasse::Map) => "it cannot get the newest map",
            Some(_) => return None,
        })
    }

    pub(crate) fn report(&self, cx: &Context) -> ReplicaReport {
        let phase = match self.stage {
            Stage::Founding | Stage::Loading(_) | Stage::Replaying | Stage::Gone(_) => Phase::Loading,
            _ if self.takeover.is_some() => Phase::Loading,
            _ if self.meta.halted.is_some() => Phase::Halted,
            _ if self.recovery.is_some() || self.is_retiring() => Phase::Recovering,
            Stage::Invited { .. } | Stage::Copying(_) => Phase::Copying,

            _ if self.leader.is_some() => Phase::Leading,
            Stage::Whole | Stage::Joined { .. } => Phase::Following,
        };
        let voters = self.meta.members.voters.iter().map(|voter| &voter.node);
        ReplicaReport {
            shard: self.shard,
            id: self.meta.id,
            phase,
            fresh: self.is_fresh(cx.now),
            whole: self.is_whole(),
            retiring: self.is_retiring(),
            term: self.meta.term,
            last: self.last_kept(cx),
            applied: self.machine.applied(),
            members: self.meta.members.clone(),
            missing: self.view(cx).missing(&self.meta.members.voters),
            unreached: voters.filter(|node| cx.links.loses_large_packets(node)).cloned().collect(),
            awaited: self.awaited(),
            impasse: self.impasse(cx),
            rolled_back: self.is_rolled_back(),
            halted: self.meta.halted.clone().filter(|_| self.takeover.is_none()),
            updates: self.machine.state().updates,
            rows: self.machine.rows().counts().iter().copied().filter(|(_, rows)| *rows > 0).collect(),
            row_bytes: self.machine.rows().bytes(),
            sessions: self.machine.state().sessions.len() as u64,
            checkpoints: self.checkpoints.count(),
            gauges: self.gauges(cx.now),
        }
    }

    fn gauges(&self, now: Time) -> Gauges {
        let voters = self.meta.members.voters.iter().filter_map(|voter| self.peers.get(voter.id));
        let committed = voters.map(|peer| peer.progress).fold(self.meta.commit, u64::max);
        let next_piece = match &self.stage {
            Stage::Loading(load) => Some(load.intake.next()),
            Stage::Copying(copy) => Some(copy.intake().map_or(Cursor::START, Intake::next)),
            Stage::Invited { .. } => Some(Cursor::START),
            _ => None,
        };
        Gauges {
            proof_age: self.proofs.age(now),
            lag_entries: if next_piece.is_some() {
                0
            } else {
                committed.saturating_sub(self.machine.applied())
            },
            pull_bytes: self.pulls.pending_bytes() as u64,
            push_bytes: self.leader.as_ref().map_or(0, |leader| leader.pending_bytes() as u64),
            change_bytes: self.machine.rows().change_bytes(),
            apply_bytes: self.machine.rows().applying_bytes() as u64,
            progress: next_piece.map(|next| self.share_before(next)),
        }
    }

    pub(super) fn headway(&self) -> Headway {
        match &self.stage {
            Stage::Loading(load) => Headway::Rows(load.intake.next()),
            Stage::Copying(copy) => match copy.intake() {
                _ if copy.is_whole() => Headway::Checkpoint(self.checkpoints.next()),
                Some(intake) if intake.is_complete() => Headway::Log(self.machine.applied()),
                Some(intake) => Headway::Rows(intake.next()),
                None => Headway::Nothing,
            },
            Stage::Replaying => Headway::Log(self.machine.applied()),
            Stage::Whole | Stage::Joined { .. } => Headway::Whole,
            Stage::Invited { .. } | Stage::Founding | Stage::Gone(_) => Headway::Nothing,
        }
    }

    /// Whether its size is that of its shard.
    pub(crate) fn has_all_rows(&self) -> bool {
        self.headway() > Headway::Rows(Cursor::END)
    }

    /// Takes all tables to be equally large, since the sizes of those to come are not known.
    fn share_before(&self, next: Cursor) -> f32 {
        let tables = &self.machine.state().tables.tables;
        let done = tables.iter().filter(|table| table.id < next.table).count();
        (done as f32 + next.hash as f32 / u32::MAX as f32) / tables.len().max(1) as f32
    }
}
