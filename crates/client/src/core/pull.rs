//! Gets each part of a pull from whichever replica answers first, so that no pull depends on one node.
//!
//! A part goes to the entry node of its replica set. It goes to another at once if that one declines or loses its
//! connection. If it is merely late it is *hedged*, as far as the retry budget allows. That allows more once a probe
//! has shown the node to be silent, and more again when the silence has lasted.
//!
//! In a crowd, a saturated node declines a hedge unless another is worse off, and the next comes only once the wait has tripled.
//!
//! A part that a node has [queued] is left alone for as long as that node has said. A whole call may be [held] before it begins.
//!
//! Once all replicas have declined, a part [backs off](super::backoff). It then asks for one key as a *trial*, and sends the rest only
//! to a node that has served that.
//!
//! Every copy is sent after the pull was called, and carries the claims for the pushes saved by then. So
//! whichever answer comes first is fresh enough and holds the client's own pushes.

mod flowing;
mod held;
mod part;
mod queued;
mod reroute;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Address, Answer, Decline, Refusal, Response, ShardId, Time};
use embedps_table::Table;
use rand::Rng;

use self::part::{Part, first_key};
use super::context::{Attempt, Context, Task};
use super::entry::Message;
use super::latency::Latency;
use super::slices::Slices;
use super::slow_calls::SlowCalls;
use super::{CallId, Output, Skip, claims};
use crate::{Error, Outage, PullPlan, Pulled, Wait};

/// A crowd's first pull waits for a lull of at most this fraction of its timeout, so it still has time to avoid a node that hangs.
const START_LULLS_PER_TIMEOUT: u32 = 5;

const UNVERIFIED: &str = "it has changed its leader too often since this client's last push to tell whether it still \
                          holds that; the next pull goes ahead without the check";

#[derive(Default)]
pub(super) struct Pulls {
    calls: BTreeMap<CallId, Call>,
    held: BTreeMap<CallId, (PullPlan, Wait)>,
    parts: BTreeMap<u64, Part>,
    /// For a shard that is failing, a part that outlives its call, cut down to one key, to notice the recovery.
    canaries: BTreeMap<ShardId, u64>,
    /// For each node that is in the middle of a large answer, the serial number of its part.
    arriving: BTreeMap<Address, u64>,
    latency: Latency,
    /// When rows last arrived, and the [least patience](super::crowd::Crowd::idle_patience) that follows from it.
    last_answer: Option<Time>,
    least_patience: Duration,
    /// How long a node took to say that it had queued the last part, or zero if that was served without.
    notice_time: Duration,
    pub(super) slow: SlowCalls,
}

struct Call {
    tables: Arc<[Table]>,
    serials: Vec<u64>,
    pulled: Pulled,
    /// When the call's parts start to count as late. Hundreds of answers may queue for the client's own core, so none is late while
    /// others still arrive.
    lull_at: Time,
    /// How long after the last answer `lull_at` lies.
    lull: Duration,
    /// When it last got rows, or its bytes [flowed](flowing). That is progress for all its parts, since the client itself may be slow to read.
    served_at: Time,
}

