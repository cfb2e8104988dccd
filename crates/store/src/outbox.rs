//! What the store's threads share. Once one of them has failed, none reports a success again.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use embedps_protocol::disk::{DiskEvent, DiskRoom};

use crate::FileError;
use crate::mark::Mark;

pub(crate) struct Outbox {
    events: Box<dyn Fn(StoreEvent) + Send + Sync>,
    pub(crate) mark: Mark,
    failed: AtomicBool,
    /// A checkpoint has found the disk full, so the log should give up its spare files.
    pub(crate) room_wanted: AtomicBool,
    /// The log's thread measures it, since a disk that hangs must not hold up the node's.
    pub(crate) room: Arc<Mutex<DiskRoom>>,
}

impl Outbox {
    pub(crate) fn new(events: Box<dyn Fn(StoreEvent) + Send + Sync>, mark: Mark) -> Self {
        let (failed, room_wanted, room) = Default::default();
        Self { events, mark, failed, room_wanted, room }
    }

    pub(crate) fn send(&self, event: DiskEvent) {
        if !self.has_failed() {
            (self.events)(StoreEvent::Disk(event));
        }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failed.load(Ordering::SeqCst)
    }

    /// Runs a thread's work. If it ends badly the owner hears of it, instead of waiting for ever.
    pub(crate) fn supervise(&self, work: impl FnOnce(&Self) -> Result<(), FileError>) {
        let message = match catch_unwind(AssertUnwindSafe(|| work(self))) {
            Ok(Ok(())) => return,
            Ok(Err(error)) => {
                // After a failed sync nobody knows what the disk holds, so nothing may vouch for it.
                if error.is_sync() {
                    self.mark.revoke();
                }
                error.to_string()
            }
            Err(_) => "a disk thread panicked; start the node again, and report this as a bug".into(),
        };
        if !self.failed.swap(true, Ordering::SeqCst) {
            (self.events)(StoreEvent::Failed(message));
        }
    }
}

/// What the store tells its owner, from its own threads.
#[derive(Clone, Debug)]
pub enum StoreEvent {
    /// A request has been carried out.
    Disk(DiskEvent),
    /// The disk has failed. The store does nothing more, and the process should end with this message.
    Failed(String),
}
