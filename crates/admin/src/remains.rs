//! Which of a group's replicas, checkpoints and snapshot `embedps recover` starts from: the one that contains all others.
//!
//! That is judged by [ancestry](Ancestry). If none does, the operator [names one](crate::choice). Counts of pushes are only shown.
//!
//! An uncommitted end gives way to a log of a later term, as in an election, unless the group has halted. What has only a part of
//! the rows competes with nothing, and is a last resort.

use std::collections::BTreeSet;

use embedps_protocol::{Address, Ancestry, History, Lineage, Position, ShardId, Source, Tenancy};

use crate::group::Group;
use crate::snapshot_cuts::SnapshotCut;

/// What `--keep` calls the snapshot of `--from`.
pub const SNAPSHOT: &str = "snapshot";

/// A whole replica, a checkpoint on a node that has none, or a replica that was set aside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    /// Where it is.
    pub node: Address,
    /// What it is.
    pub source: Source,
    /// Where it comes from.
    pub ancestry: Ancestry,
    /// How many it is known to hold. In the catalog, changes to the map.
    pub pushes: u64,
    /// Whether it may hold acknowledged pushes that the chosen source lacks.
    pub is_apart: bool,
    /// Whether it is from a time when a split had not given the shard all rows of its present range.
    pub is_partial: bool,
    /// The names of the tables that were restored or cloned since, and of which it may lack any row.
    pub lacked_tables: Vec<String>,
    /// Whether it is from before any of the present tables was created, or put in place by its restore or clone.
    pub predates_all_tables: bool,
    /// Whether an earlier `recover` has replaced its history with one that grew to a majority.
    pub is_replaced: bool,
    /// If it was set aside, the index of its last entry, which tells it from all else on its node.
    pub set_aside_at: Option<u64>,
    /// The shard that it is of, if that is one from which this shard has been split since.
    pub ancestor: Option<ShardId>,
}

/// What the operator brings to the choice for one group.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Offer {
    /// `--from`
    pub snapshot: Option<SnapshotCut>,
    /// `--keep`: the [name](Remains::name) of a source.
    pub keep: Option<String>,
}

/// What a group starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Pick {
    /// The first of its remains, or nothing if it has none.
    First,
    Snapshot,
    /// Only the operator can tell.
    Ask,
}

impl Remains {
    /// What `--keep` calls it.
    pub fn name(&self) -> String {
        self.set_aside_at
            .map_or_else(|| self.node.to_string(), |index| format!("{}/aside-{index}", self.node))
    }

    /// Whether it holds all that the other does, in a group that has not halted.
    pub(crate) fn contains(&self, other: &Self) -> bool {
        self.ancestry.contains(&other.ancestry) || self.ancestry.overrules(&other.ancestry)
    }

    /// Whether it has the shard's rows in the tables of its time.
    fn has_rows(&self) -> bool {
        self.is_whole() && (matches!(self.source, Source::Replica(_)) || self.has_updates())
    }

    /// Whether it has any rows that a snapshot would take the place of.
    pub(crate) fn has_a_table(&self) -> bool {
        self.has_rows() && (self.lacked_tables.is_empty() || !self.predates_all_tables)
    }

    fn is_whole(&self) -> bool {
        self.source.whole_through().is_some() && !self.is_partial
    }

    fn has_updates(&self) -> bool {
        self.ancestry.last_update > 0 && (self.pushes > 0 || matches!(self.source, Source::Replica(_)))
    }

    /// Whether a choice can lose all that it holds and another lacks.
    pub(crate) fn competes(&self) -> bool {
        self.is_whole() && self.has_updates()
    }
}

/// One of the sources that are compared.
#[derive(Clone, Copy, PartialEq)]
enum Candidate<'a> {
    Held(&'a Remains),
    Snapshot(&'a SnapshotCut),
}

impl Candidate<'_> {
    /// After a halt there may be two branches, and the later term need not have all that was acknowledged.
    fn contains(&self, other: &Self, has_halted: bool) -> bool {
        let holds = |one: &Ancestry, other| one.contains(other) || (!has_halted && one.overrules(other));
        match (*self, *other) {
            (Self::Held(one), Self::Held(other)) => {
                !other.has_updates() || holds(&one.ancestry, &other.ancestry)
            }
            (Self::Held(one), Self::Snapshot(cut)) => {
                one.has_a_table() && cut.origin.as_ref().is_some_and(|it| holds(&one.ancestry, &it.ancestry))
            }
            (Self::Snapshot(cut), Self::Held(other)) => {
                let whole = cut.whole_origin();
                !(other.competes() && other.has_a_table())
                    // The shard's own cut is from after the split, though it does not name the ancestors' entries.
                    || whole.is_some_and(|it| other.ancestor.is_some() || holds(&it.ancestry, &other.ancestry))
            }
            (Self::Snapshot(_), Self::Snapshot(_)) => true,
        }
    }
}

