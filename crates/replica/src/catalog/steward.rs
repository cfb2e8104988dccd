//! The catalog's leader at work: it notes who is alive, and repairs and balances placement.
//!
//! It only sets targets. Each group's own leader gets there one safe step at a time, so a mistake here can
//! cost time, but no data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::peer::{Announcement, Note};
use embedps_protocol::{
    Address, Change, ClusterMap, Decline, Membership, NodeState, Progress, RestoreStep, ShardId, Shortfall,
    Time,
};

use super::placement::{Balancer, Facts, Heat, Planner};
use super::reservations::Reservations;
use super::roster::Roster;
use super::{FormerNodes, Records, Splits, splits};
use crate::context::{Env, Outbox};

pub(crate) struct Steward {
    roster: Roster,
    last_decided: Time,
    /// When a restore last said that it goes on.
    /// By their keys.
    restores_heard: BTreeMap<u64, Time>,
    groups: BTreeMap<ShardId, Membership>,
    /// What the shards' leaders have reported since they were last recorded.
    progress: BTreeMap<ShardId, Progress>,
    heat: Heat,
    balancer: Balancer,
    planner: Planner,
    next_sample: Time,
    /// A node has named a file system since their nodes were last counted. A small one can fill up before the next sample.
    has_new_disks: bool,
    /// When the nodes that have not been heard are next called on.
    next_call: Time,
    /// A version of the map and the facts, for which there was nothing to do.
    settled: (u64, Facts),
    shortfall: Option<Shortfall>,
    reservations: Reservations,
    splits: Splits,
}

impl Steward {
    pub(crate) fn new(now: Time) -> Self {
        Self {
            roster: Roster::new(now),
            last_decided: now,
            restores_heard: BTreeMap::new(),
            groups: BTreeMap::new(),
            progress: BTreeMap::new(),
            heat: Heat::default(),
            balancer: Balancer::default(),
            planner: Planner::default(),
            has_new_disks: false,
            next_sample: now,
            next_call: now,
            settled: Default::default(),
            shortfall: None,
            reservations: Reservations::default(),
            splits: Splits::default(),
        }
    }

    pub(crate) fn hear(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        map: &ClusterMap,
        node: &Address,
        mut said: Announcement,
    ) {
        // Another leader of the catalog is deposed, or one of former members.
        said.groups.retain(|(shard, _)| *shard != ShardId::CATALOG || *node == env.address);
        self.groups.extend(std::mem::take(&mut said.groups));
        let holds_silences = !said.silences.is_empty();
        self.has_new_disks |= self.roster.said(node).and_then(|it| it.file_system) != said.file_system;
        self.roster.hear(env, map, node, said);
        let is_member = map.catalog.members.members().any(|member| member.node == *node);
        let silences = if is_member { self.roster.silences(env, map) } else { Vec::new() };
        if holds_silences || !silences.is_empty() {
            out.send(node, Note::Silences(silences));
        }
    }

    pub(crate) fn hear_progress(&mut self, shard: ShardId, progress: Progress) {
        self.progress.insert(shard, progress);
    }

    /// What the catalog should record, if anything.
    pub(crate) fn take_progress(&mut self) -> Option<Vec<(ShardId, Progress)>> {
        (!self.progress.is_empty()).then(|| std::mem::take(&mut self.progress).into_iter().collect())
    }

    pub(super) fn hear_restore(&mut self, now: Time, key: u64) {
        self.restores_heard.entry(key).and_modify(|heard| *heard = now);
    }

    pub(super) fn reservations(&mut self) -> (&mut Reservations, &Roster) {
        (&mut self.reservations, &self.roster)
    }

    pub(crate) fn shortfall(&self) -> Option<Shortfall> {
        self.shortfall.clone()
    }

    /// See [`Announcement::pinned_tables`].
    pub(super) fn is_pinned(&self, env: &Env, map: &ClusterMap, table: embedps_table::TableId) -> bool {
        self.roster.up(env, map).any(|(_, said)| said.pinned_tables.contains(&table))
    }

    pub(crate) fn split_hold_up(&self) -> Option<String> {
        self.splits.hold_up()
    }

    pub(super) fn hear_split_order(&mut self) {
        self.splits.hear_order();
    }

    /// See [`embedps_protocol::NodeReport::heard`].
    pub(crate) fn heard(&self, env: &Env) -> BTreeMap<Address, Duration> {
        let map = env.map.as_ref().filter(|map| !self.roster.awaits_sizes(env, map));
        map.map(|map| self.roster.ages(env.now, map)).unwrap_or_default()
    }

    fn has_heard_enough(&self, env: &Env, map: &ClusterMap, facts: &Facts) -> bool {
        self.roster.knows_who_is_up(env, map) || map.nodes.keys().all(|it| facts.up.contains_key(it))
    }

