//! One run of bequests: the tables, a pass over all rows, and then whatever has changed since it was sent.
//!
//! Only the leader's own rows know what has changed. So a new leader begins a new run, which replaces what the child has.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{Bequest, HashRange, Position, Serial, SplitStep, Time};
use embedps_table::{Delivery, TableSet};

use super::brake::{PushThrottle, max_backlog_bytes};
use super::pace::SplitRate;
use super::step_sender::{MAX_WINDOW, StepSender};
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::view::View;
use crate::{RowJob, SplitJob};

pub(super) struct Run {
    next: Serial,
    /// As the child has them after the last bequest.
    tables: Arc<TableSet>,
    /// The job that is making the next delivery, and the last entry before it.
    asked: Option<(Ticket, u64)>,
    /// The last entry before the last delivery, if that left no change behind, and the tick in which it came.
    level_with: Option<(u64, u64)>,
    /// Of the pass, until it has ended. Changes are not paced, since they must outrun the pushes.
    pub(super) pace: Option<SplitRate>,
    began_at: Time,
    /// When the pass made its latest delivery.
    scanned_at: Time,
    roll_call: RollCall,
    pub(super) brake: PushThrottle,
    /// The rows note their changes only once the child has answered.
    is_flowing: bool,
}

/// Finds out whether every voter of the child has the whole pass. Until then a seal would only run out.
#[derive(PartialEq)]
enum RollCall {
    Due(Time),
    UnderWay,
    Passed,
}

fn delivery_bytes(env: &Env) -> usize {
    env.queue_bound(env.limits.piece_bytes * MAX_WINDOW).div_ceil(2 * MAX_WINDOW)
}

impl Run {
    pub(super) fn begin(view: &View, out: &mut Outbox, steps: &mut StepSender) -> Self {
        let mut run = Self {
            next: Serial { run: (view.meta.term, out.ticket().0), number: 0 },
            tables: Arc::default(),
            asked: None,
            level_with: None,
            pace: Some(SplitRate::new(view.env)),
            began_at: view.env.now,
            scanned_at: view.env.now,
            roll_call: RollCall::Due(view.env.now),
            is_flowing: false,
            brake: PushThrottle::default(),
        };
        steps.clear();
        run.send_tables(view, out, steps);
        run
    }

    fn send(&mut self, out: &mut Outbox, steps: &mut StepSender, bequest: Bequest, payload: Bytes) {
        steps.add(out, SplitStep::Inherit(self.next, bequest), payload);
        self.next = self.next.next();
    }

    fn send_tables(&mut self, view: &View, out: &mut Outbox, steps: &mut StepSender) {
        let state = view.machine.state();
        if !Arc::ptr_eq(&self.tables, &state.tables) {
            let changes = std::mem::replace(&mut self.tables, state.tables.clone()).changes_to(&state.tables);
            self.send(out, steps, Bequest::Tables(state.tables_claim, changes), Bytes::new());
        }
    }

    pub(super) fn send_state(
        &mut self,
        view: &View,
        out: &mut Outbox,
        steps: &mut StepSender,
        seal: Option<Position>,
    ) {
        self.send(out, steps, Bequest::State { seal }, view.machine.state().encode_heritage(view.shard()));
    }

    pub(super) fn end_roll_call(&mut self, env: &Env, has_passed: bool) {
        if !has_passed {
            self.brake = PushThrottle::default();
        }
        self.roll_call =
            if has_passed { RollCall::Passed } else { RollCall::Due(env.now + env.election_timeout()) };
    }

    /// Whether the child will have the rows as they are after this entry.
    pub(super) fn has_sent_rows_of(&self, index: u64) -> bool {
        self.asked.is_none() && self.level_with.is_some_and(|(sent, _)| sent == index)
    }

    /// Whether so little is left that a seal would be short.
    pub(super) fn has_converged(&self, env: &Env, steps: &StepSender) -> bool {
        self.roll_call == RollCall::Passed
            && self.level_with.is_some()
            && (steps.bytes() <= 4 * delivery_bytes(env) || self.brake.is_engaged())
    }

    /// Whether more time has gone by since the pass than it took. The child's checkpoints need less, so a voter is likely missing.
    /// Changes are still delivered, but bring the end no nearer.
    pub(super) fn is_overdue(&self, now: Time) -> bool {
        now - self.scanned_at > self.scanned_at - self.began_at
    }

    /// Asks the rows for the next delivery, if one is due.
    pub(super) fn advance(
        &mut self,
        view: &View,
        out: &mut Outbox,
        steps: &mut StepSender,
        range: HashRange,
        seal: Option<Position>,
    ) {
        let (env, applied) = (view.env, view.machine.applied());
        if !self.is_flowing && steps.len() == 0 {
            let max_backlog_bytes = max_backlog_bytes(env);
            out.rows(
                view.shard(),
                RowJob::Split(SplitJob::BeginOutflow { portion: range.into(), max_backlog_bytes }),
            );
            self.is_flowing = true;
        }
        if !self.is_flowing || self.asked.is_some() || steps.len() >= steps.window() {
            return;
        }
        if self.pace.is_none()
            && self.level_with.is_some()
            && matches!(self.roll_call, RollCall::Due(at) if at <= env.now)
        {
            self.roll_call = RollCall::UnderWay;
            self.send_state(view, out, steps, None);
        }
        // Nothing overtakes that, so that its answer comes last.
        if self.roll_call == RollCall::UnderWay {
            return;
        }
        let may_scan = self.pace.as_ref().is_some_and(|pace| pace.is_due(env.now));
        let is_due = match (self.level_with, seal) {
            (None, _) => true,
            (Some((sent, _)), Some(seal)) => applied == seal.index && sent < applied,
            // Changes wait in the rows, where a row counts once, and not in a line of small deliveries.
            (Some((sent, tick)), None) => {
                may_scan || (sent < applied && tick < env.ticks && steps.len() <= 1)
            }
        };
        if is_due {
            self.send_tables(view, out, steps);
            let (ticket, max_bytes) = (self.asked.insert((out.ticket(), applied)).0, delivery_bytes(env));
            out.rows(view.shard(), RowJob::Split(SplitJob::FlowOut { ticket, max_bytes, may_scan }));
        }
    }

    pub(super) fn awaits(&self, ticket: Ticket) -> bool {
        self.asked.is_some_and(|(ours, _)| ours == ticket)
    }

    pub(super) fn handle_delivery(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        steps: &mut StepSender,
        delivery: Delivery,
    ) {
        let Delivery { payload, growth_bytes, scanned_bytes, is_scanning, backlog } = delivery;
        self.brake.hear(env, backlog);
        self.level_with =
            self.asked.take().filter(|_| backlog.is_none()).map(|(_, index)| (index, env.ticks));
        if self.pace.is_some() {
            self.scanned_at = env.now;
        }
        self.pace.take_if(|_| !is_scanning);
        self.pace.iter_mut().for_each(|pace| pace.charge(env, scanned_bytes));
        if !payload.is_empty() {
            self.send(out, steps, Bequest::Rows { growth_bytes }, payload);
        }
    }
}
