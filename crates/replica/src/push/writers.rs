//! Exactly once across a worker's restart: a shard skips a writer's batches below its position.
//!
//! A position never passes a batch that the shard lacks, because each batch names the position that it follows. Only the
//! process that last took a name may push under it, and no answer gives its key away. After `embedps recover` no process does.
//!
//! Writers are part of the replicated state. Nothing but a request forgets one, since its batches would then count again.
//! So when their room is full, new names are refused. What a restore brings is let in beyond that room. A name that it has
//! brought is a *stray* if nobody has taken it by the time that its tables are gone. That has no batch to guard, and goes too.
//!
//! Even a restore's room ends. The writers that find none are stopped all together, by the [name](WriterState::UNLISTED)
//! that stands for them and always has room.

mod ids;
mod reserved;
mod share;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use embedps_protocol::{
    Batch, Command, Level, Refusal, WriterOp, WriterPage, WriterState, WriterTag, check_writer_name,
    fingerprint,
};
use embedps_table::{TableId, TableSet};
use serde::{Deserialize, Serialize};

pub(crate) use self::ids::Ids;
use self::reserved::Reserved;
pub(crate) use self::share::Addition;
use super::stairs::Stairs;

const _: () = assert!(2 * size_of::<(Arc<str>, Writer)>() + 48 <= WriterState::BYTES);
const POSITION_BYTES: usize = WriterState::POSITION_BYTES;
/// Writers may take one part in so many of what the shard's sessions may...
const SHARE: usize = 4;
/// ...up to this.
const MAX_BYTES: usize = 16 << 20;
/// That leaves each name positions in so many tables.
const TABLES_WITHIN_SHARE: usize = 2;
/// For more tables the room grows, up to what the sessions may take, and up to this.
const MAX_GROWN_BYTES: usize = 3 * MAX_BYTES;
/// What a restore may raise them to. That still fits in the head of a checkpoint or a copy.
const MAX_RESTORED_BYTES: usize = 4 * MAX_BYTES;
/// More than a cluster has tables, with those of a restore.
const MAX_UNLISTED_POSITIONS: usize = 16 << 10;
/// A list ends with the writer that takes it beyond this.
const PAGE_BYTES: usize = 64 << 10;
/// So many fit in an entry, even with a position in every table.
const STOPS_PER_ENTRY: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Writers {
    by_name: BTreeMap<Arc<str>, Writer>,
    /// The index of the last entry that forgot a name. It stands in for `taken` of the names that are unknown.
    forgotten: u64,
    bytes: usize,
    max_bytes: usize,
    /// Where some rows are beyond a position.
    #[serde(skip)]
    pub(crate) stairs: Stairs,
    /// `bytes` counts these as positions.
    #[serde(skip)]
    reserved: Reserved,
    /// From level 3 on.
    #[serde(skip)]
    pub(crate) ids: Option<Ids>,
}

/// What the first level lacks, so that the state encodes it apart.
#[derive(Serialize, Deserialize)]
pub(crate) struct Additions {
    stairs: Stairs,
    /// In order of name.
    births: Vec<u64>,
    reserved: Reserved,
}

/// What a checkpoint's pieces hold of the writers, beyond what its head says.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gains {
    /// What the head says of these names is void. Their steps came afterwards.
    pub(crate) forgotten: BTreeSet<Arc<str>>,
    pub(crate) stairs: Stairs,
    /// The tables that may hold parts of any writer's batches.
    pub(crate) unknown: BTreeSet<TableId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Writer {
    holder: Option<u64>,
    /// The index of the entry that made it the holder.
    taken: u64,
    /// See [`WriterPage::births`].
    #[serde(skip)]
    born: u64,
    /// In order of ID.
    positions: Vec<(TableId, u64)>,
}

impl Writer {
    fn position(&self, table: TableId) -> Option<u64> {
        self.positions.binary_search_by_key(&table, |(table, _)| *table).ok().map(|at| self.positions[at].1)
    }

    fn is_stray(&self, tables: &TableSet) -> bool {
        self.holder.is_none() && self.positions.iter().all(|(table, _)| tables.has_dropped(*table))
    }

    fn bytes(&self, name: &str) -> usize {
        WriterState::room_bytes(name, self.positions.len())
    }

    fn state(&self, name: &Arc<str>) -> WriterState {
        WriterState { name: name.clone(), holder: None, positions: self.positions.clone() }
    }
}

