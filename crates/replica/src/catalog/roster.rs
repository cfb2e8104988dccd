//! Who is up, as far as the catalog's leader has heard, and what the map should therefore say of each node.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embedps_protocol::peer::Announcement;
use embedps_protocol::{Address, Change, ClusterMap, NodeInfo, NodeState, ShardId, Time};

use super::FormerNodes;
use super::absent_zones::AbsentZones;
use super::placement::{Facts, Quarantine, Usage, Weights};
use super::silences::EarlierSilences;
use crate::context::{Env, Outbox};

pub(super) struct Roster {
    /// Silence counts only from here, when this node began to listen without a break.
    since: Time,
    earlier: EarlierSilences,
    /// When a node last said that the group has a leader.
    led: BTreeMap<ShardId, Time>,
    heard: BTreeMap<Address, Heard>,
    quarantine: Quarantine,
    absent_zones: AbsentZones,
}

struct Heard {
    /// When the node last announced itself, and what.
    at: Time,
    said: Announcement,
    /// When it last ended a silence as long as the grace period, or one that began before this leader's time.
    returned: Option<Time>,
}

impl Roster {
    pub(super) fn new(since: Time) -> Self {
        let (earlier, led, heard, quarantine, absent_zones) = Default::default();
        Self { since, earlier, led, heard, quarantine, absent_zones }
    }

    pub(super) fn listening_since(&self) -> Time {
        self.since
    }

    /// After a pause of this node, the others' silence is its own fault.
    pub(super) fn listen_anew(&mut self, now: Time) {
        self.since = now;
    }

    pub(super) fn hear(&mut self, env: &Env, map: &ClusterMap, node: &Address, mut said: Announcement) {
        let now = env.now;
        // Of a silence that began before this leader's time, it may know only the end.
        let long =
            if self.heard.contains_key(node) { env.grace(map) } else { env.down_after(map.nodes.len()) };
        let was_away = self.silence(now, node) > long || self.earlier.has(node);
        let silences = BTreeMap::from_iter(std::mem::take(&mut said.silences));
        if !silences.is_empty() {
            // The zone's return may be what has ended the last leader's time.
            let zones = absent_zones(env, map, |node| silences.get(node).copied().unwrap_or_default());
            self.absent_zones.observe(now, env.grace(map), zones);
        }
        for (other, silent) in silences {
            if map.nodes.contains_key(&other) && self.last_heard(&other).is_none() {
                self.earlier.hear_of(other, silent, now - self.since);
            }
        }
        self.earlier.forget(node);
        let led = said.led.iter().filter(|shard| map.placement(**shard).is_some());
        self.led.extend(led.map(|shard| (*shard, now)));
        let returned = was_away.then_some(now).or(self.heard.get(node).and_then(|heard| heard.returned));
        self.heard.insert(node.clone(), Heard { at: now, said, returned });
    }

    /// A new group needs time for two elections, since the first may come before its voters exist.
    pub(super) fn expect_leader(&mut self, env: &Env, shard: ShardId) {
        self.led.insert(shard, env.now + env.election_timeout() * 2);
    }

    /// The node's last announcement, even if it is down.
    pub(super) fn said(&self, node: &Address) -> Option<&Announcement> {
        self.heard.get(node).map(|heard| &heard.said)
    }

    pub(super) fn is_unheard_for(&self, now: Time, span: Duration, node: &Address) -> bool {
        self.heard.get(node).is_none_or(|it| now - it.at > span)
    }

    fn last_heard(&self, node: &Address) -> Option<Time> {
        self.heard.get(node).map(|heard| heard.at).filter(|at| *at >= self.since)
    }

    fn silence(&self, now: Time, node: &Address) -> Duration {
        let unheard = || (now - self.since).saturating_add(self.earlier.of(node));
        self.last_heard(node).map_or_else(unheard, |at| now - at)
    }

