//! One node: its replicas, its copy of the map, and the traffic to and from them.

mod catalog;
mod contents;
mod discovery;
mod disk_events;
mod frames;
mod gathering;
mod heirs;
mod hold_ups;
mod init;
mod inspection;
mod leader_watchers;
mod lobby;
mod log_bound;
mod maps;
mod offers;
mod orders;
mod polling;
mod relay;
mod remains;
mod reports;
mod requests;
mod roll_call;
mod seeds;
mod silence_watchers;
mod spreading;
mod stand_ins;
mod stopping;
mod strangers;
mod tree;
mod upkeep;
mod uploads;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::{Claim, ClaimKeys, ShardId, Time};
use embedps_table::TableSet;

use self::discovery::Discovery;
use self::gathering::TreeUplink;
use self::heirs::HeirChecks;
use self::hold_ups::HoldUps;
use self::leader_watchers::LeaderWatchers;
use self::maps::Maps;
#[cfg(test)]
pub(crate) use self::maps::tests::map_with;
use self::offers::Offers;
use self::remains::Remains;
use self::reports::Reports;
use self::roll_call::RollCall;
use self::silence_watchers::SilenceWatchers;
use crate::catalog::Steward;
use crate::context::Context;
use crate::disk::{CheckpointHead, DiskRoom, Found, Record, Ticket};
use crate::given_up::Read;
use crate::group::Replica;
use crate::link::CpuTimes;
use crate::machine::tables_in;
use crate::read::Permits;
use crate::stage::EndReason;
use crate::{Config, RowResult};

/// All the logic of a server. Feed it inputs through the `handle_` methods, then carry out what
/// [`Node::poll`] returns.
///
/// Each `now` must be read after the input arrived: the freshness of pulls rests on it.
pub struct Node {
    cx: Context,
    zone: String,
    started: Time,
    /// Tells a drained node that returns from a new one at the same address.
    has_been_member: bool,
    next_tick: Time,
    /// While a stopping node hands its leaderships over.
    hand_over_by: Option<Time>,
    log_offset_at_tick: u64,
    /// As of the last tick. See [`Replica::checkpoint_due`].
    due_log_bytes: u64,
    paying_log_bytes: u64,
    disk_room: DiskRoom,
    disk_capacity: log_bound::Capacity,
    /// Whether the log is at its bound, or has been and checkpoints still fail. It may dip below for a moment.
    has_filled_log: bool,
    small_entries: Option<upkeep::SmallEntries>,
    /// Of the last request since the last tick.
    request_wait: Duration,
    cpu_times: CpuTimes,
    replicas: BTreeMap<ShardId, Replica>,
    /// The replicas that have had an input since the last poll.
    touched: BTreeSet<ShardId>,
    permits: Permits,
    /// The finished checkpoints on the disk, whether or not a replica still goes with them.
    checkpoints: BTreeMap<ShardId, CheckpointHead>,
    /// The newest of those checkpoints that had no log at the start. If all logs are lost, no map may have them.
    salvaged_tables: Option<(TableSet, Option<Claim>)>,
    remains: Remains,
    heir_checks: HeirChecks,
    discovery: Discovery,
    leader_watchers: LeaderWatchers,
    silence_watchers: SilenceWatchers,
    gathering: TreeUplink,
    offers: Offers,
    upload_audience: uploads::UploadAudience,
    hold_ups: HoldUps,
    maps: Maps,
    reports: Reports,
    /// For the orders to recover that have yet to be carried out or refused.
    roll_calls: BTreeMap<ShardId, RollCall>,
    /// The run of `embedps recover` whose turn it is, and until when.
    turn: Option<(u64, Time)>,
    /// While this node leads the catalog.
    steward: Option<Steward>,
}