impl Pulls {
    pub(super) fn start(&mut self, cx: &mut Context, call: CallId, plan: &PullPlan, skip: Skip, wait: Wait) {
        let deadline = wait.ends_at();
        let tables_version =
            if plan.is_probe { plan.tables[0].version } else { cx.map.tables_version(&plan.tables) };
        self.least_patience =
            cx.crowd.idle_patience(cx.now - self.last_answer.unwrap_or_default(), &cx.limits);
        let (messages, rotation) = (entry_nodes(cx, plan), usize::from(cx.rng.random::<u8>()));
        let call_bytes = messages.iter().map(|message| message.bytes).sum();
        messages.iter().for_each(|message| self.latency.expect(message.bytes, call_bytes));
        let mut message_of = vec![None; plan.parts.len()];
        messages
            .iter()
            .for_each(|message| message.parts.iter().for_each(|at| message_of[*at] = Some(message)));
        let mut serials = Vec::with_capacity(plan.parts.len());
        for (at, ((shard, keys, answer_bytes), message)) in
            plan.parts.iter().cloned().zip(message_of).enumerate()
        {
            let mut part = Part {
                call: Some(call),
                shard,
                range: plan.routing().ranges.of(shard).expect("only owners have parts"),
                piece: None,
                all_keys: keys.clone(),
                keys,
                answer_bytes,
                slices: Slices::default(),
                landing: None,
                claims: cx.route(shard).claims.list(),
                tables_version,
                skip,
                message_bytes: message.map_or(answer_bytes, |message| message.bytes),
                is_timed: message.is_none_or(|message| message.parts.last() == Some(&at)),
                rotation,
                started: cx.now,
                wait,
                copies: Vec::new(),
                first_asked: None,
                attempts: 0,
                lost_copies: 0,
                is_answered: false,
                hedged_until: self.first_hedge(cx),
                is_told: false,
                declined: Vec::new(),
                redirected_by: None,
                pauses: 0,
                paused_until: None,
            };
            part.slice_if_large(&plan.tables);
            let serial = cx.serial();
            match message
                .filter(|_| cx.now < deadline && part.is_routed(cx) && cx.route(shard).is_untroubled())
            {
                Some(message) => part.send(cx, serial, message.node.clone(), false),
                None => cx.wake(Task::Pull(serial)),
            }
            self.parts.insert(serial, part);
            serials.push(serial);
            cx.stats.pulls += 1;
        }
        cx.budget.share_with_crowd(cx.crowd.share(&cx.limits));
        cx.budget.pull_began(serials.len(), &cx.limits);
        let (tables, pulled) = (plan.tables.clone(), Pulled::default());
        // As a job starts, its connections are being made and all its workers read at once. Copies would only add to that.
        let is_start = self.last_answer.is_none() && cx.crowd.is_large(&cx.limits);
        let (lull_at, lull) = if is_start {
            let lull = cx.crowd.period(&cx.limits).min(wait.span() / START_LULLS_PER_TIMEOUT);
            (cx.now + lull, lull)
        } else {
            let has_shared_messages = messages.iter().any(|it| it.parts.len() > 1);
            (cx.now, self.least_patience.max(cx.limits.min_hedge / 2 * u32::from(has_shared_messages)))
        };
        if let Some(late_after) = messages.iter().map(|message| self.late_after(cx, message.bytes)).min() {
            cx.timers.set(Task::Call(call), deadline.min(cx.now + late_after));
        }
        self.calls.insert(call, Call { tables, serials, pulled, lull_at, lull, served_at: Time::default() });
        self.record(cx, Some(call), |_| {});
    }

    /// Most pulls end before any part needs attention, so until then all parts of a call share one timer.
    pub(super) fn drive_call(&mut self, cx: &mut Context, call: CallId) -> Option<Time> {
        let serials = self.calls.get(&call)?.serials.iter();
        serials.filter(|it| self.parts.contains_key(it)).for_each(|serial| cx.wake(Task::Pull(*serial)));
        None
    }

    fn late_after(&self, cx: &Context, message_bytes: usize) -> Duration {
        self.latency.late_after(message_bytes).max(cx.limits.min_hedge).max(self.least_patience)
    }

    pub(super) fn shard_of(&self, serial: u64) -> Option<ShardId> {
        self.parts.get(&serial).map(|part| part.shard)
    }

    pub(super) fn begin_landing(
        &mut self,
        (serial, attempt): (u64, Attempt),
        bytes: usize,
        is_wanted: impl FnOnce(CallId) -> bool,
    ) -> Option<(CallId, ShardId)> {
        let part = self.parts.get_mut(&serial)?;
        let is_whole = part.piece.is_none() && part.slices.is_whole();
        let is_first = part.landing.is_none() && is_whole && bytes == part.answer_bytes;
        let call = part.call.filter(|call| is_first && is_wanted(*call))?;
        part.landing = Some(attempt);
        Some((call, part.shard))
    }

