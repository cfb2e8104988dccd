//! Acknowledgements that wait to share a packet.
//!
//! A client that gathers its pushes sends them to the node that its next pull will go to. Their acknowledgements
//! wait for that pull's rows, or for any other response, but never long. Holding one back is always safe.

use std::collections::{BTreeMap, VecDeque};

use embedps_protocol::{Response, Time};

use crate::{ConnectionId, Output};

/// Beyond this many, the oldest leave early.
const MAX_RECEIPTS: usize = 65_536;

#[derive(Default)]
pub(crate) struct Receipts {
    held: BTreeMap<ConnectionId, Vec<(Time, Response)>>,
    /// When each must leave at the latest, soonest first. It may have left already.
    deadlines: VecDeque<(Time, ConnectionId)>,
}

impl Receipts {
    pub(crate) fn hold(&mut self, to: ConnectionId, response: Response, until: Time) {
        self.held.entry(to).or_default().push((until, response));
        self.deadlines.push_back((until, to));
    }

    pub(crate) fn release(&mut self, to: ConnectionId, outputs: &mut Vec<Output>) {
        let held = self.held.remove(&to).into_iter().flatten();
        outputs.extend(held.map(|(_, response)| Output::Response(to, response)));
    }

    /// Releases those that cannot wait beyond `time`.
    pub(crate) fn release_due(&mut self, time: Time, outputs: &mut Vec<Output>) {
        while let Some(&(until, to)) = self.deadlines.front()
            && (until <= time || self.deadlines.len() > MAX_RECEIPTS)
        {
            self.deadlines.pop_front();
            if self.held.get(&to).is_some_and(|held| held[0].0 <= until) {
                self.release(to, outputs);
            }
        }
    }
}
