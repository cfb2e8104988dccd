//! Who may ask what. A node checks every request against the role that its connection has proved.

use std::fmt;

use crate::{Op, ShardId, WriterOp};

/// What a credential allows. Each role may do all that the lesser ones may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Changes nothing.
    Read,
    /// Creates tables and changes their rows.
    Train,
    /// The cluster's secret itself: operates the cluster, and may be one of its nodes.
    Owner,
}

/// What the checks must know of a request.
enum Kind {
    /// Part of the workers' protocol, for this role.
    Work(Role),
    /// Likewise, but it takes rows or batches away. A token may only do that within its prefix.
    Manage,
    /// It, or its answer, has types that change with the level.
    Operate(Role),
}

impl Op {
    /// The least role that may ask this.
    pub(super) fn needs(&self, has_prefix: bool) -> Role {
        match self.kind() {
            Kind::Work(role) | Kind::Operate(role) => role,
            Kind::Manage if has_prefix => Role::Train,
            Kind::Manage => Role::Owner,
        }
    }

    /// Whether its sender must speak the cluster's level.
    pub fn follows_level(&self) -> bool {
        matches!(self.kind(), Kind::Operate(_))
    }

    fn kind(&self) -> Kind {
        match self {
            Self::Map { .. }
            | Self::LatestMap { .. }
            | Self::Barrier { shard: ShardId::CATALOG }
            | Self::DiskSize
            | Self::Inspect => Kind::Operate(Role::Read),
            Self::Pull { .. }
            | Self::CancelPull
            | Self::Watch { .. }
            | Self::Echo { .. }
            | Self::Introduce { .. }
            | Self::Scan { .. }
            | Self::Changes { .. }
            | Self::Barrier { .. }
            | Self::FindLeader { .. }
            | Self::WorkerMap { .. }
            | Self::LatestWorkerMap { .. }
            | Self::FreshWorkerMap { .. } => Kind::Work(Role::Read),
            Self::Writers { op: WriterOp::Raise { .. }, .. }
            | Self::DropTable { .. }
            | Self::EditTable { .. }
            | Self::KeyedEdit(_)
            | Self::Restore(_)
            | Self::MarkLoaded { .. }
            | Self::AwaitTables { .. } => Kind::Manage,
            Self::Push { .. }
            | Self::Writers { .. }
            | Self::WriterForgotten { .. }
            | Self::WriterIdForgotten { .. }
            | Self::Offer { .. }
            | Self::OpenSession { .. }
            | Self::CloseSession { .. }
            | Self::CreateTable { .. }
            | Self::CreateTables(_)
            | Self::Cut { .. }
            | Self::CutWriters { .. }
            | Self::CutOrigin { .. }
            | Self::SetRate { .. } => Kind::Work(Role::Train),
            // A digest covers the sessions' keys, with a hash that is not made to hide them.
            Self::StartDigest { .. }
            | Self::InspectAncestry
            | Self::ReadDigest { .. }
            | Self::SetNodeState { .. }
            | Self::SetRepairs { .. }
            | Self::SetQuota { .. }
            | Self::Rule { .. }
            | Self::SetShards { .. }
            | Self::Split { .. }
            | Self::Init { .. }
            | Self::Turn { .. }
            | Self::Purge(_)
            | Self::RaiseFloor(_)
            | Self::RaiseLevel { .. }
            | Self::Fill(_)
            | Self::Recover(_) => Kind::Operate(Role::Owner),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "a read token",
            Self::Train => "a train token",
            Self::Owner => "the cluster's secret",
        })
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::TableId;

    use super::*;
    use crate::CutStep;

    #[test]
    fn a_reader_writes_to_no_log_and_a_trainer_takes_no_rows_or_batches_away() {
        let shard = ShardId(0);
        let cut = Op::Cut { shard, step: CutStep::Take { key: 1, tables: Vec::new() } };
        let look = Op::Writers { shard, op: WriterOp::Look { name: "w".into() } };
        for op in [cut, look, Op::OpenSession { shard, key: 1 }] {
            assert_eq!(op.needs(false), Role::Train, "the wrong role for {op:?}");
        }
        let raise = Op::Writers { shard, op: WriterOp::Raise { writers: Vec::new() } };
        for op in [raise, Op::Restore(crate::RestoreStep::Renew { key: 1 }), Op::DropTable { id: TableId(1) }]
        {
            assert_eq!(op.needs(false), Role::Owner, "the wrong role for {op:?}");
        }
    }
}
