//! Grants the offers of all the shards that a node leads, so that a step costs the node the same however many those are.
//!
//! Each leader keeps its own [line](crate::grants). They take turns to name the next client, and that client's offers to the other
//! shards are granted with it. So its grants share a packet, its parts arrive together, and no step waits half saved.
//!
//! A node that is saturated, or has a crowd of clients, also bounds the granted bytes that have yet to reach a log, as TCP's
//! congestion window does. More would only lie in its sockets or on a narrow link, ahead of the clients' pulls.
//!
//! Each push costs all members of its shard, and a step is saved only with its last part. So among members without time to spare, a leader
//! grants a crowd's offers one at a time while a partner has much older ones. The set then serves its lines in one order, and its time goes into whole steps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embedps_protocol::{SessionId, ShardId, Time};

use super::Node;
use crate::asker::{Asker, Route};
use crate::context::{Context, Env};
use crate::grants::Commitments;
use crate::group::Replica;
use crate::{ConnectionId, Output};

/// Besides what the node has lately saved, its window has this many times [`crate::Limits::working_push_bytes`] for each thread.
const LEAST_WINDOW_FACTOR: usize = 2;
/// With grants for this many clients at once, one that is slow to use its grant holds up nobody.
const SEVERAL_CLIENTS: usize = 8;
/// How much shorter a leader's line may be than a partner's before the leader holds back. It must exceed what a line gains between
/// two reports.
const MAX_HEAD_START: Duration = Duration::from_secs(1);
/// A line that has not moved for this long holds up no other.
const LINE_MEMORY: Duration = Duration::from_millis(500);
/// Only nodes this busy wait for their partners' lines. Where some have time to spare, a long line must stand out, so that pulls
/// and leads move.
const MIN_BUSY_PERCENT: u8 = 90;

#[derive(Default)]
pub(super) struct Offers {
    /// The shards whose leaders have offers in line, or granted pushes that are not yet in the log.
    shards: BTreeSet<ShardId>,
    /// What each client has offered since its last grant. Some of that may have left the lines.
    of_clients: BTreeMap<ConnectionId, Vec<(ShardId, SessionId)>>,
    /// The shard whose line chose the last client to be granted.
    last_served: Option<ShardId>,
    /// The longest of the lines that have lately moved, and when it did.
    longest_line: (Duration, Time),
}

impl Offers {
    /// Records a client's offer to a shard that this node leads.
    pub(super) fn note(&mut self, asker: Asker, shard: ShardId, session: SessionId) {
        self.shards.insert(shard);
        if let Some(connection) = own_connection(asker) {
            let offers = self.of_clients.entry(connection).or_default();
            match offers.binary_search_by_key(&shard, |(shard, _)| *shard) {
                Ok(at) => offers[at].1 = session,
                Err(at) => offers.insert(at, (shard, session)),
            }
        }
    }

    pub(super) fn forget(&mut self, connection: ConnectionId) {
        self.of_clients.remove(&connection);
    }

    /// The wait in this node's longest line, which it reports to its partners.
    pub(super) fn line(&self, now: Time) -> Duration {
        let (line, at) = self.longest_line;
        if now - at < LINE_MEMORY { line } else { Duration::ZERO }
    }

    fn note_line(&mut self, now: Time, line: Duration) {
        if line >= self.longest_line.0 || now - self.longest_line.1 >= LINE_MEMORY / 2 {
            self.longest_line = (line, now);
        }
    }

    /// The shards with offers, beginning with the one whose turn it is to choose a client.
    fn in_turn(&self) -> VecDeque<ShardId> {
        let mut shards = VecDeque::from_iter(self.shards.iter().copied());
        shards.rotate_left(shards.partition_point(|shard| Some(*shard) <= self.last_served));
        shards
    }
}

/// The asker's connection to this node. A relayed request has none, since its connection ends at another node.
fn own_connection(asker: Asker) -> Option<ConnectionId> {
    (!matches!(asker.route, Route::Relay { .. })).then_some(asker.connection)
}

