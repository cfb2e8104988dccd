//! The pulls that a replica holds, within a bound: those that wait for entries, those whose rows are being read, and those
//! whose rows may not be shown yet.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Answer, Claims, Refusal, Time, codec};
use embedps_table::{ChangeQuery, Cursor, TableSet, batch};

use super::changes;
use crate::Limits;
use crate::asker::{Asker, REQUEST_COST_BYTES};
use crate::disk::Ticket;
use crate::reserve::{Loan, Reserve};

pub(crate) struct Pull {
    pub(crate) asker: Asker,
    pub(crate) arrived: Time,
    pub(crate) claims: Claims,
    pub(crate) tables_version: u64,
    pub(crate) wanted: Wanted,
}

pub(crate) enum Wanted {
    Keys(Bytes),
    /// The next rows of a table, for an export, or at a cut for a snapshot.
    Page(Cursor, Option<u64>),
    Changes(Box<ChangeQuery>),
}

impl Pull {
    /// What it takes while it waits.
    pub(crate) fn cost_bytes(&self) -> usize {
        let key_bytes = match &self.wanted {
            Wanted::Keys(keys) => keys.len(),
            Wanted::Page(..) => 0,
            Wanted::Changes(query) => size_of::<ChangeQuery>() + query.to_check.len(),
        };
        REQUEST_COST_BYTES + size_of_val(&*self.claims) + key_bytes
    }

    /// The rows that it asks for by their keys, and the bytes of its answer.
    pub(crate) fn measure(&self, tables: &TableSet, limits: &Limits) -> Result<(usize, usize), Refusal> {
        match &self.wanted {
            Wanted::Keys(keys) => measure_keys(keys, tables, limits.pull_bytes),
            Wanted::Page(from, _) => tables
                .get(from.table)
                .map(|_| (0, limits.piece_bytes))
                .ok_or(Refusal::TableDropped(from.table)),
            Wanted::Changes(query) => changes::measure(query, tables, limits).map(|bytes| (0, bytes)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Pulls {
    waiting: Vec<(Pull, Room)>,
    gathering: VecDeque<(Ticket, Asker, Room)>,
    withheld: VecDeque<Withheld>,
    /// The keys of those that wait, and the keys and rows of the others.
    pending_bytes: usize,
    last_arrival: Time,
}

struct Withheld {
    asker: Asker,
    answer: Answer,
    /// Of the last entry that the answer may reflect.
    index: u64,
    since: Time,
    room: Room,
}

/// Found for one pull. It counts from when it is handed back with that pull.
pub(crate) struct Room {
    bytes: usize,
    _loan: Loan,
}

impl Pulls {
    pub(crate) fn note_arrival(&mut self, time: Time) {
        self.last_arrival = time;
    }

    pub(crate) fn idle_time(&self, now: Time) -> Duration {
        now - self.last_arrival
    }

    pub(crate) fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    pub(crate) fn find_room(&self, bytes: usize, bound_bytes: usize, reserve: &Reserve) -> Option<Room> {
        let _loan = reserve.cover(bytes, bound_bytes).filter(|_| self.pending_bytes < bound_bytes)?;
        Some(Room { bytes, _loan })
    }

    pub(crate) fn hold(&mut self, pull: Pull, room: Room) {
        self.pending_bytes += room.bytes;
        self.waiting.push((pull, room));
    }

    /// Each must find room anew, since its rows take far more than its keys did.
    pub(crate) fn take_waiting(&mut self) -> Vec<Pull> {
        self.pending_bytes -= self.waiting.iter().map(|(_, room)| room.bytes).sum::<usize>();
        self.waiting.drain(..).map(|(pull, _)| pull).collect()
    }

    pub(crate) fn begin_gathering(&mut self, ticket: Ticket, asker: Asker, room: Room) {
        self.pending_bytes += room.bytes;
        self.gathering.push_back((ticket, asker, room));
    }

    /// Who has asked for these rows, if they are still awaited. Short pulls may be done before earlier ones.
    pub(crate) fn finish_gathering(&mut self, ticket: Ticket) -> Option<(Asker, Room)> {
        let place = self.gathering.iter().position(|(ours, ..)| *ours == ticket)?;
        let (_, asker, room) = self.gathering.remove(place)?;
        self.pending_bytes -= room.bytes;
        Some((asker, room))
    }

    pub(crate) fn withhold(&mut self, since: Time, (asker, room): (Asker, Room), answer: Answer, index: u64) {
        self.pending_bytes += room.bytes;
        self.withheld.push_back(Withheld { asker, answer, index, since, room });
    }

    /// The index that it waits for, and since when.
    pub(crate) fn oldest_withheld(&self) -> Option<(u64, Time)> {
        self.withheld.front().map(|it| (it.index, it.since))
    }

    /// The oldest that is withheld.
    pub(crate) fn release(&mut self) -> Option<(Asker, Answer)> {
        let Withheld { asker, answer, room, .. } = self.withheld.pop_front()?;
        self.pending_bytes -= room.bytes;
        Some((asker, answer))
    }
}

fn measure_keys(keys: &[u8], tables: &TableSet, max_bytes: usize) -> Result<(usize, usize), Refusal> {
    if let Some(left_out_over_bytes) = codec::left_out(keys) {
        return Err(Refusal::TooLarge { max_bytes: left_out_over_bytes.min(max_bytes as u64) });
    }
    let (mut rows, mut bytes) = (0, 0);
    for section in batch::sections(keys) {
        let section = section.map_err(|error| Refusal::Invalid(error.to_string()))?;
        let table = tables.get(section.table).ok_or(Refusal::TableDropped(section.table))?;
        if section.dim != 0 {
            return Err(Refusal::Invalid("a pull carries IDs and no values".into()));
        }
        rows += section.ids.len();
        bytes += section.ids.len() * table.spec.wire_words() as usize * size_of::<f32>();
    }
    if keys.len() + bytes > max_bytes {
        return Err(Refusal::TooLarge { max_bytes: max_bytes as u64 });
    }
    Ok((rows, bytes))
}
