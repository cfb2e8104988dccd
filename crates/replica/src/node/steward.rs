//! The catalog's leader at work: it notes who is alive, and repairs and balances placement.
//!
//! It only sets targets. Each group's own leader gets there one safe step at a time, so a mistake here can
//! cost time, but no data.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::peer::{Announcement, Note};
use embedps_protocol::{
    Address, Change, ClusterMap, Decline, Membership, NodeInfo, NodeState, Progress, RestoreStep, ShardId,
    Shortfall, Time,
};
use embedps_table::TableSpec;

use super::Node;
use super::discovery::grace;
use crate::catalog::placement::{self, Facts, Heat, Quarantine, Usage};
use crate::catalog::{EarlierSilences, FormerNodes, NewCounts};
use crate::context::Context;

pub(super) struct Steward {
    /// Silence counts only from here, when this node began to listen without a break.
    since: Time,
    earlier: EarlierSilences,
    /// When a node last said that the group has a leader.
    led: BTreeMap<ShardId, Time>,
    last_decided: Time,
    /// When a restore last said that it goes on.
    restore_heard: Time,
    heard: BTreeMap<Address, Heard>,
    groups: BTreeMap<ShardId, Membership>,
    /// What the shards' leaders have reported since they were last recorded.
    pub(super) progress: BTreeMap<ShardId, Progress>,
    heat: Heat,
    quarantine: Quarantine,
    next_sample: Time,
    /// When the nodes that have not been heard are next called on.
    next_call: Time,
    /// A version of the map, and the facts, for which there was nothing to do.
    settled: (u64, Facts),
    shortfall: Option<Shortfall>,
    new_counts: NewCounts,
}

struct Heard {
    /// When the node last announced itself, and what.
    at: Time,
    said: Announcement,
    /// When it last ended a silence as long as the grace period, unless that was before this leader's time.
    returned: Option<Time>,
}

impl Steward {
    pub(super) fn hear(&mut self, now: Time, map: &ClusterMap, node: &Address, mut said: Announcement) {
        for (other, silent) in std::mem::take(&mut said.silences) {
            if map.nodes.contains_key(&other) && self.last_heard(&other).is_none() {
                self.earlier.hear_of(other, silent, now - self.since);
            }
        }
        self.earlier.forget(node);
        let led = said.led.iter().filter(|shard| map.placement(**shard).is_some());
        self.led.extend(led.map(|shard| (*shard, now)));
        self.groups.extend(std::mem::take(&mut said.groups));
        let returned = self.heard.get(node).and_then(|heard| heard.returned);
        self.heard.insert(node.clone(), Heard { at: now, said, returned });
    }

    fn last_heard(&self, node: &Address) -> Option<Time> {
        self.heard.get(node).map(|heard| heard.at).filter(|at| *at >= self.since)
    }

    fn silence(&self, now: Time, node: &Address) -> Duration {
        let unheard = || (now - self.since).saturating_add(self.earlier.of(node));
        self.last_heard(node).map_or_else(unheard, |at| now - at)
    }

    /// Of the nodes that are down and not yet given up, for the next leader.
    pub(super) fn silences(&self, cx: &Context, map: &ClusterMap) -> Vec<(Address, Duration)> {
        let active = map.nodes.iter().filter(|(_, info)| info.state == NodeState::Active);
        let silences = active.map(|(node, _)| (node, self.silence(cx.now, node)));
        let down = silences.filter(|(_, silent)| *silent > cx.down_after(map.nodes.len()));
        down.map(|(node, silent)| (node.clone(), silent)).collect()
    }

    pub(super) fn hear_restore(&mut self, now: Time) {
        self.restore_heard = now;
    }

    pub(super) fn hear_drop(&mut self, cx: &Context, map: &ClusterMap) {
        self.new_counts.note_drop(cx.now, cx.down_after(map.nodes.len()));
    }

