//! Says what is wrong and what to do, once for each cause however many shards it strikes.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{Address, ClusterMap, Impasse, NodeState, Phase, ShardId, Trouble};

use crate::group::{Group, sorted};
use crate::remains::{lacks_rows, remains};
use crate::words::{group_names, listed};
use crate::{NodeStatus, Reports};

/// One survey cannot tell whether a repair advances, so it promises nothing.
const WAIT: &str = "Wait while that advances, and take no other node down meanwhile";
const IF_IT_LASTS: &str = "If it makes no progress for minutes, lower the load, and see docs/recovery.md";
const CLOSED: &str = ". No node that answers has the rows, so they stay CLOSED unless `recover` is given --from \
                      SNAPSHOT, or --empty, which puts initial values in their place";

/// The gravest first.
pub(crate) fn list(
    map: &ClusterMap,
    reports: &Reports,
    nodes: &[NodeStatus],
    groups: &BTreeMap<ShardId, Group>,
) -> Vec<String> {
    let mut causes = BTreeMap::<(bool, String), Vec<ShardId>>::new();
    for group in groups.values().filter(|group| !group.is_healthy()) {
        let closed = if !group.is_unknown() && lacks_rows(group.id, &remains(group)) { CLOSED } else { "" };
        causes.entry((group.leader().is_some(), cause(group, nodes) + closed)).or_default().push(group.id);
    }
    // First, because it puts all that follows in doubt.
    let mut problems: Vec<_> = silent(nodes, |node| node.turned_away)
        .map(|(nodes, why)| {
            format!(
                "{nodes}: running, but this command is turned away{why}. Mend that first: what follows counts \
                 such a node as down, though it may be serving"
            )
        })
        .collect();
    problems.extend(silent(nodes, |node| node.out_of_reach && !node.turned_away).map(|(nodes, why)| {
        format!(
            "{nodes}: running, since other nodes hear it, but this command gets no answer{why}. Check the network \
             from this machine, or run the command on another"
        )
    }));
    problems.extend(causes.into_iter().map(|((_, cause), ids)| format!("{}: {cause}", group_names(&ids))));
    let is_short = |group: &&Group| {
        let own = group.foremost().filter(|it| it.fresh).and_then(|it| it.tenancy?.range());
        own.zip(group.kept_range).is_some_and(|(own, listed)| own.last < listed.last)
    };
    let short = Vec::from_iter(groups.values().filter(is_short).map(|group| group.id));
    if !short.is_empty() {
        problems.push(format!(
            "{}: split in a way that the map has lost, so some IDs are not served. Only `embedps recover` helps",
            group_names(&short)
        ));
    }
    problems.extend(missing_loads(map, groups));
    let settings = &map.settings;
    let down = BTreeSet::from_iter(nodes.iter().filter(|node| !node.up).map(|node| &node.address));
    let otherwise = match map.repairs_paused {
        true => "resume repairs to have its replicas rebuilt elsewhere".into(),
        false if !map.absent_zones(|node| down.contains(node)).is_empty() => {
            "its replicas are rebuilt elsewhere later".into()
        }
        false => format!("after {:?} of silence its replicas are rebuilt elsewhere", settings.grace),
    };
    problems.extend(
        silent(nodes, |node| !node.turned_away && !node.out_of_reach && node.state == NodeState::Active)
            .map(|(nodes, why)| format!("{nodes}: no answer{why}. Restart it, or {otherwise}")),
    );

    for Trouble { advice, is_in, .. } in Trouble::ALL {
        let struck = nodes.iter().map(|node| &node.address).filter(|it| reports.get(*it).is_some_and(is_in));
        let struck = Vec::from_iter(struck);
        problems.extend((!struck.is_empty()).then(|| format!("{}: {advice}", listed(&struck))));
    }

    let active = nodes.iter().filter(|node| node.state == NodeState::Active).count();
    if active < settings.replicas as usize {
        let replicas = settings.replicas;
        problems.push(format!("{replicas} replicas need {replicas} active nodes, not {active}. Add a node"));
    }
    problems
}

