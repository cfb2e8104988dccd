//! Lets a crowd's small pushes into the log together, twice a tick.
//!
//! A round of replication costs three syncs and eight messages, however little it carries. On a large cluster a
//! push is a few rows, and thousands arrive each second, so rounds that start whenever they can would take the
//! whole core. No worker waits for an acknowledgement, so a few milliseconds here cost nothing.
//!
//! A large push is worth a round of its own, and a few clients may well wait for each answer: neither is held.
//! Pushes leave in the order in which they came.

use std::collections::BTreeSet;

use embedps_protocol::{ShardId, Time};

use super::Node;
use crate::ConnectionId;
use crate::context::Asker;
use crate::replica::Proposal;

const SMALL_PUSH_BYTES: usize = 64 << 10;
const MAX_HELD_BYTES: usize = 1 << 20;
const BEATS_PER_TICK: u32 = 2;

#[derive(Default)]
pub(super) struct Pacing {
    held: Vec<(Asker, ShardId, Proposal)>,
    held_bytes: usize,
    next_beat: Time,
    /// Those who have pushed since the last beat, up to a crowd.
    pushers: BTreeSet<ConnectionId>,
}

impl Pacing {
    /// When something must be released.
    pub(super) fn deadline(&self) -> Option<Time> {
        (!self.held.is_empty()).then_some(self.next_beat)
    }
}

impl Node {
    pub(super) fn pace(&mut self, asker: Asker, shard: ShardId, push: Proposal) {
        self.beat_if_due();
        let (pacing, bytes) = (&mut self.pacing, push.cost_bytes());
        if pacing.pushers.len() < self.cx.limits.crowd {
            pacing.pushers.insert(asker.connection);
        }
        pacing.held.push((asker, shard, push));
        pacing.held_bytes += bytes;
        if !self.cx.crowded || bytes > SMALL_PUSH_BYTES || pacing.held_bytes > MAX_HELD_BYTES {
            self.release_pushes();
        }
    }

    pub(super) fn beat_if_due(&mut self) {
        let (pacing, cx) = (&mut self.pacing, &mut self.cx);
        if cx.now >= pacing.next_beat {
            pacing.next_beat = cx.now + cx.limits.tick / BEATS_PER_TICK;
            cx.crowded = std::mem::take(&mut pacing.pushers).len() >= cx.limits.crowd;
            if !pacing.held.is_empty() {
                cx.cover("pushes held for a beat");
                self.release_pushes();
            }
        }
    }

    fn release_pushes(&mut self) {
        self.pacing.held_bytes = 0;
        for (asker, shard, push) in std::mem::take(&mut self.pacing.held) {
            self.submit_or_relay(asker, shard, push);
        }
    }
}
