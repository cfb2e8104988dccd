//! Finds the log's batches after a restart, and never takes damage for a torn tail.
//!
//! The tail may be torn in one batch only: the one after the last whole one. It is damage if
//!
//! - any header of a later batch exists, or a signpost to a later file;
//! - a file is missing, from the one where the last batch says that the log starts;
//! - a batch does not name the one before it.
//!
//! That leaves a synced last batch that rotted, which looks just like a torn one. The mark tells those apart.
//!
//! Only the last batch's bodies are read. The others are checked when they are needed, so a restart takes time for
//! each batch and hardly any for each byte.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;

use super::format::{BatchId, HEADER_BYTES, Header, Location, Place, decode_directory};
use super::shelf::file_path;
use crate::FileError;
use crate::checksum::checksum;
use crate::files::{BLOCK_BYTES, Buffer, Disk, Window};

/// Files walked at once. Each walk waits for one small read after another.
const WALKERS: usize = 8;
/// After a batch smaller than this, reading on costs less than hopping from header to header.
const HOP_BYTES: u64 = 64 << 10;
const READ_AHEAD_BYTES: u64 = 1 << 20;

pub(super) struct Batch {
    pub(super) place: Place,
    pub(super) header: Header,
    pub(super) directory: Vec<u8>,
}

impl Batch {
    pub(super) fn id(&self) -> BatchId {
        self.header.id(self.place)
    }

    pub(super) fn end(&self) -> Place {
        Place { offset: self.place.offset + self.header.batch_bytes(), ..self.place }
    }
}

/// Why there is no chain.
pub(super) enum Broken {
    Damaged(String),
    /// The batch with this number has the checksum that it was written with, so another release has written it.
    NotUnderstood(u64),
    File(FileError),
}

impl From<FileError> for Broken {
    fn from(error: FileError) -> Self {
        Self::File(error)
    }
}

type Result<T> = std::result::Result<T, Broken>;

pub(super) struct Search<'a> {
    pub(super) disk: &'a Disk,
    pub(super) folder: &'a Path,
    pub(super) disk_id: u64,
}

impl Search<'_> {
    /// The batches of the log in the files with these numbers, all synced. Empty only if there are no files.
    ///
    /// They are preceded by whatever is found in the files before the log's start, which may be parked.
    pub(super) fn chain(&self, files: &[u64]) -> Result<Vec<Batch>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let mut batches = self.walk_all(files)?;
        let buffer = &mut Buffer::default();
        if let Some(last) = batches.last()
            && !self.is_whole(last, buffer)?
        {
            batches.pop();
        }
        let Some(last) = batches.last() else { return damaged("no batch is sound".into()) };
        self.check_nothing_follows(last, files, buffer)?;

        let first_file = last.header.first_file;
        let chain = &batches[batches.partition_point(|batch| batch.place.file < first_file)..];
        if chain.first().is_none_or(|first| first.place.file != first_file) {
            return damaged(format!("it starts in file {first_file}, which is missing or unreadable"));
        }
        match chain.windows(2).find(|pair| pair[1].header.previous != pair[0].id().checksum) {
            Some(pair) => damaged(format!("there is a gap at {}", describe(pair[0].end()))),
            None => Ok(batches),
        }
    }

    fn window<'b>(&self, file: u64, buffer: &'b mut Buffer) -> Result<Window<'b>> {
        Ok(Window::new(self.disk.open(&file_path(self.folder, file))?, buffer))
    }

    fn walk_all(&self, files: &[u64]) -> Result<Vec<Batch>> {
        let walk_share = |first: usize| {
            let buffer = &mut Buffer::default();
            let share = files.iter().skip(first).step_by(WALKERS);
            share.map(|file| Ok((*file, self.walk(*file, buffer)?))).collect::<Result<Vec<_>>>()
        };
        thread::scope(|scope| {
            let shares = 0..WALKERS.min(files.len());
            let walkers: Vec<_> = shares.map(|first| scope.spawn(move || walk_share(first))).collect();
            let mut walked = BTreeMap::new();
            for walker in walkers {
                walked.extend(walker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            Ok(walked.into_values().flatten().collect())
        })
    }

    /// The batches from the start of a file, for as long as their headers and directories are sound.
    pub(super) fn walk(&self, file: u64, buffer: &mut Buffer) -> Result<Vec<Batch>> {
        // The last process may have died before its sync, and what is read now will be relied on.
        self.disk.sync(&file_path(self.folder, file))?;
        let mut window = self.window(file, buffer)?;
        let mut place = Place { disk_id: self.disk_id, file, offset: 0 };
        let mut ahead_bytes = 0;
        let mut batches = Vec::new();
        while let Some(header) = read_header(&mut window, place, ahead_bytes)?
            && header.directory_bytes > 0
            && header.bodies_bytes <= window.byte_len()
            && let Some(directory) = window.read(place.offset + HEADER_BYTES, header.directory_bytes, 0)?
            && checksum(0, directory) == header.directory_checksum
        {
            let batch = Batch { place, header, directory: directory.to_vec() };
            place = batch.end();
            ahead_bytes = if header.batch_bytes() < HOP_BYTES { READ_AHEAD_BYTES } else { 0 };
            batches.push(batch);
        }
        Ok(batches)
    }

    fn is_whole(&self, batch: &Batch, buffer: &mut Buffer) -> Result<bool> {
        let mut window = self.window(batch.place.file, buffer)?;
        let records =
            decode_directory(&batch.directory).ok_or(Broken::NotUnderstood(batch.header.sequence))?;
        let located = batch.header.locate(batch.place, records);
        for (_, Location { offset, body, .. }) in located.filter(|(_, location)| location.body.bytes() > 0) {
            let bytes = window.read(offset, body.bytes(), READ_AHEAD_BYTES)?;
            if bytes.and_then(|bytes| body.decode(bytes)).is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Looks at every block of the rest of the last file and of the next one, and at the first of the others.
    fn check_nothing_follows(&self, last: &Batch, files: &[u64], buffer: &mut Buffer) -> Result<()> {
        let end = last.end();
        for &file in files.iter().filter(|file| **file >= end.file) {
            let mut window = self.window(file, buffer)?;
            let (offsets, ahead_bytes) = match file - end.file {
                0 => (end.offset..window.byte_len(), READ_AHEAD_BYTES),
                1 => (0..window.byte_len(), READ_AHEAD_BYTES),
                _ => (0..1, 0),
            };
            for offset in offsets.step_by(BLOCK_BYTES as usize) {
                let place = Place { file, offset, ..end };
                let header = read_header(&mut window, place, ahead_bytes)?;
                if header.is_some_and(|header| header.sequence.saturating_sub(last.header.sequence) > 1) {
                    // A signpost stands right where the log ends.
                    if (file, offset) == (end.file, end.offset) {
                        return damaged(format!(
                            "it goes on after file {file}, but the next file is unreadable"
                        ));
                    }
                    let (end, place) = (describe(end), describe(place));
                    return damaged(format!("it breaks off at {end}, but {place} shows that it went on"));
                }
            }
        }
        Ok(())
    }
}

fn read_header(window: &mut Window, place: Place, ahead_bytes: u64) -> Result<Option<Header>> {
    Ok(window.read(place.offset, HEADER_BYTES, ahead_bytes)?.and_then(|bytes| Header::decode(place, bytes)))
}

fn describe(place: Place) -> String {
    format!("byte {} of file {}", place.offset, place.file)
}

fn damaged<T>(reason: String) -> Result<T> {
    Err(Broken::Damaged(reason))
}
