//! What one push has for one shard.

use std::sync::Arc;

use embedps_protocol::{Address, Time, WriterTag};

use crate::Outcome;
use crate::core::CallId;
use crate::plan::Payload;

/// What a part takes beside its batch, here and at the shard, so that tiny pushes are bounded too.
pub(super) const PART_OVERHEAD_BYTES: usize = 256;
#[derive(Clone)]
pub(in crate::core) struct Part {
    pub serial: u64,
    pub call: CallId,
    pub batch: Payload,
    pub writer: Option<Arc<WriterTag>>,
    pub tables_version: u64,
    /// The node that should relay it to the leader: see [`crate::core::entry`].
    pub entry: Option<Address>,
    pub admitted: Time,
    /// How many parts the window held once this one was added.
    pub depth: usize,
    pub sent: Option<FirstSend>,
}

impl Part {
    pub(in crate::core) fn is_numbered(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| writer.batch.is_some())
    }

    /// Whether a split has taken all its rows, so that it only uses up its sequence number. Its call does not wait for it.
    pub(in crate::core) fn is_filler(&self) -> bool {
        self.batch.len() == 0 && !self.is_numbered()
    }

    pub(super) fn cost_bytes(&self) -> usize {
        self.bytes() + PART_OVERHEAD_BYTES
    }

    pub(super) fn bytes(&self) -> usize {
        self.batch.len() + self.writer.as_ref().map_or(0, |writer| writer.bytes())
    }
}

/// What a part got when it was first sent. It keeps that through every resend.
#[derive(Clone, Copy)]
pub(in crate::core) struct FirstSend {
    pub(super) sequence: u64,
    pub(super) at: Time,
    /// Every copy carries the claims that the client took before this serial number.
    pub(super) serial: u64,
}

/// Parts that have left their window.
pub(in crate::core) type Ended = Vec<(Part, Outcome)>;
