//! Keeps the client's copy of the map good enough, with no traffic while nothing changes.
//!
//! Any node can supply it, so this works while the catalog is down. The first map pins the cluster: later
//! requests name it, and a map of another cluster is ignored.
//!
//! A parent tells of its split before the catalog does. The client holds on to that until a newer map no longer has the child
//! pending. It goes back to a wider range only for a map that `embedps recover` has made. A catalog that was rolled back also
//! makes maps without the child, but the child's pushes are not lost until the operator has chosen that line.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::{
    Address, Answer, Claim, Decline, Epoch, HistoryId, KnownMap, Op, Ownership, Ranges, Response, Routing,
    ShardId, SignedClaim, Time, Verdict, WorkerMap, WorkerMapUpdate,
};
use embedps_table::{Table, TableId};
use rand::seq::IndexedRandom;

use super::budget::Retry;
use super::context::{Attempt, Context, Task, Topic};
use super::older_maps::{OLDER_MAP, SHOWN_CLAIMS};

/// The wait for a seed that does not answer doubles at most this often.
const MAX_SEED_DOUBLINGS: u32 = 4;
/// There are two while a newer map is on its way, and more only after a rollback.
const MAX_CLAIMS: usize = 8;

#[derive(Default)]
pub(super) struct MapState {
    /// As `received`, but with the splits that only parents have told of.
    pub current: Option<Arc<WorkerMap>>,
    received: Option<Arc<WorkerMap>>,
    /// The one that the windows are for, from a change until they have followed it.
    pub replaced_routing: Option<Routing>,
    /// What shards have said of themselves that only a newer map could explain.
    unexplained: BTreeMap<ShardId, Ownership>,
    /// From the seeds, while there is no map.
    pub declines: BTreeMap<Address, Decline>,
    /// The tables as this client last changed them. Its requests wait for a shard to know as much.
    pub own_tables_version: u64,
    /// Those in the first map that the client has had since `embedps recover` last started the catalog anew.
    recovered_tables_version: u64,
    /// For the present map, and for any other that has been sent and that it has not come from. Oldest first.
    claims: Vec<SignedClaim>,
    seeds: Vec<Address>,
    seeds_asked: usize,
    /// Requests in a row to seeds that had neither declined nor failed.
    unanswered: u32,
    wanted: bool,
    /// The newest version that a node has shown, and that node.
    shown: Option<(u64, Address)>,
    /// An update did not fit, so only a whole map will do.
    broken: bool,
    asked_at: Time,
    not_before: Time,
    /// For a map that is only doubted. Under overload all pushes are late, and a whole crowd would keep asking.
    not_on_suspicion_before: Time,
}

impl MapState {
    pub(super) fn new(seeds: Vec<Address>) -> Self {
        Self { seeds, ..Self::default() }
    }

    pub(super) fn keep_claim(&mut self, new: SignedClaim) {
        self.forget_past_claims();
        if self.claims.len() < MAX_CLAIMS && self.claims.iter().all(|old| old.claim != new.claim) {
            self.claims.push(new);
        }
    }

    fn forget_past_claims(&mut self) {
        let Some(map) = &self.current else { return };
        let is_open = |claim: &Claim| matches!(map.judge(claim), Verdict::Ahead | Verdict::Contradicted);
        self.claims.retain(|it| it.claim == map.claim() || is_open(&it.claim));
    }

    /// Whether `new` is from a catalog that was rolled back to before a split. The client's claim halts that catalog.
    fn is_rival_that_lacks_a_shard(&self, new: &WorkerMap) -> bool {
        self.current.as_ref().is_some_and(|map| {
            new.claim().history == map.claim().history
                && new.judge(&map.claim()) == Verdict::Contradicted
                && map.shard_ids().any(|it| new.ranges.of(it).is_none() && new.ranges.parent_of(it).is_none())
        })
    }

    /// A fetch that was put off lapses when any connection ends, and the next call asks for it again. Otherwise a client that has no
    /// call would show its claims to nodes that have since gone back on purpose, before the operator has said so.
    pub(super) fn call_off_fetch(&mut self, disconnected: &Address) {
        self.wanted = false;
        self.shown.take_if(|(_, node)| node == disconnected);
    }

