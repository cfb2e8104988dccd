//! Keeps the node's memory and its log on disk within their bounds, however long training runs.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use embedps_protocol::disk::DiskRoom;
use embedps_protocol::peer::Note;
use embedps_protocol::{Price, ShardId};
use embedps_table::{SpoolBounds, Spools};

use super::Node;
use super::log_bound::{Usage, kept_from_spools, log_bound, paying_log_bytes, wanted_log_bytes};
use crate::context::Context;
use crate::grants::{StragglerNeed, catch_up_bytes_per_s};
use crate::group::Replica;
use crate::memory::Allotment;
use crate::transfer::deadlines::{Debt, pace};

/// While the process is full, its queues get this part of their usual room.
const FULL_QUEUE_DIVISOR: usize = 4;

/// Old rows are written in runs of about this part of the node's rows. So a page of a cut reads from no more runs than this.
const ROW_BYTES_PER_RUN_BYTE: u64 = 256;

/// The log's room as the number of its entries last limited it, and where the log then ended.
pub(super) struct SmallEntries {
    room_bytes: u64,
    log_offset: u64,
}

impl Node {
    pub(super) fn wait_for_stragglers(&mut self) {
        let cx = &mut self.cx;
        let mut need =
            StragglerNeed { is_saturated: cx.delays.own().is_saturated, ..StragglerNeed::default() };
        cx.congestion.tick(cx.now, cx.limits.congestion_period);
        self.replicas.values_mut().for_each(|replica| replica.follow_stragglers(cx, &mut need));
        let is_busy = self.replicas.values().any(|replica| replica.has_entries_under_way());
        let followers = cx.map.as_ref().map_or(0, |map| map.settings.replicas.saturating_sub(1));
        if cx.congestion.decide(cx.now, &need, is_busy, followers) {
            tracing::warn!("congested; taking fewer pushes for a while, so that other replicas can catch up");
        }
        if cx.congestion.is_waiting() {
            cx.cover("congested node waits for a straggler");
        }
    }

    pub(super) fn pace_copies(&mut self) {
        let (cx, replicas) = (&mut self.cx, self.replicas.values());
        let busy_share =
            replicas.clone().any(|it| it.is_in_use(cx)).then(|| cx.delays.busy_share(&cx.limits));
        if replicas.clone().any(|it| it.view(cx).has_backlog()) {
            cx.transfers.sending.back_off();
        }
        cx.transfers
            .turns
            .tick(&cx.env, self.replicas.iter().filter_map(|(shard, it)| Some((*shard, it.build()?))));
        let queued_bytes = replicas.clone().map(Replica::queued_push_bytes).sum();
        cx.transfers.catch_up_bytes_per_s = catch_up_bytes_per_s(&cx.limits, &cx.delays.strain, queued_bytes);
        cx.transfers.tick(&cx.env, &cx.memory, replicas.filter(|it| it.takes_pieces()).count(), busy_share);
    }

    /// All that counts against the memory limit. A checkpoint's head is a second copy of its shard's state.
    pub(super) fn memory_bytes(&self) -> u64 {
        let head_bytes = self.checkpoints.values().map(|head| head.state.len() as u64);
        self.replicas
            .values()
            .map(|it| it.machine().counted_bytes() + it.checkpoints().manifest_bytes())
            .chain(head_bytes)
            .chain([
                self.cx.asides.memory_bytes(),
                Price::of_replica_count(self.cx.limits.row_bytes, self.replicas.len()),
            ])
            .sum::<u64>()
    }

    /// What its rows, tables and sessions took at the last tick.
    pub fn held_bytes(&self) -> u64 {
        self.cx.memory.held_bytes()
    }

    /// Lets rows take so much beyond their limit. The catalog is not told, so it still moves replicas away. `decide` gets what
    /// counts against the limit, and whether replicas are still being read from the disk.
    pub fn borrow_memory(&mut self, decide: impl FnOnce(u64, bool) -> u64) {
        let is_loading = self.replicas.values().any(Replica::is_loading);
        self.cx.memory.borrowed_bytes = decide(self.memory_bytes(), is_loading);
    }

