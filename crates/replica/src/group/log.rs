//! Keeps the replica on the disk: its log through the [storage](crate::storage), and its rows in [checkpoints](Checkpoints).

use embedps_protocol::{Command, Entry, Position, ShardId};

use super::Replica;
use crate::context::Context;
use crate::disk::{CheckpointHead, Damaged, Origin, Record, Ticket};
use crate::erasure::Proof;
use crate::stage::Stage;
use crate::storage::TrimLimits;
use crate::transfer::Checkpoints;

const CALL_TICKS: u64 = 4;
/// Fewer are created within half a second at the usual rate of turns.
const MANY_TABLES: usize = 8;
/// A replica has one read under way, so that of a shard with several threads must be larger to keep the disk busy.
const MAX_REPLAY_WINDOWS: usize = 4;
/// Fewer entries than this are not worth freeing before the tick.
const WARM_CACHE_BYTES: usize = 128 << 10;
/// However little has changed, a checkpoint is replaced after so many periods, which is a day. Deleted values go with it.
const MAX_CHECKPOINT_PERIODS: u32 = 480;

impl Replica {
    pub(super) fn append(&mut self, cx: &mut Context, entry: Entry) {
        cx.links.count_logged(entry.cost_bytes());
        cx.transfers.count_logged(entry.cost_bytes());
        // A job creates hundreds of tables at its start, each after the last.
        let is_awaited = entry.command.is_judged()
            && cx.map.as_ref().is_some_and(|map| map.tables.tables.len() >= MANY_TABLES);
        if is_awaited || matches!(&entry.command, Command::Split(step) if step.is_urgent()) {
            cx.links.rush(&cx.env);
        }
        // The log keeps the floor before the entry.
        if let Command::TablesOf(_, changes) = &entry.command {
            self.guard_doubts(cx, changes.defined.iter().any(|table| table.doubt().is_some()));
        }
        self.storage.append(&cx.env, &mut cx.out, &mut cx.disk, &self.meta, self.engine.log_mut(), entry);
    }

    /// Writes `self.meta`. Call it whenever anything but the commit index or the members has changed.
    pub(super) fn save_meta(&mut self, cx: &mut Context) {
        let is_kept = self.may_write_meta(cx);
        self.storage.save_meta(&mut cx.out, &mut cx.disk, Some(&self.meta).filter(|_| is_kept));
    }

    pub(super) fn may_write_meta(&self, cx: &Context) -> bool {
        !matches!(self.stage, Stage::Invited { .. } | Stage::Founding | Stage::Gone(_))
            && self.takeover.is_none()
            && !cx.given_up.has_record(self.shard)
    }

    /// Starts the replica's log on the disk afresh. Unless it starts from a copy, with the entries after the origin.
    pub(super) fn restart_journal(&mut self, cx: &mut Context, origin: Origin, proof: Proof) {
        self.guard_doubts(cx, false);
        self.meta.origin = if self.is_retiring() { Origin::Retiring(origin.position()) } else { origin };
        self.storage.erase(
            &mut cx.out,
            &mut cx.disk,
            &mut cx.given_up,
            matches!(origin, Origin::Copy(_)),
            proof,
        );
        if self.is_durable() {
            self.save_meta(cx);
            self.storage.write_after(
                &cx.env,
                &mut cx.out,
                &mut cx.disk,
                &self.meta,
                self.engine.log_mut(),
                origin.position().index,
            );
        }
    }

    /// No checkpoint frees uncommitted entries. If they alone hold on to the start of the node's log, they are
    /// written again at its end. Otherwise a shard without a majority would fill the log for all others.
    pub(crate) fn carry_uncommitted_forward(&mut self, cx: &mut Context) {
        if self.machine.applied() > self.checkpoints.covered() || !self.is_established() {
            return;
        }
        self.trim(cx, usize::MAX, 0);
        if self.storage.base_on_disk(self.engine.log()) == self.machine.applied()
            && !self.storage.journal().awaits_sync()
        {
            cx.cover("uncommitted entries written again");
            self.storage.rewrite_entries(&cx.env, &mut cx.out, &mut cx.disk, &self.meta, self.engine.log());
        }
    }

    pub(super) fn take_synced(&mut self, cx: &mut Context) {
        self.trust.take_synced(view!(self, cx));
        self.storage.take_synced(&cx.disk, self.engine.log_mut());
        self.commit_early(cx);
        while !self.view(cx).has_backlog()
            && let Some((to, body)) = self.storage.pop_released(&cx.disk)
        {
            self.release(cx, to, body);
        }
    }

