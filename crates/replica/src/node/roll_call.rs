//! Before a group is started anew, the node that has the order asks the group itself.
//!
//! The operator's command sees only the nodes that it can reach, and takes the others for dead. So the node calls on
//! every member of the group, and the order is refused if one still serves, or if a node that the order gives up
//! holds a part of the group. Only silence towards both the operator and this node passes for death.

use std::collections::BTreeSet;

use embedps_protocol::peer::{Holding, Note};
use embedps_protocol::{Address, ReplicaId, ShardId, Time};

use crate::context::Context;

/// A silent node is called this often. Counting calls, not time, keeps a pause of this node from passing for silence.
const CALLS: u32 = 20;
const CALL_TICKS: u32 = 4;

/// For one order. It moves on only as that order is repeated.
pub(super) struct RollCall {
    shard: ShardId,
    order: ReplicaId,
    nonce: u64,
    given_up: Vec<Address>,
    unheard: BTreeSet<Address>,
    calls: u32,
    last_call: Option<Time>,
    objection: Option<String>,
}

pub(super) enum Verdict {
    Pending,
    Refuse(String),
    GoAhead,
}

impl RollCall {
    pub(super) fn new(
        cx: &mut Context,
        (shard, order): (ShardId, ReplicaId),
        members: impl Iterator<Item = Address>,
        given_up: Vec<Address>,
    ) -> Self {
        let unheard = members.chain(given_up.iter().cloned()).filter(|node| *node != cx.address).collect();
        Self {
            shard,
            order,
            nonce: cx.nonce(),
            given_up,
            unheard,
            calls: 0,
            last_call: None,
            objection: None,
        }
    }

    pub(super) fn is_for(&self, order: ReplicaId) -> bool {
        self.order == order
    }

    /// Whether its order is still being repeated, so that its answers are recent enough to act on.
    pub(super) fn is_recent(&self, cx: &Context) -> bool {
        self.last_call.is_none_or(|at| cx.now - at < cx.limits.tick * CALL_TICKS * CALLS)
    }

    pub(super) fn hear(&mut self, node: &Address, nonce: u64, holding: Holding) {
        if nonce != self.nonce || !self.unheard.remove(node) {
            return;
        }
        match holding {
            Holding::Serving => self.objection = Some(format!("it still serves, on {node}")),
            Holding::Remains if self.given_up.contains(node) => {
                self.objection
                    .get_or_insert(format!("{node} would be given up, but is running and holds it"));
            }
            Holding::Remains | Holding::Nothing => {}
        }
    }

    pub(super) fn poll(&mut self, cx: &mut Context) -> Verdict {
        if let Some(why) = &self.objection {
            return Verdict::Refuse(why.clone());
        }
        let is_due = self.last_call.is_none_or(|at| cx.now - at >= cx.limits.tick * CALL_TICKS);
        if self.unheard.is_empty() || (is_due && self.calls == CALLS) {
            return Verdict::GoAhead;
        }
        if is_due {
            (self.calls, self.last_call) = (self.calls + 1, Some(cx.now));
            let call = Note::RollCall { shard: self.shard, nonce: self.nonce };
            self.unheard.iter().for_each(|node| cx.send(node, call.clone()));
        }
        Verdict::Pending
    }
}
