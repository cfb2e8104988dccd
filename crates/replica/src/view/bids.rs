//! The handovers that were tried in vain, so that the next try waits longer.

use embedps_protocol::peer::{RaftKind, RaftMessage};
use embedps_protocol::{ReplicaId, Time};

use super::{Peer, Peers};
use crate::context::Env;

/// An heir may be fit by its own word and yet get no votes or not last, and each try ends a term. So after one, two, and more
/// tries in vain, the next waits for so many times the usual delay.
const RETRY_DELAYS: [u32; 3] = [4, 16, 32];

/// Every voter that is asked keeps them, since any may be the next leader.
#[derive(Clone, Copy)]
pub(crate) struct Bids {
    earlier: usize,
    term: u64,
    at: Time,
}

impl Bids {
    pub(crate) fn allow_retry(&self, env: &Env) -> bool {
        env.now - self.at >= env.limits.handover_delay * RETRY_DELAYS[self.earlier]
    }
}

impl Peers {
    pub(crate) fn note_bids(&mut self, env: &Env, own_term: u64, from: ReplicaId, message: &RaftMessage) {
        match message.kind {
            RaftKind::Vote if message.handover => self.count_bid(env, from, message.term),
            // An heir that wins, and is too slow to stay, has been tried in vain too.
            RaftKind::Append | RaftKind::Heartbeat if message.term >= own_term => {
                let Some(Peer { bids, .. }) = self.get_mut(from) else { return };
                if let Some(it) = bids.as_mut().filter(|it| it.term < message.term) {
                    (it.term, it.at) = (message.term, env.now);
                }
                let trial = env.limits.handover_delay * RETRY_DELAYS[0];
                bids.take_if(|it| it.term == message.term && env.now - it.at >= trial);
            }
            _ => {}
        }
    }

    pub(crate) fn count_bid(&mut self, env: &Env, heir: ReplicaId, term: u64) {
        let Some(Peer { bids, .. }) = self.get_mut(heir) else { return };
        if bids.is_none_or(|it| it.term < term) {
            let earlier = bids.map_or(0, |it| (it.earlier + 1).min(RETRY_DELAYS.len() - 1));
            *bids = Some(Bids { earlier, term, at: env.now });
        }
    }
}
