//! Authenticated connections that carry messages, for nodes, clients and commands alike.
//!
//! ```text
//! handshake | length: u32 | message | length: u32 | message | ...
//! ```
//!
//! Rows are never copied here: they are written from the buffers they lie in, and read into the buffer
//! they stay in. Everything above the socket sees only a byte stream, so another layer can wrap it.

mod connection;
mod handshake;
mod outbox;
mod reader;
mod secret;
mod traffic;
mod writer;

use embedps_protocol::codec::{DecodeError, MAX_MESSAGE_BYTES};
use embedps_protocol::{Time, WIRE_VERSION};
use rustix::time::{ClockId, clock_gettime};

pub use connection::{Connection, accept, connect};
pub use handshake::Purpose;
pub use outbox::Outbox;
pub use reader::Reader;
pub use secret::Secret;
pub use traffic::{Traffic, traffic};
pub use writer::Writer;

/// Why a connection could not be made, or is of no further use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("{0}")]
    Io(#[from] std::io::Error),
    #[error("the connection was closed")]
    Closed,
    #[error("no answer in time")]
    TimedOut,
    #[error("the other side does not speak the embedps protocol; check the address and the port")]
    Stranger,
    #[error(
        "the other side speaks version {theirs} of the wire format and this side version {WIRE_VERSION}; \
         run the same release of embedps on both"
    )]
    WrongVersion { theirs: u32 },
    #[error("the two sides have different secrets; set EMBEDPS_TOKEN to the cluster's secret on both")]
    WrongSecret,
    #[error("a message of {0} bytes is over the limit of {MAX_MESSAGE_BYTES}")]
    Oversized(usize),
    #[error("{0}")]
    Malformed(#[from] DecodeError),
}

impl Error {
    /// Whether trying again is useless until somebody changes a setting.
    pub fn is_permanent(&self) -> bool {
        matches!(self, Self::Stranger | Self::WrongVersion { .. } | Self::WrongSecret)
    }
}

/// Reads the machine's own clock.
///
/// It is `CLOCK_BOOTTIME`, which unlike [`std::time::Instant`] runs on through a suspend: a freshness
/// proof must expire even if the machine slept.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time::from_nanos(reading.tv_sec as u64 * 1_000_000_000 + reading.tv_nsec as u64)
}

/// A number from the kernel's generator, so that a forked process draws others than its parent.
pub fn random() -> u64 {
    getrandom::u64().expect("the kernel provides random numbers")
}
