//! A checkpoint without a replica may be all that is left of [former members'](crate::group) pushes.
//!
//! If most of its voters are no members any more, the node asks the members about it, as a replica that parts would. They
//! dismiss it if they have its pushes, and halt if they surely lack one. Until it is dismissed, no copy takes its place.

use std::collections::BTreeMap;

use embedps_protocol::peer::{Body, Note};
use embedps_protocol::{Durability, Membership, Position, ReplicaId, ShardId};

use super::Node;
use crate::group::{may_hold_other_pushes, proof_of_pushes};

/// The members answer long before they have invited a node so often.
const PATIENT_REFUSALS: u32 = 20;

/// By the shard and the replica that wrote the checkpoint. After a restart the node asks again.
pub(super) type Inquiries = BTreeMap<(ShardId, ReplicaId), Inquiry>;

#[derive(Default)]
pub(super) struct Inquiry {
    asked: Position,
    is_dismissed: bool,
    refusals: u32,
}

impl Node {
    /// At each tick.
    pub(super) fn ask_about_relics(&mut self) {
        let is_due = self.cx.ticks.is_multiple_of(self.cx.limits.election_ticks as u64);
        let Some(map) = self.cx.map.clone().filter(|_| is_due) else { return };
        self.inquiries.retain(|(shard, id), _| {
            !self.replicas.contains_key(shard)
                && self.checkpoints.get(shard).is_some_and(|it| it.replica == *id)
        });
        for (shard, placement) in map.placements() {
            self.ask_about_relic(shard, &placement.members);
        }
    }

    /// Whether the node must turn down an invitation of these members.
    pub(super) fn relic_bars_copy(&mut self, shard: ShardId, members: &Membership) -> bool {
        let Some(inquiry) = self.ask_about_relic(shard, members) else { return false };
        inquiry.refusals = inquiry.refusals.saturating_add(1);
        true
    }

    /// Returns the inquiry, if one is open. In memory mode no push is promised to last.
    fn ask_about_relic(&mut self, shard: ShardId, members: &Membership) -> Option<&mut Inquiry> {
        let head = self.checkpoints.get(&shard).filter(|head| {
            !self.replicas.contains_key(&shard)
                && self.cx.map.as_ref().is_some_and(|map| map.settings.durability == Durability::Disk)
                && !members.contains(head.replica)
                && may_hold_other_pushes(shard, head, members)
        })?;
        let inquiry = self.inquiries.entry((shard, head.replica)).or_default();
        if inquiry.is_dismissed {
            return None;
        }
        let (asked, is_sure) = proof_of_pushes(head)?;
        inquiry.asked = asked;
        for voter in &members.voters {
            let note = Note::Replica {
                shard,
                from: head.replica,
                to: voter.id,
                lives: Default::default(),
                history: members.history.id,
                committed: Some(asked),
                last_update: None,
                body: Body::Parting { last_update: asked, is_sure },
            };
            self.cx.send(&voter.node, note);
        }
        Some(inquiry)
    }

    /// A note has come for a replica that is not here.
    pub(super) fn hear_of_relic(&mut self, shard: ShardId, id: ReplicaId, body: &Body) {
        if let Body::Dismissed { last_update, is_sure: true, .. } = body
            && let Some(inquiry) = self.inquiries.get_mut(&(shard, id)).filter(|it| it.asked == *last_update)
        {
            self.cx.cover("checkpoint of a former member is dismissed");
            inquiry.is_dismissed = true;
        }
    }

    /// Whether a checkpoint keeps a copy out, and the members do not dismiss it.
    pub(super) fn keeps_unjudged_relic(&self) -> bool {
        self.inquiries.values().any(|it| !it.is_dismissed && it.refusals >= PATIENT_REFUSALS)
    }
}