    /// Says how much more the whole process may take. With nothing, the node does as if its rows were at their limit.
    pub fn note_process_room(&mut self, free_bytes: u64) {
        let memory = &mut self.cx.memory;
        memory.ledger.note_process(&self.cx.env.limits, free_bytes, memory.spools.memory_bytes());
        let is_full = memory.ledger.is_full();
        // Pushes to existing rows go on, and whole queues of them would not fit into what is left.
        let divisor = if free_bytes == 0 { FULL_QUEUE_DIVISOR } else { 1 };
        self.cx.env.queue_bytes = self.cx.limits.queue_bytes / divisor;
        self.cx.buffers.push_reserve.limit(self.cx.env.limits.reserve_bytes / divisor);
        // Many pushes can come before the next tick.
        if is_full && !std::mem::replace(&mut self.cx.memory.out_of_memory, true) {
            tracing::error!(
                memory_bytes = self.memory_bytes(),
                "at the memory limit with buffers and all else, and refusing new rows; raise --memory-limit"
            );
        }
    }

    /// See [`crate::memory`].
    fn give_room(&mut self, memory_bytes: u64, staged_bytes: u64) {
        let (cx, replicas) = (&mut self.cx, &mut self.replicas);
        // The rows that arrive for a copy, or from the disk, are not training's.
        let whole = replicas.iter().filter(|(_, it)| staged_bytes > 0 && it.is_whole());
        let growth_bytes =
            cx.memory.growth_beside_restores(whole.map(|(shard, it)| {
                (*shard, it.row_bytes().saturating_sub(it.machine().rows().staged_bytes()))
            }));
        cx.memory
            .tick(memory_bytes, replicas.values().map(|it| it.machine().rows().unmeasured_bytes()).sum());
        cx.memory.reserved_bytes = replicas.values().map(|it| it.machine().rows().reserved_bytes()).sum();
        let shards = replicas.len() - usize::from(replicas.contains_key(&ShardId::CATALOG));
        // Half of it would go to the pool, and a little to the share.
        let freed_bytes = staged_bytes / 2 + staged_bytes / 2 / shards.max(1) as u64;
        let mut allotment = Allotment::new(cx.memory.free_bytes(&cx.limits), shards)
            .with_shares_up_to(cx.limits.share_bytes)
            .beside_restore(freed_bytes, &cx.memory);
        replicas.values_mut().for_each(|replica| allotment.keep(replica.review_promise()));
        replicas.values_mut().for_each(|replica| replica.give_room(cx, &mut allotment));

        // Keys are drawn at random, so only the newest tables tell which restore is the present one.
        let restores =
            replicas.values().filter(|_| staged_bytes > 0).filter_map(|it| it.machine().staged_restore());
        let key = restores.max().map(|(_, key)| key);
        let is_at_limit = memory_bytes >= cx.memory.limit_bytes(&cx.limits)
            || cx.memory.ledger.for_restores(&cx.limits) == 0;
        // Tables that are still empty would free next to nothing.
        let notable_bytes = cx.limits.row_bytes / 256;
        // One that replaces nothing may fill the node, unless training needs the room. One that has dropped tables must end.
        let must_give_way = |key| {
            cx.map.as_ref().map(|map| &map.tables).is_some_and(|tables| {
                let has_dropped = tables.staged_by(key).any(|it| it.former_names.contains(&it.name));
                tables.is_replaced_by(key) || (growth_bytes > notable_bytes && !has_dropped)
            })
        };
        let is_crowded = allotment.is_awaited()
            || (is_at_limit && staged_bytes > notable_bytes && key.is_some_and(must_give_way));
        if cx.memory.judge_restore(key, is_crowded)
            && let Some(key) = key
        {
            self.give_up_restore(key);
        }
    }

    /// Tells the catalog and the leaders of this node's shards, at each tick until the tables are gone.
    fn give_up_restore(&mut self, key: u64) {
        if self.cx.memory.unfit_restore.replace(key) != Some(key) {
            tracing::warn!("giving up a restore, for which there is too little memory");
        }
        let shards = self.replicas.keys().copied().chain([ShardId::CATALOG]);
        let members = shards.filter_map(|shard| self.cx.placement(shard)).flat_map(|it| it.members.members());
        let nodes: BTreeSet<_> = members.map(|member| member.node.clone()).collect();
        nodes.iter().for_each(|node| self.cx.send(node, Note::Crowded(key)));
    }