    pub(super) fn drive(&mut self, cx: &mut Context, serial: u64) -> Option<Time> {
        let late_after = self.late_after(cx, self.parts.get(&serial)?.message_bytes);
        let (now, part) = (cx.now, self.parts.get_mut(&serial)?);
        if !part.is_routed(cx) {
            self.reroute(cx, serial);
            return None;
        }
        if let Some(call) = part.call.and_then(|it| self.calls.get(&it)) {
            part.wait.note_progress(call.served_at);
        }
        // Even a shard that is known to be unavailable gets the usual time, in case it has just recovered.
        let skip_at = match cx.route(part.shard).unavailable_at {
            Some(at) if part.skip != Skip::Nothing => at.max(part.started + late_after),
            _ => part.wait.ends_at(),
        };
        let give_up_at = part.wait.ends_at().min(skip_at);
        if part.call.is_some() && std::mem::take(&mut cx.route(part.shard).is_unverified) {
            let (call, outage) = (part.call, Outage { shard: part.shard, reason: UNVERIFIED.into() });
            self.remove(cx, serial);
            self.record(cx, call, |pulled| pulled.outages.push(outage));
            return None;
        }
        // Only an operator can help a shard that has halted, so nobody waits for it.
        let is_hopeless = part.call.is_some() && cx.halted_as_of(part.shard) > Some(part.started);
        if now >= give_up_at || is_hopeless {
            // Replicas that answer probes but never pulls are failing too.
            let at = part.started + cx.limits.outage;
            cx.route(part.shard).unavailable_at.get_or_insert(at);
            let (call, outage) = (part.call, cx.outage(part.shard));
            self.note_if_last(cx, serial);
            self.abandon(cx, serial);
            self.record(cx, call, |pulled| pulled.outages.push(outage));
            return None;
        }
        if let Some(&Call { lull_at, .. }) = part.call.and_then(|call| self.calls.get(&call))
            && now < lull_at
            && part.queued_until(now).is_none()
            && part.copies.iter().any(|it| !it.is_lost(cx, part.shard))
        {
            return Some(lull_at.min(give_up_at));
        }
        // A probe's answer may have to queue behind rows.
        let patience =
            cx.limits.silence.max(2 * self.latency.usual(part.message_bytes)).max(self.least_patience);
        Some(part.advance(cx, serial, late_after, patience).min(give_up_at))
    }

