//! Counts the packets that TCP would make of the messages, on loopback. They are what a small machine pays for.
//!
//! Messages that leave together share packets. An acknowledgement rides on data that goes the other way, and is a
//! packet of its own for every second segment, or once it has waited too long.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::Lane;

use crate::Host;
use crate::dice::ms;

const SEGMENT_BYTES: usize = 65_000;
const ACK_DELAY: Duration = ms(40);

#[derive(Default)]
pub(crate) struct Packets {
    ways: BTreeMap<(Host, Host, Lane), Way>,
    /// Of each host with each other, in and out.
    counts: BTreeMap<Host, BTreeMap<Host, u64>>,
}

/// One direction of a connection.
#[derive(Default)]
struct Way {
    /// When it was last written to, and the room left in that segment.
    written: Duration,
    room_bytes: usize,
    /// When the segment left that is still to be acknowledged.
    unacknowledged: Option<Duration>,
}

impl Packets {
    pub(crate) fn send(&mut self, now: Duration, (from, to, lane): (Host, Host, Lane), bytes: usize) {
        let is_late = |since: &Duration| now - *since > ACK_DELAY;
        let back = self.ways.get_mut(&(to, from, lane)).and_then(|way| way.unacknowledged.take());
        let way = self.ways.entry((from, to, lane)).or_default();
        let late_acks =
            back.filter(is_late).into_iter().chain(way.unacknowledged.take_if(|it| is_late(it))).count();

        let room_bytes = if way.written == now { way.room_bytes } else { 0 };
        let segments = bytes.saturating_sub(room_bytes).div_ceil(SEGMENT_BYTES);
        (way.written, way.room_bytes) = (now, room_bytes + segments * SEGMENT_BYTES - bytes);
        let unacknowledged = segments + usize::from(way.unacknowledged.is_some());
        way.unacknowledged = (unacknowledged % 2 == 1).then_some(now);
        for (host, other) in [(from, to), (to, from)] {
            *self.counts.entry(host).or_default().entry(other).or_default() +=
                (segments + late_acks + unacknowledged / 2) as u64;
        }
    }

    pub(crate) fn of(&self, host: Host) -> u64 {
        self.counts.get(&host).map_or(0, |counts| counts.values().sum())
    }

    pub(crate) fn between(&self, host: Host, other: Host) -> u64 {
        self.counts.get(&host).and_then(|counts| counts.get(&other)).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count(messages: &[(u64, usize, usize)]) -> u64 {
        let mut packets = Packets::default();
        for &(at_ms, from, bytes) in messages {
            packets.send(ms(at_ms), (Host::Node(from), Host::Node(1 - from), Lane::Control), bytes);
        }
        packets.of(Host::Node(0))
    }

    #[test]
    fn acknowledgements_ride_on_prompt_answers_and_cost_a_packet_otherwise() {
        assert_eq!(count(&[(1, 0, 80), (1, 0, 80), (2, 1, 80), (3, 0, 80)]), 3);
        assert_eq!(count(&[(1, 0, 80), (50, 1, 80)]), 3);
        assert_eq!(count(&[(1, 0, 4 * SEGMENT_BYTES)]), 6);
    }
}
