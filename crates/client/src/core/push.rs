//! Admits a push to the windows of all its shards or of none, and collects the outcomes of its parts.

mod reroute;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::{Address, Answer, Decline, Refusal, ShardId, Time};

use super::context::{Attempt, Context, Task};
use super::lag::Lag;
use super::slow_calls::SlowCalls;
use super::window::{Ended, Part, Window};
use super::writer::Writer;
use super::{CallId, Output, Skip};
use crate::plan::Payload;
use crate::{Error, Outage, Outcome, PullPlan, PushPlan, PushReport, Wait};

#[derive(Default)]
pub(super) struct Pushes {
    /// The shards that have been asked to close a session, and have not answered.
    pub closing: BTreeSet<ShardId>,
    /// Once the client has taken a name.
    pub writer: Option<Writer>,
    windows: BTreeMap<ShardId, Window>,
    lag: Lag,
    pub slow: SlowCalls,
    /// For each unanswered part, by serial number: its shard, and who led that when it was made.
    shards: BTreeMap<u64, (ShardId, Option<Address>)>,
    /// How many parts each push waits for, and the outcomes so far.
    calls: BTreeMap<CallId, (usize, PushReport)>,
    /// Of each part that is in pieces because a split was undone, how many are unanswered, and the outcome of the others.
    pieces: BTreeMap<(CallId, ShardId), (usize, Option<Outcome>)>,
}

impl Pushes {
    /// Returns the shards that were left out.
    pub(super) fn admit(
        &mut self,
        cx: &mut Context,
        call: CallId,
        plan: &PushPlan,
        skip: Skip,
        is_late: bool,
    ) -> Result<Vec<Outage>, Error> {
        let plan = &*plan.rerouted(cx.routing())?;
        let writer = match &self.writer {
            None if plan.number.is_some() => return Err(Error::no_writer()),
            None => plan.writer.clone(),
            Some(writer) => Some(Arc::new(writer.tag(&plan.tables, plan.number)?)),
        };
        let (mut admitted, mut skipped, mut full) = (Vec::new(), Vec::new(), Vec::new());
        let earlier = self.lag.at_least(cx.limits.max_unacknowledged, &plan.trained);
        for (shard, batch) in &plan.parts {
            let window = self.windows.entry(*shard).or_insert_with(|| Window::new(*shard));
            if skip != Skip::Nothing && (window.is_stuck(cx) || cx.is_unavailable(*shard)) {
                skipped.push(cx.outage(*shard));
            } else if window.is_full(cx, (!plan.trained.is_empty()).then_some(&earlier))
                || (!is_late && !plan.trained.is_empty() && window.is_ahead_of_shard(cx))
            {
                let reason = format!("its window of unanswered pushes is full; {}", cx.outage(*shard).reason);
                if skip == Skip::Full { &mut skipped } else { &mut full }
                    .push(Outage { shard: *shard, reason });
            } else {
                admitted.push((*shard, batch.clone()));
            }
        }
        if !full.is_empty() {
            return Err(Error::Unavailable(full));
        }
        if admitted.is_empty() {
            cx.outputs.push(Output::Pushed(call, PushReport::default()));
            return Ok(skipped);
        }
        let entries = Self::entry_nodes(cx, &admitted);
        let batch = writer.as_ref().and_then(|writer| writer.batch.clone());
        if let Some((writer, batch)) = self.writer.as_mut().zip(batch.as_ref()) {
            writer.pushed(batch);
            writer.note_tables(&plan.tables);
        }
        self.calls.insert(
            call,
            (0, PushReport { batch, routing: Some(plan.routing.clone()), ..PushReport::default() }),
        );
        self.lag.add(call, &plan.trained);
        cx.stats.unacknowledged_pushes += 1;
        let tables_version = cx.map.tables_version_to_push(&plan.tables);
        for ((shard, batch), entry) in admitted.into_iter().zip(entries) {
            let (writer, admitted) = (writer.clone(), cx.now);
            let part = Part {
                serial: 0,
                call,
                batch,
                writer,
                tables_version,
                entry,
                admitted,
                depth: 0,
                sent: None,
            };
            self.add(cx, shard, part);
            cx.stats.pushes += 1;
        }
        Ok(skipped)
    }

