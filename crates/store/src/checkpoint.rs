//! One file for each shard's checkpoint: always a whole one, the old or the new.
//!
//! ```text
//! file:   frame of the head | frame of piece 0 | frame of piece 1 | ...
//! frame:  length | checksum of the body | checksum of these two | body | zeros to the end of the block
//! ```
//!
//! A frame's checksums are seeded by the frame before it, and the first by the shard. So a piece is sound only in
//! its own place in its own checkpoint, and a draft can overwrite a [spare] file. It gets its final name
//! after its sync.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use bytes::Bytes;
use embedps_protocol::disk::{CheckpointHead, CheckpointOp, Damaged, DiskEvent};
use embedps_protocol::{ClusterId, ShardId};
use embedps_table::Piece;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::checksum::{decode_body, decode_words, encode_body, encode_words};
use crate::files::{Buffer, Disk, File, Result, Window, whole_blocks};
use crate::outbox::Outbox;
use crate::spare::{self, Spare};

const HEADER_BYTES: u64 = 24;
/// The most of a draft that is not synced. One flush of gigabytes would hold up the log's syncs.
const UNSYNCED_BYTES: u64 = 64 << 20;
/// A node may have more replicas than descriptors, and all of them may begin a checkpoint at once.
const MAX_OPEN_DRAFTS: usize = 16;

/// The start of a frame.
#[derive(Clone, Copy)]
struct Place {
    /// The head is frame 0.
    frame: u64,
    offset: u64,
    seed: u64,
}

impl Place {
    fn first(shard: ShardId) -> Self {
        Self { frame: 0, offset: 0, seed: shard.0.into() }
    }

    fn next(self, body_bytes: u64, body_checksum: u64) -> Self {
        let offset = self.offset + whole_blocks(HEADER_BYTES + body_bytes);
        Self { frame: self.frame + 1, offset, seed: body_checksum }
    }
}

struct Draft {
    end: Place,
    synced_bytes: u64,
}

