//! Makes a copy give way to pulls where the network or a node is too slow for both.
//!
//! Rows wait behind a piece in the queues of a slow link, and several copies often leave one node. So a source times
//! its pieces, from when it cuts one until the copier asks again. If whole pieces keep being slow while clients
//! pull, it turns *gentle* for a while: it cuts small pieces, and rests after each in proportion to its delay.
//! On a fast network, or with no clients, it never does.

use embedps_protocol::{ReplicaId, Time};

use crate::Limits;

/// A whole piece is slow if it takes this share of a tick, which by default is under 80 MiB a second.
const SLOW_PIECES_PER_TICK: u32 = 2;
/// Fewer slow pieces in a row may be chance.
const SLOW_PIECES_IN_A_ROW: u32 = 3;
/// After this long, one whole piece tests the way again.
const GENTLE_TICKS: u32 = 40;
const SMALL_PIECES_PER_PIECE: u32 = 4;
/// Pulls wait while a piece is cut, which at this many times the usual size takes a few milliseconds.
const MAX_SCALE: usize = 8;
/// Of the time by which a small piece was slow.
const REST_FACTOR: u32 = 2;
/// Keeps a copy going however slow its pieces are.
const MAX_REST_TICKS: u32 = 2;

#[derive(Default)]
pub(crate) struct CopyPace {
    under_way: Option<UnderWay>,
    slow_pieces: u32,
    gentle_until: Time,
    resting_until: Time,
}

struct UnderWay {
    copier: ReplicaId,
    began: Time,
    is_small: bool,
    /// How many times the usual size it has, unless it is small.
    scale: u32,
}

impl CopyPace {
    /// Returns how many bytes it may have. A piece waits behind the shard's pushes at both ends, and a shard with more
    /// `threads` has more of those under way, so its pieces are larger.
    pub(crate) fn begin_piece(
        &mut self,
        now: Time,
        limits: &Limits,
        copier: ReplicaId,
        threads: usize,
    ) -> usize {
        let is_small = now < self.gentle_until;
        let scale = threads.min(MAX_SCALE);
        self.under_way = Some(UnderWay { copier, began: now, is_small, scale: scale as u32 });
        if is_small {
            limits.piece_bytes.div_ceil(SMALL_PIECES_PER_PIECE as usize)
        } else {
            limits.piece_bytes * scale
        }
    }

    pub(crate) fn fetched(&mut self, now: Time, limits: &Limits, copier: ReplicaId, in_use: bool) {
        let piece = self.under_way.take_if(|piece| piece.copier == copier);
        let Some(UnderWay { began, is_small, scale, .. }) = piece else { return };
        let (took, slow) = (now - began, limits.tick / SLOW_PIECES_PER_TICK);
        if is_small {
            let delay = took.saturating_sub(slow / SMALL_PIECES_PER_PIECE);
            self.resting_until = now + (delay * REST_FACTOR).min(limits.tick * MAX_REST_TICKS);
        } else {
            self.slow_pieces =
                if in_use && took > slow * scale { self.slow_pieces.saturating_add(1) } else { 0 };
            if self.slow_pieces >= SLOW_PIECES_IN_A_ROW {
                self.gentle_until = now + limits.tick * GENTLE_TICKS;
            }
        }
    }

    pub(crate) fn is_resting(&self, now: Time) -> bool {
        now < self.resting_until
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The share of ten seconds in which a link of this speed carries pieces.
    fn share_of_link(bytes_per_s: f64, in_use: bool) -> f64 {
        let (mut pace, limits, copier) = (CopyPace::default(), Limits::default(), ReplicaId(1));
        let (mut now, mut busy) = (Time::default(), Duration::ZERO);
        while now - Time::default() < Duration::from_secs(10) {
            let took =
                Duration::from_secs_f64(pace.begin_piece(now, &limits, copier, 1) as f64 / bytes_per_s);
            (now, busy) = (now + took, busy + took);
            pace.fetched(now, &limits, copier, in_use);
            now = now.max(pace.resting_until);
        }
        busy.div_duration_f64(now - Time::default())
    }

    #[test]
    fn a_copy_gives_way_only_on_a_slow_link_that_clients_use_and_never_stops() {
        assert_eq!((share_of_link(200e6, true), share_of_link(20e6, false)), (1.0, 1.0));
        assert!((0.3..0.5).contains(&share_of_link(20e6, true)));
        assert!(share_of_link(1e6, true) > 0.8);
    }
}
