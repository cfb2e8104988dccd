//! One shard's part of a pull: which replica gets it, and when a copy goes to another.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::codec::MAX_READ_REQUEST_BYTES;
use embedps_protocol::{Address, Claims, HashRange, Op, ShardId, Time};
use embedps_table::{Table, batch};

use crate::Wait;
use crate::core::budget::Retry;
use crate::core::context::{Attempt, Context, Topic};
use crate::core::slices::Slices;
use crate::core::{CallId, Skip};

/// A part is taken for lost when its node has had this many times as long as it needs to answer a probe.
const SILENCES_UNTIL_LOST: u32 = 8;
/// A node hangs up on a read token that sends much more than this at once.
const MAX_KEY_BYTES: usize = MAX_READ_REQUEST_BYTES / 2;
/// Keys up to this size need no trial with one key, since they take no more than a packet's headers.
const MAX_TRIAL_BYTES: usize = 128;
/// How many copies of a part may be out, and still have their answers accepted.
const MAX_COPIES: usize = 8;

#[derive(Clone)]
pub(super) struct Part {
    /// None for a canary.
    pub(super) call: Option<CallId>,
    pub(super) shard: ShardId,
    /// What the shard owned when the keys were chosen.
    pub(super) range: HashRange,
    /// The hashes that it stands for, if it is a piece of one of the plan's parts.
    pub(super) piece: Option<HashRange>,
    pub(super) all_keys: Bytes,
    /// The keys of the present slice.
    pub(super) keys: Bytes,
    pub(super) answer_bytes: usize,
    pub(super) slices: Slices,
    /// The copy whose rows go straight into the caller's memory.
    pub(super) landing: Option<Attempt>,
    pub(super) claims: Claims,
    pub(super) tables_version: u64,
    pub(super) skip: Skip,
    /// The answers that travel with this one, itself included. They are late or in time together.
    pub(super) message_bytes: usize,
    /// Whether this is the last part of its message, and so stands for all of them in the measured latency.
    pub(super) is_timed: bool,
    /// Among equally quick nodes, all parts of a call take the same next.
    pub(super) rotation: usize,
    pub(super) started: Time,
    pub(super) wait: Wait,
    /// Sent and not answered, oldest first.
    pub(super) copies: Vec<SentCopy>,
    pub(super) first_asked: Option<Address>,
    pub(super) attempts: Attempt,
    /// How many copies have gone with their connections or their nodes.
    pub(super) lost_copies: u32,
    /// A copy has been declined since the last was sent, so the next is no hedge.
    pub(super) is_answered: bool,
    /// No further copy is hedged before this time.
    pub(super) hedged_until: Time,
    /// A node has said that it had queued a copy.
    pub(super) is_told: bool,
    /// The nodes that have declined since the last pause ended.
    pub(super) declined: Vec<Address>,
    /// The node that was too busy for the first copy. If no other can be asked, it serves a second.
    pub(super) redirected_by: Option<Address>,
    pub(super) pauses: u32,
    /// Until then only a node that comes back is tried.
    pub(super) paused_until: Option<Time>,
}

#[derive(Clone)]
pub(super) struct SentCopy {
    pub(super) node: Address,
    pub(super) connection: u32,
    pub(super) serial: u64,
    pub(super) attempt: Attempt,
    pub(super) at: Time,
    pub(super) is_trial: bool,
    /// Its node has put it in line, and will say more by then.
    pub(super) queued_until: Option<Time>,
}

impl SentCopy {
    /// Whether its connection has ended, or its node has stopped.
    pub(super) fn is_lost(&self, cx: &mut Context, shard: ShardId) -> bool {
        self.connection != cx.nodes.connection(&self.node) || cx.is_absent(&self.node, shard)
    }
}

pub(super) fn first_key(keys: &Bytes) -> Bytes {
    let cut = |it: batch::Section| Some([&it.like_keys_header(it.table, 1)[..], it.ids.first()?].concat());
    batch::sections(keys).flatten().find_map(cut).map_or_else(|| keys.clone(), Bytes::from)
}

impl Part {
    pub(super) fn is_routed(&self, cx: &Context) -> bool {
        cx.routing().ranges.of(self.shard) == Some(self.range)
    }

    pub(super) fn slice_if_large(&mut self, tables: &[Table]) {
        if self.keys.len() > MAX_KEY_BYTES && self.slices.cut(&self.keys, tables, MAX_KEY_BYTES) {
            self.begin_next_slice(self.started);
        }
    }

    pub(super) fn forget_copy(&mut self, cx: &mut Context, at: usize) -> SentCopy {
        let copy = self.copies.remove(at);
        copy.cancel_if_queued(cx);
        if self.is_timed {
            cx.nodes.pull_ended(&copy.node);
        }
        copy
    }

    pub(super) fn begin_next_slice(&mut self, now: Time) {
        (self.keys, self.answer_bytes) = self.slices.take_next().expect("only called when one is left");
        self.hedged_until = now;
        (self.message_bytes, self.is_timed, self.landing) = (self.answer_bytes, true, None);
        (self.started, self.paused_until, self.attempts, self.pauses) = (now, None, 0, 0);
        self.copies.clear();
        self.declined.clear();
    }

    /// Sends a copy if one is called for, and says when to look again.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        serial: u64,
        late_after: Duration,
        patience: Duration,
    ) -> Time {
        let (now, shard) = (cx.now, self.shard);
        while let Some(at) = self.copies.iter().position(|it| it.is_lost(cx, shard)) {
            self.forget_copy(cx, at);
            (self.hedged_until, self.lost_copies) = (now, self.lost_copies + 1);
        }
        let rests_until = self.queued_until(now).unwrap_or(self.hedged_until);
        if now < rests_until && !self.copies.is_empty() {
            // A short rest ends as soon as a witness could tell anything.
            let watched = self.copies.iter().filter(|it| rests_until - it.at > cx.limits.resend);
            let nodes = Vec::from_iter(watched.map(|it| &it.node));
            return nodes.into_iter().filter_map(|node| cx.watch(node, shard)).fold(rests_until, Time::min);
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
        free.retain(|node| !cx.is_silent(node, shard, patience) && !cx.is_absent(node, shard));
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
    pub(super) fn quickest(&self, cx: &Context, mut nodes: Vec<Address>) -> Option<Address> {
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

    pub(super) fn send(&mut self, cx: &mut Context, serial: u64, node: Address, is_trial: bool) {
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
