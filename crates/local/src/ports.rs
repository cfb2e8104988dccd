//! Finds loopback ports for nodes.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use embedps_protocol::Address;

/// Below the ports that the kernel hands to outgoing connections, one of which could otherwise take a
/// node's port while the node is down.
const PORTS: Range<u16> = 10_000..32_000;
const TRIES: usize = 100;

/// Whether this many ports from `first` on can be listened on now.
pub fn are_free(first: u16, count: usize) -> bool {
    let is_free =
        |port| u16::try_from(port).is_ok_and(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    (usize::from(first)..).take(count).all(is_free)
}

/// Consecutive free ports, from `first` on or anywhere, and none of those `taken` by nodes that may be down.
pub(crate) fn choose(first: Option<u16>, count: usize, taken: &[Address]) -> io::Result<Vec<Address>> {
    let addresses = |first: u16| -> Vec<Address> {
        (usize::from(first)..).take(count).map(|port| format!("127.0.0.1:{port}").as_str().into()).collect()
    };
    let in_use = |why: String| io::Error::new(io::ErrorKind::AddrInUse, why);
    match first {
        Some(first) if are_free(first, count) => Ok(addresses(first)),
        Some(first) => {
            Err(in_use(format!("the {count} ports from {first} on are not all free; choose others")))
        }
        None => (0..TRIES)
            .map(|_| PORTS.start + (embedps_net::random() % PORTS.len() as u64) as u16)
            .filter(|&first| are_free(first, count))
            .map(addresses)
            .find(|found| found.iter().all(|address| !taken.contains(address)))
            .ok_or_else(|| in_use(format!("cannot find {count} free ports in a row"))),
    }
}
