//! The flat form in which IDs and gradients travel from the client, through the log, to the rows.
//!
//! A batch is a run of sections, one for each table, all little-endian and with no alignment:
//!
//! ```text
//! table: u64 | dim: u32 | count: u32 | count x id: u64 | count x dim x value: f32
//! ```
//!
//! The keys of a pull are a batch whose sections have `dim` 0. Its answer is the rows alone, in order.

use crate::TableId;

/// The size of the fields in front of a section's IDs.
pub const HEADER_BYTES: usize = 16;

/// The bytes are not a run of whole sections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the batch is cut short or has bytes left over")]
pub struct Malformed;

/// One table's part of a batch.
#[derive(Clone, Copy, Debug)]
pub struct Section<'a> {
    /// Whose rows these are.
    pub table: TableId,
    /// Values for each ID.
    pub dim: u32,
    /// The IDs.
    pub ids: &'a [[u8; 8]],
    /// `dim` values for each ID, row after row.
    pub values: &'a [[u8; 4]],
}

impl Section<'_> {
    /// Whether no value is NaN or infinite.
    pub fn is_finite(&self) -> bool {
        // Without an early exit the loop is vectorized.
        self.values.iter().fold(true, |all, value| all & f32::from_le_bytes(*value).is_finite())
    }
}

/// The bytes that open a section.
pub fn header(table: TableId, dim: u32, count: u32) -> [u8; HEADER_BYTES] {
    (u128::from(table.0) | u128::from(dim) << 64 | u128::from(count) << 96).to_le_bytes()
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

fn split_section(bytes: &[u8]) -> Option<(Section<'_>, &[u8])> {
    let (header, rest) = bytes.split_first_chunk()?;
    let header = u128::from_le_bytes(*header);
    let (table, dim, count) = (TableId(header as u64), (header >> 64) as u32, (header >> 96) as usize);
    let (ids, rest) = rest.split_at_checked(count.checked_mul(8)?)?;
    let (values, rest) = rest.split_at_checked(count.checked_mul(dim as usize)?.checked_mul(4)?)?;
    Some((Section { table, dim, ids: ids.as_chunks().0, values: values.as_chunks().0 }, rest))
}
