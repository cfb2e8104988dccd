//! Finds out that a node has stopped, while a request waits there and may not probe it.
//!
//! Such a request leaves a question with another replica, the *witness*, which answers once it no longer hears from the node. The
//! question stands for as long as its connection does, so a healthy cluster gets one from each client for each node, and sends no answer.
//!
//! A witness may be wrong, as across a cut link, and thousands would then give up their places in a line. So the client probes the node
//! as well. Only a node that ignores both is *absent*.

use embedps_protocol::{Address, Op, ShardId, Time};

use super::context::{Context, Topic};
use crate::QuickMap;

#[derive(Default)]
pub(super) struct Witnesses {
    of: QuickMap<Address, Watch>,
}

/// What concerns one watched node.
#[derive(Default)]
struct Watch {
    /// The witnesses that have yet to answer, with their connections.
    asked: Vec<(Address, u32)>,
    /// The last that has, and when.
    report: Option<(Address, Time)>,
}

impl Context {
    /// Sees to it that the client hears if the node stops. Returns when to call again, unless only news can change anything.
    ///
    /// It asks as many of the shard's replicas as may fail beside the node, and one more.
    pub(super) fn watch(&mut self, node: &Address, shard: ShardId) -> Option<Time> {
        if let Some(at) = self.reported_at(node) {
            return Some(at + self.limits.prompt).filter(|at| self.now < *at);
        }
        let mut others = self.replicas(shard);
        let (enough, watch) = (others.len() / 2, self.witnesses.of.entry(node.clone()).or_default());
        watch.asked.retain(|(witness, connection)| *connection == self.nodes.connection(witness));
        let standing =
            others.extract_if(.., |it| watch.asked.iter().any(|(witness, _)| witness == it)).count();
        // A node that all its peers miss may still answer probes.
        let pause = self.crowd.period(&self.limits).max(self.limits.resend);
        let ask_at = watch.report.as_ref().map_or(self.now, |(_, at)| *at + pause);
        if standing >= enough || self.now < ask_at {
            return (standing < enough).then_some(ask_at);
        }
        others.retain(|it| it != node && self.nodes.failure(it).is_none());
        let first = (self.salt as usize).checked_rem(others.len())?;
        others.rotate_left(first);
        others.sort_by_key(|it| {
            let was_wrong = watch.report.as_ref().is_some_and(|(witness, _)| witness == it);
            (self.nodes.is_doubted(it), was_wrong, self.nodes.heard_at(it) == Time::default())
        });
        others.truncate(enough - standing);
        watch.asked.extend(others.iter().map(|it| (it.clone(), self.nodes.connection(it))));
        others.iter().for_each(|it| self.send(it, Topic::Watch(shard), 0, Op::Watch { node: node.clone() }));
        None
    }

    /// The witness no longer hears from the node.
    pub(super) fn hear_witness(&mut self, witness: &Address, node: &Address, shard: ShardId) {
        let Some(watch) = self.witnesses.of.get_mut(node) else { return };
        if watch.asked.extract_if(.., |(asked, _)| asked == witness).count() == 0 {
            return;
        }
        watch.report = Some((witness.clone(), self.now));
        if !self.nodes.is_doubted(node) {
            self.question(node, shard);
        }
        self.wake_all();
    }

    /// Whether a witness has missed the node, and it has ignored a probe too. If so, its return will wake every task.
    pub(super) fn is_absent(&mut self, node: &Address, shard: ShardId) -> bool {
        self.reported_at(node).is_some() && self.is_silent(node, shard, self.limits.prompt)
    }

    /// When a witness missed the node, unless that has been heard from since.
    fn reported_at(&self, node: &Address) -> Option<Time> {
        let (_, at) = self.witnesses.of.get(node)?.report.as_ref()?;
        (self.nodes.is_doubted(node) && self.nodes.heard_at(node) <= *at).then_some(*at)
    }
}