    /// Saves the commit index beside the new entries of a turn.
    pub(crate) fn save_commit(&mut self, cx: &mut Context) {
        if self.storage.journal().is_commit_unsaved() && cx.disk.has_writes() {
            let is_kept = self.may_write_meta(cx);
            self.storage.save_commit(&mut cx.out, &mut cx.disk, Some(&self.meta).filter(|_| is_kept));
        }
    }

    /// At each tick. It waits for the sync with which an idle disk is probed anyway, and takes that one's place.
    pub(super) fn save_commit_in_lull(&mut self, cx: &mut Context) {
        let has_waited = cx.now - self.storage.written_at() >= 2 * cx.limits.disk_patience;
        if (cx.stopping || has_waited || cx.disk.is_idle(&cx.env))
            && self.stage.is_ready()
            && self.storage.lags_behind_commit(&self.meta, self.log())
            && self.may_write_meta(cx)
        {
            self.storage.save_commit(&mut cx.out, &mut cx.disk, Some(&self.meta));
        }
    }

    /// Reads an entry back from the disk, if one was needed and was not in memory.
    pub(super) fn read_back_wanted(&mut self, cx: &mut Context) {
        if let Some(from) = self.log().wanted.take()
            && !self.storage.journal().is_reading()
            && self.storage.damage_on_disk(self.engine.log()).is_none()
            && from > self.log().base().index
        {
            let windows = match self.stage {
                Stage::Replaying => cx.threads_per_shard().min(MAX_REPLAY_WINDOWS),
                _ => self.windows(cx),
            };
            self.read_back(cx, from, cx.queue_bound(cx.limits.replication_bytes / 2 * windows));
        }
    }

    pub(super) fn read_back(&mut self, cx: &mut Context, from: u64, max_bytes: usize) {
        if self.is_reading_back() || from >= self.log().cached_from() {
            return;
        }
        if cx.buffers.read_backs.begin(&cx.env.limits, self.shard) {
            self.storage.read_back(&cx.env, &mut cx.out, &mut cx.disk, self.engine.log(), from, max_bytes);
        } else {
            self.log().wanted.set(Some(from));
        }
    }

    pub(crate) fn is_reading_back(&self) -> bool {
        self.storage.journal().is_reading()
    }

    /// What it has read back, and has yet to send or to apply.
    pub(crate) fn read_back_bytes(&self) -> usize {
        let is_replaying = matches!(self.stage, Stage::Replaying);
        self.log().read_back_bytes() + if is_replaying { self.machine.rows().applying_bytes() } else { 0 }
    }

    pub(crate) fn let_go_of_read_backs(&mut self) {
        self.engine.log_mut().evict_read_back(u64::MAX);
    }

    /// Of the entries that wait for this follower's own disk or rows, and for no other node.
    pub(crate) fn followed_bytes(&self, cx: &Context) -> usize {
        let log = self.log();
        let committed_bytes = log.cached_bytes_between(self.machine.applied(), self.view(cx).known_commit());
        let bytes =
            log.cached_bytes_after(log.synced) + committed_bytes + self.machine.rows().applying_bytes();
        if self.leader.is_some() { 0 } else { bytes }
    }

    pub(crate) fn handle_entries(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        entries: Result<Vec<Entry>, Damaged>,
    ) {
        if self.storage.finish_reading(ticket) {
            cx.buffers.read_backs.finish(entries.iter().flatten().map(Entry::cost_bytes).sum());
            match entries {
                Ok(entries) => {
                    cx.cover("entries read back from the disk");
                    self.engine.log_mut().add_read_back(entries);
                }
                // The rows have that entry, and may be its last copy.
                Err(Damaged) if self.stage.is_ready() => {
                    tracing::warn!(shard = %self.shard, "writing a checkpoint in place of a damaged part of the log");
                    cx.cover("damaged entry replaced by a checkpoint");
                    self.storage.note_damage(self.engine.log());
                    if self.checkpoints.is_under_way() {
                        self.checkpoints.disown_all(self.shard, &mut cx.out);
                    }
                }
                Err(Damaged) => self.give_up(cx, "an entry of its log is damaged"),
            }
        }
    }

    /// Drops the entries up to a damaged one, as soon as a checkpoint covers them. Whoever lacks them then takes a copy.
    pub(super) fn outgrow_damage(&mut self, cx: &mut Context) {
        match self.storage.damage_on_disk(self.engine.log()).filter(|_| self.is_established()) {
            Some(through) if self.checkpoints.covered() >= through => {
                self.storage.trim_disk(&cx.env, &mut cx.out, &mut cx.disk, self.engine.log(), through)
            }
            Some(_) => self.checkpoints.begin_urgently(view!(self, cx), &mut cx.out, &mut cx.transfers),
            None => {}
        }
    }