    fn add(&mut self, cx: &mut Context, shard: ShardId, mut part: Part) {
        part.serial = self.list(cx, shard, &part);
        self.window(shard).add(cx, part);
    }

    fn window(&mut self, shard: ShardId) -> &mut Window {
        self.windows.entry(shard).or_insert_with(|| Window::new(shard))
    }

    /// Begins to wait for a part, and returns its serial number.
    fn list(&mut self, cx: &mut Context, shard: ShardId, part: &Part) -> u64 {
        let serial = cx.serial();
        self.shards.insert(serial, (shard, cx.route(shard).leader.as_ref().map(|it| it.node.clone())));
        self.call_of(part).into_iter().for_each(|(parts, _)| *parts += 1);
        serial
    }

    /// Stops waiting for it, and returns who led its shard.
    fn unlist(&mut self, part: &Part) -> Option<Address> {
        self.call_of(part).into_iter().for_each(|(parts, _)| *parts -= 1);
        self.shards.remove(&part.serial)?.1
    }

    fn call_of(&mut self, part: &Part) -> Option<&mut (usize, PushReport)> {
        self.calls.get_mut(&part.call).filter(|_| !part.is_filler())
    }

    /// For each part, the node that should pass it on, if any.
    fn entry_nodes(cx: &mut Context, parts: &[(ShardId, Payload)]) -> Vec<Option<Address>> {
        let mut leader = |shard| Some(cx.route(shard).leader.as_ref()?.node.clone());
        let parts: Vec<_> =
            parts.iter().map(|(shard, batch)| (*shard, batch.len(), leader(*shard))).collect();
        let (mut entries, cost) = (vec![None; parts.len()], |_, node: &Address| cx.nodes.cost(cx.now, node));
        cx.entries.note_push(cx.now, &cx.limits);
        for message in cx.entries.for_push(&parts, &cx.limits, cost) {
            message.parts.iter().for_each(|at| entries[*at] = Some(message.node.clone()));
        }
        entries
    }

    pub(super) fn shard_of(&self, serial: u64) -> Option<ShardId> {
        self.shards.get(&serial).map(|(shard, _)| *shard)
    }

    /// The shard has a new leader.
    pub(super) fn wake(&mut self, cx: &mut Context, shard: ShardId) {
        if let Some(window) = self.windows.get_mut(&shard) {
            window.meet_new_leader(cx);
            cx.wake(Task::Window(shard));
        }
    }

    pub(super) fn drive(&mut self, cx: &mut Context, shard: ShardId) -> Option<Time> {
        let ended = self.windows.get_mut(&shard)?.end_if_halted(cx);
        self.record(cx, shard, ended);
        self.windows.get_mut(&shard)?.drive(cx)
    }

    pub(super) fn handle_push(
        &mut self,
        cx: &mut Context,
        serial: u64,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) {
        let Some(shard) = self.shard_of(serial) else { return };
        let ended =
            self.windows.get_mut(&shard).map(|window| window.handle_push(cx, serial, attempt, result));
        self.record(cx, shard, ended.unwrap_or_default());
    }

    pub(super) fn handle_session(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) {
        let ended = self.windows.get_mut(&shard).map(|window| window.handle_session(cx, attempt, result));
        self.record(cx, shard, ended.unwrap_or_default());
    }

    pub(super) fn handle_probe(
        &mut self,
        cx: &mut Context,
        shard: ShardId,
        probe: (&Address, Attempt),
        result: &Result<Answer, Decline>,
    ) {
        self.windows.get_mut(&shard).into_iter().for_each(|window| window.handle_probe(cx, probe, result));
    }

    /// A shard in whose line the gradients for the pull's tables wait, if the pull should wait for them.
    /// Nothing waits while any shard is in trouble, so the pull finds that out in time.
    pub(super) fn line_ahead(&self, cx: &Context, call: CallId, plan: &PullPlan) -> Option<ShardId> {
        let may_wait = !plan.is_lookup
            && cx.crowd.is_large(&cx.limits)
            && plan.tables.iter().any(|table| self.lag.has(table.id));
        let (shard, _) =
            may_wait.then(|| self.windows.iter().find(|(_, it)| it.has_long_line(cx, call)))??;
        (!self.windows.values().any(Window::is_troubled)).then_some(*shard)
    }