fn fills_window(all: Commitments, env: &Env) -> bool {
    let least_bytes = env.limits.working_push_bytes * env.limits.threads * LEAST_WINDOW_FACTOR;
    let awaited_bytes = if all.clients >= SEVERAL_CLIENTS { all.awaited_bytes } else { 0 };
    awaited_bytes + all.waiting_bytes >= least_bytes + all.saved_bytes
}

/// Whether the leader should grant nothing for now. It may always have one push on its way, so the set is never left idle.
fn is_ahead(replica: &Replica, line: Duration, cx: &Context) -> bool {
    line + MAX_HEAD_START < replica.partners_line(cx)
        && replica.commitments().is_some_and(|it| it.awaited_bytes + it.waiting_bytes > 0)
}

/// Bundles the acknowledgements of parts that were granted together. They reach the logs at different times, and each separate
/// answer would cost two packets.
fn acknowledge_together(cx: &mut Context, askers: &[Asker]) {
    for Asker { connection, id, .. } in askers.iter().filter(|asker| asker.route == Route::Direct) {
        let released = cx.out.bundles.add_granted(cx.env.now, *connection, *id);
        cx.out.outputs.extend(released.into_iter().map(|response| Output::Response(*connection, response)));
    }
}

impl Node {
    /// Grants the offers that now have room. Call it after the replicas have moved what they can into their logs.
    pub(super) fn grant_offers(&mut self) {
        let Self { cx, replicas, offers, .. } = self;
        let mut all = Commitments::default();
        offers.shards.retain(|shard| {
            replicas.get(shard).and_then(|replica| replica.commitments()).map(|it| all.add(it)).is_some()
        });
        let has_window = cx.delays.own().is_saturated || cx.crowd_time().is_some();
        let is_busy = cx.crowd_time().is_some() && cx.delays.busy_percent(&cx.limits) >= MIN_BUSY_PERCENT;
        let mut shards = offers.in_turn();
        loop {
            cx.env.is_grant_window_full = has_window && fills_window(all, cx);
            let Some(shard) = shards.pop_front().filter(|_| !cx.is_grant_window_full) else { return };
            let line = is_busy.then(|| replicas[&shard].line(cx)).flatten();
            if line.is_some_and(|line| is_ahead(&replicas[&shard], line, cx)) {
                cx.cover("a leader yields to a partner's longer line");
                continue;
            }
            let mut grant = |shard, session| {
                let (asker, commitment) = replicas.get_mut(&shard)?.grant_offer(cx, session)?;
                all.add(commitment);
                Some(asker)
            };
            let Some(asker) = grant(shard, None) else { continue };
            let others = own_connection(asker).and_then(|it| offers.of_clients.remove(&it));
            let others = others.into_iter().flatten().filter(|(other, _)| *other != shard);
            let mut askers =
                Vec::from_iter(others.filter_map(|(other, session)| grant(other, Some(session))));
            if !askers.is_empty() && cx.delays.own().is_saturated && cx.crowd_time().is_some() {
                askers.push(asker);
                acknowledge_together(cx, &askers);
            }
            offers.last_served = Some(shard);
            line.into_iter().for_each(|line| offers.note_line(cx.now, line));
            shards.push_back(shard);
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Time;

    use super::*;
    use crate::Limits;

    /// How many pushes of this size the window takes from as many clients, beside what else there is.
    fn granted(bytes: usize, others: Commitments) -> usize {
        let env = Env::new("a".into(), Limits::default(), Time::default());
        let with = |clients| Commitments { awaited_bytes: clients * bytes, clients, ..others };
        (0..).take_while(|clients| !fills_window(with(*clients), &env)).count()
    }

    #[test]
    fn the_window_takes_few_large_pushes_but_many_small_ones_and_grows_with_what_is_saved() {
        let [idle, quick, behind] =
            [(0, 0), (30 << 20, 0), (0, 2 << 20)].map(|(saved_bytes, waiting_bytes)| Commitments {
                saved_bytes,
                waiting_bytes,
                ..Default::default()
            });
        assert_eq!([granted(1 << 20, idle), granted(50_000, idle)], [8, 42]);
        assert_eq!([granted(1 << 20, quick), granted(1 << 20, behind)], [32, 0]);
    }
}
