//! What a node is told at its start: who it is, and its bounds and periods.

use std::time::Duration;

use embedps_protocol::codec::MAX_PAYLOAD_BYTES;
use embedps_protocol::{Address, Levels};

/// A node's identity and limits.
#[derive(Clone, Debug)]
pub struct Config {
    /// How others reach it.
    pub address: Address,
    /// Empty if none was given.
    pub zone: String,
    /// The nodes through which it finds the cluster, spelled in any way. It may be one of them.
    pub join: Vec<Address>,
    /// Its bounds and periods.
    pub limits: Limits,
}

/// Every bound and period of a node. None of them bears on safety, so the simulator draws them at random.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Those that the node speaks. Only tests choose others than the program has.
    pub levels: Levels,
    /// For a cluster that the node begins, in place of a random one. Only tests choose it, so that they can be replayed.
    pub routing_seed: Option<u64>,
    /// The step of the node's timers. Each begins a round of the freshness proofs.
    pub tick: Duration,
    /// Silent ticks after which a follower may stand for election. The voters then stand one after another.
    pub election_ticks: usize,
    /// How many leaders a group remembers from level 2 on, on all nodes alike. A client's claim is renewed after half of these.
    /// One that is idle for them all gets an error, once.
    pub reigns: usize,
    /// The period of a node's announcements to the catalog, in a small cluster.
    pub announce: Duration,
    /// In a larger cluster, announcements go through a tree. It must be the same on all nodes.
    pub max_flat_nodes: usize,
    /// How many children a node has in that tree. Each costs it about six packets a second. It too must be the same on all nodes.
    pub tree_fan_in: usize,
    /// How long a replica holds a pull that it cannot answer yet, before it declines.
    pub pull_wait: Duration,
    /// How long a write may wait for the disk before the node reports trouble, and declines pushes.
    pub disk_patience: Duration,
    /// How long a barrier waits for its proof.
    pub barrier_timeout: Duration,
    /// How long a push may go unanswered before its leader looks for what holds it up.
    pub push_patience: Duration,
    /// How long a leader may get nothing done before it gives way, at the least. A new one may have to wait out
    /// [`Self::catalog_patience`] within that.
    pub leader_patience: Duration,
    /// The pause after a checkpoint that failed.
    pub checkpoint_backoff: Duration,
    /// The least that a copier waits for a parcel, and for how long a source keeps the request of a silent copier.
    pub parcel_timeout: Duration,
    /// For how long a leader and its heir must both have been steady before a handover.
    pub handover_delay: Duration,
    /// After a partition, some of a node's connections come back this much later than others.
    pub reconnect_time: Duration,
    /// How long an invited replica waits to be made a member.
    pub invitation_lifetime: Duration,
    /// How long a recovery waits for its witnesses before the replica asks to be replaced.
    pub recovery_timeout: Duration,
    /// A straggler that has gained nothing for this long holds no pushes back.
    pub straggler_timeout: Duration,
    /// A follower that is less far behind than this is always sent the log, even if a copy would be smaller.
    pub least_lag_for_copy: Duration,
    /// For how long a silent voter is still taken to be out of memory.
    pub out_of_memory_lifetime: Duration,
    /// For how long after its start a node listens for a catalog that has moved.
    pub arrival_time: Duration,
    /// How long a replica that has restarted waits for the catalog, before it serves unchecked, if it ever may.
    pub catalog_patience: Duration,
    /// A node is slow only if its delay exceeds a multiple of its peers' by this much.
    pub slow_margin: Duration,
    /// For how long a delay must last before it counts.
    pub slow_span: Duration,
    /// For how long a node that was voted out for its delay is expected to be as slow again.
    pub slow_memory: Duration,
    /// [`embedps_protocol::CROWD_CLIENTS`], unless a test says otherwise.
    pub crowd_clients: u32,
    /// What an election costs a slow node for each of its clients, who all turn to the new leader.
    pub time_per_client: Duration,
    /// A busy node syncs its log and sends its frames this often, or half as often among a crowd of clients.
    pub turn: Duration,
    /// A turn comes sooner once this much waits in entries.
    pub turn_bytes: usize,
    /// How long an acknowledgement may wait for those of the pushes that were relayed with it.
    pub bundle_patience: Duration,
    /// How long a leader keeps room for a push that it has granted.
    pub grant_lifetime: Duration,
    /// The time over which the rate of confirmations is counted. At most this time's worth of entries is under way.
    pub rate_period: Duration,
    /// The time over which a node is found congested, and a straggler to gain.
    pub congestion_period: Duration,
    /// A shard whose clients pull and push fewer rows than this is never hot, however idle the others are.
    pub hot_rows_per_s: u64,

    /// The number of row threads. A shard that has several of them to itself gets that many times [`Self::apply_bytes`].
    pub threads: usize,
    /// The memory that rows, sessions and tables may take before the node's shards refuse new rows.
    pub row_bytes: u64,
    /// How far the pushes that are under way may take the rows beyond [`Self::row_bytes`].
    pub overdraft_bytes: u64,
    /// The most that a shard's pushes may add without asking, however much is free.
    pub share_bytes: u64,
    /// For the node: the queues of all its shards together. With many shards it tightens the bounds below.
    pub queue_bytes: usize,
    /// For the node, on top of that: pulls that are larger than their shard's whole queue. And as much for pushes.
    pub reserve_bytes: usize,
    /// The keys and the rows of one pull. A client asks for more in slices.
    pub pull_bytes: usize,
    /// For each shard: pushes that wait at its leader for room in the log.
    pub pending_push_bytes: usize,
    /// For each shard: pushes that are in the log and not yet answered, besides those that only travel or wait for a disk.
    pub working_push_bytes: usize,
    /// For each shard: all pushes that are in the log and not yet answered, however fast and far its replicas are.
    pub flight_bytes: usize,
    /// For each shard: rows that have been asked for and not yet read.
    pub pending_pull_bytes: usize,
    /// For each shard: entries handed to its rows and not yet applied. A pull waits behind at most this.
    pub apply_bytes: usize,
    /// For each shard: the entries in one parcel of a copy, and those under way to a follower unless the majority has more.
    pub replication_bytes: usize,
    /// For the node: applied entries kept in memory for replicas that lag.
    pub log_cache_bytes: usize,
    /// For the node: the IDs of changed rows, kept for those who read changes. Each replica gets an equal share.
    pub change_bytes: usize,
    /// For each shard: sessions, beyond which the least recently used end.
    pub sessions: u32,
    /// For the node: the sessions of all its shards together. With many shards it tightens the bound above.
    pub session_bytes: usize,

    /// The most log that the node keeps on disk. Checkpoints start well before, and pushes wait at it.
    pub log_bytes: u64,
    /// Whether the log may exceed [`Self::log_bytes`], up to twice the rows. It may unless the operator has set the limit.
    pub log_grows_with_rows: bool,
    /// Each write to the log takes a multiple of this on the disk, however little it holds.
    pub log_block_bytes: u64,
    /// Each entry on the disk takes some memory too. Checkpoints keep them to about this many, however small they are.
    pub log_entries: u64,
    /// A start holds all of the log but its payloads. Checkpoints keep that to about this, and pushes wait at twice as much.
    pub log_directory_bytes: u64,
    /// Log smaller than this is never a reason for a checkpoint.
    pub min_checkpoint_log_bytes: u64,
    /// A shard that has changed is checkpointed about this often, or sooner if the log calls for it.
    /// On disk, it first waits until the log has grown by nearly the size of the node's rows.
    pub checkpoint_period: Duration,
    /// The rows in one piece of a checkpoint or a copy.
    pub piece_bytes: usize,
    /// The pieces that all of a node's checkpoints may have under way, and likewise its copies. There is always room for one.
    pub all_piece_bytes: usize,
    /// Cuts write old rows to the disk once so many bytes of them wait, or more on a node with many rows.
    pub spool_run_bytes: u64,
    /// The most rows a second that the node copies from others, over all its shards, however much time it has.
    pub copy_bytes_per_s: u64,
}