    /// Tells the wait of the progress that the slowest of the awaited shards has made. Each is given with its oldest push.
    pub(super) fn watch(
        &mut self,
        cx: &mut Context,
        wait: &mut Wait,
        is_awaited: impl Fn(ShardId, CallId) -> bool,
    ) {
        if !wait.wants_news(cx.now) {
            return;
        }
        let answers = Vec::from_iter(self.windows.values().filter_map(|window| window.last_answer(cx)));
        let awaited = self
            .windows
            .iter_mut()
            .filter(|(shard, it)| it.oldest().is_some_and(|call| is_awaited(**shard, call)));
        let slowest =
            awaited.map(|(_, window)| window.progress_at(cx, wait.question_period(), &answers)).min();
        slowest.into_iter().for_each(|at| wait.note_progress(at));
    }

    /// A long message is on its way to the node. Returns the oldest push for which that is progress.
    pub(super) fn note_upload(&mut self, now: Time, node: &Address) -> Option<CallId> {
        self.windows.values_mut().filter_map(|window| window.note_upload(now, node)).min()
    }

    pub(super) fn handle_barrier(
        &mut self,
        now: Time,
        shard: ShardId,
        attempt: Attempt,
        result: Result<Answer, Decline>,
    ) {
        if let Some(window) = self.windows.get_mut(&shard) {
            window.handle_barrier(now, attempt, result);
        }
    }

    pub(super) fn unanswered(&self, cx: &Context, up_to: CallId) -> Vec<Outage> {
        let owing =
            self.windows.iter().filter(|(_, window)| window.oldest().is_some_and(|call| call <= up_to));
        owing.map(|(shard, _)| cx.outage(*shard)).collect()
    }

    pub(super) fn close(&mut self, cx: &mut Context) {
        for (shard, mut window) in std::mem::take(&mut self.windows) {
            let ended = window.abandon(cx);
            self.record(cx, shard, ended);
            if window.close_session(cx) {
                self.closing.insert(shard);
            }
        }
    }

    /// The outcome of the whole part, once all its pieces have theirs.
    fn join_pieces(&mut self, part: (CallId, ShardId), outcome: Outcome) -> Option<Outcome> {
        let Some((unanswered, earlier)) = self.pieces.remove(&part) else { return Some(outcome) };
        let outcome = outcome.after(earlier);
        if unanswered == 1 {
            return Some(outcome);
        }
        self.pieces.insert(part, (unanswered - 1, Some(outcome)));
        None
    }

    fn record(&mut self, cx: &mut Context, shard: ShardId, ended: Ended) {
        for (part @ Part { call, admitted, .. }, outcome) in ended {
            let leader = self.unlist(&part);
            if let Outcome::Saved { index } = outcome {
                cx.entries.saved(shard, index);
            }
            if outcome == Outcome::Refused(Refusal::Fenced) {
                self.writer.iter_mut().for_each(|writer| writer.is_fenced = true);
            }
            if part.is_filler() {
                continue;
            }
            let Some(outcome) = self.join_pieces((call, shard), outcome) else { continue };
            if matches!(outcome, Outcome::Saved { .. }) {
                let range = cx.routing().ranges.of(shard).expect("only owners have windows");
                cx.outputs.push(Output::Saved { call, shard, range });
            }
            let (parts, report) = self.calls.get_mut(&call).expect("a push lasts as long as its parts");
            if outcome == Outcome::InDoubt && cx.halted_as_of(shard).is_some() {
                report.halted.push(shard);
            }
            report.shards.push((shard, outcome));
            if *parts == 0 {
                report.shards.sort_by_key(|(shard, _)| *shard);
                cx.outputs.push(Output::Pushed(call, std::mem::take(report)));
                self.slow.note(cx.now, admitted, shard, leader);
                self.calls.remove(&call);
                self.lag.remove(call);
                cx.stats.unacknowledged_pushes -= 1;
            }
        }
    }
}
