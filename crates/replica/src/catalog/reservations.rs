//! The account from which the catalog's leader reserves memory, for tables that are created, altered, restored or cloned.
//!
//! No push to a reserved table is refused, so nothing may be reserved twice. A node uses what it has announced, what the
//! replicas that it is still loading or copying will take, and what has been reserved too lately to show in that.
//!
//! A refusal is final, so it never rests on an announcement from before the request, or from before a drop.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, ClusterMap, Decline, ShardId, Team, Time};
use embedps_table::{Portion, Table, TableId, TableSpec};

use super::roster::Roster;
use super::table_room::{
    MIN_ROOM_BYTES, REMEDY, check_capacities, check_counts, check_definition, check_disks, homes, nodes,
    set_aside_bytes,
};
use crate::ConnectionId;
use crate::context::Env;

/// So many requests at once may wait for newer announcements.
const MAX_WAITING: usize = 1 << 16;

/// Declines until it can tell, and then says why something does not fit, if it does not.
pub(super) type Verdict = Result<Result<(), String>, Decline>;

/// What the leader knows as it decides on one request.
#[derive(Clone, Copy)]
pub(super) struct Case<'a> {
    pub(super) env: &'a Env,
    pub(super) map: &'a ClusterMap,
    pub(super) roster: &'a Roster,
    pub(super) connection: ConnectionId,
    /// About what one replica of each shard holds of a table, in all, by each of this node's replicas.
    pub(super) table_bytes: &'a dyn Fn(TableId) -> Vec<u64>,
}

#[derive(Default)]
pub(super) struct Reservations {
    /// Those that the announcements may not show yet. They go by name, since all workers of a job ask for the same table at once.
    pending: BTreeMap<String, Reservation>,
    /// From then on the announcements show all that has been reserved and freed.
    shown_at: Time,
    /// The tables' version at the last reservation, and the key of its restore.
    last: Option<(u64, Option<u64>)>,
    /// When each request was first found not to fit.
    waiting: BTreeMap<Waiter, Time>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    Table(ConnectionId, String),
    /// A command may connect anew for each try.
    Drain(BTreeSet<Address>),
}

/// The sizes are of one replica of each shard.
#[derive(Clone, Copy)]
struct Reservation {
    spec: TableSpec,
    /// The table that has its name so far, and what that holds. Its room passes to this one.
    former: Option<(TableSpec, u64)>,
    /// What a restore has loaded.
    staged_bytes: u64,
}

impl Reservation {
    fn new(case: Case, name: &str, spec: TableSpec) -> Self {
        let former = case.map.tables.named(name).map(|table| (table.spec, case.held_bytes(table.id)));
        Self { spec, former, staged_bytes: 0 }
    }

    fn had_bytes(&self, portion: Portion) -> u64 {
        let former = self.former.map(|(spec, bytes)| set_aside_bytes(&spec, portion).max(portion.of(bytes)));
        former.unwrap_or(0).saturating_add(portion.of(self.staged_bytes))
    }

    fn added_bytes(&self, portion: Portion) -> u64 {
        set_aside_bytes(&self.spec, portion).saturating_sub(self.had_bytes(portion))
    }
}

impl Reservations {
    /// The table of this name is dropped or made smaller.
    pub(super) fn free(&mut self, env: &Env, map: &ClusterMap, name: Option<&str>) {
        self.pending.retain(|other, _| env.now < self.shown_at && Some(&**other) != name);
        self.shown_at = env.now + env.down_after(map.nodes.len());
    }

    /// Lets the table of this name, new or not, have this definition.
    pub(super) fn define(&mut self, case: Case, name: &str, spec: &TableSpec) -> Verdict {
        let (Case { env, map, .. }, own) = (case, Reservation::new(case, name, *spec));
        if own.added_bytes(Portion::ALL) == 0 {
            if own.former.is_some_and(|(old, _)| !old.has_layout_of(spec)) {
                self.free(env, map, None);
                self.pending.entry(name.into()).and_modify(|earlier| earlier.spec = *spec);
            }
            return Ok(Ok(()));
        }
        self.pending.retain(|_, _| env.now < self.shown_at);
        let mut all = BTreeMap::from_iter(map.tables.visible().map(|table| (&*table.name, &table.spec)));
        all.extend(self.pending.iter().map(|(name, it)| (&**name, &it.spec)).chain([(name, spec)]));
        let count_bytes = spec.admission.map_or(0, |_| all.into_values().map(TableSpec::count_bytes).sum());
        match check_counts(map, count_bytes).and_then(|()| check_definition(map, name, spec)) {
            Ok(()) => self.reserve(case, [(name.into(), own)].into(), None),
            refusal => Ok(refusal),
        }
    }

