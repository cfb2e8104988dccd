//! An old row, or an old bucket of counts, as it lies in a queue and on the disk. Only the process that wrote it reads it.
//!
//! In words of 32 bits it is `table: 2 | cursor hash | newest cut: 2 | length and kind | payload`. A row's payload is
//! `id: 2 | the slot's state | the record | its mark, if any: 4`. A bucket's is `id: 2 | count` for each of its IDs.

use bytemuck::{cast, cast_slice};

use crate::TableId;

const HEAD_WORDS: usize = 6;
const MARK_WORDS: usize = 4;
const ID_AND_VALUE_WORDS: usize = 3;
const IS_BUCKET: u32 = 1 << 31;
/// What the allocator and the queue add to a chunk.
const CHUNK_OVERHEAD_BYTES: usize = 64;

/// A row's use as its stripe keeps it. Each cut counts it from its own age and clocks.
#[derive(Clone, Copy, Default)]
pub(crate) struct RawMark {
    pub(crate) age_s: Option<u32>,
    pub(crate) heat: Option<i64>,
}

#[derive(Clone, Copy)]
pub(super) struct Entry<'a>(pub(super) &'a [u32]);

impl<'a> Entry<'a> {
    /// Those that lie one after the other in these words.
    pub(super) fn all(mut words: &'a [u32]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let len = HEAD_WORDS + (words.get(HEAD_WORDS - 1)? & !IS_BUCKET) as usize;
            words.split_off(..len).map(Self)
        })
    }

    pub(super) fn table(self) -> TableId {
        TableId(cast([self.0[0], self.0[1]]))
    }

    /// A bucket has that of its start.
    pub(super) fn hash(self) -> u32 {
        self.0[2]
    }

    /// See [`Chunk::newest_cut`].
    pub(super) fn newest_cut(self) -> u64 {
        cast([self.0[3], self.0[4]])
    }

    pub(super) fn is_bucket(self) -> bool {
        self.0[HEAD_WORDS - 1] & IS_BUCKET != 0
    }

    /// A bucket's IDs and counts. Of a row, the first is its ID and its state.
    pub(super) fn values(self) -> impl Iterator<Item = (u64, f32)> {
        let triples = self.0[HEAD_WORDS..].as_chunks().0.iter();
        triples.map(|&[low, high, value]| (cast([low, high]), f32::from_bits(value)))
    }

    /// A row's record, which has so many floats, and its mark.
    pub(super) fn row(self, floats: usize) -> (&'a [f32], RawMark) {
        let (record, mark) = self.0[HEAD_WORDS + ID_AND_VALUE_WORDS..].split_at(floats);
        let [has, age_s, heat @ ..]: [u32; MARK_WORDS] = mark.try_into().unwrap_or_default();
        (
            cast_slice(record),
            RawMark { age_s: (has & 1 != 0).then_some(age_s), heat: (has & 2 != 0).then_some(cast(heat)) },
        )
    }
}

/// Some entries of one table.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub(super) table: TableId,
    /// The index of the last cut at which they were so.
    pub(super) newest_cut: u64,
    /// The hash of each, and where it starts. Those who sort or pick them read only this.
    pub(super) keys: Vec<(u32, u32)>,
    words: Vec<u32>,
}

impl Chunk {
    /// With room for so many rows, whose records have so many floats.
    pub(crate) fn new(table: TableId, newest_cut: u64, rows: usize, floats: usize, has_marks: bool) -> Self {
        let row_words = HEAD_WORDS + ID_AND_VALUE_WORDS + floats + usize::from(has_marks) * MARK_WORDS;
        Self {
            table,
            newest_cut,
            keys: Vec::with_capacity(rows),
            words: Vec::with_capacity(rows * row_words),
        }
    }

    pub(crate) fn add_row(
        &mut self,
        hash: u32,
        (id, state): (u64, f32),
        record: &[f32],
        mark: Option<RawMark>,
    ) {
        self.begin(hash, (ID_AND_VALUE_WORDS + record.len() + mark.map_or(0, |_| MARK_WORDS)) as u32);
        self.add_value(id, state);
        self.words.extend_from_slice(cast_slice(record));
        if let Some(RawMark { age_s, heat }) = mark {
            let (has, [low, high]) =
                (u32::from(age_s.is_some()) | u32::from(heat.is_some()) << 1, cast(heat.unwrap_or(0)));
            self.words.extend([has, age_s.unwrap_or(0), low, high]);
        }
    }

    /// Unless it is empty.
    pub(crate) fn add_bucket(&mut self, hash: u32, counts: &[(u64, f32)]) {
        if !counts.is_empty() {
            self.begin(hash, (ID_AND_VALUE_WORDS * counts.len()) as u32 | IS_BUCKET);
            counts.iter().for_each(|(id, count)| self.add_value(*id, *count));
        }
    }

    fn begin(&mut self, hash: u32, length_and_kind: u32) {
        let [low, high, cut_low, cut_high] = cast([self.table.0, self.newest_cut]);
        self.keys.push((hash, self.words.len() as u32));
        self.words.extend([low, high, hash, cut_low, cut_high, length_and_kind]);
    }

    fn add_value(&mut self, id: u64, value: f32) {
        let [low, high] = cast(id);
        self.words.extend([low, high, value.to_bits()]);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// It reads only the keys.
    pub(super) fn entries(&self) -> impl Iterator<Item = (u32, Entry<'_>)> {
        let ends = self.keys.iter().skip(1).map(|(_, start)| *start as usize).chain([self.words.len()]);
        self.keys
            .iter()
            .zip(ends)
            .map(|((hash, start), end)| (*hash, Entry(&self.words[*start as usize..end])))
    }

    pub(crate) fn entry_bytes(&self) -> u64 {
        size_of_val(&*self.words) as u64
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        (size_of::<Self>() + CHUNK_OVERHEAD_BYTES + 8 * self.keys.capacity() + 4 * self.words.capacity())
            as u64
    }
}
