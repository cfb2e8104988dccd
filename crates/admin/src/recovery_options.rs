//! What the operator has allowed `recover` to do.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::{ClusterMap, ShardId};

use crate::{Offer, SnapshotCuts};

/// What the operator has decided beforehand.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecoveryOptions {
    /// `--force`
    pub force: Force,
    /// `--empty`: whether a shard whose rows are gone may serve initial values in their place.
    pub empty: bool,
    /// `--from`: a snapshot, which is one more source for each shard.
    pub snapshot: Option<Arc<SnapshotCuts>>,
    /// `--keep`: the [name](crate::Remains::name) of a source. It has no effect on a group that is not started anew.
    pub keep: BTreeMap<ShardId, String>,
}

impl RecoveryOptions {
    /// Only `--force`, for this group.
    pub fn forcing(group: ShardId) -> Self {
        Self { force: Force::Groups(vec![group]), ..Self::default() }
    }

    /// Only `--empty`.
    pub fn emptying() -> Self {
        Self { empty: true, ..Self::default() }
    }

    /// The catalog goes on from the nodes' maps, whichever replica it is started on.
    pub(crate) fn offer(&self, map: &ClusterMap, shard: ShardId) -> Offer {
        if shard == ShardId::CATALOG {
            return Offer::default();
        }
        let snapshot = self.snapshot.as_ref().map(|it| it.of(map, shard));
        Offer { snapshot, keep: self.keep.get(&shard).cloned() }
    }
}

/// The groups that are to be started anew even if they serve, or might by themselves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Force {
    /// These, which may be none.
    Groups(Vec<ShardId>),
    /// Every shard, and the catalog.
    All,
}

impl Default for Force {
    fn default() -> Self {
        Self::Groups(Vec::new())
    }
}

impl Force {
    pub(crate) fn covers(&self, group: ShardId) -> bool {
        match self {
            Self::Groups(groups) => groups.contains(&group),
            Self::All => true,
        }
    }
}
