//! How fast other nodes answer, timed on the freshness probes that go to them anyway.
//!
//! A node that is frozen, or behind a bad link, cannot see how long requests wait before it reads them.
//! Its peers can.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::peer::{Body, Frame, Note};
use embedps_protocol::{Address, Time};

/// Between two samples of one node.
const PERIOD: Duration = Duration::from_millis(100);
const MAX_SAMPLES: usize = 63;
/// A probe that has had no answer for this long was lost.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct RoundTrips(BTreeMap<Address, Peer>);

#[derive(Default)]
struct Peer {
    /// The round of the probe that is being timed. Rounds start at random, so no two shards share one.
    awaited: Option<u64>,
    asked: Time,
    answered: Time,
    samples: VecDeque<Duration>,
}

impl RoundTrips {
    pub(super) fn sent(&mut self, now: Time, to: &Address, frame: &Frame) {
        let is_due = |peer: &Peer| now - peer.asked >= if peer.awaited.is_some() { PATIENCE } else { PERIOD };
        if self.0.get(to).is_none_or(is_due)
            && let Some(Body::Probe { round }) = bodies(frame).find(|body| matches!(body, Body::Probe { .. }))
        {
            let peer = self.0.entry(to.clone()).or_default();
            (peer.awaited, peer.asked) = (Some(*round), now);
        }
    }

    pub(super) fn received(&mut self, now: Time, frame: &Frame) {
        if let Some(peer) = self.0.get_mut(&frame.from)
            && let Some(awaited) = peer.awaited
            && bodies(frame).any(|body| matches!(body, Body::Echo { round, .. } if *round == awaited))
        {
            (peer.awaited, peer.answered) = (None, now);
            peer.samples.truncate(MAX_SAMPLES - 1);
            peer.samples.push_front(now - peer.asked);
        }
    }

    pub(super) fn forget_silent(&mut self, now: Time) {
        self.0.retain(|_, peer| now - peer.answered < 2 * PATIENCE);
    }

    pub(super) fn medians(&self) -> Vec<(Address, Duration)> {
        let known = self.0.iter().filter(|(_, peer)| peer.samples.len() >= super::MIN_SAMPLES as usize);
        let median =
            |peer: &Peer| *Vec::from(peer.samples.clone()).select_nth_unstable(peer.samples.len() / 2).1;
        known.map(|(node, peer)| (node.clone(), median(peer))).collect()
    }
}

fn bodies(frame: &Frame) -> impl Iterator<Item = &Body> {
    frame
        .notes
        .iter()
        .filter_map(|note| if let Note::Replica { body, .. } = note { Some(body) } else { None })
}
