//! The answer to a scan: `next: u64 | the table's usage | rows | counts | uses`. `next` is beyond 32 bits on the last page.

use crate::batch::{Action, Malformed, Section, split_section};
use crate::{TableId, Tally, USE_FLOATS, Usage};

/// Some of a table's rows in one shard.
#[derive(Clone, Copy, Debug)]
pub struct Page<'a> {
    /// Whole rows, as an assignment.
    pub rows: Section<'a>,
    /// At a cut, [`USE_FLOATS`] for each of those, if the table has an expiry or a capacity. Otherwise none.
    pub uses: &'a [[u8; 4]],
    /// At a cut, the [counts](Action::Count) of the IDs in the page's range that await admission.
    pub counts: Section<'a>,
    /// Of all of the table in that shard, now.
    pub usage: Usage,
    /// The cursor's hash to go on from.
    pub next_hash: Option<u32>,
}

impl<'a> Page<'a> {
    /// Reads what [`crate::Rows::scan`] wrote.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (head, rest) = bytes.split_at_checked(size_of::<[u64; 7]>()).ok_or(Malformed)?;
        let [next, rows, bytes, reserved_bytes, deleted, evicted, expired]: [u64; 7] =
            bytemuck::pod_read_unaligned(head);
        let usage = Usage { rows, bytes, reserved_bytes, tally: Tally { deleted, evicted, expired } };
        let (rows, rest) = split_section(rest).ok_or(Malformed)?;
        let (counts, uses) = split_section(rest).filter(|(counts, _)| counts.dim == 1).ok_or(Malformed)?;
        if !uses.is_empty() && uses.len() != rows.ids.len() * USE_FLOATS as usize * size_of::<f32>() {
            return Err(Malformed);
        }
        Ok(Self { rows, uses: uses.as_chunks().0, counts, usage, next_hash: next.try_into().ok() })
    }

    /// What comes before the rows.
    pub(crate) fn head(next_hash: Option<u32>, usage: Usage) -> Vec<u8> {
        let Usage { rows, bytes, reserved_bytes, tally: Tally { deleted, evicted, expired } } = usage;
        let next = next_hash.map_or(u64::MAX, u64::from);
        bytemuck::bytes_of(&[next, rows, bytes, reserved_bytes, deleted, evicted, expired]).to_vec()
    }

    pub(crate) fn write_counts(table: TableId, counts: &[(u64, f32)], out: &mut Vec<u8>) {
        out.extend(Action::Count.header(table, 1, counts.len() as u32));
        out.extend(counts.iter().flat_map(|(id, _)| id.to_le_bytes()));
        out.extend(counts.iter().flat_map(|(_, count)| count.to_le_bytes()));
    }
}