    pub(super) fn handle(
        &mut self,
        cx: &mut Context,
        (serial, attempt): (u64, Attempt),
        Response { result, map_version, .. }: Response,
    ) {
        let Some(part) = self.parts.get_mut(&serial) else { return };
        let Some(at) = part.copies.iter().position(|copy| copy.attempt == attempt) else { return };
        let was_queued = part.copies[at].queued_until.take().is_some();
        let (call, shard, piece) = (part.call, part.shard, part.piece);
        let due_bytes = if part.landing == Some(attempt) { 0 } else { part.answer_bytes };
        part.is_answered = true;
        cx.note_round_trip(cx.now - part.copies[at].at);
        if part.pauses > 0 && result.is_ok() {
            cx.note_recovery();
        }
        match result {
            Ok(Answer::Rows(_) | Answer::Refused(_)) if part.copies[at].is_trial => {
                let trial = part.forget_copy(cx, at);
                if part.is_routed(cx) {
                    part.send(cx, serial, trial.node, false);
                }
                cx.wake(Task::Pull(serial));
            }
            Ok(Answer::Rows(rows)) if rows.len() == due_bytes || call.is_none() => {
                if part.is_timed {
                    // The copies that were overtaken have taken at least this long.
                    let usual = self.latency.usual(part.message_bytes).max(Duration::from_micros(1));
                    for copy in &part.copies[..=at] {
                        cx.nodes.pull_took(cx.now, &copy.node, cx.now - copy.at, usual);
                    }
                    // A node says promptly that it has queued a pull. If the wait in its line counted as latency, a node that has
                    // stopped would be found out late.
                    if !part.is_told {
                        self.latency.record(part.message_bytes, cx.now - part.copies[at].at);
                    }
                }
                if !part.is_told {
                    self.notice_time = Duration::ZERO;
                }
                (cx.route(shard).unavailable_at, self.last_answer) = (None, Some(cx.now));
                part.wait.note_progress(cx.now);
                let Some(rows) = part.slices.add(rows) else { return self.go_on(cx, serial) };
                self.note_if_last(cx, serial);
                self.remove(cx, serial);
                self.record(cx, call, |pulled| {
                    pulled.map_version = pulled.map_version.max(map_version);
                    match piece {
                        Some(hashes) => pulled.pieces.push((hashes, rows)),
                        None => drop(pulled.rows.insert(shard, rows)),
                    }
                });
            }
            Ok(Answer::Refused(Refusal::TableDropped(table)))
                if cx.map.version_listing(table) > part.tables_version =>
            {
                // Only a node that knows as much as the client can say that. Any other now declines.
                part.tables_version = cx.map.version_listing(table);
                while !part.copies.is_empty() {
                    part.forget_copy(cx, 0);
                }
                cx.wake(Task::Pull(serial));
            }
            Ok(Answer::Refused(refusal)) => {
                cx.route(shard).unavailable_at = None;
                if let Refusal::TooLarge { max_bytes } = refusal
                    && let Some(call) = call.and_then(|call| self.calls.get(&call))
                    && part.slices.cut(&part.keys, &call.tables, max_bytes as usize)
                {
                    return self.go_on(cx, serial);
                }
                self.remove(cx, serial);
                call.into_iter().for_each(|call| self.refuse(cx, call, refusal.clone()));
            }
            Err(Decline::Outdated(claim, fate)) => {
                part.claims = claims::without(&part.claims, &claim, fate);
                part.forget_copy(cx, at);
                cx.wake(Task::Pull(serial));
            }
            // A full line keeps a pull's place without its keys, and calls for them like this.
            Err(Decline::Busy) if was_queued && part.is_routed(cx) => {
                let called = part.forget_copy(cx, at);
                while !part.copies.is_empty() {
                    part.forget_copy(cx, 0);
                }
                part.wait.note_progress(cx.now);
                part.send(cx, serial, called.node, called.is_trial);
                cx.wake(Task::Pull(serial));
            }
            Err(Decline::Busy) if at > 0 && cx.crowd.is_large(&cx.limits) => {
                part.forget_copy(cx, at);
                cx.wake(Task::Pull(serial));
            }
            _ => {
                part.hedged_until = cx.now;
                let copy = part.forget_copy(cx, at);
                let (took, usual) = (cx.now - copy.at, self.latency.usual(part.message_bytes));
                cx.nodes.pull_declined(cx.now, &copy.node, took, usual);
                if part.attempts == 1 && matches!(result, Err(Decline::Busy)) {
                    part.redirected_by = Some(copy.node.clone());
                } else if at == 0 && matches!(result, Err(Decline::Busy)) {
                    // A node redirects a first copy and declines a hedge unseen. Any other it finds no room for only while it serves.
                    part.wait.note_progress(cx.now);
                }
                part.declined.push(copy.node);
                cx.wake(Task::Pull(serial));
            }
        }
    }

    pub(super) fn cancel(&mut self, cx: &mut Context, call: CallId) {
        cx.timers.remove(Task::Call(call));
        self.held.remove(&call);
        let serials = self.calls.remove(&call).map_or(Vec::new(), |call| call.serials);
        serials.into_iter().for_each(|serial| self.abandon(cx, serial));
    }

    pub(super) fn close(&mut self, cx: &mut Context) {
        self.parts.clear();
        let calls =
            std::mem::take(&mut self.calls).into_keys().chain(std::mem::take(&mut self.held).into_keys());
        cx.outputs.extend(calls.map(|call| Output::Pulled(call, Err(Error::Closed))));
    }

    /// Asks for a part's next slice. That gets a new serial number, so no late answer to another can pass for its own.
    fn go_on(&mut self, cx: &mut Context, serial: u64) {
        let Some(mut part) = self.remove(cx, serial) else { return };
        let Some(call) = part.call.and_then(|call| self.calls.get_mut(&call)) else { return };
        let next = cx.serial();
        call.serials.iter_mut().filter(|it| **it == serial).for_each(|it| *it = next);
        part.begin_next_slice(cx.now);
        self.parts.insert(next, part);
        cx.wake(Task::Pull(next));
    }

