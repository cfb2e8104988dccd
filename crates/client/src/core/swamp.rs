//! Notices that the trouble is at this end, and then stops adding to it.
//!
//! Probes, copies of pulls and new connections are cheap when one node fails. But if the client's own machine or
//! link is overloaded, every node looks silent, and they alone can keep it so after the load has gone. So a client
//! that has had no prompt answer from anybody for a while is *swamped*. It repeats nothing, and sends a few
//! *scouts* each second, until an answer is prompt again.

use std::time::Duration;

use embedps_protocol::{ShardId, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::context::Context;

/// The pause between scouts is this fraction of the time that the trouble has lasted.
const PAUSES_PER_TROUBLE: u32 = 4;

/// A time in which nodes have been probed without a break, and none has answered promptly.
pub(super) struct Trouble {
    began: Time,
    last_probe: Time,
    next_scout: Time,
}

impl Context {
    pub(super) fn is_swamped(&self) -> bool {
        self.trouble.as_ref().is_some_and(|trouble| {
            self.now - trouble.began >= self.limits.resend
                && self.now - trouble.last_probe < self.limits.resend
        })
    }

    /// Some task wants to probe a node. If the client is swamped, scouts may go in its place.
    pub(super) fn note_trouble(&mut self, shard: ShardId) {
        let (now, limits) = (self.now, &self.limits);
        self.trouble.take_if(|trouble| now - trouble.last_probe >= limits.resend);
        let first = Trouble { began: now, last_probe: now, next_scout: now + limits.resend };
        let trouble = self.trouble.get_or_insert(first);
        trouble.last_probe = now;
        if now >= trouble.next_scout {
            let pause = ((now - trouble.began) / PAUSES_PER_TROUBLE).min(limits.resend);
            let next_scout = self.jittered(pause);
            self.trouble.iter_mut().for_each(|trouble| trouble.next_scout = next_scout);
            self.scout(shard);
        }
    }

    /// Asks enough of the shard's replicas to meet any majority. Now and then it asks another node too, in case
    /// that shard is gone, and others are not.
    fn scout(&mut self, shard: ShardId) {
        let replicas = self.replicas(shard);
        let mut nodes: Vec<_> =
            replicas.choose_multiple(&mut self.rng, replicas.len().div_ceil(2)).cloned().collect();
        let other = self.draw_node().filter(|node| !replicas.contains(node) && self.rng.random());
        nodes.extend(other);
        for node in nodes {
            self.nodes.time_next_probe(&node);
            self.ask_who_leads(&node, shard);
        }
    }

    /// A node has answered, or refused a connection, after so long. It is prompt within the longest backoff.
    /// With a laxer measure, clients fill their link's queue until it drops packets, and connections with them.
    pub(super) fn note_round_trip(&mut self, took: Duration) {
        if self.budget.answered(self.now, took, &self.limits) {
            self.wake_all();
        }
        if took <= self.limits.prompt {
            if self.is_swamped() {
                self.wake_all();
            }
            self.trouble = None;
        }
    }
}
