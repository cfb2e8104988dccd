//! What a node says about itself. `status`, `recover` and the benchmark are built on it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_table::{Table, TableId, TableSet, Usage};
use serde::{Deserialize, Serialize};

use crate::{
    Activity, Address, Ancestry, Claim, ClusterId, FolderLevels, History, Level, Levels, Loss, Member,
    Membership, Position, ReplicaId, ShardId, Shortfall, Tenancy, layout,
};

/// One node, now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NodeReport {
    pub address: Address,
    pub zone: String,
    pub uptime: Duration,
    /// Those that its program speaks.
    pub levels: Levels,
    pub folder_levels: FolderLevels,
    /// 0 before `embedps init`.
    pub map_version: u64,
    /// Tells its map from another of that version.
    pub map_claim: Claim,
    /// The tables that its shards have in doubt, or have otherwise than its map without that being known to follow theirs. Each comes with the map that it is from.
    pub stray_tables: Vec<(Claim, Table)>,
    /// The tables of its checkpoints, if its log is lost and they come after its map.
    pub later_tables: Option<TableSet>,
    /// Held by the shards: their rows and indexes, sessions and tables.
    pub row_bytes: u64,
    pub memory_limit_bytes: u64,
    /// Whether the node's shards refuse new rows for lack of memory.
    pub out_of_memory: bool,
    /// The part of the log on disk that is still needed.
    pub log_bytes: u64,
    /// Whether a write has been waiting for the disk for too long.
    pub disk_trouble: bool,
    /// Whether the disk is too small for more rows.
    pub disk_is_outgrown: bool,
    /// Whether a copy cannot end, because the disk has no room for its checkpoint.
    pub copy_lacks_room: bool,
    /// The shards whose replicas or checkpoints it has given up after an error of the disk. The next start tries them again.
    pub unreadable: Vec<ShardId>,
    /// Whether `set_aside` has any. Before level 3 that list is left out.
    #[serde(rename = "keeps_unjudged")]
    pub has_set_aside: bool,
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub set_aside: Vec<SetAside>,
    pub counters: Counters,
    pub replicas: Vec<ReplicaReport>,
    pub relics: Vec<Relic>,
    /// From the catalog's leader, while some moves wait for memory.
    pub shortfall: Option<Shortfall>,
    /// From the catalog's leader, while more shards are wanted and no split can begin: why not.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub split_hold_up: Option<String>,
    /// From the catalog's leader, once it takes reservations: how long ago it heard each node announce its sizes.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub heard: BTreeMap<Address, Duration>,
    /// For how long its oldest request has lately waited, counting the pushes that wait at their workers for a grant.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub backlog: Duration,
    /// What the catalog spares it.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub relief: crate::peer::Relief,
    /// Filled in by the node's driver.
    pub activity: Activity,
}

impl NodeReport {
    pub(crate) fn has_ancestry(&self) -> bool {
        let all = self.replicas.iter().map(|it| &it.ancestry);
        all.chain(self.relics.iter().map(|it| &it.ancestry)).any(|it| *it != Ancestry::default())
    }
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Counters {
    pub pulls: u64,
    pub pulled_rows: u64,
    pub declined_pulls: u64,
    /// Pushes applied, as leader or follower.
    pub pushes: u64,
    pub pushed_rows: u64,
    pub declined_pushes: u64,
    pub refused_pushes: u64,
    /// Retries of pushes that had arrived before.
    pub repeated_pushes: u64,
    pub elections_won: u64,
    /// Replicas that could not prove their disk current, and asked the other voters.
    pub full_recoveries: u64,
    /// Copies taken from other replicas, to their end.
    pub copies: u64,
    pub checkpoints: u64,
    /// Batches written to the log. Each takes one sync, unless the disk is so far behind that they share one.
    pub log_syncs: u64,
    /// To the log and to checkpoints. This and the fields below are filled in by the node's driver.
    pub disk_written_bytes: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// TCP segments, in and out.
    pub packets: u64,
    pub cpu: Duration,
    pub resident_bytes: u64,
    pub peak_resident_bytes: u64,
}

/// What a replica is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// Reading its checkpoint and replaying its log.
    Loading,
    /// Asking the other voters what it may have forgotten.
    Recovering,
    /// Copying the shard from another replica.
    Copying,
    /// In the group, as a voter or a learner.
    Following,
    /// In the group, as its leader.
    Leading,
    /// Refusing everybody until `embedps recover`.
    Halted,
}

