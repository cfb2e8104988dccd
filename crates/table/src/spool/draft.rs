//! A page of a cut is made in two steps, so that no thread which works on rows reads a disk.
//!
//! The rows give what is unchanged in a range. All else in that range is in the spool by then. What has changed between the
//! steps is in both, alike.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::cast_slice_mut;
use bytes::Bytes;

use super::entry::{Chunk, Entry};
use super::file::{File, Holdings};
use super::run::{Run, Stretch};
use super::{Loss, lock};
use crate::batch::Page;
use crate::cut::Unread;
use crate::page::{Exported, Listing};
use crate::store::{Clocks, encoded_row_bytes};
use crate::{Cursor, TableId, TableSpec, Usage};

/// About what a page without rows takes.
const EMPTY_PAGE_BYTES: u64 = 100;

/// A page of a cut that still lacks the rows which have changed.
pub struct PageDraft {
    pub(crate) cut: Unread,
    pub(crate) clocks: Clocks,
    pub(crate) spec: TableSpec,
    pub(crate) usage: Usage,
    /// The page ends sooner if the spool has too much in them.
    pub(crate) hashes: Range<u64>,
    pub(crate) unchanged: Chunk,
    pub(crate) max_bytes: usize,
}

impl PageDraft {
    /// As [`Page::join`].
    pub fn join(
        from: Cursor,
        then: &[TableId],
        mut left_bytes: usize,
        read: impl Fn(Cursor, usize) -> Result<Self, Loss>,
    ) -> Result<Vec<Self>, Loss> {
        let mut drafts = vec![read(from, left_bytes)?];
        for &table in then {
            let Self { spec, usage, hashes, unchanged, .. } = &drafts[drafts.len() - 1];
            let bytes = unchanged.entry_bytes().max(usage.rows * encoded_row_bytes(spec) as u64);
            left_bytes = left_bytes.saturating_sub((EMPTY_PAGE_BYTES + bytes) as usize);
            let goes_on = left_bytes > 0 && hashes.end > u32::MAX.into();
            let Some(Ok(next)) = goes_on.then(|| read(Cursor { table, hash: 0 }, left_bytes)) else { break };
            drafts.push(next);
        }
        Ok(drafts)
    }

    /// [Finishes](Self::finish) what [`Self::join`] gave, as far as it fits.
    pub fn finish_all(drafts: Vec<Self>) -> Result<Bytes, Loss> {
        let then = Vec::from_iter(drafts.iter().skip(1).map(|draft| draft.unchanged.table));
        let (max_bytes, mut drafts, mut loss) =
            (drafts.first().map_or(0, |it| it.max_bytes), drafts.into_iter(), None);
        let pages = Page::join(Cursor::START, &then, max_bytes, |_, max_bytes| {
            let page =
                drafts.next().ok_or(Loss::Ended).and_then(|draft| Self { max_bytes, ..draft }.finish());
            page.inspect_err(|it| loss = Some(*it)).unwrap_or_default()
        });
        loss.map_or(Ok(pages), Err)
    }

