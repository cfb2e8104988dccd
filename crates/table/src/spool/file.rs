//! The old rows that were spooled for one cut and for any later ones. They stay until the last of those has ended.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use super::run::Run;
use super::{Charge, Chunk, Loss, Spool, SpoolDisk, Spools, lock};
use crate::TableId;

pub(crate) struct File {
    spools: Spools,
    pub(super) number: u64,
    /// Set before the contents go.
    loss: OnceLock<Loss>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    queue: Vec<Arc<Chunk>>,
    queued_bytes: u64,
    runs: Vec<(Arc<Run>, Charge)>,
    /// They are lost with it.
    readers: Vec<Weak<Spool>>,
}

/// What files hold for a cut at one moment.
#[derive(Default)]
pub(super) struct Holdings {
    pub(super) queue: Vec<Arc<Chunk>>,
    pub(super) runs: Vec<(Arc<File>, Arc<Run>)>,
}

impl File {
    pub(super) fn new(spools: Spools, number: u64) -> Self {
        Self { spools, number, loss: OnceLock::new(), contents: Mutex::default() }
    }

    pub(super) fn loss(&self) -> Option<Loss> {
        self.loss.get().copied()
    }

    pub(super) fn queued_bytes(&self) -> u64 {
        lock(&self.contents).queued_bytes
    }

    pub(super) fn add_reader(&self, reader: &Arc<Spool>) {
        let mut contents = lock(&self.contents);
        contents.readers.retain(|it| it.strong_count() > 0);
        contents.readers.push(Arc::downgrade(reader));
        drop(contents);
        self.loss().inspect(|loss| reader.lose(*loss));
    }

    /// Adds what may have entries of the table for the cut at this index.
    pub(super) fn list(self: &Arc<Self>, table: TableId, cut: u64, into: &mut Holdings) -> Result<(), Loss> {
        let Contents { queue, runs, .. } = &*lock(&self.contents);
        into.queue.extend(queue.iter().filter(|it| it.table == table && it.newest_cut >= cut).cloned());
        let runs = runs.iter().filter(|(run, _)| run.newest_cut >= cut);
        into.runs.extend(runs.map(|(run, _)| (self.clone(), run.clone())));
        self.loss().map_or(Ok(()), Err)
    }

    /// One push can change most rows, on many threads, faster than one writer can copy them. So at the bound the caller
    /// waits for a writer that keeps up.
    pub(crate) fn add(&self, chunk: Chunk) {
        let (spools, bytes, mut contents) = (&self.spools, chunk.memory_bytes(), lock(&self.contents));
        if self.loss().is_some() || chunk.is_empty() {
            return;
        }
        contents.queue.push(Arc::new(chunk));
        self.count_queued(&mut contents, bytes.cast_signed());
        drop(contents);
        if spools.is_due() {
            spools.wake();
        }
        while self.loss().is_none() && spools.is_over() {
            if spools.is_draining() {
                spools.wake();
                spools.0.disk.get().inspect(|disk| disk.pause(spools));
            } else if !spools.lose_longest_queue() {
                break;
            }
        }
    }

    pub(super) fn lose(&self, loss: Loss) {
        let (loss, mut contents) = (*self.loss.get_or_init(|| loss), lock(&self.contents));
        let bytes = contents.queued_bytes;
        self.count_queued(&mut contents, -bytes.cast_signed());
        let Contents { readers, .. } = std::mem::take(&mut *contents);
        drop(contents);
        readers.iter().filter_map(Weak::upgrade).for_each(|reader| reader.lose(loss));
        self.spools.wake();
    }

    fn count_queued(&self, contents: &mut Contents, more_bytes: i64) {
        contents.queued_bytes = contents.queued_bytes.wrapping_add_signed(more_bytes);
        self.spools.0.queued_bytes.fetch_add(more_bytes.cast_unsigned(), Relaxed);
        self.spools.0.memory_bytes.fetch_add(more_bytes.cast_unsigned(), Relaxed);
    }

    /// The rows stay in the queue until the run can be read.
    pub(super) fn write_run(&self, disk: &dyn SpoolDisk) -> Result<(), Loss> {
        let (max_bytes, mut bytes, mut chunks) = (self.spools.run_bytes(), 0, Vec::new());
        for chunk in &lock(&self.contents).queue {
            chunks.push(chunk.clone());
            bytes += chunk.memory_bytes();
            if bytes > max_bytes {
                break;
            }
        }
        if disk.free_bytes() < self.spools.bounds().spare_disk_bytes.saturating_add(bytes) {
            return Err(Loss::FullDisk);
        }
        let more_bytes: u64 = chunks.iter().map(|chunk| chunk.entry_bytes()).sum();
        let offset = lock(&self.spools.0.all).get_mut(&self.number).map_or(0, |listed| {
            listed.bytes += more_bytes;
            listed.bytes - more_bytes
        });
        let run = Run::write(&chunks, (offset, max_bytes), |bytes| disk.append(self.number, bytes))?;
        let (charge, true) = self.spools.charge(run.memory_bytes(), 1) else { return Err(Loss::NoMemory) };
        let mut contents = lock(&self.contents);
        if self.loss().is_none() {
            contents.runs.push((Arc::new(run), charge));
            contents.queue.drain(..chunks.len());
            self.count_queued(&mut contents, -bytes.cast_signed());
        }
        Ok(())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.lose(Loss::Ended);
        let mut all = lock(&self.spools.0.all);
        if all.get(&self.number).is_some_and(|listed| listed.bytes == 0) {
            all.remove(&self.number);
        }
    }
}
