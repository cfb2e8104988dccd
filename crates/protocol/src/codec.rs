//! Turns messages into bytes and back, without copying rows.
//!
//! ```text
//! head length: u32 | head | payload | payload | ...
//! ```
//!
//! The head is the message and the lengths of its payloads, in postcard's encoding. The payloads are the
//! bulk fields, which serde skips: they are sent from the buffers they lie in, and decoded as slices of the
//! buffer they arrived in. The two highest bits of the head's length name its [layout](crate::layout).
//!
//! Whoever needs a size asks here, and the answer comes from the encoding itself. So a field that is added to a
//! message counts without anybody having to remember it.

use bytes::{Buf, Bytes};
use embedps_table::TableId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::layout::Layout;

/// The most bytes in one shard's part of a push, or in its answer to a pull.
pub const MAX_PAYLOAD_BYTES: usize = 256 << 20;
/// Of the [packed IDs](embedps_table::batch::packed_deletion) in one payload.
pub const MAX_PACKED_BYTES: usize = MAX_PAYLOAD_BYTES / size_of::<u64>();
/// The most bytes in a head: enough for the map of the largest cluster. Decoded, a head takes many times its size,
/// so a node allows the holders of tokens far less.
pub const MAX_HEAD_BYTES: usize = 64 << 20;
/// The most bytes in an encoded message.
pub const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + MAX_HEAD_BYTES;

/// The most bytes in a request from the holder of a read token: four million IDs.
pub const MAX_READ_REQUEST_BYTES: usize = 32 << 20;

/// Added to the length of a head in [`Layout::Second`].
const SECOND_LAYOUT: u32 = 0b10 << 30;
/// Likewise in [`Layout::Third`]. To a program of level 2, such a head is too long.
const THIRD_LAYOUT: u32 = 0b11 << 30;
/// Likewise in [`Layout::Fourth`]. To a program of level 3, such a head is too long.
const FOURTH_LAYOUT: u32 = 0b01 << 30;
const LAYOUT_BITS: u32 = 0b11 << 30;

/// Opens what stands for a payload that was left out. A batch is made of whole words, so this can be none.
const LEFT_OUT: &[u8; 7] = b"omitted";
/// Likewise, for one that is [barred](bar).
const BARRED: &[u8; 7] = b"barred:";

/// Something that can be sent or stored.
pub trait Message: Serialize + DeserializeOwned {
    /// The one that it is encoded in.
    fn layout(&self) -> Layout {
        Layout::First
    }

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

    /// Whether the receiver will take it.
    pub fn is_sendable(&self) -> bool {
        head_bytes(&self.chunks[0]) <= MAX_HEAD_BYTES && self.byte_len() <= MAX_MESSAGE_BYTES
    }

    /// Copies the whole into one buffer.
    pub fn to_bytes(&self) -> Bytes {
        self.chunks.concat().into()
    }
}

/// What a value takes in a head or on the disk. Its payloads come on top.
pub fn encoded_bytes(value: &(impl Serialize + ?Sized)) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every value can be measured")
}

/// What a list takes, in memory or encoded: its items, and their encoding for all that they point to.
pub fn list_bytes(list: &[impl Serialize]) -> usize {
    size_of_val(list) + encoded_bytes(list)
}

/// What a message adds to the encoding of another that holds it. It is not changed.
pub fn message_bytes(message: &mut impl Message) -> usize {
    let mut bytes = encoded_bytes(message);
    message.payloads(&mut |payload| bytes += encoded_bytes(&payload.len()) + payload.len());
    bytes
}

/// Encodes a message.
pub fn encode(message: impl Message) -> Encoded {
    encode_in(message.layout(), message)
}

/// The same in a given layout.
pub fn encode_in(layout: Layout, mut message: impl Message) -> Encoded {
    let mut chunks = vec![Bytes::new()];
    let mut lengths = Vec::new();
    message.payloads(&mut |payload| {
        lengths.push(payload.len());
        if !payload.is_empty() {
            chunks.push(std::mem::take(payload));
        }
    });
    chunks[0] = encode_head_in(layout, message, &lengths);
    Encoded { chunks }
}

/// What goes in front of a message's payloads, if they have these lengths.
pub fn encode_head(message: impl Message, lengths: &[usize]) -> Bytes {
    encode_head_in(message.layout(), message, lengths)
}

fn encode_head_in(layout: Layout, message: impl Message, lengths: &[usize]) -> Bytes {
    let mut head = Vec::with_capacity(128);
    head.extend([0; 4]);
    let mut head = layout
        .during(|| postcard::to_extend(&(message, lengths), head))
        .expect("a Vec accepts every message");
    let layout_bits = match layout {
        Layout::First => 0,
        Layout::Second => SECOND_LAYOUT,
        Layout::Third => THIRD_LAYOUT,
        Layout::Fourth => FOURTH_LAYOUT,
    };
    let head_bytes = (head.len() - 4) as u32 | layout_bits;
    head[..4].copy_from_slice(&head_bytes.to_le_bytes());
    head.into()
}

