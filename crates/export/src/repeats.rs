//! Finds the IDs that occur more than once in any number of files, in bounded memory.
//!
//! It is a hash table that spills. Once it is full, all IDs are dealt out by their hash to temporary files, and each of those is
//! then searched in the same way. So an ID is written once for up to 100 million IDs, and twice for up to 7 billion.

use std::collections::HashMap;
use std::fs::File;
use std::hash::BuildHasher;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};

use anyhow::{Context, Result};

use crate::folder::scratch_file;

/// A table of this many takes 34 MiB.
const MAX_HELD_IDS: usize = 1_800_000;
const BUCKETS: usize = 64;
const NO_ROOM: &str =
    "cannot keep the IDs in a temporary file, at 12 bytes each; set TMPDIR to a folder with room";

/// What a search has found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Repeats {
    /// No ID is in two files, and so many rows repeat an ID of their own file.
    WithinFiles(u64),
    /// One of the IDs that are in two files.
    AcrossFiles { id: u64, files: [u32; 2] },
}

pub(crate) struct Search {
    max_held_ids: usize,
    /// The file of each ID. Its hasher is random, so the IDs of one bucket spread again in the next search.
    held: HashMap<u64, u32>,
    /// Empty until it spills.
    buckets: Vec<BufWriter<File>>,
    found: Repeats,
}

impl Default for Search {
    fn default() -> Self {
        Self::holding(MAX_HELD_IDS)
    }
}

impl Repeats {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::WithinFiles(some), Self::WithinFiles(more)) => Self::WithinFiles(some + more),
            (Self::WithinFiles(_), across) | (across, _) => across,
        }
    }
}

impl Search {
    fn holding(max_held_ids: usize) -> Self {
        Self { max_held_ids, held: HashMap::new(), buckets: Vec::new(), found: Repeats::WithinFiles(0) }
    }

    pub(crate) fn add(&mut self, ids: &[u64], file: u32) -> Result<()> {
        for &id in ids {
            if !self.buckets.is_empty() {
                self.deal(id, file)?;
            } else if let Some(earlier) = self.held.insert(id, file) {
                let across = Repeats::AcrossFiles { id, files: [earlier.min(file), earlier.max(file)] };
                self.found = self.found.and(if earlier == file { Repeats::WithinFiles(1) } else { across });
            } else if self.held.len() >= self.max_held_ids {
                self.buckets =
                    (0..BUCKETS).map(|_| scratch_file().map(BufWriter::new)).collect::<Result<_>>()?;
                std::mem::take(&mut self.held).into_iter().try_for_each(|(id, file)| self.deal(id, file))?;
            }
        }
        Ok(())
    }

    fn deal(&mut self, id: u64, file: u32) -> Result<()> {
        let bucket = &mut self.buckets[self.held.hasher().hash_one(id) as usize % BUCKETS];
        bucket
            .write_all(&id.to_le_bytes())
            .and_then(|()| bucket.write_all(&file.to_le_bytes()))
            .context(NO_ROOM)
    }

    /// Unless an ID is in two files, `visit` is given each one once.
    pub(crate) fn finish(mut self, visit: &mut impl FnMut(u64)) -> Result<Repeats> {
        self.held.keys().for_each(|id| visit(*id));
        while let (Repeats::WithinFiles(_), Some(bucket)) = (self.found, self.buckets.pop()) {
            let mut bucket = BufReader::new(bucket.into_inner().context(NO_ROOM)?);
            bucket.rewind()?;
            let (mut search, mut id, mut file) = (Self::holding(self.max_held_ids), [0; 8], [0; 4]);
            while !bucket.fill_buf()?.is_empty() {
                bucket.read_exact(&mut id)?;
                bucket.read_exact(&mut file)?;
                search.add(&[u64::from_le_bytes(id)], u32::from_le_bytes(file))?;
            }
            self.found = self.found.and(search.finish(visit)?);
        }
        Ok(self.found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_the_same_however_often_it_spills() {
        for max_held_ids in [MAX_HELD_IDS, 1000, 20] {
            let search = |last_file: &[u64]| {
                let mut search = Search::holding(max_held_ids);
                let files = [(0..4000).chain(0..100).collect(), (4000..5000).collect(), last_file.to_vec()];
                for (file, ids) in (0..).zip(files) {
                    search.add(&ids, file).unwrap();
                    assert!(search.held.len() <= max_held_ids);
                }
                search.finish(&mut drop).unwrap()
            };
            assert_eq!(search(&[u64::MAX; 3001]), Repeats::WithinFiles(3100));
            assert_eq!(search(&[5000, 3]), Repeats::AcrossFiles { id: 3, files: [0, 2] });
            assert_eq!(search(&[4999]), Repeats::AcrossFiles { id: 4999, files: [1, 2] });
        }
    }
}