impl Node {
    /// Starts from what is on the disk. `seed` must be new at each start.
    pub fn new(config: Config, mut found: Found, seed: u64, now: Time) -> Self {
        // A node that has lost its log still belongs to its cluster, where its checkpoints may be all that is left.
        let is_salvaged = found.map.is_none();
        found.map = found.map.take().or_else(|| strangers::agreed_map(&found.checkpoints));
        let has_found_map = found.map.is_some();
        let has_checkpoints = !found.checkpoints.is_empty() || !found.unreadable.is_empty();
        let mut cx = Context::new(&config, seed, &found, now);
        cx.env.map = found.map;
        found.aside.into_iter().for_each(|(id, files)| cx.asides.add(id, files, now));
        if is_salvaged && let Some(map) = cx.map.clone() {
            tracing::warn!(cluster = %map.cluster, "the log is lost; taking the map from the catalog's checkpoint");
            cx.cover("map taken from a checkpoint");
            cx.write(Record::Map(map));
        }
        found.checkpoints.retain(|shard, head| strangers::admit(&mut cx, *shard, head));
        cx.given_up.note_headless(found.headless);
        for shard in found.unreadable {
            cx.given_up.note_failed_read(shard);
            cx.given_up.rereads.schedule(now, shard, Read::Head, Ticket::default());
        }
        let relics = found.checkpoints.iter().filter(|(shard, _)| !found.replicas.contains_key(shard));
        let salvaged_tables = relics.filter_map(|(_, head)| tables_in(head)).max_by_key(|(it, _)| it.version);
        let mut replicas = BTreeMap::new();
        for (shard, (meta, outlines)) in found.replicas {
            let mut replica = Replica::reopen(&mut cx, shard, meta, outlines, found.checkpoints.get(&shard));
            replica.keep_uncommitted(found.uncommitted.remove(&shard).unwrap_or_default());
            replicas.insert(shard, replica);
        }
        Self {
            discovery: Discovery::new(&mut cx, &config, has_checkpoints, found.pledge),
            cx,
            zone: config.zone,
            started: now,
            has_been_member: has_found_map || !replicas.is_empty(),
            next_tick: now,
            hand_over_by: None,
            log_offset_at_tick: found.log_bytes,
            due_log_bytes: 0,
            paying_log_bytes: 0,
            disk_capacity: Default::default(),
            disk_room: DiskRoom::default(),
            has_filled_log: false,
            small_entries: None,
            request_wait: Duration::ZERO,
            cpu_times: CpuTimes::default(),
            touched: replicas.keys().copied().collect(),
            replicas,
            permits: Permits::default(),
            checkpoints: found.checkpoints,
            salvaged_tables,
            heir_checks: HeirChecks::new(),
            remains: Remains::new(found.traces),
            leader_watchers: LeaderWatchers::default(),
            silence_watchers: SilenceWatchers::default(),
            gathering: TreeUplink::default(),
            offers: Offers::default(),
            upload_audience: Default::default(),
            hold_ups: HoldUps::default(),
            maps: Maps::default(),
            reports: Reports::default(),
            roll_calls: BTreeMap::new(),
            turn: None,
            steward: None,
        }
    }

    /// A shard's [`crate::RowWorker`] has finished a job.
    pub fn handle_rows(&mut self, now: Time, shard: ShardId, ticket: Ticket, result: RowResult) {
        self.set_time(now);
        if matches!(result, RowResult::Gathered(_)) {
            self.read_from(shard, |replica, cx| replica.handle_rows(cx, ticket, result));
        } else {
            self.with(shard, |replica, cx| replica.handle_rows(cx, ticket, result));
        }
    }

    /// Whether entries wait for a [`RowResult::Applied`]. If none does, those results can wait for the next poll, and
    /// other results may overtake them.
    pub fn awaits_applied(&self) -> bool {
        self.cx.out.rows_lagged_in == Some(self.cx.ticks)
    }

    /// Sets the keys with which it signs and checks clients' claims. They follow the cluster's secrets.
    pub fn set_claim_keys(&mut self, keys: ClaimKeys) {
        self.cx.env.claim_keys = keys;
    }

    /// Forgets the shard's replica if it has ended.
    fn bury(&mut self, shard: ShardId) {
        let Some(fate) = self.replicas.get(&shard).and_then(Replica::fate) else { return };
        self.replicas.remove(&shard);
        if fate == EndReason::Removed {
            self.erase_dismissed(shard);
        }
    }

    fn set_time(&mut self, now: Time) {
        self.cx.env.now = self.cx.now.max(now);
    }

    /// The shard's replica, which will be advanced at the next poll.
    fn touch(&mut self, shard: ShardId) -> Option<(&mut Replica, &mut Context)> {
        let replica = self.replicas.get_mut(&shard).filter(|replica| replica.fate().is_none())?;
        self.touched.insert(shard);
        Some((replica, &mut self.cx))
    }

    fn with(&mut self, shard: ShardId, act: impl FnOnce(&mut Replica, &mut Context)) {
        if let Some((replica, cx)) = self.touch(shard) {
            act(replica, cx);
        }
    }

    /// As [`Node::with`], for a step of a pull. That leaves the replica nothing further to do, unless its claims
    /// were news. Returns whether there is a replica.
    fn read_from(&mut self, shard: ShardId, act: impl FnOnce(&mut Replica, &mut Context)) -> bool {
        let Some(replica) = self.replicas.get_mut(&shard).filter(|it| it.fate().is_none()) else {
            return false;
        };
        let before = replica.log_indexes();
        act(replica, &mut self.cx);
        if replica.log_indexes() != before {
            self.touched.insert(shard);
        }
        true
    }
}
