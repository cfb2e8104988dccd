//! How fast other nodes answer, timed on the stamps that every frame carries and echoes.
//!
//! A node that is frozen, or behind a bad link, cannot see how long requests wait before it reads them.
//! Its peers can.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::peer::Frame;
use embedps_protocol::{Address, Time};

/// Between two samples of one node.
const PERIOD: Duration = Duration::from_millis(100);
const MAX_SAMPLES: usize = 63;
/// A node that has echoed nothing for this long is forgotten.
const PATIENCE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct RoundTrips(BTreeMap<Address, Peer>);

#[derive(Default)]
struct Peer {
    answered: Time,
    samples: VecDeque<Duration>,
}

impl RoundTrips {
    pub(super) fn received(&mut self, now: Time, frame: &Frame) {
        let Some(echo_us) = frame.delay.echo_us else { return };
        let peer = self.0.entry(frame.from.clone()).or_default();
        if now - peer.answered >= PERIOD {
            let took_us = ((now.as_nanos() / 1000) as u32).wrapping_sub(echo_us) as i32;
            peer.answered = now;
            peer.samples.truncate(MAX_SAMPLES - 1);
            peer.samples.push_front(Duration::from_micros(took_us.max(0) as u64));
        }
    }

    pub(super) fn forget_silent(&mut self, now: Time) {
        self.0.retain(|_, peer| now - peer.answered < PATIENCE);
    }

    pub(super) fn medians(&self) -> Vec<(Address, Duration)> {
        let known = self.0.iter().filter(|(_, peer)| peer.samples.len() >= super::MIN_SAMPLES as usize);
        let median =
            |peer: &Peer| *Vec::from(peer.samples.clone()).select_nth_unstable(peer.samples.len() / 2).1;
        known.map(|(node, peer)| (node.clone(), median(peer))).collect()
    }
}
