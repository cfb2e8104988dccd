//! What the kernel holds in sockets, which is not part of a process's own memory but counts towards its control group's limit.

use std::os::fd::RawFd;

use crate::traffic::tcp_info;

/// A connection has stalled if nothing is confirmed for so long, beyond a few round trips.
const STALL_MS: u32 = 50;
const STALL_ROUND_TRIPS: u32 = 4;
/// `SO_MEMINFO`, and in its answer `SK_MEMINFO_RMEM_ALLOC`, `SK_MEMINFO_RCVBUF` and `SK_MEMINFO_WMEM_QUEUED`.
const SO_MEMINFO: libc::c_int = 55;
const RECEIVED: usize = 0;
const RECEIVE_BOUND: usize = 1;
const QUEUED: usize = 5;
/// From Linux 5.14 on, the option that stops a buffer's growth, and its value for the receiving one.
const SO_BUF_LOCK: libc::c_int = 72;
const RECEIVE_LOCK: libc::c_int = 2;
/// Linux's own first size. With less, a window holds no two segments of the largest MTU.
const MIN_RECEIVE_BYTES: usize = 128 << 10;
/// What a new connection between a worker and a node may have unread. A shard's part of a large step then arrives in one go.
const FIRST_RECEIVE_BYTES: usize = 1 << 20;

/// What a connection has been given and has not delivered. It means nothing once its [`Writer`] is dropped.
#[derive(Clone, Copy, Debug)]
pub struct SendQueue(pub(crate) RawFd);

/// In all sockets of the process, with the kernel's own overhead.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct SocketMemory {
    pub send_bytes: u64,
    pub receive_bytes: u64,
}

impl SendQueue {
    /// Has the kernel take no more while so much is yet to be sent. Left alone, it takes up to some megabytes.
    pub fn limit_unsent(self, bytes: usize) {
        self.set(libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, bytes as libc::c_int);
    }

    /// Has the kernel confirm what arrives next together with the reply to it. After a pause it confirms each packet by itself.
    pub(crate) fn expect_dialogue(self) {
        self.set(libc::IPPROTO_TCP, libc::TCP_QUICKACK, 0 as libc::c_int);
    }

    /// Gives a new connection at once the receive buffer that the kernel would let it grow to, within the bound `bytes`.
    ///
    /// The kernel begins with a window of one or two large segments. The first rows then come in half segments, each of which is
    /// confirmed, and a receiver that is busy closes the window again and again. `SO_RCVBUF` is capped, and would end the kernel's
    /// own tuning. But the kernel also enlarges a buffer to twice its low-water mark, and leaves it so when the mark is taken back.
    pub fn widen_unread(self, bytes: usize) {
        for mark_bytes in [bytes.min(FIRST_RECEIVE_BYTES) / 2, 1] {
            self.set(libc::SOL_SOCKET, libc::SO_RCVLOWAT, mark_bytes as libc::c_int);
        }
    }

    /// For a worker's socket that is about to connect. The last packet of TCP's handshake then travels with the greeting.
    pub(crate) fn prepare_call(self) {
        self.widen_unread(FIRST_RECEIVE_BYTES);
        // Older kernels have clamped the window to the mark, and would choose a scale with which it could never grow.
        self.set(libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, 0 as libc::c_int);
        self.expect_dialogue();
    }

    /// Keeps the bytes that wait to be read from the same socket to about so many. Left alone, the kernel lets them grow to tens of
    /// megabytes. It does so only while the socket is read, so call this after each read, and whenever the bound falls.
    ///
    /// A buffer that is far below the bound is left to the kernel, since one that is set by hand is capped at a few hundred KiB.
    pub fn limit_unread(self, bytes: usize) {
        let (bytes, size_bytes) = (bytes.max(MIN_RECEIVE_BYTES), memory_info(self.0)[RECEIVE_BOUND] as usize);
        let is_near = 2 * size_bytes > bytes;
        let can_lock = self.set(libc::SOL_SOCKET, SO_BUF_LOCK, if is_near { RECEIVE_LOCK } else { 0 });
        if size_bytes > bytes || (is_near && !can_lock) {
            // The kernel doubles it.
            self.set(libc::SOL_SOCKET, libc::SO_RCVBUF, (bytes / 2) as libc::c_int);
        }
    }

    /// Has the kernel drop what is left when the connection is closed, instead of trying on.
    pub fn discard_at_close(self) {
        self.set(libc::SOL_SOCKET, libc::SO_LINGER, libc::linger { l_onoff: 1, l_linger: 0 });
    }

