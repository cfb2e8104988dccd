//! One replica of one shard, or of the catalog.
//!
//! The files here are the wiring: they tell the replica's parts what has happened, and carry out what those decide. No part knows
//! the replica. Most inputs are only noted, and [`Replica::advance`] then takes all the steps that have become possible.
//!
//! The path of a push is [`leading`], [`consensus`], [`log`], the [machine](crate::machine) and back to [`leading`]. That of a pull
//! is [`queries`].

/// As [`Replica::view`], but field by field, so that the other parts and the outbox can be changed meanwhile.
macro_rules! view {
    ($replica:ident, $cx:ident) => {
        &crate::view::View {
            env: &$cx.env,
            disk: &$cx.disk,
            is_durable: $replica.storage.is_durable(),
            journal: $replica.storage.journal(),
            meta: &$replica.meta,
            engine: &$replica.engine,
            machine: &$replica.machine,
            peers: &$replica.peers,
        }
    };
}

mod catching_up;
mod consensus;
mod doubts;
mod files;
mod layouts;
mod leading;
mod log;
mod members;
mod notes;
mod queries;
mod splitting;
mod trust;

use embedps_protocol::peer::{Body, Lives};
use embedps_protocol::{
    Address, Answer, Command, Decline, History, Membership, Position, ReplicaId, ShardId,
};

use self::files::LogFate;
pub(crate) use self::trust::FIRST_POSITION;
use crate::RowResult;
use crate::consensus::{Engine, Log, Role};
use crate::context::Context;
use crate::disk::{self, Meta, Origin, Ticket};
use crate::elections::{Detours, Elections, OldestPendingWork, try_lane_to_leader};
use crate::erasure::Proof;
use crate::leader::Leader;
use crate::link::Streak;
use crate::machine::{Applied, Event, Host, Machine};
use crate::push::Granted;
use crate::read::Reads;
use crate::stage::{EndReason, Stage};
use crate::storage::Storage;
use crate::transfer::{Checkpoints, Filling, Setbacks, Source};
use crate::trust::{Parting, Takeover, Trust};
use crate::view::{Peers, View};

pub(crate) struct Replica {
    shard: ShardId,
    /// What a restart must find besides the entries. See [`Self::save_meta`].
    meta: Meta,
    stage: Stage,
    engine: Engine,
    storage: Storage,
    machine: Machine,
    peers: Peers,

    reads: Reads,
    leader: Option<Leader>,
    /// In its last term as the leader.
    granted: Granted,
    /// Pushed to it as the leader, since the last announcement.
    pushed_rows: u64,
    streak: Streak,

    checkpoints: Checkpoints,
    /// Why it may overwrite what the disk had of its shard. Without that it writes no checkpoint and no entry.
    place: Option<Proof>,
    log_fate: LogFate,
    source: Source,
    setbacks: Setbacks,

    trust: Trust,
    parting: Parting,
    takeover: Option<Takeover>,
    /// While that waits for the rows of a snapshot.
    filling: Option<Filling>,

    elections: Elections,
    oldest_work: OldestPendingWork,
    detours: Detours,
}

/// The node that a note came from.
pub(crate) struct Sender<'a> {
    pub(crate) node: &'a Address,
    pub(crate) out_of_memory: bool,
    pub(crate) map_version: u64,
    /// The round of this node's that the frame echoes.
    pub(crate) echo: Option<u64>,
    /// The node that has [forwarded](crate::link::forwarding) the note. The frame is then that node's.
    pub(crate) via: Option<&'a Address>,
}

impl Sender<'_> {
    /// Whether its word that the shard holds an entry can be a proof. A newer map may show that the shard has ceded those rows.
    pub(crate) fn may_vouch_for(&self, cx: &Context, shard: ShardId) -> bool {
        shard == ShardId::CATALOG || self.map_version <= cx.map_version()
    }
}

