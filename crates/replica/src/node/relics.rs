//! A checkpoint without a replica may be all that is left of [former members'](crate::group) pushes. So may
//! the [trace](crate::disk::Trace) of a log that cannot be replayed.
//!
//! If most of its voters are no members any more, the node asks the members about it, as a replica that parts would. They
//! dismiss it if they have its pushes, and halt if they surely lack one. Until it is dismissed, no copy takes its place.

use std::collections::BTreeMap;

use embedps_protocol::peer::{Body, Note};
use embedps_protocol::{Durability, Membership, Position, ReplicaId, ShardId};

use crate::context::{Context, Outbox};
use crate::disk::CheckpointHead;
use crate::group::Replica;
use crate::machine::{may_hold_other_pushes, proof_of_pushes};

/// The members answer long before they have invited a node so often.
const PATIENT_REFUSALS: u32 = 20;

/// By the shard, the replica that has left the remains, and the entry that is asked about. After a restart the node asks again.
#[derive(Default)]
pub(super) struct Inquiries(BTreeMap<(ShardId, ReplicaId, Position), Inquiry>);

/// What the node has of each shard.
#[derive(Clone, Copy)]
pub(super) struct Holdings<'a> {
    pub(super) replicas: &'a BTreeMap<ShardId, Replica>,
    pub(super) checkpoints: &'a BTreeMap<ShardId, CheckpointHead>,
}

#[derive(Default)]
struct Inquiry {
    is_dismissed: bool,
    refusals: u32,
}

/// What the members are asked about the remains of one replica.
struct Question {
    from: ReplicaId,
    proof: Position,
    is_sure: bool,
    /// Whether a copy would destroy anything of them. A log that was set aside is safe.
    is_in_the_way: bool,
}

impl Inquiries {
    /// At each tick.
    pub(super) fn tick(&mut self, cx: &mut Context, held: Holdings) {
        let is_due = cx.ticks.is_multiple_of(cx.limits.election_ticks as u64);
        let Some(map) = cx.map.clone().filter(|_| is_due) else { return };
        let traces = &mut cx.given_up.traces;
        traces.retain(|(shard, id), trace| {
            let has_witness = |it: &Membership| {
                it.is_newer_than(&trace.members)
                    && !it.contains(*id)
                    && !it.may_lack_pushes_of(&trace.members)
            };
            held.replicas.get(shard).is_none_or(|it| it.id() != *id)
                && map.placement(*shard).is_some_and(|it| !has_witness(&it.members))
        });
        self.0.retain(|(shard, id, _), _| {
            let has_checkpoint = held.checkpoints.get(shard).is_some_and(|it| it.replica == *id);
            (has_checkpoint && !held.replicas.contains_key(shard)) || traces.contains_key(&(*shard, *id))
        });
        for (shard, placement) in map.placements() {
            for question in held.questions(cx, shard, &placement.members) {
                self.ask_members(&mut cx.out, shard, &placement.members, &question);
            }
        }
    }

    /// Whether the node must turn down an invitation of these members.
    pub(super) fn bars_copy(
        &mut self,
        cx: &mut Context,
        held: Holdings,
        shard: ShardId,
        members: &Membership,
    ) -> bool {
        let mut is_barred = false;
        for question in held.questions(cx, shard, members).iter().filter(|it| it.is_in_the_way) {
            if let Some(inquiry) = self.ask_members(&mut cx.out, shard, members, question) {
                (inquiry.refusals, is_barred) = (inquiry.refusals.saturating_add(1), true);
            }
        }
        is_barred
    }

    /// Returns the inquiry, unless they have answered.
    fn ask_members(
        &mut self,
        out: &mut Outbox,
        shard: ShardId,
        members: &Membership,
        question: &Question,
    ) -> Option<&mut Inquiry> {
        let Question { from, proof, is_sure, .. } = *question;
        let inquiry = self.0.entry((shard, from, proof)).or_default();
        if inquiry.is_dismissed {
            return None;
        }
        ask_to_dismiss(out, shard, members, from, (proof, is_sure));
        Some(inquiry)
    }

    /// A note has come for a replica that is not here.
    pub(super) fn hear(&mut self, out: &mut Outbox, shard: ShardId, id: ReplicaId, body: &Body) {
        if let Body::Dismissed { last_update, is_sure: true, .. } = body
            && let Some(inquiry) = self.0.get_mut(&(shard, id, *last_update))
        {
            out.cover("checkpoint of a former member is dismissed");
            inquiry.is_dismissed = true;
        }
    }

    /// Whether remains keep a copy out, and the members do not dismiss them.
    pub(super) fn are_unanswered(&self) -> bool {
        self.0.values().any(|it| !it.is_dismissed && it.refusals >= PATIENT_REFUSALS)
    }
}

/// Asks each voter whether it holds the entry `proof`.
pub(super) fn ask_to_dismiss(
    out: &mut Outbox,
    shard: ShardId,
    members: &Membership,
    from: ReplicaId,
    (proof, is_sure): (Position, bool),
) {
    for voter in &members.voters {
        let note = Note::Replica {
            shard,
            from,
            to: voter.id,
            lives: Default::default(),
            history: members.history.id,
            committed: Some(proof),
            last_update: None,
            body: Body::Parting { last_update: proof, is_sure },
        };
        out.send(&voter.node, note);
    }
}

impl Holdings<'_> {
    /// In memory mode no push is promised to last, and the catalog has its map.
    fn questions(&self, cx: &Context, shard: ShardId, members: &Membership) -> Vec<Question> {
        let map = cx.map.as_ref().filter(|map| map.settings.durability == Durability::Disk);
        let Some(map) = map.filter(|_| shard != ShardId::CATALOG) else { return Vec::new() };
        let (given_up, is_vacant) = (&cx.given_up, !self.replicas.contains_key(&shard));
        let head = self.checkpoints.get(&shard).filter(|_| is_vacant);
        let of_checkpoint = head
            .filter(|head| !members.contains(head.replica) && may_hold_other_pushes(shard, head, members))
            .and_then(|head| {
                let (proof, is_sure) = proof_of_pushes(head)?;
                Some(Question { from: head.replica, proof, is_sure, is_in_the_way: true })
            });
        let traces = given_up.traces.range((shard, ReplicaId(0))..=(shard, ReplicaId(u64::MAX)));
        let traces = traces.filter(|((_, id), trace)| {
            trace.cluster == map.cluster
                && !members.contains(*id)
                && !members.position().covers(trace.proof)
                && members.may_lack_pushes_of(&trace.members)
        });
        let of_logs = traces.map(|(&(_, from), trace)| Question {
            from,
            proof: trace.proof,
            is_sure: true,
            is_in_the_way: head.is_some_and(|it| it.replica == from)
                || (is_vacant && given_up.may_have_remains_of(shard, from)),
        });
        of_checkpoint.into_iter().chain(of_logs).collect()
    }
}
