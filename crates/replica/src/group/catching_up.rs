//! How a replica gets its rows: it [loads](Load) its checkpoint and replays its log, takes a [copy](struct@Copy) from another,
//! or is [filled](Filling) from a snapshot.

use embedps_protocol::peer::{Fetch, Parcel, Start};
use embedps_protocol::{Answer, Decline, Entry, Fill, Holder, Order, Position, ReplicaId, ShardId, Time};
use embedps_table::Piece;

use super::Replica;
use crate::Output;
use crate::consensus::{Engine, Log, MAX_INDEX};
use crate::context::{Context, not_understood};
use crate::disk::{CheckpointHead, Damaged, LogOp, Meta, Origin, Ticket};
use crate::erasure::Proof;
use crate::given_up::Read;
use crate::link::BUSY_PERCENT;
use crate::machine::State;
use crate::nonce::nonce;
use crate::stage::{EndReason, Stage};
use crate::transfer::{Build, Checkpoints, Copy, Filling, Load, SourceResources};
use crate::trust::{Pairing, Takeover, pair};
use crate::view::Peer;

impl Replica {
    /// A replica found on the disk. `outlines` are its entries without their payloads.
    pub(crate) fn reopen(
        cx: &mut Context,
        shard: ShardId,
        meta: Meta,
        outlines: Vec<Entry>,
        checkpoint: Option<&CheckpointHead>,
    ) -> Self {
        let origin = meta.origin;
        let pairing = pair(&meta, &outlines, checkpoint);
        let mut replica = Self::new(cx, shard, meta, Stage::Copying(Copy::default()));
        replica.storage.make_durable();
        if shard != ShardId::CATALOG {
            replica.trust.begin_probation(replica.meta.trust);
        }
        cx.given_up.rereads.keep_outlines(shard, outlines);
        match pairing {
            Pairing::Sound(head, log) => {
                replica.storage.reopen();
                replica.take_place(Proof::Successor);
                replica.checkpoints = Checkpoints::new(head.position.index, cx.now);
                // The checkpoint may yet prove damaged, but without the one before it these entries would not help.
                replica.record_checkpoint(cx, head.position);
                cx.log(LogOp::Trim { shard, through: head.position.index });
                replica.start_loading(cx, head, *log);
            }
            Pairing::Broken(why) => replica.give_up(cx, why),
            // It had been in its group, so it may have confirmed entries that a copy would not bring back.
            Pairing::NoCheckpoint if matches!(origin, Origin::Checkpoint(_) | Origin::Retiring(_)) => {
                let why = if cx.is_in_memory(shard) {
                    "its last stop was cut short"
                } else {
                    "its checkpoint is missing, or older than its log"
                };
                replica.give_up(cx, why)
            }
            // It has confirmed nothing since its copy began, so its log holds only what it had from others.
            Pairing::NoCheckpoint => {
                cx.cover("restart in the middle of a copy");
                replica.hollow_out(cx, origin.position(), Proof::NoPushes);
            }
        }
        // While it was given up, it has not heard of the maps that its node took.
        if let Some(listed) = cx.placement(shard).map(|it| it.members.clone()) {
            replica.hear_members(cx, listed, Holder::Catalog);
        }
        replica
    }

    /// So that it can pass them on as a tail, even if its disk hangs before it has loaded.
    pub(crate) fn keep_uncommitted(&mut self, entries: Vec<Entry>) {
        if matches!(self.stage, Stage::Loading(_)) {
            self.engine.log_mut().add_read_back(entries);
        }
    }

    pub(super) fn start_loading(&mut self, cx: &mut Context, head: &CheckpointHead, log: Log) {
        let Some(state) = State::decode(&head.state) else {
            return self.refuse_checkpoint(cx);
        };
        self.peers.meet_all(&state.members);
        let committed_updates = if head.is_committed { state.updates } else { head.committed_updates };
        self.machine.replace(state, head.position.index);
        self.machine.note_committed_updates(committed_updates);
        self.engine = Engine::out(log);
        self.stage = Stage::Loading(Load::new(head));
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
    }

