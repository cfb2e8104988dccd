//! Threads that read and check large parts of files side by side.
//!
//! A disk gives its full rate only to several reads at once, and one thread cannot check all that it gives.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

pub(crate) const READERS: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

/// The threads end when the last of these is dropped.
#[derive(Clone)]
pub(crate) struct Readers(Sender<Job>);

/// The result of a read that may still be under way.
pub(crate) enum Pending<T> {
    Done(T),
    UnderWay(Receiver<T>),
}

impl Readers {
    /// With the work for each of the [`READERS`] threads.
    pub(crate) fn new() -> (Self, impl Fn() + Clone + Send) {
        let (sender, jobs) = mpsc::channel::<Job>();
        let jobs = Arc::new(Mutex::new(jobs));
        (Self(sender), move || std::iter::from_fn(|| jobs.lock().ok()?.recv().ok()).for_each(|job| job()))
    }

    pub(crate) fn begin<T: Send + 'static>(&self, read: impl FnOnce() -> T + Send + 'static) -> Pending<T> {
        let (sender, result) = mpsc::sync_channel(1);
        // If the threads are gone, so is the sender, which `wait` notices.
        let _ = self.0.send(Box::new(move || drop(sender.send(read()))));
        Pending::UnderWay(result)
    }
}

impl<T> Pending<T> {
    pub(crate) fn wait(self) -> T {
        match self {
            Self::Done(result) => result,
            Self::UnderWay(result) => result.recv().expect("no reader panics"),
        }
    }
}