impl Limits {
    /// For simulations, which hurry all the long waits alike: what takes two seconds by default then takes `two_seconds`.
    #[must_use]
    pub fn with_long_waits_of(mut self, two_seconds: Duration) -> Self {
        let usual = Self::default();
        for (wait, usual) in [
            (&mut self.barrier_timeout, usual.barrier_timeout),
            (&mut self.push_patience, usual.push_patience),
            (&mut self.leader_patience, usual.leader_patience),
            (&mut self.checkpoint_backoff, usual.checkpoint_backoff),
            (&mut self.parcel_timeout, usual.parcel_timeout),
            (&mut self.handover_delay, usual.handover_delay),
            (&mut self.reconnect_time, usual.reconnect_time),
            (&mut self.invitation_lifetime, usual.invitation_lifetime),
            (&mut self.recovery_timeout, usual.recovery_timeout),
            (&mut self.straggler_timeout, usual.straggler_timeout),
            (&mut self.least_lag_for_copy, usual.least_lag_for_copy),
            (&mut self.out_of_memory_lifetime, usual.out_of_memory_lifetime),
            (&mut self.arrival_time, usual.arrival_time),
        ] {
            *wait = two_seconds * usual.as_millis() as u32 / 2000;
        }
        self
    }

    /// What rows may take at the very most: in a restore, or for entries that can no longer be refused.
    pub(crate) fn most_row_bytes(&self) -> u64 {
        self.row_bytes.saturating_add(self.overdraft_bytes).saturating_add(self.overdraft_bytes / 2)
    }

