//! A semaphore of bytes or descriptors, which many connections share.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A bound on bytes or descriptors. Clones share it.
#[derive(Clone)]
pub(crate) struct Pool {
    room: Arc<Semaphore>,
    bound_bytes: usize,
}

impl Pool {
    pub(crate) fn new(bound_bytes: usize) -> Self {
        Self { room: Arc::new(Semaphore::new(bound_bytes)), bound_bytes }
    }

    pub(crate) fn free_bytes(&self) -> usize {
        self.room.available_permits()
    }

    pub(crate) fn try_take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().try_acquire_many_owned(self.price(bytes)).ok()
    }

    pub(crate) async fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.room.clone().acquire_many_owned(self.price(bytes)).await.ok()
    }

    /// A message that is larger than the whole pool must have it to itself, or it could never be sent.
    fn price(&self, bytes: usize) -> u32 {
        bytes.min(self.bound_bytes) as u32
    }
}