    pub(super) fn continue_loading(&mut self, cx: &mut Context) {
        let Stage::Loading(load) = &mut self.stage else { return };
        if load.is_complete() {
            let stamp = load.intake().newest_stamp();
            let log = self.engine.log();
            let has_log = self.storage.journal().is_open()
                || (self.storage.aside().is_some() && log.last() > log.base());
            if !has_log {
                self.machine.take_in_gains(load.take_gains());
                self.machine.impose_tables(&mut cx.out);
            } else if !load.goes_with(self.engine.log(), &self.meta) {
                return self.give_up(cx, "its log lacks entries that its checkpoint holds");
            }
            self.meta.commit = self.meta.commit.max(stamp).min(self.log().last().index);
            self.stage = Stage::Replaying;
        } else {
            while load.wants_piece(cx, &cx.transfers) && self.machine.await_room_for_piece(cx, &cx.memory) {
                load.read_next(&mut cx.out, self.shard, self.storage.aside());
            }
        }
    }

    pub(crate) fn handle_piece(&mut self, cx: &mut Context, ticket: Ticket, piece: Result<Piece, Damaged>) {
        let Stage::Loading(load) = &mut self.stage else { return };
        let Some(number) = load.finish_reading(&mut cx.transfers, ticket, piece.as_ref().ok()) else {
            return;
        };
        self.storage.note_read(Read::Piece(number));
        match piece {
            Ok(seal) if load.awaits_seal() => {
                if !load.take_seal(&seal) {
                    self.refuse_checkpoint(cx);
                }
            }
            Ok(piece) => self.install(cx, piece),
            Err(Damaged) if self.takeover.as_ref().is_some_and(Takeover::accepts_damage) => {
                tracing::error!(shard = %self.shard, "the checkpoint is damaged; recovering the rows before the damage");
                if let Some(rest) = load.skip_rest() {
                    self.machine.lose_rows_from(rest.from.table);
                    self.install(cx, rest);
                }
            }
            Err(Damaged) => {
                match self.storage.aside() {
                    Some(id) => cx.asides.note_damage(id, true),
                    None => cx.given_up.note_damage(self.shard, self.machine.applied()),
                }
                self.give_up(cx, "a piece of its checkpoint is damaged");
            }
        }
    }

    /// Hands the rows a piece, from the checkpoint or from a copy's source.
    fn install(&mut self, cx: &mut Context, piece: Piece) {
        let ticket = cx.out.ticket();
        self.stage.intake_mut().expect("it is loading or copying").install(ticket, &piece);
        self.machine.install(&mut cx.out, &mut cx.memory, ticket, piece);
    }

    pub(super) fn handle_installed(&mut self, cx: &mut Context, ticket: Ticket, sound: bool) {
        let Some(intake) = self.stage.intake_mut() else { return };
        if !intake.handle_installed(ticket) || sound {
            return;
        }
        intake.continued_table().into_iter().for_each(|table| self.setbacks.count(cx.now, table));
        match self.stage {
            Stage::Loading(_) => self.refuse_checkpoint(cx),
            _ => self.restart_copy(cx),
        }
    }

    /// It is as it was written, so it is no damage, and nothing may take its place.
    fn refuse_checkpoint(&mut self, cx: &mut Context) {
        cx.out.outputs.push(Output::Fatal(not_understood(self.shard)));
        self.shut_down(cx, EndReason::Abandoned);
    }

    /// Replay is over once the committed entries are applied and the others are in memory.
    pub(super) fn continue_replay(&mut self, cx: &mut Context) {
        let applied = self.machine.applied();
        self.engine.log_mut().evict_read_back(applied);
        if applied < self.meta.commit {
            return self.log().read_ahead(applied + 1);
        }
        if self.log().cached_from() > applied + 1 {
            self.read_back(cx, applied + 1, usize::MAX);
        } else {
            cx.given_up.rereads.forget(self.shard);
            self.stage = Stage::Whole;
        }
    }

    /// Drops the log and the rows, to copy them anew from `committed` or later.
    ///
    /// A voter may do so because its log lacks that committed entry: a majority without it hold the entry,
    /// and so everything before it. A new member may, because a majority has committed that it is one. The checkpoint
    /// stays until that of the whole copy replaces it.
    pub(super) fn hollow_out(&mut self, cx: &mut Context, committed: Position, proof: Proof) {
        tracing::info!(shard = %self.shard, "copying the shard from another replica");
        self.trust.begin_copy(view!(self, cx), &self.stage);
        self.leave_group(cx);
        self.checkpoints.disown_all(self.shard, &mut cx.out);

        self.meta.commit = 0;
        self.engine = Engine::out(Log::default());
        self.machine.replace(State::default(), 0);
        self.stage = Stage::Copying(Copy::default());
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
        (self.place, self.log_fate) = Default::default();
        self.restart_journal(cx, Origin::Copy(committed), proof);
    }

