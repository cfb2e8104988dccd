//! Entries in the order of their cursors, in one stretch of a spool's file.
//!
//! Memory keeps the first cursor and the checksum of each block. So a range takes one read, and a disk that errs gives no wrong row.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::cast_slice;
use twox_hash::XxHash3_64;

use super::Loss;
use super::entry::Chunk;
use crate::TableId;
use crate::cpu::{Spot, prefetch_near};

/// Places in a run fit 32 bits.
pub(super) const MAX_BYTES: u64 = 1 << 30;
/// A page reads about a block too much of each run, and a block takes 24 bytes of memory.
const BLOCK_BYTES: u64 = 8 << 10;
/// Blocks are smaller where runs are tiny.
const MIN_BLOCKS: u64 = 4;
/// Few enough to stay in the cache until they are written.
const WRITE_WORDS: usize = 64 << 10;
const AHEAD_ENTRIES: usize = 8;
const AHEAD_BYTES: usize = 320;

pub(super) struct Run {
    /// The greatest of its chunks'.
    pub(super) newest_cut: u64,
    offset: u64,
    blocks: Vec<Block>,
}

struct Block {
    table: TableId,
    hash: u32,
    checksum: u32,
    /// In the run.
    words: Range<u32>,
}

/// Neighbouring blocks of a run.
pub(super) struct Stretch<'a> {
    run_offset: u64,
    blocks: &'a [Block],
}

fn checksum(words: &[u32]) -> u32 {
    XxHash3_64::oneshot(cast_slice(words)) as u32
}

impl Run {
    /// Sorts the entries, and appends them to a file that ends at `offset`. Runs usually have `usual_bytes`.
    pub(super) fn write(
        chunks: &[Arc<Chunk>],
        (offset, usual_bytes): (u64, u64),
        mut append: impl FnMut(&[u8]) -> Result<(), Loss>,
    ) -> Result<Self, Loss> {
        let mut entries = Vec::with_capacity(chunks.iter().map(|chunk| chunk.keys.len()).sum());
        for chunk in chunks {
            entries.extend(chunk.entries().map(|(hash, entry)| ((chunk.table, hash), entry.0)));
        }
        entries.sort_unstable_by_key(|((table, hash), _)| u128::from(table.0) << 32 | u128::from(*hash));
        let block_words = BLOCK_BYTES.min(usual_bytes / MIN_BLOCKS) as usize / size_of::<u32>();
        let (mut blocks, mut buffer, mut next) = (Vec::<Block>::new(), Vec::new(), 0);
        while let Some(&((table, hash), _)) = entries.get(next) {
            let (from, start) = (buffer.len(), blocks.last().map_or(0, |last| last.words.end));
            while next < entries.len() && buffer.len() - from <= block_words {
                if let Some((_, ahead)) = entries.get(next + AHEAD_ENTRIES) {
                    prefetch_near(Spot::of(ahead, 0), AHEAD_BYTES.min(size_of_val(*ahead)));
                }
                buffer.extend_from_slice(entries[next].1);
                next += 1;
            }
            let words = start..start + (buffer.len() - from) as u32;
            blocks.push(Block { table, hash, checksum: checksum(&buffer[from..]), words });
            if buffer.len() >= WRITE_WORDS || next == entries.len() {
                append(cast_slice(&buffer))?;
                buffer.clear();
            }
        }
        blocks.shrink_to_fit();
        let newest_cut = chunks.iter().map(|chunk| chunk.newest_cut).max().unwrap_or(0);
        Ok(Self { newest_cut, offset, blocks })
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.blocks)
    }

    /// The blocks that may have entries of the table with these hashes.
    pub(super) fn stretch(&self, table: TableId, hashes: &Range<u64>) -> Stretch<'_> {
        let before = |hash| self.blocks.partition_point(|it| (it.table, u64::from(it.hash)) < (table, hash));
        let blocks = &self.blocks[before(hashes.start).saturating_sub(1)..before(hashes.end)];
        Stretch { run_offset: self.offset, blocks }
    }
}

impl Stretch<'_> {
    /// For each block but the last, a hash that none of its entries exceeds, and its bytes.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (u32, usize)> {
        self.blocks.windows(2).map(|pair| (pair[1].hash, pair[0].words.len() * size_of::<u32>()))
    }

    /// Where it lies in the file, and room for it.
    pub(super) fn buffer(&self) -> Option<(u64, Vec<u32>)> {
        let words = self.blocks.first()?.words.start..self.blocks.last()?.words.end;
        Some((self.run_offset + u64::from(words.start) * size_of::<u32>() as u64, vec![0; words.len()]))
    }

    /// Whether these are the words that were written.
    pub(super) fn is_intact(&self, mut words: &[u32]) -> bool {
        self.blocks.iter().all(|it| words.split_off(..it.words.len()).map(checksum) == Some(it.checksum))
    }
}
