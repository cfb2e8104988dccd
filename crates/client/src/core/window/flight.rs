//! Watches the attempt that is under way, and starts another if it was lost or the path to the leader has changed.

use std::time::Duration;

use embedps_protocol::{ShardId, Time};

use super::{Session, Window};
use crate::core::budget::Retry;
use crate::core::context::Context;
use crate::core::overdue::Overdue;
use crate::core::routes::PathToLeader;

/// The attempt that is under way.
pub(super) struct Flight {
    pub(super) way: PathToLeader,
    /// Whether it goes through a relay because the leader is unreachable, and not to save packets.
    pub(super) is_detour: bool,
    /// It began by resending a part, and has made no progress. If it fails too, the next attempt sends only one part.
    pub(super) is_repeat: bool,
    pub(super) connection: u32,
    pub(super) overdue: Overdue,
}

impl Flight {
    /// Whether the attempt's connection still stands, and leads to the same leader as the path that is chosen `now`.
    fn is_on_course(&self, cx: &mut Context, shard: ShardId, now: &PathToLeader) -> bool {
        let PathToLeader { leader, relay } = &self.way;
        // On a detour the leader is unreachable and only another relay could help, so wait longer before changing relays.
        let patience = if self.is_detour { cx.limits.resend } else { cx.limits.silence };
        leader.node == now.leader.node
            && (leader.term == now.leader.term || leader.term == 0)
            && self.is_detour == now.relay.is_some()
            && self.connection == cx.nodes.connection(self.way.first_stop())
            && !relay
                .as_ref()
                .is_some_and(|relay| cx.is_silent(relay, shard, patience) && cx.may_retry(Retry::Resend))
    }

    /// Whether the attempt's relay has long left the oldest part unread, while another has answered every probe. A node with a
    /// growing backlog is never silent, since it keeps answering old requests.
    fn has_quicker_detour(&self, cx: &Context, now: &PathToLeader) -> bool {
        self.overdue.is_unread_for(cx.now, cx.limits.resend / 2)
            && now.relay != self.way.relay
            && !cx.nodes.owes_answer(now.first_stop())
    }
}

impl Window {
    /// Starts a new attempt if this one has failed, and sends what may be sent. Returns when to call again.
    pub(in crate::core) fn drive(&mut self, cx: &mut Context) -> Option<Time> {
        self.parts.front()?;
        let way = cx.way_to_leader(self.shard);
        self.lacks_leader = way.is_none();
        let Some(way) = way else {
            return Some(cx.search_leader(self.shard, self.waiting_since));
        };
        if let Some(flight) = &self.flight {
            // An entry node may answer probes while its way to the leader is choked, and it adds to a narrow link's load.
            let is_held_up = match flight.is_detour {
                true => {
                    self.in_flight_bytes <= cx.limits.max_relayed_bytes && flight.has_quicker_detour(cx, &way)
                }
                false => flight.way.relay.is_some() && cx.now - self.parts[0].admitted >= cx.relay_patience(),
            };
            // The leader knows nothing of a push that lies at an entry node, and keeps its rows from expiring only for so long.
            let is_due = !flight.is_detour && cx.now - self.parts[0].admitted >= cx.longest_pause();
            if !flight.is_on_course(cx, self.shard, &way)
                || (is_held_up && (is_due || cx.may_retry(Retry::Resend)))
            {
                self.failures += u32::from(flight.is_repeat);
                self.progress.note_failure();
                self.new_attempt();
            } else if flight.overdue.is_lost() {
                self.failures += 1;
                self.new_attempt();
            }
        }
        let next = self.backoff.wait(cx).unwrap_or_else(|| {
            self.send(cx, way);
            self.watch_flight(cx)
        });
        Some(self.watch_for_election(cx).map_or(next, |at| at.min(next)))
    }

    /// Asks a follower who leads, once an election could be over. Returns when to ask next, if at all.
    ///
    /// If the last part waited as long, this wait suggests no election, and a question that is still open is enough. Otherwise a
    /// crowd asks nodes of release 0.4.0 once more after a period, since those send no news.
    ///
    /// A crowd's first pushes all wait, so the question travels with the opening of the session, and stands for the first push too.
    fn watch_for_election(&mut self, cx: &mut Context) -> Option<Time> {
        let (election, period) = (cx.limits.resend / 2, cx.crowd.period(&cx.limits));
        let is_usual = self.last_wait >= election;
        let is_first =
            cx.crowd.is_large(&cx.limits) && !cx.has_met_older_node && self.answered.at == Time::default();
        let ask_at = self.waiting_since.max(self.met_leader_at)
            + match self.enquiries {
                0 if is_first && matches!(self.session, Session::Opening { .. }) => Duration::ZERO,
                0 => election,
                1 if !is_usual && cx.has_met_older_node && cx.crowd.is_large(&cx.limits) => {
                    period.max(2 * election)
                }
                _ => return None,
            };
        if cx.now < ask_at {
            return Some(ask_at);
        }
        // A follower announces a new leader first to the clients that asked most recently.
        cx.ask_heirs(self.shard, if is_usual || is_first { Duration::MAX } else { election });
        self.enquiries += 1;
        self.watch_for_election(cx)
    }

    /// Finds out whether the node that has the oldest part still runs, and still has it. Returns when to look again.
    fn watch_flight(&mut self, cx: &mut Context) -> Time {
        let flight = self.flight.as_mut().expect("`send` has made one");
        let (node, is_relayed) = (flight.way.first_stop(), flight.way.relay.is_some());
        let next = flight.overdue.drive(cx, node, self.shard);
        let turn = if is_relayed { Duration::ZERO } else { cx.crowd.longest_turn(&cx.limits) };
        let late_at = self.waiting_since + cx.crowd.push_late(&cx.limits).max(turn);
        if cx.now < late_at {
            // An entry node that stops causes no election, so no heir would tell of it.
            let watch_at = self.waiting_since + cx.limits.resend / 2;
            let look_at = match is_relayed {
                true if cx.now < watch_at => Some(watch_at),
                true => cx.watch(node, self.shard),
                false => None,
            };
            return next.min(late_at).min(look_at.unwrap_or(late_at));
        }
        if !std::mem::replace(&mut self.has_probed, true) || is_relayed {
            cx.probe(node, self.shard);
        }
        match (flight.is_detour, is_relayed) {
            (true, _) => next.min(cx.search_leader(self.shard, self.waiting_since)),
            (false, true) => next.min(cx.now + cx.limits.max_backoff / 4),
            _ if cx.nodes.is_doubted(node) => next.min(cx.now + cx.leader_patience()),
            _ => next,
        }
    }
}
