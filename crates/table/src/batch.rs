//! The flat form in which IDs and gradients travel from the client, through the log, to the rows.
//!
//! A batch is a run of sections, one for each table, all little-endian and with no alignment:
//!
//! ```text
//! table: u64 | dim: u16 | action: u16 | count: u32 | count x id: u64 | count x dim x value: f32
//! ```
//!
//! Gradients with a [factor for the learning rate](Section::rate_factor) have an action of their own, and
//! the factor follows their values as one more `f32`. One more bit of their action says that they
//! [go on from the weights](Section::refits_state).
//!
//! In a [packed deletion](packed_deletion), `count` is that of the words which its IDs take.
//!
//! The keys of a pull are a batch whose sections have `dim` 0. Its answer is the rows alone, in order.
//! Those rows and gradients are in a [`Wire`] form, in which `dim` counts words instead of floats. Two more bits of the
//! action [name that form](Section::wire), so that a table's can be altered while requests are under way.
//! The action's upper nine bits are a [link](Linker) to a later section, which changes no result.

pub use crate::division::divide;
use crate::hash::Order;
use crate::index::{LEAST_ROW_BYTES, MOST_ROW_BYTES, SPLITTING_ROW_BYTES};
pub use crate::keeper::{Keeper, keeping_only, unread_tables};
use crate::links;
pub use crate::links::Linker;
pub use crate::packed::packed_deletion;
use crate::packed::unpack;
pub use crate::page::Page;
use crate::work::MAX_LISTED_DELETIONS;
use crate::{Growth, Optimizer, Table, TableId, TableSet, TableSpec, USE_FLOATS, Wire};

/// The size of the fields in front of a section's IDs.
pub const HEADER_BYTES: usize = 16;

/// The action of an [update](Action::Update) that ends in a factor for the learning rate.
pub(crate) const SCHEDULED_UPDATE: u32 = 4;
/// The action of an [assignment](Action::Assign) that [is part of an import](is_import).
const IMPORT: u32 = 5;
/// The action of one that is part of an import, and [evicts nothing](Section::spares_rows).
const SPARING_IMPORT: u32 = 7;
/// Added to the action of an update that [refits the state](Section::refits_state).
const REFITS_STATE: u32 = 8;
/// The action of a [deletion](Action::Delete) whose IDs are [packed](Section::packed_ids).
pub(crate) const PACKED_DELETION: u32 = Action::Delete as u32 | 8;
/// The bits of an action that are not flags.
pub(crate) const CODE_MASK: u32 = 7;
/// Where an action has two bits that pick one of [`WIRES`].
const WIRE_SHIFT: u32 = 4;
const WIRES: [Option<Wire>; 4] = [None, Some(Wire::Float32), Some(Wire::Bfloat16), Some(Wire::Int8)];
/// Added to the action of keys that are [looked up](Section::is_lookup).
const LOOKUP: u32 = 64;

/// The first word of a [lookup's](Section::is_lookup) answer for an ID without a row. It is NaN in every wire form, and
/// so begins no row.
pub const ABSENT: [u8; 4] = [0xff; 4];

/// The bytes are not a run of whole sections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the batch is cut short or has bytes left over")]
pub struct Malformed;

/// What a section of a push does to each of its IDs, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Hands a gradient to the optimizer.
    Update = 0,
    /// Sets the row: its weights alone, or [the whole of it](TableSpec::whole_row_floats), or that and its [use](USE_FLOATS).
    Assign = 1,
    /// Deletes the row. There are no values.
    Delete = 2,
    /// Puts off the expiry of the row, if there is one, as a push would. There are no values.
    Keep = 3,
    /// Sets how many pushes an ID that awaits admission has had. That is its one value.
    Count = 6,
}