/// All that the nodes have, beginning with the one that the group would start from if nobody could be asked.
pub(crate) fn remains(group: &Group) -> Vec<Remains> {
    pick(group, &Offer::default(), &[]).1
}

/// Also returns all that the nodes have, beginning with the pick. Those that have not moved since the `earlier` look keep the
/// ancestry that they had then, since a replica that has retired may no longer know which of its entries were committed.
pub(crate) fn pick(group: &Group, offer: &Offer, earlier: &[Remains]) -> (Pick, Vec<Remains>) {
    let has_halted = group.halted().next().is_some();
    let contains = |one: &Candidate, other: &Candidate| one.contains(other, has_halted);
    let mut all = gather(group, earlier);
    // The shard's own rows have gone on from its ancestor's, unless `recover` has once done without those.
    let own = Vec::from_iter(all.iter().filter(|it| it.competes() && it.ancestor.is_none()).cloned());
    all.retain(|it| {
        it.ancestor.is_none() || offer.keep == Some(it.name()) || !own.iter().any(|own| own.contains(it))
    });
    let snapshot = offer.snapshot.as_ref().map(Candidate::Snapshot);
    let kept = offer.keep.as_deref().map(|name| match name {
        SNAPSHOT => snapshot,
        _ => all.iter().find(|it| it.name() == name).map(Candidate::Held),
    });
    // What lacks a restored table stays closed, so it is no gain over a snapshot that the operator wants.
    let stands = |it: &&Remains| it.is_whole() && (kept != Some(snapshot) || it.lacked_tables.is_empty());
    let has_rivals = snapshot.is_some() || all.iter().any(Remains::competes);
    let candidates = Vec::from_iter(all.iter().filter(stands).map(Candidate::Held).chain(snapshot));
    let chosen = match kept {
        Some(None) => None,
        Some(Some(part @ Candidate::Held(it))) if !it.competes() => Some(part),
        _ if has_rivals => choose(&candidates, kept.flatten().as_ref(), contains).copied(),
        _ => all.first().map(Candidate::Held),
    };
    let pick = match chosen {
        Some(Candidate::Held(_)) => Pick::First,
        Some(Candidate::Snapshot(_)) => Pick::Snapshot,
        None if all.is_empty() && kept.is_none() => Pick::First,
        None => Pick::Ask,
    };
    let chosen = chosen.or(all.first().map(Candidate::Held));
    let mut ordered = Vec::from_iter(all.iter());
    ordered.sort_by_key(|it| Some(Candidate::Held(it)) != chosen);
    let judge = |it: &Remains| {
        let is_apart = it.competes() && chosen.is_some_and(|chosen| !contains(&chosen, &Candidate::Held(it)));
        // A log may hold pushes that only another has applied.
        let contained = all.iter().filter(|other| other.competes() && it.ancestry.contains(&other.ancestry));
        let pushes = contained.map(|other| other.pushes).fold(it.pushes, u64::max);
        Remains { is_apart, pushes, ..it.clone() }
    };
    (pick, ordered.into_iter().map(judge).collect())
}

/// Whether starting from the first of these would put initial values in the place of rows that a shard may have had.
pub(crate) fn lacks_rows(shard: ShardId, remains: &[Remains]) -> bool {
    let has_rows = |best: &Remains| best.has_rows() && best.lacked_tables.is_empty();
    shard != ShardId::CATALOG && !remains.first().is_some_and(has_rows)
}

/// A node of release 0.4.0 reports no ancestry, so only its last entry is known.
fn or_last_entry(reported: &Ancestry, last: Position, may_have_updates: bool) -> Ancestry {
    match reported.lineage.last().index {
        0 => Ancestry {
            lineage: Lineage::starting_at(last),
            inherited: Vec::new(),
            last_update: if may_have_updates { last.index } else { 0 },
            committed: last.index,
        },
        _ => reported.clone(),
    }
}

