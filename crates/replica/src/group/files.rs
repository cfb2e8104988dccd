//! What a replica does about the [rule for erasing](crate::erasure): before it takes another's place, before it gives up its own log
//! for a copy, and when it ends.

use embedps_protocol::peer::Body;
use embedps_protocol::{Order, Position, ReplicaId};

use super::Replica;
use crate::consensus::Log;
use crate::context::Context;
use crate::disk::{LogOp, Meta};
use crate::erasure::{Contents, Proof};
use crate::machine::with_tenancy_of;
use crate::stage::{EndReason, Stage};
use crate::trust::Takeover;

/// What a replica that needs a copy has heard about its log. Each answer is for the newest entry that it knew to be committed.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum LogFate {
    #[default]
    Unasked,
    Held(Position),
    /// The other has had so many leaders since that it cannot tell.
    Forgotten(Position),
}

impl Replica {
    /// Whether the shard's files on the disk are its own, or may be overwritten.
    pub(crate) fn has_place(&self) -> bool {
        self.place.is_some()
    }

    /// Whether it has all its rows, and lacks only that to write them.
    pub(crate) fn awaits_place(&self) -> bool {
        let has_rows = match &self.stage {
            Stage::Copying(copy) => copy.is_exact(self.machine.applied()),
            stage => matches!(stage, Stage::Founding),
        };
        has_rows && !self.has_place()
    }

    /// Whether `recover` has made it of the checkpoint that lies in the shard's place.
    pub(crate) fn starts_from_checkpoint(&self) -> bool {
        self.storage.is_salvaged()
    }

    pub(crate) fn take_place(&mut self, proof: Proof) {
        self.place = Some(proof);
    }

    /// Of its log, if it is whole.
    pub(crate) fn contents(&self, cx: &Context) -> Contents {
        Contents::of_replica(&self.view(cx), self.stage.is_ready())
    }

    /// Why its log may make way for a copy. The checkpoint stays until that is whole, and is judged then.
    pub(super) fn proof_for_log(&self, cx: &Context) -> Option<Proof> {
        match self.log_fate {
            _ if !self.is_whole() || matches!(self.stage, Stage::Copying(_)) => Some(Proof::NoPushes),
            _ if cx.awaits_heirs.contains(&self.shard) => None,
            LogFate::Held(entry) if entry == self.view(cx).proven_position() => Some(Proof::Members),
            LogFate::Forgotten(_) if cx.asides.has_kept(self.shard, &self.contents(cx)) => {
                Some(Proof::SetAside)
            }
            LogFate::Forgotten(_) if !self.is_durable() => Some(Proof::InMemory),
            _ => None,
        }
    }

    /// As [`Self::proof_for_log`]. Without one it asks the member who is ahead, and who will soon say that again.
    pub(super) fn ask_for_proof(&self, cx: &mut Context, member: ReplicaId) -> Option<Proof> {
        let proof = self.proof_for_log(cx);
        if proof.is_none() {
            self.send(cx, member, Body::IsHeld(self.view(cx).proven_position()));
        }
        proof
    }

    /// One that lacks the entry has halted at the question, or is about to. One that has forgotten its reign names no entry.
    pub(super) fn confirm_if_held(&self, cx: &mut Context, to: ReplicaId, entry: Position) {
        let view = self.view(cx);
        if self.is_whole() && !view.lacks_entry(&view.claim_at(entry)) {
            self.send(cx, to, Body::Held(if view.has_entry(entry) { entry } else { Position::default() }));
        }
    }

    /// The one that has `committed` so much has the entry at `held`.
    pub(super) fn handle_held(&mut self, cx: &mut Context, held: Position, committed: Position) {
        let entry = self.view(cx).proven_position();
        if held == entry {
            self.log_fate = LogFate::Held(entry);
        } else if held == Position::default() && self.log_fate != LogFate::Held(entry) {
            self.log_fate = LogFate::Forgotten(entry);
        }
        self.skip_what_does_not_fit(cx, committed);
    }

    /// What is in its log, if that must be set aside before it can take a copy.
    pub(crate) fn unproven_log(&self, cx: &Context) -> Option<Contents> {
        let is_forgotten =
            matches!(self.log_fate, LogFate::Forgotten(entry) if entry == self.view(cx).proven_position());
        (is_forgotten && self.proof_for_log(cx).is_none()).then(|| self.contents(cx))
    }

    /// A replica that starts from files that were set aside. They stay as they are.
    pub(crate) fn salvage_aside(cx: &mut Context, order: Order) -> Self {
        let (shard, mut replica) =
            (order.shard, Self::salvage(cx, order.shard, None, Takeover::new(order.clone())));
        let files = cx.asides.source(cx, &order).expect("the order has been checked");
        let ancestor = files.shard().filter(|it| *it != shard);
        let head = ancestor.and_then(|it| with_tenancy_of(it, files.head, &order.map));
        let (id, head) = (files.id, head.unwrap_or_else(|| files.head.clone()));
        let mut entries = Log::after(head.position);
        if let Some((Meta { members, .. }, log, commit)) = files.log() {
            (replica.meta.commit, replica.meta.members, entries) = (commit, members.clone(), log);
        }
        cx.cover("recover starts from a replica that was set aside");
        replica.storage.open_aside(id);
        replica.start_loading(cx, &head, entries);
        replica
    }

    /// A replica that `recover` has ordered takes this one's place, and in memory mode will write nothing over its record.
    pub(crate) fn make_way(&mut self, cx: &mut Context) {
        if self.is_whole() && self.has_place() {
            self.leave_files(cx);
        } else if self.is_durable() && cx.is_in_memory(self.shard) {
            self.end(cx, EndReason::Abandoned, Proof::NoPushes);
        }
    }

    /// Ends the replica. Its node keeps its files until there is a proof.
    pub(super) fn leave_files(&mut self, cx: &mut Context) {
        if self.is_durable() && !matches!(self.stage, Stage::Invited { .. }) {
            let contents = match cx.given_up.rereads.outlines(self.shard) {
                Some(outlines) => Contents::of_record(&self.meta, outlines, self.machine.tenancy(cx)),
                None if self.stage.is_ready() => self.contents(cx),
                None => Contents::of_record(&self.meta, &[], self.machine.tenancy(cx)),
            };
            cx.given_up.keep_record(self.shard, &self.meta, contents);
            cx.log(LogOp::Park { shard: self.shard });
            if self.is_retiring() && !self.view(cx).is_meta_synced() {
                cx.given_up.note_retirement(self.shard, self.storage.journal().last_meta_write());
            }
        }
        self.shut_down(cx, EndReason::Abandoned);
    }

    /// Ends the replica, and erases its log.
    pub(super) fn end(&mut self, cx: &mut Context, fate: EndReason, proof: Proof) {
        let has_record = self.is_durable()
            && !matches!(self.stage, Stage::Invited { .. })
            && !cx.given_up.has_record(self.shard);
        self.shut_down(cx, fate);
        if has_record {
            cx.given_up.clear_record(&mut cx.out, &mut cx.disk, self.shard, proof);
        }
    }
}
