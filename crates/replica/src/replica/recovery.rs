//! A replica whose disk may be older than its promises.
//!
//! After a reboot a replica cannot tell its current disk from a restored one. If it has forgotten a vote or
//! an entry that it confirmed, it could help elect a leader that lacks an acknowledged push. So before it
//! enters its group it asks **every** other voter, since any one of them may be the only other witness.
//!
//! - A voter that leads or stands for election first moves to a new term. That voids every vote and
//!   confirmation from the asker's earlier life, counted or still on its way.
//! - The asker takes the highest term it hears, and casts no vote in it.
//! - It takes the best log end it hears as its *floor*. It votes for no shorter log, and neither stands nor
//!   serves until its own has reached that far. Raft's usual catching up does the rest.
//!
//! Voters that are recovering answer too, so a power cut of the whole cluster needs no leader. A node that
//! has lost its replica is no witness. If one is missing for long and the group has a majority without the
//! asker, as five replicas may, the leader replaces the asker with a new member.

use std::collections::BTreeMap;

use embedps_protocol::peer::{Body, Testimony};
use embedps_protocol::{Member, ReplicaId, Time};
use raft::StateRole;

use super::Replica;
use super::engine::MAX_INDEX;
use crate::context::Context;
use crate::disk::Trust;

/// Stands for a vote that may have been cast and forgotten.
const NOBODY: ReplicaId = ReplicaId(u64::MAX);
const ASK_TICKS: u32 = 4;
/// In units of [`crate::Limits::peer_patience`].
const PATIENCE_BEFORE_REPLACEMENT: u32 = 5;

pub(super) struct Recovery {
    nonce: u64,
    began: Time,
    next_ask_at: Time,
    testimonies: BTreeMap<ReplicaId, Testimony>,
}

impl Recovery {
    pub(super) fn new(cx: &mut Context) -> Self {
        Self { nonce: cx.nonce(), began: cx.now, next_ask_at: cx.now, testimonies: BTreeMap::new() }
    }

    pub(super) fn is_stuck(&self, cx: &Context) -> bool {
        cx.now - self.began > cx.limits.peer_patience * PATIENCE_BEFORE_REPLACEMENT
    }
}

impl Replica {
    pub(super) fn continue_recovery(&mut self, cx: &mut Context) {
        let Some(recovery) = &self.recovery else { return };
        let own = self.testimony();
        let best = recovery
            .testimonies
            .values()
            .chain([&own])
            .max_by_key(|testimony| testimony.last)
            .unwrap_or(&own);
        // A change of members that is committed, though nobody here knows it yet, is in the best log.
        let later = best.memberships.iter().filter(|members| members.index > self.meta.members.index);
        let witnesses: Vec<Member> =
            (later.flat_map(|members| &members.voters).chain(&self.meta.members.voters))
                .filter(|voter| voter.id != self.meta.id)
                .cloned()
                .collect();

        let heard = || recovery.testimonies.values().chain([&own]);
        let all_heard = witnesses.iter().all(|voter| recovery.testimonies.contains_key(&voter.id));
        // With a majority known to have lost writes, nobody may have them.
        let too_forgetful =
            heard().filter(|testimony| testimony.rolled_back).count() >= self.meta.members.majority();
        // A sole voter has nobody to ask. It listens for a while, in case the group has grown since its disk was saved.
        let has_listened = !witnesses.is_empty() || cx.now - recovery.began >= cx.election_timeout();
        if all_heard && has_listened && !too_forgetful {
            tracing::debug!(shard = %self.shard, floor = ?best.last, "recovered");
            if best.last > own.last {
                cx.cover("recovery finds a longer log");
            }
            self.meta.term = heard().map(|testimony| testimony.term).max().unwrap_or(own.term);
            (self.meta.vote, self.meta.floor, self.meta.trust) = (Some(NOBODY), best.last, Trust::Current);
            self.recovery = None;
            cx.counters.full_recoveries += 1;
            self.save_meta(cx);
        } else if cx.now >= recovery.next_ask_at {
            let nonce = recovery.nonce;
            for witness in witnesses {
                self.peers.meet(witness.id, &witness.node);
                self.send(cx, witness.id, Body::Ask { nonce });
            }
            self.recovery.as_mut().expect("just seen").next_ask_at = cx.now + cx.limits.tick * ASK_TICKS;
        }
    }

    fn testimony(&self) -> Testimony {
        let log = self.log();
        Testimony {
            term: self.meta.term,
            last: log.last().max(self.meta.floor),
            memberships: [&self.meta.members].into_iter().chain(&log.memberships).cloned().collect(),
            rolled_back: self.meta.trust == Trust::RolledBack,
        }
    }

    pub(super) fn handle_ask(&mut self, cx: &mut Context, from: ReplicaId, nonce: u64) {
        let Some(peer) = self.peers.get_mut(from) else { return };
        let is_new = peer.asked.replace(nonce) != Some(nonce);
        if let Some(raft) = self.engine.raft_mut()
            && is_new
            && matches!(raft.state, StateRole::Leader | StateRole::Candidate)
        {
            cx.cover("new term for a recovering replica");
            let term = raft.term + 1;
            self.stand_in_term = (raft.state == StateRole::Leader).then_some(term);
            raft.become_follower(term, raft::INVALID_ID);
            self.absorb(cx, Vec::new());
        }
        self.send_after_sync(cx, from, Body::Tell { nonce, testimony: self.testimony() });
    }

    pub(super) fn handle_tell(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        nonce: u64,
        testimony: Testimony,
    ) {
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| recovery.nonce == nonce) else {
            return;
        };
        let plausible = testimony.term.max(testimony.last.term).max(testimony.last.index) < MAX_INDEX;
        if let Some(members) = testimony.memberships.first().filter(|_| plausible).cloned() {
            // Any answer under this nonce will do, and the newest names the members that matter now.
            recovery.testimonies.insert(from, testimony);
            self.hear_members(cx, members);
        }
    }
}
