//! Tells from a connection's counts of bytes that a long message is crossing it.

use std::mem::replace;

use embedps_net::{LOOK_PERIOD, SendQueue, now};
use embedps_protocol::Time;

use crate::core::Flow;

#[derive(Default)]
pub(super) struct FlowMeter {
    arrived_bytes: u64,
    confirmed_bytes: u64,
    last_response: Time,
}

impl FlowMeter {
    pub(super) fn note_response(&mut self) {
        self.last_response = now();
    }

    /// Call it in each [`LOOK_PERIOD`].
    pub(super) fn look(&mut self, arrived_bytes: u64, socket: Option<SendQueue>) -> Option<Flow> {
        let flows = |last: &mut u64, bytes: u64| {
            Flow::longest_crossing(bytes.saturating_sub(replace(last, bytes)) as usize) >= LOOK_PERIOD
        };
        let is_arriving = flows(&mut self.arrived_bytes, arrived_bytes);
        // Many short requests would keep getting responses.
        let is_leaving = flows(&mut self.confirmed_bytes, socket.map_or(0, SendQueue::confirmed_bytes))
            && now() - self.last_response >= LOOK_PERIOD / 4;
        (is_arriving || is_leaving).then_some(Flow { is_arriving, is_leaving })
    }
}
