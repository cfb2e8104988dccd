//! Nodes that keep rows on one file system each take an equal part of its free space. Only the catalog hears them all, so it counts.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, ClusterMap, Level};

use super::roster::Roster;
use crate::context::Env;

/// The nodes that are wrong about how many others keep rows on their disks, each with the right number.
pub(super) fn corrections<'a>(env: &Env, map: &'a ClusterMap, roster: &Roster) -> Vec<(&'a Address, u32)> {
    let mut disks = BTreeMap::<u64, Vec<_>>::new();
    for (node, said) in map.nodes.keys().filter_map(|node| Some((node, roster.said(node)?))) {
        if let Some(id) = said.file_system.filter(|_| map.level >= Level::SECOND) {
            disks.entry(id).or_default().push((node, said.disk_sharers));
        }
    }
    let holders = LazyCell::new(|| BTreeSet::from_iter(map.shards.iter().flat_map(|it| &it.target)));
    // A new leader may have yet to hear the others.
    let may_lower = roster.knows_who_is_up(env, map);
    let mut corrections = Vec::new();
    for nodes in disks.values().filter(|nodes| !matches!(nodes[..], [(_, 0)])) {
        let count = nodes.iter().filter(|(node, _)| holders.contains(node)).count() as u32;
        for (node, told) in nodes {
            let others = count - u32::from(holders.contains(node));
            corrections.extend((others > *told || (others < *told && may_lower)).then_some((*node, others)));
        }
    }
    corrections
}
