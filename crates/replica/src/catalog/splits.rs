//! The catalog's part in [splits](crate::split): it reserves children until there are as many shards as are wanted, and
//! records what their parents decide. All of that follows from the map and the announcements, so any leader carries on.
//!
//! A split is accepted only if it fits to its end. If the cluster then outgrows that, the split is [stopped](super::split_watch).

use embedps_protocol::{Change, ClusterMap, HistoryId, NodeState, Settings, ShardId, SplitChange, Time};
use embedps_table::mix;

use super::Records;
use super::placement::{Facts, MAX_SHARDS_PER_NODE, Misfit, NoHome, Planner, is_overfull};
use super::roster::Roster;
use super::split_ranges::{next_splits, parts};
use super::split_watch::SplitWatch;
use super::table_room::check_shares_of;
use crate::context::{Env, Outbox};
use crate::split::founding::first_placement;

/// After a split is given up, the pause before the next doubles up to so often. Each uses up a shard's number.
const MAX_DOUBLINGS: u32 = 8;

#[derive(Default)]
pub(crate) struct Splits {
    hold_up: Option<String>,
    failures: u32,
    next_try_at: Time,
    watch: SplitWatch,
    /// Why the last split was stopped, until another is asked for.
    stop: Option<String>,
}

/// Why the cluster cannot be split into so many shards, if it cannot.
pub(super) fn objection(
    map: &ClusterMap,
    facts: &Facts,
    planner: &Planner,
    shards: u32,
) -> Result<(), String> {
    let present = map.shard_ids().count() as u32;
    let most = Settings::MAX_SHARDS - (map.shards.len() + 1 - map.placements().count()) as u32;
    if shards <= present || shards > most {
        return Err(format!(
            "the cluster has {present} shards, so --shards must be more than that, and at most {most}"
        ));
    }
    for table in &map.tables.tables {
        check_shares_of(map, &table.spec, shards)
            .map_err(|why| format!("table {:?} is too small: {why}", table.name))?;
    }
    if let Some((prefix, _)) = map.quotas.iter().find(|(prefix, max_bytes)| {
        let [now, then] =
            [present, shards].map(|count| prefix.reserved(&map.tables, &map.table_price(count)).bytes);
        then > now.max(**max_bytes)
    }) {
        return Err(format!(
            "the tables under {prefix} would exceed their quota, since each shard takes memory for them; raise it"
        ));
    }
    planner.check_split(map, facts, &parts(&map.ranges, shards), true).map_err(|it| describe(shards, it))
}

fn describe(wanted: u32, Misfit { shards, parent, why, least_bytes }: Misfit) -> String {
    let reason = explain(parent, why);
    let repeated = match why {
        NoHome::Memory { .. } => format!(
            ". Besides its rows, each replica takes {} KiB for the tables with their `candidates`, the writers and the \
             sessions, and a fixed cost",
            least_bytes.div_ceil(1 << 10)
        ),
        _ => String::new(),
    };
    format!("{wanted} shards do not fit: at about {shards}, {reason}{repeated}")
}

const MEMORY_REMEDY: &str = "add nodes, delete rows or raise --memory-limit";

fn explain(parent: ShardId, why: NoHome) -> String {
    match why {
        NoHome::Unsettled => format!("shard {parent} is being moved or repaired, or a node of it is down"),
        NoHome::Nodes => "no replica set has enough nodes up".into(),
        NoHome::Replicas => {
            format!(
                "a node would have more than the {MAX_SHARDS_PER_NODE} replicas that it can keep fresh; add nodes"
            )
        }
        NoHome::Busy => "the nodes are busy with other copies".into(),
        NoHome::Disk { bytes } => format!(
            "no replica set's disks have room for the {} MiB that shard {parent} would hand over, since they need about four \
             times the size of their rows; free some space or add nodes",
            bytes.div_ceil(1 << 20)
        ),
        NoHome::Writers { limit_bytes } => format!(
            "one more replica would leave a node's shards too little room for their writers and sessions, which need {} KiB \
             of its memory for rows for each replica; forget the writers that are no longer used, add nodes or raise \
             --memory-limit",
            limit_bytes.div_ceil(1 << 10)
        ),
        NoHome::Memory { bytes } => format!(
            "no replica set has room for the {} MiB that shard {parent} would hand over; {MEMORY_REMEDY}",
            bytes.div_ceil(1 << 20)
        ),
    }
}

impl Splits {
    /// Why no split is under way, though more shards are wanted, or were until it was stopped.
    pub(super) fn hold_up(&self) -> Option<String> {
        self.hold_up.clone().or_else(|| self.stop.clone())
    }

    /// While no more shards are wanted.
    pub(super) fn rest(&mut self) {
        *self = Self { stop: self.stop.take(), ..Self::default() };
    }

    /// An operator has asked for a split, or cancelled one.
    pub(super) fn hear_order(&mut self) {
        (self.stop, self.watch) = Default::default();
    }

