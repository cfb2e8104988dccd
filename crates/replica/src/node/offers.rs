//! Grants the offers of all the shards that a node leads, so that a step costs the node the same however many those are.
//!
//! Each leader keeps its own [line](crate::grants). They take turns to name the next client, and that client's offers to the other
//! shards are granted with it. So its grants share a packet, its parts arrive together, and no step waits half saved.
//!
//! A node that is saturated, or has a crowd of clients, also bounds the granted bytes that have yet to reach a log, as TCP's
//! congestion window does. More would only lie in its sockets or on a narrow link, ahead of the clients' pulls.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embedps_protocol::{SessionId, ShardId};

use super::Node;
use crate::asker::{Asker, Route};
use crate::context::{Context, Env};
use crate::grants::Commitments;
use crate::{ConnectionId, Output};

/// Besides what it has lately saved, the window has so many times [`crate::Limits::working_push_bytes`] for each thread.
const LEAST_WINDOW_FACTOR: usize = 2;
/// Among so many, a client that is slow to use its grant holds up nobody.
const SEVERAL_CLIENTS: usize = 8;

#[derive(Default)]
pub(super) struct Offers {
    /// Those whose leaders have offers in line, or granted pushes that are not yet in the log.
    shards: BTreeSet<ShardId>,
    /// What each client has offered since its last grant. Some of that may have left the lines.
    of_clients: BTreeMap<ConnectionId, Vec<(ShardId, SessionId)>>,
    /// The shard that has last named a client.
    last_served: Option<ShardId>,
}

impl Offers {
    /// For a shard that the node leads.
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

    /// The next to name a client comes first.
    fn in_turn(&self) -> VecDeque<ShardId> {
        let mut shards = VecDeque::from_iter(self.shards.iter().copied());
        shards.rotate_left(shards.partition_point(|shard| Some(*shard) <= self.last_served));
        shards
    }
}

/// That of a relayed request is another node's.
fn own_connection(asker: Asker) -> Option<ConnectionId> {
    (!matches!(asker.route, Route::Relay { .. })).then_some(asker.connection)
}

fn fills_window(all: Commitments, env: &Env) -> bool {
    let least_bytes = env.limits.working_push_bytes * env.limits.threads * LEAST_WINDOW_FACTOR;
    let awaited_bytes = if all.clients >= SEVERAL_CLIENTS { all.awaited_bytes } else { 0 };
    awaited_bytes + all.waiting_bytes >= least_bytes + all.saved_bytes
}

/// Their parts reach the logs at different times, and each answer of its own would cost two packets.
fn acknowledge_together(cx: &mut Context, askers: &[Asker]) {
    for Asker { connection, id, .. } in askers.iter().filter(|asker| asker.route == Route::Direct) {
        let released = cx.out.bundles.add_granted(cx.env.now, *connection, *id);
        cx.out.outputs.extend(released.into_iter().map(|response| Output::Response(*connection, response)));
    }
}

impl Node {
    /// Once the replicas have taken what they can into their logs.
    pub(super) fn grant_offers(&mut self) {
        let Self { cx, replicas, offers, .. } = self;
        let mut all = Commitments::default();
        offers.shards.retain(|shard| {
            replicas.get(shard).and_then(|replica| replica.commitments()).map(|it| all.add(it)).is_some()
        });
        let has_window = cx.delays.own().is_saturated || cx.crowd_time().is_some();
        let mut shards = offers.in_turn();
        loop {
            cx.env.is_grant_window_full = has_window && fills_window(all, cx);
            let Some(shard) = shards.pop_front().filter(|_| !cx.is_grant_window_full) else { return };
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