    pub(super) fn epoch_for(&self, op: &Op) -> Epoch {
        self.current.as_ref().map_or(Epoch::NONE, |map| map.ranges.epoch_for(op))
    }

    /// What to ask for changes from.
    pub(super) fn known(&self) -> Option<KnownMap> {
        self.current.as_ref().filter(|_| !self.broken).map(|map| map.known())
    }

    /// What a shard must know to serve a request for these tables. Asking for no more than that keeps the
    /// request from waiting for a table that somebody else has just created.
    pub(super) fn tables_version(&self, tables: &[Table]) -> u64 {
        tables.iter().map(|table| table.version).fold(self.own_tables_version, u64::max)
    }

    /// Likewise for a push, whose refusal is final. A shard that has yet to hear of a `recover` of the catalog can have a
    /// later version than a table's, and still lack that table.
    pub(super) fn tables_version_to_push(&self, tables: &[Table]) -> u64 {
        let version = self.tables_version(tables).max(self.recovered_tables_version);
        self.current.as_ref().map_or(version, |map| map.tables.push_version(tables, version).into())
    }

    /// That of the client's tables if this one is among them, or else 0.
    pub(super) fn version_listing(&self, table: TableId) -> u64 {
        let tables = self.current.as_ref().map(|map| &map.tables);
        tables.filter(|it| it.get(table).is_some()).map_or(0, |it| it.version)
    }
}

impl Context {
    pub(super) fn routing(&self) -> &Routing {
        self.map.current.as_ref().expect("no call begins without a map")
    }

    /// The shard has declined a request that was made for another range. It has been split, or that replica lags.
    pub(super) fn hear_ownership(&mut self, shard: ShardId, said: Ownership) {
        let Some(map) = self.map.current.as_ref().filter(|map| map.ranges.epoch(shard) != said.epoch) else {
            return;
        };
        if let Some(ranges) = map.ranges.after_split(shard, said) {
            return self.route_by(ranges);
        }
        if self.map.shown.is_some() {
            // A call waits for that map.
            self.map.unexplained.insert(shard, said);
            self.map.not_before = self.map.not_before.min(self.map.asked_at + self.limits.min_backoff);
            self.wake(Task::Map);
        }
        self.doubt_map();
    }

    fn route_by(&mut self, ranges: Ranges) {
        let Some(mut map) = self.map.received.clone() else { return };
        if map.ranges != ranges {
            Arc::make_mut(&mut map).ranges = ranges;
        }
        let old = self.map.current.replace(map.clone()).filter(|old| old.ranges != map.ranges);
        self.map.replaced_routing = self.map.replaced_routing.take().or(old.map(|old| old.routing.clone()));
        self.wake_all();
    }

    /// Asks some node for its map soon. Whoever still suspects the map afterwards calls this again.
    pub(super) fn doubt_map(&mut self) {
        if !std::mem::replace(&mut self.map.wanted, true) {
            self.wake(Task::Map);
        }
    }

    pub(super) fn saw_map_version(&mut self, node: &Address, version: u64) {
        let known = self.map.current.as_ref().map_or(u64::MAX, |map| map.version);
        if known < version && self.map.shown.as_ref().is_none_or(|(shown, _)| *shown < version) {
            self.map.shown = Some((version, node.clone()));
            self.wake(Task::Map);
        }
    }

    pub(super) fn refresh_map(&mut self) -> Option<Time> {
        let Some(map) = self.map.current.clone() else { return self.ask_next_seed() };
        self.map.shown.take_if(|(version, _)| *version <= map.version);
        if !self.map.wanted && self.map.shown.is_none() {
            return None;
        }
        let MapState { shown, not_before, not_on_suspicion_before, .. } = &self.map;
        let due = if shown.is_some() { *not_before } else { *not_before.max(not_on_suspicion_before) };
        if self.now < due {
            return Some(due);
        }
        if self.map.shown.is_none() && !self.may_retry(Retry::Map) {
            self.map.wanted = false;
            return None;
        }
        let drawn = self.draw_node();
        let node = self.map.shown.take().map(|(_, node)| node).or(drawn)?;
        self.map.forget_past_claims();
        self.send(
            &node,
            Topic::Map,
            0,
            Op::WorkerMap { known: self.map.known(), claims: self.map.claims[..].into() },
        );
        (self.map.wanted, self.map.asked_at) = (false, self.now);
        self.map.not_before = self.jittered(2 * self.limits.map_period);
        self.map.not_on_suspicion_before = self.now + self.crowd.period(&self.limits);
        None
    }