    /// Lets a restore or a clone put its tables in place. Until then they reserve nothing, since they give way to pushes.
    /// The map must have all earlier changes.
    pub(super) fn place(&mut self, case: Case, key: u64, team: Team) -> Verdict {
        let (Case { env, map, .. }, staged) = (case, || case.map.tables.staged_by(key));
        let own = BTreeMap::from_iter(staged().map(|table| {
            let staged_bytes = table.spec.capacity.map_or(u64::MAX, |_| case.held_bytes(table.id));
            (
                table.name.clone(),
                Reservation { staged_bytes, ..Reservation::new(case, &table.name, table.spec) },
            )
        }));
        let is_overtaken = self.last.is_some_and(|(version, last_key)| {
            last_key != Some(key) && staged().any(|table| table.id.0 <= version)
        });
        if own.values().all(|it| it.added_bytes(Portion::ALL) == 0) {
            self.free(env, map, None);
            return Ok(Ok(()));
        }
        let kept = map.tables.visible().filter(|table| !own.contains_key(&table.name));
        if let Err(why) = check_capacities(map, kept.chain(staged()).map(|table| &table.spec)) {
            return Ok(Err(why));
        }
        self.pending.retain(|_, _| env.now < self.shown_at);
        // A team's client is not trusted to have asked.
        if is_overtaken || team != Team::UNCONFINED {
            return self.reserve(case, own, Some(key));
        }
        // It has just asked the nodes itself, and only it knows whether it may use the room that is kept for backups.
        self.book(case, own, Some(key));
        Ok(Ok(()))
    }

    fn reserve(&mut self, case: Case, own: BTreeMap<String, Reservation>, key: Option<u64>) -> Verdict {
        let others = || self.pending.iter().filter(|(name, _)| !own.contains_key(*name));
        let bytes = |portion| others().chain(&own).map(|(_, it)| it.added_bytes(portion)).sum();
        let verdict = case.check(bytes, own.values().any(|it| it.spec.capacity.is_some()))?;

        let verdict = self.finally(case, own.keys().next().cloned().unwrap_or_default(), verdict)?;
        if verdict.is_ok() {
            self.book(case, own, key);
        }
        Ok(verdict)
    }

    /// Whether the rows that a restore or a clone has loaded leave every node room for others' pushes. While they are staged
    /// they give way to those, and may lie beyond a node's limit.
    pub(super) fn admit_rows(&mut self, case: Case, key: u64) -> Verdict {
        let Case { env, map, roster, .. } = case;
        let staged = || map.tables.staged_by(key);
        let bytes = |table: &Table| case.held_bytes(table.id).max(table.spec.reserved_bytes(Portion::ALL));
        let loaded_bytes: u64 = staged().map(|table| case.held_bytes(table.id)).sum();
        let freed_bytes: u64 = staged().filter_map(|table| map.tables.named(&table.name)).map(bytes).sum();
        if loaded_bytes <= freed_bytes {
            return Ok(Ok(()));
        } else if roster.awaits_sizes(env, map) {
            return Err(Decline::Busy);
        }
        let up = BTreeMap::from_iter(roster.up(env, map));
        let overfilled = nodes(map, |portion| portion.of(freed_bytes)).find_map(|(node, limit_bytes, (_, own_bytes))| {
            let used_bytes = up.get(node)?.used_bytes.saturating_sub(own_bytes);
            (used_bytes >= limit_bytes).then(|| {
                format!(
                    "{node} would use {} MiB with their rows, and has {} MiB for rows; drop a table, add nodes or raise --memory-limit",
                    used_bytes.div_ceil(1 << 20),
                    limit_bytes >> 20
                )
            })
        });
        // No table has an empty name.
        self.finally(case, String::new(), overfilled.map_or(Ok(()), Err))
    }

    /// Holds a refusal of the request about this name back, until the announcements are newer than the request.
    fn finally(&mut self, case: Case, name: String, verdict: Result<(), String>) -> Verdict {
        self.hold_back(case.env, case.map, Waiter::Table(case.connection, name), verdict)
    }

    /// Likewise for a drain, since a node may just have handed a replica over.
    pub(super) fn refuse_drain(
        &mut self,
        env: &Env,
        map: &ClusterMap,
        nodes: &BTreeSet<Address>,
        why: String,
    ) -> Result<String, Decline> {
        self.hold_back(env, map, Waiter::Drain(nodes.clone()), Err(why.clone())).map(|_| why)
    }

    fn hold_back(
        &mut self,
        env: &Env,
        map: &ClusterMap,
        request: Waiter,
        verdict: Result<(), String>,
    ) -> Verdict {
        self.waiting.retain(|_, since| env.now - *since < 4 * env.down_after(map.nodes.len()));
        let since = self.waiting.remove(&request).unwrap_or(env.now);
        let is_early = env.now - since < 2 * env.announce_period(map.nodes.len());
        if verdict.is_err() && (env.now < self.shown_at || is_early) && self.waiting.len() < MAX_WAITING {
            self.waiting.insert(request, since);
            return Err(Decline::Busy);
        }
        Ok(verdict)
    }