    /// The bytes of the [`Page`]. It waits for the disk.
    pub fn finish(mut self) -> Result<Bytes, Loss> {
        let (table, Unread { spool, index, age_s, owned, reprieve, .. }) =
            (self.unchanged.table, self.cut.clone());
        let (files, mut holdings) = (lock(&spool.files).clone(), Holdings::default());
        spool.loss().map_or(Ok(()), Err)?;
        files.iter().try_for_each(|file| file.list(table, index, &mut holdings))?;
        let Holdings { queue, runs } = holdings;

        let chunks = [&self.unchanged].into_iter().chain(queue.iter().map(|chunk| &**chunk));
        let in_memory = chunks.flat_map(Chunk::entries);
        let mut entries = Vec::from_iter(in_memory.filter(|(hash, _)| self.hashes.contains(&(*hash).into())));
        let size = |(hash, entry): &(u32, Entry)| (*hash, size_of_val(entry.0));

        let mut sizes = Vec::from_iter(entries.iter().map(size));
        for (_, run) in &runs {
            let mut bytes = 0;
            let is_needed = |(hash, more_bytes): &(u32, usize)| {
                let earlier_bytes = bytes;
                bytes += if u64::from(*hash) > self.hashes.start { *more_bytes } else { 0 };
                earlier_bytes <= self.max_bytes
            };
            sizes.extend(run.stretch(table, &self.hashes).sizes().take_while(is_needed));
        }
        sizes.sort();
        self.hashes.end = self.end(sizes.into_iter());

        let mut stretches = Vec::new();
        for runs in runs.chunk_by(|(a, _), (b, _)| a.number == b.number) {
            let file = &runs[0].0;
            stretches.extend(self.read(file, runs.iter().map(|(_, run)| run)).map_err(|loss| {
                file.lose(loss);
                file.loss().unwrap_or(loss)
            })?);
        }
        let on_disk =
            stretches.iter().flat_map(|(_, words)| Entry::all(words)).filter(|it| it.newest_cut() >= index);
        let is_within = |entry: &Entry| entry.table() == table && self.hashes.contains(&entry.hash().into());
        entries.extend(on_disk.filter(is_within).map(|entry| (entry.hash(), entry)));
        let identity = |entry: &Entry| (entry.is_bucket(), entry.values().next().map(|(id, _)| id));
        entries.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| identity(&a.1).cmp(&identity(&b.1))));
        entries.dedup_by(|a, b| a.0 == b.0 && identity(&a.1) == identity(&b.1));
        let end = self.end(entries.iter().map(size));

        let mut listing = Listing { rows: Vec::new(), counts: Vec::new(), next_hash: end.try_into().ok() };
        let is_owned = |(id, _): &(u64, f32)| owned.is_none_or(|owned| owned.contains(*id));
        for (_, entry) in entries.iter().take_while(|(hash, _)| u64::from(*hash) < end) {
            if entry.is_bucket() {
                listing.counts.extend(entry.values().filter(is_owned));
            } else if let Some((id, state)) = entry.values().next().filter(is_owned) {
                let (record, mut mark) = entry.row(self.spec.record_floats());
                mark.age_s = mark.age_s.map(|it| reprieve.apply(it));
                listing.rows.push(Exported { id, state, record, mark: self.clocks.use_of(id, mark, age_s) });
            }
        }
        Ok(Page::write((table, &self.spec), self.usage, &listing, true))
    }

    /// Where a page is full that has so many bytes at each of these rising hashes. It parts no hash, and has at least one.
    fn end(&self, mut sizes: impl Iterator<Item = (u32, usize)>) -> u64 {
        let mut bytes = 0;
        let is_beyond = |(hash, more_bytes): &(u32, usize)| {
            bytes += more_bytes;
            bytes > self.max_bytes && u64::from(*hash) > self.hashes.start
        };
        sizes.find(is_beyond).map_or(self.hashes.end, |(hash, _)| self.hashes.end.min(hash.into()))
    }

    fn read<'a>(
        &self,
        file: &File,
        runs: impl Iterator<Item = &'a Arc<Run>>,
    ) -> Result<Vec<(u64, Vec<u32>)>, Loss> {
        let stretches = runs.map(|run| run.stretch(self.unchanged.table, &self.hashes));
        let (mut buffers, stretches): (Vec<_>, Vec<Stretch>) =
            stretches.filter_map(|stretch| Some((stretch.buffer()?, stretch))).unzip();
        if let Some(disk) = self.cut.spool.spools.0.disk.get().filter(|_| !buffers.is_empty()) {
            let bytes = buffers.iter_mut().map(|(offset, words)| (*offset, cast_slice_mut(words)));
            disk.read(file.number, &mut Vec::from_iter(bytes))?;
        }
        let are_intact = stretches.iter().zip(&buffers).all(|(stretch, (_, words))| stretch.is_intact(words));
        if are_intact { Ok(buffers) } else { Err(Loss::BadDisk) }
    }
}

impl std::fmt::Debug for PageDraft {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("PageDraft").field("hashes", &self.hashes).finish_non_exhaustive()
    }
}