    /// Why there may not be so many shards, or why that cannot be said now.
    pub(super) fn object_to_split(
        &self,
        env: &Env,
        map: &ClusterMap,
        shards: u32,
    ) -> Option<Result<String, Decline>> {
        let facts = self.facts(env, map);
        if !self.has_heard_enough(env, map, &facts) {
            return Some(Err(Decline::Busy));
        }
        splits::objection(map, &facts, &self.planner, shards).err().map(Ok)
    }

    /// Why the nodes may not be drained, or why that cannot be said now.
    pub(super) fn object_to_drain(
        &mut self,
        env: &Env,
        map: &ClusterMap,
        nodes: &BTreeSet<Address>,
    ) -> Option<Result<String, Decline>> {
        let is_active = |node: &&Address| map.nodes.get(node).is_some_and(|it| it.state == NodeState::Active);
        nodes.iter().find(is_active)?;
        let facts = self.facts(env, map);
        if !self.has_heard_enough(env, map, &facts) {
            return Some(Err(Decline::Busy));
        }
        if let Some(why) = map.lacks_nodes_without(nodes, |other| facts.up.contains_key(other)) {
            return Some(Ok(why));
        }
        let mut next = map.clone();
        let drained = next.nodes.iter_mut().filter(|(node, _)| nodes.contains(node));
        drained.for_each(|(_, info)| *info = info.with_state(NodeState::Draining));
        let after = self.planner.shortfall(&next, &facts)?;
        (self.planner.shortfall(map, &facts).as_ref() != Some(&after)).then(|| {
            let why = format!(
                "the replicas of {} do not fit on the other nodes, counting the drains and repairs that are \
                 under way. {}",
                Address::name_all(nodes),
                after.remedy()
            );
            self.reservations.refuse_drain(env, map, nodes, why)
        })
    }

    /// Returns whether it is time to decide, which it is once in each period of announcements.
    pub(crate) fn tick(&mut self, env: &Env) -> bool {
        if env.now - self.last_decided < env.limits.announce {
            return false;
        }
        if env.now - std::mem::replace(&mut self.last_decided, env.now) > env.limits.announce * 2 {
            self.roster.listen_anew(env.now);
        }
        true
    }

    /// No change of `map` may be under way. `unfit_restore` is one for which a node has no memory.
    pub(crate) fn decide(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        map: &ClusterMap,
        (former, records): (&FormerNodes, &Records),
        unfit_restore: Option<u64>,
    ) -> Vec<Change> {
        self.call_on_the_unheard(env, out, map, former);
        self.weigh(env, out, map);
        let facts = self.facts(env, map);
        let mut changes = Vec::new();
        for (shard, members) in std::mem::take(&mut self.groups) {
            if map.placement(shard).is_some_and(|placement| members.is_newer_than(&placement.members)) {
                changes.push(Change::Members(shard, members));
            }
        }
        changes.extend(self.roster.judge_the_heard(env, out, map, &facts, former));
        changes.extend(self.roster.judge_the_silent(env, map));
        changes.extend(self.judge_restores(env, map, unfit_restore));
        changes.extend(self.splits.settle(env, out, map, &self.roster, &facts));
        if map.splitting.wanted_shards == 0 {
            self.splits.rest();
        } else if self.has_heard_enough(env, map, &facts) {
            let mut next = map.clone();
            changes.iter().for_each(|change| next.edit(change));
            changes.extend(self.splits.begin(
                env,
                &next,
                records,
                (&mut self.roster, &facts),
                &mut self.planner,
            ));
        }

        let is_settled =
            changes.is_empty() && self.settled.0 == map.version && facts.is_like(&self.settled.1, map);
        if self.roster.knows_who_is_up(env, map) && !is_settled {
            let mut next = map.clone();
            changes.iter().for_each(|change| next.edit(change));
            changes.extend(self.planner.plan(&next, &facts));
            // It looks at every move that is still to come, which is not worth doing while they go well.
            if changes.is_empty() || self.shortfall.is_some() {
                // The operator should know beforehand if an absent zone could not be rebuilt.
                let overdue = next.nodes.iter_mut().filter(|(node, _)| facts.overdue.contains(node));
                overdue.for_each(|(_, info)| *info = info.with_state(NodeState::Dead));
                self.shortfall = self.planner.shortfall(&next, &facts);
            }
            if changes.is_empty() && !self.planner.has_put_off() {
                self.settled = (map.version, facts);
            }
        }
        changes
    }

    /// A silent node may know only of a catalog that has since moved, or been recovered elsewhere. It may have
    /// returned with that one, and then listens only for a moment: see `trust/arrival.rs`.
    fn call_on_the_unheard(&mut self, env: &Env, out: &mut Outbox, map: &ClusterMap, former: &FormerNodes) {
        if env.now >= self.next_call {
            let period = env.announce_period(map.nodes.len());
            self.next_call = env.now + period;
            let unheard =
                map.nodes.keys().filter(|node| self.roster.is_unheard_for(env.now, period * 2, node));
            unheard.for_each(|node| out.send(node, Note::Welcome { leads: true }));
        }
        former.iter().for_each(|node| out.send(node, Note::Welcome { leads: true }));
    }

