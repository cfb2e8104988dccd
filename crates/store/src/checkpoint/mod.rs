//! One file for each shard's checkpoint: always a whole one, the old or the new.
//!
//! It is a chain of [frames](frame), so a draft can overwrite a [spare] file. It gets its final name after its sync.

mod frame;
mod reader;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use embedps_protocol::ShardId;
use embedps_protocol::disk::{CheckpointHead, CheckpointOp, Damaged, DiskEvent, Ticket};
use embedps_table::Piece;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::frame::{Frame, Place};
pub(crate) use self::reader::Reader;
use self::reader::complete_head;
use crate::files::{Buffer, Disk, File, Result, Window, ZEROS, random};
use crate::outbox::Outbox;
use crate::readers::{Pending, Readers};
use crate::spare::{self, Spare};

const FOLDER: &str = "checkpoints";
/// The most of a draft that is not synced. One flush of gigabytes would hold up the log's syncs.
const UNSYNCED_BYTES: u64 = 64 << 20;
/// A node may have more replicas than descriptors, and all of them may begin a checkpoint at once.
const MAX_OPEN_DRAFTS: usize = 16;
/// Each table takes a frame, however few its rows. Small ones are written together, since a write costs as much as thousands of
/// rows do, and among many drafts a sync too. The first of these is for all drafts together.
const HELD_BYTES: usize = 4 << 20;
const MAX_HELD_FRAME_BYTES: usize = 32 << 10;
const MAX_HELD_FRAMES: usize = 256;
/// Each holds a descriptor.
const MAX_READS: usize = 8;

/// A frame's fields and rows, unless it is damaged.
type Reading<T> = Pending<Result<Option<(T, Bytes)>>>;

struct Draft {
    end: Place,
    written_bytes: u64,
    synced_bytes: u64,
    /// Small frames that have yet to be written, without their padding.
    held: Vec<Vec<u8>>,
    held_bytes: usize,
    /// The length of the spare that it overwrites.
    spare_bytes: u64,
    is_of_level_1: bool,
}

impl Draft {
    /// Writes the frames that are held, and after them these chunks of the last one.
    fn write(&mut self, file: &mut File, buffer: &mut Buffer, last: [&[u8]; 2]) -> Result<()> {
        let (held, end) = (std::mem::take(&mut self.held), self.end.offset);
        let padding = |frame: &[u8]| &ZEROS[..frame.len().wrapping_neg() % ZEROS.len()];
        let chunks = held.iter().flat_map(|frame| [&frame[..], padding(frame)]);
        file.write(buffer, self.written_bytes, end, chunks.chain(last))?;
        (self.written_bytes, self.held_bytes) = (end, 0);
        if end - self.synced_bytes >= UNSYNCED_BYTES {
            file.sync()?;
            self.synced_bytes = end;
        }
        Ok(())
    }
}

pub(crate) struct Checkpoints {
    disk: Disk,
    folder: PathBuf,
    buffer: Buffer,
    drafts: BTreeMap<ShardId, Draft>,
    /// Those of the drafts that were written last, the newest at the back. The others are synced.
    open_files: VecDeque<(ShardId, File)>,
    spare: Spare,
    /// See [`embedps_protocol::disk::DiskRoom::replaced_bytes`].
    pub(crate) replaced_bytes: Arc<AtomicU64>,
    readers: Readers,
    /// They are answered in order, and before anything else is done.
    reads: VecDeque<(ShardId, Ticket, Reading<Piece>)>,
    /// Where the last read of each finished checkpoint ended, which is where the next one usually starts.
    bookmarks: BTreeMap<ShardId, Place>,
    /// The shards of which the disk has failed a read, until the node has been told.
    pub(crate) unreadable: BTreeSet<ShardId>,
    /// Those whose heads the start has found damaged.
    pub(crate) headless: BTreeSet<ShardId>,
}