    fn book(&mut self, Case { env, map, .. }: Case, own: BTreeMap<String, Reservation>, key: Option<u64>) {
        for (name, new) in own {
            // The announcements may be from before an earlier change too.
            self.pending
                .entry(name)
                .and_modify(|it| *it = Reservation { former: it.former, ..new })
                .or_insert(new);
        }
        self.shown_at = env.now + env.down_after(map.nodes.len());
        self.last = Some((map.tables.version, key));
    }
}

impl Case<'_> {
    /// The leader may have no rows of its own to judge by.
    fn held_bytes(&self, id: TableId) -> u64 {
        let mut estimates = (self.table_bytes)(id);
        if estimates.is_empty() {
            let all = self
                .map
                .nodes
                .keys()
                .filter_map(|node| self.roster.said(node))
                .flat_map(|it| &it.table_bytes);
            estimates.extend(all.filter(|(table, _)| *table == id).map(|(_, bytes)| bytes));
        }
        estimates.sort_unstable();
        estimates.get(estimates.len() / 2).copied().unwrap_or(0)
    }

    /// Whether so many more `bytes` fit into each replica, which are for rows or only for counts.
    fn check(&self, bytes: impl Fn(Portion) -> u64, has_rows: bool) -> Verdict {
        let Self { env, map, roster, .. } = *self;
        let what = if has_rows { "max_rows" } else { "candidates" };
        let needs_facts = has_rows || nodes(map, &bytes).any(|(.., (_, bytes))| bytes > MIN_ROOM_BYTES);
        if needs_facts && roster.awaits_sizes(env, map) {
            return Err(Decline::Busy);
        }
        let used = self.used_bytes();
        for (node, limit_bytes, (count, needed_bytes)) in nodes(map, &bytes) {
            if needed_bytes <= MIN_ROOM_BYTES {
                continue;
            }
            let used_bytes = used.get(node).copied().unwrap_or(Some(0)).ok_or(Decline::Busy)?;
            let free_bytes = limit_bytes.saturating_sub(used_bytes);
            if needed_bytes > free_bytes {
                return Ok(Err(format!(
                    "its `{what}` would take {} MiB in the {count} replicas of {node}, which has {} MiB free; {REMEDY}",
                    needed_bytes.div_ceil(1 << 20),
                    free_bytes >> 20
                )));
            }
        }
        Ok(if needs_facts { check_disks(map, what, bytes, |node| roster.said(node)) } else { Ok(()) })
    }

    /// What each node uses once it is up and has all its rows. It is `None` while it lacks a shard, and nobody knows the size of any.
    fn used_bytes(&self) -> BTreeMap<&Address, Option<u64>> {
        let Self { env, map, roster, .. } = *self;
        let up = BTreeMap::from_iter(roster.up(env, map));
        // A node that is down may have missed a drop.
        let mut sizes = BTreeMap::<ShardId, (bool, u64)>::new();
        for node in map.nodes.keys() {
            for (shard, bytes) in roster.said(node).into_iter().flat_map(|it| &it.sizes) {
                let best = sizes.entry(*shard).or_default();
                *best = (up.contains_key(node), *bytes).max(*best);
            }
        }
        // A shard without a whole replica may wait for `recover` for hours. IDs are spread evenly, so the others tell its size.
        let in_all = |(shard, (_, bytes)): (&ShardId, &(bool, u64))| {
            let all_bytes = (u128::from(*bytes) << u64::BITS) / map.ranges.of(*shard)?.width();
            Some(u64::try_from(all_bytes).unwrap_or(u64::MAX))
        };
        let all_bytes = sizes.iter().filter_map(in_all).max();
        let mut used = BTreeMap::from_iter(up.iter().map(|(node, said)| (*node, Some(said.used_bytes))));
        for (shard, node) in
            map.shard_ids().flat_map(|shard| homes(map, shard).map(move |node| (shard, node)))
        {
            let own = up.get(node).map(|said| &said.sizes);
            if own.is_none_or(|own| own.binary_search_by_key(&shard, |(shard, _)| *shard).is_err()) {
                let estimate = all_bytes.map(|bytes| map.portion(shard).of(bytes));
                let size =
                    sizes.get(&shard).map(|(_, bytes)| *bytes).or(estimate).or(own.is_none().then_some(0));
                let sum = used.entry(node).or_insert(Some(0));
                *sum = sum.zip(size).map(|(sum, bytes)| sum.saturating_add(bytes));
            }
        }
        used
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    #[test]
    fn a_drain_is_refused_only_on_sizes_from_after_its_request() {
        let (mut env, mut reservations) = (Scene::new().env, Reservations::default());
        let (map, nodes) = (env.map.clone().unwrap(), BTreeSet::from(["a:1".into()]));
        let answers = [(); 3].map(|()| {
            env.now = env.now + env.announce_period(map.nodes.len());
            reservations.refuse_drain(&env, &map, &nodes, "no room".into())
        });
        assert_eq!(answers, [Err(Decline::Busy), Err(Decline::Busy), Ok("no room".into())]);
    }
}