impl Writers {
    pub(crate) fn memory_bytes(&self) -> usize {
        let id_bytes = self.ids.as_ref().map_or(0, Ids::memory_bytes);
        self.bytes + self.stairs.memory_bytes() + self.reserved.memory_bytes() + id_bytes
    }

    pub(crate) fn additions(&self) -> Option<Additions> {
        let births = self.by_name.values().map(|writer| writer.born);
        (!self.stairs.is_empty() || !self.reserved.is_empty() || births.clone().any(|born| born > 0)).then(
            || Additions {
                stairs: self.stairs.clone(),
                births: births.collect(),
                reserved: self.reserved.clone(),
            },
        )
    }

    pub(crate) fn set_additions(&mut self, Additions { stairs, births, reserved }: Additions) {
        (self.stairs, self.reserved) = (stairs, reserved);
        self.by_name.values_mut().zip(births).for_each(|(writer, born)| writer.born = born);
    }

    /// Level 1 noted no births. If a name was forgotten there, that was before it was last taken, and no later than `forgotten`.
    pub(crate) fn bound_births(&mut self) {
        self.by_name.values_mut().for_each(|writer| writer.born = writer.taken.min(self.forgotten));
    }

    /// As [`Self::apply`]. From level 2 on, it notes when a name may have begun to stand for other batches.
    pub(crate) fn apply_at(
        &mut self,
        level: Level,
        index: u64,
        op: &WriterOp,
        max_bytes: u32,
    ) -> Result<WriterPage, Refusal> {
        let new = match op {
            WriterOp::Take { name, .. } | WriterOp::TakeId { name, .. }
                if self.forgotten > 0 && !self.by_name.contains_key(name) =>
            {
                Some(name)
            }
            // The shard's log may come to level 2 later than its leader's node.
            WriterOp::Reserve { name, .. } if level == Level::FIRST => {
                return self.apply(index, &WriterOp::Look { name: name.clone() }, max_bytes);
            }
            _ => None,
        };
        let page = self.apply(index, op, max_bytes);
        if let Some(writer) = new.filter(|_| level > Level::FIRST).and_then(|name| self.by_name.get_mut(name))
        {
            writer.born = index;
        }
        page
    }

    fn usual_room_bytes(session_bytes: usize, writers: usize, tables: usize) -> usize {
        let position_bytes = writers * tables.saturating_sub(TABLES_WITHIN_SHARE) * POSITION_BYTES;
        // A quarter must stay free, and a team gets only a part of the rest.
        let wanted_bytes = (session_bytes / SHARE).min(MAX_BYTES) + 2 * position_bytes;
        wanted_bytes.min(session_bytes).min(MAX_GROWN_BYTES)
    }

    /// The room that a leader gives all writers with this request, in a shard that has so much for sessions.
    ///
    /// A restore has checked the nodes' memory, so what it brings is let in. That does not count against the others until its
    /// tables are in place, and never if it fails. A team's has a [bound of its own](share).
    pub(crate) fn room_bytes(&self, op: &WriterOp, session_bytes: usize, tables: &TableSet) -> u32 {
        let exempt_bytes = match op {
            WriterOp::Raise { writers } => self.bytes + WriterState::room_bytes_of(writers),
            _ => self.exempt_bytes(tables, |_| true),
        };
        let usual_bytes = Self::usual_room_bytes(session_bytes, self.by_name.len(), tables.visible().count());
        // Names must find a quarter of the room free.
        (usual_bytes + exempt_bytes.div_ceil(3) * 4).min(MAX_RESTORED_BYTES) as u32
    }

    /// Of the positions in staged tables, of the names that have no others and were never taken, and of the unlisted writers.
    fn exempt_bytes(&self, tables: &TableSet, counts: impl Fn(&str) -> bool) -> usize {
        // One restore's tables have IDs in a row.
        let mut staged = tables.tables.iter().filter(|table| table.staged.is_some()).map(|table| table.id);
        let ends = staged.next().map(|first| (first, staged.next_back().unwrap_or(first)));
        let bytes = |(name, writer @ Writer { holder, positions, .. }): (&Arc<str>, &Writer)| {
            let count = ends.map_or(0, |(first, last)| {
                positions.partition_point(|(id, _)| *id <= last)
                    - positions.partition_point(|(id, _)| *id < first)
            });
            if (holder.is_none() && count == positions.len()) || **name == *WriterState::UNLISTED {
                writer.bytes(name)
            } else {
                count * POSITION_BYTES
            }
        };
        self.by_name.iter().filter(|(name, _)| counts(name)).map(bytes).sum()
    }

