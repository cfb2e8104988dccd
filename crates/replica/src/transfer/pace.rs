//! How much of a copy a source keeps under way, so that it fills a fast or long link and gives way to pulls on a slow one.
//!
//! A source times each parcel, from when it begins it until the copier confirms it. A *probe* has hardly any rows, so the least
//! time since the last is that of the way itself, and the rest was spent in queues. The window opens while that rest is short.
//!
//! Rows wait behind even one piece in the queues of a slow link, and several copies often leave one node. If whole pieces keep
//! being slow while clients pull, the source turns *gentle* for a while: it cuts small pieces, one at a time, and rests after each
//! in proportion to its delay. On a fast network, or with no clients, it never does. Nor does a busy node, where every piece waits
//! for the CPU: there the window stays closed, and a copy takes its turn with one whole piece at a time.

use std::time::Duration;

use embedps_protocol::Time;

use super::MAX_PIECE_SCALE;
use crate::Limits;

/// A whole piece is slow if it takes this share of a tick, which by default is under 80 MiB a second.
const SLOW_PIECES_PER_TICK: u32 = 2;
/// Fewer slow pieces in a row may be chance.
const SLOW_PIECES_IN_A_ROW: u32 = 3;
/// After this long, one whole piece tests the way again.
const GENTLE_TICKS: u32 = 40;
const SMALL_PIECES_PER_PIECE: u32 = 4;
const PROBES_PER_PIECE: usize = 64;
/// The way may have become longer, which would keep the window closed for good. So it is timed again after this long.
const PROBE_TICKS: u32 = 40;
/// Of the time by which a small piece was slow.
const REST_FACTOR: u32 = 2;
/// Keeps a copy going however slow its pieces are.
const MAX_REST_TICKS: u32 = 2;

#[derive(Default)]
pub(super) struct CopyPace {
    least_time: Option<Duration>,
    next_probe_at: Time,
    confirmed_at: Time,
    window_bytes: usize,
    slow_pieces: u32,
    gentle_until: Time,
    resting_until: Time,
}

/// A parcel that is under way.
#[derive(Clone, Copy)]
pub(super) struct Sent {
    pub(super) began: Time,
    pub(super) size: PieceSize,
    pub(super) bytes: usize,
    /// Those of its piece.
    pub(super) row_bytes: usize,
}

#[derive(Clone, Copy)]
pub(super) enum PieceSize {
    None,
    Probe,
    Small,
    /// So many times the usual size.
    Whole(u32),
}

impl Sent {
    pub(super) fn without_piece(began: Time) -> Self {
        Self { began, size: PieceSize::None, bytes: 0, row_bytes: 0 }
    }
}

impl CopyPace {
    /// Returns how many bytes it may have. A piece waits behind the shard's pushes, and a shard with more `threads` has more of
    /// those under way, so its pieces are larger. It `is_alone` if nothing else is under way.
    pub(super) fn begin_piece(
        &self,
        now: Time,
        limits: &Limits,
        threads: usize,
        is_alone: bool,
    ) -> (usize, Sent) {
        let scale = threads.min(MAX_PIECE_SCALE);
        let (max_bytes, size) = if is_alone && now >= self.next_probe_at {
            (limits.piece_bytes.div_ceil(PROBES_PER_PIECE), PieceSize::Probe)
        } else if now < self.gentle_until {
            (limits.piece_bytes.div_ceil(SMALL_PIECES_PER_PIECE as usize), PieceSize::Small)
        } else {
            (limits.piece_bytes * scale, PieceSize::Whole(scale as u32))
        };
        (max_bytes, Sent { size, ..Sent::without_piece(now) })
    }

    pub(super) fn confirm(&mut self, now: Time, limits: &Limits, sent: Sent, spares_link: bool) {
        let (took, slow) = (now - sent.began, limits.tick / SLOW_PIECES_PER_TICK);
        if matches!(sent.size, PieceSize::Probe) {
            (self.least_time, self.next_probe_at) = (None, now + limits.tick * PROBE_TICKS);
        }
        let queued = took - *self.least_time.insert(self.least_time.map_or(took, |least| least.min(took)));
        self.window_bytes = if queued <= limits.tick {
            (self.window_bytes + sent.bytes).min(limits.transfer_window_bytes())
        } else {
            self.window_bytes.saturating_sub(sent.bytes / 2)
        };
        // Without its wait behind the parcel before it.
        let own = queued.min(now - std::mem::replace(&mut self.confirmed_at, now));
        match sent.size {
            PieceSize::None | PieceSize::Probe => {}
            PieceSize::Small => {
                let delay = own.saturating_sub(slow / SMALL_PIECES_PER_PIECE);
                self.resting_until = now + (delay * REST_FACTOR).min(limits.tick * MAX_REST_TICKS);
            }
            PieceSize::Whole(scale) => {
                self.slow_pieces =
                    if spares_link && own > slow * scale { self.slow_pieces.saturating_add(1) } else { 0 };
                if self.slow_pieces >= SLOW_PIECES_IN_A_ROW {
                    self.gentle_until = now + limits.tick * GENTLE_TICKS;
                }
            }
        }
        if now < self.gentle_until {
            self.close_window();
        }
    }

    /// A further parcel may leave while less than this is under way.
    pub(super) fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    pub(super) fn close_window(&mut self) {
        self.window_bytes = 0;
    }

    pub(super) fn is_resting(&self, now: Time) -> bool {
        now < self.resting_until
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The share of ten seconds in which such a link carries pieces, and the longest queue before it in milliseconds.
    fn use_of_link(bytes_per_s: f64, round_trip_ms: u64, in_use: bool) -> (f64, u128) {
        let (mut pace, limits, start) = (CopyPace::default(), Limits::default(), Time::default());
        let (mut now, mut free_at, mut busy, mut longest) = (start, start, Duration::ZERO, Duration::ZERO);
        let mut under_way = VecDeque::<(Time, Sent)>::new();
        while now - start < Duration::from_secs(10) {
            while under_way.iter().map(|(_, it)| it.bytes).sum::<usize>() < pace.window_bytes().max(1) {
                now = now.max(pace.resting_until);
                let (bytes, sent) = pace.begin_piece(now, &limits, 1, under_way.is_empty());
                let took = Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                (free_at, busy) = (free_at.max(now) + took, busy + took);
                longest = longest.max(free_at - now);
                under_way.push_back((free_at + Duration::from_millis(round_trip_ms), Sent { bytes, ..sent }));
            }
            let (at, sent) = under_way.pop_front().unwrap();
            now = now.max(at);
            pace.confirm(now, &limits, sent, in_use);
        }
        (busy.div_duration_f64(free_at - start), longest.as_millis())
    }

    #[test]
    fn a_copy_gives_way_only_on_a_slow_link_that_clients_use_and_never_stops() {
        assert_eq!((use_of_link(200e6, 0, true).0, use_of_link(20e6, 0, false).0), (1.0, 1.0));
        assert!((0.3..0.5).contains(&use_of_link(20e6, 0, true).0));
        assert!(use_of_link(1e6, 0, true).0 > 0.8);
    }

    #[test]
    fn a_copy_fills_a_long_link_and_keeps_its_queue_short() {
        for (bytes_per_s, round_trip_ms) in [(125e6, 1), (125e6, 80), (1e9, 20)] {
            let (share, queue_ms) = use_of_link(bytes_per_s, round_trip_ms, true);
            assert!(
                share > 0.7 && queue_ms < 100,
                "{share} of the link, {queue_ms} ms, at {round_trip_ms} ms"
            );
        }
    }
}