impl Replica {
    fn new(cx: &mut Context, shard: ShardId, meta: Meta, stage: Stage) -> Self {
        let mut peers = Peers::default();
        peers.meet_all(&meta.members);
        let may_return = meta.halted.is_none() && !matches!(meta.origin, Origin::Retiring(_));
        let mut trust = Trust::new(cx.now, &cx.links);
        if meta.trust >= disk::Trust::Unproven && may_return {
            trust.begin_recovery(cx.now, cx.nonce());
        }
        Self {
            shard,
            trust,
            meta,
            stage,
            engine: Engine::out(Log::default()),
            machine: Machine::new(shard),
            oldest_work: OldestPendingWork::default(),
            pushed_rows: 0,
            streak: Streak::default(),
            peers,
            storage: Storage::new(shard, !cx.is_in_memory(shard)),
            reads: Reads::default(),
            checkpoints: Checkpoints::new(0, cx.now),
            place: None,
            log_fate: LogFate::default(),
            source: Source::default(),
            setbacks: Setbacks::default(),
            leader: None,
            granted: Granted::default(),
            takeover: None,
            filling: None,
            parting: Parting::default(),
            elections: Elections::default(),
            detours: Detours::default(),
        }
    }

    fn first_meta(id: ReplicaId, members: Membership) -> Meta {
        let (origin, trust) = (Origin::Copy(Position::default()), disk::Trust::Current);
        Meta {
            id,
            term: 0,
            vote: None,
            commit: 0,
            trust,
            members,
            lives: Lives::default(),
            origin,
            halted: None,
        }
    }

