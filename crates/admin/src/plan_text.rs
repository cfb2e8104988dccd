//! A [`RecoveryPlan`] in the words that the operator accepts it by.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use embedps_protocol::{ShardId, Source};

use crate::words::{group_names, listed};
use crate::{Fork, RecoveryPlan, Remains, Restart, SNAPSHOT};

impl RecoveryPlan {
    /// Names the shards that stay closed, if there are any, and says what opens them.
    pub fn closed_text(&self) -> Option<String> {
        let (unready, closed): (Vec<_>, Vec<_>) = self.closed.iter().partition(|it| !it.unready.is_empty());
        let nodes = BTreeSet::from_iter(unready.iter().flat_map(|it| &it.unready));
        let unready = (!unready.is_empty()).then(|| {
            format!(
                "the rows of {} are on {}, from before a split. They can be used once they are set aside, which takes a few \
                 seconds while the catalog runs, so run `embedps recover` again",
                group_names(&Vec::from_iter(unready.iter().map(|it| it.shard))),
                listed(&Vec::from_iter(nodes))
            )
        });
        let (lost, outdated): (Vec<_>, Vec<_>) =
            closed.into_iter().partition(|it| !it.remains.first().is_some_and(Remains::has_a_table));
        let ids: Vec<_> = lost.iter().map(|it| it.shard).collect();
        let damaged = self.closed.iter().filter(|it| matches!(it.source, Source::DamagedRelic(_)));
        let damaged: Vec<_> = damaged.map(|it| it.shard).collect();
        let salvage = match &damaged[..] {
            [] => String::new(),
            _ => {
                format!(". It keeps what can be read of the DAMAGED checkpoints of {}", group_names(&damaged))
            }
        };
        let cause = lacked_tables(lost.into_iter()).map_or(String::new(), |tables| {
            format!(". What is left is from before the restore or clone of {tables}")
        });
        let lost = (!ids.is_empty()).then(|| {
            format!(
                "no node that answers has the rows of {}. Bring such a node back if you can. Otherwise `embedps recover \
                 --from SNAPSHOT` loads them, and `--empty` puts initial values in their place{salvage}{cause}",
                group_names(&ids)
            )
        });
        let outdated = lacked_tables(outdated.into_iter()).map(|tables| {
            format!(
                "what is left is from before the restore or clone of {tables} had ended, but has rows that `--from` would \
                 lose, unless its snapshot is later. Bring back a node with a later state if you can. Otherwise drop those tables and run `embedps \
                 recover` again, or add `--empty` and then restore or clone them again. Both keep the other tables' rows"
            )
        });
        unready
            .into_iter()
            .chain(lost)
            .chain(outdated)
            .reduce(|one, next| format!("{one}. Elsewhere, {next}"))
    }

    fn split_text(&self, restart: &Restart) -> Option<String> {
        if let Some(found) = &restart.found {
            let listed = found.ranges.tenures().len() - found.placements.len();
            let shards =
                group_names(&Vec::from_iter(found.ranges.owners().filter(|it| it.0 as usize >= listed)));
            return Some(format!("The newest map is from before a split, so the catalog takes in {shards}."));
        }
        let (parent, child) = (restart.shard, restart.undoes?);
        let risk = match self.abandoned.iter().any(|it| it.shard == child) {
            true => {
                "\n    MAY LOSE: pushes that it has acknowledged, if only its lost replicas knew that the split had ended."
            }
            false => "",
        };
        Some(format!(
            "Shard {parent} was being split. It keeps its whole range, and the new shard {child} is deleted.{risk}"
        ))
    }
}

/// As "t, u in shard 3", if the best remains of any of these lack the rows that a table was loaded with.
fn lacked_tables<'a>(restarts: impl Iterator<Item = &'a Restart>) -> Option<String> {
    let (mut shards, mut names) = (Vec::new(), BTreeSet::new());
    for restart in restarts {
        if let Some(best) = restart.remains.first().filter(|it| !it.lacked_tables.is_empty()) {
            shards.push(restart.shard);
            names.extend(best.lacked_tables.iter().map(|name| format!("{name:?}")));
        }
    }
    (!shards.is_empty()).then(|| format!("{} in {}", Vec::from_iter(names).join(", "), group_names(&shards)))
}

