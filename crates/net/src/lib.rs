//! Authenticated connections that carry messages, for nodes, clients and commands alike.
//!
//! ```text
//! [TLS] handshake | identity | length: u32 | message | length: u32 | message | ...
//! ```
//!
//! Without TLS, rows are never copied here: they are written from the buffers they lie in, and read into the
//! buffer they stay in.

mod chunk;
mod connection;
mod credentials;
mod default_secret;
mod descriptors;
pub mod failpoints;
mod handshake;
mod hex;
mod identity;
mod kernel;
mod landing;
mod life;
mod local_user;
mod names;
mod nonce;
mod outbox;
mod read_ahead;
mod reader;
mod route;
mod secret;
pub mod signals;
mod sources;
pub mod strangers;
mod striped;
mod terms;
mod tls;
mod traffic;
mod tunnel;
mod writer;

use std::io;

use embedps_protocol::codec::DecodeError;
use embedps_protocol::{Address, ClusterId, LevelOffer, Levels, Time, WIRE_VERSION};
use rustix::time::{ClockId, clock_gettime};

pub use chunk::Scattered;
pub use connection::{
    Backlog, Connection, LISTEN_BACKLOG, accept, accept_anybody, connect, meet, meet_by_address, socket_for,
    widen_backlog,
};
pub use credentials::{Credentials, Pass, Reloaded};
pub use default_secret::state_folder;
pub use descriptors::{descriptor_limit, raise_descriptor_limit};
pub use handshake::Purpose;
pub use identity::{Callee, TwoClusters};
pub use kernel::{SendQueue, SocketMemory, socket_memory};
pub use landing::{Landing, LandingReader};
pub use life::{Arrivals, LOOK_PERIOD, MAX_SILENT_LOOKS, keep_alive, keep_pulsing};
pub use local_user::is_own_user;
pub use names::Names;
pub use outbox::{Outbox, PULSE_BYTES};
pub use reader::Reader;
pub use sources::{SettingError, Sources};
pub use terms::Terms;
pub use tls::{acceptor as tls_acceptor, check_certificate_dates};
pub use traffic::{Traffic, traffic};
pub use writer::Writer;

/// Why a connection could not be made, or is of no further use.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("{0}")]
    Io(#[source] io::Error),
    #[error("the connection was closed")]
    Closed,
    #[error("no answer in time")]
    TimedOut,
    #[error(
        "the connection stood, but nothing arrived on it; check any proxy on the way, and whether the other side is paused"
    )]
    Silent,
    #[error("the other side does not speak the embedps protocol; check the address and the port")]
    Stranger,
    #[error(
        "the other side speaks version {theirs} of the wire format and this side version {WIRE_VERSION}; \
         run the same release of embedps on both"
    )]
    WrongVersion { theirs: u32 },
    #[error(
        "the other side runs release 0.3.0, which is too old for this one; first upgrade the nodes and the workers to \
         0.4.0, and run `embedps upgrade finalize`"
    )]
    TooOld,
    #[error(
        "the two sides have different secrets; set EMBEDPS_TOKEN or EMBEDPS_TOKEN_FILE to the \
         cluster's secret, or to a token made from it. A node that was given no secret admits only the user \
         who started it. If it runs with --insecure, set EMBEDPS_INSECURE=1"
    )]
    WrongSecret,
    #[error("the secret or token in use is refused, and its file cannot replace it: {0}")]
    Unreplaced(SettingError),
    #[error("its name leads to another node, {0}; if that lasts, check DNS and that node's --advertise")]
    WrongNode(Address),
    #[error("its name leads to a node of another cluster, {0}")]
    WrongCluster(ClusterId),
    #[error("the node there belongs to no cluster")]
    NoCluster,
    #[error("its secret has been withdrawn")]
    Withdrawn,
    #[error("the token has expired; get a new one from `embedps token`")]
    Expired,
    #[error(
        "the other node {theirs}, and this one {ours}; run a release that speaks the cluster's level on both"
    )]
    WrongLevel { ours: LevelOffer, theirs: LevelOffer },
    #[error(
        "the other side speaks version {theirs} of the workers' protocol, and this side version {ours}; upgrade the older one"
    )]
    WrongWorkerVersion { ours: Levels, theirs: Levels },
    #[error("the other side uses TLS and this side does not; set EMBEDPS_TLS_CA on both, or on neither")]
    WeLackTls,
    #[error("this side uses TLS and the other side does not; set EMBEDPS_TLS_CA on both, or on neither")]
    TheyLackTls,
    #[error(
        "TLS failed: {0}; a node's certificate must be current, name the host that is dialled, and be signed \
         by an authority in the caller's EMBEDPS_TLS_CA"
    )]
    Tls(rustls::Error),
    #[error("a message or its head has {bytes} bytes, which is over the limit of {limit_bytes}")]
    Oversized { bytes: usize, limit_bytes: usize },
    #[error("{0}")]
    Malformed(#[from] DecodeError),
}

impl From<io::Error> for Error {
    /// TLS takes a plain end for a sign of tampering. Our messages carry their lengths, so a cut one is noticed.
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}

impl Error {
    /// Whether trying again is useless until somebody changes a setting.
    pub fn is_permanent(&self) -> bool {
        let is_tls = matches!(self, Self::WeLackTls | Self::TheyLackTls | Self::Tls(_));
        is_tls
            || matches!(
                self,
                Self::Stranger
                    | Self::WrongVersion { .. }
                    | Self::TooOld
                    | Self::WrongSecret
                    | Self::Unreplaced(_)
                    | Self::Expired
                    | Self::WrongLevel { .. }
                    | Self::WrongWorkerVersion { .. }
            )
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