    fn row_bytes(&self) -> u64 {
        self.replicas.values().map(Replica::row_bytes).sum()
    }

    /// The driver must give them a disk, and run their writer.
    pub fn spools(&self) -> &Spools {
        &self.cx.memory.spools
    }

    fn limit_spools(&self, disk_room: DiskRoom, usage: &Usage) {
        let (cx, row_bytes) = (&self.cx, self.row_bytes());
        cx.memory.spools.limit(SpoolBounds {
            run_bytes: cx.limits.spool_run_bytes.max(row_bytes / ROW_BYTES_PER_RUN_BYTE),
            memory_bytes: cx.memory.ledger.for_cuts(&cx.limits),
            spare_disk_bytes: kept_from_spools(disk_room, usage).saturating_mul(self.disk_capacity.nodes()),
        });
    }

    pub(super) fn log_bytes(&self) -> u64 {
        self.replicas.values().map(|replica| replica.pinned_log_bytes(&self.cx)).max().unwrap_or(0)
    }

    /// The log's files are reused, so it may still be written on a disk that has no room for a checkpoint.
    pub(super) fn cannot_free_log(&self) -> bool {
        let needs_one = |it: &Replica| self.has_filled_log || it.is_retiring() || it.is_copying_to_disk();
        self.replicas.values().any(|it| it.checkpoints().has_failed() && needs_one(it))
    }

    /// Says what the disk has room for. Until it is called, only the limits bound the log.
    pub fn note_disk_room(&mut self, room: DiskRoom) {
        self.disk_room = room;
    }

    /// Returns the log's [bound](super::log_bound).
    fn measure_disk(&mut self) -> u64 {
        let shards = self.replicas.keys().filter(|shard| **shard != ShardId::CATALOG).count() as u64;
        let mut usage = Usage { shards, log_bytes: self.log_bytes(), ..Usage::default() };
        for replica in self.replicas.values() {
            let (bytes, draft_bytes) = (replica.row_bytes(), replica.checkpoints().cut_bytes());
            usage.all.add(bytes);
            let rows = replica.machine().rows();
            usage.in_use.add(bytes.saturating_sub(rows.staged_bytes()) + rows.reserved_bytes());
            usage.draft_bytes += draft_bytes.min(bytes);
            // A draft may hold a table that has since been dropped, for which no room is set aside.
            usage.checkpoint_bytes += replica.checkpoint_bytes() + draft_bytes.saturating_sub(bytes);
        }
        // Spools give way, so what they take counts as free.
        let free_bytes =
            self.disk_capacity.own_free_bytes(self.disk_room).saturating_add(self.spools().disk_bytes());
        let disk_room = DiskRoom { free_bytes, ..self.disk_room };
        self.limit_spools(disk_room, &usage);
        self.disk_capacity.has_rows_without_log = !self.replicas.values().all(Replica::is_durable);
        let shortage = self.disk_capacity.judge(&self.cx.limits, disk_room, &usage);
        let earlier = std::mem::replace(&mut self.cx.disk.shortage, shortage);
        match (earlier.for_pushes, shortage.for_pushes) {
            (false, true) => tracing::error!(
                row_bytes = usage.in_use.bytes,
                "the disk is too small for more rows, since it needs about four times their size; free some space or add nodes"
            ),
            (true, false) => tracing::info!("the disk has room for more rows again"),
            _ => {}
        }
        log_bound(&self.cx.limits, disk_room, &usage)
    }

    /// See [`crate::grants::LogPace`].
    fn pace_log(&mut self, bound_bytes: u64) {
        let (cx, replicas) = (&mut self.cx, &self.replicas);
        let debt = |replica: &Replica| {
            let (row_bytes, whole_bytes) = replica.checkpoints().work_bytes(&replica.view(cx));
            (Debt { log_bytes: replica.uncovered_log_bytes(cx), row_bytes }, whole_bytes)
        };
        let debts: Vec<_> = replicas.values().map(debt).collect();
        let round_bytes = debts.iter().map(|(_, whole_bytes)| whole_bytes).sum();
        let is_checkpointing =
            |shard: &ShardId| replicas.get(shard).is_some_and(|it| it.checkpoints().is_under_way());
        let speed = cx.transfers.checkpoint_speed.tick(cx.now, round_bytes, is_checkpointing);
        cx.disk.log_pace.fade(cx.disk.log_offset() - self.log_offset_at_tick);
        cx.disk.log_pace.plan(speed, bound_bytes, debts.into_iter());
    }

