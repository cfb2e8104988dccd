//! Counts the bytes and packets that the process moves, and keeps one busy connection from holding its thread.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use embedps_protocol::Time;

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);
static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);
static PACKETS: AtomicU64 = AtomicU64::new(0);

/// How often the kernel is asked for the packets of a connection that is in use.
const PACKETS_PERIOD: Duration = Duration::from_millis(200);

/// What a connection may move before other tasks get a turn: well under a millisecond of copying.
pub(crate) const TURN_BYTES: usize = 1 << 20;

/// Totals over all connections of the process, without their handshakes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// TCP segments, in and out, with handshakes and bare acknowledgements.
    pub packets: u64,
}

/// The totals so far.
pub fn traffic() -> Traffic {
    Traffic {
        sent_bytes: SENT_BYTES.load(Ordering::Relaxed),
        received_bytes: RECEIVED_BYTES.load(Ordering::Relaxed),
        packets: PACKETS.load(Ordering::Relaxed),
    }
}

/// Adds a socket's packets to the total. Only its two directions may hold this, since they keep the socket open.
pub(crate) struct Packets {
    socket: RawFd,
    /// When the next reading is due, and the last one.
    last: Mutex<(Time, u32)>,
}

impl Packets {
    pub(crate) fn of(socket: RawFd) -> Arc<Self> {
        Arc::new(Self { socket, last: Mutex::default() })
    }

    fn read(&self) {
        let now = crate::now();
        let Ok(mut last) = self.last.try_lock() else { return };
        let (due, counted) = *last;
        if now >= due {
            let segments = segments(self.socket).unwrap_or(counted);
            PACKETS.fetch_add(segments.wrapping_sub(counted).into(), Ordering::Relaxed);
            *last = (now + PACKETS_PERIOD, segments);
        }
    }
}

/// The sum of `tcpi_segs_out` and `tcpi_segs_in`.
fn segments(socket: RawFd) -> Option<u32> {
    tcp_info::<36>(socket).map(|[.., sent, received]| sent.wrapping_add(received))
}

/// The first words of the kernel's `tcp_info`, if it has so many. The C libraries' own may be shorter.
#[allow(unsafe_code)]
pub(crate) fn tcp_info<const WORDS: usize>(socket: RawFd) -> Option<[u32; WORDS]> {
    let mut info = [0u32; WORDS];
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes at `info`, which outlives the call.
    let result = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut size)
    };
    (result == 0 && size as usize == size_of_val(&info)).then_some(info)
}

/// One direction of one connection.
pub(crate) struct Meter {
    total: &'static AtomicU64,
    turn_bytes: usize,
    packets: Vec<Arc<Packets>>,
}

impl Meter {
    pub(crate) fn sending() -> Self {
        Self { total: &SENT_BYTES, turn_bytes: 0, packets: Vec::new() }
    }

    pub(crate) fn receiving() -> Self {
        Self { total: &RECEIVED_BYTES, turn_bytes: 0, packets: Vec::new() }
    }

    pub(crate) fn count_packets(&mut self, packets: Arc<Packets>) {
        self.packets.push(packets);
    }

    /// Counts the packets that those did.
    pub(crate) fn of_all(self, meters: Vec<Self>) -> Self {
        Self { packets: meters.into_iter().flat_map(|it| it.packets).collect(), ..self }
    }

    /// It is open for as long as this direction lives.
    pub(crate) fn socket(&self) -> Option<RawFd> {
        self.packets.first().map(|packets| packets.socket)
    }

    pub(crate) fn count(&mut self, bytes: usize) {
        self.packets.iter().for_each(|packets| packets.read());
        self.total.fetch_add(bytes as u64, Ordering::Relaxed);
        self.turn_bytes += bytes;
    }

    /// Yields if the turn is used up. Tokio's own budget counts calls, whatever their size.
    pub(crate) async fn share_thread(&mut self) {
        if self.turn_bytes >= TURN_BYTES {
            self.turn_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}