    /// Such a copy ends only with a checkpoint.
    pub(crate) fn is_copying_to_disk(&self) -> bool {
        self.is_durable() && matches!(self.stage, Stage::Copying(_))
    }

    pub(super) fn continue_copy(&mut self, cx: &mut Context) {
        let proof = self.place.filter(|_| self.secure_before_erasing(cx));
        let Stage::Copying(copy) = &mut self.stage else { return };
        if let Some(proof) = proof
            && copy.becomes_whole(self.machine.applied())
        {
            if self.checkpoints.covered() < self.machine.applied() {
                self.checkpoints.disown_all(self.shard, &mut cx.out);
            }
            self.restart_journal(cx, Origin::Draft(self.applied_position()), proof);
        }
        let is_whole = self.is_whole();
        if is_whole && self.checkpoints.secure(view!(self, cx), &mut cx.out, &mut cx.transfers) {
            tracing::info!(shard = %self.shard, index = self.machine.applied(), "the copy is complete");
            cx.out.counters.copies += 1;
            self.stage = Stage::Whole;
        } else if is_whole || !self.checkpoints.is_under_way() {
            self.fetch(cx);
        }
    }

    /// Whether the copy may erase its forerunner's record. While the voters are a minority, its checkpoint comes first.
    ///
    /// No log goes with that checkpoint yet, so nothing is fetched while it is written. Such a group saves nothing anyway.
    fn secure_before_erasing(&mut self, cx: &mut Context) -> bool {
        let is_needed = self.is_durable()
            && cx.given_up.has_record(self.shard)
            && self.meta.members.voters.len() < cx.majority()
            && matches!(&self.stage, Stage::Copying(copy) if copy.is_exact(self.machine.applied()))
            && self.checkpoints.covered() < self.machine.applied();
        if is_needed {
            cx.cover("copy writes its checkpoint before it erases a log");
            self.checkpoints.hurry(view!(self, cx), &mut cx.out, &mut cx.transfers);
        }
        !is_needed
    }

    fn fetch(&mut self, cx: &mut Context) {
        // A voter takes all that the process can hold. Its group counts on it, and cannot even delete rows without a majority.
        let has_room = self.machine.has_room_for_piece(cx, &cx.memory)
            && (self.meta.members.is_voter(self.meta.id)
                || cx.has_room_to_join(self.shard, &self.meta.members));
        let Stage::Copying(copy) = &mut self.stage else { return };
        let is_first = copy.awaits_turn();
        // The throttle holds back the rows, never the entries: a copy that fell behind the log would not end.
        let is_open =
            cx.transfers.receiving.is_open(cx.now) && (!is_first || cx.transfers.turns.has_opening());
        let may_grow = self.shard == ShardId::CATALOG || (is_open && has_room);
        let request = copy.poll_fetch(
            view!(self, cx),
            &mut cx.out,
            (&cx.transfers, &cx.links),
            may_grow,
            self.elections.last_leader(),
            || nonce(&mut cx.rng),
        );
        if let Some((source, fetch)) = request {
            if is_first {
                cx.transfers.turns.take_opening();
            }
            self.send(cx, source, fetch);
        }
    }

    pub(super) fn handle_parcel(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        (nonce, number): (u64, u64),
        parcel: Option<Box<Parcel>>,
    ) {
        let Stage::Copying(copy) = &mut self.stage else { return };
        let must_start_over = match parcel {
            _ if !copy.has_nonce(nonce) => false,
            _ if number == Fetch::SINGLE && !copy.awaits(number) => false,
            Some(mut parcel) => {
                if number == Fetch::SINGLE {
                    parcel.from = copy.reached(&self.meta, self.engine.log().last());
                }
                copy.keep_parcel(&cx.limits, *parcel);
                self.unpack_all(cx, from).is_none()
            }
            None => copy.awaits(number) && copy.handle_refusal(cx.now, &cx.limits, &self.meta, from),
        };
        if must_start_over {
            self.restart_copy(cx);
        }
    }

