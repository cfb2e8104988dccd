//! Sends a window's parts in order, as far as the leader has granted room for them.
//!
//! Parts travel on the leader's standing grant. A part that exceeds it is offered first, and sent when it has been granted.
//! Small parts that wait behind it join its offer, so the longer the backlog, the fewer messages each part costs. They do so
//! after a failure too: a repeated offer keeps its place in the leader's queue, so a smaller one would wait as long as the larger.
//!
//! A standing grant is a share among the few clients that have just pushed, so it expires. Otherwise thousands would each keep one,
//! and send whole parts to a leader that has slowed down. Those parts would lie in its sockets, and cost it more the longer they did.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::{Address, Op, PushTag};

use super::flight::Flight;
use super::part::{FirstSend, PART_OVERHEAD_BYTES, Part};
use super::{Offer, Session, Window};
use crate::core::context::{Context, Topic};
use crate::core::overdue::Overdue;
use crate::core::routes::PathToLeader;

/// Parts join an offer as long as it stays within this size.
const MAX_JOINT_OFFER_BYTES: usize = 64 << 10;
/// The most parts in one offer to a leader whose standing grant does not cover even one. Each offer is one turn in the
/// leader's queue, so offers of whole windows would serve each worker in rare bursts.
const SHORT_TURN_PARTS: usize = 4;
/// How many of the first parts to offer, and their size. The shard adds the overhead of one by itself.
fn joint_offer(parts: &VecDeque<Part>, most: usize, claims_bytes: usize, room_bytes: usize) -> (usize, u32) {
    let (mut count, mut bytes) = (0, 0);
    for part_bytes in parts.iter().take(most).map(|part| part.bytes() + claims_bytes + PART_OVERHEAD_BYTES) {
        if count > 0 && bytes + part_bytes > room_bytes {
            break;
        }
        (count, bytes) = (count + 1, bytes + part_bytes);
    }
    (count, (bytes - PART_OVERHEAD_BYTES) as u32)
}

impl Window {
    /// The entry node for the next part. Whatever has gone wrong is retried directly.
    ///
    /// Parts must arrive in order. So an attempt that is never idle may leave the direct way for the longer one, behind
    /// small parts that are not late, but then keeps to it.
    fn relay(&self, cx: &Context) -> Option<Address> {
        if let Some(relay) = self.flight.as_ref().and_then(|flight| flight.way.relay.clone()) {
            return Some(relay);
        }
        let next = self.parts.get(self.in_flight).filter(|next| next.sent.is_none())?;
        let is_smooth = self.failures == 0
            && !self.is_slow
            && self.in_flight_bytes <= self.in_flight * cx.limits.max_relayed_bytes
            && cx.now < self.parts[0].admitted + cx.crowd.push_late(&cx.limits);
        next.entry.clone().filter(|node| is_smooth && !cx.nodes.is_doubted(node))
    }