    fn facts(&self, env: &Env, map: &ClusterMap) -> Facts {
        Facts { advice: self.balancer.advice(), ..self.roster.facts(env, map, self.heat.weights()) }
    }

    /// Samples the loads of shards and nodes once in each period of announcements.
    fn weigh(&mut self, env: &Env, out: &mut Outbox, map: &ClusterMap) {
        if std::mem::take(&mut self.has_new_disks) || env.now >= self.next_sample {
            for (node, others) in super::shared_disks::corrections(env, map, &self.roster) {
                out.send(node, Note::DiskSharers(others));
            }
        }
        if env.now >= self.next_sample {
            let period = env.announce_period(map.nodes.len());
            self.next_sample = env.now + period;
            let mut sums = vec![0; map.shards.len()];
            for (shard, rows_per_s) in self.roster.up(env, map).flat_map(|(_, said)| &said.loads) {
                sums.get_mut(shard.0 as usize).into_iter().for_each(|sum| *sum += u64::from(*rows_per_s));
            }
            self.heat.sample(&without_idlers(map, &sums), env.limits.hot_rows_per_s);
            if self.roster.knows_who_is_up(env, map) {
                for (node, relief) in self.balancer.sample(map, self.roster.up(env, map), period) {
                    out.send(node, Note::Relief(relief));
                }
            }
        }
    }

    /// Frees what a restore has loaded, if it was interrupted or is in the way of pushes.
    fn judge_restores(&mut self, env: &Env, map: &ClusterMap, unfit: Option<u64>) -> Option<Change> {
        let keys = map.tables.tables.iter().filter_map(|table| table.staged);
        let heard = |key| (key, self.restores_heard.get(&key).copied().unwrap_or(env.now));
        self.restores_heard = keys.map(heard).collect();
        let (&key, &heard) =
            self.restores_heard.iter().min_by_key(|(key, heard)| (unfit != Some(**key), **heard))?;
        if unfit == Some(key) {
            tracing::warn!("a node has no memory for a restore; dropping what it has loaded");
        } else if env.now - heard.max(self.roster.listening_since()) > map.settings.lease() {
            tracing::warn!("a restore has fallen silent; dropping what it has loaded");
        } else {
            return None;
        }
        Some(Change::Restore(RestoreStep::Abandon { key }))
    }
}

/// Heat goes by the median shard, so those that own no range count as that.
fn without_idlers(map: &ClusterMap, loads: &[u64]) -> Vec<u64> {
    let mut of_owners = Vec::from_iter(map.shard_ids().map(|shard| loads[shard.0 as usize]));
    of_owners.sort_unstable();
    let median = of_owners.get(of_owners.len() / 2).copied().unwrap_or(0);
    (0..).zip(loads).map(|(shard, load)| map.ranges.of(ShardId(shard)).map_or(median, |_| *load)).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embedps_protocol::{ClusterId, Durability, NodeInfo, Settings};

    use super::*;
    use crate::Limits;
    use crate::catalog::first_map;

    const GRACE: Duration = Duration::from_secs(10);

    /// Hears all of four nodes but "a", pauses once if asked to, and returns when it gave "a" up, and the map then.
    fn outlive_a(pause: Duration) -> (Duration, ClusterMap) {
        let names = ["a:1", "b:1", "c:1", "d:1"].map(Address::from);
        let nodes = names.iter().map(|it| (it.clone(), NodeInfo::new(String::new(), 1 << 30))).collect();
        let settings = Settings { shards: 4, replicas: 3, durability: Durability::Disk, grace: GRACE };
        let mut nonces = 1..;
        let mut map =
            first_map(ClusterId(1), nodes, &Default::default(), settings, || nonces.next().unwrap());
        let mut env = Env::new(names[1].clone(), Limits::default(), Time::default());
        let (mut out, mut steward) = (Outbox::new(&env.limits), Steward::new(env.now));
        env.now = env.now + pause;
        for _ in 0..1000 {
            env.now = env.now + env.limits.announce;
            for node in &names[1..] {
                let said = Announcement {
                    limit_bytes: 1 << 30,
                    led: map.shard_ids().collect(),
                    ..Default::default()
                };
                steward.hear(&env, &mut out, &map, node, said);
            }
            assert!(steward.tick(&env));
            steward
                .decide(&env, &mut out, &map, (&FormerNodes::default(), &Records::default()), None)
                .iter()
                .for_each(|it| map.edit(it));
            if map.nodes[&names[0]].state == NodeState::Dead {
                break;
            }
        }
        (env.now - Time::default(), map)
    }

    #[test]
    fn a_node_that_is_silent_for_the_grace_period_is_replaced() {
        let (took, map) = outlive_a(Duration::ZERO);
        assert_eq!(took, GRACE + Limits::default().announce);
        assert!(
            map.shards.iter().any(|it| it.members.members().any(|member| !it.target.contains(&member.node)))
        );
    }

    #[test]
    fn its_own_pause_counts_against_nobody() {
        assert!(outlive_a(GRACE * 3).0 > GRACE * 4);
    }
}