    /// The writers whose names come after this one, without their holders.
    pub(crate) fn after(&self, name: &str) -> impl Iterator<Item = WriterState> + use<'_> {
        let later = self.by_name.range::<str, _>((Bound::Excluded(name), Bound::Unbounded));
        later.map(|(name, writer)| writer.state(name))
    }

    /// All writers, for a snapshot. That has one position for a table of a shard, so one with stairs is unknown.
    pub(crate) fn for_snapshot(&self) -> impl Iterator<Item = WriterState> {
        self.after("").map(|mut writer| {
            let uneven =
                writer.positions.iter_mut().filter(|(id, _)| !self.stairs.of(*id, &writer.name).is_empty());
            uneven.for_each(|(_, position)| *position = Batch::UNKNOWN_POSITION);
            writer
        })
    }

    /// About what the answer to this request will take.
    pub(crate) fn answer_bytes(&self, op: &WriterOp) -> usize {
        match op {
            WriterOp::Look { name }
            | WriterOp::Take { name, .. }
            | WriterOp::TakeId { name, .. }
            | WriterOp::Forget { name, .. }
            | WriterOp::ForgetId { name, .. }
            | WriterOp::Reserve { name, .. } => {
                let own = self.by_name.get(name).map_or(0, |writer| writer.positions.len());
                (own + self.unlisted_tables().count()) * size_of::<(TableId, u64)>()
            }
            WriterOp::List { .. } => PAGE_BYTES,
            WriterOp::Raise { .. } | WriterOp::ForgetUnlisted { .. } => 0,
        }
    }

    /// Carries out the entry at `index`.
    pub(crate) fn apply(&mut self, index: u64, op: &WriterOp, max_bytes: u32) -> Result<WriterPage, Refusal> {
        self.max_bytes = max_bytes as usize;
        let mut page = WriterPage { index, writers: Vec::new(), more: false, births: Vec::new(), id: 0 };
        let name = match op {
            WriterOp::Look { name } => name,
            WriterOp::Reserve { name, holder, tables } => {
                if self.held_by(name, *holder).is_some() {
                    let mut new = BTreeSet::from_iter(self.without_room(name, tables.iter().copied()));
                    // The writer is stopped in those, and must hear that reason.
                    self.unlisted_tables().for_each(|table| _ = new.remove(&table));
                    self.check_room_for(name, new.iter().copied())?;
                    self.bytes += new.len() * POSITION_BYTES;
                    self.reserved.add(name, new);
                }
                name
            }
            WriterOp::Take { name, holder, seen } | WriterOp::TakeId { name, holder, seen, .. } => {
                if self.changed_hands(name) <= *seen {
                    let writer = self.enrol(name, false)?;
                    (writer.holder, writer.taken) = (Some(*holder), index);
                    if let (WriterOp::TakeId { ids: all, .. }, Some(ids)) = (op, &mut self.ids)
                        && ids.agree(name, *all)
                    {
                        self.stop_one(name);
                    }
                }
                name
            }
            WriterOp::Forget { name, seen } | WriterOp::ForgetId { name, seen, .. } => {
                if self.changed_hands(name) <= *seen {
                    self.remove(name, if let WriterOp::ForgetId { next_id, .. } = op { *next_id } else { 0 });
                    self.forgotten = index;
                }
                name
            }
            WriterOp::ForgetUnlisted { tables } => {
                if let Some(Writer { positions, .. }) = self.by_name.get_mut(WriterState::UNLISTED) {
                    let tables = BTreeSet::from_iter(tables);
                    let forgotten = positions.extract_if(.., |(table, _)| tables.contains(&*table)).count();
                    positions.shrink_to_fit();
                    self.bytes = self.bytes.saturating_sub(forgotten * POSITION_BYTES);
                }
                return Ok(page);
            }
            WriterOp::List { after } => {
                let (mut rest, mut bytes) = (self.after(after), 0);
                while bytes < PAGE_BYTES
                    && let Some(writer) = rest.next()
                {
                    bytes += self.by_name[&writer.name].bytes(&writer.name);
                    page.births.push(self.by_name[&writer.name].born);
                    page.writers.push(writer);
                }
                page.more = rest.next().is_some();
                return Ok(page);
            }
            WriterOp::Raise { writers } => {
                for WriterState { name, positions, .. } in writers {
                    let is_exempt = **name == *WriterState::UNLISTED;
                    self.enrol(name, is_exempt)?;
                    for (table, position) in positions {
                        let writer = &self.by_name[name];
                        if !is_exempt || writer.positions.len() >= MAX_UNLISTED_POSITIONS {
                            self.check_room_for(name, [*table].into_iter())?;
                        }
                        self.raise(name, *table, (*position).min(Batch::UNKNOWN_POSITION));
                    }
                }
                return Ok(page);
            }
        };
        page.id = self.id_of(name);
        page.writers.extend(self.by_name.get(name).map(|writer| {
            let mut state = WriterState { holder: writer.holder.map(fingerprint), ..writer.state(name) };
            let unknown = self.unlisted_tables().filter(|table| writer.position(*table).is_none());
            state.positions.extend(unknown.map(|table| (table, Batch::UNKNOWN_POSITION)));
            state.positions.sort_unstable();
            state
        }));
        Ok(page)
    }

    /// Those that may hold batches of a writer that has no position in them.
    fn unlisted_tables(&self) -> impl Iterator<Item = TableId> {
        let positions = self.by_name.get(WriterState::UNLISTED).into_iter().flat_map(|it| &it.positions);
        positions.filter(|(_, position)| *position == Batch::UNKNOWN_POSITION).map(|(table, _)| *table)
    }

    /// The tables in which the shard has this push already, or why it must not be applied.
    pub(crate) fn judge(&self, tag: &WriterTag) -> Result<Vec<TableId>, Refusal> {
        let writer = self.held_by(&tag.name, tag.holder);
        let (writer, Some(batch)) = (writer.ok_or(Refusal::Fenced)?, &tag.batch) else {
            return Ok(Vec::new());
        };
        let mut held = Vec::new();
        for (table, follows) in &batch.tables {
            let unknown = || self.unlisted_tables().any(|it| it == *table).then_some(Batch::UNKNOWN_POSITION);
            match writer.position(*table).or_else(unknown).unwrap_or(0) {
                Batch::UNKNOWN_POSITION => return Err(Refusal::UnknownPosition),
                position if position > batch.number => held.push(*table),
                position if position < *follows => return Err(Refusal::LacksBatch { position }),
                _ => {}
            }
        }
        self.check_room_for(&tag.name, batch.tables.iter().map(|(table, _)| *table))?;
        Ok(held)
    }

    /// A push that [`Self::judge`] let through has been applied.
    pub(crate) fn advance(&mut self, tag: &WriterTag) {
        let Some(batch) = &tag.batch else { return };
        batch
            .tables
            .iter()
            .for_each(|(table, _)| self.raise(&tag.name, *table, batch.number.saturating_add(1)));
    }

    /// Makes the positions true of a checkpoint's rows, which no log will even out. Those that would need more than
    /// `max_steps` become unknown.
    pub(crate) fn take_in(&mut self, Gains { forgotten, stairs, unknown }: Gains, max_steps: usize) {
        forgotten.iter().for_each(|name| self.remove(name, 0));
        for ((table, name), steps) in stairs.into_lists() {
            if self.enrol(&name, true).is_err() {
                continue;
            }
            let is_unlisted = self.unlisted_tables().any(|it| it == table);
            let first = steps.first().filter(|step| step.hash == 0).map_or(0, |step| step.position);
            let is_even = steps.iter().all(|step| step.hash == 0);
            let fits = self.stairs.steps().saturating_add(steps.len()) <= max_steps;
            let is_known =
                is_even || (fits && !(is_unlisted && self.by_name[&name].position(table).is_none()));
            steps.into_iter().for_each(|step| self.stairs.add(table, &name, step));
            self.raise(&name, table, if is_known { first } else { Batch::UNKNOWN_POSITION });
        }
        self.lose_track(|table| unknown.contains(&table));
        let unlisted = Arc::from(WriterState::UNLISTED);
        if !unknown.is_empty() && self.enrol(&unlisted, true).is_ok() {
            unknown.iter().for_each(|table| self.raise(&unlisted, *table, Batch::UNKNOWN_POSITION));
        }
    }

    /// Stops the writers that have positions in these tables.
    pub(crate) fn lose_track(&mut self, is_lost: impl Fn(TableId) -> bool) {
        let positions = self.by_name.values_mut().flat_map(|writer| &mut writer.positions);
        positions.filter(|(table, _)| is_lost(*table)).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|table, _| is_lost(table));
    }

    /// Takes every name from its holder, as a history begins at `index`. The entries that were lost may have fenced any of them.
    pub(crate) fn fence_all(&mut self, index: u64) {
        self.by_name.values_mut().for_each(|writer| (writer.holder, writer.taken) = (None, index));
        self.bytes = self.bytes.saturating_sub(self.reserved.remove_tables(|_| true) * POSITION_BYTES);
    }

    /// Makes all positions of these writers unknown.
    pub(crate) fn stop(&mut self, is_stopped: impl Fn(&str) -> bool) {
        let stopped = self.by_name.iter_mut().filter(|(name, _)| is_stopped(name));
        stopped.flat_map(|(_, it)| &mut it.positions).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|_, name| is_stopped(name));
    }

    fn stop_one(&mut self, name: &str) {
        let positions = self.by_name.get_mut(name).into_iter().flat_map(|writer| &mut writer.positions);
        positions.for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|_, of| of == name);
    }

    /// The entries that do as [`Self::stop`], in a group that runs.
    pub(crate) fn stopping(&self, is_stopped: impl Fn(&str) -> bool) -> Vec<Command> {
        let mut all =
            Vec::from_iter(self.after("").filter(|it| !it.positions.is_empty() && is_stopped(&it.name)));
        all.iter_mut().flat_map(|it| &mut it.positions).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        let ops = all.chunks(STOPS_PER_ENTRY).map(|some| WriterOp::Raise { writers: some.into() });
        ops.map(|op| Command::Writers { op: op.into(), max_bytes: self.max_bytes as u32 }).collect()
    }

    /// Positions go with their tables. Those of a table that the shard has yet to hear of stay.
    pub(crate) fn follow_tables(&mut self, tables: &TableSet) {
        self.stairs.remove(|table, _| tables.has_dropped(table));
        let released = self.reserved.remove_tables(|table| tables.has_dropped(table));
        self.bytes = self.bytes.saturating_sub(released * POSITION_BYTES);
        for writer in self.by_name.values_mut() {
            let dropped = writer.positions.extract_if(.., |(table, _)| tables.has_dropped(*table)).count();
            writer.positions.shrink_to_fit();
            self.bytes = self.bytes.saturating_sub(dropped * POSITION_BYTES);
        }
    }

    pub(crate) fn has_strays(&self, tables: &TableSet) -> bool {
        self.by_name.values().any(|writer| writer.is_stray(tables))
    }

    /// Their `taken` is at most `forgotten`, which stands in for it from here on.
    pub(crate) fn forget_strays(&mut self, tables: &TableSet) {
        for (name, writer) in self.by_name.extract_if(.., |_, writer| writer.is_stray(tables)) {
            self.bytes = self.bytes.saturating_sub(writer.bytes(&name));
            self.ids.iter_mut().for_each(|ids| ids.release(&name));
        }
    }

    fn id_of(&self, name: &str) -> u64 {
        let id = if self.by_name.contains_key(name) { Ids::of_writer } else { Ids::of_unused };
        self.ids.as_ref().map_or(0, |ids| id(ids, name))
    }

    /// The name's next ID is at least `next_id`.
    fn remove(&mut self, name: &str, next_id: u64) {
        let own_next_id = self.id_of(name).saturating_add(self.by_name.contains_key(name).into());
        self.ids.iter_mut().for_each(|ids| ids.forget(name, next_id.max(own_next_id)));
        let freed_bytes = self.by_name.remove(name).map_or(0, |writer| writer.bytes(name));
        self.bytes =
            self.bytes.saturating_sub(freed_bytes + self.reserved.remove_writer(name) * POSITION_BYTES);
        self.stairs.remove(|_, of| of == name);
    }

    fn changed_hands(&self, name: &str) -> u64 {
        self.by_name.get(name).map_or(self.forgotten, |writer| writer.taken)
    }

    fn enrol(&mut self, name: &Arc<str>, is_exempt: bool) -> Result<&mut Writer, Refusal> {
        let new = Writer { holder: None, taken: self.forgotten, born: 0, positions: Vec::new() };
        if !self.by_name.contains_key(name) {
            check_writer_name(name).map_err(Refusal::Invalid)?;
            // The last quarter is kept for the positions of those that are let in.
            if !is_exempt && self.bytes + new.bytes(name) > self.max_bytes / 4 * 3 {
                return Err(Refusal::TooManyWriters);
            }
            self.bytes += new.bytes(name);
            self.ids.iter_mut().for_each(|ids| ids.enrol(name));
        }
        Ok(self.by_name.entry(name.clone()).or_insert(new))
    }

    fn held_by(&self, name: &str, holder: u64) -> Option<&Writer> {
        self.by_name.get(name).filter(|writer| writer.holder == Some(holder))
    }

    /// Those in which the writer has neither a position nor a reservation.
    fn without_room(
        &self,
        name: &str,
        tables: impl Iterator<Item = TableId>,
    ) -> impl Iterator<Item = TableId> {
        let (writer, reserved) = (self.by_name.get(name), self.reserved.of(name));
        tables.filter(move |id| {
            writer.and_then(|it| it.position(*id)).is_none() && reserved.binary_search(id).is_err()
        })
    }

    fn check_room_for(&self, name: &str, tables: impl Iterator<Item = TableId>) -> Result<(), Refusal> {
        let new = self.without_room(name, tables).count();
        let fits = new == 0 || self.bytes + new * POSITION_BYTES <= self.max_bytes;
        fits.then_some(()).ok_or(Refusal::TooManyWriters)
    }

    fn raise(&mut self, name: &Arc<str>, table: TableId, position: u64) {
        self.stairs.pass(table, name, position);
        let Some(Writer { positions, .. }) = self.by_name.get_mut(name) else { return };
        match positions.binary_search_by_key(&table, |(table, _)| *table) {
            Ok(at) => positions[at].1 = positions[at].1.max(position),
            Err(at) => {
                positions.reserve_exact(1);
                positions.insert(at, (table, position));
                if !self.reserved.take(name, table) {
                    self.bytes += POSITION_BYTES;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::codec::encoded_bytes;

    use super::*;

    const ROOM_BYTES: u32 = 200_000;
    const USERS: TableId = TableId(1);
    const VIDEOS: TableId = TableId(2);

    fn take(writers: &mut Writers, index: u64, holder: u64, seen: u64) -> bool {
        let page = writers.apply(index, &WriterOp::Take { name: "w".into(), holder, seen }, ROOM_BYTES);
        page.unwrap().writers.iter().any(|writer| writer.holder == Some(fingerprint(holder)))
    }

    fn push(
        writers: &mut Writers,
        holder: u64,
        number: u64,
        tables: &[(TableId, u64)],
    ) -> Result<Vec<TableId>, Refusal> {
        let tag =
            WriterTag { name: "w".into(), holder, batch: Some(Batch { number, tables: tables.into() }) };
        writers.judge(&tag).inspect(|_| writers.advance(&tag))
    }

    #[test]
    fn a_reservation_holds_room_for_the_first_batch_until_its_table_or_writer_goes() {
        let reserve = |writers: &mut Writers, holder, tables: &[TableId], max_bytes| {
            let op = WriterOp::Reserve { name: "w".into(), holder, tables: tables.into() };
            writers.apply_at(Level::SECOND, 3, &op, max_bytes).map(|_| writers.bytes)
        };
        let writers = &mut Writers::default();
        assert!(take(writers, 2, 7, 1));
        let bytes = |positions| WriterState::room_bytes("w", positions);
        assert_eq!(reserve(writers, 8, &[USERS], ROOM_BYTES), Ok(bytes(0)), "it is fenced");
        assert_eq!(reserve(writers, 7, &[USERS], 0), Err(Refusal::TooManyWriters));
        assert_eq!(reserve(writers, 7, &[VIDEOS, USERS, VIDEOS], ROOM_BYTES), Ok(bytes(2)));
        assert_eq!(reserve(writers, 7, &[USERS], 0), Ok(bytes(2)));
        assert!(writers.for_snapshot().all(|it| it.positions.is_empty()));

        let loaded = &mut postcard::from_bytes::<Writers>(&postcard::to_stdvec(writers).unwrap()).unwrap();
        loaded.set_additions(writers.additions().unwrap());
        assert_eq!((push(loaded, 7, 0, &[(USERS, 0)]), loaded.bytes), (Ok(vec![]), bytes(2)));
        assert_eq!(push(loaded, 7, 0, &[(TableId(3), 0)]), Err(Refusal::TooManyWriters));
        loaded.follow_tables(&TableSet { version: 9, tables: Vec::new() });
        assert_eq!(loaded.memory_bytes(), bytes(0));
        writers.remove("w", 0);
        assert_eq!(writers.memory_bytes(), 0);
    }

    #[test]
    fn a_new_process_fences_the_old_one_and_skips_its_batches_table_by_table() {
        let writers = &mut Writers::default();
        assert!(take(writers, 2, 7, 1));
        assert_eq!(push(writers, 7, 10, &[(USERS, 0)]), Ok(vec![]));
        assert!(take(writers, 4, 8, 3));
        assert_eq!(push(writers, 7, 10, &[(VIDEOS, 0)]), Err(Refusal::Fenced));
        assert_eq!(push(writers, 8, 0, &[(USERS, 11), (VIDEOS, 0)]), Ok(vec![USERS]));
        assert_eq!(push(writers, 8, 10, &[(USERS, 11), (VIDEOS, 1)]), Ok(vec![USERS]));
        assert_eq!(push(writers, 8, 11, &[(USERS, 11), (VIDEOS, 11)]), Ok(vec![]));
    }

    #[test]
    fn three_thousand_writers_have_room_for_200_tables() {
        let spec = crate::testing::Scene::new().map_mut().tables.tables[0].spec;
        let table = |id: u64| embedps_table::Table::new(TableId(id), id.to_string(), spec);
        let tables = TableSet { version: 200, tables: (1..=200).map(table).collect() };
        let (mut writers, names) =
            (Writers::default(), (0..3000).map(|nth| Arc::<str>::from(format!("rank-{nth}"))));
        for name in names.clone() {
            // A node of 16 GiB with 128 replicas has that much for each.
            writers.max_bytes =
                writers.room_bytes(&WriterOp::Look { name: name.clone() }, 26 << 20, &tables) as usize;
            writers.enrol(&name, false).unwrap().holder = Some(1);
        }
        for name in names {
            let batch = Batch { number: 0, tables: tables.tables.iter().map(|it| (it.id, 0)).collect() };
            let tag = WriterTag { name, holder: 1, batch: Some(batch) };
            writers.judge(&tag).unwrap();
            writers.advance(&tag);
        }
    }

    #[test]
    fn no_batch_overtakes_one_that_the_shard_lacks() {
        let writers = &mut Writers::default();
        take(writers, 2, 7, 1);
        push(writers, 7, 10, &[(USERS, 0)]).unwrap();
        assert_eq!(push(writers, 7, 30, &[(USERS, 21)]), Err(Refusal::LacksBatch { position: 11 }));
        assert_eq!(push(writers, 7, 20, &[(USERS, 11)]), Ok(vec![]));
    }

    #[test]
    fn no_batch_is_taken_or_skipped_at_an_unknown_position_until_the_writer_is_forgotten() {
        let (writers, positions) = (&mut Writers::default(), vec![(USERS, Batch::UNKNOWN_POSITION)]);
        let raise =
            WriterOp::Raise { writers: vec![WriterState { name: "w".into(), holder: None, positions }] };
        writers.apply(1, &raise, ROOM_BYTES).unwrap();
        take(writers, 3, 7, 2);
        for number in [0, Batch::MAX_NUMBER] {
            let outcome = push(writers, 7, number, &[(USERS, 0), (VIDEOS, 0)]);
            assert_eq!(outcome, Err(Refusal::UnknownPosition), "a batch passes for saved");
        }
        assert_eq!(push(writers, 7, 0, &[(VIDEOS, 0)]), Ok(vec![]));
        writers.apply(5, &WriterOp::Forget { name: "w".into(), seen: 4 }, ROOM_BYTES).unwrap();
        take(writers, 7, 8, 6);
        assert_eq!(push(writers, 8, 0, &[(USERS, 0)]), Ok(vec![]));
    }

    #[test]
    fn a_full_shard_stops_the_writers_that_it_has_no_room_for_until_it_is_told_to_forget_them() {
        let writers = &mut Writers::default();
        take(writers, 2, 7, 1);
        push(writers, 7, 10, &[(VIDEOS, 0)]).unwrap();
        let raise = WriterOp::Raise { writers: vec![WriterState::unlisted(&[USERS, VIDEOS].into())] };
        writers.apply(3, &raise, 0).unwrap();
        let page = writers.apply(4, &WriterOp::Look { name: "w".into() }, ROOM_BYTES).unwrap();
        assert_eq!(page.writers[0].positions, [(USERS, Batch::UNKNOWN_POSITION), (VIDEOS, 11)]);
        assert_eq!(push(writers, 7, 0, &[(USERS, 0)]), Err(Refusal::UnknownPosition), "it may count twice");
        assert_eq!(push(writers, 7, 11, &[(VIDEOS, 11)]), Ok(vec![]));
        let forget = WriterOp::Forget { name: WriterState::UNLISTED.into(), seen: 4 };
        writers.apply(5, &forget, ROOM_BYTES).unwrap();
        assert_eq!(push(writers, 7, 0, &[(USERS, 0)]), Ok(vec![]));
    }

    #[test]
    fn late_copies_neither_bring_back_a_holder_nor_forget_a_later_one() {
        let (writers, forget) = (&mut Writers::default(), WriterOp::Forget { name: "w".into(), seen: 5 });
        assert!(take(writers, 2, 7, 1) && take(writers, 4, 8, 3) && !take(writers, 5, 7, 1));
        assert_eq!(writers.apply(6, &forget, ROOM_BYTES).unwrap().writers, []);
        assert_eq!(writers.memory_bytes(), 0);
        assert!(!take(writers, 7, 8, 3) && take(writers, 9, 9, 8));
        let kept = writers.apply(10, &forget, ROOM_BYTES).unwrap().writers;
        assert_eq!(
            kept.first().and_then(|it| it.holder),
            Some(fingerprint(9)),
            "a later holder is forgotten"
        );
    }

    #[test]
    fn nobody_can_push_with_what_a_look_tells() {
        let writers = &mut Writers::default();
        take(writers, 2, 7, 1);
        let page = writers.apply(3, &WriterOp::Look { name: "w".into() }, ROOM_BYTES).unwrap();
        let told = page.writers[0].holder.unwrap();
        assert_eq!(push(writers, told, 10, &[(USERS, 0)]), Err(Refusal::Fenced), "the key is told");
    }

    #[test]
    fn a_full_shard_refuses_new_names_and_lists_all_the_others() {
        let mut writers = Writers::default();
        let mut enrol = |nth: u64| {
            let state = WriterState {
                name: nth.to_string().into(),
                holder: None,
                positions: vec![(USERS, u64::MAX)],
            };
            writers.apply(nth, &WriterOp::Raise { writers: vec![state] }, ROOM_BYTES)
        };
        let count = (0..).take_while(|nth| enrol(*nth).is_ok()).count();
        assert_eq!((enrol(u64::MAX), enrol(0).is_ok()), (Err(Refusal::TooManyWriters), true));
        assert!(
            2 * encoded_bytes(&writers) < writers.memory_bytes()
                && writers.memory_bytes() < ROOM_BYTES as usize
        );

        let (mut listed, mut pages) = (Vec::<WriterState>::new(), 0);
        loop {
            let after = listed.last().map_or("".into(), |last| last.name.clone());
            let page = writers.apply(0, &WriterOp::List { after }, ROOM_BYTES).unwrap();
            listed.extend(page.writers);
            pages += 1;
            if !page.more {
                break;
            }
        }
        assert!(listed.len() == count && pages > 1, "{} of {count} in {pages} pages", listed.len());
    }

    #[test]
    fn only_names_that_nobody_holds_and_whose_tables_are_gone_are_strays() {
        let (writers, tables) = (&mut Writers::default(), TableSet { version: USERS.0, tables: Vec::new() });
        let state = |(name, table): (&str, _)| WriterState {
            name: name.into(),
            holder: None,
            positions: vec![(table, 5)],
        };
        let raise = |states: &[_]| WriterOp::Raise { writers: states.iter().copied().map(state).collect() };
        writers.apply(1, &raise(&[("w", USERS), ("both", USERS), ("both", VIDEOS)]), ROOM_BYTES).unwrap();
        take(writers, 3, 7, 2);
        let before = writers.clone();
        assert!(!writers.has_strays(&tables), "a writer passes for a stray");
        writers.apply(4, &raise(&[("stray", USERS)]), ROOM_BYTES).unwrap();
        assert!(writers.has_strays(&tables));
        writers.forget_strays(&tables);
        assert_eq!(*writers, before);
    }

    #[test]
    fn positions_go_with_their_table_but_wait_for_one_that_is_still_to_come() {
        let writers = &mut Writers::default();
        take(writers, 2, 7, 1);
        let empty_bytes = writers.memory_bytes();
        push(writers, 7, 10, &[(USERS, 0), (VIDEOS, 0)]).unwrap();
        writers.follow_tables(&TableSet { version: USERS.0, tables: Vec::new() });
        assert_eq!(writers.after("").next().unwrap().positions, [(VIDEOS, 11)]);
        assert_eq!(writers.memory_bytes(), empty_bytes + POSITION_BYTES);
    }
}
