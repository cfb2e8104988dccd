//! A finished snapshot, as its parts' manifests describe it together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use embedps_protocol::{ClusterId, HashRange, ShardId, WorkerMap};
use embedps_table::{Table, TableId};

use crate::chain::Chain;
use crate::cut::Ticket;
use crate::folder::Folder;
use crate::load::Source;
use crate::manifest::{Listed, Manifest, are_all_parts_in};
use crate::positions::{Dealer, ShardPositions};
use crate::shard_range::ShardRange;
use crate::subject::{Described, Snapshot};

pub(crate) struct Finished {
    pub(crate) folder: Folder,
    /// At least one.
    pub(crate) parts: Vec<Manifest<Snapshot>>,
    /// If it is incremental, and has been [chained](Self::chained).
    chain: Option<Arc<Chain>>,
}

impl Finished {
    pub(crate) async fn with_chain(folder: Folder) -> Result<Self> {
        Self::alone(folder).await?.chained().await
    }

    /// Its rows cannot be read until it is [chained](Self::chained).
    pub(crate) async fn alone(folder: Folder) -> Result<Self> {
        let present = folder.list().await?;
        Self::listed(folder, &present).await
    }

    /// As [`Self::alone`], or `None` if a part is missing.
    pub(crate) async fn if_finished(folder: Folder) -> Result<Option<Self>> {
        let present = folder.list().await?;
        if are_all_parts_in(&present) { Self::listed(folder, &present).await.map(Some) } else { Ok(None) }
    }

    /// Opens the snapshots that it builds on.
    pub(crate) async fn chained(mut self) -> Result<Self> {
        if self.is_incremental() {
            self.chain = Some(Arc::new(Chain::open(&self.folder, &self.parts).await?));
        }
        Ok(self)
    }

    fn is_incremental(&self) -> bool {
        self.parts[0].about.increment.is_some()
    }

    /// As [`Self::alone`], for a folder that has these files.
    pub(crate) async fn listed(folder: Folder, present: &BTreeMap<String, u64>) -> Result<Self> {
        let (parts, location) = (Manifest::<Snapshot>::read_all(&folder, present).await?, &folder.location);
        let Some(first) = parts.first() else { bail!("there is no finished snapshot at {location}") };
        ensure!(
            parts.iter().all(|part| part.about.notes.is_like(&first.about.notes)),
            "the parts in {location} have different metadata, so they are not of one snapshot"
        );
        let parent =
            |part: &Manifest<Snapshot>| part.about.increment.as_ref().map(|it| it.parent_source.clone());
        ensure!(
            parts.iter().all(|part| parent(part) == parent(first)),
            "the parts in {location} build on different snapshots"
        );
        let finished = Self { folder, parts, chain: None };
        ensure!(finished.whole_tables().next().is_some(), "the snapshot has no table");
        Ok(finished)
    }

    /// Those that were cut, at the positions by which the files name them. Only some may be [whole](Self::whole_tables).
    pub(crate) fn tables(&self) -> &[Described] {
        &self.parts[0].about.tables
    }

    /// Whether no part has left the table out.
    pub(crate) fn is_whole(&self, table: &Described) -> bool {
        self.parts.iter().all(|part| !part.about.left_out.contains(&table.table))
    }

    /// Those that it holds.
    pub(crate) fn whole_tables(&self) -> impl Iterator<Item = &Described> {
        self.tables().iter().filter(|table| self.is_whole(table))
    }

    /// Of those that it holds.
    pub(crate) fn table_names(&self) -> BTreeSet<String> {
        self.whole_tables().map(|it| it.table.clone()).collect()
    }

    /// Of its own files of rows.
    pub(crate) fn bytes(&self) -> u64 {
        self.parts.iter().map(Manifest::bytes).sum()
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.parts[0].source.split('/').next().and_then(|it| u64::from_str_radix(it, 16).ok()).map(ClusterId)
    }

    /// Another cluster has divided the IDs in another way.
    pub(crate) fn is_of(&self, cluster: ClusterId) -> bool {
        self.parts[0].source.starts_with(&format!("{cluster}/"))
    }

    /// Whether its rows have been in this cluster, beside all the tables that might now lack room for them.
    pub(crate) fn had_room_in(&self, map: &WorkerMap) -> bool {
        let own = self.tables().iter().map(|it| &it.table);
        let known = self.parts[0].about.beside.as_ref().map(|others| BTreeSet::from_iter(own.chain(others)));
        let mut growing = map.tables.visible().filter(|table| !table.has_reserved_room());
        self.is_of(map.cluster) && known.is_none_or(|known| growing.all(|table| known.contains(&table.name)))
    }

    /// The [origins](Table::origin) of its tables by name, if it is of this cluster.
    pub(crate) fn origins(&self, cluster: ClusterId) -> BTreeMap<&String, TableId> {
        let Manifest { source, about: Snapshot { tables: held, catalog, .. }, .. } = &self.parts[0];
        let origin = |nth: usize| catalog.as_ref()?.origins.get(nth).copied();
        let ids = Ticket::tables_in(source).filter(|_| self.is_of(cluster)).enumerate();
        BTreeMap::from_iter(
            held.iter().zip(ids).map(|(it, (nth, id))| (&it.table, origin(nth).unwrap_or(id))),
        )
    }