impl Restart {
    /// The question for the operator. It leaves out the sources from which another has gone on.
    pub(crate) fn fork(&self) -> Fork {
        let is_last = |it: &&Remains| {
            !self.remains.iter().any(|other| {
                other.competes()
                    && other.ancestry.contains(&it.ancestry)
                    && !it.ancestry.contains(&other.ancestry)
            })
        };
        let held = self.remains.iter().filter(|it| it.competes()).filter(is_last).map(|it| {
            let kind = match it.source {
                _ if it.ancestor.is_some() => "replica from before the split,",
                _ if it.set_aside_at.is_some() => "replica that was set aside,",
                Source::Replica(_) => "replica",
                _ => "checkpoint",
            };
            let age = if it.is_replaced { ", from before an earlier `recover`" } else { "" };
            (it.name(), format!("a {kind} with {} pushes{age}", it.pushes))
        });
        let snapshot = self.offer.snapshot.iter().map(|cut| match &cut.origin {
            Some(origin) if cut.whole_origin().is_some() => format!("it has {} pushes", origin.pushes),
            Some(_) => "it is from before a split, or lacks one of the present tables".into(),
            None => {
                "it cannot be compared, as it is of another cluster or an earlier release. Without --from, \
                     `recover` first starts the shards that the nodes still have"
                    .into()
            }
        });
        let sources = held.chain(snapshot.map(|what| (SNAPSHOT.into(), what))).collect();
        Fork { shard: self.shard, sources, kept: self.offer.keep.clone() }
    }

    /// As "a has 103, b 3 (checkpoint)".
    fn counts(&self) -> String {
        let count = |it: &Remains| {
            let kind = match it.source {
                _ if it.is_partial => " (only a part of the rows)",
                _ if it.ancestor.is_some() => " (from before the split)",
                Source::Relic(_) if it.set_aside_at.is_some() => " (set aside)",
                Source::Relic(_) => " (checkpoint)",
                Source::DamagedRelic(_) => " (damaged checkpoint)",
                Source::Replica(_) | Source::Nothing | Source::Snapshot => "",
            };
            format!(
                "{} has {}{kind}{}",
                it.node,
                it.pushes,
                if it.is_apart { " (with some that are NOT KEPT)" } else { "" }
            )
        };
        self.remains.iter().map(count).collect::<Vec<_>>().join(", ")
    }

    fn consequence(&self) -> String {
        let (node, missing) = (&self.node, listed(&self.missing));
        if self.source != Source::Snapshot && self.remains.first().is_some_and(|it| it.is_partial) {
            return format!(
                "start anew on {node}, from A PART of the rows: what is left is from before a split had ended.\n    \
                 LOSES: every other row, however old, and every push since."
            );
        }
        if let Some(intact) =
            self.intact.as_ref().filter(|_| !self.alive && !self.alone && !self.missing.is_empty())
        {
            return format!(
                "start anew from the replica on {node}.\n    \
                 LOSES NOTHING if the disks of {} are current.\n    \
                 MAY LOSE: if one was restored from an older copy, acknowledged writes that were saved on {missing}.",
                listed(intact)
            );
        }
        match self.source {
            Source::Relic(_) if self.remains.first().is_some_and(|it| it.ancestor.is_some()) => format!(
                "start anew on {node}, from the files that it has from BEFORE THE SPLIT.\n    \
                 LOSES: every push to these rows that those files lack, and so all since the split."
            ),
            _ if self.shard == ShardId::CATALOG => format!(
                "start anew on {node}, from the newest map of the line that is kept.\n    \
                 MAY LOSE: later changes of tables. A shard parks the tables that this map lacks."
            ),
            Source::Replica(_) if self.forked => format!(
                "start anew from the replica on {node}.\n    \
                 LOSES: acknowledged pushes that it lacks, even if they are in another history on another node."
            ),
            Source::Replica(_) if self.is_on_old_disks => format!(
                "is on old disks too, and starts anew from the replica on {node}, which fences its writers.\n    \
                 MAY LOSE: acknowledged pushes that the replicas which answer lack."
            ),
            Source::Replica(_) if self.alive && self.intact.is_some() => format!(
                "STILL SERVES, and is forced to start anew from the replica on {node}.\n    \
                 LOSES NOTHING that its replicas hold: they stop first, and one that is further by then is used instead."
            ),
            Source::Replica(_) if self.alive => format!(
                "STILL SERVES, and is forced to start anew from the replica on {node}.\n    \
                 MAY LOSE: pushes that are acknowledged until its other replicas have heard of that."
            ),
            Source::Replica(_) if self.halted => format!(
                "start anew from the replica on {node}.\n    \
                 LOSES: the acknowledged pushes that were made after its disk was saved."
            ),
            Source::Replica(_) if self.forgetful.contains(node) && self.missing.is_empty() => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that its disk has forgotten."
            ),
            Source::Replica(_) if self.alone => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: if that disk was restored from an older copy, every push since; otherwise nothing."
            ),
            Source::Replica(_) if self.missing.is_empty() => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that it lacks, and that the other disks have forgotten."
            ),
            Source::Replica(_) => format!(
                "start anew from the replica on {node}.\n    \
                 MAY LOSE: acknowledged pushes that it lacks, and that were saved on {missing}."
            ),
            Source::Relic(_) => format!(
                "start anew from the last checkpoint on {node}.\n    \
                 LOSES: every push since that checkpoint; those made while it was written, in part."
            ),
            Source::DamagedRelic(_) => format!(
                "start anew from a DAMAGED checkpoint on {node}, as no sound one with any push is left.\n    \
                 LOSES: every row that comes after the damage, however old, and every push since that checkpoint."
            ),
            Source::Snapshot if self.forked => format!(
                "start anew on {node}, from the SNAPSHOT, as --keep says.\n    \
                 LOSES: every push that the snapshot lacks, also those that nodes still hold. Their writers' positions go back with them."
            ),
            Source::Snapshot if self.remains.iter().any(|it| it.competes() && it.has_a_table()) => format!(
                "start anew on {node}, from the SNAPSHOT, which holds all that the nodes have left.\n    \
                 LOSES: every push to these shards since the snapshot. Their writers' positions go back with them."
            ),
            Source::Snapshot => format!(
                "start anew on {node}, from the SNAPSHOT: no node that answers has the rows.\n    \
                 LOSES: every push to these shards since the snapshot. Their writers' positions go back with them."
            ),
            Source::Nothing => format!(
                "start anew on {node}, EMPTY: no replica and no checkpoint is left.\n    \
                 LOSES: every row. All are back at their initial values."
            ),
        }
    }
}