/// Of several that contain each other, the first is preferred.
fn gather(group: &Group, earlier: &[Remains]) -> Vec<Remains> {
    let (map, members) = (group.map, group.members);
    let describe =
        |node: &Address, source: Source, ancestry, history: &History, (own, version, marks), pushes| {
            let (own, version): (Option<Tenancy>, Option<u64>) = (own, version);
            let version = version.filter(|_| group.id != ShardId::CATALOG);
            let loaded = Vec::from_iter(version.into_iter().flat_map(|it| map.loads_lacked_by(it, marks)));
            let loaded_ids = BTreeSet::from_iter(loaded.iter().map(|table| table.id));
            let is_unmoved = |it: &&Remains| {
                it.node == *node
                    && it.source.whole_through().is_some_and(|it| Some(it) == source.whole_through())
            };
            Remains {
                node: node.clone(),
                source,
                ancestry: earlier.iter().find(is_unmoved).map_or(ancestry, |it| it.ancestry.clone()),
                pushes,
                is_apart: false,
                is_partial: own.zip(group.kept_range).is_some_and(|(own, range)| !own.has_rows_of(range)),
                lacked_tables: loaded.iter().map(|table| table.name.clone()).collect(),
                predates_all_tables: version.is_some_and(|version| {
                    map.tables.visible().all(|table| table.id.0 > version || loaded_ids.contains(&table.id))
                }),
                is_replaced: members.history.replaces(history.id) && !group.is_a_minority(),
                set_aside_at: None,
                ancestor: None,
            }
        };
    let whole = || group.replicas.iter().filter(|(_, replica)| replica.whole);
    let replicas = whole().map(|&(node, it)| {
        let ancestry = or_last_entry(&it.ancestry, it.last, it.updates > 0 || it.applied < it.last.index);
        let (source, history) = (Source::Replica(it.last), &it.members.history);
        let state = (it.tenancy, it.tables_version, it.load_marks.as_ref());
        let remains = describe(node, source, ancestry, history, state, it.updates);
        (remains, history, (it.last, true, it.applied))
    });
    let relics =
        group.relics.iter().filter(|(node, it)| it.is_set_aside || whole().all(|(other, _)| other != node));
    let relics = relics.chain(&group.ancestral).map(|&(node, it)| {
        let ancestry = or_last_entry(&it.ancestry, it.position, it.updates > 0);
        let source = if it.damaged { Source::DamagedRelic(it.position) } else { Source::Relic(it.position) };
        let state = (it.tenancy, it.tables_version, it.load_marks.as_ref());
        let remains = describe(node, source, ancestry, &it.history, state, it.updates);
        let remains = Remains {
            set_aside_at: it.is_set_aside.then_some(it.position.index),
            ancestor: Some(it.shard).filter(|it| *it != group.id),
            is_replaced: remains.is_replaced && it.shard == group.id,
            ..remains
        };
        (remains, &it.history, (it.position, false, it.position.index))
    });
    let mut all = Vec::from_iter(replicas.chain(relics));
    let is_given_up = |history: &History| {
        all.iter().any(|(other, later, _)| other.is_whole() && other.has_rows() && later.replaces(history.id))
    };
    let given_up = BTreeSet::from_iter(all.iter().filter(|it| is_given_up(it.1)).map(|it| it.1.id));
    all.sort_by_key(|(it, history, progress)| {
        // A part of the rows is better than none, unless an earlier run has already done without it.
        let is_some = it.pushes > 0 && !given_up.contains(&history.id);
        let is_current = it.ancestor.is_none() && history.id == members.history.id;
        (it.competes(), it.competes() || is_some, it.is_whole(), is_current, *progress)
    });
    all.into_iter().rev().map(|(it, ..)| it).collect()
}

/// The first that contains all others, or `None` if the operator must choose.
///
/// Only those that contain the `kept` one compete, so naming a source never loses what has gone on from it.
pub(crate) fn choose<'a, T>(
    all: &'a [T],
    kept: Option<&T>,
    contains: impl Fn(&T, &T) -> bool,
) -> Option<&'a T> {
    let rivals = Vec::from_iter(all.iter().filter(|it| kept.is_none_or(|kept| contains(it, kept))));
    rivals.iter().copied().find(|it| rivals.iter().all(|other| contains(it, other)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kept_source_gives_way_only_to_one_that_has_gone_on_from_it() {
        let chosen = |all: &[&'static str], kept: Option<&'static str>| {
            choose(all, kept.as_ref(), |one, other| one.starts_with(other)).copied()
        };
        assert_eq!(chosen(&["a", "abc", "ab"], None), Some("abc"));
        let forked = ["a", "ab", "abc", "ax"];
        assert_eq!(chosen(&forked, None), None);
        let kept = ["a", "ab", "ax"].map(|kept| chosen(&forked, Some(kept)));
        assert_eq!(kept, [None, Some("abc"), Some("ax")]);
    }
}
