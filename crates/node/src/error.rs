//! Why a node did not start, or could not go on.

use std::io;

use embedps_protocol::Address;

/// Why a node did not start, or could not go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: Address, source: io::Error },
    #[error(
        "a node needs a secret to listen on {0}, beyond loopback; set EMBEDPS_TOKEN to the same secret on all \
         nodes and clients, or pass --insecure to admit anybody"
    )]
    Unprotected(Address),
    #[error("{0}")]
    Store(#[from] embedps_store::OpenError),
    #[error("cannot {0}: {1}")]
    System(&'static str, io::Error),
    #[error("{0}")]
    Fatal(String),
}
