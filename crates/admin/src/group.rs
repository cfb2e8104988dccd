//! Sorts what the nodes report by group.
//!
//! The map may be old, so a group's members are the newest that anyone knows. A member is present only if
//! its node reports that very replica: a node that came back empty is up, and its replica is still missing.

use std::collections::BTreeMap;

use embedps_protocol::{
    Address, ClusterMap, Durability, HashRange, History, Impasse, Level, Loss, Member, Membership,
    NodeReport, NodeState, Phase, Relic, ReplicaReport, Settings, ShardId, Tenancy,
};

use crate::Reports;

/// All that is known of one group.
pub(crate) struct Group<'a> {
    pub(crate) id: ShardId,
    pub(crate) map: &'a ClusterMap,
    pub(crate) members: &'a Membership,
    pub(crate) target: &'a [Address],
    /// What it owns and is not handing over.
    pub(crate) kept_range: Option<HashRange>,
    /// How many voters it should have.
    pub(crate) wanted: usize,
    settings: Settings,
    /// Every replica of it that was reported, whether or not it is still a member.
    pub(crate) replicas: Vec<(&'a Address, &'a ReplicaReport)>,
    pub(crate) relics: Vec<(&'a Address, &'a Relic)>,
    /// Files that were set aside before a split, of the shards that its rows come from.
    pub(crate) ancestral: Vec<(&'a Address, &'a Relic)>,
    /// The nodes that have such files, and have yet to set them aside.
    pub(crate) unready: Vec<&'a Address>,
    /// The nodes of those replicas that lack the newest map.
    outdated: Vec<&'a Address>,
    /// The nodes of those replicas that run release 0.4.0, if the others ignore them for the sake of a table in doubt.
    pub(crate) barred: Vec<&'a Address>,
    /// The nodes of the voters that run, and have not answered this command.
    pub(crate) out_of_reach: Vec<&'a Address>,
}

pub(crate) fn groups<'a>(map: &'a ClusterMap, reports: &'a Reports) -> BTreeMap<ShardId, Group<'a>> {
    let replicas = map.settings.replicas as usize;
    let active = map.nodes.values().filter(|node| node.state == NodeState::Active).count();
    // Two voters would survive no more failures than one.
    let least = replicas.max(if active >= 3 { 3 } else { 1 });
    let catalog_voters =
        if map.catalog.target.len() > 3 { map.catalog.target.len().max(least) } else { least };
    let mut groups = BTreeMap::new();
    for (id, placement) in map.placements() {
        let wanted = if id == ShardId::CATALOG { catalog_voters } else { replicas };
        let (members, target) = (&placement.members, &placement.target[..]);
        let settings = map.settings;
        let (replicas, relics, outdated, barred, out_of_reach) = Default::default();
        let ceding = map.ranges.child_of(id).map(|(_, range)| range);
        let kept_range = map.ranges.of(id).map(|own| ceding.and_then(|it| own.without(it)).unwrap_or(own));
        groups.insert(
            id,
            Group {
                id,
                map,
                members,
                target,
                kept_range,
                wanted,
                settings,
                replicas,
                relics,
                ancestral: Vec::new(),
                unready: Vec::new(),
                outdated,
                barred,
                out_of_reach,
            },
        );
    }
    let has_doubts = reports.values().flat_map(|it| &it.stray_tables).any(|(_, it)| it.doubt().is_some());
    for (node, report) in reports {
        for replica in &report.replicas {
            if let Some(group) = groups.get_mut(&replica.shard) {
                group.replicas.push((node, replica));
                group.outdated.extend((report.map_version < map.version).then_some(node));
                let is_barred = has_doubts && is_outdated(report) && replica.shard != ShardId::CATALOG;
                group.barred.extend(is_barred.then_some(node));
                if replica.members.is_newer_than(group.members) {
                    group.members = &replica.members;
                }
            }
        }
        for relic in report.relics.iter().filter(|it| it.cluster.is_none_or(|id| id == map.cluster)) {
            if let Some(group) = groups.get_mut(&relic.shard) {
                group.relics.push((node, relic));
            }
            for heir in heirs(map, relic.shard, relic.tenancy).filter(|_| relic.is_set_aside) {
                groups.entry(heir).and_modify(|it| it.ancestral.push((node, relic)));
            }
        }
        let whole = report.replicas.iter().filter(|it| it.whole).map(|it| (it.shard, it.tenancy));
        let has_replica = |shard| report.replicas.iter().any(|it| it.shard == shard && it.whole);
        let in_place = report.relics.iter().filter(|it| !it.is_set_aside && !has_replica(it.shard));
        for (shard, tenancy) in whole.chain(in_place.map(|it| (it.shard, it.tenancy))) {
            for heir in heirs(map, shard, tenancy) {
                let group = groups.get_mut(&heir).filter(|it| it.ancestral.iter().all(|(at, _)| *at != node));
                group.into_iter().for_each(|it| it.unready.push(node));
            }
        }
    }
    groups
}

