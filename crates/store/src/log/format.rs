//! A batch: the records of one sync, in whole blocks.
//!
//! ```text
//! header | directory | body | body | ... | zeros to the end of the block
//! ```
//!
//! Bodies are [packed](super::packing) into one buffer, which is the only copy that is made of them. If they are large
//! they start on a block's boundary, so that the disk can take them from there.
//!
//! The directory holds every record but the payloads, so a restart reads little else. Each entry also has a body,
//! the entry and its payload, so reading one back needs nothing else. The header's checksum covers the
//! directory's, and that covers the bodies'. It is seeded with the disk's ID, the file's number and the offset:
//! neither a recycled file's old batches nor a client's payload can pass for a header.

use bytes::Bytes;
use embedps_protocol::Entry;
use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::disk::Record;

use super::packing::{max_packed_bytes, max_unpacked_bytes, pack, unpack};
use crate::checksum::{checksum, decode_body, decode_words, encode_body, encode_words};
use crate::files::{Buffer, Disk, IN_PLACE_BYTES, ZEROS, whole_blocks};

pub(super) const HEADER_BYTES: u64 = 64;
/// The most that the packed bodies of a batch take. The rest stay as they are, lest a huge entry be in memory twice.
pub(super) const MAX_PACKED_BYTES: usize = 16 << 20;
const LARGE_BODY_BYTES: u32 = 1 << 20;

/// Names a batch, and with it all those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct BatchId {
    /// Counts the log's batches from 1.
    pub(crate) sequence: u64,
    pub(crate) checksum: u64,
}

/// Where a batch starts.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub(super) disk_id: u64,
    pub(super) file: u64,
    pub(super) offset: u64,
}

impl Place {
    fn seed(self) -> u64 {
        checksum(self.disk_id, [self.file, self.offset].map(u64::to_le_bytes).as_flattened())
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Header {
    pub(super) sequence: u64,
    /// The checksum of the batch before.
    pub(super) previous: u64,
    /// Drawn at each start, so that two processes never write the same batch.
    pub(super) nonce: u64,
    /// The log starts in this file. Those before it may be gone, and no others.
    pub(super) first_file: u64,
    /// Zero in a signpost: a header with no batch, which says that the log goes on in the next file.
    pub(super) directory_bytes: u64,
    pub(super) directory_checksum: u64,
    pub(super) bodies_bytes: u64,
}

impl Header {
    pub(super) fn encode(&self, place: Place) -> Vec<u8> {
        let words = [
            self.sequence,
            self.previous,
            self.nonce,
            self.first_file,
            self.directory_bytes,
            self.directory_checksum,
            self.bodies_bytes,
        ];
        encode_words(place.seed(), &words)
    }

    pub(super) fn decode(place: Place, bytes: &[u8]) -> Option<Self> {
        let [sequence, previous, nonce, first_file, directory_bytes, directory_checksum, bodies_bytes] =
            decode_words(place.seed(), bytes)?;
        Some(Self {
            sequence,
            previous,
            nonce,
            first_file,
            directory_bytes,
            directory_checksum,
            bodies_bytes,
        })
    }

    pub(super) fn id(&self, place: Place) -> BatchId {
        BatchId { sequence: self.sequence, checksum: checksum(0, &self.encode(place)) }
    }

    /// Pairs each of the batch's records with the place of its body.
    pub(super) fn locate<R>(
        &self,
        place: Place,
        records: impl IntoIterator<Item = (R, Body)>,
    ) -> impl Iterator<Item = (R, Location)> {
        let mut offset = place.offset + self.bodies_offset();
        records.into_iter().map(move |(record, body)| {
            let location = Location { file: place.file, offset, body };
            offset += body.bytes();
            (record, location)
        })
    }

    /// From the start of the batch to its first body.
    fn bodies_offset(&self) -> u64 {
        let offset = HEADER_BYTES + self.directory_bytes;
        if self.bodies_bytes < IN_PLACE_BYTES as u64 { offset } else { whole_blocks(offset) }
    }

    /// From the start of the batch to the next.
    pub(super) fn batch_bytes(&self) -> u64 {
        whole_blocks(self.bodies_offset() + self.bodies_bytes)
    }
}

/// Describes a record's body. All zero unless the record is an entry.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Body {
    stored_bytes: u32,
    checksum: u64,
    is_packed: bool,
}

impl Body {
    pub(super) fn bytes(&self) -> u64 {
        self.stored_bytes.into()
    }

    /// The most that it takes once it is unpacked.
    pub(super) fn max_decoded_bytes(&self) -> usize {
        let bytes = self.stored_bytes as usize;
        if self.is_packed { max_unpacked_bytes(bytes) } else { bytes }
    }