    /// What the log should stay within: its bound, or less while its entries are so small that their number matters.
    /// They are on the disk until every replica has let go of that part of the log, though their own has long done so.
    fn log_room_bytes(&mut self, bound_bytes: u64) -> u64 {
        let (cx, replicas) = (&self.cx, self.replicas.values());
        let entries = replicas.clone().map(Replica::entries_on_disk).sum::<u64>();
        if entries > cx.limits.log_entries / 8
            && let Some(fullest) = replicas.max_by_key(|replica| replica.entries_on_disk())
        {
            let room_bytes = (fullest.pinned_log_bytes(cx) / entries).saturating_mul(cx.limits.log_entries);
            self.small_entries = Some(SmallEntries { room_bytes, log_offset: cx.disk.log_offset() });
        }
        let start_offset = cx.disk.log_offset().saturating_sub(self.log_bytes());
        self.small_entries.take_if(|small| small.log_offset <= start_offset);
        self.small_entries.as_ref().map_or(u64::MAX, |small| small.room_bytes).min(bound_bytes)
    }

    /// See [`crate::directories`]. Returns what they take, and the log that is within their bound if it goes on like this.
    fn measure_directories(&mut self) -> (u64, u64) {
        let (log_bytes, cx) = (self.log_bytes(), &mut self.cx);
        let bound_bytes = cx.limits.log_directory_bytes;
        let bytes = cx.disk.directories.measure(
            cx.disk.log_offset().saturating_sub(log_bytes),
            cx.disk.log_offset(),
            bound_bytes,
        );
        let room_bytes = log_bytes as f64 * bound_bytes as f64 / bytes as f64;
        (bytes, if bytes > bound_bytes / 8 { room_bytes as u64 } else { u64::MAX })
    }

    fn cache_bytes(&self) -> usize {
        self.replicas.values().map(Replica::cache_bytes).sum()
    }

    pub(super) fn keep_within_bounds(&mut self) {
        self.cx.env.replicas = self.replicas.len();
        let Context { env, out, disk, given_up, .. } = &mut self.cx;
        given_up.rereads.repeat_failed_reads(env, out, disk);
        if !self.cx.stopping && !self.replicas.is_empty() {
            self.cx.disk.probe(&self.cx.env, &mut self.cx.out);
        }
        let bound_bytes = self.measure_disk();
        let (directory_bytes, room_bytes) = self.measure_directories();
        let room_bytes = self.log_room_bytes(bound_bytes).min(room_bytes);
        let (row_bytes, limits) = (self.row_bytes(), &self.cx.limits);
        let memory_bytes = self.memory_bytes();
        let staged_bytes = self.replicas.values().map(|it| it.machine().rows().staged_bytes()).sum();
        // A node must be able to start again, whatever its logs lead through.
        let start_bytes = row_bytes + self.replicas.values().map(Replica::shrunken_bytes).sum::<u64>();
        let out_of_memory = memory_bytes.saturating_sub(staged_bytes) >= self.cx.memory.limit_bytes(limits)
            || start_bytes.saturating_sub(staged_bytes) > self.cx.memory.most_bytes(limits)
            || self.cx.memory.ledger.is_full()
            || self.replicas.values().any(|replica| replica.machine().lacks_room(&self.cx));
        if out_of_memory != self.cx.memory.out_of_memory {
            if out_of_memory {
                tracing::error!(
                    memory_bytes,
                    "at the memory limit, and refusing new rows; add nodes or drop a table"
                );
            } else {
                tracing::info!(memory_bytes, "below the memory limit again");
            }
        }
        let span_bytes =
            wanted_log_bytes(row_bytes).max(2 * limits.min_checkpoint_log_bytes).min(room_bytes / 8 * 7);
        let keep_log_bytes = (2 * span_bytes).min(room_bytes / 16 * 15);
        self.trim_caches(keep_log_bytes);
        self.count_large_entries();
        self.cx.memory.out_of_memory = out_of_memory;
        if !out_of_memory {
            self.cx.memory.relieved_at = self.cx.now;
        }
        self.give_room(memory_bytes, staged_bytes);
        // No checkpoint frees these. If they counted, they could keep out the very entries that would commit them,
        // and those of a shard without a majority could stop all the others. Leaders' windows bound them.
        let uncommitted_bytes: u64 = self.replicas.values().map(Replica::uncommitted_log_bytes).sum();
        let free_bytes = bound_bytes.saturating_sub(self.log_bytes().saturating_sub(uncommitted_bytes));
        self.cx.disk.log_full = free_bytes == 0
            || directory_bytes.saturating_sub(uncommitted_bytes) / 2 > self.cx.limits.log_directory_bytes;
        self.has_filled_log = self.cx.disk.log_full
            || (self.has_filled_log && self.replicas.values().any(|it| it.checkpoints().has_failed()));
        // Without the slack, a small log would drop appends that the next tick's trimming has room for.
        self.cx.disk.log_overrun_at =
            self.cx.disk.log_offset().saturating_add(free_bytes).saturating_add(bound_bytes / 4);
        if self.cx.disk.log_full {
            self.cx.cover("log at its bound");
        }
        self.carry_uncommitted_forward(span_bytes / 2 + uncommitted_bytes);
        self.pace_log(bound_bytes);
        if self.cx.disk.log_full || self.replicas.values().any(Replica::is_throttled) {
            self.cx.cover("pushes wait for checkpoints");
        }
        self.pace_checkpoints(span_bytes);
        // A pass over the shards that starts late has to hurry. Small ones cost little either way.
        self.due_log_bytes =
            (span_bytes / 16).max(self.cx.limits.min_checkpoint_log_bytes).min(room_bytes / 4);
        self.paying_log_bytes = paying_log_bytes(&self.cx.limits, row_bytes, span_bytes);
        self.start_checkpoints();
    }