    /// Begins no further child for lack of room, and stops the split if that lasts.
    fn lack_room(&mut self, env: &Env, map: &ClusterMap, facts: &Facts, why: String) -> Vec<Change> {
        self.hold_up = Some(why.clone());
        if !self.watch.is_hopeless(env, map, facts) {
            return Vec::new();
        }
        tracing::warn!("stopping the split, since {why}");
        self.stop = Some(why);
        vec![Change::Split(SplitChange::Want(0))]
    }

    /// Records what the groups have decided, and calls off the children that are in trouble. Those are not repaired, since
    /// a new child costs no more than that.
    pub(super) fn settle(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        map: &ClusterMap,
        roster: &Roster,
        facts: &Facts,
    ) -> Vec<Change> {
        let mut changes = Vec::new();
        for (child, parent, _) in map.ranges.pending() {
            let placement = &map.shards[child.0 as usize];
            let name = (child, placement.members.history.id);
            let is_unfit = |node| {
                map.nodes.get(node).is_none_or(|info| {
                    let is_full =
                        facts.up.get(node).is_some_and(|it| is_overfull(it.used_bytes, info.limit_bytes));
                    info.state != NodeState::Active || info.stalled || is_full
                })
            };
            if roster.up(env, map).any(|(_, said)| said.opened.contains(&name)) {
                out.cover("split: recorded");
                self.failures = 0;
                changes.push(SplitChange::Record { parent, child });
            } else if roster.up(env, map).any(|(_, said)| said.renounced.contains(&name)) {
                out.cover("split: abandoned");
                if map.splitting.wanted_shards > 0 && env.now >= self.next_try_at {
                    self.next_try_at = env.now + env.limits.announce * (1 << self.failures);
                    self.failures = (self.failures + 1).min(MAX_DOUBLINGS);
                }
                changes.push(SplitChange::Abandon(child));
            } else if !map.splitting.called_off.contains(&child)
                && (facts.leaderless.contains(&child) || placement.target.iter().any(is_unfit))
            {
                tracing::warn!(%parent, %child, "a new shard has no leader, or a node that is lost, leaving or full; calling its split off");
                changes.push(SplitChange::CallOff(child));
            }
        }
        changes.into_iter().map(Change::Split).collect()
    }

    /// Reserves the next children.
    pub(super) fn begin(
        &mut self,
        env: &Env,
        map: &ClusterMap,
        records: &Records,
        (roster, facts): (&mut Roster, &Facts),
        planner: &mut Planner,
    ) -> Vec<Change> {
        let (shards, mut changes) = (map.splitting.wanted_shards, Vec::new());
        if env.now < self.next_try_at {
            self.hold_up = Some("a split was given up, and the next waits a moment".into());
            return changes;
        }
        if map.tables.tables.iter().any(|table| table.staged.is_some()) {
            self.hold_up = Some("a restore or a clone must end first".into());
            return changes;
        }
        // A catalog that was rolled back halts once it hears of a shard that has followed a later map. Until then, it could give
        // the number of that shard's child to another, and no one map could list both.
        if let Some(shard) = map.shard_ids().find(|shard| facts.leaderless.contains(shard)) {
            self.hold_up = Some(format!("shard {shard} has no leader, and every shard needs one"));
            return changes;
        }
        let forecast = || planner.check_split(map, facts, &parts(&map.ranges, shards), false);
        if let Err(misfit) = self.watch.verdict(env, map, forecast) {
            return self.lack_room(env, map, facts, describe(shards, misfit));
        }
        let (mut splits, mut why_not) =
            (next_splits(&map.ranges, shards), "the shards' numbers are used up".into());
        splits.truncate(Settings::MAX_SHARDS as usize - map.shards.len());
        let births = planner.place_children(map, facts, splits);
        if let Some(&(parent, _, Err(why))) = births.first()
            && births.iter().all(|(.., home)| home.as_ref().is_err_and(|why| why.is_lack_of_room()))
        {
            return self.lack_room(env, map, facts, explain(parent, why));
        }
        self.watch.note_room();
        for (parent, range, home) in births {
            let Ok(nodes) = home.map_err(|why| why_not = explain(parent, why)) else { continue };
            let child = ShardId((map.shards.len() + changes.len()) as u32);
            let with_process = |node| (roster.said(&node).map_or(0, |said| said.process), node);
            let nodes = nodes.into_iter().map(with_process).map(|(process, node)| (node, process)).collect();
            // A catalog that was rolled back gives the same number to another child.
            let history = HistoryId(mix(mix(env.process ^ env.ticks) ^ u64::from(child.0)) | 1);
            let index = records.of(parent).position.index.max(map.shards[parent.0 as usize].members.index);
            let placement = first_placement(nodes, history, index).into();
            tracing::info!(%parent, %child, "splitting a shard");
            roster.expect_leader(env, child);
            changes.push(Change::Split(SplitChange::Reserve { parent, child, range, placement }));
        }
        self.hold_up =
            Some(why_not).filter(|_| shards > 0 && changes.is_empty() && map.ranges.pending().count() == 0);
        changes
    }
}