    pub(crate) fn handle_rows(&mut self, cx: &mut Context, ticket: Ticket, result: RowResult) {
        if matches!(result, RowResult::Cut(_) | RowResult::Installed { .. }) {
            self.setbacks.note_progress(cx.now);
        }
        match result {
            RowResult::Applied | RowResult::Digest(_) => self.machine.handle_rows(ticket, result),
            RowResult::Gathered(rows) => self.handle_gathered(cx, ticket, Ok(Answer::Rows(rows))),
            RowResult::Changes(claim, pages) => {
                self.handle_gathered(cx, ticket, Ok(Answer::Changes { claim, pages }))
            }
            RowResult::Cut(piece) if self.checkpoints.is_cutting(ticket) => {
                self.checkpoints.write_piece(self.shard, &mut cx.out, &mut cx.transfers, piece);
                self.abandon_torn_draft(cx);
            }
            RowResult::Cut(_) if self.leaves_history() => {}
            RowResult::Cut(piece) => self.send_piece(cx, ticket, piece),
            RowResult::Delivery(delivery) => self.handle_delivery(cx, ticket, delivery),
            RowResult::Listed(manifest) => self.checkpoints.handle_listed(ticket, manifest),
            RowResult::Installed { sound } => self.handle_installed(cx, ticket, sound),
            RowResult::Weighed(growth) => {
                self.leader.iter_mut().for_each(|leader| leader.handle_weighed(ticket, growth));
                self.machine.handle_rows(ticket, result);
            }
            RowResult::Measured { .. } => {
                self.machine.handle_rows(ticket, result);
                self.checkpoints.abandon_if_bloated(view!(self, cx), &mut cx.out);
            }
            RowResult::Drafted(draft) => cx.out.page(self.shard, ticket, draft),
            RowResult::CutLost(loss) => self.handle_gathered(cx, ticket, Err(Decline::NoCut(loss.into()))),
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
        self.guard_doubts(cx, false);
        if self.fate().is_some() || self.is_retiring() {
            // One that retires may still replay its log, which counts as new rows until they are measured.
            if self.fate().is_none() {
                self.machine.measure_rows(&cx.env, &mut cx.out);
            }
            return;
        }
        if self.is_filling() {
            return self.tick_filling(cx);
        }
        if matches!(self.stage, Stage::Invited { until } if cx.now > until) {
            return self.end(cx, EndReason::Abandoned, Proof::NoPushes);
        }
        self.machine.tick(&cx.limits);
        let log_rate = self.log_rate(cx);
        if let Some(leader) = &mut self.leader {
            leader.tick(cx, cx.delays.own().is_saturated);
            leader.throttle_pushes(view!(self, cx), log_rate);
            for (follower, position) in
                leader.plan_catching_up(view!(self, cx), cx.transfers.catch_up_bytes_per_s)
            {
                cx.cover("leader orders a copy in place of a replay");
                self.send(cx, follower, Body::Compacted { term: self.meta.term, position });
            }
        }
        if self.engine.leader().is_some() {
            self.peers.count_silence(cx.limits.tick);
        }
        self.complain_of_slow_leader(cx);
        try_lane_to_leader(view!(self, cx), &mut cx.links);
        self.probe_links(cx);
        self.tick_raft(cx);
        self.fetch_tail(cx);
        self.tick_halted(cx);
        self.tick_parting(cx);
        self.save_commit_in_lull(cx);
        self.call_for_majority(cx);
        if self.trust.can_prove(view!(self, cx), &self.stage) {
            self.reads.renew_proof(view!(self, cx), &mut cx.links);
        }
        self.release_withheld(cx);
        self.hurry_overdue_followers(cx);
        if !self.is_sealed(cx) {
            self.steer(cx);
            self.age(cx);
        }
        self.tick_split(cx);
        self.tick_setbacks(cx);
        if self.reads.limit_changes(&cx.env, &mut cx.out, self.shard) {
            self.machine.note_changed_rows();
        }
        self.machine.end_useless_cuts(&cx.env, &mut cx.out, self.engine.leader().is_some());
        self.machine.measure_rows(&cx.env, &mut cx.out);
        self.peers.forget_strangers(&self.meta.members, self.machine.members());
    }

    /// Does all that the inputs since the last call have made possible.
    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if self.fate().is_some() || self.is_filling() {
            return;
        }
        self.take_synced(cx);
        self.continue_recovery(cx);
        self.continue_loading(cx);
        if matches!(self.stage, Stage::Replaying | Stage::Copying(_)) {
            self.apply_committed(cx);
        }
        match self.stage {
            Stage::Replaying => self.continue_replay(cx),
            Stage::Copying(_) => self.continue_copy(cx),
            Stage::Whole if self.takeover.is_some() => self.continue_takeover(cx),
            Stage::Founding => self.continue_founding(cx),
            _ => {}
        }
        if self.is_retiring() && matches!(self.stage, Stage::Whole) {
            self.continue_retiring(cx);
        }
        self.move_to_disk_if_stopping(cx);
        let may_join = self.trust.floor().is_some() && self.takeover.is_none() && self.meta.halted.is_none();
        let may_join = may_join && !self.is_parting();
        if matches!(self.stage, Stage::Whole) && may_join && !self.is_retiring() && self.prepare_to_join(cx) {
            self.join(cx);
        }
        if self.stage.is_joined() {
            self.learn_commit_of_members();
            // Each step can make way for the first again: a sole voter in memory mode goes all the way round at once.
            loop {
                let indexes = self.log_indexes();
                let is_held = self.admit(cx);
                self.replicate(cx);
                self.apply_committed(cx);
                if self.trust.advance_probation(view!(self, cx), &mut cx.out, &self.stage) {
                    self.meta.trust = disk::Trust::Current;
                    self.save_meta(cx);
                }
                self.tell_commit(cx);
                self.acknowledge(cx);
                if !self.has_admissible(cx) || (is_held && self.log_indexes() == indexes) {
                    break;
                }
            }
            self.take_synced(cx);
            self.reads.conclude_proofs(self.machine.state());
        }
        self.serve_reads(cx);
        if self.leaves_history() {
            self.source = Source::default();
        } else {
            self.serve_fetches(cx);
            self.serve_tails(cx);
        }
        self.outgrow_damage(cx);
        assert!(self.has_place() || !self.checkpoints.is_under_way(), "a checkpoint would replace another's");
        self.checkpoints.advance(view!(self, cx), &mut cx.out, &mut cx.transfers);
        self.read_back_wanted(cx);
        self.trim_if_alone(cx);
    }

