//! The messages that wait for one connection, bounded in bytes.
//!
//! Bytes count against the bound until the kernel has taken them, so a receiver that stops reading
//! costs the bound and no more. An empty outbox admits a message of any size, or it could never be sent.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use embedps_protocol::codec::{self, Encoded, Message};
use embedps_protocol::spare::give_back;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Scattered;
use crate::chunk::Chunk;

/// What a pulse takes in an outbox.
pub const PULSE_BYTES: usize = size_of::<u32>();

/// A handle to the queue; its clones share it. One [`Writer`](crate::Writer) at a time drains it.
#[derive(Clone)]
pub struct Outbox(Arc<Shared>);

struct Shared {
    bound_bytes: usize,
    state: Mutex<State>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct State {
    /// Whole messages, each behind its length.
    chunks: VecDeque<Chunk>,
    /// Those, and what the writer has taken and not yet written.
    bytes: usize,
    /// How many chunks the writer has taken and not yet written.
    taken_chunks: usize,
    closed: bool,
    written_at: Option<Instant>,
}

/// The end of a message, and the room that the message takes.
struct Holding<R> {
    chunk: Bytes,
    _room: R,
}

impl<R> AsRef<[u8]> for Holding<R> {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

impl Outbox {
    /// An empty one.
    pub fn new(bound_bytes: usize) -> Self {
        let (filled, drained) = (Notify::new(), Notify::new());
        Self(Arc::new(Shared { bound_bytes, state: Mutex::default(), filled, drained }))
    }

    /// Queues the message, unless that would pass the bound or the outbox is closed. Says whether it did.
    #[must_use]
    pub fn send(&self, message: impl Message) -> bool {
        let queued = self.queue(message);
        self.wake_writer();
        queued
    }

    /// As [`Outbox::send`], but the message may wait for [`Outbox::wake_writer`], and for others to join it.
    #[must_use]
    pub fn queue(&self, message: impl Message) -> bool {
        self.push(frame(codec::encode(message)))
    }

    /// Puts a message ahead of all others, whatever the bound, so that it shares their packet. No writer may be at work.
    pub fn queue_first(&self, message: impl Message) {
        let ((chunks, bytes), mut state) = (frame(codec::encode(message)), self.state());
        chunks.into_iter().rev().for_each(|chunk| state.chunks.push_front(Chunk::Whole(chunk)));
        state.bytes += bytes;
    }

    /// As [`Outbox::queue`], with this in place of the message's one payload.
    #[must_use]
    pub fn queue_with(&self, message: impl Message, payload: Arc<dyn Scattered>) -> bool {
        let head = codec::encode_head(message, &[payload.byte_len()]);
        let head = behind_length(&head, head.len() + payload.byte_len());
        let bytes = head.len() + payload.byte_len();
        self.push_chunks([Chunk::Whole(head), Chunk::Scattered { payload, written_bytes: 0 }], bytes)
    }

    /// As [`Outbox::queue`]. `room` is dropped once the message has been written, or never will be.
    #[must_use]
    pub fn queue_encoded(&self, message: Encoded, room: Option<impl Send + 'static>) -> bool {
        let (mut chunks, bytes) = frame(message);
        if let Some((last, room)) = chunks.last_mut().zip(room) {
            *last = Bytes::from_owner(Holding { chunk: std::mem::take(last), _room: room });
        }
        self.push((chunks, bytes))
    }

    /// A message that waits shows as much life, once it gets through.
    pub(crate) fn pulse(&self) {
        if self.queued_bytes() == 0 && self.push((vec![Bytes::from_static(&[0; PULSE_BYTES])], PULSE_BYTES)) {
            self.wake_writer();
        }
    }

    fn push(&self, (chunks, bytes): (Vec<Bytes>, usize)) -> bool {
        self.push_chunks(chunks.into_iter().map(Chunk::Whole), bytes)
    }

    fn push_chunks(&self, chunks: impl IntoIterator<Item = Chunk>, bytes: usize) -> bool {
        let mut state = self.state();
        if state.closed || (state.bytes > PULSE_BYTES && state.bytes + bytes > self.0.bound_bytes) {
            return false;
        }
        state.chunks.extend(chunks);
        state.bytes += bytes;
        true
    }

    /// Has what is queued written.
    pub fn wake_writer(&self) {
        self.0.filled.notify_one();
    }

    /// What has been admitted and not yet written.
    pub fn queued_bytes(&self) -> usize {
        self.state().bytes
    }

    /// Those bytes, and the [chunks](Encoded::chunks) that they lie in. Each takes some 64 bytes of memory beside its own.
    pub fn backlog(&self) -> (usize, usize) {
        let state = self.state();
        (state.bytes, state.chunks.len() + state.taken_chunks)
    }

    /// Waits until no more than `bytes` are queued, or the outbox is closed.
    pub async fn drained_to(&self, bytes: usize) {
        self.drained_until(|| self.queued_bytes() <= bytes).await;
    }

    /// Waits until so much has been written that the test passes, or the outbox is closed.
    pub async fn drained_until(&self, is_enough: impl Fn() -> bool) {
        loop {
            let drained = self.0.drained.notified();
            if is_enough() || self.is_closed() {
                return;
            }
            drained.await;
        }
    }

    /// Waits until there is something to write, or the outbox is closed.
    pub async fn filled(&self) {
        while self.state().chunks.is_empty() && !self.is_closed() {
            self.0.filled.notified().await;
        }
    }

    /// Drops everything, so that a new connection can start with a whole message. No writer may be at work.
    pub fn clear(&self) {
        let mut state = self.state();
        state.chunks = VecDeque::new();
        (state.bytes, state.taken_chunks) = (0, 0);
        drop(state);
        self.0.drained.notify_waiters();
    }

    /// Admits nothing more. The writer ends once it has written what is queued.
    pub fn close(&self) {
        self.state().closed = true;
        self.0.filled.notify_one();
        self.0.drained.notify_waiters();
    }

    /// Whether [`Outbox::close`] was called.
    pub fn is_closed(&self) -> bool {
        self.state().closed
    }

    pub(crate) fn take_into(&self, batch: &mut VecDeque<Chunk>) {
        let mut state = self.state();
        batch.append(&mut state.chunks);
        give_back(&mut state.chunks);
        state.taken_chunks = batch.len();
    }

    pub(crate) fn written(&self, bytes: usize, chunks_left: usize) {
        let mut state = self.state();
        (state.bytes, state.taken_chunks) = (state.bytes.saturating_sub(bytes), chunks_left);
        state.written_at = Some(Instant::now());
        drop(state);
        self.0.drained.notify_waiters();
    }

    pub(crate) fn written_at(&self) -> Option<Instant> {
        self.state().written_at
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under this lock")
    }
}

/// The chunks of a message behind its length, and their total size.
pub(crate) fn frame(encoded: Encoded) -> (Vec<Bytes>, usize) {
    let length = encoded.byte_len();
    let mut chunks = encoded.chunks;
    chunks[0] = behind_length(&chunks[0], length);
    (chunks, size_of::<u32>() + length)
}

fn behind_length(head: &[u8], length: usize) -> Bytes {
    // The receiver refuses a length that does not fit, instead of losing its place in the stream.
    [&u32::try_from(length).unwrap_or(u32::MAX).to_le_bytes(), head].concat().into()
}
