//! What waits to be written: a buffer, or many pieces that are only listed once it is their turn.

use std::io::IoSlice;
use std::sync::Arc;

use bytes::{Buf, Bytes};

/// A payload that lies in many pieces, which do not change.
pub trait Scattered: Send + Sync {
    /// The size of them all.
    fn byte_len(&self) -> usize;
    /// In order.
    fn pieces(&self) -> Vec<&[u8]>;
}

pub(crate) enum Chunk {
    Whole(Bytes),
    Scattered { payload: Arc<dyn Scattered>, written_bytes: usize },
}

impl Chunk {
    /// Adds its first bytes to `slices`, and takes them from `room_bytes`.
    pub(crate) fn list<'a>(&'a self, slices: &mut Vec<IoSlice<'a>>, room_bytes: &mut usize) {
        let mut add = |piece: &'a [u8]| {
            let piece = &piece[..piece.len().min(*room_bytes)];
            *room_bytes -= piece.len();
            if !piece.is_empty() {
                slices.push(IoSlice::new(piece));
            }
        };
        match self {
            Self::Whole(bytes) => add(bytes),
            Self::Scattered { payload, written_bytes } => {
                let mut skip_bytes = *written_bytes;
                for piece in payload.pieces() {
                    add(&piece[skip_bytes.min(piece.len())..]);
                    skip_bytes = skip_bytes.saturating_sub(piece.len());
                }
            }
        }
    }

    /// What is left of it.
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Whole(bytes) => bytes.len(),
            Self::Scattered { payload, written_bytes } => payload.byte_len() - written_bytes,
        }
    }

    pub(crate) fn advance(&mut self, written: usize) {
        match self {
            Self::Whole(bytes) => bytes.advance(written),
            Self::Scattered { written_bytes, .. } => *written_bytes += written,
        }
    }
}