    fn note_if_last(&mut self, cx: &Context, serial: u64) {
        let Some(part) = self.parts.get_mut(&serial) else { return };
        let is_last = |call: &Call| call.pulled.len() + 1 == call.serials.len();
        if part.call.and_then(|call| self.calls.get(&call)).is_some_and(is_last) {
            self.slow.note(cx.now, part.started, part.shard, part.first_asked.take());
        }
    }

    /// Adds to a call's result, and ends the call if that was all it lacked.
    fn record(&mut self, cx: &mut Context, call: Option<CallId>, add: impl FnOnce(&mut Pulled)) {
        let Some((id, call)) = call.and_then(|id| Some((id, self.calls.get_mut(&id)?))) else { return };
        let served = call.pulled.rows.len();
        add(&mut call.pulled);
        if call.pulled.rows.len() > served {
            (call.served_at, call.lull_at) = (cx.now, cx.now + call.lull);
        }
        if call.pulled.len() == call.serials.len() {
            cx.outputs.push(Output::Pulled(id, Ok(std::mem::take(&mut call.pulled))));
            self.calls.remove(&id);
            cx.timers.remove(Task::Call(id));
        }
    }

    fn refuse(&mut self, cx: &mut Context, call: CallId, refusal: Refusal) {
        let mut tables = self.calls.get(&call).into_iter().flat_map(|call| &*call.tables);
        let error = match tables.find(|table| refusal == Refusal::TableDropped(table.id)) {
            Some(table) => Error::TableDropped(table.name.clone()),
            None => Error::Refused(refusal),
        };
        self.cancel(cx, call);
        cx.outputs.push(Output::Pulled(call, Err(error)));
    }

    /// Stops waiting for a part, but keeps it as a canary if its shard needs one.
    fn abandon(&mut self, cx: &mut Context, serial: u64) {
        let Some(part) = self.parts.get_mut(&serial).filter(|part| part.call.is_some()) else { return };
        if cx.route(part.shard).unavailable_at.is_none() || self.canaries.contains_key(&part.shard) {
            return drop(self.remove(cx, serial));
        }
        while let Some(at) = part.copies.iter().position(|copy| copy.queued_until.is_some()) {
            part.forget_copy(cx, at);
        }
        part.keys = first_key(&part.keys);
        (part.call, part.answer_bytes, part.skip, part.wait) =
            (None, 0, Skip::Nothing, Wait::new(Duration::MAX.into(), cx.now));
        part.slices = Slices::default();
        self.canaries.insert(part.shard, serial);
        cx.wake(Task::Pull(serial));
    }

    fn remove(&mut self, cx: &mut Context, serial: u64) -> Option<Part> {
        let mut part = self.parts.remove(&serial)?;
        if part.call.is_none() {
            self.canaries.remove(&part.shard);
        }
        (0..part.copies.len()).for_each(|_| drop(part.forget_copy(cx, 0)));
        cx.timers.remove(Task::Pull(serial));
        Some(part)
    }
}

/// Chooses the entry nodes for a pull. Members that owe the answer to a probe are passed over, and probed again if that is due.
fn entry_nodes(cx: &mut Context, plan: &PullPlan) -> Vec<Message> {
    let (parts, mut doubted) = (plan.parts.iter().map(|(shard, _, bytes)| (*shard, *bytes)), Vec::new());
    let messages = cx.entries.for_pull(parts, |shard, node| {
        let cost = cx.nodes.cost(cx.now, node);
        doubted.extend(cost.is_none().then(|| (shard, node.clone())));
        let is_avoided = cx.routes.get(&shard).is_some_and(|route| route.avoids(cx.now, node));
        cost.filter(|_| !is_avoided)
    });
    doubted.into_iter().for_each(|(shard, node)| cx.probe(&node, shard));
    messages
}
