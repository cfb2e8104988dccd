//! Finds loopback ports for nodes, and keeps them while the nodes are starting or down.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use embedps_protocol::Address;
use socket2::{Domain, Socket, Type};

/// Below the ports that the kernel hands out by itself.
const PORTS: Range<u16> = 10_000..32_000;
const TRIES: usize = 100;

/// A port that a node can listen on, and that no other cluster chooses while this lasts.
#[derive(Debug)]
pub(crate) struct Reservation {
    pub(crate) address: Address,
    /// It never listens. Any child holds a copy for a moment after its fork, which would then keep the node out.
    _socket: Socket,
}

impl Reservation {
    /// A port that was asked for by number may still have the connections of an earlier run lingering on it.
    fn new(port: usize, is_asked_for: bool) -> io::Result<Self> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port.try_into().map_err(io::Error::other)?));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_reuse_address(is_asked_for)?;
        socket.bind(&address.into())?;
        socket.set_reuse_address(true)?;
        Ok(Self { address: address.to_string().as_str().into(), _socket: socket })
    }
}

fn reserve_from(first: u16, count: usize, is_asked_for: bool) -> io::Result<Vec<Reservation>> {
    (usize::from(first)..).take(count).map(|port| Reservation::new(port, is_asked_for)).collect()
}

/// Whether this many ports from `first` on can be listened on now.
pub fn are_free(first: u16, count: usize) -> bool {
    reserve_from(first, count, true).is_ok()
}

/// Consecutive free ports, from `first` on or anywhere.
pub(crate) fn reserve(first: Option<u16>, count: usize) -> io::Result<Vec<Reservation>> {
    let in_use = |why: String| io::Error::new(io::ErrorKind::AddrInUse, why);
    match first {
        Some(first) => reserve_from(first, count, true).map_err(|_| {
            in_use(format!("the {count} ports from {first} on are not all free; choose others"))
        }),
        None => (0..TRIES)
            .map(|_| PORTS.start + (embedps_net::random() % PORTS.len() as u64) as u16)
            .find_map(|first| reserve_from(first, count, false).ok())
            .ok_or_else(|| in_use(format!("cannot find {count} free ports in a row"))),
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_reserved_port_is_open_to_its_node_and_to_no_other_cluster() {
        let reservation = reserve(None, 1).unwrap().remove(0);
        let address: SocketAddr = reservation.address.as_str().parse().unwrap();
        assert!(reserve_from(address.port(), 1, false).is_err());
        let _node = TcpListener::bind(address).unwrap();
        assert!(!are_free(address.port(), 1));
    }
}
