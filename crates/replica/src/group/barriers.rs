//! Reads that must see everything acknowledged before them: the start of an export, and the latest map.
//!
//! Each waits for a [freshness proof](super::freshness) whose question was asked after it arrived. So it writes
//! nothing to the log, which a read token must not be able to fill, and it is answered while the log is full.

use std::collections::VecDeque;

use embedps_protocol::{Answer, Decline, MapUpdate, Time};

use super::Replica;
use super::pulls::REQUEST_COST_BYTES;
use crate::context::{Asker, Context};

/// Oldest first.
#[derive(Default)]
pub(super) struct Barriers(VecDeque<Barrier>);

struct Barrier {
    asker: Asker,
    /// The first round that begins after its arrival.
    round: u64,
    arrived: Time,
}

impl Replica {
    pub(crate) fn handle_barrier(&mut self, cx: &mut Context, asker: Asker) {
        let Barriers(waiting) = &mut self.barriers;
        let decline = if self.leader.is_none() {
            self.why_not(cx, Decline::NotLeader)
        } else if cx.stopping {
            Decline::Stopping
        } else if waiting.len() * REQUEST_COST_BYTES >= cx.queue_bound(cx.limits.pending_pull_bytes) {
            Decline::Busy
        } else {
            return waiting.push_back(Barrier { asker, round: cx.links.rounds.next(), arrived: cx.now });
        };
        self.respond(cx, asker, Err(decline));
    }

    pub(super) fn serve_barriers(&mut self, cx: &mut Context) {
        while let Some(&Barrier { asker, round, arrived }) = self.barriers.0.front() {
            // One round serves all who wait, and the next is begun only when that is over.
            if !self.proofs.has_begun(round) && !self.proofs.has_proven(round) && self.can_prove(cx) {
                cx.links.rounds.begin();
                self.join_round(cx);
                self.hurry_members(cx);
                self.conclude_proofs();
            }
            let result = if self.leader.is_none() {
                Err(Decline::NotLeader)
            } else if self.proofs.has_proven(round) {
                Ok(match &self.state.map {
                    Some(map) => Answer::Map(MapUpdate::Whole(map.clone())),
                    None => Answer::Saved {
                        claim: cx.sign(self.shard, self.claim_at(self.applied_position())),
                        credit_bytes: 0,
                    },
                })
            } else if cx.now - arrived >= cx.limits.peer_patience {
                Err(self.why_not(cx, Decline::Behind))
            } else {
                break;
            };
            self.barriers.0.pop_front();
            self.respond(cx, asker, result);
        }
        self.proofs.awaited = self.barriers.0.front().map(|barrier| barrier.round);
    }
}