/// One table's part of a batch.
#[derive(Clone, Copy, Debug)]
pub struct Section<'a> {
    /// Whose rows these are.
    pub table: TableId,
    /// Of a push.
    pub action: Action,
    /// Values for each ID.
    pub dim: u32,
    /// The IDs, unless they are packed.
    pub ids: &'a [[u8; 8]],
    /// Those of a [packed deletion](packed_deletion).
    pub packed_ids: &'a [u8],
    /// `dim` values for each ID, row after row.
    pub values: &'a [[u8; 4]],
    /// What the table's learning rate is multiplied by for these gradients alone: where their worker's schedule stands.
    pub rate_factor: Option<f32>,
    /// Whether FTRL's state is first made to fit the row's weights. The pushes in logs of formats 5 and 6 did not ask for that,
    /// and must give the same bits at every replay.
    pub refits_state: bool,
    /// The pushes in logs of formats 5 and 6 name none.
    pub named_wire: Option<Wire>,
    /// Whether these keys ask for [`ABSENT`] in place of initial values.
    pub is_lookup: bool,
    /// Whether this assignment lets pools pass their parts of a capacity, as far as chance can make them. It needs level 2.
    pub spares_rows: bool,
}

/// Whether a learning rate may be multiplied by this.
pub fn is_rate_factor(factor: f32) -> bool {
    factor.is_finite() && factor >= 0.0
}

impl<'a> Section<'a> {
    /// What it takes in its batch.
    pub fn byte_len(&self) -> usize {
        let factor_bytes = self.rate_factor.map_or(0, |factor| size_of_val(&factor));
        HEADER_BYTES + size_of_val(self.ids) + self.packed_ids.len() + size_of_val(self.values) + factor_bytes
    }

    /// Its IDs, packed or not.
    pub fn each_id(&self) -> impl Iterator<Item = u64> + Clone + use<'a> {
        self.ids.iter().map(|id| u64::from_le_bytes(*id)).chain(unpack(self.packed_ids))
    }

    /// The same in runs, so that few are unpacked at a time.
    #[inline(always)]
    pub(crate) fn for_each_run(&self, mut visit: impl FnMut(&[[u8; 8]])) {
        if self.packed_ids.is_empty() {
            return visit(self.ids);
        }
        let mut ids = self.each_id().map(u64::to_le_bytes).peekable();
        while ids.peek().is_some() {
            visit(&Vec::from_iter(ids.by_ref().take(MAX_LISTED_DELETIONS)));
        }
    }

    /// The form of its gradients, or of the rows that its keys ask for.
    #[inline(always)]
    pub fn wire(&self, spec: &TableSpec) -> Wire {
        self.named_wire.unwrap_or(spec.wire)
    }

    /// What the rows that its keys ask for take.
    pub fn answer_bytes(&self, spec: &TableSpec) -> usize {
        self.ids.len() * self.wire(spec).words(spec.dim) as usize * size_of::<f32>()
    }

    /// The bytes that open other keys, which ask for their rows as these do.
    pub fn like_keys_header(&self, table: TableId, count: u32) -> [u8; HEADER_BYTES] {
        let flags = self.named_wire.map_or(0, wire_flags) | if self.is_lookup { LOOKUP } else { 0 };
        header(table, flags << 16, count)
    }

    /// The values of the ID at this position.
    #[inline(always)]
    pub(crate) fn row(&self, position: u32) -> &'a [[u8; 4]] {
        &self.values[position as usize * self.dim as usize..][..self.dim as usize]
    }

    /// Whether no value is NaN or infinite, if it [fits](Self::fits) such a table.
    pub fn is_finite(&self, spec: &TableSpec) -> bool {
        let wire = if self.action == Action::Update { self.wire(spec) } else { Wire::Float32 };
        wire.is_finite(self.values, self.dim as usize)
    }

    /// Whether it has as many values for each ID as its action needs in such a table.
    pub fn fits(&self, spec: &TableSpec) -> bool {
        match self.action {
            Action::Update => self.dim == self.wire(spec).words(spec.dim),
            Action::Assign => {
                [spec.dim, spec.whole_row_floats(), spec.whole_row_floats() + USE_FLOATS].contains(&self.dim)
            }
            Action::Count => self.dim == 1,
            Action::Delete | Action::Keep => self.dim == 0,
        }
    }

    /// Whether it [fits](Self::fits), and assigns no state that the optimizer could not go on from.
    pub fn has_sound_state(&self, spec: &TableSpec) -> bool {
        let mut rows = self.values.chunks_exact(self.dim.max(1) as usize);
        let is_sound = |row: &[[u8; 4]]| spec.has_sound_state(&row[spec.dim as usize..]);
        self.fits(spec) && (self.action != Action::Assign || rows.all(is_sound))
    }
}

impl Action {
    pub(crate) fn creates_rows(self) -> bool {
        matches!(self, Self::Update | Self::Assign)
    }

