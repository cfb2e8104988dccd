//! What the kernel holds in sockets, which is not part of a process's own memory but counts towards its control group's limit.

use std::os::fd::RawFd;

use crate::Writer;
use crate::traffic::tcp_info;

/// A connection has stalled if nothing is confirmed for so long, beyond a few round trips.
const STALL_MS: u32 = 50;
const STALL_ROUND_TRIPS: u32 = 4;
/// `SO_MEMINFO`, and in its answer `SK_MEMINFO_RMEM_ALLOC` and `SK_MEMINFO_WMEM_QUEUED`.
const SO_MEMINFO: libc::c_int = 55;
const RECEIVED: usize = 0;
const QUEUED: usize = 5;

/// What a connection has been given and has not delivered. It means nothing once its [`Writer`] is dropped.
#[derive(Clone, Copy)]
pub struct SendQueue(RawFd);

/// In all sockets of the process, with the kernel's own overhead.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct SocketMemory {
    pub send_bytes: u64,
    pub receive_bytes: u64,
}

impl Writer {
    /// `None` unless it writes to a socket.
    pub fn send_queue(&self) -> Option<SendQueue> {
        self.meter.socket().map(SendQueue)
    }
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

    #[allow(unsafe_code)]
    fn set<T>(self, level: libc::c_int, option: libc::c_int, value: T) {
        let size = size_of::<T>() as libc::socklen_t;
        // SAFETY: the kernel only reads `size` bytes at `value`, which outlives the call.
        unsafe { libc::setsockopt(self.0, level, option, (&raw const value).cast(), size) };
    }
}

/// Asks about every descriptor, which takes a millisecond or two among thousands.
#[allow(unsafe_code)]
pub fn socket_memory() -> SocketMemory {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let slots = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse().ok());
    let mut sum = SocketMemory::default();
    for descriptor in 0..slots.unwrap_or(0) {
        let mut info = [0u32; QUEUED + 1];
        let mut size = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the kernel writes at most `size` bytes at `info`, and none if the descriptor is no open socket.
        unsafe {
            libc::getsockopt(descriptor, libc::SOL_SOCKET, SO_MEMINFO, info.as_mut_ptr().cast(), &mut size)
        };
        sum.send_bytes += u64::from(info[QUEUED]);
        sum.receive_bytes += u64::from(info[RECEIVED]);
    }
    sum
}