    pub(crate) fn election_timeout(&self) -> Duration {
        self.tick * self.election_ticks as u32
    }

    /// For the node: the parcels and pieces that are under way to its replicas, besides one for each.
    pub(crate) fn transfer_window_bytes(&self) -> usize {
        2 * self.replication_bytes
    }

    /// If a parcel takes longer than this, the copier prefers another source.
    pub(crate) fn slow_parcel_time(&self) -> Duration {
        self.parcel_timeout / 2
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            levels: Levels::OURS,
            routing_seed: None,
            tick: Duration::from_millis(25),
            election_ticks: 16,
            reigns: 1 << 20,
            announce: embedps_protocol::peer::ANNOUNCE_PERIOD,
            max_flat_nodes: 32,
            tree_fan_in: 6,
            pull_wait: Duration::from_millis(50),
            disk_patience: Duration::from_secs(2),
            barrier_timeout: Duration::from_secs(2),
            push_patience: Duration::from_secs(2),
            leader_patience: Duration::from_secs(6),
            checkpoint_backoff: Duration::from_secs(2),
            parcel_timeout: Duration::from_secs(2),
            handover_delay: Duration::from_secs(1),
            reconnect_time: Duration::from_secs(2),
            invitation_lifetime: Duration::from_secs(4),
            recovery_timeout: Duration::from_secs(10),
            straggler_timeout: Duration::from_secs(2),
            least_lag_for_copy: Duration::from_secs(10),
            out_of_memory_lifetime: Duration::from_secs(2),
            arrival_time: Duration::from_secs(2),
            catalog_patience: Duration::from_secs(5),
            slow_margin: Duration::from_millis(75),
            slow_span: Duration::from_millis(250),
            slow_memory: Duration::from_secs(30),
            crowd_clients: embedps_protocol::CROWD_CLIENTS,
            time_per_client: Duration::from_millis(2),
            turn: Duration::from_millis(15),
            turn_bytes: 1 << 20,
            bundle_patience: Duration::from_millis(110),
            grant_lifetime: Duration::from_millis(500),
            rate_period: Duration::from_millis(200),
            congestion_period: Duration::from_secs(2),
            hot_rows_per_s: 50_000,
            threads: 1,
            row_bytes: u64::MAX,
            overdraft_bytes: u64::MAX,
            share_bytes: u64::MAX,
            queue_bytes: usize::MAX,
            reserve_bytes: usize::MAX,
            pull_bytes: MAX_PAYLOAD_BYTES,
            pending_push_bytes: 64 << 20,
            working_push_bytes: 1 << 20,
            flight_bytes: 256 << 20,
            pending_pull_bytes: 64 << 20,
            apply_bytes: 1 << 20,
            replication_bytes: 16 << 20,
            log_cache_bytes: 512 << 20,
            change_bytes: 256 << 20,
            sessions: 65_536,
            session_bytes: usize::MAX,
            log_bytes: 16 << 30,
            log_grows_with_rows: false,
            log_block_bytes: 1,
            log_entries: u64::MAX,
            log_directory_bytes: u64::MAX,
            min_checkpoint_log_bytes: 256 << 20,
            checkpoint_period: Duration::from_secs(180),
            piece_bytes: 1 << 20,
            all_piece_bytes: usize::MAX,
            spool_run_bytes: 4 << 20,
            copy_bytes_per_s: u64::MAX,
        }
    }
}
