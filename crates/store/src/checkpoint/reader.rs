//! Reads a finished checkpoint that nothing replaces, frame by frame.

use std::path::PathBuf;

use bytes::Bytes;
use embedps_protocol::disk::CheckpointHead;
use embedps_protocol::{ClusterId, ShardId};
use embedps_table::Piece;
use serde::de::DeserializeOwned;

use super::frame::{Frame, Place};
use crate::files::{Buffer, Disk, Result, Window};

pub(crate) struct Reader {
    disk: Disk,
    shard: ShardId,
    path: PathBuf,
    /// Where the last read ended, which is where the next one usually starts.
    bookmark: Place,
}

impl Reader {
    pub(crate) fn new(disk: &Disk, shard: ShardId, path: PathBuf) -> Self {
        Self { disk: disk.clone(), shard, path, bookmark: Place::first(shard) }
    }

    /// `None` if it is damaged or missing.
    pub(crate) fn head(&mut self) -> Result<Option<CheckpointHead>> {
        Ok(self.read(0)?.map(complete_head))
    }

    /// Adds the checkpoint's end to its head, unless the disk gives an error. That takes a read of each frame's header.
    pub(crate) fn add_end(&self, head: CheckpointHead) -> CheckpointHead {
        match self.last_piece() {
            Ok(last) => head.ending_with(last.as_ref()),
            Err(error) => {
                tracing::error!(shard = %self.shard, "{error}");
                head
            }
        }
    }

    /// No frame can be found behind a damaged header, so nothing can load those either.
    fn last_piece(&self) -> Result<Option<Piece>> {
        let buffer = &mut Buffer::default();
        let mut window = Window::new(self.disk.open(&self.path)?, buffer);
        let (mut frames, mut place) = (Vec::new(), Place::first(self.shard));
        while let Some(frame) = Frame::find(&mut window, place, place.frame)? {
            place = frame.next();
            frames.push(frame);
        }
        for frame in frames.iter().skip(1).rev() {
            if let Some((piece, rows)) = frame.read(&mut window)? {
                return Ok(Some(Piece { rows, ..piece }));
            }
        }
        Ok(None)
    }

    /// `None` if it is damaged or missing.
    pub(crate) fn piece(&mut self, number: u64) -> Result<Option<Piece>> {
        Ok(self.read(number.saturating_add(1))?.map(|(piece, rows)| Piece { rows, ..piece }))
    }

    fn read<T: DeserializeOwned>(&mut self, number: u64) -> Result<Option<(T, Bytes)>> {
        let file = match self.disk.open(&self.path) {
            Err(error) if error.is_missing() => return Ok(None),
            file => file?,
        };
        let buffer = &mut Buffer::default();
        let mut window = Window::new(file, buffer);
        let place = if self.bookmark.frame <= number { self.bookmark } else { Place::first(self.shard) };
        let Some(frame) = Frame::find(&mut window, place, number)? else { return Ok(None) };
        self.bookmark = frame.next();
        frame.read(&mut window)
    }
}

/// Adds the fields that the first frame keeps in the place of rows.
pub(super) fn complete_head((head, rest): (CheckpointHead, Bytes)) -> CheckpointHead {
    let (words, flag) = rest.as_chunks();
    let cluster = words.first().map(|id| ClusterId(u64::from_le_bytes(*id)));
    let committed_updates = words.get(1).copied().map_or(0, u64::from_le_bytes);
    CheckpointHead {
        cluster,
        is_committed: flag == [1],
        is_sealed: words.len() > 1,
        committed_updates,
        ..head
    }
}