impl fmt::Display for RecoveryPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.lines.is_undecided {
            return self.lines.fmt(f);
        }
        if !self.forks.is_empty() {
            return self.forks.iter().try_for_each(|fork| write!(f, "{fork}"));
        }
        if self.restarts.is_empty() {
            let verb = if self.closed.is_empty() { "needs to" } else { "can" };
            writeln!(f, "Nothing {verb} be recovered.")?;
        } else {
            let forced =
                if self.restarts.iter().any(Restart::is_forced_by_operator) { ", or are forced" } else { "" };
            writeln!(f, "These cannot go on by themselves{forced}:")?;
            let mut alike = BTreeMap::<String, Vec<ShardId>>::new();
            for restart in &self.restarts {
                alike.entry(restart.consequence()).or_default().push(restart.shard);
            }
            alike.iter().try_for_each(|(what, ids)| writeln!(f, "  {}: {what}", group_names(ids)))?;
            self.restarts
                .iter()
                .flat_map(|it| self.split_text(it))
                .try_for_each(|text| writeln!(f, "{text}"))?;
            if let Some(tables) = lacked_tables(
                self.restarts.iter().filter(|it| it.source != Source::Snapshot && !it.is_on_old_disks),
            ) {
                writeln!(f, "ALSO LOSES: the restored or cloned rows of {tables}, however old.")?;
            }
            if let Some(tables) = lacked_tables(self.restarts.iter().filter(|it| it.is_on_old_disks)) {
                writeln!(f, "LEFT REFUSED, until it is restored or cloned again: {tables}.")?;
            }
            if self.restarts.iter().any(|it| it.shard == ShardId::CATALOG) && !self.guards_lifetimes {
                writeln!(
                    f,
                    "A later `alter` that no shard knows of is undone, and the old lifetime then deletes rows."
                )?;
            }
            write!(f, "{}", self.lines)?;
            let mut counted = self.restarts.iter().filter(|it| {
                it.shard != ShardId::CATALOG && it.source != Source::Snapshot && !it.remains.is_empty()
            });
            if counted.clone().next().is_some() {
                writeln!(f, "The pushes that each is known to hold, beginning with what is kept:")?;
            }
            counted.try_for_each(|it| writeln!(f, "  shard {} - {}", it.shard, it.counts()))?;
            writeln!(f, "Pushes to them that are still unanswered will be reported as in doubt.")?;
            if self.restarts.iter().any(|it| it.shard != ShardId::CATALOG && it.intact.is_none()) {
                writeln!(
                    f,
                    "A push that only the lost replicas knew to be refused may be applied after all."
                )?;
            }
        }
        self.old_disks.iter().try_for_each(|it| writeln!(f, "{it}"))?;
        if let Some(closed) = self.closed_text() {
            writeln!(f, "LEFT CLOSED: {closed}.")?;
        }
        if !self.unreadable.is_empty() {
            let nodes = listed(&self.unreadable);
            writeln!(
                f,
                "ERASED UNREAD: what the disk gave an error for on {nodes}. It may be sound, so try to mend that disk first."
            )?;
        }
        if !self.dead.is_empty() {
            let dead = listed(&self.dead);
            writeln!(f, "Given up for dead: {dead}. If any of them can be brought back, do that instead.")?;
        }
        if !self.waiting.is_empty() {
            let waiting = group_names(&self.waiting);
            writeln!(
                f,
                "Left alone, as still loading, copying or electing: {waiting}. See `embedps status`."
            )?;
        }
        Ok(())
    }
}
