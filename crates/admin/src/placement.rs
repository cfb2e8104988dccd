//! Says why replicas are not where they should be, and where one failure would stop a shard.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, ClusterMap, FailureDomain, Settings, ShardId, Shortfall};

use crate::group::Group;
use crate::words::{group_names, listed};

/// What keeps repairs from being made.
pub(crate) fn problems(shortfall: Option<&Shortfall>) -> Option<String> {
    let shortfall = shortfall?;
    Some(format!(
        "{}: a replica must move, and waits because no node has room for it. {}",
        group_names(&shortfall.shards),
        shortfall.remedy()
    ))
}

pub(crate) fn warnings(
    map: &ClusterMap,
    groups: &BTreeMap<ShardId, Group>,
    is_down: impl Fn(&Address) -> bool,
) -> Vec<String> {
    let mut warnings = Vec::new();
    if map.repairs_paused {
        warnings.push(
            "Repairs are paused, so no lost replica is rebuilt elsewhere. `embedps repairs resume` ends that"
                .into(),
        );
    } else {
        let patience = map.settings.grace.saturating_mul(Settings::ZONE_GRACES);
        warnings.extend(map.absent_zones(is_down).into_iter().map(|zone| {
            format!(
                "Most of zone {zone} is down. Its replicas are rebuilt elsewhere only after {patience:?}. To rebuild \
                 them now, `embedps drain` its nodes; to wait longer, run `embedps repairs pause`"
            )
        }));
    }
    let stalled: Vec<_> =
        map.nodes.iter().filter(|(_, info)| info.is_stalled()).map(|(node, _)| node).collect();
    if !stalled.is_empty() {
        warnings.push(format!(
            "{}: a replica there lagged and gained nothing for the grace period, so the node gets no others until it \
             has worked for a while. Check its disk and its log, and that the other nodes can call it",
            listed(&stalled)
        ));
    }
    warnings.extend(map.lacks_hosts());
    warnings.extend(majorities(map, groups));
    warnings
}

/// A cluster on one host is a trial, and a group with one voter has no choice.
fn majorities(map: &ClusterMap, groups: &BTreeMap<ShardId, Group>) -> Vec<String> {
    if map.nodes.keys().map(Address::host).collect::<BTreeSet<_>>().len() < 2 {
        return Vec::new();
    }
    let mut exposed = BTreeMap::<FailureDomain, Vec<ShardId>>::new();
    for group in groups.values().filter(|group| group.wanted > 1) {
        let voters = Vec::from_iter(group.members.voters.iter().map(|voter| &voter.node));
        for domain in map.majority_domains(&voters, group.wanted) {
            exposed.entry(domain).or_default().push(group.id);
        }
    }
    let warning = |(domain, shards): (FailureDomain, Vec<ShardId>)| {
        let (kind, name) = match domain {
            FailureDomain::Zone(name) => ("zone", name),
            FailureDomain::Host(name) => ("host", name),
        };
        format!(
            "{}: {kind} {name} holds a majority of the replicas, so its loss would stop them. Add a node with free \
             memory in another {kind}",
            group_names(&shards)
        )
    };
    exposed.into_iter().map(warning).collect()
}
