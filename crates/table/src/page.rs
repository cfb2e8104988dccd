//! The answer to a scan is a run of pages: `next: u64 | the table's usage | rows | counts | uses`.
//!
//! `next` is beyond 32 bits on a table's last page. The uses of the run's last page are all that is left, so a run of one is what
//! level 1 sends. Each page before it ends a table, and says in `next` whether it has uses.

use bytemuck::{bytes_of, cast_slice};
use bytes::Bytes;

use crate::batch::{Action, Malformed, Section, split_section};
use crate::cpu::{Spot, prefetch};
use crate::store::{AHEAD_ROWS, Mark, slot_state_bytes};
use crate::{Cursor, TableId, TableSpec, Tally, USE_FLOATS, Usage};

const FOLLOWED: u64 = 1 << 32;
const FOLLOWED_AFTER_USES: u64 = FOLLOWED + 1;
const LAST: u64 = u64::MAX;
const LAST_OF_SPARED: u64 = LAST - 1;
const LAST_OF_UNRANKED: u64 = LAST - 2;

/// A row as it is stored.
pub(crate) struct Exported<'a> {
    pub(crate) id: u64,
    pub(crate) state: f32,
    pub(crate) record: &'a [f32],
    pub(crate) mark: [f32; USE_FLOATS as usize],
}

/// What goes into a page.
pub(crate) struct Listing<'a> {
    pub(crate) rows: Vec<Exported<'a>>,
    pub(crate) counts: Vec<(u64, f32)>,
    pub(crate) next_hash: Option<u32>,
}

/// Some of a table's rows in one shard.
#[derive(Clone, Copy, Debug)]
pub struct Page<'a> {
    /// Whole rows, as an assignment.
    pub rows: Section<'a>,
    /// At a cut, [`USE_FLOATS`] for each of those, if the table has an expiry or a capacity. Otherwise none.
    pub uses: &'a [[u8; 4]],
    /// At a cut, the [counts](Action::Count) of the IDs that await admission in the buckets which start in the page's range.
    pub counts: Section<'a>,
    /// Of all of the table in that shard, now.
    pub usage: Usage,
    /// The cursor's hash to go on from.
    pub next_hash: Option<u32>,
    /// On the last page of a scan: whether the shard is above its part of the capacity, and stays so until new rows come.
    pub is_spared: bool,
    /// On a page from [`Self::RANKS_HASH`]: whether no row seems to be colder than another. Release 0.5.0 never says so.
    pub is_unranked: bool,
}

impl<'a> Page<'a> {
    /// A scan from here asks whether the rows are [unranked](Self::is_unranked), which takes a look at some thousands.
    pub const RANKS_HASH: u32 = u32::MAX - 1;

