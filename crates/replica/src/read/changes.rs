//! What the readers of changes may cost a replica: a bounded page at a time, and its share of the node's memory for IDs,
//! which is given back once they have stopped coming.

use std::time::Duration;

use embedps_protocol::{Op, Refusal, Time, codec};
use embedps_table::{ChangeQuery, TableSet};

use crate::Limits;

/// A reader that is away for longer starts over.
const ABSENCE: Duration = Duration::from_secs(3600);
/// A page is at most so many times a piece of a copy, which is sent with no pause between one and the next.
const PIECES_PER_PAGE: usize = 4;
/// What a page takes without its rows.
const BARE_PAGE_BYTES: usize = 128;

#[derive(Default)]
pub(crate) struct ChangeReaders {
    /// When one last asked, and the limit that the rows have been given.
    active: Option<(Time, usize)>,
}

impl ChangeReaders {
    /// One asks. Returns the limit for the rows.
    pub(crate) fn handle_query(&mut self, now: Time, share_bytes: usize) -> usize {
        self.active.insert((now, share_bytes)).1
    }

    /// A lower limit for the rows, if one is due.
    pub(crate) fn poll_limit(&mut self, now: Time, share_bytes: usize) -> Option<usize> {
        if self.active.take_if(|(asked, _)| now - *asked >= ABSENCE).is_some() {
            return Some(0);
        }
        let (_, limit_bytes) = self.active.as_mut().filter(|(_, limit_bytes)| *limit_bytes > share_bytes)?;
        *limit_bytes = share_bytes;
        Some(share_bytes)
    }
}

/// What the pages of one answer may take, besides the IDs to check.
pub(crate) fn answer_bytes(limits: &Limits) -> usize {
    (PIECES_PER_PAGE * limits.piece_bytes).min(limits.pull_bytes / 2)
}

/// The most bytes of the answer.
pub(super) fn measure(queries: &[ChangeQuery], tables: &TableSet, limits: &Limits) -> Result<usize, Refusal> {
    let (mut wanted_bytes, mut over_bytes, mut checked_bytes) = (0, 0, 0);
    for query in queries {
        let table = tables.served(query.table).ok_or(Refusal::TableDropped(query.table))?;
        checked_bytes += query.to_check.len();
        if checked_bytes > Op::MAX_CHECKED_BYTES || codec::left_out(&query.to_check).is_some() {
            return Err(Refusal::TooLarge { max_bytes: Op::MAX_CHECKED_BYTES as u64 });
        }
        // Even the smallest page has a changed row and one of a scan.
        let least_bytes = 2 * (size_of::<u64>() + table.spec.dim as usize * size_of::<f32>());
        wanted_bytes += least_bytes.max(query.max_bytes as usize);
        over_bytes = least_bytes.max(over_bytes);
    }
    Ok(wanted_bytes.min(answer_bytes(limits) + over_bytes) + checked_bytes + queries.len() * BARE_PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_shrinks_with_the_share_and_is_given_back_when_nobody_asks() {
        let (mut readers, start) = (ChangeReaders::default(), Time::default());
        assert_eq!(readers.poll_limit(start, 50), None);
        assert_eq!(readers.handle_query(start, 100), 100);
        assert_eq!([100, 50, 50].map(|share| readers.poll_limit(start, share)), [None, Some(50), None]);
        assert_eq!([50, 50].map(|share| readers.poll_limit(start + ABSENCE, share)), [Some(0), None]);
    }
}
