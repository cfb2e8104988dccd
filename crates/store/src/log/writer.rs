//! Appends batches: write, sync, mark, and only then return.
//!
//! An append that finds the disk full leaves the log as it was, and may be tried again.

use embedps_protocol::disk::Record;

use super::format::{BatchId, Contents, Header, Location, Place};
use super::index::Index;
use super::shelf::LogFiles;
use crate::files::{BLOCK_BYTES, Buffer, File, Result, random};
use crate::folder::Identity;
use crate::mark::Mark;

/// Room that is kept allocated after the last batch, for the few blocks that the log writes for itself. With it a
/// node on a full disk can still start, and still let go of old files.
const RESERVE_BYTES: u64 = 8 * BLOCK_BYTES;
/// A small batch that has to grow its file grows it by this much, to spare the next ones the filesystem's journal.
const GROWTH_BYTES: u64 = 256 << 10;
/// A file takes at least so many times its summary, or a large map would begin a new file at every sync.
const MIN_FILE_SUMMARIES: u64 = 3;

pub(crate) struct Writer {
    pub(super) index: Index,
    pub(super) shelf: LogFiles,
    identity: Identity,
    mark: Mark,
    pub(super) buffer: Buffer,
    file: File,
    end: Place,
    last: BatchId,
    nonce: u64,
    /// Where the last batch says that the log starts.
    first_file: u64,
    /// Of the last file that this process has begun.
    pub(super) summary_bytes: u64,
}

impl Writer {
    /// Writes this process's first batch, right over whatever was torn.
    pub(super) fn start(
        identity: Identity,
        shelf: LogFiles,
        index: Index,
        mark: Mark,
        end: Place,
        last: BatchId,
        records: &[Record],
    ) -> Result<Self> {
        let (file, first_file) = (shelf.edit_last()?, shelf.first);
        let (buffer, nonce) = (Buffer::default(), random());
        let mut writer = Self {
            index,
            shelf,
            identity,
            mark,
            buffer,
            file,
            end,
            last,
            nonce,
            first_file,
            summary_bytes: 0,
        };
        let bodies = &mut Buffer::default();
        let contents = Contents::new(records, bodies, &writer.shelf.disk);
        match writer.append_here(&contents, false) {
            Ok(locations) => {
                records.iter().zip(locations).for_each(|(record, at)| writer.index.apply(record, at))
            }
            Err(error) if last.sequence == 0 => return writer.shelf.abandon().and(Err(error)),
            Err(error) => return Err(error),
        }
        Ok(writer)
    }

    /// Makes the records durable, and returns where each one is. It leaves the index to the caller.
    pub(super) fn append(&mut self, contents: &Contents) -> Result<Vec<Location>> {
        for (record, _) in &contents.records {
            if let Record::Levels(levels) = record {
                self.identity.levels = *levels;
                self.identity.write(&self.shelf.disk)?;
                self.identity.announce_floor(&self.shelf.disk);
            }
        }
        let (batch_bytes, least_bytes) =
            (contents.header().batch_bytes(), MIN_FILE_SUMMARIES * self.summary_bytes);
        if self.end.offset + batch_bytes + RESERVE_BYTES <= self.shelf.file_bytes.max(least_bytes) {
            return self.append_here(contents, true);
        }
        let summary = self.index.summary();
        let contents = contents.behind(&summary);
        let place = Place { file: self.end.file + 1, offset: 0, ..self.end };
        let header = self.header(&contents);
        let mut file = self.shelf.edit_next()?;
        let end = self.padded_bytes(&file, 0, &header);
        write(&mut file, &mut self.buffer, place, end, &header, &contents)?;
        self.shelf.advance();
        self.summary_bytes = header.batch_bytes().saturating_sub(batch_bytes);
        let full = std::mem::replace(&mut self.file, file);
        self.put_signpost(full, header.sequence + 1)?;
        Ok(self.commit(place, &header, &contents)?.split_off(summary.len()))
    }