    /// Reads what [`crate::Rows::scan`] wrote.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        Self::split(bytes).and_then(|(page, rest)| rest.is_empty().then_some(page).ok_or(Malformed))
    }

    /// Reads what [`Self::join`] wrote.
    pub fn all(mut bytes: &'a [u8]) -> Result<Vec<Self>, Malformed> {
        let mut pages = Vec::new();
        while !bytes.is_empty() {
            let (page, rest) = Self::split(bytes)?;
            pages.push(page);
            bytes = rest;
        }
        Ok(pages)
    }

    /// The page at `from`, and while tables end, the first pages of `then`, up to about `max_bytes` in all. `read` gives one of
    /// about so many bytes, or nothing.
    pub fn join(
        from: Cursor,
        then: &[TableId],
        max_bytes: usize,
        mut read: impl FnMut(Cursor, usize) -> Bytes,
    ) -> Bytes {
        let (mut pages, mut left_bytes) = (Vec::new(), max_bytes);
        for from in [from].into_iter().chain(then.iter().map(|&table| Cursor { table, hash: 0 })) {
            let page = read(from, left_bytes);
            left_bytes = left_bytes.saturating_sub(page.len());
            let goes_on = left_bytes > 0 && Page::parse(&page).is_ok_and(|it| it.next_hash.is_none());
            pages.push(page);
            if !goes_on {
                break;
            }
        }
        let last = pages.pop().unwrap_or_default();
        if pages.is_empty() {
            return last;
        }
        let mut run = Vec::with_capacity(pages.iter().map(Bytes::len).sum::<usize>() + last.len());
        for page in pages {
            let has_uses = Page::parse(&page).is_ok_and(|it| !it.uses.is_empty());
            run.extend(if has_uses { FOLLOWED_AFTER_USES } else { FOLLOWED }.to_le_bytes());
            run.extend_from_slice(&page[size_of::<u64>()..]);
        }
        run.extend_from_slice(&last);
        run.into()
    }

    fn split(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), Malformed> {
        let (head, rest) = bytes.split_at_checked(size_of::<[u64; 7]>()).ok_or(Malformed)?;
        let [next, rows, bytes, reserved_bytes, deleted, evicted, expired]: [u64; 7] =
            bytemuck::pod_read_unaligned(head);
        let usage = Usage { rows, bytes, reserved_bytes, tally: Tally { deleted, evicted, expired } };
        let (rows, rest) = split_section(rest).ok_or(Malformed)?;
        let (counts, rest) = split_section(rest).filter(|(counts, _)| counts.dim == 1).ok_or(Malformed)?;
        let use_floats = if next == FOLLOWED || (next != FOLLOWED_AFTER_USES && rest.is_empty()) {
            0
        } else {
            rows.ids.len() * USE_FLOATS as usize
        };
        let (uses, rest) = rest.split_at_checked(use_floats * size_of::<f32>()).ok_or(Malformed)?;
        let next_hash = next.try_into().ok();
        Ok((
            Self {
                rows,
                uses: uses.as_chunks().0,
                counts,
                usage,
                next_hash,
                is_spared: next == LAST_OF_SPARED,
                is_unranked: next == LAST_OF_UNRANKED,
            },
            rest,
        ))
    }

    /// Sets [`Self::is_spared`] in what [`Self::write`] wrote.
    pub(crate) fn mark_spared(page: Bytes) -> Bytes {
        Self::mark(page, LAST_OF_SPARED)
    }

    /// Likewise for [`Self::is_unranked`].
    pub(crate) fn mark_unranked(page: Bytes) -> Bytes {
        Self::mark(page, LAST_OF_UNRANKED)
    }

    fn mark(page: Bytes, next: u64) -> Bytes {
        match page.strip_prefix(&LAST.to_le_bytes()) {
            Some(rest) => [&next.to_le_bytes(), rest].concat().into(),
            None => page,
        }
    }

    pub(crate) fn write(
        (table, spec): (TableId, &TableSpec),
        usage: Usage,
        Listing { rows, counts, next_hash }: &Listing,
        is_at_cut: bool,
    ) -> Bytes {
        let mut tail = Action::Count.header(table, 1, counts.len() as u32).to_vec();
        tail.extend(counts.iter().flat_map(|(id, _)| id.to_le_bytes()));
        tail.extend(counts.iter().flat_map(|(_, count)| count.to_le_bytes()));
        // The table may have lost its lifetime since the cut.
        let had_marks = || rows.iter().flat_map(|row| row.mark).any(|float| float != 0.0);
        let has_uses = is_at_cut && (Mark::encoded_bytes(spec) > 0 || had_marks());
        if has_uses {
            tail.extend(rows.iter().flat_map(|row| row.mark).flat_map(f32::to_le_bytes));
        }

        let Usage { bytes, reserved_bytes, tally: Tally { deleted, evicted, expired }, .. } = usage;
        let next = next_hash.map_or(LAST, u64::from);
        let mut out =
            bytes_of(&[next, usage.rows, bytes, reserved_bytes, deleted, evicted, expired]).to_vec();
        out.extend(Action::Assign.header(table, spec.whole_row_floats(), rows.len() as u32));
        let row_bytes = size_of::<u64>() + spec.whole_row_floats() as usize * size_of::<f32>();
        out.reserve_exact(rows.len() * row_bytes + tail.len());
        out.extend(rows.iter().flat_map(|row| row.id.to_le_bytes()));
        let mut buffer = Vec::new();
        for (at, Exported { state, record, .. }) in rows.iter().enumerate() {
            if let Some(ahead) = rows.get(at + AHEAD_ROWS) {
                prefetch(&[Spot::of(ahead.record, 0)], size_of_val(ahead.record));
            }
            out.extend_from_slice(cast_slice(spec.storage.read(record, spec.dim as usize, &mut buffer)));
            let columns = cast_slice(&record[spec.weight_words()..]);
            out.extend_from_slice(
                spec.state.read(columns, spec.column_state_floats(), &mut buffer).as_flattened(),
            );
            out.extend_from_slice(&bytes_of(state)[..slot_state_bytes(spec)]);
        }
        out.extend(tail);
        out.into()
    }
}
