//! What the replicas of a node share: the time, the map, the log on disk, and the way out.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::peer::Note;
use embedps_protocol::{
    Address, Answer, Claim, ClaimKeys, ClusterId, ClusterMap, Counters, Decline, LeaderHint, MapDelta,
    Membership, Placement, Response, Settings, ShardId, SignedClaim, Time,
};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::asker::{Asker, Route};
use crate::buffers::{LargeAppends, ReadBacks};
use crate::directories::Directories;
use crate::disk::{CheckpointOp, Found, LogOp, MarkedLife, Record, Ticket};
use crate::grants::Congestion;
use crate::group::{Flaw, GivenUp, Rereads};
use crate::link::{Delays, Links};
use crate::memory::Memory;
use crate::push::Bundles;
use crate::reserve::Reserve;
use crate::trust::Arrival;
use crate::{Config, Limits, Output, RowJob};

/// Its pulls, its entries that are not yet applied, and the newest applied ones that others may lack.
const QUEUES_PER_REPLICA: usize = 3;
/// Nodes beyond this many make the period of announcements longer.
const ANNOUNCERS_PER_PERIOD: usize = 32;
/// It stays short enough for the default grace to hold several.
const MAX_ANNOUNCE_STRETCH: usize = 10;
/// After this many announcements without a word, a node counts as down.
const SILENT_ANNOUNCEMENTS: u32 = 4;

pub(crate) struct Context {
    pub(crate) now: Time,
    pub(crate) ticks: u64,
    pub(crate) address: Address,
    pub(crate) limits: Limits,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) map: Option<Arc<ClusterMap>>,
    pub(crate) claim_keys: ClaimKeys,
    pub(crate) arrival: Arrival,
    pub(crate) stopping: bool,
    /// The stop has got as far as writing the replicas that are in memory to the disk.
    pub(crate) saving: bool,
    pub(crate) out_of_memory: bool,
    pub(crate) memory: Memory,
    /// Whether the process is near its memory limit by the kernel's measure, whatever the node has counted.
    pub(crate) process_is_full: bool,
    /// The log on disk is at its bound, so no push may be added until a checkpoint is done.
    pub(crate) log_full: bool,
    /// The offset at which it would be well past that. A follower that catches up can get there before the next tick.
    pub(crate) log_overrun_at: u64,
    pub(crate) given_up: GivenUp,
    pub(crate) rereads: Rereads,
    pub(crate) congestion: Congestion,
    pub(crate) delays: Delays,
    /// What paced checkpoints may still write.
    pub(crate) checkpoint_credit_bytes: i64,
    /// How many replicas share [`Limits::queue_bytes`].
    pub(crate) replicas: usize,
    pub(crate) pull_reserve: Reserve,
    pub(crate) push_reserve: Reserve,
    pub(crate) large_appends: LargeAppends,
    pub(crate) read_backs: ReadBacks,
    /// When the node may next ask for a piece of a copy.
    pub(crate) next_piece_at: Time,
    pub(crate) counters: Counters,
    /// What reading has shown of each shard's checkpoint, and the index of that checkpoint.
    pub(crate) flaws: BTreeMap<ShardId, (u64, Flaw)>,
    pub(crate) coverage: BTreeMap<&'static str, u64>,

    pub(crate) outputs: Vec<Output>,
    pub(crate) notes: Vec<(Address, Note)>,
    pub(crate) links: Links,
    /// For each node that has relayed a push, its process.
    pub(crate) relays: BTreeMap<u64, Address>,
    pub(crate) bundles: Bundles,
    /// Applied by the node's replica of the catalog, and not yet by the node.
    pub(crate) deltas: Vec<MapDelta>,

    last_ticket: u64,
    /// Records that will go to the disk in one write when the next turn begins.
    batch: Option<(Ticket, Vec<Record>)>,
    /// Whether any is not an entry. Those are rare, and an election or a recovery may wait for them.
    is_batch_urgent: bool,
    unsynced: VecDeque<(Ticket, Time)>,
    synced: Ticket,
    synced_at: Time,
    /// Those that the mark keeps, each with the write that has it.
    marked_lives: Vec<(MarkedLife, Ticket)>,
    /// How long a write has lately taken to be synced.
    pub(crate) sync_time: Duration,
    /// All that was ever written to the log, which gives each record an offset.
    pub(crate) log_offset: u64,
    pub(crate) directories: Directories,
}