    /// Of the nodes that are down and not yet given up, for the next leader. Those that are late for the return of their zone
    /// count from then.
    pub(super) fn silences(&self, env: &Env, map: &ClusterMap) -> Vec<(Address, Duration)> {
        let awaited = map.nodes.iter().filter(|(_, info)| !info.is_given_up());
        let absent = absent_zones(env, map, |node| self.silence(env.now, node));
        let down = awaited.filter(|(node, _)| self.silence(env.now, node) > env.down_after(map.nodes.len()));
        Vec::from_iter(down.map(|(node, info)| {
            let returned = self.absent_zones.last_seen(&info.zone).filter(|_| !absent.contains(&&*info.zone));
            (node.clone(), self.silence(env.now, node).min(returned.map_or(Duration::MAX, |at| env.now - at)))
        }))
    }

    /// Until every node has had time to find this leader, the ones that are up are not known.
    pub(super) fn knows_who_is_up(&self, env: &Env, map: &ClusterMap) -> bool {
        env.now - self.since >= env.down_after(map.nodes.len())
    }

    /// A new leader would take a node that it has yet to hear for an empty one.
    pub(super) fn awaits_sizes(&self, env: &Env, map: &ClusterMap) -> bool {
        let is_unheard = |node| self.said(node).is_none_or(|it| it.disk_free_bytes.is_none());
        !self.knows_who_is_up(env, map) && map.nodes.keys().any(is_unheard)
    }

    /// Of each node's last announcement.
    pub(super) fn ages(&self, now: Time, map: &ClusterMap) -> BTreeMap<Address, Duration> {
        map.nodes.keys().filter_map(|node| Some((node.clone(), now - self.heard.get(node)?.at))).collect()
    }

    pub(super) fn facts(&self, env: &Env, map: &ClusterMap, weights: Weights) -> Facts {
        let mut facts = Facts { weights, overdue: self.overdue(env, map), ..Facts::default() };
        for (node, said) in self.up(env, map) {
            let usage = Usage {
                used_bytes: said.used_bytes,
                disk_free_bytes: said.disk_free_bytes,
                sizes: said.sizes.clone(),
                is_seed: said.is_seed,
                relief: said.relief,
            };
            facts.up.insert(node.clone(), usage);
            facts.hear_contents(&said.contents);
            facts.stalled.extend(said.stalled.iter().cloned());
        }
        let is_recent = |at: &Time| env.now - *at <= env.down_after(map.nodes.len());
        // An election is no reason to plan otherwise, and nor is a leader of the catalog that has heard too little.
        let is_led = |shard: &ShardId| is_recent(self.led.get(shard).unwrap_or(&self.since).max(&self.since));
        facts.leaderless = map
            .shard_ids()
            .chain(map.ranges.pending().map(|(child, ..)| child))
            .filter(|shard| !is_led(shard))
            .collect();
        facts
    }