    /// See [`NewCounts::admit`]. A node that is down will be as full as it was.
    pub(super) fn admit_counts(
        &mut self,
        cx: &Context,
        map: &ClusterMap,
        spec: &TableSpec,
    ) -> Result<Result<(), String>, Decline> {
        let used_bytes = |node: &Address| Some(self.heard.get(node)?.said.used_bytes);
        self.new_counts.admit((cx.now, cx.down_after(map.nodes.len())), map, spec, used_bytes)
    }

    /// Frees what a restore has loaded, if it was interrupted or is in the way of pushes.
    fn judge_the_restore(&self, cx: &Context, map: &ClusterMap) -> Option<Change> {
        let key = map.tables.tables.iter().find_map(|table| table.staged)?;
        if cx.memory.unfit_restore == Some(key) {
            tracing::warn!("a node has no memory for a restore; dropping what it has loaded");
        } else if cx.now - self.restore_heard.max(self.since) > map.settings.lease() {
            tracing::warn!("a restore has fallen silent; dropping what it has loaded");
        } else {
            return None;
        }
        Some(Change::Restore(RestoreStep::Abandon { key }))
    }

    pub(super) fn shortfall(&self) -> Option<Shortfall> {
        self.shortfall.clone()
    }

    /// Until every node has had time to find this leader, the ones that are up are not known.
    fn knows_who_is_up(&self, cx: &Context, map: &ClusterMap) -> bool {
        cx.now - self.since >= cx.down_after(map.nodes.len())
    }

    fn facts(&self, cx: &Context, map: &ClusterMap) -> Facts {
        let mut facts = Facts { weights: self.heat.weights(), ..Facts::default() };
        for (node, Heard { said, .. }) in self.up(cx, map) {
            let usage = Usage { used_bytes: said.used_bytes, sizes: said.sizes.clone() };
            facts.up.insert(node.clone(), usage);
            facts.stalled.extend(said.stalled.iter().cloned());
        }
        let is_recent = |at: &Time| cx.now - *at <= cx.down_after(map.nodes.len());
        // An election is no reason to plan otherwise, and nor is a leader of the catalog that has heard too little.
        let is_led = |shard: &ShardId| is_recent(self.led.get(shard).unwrap_or(&self.since).max(&self.since));
        facts.leaderless = map.shard_ids().filter(|shard| !is_led(shard)).collect();
        facts
    }

