//! Asks the kernel which user is at the other end of a connection on loopback.
//!
//! It asks for that one socket, as sock_diag(7) describes. The list in /proc takes time for every socket of the machine, and can skip one.

use std::net::{IpAddr, SocketAddr};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink, recv, send, socket_with,
};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// A socket that has been closed is shown as root's, and in place of one that is gone the kernel shows the listener.
const ESTABLISHED: u8 = 1;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// Places in the answer, which is an `nlmsghdr` and an `inet_diag_msg`.
const KIND_AT: usize = 4;
const STATE_AT: usize = 17;
const USER_AT: usize = 80;
const DEFAULT_OVERFLOW_USER: u32 = 65_534;

/// Whether the other end is open, and belongs to this process's user.
pub fn is_own_user(theirs: SocketAddr, ours: SocketAddr) -> bool {
    let own = rustix::process::geteuid().as_raw();
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    theirs.ip().to_canonical().is_loopback()
        && user_at(theirs, ours) == Some(own)
        && names_one_user(own, &read("/proc/sys/kernel/overflowuid"), &read("/proc/self/uid_map"))
}

/// In a user namespace, the kernel shows all users that are not mapped under one number.
///
/// Each line of the map ends in the length of a range, and the ranges do not overlap.
fn names_one_user(user: u32, overflow_user: &str, map: &str) -> bool {
    let lengths = map.lines().filter_map(|line| line.split_whitespace().nth(2)?.parse::<u64>().ok());
    user != overflow_user.trim().parse().unwrap_or(DEFAULT_OVERFLOW_USER)
        || lengths.sum::<u64>() == u64::from(u32::MAX)
}

/// The kernel answers within the call that asks, so nothing waits.
fn user_at(theirs: SocketAddr, ours: SocketAddr) -> Option<u32> {
    let kernel = socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )
    .ok()?;
    send(&kernel, &request(theirs, ours), SendFlags::empty()).ok()?;
    let mut answer = [0u8; USER_AT + 4];
    recv(&kernel, &mut answer, RecvFlags::DONTWAIT).ok()?;
    let is_open =
        answer[KIND_AT..].starts_with(&SOCK_DIAG_BY_FAMILY.to_ne_bytes()) && answer[STATE_AT] == ESTABLISHED;
    is_open.then_some(u32::from_ne_bytes(*answer.last_chunk()?))
}

/// By mapped addresses, the kernel finds sockets of IPv4 too.
fn request(theirs: SocketAddr, ours: SocketAddr) -> Vec<u8> {
    let octets = |end: SocketAddr| match end.ip() {
        IpAddr::V4(ip) => ip.to_ipv6_mapped().octets(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (no_sequence_or_sender, any_state, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &no_sequence_or_sender,
        &[libc::AF_INET6 as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &theirs.port().to_be_bytes(),
        &ours.port().to_be_bytes(),
        &octets(theirs),
        &octets(ours),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_number_of_unmapped_users_names_nobody() {
        assert!(names_one_user(65_534, "65534\n", "         0          0 4294967295\n"));
        assert!(names_one_user(1000, "65534\n", "1000 0 1\n"));
        assert!(!names_one_user(65_534, "65534\n", "65534 0 1\n"));
        assert!(!names_one_user(99, "99\n", "0 100000 65536\n"));
        assert!(!names_one_user(65_534, "", ""));
    }

    #[test]
    fn only_the_callers_open_socket_names_its_user() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let ours = listener.local_addr().unwrap();
        let caller = TcpStream::connect(ours).unwrap();
        let (_accepted, theirs) = listener.accept().unwrap();
        assert!(is_own_user(theirs, ours) && is_own_user(ours, theirs));
        assert!(is_own_user(SocketAddr::new("::ffff:127.0.0.1".parse().unwrap(), theirs.port()), ours));
        let absent = SocketAddr::from(([127, 0, 0, 2], theirs.port()));
        assert_eq!((user_at(absent, ours), user_at(ours, absent)), (None, None));
        drop(caller);
        assert_eq!(user_at(theirs, ours), None, "that one is closed");
    }
}