    /// See [`crate::buffers`].
    fn count_large_entries(&mut self) {
        if self.cx.buffers.read_backs.is_stuck(self.cx.now, &self.cx.limits) {
            self.replicas.values_mut().for_each(Replica::let_go_of_read_backs);
        }
        let (cx, replicas) = (&mut self.cx, self.replicas.values());
        let reads = replicas.clone().filter(|replica| replica.is_reading_back()).count();
        cx.buffers.read_backs.tick(reads, replicas.clone().map(Replica::read_back_bytes).sum());
        let backlogs = replicas.map(|it| it.followed_bytes(cx)).filter(|bytes| *bytes > cx.backlog_bytes());
        cx.buffers.large_appends.held_bytes = backlogs.sum();
    }

    fn trim_caches(&mut self, keep_log_bytes: u64) {
        let (ledger, limits) = (&self.cx.memory.ledger, &self.cx.env.limits);
        let [bound_bytes, change_bytes] =
            [limits.log_cache_bytes, limits.change_bytes].map(|it| ledger.for_cache(limits, it));
        self.cx.env.all_change_bytes = change_bytes;
        self.give_up_whole_caches(bound_bytes, keep_log_bytes);
        let cache_share = bound_bytes as f64 / self.cache_bytes().max(1) as f64;
        let mut held_bytes = 0;
        for replica in self.replicas.values_mut() {
            let keep_cache_bytes = (replica.cache_bytes() as f64 * cache_share) as usize;
            replica.trim(&mut self.cx, keep_cache_bytes, keep_log_bytes);
            held_bytes += replica.cache_bytes() as u64 + replica.machine().rows().change_bytes();
        }
        self.cx.memory.ledger.note_caches(&self.cx.env.limits, held_bytes);
    }

    /// In memory mode, a replica that lacks one evicted entry copies its whole shard. So as few shards as possible
    /// give up their old entries. A follower's go sooner, since the leader has them too.
    fn give_up_whole_caches(&mut self, bound_bytes: usize, keep_log_bytes: u64) {
        let Some(mut excess_bytes) = self.cache_bytes().checked_sub(bound_bytes) else {
            return;
        };
        let mut replicas: Vec<_> = self.replicas.values_mut().filter(|it| !it.is_durable()).collect();
        replicas.sort_by_key(|it| Reverse(it.cache_bytes() / if it.is_leader() { 2 } else { 1 }));
        for replica in replicas {
            if excess_bytes > 0 {
                let before_bytes = replica.cache_bytes();
                replica.trim(&mut self.cx, 0, keep_log_bytes);
                excess_bytes = excess_bytes.saturating_sub(before_bytes - replica.cache_bytes());
            }
        }
    }