impl Checkpoints {
    /// Deletes the drafts, on which nobody has relied, and reads the heads of the others. One that cannot be read stays.
    pub(crate) fn open(
        disk: &Disk,
        readers: Readers,
        data: &Path,
    ) -> Result<(Self, BTreeMap<ShardId, CheckpointHead>)> {
        let folder = data.join(FOLDER);
        disk.create_folder(&folder)?;
        let names = disk.list(&folder)?;
        let ((buffer, drafts, open_files, reads, bookmarks, unreadable), spare) =
            (Default::default(), Spare::new(disk, &folder));
        let mut this = Self {
            disk: disk.clone(),
            folder,
            buffer,
            drafts,
            open_files,
            spare,
            replaced_bytes: Arc::default(),
            readers,
            reads,
            bookmarks,
            unreadable,
            headless: BTreeSet::new(),
        };
        let mut heads = BTreeMap::new();
        for name in names {
            let path = this.folder.join(&name);
            if name.ends_with(".draft") {
                disk.remove(&path)?;
            } else if let Some(shard) = name.strip_suffix(".checkpoint").and_then(parse_shard) {
                match this.read_head(shard)? {
                    Some(head) => drop(heads.insert(shard, head)),
                    None => {
                        tracing::error!("{} is damaged, and is ignored", path.display());
                        this.headless.extend((!this.unreadable.contains(&shard)).then_some(shard));
                    }
                }
            }
        }
        // The last process may have died between a rename and its sync.
        disk.sync(&this.folder)?;
        Ok((this, heads))
    }

    pub(crate) fn serve(mut self, ops: &Receiver<(ShardId, CheckpointOp)>, outbox: &Outbox) -> Result<()> {
        loop {
            self.close_files(outbox)?;
            self.spare.expire(Instant::now())?;
            let tails = self.drafts.values().map(|it| it.spare_bytes.saturating_sub(it.written_bytes));
            self.replaced_bytes.store(self.spare.bytes() + tails.sum::<u64>(), Ordering::Relaxed);
            let patience = if self.reads.is_empty() { spare::PATIENCE } else { Duration::ZERO };
            let (shard, op) = match ops.recv_timeout(patience) {
                _ if outbox.has_failed() => return Ok(()),
                Ok(request) => request,
                Err(RecvTimeoutError::Disconnected) if self.reads.is_empty() => return self.spare.delete(),
                Err(_) => {
                    self.answer_reads(self.reads.len().saturating_sub(1), outbox)?;
                    continue;
                }
            };
            self.answer_reads(
                if matches!(op, CheckpointOp::Read { .. }) { MAX_READS - 1 } else { 0 },
                outbox,
            )?;
            match op {
                CheckpointOp::Begin(head) => {
                    self.discard(shard)?;
                    let begun = self.begin(shard, &head);
                    self.settle(shard, begun, outbox)?;
                }
                CheckpointOp::Add { ticket, piece } => {
                    let added = self.add(shard, &piece, &piece.rows);
                    let ok = self.settle(shard, added, outbox)?;
                    outbox.send(DiskEvent::Written { shard, ticket, ok });
                }
                CheckpointOp::Finish { ticket } => {
                    let renamed = self.finish(shard);
                    let ok = self.settle(shard, renamed, outbox)?;
                    if ok {
                        self.disk.sync(&self.folder)?;
                        // Until that sync, a power cut could have brought the old one back.
                        self.spare.keep(&self.path(shard, "draft"), Instant::now())?;
                    }
                    outbox.send(DiskEvent::Written { shard, ticket, ok });
                }
                CheckpointOp::Abandon => self.discard(shard)?,
                CheckpointOp::Read { ticket, number } => {
                    let reading = self.begin_read(shard, number.saturating_add(1));
                    self.reads.push_back((shard, ticket, reading));
                }
                CheckpointOp::ReadHead { ticket } => {
                    let reader = Reader::new(&self.disk, shard, self.path(shard, "checkpoint"));
                    let head = self.read_head(shard)?.map(|it| reader.add_end(it)).ok_or(Damaged);
                    if self.unreadable.remove(&shard) {
                        outbox.send(DiskEvent::ReadFailed(shard, ticket));
                    }
                    outbox.send(DiskEvent::Head { shard, ticket, head });
                }
                CheckpointOp::SetAside => {
                    self.bookmarks.remove(&shard);
                    let aside = self.path(shard, &format!("foreign-{:08x}", random() as u32));
                    self.disk.rename(&self.path(shard, "checkpoint"), &aside)?;
                    self.disk.sync(&self.folder)?;
                    tracing::warn!(%shard, "the checkpoint has been moved to {}", aside.display());
                }
                CheckpointOp::Delete => {
                    self.discard(shard)?;
                    self.bookmarks.remove(&shard);
                    if self.disk.remove(&self.path(shard, "checkpoint"))? {
                        self.disk.sync(&self.folder)?;
                    }
                }
            }
        }
    }

