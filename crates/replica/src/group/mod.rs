//! One replica of one shard, or of the catalog.
//!
//! ```text
//!  init, recover -> Founding ------------.
//!  restart -------> Loading -> Replaying -+-> Whole -> Joined
//!  invitation ----> Invited -> Copying ---'              |
//!                                 ^----- too far behind -'
//! ```
//!
//! It goes from `Whole` to `Joined` only once its disk is trusted ([`recovery`]), and only when `Joined`
//! does it vote, confirm entries or serve. [`retirement`] says how it ends.
//!
//! The files here are the wiring: they tell the parts in [`crate::consensus`], [`crate::push`], [`crate::read`],
//! [`crate::transfer`], [`crate::trust`] and [`crate::grants`] what has happened, and carry out what those decide. No part
//! knows the replica. The path of a push is [`leader`], [`room`], [`vetting`], [`consensus`], [`journal`], [`state`] and back to
//! [`leader`]; that of a pull is [`reads`].

/// As [`Replica::view`], but field by field, so that the other parts and the outbox can be changed meanwhile.
macro_rules! view {
    ($replica:ident, $cx:ident) => {
        &crate::view::View {
            env: &$cx.env,
            disk: &$cx.disk,
            is_durable: $replica.durable,
            journal: &$replica.journal,
            meta: &$replica.meta,
            engine: &$replica.engine,
            machine: &$replica.machine,
            peers: &$replica.peers,
        }
    };
}

mod apply;
mod checkpoint;
mod consensus;
mod copy;
mod detours;
mod filling;
mod former;
mod founding;
mod given_up;
mod handover;
mod impasses;
mod journal;
mod leading;
mod lives;
mod load;
mod members;
mod notes;

mod reads;
mod recovery;
mod report;
mod rereads;
mod retirement;
mod rollbacks;
mod showing;
mod status;
mod stop;
mod stragglers;
mod tails;

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::peer::{Body, Lives, Note, RaftKind};
use embedps_protocol::{
    Address, Answer, ClusterMap, Decline, Loss, Membership, Position, ReplicaId, ShardId, Time,
};

pub(crate) use self::founding::{FIRST_POSITION, Takeover};
pub(crate) use self::given_up::{GivenUp, clear_useless_records, retire_record};
pub(crate) use self::load::Flaw;
use self::load::Load;
pub(crate) use self::rereads::{Read, Rereads, repeat_failed_reads};
use crate::RowResult;
use crate::asker::Asker;
use crate::catalog::FormerNodes;
use crate::consensus::{Complaints, ElectionTimer, Engine, Log, Patience, Retreat};
use crate::context::Context;
use crate::disk::{CheckpointHead, Meta, Origin, Ticket, Trust};
use crate::leader::Leader;
use crate::link::{Dropped, Lag};
use crate::machine::{Machine, State};
use crate::push::Journal;
use crate::read::changes::ChangeReaders;
use crate::read::{Barriers, Proofs, Pulls};
use crate::transfer::{Checkpoints, Copy, Intake, Source};
use crate::trust::{EarlyCommit, Probation, Recovery};
use crate::view::{Peers, View};

pub(crate) struct Replica {
    shard: ShardId,
    /// Whether it keeps its log on the disk. In memory mode it does from a [`stop`] until it is back in its group.
    durable: bool,
    meta: Meta,
    stage: Stage,
    engine: Engine,
    machine: Machine,
    lag: Lag,
    dropped: Dropped,
    /// Pulled from it, or pushed to it as the leader, since the last announcement.
    client_rows: u64,

