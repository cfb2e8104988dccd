//! Before a group is started anew, the node that has the order asks the group itself.
//!
//! The operator's command sees only the nodes that it can reach, and takes the others for dead. So the node calls on
//! every member of the group, and the order is refused if one still serves, or if a node that the order gives up
//! holds a part of the group. Only silence towards both the operator and this node passes for death.
//!
//! A forced order meets no such objection, and has the voters retire instead. If they went on, and this node fell silent
//! with its new history on the disk, its return would undo all that they had saved meanwhile.

use std::collections::BTreeSet;

use embedps_protocol::peer::{Holding, Note};
use embedps_protocol::{Address, HistoryId, Order, ReplicaId, ShardId, Time};

use crate::context::Context;

/// A silent node is called this often. Counting calls, not time, keeps a pause of this node from passing for silence.
const CALLS: u32 = 20;
/// A forced order is refused after so many, if a voter answers and does not retire, or a majority are silent.
const MAX_CALLS: u32 = 10 * CALLS;
const CALL_TICKS: u32 = 4;

/// For one order. It moves on only as that order is repeated.
pub(super) struct RollCall {
    shard: ShardId,
    order: ReplicaId,
    nonce: u64,
    given_up: Vec<Address>,
    /// If the order is forced, the histories that it replaces.
    ending: Option<Vec<HistoryId>>,
    unheard: BTreeSet<Address>,
    /// Only an order that is repeated after an answer has anybody retire. It may have waited in a socket for hours.
    is_answered: bool,
    calls: u32,
    /// Since a node last answered that it has not retired.
    silent_calls: u32,
    last_call: Option<Time>,
    objection: Option<String>,
}

pub(super) enum Verdict {
    Pending,
    Refuse(String),
    GoAhead,
}

impl RollCall {
    pub(super) fn new(cx: &mut Context, order: &Order, members: impl Iterator<Item = Address>) -> Self {
        let is_called =
            |node: &Address| *node != cx.address && !(order.force && order.given_up.contains(node));
        Self {
            shard: order.shard,
            order: order.replica,
            unheard: members.chain(order.given_up.iter().cloned()).filter(is_called).collect(),
            nonce: cx.nonce(),
            given_up: order.given_up.clone(),
            ending: order.force.then(|| order.history.replaced.clone()),
            is_answered: false,
            calls: 0,
            silent_calls: 0,
            last_call: None,
            objection: None,
        }
    }

    pub(super) fn is_for(&self, order: ReplicaId) -> bool {
        self.order == order
    }

    /// Its order, if that is forced.
    pub(super) fn forced(&self) -> Option<ReplicaId> {
        self.ending.is_some().then_some(self.order)
    }

    /// Whether its order is still being repeated, so that its answers are recent enough to act on.
    pub(super) fn is_recent(&self, cx: &Context) -> bool {
        self.last_call.is_none_or(|at| cx.now - at < cx.limits.tick * CALL_TICKS * CALLS)
    }

    pub(super) fn hear(&mut self, node: &Address, nonce: u64, holding: Holding, may_save: bool) {
        if nonce != self.nonce || !self.unheard.contains(node) {
            return;
        }
        self.is_answered = true;
        match holding {
            _ if self.ending.is_some() && may_save => {
                self.silent_calls = 0;
                return;
            }
            _ if self.ending.is_some() => {}
            Holding::Serving => self.objection = Some(format!("it still serves, on {node}")),
            Holding::Remains if self.given_up.contains(node) => {
                self.objection
                    .get_or_insert(format!("{node} would be given up, but is running and holds it"));
            }
            Holding::Remains | Holding::Nothing => {}
        }
        self.unheard.remove(node);
    }

    pub(super) fn poll(&mut self, cx: &mut Context) -> Verdict {
        if let Some(why) = &self.objection {
            return Verdict::Refuse(why.clone());
        }
        let is_due = self.last_call.is_none_or(|at| cx.now - at >= cx.limits.tick * CALL_TICKS);
        let could_go_on = self.ending.is_some() && self.unheard.len() >= cx.majority();
        if self.unheard.is_empty() || (is_due && self.silent_calls >= CALLS && !could_go_on) {
            return Verdict::GoAhead;
        }
        if is_due && self.calls == MAX_CALLS {
            let nodes: Vec<_> = self.unheard.iter().map(Address::to_string).collect();
            return Verdict::Refuse(format!("{} cannot have it stopped on {}", cx.address, nodes.join(", ")));
        }
        if is_due {
            (self.calls, self.silent_calls) = (self.calls + 1, self.silent_calls + 1);
            self.last_call = Some(cx.now);
            let ending = self.ending.clone().filter(|_| self.is_answered).unwrap_or_default();
            let call = Note::RollCall { shard: self.shard, nonce: self.nonce, forced: self.forced(), ending };
            self.unheard.iter().for_each(|node| cx.send(node, call.clone()));
        }
        Verdict::Pending
    }
}