    fn up(&self, cx: &Context, map: &ClusterMap) -> impl Iterator<Item = (&Address, &Heard)> + use<'_> {
        let (now, down_after) = (cx.now, cx.down_after(map.nodes.len()));
        self.heard.iter().filter(move |(_, heard)| now - heard.at <= down_after)
    }

    /// Samples the shards' loads once in each period of announcements.
    fn weigh(&mut self, cx: &Context, map: &ClusterMap) {
        if cx.now >= self.next_sample {
            self.next_sample = cx.now + cx.announce_period(map.nodes.len());
            let mut sums = vec![0; map.shards.len()];
            for (shard, rows_per_s) in self.up(cx, map).flat_map(|(_, heard)| &heard.said.loads) {
                sums.get_mut(shard.0 as usize).into_iter().for_each(|sum| *sum += u64::from(*rows_per_s));
            }
            self.heat.sample(&sums, cx.limits.hot_rows_per_s);
        }
    }

    fn decide(&mut self, cx: &mut Context, map: &ClusterMap, former: &FormerNodes) -> Vec<Change> {
        self.weigh(cx, map);
        let facts = self.facts(cx, map);
        let mut changes = Vec::new();
        for (shard, members) in std::mem::take(&mut self.groups) {
            if map.placement(shard).is_some_and(|placement| members.is_newer_than(&placement.members)) {
                changes.push(Change::Members(shard, members));
            }
        }
        changes.extend(self.judge_the_heard(cx, map, &facts, former));
        changes.extend(self.judge_the_silent(cx, map));
        changes.extend(self.judge_the_restore(cx, map));

        let is_settled =
            changes.is_empty() && self.settled.0 == map.version && facts.is_like(&self.settled.1, map);
        if self.knows_who_is_up(cx, map) && !is_settled {
            let mut next = map.clone();
            changes.iter().for_each(|change| next.edit(change));
            changes.extend(placement::plan(&next, &facts));
            // It looks at every move that is still to come, which is not worth doing while they go well.
            if changes.is_empty() || self.shortfall.is_some() {
                self.shortfall = placement::shortfall(&next, &facts);
            }
            if changes.is_empty() {
                self.settled = (map.version, facts);
            }
        }
        changes
    }

    fn judge_the_heard(
        &mut self,
        cx: &mut Context,
        map: &ClusterMap,
        facts: &Facts,
        former: &FormerNodes,
    ) -> Vec<Change> {
        let grace = grace(cx, map);
        let blamed: BTreeSet<_> = facts.to_blame(map).collect();
        let mut changes = Vec::new();
        for (node, heard) in self.heard.iter_mut().filter(|(node, _)| facts.up.contains_key(node)) {
            let (known, said) = (map.nodes.get(node), &heard.said);
            let mut info = NodeInfo::new(said.zone.clone(), said.limit_bytes);
            match known {
                Some(known) if known.state != NodeState::Dead => {
                    (info.state, info.founder) = (known.state, known.founder);
                    // What its replicas missed while it was dead is no fault of the node that has returned.
                    let is_blamed =
                        blamed.contains(node) && heard.returned.is_none_or(|at| cx.now - at > grace);
                    info.stalled = match known.stalled {
                        true => self.quarantine.holds(cx.now, grace, node, is_blamed, said.working_for),
                        false => is_blamed && !map.repairs_paused,
                    };
                    if info.stalled && !known.stalled {
                        tracing::warn!(%node, ?grace, "a replica has lagged and gained nothing; rebuilding it elsewhere");
                        cx.cover("node with a stalled replica");
                        self.quarantine.begin(cx.now, grace, node);
                    } else if known.stalled && !info.stalled {
                        tracing::info!(%node, "the node works again, and may be given replicas");
                    }
                }
                // Whoever finds it running would stop it, and must not take a majority with it.
                None if said.found_replicas && former.was_drained(node) => {
                    tracing::warn!(%node, "a drained node has returned on an old disk; stop it, or run `embedps drain --undo`");
                    info.state = NodeState::Draining;
                }
                _ => {
                    tracing::info!(%node, "a node has joined or returned");
                    heard.returned = Some(cx.now);
                }
            }
            if known != Some(&info) {
                changes.push(Change::Node(node.clone(), Some(info)));
            }
        }
        changes
    }

    fn judge_the_silent(&mut self, cx: &Context, map: &ClusterMap) -> Vec<Change> {
        let grace = grace(cx, map);
        self.heard.retain(|node, heard| cx.now - heard.at <= grace || map.nodes.contains_key(node));
        let is_gone = |node| self.knows_who_is_up(cx, map) && self.silence(cx.now, node) > grace;
        let mut changes = Vec::new();
        for (node, info) in map.nodes.iter().filter(|(node, _)| is_gone(node)) {
            if info.state == NodeState::Active && !map.repairs_paused {
                tracing::warn!(%node, ?grace, "silent for the grace period; rebuilding its replicas elsewhere");
                let info = NodeInfo { state: NodeState::Dead, ..info.clone() };
                changes.push(Change::Node(node.clone(), Some(info)));
            } else if info.state != NodeState::Active && is_empty(map, node) {
                changes.push(Change::Node(node.clone(), None));
            }
        }
        changes
    }
}

pub(super) fn is_empty(map: &ClusterMap, node: &Address) -> bool {
    map.placements().all(|(_, placement)| {
        !placement.target.contains(node) && placement.members.members().all(|member| member.node != *node)
    })
}