impl Context {
    pub(crate) fn new(config: &Config, seed: u64, found: &Found, now: Time) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            links: Links::new(&config.limits, rng.random()),
            now,
            ticks: 0,
            address: config.address.clone(),
            limits: config.limits.clone(),
            rng,
            map: None,
            claim_keys: ClaimKeys::default(),
            arrival: Arrival::new(now, config.limits.arrival_time, found.map.is_some()),
            stopping: false,
            saving: false,
            out_of_memory: false,
            memory: Memory::default(),
            process_is_full: false,
            log_full: false,
            log_overrun_at: u64::MAX,
            given_up: GivenUp::default(),
            rereads: Rereads::default(),
            congestion: Congestion::default(),
            delays: Delays::default(),
            checkpoint_credit_bytes: 0,
            replicas: 0,
            pull_reserve: Reserve::new(config.limits.reserve_bytes),
            push_reserve: Reserve::new(config.limits.reserve_bytes),
            large_appends: LargeAppends::default(),
            read_backs: ReadBacks::default(),
            next_piece_at: now,
            counters: Counters::default(),
            flaws: BTreeMap::new(),
            coverage: BTreeMap::new(),
            outputs: Vec::new(),
            notes: Vec::new(),
            relays: BTreeMap::new(),
            bundles: Bundles::new(config.limits.turn, config.limits.bundle_patience),
            deltas: Vec::new(),
            last_ticket: 0,
            batch: None,
            is_batch_urgent: false,
            unsynced: VecDeque::new(),
            synced: Ticket(0),
            synced_at: now,
            marked_lives: Vec::new(),
            sync_time: Duration::ZERO,
            log_offset: found.log_bytes,
            directories: Directories::new(found),
        }
    }

    pub(crate) fn ticket(&mut self) -> Ticket {
        self.last_ticket += 1;
        Ticket(self.last_ticket)
    }

    /// A number that no other draw gives, in this run of the node or another. Never 0 or `u64::MAX`.
    pub(crate) fn nonce(&mut self) -> u64 {
        self.rng.random_range(1..u64::MAX)
    }

    /// Counts a rare path, so that the simulator can tell whether it ever gets there.
    pub(crate) fn cover(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    pub(crate) fn settings(&self) -> Option<&Settings> {
        self.map.as_ref().map(|map| &map.settings)
    }

    pub(crate) fn placement(&self, shard: ShardId) -> Option<&Placement> {
        self.map.as_ref()?.placement(shard)
    }

    pub(crate) fn map_version(&self) -> u64 {
        self.map.as_ref().map_or(0, |map| map.version)
    }

    pub(crate) fn sign(&self, shard: ShardId, claim: Claim) -> SignedClaim {
        self.claim_keys.sign(self.cluster(), shard, claim)
    }

    pub(crate) fn is_genuine(&self, shard: ShardId, claim: &SignedClaim) -> bool {
        self.claim_keys.accept(self.cluster(), shard, claim)
    }

    fn cluster(&self) -> ClusterId {
        self.map.as_ref().map_or(ClusterId(0), |map| map.cluster)
    }

    /// Silence for this long means that a replica is not there.
    pub(crate) fn election_timeout(&self) -> Duration {
        self.limits.election_timeout()
    }

    /// The bound of one of a replica's queues. Each gets an equal share of the node's bound, rather than
    /// taking from a common pool, so that an overloaded shard cannot starve its neighbours.
    pub(crate) fn queue_bound(&self, at_most_bytes: usize) -> usize {
        at_most_bytes.min(self.limits.queue_bytes / (QUEUES_PER_REPLICA * self.replicas.max(1))).max(1)
    }

    /// The entries that a follower keeps waiting for its disk and its rows. It drops appends beyond that.
    pub(crate) fn backlog_bytes(&self) -> usize {
        self.queue_bound(2 * self.limits.flight_bytes)
    }

    /// The entries under way to a follower. They must fit its backlog, since each drop idles it for two turns.
    pub(crate) fn replication_bytes(&self) -> usize {
        self.limits.replication_bytes.min(self.backlog_bytes())
    }

    /// What one replica may keep for the readers of its changes.
    pub(crate) fn change_bytes(&self) -> usize {
        self.limits.change_bytes / self.replicas.max(1)
    }

    /// The threads that each shard can count on. One of the replicas may be the catalog's, which needs none.
    pub(crate) fn threads_per_shard(&self) -> usize {
        (self.limits.threads / self.replicas.saturating_sub(1).max(1)).max(1)
    }

    /// The period of each node's announcements in a cluster of this size. It grows with the cluster, so that
    /// the catalog's leader, which has shards to serve too, is not buried in them.
    pub(crate) fn announce_period(&self, nodes: usize) -> Duration {
        self.limits.announce * nodes.div_ceil(ANNOUNCERS_PER_PERIOD).clamp(1, MAX_ANNOUNCE_STRETCH) as u32
    }

    /// For how long a node may be silent in a cluster of this size, before it counts as down.
    pub(crate) fn down_after(&self, nodes: usize) -> Duration {
        self.announce_period(nodes) * SILENT_ANNOUNCEMENTS
    }

    pub(crate) fn respond(&mut self, to: Asker, leader: Option<LeaderHint>, result: Result<Answer, Decline>) {
        let map = self.map.as_ref().filter(|_| matches!(result, Ok(Answer::Map(_))));
        let map_claim = map.map(|map| self.sign(ShardId::CATALOG, map.claim()).into());
        self.respond_with_claim(to, leader, map_claim, result);
    }

    pub(crate) fn respond_with_claim(
        &mut self,
        to: Asker,
        leader: Option<LeaderHint>,
        map_claim: Option<Box<SignedClaim>>,
        result: Result<Answer, Decline>,
    ) {
        let response =
            Response { leader, map_version: self.map_version(), map_claim, ..Response::bare(to.id, result) };
        match to.route {
            Route::Relay { process } => {
                if let Some(node) = self.relays.get(&process).cloned() {
                    let response = Box::new(response);
                    self.send(&node, Note::Relayed { process, connection: to.connection.0, response });
                }
            }
            Route::Direct | Route::Reader => self.outputs.push(Output::Response(to.connection, response)),
            Route::EntryNode => {
                let send = |response| self.outputs.push(Output::Response(to.connection, response));
                self.bundles.answer(to.connection, response, send);
            }
        }
    }

    pub(crate) fn send(&mut self, to: &Address, note: Note) {
        self.notes.push((to.clone(), note));
    }

    pub(crate) fn rows(&mut self, shard: ShardId, job: RowJob) {
        self.outputs.push(Output::Rows(shard, job));
    }

    pub(crate) fn checkpoint(&mut self, shard: ShardId, op: CheckpointOp) {
        self.outputs.push(Output::Checkpoint(shard, op));
    }

    /// Trims or reads the log, after the writes asked for so far.
    pub(crate) fn log(&mut self, op: LogOp) {
        self.flush_writes();
        self.outputs.push(Output::Log(op));
    }

    /// Adds a record to the log. It is durable once [`Self::is_synced`] says so of the ticket.
    pub(crate) fn write(&mut self, record: Record) -> Ticket {
        let bytes = match &record {
            Record::Entry(_, entry) => entry.cost_bytes(),
            Record::Map(_) | Record::Meta(..) | Record::Clear(_) | Record::Parked(_) | Record::Pledge(_) => {
                encoded_bytes(&record)
            }
        };
        self.is_batch_urgent |= !matches!(record, Record::Entry(..));
        self.log_offset += bytes as u64;
        self.directories.add(&record, bytes);
        let (ticket, mut records) = self.batch.take().unwrap_or_else(|| (self.ticket(), Vec::new()));
        records.push(record);
        self.batch = Some((ticket, records));
        ticket
    }

    /// Has the mark keep it until that write is synced.
    pub(crate) fn mark_life(&mut self, life: MarkedLife, write: Ticket) {
        if !self.is_synced(write) && self.marked_lives.iter().all(|(marked, _)| *marked != life) {
            self.marked_lives.push((life, write));
            self.outputs.push(Output::MarkLife(Some(life)));
        }
    }

    /// Returns whether a turn has begun, so that the writes must be flushed.
    pub(crate) fn begin_turn(&mut self) -> bool {
        self.links.begin_turn(self.now, self.has_writes(), self.is_batch_urgent || self.stopping)
    }

    pub(crate) fn has_writes(&self) -> bool {
        self.batch.is_some()
    }

    pub(crate) fn flush_writes(&mut self) {
        self.is_batch_urgent = false;
        if let Some((ticket, records)) = self.batch.take() {
            self.counters.log_syncs += 1;
            self.log_offset = self.log_offset.next_multiple_of(self.limits.log_block_bytes);
            self.unsynced.push_back((ticket, self.now));
            self.outputs.push(Output::Log(LogOp::Write { ticket, records }));
        }
    }

    /// Has an idle disk sync a write without records. Otherwise one that hangs would show only with the next push.
    pub(crate) fn probe_disk(&mut self) {
        if !self.has_writes()
            && self.unsynced.is_empty()
            && self.now - self.synced_at >= self.limits.disk_patience
        {
            let ticket = self.ticket();
            self.unsynced.push_back((ticket, self.now));
            self.outputs.push(Output::Log(LogOp::Write { ticket, records: Vec::new() }));
        }
    }

    pub(crate) fn handle_synced(&mut self, ticket: Ticket) {
        if !self.marked_lives.is_empty() && self.marked_lives.iter().all(|(_, write)| *write <= ticket) {
            self.marked_lives.clear();
            self.outputs.push(Output::MarkLife(None));
        }
        (self.synced, self.synced_at) = (self.synced.max(ticket), self.now);
        self.links.handle_synced(self.now);
        while let Some((_, since)) = self.unsynced.pop_front_if(|(waiting, _)| *waiting <= ticket) {
            self.sync_time = (self.sync_time * 15 + (self.now - since)) / 16;
        }
    }

    pub(crate) fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.synced
    }

    /// Whether the disk is full, hung, or too slow to lead from.
    pub(crate) fn disk_trouble(&self) -> bool {
        self.disk_wait() > self.limits.disk_patience
    }

    /// Of the replicas that a group should have.
    pub(crate) fn majority(&self) -> usize {
        self.settings().map_or(1, Settings::majority)
    }

    /// Whether enough replicas hold the group that a copy outside it may be deleted. Each voter has all its rows.
    pub(crate) fn is_held_by_majority(&self, members: &Membership) -> bool {
        members.voters.len() >= self.majority()
    }

    /// Whether the node's memory allows a copy that makes it a new member of this group.
    ///
    /// If nobody gives way for it, the place was this node's own before it lost its disk, and the group has no other.
    pub(crate) fn has_room_to_join(&self, shard: ShardId, members: &Membership) -> bool {
        let placement = self.placement(shard);
        let is_returning =
            || placement.is_some_and(|it| members.voters.iter().all(|voter| it.target.contains(&voter.node)));
        shard == ShardId::CATALOG || !self.out_of_memory || is_returning()
    }

    /// The age of the oldest write that is not synced.
    pub(crate) fn disk_wait(&self) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |(_, since)| self.now - *since)
    }
}
