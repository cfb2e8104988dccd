//! The signals that ask a program to stop.
//!
//! Tokio's feature `signal` must stay off in the whole workspace. With it, every runtime needs one pair of sockets that the
//! process shares, so a forked worker that has closed its descriptors could start none.

use std::io;

use futures_util::StreamExt;
pub use libc::{SIGHUP, SIGINT, SIGTERM};

/// Once it has been made, its signals never end the process by themselves again.
pub struct Signals(signal_hook_tokio::Signals);

impl Signals {
    /// Catches these. It needs a runtime.
    pub fn new(signals: &[i32]) -> io::Result<Self> {
        signal_hook_tokio::Signals::new(signals).map(Self)
    }

    /// Catches Ctrl-C and SIGTERM.
    pub fn of_stop() -> io::Result<Self> {
        Self::new(&[SIGINT, SIGTERM])
    }

    /// Waits for one. None is lost if the wait is cancelled.
    pub async fn next(&mut self) -> i32 {
        self.0.next().await.expect("nothing closes the stream")
    }
}
