//! The frames that a checkpoint's file is made of.
//!
//! ```text
//! file:    frame of the head | frame of piece 0 | frame of piece 1 | ...
//! frame:   header | fields | rows | zeros to the end of the block
//! header:  length of the fields | length of the rows | checksum of both | checksum of these three
//! ```
//!
//! Many rows start on a block's boundary, so that the disk can take them from where they lie.
//!
//! A frame's checksums are seeded by the frame before it, and the first by the shard. So a piece is sound only in its own
//! place in its own checkpoint. Whether it is sound is known before it is parsed, so no other release's frame passes for damage.

use bytes::Bytes;
use embedps_protocol::ShardId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::checksum::{body_checksum, decode_body, decode_words, encode_body, encode_words};
use crate::files::{IN_PLACE_BYTES, Result, Window, ZEROS, whole_blocks};

const HEADER_BYTES: u64 = 32;
/// Level 1 and all before it have one length for the fields and the rows together.
const OLD_HEADER_BYTES: u64 = 24;

/// The start of a frame.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// The head is frame 0.
    pub(super) frame: u64,
    pub(super) offset: u64,
    seed: u64,
}

impl Place {
    pub(super) fn first(shard: ShardId) -> Self {
        Self { frame: 0, offset: 0, seed: shard.0.into() }
    }
}

/// What a frame's header says.
#[derive(Clone, Copy)]
pub(super) struct Frame {
    place: Place,
    /// Unknown in the old formats.
    fields_bytes: Option<u64>,
    /// In the old formats, with the fields.
    rows_bytes: u64,
    checksum: u64,
}

impl Frame {
    /// Also returns the bytes that come before its rows.
    pub(super) fn encode(
        place: Place,
        is_of_level_1: bool,
        fields: &impl Serialize,
        rows: &[u8],
    ) -> (Self, Vec<u8>) {
        let (fields, checksum) = encode_body(place.seed, fields, rows);
        let (fields_bytes, rows_bytes) = (fields.len() as u64, rows.len() as u64);
        if is_of_level_1 {
            let frame = Self { place, fields_bytes: None, rows_bytes: fields_bytes + rows_bytes, checksum };
            let header = encode_words(place.seed, &[frame.rows_bytes, checksum]);
            return (frame, [&header[..], &fields].concat());
        }
        let frame = Self { place, fields_bytes: Some(fields_bytes), rows_bytes, checksum };
        let header = encode_words(place.seed, &[fields_bytes, rows_bytes, checksum]);
        let gap = &ZEROS[..(frame.rows_start() - HEADER_BYTES - fields_bytes) as usize];
        (frame, [&header[..], &fields, gap].concat())
    }

    /// Follows the headers from an earlier frame's place. `None` if one is damaged or missing.
    pub(super) fn find(window: &mut Window, mut place: Place, number: u64) -> Result<Option<Self>> {
        let file_bytes = window.byte_len();
        let fits = |frame: &Self| frame.fields_bytes.max(Some(frame.rows_bytes)) <= Some(file_bytes);
        loop {
            let header = window.read(place.offset, HEADER_BYTES, 0)?;
            match header.and_then(|bytes| Self::decode_header(place, bytes)).filter(fits) {
                Some(frame) if place.frame < number => place = frame.next(),
                frame => return Ok(frame),
            }
        }
    }

    fn decode_header(place: Place, bytes: &[u8]) -> Option<Self> {
        if let Some([fields_bytes, rows_bytes, checksum]) = decode_words(place.seed, bytes) {
            return Some(Self { place, fields_bytes: Some(fields_bytes), rows_bytes, checksum });
        }
        let [rows_bytes, checksum] = decode_words(place.seed, bytes)?;
        Some(Self { place, fields_bytes: None, rows_bytes, checksum })
    }

    pub(super) fn next(&self) -> Place {
        let offset = self.place.offset + whole_blocks(self.rows_start() + self.rows_bytes);
        Place { frame: self.place.frame + 1, offset, seed: self.checksum }
    }

    pub(super) fn is_large(&self) -> bool {
        self.rows_bytes >= IN_PLACE_BYTES as u64
    }

    /// Within the frame.
    fn rows_start(&self) -> u64 {
        match self.fields_bytes {
            Some(bytes) if self.is_large() => whole_blocks(HEADER_BYTES + bytes),
            Some(bytes) => HEADER_BYTES + bytes,
            None => OLD_HEADER_BYTES,
        }
    }

    /// Its fields and rows, or `None` if they are damaged. Sound fields that do not parse are an error.
    pub(super) fn read<T: DeserializeOwned>(&self, window: &mut Window) -> Result<Option<(T, Bytes)>> {
        let (Place { offset, seed, .. }, byte_len) = (self.place, self.rows_start() + self.rows_bytes);
        let bytes = if self.is_large() {
            window.take(offset, byte_len)?
        } else {
            window.read(offset, byte_len, 0)?.map(Bytes::copy_from_slice)
        };
        let Some(bytes) = bytes else { return Ok(None) };
        let rows = bytes.slice(self.rows_start() as usize..);
        let Some(fields_bytes) = self.fields_bytes else {
            return Ok(decode_body(seed, &rows, self.checksum).map(|(it, rest)| (it, rows.slice_ref(rest))));
        };
        let fields = &bytes[HEADER_BYTES as usize..][..fields_bytes as usize];
        if body_checksum(seed, fields, &rows) != self.checksum {
            return Ok(None);
        }
        match postcard::take_from_bytes(fields) {
            Ok((fields, [])) => Ok(Some((fields, rows))),
            _ => Err(window.not_understood()),
        }
    }
}
