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

mod held;
mod queued;
mod reroute;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::codec::MAX_READ_REQUEST_BYTES;
use embedps_protocol::{Address, Answer, Claims, Decline, HashRange, Op, Refusal, Response, ShardId, Time};
use embedps_table::{Table, batch};
use rand::Rng;

use super::budget::Retry;
use super::context::{Attempt, Context, Task, Topic};
use super::entry::Message;
use super::latency::Latency;
use super::slices::Slices;
use super::slow_calls::SlowCalls;
use super::{CallId, Output, Skip, claims};
use crate::{Error, Outage, PullPlan, Pulled};

/// A node hangs up on a read token that sends much more than this at once.
const MAX_KEY_BYTES: usize = MAX_READ_REQUEST_BYTES / 2;
/// Keys up to this size are sent whole even as a trial, since they take no more than a packet's headers.
const MAX_TRIAL_BYTES: usize = 128;
/// How many copies of a part may be out, and still have their answers accepted.
const MAX_COPIES: usize = 8;
/// A part is taken for lost when its node has had this many times as long as it needs to answer a probe.
const SILENCES_UNTIL_LOST: u32 = 8;
/// A crowd's first pull waits for a lull of at most this fraction of its timeout, so it still has time to avoid a node that hangs.
const START_LULLS_PER_TIMEOUT: u32 = 5;

const UNVERIFIED: &str = "it has changed its leader too often since this client's last push to tell whether it still \
                          holds that; the next pull goes ahead without the check";

#[derive(Default)]
pub(super) struct Pulls {
    calls: BTreeMap<CallId, Call>,
    held: BTreeMap<CallId, held::HeldPull>,
    parts: BTreeMap<u64, Part>,
    /// For a shard that is failing, a part that outlives its call, cut down to one key, to notice the recovery.
    canaries: BTreeMap<ShardId, u64>,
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
    /// When it last got rows. A timeout that nobody has chosen begins anew then, since the client itself may be slow to read.
    served_at: Time,
}

#[derive(Clone)]
struct Part {
    /// None for a canary.
    call: Option<CallId>,
    shard: ShardId,
    /// What the shard owned when the keys were chosen.
    range: HashRange,
    /// The hashes that it stands for, if it is a piece of one of the plan's parts.
    piece: Option<HashRange>,
    all_keys: Bytes,
    /// The keys of the present slice.
    keys: Bytes,
    answer_bytes: usize,
    slices: Slices,
    /// The copy whose rows go straight into the caller's memory.
    landing: Option<Attempt>,
    claims: Claims,
    tables_version: u64,
    skip: Skip,
    /// The answers that travel with this one, itself included. They are late or in time together.
    message_bytes: usize,
    /// Whether this is the last part of its message, and so stands for all of them in the measured latency.
    is_timed: bool,
    /// Among equally quick nodes, all parts of a call take the same next.
    rotation: usize,
    started: Time,
    deadline: Time,
    /// Its timeout, if that [begins anew](PullPlan::waits_in_line) with each notice.
    renewed_timeout: Option<Duration>,
    /// Sent and not answered, oldest first.
    copies: Vec<SentCopy>,
    first_asked: Option<Address>,
    attempts: Attempt,
    /// A copy has been declined since the last was sent, so the next is no hedge.
    is_answered: bool,
    /// No further copy is hedged before this time.
    hedged_until: Time,
    /// A node has said that it had queued a copy.
    is_told: bool,
    /// The nodes that have declined since the last pause ended.
    declined: Vec<Address>,
    /// The node that was too busy for the first copy. If no other can be asked, it serves a second.
    redirected_by: Option<Address>,
    pauses: u32,
    /// Until then only a node that comes back is tried.
    paused_until: Option<Time>,
}

#[derive(Clone)]
struct SentCopy {
    node: Address,
    connection: u32,
    serial: u64,
    attempt: Attempt,
    at: Time,
    is_trial: bool,
    /// Its node has put it in line, and will say more by then.
    queued_until: Option<Time>,
}