    /// Silent nodes are drawn too, though less often: after a long outage they may be the only ones left.
    fn draw_node(&mut self) -> Option<Address> {
        let known: Vec<_> = self.map.current.as_ref()?.nodes.keys().chain(&self.map.seeds).collect();
        let drawn = known.choose_multiple(&mut self.rng, 2).min_by_key(|node| self.nodes.is_doubted(node));
        drawn.map(|node| (*node).clone())
    }

    /// In the order given: at once after a failure until all have been tried, and then after pauses.
    fn ask_next_seed(&mut self) -> Option<Time> {
        let MapState { seeds, seeds_asked, not_before, .. } = &self.map;
        if *seeds_asked >= seeds.len() && self.now < *not_before {
            return Some(*not_before);
        }
        let seed = seeds.get(seeds_asked.checked_rem(seeds.len())?)?.clone();
        self.send(&seed, Topic::Map, 0, Op::WorkerMap { known: None, claims: Default::default() });
        self.map.seeds_asked += 1;
        // Such a seed may be sending the whole map to thousands of clients, and would send it again for each retry.
        let may_be_busy = self.nodes.failure(&seed).is_none() && !self.map.declines.contains_key(&seed);
        self.map.unanswered = if may_be_busy { self.map.unanswered.saturating_add(1) } else { 0 };
        let doublings = self.map.unanswered.saturating_sub(1).min(MAX_SEED_DOUBLINGS);
        self.map.not_before = self.jittered(self.limits.max_backoff * (1 << doublings));
        Some(self.map.not_before)
    }

    pub(super) fn handle_map(&mut self, from: &Address, attempt: Attempt, response: Response) {
        match response.result {
            _ if attempt == SHOWN_CLAIMS => {}
            Ok(Answer::WorkerMap(update)) if attempt == OLDER_MAP => {
                update.apply(None).into_iter().for_each(|older| self.show_claims_by(&older));
            }
            Ok(Answer::WorkerMap(update)) => {
                self.update_map(&update);
                let (own, theirs) = (self.map.current.as_ref(), response.map_claim);
                if own.zip(theirs).is_some_and(|(own, theirs)| own.claim() != theirs.claim) {
                    self.fetch_older_map(from);
                }
            }
            Err(decline) if self.map.current.is_none() => {
                self.map.declines.insert(from.clone(), decline);
                self.wake(Task::Map);
            }
            _ => {}
        }
    }

    /// Says whether the map is now at least as new as the update.
    pub(super) fn update_map(&mut self, update: &WorkerMapUpdate) -> bool {
        let updated = update.apply(self.map.received.as_ref());
        self.map.broken = updated.is_none();
        let Some(map) = updated.filter(|map| !self.map.is_rival_that_lacks_a_shard(map)) else {
            return false;
        };
        if map.claim().history
            != self.map.received.as_ref().map_or(HistoryId::default(), |old| old.claim().history)
        {
            self.map.recovered_tables_version = map.tables.version;
        }
        if self.map.received.replace(map.clone()).is_none_or(|old| old.version != map.version) {
            let mut ranges = map.ranges.clone();
            for owner in self.map.current.iter().flat_map(|old| old.shard_ids()) {
                ranges = ranges.with_opened(owner).unwrap_or(ranges);
            }
            for (shard, said) in std::mem::take(&mut self.map.unexplained) {
                ranges = ranges.after_split(shard, said).unwrap_or(ranges);
            }
            self.map.declines.clear();
            self.entries.follow(&map);
            self.route_by(ranges);
        }
        true
    }
}
