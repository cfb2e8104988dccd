//! Says what is wrong and what to do, once for each cause however many shards it strikes.

use std::collections::BTreeMap;

use embedps_protocol::{NodeState, Phase, Settings, ShardId};

use crate::NodeStatus;
use crate::group::{Group, sorted};
use crate::text::{group_names, listed};

const RECOVER: &str = "Bring back what is missing; only if it is gone for good, run `embedps recover`";
const WAIT: &str = "It mends itself; wait, and take no other node down meanwhile";

/// The gravest first.
pub(crate) fn list(
    settings: &Settings,
    nodes: &[NodeStatus],
    groups: &BTreeMap<ShardId, Group>,
) -> Vec<String> {
    let mut causes = BTreeMap::<(bool, String), Vec<ShardId>>::new();
    for group in groups.values().filter(|group| !group.is_healthy()) {
        causes.entry((group.leader().is_some(), cause(group))).or_default().push(group.id);
    }
    let mut problems: Vec<_> =
        causes.into_iter().map(|((_, cause), ids)| format!("{}: {cause}", group_names(&ids))).collect();

    let mut note = |applies: &dyn Fn(&NodeStatus) -> bool, what: &str| {
        let struck: Vec<_> = nodes.iter().filter(|node| applies(node)).map(|node| &node.address).collect();
        if !struck.is_empty() {
            problems.push(format!("{}: {what}", listed(&struck)));
        }
    };
    let grace = settings.grace;
    note(
        &|node| !node.up && node.state == NodeState::Active,
        &format!("no answer. Restart it, or after {grace:?} of silence its replicas are rebuilt elsewhere"),
    );
    note(
        &|node| node.out_of_memory,
        "at the memory limit, so pushes are refused. Add nodes, drop a table or raise --memory-limit",
    );
    note(
        &|node| node.disk_trouble,
        "the disk is full or does not answer. Free some space, or replace the node",
    );

    let active = nodes.iter().filter(|node| node.state == NodeState::Active).count();
    if active < settings.replicas as usize {
        let replicas = settings.replicas;
        problems.push(format!("{replicas} replicas need {replicas} active nodes, not {active}. Add a node"));
    }
    problems
}

fn cause(group: &Group) -> String {
    let missing = group.missing();
    let (voters, wanted) = (group.members.voters.len(), group.wanted);
    if !group.has_majority() {
        return format!("no majority, for lack of the replicas on {}. {RECOVER}", listed(&missing));
    }
    if group.leader().is_none() {
        let recovering = group.in_phase(Phase::Recovering);
        let loading = group.in_phase(Phase::Loading);
        return if !loading.is_empty() {
            format!("no leader while loading from disk on {}. {WAIT}", listed(&loading))
        } else if !recovering.is_empty() && !missing.is_empty() {
            let (recovering, missing) = (listed(&recovering), listed(&missing));
            format!(
                "no leader: {recovering} cannot trust its disk without the replicas on {missing}. {RECOVER}"
            )
        } else if !recovering.is_empty() {
            format!("no leader while checking the disk of {} against the others. {WAIT}", listed(&recovering))
        } else {
            "no leader yet. If that lasts, check that the nodes can reach each other".into()
        };
    }
    let behind = sorted(group.voters().filter(|(_, replica)| !replica.fresh).map(|(node, _)| node));
    let learners: Vec<_> = group.members.learners.iter().map(|learner| &learner.node).collect();
    if !missing.is_empty() {
        format!("going on without the replica on {}. Take no other node down meanwhile", listed(&missing))
    } else if !behind.is_empty() {
        format!("catching up on {}. {WAIT}", listed(&behind))
    } else if !learners.is_empty() {
        format!("{voters} of {wanted} replicas; building another on {}. {WAIT}", listed(&learners))
    } else if voters > wanted {
        format!("{voters} replicas instead of {wanted}, at the end of a move. {WAIT}")
    } else {
        format!("{voters} of {wanted} replicas. If that lasts, add a node with free memory")
    }
}