    peers: Peers,
    journal: Journal,
    /// If it is given up for an error of the disk, this is the read to repeat.
    last_read: Read,
    proofs: Proofs,
    pulls: Pulls,
    barriers: Barriers,
    change_readers: ChangeReaders,
    checkpoints: Checkpoints,
    source: Source,
    /// The [`Body::WantTail`]s that it has yet to answer.
    wanted_tails: BTreeMap<ReplicaId, (Position, Position)>,
    leader: Option<Leader>,
    recovery: Option<Recovery>,
    takeover: Option<Takeover>,
    /// While that waits for the rows of a snapshot.
    filling: Option<filling::Filling>,
    /// The members that have yet to dismiss it. See [`former`].
    successors: Option<Membership>,
    /// Whether they have forgotten the reign of its last update.
    is_kept_aside: bool,
    probation: Probation,
    /// A committed entry that it lacked as a leader, and the term in which it heard of that.
    lacked: Option<(Loss, u64)>,
    early_commit: EarlyCommit,
    /// Since when, at least, it has belonged to its history.
    in_history_since: Time,

    election_timer: ElectionTimer,
    complaints: Complaints,
    patience: Patience,
    retreat: Retreat,
    /// The last term in which a client asked it to pass something on.
    relayed_in_term: Option<u64>,
    /// If the term is still this when the replica is able to, it stands without waiting for a timeout.
    stand_in_term: Option<u64>,
    /// What it tells others in place of a new life that is not yet synced. See [`lives`].
    former_life: Option<u64>,
    /// The sender of the last heartbeat.
    last_leader: Option<ReplicaId>,
}

enum Stage {
    Invited {
        until: Time,
    },
    Founding,
    Loading(Load),
    Replaying,
    Copying(Copy),
    Whole,
    /// `started_at` is the furthest that it can have known the log to be committed before.
    Joined {
        started_at: Position,
    },
    Gone(Fate),
}

impl Stage {
    fn intake_mut(&mut self) -> Option<&mut Intake> {
        match self {
            Self::Loading(load) => Some(&mut load.intake),
            Self::Copying(copy) => copy.intake_mut(),
            _ => None,
        }
    }
}

/// Why a replica ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// A majority of the full count goes on without it.
    Removed,
    /// What is left on the disk may still be the best there is.
    Abandoned,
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

impl Replica {
    fn new(cx: &mut Context, shard: ShardId, meta: Meta, stage: Stage) -> Self {
        let mut peers = Peers::default();
        peers.meet_all(&meta.members);
        let may_return = meta.halted.is_none() && !matches!(meta.origin, Origin::Retiring(_));
        Self {
            shard,
            durable: !stop::is_in_memory(cx, shard),
            recovery: (meta.trust != Trust::Current && may_return).then(|| Recovery::new(cx.now, cx.nonce())),
            meta,
            stage,
            engine: Engine::out(Log::default()),
            machine: Machine::new(shard),
            lag: Lag::default(),
            dropped: Dropped::default(),
            client_rows: 0,
            peers,
            journal: Journal::default(),
            last_read: Read::default(),
            proofs: Proofs::default(),
            pulls: Pulls::default(),
            barriers: Barriers::default(),
            change_readers: ChangeReaders::default(),
            checkpoints: Checkpoints::new(0, cx.now),
            wanted_tails: BTreeMap::new(),
            source: Source::default(),
            leader: None,
            takeover: None,
            filling: None,
            successors: None,
            is_kept_aside: false,
            probation: Probation::Over,
            lacked: None,
            early_commit: EarlyCommit::new(cx.links.rounds.next()),
            in_history_since: cx.now,
            election_timer: ElectionTimer::default(),
            complaints: Complaints::default(),
            patience: Patience::default(),
            retreat: Retreat::default(),
            relayed_in_term: None,
            stand_in_term: None,
            former_life: None,
            last_leader: None,
        }
    }

