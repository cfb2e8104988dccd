//! Makes a proof good for its own connection only, in a cluster without certificates.
//!
//! Any user can listen on the port of a node that is down, and pass a caller's handshake on to another node. Nothing tells
//! that from a forwarded port or a container's address translation, which must work. So each side describes the connection as its
//! kernel sees it, and the node sends a digest of its description.
//!
//! - If the caller's is the same, no process stands between them. The proofs cover that digest, so a relay that forges it
//!   gets a proof that no node accepts.
//! - Otherwise they start a [tunnel](crate::tunnel), and the proofs cover that. A relay can then only pass ciphertext on.

use std::fs;
use std::net::SocketAddr;

use sha2::{Digest, Sha256};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::nonce::nonce;
use crate::{Error, is_own_user, tls};

/// What a caller sends in place of the first byte of TLS.
const DIRECT: u8 = 0;

pub(crate) enum Route {
    /// With what the proofs must cover.
    Direct(Vec<u8>),
    Forwarded,
}

impl Route {
    /// The caller's side.
    pub(crate) async fn choose(stream: &mut TcpStream) -> Result<Self, Error> {
        let (ours, mut theirs) = (digest(stream.local_addr()?, stream.peer_addr()?), [0; 32]);
        stream.read_exact(&mut theirs).await?;
        if ours != theirs {
            return Ok(Self::Forwarded);
        }
        // It leaves with the proof. A socket that has sent only a greeting has room for it.
        SockRef::from(&*stream).send_with_flags(&[DIRECT], libc::MSG_MORE | libc::MSG_NOSIGNAL)?;
        Ok(Self::Direct(ours.into()))
    }

    /// Behind the user's own forwarder there may be anybody.
    pub(crate) fn ends_at_own_user(&self, stream: &TcpStream) -> Result<bool, Error> {
        Ok(matches!(self, Self::Direct(_)) && is_own_user(stream.peer_addr()?, stream.local_addr()?))
    }

    /// The node's side.
    pub(crate) async fn offer(stream: &mut TcpStream) -> Result<Self, Error> {
        let ours = digest(stream.peer_addr()?, stream.local_addr()?);
        stream.write_all(&ours).await?;
        cork(stream, false);
        if tls::begins(stream).await? {
            return Ok(Self::Forwarded);
        }
        match stream.read_u8().await? {
            DIRECT => Ok(Self::Direct(ours.into())),
            _ => Err(Error::Stranger),
        }
    }
}

/// While it is on, small writes wait for each other, but for 200 ms at most. If the kernel refuses, they only take more packets.
pub(crate) fn cork(stream: &TcpStream, is_on: bool) {
    let _ = SockRef::from(stream).set_tcp_cork(is_on);
}

fn digest(caller: SocketAddr, node: SocketAddr) -> [u8; 32] {
    let [caller, node] = [caller, node].map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()));
    // Every machine and container has the same local addresses, and one user may be on two of them.
    let is_local = node.ip().is_loopback() || caller.ip() == node.ip();
    let place = if is_local { local_network() } else { Some(String::new()) };
    place.map_or_else(nonce, |place| Sha256::digest(format!("{caller} {node} {place}")).into())
}

fn local_network() -> Option<String> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    Some(boot + fs::read_link("/proc/thread-self/ns/net").ok()?.to_str()?)
}