    /// Waits for the oldest, until so many are left.
    fn answer_reads(&mut self, left: usize, outbox: &Outbox) -> Result<()> {
        while self.reads.len() > left
            && let Some((shard, ticket, reading)) = self.reads.pop_front()
        {
            let piece = self.finish_read(shard, reading)?;
            if self.unreadable.remove(&shard) {
                outbox.send(DiskEvent::ReadFailed(shard, ticket));
            }
            let piece = piece.map(|(piece, rows)| Piece { rows, ..piece }).ok_or(Damaged);
            outbox.send(DiskEvent::Piece { shard, ticket, piece });
        }
        Ok(())
    }

    fn path(&self, shard: ShardId, extension: &str) -> PathBuf {
        self.folder.join(format!("{shard}.{extension}"))
    }

    fn begin(&mut self, shard: ShardId, head: &CheckpointHead) -> Result<bool> {
        let path = self.path(shard, "draft");
        let spare_bytes = self.spare.hand_over(&path, &self.path(shard, "checkpoint"))?;
        let is_of_level_1 = !self.disk.is_past_level_1.load(Ordering::Acquire);
        let (end, (written_bytes, synced_bytes, held, held_bytes)) =
            (Place::first(shard), Default::default());
        self.drafts.insert(
            shard,
            Draft { end, written_bytes, synced_bytes, held, held_bytes, spare_bytes, is_of_level_1 },
        );
        // Release 0.3.0 reads the first word and the flag, and passes over any words between.
        let words = head
            .cluster
            .iter()
            .flat_map(|id| [id.0].into_iter().chain(head.is_sealed.then_some(head.committed_updates)));
        let bytes = words.flat_map(u64::to_le_bytes);
        self.add(shard, head, &Vec::from_iter(bytes.chain(head.is_committed.then_some(1))))
    }

    /// If this fails the draft is gone.
    fn add(&mut self, shard: ShardId, fields: &impl Serialize, rows: &[u8]) -> Result<bool> {
        let Some(mut draft) = self.drafts.remove(&shard) else { return Ok(false) };
        let (frame, start) = Frame::encode(draft.end, draft.is_of_level_1, fields, rows);
        let (bytes, share_bytes) =
            (start.len() + rows.len(), self.disk.buffer_bytes(HELD_BYTES) / (self.drafts.len() + 1));
        draft.end = frame.next();
        let is_small = draft.written_bytes > 0 && bytes <= MAX_HELD_FRAME_BYTES;
        if is_small && draft.held_bytes + bytes <= share_bytes && draft.held.len() < MAX_HELD_FRAMES {
            draft.held.push([&start, rows].concat());
            draft.held_bytes += bytes;
        } else {
            let mut file = self.take_file(shard)?;
            draft.write(&mut file, &mut self.buffer, [&start, rows])?;
            self.open_files.push_back((shard, file));
        }
        self.drafts.insert(shard, draft);
        Ok(true)
    }

    fn take_file(&mut self, shard: ShardId) -> Result<File> {
        let at = self.open_files.iter().position(|(of, _)| *of == shard);
        at.and_then(|at| self.open_files.remove(at))
            .map_or_else(|| self.disk.edit(&self.path(shard, "draft")), |(_, file)| Ok(file))
    }

