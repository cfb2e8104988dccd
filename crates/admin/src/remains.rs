//! Which of a group's replicas and checkpoints `embedps recover` starts from: the one that holds the most pushes.
//!
//! Each counts the pushes that it has applied, but a log may hold more. So each is credited with the count of every other
//! that it is known to contain. Only a history that another has replaced is out of the running, as the loss of its
//! pushes has been accepted, and that of the other's has not.
//!
//! A replica that retires applies its whole log, so a deposed leader then counts pushes that were never committed. So it and its last
//! checkpoint give way to a log of a later term, as in an election, unless the group has halted. Committed pushes never do: a later
//! term lacks them only if a majority has lost them.

use std::collections::BTreeSet;

use embedps_protocol::{Address, History, Position, ShardId, Source, Tenancy};

use crate::group::Group;

/// A whole replica, or a checkpoint on a node that has none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remains {
    /// Where it is.
    pub node: Address,
    /// What it is.
    pub source: Source,
    /// How many it is known to hold. In the catalog, changes to the map.
    pub pushes: u64,
    /// Whether it may hold acknowledged pushes that the best lacks.
    pub is_apart: bool,
    /// Whether it is from a time when a split had not given the shard all rows of its present range.
    pub is_partial: bool,
    /// The names of the tables that were restored or cloned since, and of which it may lack any row.
    pub lacked_tables: Vec<String>,
    /// Whether it is from before any of the present tables was created, or put in place by its restore or clone.
    pub predates_all_tables: bool,
    /// Whether an earlier `recover` has replaced its history with one that grew to a majority.
    pub is_replaced: bool,
}

impl Remains {
    /// Whether it has the shard's rows in the tables of its time.
    fn has_rows(&self) -> bool {
        match self.source {
            _ if self.is_partial => false,
            Source::Replica(_) => true,
            Source::Relic(_) => self.pushes > 0,
            Source::DamagedRelic(_) | Source::Nothing | Source::Snapshot => false,
        }
    }
}

struct Candidate<'a> {
    node: &'a Address,
    source: Source,
    history: &'a History,
    last: Position,
    applied: u64,
    updates: u64,
    /// Whether all that it has applied was surely committed.
    is_committed: bool,
    /// If not, at least so many of its pushes were.
    committed_updates: u64,
    is_partial: bool,
    tables_version: Option<u64>,
}

impl Candidate<'_> {
    /// After a halt there may be two branches, and the one with the later term need not be the one with more in it.
    fn contains(&self, other: &Self, has_halted: bool) -> bool {
        let is_ahead = self.last > other.last
            && self.last.index >= other.applied
            && self.most_pushes() >= other.committed_pushes();
        self.history.id == other.history.id && (self.last.covers(other.last) || (is_ahead && !has_halted))
    }

    /// A history that has saved no push of its own has no such claim. Its node may have crashed as it began, and the old one
    /// have gone on without it.
    fn supersedes(&self, other: &Self, group: &Group) -> bool {
        let is_new = self.last.index == self.history.first_index
            || (self.history.id == group.members.history.id && group.is_a_minority());
        self.history.replaces(other.history.id) && !is_new && self.is_sound()
    }

    /// Whether a later leader has left its last entries out, who had all that were committed.
    fn is_overruled_by(&self, other: &Self) -> bool {
        !self.is_committed
            && other.most_pushes() >= self.committed_pushes()
            && other.is_sound()
            && other.history.id == self.history.id
            && other.last.term > self.last.term
    }

    /// Each entry that it has yet to apply may be one.
    fn most_pushes(&self) -> u64 {
        self.updates.saturating_add(self.last.index.saturating_sub(self.applied))
    }

    fn committed_pushes(&self) -> u64 {
        if self.is_committed { self.updates } else { self.committed_updates }
    }

    fn is_sound(&self) -> bool {
        !matches!(self.source, Source::DamagedRelic(_)) && !self.is_partial
    }
}

