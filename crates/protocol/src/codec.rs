//! Turns messages into bytes and back, without copying rows.
//!
//! ```text
//! head length: u32 | head | payload | payload | ...
//! ```
//!
//! The head is the message and the lengths of its payloads, in postcard's encoding. The payloads are the
//! bulk fields, which serde skips: they are sent from the buffers they lie in, and decoded as slices of the
//! buffer they arrived in.

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The most bytes in one shard's part of a push, or in its answer to a pull.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;
/// The most bytes in a head. Decoded, a head takes many times its size, so it has a bound of its own.
pub const MAX_HEAD_BYTES: usize = 8 << 20;
/// The most bytes in an encoded message.
pub const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + (64 << 20);

/// Something that can be sent or stored.
pub trait Message: Serialize + DeserializeOwned {
    /// Shows every `#[serde(skip)]` field to `visit`, always in the same order.
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        let _ = visit;
    }
}

/// The bytes are not a message of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(&'static str);

/// An encoded message: the concatenation of these chunks.
#[derive(Clone, Debug)]
pub struct Encoded {
    /// The head behind its length, and then every payload that is not empty.
    pub chunks: Vec<Bytes>,
}

impl Encoded {
    /// The size of the whole.
    pub fn byte_len(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }

    /// Copies the whole into one buffer.
    pub fn to_bytes(&self) -> Bytes {
        self.chunks.concat().into()
    }
}

/// Encodes a message.
pub fn encode(mut message: impl Message) -> Encoded {
    let mut chunks = vec![Bytes::new()];
    let mut lengths = Vec::new();
    message.payloads(&mut |payload| {
        lengths.push(payload.len());
        if !payload.is_empty() {
            chunks.push(std::mem::take(payload));
        }
    });
    let mut head = Vec::with_capacity(128);
    head.extend([0; 4]);
    let mut head = postcard::to_extend(&(message, lengths), head).expect("a Vec accepts every message");
    let head_bytes = (head.len() - 4) as u32;
    head[..4].copy_from_slice(&head_bytes.to_le_bytes());
    chunks[0] = head.into();
    Encoded { chunks }
}

/// How long an encoded message says that its head is.
pub fn head_bytes(encoded: &[u8]) -> usize {
    encoded.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
}

/// Decodes exactly one message. Safe on hostile bytes.
pub fn decode<M: Message>(mut bytes: Bytes) -> Result<M, DecodeError> {
    let head_bytes = bytes.try_get_u32_le().map_err(|_| DecodeError("it has no head"))? as usize;
    if head_bytes > bytes.len().min(MAX_HEAD_BYTES) {
        return Err(DecodeError("its head is too long"));
    }
    let Ok(((mut message, lengths), [])) = postcard::take_from_bytes::<(M, Vec<usize>)>(&bytes[..head_bytes])
    else {
        return Err(DecodeError("its head does not parse"));
    };
    bytes.advance(head_bytes);
    let mut lengths = lengths.into_iter();
    let mut fits = true;
    message.payloads(&mut |payload| match lengths.next() {
        Some(0) => {}
        Some(length) if length <= bytes.len() => *payload = bytes.split_to(length),
        _ => fits = false,
    });
    if fits && lengths.next().is_none() && bytes.is_empty() {
        Ok(message)
    } else {
        Err(DecodeError("its payloads do not match its head"))
    }
}

impl Message for embedps_table::Piece {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.rows);
    }
}
