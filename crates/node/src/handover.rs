//! Wakes the driver once for the small requests that a connection has ready, however many reads they take.
//!
//! A step's parts fill the connection's buffer several times over. Nothing is held while the task waits.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};

use embedps_replica::ConnectionId;

use crate::inbox::{Inbox, Requests};
use crate::intake::LARGE_BYTES;

/// The driver takes them in without a pause.
const MAX_HELD_BYTES: usize = 2 * LARGE_BYTES;

pub(crate) struct Handover<'a> {
    id: ConnectionId,
    inbox: &'a Inbox,
    /// Only the connection's task locks it.
    held: Mutex<Vec<Requests>>,
}

impl<'a> Handover<'a> {
    pub(crate) fn new(id: ConnectionId, inbox: &'a Inbox) -> Self {
        Self { id, inbox, held: Mutex::default() }
    }

    /// Only for a future that runs [beside](Self::beside) it.
    pub(crate) fn add(&self, requests: Requests) {
        let is_large = requests.permit.bytes() >= LARGE_BYTES;
        self.held().push(requests);
        let held_bytes: usize = self.held().iter().map(|it| it.permit.bytes()).sum();
        if is_large || held_bytes >= MAX_HELD_BYTES {
            self.send();
        }
    }

    /// Sends what `reading` has added whenever that waits or ends.
    pub(crate) async fn beside<T>(&self, reading: impl Future<Output = T>) -> T {
        let mut reading = pin!(reading);
        poll_fn(|cx| {
            let result = reading.as_mut().poll(cx);
            self.send();
            result
        })
        .await
    }

    fn send(&self) {
        let held = std::mem::take(&mut *self.held());
        if !held.is_empty() {
            self.inbox.requests(self.id, held);
        }
    }

    fn held(&self) -> MutexGuard<'_, Vec<Requests>> {
        self.held.lock().expect("a panic aborts the process")
    }
}