    pub(super) fn up(
        &self,
        env: &Env,
        map: &ClusterMap,
    ) -> impl Iterator<Item = (&Address, &Announcement)> + use<'_> {
        let (now, down_after) = (env.now, env.down_after(map.nodes.len()));
        self.heard
            .iter()
            .filter(move |(_, heard)| now - heard.at <= down_after)
            .map(|(node, it)| (node, &it.said))
    }

    pub(super) fn judge_the_heard(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        map: &ClusterMap,
        facts: &Facts,
        former: &FormerNodes,
    ) -> Vec<Change> {
        let grace = env.grace(map);
        let blamed: BTreeSet<_> = facts.to_blame(map).collect();
        let mut changes = Vec::new();
        for (node, heard) in self.heard.iter_mut().filter(|(node, _)| facts.up.contains_key(node)) {
            let (known, said) = (map.nodes.get(node), &heard.said);
            let mut info = NodeInfo::new(said.zone.clone(), said.limit_bytes);
            match known {
                Some(known) if known.state == NodeState::Draining => {
                    info.state = known.state;
                    info.founder = known.founder.filter(|_| !known.is_given_up());
                }
                Some(known) if known.state == NodeState::Active => {
                    (info.state, info.founder) = (known.state, known.founder);
                    // What its replicas missed while it was away is no fault of the node that has returned.
                    let returned = heard.returned.max(self.absent_zones.last_seen(&known.zone));
                    let is_blamed = blamed.contains(node) && returned.is_none_or(|at| env.now - at > grace);
                    info.stalled = match known.stalled {
                        true => self.quarantine.holds(env.now, grace, node, is_blamed, said.working_for),
                        false => is_blamed && !map.repairs_paused,
                    };
                    if info.stalled && !known.stalled {
                        tracing::warn!(%node, ?grace, "a replica has lagged and gained nothing; rebuilding it elsewhere");
                        out.cover("node with a stalled replica");
                        self.quarantine.begin(env.now, grace, node);
                    } else if known.stalled && !info.stalled {
                        tracing::info!(%node, "the node works again, and may be given replicas");
                    }
                }
                // Whoever finds it running would stop it, and must not take a majority with it.
                None if said.found_replicas && former.was_drained(node) => {
                    tracing::warn!(%node, "a drained node has returned; stop it, or run `embedps drain --undo`");
                    info.state = NodeState::Draining;
                }
                _ => {
                    tracing::info!(%node, "a node has joined or returned");
                    heard.returned = Some(env.now);
                }
            }
            if known != Some(&info) {
                changes.push(Change::Node(node.clone(), Some(info)));
            }
        }
        changes
    }

    pub(super) fn judge_the_silent(&mut self, env: &Env, map: &ClusterMap) -> Vec<Change> {
        let grace = env.grace(map);
        self.heard.retain(|node, heard| env.now - heard.at <= grace || map.nodes.contains_key(node));
        let mut changes = Vec::new();
        if !self.knows_who_is_up(env, map) {
            return changes;
        }
        self.absent_zones.observe(env.now, grace, absent_zones(env, map, |node| self.silence(env.now, node)));
        let holders = LazyCell::new(|| {
            let placements = map.placements().map(|(_, it)| it);
            let nodes = placements.flat_map(|it| {
                it.members
                    .members()
                    .map(|member| &member.node)
                    .filter(|node| !it.target.contains(node))
                    .chain(&it.target)
            });
            nodes.collect::<BTreeSet<_>>()
        });
        for (node, info) in &map.nodes {
            let silence = self.silence(env.now, node);
            if silence <= grace {
                continue;
            }
            let is_active = info.state == NodeState::Active;
            let is_awaited =
                map.repairs_paused || (is_active && self.absent_zones.excuse(&info.zone, silence, grace));
            if !is_active && !holders.contains(node) {
                changes.push(Change::Node(node.clone(), None));
            } else if !info.is_given_up() && !is_awaited {
                tracing::warn!(%node, ?grace, "silent for the grace period; rebuilding its replicas elsewhere");
                changes.push(Change::Node(node.clone(), Some(info.with_state(NodeState::Dead))));
            }
        }
        changes
    }

    /// See [`Facts::overdue`].
    fn overdue(&self, env: &Env, map: &ClusterMap) -> BTreeSet<Address> {
        let (active, grace) =
            (map.nodes.iter().filter(|(_, it)| it.state == NodeState::Active), env.grace(map));
        let is_awaited = |(node, info): &(&Address, &NodeInfo)| {
            let silence = self.silence(env.now, node);
            !map.repairs_paused && silence > grace && self.absent_zones.excuse(&info.zone, silence, grace)
        };
        active.filter(is_awaited).map(|(node, _)| node.clone()).collect()
    }
}

/// Nodes announce themselves at different times, and most of a zone must count before its first is given up.
fn absent_zones<'a>(env: &Env, map: &'a ClusterMap, silence: impl Fn(&Address) -> Duration) -> Vec<&'a str> {
    let nodes = map.nodes.len();
    let down_after = env.down_after(nodes).min(env.grace(map) - 2 * env.announce_period(nodes));
    map.absent_zones(|node| silence(node) >= down_after)
}