    /// The entry, if these are the bytes that were written.
    pub(super) fn decode(&self, bytes: &[u8]) -> Option<Entry> {
        let (entry, stored) = decode_body(0, bytes, self.checksum)?;
        let payload = if self.is_packed { unpack(stored)?.into() } else { Bytes::copy_from_slice(stored) };
        Some(Entry { payload, ..entry })
    }

    /// Whether it is worth [decoding in place](Self::decode_in_place), lest it be in memory twice.
    pub(super) fn is_large_and_plain(&self) -> bool {
        !self.is_packed && self.stored_bytes >= LARGE_BODY_BYTES
    }

    /// As [`Self::decode`], for one that is not packed.
    pub(super) fn decode_in_place(&self, bytes: &Bytes) -> Option<Entry> {
        let (entry, stored) = decode_body(0, bytes, self.checksum)?;
        Some(Entry { payload: bytes.slice_ref(stored), ..entry })
    }
}

/// Where an entry's body is.
#[derive(Clone, Copy)]
pub(super) struct Location {
    pub(super) file: u64,
    pub(super) offset: u64,
    pub(super) body: Body,
}

pub(super) fn decode_directory(bytes: &[u8]) -> Option<Vec<(Record, Body)>> {
    let (records, []) = postcard::take_from_bytes(bytes).ok()? else { return None };
    Some(records)
}

/// A batch but for its header, which depends on where it goes. It shares the records' payloads.
pub(super) struct Contents<'a> {
    pub(super) records: Vec<(&'a Record, Body)>,
    directory: Vec<u8>,
    packed: &'a [u8],
    /// The bodies after those.
    unpacked: Vec<(Vec<u8>, &'a Bytes)>,
}

impl<'a> Contents<'a> {
    pub(super) fn new(records: &'a [Record], buffer: &'a mut Buffer, disk: &Disk) -> Self {
        let max_bytes = |entry: &Entry| encoded_bytes(entry) + max_packed_bytes(entry.payload.len());
        let wanted = records
            .iter()
            .map(|record| if let Record::Entry(_, entry) = record { max_bytes(entry) } else { 0 });
        let room = buffer.aligned(wanted.sum::<usize>().min(disk.buffer_bytes(MAX_PACKED_BYTES)));
        let (mut used, mut unpacked) = (0, Vec::new());
        let describe = |record: &'a Record| {
            let Record::Entry(_, entry) = record else { return (record, Body::default()) };
            let is_packed = unpacked.is_empty() && used + max_bytes(entry) <= room.len();
            if !is_packed {
                let (fields, checksum) = encode_body(0, entry, &entry.payload);
                let stored_bytes = (fields.len() + entry.payload.len()) as u32;
                unpacked.push((fields, &entry.payload));
                return (record, Body { stored_bytes, checksum, is_packed });
            }
            let (for_fields, for_payload) = room[used..].split_at_mut(encoded_bytes(entry));
            let payload_bytes = pack(&entry.payload, for_payload);
            // At once, while it is in the CPU's cache.
            let (fields, checksum) = encode_body(0, entry, &for_payload[..payload_bytes]);
            for_fields.copy_from_slice(&fields);
            used += fields.len() + payload_bytes;
            (record, Body { stored_bytes: (fields.len() + payload_bytes) as u32, checksum, is_packed })
        };
        let records: Vec<_> = records.iter().map(describe).collect();
        let directory = postcard::to_stdvec(&records).expect("a Vec accepts every value");
        Self { records, directory, packed: &room[..used], unpacked }
    }

    /// The same behind other records, none of which is an entry.
    pub(super) fn behind(&self, others: &'a [Record]) -> Self {
        let others = others.iter().map(|record| (record, Body::default()));
        let records: Vec<_> = others.chain(self.records.iter().copied()).collect();
        let directory = postcard::to_stdvec(&records).expect("a Vec accepts every value");
        Self { records, directory, packed: self.packed, unpacked: self.unpacked.clone() }
    }

    /// The part of the header that describes the contents.
    pub(super) fn header(&self) -> Header {
        Header {
            directory_bytes: self.directory.len() as u64,
            directory_checksum: checksum(0, &self.directory),
            bodies_bytes: self.records.iter().map(|(_, body)| body.bytes()).sum(),
            ..Header::default()
        }
    }

    /// All that follows the header.
    pub(super) fn chunks(&self) -> impl Iterator<Item = &[u8]> {
        let bodies_bytes = self.records.iter().map(|(_, body)| body.bytes()).sum();
        let header =
            Header { directory_bytes: self.directory.len() as u64, bodies_bytes, ..Header::default() };
        let gap = &ZEROS[..(header.bodies_offset() - HEADER_BYTES - header.directory_bytes) as usize];
        let unpacked = self.unpacked.iter().flat_map(|(fields, payload)| [&fields[..], &payload[..]]);
        [&self.directory[..], gap, self.packed].into_iter().chain(unpacked)
    }
}
