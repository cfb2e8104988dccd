//! Takes a parent's steps to the child's leader in order, as relayed requests, and sends each again until it is answered.

use std::collections::VecDeque;

use bytes::Bytes;
use embedps_protocol::peer::{Note, RelayedRequest};
use embedps_protocol::{
    Address, Answer, Decline, Epoch, HashRange, Op, Response, ShardId, SplitStep, Tenancy, Time,
};

use crate::context::{Env, Outbox};
use crate::view::View;

/// The most steps that are under way. Fewer are once the child has said that its queue is full.
pub(super) const MAX_WINDOW: usize = 16;
/// How often the wait for an answer doubles.
const MAX_DOUBLINGS: u32 = 4;

/// The parent for which a relayed answer is meant, if it is not for a client. No driver counts its connections that far.
pub(crate) fn parent_of_connection(connection: u64) -> Option<ShardId> {
    (!connection).try_into().ok().map(ShardId)
}

#[derive(Default)]
pub(super) struct StepSender {
    unanswered: VecDeque<PendingStep>,
    /// So many of them have been sent since it last went back to the first.
    sent: usize,
    /// How much of the window is closed, in parts of a step. Each answer opens one.
    closed_parts: usize,
    /// Where they went.
    node: Option<Address>,
    /// Picks the voter to try while the leader is unknown.
    tries: usize,
    timeouts: u32,
    waiting_since: Time,
}

struct PendingStep {
    id: u64,
    step: SplitStep,
    payload: Bytes,
    declined_at: Option<Time>,
}

impl StepSender {
    pub(super) fn len(&self) -> usize {
        self.unanswered.len()
    }

    pub(super) fn window(&self) -> usize {
        MAX_WINDOW - self.closed_parts.div_ceil(MAX_WINDOW)
    }

    pub(super) fn bytes(&self) -> usize {
        self.unanswered.iter().map(|it| it.payload.len()).sum()
    }

    pub(super) fn clear(&mut self) {
        (self.unanswered, self.sent) = Default::default();
    }

    pub(super) fn add(&mut self, out: &mut Outbox, step: SplitStep, payload: Bytes) {
        self.unanswered.push_back(PendingStep { id: out.ticket().0, step, payload, declined_at: None });
    }

    /// Returns the step that has been answered, and what the child was after it. That settles the steps before it too.
    pub(super) fn hear(&mut self, now: Time, response: Response) -> Option<(SplitStep, Option<Tenancy>)> {
        let at = self.unanswered.iter().position(|it| it.id == response.id)?;
        let Ok(answer @ (Answer::Tenancy(_) | Answer::Done)) = response.result else {
            self.unanswered[at].declined_at.get_or_insert(now);
            if response.result == Err(Decline::Busy) {
                self.closed_parts = self.closed_parts.max(MAX_WINDOW.saturating_sub(at.max(1)) * MAX_WINDOW);
            }
            if !matches!(response.result, Err(Decline::Busy | Decline::Gap)) {
                self.node = response.leader.map(|hint| hint.node);
            }
            return None;
        };
        (self.sent, self.waiting_since) = (self.sent.saturating_sub(at + 1), now);
        self.timeouts = self.timeouts.saturating_sub(1);
        self.closed_parts = self.closed_parts.saturating_sub(1);
        let tenancy = if let Answer::Tenancy(tenancy) = answer { Some(*tenancy) } else { None };
        self.unanswered.drain(..=at).next_back().map(|pending| (pending.step, tenancy))
    }

    /// Sends what is due.
    pub(super) fn send(&mut self, view: &View, out: &mut Outbox, (shard, range): (ShardId, HashRange)) {
        let env = view.env;
        self.go_back_if_due(env);
        let voters = env.placement(shard).map_or(&[][..], |it| &it.members.voters);
        let end = self.len().min(self.window());
        if self.sent >= end || voters.is_empty() {
            return;
        }
        if self.sent == 0 {
            (self.waiting_since, self.tries) = (env.now, self.tries + 1);
        }
        let node = self.node.get_or_insert_with(|| voters[(self.tries - 1) % voters.len()].node.clone());
        let (connection, epoch) = (!u64::from(view.shard().0), Epoch::of(Some(range)));
        for PendingStep { id, step, payload, declined_at } in self.unanswered.range_mut(self.sent..end) {
            let op = Op::Split { shard, step: step.clone().into(), payload: payload.clone() };
            out.send(
                node,
                Note::Relay(RelayedRequest {
                    process: env.process,
                    connection,
                    id: *id,
                    epoch,
                    kept: None,
                    team: embedps_protocol::Team::UNCONFINED,
                    op,
                }),
            );
            *declined_at = None;
        }
        self.sent = end;
    }

    fn go_back_if_due(&mut self, env: &Env) {
        let Some(first) = self.unanswered.front().filter(|_| self.sent > 0) else { return };
        if first.declined_at.is_some_and(|at| env.now - at >= env.limits.tick) {
            self.sent = 0;
        } else if env.now - self.waiting_since > env.election_timeout() * (1 << self.timeouts) {
            (self.sent, self.node, self.timeouts) = (0, None, (self.timeouts + 2).min(MAX_DOUBLINGS));
        }
    }
}