    pub(crate) fn uncommitted_log_bytes(&self) -> u64 {
        if self.storage.journal().is_open() {
            self.log().cached_bytes_after(self.meta.commit) as u64
        } else {
            0
        }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.log().cache_bytes()
    }

    /// See [`crate::storage::Storage::trim`].
    pub(crate) fn trim(&mut self, cx: &mut Context, keep_cache_bytes: usize, keep_log_bytes: u64) {
        let (needs, bounds) =
            (TrimLimits::of(&self.view(cx), self.checkpoints.covered()), (keep_cache_bytes, keep_log_bytes));
        self.storage.trim(&cx.env, &mut cx.out, &mut cx.disk, self.engine.log_mut(), needs, bounds);
    }

    /// A sole member keeps entries for nobody. If it frees them before the tick, the next pushes are read into memory that is
    /// still in the CPU's cache (journal 2522).
    pub(super) fn trim_if_alone(&mut self, cx: &mut Context) {
        let is_alone = || self.meta.members.others(self.meta.id).next().is_none();
        if self.cache_bytes() > WARM_CACHE_BYTES && self.stage.is_joined() && is_alone() {
            self.trim(cx, usize::MAX, u64::MAX);
        }
    }

    pub(crate) fn pinned_log_bytes(&self, cx: &Context) -> u64 {
        self.storage.pinned_log_bytes(&cx.disk, self.log())
    }

    pub(crate) fn entries_on_disk(&self) -> u64 {
        self.storage.entries_on_disk(self.log())
    }

    pub(crate) fn take_finished_checkpoint(&mut self) -> Option<CheckpointHead> {
        self.checkpoints.take_finished()
    }

    /// How much the node has written to its log since what this replica's checkpoint covers.
    pub(crate) fn uncovered_log_bytes(&self, cx: &Context) -> u64 {
        self.storage.log_bytes_after(&cx.disk, self.engine.log(), self.checkpoints.covered())
    }

    /// About what its finished checkpoint takes on the disk.
    pub(crate) fn checkpoint_bytes(&self) -> u64 {
        self.checkpoints.covered_bytes().unwrap_or(self.row_bytes())
    }

    /// How much more than now its rows would take on the way through its log, after a restart.
    pub(crate) fn shrunken_bytes(&self) -> u64 {
        if self.is_durable() { self.checkpoints.replay_bytes().saturating_sub(self.row_bytes()) } else { 0 }
    }

    /// If a checkpoint is due, the log it would free and how long ago the last was begun.
    ///
    /// A replica with a log waits for `paying_log_bytes` of it, since until then a checkpoint would only shorten a restart.
    pub(crate) fn checkpoint_due(
        &self,
        cx: &Context,
        due_log_bytes: u64,
        paying_log_bytes: u64,
    ) -> Option<(u64, std::time::Duration)> {
        let (covered, age) = (self.checkpoints.covered(), self.checkpoints.age(cx.now));
        let log_bytes = self.uncovered_log_bytes(cx);
        // Other shards may get the room that its log leads through. This much, in each replica, fits beside them.
        let has_shrunk = self.shrunken_bytes() > cx.limits.overdraft_bytes / cx.replicas.max(1) as u64;
        let pays = log_bytes >= paying_log_bytes
            || !self.is_durable()
            || self.shard == ShardId::CATALOG
            || covered == 0
            || self.checkpoints.is_owed()
            || self.shrunken_bytes() > self.row_bytes() / 8
            || age >= cx.limits.checkpoint_period * MAX_CHECKPOINT_PERIODS;
        let due = has_shrunk
            || (self.machine.applied() > covered
                && pays
                && (log_bytes > due_log_bytes || age >= cx.limits.checkpoint_period / 8));
        ((due || self.owes_checkpoint(cx))
            && self.is_established()
            && !self.checkpoints.is_backing_off(cx.now))
        .then_some((log_bytes, age))
    }

    /// Whether its copy has all rows, and cannot end because its checkpoint has failed.
    pub(crate) fn lacks_room_for_copy(&self) -> bool {
        matches!(&self.stage, Stage::Copying(copy) if copy.is_exact(self.machine.applied()))
            && self.checkpoints.has_failed()
    }

    /// Whether it is in memory, and goes on though its last checkpoint has failed.
    pub(crate) fn goes_without_checkpoints(&self) -> bool {
        !self.is_durable() && self.checkpoints.has_failed()
    }

    pub(crate) fn checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    pub(crate) fn begin_paced_checkpoint(&mut self, cx: &mut Context) {
        self.checkpoints.begin_paced(view!(self, cx), &mut cx.out, &mut cx.transfers);
    }

