//! Before a group is started anew, the node that has the order asks the group itself.
//!
//! The operator's command sees only the nodes that it can reach, and takes the others for dead. So the node calls on
//! every member of the group, and the order is refused if one still serves, or if a node that the order gives up
//! holds a part of the group. Only silence towards both the operator and this node passes for death. So it is refused too if
//! voters that the operator reaches are silent, and are a majority.
//!
//! If nobody objects, those that could still save a push retire, even a replica that its disk does not read just now. If they
//! went on, and this node fell silent with its new history on the disk, its return would undo all that they had saved meanwhile.
//! A forced order meets no objection, and begins with that second round.
//!
//! The others may have saved pushes that this node lacks, up to the moment at which they retired. So the command first asks only
//! for the roll call, and then looks at what they hold. If it comes back promptly, the roll is not called again.

use std::collections::BTreeSet;

use embedps_protocol::peer::{Holding, Note};
use embedps_protocol::{Address, HistoryId, Order, OrderStep, ReplicaId, ShardId, Time};

use crate::context::Context;

/// A silent node is called this often. Counting calls, not time, keeps a pause of this node from passing for silence.
const CALLS: u32 = 20;
/// An order is refused after so many if a majority have not retired. So is a forced one, if any voter answers and has not.
const MAX_CALLS: u32 = 10 * CALLS;
const CALL_TICKS: u32 = 4;

/// For one order. It moves on only as that order is repeated.
pub(super) struct RollCall {
    shard: ShardId,
    order: ReplicaId,
    nonce: u64,
    given_up: Vec<Address>,
    /// The voters that the order does not give up.
    living: BTreeSet<Address>,
    is_forced: bool,
    /// The histories that the order replaces.
    ending: Vec<HistoryId>,
    /// Whether this is the round in which they retire.
    is_ending: bool,
    /// Whether it ends before that round.
    only_asks: bool,
    /// Whether it has ended with no objection.
    is_over: bool,
    unheard: BTreeSet<Address>,
    /// Those that have no objection, and are called again to retire.
    active: BTreeSet<Address>,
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
    /// An objection has come when others may have retired.
    Overtaken(String),
    /// Names the nodes that have not retired.
    Unstopped(String),
    GoAhead,
}

impl RollCall {
    /// A forced order calls only on the `voters`.
    pub(super) fn new(
        cx: &mut Context,
        order: &Order,
        voters: impl Iterator<Item = Address>,
        members: impl Iterator<Item = Address>,
    ) -> Self {
        let living: BTreeSet<_> = voters.filter(|node| !order.given_up.contains(node)).collect();
        let others = members.chain(order.given_up.iter().cloned()).filter(|_| !order.force);
        Self {
            shard: order.shard,
            order: order.replica,
            unheard: living.iter().cloned().chain(others).filter(|node| *node != cx.address).collect(),
            living,
            nonce: cx.nonce(),
            given_up: order.given_up.clone(),
            is_forced: order.force,
            ending: order.history.replaced.clone(),
            is_ending: order.force && order.step != OrderStep::Ask,
            only_asks: order.step == OrderStep::Ask,
            is_over: false,
            active: BTreeSet::new(),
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

    pub(super) fn is_ending(&self) -> bool {
        self.is_ending
    }

    pub(super) fn is_over(&self) -> bool {
        self.is_over
    }

    /// Its order, if that is forced.
    pub(super) fn forced(&self) -> Option<ReplicaId> {
        self.is_forced.then_some(self.order)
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
            _ if self.is_forced && may_save => {
                self.silent_calls = 0;
                return;
            }
            _ if self.is_forced => {}
            Holding::Serving => self.objection = Some(format!("it still serves, on {node}")),
            Holding::Remains if self.given_up.contains(node) => {
                self.objection
                    .get_or_insert(format!("{node} would be given up, but is running and holds it"));
            }
            _ if may_save && self.is_ending => return,
            _ if may_save => _ = self.active.insert(node.clone()),
            Holding::Remains | Holding::Nothing => {}
        }
        self.unheard.remove(node);
    }

    pub(super) fn poll(&mut self, cx: &mut Context) -> Verdict {
        if let Some(why) = &self.objection {
            return if self.is_ending {
                Verdict::Overtaken(why.clone())
            } else {
                Verdict::Refuse(why.clone())
            };
        }
        if self.is_over {
            return Verdict::GoAhead;
        }
        let is_due = self.last_call.is_none_or(|at| cx.now - at >= cx.limits.tick * CALL_TICKS);
        let unstopped = self.unheard.iter().filter(|node| self.is_ending || self.living.contains(*node));
        let could_go_on = unstopped.clone().count() >= cx.majority();
        if self.unheard.is_empty() || (is_due && self.silent_calls >= CALLS && !could_go_on) {
            if self.active.is_empty() || self.only_asks {
                (self.is_over, self.last_call) = (true, Some(cx.now));
                return Verdict::GoAhead;
            }
            self.active.extend(unstopped.cloned());
            (self.unheard, self.is_ending) = (std::mem::take(&mut self.active), true);
            (self.calls, self.silent_calls, self.last_call) = (0, 0, None);
            return self.poll(cx);
        }
        if is_due && self.calls == MAX_CALLS {
            let nodes: Vec<_> = self.unheard.iter().map(Address::to_string).collect();
            return Verdict::Unstopped(nodes.join(", "));
        }
        if is_due {
            (self.calls, self.silent_calls) = (self.calls + 1, self.silent_calls + 1);
            self.last_call = Some(cx.now);
            let ending = if self.is_ending && self.is_answered { self.ending.clone() } else { Vec::new() };
            let call = Note::RollCall { shard: self.shard, nonce: self.nonce, forced: self.forced(), ending };
            self.unheard.iter().for_each(|node| cx.send(node, call.clone()));
        }
        Verdict::Pending
    }
}