    /// The bytes that open a section with this action.
    pub fn header(self, table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
        header(table, dim | (self as u32) << 16, count)
    }
}

/// The bytes that open a section of keys or gradients.
pub fn header(table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
    (u128::from(table.0) | u128::from(dim) << 64 | u128::from(count) << 96).to_le_bytes()
}

/// The bytes that open a section of gradients which ends in a [factor](Section::rate_factor).
pub fn scheduled_header(table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
    header(table, dim | SCHEDULED_UPDATE << 16, count)
}

/// The bytes that open a worker's gradients for this table.
pub fn gradient_header(table: &Table, count: u32, has_factor: bool) -> [u8; HEADER_BYTES] {
    let flags = if matches!(table.spec.optimizer, Optimizer::Ftrl { .. }) { REFITS_STATE } else { 0 };
    let header = if has_factor { scheduled_header } else { header };
    header(table.id, table.spec.wire_words() | (flags | wire_flags(table.spec.wire)) << 16, count)
}

/// The bytes that open a worker's keys for this table, for a pull or a [lookup](Section::is_lookup).
pub fn keys_header(table: &Table, count: u32, is_lookup: bool) -> [u8; HEADER_BYTES] {
    header(table.id, (wire_flags(table.spec.wire) | if is_lookup { LOOKUP } else { 0 }) << 16, count)
}

fn wire_flags(wire: Wire) -> u32 {
    (wire as u32 + 1) << WIRE_SHIFT
}

/// The bytes that open the assignment of an [import](is_import).
pub fn import_header(table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
    header(table, dim | IMPORT << 16, count)
}

/// The same for one that [evicts nothing](Section::spares_rows).
pub fn sparing_header(table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
    header(table, dim | SPARING_IMPORT << 16, count)
}

/// Whether its rows may go into the last of a full node's room. They are applied like any others.
pub fn is_import(batch: &[u8]) -> bool {
    let action = batch.first_chunk().map(|header| u32::from((links::unlinked(*header) >> 80) as u16));
    matches!(action, Some(IMPORT | SPARING_IMPORT))
}

/// The sections of a batch. Nothing follows an error.
pub fn sections(mut batch: &[u8]) -> impl Iterator<Item = Result<Section<'_>, Malformed>> {
    std::iter::from_fn(move || {
        (!batch.is_empty()).then(|| {
            let (section, rest) = split_section(std::mem::take(&mut batch)).ok_or(Malformed)?;
            batch = rest;
            Ok(section)
        })
    })
}

/// What the batch adds to the memory of a shard that has so many rows, if every ID gets a new one.
pub fn most_growth(batch: &[u8], tables: &TableSet, held_rows: u64) -> Growth {
    let (mut find, mut growth, mut ids) = (tables.finder(), Growth::default(), 0);
    for section in sections(batch).flatten().filter(|section| section.action.creates_rows()) {
        let Some(table) = find(section.table) else { continue };
        let bytes = section.ids.len() as u64 * table.spec.row_memory_bytes();
        if table.has_reserved_room() {
            growth.reserved_bytes += bytes;
        } else {
            (growth.bytes, ids) = (growth.bytes + bytes, ids + section.ids.len() as u64);
        }
    }
    // They may make the index of the other rows double.
    growth.bytes += (ids * SPLITTING_ROW_BYTES).min(held_rows * (MOST_ROW_BYTES - LEAST_ROW_BYTES));
    growth
}

/// A batch that only [keeps](Action::Keep) the rows that this one names, in the tables whose rows expire.
pub fn keeping(batch: &[u8], tables: &TableSet) -> Vec<u8> {
    skipping(batch, tables, |_| true)
}

/// The batch, with what [`keeping`] makes of it in place of its sections for some tables.
pub fn skipping(batch: &[u8], tables: &TableSet, is_skipped: impl Fn(TableId) -> bool) -> Vec<u8> {
    let expires = |table| tables.get(table).is_some_and(|table| table.spec.expire_after_s.is_some());
    let mut rest = Vec::new();
    for (start, section) in located_sections(batch) {
        if !is_skipped(section.table) {
            rest.extend_from_slice(&batch[start..][..section.byte_len()]);
        } else if expires(section.table) {
            rest.extend(Action::Keep.header(section.table, 0, section.ids.len() as u32));
            rest.extend_from_slice(section.ids.as_flattened());
        }
    }
    rest
}