    pub(crate) fn handle_written(&mut self, cx: &mut Context, ticket: Ticket, ok: bool) {
        self.checkpoints.finish_write(view!(self, cx), &mut cx.out, &mut cx.transfers, ticket, ok);
        if let Some(position) = self.checkpoints.finished_at() {
            self.record_checkpoint(cx, position);
        }
    }

    /// Tells the log of a finished checkpoint, ahead of the trim that it allows. No older one can then
    /// [pass for it](crate::trust::pair). That promises nobody anything, so no message waits for the write.
    pub(super) fn record_checkpoint(&mut self, cx: &mut Context, position: Position) {
        if self.storage.journal().is_open() && self.may_write_meta(cx) && self.meta.origin.advance(position) {
            cx.write(Record::Meta(self.shard, self.meta.clone()));
        }
    }

    /// An orderly stop in memory mode loses nothing.
    ///
    /// A stopping replica leaves its group and becomes a replica on disk: it writes its term, its vote, the lives and
    /// the end of its log, and then a checkpoint. Rows alone would not do, because a leader may have committed any entry
    /// that it has confirmed. Without that checkpoint the next start gives the replica up, as after a crash.
    ///
    /// The next start finds it like any replica on disk, under the same rules for old disks.
    /// It stays on disk while it loads and waits for the others, so that a crash costs nothing then.
    /// In its group it would promise what the disk does not hold. So it enters only once its record has been cleared,
    /// and that has been synced. It clears it only when it hears a majority: alone it could do nothing but lose it.
    pub(super) fn move_to_disk_if_stopping(&mut self, cx: &mut Context) {
        if !cx.saving || self.is_durable() || self.takeover.is_some() || self.is_retiring() {
            return;
        }
        let origin = match &self.stage {
            Stage::Copying(copy) if copy.is_whole() => Origin::Draft(self.applied_position()),
            Stage::Copying(_) => Origin::Copy(self.meta.origin.position()),
            Stage::Whole | Stage::Joined { .. } => {
                self.leave_group(cx);
                self.stage = Stage::Whole;
                Origin::Checkpoint(self.applied_position())
            }
            _ => return,
        };
        if self.checkpoints.covered() < self.machine.applied() {
            self.checkpoints.disown_all(self.shard, &mut cx.out);
        }
        cx.cover("replica in memory moves to the disk");
        self.storage.make_durable();
        self.restart_journal(cx, origin, self.place.unwrap_or(Proof::NoPushes));
    }

    /// Whether the replica is where it belongs while in its group. If not, it works towards that.
    pub(super) fn prepare_to_join(&mut self, cx: &mut Context) -> bool {
        if !cx.is_in_memory(self.shard) {
            return true;
        }
        if self.is_durable() && !cx.saving {
            if !self.view(cx).hears_majority() {
                return false;
            }
            cx.cover("replica on the disk moves to memory");
            self.storage.close_journal(&mut cx.out, &mut cx.disk, &mut cx.given_up, self.engine.log_mut());
        }
        !cx.saving && self.view(cx).is_meta_synced()
    }

    /// Makes itself heard while it waits for a majority. After a stop of all, nobody else would speak first.
    pub(super) fn call_for_majority(&self, cx: &mut Context) {
        let is_waiting =
            self.is_durable() && cx.is_in_memory(self.shard) && matches!(self.stage, Stage::Whole);
        if is_waiting && !cx.stopping && self.takeover.is_none() && cx.ticks.is_multiple_of(CALL_TICKS) {
            for voter in self.meta.members.voters.iter().filter(|voter| voter.id != self.meta.id) {
                self.excuse(cx, voter.id);
            }
        }
    }

    /// Whether its node's stop waits for a checkpoint of it.
    fn owes_checkpoint(&self, cx: &Context) -> bool {
        cx.saving
            && cx.is_in_memory(self.shard)
            && self.is_established()
            && self.checkpoints.covered() < self.meta.origin.position().index
    }

    /// Whether the end of the process would now cost it nothing that it has promised.
    pub(crate) fn is_saved(&self, cx: &Context) -> bool {
        match self.stage {
            _ if !cx.is_in_memory(self.shard) => true,
            Stage::Invited { .. } | Stage::Loading(_) | Stage::Replaying | Stage::Gone(_) => true,
            Stage::Founding | Stage::Joined { .. } => false,
            Stage::Whole | Stage::Copying(_) => {
                self.is_durable()
                    && self.takeover.is_none()
                    && self.view(cx).is_meta_synced()
                    && !self.owes_checkpoint(cx)
            }
        }
    }
}