/// One replica, now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct ReplicaReport {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub phase: Phase,
    /// Whether it holds a freshness proof, and so has caught up and answers pulls.
    pub fresh: bool,
    /// Whether it holds every row, as of some index. If not, `recover` has nothing to start from here.
    pub whole: bool,
    /// Whether it has left its group for good. It then applies its whole log, even entries that were never committed.
    pub retiring: bool,
    /// Of a retiring one: at least so many of its `updates` were committed.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub committed_updates: u64,
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    pub applied: u64,
    /// As of that entry.
    pub level: Level,
    /// Likewise. The catalog has none, and nor has a child's replica before its copy begins.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub tenancy: Option<Tenancy>,
    /// The newest version of the tables in its state or its log.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub tables_version: Option<u64>,
    /// The tables that its state or its log has [marked as loaded](crate::Command::Loaded), once it is at level 3.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub load_marks: Option<BTreeSet<TableId>>,
    /// The tables that it [refuses](crate::Command::LoadsMissing), since it has lost their rows.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub lost_tables: BTreeSet<TableId>,
    /// The rows that it has ceded and not yet freed. They count in `row_bytes` alone.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub ceded_rows: u64,
    /// The newest that it knows.
    pub members: Membership,
    /// The nodes of the voters that it does not hear, or that have lost their replica.
    pub missing: Vec<Address>,
    /// The nodes of the voters that its large packets do not reach.
    pub unreached: Vec<Address>,
    /// Whom its recovery waits for. That can be a voter that only a log names, and `members` does not.
    pub awaited: Vec<Member>,
    /// If it leads, and has for some seconds got nothing done.
    pub impasse: Option<Impasse>,
    /// Whether its disk is known to lack writes that were synced, while that keeps it from voting.
    pub rolled_back: bool,
    /// Once it knows that its group has lost committed entries.
    pub halted: Option<Loss>,
    /// The pushes, or in the catalog the changes to the map, that its state holds.
    pub updates: u64,
    /// Those that have had rows, have memory reserved, or are parked.
    pub tables: Vec<(TableId, Usage)>,
    /// With what is reserved.
    pub row_bytes: u64,
    pub sessions: u64,
    /// Completed since the node started.
    pub checkpoints: u64,
    pub gauges: Gauges,
    /// Of a whole one, for [`crate::Op::InspectAncestry`].
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub ancestry: Ancestry,
}

impl ReplicaReport {
    /// In all tables.
    pub fn rows(&self) -> u64 {
        self.tables.iter().map(|(_, usage)| usage.rows).fold(0, u64::saturating_add)
    }

    /// In one.
    pub fn rows_of(&self, table: TableId) -> u64 {
        self.tables.iter().find(|(id, _)| *id == table).map_or(0, |(_, usage)| usage.rows)
    }

    /// Each table's sum over these replicas.
    pub fn sum_tables<'a>(replicas: impl IntoIterator<Item = &'a Self>) -> BTreeMap<TableId, Usage> {
        let mut sums = BTreeMap::<_, Usage>::new();
        for (id, usage) in replicas.into_iter().flat_map(|replica| &replica.tables) {
            let sum = sums.entry(*id).or_default();
            *sum = [*sum, *usage].into_iter().sum();
        }
        sums
    }
}