/// How long an encoded message says that its head is.
pub fn head_bytes(encoded: &[u8]) -> usize {
    encoded.first_chunk().map_or(0, |length| (u32::from_le_bytes(*length) & !LAYOUT_BITS) as usize)
}

/// The layout that an encoded message says that its head has.
pub fn layout_of(encoded: &[u8]) -> Layout {
    match encoded.first_chunk().map(|length| u32::from_le_bytes(*length) & LAYOUT_BITS) {
        Some(FOURTH_LAYOUT) => Layout::Fourth,
        Some(THIRD_LAYOUT) => Layout::Third,
        Some(SECOND_LAYOUT) => Layout::Second,
        _ => Layout::First,
    }
}

/// Decodes exactly one message. Safe on hostile bytes.
pub fn decode<M: Message>(mut bytes: Bytes) -> Result<M, DecodeError> {
    let (mut message, lengths) = take_head::<M>(&mut bytes)?;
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

/// Decodes what [`encode_head`] has made for one payload of this size. The message lacks that.
pub fn decode_head<M: Message>(mut head: Bytes, payload_bytes: usize) -> Result<M, DecodeError> {
    let (message, lengths) = take_head::<M>(&mut head)?;
    if lengths == [payload_bytes] {
        Ok(message)
    } else {
        Err(DecodeError("its payloads do not match its head"))
    }
}

/// Decodes a message's first fields from its first bytes.
pub(crate) fn decode_start<T: DeserializeOwned>(start: &[u8]) -> Result<T, DecodeError> {
    let head = start.get(size_of::<u32>()..).ok_or(DecodeError("it has no head"))?;
    layout_of(start).during(|| postcard::from_bytes(head)).map_err(|_| DecodeError("its head does not parse"))
}

/// Appends to the head of a message that is over `max_bytes` what stands for its payloads: the limit, and the batch `kept`.
pub fn leave_out(head: &[u8], max_bytes: usize, kept: Vec<u8>) -> Bytes {
    let mut bytes = kept;
    bytes.splice(..0, [head, LEFT_OUT, &(max_bytes as u64).to_le_bytes()].concat());
    bytes.into_boxed_slice().into()
}

/// Decodes what [`leave_out`] has made. In place of its payloads the message has what [`left_out`] recognizes, so it
/// can go the usual way and be refused in its turn.
pub fn decode_without_payloads<M: Message>(mut bytes: Bytes) -> Result<M, DecodeError> {
    let (mut message, _) = take_head::<M>(&mut bytes)?;
    message.payloads(&mut |payload| *payload = bytes.clone());
    Ok(message)
}

/// If the payload was left out, the limit that it was over.
pub fn left_out(payload: &[u8]) -> Option<u64> {
    split_stand_in(LEFT_OUT, payload).map(|(max_bytes, _)| max_bytes)
}

/// What stands for a push to a table that its token may not change. It is refused in its turn, as if that had been dropped.
/// The batch `kept` names its rows in other tables.
pub fn bar(table: TableId, kept: &[u8]) -> Bytes {
    [&BARRED[..], &table.0.to_le_bytes(), kept].concat().into()
}

/// If the payload is [barred](bar), the table.
pub fn barred(payload: &[u8]) -> Option<TableId> {
    split_stand_in(BARRED, payload).map(|(id, _)| TableId(id))
}

/// If the payload was left out or barred, what was kept of it.
pub fn kept_ids(payload: &[u8]) -> Option<&[u8]> {
    split_stand_in(LEFT_OUT, payload).or_else(|| split_stand_in(BARRED, payload)).map(|(_, kept)| kept)
}

/// The batch that names a push's rows: its payload, or what was kept of that.
pub fn named_rows(payload: &[u8]) -> &[u8] {
    kept_ids(payload).unwrap_or(payload)
}

fn split_stand_in<'a>(mark: &[u8], payload: &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (number, kept) = payload.strip_prefix(mark)?.split_first_chunk()?;
    kept.len().is_multiple_of(4).then_some((u64::from_le_bytes(*number), kept))
}

/// The message without its payloads, and their lengths.
fn take_head<M: Message>(bytes: &mut Bytes) -> Result<(M, Vec<usize>), DecodeError> {
    let (layout, head_bytes) = (layout_of(bytes), head_bytes(bytes));
    bytes.try_get_u32_le().map_err(|_| DecodeError("it has no head"))?;
    if head_bytes > bytes.len().min(MAX_HEAD_BYTES) {
        return Err(DecodeError("its head is too long"));
    }
    let Ok((head, [])) = layout.during(|| postcard::take_from_bytes(&bytes[..head_bytes])) else {
        return Err(DecodeError("its head does not parse"));
    };
    bytes.advance(head_bytes);
    Ok(head)
}

impl Message for embedps_table::Piece {
    fn payloads(&mut self, visit: &mut dyn FnMut(&mut Bytes)) {
        visit(&mut self.rows);
    }
}