/// One for each table that shards refuse, since they have dropped it, or lack the mark of its restore or clone.
fn missing_loads(map: &ClusterMap, groups: &BTreeMap<ShardId, Group>) -> Vec<String> {
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for group in groups.values() {
        let Some(replica) = group.foremost().filter(|it| it.fresh) else { continue };
        let Some((version, marks)) = replica.tables_version.zip(replica.load_marks.as_ref()) else {
            continue;
        };
        let unmarked = map.loads_lacked_by(version, Some(marks)).filter(|table| table.version <= version);
        let unmarked = Vec::from_iter(unmarked.map(|table| table.id));
        let lost = BTreeSet::from_iter(unmarked.iter().chain(&replica.lost_tables));
        for table in lost.into_iter().filter_map(|id| map.tables.in_place(*id)) {
            shards.entry((&table.name, unmarked.contains(&table.id))).or_default().push(group.id);
        }
    }
    let describe = |((name, is_loaded), ids): ((&String, bool), Vec<ShardId>)| {
        let loss = match is_loaded {
            true => format!(
                "that a restore or a clone gave table {name:?} are LOST, as after a rollback of disks"
            ),
            false => format!(
                "of table {name:?} are LOST, since a line of the catalog that `recover` gave up has dropped it"
            ),
        };
        format!(
            "{}: the rows {loss}, so that table is refused. Restore or clone it again, or drop it. \
             `embedps tables confirm {name} --empty` accepts initial values",
            group_names(&ids)
        )
    };
    shards.into_iter().map(describe).collect()
}

/// The nodes without a report that are `wanted`, listed by their reason, which is in brackets.
fn silent(
    nodes: &[NodeStatus],
    wanted: impl Fn(&NodeStatus) -> bool,
) -> impl Iterator<Item = (String, String)> {
    let mut alike = BTreeMap::<String, Vec<&Address>>::new();
    for node in nodes.iter().filter(|node| !node.up && wanted(node)) {
        let why = node.why_silent.as_ref().map(|why| format!(" ({why})"));
        alike.entry(why.unwrap_or_default()).or_default().push(&node.address);
    }
    alike.into_iter().map(|(why, nodes)| (listed(&nodes), why))
}