impl Pulls {
    pub(super) fn start(
        &mut self,
        cx: &mut Context,
        call: CallId,
        plan: &PullPlan,
        skip: Skip,
        (called, timeout): (Time, Duration),
    ) {
        let deadline = called + timeout;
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
                deadline,
                renewed_timeout: plan.waits_in_line.then_some(timeout),
                copies: Vec::new(),
                first_asked: None,
                attempts: 0,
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
            let lull = cx.crowd.period(&cx.limits).min(timeout / START_LULLS_PER_TIMEOUT);
            (cx.now + lull, lull)
        } else {
            let has_shared_messages = messages.iter().any(|it| it.parts.len() > 1);
            (cx.now, self.least_patience.max(cx.limits.min_hedge / 2 * u32::from(has_shared_messages)))
        };
        if let Some(late_after) = messages.iter().map(|message| self.late_after(cx, message.bytes)).min() {
            cx.timers.set(Task::Call(call), deadline.min(cx.now + late_after));
        }
        self.calls.insert(call, Call { tables, serials, pulled, lull_at, lull, served_at: called });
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
        if let Some((timeout, call)) = part.renewed_timeout.zip(part.call.and_then(|it| self.calls.get(&it)))
        {
            part.deadline = part.deadline.max(call.served_at + timeout);
        }
        // Even a shard that is known to be unavailable gets the usual time, in case it has just recovered.
        let skip_at = match cx.route(part.shard).unavailable_at {
            Some(at) if part.skip != Skip::Nothing => at.max(part.started + late_after),
            _ => part.deadline,
        };
        let give_up_at = part.deadline.min(skip_at);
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
            && part.copies.iter().any(|it| it.connection == cx.nodes.connection(&it.node))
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
        part.copies[at].queued_until = None;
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
        (part.call, part.answer_bytes, part.skip, part.deadline) =
            (None, 0, Skip::Nothing, cx.now + Duration::MAX);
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

fn first_key(keys: &Bytes) -> Bytes {
    let cut = |it: batch::Section| Some([&it.like_keys_header(it.table, 1)[..], it.ids.first()?].concat());
    batch::sections(keys).flatten().find_map(cut).map_or_else(|| keys.clone(), Bytes::from)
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

impl Part {
    fn is_routed(&self, cx: &Context) -> bool {
        cx.routing().ranges.of(self.shard) == Some(self.range)
    }

    fn slice_if_large(&mut self, tables: &[Table]) {
        if self.keys.len() > MAX_KEY_BYTES && self.slices.cut(&self.keys, tables, MAX_KEY_BYTES) {
            self.begin_next_slice(self.started);
        }
    }

    fn forget_copy(&mut self, cx: &mut Context, at: usize) -> SentCopy {
        let copy = self.copies.remove(at);
        copy.cancel_if_queued(cx);
        if self.is_timed {
            cx.nodes.pull_ended(&copy.node);
        }
        copy
    }

    fn begin_next_slice(&mut self, now: Time) {
        (self.keys, self.answer_bytes) = self.slices.take_next().expect("only called when one is left");
        self.hedged_until = now;
        (self.message_bytes, self.is_timed, self.landing) = (self.answer_bytes, true, None);
        (self.started, self.paused_until, self.attempts, self.pauses) = (now, None, 0, 0);
        self.copies.clear();
        self.declined.clear();
    }

    /// Sends a copy if one is called for, and says when to look again.
    fn advance(&mut self, cx: &mut Context, serial: u64, late_after: Duration, patience: Duration) -> Time {
        let (now, shard) = (cx.now, self.shard);
        while let Some(at) = self.copies.iter().position(|it| it.connection != cx.nodes.connection(&it.node))
        {
            self.forget_copy(cx, at);
            self.hedged_until = now;
        }
        if let Some(until) = self.queued_until(now) {
            return until;
        }
        if now < self.hedged_until && !self.copies.is_empty() {
            return self.hedged_until;
        }
        // The copies that may still be answered soon.
        let lost_after = cx.limits.resend.max(4 * late_after);
        let is_live =
            |copy: &&SentCopy| now < copy.at + lost_after && !cx.is_silent(&copy.node, shard, patience);
        let live: Vec<_> =
            self.copies.iter().filter(is_live).map(|copy| (copy.node.clone(), copy.at)).collect();
        let late_at = live.last().map(|(_, at)| *at + late_after);
        if let Some(wait) = late_at.filter(|wait| now < *wait) {
            return wait;
        }
        if self.paused_until.take_if(|until| now >= *until).is_some() {
            self.declined.clear();
        }
        live.iter().for_each(|(node, _)| cx.probe(node, shard));

        let mut free = cx.replicas(shard);
        free.retain(|node| !self.declined.contains(node) && live.iter().all(|(busy, _)| busy != node));
        free.retain(|node| !cx.is_silent(node, shard, patience));
        // While all answers are late, one copy for each replica is enough.
        if self.copies.last().is_some_and(|last| !cx.budget.has_prompt_answer_since(last.at)) {
            free.retain(|node| self.copies.iter().all(|copy| copy.node != *node));
        }
        let retry = self.copies.last().filter(|_| !self.is_answered).map(|last| match live.is_empty() {
            false => Retry::Hedge,
            true if now < last.at + lost_after.min(patience * SILENCES_UNTIL_LOST) => Retry::AroundSilence,
            true => Retry::Resend,
        });
        let is_after_pause = self.pauses > 0;
        let retry = retry.or(is_after_pause.then_some(Retry::Declined));
        if free.is_empty() && live.is_empty() && self.declined.len() == 1 && cx.replicas(shard).len() > 1 {
            free.extend(self.redirected_by.take());
        }
        match self.quickest(cx, free) {
            Some(node) if retry.is_none_or(|retry| cx.may_retry(retry)) => {
                self.send(cx, serial, node, is_after_pause && self.keys.len() > MAX_TRIAL_BYTES);
                now + late_after
            }
            None if live.is_empty() => self.paused_until.unwrap_or_else(|| {
                cx.all_failed(shard);
                cx.doubt_map();
                self.pauses += 1;
                *self.paused_until.insert(cx.backoff(self.pauses - 1, self.started))
            }),
            _ => now + (patience / 2).max((now - self.started) / 8).min(cx.limits.max_backoff),
        }
    }

    /// The node that should answer soonest. The choice ignores what else is under way, so the parts of one message stay together.
    fn quickest(&self, cx: &Context, mut nodes: Vec<Address>) -> Option<Address> {
        nodes.sort_unstable();
        let first = self.rotation.checked_rem(nodes.len())?;
        nodes.rotate_left(first);
        let ranked = nodes.into_iter().map(|node| {
            let tried = self.copies.iter().any(|copy| copy.node == node);
            let is_avoided = cx.routes.get(&self.shard).is_some_and(|route| route.avoids(cx.now, &node));
            ((tried, is_avoided), cx.nodes.pace(cx.now, &node), node)
        });
        ranked.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).map(|(.., node)| node)
    }

    fn send(&mut self, cx: &mut Context, serial: u64, node: Address, is_trial: bool) {
        let hedge = !self.copies.is_empty();
        self.first_asked.get_or_insert_with(|| node.clone());
        if let Some(late) = self.copies.last() {
            cx.nodes.pull_was_late(&late.node);
            cx.stats.hedges += 1;
            if cx.crowd.is_large(&cx.limits) {
                self.hedged_until =
                    cx.now + cx.longest_pause().min(2 * (cx.now - self.started)).max(cx.limits.resend);
            }
        } else if self.attempts > 0 {
            cx.stats.pull_retries += 1;
        }
        if self.copies.len() == MAX_COPIES {
            self.forget_copy(cx, 0);
        }
        (self.attempts, self.is_answered) = (self.attempts.wrapping_add(1), false);
        let Self { shard, tables_version, attempts: attempt, .. } = *self;
        let keys = if is_trial { first_key(&self.keys) } else { self.keys.clone() };
        let op = Op::Pull { shard, claims: self.claims.clone(), tables_version, hedge, keys };
        cx.send(&node, Topic::Pull(serial), attempt, op);
        if self.is_timed {
            cx.nodes.pull_sent(&node);
        }
        self.copies.push(SentCopy {
            connection: cx.nodes.connection(&node),
            node,
            serial,
            attempt,
            at: cx.now,
            is_trial,
            queued_until: None,
        });
    }
}
