//! Lets whoever walks through a batch fetch its headers ahead.
//!
//! Only a header says where the next one is. So in a batch that has left the cache, or lies in another core's, each small
//! section would cost a whole miss, at each of the several walks that a push takes. A *link* says about where a later header
//! is. It is only ever prefetched, so one that is wrong or missing costs nothing but time.

use crate::batch::HEADER_BYTES;
use crate::cpu::{CACHE_LINE_BYTES, Spot, prefetch_near};

/// How many sections a link leads on, and so how many misses overlap.
const REACH: usize = 8;
/// Where a header has its link: a distance in cache lines, or 0.
const SHIFT: u32 = 87;
const MAX_LINES: usize = 511;

/// Links the sections of one batch while it is written.
#[derive(Debug, Default)]
pub struct Linker {
    /// Where the last headers are: in the buffer, and in the batch.
    starts: [(usize, usize); REACH],
    sections: usize,
    batch_bytes: usize,
}

impl Linker {
    /// Appends the header of a section that will take so many bytes of the batch. The buffer need not get all of those.
    #[inline]
    pub fn open(&mut self, buffer: &mut Vec<u8>, header: [u8; HEADER_BYTES], section_bytes: usize) {
        let start = (buffer.len(), self.batch_bytes);
        let (in_buffer, in_batch) = std::mem::replace(&mut self.starts[self.sections % REACH], start);
        let lines = (self.batch_bytes - in_batch) / CACHE_LINE_BYTES;
        if self.sections >= REACH
            && lines <= MAX_LINES
            && let Some(earlier) = buffer[in_buffer..].first_chunk_mut()
        {
            *earlier = (unlinked(*earlier) | (lines as u128) << SHIFT).to_le_bytes();
        }
        buffer.extend_from_slice(&header);
        (self.sections, self.batch_bytes) = (self.sections + 1, self.batch_bytes + section_bytes);
    }
}

#[inline(always)]
pub(crate) fn unlinked(header: [u8; HEADER_BYTES]) -> u128 {
    u128::from_le_bytes(header) & !((MAX_LINES as u128) << SHIFT)
}

/// `rest` starts with the header.
#[inline(always)]
pub(crate) fn follow(header: [u8; HEADER_BYTES], rest: &[u8]) {
    prefetch_near(Spot::of(rest, distance_bytes(header)), 2 * CACHE_LINE_BYTES);
}

#[inline(always)]
fn distance_bytes(header: [u8; HEADER_BYTES]) -> usize {
    ((u128::from_le_bytes(header) >> SHIFT) as usize & MAX_LINES) * CACHE_LINE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TableId;
    use crate::batch::{import_header, is_import, located_sections};

    #[test]
    fn a_link_leads_to_the_line_of_a_later_header_and_changes_no_section() {
        let (mut linker, mut linked, mut plain) = (Linker::default(), Vec::new(), Vec::new());
        for table in 0..40 {
            let count = if table == 30 { 5000 } else { table % 7 };
            let (header, rows) =
                (import_header(TableId(table.into()), 5, count), vec![7; 28 * count as usize]);
            linker.open(&mut linked, header, HEADER_BYTES + rows.len());
            linked.extend(&rows);
            plain.extend([&header[..], &rows].concat());
        }
        let [sections, expected] = [&linked, &plain].map(|batch| Vec::from_iter(located_sections(batch)));
        assert!(format!("{sections:?}") == format!("{expected:?}") && is_import(&linked));
        for ((start, section), (later, _)) in sections.iter().zip(&sections[REACH..]) {
            let is_too_far = (23..=30).contains(&section.table.0);
            let expected = if is_too_far { 0 } else { (later - start) / 64 * 64 };
            assert_eq!(distance_bytes(*linked[*start..].first_chunk().unwrap()), expected);
        }
    }
}