fn cause(group: &Group, nodes: &[NodeStatus]) -> String {
    let missing = group.missing();
    let (voters, wanted) = (group.members.voters.len(), group.wanted);
    if let Some((_, loss)) = group.halted().next() {
        // These reports have no ancestry, so logs that end under different leaders count as apart.
        let remains = remains(group);
        let remedy = match remains.iter().any(|it| it.is_apart) {
            true => format!(
                "There may be two histories among {}. Put newer disks back if there are any, and run `embedps recover`, \
                 which asks which to keep",
                listed(&sorted(remains.iter().map(|it| &it.node)))
            ),
            false => {
                "Put newer disks back if there are any, and accept the loss with `embedps recover`".into()
            }
        };
        let what = if group.id == ShardId::CATALOG { "changes to the map" } else { "acknowledged pushes" };
        let holder = &loss.holder;
        return format!(
            "HALTED: {holder} has shown that disks were rolled back, and {what} may be missing. {remedy}"
        );
    }
    if group.is_unknown() || (!missing.is_empty() && missing == group.out_of_reach) {
        return format!("not known, without an answer from {}", listed(&group.out_of_reach));
    }
    if !group.barred.is_empty() {
        return format!(
            "the replica on {} does not count, since its release would delete the rows of a parked table. Restart such \
             nodes with this release, and take no other node down meanwhile",
            listed(&group.barred)
        );
    }
    let forgetful = group.forgetful();
    if forgetful.len() >= group.members.majority() {
        let forgetful = listed(&forgetful);
        return format!(
            "writes were lost by a majority of the disks, on {forgetful}. Only `embedps recover` helps"
        );
    }
    if group.is_too_small_to_prove() {
        let nodes = listed(&sorted(group.members.voters.iter().map(|voter| &voter.node)));
        let (replicas, disks) =
            if voters == 1 { ("replica", "its disk is") } else { ("replicas", "their disks are") };
        return format!(
            "the only {replicas}, on {nodes}, cannot tell whether {disks} from before others were added. Bring \
             back any node that is down; if that changes nothing, only `embedps recover` helps"
        );
    }
    if group.has_forgotten_its_members() {
        let nodes = listed(&group.in_phase(Phase::Recovering));
        return format!(
            "the disk of {nodes} is an old one, and it was the only replica. Only `embedps recover` helps"
        );
    }
    if !group.has_majority() {
        let needed = group.members.majority() - group.voters().count();
        return format!("no majority: {}", absence(&missing, needed, nodes));
    }
    if group.leader().is_none() {
        let recovering = group.in_phase(Phase::Recovering);
        let loading = group.in_phase(Phase::Loading);
        let missing = group.missing_witnesses();
        let cost = group.intact_majority().map_or(String::new(), |nodes| {
            format!(", which loses nothing if the disks of {} are current", listed(&nodes))
        });
        return if !loading.is_empty() {
            let is_full = nodes.iter().any(|node| node.out_of_memory && loading.contains(&&node.address));
            let is_hung = nodes.iter().any(|node| node.disk_trouble && loading.contains(&&node.address));
            let remedy = if is_full {
                "If that does not end, the rows do not fit, and only a higher --memory-limit helps"
            } else if is_hung {
                "If that does not end, mend the disk that does not answer; only if that is impossible, stop its node and run \
                 `embedps recover`"
            } else {
                "Look again once that has ended"
            };
            format!("no leader while loading from disk on {}. {remedy}", listed(&loading))
        } else if !recovering.is_empty() && !missing.is_empty() {
            // Either every witness is heard, or those who need none are a majority.
            let trusted = group.voters().count() - recovering.len();
            let needed = missing.len().min(group.members.majority().saturating_sub(trusted));
            let (recovering, absence) = (listed(&recovering), absence(&missing, needed, nodes));
            format!(
                "no leader: {recovering} cannot trust its disk without all other replicas, and {absence}{cost}"
            )
        } else if group.id == ShardId::CATALOG
            && recovering.len() >= group.members.majority()
            && !group
                .map
                .is_half_of_its_nodes(|address| nodes.iter().any(|node| node.up && node.address == *address))
        {
            "no leader: most of its nodes have rebooted, so it waits to hear from half of all nodes. Start the others; \
             only if that is impossible, run `embedps recover`"
                .into()
        } else if let Some((node, unreached)) = group.unreached() {
            format!(
                "no leader yet, and large packets from {node} do not reach {unreached}. Check the MTU between them; only if \
                 it lasts and cannot be mended, stop the node whose links are at fault and run `embedps recover`"
            )
        } else if !recovering.is_empty() {
            let recovering = listed(&recovering);
            let otherwise = group.unheard().map_or(
                "",
                |_| "; only if that cannot be mended, stop the node whose links are at fault and run `embedps recover`",
            );
            format!(
                "no leader while checking the disk of {recovering}. If that lasts, check that the nodes can \
                 reach each other{otherwise}"
            )
        } else if !missing.is_empty() {
            let missing = listed(&missing);
            format!(
                "no leader yet. If that lasts, check that the nodes can reach each other, and bring back the replica \
                 on {missing}; only if that is impossible, run `embedps recover`{cost}"
            )
        } else {
            "no leader yet. If that lasts, check that the nodes can reach each other".into()
        };
    }
    if let Some((leader, impasse)) = group.impasse() {
        let remedy = match impasse {
            Impasse::Disk => "mend that disk",
            Impasse::Log => "make room for checkpoints on the disks, or raise --log-limit",
            Impasse::Entries => {
                "check the disks of the replicas, and that large packets get through between them"
            }
            Impasse::Map | Impasse::Relays => {
                "check that the other nodes can open connections to it, and use idle ones"
            }
        };
        return format!(
            "the leader on {leader} holds pushes up, because {impasse}. It gives way if the others can do without \
             it; if that lasts, {remedy}"
        );
    }
    let behind = sorted(group.voters().filter(|(_, replica)| !replica.fresh).map(|(node, _)| node));
    let is_up = |address: &&Address| nodes.iter().any(|node| node.up && node.address == **address);
    let (learners, away): (Vec<_>, Vec<_>) =
        group.members.learners.iter().map(|it| &it.node).partition(is_up);
    let missing = sorted(missing.into_iter().chain(away.into_iter().filter(|_| voters < wanted)));
    let is_stuck =
        |address: &&&Address| nodes.iter().any(|node| node.disk_trouble && node.address == ***address);
    let stuck: Vec<_> = behind.iter().chain(&learners).filter(is_stuck).collect();
    let is_dead = |address: &&Address| {
        nodes.iter().any(|node| node.state == NodeState::Dead && node.address == **address)
    };
    let given_up = sorted(group.target.iter().filter(is_dead));
    if !stuck.is_empty() {
        format!("the replica on {} gains nothing until the disk there works again", listed(&stuck))
    } else if group.voters_short() > 0 {
        let (present, needed) = (group.voters().count(), group.voters().count() + group.voters_short());
        let remedy = match (&learners[..], &missing[..]) {
            ([_, ..], _) => format!("Another is being built on {}. {WAIT}", listed(&learners)),
            (_, [_, ..]) => format!("Bring back {}, or add a node", listed(&missing)),
            _ => "If that lasts, add a node with free memory".into(),
        };
        let is_held = group.members.history.began_in_doubt() && group.is_a_minority();
        let pulls = if is_held { " Pulls wait too." } else { "" };
        format!(
            "{present} of {wanted} replicas, and nothing is saved until there are {needed}.{pulls} {remedy}"
        )
    } else if !missing.is_empty() {
        format!("going on without the replica on {}. Take no other node down meanwhile", listed(&missing))
    } else if let Some((node, unreached)) = group.unreached().filter(|_| group.unheard().is_none()) {
        format!(
            "large packets from {node} do not reach {unreached}, or take many seconds. Check the MTU between them, and \
             take no node down meanwhile"
        )
    } else if !behind.is_empty() {
        format!("catching up on {}. {WAIT}. {IF_IT_LASTS}", listed(&behind))
    } else if let Some((node, unheard)) = group.unheard() {
        format!(
            "{node} does not hear {unheard}. Check that they can reach each other, and take no node down meanwhile"
        )
    } else if !learners.is_empty() {
        format!(
            "{voters} of {wanted} replicas; building another on {}. {WAIT}. {IF_IT_LASTS}",
            listed(&learners)
        )
    } else if voters > wanted {
        format!("{voters} replicas instead of {wanted}, at the end of a move. {WAIT}")
    } else if !given_up.is_empty() {
        format!(
            "{voters} of {wanted} replicas, since {} was given up. Bring it back or add a node, and take no other \
             node down meanwhile",
            listed(&given_up)
        )
    } else {
        format!("{voters} of {wanted} replicas. If that lasts, add a node with free memory")
    }
}

/// Why these replicas are missing, and what to do if `needed` of them would be enough.
fn absence(missing: &[&Address], needed: usize, nodes: &[NodeStatus]) -> String {
    let is_up = |address: &&Address| nodes.iter().any(|node| node.up && node.address == **address);
    let (emptied, down): (Vec<&Address>, Vec<_>) = missing.iter().copied().partition(is_up);
    let mut facts = Vec::new();
    if !down.is_empty() {
        facts.push(format!("there is no answer from {}", listed(&down)));
    }
    if !emptied.is_empty() {
        facts.push(format!("the replica is lost on {}, though the node is up", listed(&emptied)));
    }
    let advice = if !down.is_empty() && down.len() >= needed {
        format!("Bring back {}; only if that is impossible, run `embedps recover`", listed(&down))
    } else {
        "Unless a former disk can be put back, the only help is `embedps recover`".into()
    };
    format!("{}. {advice}", facts.join(", and "))
}