    /// A file is synced first, since a write that fails after it was closed may never be reported.
    fn close_files(&mut self, outbox: &Outbox) -> Result<()> {
        while self.open_files.len() > MAX_OPEN_DRAFTS
            && let Some((shard, file)) = self.open_files.pop_front()
        {
            self.settle(shard, file.sync().map(|()| true), outbox)?;
        }
        Ok(())
    }

    fn finish(&mut self, shard: ShardId) -> Result<bool> {
        let Some(mut draft) = self.drafts.remove(&shard) else { return Ok(false) };
        let mut file = self.take_file(shard)?;
        draft.write(&mut file, &mut self.buffer, [&[], &[]])?;
        file.truncate(draft.end.offset)?;
        file.sync()?;
        self.disk.exchange(&self.path(shard, "draft"), &self.path(shard, "checkpoint"))?;
        self.bookmarks.remove(&shard);
        self.buffer = Buffer::default();
        Ok(true)
    }

    fn discard(&mut self, shard: ShardId) -> Result<()> {
        self.drafts.remove(&shard);
        self.open_files.retain(|(of, _)| *of != shard);
        self.disk.remove(&self.path(shard, "draft")).map(drop)
    }

    /// A full disk costs the draft and no more. That holds for its syncs too, since all of it is thrown away.
    fn settle(&mut self, shard: ShardId, step: Result<bool>, outbox: &Outbox) -> Result<bool> {
        match step {
            Err(error) if error.is_full() => {
                tracing::warn!(%shard, "a checkpoint was given up: {error}");
                outbox.room_wanted.store(true, Ordering::Relaxed);
                self.spare.delete()?;
                self.discard(shard).map(|()| false)
            }
            step => step,
        }
    }

    fn read_head(&mut self, shard: ShardId) -> Result<Option<CheckpointHead>> {
        let reading = self.begin_read(shard, 0);
        Ok(self.finish_read(shard, reading)?.map(complete_head))
    }

    /// A frame's fields and rows, or `None` if it is damaged or missing.
    fn finish_read<T>(&mut self, shard: ShardId, reading: Reading<T>) -> Result<Option<(T, Bytes)>> {
        match reading.wait() {
            Err(error) if error.is_missing() => Ok(None),
            Err(error) if error.is_loss() => {
                tracing::error!(%shard, "{error}");
                self.unreadable.insert(shard);
                Ok(None)
            }
            result => result,
        }
    }

    fn begin_read<T: DeserializeOwned + Send + 'static>(
        &mut self,
        shard: ShardId,
        number: u64,
    ) -> Reading<T> {
        let mut begin = || {
            let mut window = Window::new(self.disk.open(&self.path(shard, "checkpoint"))?, &mut self.buffer);
            let bookmark = self.bookmarks.get(&shard).filter(|place| place.frame <= number);
            let place = bookmark.copied().unwrap_or(Place::first(shard));
            let Some(frame) = Frame::find(&mut window, place, number)? else {
                return Ok(Pending::Done(Ok(None)));
            };
            self.bookmarks.insert(shard, frame.next());
            // Nothing is read ahead beside the first piece, since it is often the last.
            if !frame.is_large() || number <= 1 {
                return Ok(Pending::Done(frame.read(&mut window)));
            }
            let file = window.into_file();
            Ok(self.readers.begin(move || frame.read(&mut Window::new(file, &mut Buffer::default()))))
        };
        begin().unwrap_or_else(|error| Pending::Done(Err(error)))
    }
}

/// Of a shard's finished checkpoint, in a node's data folder.
pub(crate) fn path(data: &Path, shard: ShardId) -> PathBuf {
    data.join(FOLDER).join(format!("{shard}.checkpoint"))
}

pub(crate) fn parse_shard(name: &str) -> Option<ShardId> {
    if name == ShardId::CATALOG.to_string() { Some(ShardId::CATALOG) } else { name.parse().ok().map(ShardId) }
}