    /// `after_bytes` must be more than all uncommitted entries, or writing some again would make the others due.
    fn carry_uncommitted_forward(&mut self, after_bytes: u64) {
        let old =
            self.replicas.iter().filter(|(_, replica)| replica.uncovered_log_bytes(&self.cx) > after_bytes);
        for shard in old.map(|(shard, _)| *shard).collect::<Vec<_>>() {
            self.with(shard, Replica::carry_uncommitted_forward);
        }
    }

    /// Lets checkpoints write just fast enough to get round all shards within their period, and before the log
    /// spans `span_bytes`. In a burst they would take the core and the disk from the workers.
    fn pace_checkpoints(&mut self, span_bytes: u64) {
        let (cx, replicas) = (&self.cx, self.replicas.values());
        let logged_bytes = cx.disk.log_offset() - self.log_offset_at_tick;
        // Nothing is logged in a tick in which all pushes wait for the disk.
        let is_in_use = logged_bytes > cx.limits.piece_bytes as u64 / 4 || cx.disk.wait(cx) > cx.limits.tick;
        let strain = if is_in_use { cx.disk.sync_time().div_duration_f64(cx.limits.tick / 3) } else { 0.0 };
        let debts = replicas.map(|replica| Debt {
            log_bytes: replica.uncovered_log_bytes(cx),
            row_bytes: replica.checkpoints().unwritten_row_bytes(&replica.view(cx)),
        });
        let by_log = logged_bytes as f64 * pace(debts.collect(), span_bytes, strain);
        // With a log, the period only shortens a restart. That is not worth making pushes wait for the disk.
        let share = cx.limits.tick.div_duration_f64(cx.limits.checkpoint_period);
        let by_time = (share * self.row_bytes() as f64).max(cx.limits.piece_bytes as f64 / 4.0);
        let earned_bytes = if strain > 1.0 { by_log } else { by_log.max(by_time) } as i64;
        // Credit is not saved up, or it would pay for a burst after all.
        self.cx.transfers.checkpoint_credit_bytes =
            if cx.disk.log_full || cx.saving || cx.disk.log_pace.is_binding(cx.limits.tick) {
                i64::MAX
            } else {
                cx.transfers.checkpoint_credit_bytes.min(earned_bytes) + earned_bytes
            };
        self.log_offset_at_tick = self.cx.disk.log_offset();
    }

    /// Checkpoints go one after the other, the most useful first, unless their shards are so small that
    /// one a tick would not keep up with the log.
    pub(super) fn start_checkpoints(&mut self) {
        let Self { due_log_bytes, paying_log_bytes, .. } = *self;
        let cost_bytes = |replica: &Replica| replica.row_bytes().max(self.cx.limits.piece_bytes as u64);
        let mut room_bytes = 8 * self.cx.limits.piece_bytes as u64;
        // Each holds two pieces at most. Half of the room for pieces is left to urgent checkpoints.
        let held_bytes = |replica: &Replica| replica.row_bytes().min(2 * self.cx.limits.piece_bytes as u64);
        let (mut free_bytes, mut due) = (self.cx.limits.all_piece_bytes.div_ceil(2) as u64, Vec::new());
        for (shard, replica) in &self.replicas {
            if replica.checkpoints().is_under_way() {
                free_bytes = free_bytes.saturating_sub(held_bytes(replica));
                room_bytes = room_bytes.saturating_sub(cost_bytes(replica));
            } else if let Some(urgency) = replica.checkpoint_due(&self.cx, due_log_bytes, paying_log_bytes) {
                due.push((urgency, *shard, cost_bytes(replica), held_bytes(replica)));
            }
        }
        due.sort_unstable();
        while room_bytes > 0
            && free_bytes > 0
            && let Some((_, shard, cost_bytes, held_bytes)) = due.pop()
        {
            free_bytes = free_bytes.saturating_sub(held_bytes);
            room_bytes = room_bytes.saturating_sub(cost_bytes);
            self.with(shard, Replica::begin_paced_checkpoint);
        }
    }
}
