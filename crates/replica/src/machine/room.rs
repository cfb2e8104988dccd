//! The machine [counts memory](crate::memory) before it hands an entry or a piece to its rows, and waits if there is none.

use bytes::Bytes;
use embedps_protocol::peer::{MemoryPromise, Want};
use embedps_protocol::{Bequest, Command, Entry, ShardId, SplitStep};
use embedps_table::{Growth, Piece, batch};

use super::Machine;
use crate::RowJob;
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::memory::{Allotment, Memory};

/// What a batch really adds to the rows.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum RowGrowth {
    #[default]
    Unknown,
    Asked(Ticket),
    Known(Growth),
}

impl RowGrowth {
    pub(crate) fn hear(&mut self, ticket: Ticket, growth: Growth) {
        if *self == Self::Asked(ticket) {
            *self = Self::Known(growth);
        }
    }

    /// The rows must have been handed all the entries that come before the batch.
    pub(crate) fn ask(&mut self, env: &Env, out: &mut Outbox, shard: ShardId, batch: &Bytes) {
        if *self == Self::Unknown {
            let ticket = out.ticket();
            out.cover("batch weighed");
            out.rows(shard, RowJob::Weigh { ticket, batch: batch.clone(), node_bytes: env.limits.row_bytes });
            *self = Self::Asked(ticket);
        }
    }
}

fn inherited_bytes(command: &Command) -> u64 {
    let Command::Split(step) = command else { return 0 };
    if let SplitStep::Inherit(_, Bequest::Rows { growth_bytes }) = **step { growth_bytes } else { 0 }
}

impl Machine {
    /// Takes the memory for the entry that is next to be applied, and says whether there was any.
    pub(super) fn take_room_for_entry(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        memory: &mut Memory,
        entry: &Entry,
    ) -> bool {
        let is_push = matches!(entry.command, Command::Push(_) | Command::Write(..));
        let bytes = match self.next_weight {
            RowGrowth::Known(growth) => growth.all_bytes(),
            _ if is_push => {
                batch::most_growth(&entry.payload, &self.state.tables, self.rows.count()).all_bytes()
            }
            _ => inherited_bytes(&entry.command),
        };
        if !memory.has_room(&env.limits, bytes) {
            if is_push {
                self.next_weight.ask(env, out, self.shard, &entry.payload);
            }
            self.short_of_room_since.get_or_insert(env.now);
            return false;
        }
        self.take_room(memory, bytes);
        (self.next_weight, self.short_of_room_since) = (RowGrowth::Unknown, None);
        true
    }

    pub(super) fn take_room(&mut self, memory: &mut Memory, bytes: u64) {
        memory.take(bytes);
        self.rows.charge(bytes);
    }

    pub(crate) fn has_room_for_piece(&self, env: &Env, memory: &Memory) -> bool {
        self.shard == ShardId::CATALOG || memory.has_room(&env.limits, env.limits.piece_bytes as u64)
    }

    /// Whether an entry, or a piece of its checkpoint, has waited for memory for longer than a measure explains.
    pub(crate) fn lacks_room(&self, env: &Env) -> bool {
        self.short_of_room_since.is_some_and(|since| env.now - since > env.limits.out_of_memory_lifetime)
    }

    /// As [`Self::has_room_for_piece`], for a piece of its own checkpoint. It cannot do without that, so the wait counts.
    pub(crate) fn await_room_for_piece(&mut self, env: &Env, memory: &Memory) -> bool {
        let has_room = self.has_room_for_piece(env, memory);
        self.short_of_room_since = (!has_room).then(|| self.short_of_room_since.unwrap_or(env.now));
        has_room
    }

    /// Hands the rows a piece, from the checkpoint or from a copy's source.
    pub(crate) fn install(&mut self, out: &mut Outbox, memory: &mut Memory, ticket: Ticket, piece: Piece) {
        self.take_room(memory, piece.memory_bytes());
        self.rows.note_changed_rows();
        out.rows(self.shard, RowJob::Install { ticket, piece });
    }

    /// What the leader may add to these rows.
    pub(crate) fn room(&self) -> MemoryPromise {
        self.promise.room()
    }

    pub(crate) fn hear_want(&mut self, want: Option<Want>) {
        self.promise.hear(want);
    }

    /// What it has promised, and its rows have yet to take.
    pub(crate) fn promised_bytes(&self) -> u64 {
        self.promise.owed_bytes(self.rows.bytes())
    }

    /// See [`crate::memory::Promise::renew`].
    pub(crate) fn renew_promise(&mut self, allotment: &mut Allotment) -> bool {
        self.promise.renew(self.rows.measured_index(), self.rows.bytes(), allotment)
    }
}
