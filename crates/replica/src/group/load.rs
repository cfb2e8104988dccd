//! Coming back from the disk: read the checkpoint, then replay the log up to its commit index.

use embedps_protocol::{Entry, Holder, ShardId};
use embedps_table::{Cursor, Piece};

use super::stop::is_in_memory;
use super::{Read, Replica, Stage, Takeover};
use crate::consensus::{Engine, Log};
use crate::context::Context;
use crate::disk::{CheckpointHead, CheckpointOp, Damaged, LogOp, Meta, Origin, Ticket};
use crate::machine::State;
use crate::push::Journal;
use crate::transfer::{Checkpoints, Copy, Intake};
use crate::trust::Probation;

pub(super) struct Load {
    pub(super) intake: Intake,
    next_number: u64,
    reading: Option<Ticket>,
}

/// What is wrong with a checkpoint. It is kept all the same, as it may be the last copy of some rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// The pieces before the damage can be read.
    Damaged,
    /// It is as it was written, and cannot be loaded.
    Useless,
}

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
        let is_ours = |head: &&CheckpointHead| head.replica == meta.id && head.position >= origin.position();
        let checkpoint = checkpoint.filter(is_ours).filter(|_| !matches!(origin, Origin::Copy(_)));
        let mut replica = Self::new(cx, shard, meta, Stage::Copying(Copy::default()));
        replica.durable = true;
        if shard != ShardId::CATALOG {
            replica.probation = Probation::START;
        }
        let checkpoint = checkpoint.map(|head| (head, Log::on_disk(head.position, &outlines)));
        cx.rereads.keep_outlines(shard, outlines);
        match checkpoint {
            Some((head, log)) => match log {
                Some(log) => {
                    replica.journal = Journal::reopened();
                    replica.checkpoints = Checkpoints::new(head.position.index, cx.now);
                    replica.meta.commit = replica.meta.commit.min(log.last().index);
                    // The checkpoint may yet prove damaged, but without the one before it these entries would not help.
                    cx.log(LogOp::Trim { shard, through: head.position.index });
                    replica.start_loading(cx, head, log);
                }
                None => replica.give_up(cx, "its log does not go on from its checkpoint"),
            },
            // It had been in its group, so it may have confirmed entries that a copy would not bring back.
            None if matches!(origin, Origin::Checkpoint(_) | Origin::Retiring(_)) => {
                let why = if is_in_memory(cx, shard) {
                    "its last stop was cut short"
                } else {
                    "its checkpoint is missing"
                };
                replica.give_up(cx, why)
            }
            // It has confirmed nothing since its copy began, so its log holds only what it had from others.
            None => {
                cx.cover("restart in the middle of a copy");
                replica.hollow_out(cx, origin.position());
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
            cx.flaws.insert(self.shard, (head.position.index, Flaw::Useless));
            return self.give_up(cx, "the head of its checkpoint does not parse");
        };
        self.peers.meet_all(&state.members);
        self.machine.replace(state, head.position.index);
        self.engine = Engine::out(log);
        self.stage = Stage::Loading(Load {
            intake: Intake::new(self.machine.applied()),
            next_number: 0,
            reading: None,
        });
        self.machine.reset_rows(&cx.env, &mut cx.out, false);
    }

    pub(super) fn continue_loading(&mut self, cx: &mut Context) {
        let Stage::Loading(load) = &mut self.stage else { return };
        if load.intake.is_complete() {
            let stamp = load.intake.newest_stamp();
            if stamp > self.log().last().index && self.takeover.is_none() {
                return self.give_up(cx, "its log ends before its checkpoint does");
            }
            self.meta.commit = self.meta.commit.max(stamp).min(self.log().last().index);
            self.stage = Stage::Replaying;
        } else if load.intake.wants_piece() && load.reading.is_none() {
            if !self.machine.await_room_for_piece(cx, &cx.memory) {
                return;
            }
            let ticket = cx.out.ticket();
            load.reading = Some(ticket);
            self.last_read = Read::Piece(load.next_number);
            cx.out.checkpoint(self.shard, CheckpointOp::Read { ticket, number: load.next_number });
        }
    }

    pub(crate) fn handle_piece(&mut self, cx: &mut Context, ticket: Ticket, piece: Result<Piece, Damaged>) {
        let Stage::Loading(load) = &mut self.stage else { return };
        if load.reading.take_if(|ours| *ours == ticket).is_none() {
            return;
        }
        load.next_number += 1;
        match piece {
            Ok(piece) => self.install(cx, piece),
            Err(Damaged) if self.takeover.as_ref().is_some_and(Takeover::accepts_damage) => {
                tracing::error!(shard = %self.shard, "the checkpoint is damaged; recovering the rows before the damage");
                let (from, stamp) = (load.intake.next(), load.intake.newest_stamp());
                let rest = Piece { from, to: Cursor::END, stamp, table: None, rows: Default::default() };
                self.install(cx, rest);
            }
            Err(Damaged) => {
                cx.flaws.insert(self.shard, (self.machine.applied(), Flaw::Damaged));
                self.give_up(cx, "a piece of its checkpoint is damaged");
            }
        }
    }

    /// Hands the rows a piece, from the checkpoint or from a copy's source.
    pub(super) fn install(&mut self, cx: &mut Context, piece: Piece) {
        let ticket = cx.out.ticket();
        self.stage.intake_mut().expect("it is loading or copying").install(ticket, &piece);
        self.machine.install(&mut cx.out, &mut cx.memory, ticket, piece);
    }

    pub(super) fn handle_installed(&mut self, cx: &mut Context, ticket: Ticket, sound: bool) {
        let Some(intake) = self.stage.intake_mut() else { return };
        if !intake.handle_installed(ticket) || sound {
            return;
        }
        match self.stage {
            Stage::Loading(_) => {
                cx.flaws.insert(self.shard, (self.machine.applied(), Flaw::Useless));
                self.give_up(cx, "a piece of its checkpoint does not fit");
            }
            _ => self.restart_copy(cx),
        }
    }

    /// Replay is over once the committed entries are applied and the others are in memory.
    pub(super) fn continue_replay(&mut self, cx: &mut Context) {
        let applied = self.machine.applied();
        self.engine.log_mut().evict_read_back(applied);
        if applied < self.meta.commit {
            return;
        }
        if self.log().cached_from() > applied + 1 {
            self.read_back(cx, applied + 1, usize::MAX);
        } else {
            cx.rereads.forget(self.shard);
            self.stage = Stage::Whole;
        }
    }
}