    /// Shows that the disk still writes, and leaves the log as it is: it puts zeros where the next batch will go.
    pub(super) fn probe(&mut self) -> Result<()> {
        let (start, end) = (self.end.offset, self.end.offset + BLOCK_BYTES);
        match self.file.write(&mut self.buffer, start, end, [&[][..]]).and_then(|()| self.file.sync()) {
            Err(error) if !error.wants_room() => Err(error),
            _ => Ok(()),
        }
    }

    /// Lets go of the files that hold no live entry. The log says so first, or they would be missed.
    pub(super) fn release_files(&mut self) -> Result<()> {
        if let Some(parked) = self.index.parking.revise(&self.index.entries, self.end.file) {
            self.write_in_reserve(&[Record::Parked(parked)])?;
        }
        if self.needed_file() > self.first_file {
            self.write_in_reserve(&[])?;
        }
        self.shelf.recycle_before(self.first_file, |file| self.index.parking.keeps(file))
    }

    /// Does nothing if there is no room even so.
    fn write_in_reserve(&mut self, records: &[Record]) -> Result<()> {
        match self.append_here(&Contents::new(records, &mut Buffer::default(), &self.shelf.disk), false) {
            Ok(locations) => records.iter().zip(locations).for_each(|(it, at)| self.index.apply(it, at)),
            Err(error) if error.wants_room() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn needed_file(&self) -> u64 {
        self.index.first_file().unwrap_or(self.end.file)
    }

    fn header(&self, contents: &Contents) -> Header {
        Header {
            sequence: self.last.sequence + 1,
            previous: self.last.checksum,
            nonce: self.nonce,
            first_file: self.needed_file(),
            ..contents.header()
        }
    }

    fn append_here(&mut self, contents: &Contents, keep_reserve: bool) -> Result<Vec<Location>> {
        let header = self.header(contents);
        let mut end = self.end.offset + header.batch_bytes();
        if keep_reserve {
            end = self.end.offset + self.padded_bytes(&self.file, self.end.offset, &header);
        }
        write(&mut self.file, &mut self.buffer, self.end, end, &header, contents)?;
        self.commit(self.end, &header, contents)
    }

    /// The size of a batch, with the zeros that must follow it if it comes too near the end of its file.
    fn padded_bytes(&self, file: &File, offset: u64, header: &Header) -> u64 {
        let bytes = header.batch_bytes();
        if offset + bytes + RESERVE_BYTES <= file.byte_len() {
            return bytes;
        }
        let room_blocks = self.shelf.file_bytes.saturating_sub(offset) / BLOCK_BYTES;
        (bytes + RESERVE_BYTES).max(GROWTH_BYTES.min(room_blocks * BLOCK_BYTES))
    }

    /// Ends a file whose successor has a synced batch, so that the loss of the successor cannot go unnoticed.
    fn put_signpost(&mut self, mut full: File, sequence: u64) -> Result<()> {
        let signpost = Header { sequence, ..Header::default() }.encode(self.end);
        match full.write(&mut self.buffer, self.end.offset, self.end.offset + BLOCK_BYTES, [&signpost[..]]) {
            Ok(()) => full.sync(),
            // The batch is durable and cannot be taken back, and the log reads the same without a signpost.
            Err(error) if error.wants_room() => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn commit(&mut self, place: Place, header: &Header, contents: &Contents) -> Result<Vec<Location>> {
        self.last = header.id(place);
        self.mark.advance(self.last)?;
        self.end = Place { offset: place.offset + header.batch_bytes(), ..place };
        self.first_file = header.first_file;
        Ok(header.locate(place, contents.records.iter().copied()).map(|(_, location)| location).collect())
    }
}

fn write(
    file: &mut File,
    buffer: &mut Buffer,
    place: Place,
    end: u64,
    header: &Header,
    contents: &Contents,
) -> Result<()> {
    let header = header.encode(place);
    file.write(buffer, place.offset, end, [&header[..]].into_iter().chain(contents.chunks()))?;
    file.sync()
}
