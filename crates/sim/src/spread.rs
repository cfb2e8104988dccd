//! Checks every change of members: it gives no zone or host a majority, unless a placement of the catalog has done so.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, Change, Command, Member, ShardId, SplitChange};
use embedps_replica::disk::Record;

#[derive(Default)]
pub(crate) struct Spread {
    zones: BTreeMap<Address, String>,
    /// The zones and hosts that a target has given a majority of a group.
    crowded: BTreeSet<(ShardId, String)>,
}

impl Spread {
    pub(crate) fn saw_durable(&mut self, record: &Record) {
        match record {
            Record::Map(map) => {
                self.zones.extend(map.nodes.iter().map(|(node, info)| (node.clone(), info.zone.clone())));
                map.placements().for_each(|(shard, placement)| self.saw_target(shard, &placement.target));
            }
            Record::Entry(_, entry) => {
                if let Command::Catalog(changes) = &entry.command {
                    changes.iter().for_each(|change| self.saw_change(change));
                }
            }
            _ => {}
        }
    }

    /// Fewer than a majority of the `replicas` save nothing, and a lone voter has no choice.
    pub(crate) fn saw_voters(&self, shard: ShardId, voters: &[Member], replicas: usize) {
        let nodes = Vec::from_iter(voters.iter().map(|voter| voter.node.clone()));
        for domain in self.having_more_than(nodes.len().max(replicas).max(2) / 2, &nodes) {
            assert!(
                self.crowded.contains(&(shard, domain.clone())),
                "a move gives one zone or host a majority: shard {shard}, {domain} of {nodes:?}"
            );
        }
    }

    fn saw_change(&mut self, change: &Change) {
        match change {
            Change::Node(node, Some(info)) => _ = self.zones.insert(node.clone(), info.zone.clone()),
            Change::Target(shard, target) => self.saw_target(*shard, target),
            Change::Split(SplitChange::Reserve { child, placement, .. }) => {
                self.saw_target(*child, &placement.target)
            }
            _ => {}
        }
    }

    fn saw_target(&mut self, shard: ShardId, target: &[Address]) {
        self.crowded
            .extend(self.having_more_than(target.len() / 2, target).into_iter().map(|it| (shard, it)));
    }

    fn having_more_than(&self, count: usize, nodes: &[Address]) -> Vec<String> {
        let zones = nodes.iter().filter_map(|node| self.zones.get(node)).filter(|zone| !zone.is_empty());
        let all = Vec::from_iter(zones.map(String::as_str).chain(nodes.iter().map(Address::host)));
        let has_more = |domain: &&str| all.iter().filter(|it| *it == domain).count() > count;
        all.iter().copied().filter(has_more).map(String::from).collect()
    }
}
