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
mod losses;
mod requests;
mod reserved;
mod room;
mod share;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use embedps_protocol::{Batch, Refusal, WriterState, WriterTag, check_writer_name};
use embedps_table::{TableId, TableSet};
use serde::{Deserialize, Serialize};

pub(crate) use self::ids::Ids;
pub(crate) use self::losses::Gains;
use self::reserved::Reserved;
pub(crate) use self::share::Addition;
use super::stairs::Stairs;

const _: () = assert!(2 * size_of::<(Arc<str>, Writer)>() + 48 <= WriterState::BYTES);
const POSITION_BYTES: usize = WriterState::POSITION_BYTES;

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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Writer {
    holder: Option<u64>,
    /// The index of the entry that made it the holder.
    taken: u64,
    /// See [`embedps_protocol::WriterPage::births`].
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