/// What keeps a leader from saving pushes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Impasse {
    /// It turns pushes away because its disk does not finish writes.
    Disk,
    /// It turns them away because its log is at its limit.
    Log,
    /// Its oldest work does not move.
    Entries,
    /// Others have a newer map, which does not reach it. It turns away the pushes of clients that know newer tables.
    Map,
    /// The pushes that its followers pass on do not get through to it.
    Relays,
}

impl std::fmt::Display for Impasse {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Disk => "its disk does not finish writes",
            Self::Log => "its log is full",
            Self::Entries => "its entries are not committed and applied",
            Self::Map => "it cannot get the newest map",
            Self::Relays => "the pushes that its followers pass on do not reach it",
        })
    }
}

/// How far a replica is behind, and what waits in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gauges {
    /// It holds every push that was acknowledged this long ago, if it has any proof.
    pub proof_age: Option<Duration>,
    /// Known to be committed, and not applied.
    pub lag_entries: u64,
    /// Of the pulls that it has taken and not answered.
    pub pull_bytes: u64,
    /// Of the pushes that it has taken and not answered.
    pub push_bytes: u64,
    /// Of the entries that its rows have yet to take in.
    pub apply_bytes: u64,
    /// Of the IDs that it keeps for the readers of changes.
    pub change_bytes: u64,
    /// From 0 to 1, while its rows are being copied or loaded.
    pub progress: Option<f32>,
    /// For how long a leader has kept rows from expiring, for a push that it has declined or been offered.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub expiry_wait: Duration,
}

/// A checkpoint on a node's disk. `embedps recover` can start from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relic {
    /// Whose it is.
    pub shard: ShardId,
    /// It holds every push up to here, and parts of some later ones.
    pub position: Position,
    /// Unknown if release 0.2.0 wrote it.
    pub cluster: Option<ClusterId>,
    /// The one that it was written in.
    pub history: History,
    /// As [`ReplicaReport::updates`].
    pub updates: u64,
    /// Whether the node has tried to read it, and could not get to its end.
    pub damaged: bool,
    /// Whether all its pushes were surely committed.
    pub is_committed: bool,
    /// If not, at least so many were.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub committed_updates: u64,
    /// `None` if no split has touched the shard, which then owns its [first range](crate::ClusterMap::first_range).
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub tenancy: Option<Tenancy>,
    /// The version of its tables. A node does not say it of a whole replica's own checkpoint.
    #[serde(skip_serializing_if = "layout::omits", deserialize_with = "layout::added")]
    pub tables_version: Option<u64>,
    /// For [`crate::Op::InspectAncestry`], likewise.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub ancestry: Ancestry,
    /// As [`ReplicaReport::load_marks`]. Such a node does not say either.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub load_marks: Option<BTreeSet<TableId>>,
    /// Whether it has made way for another replica, beside which it may lie. It then stands for its log too.
    #[serde(skip_serializing_if = "layout::omits_before_3", deserialize_with = "layout::added_in_3")]
    pub is_set_aside: bool,
}

/// Files that a node keeps until `embedps purge`, since they may hold pushes that the cluster lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    /// What `purge` names them by. It may change when the node restarts.
    pub id: crate::disk::AsideId,
    /// `None` for a whole log.
    pub shard: Option<ShardId>,
    /// Why they are kept.
    pub doubt: Doubt,
    /// Their size, if it is known.
    pub bytes: Option<u64>,
}

/// Why nothing proves that the cluster holds the pushes in some files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// The members lack their last update, have forgotten it, or do not answer.
    Unconfirmed,
    /// The disk gives errors for them, or a checkpoint's head is damaged.
    Unreadable,
    /// They are a log that failed its checks.
    DamagedLog,
    /// They are of a split that was given up, and the parent may lack their rows.
    AbandonedChild,
}

/// The room that a node has on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSize {
    /// What the node's files could take together; `u64::MAX` if that is unknown.
    pub bytes: u64,
    /// Whether it refuses rows for lack of that room, which it does not with `--log-limit`.
    pub limits_rows: bool,
}
