//! What has been removed on purpose, so that `embedps recover` does not bring it back with an old replica, checkpoint or snapshot.
//!
//! They are part of the map, which every node stores, and so outlive the catalog's disks. Level 1 keeps none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use embedps_table::{Table, TableId, name_hash};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, FormerNodes, Level, MAX_TABLES, Team};

/// Of all teams together. That is enough for a few of the largest jobs.
const MAX_WRITERS: usize = 16 << 10;

/// By the hash of a forgotten name: the last version of the tables at which that was recorded, and the ID that it has since.
pub(crate) type NextWriterIds = BTreeMap<u64, (u64, u64)>;

/// Each list is bounded, and gives up its oldest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tombstones {
    /// The nodes that have left the map.
    pub nodes: FormerNodes,
    /// The tables that were dropped or replaced, oldest first.
    tables: VecDeque<TableId>,
    /// By the team that has forgotten them.
    writers: BTreeMap<Team, ForgottenWriters>,
}

/// The versions are those of the map's tables. A shard that has that version or a later one had forgotten the name before,
/// unless it has gone back together with the catalog.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct ForgottenWriters {
    /// The hash of each name, with its version, oldest first.
    listed: VecDeque<(u64, u64)>,
    /// Up to this version, any of the team's names may have been forgotten.
    unlisted_through: u64,
    /// The last version to which any have been [postdated](ClusterMap::postdate_forgotten_writers).
    postdated_to: u64,
}

impl ForgottenWriters {
    /// Whether `other` may lack a name that has given way here.
    ///
    /// Versions alone do not tell, since a catalog that was rolled back uses them again. But if both list mostly the same later
    /// names at the same versions, their lines parted only after those that have given way.
    fn has_unlisted_news_for(&self, other: &Self) -> bool {
        let theirs = BTreeSet::from_iter(&other.listed);
        let shared =
            self.listed.iter().filter(|it @ (_, at)| *at >= self.unlisted_through && theirs.contains(it));
        self.unlisted_through > other.unlisted_through && shared.count() <= self.listed.len() / 2
    }
}

impl Tombstones {
    /// Whether a table with this ID is known to have been dropped, or replaced by a restore. No shard deletes rows for that.
    pub fn has_table(&self, id: TableId) -> bool {
        self.tables.contains(&id)
    }