    /// Opens the session, or sends the parts that the leader has room for and offers the next.
    pub(super) fn send(&mut self, cx: &mut Context, mut way: PathToLeader) {
        let (shard, is_detour, is_repeat) = (self.shard, way.relay.is_some(), self.parts[0].sent.is_some());
        if !is_detour && self.in_flight == 0 && self.parts[0].entry.is_none() {
            self.flight.take_if(|flight| flight.way.relay.is_some());
        }
        // A detour with nothing under way goes on through the member that has answered last.
        if self.in_flight == 0 && self.offer == Offer::None && matches!(self.session, Session::Open { .. }) {
            self.flight.take_if(|flight| flight.is_detour);
        }
        way.relay = self.relay(cx).filter(|_| !is_detour || self.flight.is_some()).or(way.relay);
        // A part that should not be relayed waits for those that are, and then goes directly.
        let is_by_choice = way.relay.is_some() && !is_detour;
        let too_large_bytes = match is_by_choice {
            true if cx.entries.outruns_relays(&cx.limits) => 0,
            true => 2 * cx.limits.max_relayed_bytes,
            false => usize::MAX,
        };
        if let Session::None = self.session {
            self.session = Session::Opening { key: cx.draw_key() };
        }
        match &mut self.session {
            Session::Opening { key } if self.flight.is_none() => {
                cx.send_to_leader(
                    &way,
                    Topic::Session(shard),
                    self.attempt,
                    Op::OpenSession { shard, key: *key },
                );
            }
            Session::Open { id, next_sequence } => {
                let answered_below = self.parts[0].sent.map_or(*next_sequence, |sent| sent.sequence);
                let credit_bytes = self.credit_bytes.unwrap_or(cx.limits.first_credit_bytes);
                // Only one part goes at a time while the oldest is overdue, since more would fill the log of a stalled
                // leader. Likewise after a very slow part: several such would outlast the followers' patience with their leader.
                let is_moving = self.failures == 0
                    && cx.now - self.waiting_since < cx.limits.resend
                    && self.last_wait < 2 * cx.limits.outage;
                let limit_bytes = if is_moving { cx.limits.in_flight_bytes } else { 0 };
                while let Some(part) = self.parts.get_mut(self.in_flight)
                    && (self.in_flight == 0
                        || self.in_flight_bytes < limit_bytes
                        || matches!(self.offer, Offer::Granted(_)))
                    && (part.entry.is_some() || part.batch.len() < too_large_bytes)
                {
                    let claims = cx.route(shard).claims.list();
                    let fits = self.in_flight_bytes + part.cost_bytes() <= credit_bytes;
                    match self.offer {
                        Offer::Granted(parts) if parts > 1 => self.offer = Offer::Granted(parts - 1),
                        Offer::Granted(_) => self.offer = Offer::None,
                        _ if fits => (self.offer, self.grant_wait) = (Offer::None, Duration::ZERO),
                        Offer::None if self.in_flight == 0 => {
                            let serial = part.serial;
                            let is_short = credit_bytes < part.cost_bytes();
                            // The offer names the last part, so that the leader keeps the rows of the whole backlog alive.
                            let unsent = self.parts.iter().rev().take_while(|it| it.sent.is_none()).count();
                            let sequence = *next_sequence + unsent as u64 - 1;
                            let tag = PushTag { session: *id, sequence, answered_below };
                            let room_bytes = MAX_JOINT_OFFER_BYTES.min(cx.limits.in_flight_bytes);
                            let most = if is_short { SHORT_TURN_PARTS } else { usize::MAX };
                            let (parts, bytes) =
                                joint_offer(&self.parts, most, size_of_val(&*claims), room_bytes);
                            self.offer = Offer::Made(parts);
                            cx.send_to_leader(
                                &way,
                                Topic::Push(serial),
                                self.attempt,
                                Op::Offer { shard, tag, bytes },
                            );
                            break;
                        }
                        _ => break,
                    }
                    cx.stats.push_resends += u64::from(part.sent.is_some());
                    let first = FirstSend { sequence: *next_sequence, at: cx.now, serial: cx.serial() };
                    let sequence = part.sent.get_or_insert(first).sequence;
                    *next_sequence = (*next_sequence).max(sequence + 1);
                    let tag = PushTag { session: *id, sequence, answered_below };
                    let op = |batch| Op::Push {
                        shard,
                        tag,
                        writer: part.writer.as_deref().cloned().map(Box::new),
                        claims: claims.clone(),
                        tables_version: part.tables_version,
                        batch,
                    };
                    cx.send_push(&way, Topic::Push(part.serial), self.attempt, &part.batch, op);
                    let is_stuck = self.in_flight == 0 && cx.now - self.waiting_since >= cx.limits.resend;
                    if is_detour && is_stuck && part.bytes() <= cx.limits.max_relayed_bytes {
                        // Under the last attempt's number, so that a decline there does not end this one.
                        let (topic, attempt) = (Topic::Push(part.serial), self.attempt.wrapping_sub(1));
                        for other in cx.other_detours(shard, &way) {
                            cx.send_push(&other, topic, attempt, &part.batch, op);
                        }
                    }
                    self.in_flight += 1;
                    self.in_flight_bytes += part.cost_bytes();
                }
            }
            _ => {}
        }
        let connection = cx.nodes.connection(way.first_stop());
        match &mut self.flight {
            Some(flight) => (flight.way.relay, flight.connection) = (way.relay, connection),
            none => {
                let overdue = Overdue::new(cx, self.failures);
                *none = Some(Flight { way, is_detour, is_repeat, connection, overdue });
            }
        }
    }
}
