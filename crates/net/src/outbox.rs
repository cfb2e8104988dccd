//! The messages that wait for one connection, bounded in bytes.
//!
//! Bytes count against the bound until the kernel has taken them, so a receiver that stops reading
//! costs the bound and no more. An empty outbox admits a message of any size, or it could never be sent.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use embedps_protocol::codec::{self, Message};
use tokio::sync::Notify;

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
    chunks: VecDeque<Bytes>,
    /// Those, and what the writer has taken and not yet written.
    bytes: usize,
    closed: bool,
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
        let (chunks, bytes) = frame(message);
        let mut state = self.state();
        if state.closed || (state.bytes > 0 && state.bytes + bytes > self.0.bound_bytes) {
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

    /// Waits until no more than `bytes` are queued, or the outbox is closed.
    pub async fn drained_to(&self, bytes: usize) {
        loop {
            let drained = self.0.drained.notified();
            if self.queued_bytes() <= bytes || self.is_closed() {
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
        state.chunks.clear();
        state.bytes = 0;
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

    pub(crate) fn take_into(&self, batch: &mut VecDeque<Bytes>) {
        batch.append(&mut self.state().chunks);
    }

    pub(crate) fn written(&self, bytes: usize) {
        let mut state = self.state();
        state.bytes = state.bytes.saturating_sub(bytes);
        drop(state);
        self.0.drained.notify_waiters();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().expect("nothing panics under this lock")
    }
}

/// The chunks of a message behind its length, and their total size.
pub(crate) fn frame(message: impl Message) -> (Vec<Bytes>, usize) {
    let encoded = codec::encode(message);
    let length = encoded.byte_len();
    let mut chunks = encoded.chunks;
    // The receiver refuses a length that does not fit, instead of losing its place in the stream.
    let prefix = u32::try_from(length).unwrap_or(u32::MAX).to_le_bytes();
    chunks[0] = [&prefix[..], &chunks[0]].concat().into();
    (chunks, prefix.len() + length)
}