/// The other shards all of whose rows a state of this one has, because it is from before they were split off.
pub(crate) fn heirs(
    map: &ClusterMap,
    shard: ShardId,
    tenancy: Option<Tenancy>,
) -> impl Iterator<Item = ShardId> {
    let held = tenancy.map_or_else(|| map.first_range(shard), Tenancy::range);
    let held = held.filter(|it| map.ranges.of(shard).is_some_and(|own| own.first == it.first));
    let shares = held.into_iter().flat_map(|it| map.ranges.shares(it)).skip(1);
    shares.filter(|(heir, share)| map.ranges.of(*heir) == Some(*share)).map(|(heir, _)| heir)
}

impl<'a> Group<'a> {
    pub(crate) fn report_of(&self, member: &Member) -> Option<&'a ReplicaReport> {
        let found =
            self.replicas.iter().find(|(node, replica)| **node == member.node && replica.id == member.id);
        found.map(|&(_, replica)| replica)
    }

    /// The voters that are present.
    pub(crate) fn voters(&self) -> impl Iterator<Item = (&'a Address, &'a ReplicaReport)> {
        self.members.voters.iter().filter_map(|member| Some((&member.node, self.report_of(member)?)))
    }

    /// The nodes of the voters that are not.
    pub(crate) fn missing(&self) -> Vec<&'a Address> {
        let missing = self.members.voters.iter().filter(|member| self.report_of(member).is_none());
        sorted(missing.map(|member| &member.node))
    }

    /// [`Self::missing`], and the nodes of other absent replicas that a recovering voter waits for. A change of
    /// members that is only in a log may have been committed, so its voters are witnesses too.
    pub(crate) fn missing_witnesses(&self) -> Vec<&'a Address> {
        let is_absent = |member: &Member| self.report_of(member).is_none();
        // One that has yet to hear from a replica that is there may still learn that it need not wait.
        let waits = self.voters().map(|(_, voter)| &voter.awaited).filter(|all| all.iter().all(is_absent));
        let mut nodes = sorted(waits.flatten().map(|member| &member.node).chain(self.missing()));
        nodes.dedup();
        nodes
    }

    /// The nodes of the voters in this phase.
    pub(crate) fn in_phase(&self, phase: Phase) -> Vec<&'a Address> {
        sorted(self.voters().filter(|(_, replica)| replica.phase == phase).map(|(node, _)| node))
    }

    /// The nodes of the voters that know their disks to have lost writes.
    pub(crate) fn forgetful(&self) -> Vec<&'a Address> {
        sorted(self.voters().filter(|(_, replica)| replica.rolled_back).map(|(node, _)| node))
    }

    /// The replicas that have halted for a loss which no `recover` has accepted.
    pub(crate) fn halted(&self) -> impl Iterator<Item = (&'a Address, &'a Loss)> {
        let current = self.replicas.iter().filter(|(_, it)| !self.is_replaced(&it.members.history));
        current.filter_map(|&(node, replica)| Some((node, replica.halted.as_ref()?)))
    }

    /// Whether `recover` has put another history in the place of this one.
    pub(crate) fn is_replaced(&self, history: &History) -> bool {
        self.memberships().any(|members| members.history.replaces(history.id))
    }

    /// Every one that is known, of whichever history.
    pub(crate) fn memberships(&self) -> impl Iterator<Item = &'a Membership> {
        self.replicas.iter().map(|(_, replica)| &replica.members).chain([self.members])
    }

    /// Whether it has yet to regrow to a majority of its replicas, after `recover`.
    pub(crate) fn is_a_minority(&self) -> bool {
        self.members.voters.len() <= self.settings.replicas as usize / 2
    }

    /// Whether a voter waits to hear if the group has grown, as its voters are too few to vouch for each other.
    pub(crate) fn is_too_small_to_prove(&self) -> bool {
        let (voters, recovering) = (self.members.voters.len(), self.in_phase(Phase::Recovering).len());
        (voters <= self.settings.replicas as usize / 2 && recovering > 0)
            || (self.settings.is_bare_majority(voters) && recovering > 1)
    }

    /// Whether all voters are there, and none has the entry that made them voters. A sole one has then lost it.
    pub(crate) fn has_forgotten_its_members(&self) -> bool {
        self.missing().is_empty()
            && !self.in_phase(Phase::Recovering).is_empty()
            && self.voters().all(|(_, it)| it.whole && it.last < self.members.position())
    }

    /// A deposed leader may not know it yet, so the highest term decides.
    pub(crate) fn leader(&self) -> Option<&'a Address> {
        let leaders = self.voters().filter(|(_, replica)| replica.phase == Phase::Leading);
        leaders.max_by_key(|(_, replica)| replica.term).map(|(node, _)| node)
    }

    /// The leader, if it gets nothing done, and why.
    pub(crate) fn impasse(&self) -> Option<(&'a Address, Impasse)> {
        let leader = self.leader()?;
        let impasse = self.voters().filter(|(node, _)| *node == leader).find_map(|(_, it)| it.impasse)?;
        // It may have only a client's word for a newer map.
        (impasse != Impasse::Map || self.outdated.contains(&leader)).then_some((leader, impasse))
    }

    pub(crate) fn has_majority(&self) -> bool {
        self.voters().count() >= self.members.majority()
    }

    /// Whether it may well save pushes, though the voters that have answered are too few to show that, or lack its leader.
    pub(crate) fn is_unknown(&self) -> bool {
        let (present, unseen) = (self.voters().count(), self.out_of_reach.len());
        unseen > 0
            && (self.leader().is_none() || !self.has_majority())
            && present + unseen >= self.members.majority()
            && self.halted().next().is_none()
    }

    /// The nodes of a majority of the voters that have all their rows, and know of nothing lost. If their disks are
    /// current, one of them holds every acknowledged push. `None` if there is no such majority.
    pub(crate) fn intact_majority(&self) -> Option<Vec<&'a Address>> {
        let intact = self.voters().filter(|(_, replica)| replica.whole && !replica.rolled_back);
        let nodes = sorted(intact.map(|(node, _)| node));
        (nodes.len() >= self.members.majority() && self.halted().next().is_none()).then_some(nodes)
    }

    /// Whether some voter answers pulls.
    pub(crate) fn is_fresh(&self) -> bool {
        self.voters().any(|(_, replica)| replica.fresh)
    }

    /// How many more voters it takes to save anything, as after `recover`.
    pub(crate) fn voters_short(&self) -> usize {
        self.settings.majority().saturating_sub(self.voters().count())
    }

    /// Whether a leader hears a majority that can write, and no voter's node lacks the memory for new rows.
    pub(crate) fn takes_pushes(&self, reports: &Reports) -> bool {
        let Some(leader) = self.leader().filter(|_| self.impasse().is_none()) else { return false };
        let is_durable = self.id == ShardId::CATALOG || self.settings.durability == Durability::Disk;
        let is_heard =
            |node: &Address| self.voters().all(|(at, it)| at != leader || !it.missing.contains(node));
        let writers = self.voters().filter(|&(node, replica)| {
            matches!(replica.phase, Phase::Leading | Phase::Following)
                && is_heard(node)
                && !(is_durable && reports[node].disk_trouble)
        });
        let writers: Vec<_> = writers.map(|(node, _)| node).collect();
        writers.contains(&leader)
            && writers.len() >= self.members.majority().max(self.settings.majority())
            && self.halted().next().is_none()
    }

    pub(crate) fn is_full(&self, reports: &Reports) -> bool {
        self.id != ShardId::CATALOG && self.voters().any(|(node, _)| reports[node].out_of_memory)
    }

    pub(crate) fn is_healthy(&self) -> bool {
        let voters = self.members.voters.len();
        // The catalog may keep a voter on a node that is no longer active, for want of another.
        (voters == self.wanted || (self.id == ShardId::CATALOG && voters > self.wanted))
            && self.leader().is_some()
            && self.impasse().is_none()
            && self.halted().next().is_none()
            && self.voters().filter(|(_, replica)| replica.fresh).count() == voters
            && self.unheard().is_none()
            && self.unreached().is_none()
            && self.barred.is_empty()
    }

    /// The node of a voter, and that of another which it does not hear. They could not go on without a third.
    pub(crate) fn unheard(&self) -> Option<(&'a Address, &'a Address)> {
        let is_voter = |node: &&Address| self.voters().any(|(other, _)| other == *node);
        self.voters().find_map(|(node, replica)| Some((node, replica.missing.iter().find(is_voter)?)))
    }

    /// As [`Self::unheard`], for a voter whose large packets do not reach another.
    pub(crate) fn unreached(&self) -> Option<(&'a Address, &'a Address)> {
        let is_voter = |node: &&Address| self.voters().any(|(other, _)| other == *node);
        self.voters().find_map(|(node, replica)| Some((node, replica.unreached.iter().find(is_voter)?)))
    }

    /// Whether replicas are still to be added or removed.
    pub(crate) fn is_moving(&self) -> bool {
        let voters = &self.members.voters;
        !self.members.learners.is_empty()
            || voters.len() != self.target.len()
            || voters.iter().any(|voter| !self.target.contains(&voter.node))
    }

    /// The whole voter that has applied the most, whose rows stand for the group's.
    pub(crate) fn foremost(&self) -> Option<&'a ReplicaReport> {
        let whole = self.voters().map(|(_, replica)| replica).filter(|replica| replica.whole);
        whole.max_by_key(|replica| replica.applied)
    }
}

/// So that groups that suffer from the same nodes say so in the same words.
pub(crate) fn sorted<'a>(nodes: impl Iterator<Item = &'a Address>) -> Vec<&'a Address> {
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort();
    nodes
}

pub(crate) fn is_alive(group: &Group) -> bool {
    group.leader().is_some() || group.is_fresh()
}

/// Whether the node runs release 0.4.0 or an earlier one.
pub(crate) fn is_outdated(report: &NodeReport) -> bool {
    report.levels.newest < Level::THIRD
}