    /// Fails if what it holds under the name of one of these tables is known to be of another, which has had that name.
    /// A table that was created anew after a drop may take its namesake's rows, so with each comes whether it was renamed.
    pub(crate) fn check_identities<'a>(
        &self,
        map: &WorkerMap,
        tables: impl Iterator<Item = (&'a Table, bool)>,
    ) -> Result<()> {
        let (by_name, catalog) = (self.origins(map.cluster), &self.parts[0].about.catalog);
        let is_of = |id: TableId, table: &Table| id == table.origin || id == table.id;
        for (table @ Table { name, .. }, was_renamed) in tables {
            let Some(&namesake) = by_name.get(name).filter(|id| !is_of(**id, table)) else { continue };
            if let Some((then, _)) = by_name.iter().find(|(_, id)| is_of(**id, table)) {
                bail!(
                    "table {name:?} was named {then:?} when the snapshot was taken, and the snapshot's {name:?} is another \
                     table. Give it that name again to restore its own rows, or restore the name {name:?} to load the other's"
                );
            }
            ensure!(
                !was_renamed
                    && catalog.as_ref().is_none_or(|it| table.origin.0 > it.tables_version)
                    && !map.tables.visible().any(|other| is_of(namesake, other)),
                "the snapshot's {name:?} is another table than the one that has that name now; restore the name \
                 {name:?} to load its rows all the same"
            );
        }
        Ok(())
    }

    fn files(&self) -> impl Iterator<Item = &Listed> {
        self.parts.iter().flat_map(|part| &part.files)
    }

    /// By the names of the tables that have any.
    pub(crate) fn count_rows(&self) -> BTreeMap<&str, u64> {
        let own = self.files().filter_map(|file| Some((file.table.as_deref()?, &file.rows)));
        let names = || self.tables().iter().map(|it| &*it.table);
        let mut counts = BTreeMap::<_, u64>::new();
        for (name, rows) in own.chain(self.parts.iter().flat_map(|part| names().zip(&part.about.shared_rows)))
        {
            let count = counts.entry(name).or_default();
            *count = count.saturating_add(*rows);
        }
        counts
    }

    /// Such files as have rows of such shards, and of the tables at such positions. Those of one table come together, and so do the shared ones.
    pub(crate) fn sources(
        &self,
        has_table: impl Fn(usize) -> bool,
        has_shard: impl Fn(ShardId) -> bool,
    ) -> Vec<Vec<Source>> {
        if self.is_incremental() {
            let sequences = self.chain.as_ref().expect("it has been chained").sequences();
            let wanted =
                sequences.filter(|(it, digest)| digest.rows > 0 && has_shard(ShardId(it.sequence.shard)));
            let mut sources = Vec::from_iter(wanted);
            // So that a part of a restore does not get all the counts, and another all the rows.
            sources.sort_by_key(|(it, _)| it.sequence.is_counts);
            return vec![sources.into_iter().map(|(it, digest)| Source::replayed(it, digest.rows)).collect()];
        }
        let positions = BTreeMap::from_iter(self.tables().iter().map(|it| &it.table).zip(0..));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for file in self.files().filter(|file| file.place().is_none_or(|(shard, _)| has_shard(shard))) {
            let only = file.table.as_ref().and_then(|name| positions.get(name).copied());
            let own = file.tables.into_iter().flat_map(|[first, last]| first..=last).chain(only);
            if own.take_while(|nth| *nth < self.tables().len()).any(&has_table) {
                groups.entry(only).or_default().push(file);
            }
        }
        groups.into_iter().map(|(only, files)| Source::interleaved(files.into_iter(), only)).collect()
    }

    pub(crate) fn ranges(&self) -> Vec<ShardRange> {
        let named = Vec::from_iter(self.parts.iter().flat_map(|part| &part.about.ranges).copied());
        if !named.is_empty() {
            return named;
        }
        let count = self.parts.iter().map(|part| part.about.writers.count_shards()).sum();
        (0..count).map(|nth| ShardRange::new(ShardId(nth as u32), HashRange::even(nth, count))).collect()
    }

    pub(crate) fn positions(&self) -> ShardPositions {
        ShardPositions::merge(self.parts.iter().map(|part| &part.about.writers))
    }

    /// Of the positions in the tables with these names, for that cluster.
    pub(crate) fn dealer<'a>(&self, cluster: ClusterId, names: impl Iterator<Item = &'a str>) -> Dealer {
        self.dealer_of(cluster, self.positions_in(names))
    }

    pub(crate) fn positions_in<'a>(&self, tables: impl Iterator<Item = &'a str>) -> ShardPositions {
        let mut positions = self.positions();
        positions.keep_tables(&tables.collect());
        positions
    }

    /// Of some of its positions, under whatever names.
    pub(crate) fn dealer_of(&self, cluster: ClusterId, positions: ShardPositions) -> Dealer {
        Dealer::new(positions, self.is_of(cluster).then(|| self.ranges()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;
    use crate::job::Part;
    use crate::notes::Notes;

    async fn is_one_snapshot(metadata: [&str; 2]) -> bool {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        for (index, metadata) in (0..).zip(metadata) {
            let definition = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let tables = vec![Described { table: "t".into(), definition, lr: 1.0, lr_is_chosen: false }];
            let about = Snapshot {
                notes: Notes { metadata: metadata.into(), dense: None },
                tables,
                left_out: Vec::new(),
                writers: ShardPositions::default(),
                ranges: Vec::new(),
                cut_indexes: Vec::new(),
                cut_origins: Vec::new(),
                shared_rows: Vec::new(),
                beside: None,
                catalog: None,
                increment: None,
            };
            let part = Part { index, count: 2 };
            let manifest = Manifest::new("source".into(), about, part, Vec::new());
            folder.create(&part.manifest_name(), manifest.encode().unwrap()).await.unwrap();
        }
        Finished::alone(folder).await.is_ok()
    }

    #[tokio::test]
    async fn parts_with_different_notes_are_not_one_snapshot() {
        assert!(is_one_snapshot(["1", "1"]).await);
        assert!(!is_one_snapshot(["1", "2"]).await, "they are taken for one");
    }
}