    fn unpack_all(&mut self, cx: &mut Context, from: ReplicaId) -> Option<()> {
        while let Stage::Copying(copy) = &mut self.stage
            && let Some(parcel) = copy.take_parcel(copy.reached(&self.meta, self.engine.log().last()))
        {
            let is_heard = |peer: &Peer| peer.heard_within(cx.election_timeout(), cx.now);
            let leader = self.elections.last_leader().filter(|id| self.peers.get(*id).is_some_and(is_heard));
            copy.handle_parcel(cx.now, &cx.limits, &self.meta, from, leader);
            self.unpack(cx, parcel)?;
        }
        Some(())
    }

    /// `None` if the parcel does not fit what has come before.
    fn unpack(&mut self, cx: &mut Context, parcel: Parcel) -> Option<()> {
        if let Some(Start { position, state }) = parcel.start {
            let Stage::Copying(copy) = &mut self.stage else { return None };
            (!copy.has_begun()).then_some(())?;
            let plausible = (self.meta.origin.position().index.max(1)..MAX_INDEX).contains(&position.index);
            let state =
                State::decode(&state).filter(|_| plausible && (1..MAX_INDEX).contains(&position.term))?;
            copy.begin(position.index);
            self.engine = Engine::out(Log::after(position));
            self.machine.replace(state, position.index);
            self.peers.meet_all(self.machine.members());
            self.adopt_members(cx, self.machine.members().clone());
            self.machine.reset_rows(&cx.env, &mut cx.out, false);
        }
        matches!(&self.stage, Stage::Copying(copy) if copy.has_begun()).then_some(())?;
        if let Some(piece) = parcel.piece {
            (piece.stamp >= self.machine.applied()).then_some(())?;
            cx.transfers.receiving.count(&cx.env, piece.rows.len(), cx.env.limits.copy_bytes_per_s);
            self.install(cx, piece);
        }
        for entry in parcel.entries {
            // The source does not know how much room this log has. The rest is fetched again, or comes from the leader.
            if self.storage.journal().is_open() && cx.disk.log_offset() >= cx.disk.log_overrun_at {
                cx.cover("parcel cut short by the log's bound");
                break;
            }
            (self.log().is_next(entry.position) && entry.position.term < MAX_INDEX).then_some(())?;
            cx.cover("copy taken under writes");
            self.append(cx, entry);
        }
        self.meta.commit = self.log().last().index;
        let Stage::Copying(copy) = &mut self.stage else { return None };
        copy.note_lag(parcel.applied.saturating_sub(self.meta.commit));
        Some(())
    }

    pub(super) fn restart_copy(&mut self, cx: &mut Context) {
        cx.cover("copy starts over");
        self.hollow_out(cx, self.meta.origin.position(), Proof::NoPushes);
    }

    pub(super) fn handle_fetch(&mut self, cx: &Context, from: ReplicaId, fetch: Fetch) {
        let progressed = self.peers.get(from).map_or(Some(cx.now), |peer| peer.progressed);
        if let Some(peer) = self.peers.get_mut(from) {
            peer.note_progress(
                if fetch.reached.has_begun { fetch.reached.committed.index } else { self.machine.applied() },
                cx.now,
            );
        }
        // With the leader gone, the copier may be the only one who knows it.
        self.learn_commit(fetch.reached.committed);
        // On a busy node it is not the link that makes pieces slow.
        let spares_link =
            self.is_in_use(cx) && cx.delays.strain.percent() < BUSY_PERCENT && !self.awaits_copier(cx);
        self.source.take_in(cx, from, fetch, progressed, spares_link);
    }

    /// Whether the group has no majority without a copier. No push is saved until that is done, so nothing holds it back.
    fn awaits_copier(&self, cx: &Context) -> bool {
        !self.meta.members.is_majority(|id| self.view(cx).is_present(id))
    }

    /// Whether clients have lately pulled from it.
    pub(crate) fn is_in_use(&self, cx: &Context) -> bool {
        self.stage.is_ready() && self.reads.idle_time(cx.now) < cx.election_timeout()
    }

    pub(crate) fn is_replaying(&self) -> bool {
        matches!(self.stage, Stage::Replaying)
    }

    pub(crate) fn is_loading(&self) -> bool {
        matches!(self.stage, Stage::Loading(_) | Stage::Replaying)
    }