    fn first_meta(id: ReplicaId, members: Membership) -> Meta {
        let (origin, trust) = (Origin::Copy(Position::default()), Trust::Current);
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

    pub(crate) fn handle_rows(&mut self, cx: &mut Context, ticket: Ticket, mut result: RowResult) {
        match result {
            RowResult::Applied | RowResult::Digest(_) => self.machine.handle_rows(ticket, result),
            RowResult::Gathered(rows) => self.handle_gathered(cx, ticket, Answer::Rows(rows)),
            RowResult::Changes(claim, page) => {
                self.handle_gathered(cx, ticket, Answer::Changes { claim, page })
            }
            RowResult::Cut(piece) if self.checkpoints.is_cutting(ticket) => self.add_to_checkpoint(cx, piece),
            RowResult::Cut(_) if self.leaves_history() => {}
            RowResult::Cut(piece) => self.send_piece(cx, ticket, piece),
            RowResult::Filled(tables) => self.checkpoints.handle_filled(ticket, tables),
            RowResult::Installed { sound } => self.handle_installed(cx, ticket, sound),
            RowResult::Weighed(growth) => {
                self.leader.iter_mut().for_each(|leader| leader.handle_weighed(ticket, growth));
                self.machine.handle_rows(ticket, result);
            }
            RowResult::Measured { ref mut lost_cuts, .. } => {
                let lost_cuts = std::mem::take(lost_cuts);
                self.machine.handle_rows(ticket, result);
                self.abandon_bloated_checkpoint(cx);
                lost_cuts.into_iter().for_each(|index| self.end_cut_for_room(cx, index));
            }
            RowResult::CutLost => self.handle_lost_scan(cx, ticket),
        }
    }

    pub(crate) fn tick(&mut self, cx: &mut Context) {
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
            return self.end(cx, Fate::Abandoned);
        }
        self.machine.tick(&cx.limits);
        let log_rate = self.log_rate(cx);
        if let Some(leader) = &mut self.leader {
            leader.tick(cx);
            leader.throttle_pushes(view!(self, cx), log_rate);
        }
        self.watch_leader(cx);
        self.try_lane_to_leader(cx);
        self.probe_links(cx);
        self.tick_raft(cx);
        self.fetch_tail(cx);
        self.tick_halted(cx);
        self.tick_parting(cx);
        self.call_for_majority(cx);
        self.tell_other_learners(cx);
        self.renew_proof(cx);
        self.release_withheld(cx);
        self.hurry_overdue_followers(cx);
        self.steer(cx);
        self.age(cx);
        self.limit_changes(cx);
        self.machine.end_silent_cuts(&cx.env, &mut cx.out);
        self.machine.measure_rows(&cx.env, &mut cx.out);
        self.peers.forget_strangers(&self.meta.members, self.machine.members());
    }

