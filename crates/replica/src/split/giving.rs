//! The part of a parent's leader in a split. It lives as long as one term, and acts only in office.
//!
//! So no `Cede` of an earlier leader can still be committed when it sends a bequest, and it sends none once it has proposed
//! its own. A child that is ready therefore stays so for as long as its parent can cede at that seal.
//!
//! The seal is no entry. The leader just admits nothing, and any entry that gets into the log all the same lifts the seal.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Bequest, HashRange, Position, Response, ShardId, SplitStep, Tenancy, Time};
use embedps_table::Delivery;

use super::run::Run;
use super::step_sender::StepSender;
use crate::context::{Env, Outbox};
use crate::disk::Ticket;
use crate::link::Delays;
use crate::transfer::Setbacks;
use crate::view::View;
use crate::{RowJob, SplitJob};

/// A seal that has run out is given twice as long the next time, so often. A slow network needs that.
const MAX_DOUBLINGS: u32 = 3;
/// After a seal has run out, pushes get so many times as long.
const REST_PER_SEAL: u32 = 4;

#[derive(Default)]
pub(crate) struct Giving {
    attempt: Option<Box<Attempt>>,
    /// Of the last step that it has proposed. Requests are judged by the applied range, so they wait for that.
    proposed_index: u64,
    /// Apart from the replica's, since its checkpoints go on while a split stands still.
    pub(crate) setbacks: Setbacks,
}

struct Attempt {
    child: ShardId,
    range: HashRange,
    steps: StepSender,
    run: Option<Run>,
    seal: Option<SplitFence>,
    lifted_seals: u32,
    next_try_at: Time,
    /// Whether the child has said that it is no longer filling: it is open, or `recover` has cancelled it.
    is_child_settled: bool,
}

struct SplitFence {
    position: Position,
    since: Time,
    until: Time,
    has_sent_state: bool,
    is_child_ready: bool,
}

impl Giving {
    /// Whether nothing should enter the log now.
    pub(crate) fn is_sealed(&self, view: &View) -> bool {
        view.machine.applied() < self.proposed_index
            || self.attempt.as_ref().is_some_and(|it| it.seal.is_some())
    }

    /// Whether pushes wait for the child to [keep up](super::brake).
    pub(crate) fn is_braking(&self, now: Time) -> bool {
        self.attempt.as_ref().and_then(|it| it.run.as_ref()).is_some_and(|run| run.brake.holds_pushes(now))
    }

    pub(crate) fn tick_setbacks(&mut self, now: Time) {
        self.setbacks.tick(now, self.attempt.is_some());
    }

    /// Whether another leader would have to send the rows again.
    pub(crate) fn is_filling(&self) -> bool {
        self.attempt.as_ref().is_some_and(|it| it.run.is_some())
    }

    /// At each tick.
    pub(crate) fn follow_load(&mut self, env: &Env, delays: &Delays) {
        let Some(Attempt { child, run: Some(Run { pace: Some(pace), .. }), .. }) =
            self.attempt.as_deref_mut()
        else {
            return;
        };
        let nodes = env.placement(*child).into_iter().flat_map(|it| &it.target);
        let mut healths = nodes.filter_map(|node| delays.of(env.now, node)).chain([delays.own()]);
        pace.follow_load(env, healths.any(|it| it.is_saturated || it.local > env.limits.tick));
    }

    /// The leadership ends, or the rows that have been sent no longer fit their table.
    pub(crate) fn end_run(&mut self, out: &mut Outbox, shard: ShardId) {
        self.attempt.iter_mut().for_each(|attempt| attempt.end_run(out, shard));
    }

    /// Returns the step that must be the next entry of the log, if any. It does not seal while it `owes_pass` of expiry.
    pub(crate) fn advance(
        &mut self,
        view: &View,
        out: &mut Outbox,
        owes_pass: &dyn Fn() -> bool,
    ) -> Option<SplitStep> {
        if view.machine.applied() < self.proposed_index {
            return None;
        }
        let pending = view.env.map.as_ref()?.ranges.child_of(view.shard());
        if self.attempt.as_ref().map(|it| (it.child, it.range)) != pending {
            self.end_run(out, view.shard());
            self.attempt = pending.map(|(child, range)| Attempt::new(child, range).into());
        }
        let attempt = self.attempt.as_mut()?;
        let step = attempt.advance(view, out, owes_pass);
        attempt.steps.send(view, out, pending?);
        step.inspect(|_| self.proposed_index = view.log().last().index + 1)
    }

    /// `None` says that the rows have changed faster than they could be sent.
    pub(crate) fn handle_delivery(
        &mut self,
        view: &View,
        out: &mut Outbox,
        ticket: Ticket,
        delivery: Option<Delivery>,
    ) {
        let Some(Attempt { run: Some(run), steps, .. }) = self.attempt.as_deref_mut() else { return };
        match delivery {
            _ if !run.awaits(ticket) => {}
            Some(delivery) => {
                run.handle_delivery(view.env, out, steps, delivery);
                if !run.is_overdue(view.env.now) {
                    self.setbacks.note_progress(view.env.now);
                }
            }
            None => {
                tracing::warn!(shard = %view.shard(), "the new shard does not keep up with the pushes; filling it anew");
                out.cover("split: the child falls behind");
                self.end_run(out, view.shard());
            }
        }
    }

    /// From the child's leader.
    pub(crate) fn handle_response(&mut self, view: &View, out: &mut Outbox, response: Response) {
        if let Some(attempt) = &mut self.attempt
            && let Some((step, tenancy)) = attempt.steps.hear(view.env.now, response)
        {
            attempt.hear(view, out, step, tenancy);
        }
    }
}