    /// Only those of the tables, and not those that are the origins of these `heirs`.
    pub(crate) fn of_tables<'a>(&self, heirs: impl Iterator<Item = &'a Table>) -> Self {
        let origins = BTreeSet::from_iter(heirs.map(|it| it.origin));
        Self {
            tables: self.tables.iter().copied().filter(|id| !origins.contains(id)).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn add_table(&mut self, id: TableId) {
        self.tables.push_back(id);
        self.tables.drain(..self.tables.len().saturating_sub(MAX_TABLES));
    }

    /// Tells the last version of the tables at which a writer may have been forgotten, or 0. Positions from before are void.
    pub fn forgotten_at(&self) -> impl Fn(&str) -> u64 + use<> {
        let teams =
            Vec::from_iter(self.writers.iter().map(|(team, it)| {
                (*team, BTreeMap::from_iter(it.listed.iter().copied()), it.unlisted_through)
            }));
        move |name| {
            let own =
                teams.iter().filter(|(team, ..)| *team == Team::UNCONFINED || team.prefix_in(name).is_some());
            own.map(|(_, listed, unlisted)| *listed.get(&name_hash(name)).unwrap_or(unlisted))
                .max()
                .unwrap_or(0)
        }
    }

    fn postdated_to(&self) -> u64 {
        self.writers.values().map(|it| it.postdated_to).max().unwrap_or(0)
    }

    /// If a shard at this version of the tables has yet to hear of [postdated](ClusterMap::postdate_forgotten_writers) writers, tells which.
    pub fn postdated_after(&self, tables_version: u64) -> Option<impl Fn(&str) -> bool + use<>> {
        let last = Some(self.postdated_to()).filter(|it| *it > tables_version)?;
        let forgotten_at = self.forgotten_at();
        Some(move |name: &str| (tables_version + 1..=last).contains(&forgotten_at(name)))
    }

    /// Adds the writers that only another map has forgotten. Its versions may be of another line, so they count as forgotten at this one.
    fn add_writers_of(&mut self, other: &Self, tables_version: u64) {
        for (team, theirs) in &other.writers {
            let own = self.writers.entry(*team).or_default();
            let (listed, unlisted) = (BTreeMap::from_iter(own.listed.iter().copied()), own.unlisted_through);
            if theirs.has_unlisted_news_for(own) {
                own.unlisted_through = tables_version;
            }
            let news = theirs.listed.iter().filter(|(hash, at)| at > listed.get(hash).unwrap_or(&unlisted));
            news.for_each(|(hash, at)| _ = self.add_hash(*team, *hash, tables_version.max(*at)));
        }
    }

    /// If there is no room, the team that holds most gives way. Returns the name that has then gone.
    fn add_hash(&mut self, team: Team, hash: u64, tables_version: u64) -> Option<u64> {
        let own = &mut self.writers.entry(team).or_default().listed;
        own.retain(|(other, _)| *other != hash);
        own.push_back((hash, tables_version));
        if self.writers.values().map(|it| it.listed.len()).sum::<usize>() > MAX_WRITERS
            && let Some(largest) = self.writers.values_mut().max_by_key(|it| it.listed.len())
            && let Some((gone, version)) = largest.listed.pop_front()
        {
            largest.unlisted_through = version.max(largest.unlisted_through);
            return Some(gone);
        }
        None
    }
}

impl ClusterMap {
    pub(crate) fn forget_writer(&mut self, team: Team, name: &str, next_id: Option<u64>) {
        self.tables.version = self.tables.version.saturating_add(1);
        let (hash, version) = (name_hash(name), self.tables.version);
        let gone = Arc::make_mut(&mut self.tombstones).add_hash(team, hash, version);
        let ids = Arc::make_mut(&mut self.next_writer_ids);
        gone.and_then(|it| ids.remove(&it));
        if let Some(next_id) = next_id {
            // A late copy of an earlier call has a lower ID.
            let highest = ids.get(&hash).map_or(next_id, |(_, id)| next_id.max(*id));
            ids.insert(hash, (version, highest));
        }
    }

    /// If any writer was forgotten after this version of the tables, tells the ID that a name has got by that, or 0.
    pub fn writer_ids_after(&self, tables_version: u64) -> Option<impl Fn(&str) -> u64> {
        let is_later = move |(at, _): &&(u64, u64)| *at > tables_version;
        let next_id = move |name: &str| {
            self.next_writer_ids.get(&name_hash(name)).filter(is_later).map_or(0, |(_, id)| *id)
        };
        self.next_writer_ids.values().find(is_later).map(|_| next_id)
    }

    /// For `embedps recover`: a writer that another map has forgotten stays so, in the states of either.
    pub fn keep_forgotten_writers(&mut self, other: &Self) {
        if self.level >= Level::SECOND {
            let version = self.tables.version.max(other.tables.version).saturating_add(1);
            Arc::make_mut(&mut self.tombstones).add_writers_of(&other.tombstones, version);
        }
    }

    /// For `embedps recover`: has the writers that were forgotten after version `through`, or that a `rolled_back` catalog lacks,
    /// count as forgotten at a new version of the tables.
    ///
    /// Any shard may have gone back with the catalog, and then passed their versions without forgetting them. Nothing tells which.
    pub fn postdate_forgotten_writers(&mut self, through: u64, rolled_back: Option<&Self>) {
        let (version, before) = (self.tables.version.saturating_add(1), self.tombstones.clone());
        let known = rolled_back.map_or(&before, |it| &it.tombstones);
        for (team, own) in &mut Arc::make_mut(&mut self.tombstones).writers {
            let known = known.writers.get(team).cloned().unwrap_or_default();
            let known_through = if own.has_unlisted_news_for(&known) { 0 } else { own.unlisted_through };
            let (listed, unlisted) = (BTreeMap::from_iter(known.listed), known.unlisted_through);
            let names = own.listed.iter_mut().map(|(hash, at)| (at, *listed.get(hash).unwrap_or(&unlisted)));
            for (at, known_at) in names.chain([(&mut own.unlisted_through, known_through)]) {
                if *at > known_at.min(through) {
                    *at = version.max(*at);
                    own.postdated_to = own.postdated_to.max(*at);
                }
            }
        }
        self.tables.version = self.tables.version.max(self.tombstones.postdated_to());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_team_that_forgets_too_many_writers_casts_doubt_only_on_its_own() {
        let mut tombstones = Tombstones::default();
        tombstones.add_hash(Team::UNCONFINED, name_hash("feed.w"), 1);
        for nth in 0..MAX_WRITERS as u64 + 2 {
            tombstones.add_hash(Team::of("ads."), name_hash(&format!("ads.{nth}")), 10 + nth);
        }
        let names = ["feed.w", "feed.other", "ads.0", "ads.other", "ads.3"];
        assert_eq!(names.map(tombstones.forgotten_at()), [1, 0, 12, 12, 13]);
    }
}
