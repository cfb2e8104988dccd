//! A port that is claimed first and opened later.

use std::io;
use std::net::SocketAddr;

use embedps_protocol::Address;
use tokio::net::{TcpListener, TcpSocket, lookup_host};

use crate::Error;

pub(crate) struct Port {
    given: Address,
    bound: SocketAddr,
    socket: TcpSocket,
}

impl Port {
    /// Takes the first of the host's addresses that is this machine's.
    pub(crate) async fn bind(given: &Address) -> Result<Self, Error> {
        let failed = |source| Error::Listen { address: given.clone(), source };
        let mut failure = io::Error::other("the host has no address");
        for candidate in lookup_host(given.as_str()).await.map_err(failed)? {
            match bind_to(candidate) {
                Ok((bound, socket)) => return Ok(Self { given: given.clone(), bound, socket }),
                // Another process has the name, so we must not take it under the host's other address.
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => return Err(failed(error)),
                Err(error) => failure = error,
            }
        }
        Err(failed(failure))
    }

    pub(crate) fn is_loopback(&self) -> bool {
        self.bound.ip().is_loopback()
    }

    /// How others reach it: as it was given, with the machine's name in place of "any address".
    pub(crate) fn name(&self) -> Address {
        let system = rustix::system::uname();
        let host = match self.given.as_str().rsplit_once(':') {
            Some((host, _)) if !self.bound.ip().is_unspecified() => host.into(),
            _ => system.nodename().to_string_lossy(),
        };
        format!("{host}:{}", self.bound.port()).as_str().into()
    }

    pub(crate) fn listen(self) -> Result<TcpListener, Error> {
        self.socket
            .listen(embedps_net::LISTEN_BACKLOG)
            .map_err(|source| Error::Listen { address: self.given, source })
    }
}

fn bind_to(address: SocketAddr) -> io::Result<(SocketAddr, TcpSocket)> {
    let socket = embedps_net::socket_for(address)?;
    // The connections of an earlier process may linger on the port.
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok((socket.local_addr()?, socket))
}
