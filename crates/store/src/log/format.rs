//! A batch: the records of one sync, in whole blocks.
//!
//! ```text
//! header | directory | body | body | ... | zeros to the end of the block
//! ```
//!
//! The directory holds every record but the payloads, so a restart reads little else. Each entry also has a body,
//! the entry and its payload, so reading one back needs nothing else. The header's checksum covers the
//! directory's, and that covers the bodies'. It is seeded with the disk's ID, the file's number and the offset:
//! neither a recycled file's old batches nor a client's payload can pass for a header.

use bytes::Bytes;
use embedps_replica::disk::Record;

use crate::checksum::{checksum, decode_words, encode_body, encode_words};
use crate::files::whole_blocks;

pub(super) const HEADER_BYTES: u64 = 64;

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
            offset += body.bytes;
            (record, location)
        })
    }

    /// From the start of the batch to its first body.
    fn bodies_offset(&self) -> u64 {
        HEADER_BYTES + self.directory_bytes
    }

    /// From the start of the batch to the next.
    pub(super) fn batch_bytes(&self) -> u64 {
        whole_blocks(self.bodies_offset() + self.bodies_bytes)
    }
}

/// Describes a record's body. All zero unless the record is an entry.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Body {
    pub(super) bytes: u64,
    pub(super) checksum: u64,
}

/// Where an entry's body is.
#[derive(Clone, Copy)]
pub(super) struct Location {
    pub(super) file: u64,
    pub(super) offset: u64,
    pub(super) body: Body,
}

pub(super) fn decode_directory(bytes: &[u8]) -> Option<Vec<(Record, Body)>> {
    postcard::from_bytes(bytes).ok()
}

/// A batch but for its header, which depends on where it goes. It shares the records' payloads.
pub(super) struct Contents<'a> {
    pub(super) records: Vec<(&'a Record, Body)>,
    directory: Vec<u8>,
    bodies: Vec<(Vec<u8>, &'a Bytes)>,
}

impl<'a> Contents<'a> {
    pub(super) fn new(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut bodies = Vec::new();
        let describe = |record: &'a Record| {
            let Record::Entry(_, entry) = record else { return (record, Body::default()) };
            let (fields, checksum) = encode_body(0, entry, &entry.payload);
            let bytes = (fields.len() + entry.payload.len()) as u64;
            bodies.push((fields, &entry.payload));
            (record, Body { bytes, checksum })
        };
        let records: Vec<_> = records.into_iter().map(describe).collect();
        let directory = postcard::to_stdvec(&records).expect("a Vec accepts every value");
        Self { records, directory, bodies }
    }

    /// The same behind other records, none of which is an entry.
    pub(super) fn behind(&self, others: &'a [Record]) -> Self {
        let others = others.iter().map(|record| (record, Body::default()));
        let records: Vec<_> = others.chain(self.records.iter().copied()).collect();
        let directory = postcard::to_stdvec(&records).expect("a Vec accepts every value");
        Self { records, directory, bodies: self.bodies.clone() }
    }

    /// The part of the header that describes the contents.
    pub(super) fn header(&self) -> Header {
        Header {
            directory_bytes: self.directory.len() as u64,
            directory_checksum: checksum(0, &self.directory),
            bodies_bytes: self.records.iter().map(|(_, body)| body.bytes).sum(),
            ..Header::default()
        }
    }

    /// All that follows the header.
    pub(super) fn chunks(&self) -> impl Iterator<Item = &[u8]> {
        let bodies = self.bodies.iter().flat_map(|(fields, payload)| [&fields[..], &payload[..]]);
        [&self.directory[..]].into_iter().chain(bodies)
    }
}