/// As [`skipping`], for each table's rows from some [hash](crate::Cursor::hash) on. `seed` is the cluster's.
pub fn skipping_from(
    batch: &[u8],
    tables: &TableSet,
    seed: u64,
    first_skipped: impl Fn(TableId) -> Option<u32>,
) -> Vec<u8> {
    let (order, mut parts) = (Order::new(seed), [Vec::new(), Vec::new()]);
    for (start, section) in located_sections(batch) {
        let first = first_skipped(section.table);
        let is_skipped = |id| first.is_some_and(|first| order.cursor_hash(id) >= first);
        divide(&batch[start..][..section.byte_len()], &mut parts, |id| is_skipped(id).into());
    }
    let [mut rest, skipped] = parts;
    rest.extend(keeping(&skipped, tables));
    rest
}

/// The sections that are well formed, each with where it starts.
pub(crate) fn located_sections(batch: &[u8]) -> impl Iterator<Item = (usize, Section<'_>)> {
    sections(batch)
        .flatten()
        .scan(0, |next, section| Some((std::mem::replace(next, *next + section.byte_len()), section)))
}

#[inline(always)]
pub(crate) fn split_section(bytes: &[u8]) -> Option<(Section<'_>, &[u8])> {
    let (header, rest) = bytes.split_first_chunk()?;
    links::follow(*header, bytes);
    let header = links::unlinked(*header);
    let (table, dim, count) = (TableId(header as u64), (header >> 64) as u32, (header >> 96) as usize);
    let (dim, flags) = (dim & 0xffff, dim >> 16);
    let (code, refits_state, is_lookup) = (flags & CODE_MASK, flags & REFITS_STATE != 0, flags & LOOKUP != 0);
    let named_wire = *WIRES.get((flags & !LOOKUP) as usize >> WIRE_SHIFT)?;
    let action = match code {
        SCHEDULED_UPDATE => Action::Update,
        IMPORT | SPARING_IMPORT => Action::Assign,
        _ if code == Action::Count as u32 => Action::Count,
        _ => *[Action::Update, Action::Assign, Action::Delete, Action::Keep].get(code as usize)?,
    };
    let (ids, rest) = rest.split_at_checked(count.checked_mul(8)?)?;
    let (values, rest) = rest.split_at_checked(count.checked_mul(dim as usize)?.checked_mul(4)?)?;
    let (rate_factor, rest) = match code {
        SCHEDULED_UPDATE => {
            rest.split_first_chunk().map(|(factor, rest)| (Some(f32::from_le_bytes(*factor)), rest))?
        }
        _ => (None, rest),
    };
    let is_packed = flags == PACKED_DELETION;
    let (ids, packed_ids) = ids.split_at(if is_packed { 0 } else { ids.len() });
    let (ids, values) = (ids.as_chunks().0, values.as_chunks().0);
    let section = Section {
        table,
        action,
        dim,
        ids,
        packed_ids,
        values,
        rate_factor,
        refits_state,
        named_wire,
        is_lookup,
        spares_rows: code == SPARING_IMPORT,
    };
    (action == Action::Update || flags == code || is_packed).then_some((section, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_factor_stays_with_its_section() {
        let scheduled =
            |table| [&scheduled_header(TableId(table), 1, 1)[..], &[7; 12], &0.5f32.to_le_bytes()].concat();
        let batch = [scheduled(1), scheduled(2)].concat();
        let factors = |batch| Vec::from_iter(sections(batch).map(|it| it.map(|it| it.rate_factor)));
        assert_eq!(factors(&batch), [Ok(Some(0.5)); 2]);
        assert_eq!(factors(&batch[..batch.len() - 4]), [Ok(Some(0.5)), Err(Malformed)]);
        assert_eq!(skipping(&batch, &TableSet::default(), |table| table == TableId(1)), scheduled(2));

        let mut keeper = Keeper::new(64);
        batch.chunks(3).for_each(|bytes| keeper.feed(bytes));
        let keep = |table| [&Action::Keep.header(TableId(table), 0, 1)[..], &[7; 8]].concat();
        assert_eq!(keeper.finish(), [keep(1), keep(2)].concat());
    }
}