    /// About how many bytes are unconfirmed, and whether they stand still. A last segment is left out, since receivers confirm that late.
    pub fn look(self) -> (usize, bool) {
        // The first word holds `tcpi_retransmits`. An older kernel lacks the last, `tcpi_snd_wnd`.
        let (info, window_bytes) = match tcp_info::<58>(self.0) {
            Some(info) => (info.first_chunk().copied(), info[57]),
            None => (tcp_info::<37>(self.0), u32::MAX),
        };
        let Some(info) = info else { return (0, false) };
        let [segment_bytes, unconfirmed, sent_ms_ago, confirmed_ms_ago, round_trip_us, unsent_bytes] =
            [4, 6, 11, 14, 17, 36].map(|word| info[word]);
        let bytes = unsent_bytes as usize + unconfirmed.saturating_sub(1) as usize * segment_bytes as usize;
        let is_quiet =
            sent_ms_ago.min(confirmed_ms_ago) > STALL_MS + STALL_ROUND_TRIPS * (round_trip_us / 1000);
        let has_timed_out = info[0].to_ne_bytes()[2] > 0;
        let is_unread = window_bytes < segment_bytes && sent_ms_ago > STALL_MS;
        (bytes, bytes > 0 && (is_quiet || has_timed_out || is_unread))
    }

    /// All that the far end has confirmed, which is `tcpi_bytes_acked`.
    pub fn confirmed_bytes(self) -> u64 {
        let Some([.., first, second]) = tcp_info::<32>(self.0) else { return 0 };
        let (low, high) = if cfg!(target_endian = "little") { (first, second) } else { (second, first) };
        u64::from(high) << 32 | u64::from(low)
    }

    #[allow(unsafe_code)]
    fn set<T>(self, level: libc::c_int, option: libc::c_int, value: T) -> bool {
        let size = size_of::<T>() as libc::socklen_t;
        // SAFETY: the kernel only reads `size` bytes at `value`, which outlives the call.
        unsafe { libc::setsockopt(self.0, level, option, (&raw const value).cast(), size) == 0 }
    }
}

/// Asks about every descriptor, which takes a millisecond or two among thousands.
pub fn socket_memory() -> SocketMemory {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let slots = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse().ok());
    let mut sum = SocketMemory::default();
    for descriptor in 0..slots.unwrap_or(0) {
        let info = memory_info(descriptor);
        sum.send_bytes += u64::from(info[QUEUED]);
        sum.receive_bytes += u64::from(info[RECEIVED]);
    }
    sum
}

/// Zeros if the descriptor is no open socket.
#[allow(unsafe_code)]
fn memory_info(descriptor: RawFd) -> [u32; QUEUED + 1] {
    let mut info = [0u32; QUEUED + 1];
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes at `info`.
    unsafe {
        libc::getsockopt(descriptor, libc::SOL_SOCKET, SO_MEMINFO, info.as_mut_ptr().cast(), &mut size)
    };
    info
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_new_socket_is_widened_only_as_far_as_its_bound_and_still_reads_single_bytes() {
        for (bound_bytes, least_bytes) in [(400 << 10, 300 << 10), (usize::MAX, 700 << 10)] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (mut receiver, _) = listener.accept().unwrap();
            SendQueue(receiver.as_raw_fd()).widen_unread(bound_bytes);
            let size_bytes = memory_info(receiver.as_raw_fd())[RECEIVE_BOUND] as usize;
            assert!(
                (least_bytes..=bound_bytes.min(FIRST_RECEIVE_BYTES)).contains(&size_bytes),
                "{size_bytes}"
            );
            sender.write_all(&[7]).unwrap();
            assert_eq!(receiver.read(&mut [0; 100]).unwrap(), 1);
        }
    }

    #[test]
    fn a_socket_that_was_read_quickly_holds_no_more_than_its_bound_once_it_is_not() {
        const BOUND_BYTES: usize = 512 << 10;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        let (socket, mut message) = (receiver.as_raw_fd(), vec![0; 1 << 20]);
        let sending = std::thread::spawn(move || while sender.write_all(&[0; 1 << 20]).is_ok() {});
        for _ in 0..64 {
            receiver.read_exact(&mut message).unwrap();
            SendQueue(socket).limit_unread(BOUND_BYTES);
            assert!(memory_info(socket)[RECEIVE_BOUND] as usize <= BOUND_BYTES);
        }
        receiver.peek(&mut message).unwrap();
        drop(receiver);
        sending.join().unwrap();
    }
}