impl Node {
    /// Why the node may not be drained, or why that cannot be said now. Only the catalog's leader can object.
    pub(super) fn object_to_drain(&self, node: &Address) -> Option<Result<String, Decline>> {
        let catalog = self.replicas.get(&ShardId::CATALOG).filter(|catalog| catalog.is_leader())?;
        // A change that is still in the log, or waits to get there, may be another drain.
        let settled = catalog.settled_map().filter(|_| !catalog.has_waiting_requests());
        let Some((steward, map)) = self.steward.as_ref().zip(settled) else {
            return Some(Err(Decline::Busy));
        };
        let info = map.nodes.get(node).filter(|info| info.state == NodeState::Active)?;
        let facts = steward.facts(&self.cx, map);
        if !steward.knows_who_is_up(&self.cx, map) && map.nodes.keys().any(|it| !facts.up.contains_key(it)) {
            return Some(Err(Decline::Busy));
        }
        if let Some(why) = map.lacks_nodes_without(node, |other| facts.up.contains_key(other)) {
            return Some(Ok(why));
        }
        let mut next = map.clone();
        next.edit(&Change::Node(node.clone(), Some(NodeInfo { state: NodeState::Draining, ..info.clone() })));
        let after = placement::shortfall(&next, &facts)?;
        (placement::shortfall(map, &facts).as_ref() != Some(&after)).then(|| {
            Ok(format!(
                "the replicas of {node} do not fit on the other nodes, counting the drains and repairs that are \
                 under way. {}",
                after.remedy()
            ))
        })
    }

    pub(super) fn tend_cluster(&mut self) {
        let cx = &mut self.cx;
        let Some(catalog) = self.replicas.get_mut(&ShardId::CATALOG).filter(|catalog| catalog.is_leader())
        else {
            self.steward = None;
            return;
        };
        let steward = self.steward.get_or_insert_with(|| Steward {
            since: cx.now,
            earlier: EarlierSilences::default(),
            led: BTreeMap::new(),
            last_decided: cx.now,
            restore_heard: cx.now,
            heard: BTreeMap::new(),
            groups: BTreeMap::new(),
            progress: BTreeMap::new(),
            quarantine: Quarantine::default(),
            shortfall: None,
            new_counts: NewCounts::default(),
            heat: Heat::default(),
            next_sample: cx.now,
            next_call: cx.now,
            settled: Default::default(),
        });
        if cx.now - steward.last_decided < cx.limits.announce {
            return;
        }
        // After a pause of this node, the others' silence is its own fault.
        if cx.now - std::mem::replace(&mut steward.last_decided, cx.now) > cx.limits.announce * 2 {
            steward.since = cx.now;
        }
        if let Some(map) = catalog.settled_map() {
            // A silent node may know only of a catalog that has since moved, or been recovered elsewhere. It may have
            // returned with that one, and then listens only for a moment: see `trust/arrival.rs`.
            if cx.now >= steward.next_call {
                let (now, period) = (cx.now, cx.announce_period(map.nodes.len()));
                steward.next_call = now + period;
                let is_unheard =
                    |node: &&Address| steward.heard.get(node).is_none_or(|it| now - it.at > period * 2);
                let unheard = map.nodes.keys().filter(is_unheard);
                unheard.for_each(|node| cx.send(node, Note::Welcome { leads: true }));
            }
            catalog.former_nodes().iter().for_each(|node| cx.send(node, Note::Welcome { leads: true }));
            let changes = steward.decide(cx, map, catalog.former_nodes());
            if !changes.is_empty() {
                catalog.change_map(cx, changes);
            }
            if !steward.progress.is_empty() && !cx.disk.log_full {
                catalog.record(cx, std::mem::take(&mut steward.progress).into_iter().collect());
            }
        }
    }
}