    fn applied_position(&self) -> Position {
        self.machine.applied_position(self.log())
    }

    pub(crate) fn view<'a>(&'a self, cx: &'a Context) -> View<'a> {
        *view!(self, cx)
    }

    fn log(&self) -> &Log {
        self.engine.log()
    }

    pub(crate) fn machine(&self) -> &Machine {
        &self.machine
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.meta.id
    }

    /// How far the log is committed, and where it ends.
    pub(crate) fn log_indexes(&self) -> (u64, u64) {
        (self.meta.commit, self.log().last().index)
    }

    pub(crate) fn is_durable(&self) -> bool {
        self.storage.is_durable()
    }

    pub(crate) fn fate(&self) -> Option<EndReason> {
        if let Stage::Gone(fate) = self.stage { Some(fate) } else { None }
    }

    pub(crate) fn awaits_sync(&self) -> bool {
        self.storage.journal().awaits_sync() || self.trust.awaits_sync()
    }

    /// Applies committed entries, as far as the rows keep up.
    fn apply_committed(&mut self, cx: &mut Context) {
        while let Some(applied) = self.apply_next(cx) {
            self.checkpoints.follow(&applied);
            let Applied { entry, outcome, event } = applied;
            match event {
                Some(Event::Pushed { rows }) => self.note_push(cx, &entry.command, rows),
                Some(Event::NewMembers) => self.follow_members(cx),
                Some(Event::NewLayouts(tables)) => self.follow_layouts(cx, &entry, &tables),
                Some(Event::RevivedTable) => self.restart_transfers(cx),
                Some(Event::NewRange { old }) => self.follow_range(cx, old),
                Some(Event::Halt(loss)) => self.halt(cx, loss),
                None => {}
            }
            if let Some(leader) = &mut self.leader {
                leader.handle_applied(&entry, outcome);
            }
        }
    }

    fn note_push(&mut self, cx: &mut Context, command: &Command, rows: u64) {
        self.pushed_rows += if self.is_leader() { rows } else { 0 };
        if let Command::Push(tag) | Command::Write(tag, _) = command {
            // A node without time to spare counts as shared.
            let is_alone = self.streak.extend(tag.session) && !cx.delays.own().is_saturated;
            cx.links.note_push(cx.env.now, is_alone);
        }
    }

    fn apply_next(&mut self, cx: &mut Context) -> Option<Applied> {
        let host = Host {
            commit: self.meta.commit,
            history: &self.meta.members.history,
            history_age: self.trust.history_age(view!(self, cx)),
            is_exact: self.stage.is_joined(),
        };
        self.machine.apply_next(&cx.env, &mut cx.out, &mut cx.memory, self.engine.log_mut(), &host)
    }

    fn follow_members(&mut self, cx: &mut Context) {
        let members = self.machine.members().clone();
        self.peers.meet_all(&members);
        if let Some((role, term)) = self.engine.role().zip(self.engine.term()) {
            if !members.is_voter(self.meta.id) && role != Role::Follower {
                cx.cover("leader or candidate removed");
                self.engine.step_down(term);
            }
            self.recount(cx);
            self.absorb(cx, Vec::new());
        }
        self.adopt_members(cx, members);
    }

    fn history(&self) -> &History {
        &self.meta.members.history
    }

    /// Whether it is neither loading nor copying, nor taking over the rows of another, nor retiring.
    fn is_established(&self) -> bool {
        self.stage.is_ready() && self.takeover.is_none() && !self.is_retiring()
    }

    /// See [`Stage::is_whole`].
    pub(crate) fn is_whole(&self) -> bool {
        self.stage.is_whole() && !self.is_filling()
    }
}