    pub(crate) fn takes_pieces(&self) -> bool {
        match &self.stage {
            Stage::Copying(copy) => !copy.awaits_turn(),
            stage => matches!(stage, Stage::Loading(_)),
        }
    }

    pub(crate) fn build(&self) -> Option<Build> {
        let asked_at = match &self.stage {
            Stage::Copying(copy) => copy.asked_at(),
            Stage::Loading(_) | Stage::Replaying => None,
            _ => return None,
        };
        Some(Build { headway: self.stage.headway(&self.machine, &self.checkpoints), asked_at })
    }

    /// Whether its copy stands still, because the rows that its node holds leave no memory for another piece.
    pub(crate) fn lacks_memory_for_copy(&self, cx: &Context) -> bool {
        matches!(self.stage, Stage::Copying(_))
            && !self.has_all_rows()
            && !self.machine.has_room_for_piece(cx, &cx.memory)
            && cx.memory.held_bytes() >= cx.memory.limit_bytes(&cx.limits)
    }

    pub(super) fn serve_fetches(&mut self, cx: &mut Context) {
        let may_cut =
            self.shard == ShardId::CATALOG || cx.transfers.sending.is_open(cx.now) || self.awaits_copier(cx);
        let means =
            SourceResources { is_ready: self.stage.is_ready(), may_cut, room: &cx.transfers.parcel_room };
        for (copier, parcel) in self.source.serve(view!(self, cx), &mut cx.out, means) {
            self.send(cx, copier, parcel);
        }
    }

    pub(super) fn send_piece(&mut self, cx: &mut Context, ticket: Ticket, piece: Piece) {
        if !self.awaits_copier(cx) {
            cx.transfers.sending.count(&cx.env, piece.rows.len(), u64::MAX);
        }
        if let Some((copier, parcel)) = self.source.finish_cut(ticket, piece) {
            self.send(cx, copier, parcel);
        }
    }

    /// One that has the order's tables, and waits for their rows.
    pub(crate) fn to_fill(cx: &mut Context, order: Order) -> Self {
        let (state, range) = (Filling::first_state(&order), order.range);
        let filling = Filling::new(cx.now, order.history.first_index);
        let map = order.map.clone();
        let mut replica = Self::salvage(cx, order.shard, None, Takeover::new(order));
        tracing::info!(shard = %replica.shard, "taking the shard's rows from a snapshot");
        replica.machine.replace(state, 0);
        replica.machine.accept_loads(&cx.env, &map);
        replica.machine.reset_rows(&cx.env, &mut cx.out, true);
        range.into_iter().for_each(|range| replica.machine.impose_range(&cx.env, &mut cx.out, range));
        replica.filling = Some(filling);
        replica
    }

    pub(crate) fn is_filling(&self) -> bool {
        self.filling.is_some()
    }

    /// Whether it takes, or has taken, the rows of this order.
    pub(crate) fn fills_for(&self, order: ReplicaId) -> bool {
        self.is_filling() && self.fate().is_none() && self.meta.id == order
    }

    pub(crate) fn is_filled(&self) -> bool {
        self.filling.as_ref().is_some_and(Filling::has_ended)
    }

    /// Lets the takeover go on, which begins the history.
    pub(crate) fn end_filling(&mut self, cx: &mut Context) {
        self.filling = None;
        self.trust.enter_history(cx.now);
    }

    pub(crate) fn renew_filling(&mut self, now: Time) {
        self.filling.iter_mut().for_each(|filling| filling.renew(now));
    }

    pub(super) fn tick_filling(&mut self, cx: &mut Context) {
        if cx.stopping || self.filling.as_ref().is_some_and(|filling| filling.has_lapsed(cx.now)) {
            tracing::warn!(shard = %self.shard, "dropping the rows of a snapshot that was not loaded to its end");
            self.shut_down(cx, EndReason::Abandoned);
        } else {
            self.machine.measure_rows(&cx.env, &mut cx.out);
        }
    }

    /// See [`Filling::fill`].
    pub(crate) fn fill(
        &mut self,
        cx: &mut Context,
        fill: Fill,
        session_bytes: usize,
    ) -> Option<Result<Answer, Decline>> {
        self.filling.as_mut()?.fill(
            &cx.env,
            &mut cx.out,
            &mut cx.memory,
            &mut self.machine,
            fill,
            session_bytes,
        )
    }
}
