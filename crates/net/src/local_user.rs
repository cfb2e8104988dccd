//! Asks the kernel which user is at the other end of a connection on loopback.

use std::net::{IpAddr, SocketAddr};

/// The kernel's list of sockets can skip one if others close while it is read.
const LIST_READS: usize = 3;

/// The kernel lists this machine's sockets with their users. A socket for IPv6 can call an address of IPv4.
pub async fn is_own_user(theirs: SocketAddr, ours: SocketAddr) -> bool {
    let find = async || {
        for _ in 0..LIST_READS {
            let mut sockets = String::new();
            for list in ["/proc/net/tcp", "/proc/net/tcp6"] {
                sockets += &tokio::fs::read_to_string(list).await.unwrap_or_default();
            }
            if let Some(user) = user_in(&sockets, theirs, ours) {
                return user == rustix::process::geteuid().as_raw();
            }
        }
        false
    };
    theirs.ip().to_canonical().is_loopback() && find().await
}

fn user_in(sockets: &str, theirs: SocketAddr, ours: SocketAddr) -> Option<u32> {
    // One that has been closed is listed as root's.
    const ESTABLISHED: &str = "01";
    let is = |listed, end: SocketAddr| listed_end(listed) == Some((end.ip().to_canonical(), end.port()));
    sockets.lines().find_map(|line| match *Vec::from_iter(line.split_whitespace()) {
        [_, from, to, ESTABLISHED, _, _, _, user, ..] if is(from, theirs) && is(to, ours) => {
            user.parse().ok()
        }
        _ => None,
    })
}

/// The kernel prints an address as 32-bit words in its own byte order.
fn listed_end(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let word = |at: usize| Some(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    let bytes = (0..words.len()).step_by(8).map(word).collect::<Option<Vec<_>>>()?.concat();
    let ip =
        <[u8; 4]>::try_from(&*bytes).map(IpAddr::from).or(<[u8; 16]>::try_from(&*bytes).map(IpAddr::from));
    Some((ip.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_callers_open_socket_names_its_user() {
        let (theirs, ours) = ("127.0.0.1:16".parse().unwrap(), "127.0.0.1:32".parse().unwrap());
        let user = |ip: &str, from, to, state| {
            user_in(&format!("0: {ip}:{from} {ip}:{to} {state} 0:0 0:0 0 1000 0 1"), theirs, ours)
        };
        assert_eq!(user("0100007F", "0010", "0020", "01"), Some(1000));
        assert_eq!(user("0000000000000000FFFF00000100007F", "0010", "0020", "01"), Some(1000));
        assert_eq!(user("0100007F", "0020", "0010", "01"), None, "that is our own end");
        assert_eq!(user("0100007F", "0010", "0020", "05"), None, "that one is closed");
        assert_eq!(user("0200007F", "0010", "0020", "01"), None);
    }
}