impl Attempt {
    fn new(child: ShardId, range: HashRange) -> Self {
        let (steps, run, seal, lifted_seals, next_try_at, is_child_settled) = Default::default();
        Self { child, range, steps, run, seal, lifted_seals, next_try_at, is_child_settled }
    }

    fn end_run(&mut self, out: &mut Outbox, shard: ShardId) {
        if self.run.take().is_some() {
            self.steps.clear();
            out.rows(shard, RowJob::Split(SplitJob::EndOutflow));
        }
    }

    /// There is no `tenancy` if a voter of the child lacks a [`Bequest::State`].
    fn hear(&mut self, view: &View, out: &mut Outbox, step: SplitStep, tenancy: Option<Tenancy>) {
        self.is_child_settled |= matches!(tenancy, Some(Tenancy::Owns { .. } | Tenancy::Cancelled));
        let (SplitStep::Inherit(serial, bequest), Some(run)) = (step, &mut self.run) else { return };
        match (bequest, tenancy) {
            (_, Some(Tenancy::Filling { next, .. })) if next.run != serial.run || next <= serial => {
                self.end_run(out, view.shard())
            }
            (Bequest::State { seal: None }, _) => run.end_roll_call(view.env, tenancy.is_some()),
            (Bequest::State { .. }, Some(Tenancy::Filling { ready, .. })) if self.steps.len() == 0 => {
                self.seal
                    .iter_mut()
                    .for_each(|it| it.is_child_ready = it.has_sent_state && ready == Some(it.position));
            }
            _ => {}
        }
    }

    fn seal_time(&self, env: &Env) -> Duration {
        env.election_timeout() * (1 << self.lifted_seals.min(MAX_DOUBLINGS))
    }

    fn advance(&mut self, view: &View, out: &mut Outbox, owes_pass: &dyn Fn() -> bool) -> Option<SplitStep> {
        let (env, map, child) = (view.env, view.env.map.as_ref()?, self.child);
        let tenancy @ Tenancy::Owns { range, next_child, .. } = view.tenancy()? else { return None };
        if child < next_child {
            self.end_run(out, view.shard());
            // If `recover` has taken the range away, no seal is known. A child that is not open by now then halts.
            let taken = (!tenancy.has_renounced(child, self.range)).then(Position::default);
            self.open_child(view, out, tenancy.ceded_to(child).or(taken));
            return None;
        }
        let has_overtaken_child = view.log().last().index >= map.placement(child)?.members.index;
        let is_hopeless =
            self.is_child_settled || has_overtaken_child || map.ranges.of(view.shard()) != Some(range);
        if is_hopeless || map.splitting.called_off.contains(&child) {
            out.cover("split: the parent renounces");
            return Some(SplitStep::Renounce { child });
        }
        let is_broken = |it: &mut SplitFence| {
            it.position != view.log().last()
                || self.run.is_none()
                || env.stopping
                || (env.now >= it.until && !it.is_child_ready)
        };
        if self.seal.take_if(is_broken).is_some() {
            out.cover("split: a seal is lifted");
            self.next_try_at = env.now + self.seal_time(env) * REST_PER_SEAL;
            self.lifted_seals += 1;
            self.run.iter_mut().for_each(|run| run.end_roll_call(env, false));
        }
        // A child knows only the tables' definitions.
        if view.machine.state().shrinkings.is_empty() {
            self.fill(view, out, owes_pass);
        }
        let seal = self.seal.as_ref().filter(|it| it.is_child_ready)?.position;
        out.cover("split: the parent cedes");
        Some(SplitStep::Cede { child, range: self.range, seal })
    }

    fn fill(&mut self, view: &View, out: &mut Outbox, owes_pass: &dyn Fn() -> bool) {
        let (env, until) = (view.env, view.env.now + self.seal_time(view.env));
        let run = self.run.get_or_insert_with(|| {
            out.cover("split: a run begins");
            Run::begin(view, out, &mut self.steps)
        });
        // A restore has divided its rows by the ranges at its start.
        let may_seal = || {
            let can_cede =
                view.can_write() && !view.has_too_few_replicas() && view.log().memberships.is_empty();
            can_cede && view.machine.staged_restore().is_none() && !owes_pass()
        };
        if self.seal.is_none()
            && env.now >= self.next_try_at
            && run.has_converged(env, &self.steps)
            && may_seal()
        {
            out.cover("split: the parent seals");
            self.seal = Some(SplitFence {
                position: view.log().last(),
                since: env.now,
                until,
                has_sent_state: false,
                is_child_ready: false,
            });
        }
        run.advance(view, out, &mut self.steps, self.range, self.seal.as_ref().map(|it| it.position));
        if let Some(seal) = &mut self.seal
            && run.has_sent_rows_of(seal.position.index)
            && !std::mem::replace(&mut seal.has_sent_state, true)
        {
            run.send_state(view, out, &mut self.steps, Some(seal.position));
        }
    }

    /// The requests in line are held until the child is open, since they would only be turned away there.
    fn open_child(&mut self, view: &View, out: &mut Outbox, ceded_at: Option<Position>) {
        let env = view.env;
        let is_over =
            |it: &mut SplitFence| ceded_at.is_none() || self.is_child_settled || env.now >= it.until;
        if let Some(seal) = self.seal.take_if(is_over) {
            tracing::info!(shard = %view.shard(), "pushes have waited {:.0?} for the split", env.now - seal.since);
        }
        if let Some(seal) = ceded_at
            && self.steps.len() == 0
            && env.now >= self.next_try_at
            && view.is_tenancy_known()
        {
            self.next_try_at = env.now + env.election_timeout();
            self.steps.add(out, SplitStep::Open { seal }, Bytes::new());
        }
    }
}