impl Draft {
    fn add(
        &mut self,
        file: &mut File,
        buffer: &mut Buffer,
        fields: &impl Serialize,
        rows: &[u8],
    ) -> Result<()> {
        let (fields, body_checksum) = encode_body(self.end.seed, fields, rows);
        let body_bytes = (fields.len() + rows.len()) as u64;
        let header = encode_words(self.end.seed, &[body_bytes, body_checksum]);
        let next = self.end.next(body_bytes, body_checksum);
        file.write(buffer, self.end.offset, next.offset, [&header, &fields, rows])?;
        self.end = next;
        if next.offset - self.synced_bytes >= UNSYNCED_BYTES {
            file.sync()?;
            self.synced_bytes = next.offset;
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
    /// Where the last read of each finished checkpoint ended, which is where the next one usually starts.
    bookmarks: BTreeMap<ShardId, Place>,
    /// The shards of which the disk has failed a read, until the node has been told.
    pub(crate) unreadable: BTreeSet<ShardId>,
}

impl Checkpoints {
    /// Deletes the drafts, on which nobody has relied, and reads the heads of the others. One that cannot be read stays.
    pub(crate) fn open(disk: &Disk, data: &Path) -> Result<(Self, BTreeMap<ShardId, CheckpointHead>)> {
        let folder = data.join("checkpoints");
        disk.create_folder(&folder)?;
        let names = disk.list(&folder)?;
        let ((buffer, drafts, open_files, bookmarks, unreadable), spare) =
            (Default::default(), Spare::new(disk, &folder));
        let mut this =
            Self { disk: disk.clone(), folder, buffer, drafts, open_files, spare, bookmarks, unreadable };
        let mut heads = BTreeMap::new();
        for name in names {
            let path = this.folder.join(&name);
            if name.ends_with(".draft") {
                disk.remove(&path)?;
            } else if let Some(shard) = name.strip_suffix(".checkpoint").and_then(parse_shard) {
                match this.read_head(shard)? {
                    Some(head) => drop(heads.insert(shard, head)),
                    None => tracing::error!("{} is damaged, and is ignored", path.display()),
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
            let (shard, op) = match ops.recv_timeout(spare::PATIENCE) {
                _ if outbox.has_failed() => return Ok(()),
                Ok(request) => request,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return self.spare.delete(),
            };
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
                    let piece = self.read(shard, number.saturating_add(1))?;
                    if self.unreadable.remove(&shard) {
                        outbox.send(DiskEvent::ReadFailed(shard));
                    }
                    let piece = piece.map(|(piece, rows)| Piece { rows, ..piece }).ok_or(Damaged);
                    outbox.send(DiskEvent::Piece { shard, ticket, piece });
                }
                CheckpointOp::ReadHead { ticket } => {
                    let head = self.read_head(shard)?.ok_or(Damaged);
                    if self.unreadable.remove(&shard) {
                        outbox.send(DiskEvent::ReadFailed(shard));
                    }
                    outbox.send(DiskEvent::Head { shard, ticket, head });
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

    fn path(&self, shard: ShardId, extension: &str) -> PathBuf {
        self.folder.join(format!("{shard}.{extension}"))
    }

    fn begin(&mut self, shard: ShardId, head: &CheckpointHead) -> Result<bool> {
        let path = self.path(shard, "draft");
        self.spare.hand_over(&path, &self.path(shard, "checkpoint"))?;
        self.drafts.insert(shard, Draft { end: Place::first(shard), synced_bytes: 0 });
        let cluster = head.cluster.iter().flat_map(|id| id.0.to_le_bytes());
        self.add(shard, head, &Vec::from_iter(cluster.chain(head.is_committed.then_some(1))))
    }

    /// If this fails the draft is gone.
    fn add(&mut self, shard: ShardId, fields: &impl Serialize, rows: &[u8]) -> Result<bool> {
        let Some(mut draft) = self.drafts.remove(&shard) else { return Ok(false) };
        let mut file = self.take_file(shard)?;
        draft.add(&mut file, &mut self.buffer, fields, rows)?;
        self.drafts.insert(shard, draft);
        self.open_files.push_back((shard, file));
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
        let Some(draft) = self.drafts.remove(&shard) else { return Ok(false) };
        let mut file = self.take_file(shard)?;
        file.truncate(draft.end.offset)?;
        file.sync()?;
        self.disk.exchange(&self.path(shard, "draft"), &self.path(shard, "checkpoint"))?;
        self.bookmarks.remove(&shard);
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
        Ok(self.read(shard, 0)?.map(|(head, rest)| {
            let (ids, flag) = rest.as_chunks();
            let cluster = ids.first().map(|id| ClusterId(u64::from_le_bytes(*id)));
            CheckpointHead { cluster, is_committed: flag == [1], ..head }
        }))
    }

    /// A frame's fields and rows, or `None` if it is damaged or missing.
    fn read<T: DeserializeOwned>(&mut self, shard: ShardId, frame: u64) -> Result<Option<(T, Bytes)>> {
        match self.try_read(shard, frame) {
            Err(error) if error.is_missing() => Ok(None),
            Err(error) if error.is_loss() => {
                tracing::error!(%shard, "{error}");
                self.unreadable.insert(shard);
                Ok(None)
            }
            result => result,
        }
    }

    fn try_read<T: DeserializeOwned>(&mut self, shard: ShardId, frame: u64) -> Result<Option<(T, Bytes)>> {
        let mut window = Window::new(self.disk.open(&self.path(shard, "checkpoint"))?, &mut self.buffer);
        let bookmark = self.bookmarks.get(&shard).filter(|place| place.frame <= frame);
        let mut place = bookmark.copied().unwrap_or(Place::first(shard));
        loop {
            let header = window.read(place.offset, HEADER_BYTES, 0)?;
            let Some([body_bytes, body_checksum]) = header.and_then(|bytes| decode_words(place.seed, bytes))
            else {
                return Ok(None);
            };
            if body_bytes > window.byte_len() {
                return Ok(None);
            }
            let next = place.next(body_bytes, body_checksum);
            if place.frame == frame {
                self.bookmarks.insert(shard, next);
                let body = window.read(place.offset + HEADER_BYTES, body_bytes, 0)?;
                let sound = body.and_then(|body| decode_body(place.seed, body, body_checksum));
                return Ok(sound.map(|(fields, rows)| (fields, Bytes::copy_from_slice(rows))));
            }
            place = next;
        }
    }
}

fn parse_shard(name: &str) -> Option<ShardId> {
    if name == ShardId::CATALOG.to_string() { Some(ShardId::CATALOG) } else { name.parse().ok().map(ShardId) }
}