/// The best first.
pub(crate) fn remains(group: &Group) -> Vec<Remains> {
    let all = candidates(group);
    let has_halted = group.halted().next().is_some();
    let pushes = |it: &Candidate| {
        let contained = all.iter().filter(|other| it.contains(other, has_halted));
        contained.map(|other| other.updates).fold(it.updates, u64::max)
    };
    let is_superseded = |it: &Candidate| all.iter().any(|other| other.supersedes(it, group));
    let is_overruled = |it: &Candidate| !has_halted && all.iter().any(|other| it.is_overruled_by(other));
    let mut ranked: Vec<_> = all.iter().collect();
    ranked.sort_by_key(|it| {
        // A part of the rows is better than none.
        let (is_sound, is_replica) = (it.is_sound(), matches!(it.source, Source::Replica(_)));
        let most = (is_sound && pushes(it) > 0, pushes(it), is_sound);
        let stands = (!is_superseded(it), !is_overruled(it));
        (stands, most, it.history.id == group.members.history.id, it.last, is_replica, it.applied)
    });
    let Some(&best) = ranked.last() else { return Vec::new() };
    let is_apart = |it: &Candidate| {
        let is_accepted = best.history.replaces(it.history.id) || it.last == it.history.first_position();
        it.is_sound() && !best.contains(it, has_halted) && !is_accepted && !is_superseded(it)
    };
    let lacked_tables = |it: &Candidate| {
        let version = it.tables_version.filter(|_| group.id != ShardId::CATALOG);
        version
            .into_iter()
            .flat_map(|it| group.map.loaded_after(it))
            .map(|table| table.name.clone())
            .collect()
    };
    let predates_all_tables = |version| {
        let loaded = BTreeSet::from_iter(group.map.loaded_after(version).map(|table| table.id));
        group.map.tables.visible().all(|table| table.id.0 > version || loaded.contains(&table.id))
    };
    let describe = |it: &Candidate| Remains {
        node: it.node.clone(),
        source: it.source,
        pushes: pushes(it),
        is_apart: is_apart(it),
        is_partial: it.is_partial,
        lacked_tables: lacked_tables(it),
        predates_all_tables: it.tables_version.is_some_and(predates_all_tables),
        is_replaced: group.members.history.replaces(it.history.id) && !group.is_a_minority(),
    };
    ranked.into_iter().rev().map(describe).collect()
}

/// Whether starting from the best of these would put initial values in the place of rows that a shard may have had.
pub(crate) fn lacks_rows(shard: ShardId, remains: &[Remains]) -> bool {
    let has_rows = |best: &Remains| best.has_rows() && best.lacked_tables.is_empty();
    shard != ShardId::CATALOG && !remains.first().is_some_and(has_rows)
}

/// Whether a snapshot may take the place of these. It replaces every table, so one that they lack does not justify it.
pub(crate) fn may_refill(shard: ShardId, remains: &[Remains]) -> bool {
    let has_a_table = |best: &Remains| best.has_rows() && !best.predates_all_tables;
    let is_replaced = shard != ShardId::CATALOG && remains.iter().all(|it| it.is_replaced);
    is_replaced || (lacks_rows(shard, remains) && !remains.first().is_some_and(has_a_table))
}

fn candidates<'a>(group: &Group<'a>) -> Vec<Candidate<'a>> {
    let is_partial =
        |own: Option<Tenancy>| own.zip(group.kept_range).is_some_and(|(own, range)| !own.has_rows_of(range));
    let whole = || group.replicas.iter().filter(|(_, replica)| replica.whole);
    let replicas = whole().map(|&(node, replica)| Candidate {
        node,
        source: Source::Replica(replica.last),
        history: &replica.members.history,
        last: replica.last,
        applied: replica.applied,
        updates: replica.updates,
        is_committed: !replica.retiring,
        committed_updates: replica.committed_updates,
        is_partial: is_partial(replica.tenancy),
        tables_version: replica.tables_version,
    });
    let relics = group.relics.iter().filter(|(node, _)| whole().all(|(other, _)| other != node));
    let relics = relics.map(|&(node, relic)| Candidate {
        node,
        source: if relic.damaged {
            Source::DamagedRelic(relic.position)
        } else {
            Source::Relic(relic.position)
        },
        history: &relic.history,
        last: relic.position,
        applied: relic.position.index,
        updates: relic.updates,
        is_committed: relic.is_committed,
        committed_updates: relic.committed_updates,
        is_partial: is_partial(relic.tenancy),
        tables_version: relic.tables_version,
    });
    replicas.chain(relics).collect()
}