    /// Does all that the inputs since the last call have made possible. `on_disk` is the shard's finished checkpoint.
    pub(crate) fn advance(&mut self, cx: &mut Context, on_disk: Option<&CheckpointHead>) {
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
            Stage::Copying(_) => self.continue_copy(cx, on_disk),
            Stage::Whole if self.takeover.is_some() => self.continue_takeover(cx),
            Stage::Founding => self.continue_founding(cx),
            _ => {}
        }
        if self.is_retiring() && matches!(self.stage, Stage::Whole) {
            self.continue_retiring(cx);
        }
        self.move_to_disk_if_stopping(cx);
        let may_join = self.floor().is_some() && self.takeover.is_none() && self.meta.halted.is_none();
        let may_join = may_join && !self.is_parting();
        if matches!(self.stage, Stage::Whole) && may_join && !self.is_retiring() && self.prepare_to_join(cx) {
            self.join(cx);
        }
        if matches!(self.stage, Stage::Joined { .. }) {
            self.learn_commit_of_members();
            // Each step can make way for the first again: a sole voter in memory mode goes all the way round at once.
            loop {
                let indexes = self.log_indexes();
                let is_held = self.admit(cx);
                self.replicate(cx);
                self.apply_committed(cx);
                self.advance_probation(cx);
                self.tell_commit(cx);
                self.acknowledge(cx);
                if !self.has_admissible(cx) || (is_held && self.log_indexes() == indexes) {
                    break;
                }
            }
            self.take_synced(cx);
            self.conclude_proofs();
        }
        self.release_withheld(cx);
        self.serve_waiting_pulls(cx);
        self.serve_barriers(cx);
        if !self.leaves_history() {
            self.serve_fetches(cx);
            self.serve_tails(cx);
        }
        self.outgrow_damage(cx);
        self.continue_checkpoint(cx);
        self.read_back_wanted(cx);
    }

    /// Ends the replica, and erases its log.
    fn end(&mut self, cx: &mut Context, fate: Fate) {
        let has_record = self.durable
            && !matches!(self.stage, Stage::Invited { .. })
            && !cx.given_up.has_record(self.shard);
        self.shut_down(cx, fate);
        if has_record {
            given_up::clear_record(cx, self.shard);
        }
    }

    fn shut_down(&mut self, cx: &mut Context, fate: Fate) {
        self.leave_group(cx);
        self.disown_checkpoints(cx);
        (self.journal, self.recovery) = (Journal::default(), None);
        self.machine.replace(State::default(), self.machine.applied());
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
        self.stage = Stage::Gone(fate);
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

    fn send(&self, cx: &mut Context, to: ReplicaId, body: Body) {
        if let Some(peer) = self.peers.get(to) {
            cx.send(&peer.node, self.note_for(cx, to, body));
        }
    }

    fn note_for(&self, cx: &Context, to: ReplicaId, body: Body) -> Note {
        let (shard, from, lives) = (self.shard, self.meta.id, self.lives_for(cx, to));
        // An append names its leader's newest commit anyway.
        let is_append = matches!(&body, Body::Raft(message) if message.kind == RaftKind::Append);
        let committed = match body {
            Body::Parting { .. } | Body::IsHeld(_) => Some(self.view(cx).proven_position()),
            _ => Some(self.view(cx).committed_position()).filter(|_| !is_append),
        };
        let (history, last_update) = (self.history().id, self.view(cx).last_update_to_show());
        Note::Replica { shard, from, to, lives, history, committed, last_update, body }
    }

    pub(crate) fn respond(&self, cx: &mut Context, to: Asker, result: Result<Answer, Decline>) {
        let has_halted = self.meta.halted.is_some() && self.takeover.is_none();
        let result = result.map_err(|decline| match decline {
            _ if self.is_retiring() || self.is_parting() || self.is_filling() => Decline::NotHere,
            _ if has_halted => Decline::Halted,
            decline => decline,
        });
        // The catalog's own map may be ahead of its node's.
        let map = self
            .machine
            .state()
            .map
            .as_ref()
            .filter(|_| matches!(result, Ok(Answer::Map(_) | Answer::Table { .. })));
        let map_claim = map.map(|map| cx.sign(self.shard, map.claim()).into());
        let leader = self.view(cx).leader_hint().filter(|_| !self.cannot_relay(cx));
        cx.respond_with_claim(to, leader, map_claim, result);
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
        self.durable
    }

    pub(crate) fn fate(&self) -> Option<Fate> {
        if let Stage::Gone(fate) = self.stage { Some(fate) } else { None }
    }

    pub(crate) fn awaits_sync(&self) -> bool {
        self.journal.awaits_sync() || self.former_life.is_some()
    }

    pub(crate) fn take_client_rows(&mut self) -> u64 {
        std::mem::take(&mut self.client_rows)
    }

    pub(crate) fn row_bytes(&self) -> u64 {
        self.machine.rows().bytes()
    }

    /// The map, in a replica of the catalog.
    pub(crate) fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.machine
            .state()
            .map
            .as_ref()
            .filter(|_| self.takeover.is_none() && !matches!(self.stage, Stage::Founding))
    }

    pub(crate) fn former_nodes(&self) -> &FormerNodes {
        &self.machine.state().former_nodes
    }
}
