//! Assignments and deletions. They travel as pushes, so they keep their place among them, and a shard applies each whole and once.

use bytemuck::cast_slice;
use embedps_protocol::codec::MAX_PACKED_BYTES;
use embedps_protocol::{ShardId, WorkerMap};
use embedps_table::batch::{self, Action, HEADER_BYTES, Section};
use embedps_table::{Table, TableId, TableSpec, USE_FLOATS};

use super::{Payload, PushPlan, check_size};
use crate::Error;

/// What to do to some rows, past the optimizer.
#[derive(Clone, Copy, Debug)]
pub enum Edit<'a> {
    /// Sets the weights, a row for each ID, and starts the optimizer's state anew.
    Weights(&'a [f32]),
    /// Sets [whole rows](embedps_table::TableSpec::whole_row_floats).
    WholeRows(&'a [f32]),
    /// As that, with each row followed by its [use](USE_FLOATS).
    UsedRows(&'a [f32]),
    /// Sets how many pushes each ID has had towards its admission.
    Counts(&'a [f32]),
    /// Makes the IDs as if they had never been pushed.
    Delete,
}

impl<'a> Edit<'a> {
    /// Its action, the values for each ID, and all values.
    pub fn section(self, spec: &TableSpec) -> (Action, u32, &'a [f32]) {
        match self {
            Self::Weights(values) => (Action::Assign, spec.dim, values),
            Self::WholeRows(values) => (Action::Assign, spec.whole_row_floats(), values),
            Self::UsedRows(values) => (Action::Assign, spec.whole_row_floats() + USE_FLOATS, values),
            Self::Counts(values) => (Action::Count, 1, values),
            Self::Delete => (Action::Delete, 0, &[]),
        }
    }
}

impl PushPlan {
    /// Checks the edit, and splits it by shard. Of a repeated ID's values the last holds.
    pub fn edit(map: &WorkerMap, table: &Table, ids: &[u64], edit: Edit) -> Result<Self, Error> {
        Self::with_header(map, table, ids, edit, |table, dim, count| Action::Assign.header(table, dim, count))
    }

    /// As [`Self::edit`], for the rows of an [import](batch::is_import).
    pub fn import(map: &WorkerMap, table: &Table, ids: &[u64], edit: Edit) -> Result<Self, Error> {
        Self::with_header(map, table, ids, edit, batch::import_header)
    }

    /// As [`Self::import`], into a staged table that is to [evict none](Section::spares_rows) of them.
    pub fn import_sparing(map: &WorkerMap, table: &Table, ids: &[u64], edit: Edit) -> Result<Self, Error> {
        Self::with_header(map, table, ids, edit, batch::sparing_header)
    }

    fn with_header(
        map: &WorkerMap,
        table: &Table,
        ids: &[u64],
        edit: Edit,
        assignment: fn(TableId, u32, u32) -> [u8; HEADER_BYTES],
    ) -> Result<Self, Error> {
        let (action, dim, values) = edit.section(&table.spec);
        let invalid =
            |why: &str| Err(Error::Invalid(format!("cannot assign rows of {:?}: {why}", table.name)));
        let (width, all) = (
            dim as usize,
            Section {
                table: table.id,
                action,
                dim,
                ids: cast_slice(ids),
                values: cast_slice(values),
                rate_factor: None,
                refits_state: false,
                named_wire: None,
                is_lookup: false,
                spares_rows: false,
                packed_ids: &[],
            },
        );
        if values.len() != ids.len() * width {
            return invalid(&format!(
                "{} IDs need {dim} values each, not {} in all",
                ids.len(),
                values.len()
            ));
        } else if !all.is_finite(&table.spec) {
            return invalid("a value is NaN or infinite");
        } else if !all.has_sound_state(&table.spec) {
            return invalid("the optimizer's state has a negative sum of squares or count");
        }
        // Each ID is read once, because another thread of a Python program may change it meanwhile.
        let mut positions = vec![Vec::new(); map.shards.len()];
        for (at, id) in ids.iter().copied().enumerate() {
            positions[map.shard_of(id).0 as usize].push((at, id));
        }
        let mut batches = vec![Vec::new(); positions.len()];
        for (shard, positions) in positions.iter().enumerate().filter(|(_, positions)| !positions.is_empty())
        {
            let batch = &mut batches[shard];
            batch.reserve(check_size(shard, HEADER_BYTES + positions.len() * (8 + 4 * width))?);
            batch.extend(match action {
                Action::Assign => assignment(table.id, dim, positions.len() as u32),
                _ => action.header(table.id, dim, positions.len() as u32),
            });
            batch.extend(positions.iter().flat_map(|(_, id)| id.to_le_bytes()));
            positions
                .iter()
                .for_each(|(at, _)| batch.extend_from_slice(cast_slice(&values[at * width..][..width])));
        }
        let parts = (0..).map(ShardId).zip(batches).filter(|(_, batch)| !batch.is_empty());
        Ok(Self {
            tables: vec![table.clone()],
            parts: parts.map(|(shard, batch)| (shard, Payload::Own(batch.into()))).collect(),
            ..Self::empty(map)
        })
    }

    /// Packs the parts of a deletion that have a better chance so.
    pub(crate) fn pack_deletion(&mut self, map: &WorkerMap) {
        for (shard, part) in &mut self.parts {
            if part.len() as u64 > map.small_part_bytes(&map.shards[shard.0 as usize])
                && let Some(packed) = pack(&part.to_bytes())
            {
                *part = Payload::Own(packed.into());
            }
        }
    }
}

/// `None` unless the part is a deletion that gains by it.
fn pack(plain: &[u8]) -> Option<Vec<u8>> {
    let section = batch::sections(plain).flatten().next().filter(|it| it.action == Action::Delete)?;
    let mut ids = Vec::from_iter(section.each_id());
    ids.sort_unstable();
    ids.dedup();
    Some(batch::packed_deletion(section.table, ids))
        .filter(|it| it.len() <= plain.len().min(MAX_PACKED_BYTES))
}
