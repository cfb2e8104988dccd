//! Finds the writers whose positions have gone back since a snapshot, for `embedps recover --from` and for clones.
//!
//! Such a name has been forgotten, or its table replaced, so its batch numbers may now stand for other data. A loaded shard that took
//! the snapshot's position would skip those batches, and acknowledge them. So there the position becomes unknown, which stops the writer.
//!
//! A restore under a prefix renames the writers. A loaded shard would have no position for the new names, and apply their batches
//! again from 0. So those are stopped too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::{Batch, ClusterMap, Op, ShardId, WorkerMap, WriterOp, WriterState};
use embedps_table::{TableId, TableSet};

use crate::caller::routes;
use crate::group::{Group, groups};
use crate::patience::MAX_SILENCE;
use crate::scan::writer_page;
use crate::{Admin, Backup, Error, Io, Owner, Restart, Survey, ask_every_shard};

#[derive(Default)]
pub(crate) struct Rewound {
    /// The names of those writers, each with a table.
    stopped: BTreeSet<(Arc<str>, TableId)>,
    /// The tables whose writers may have been renamed, and that no shard can tell of. Every writer without a position is stopped there.
    unlisted: BTreeSet<TableId>,
}

impl Rewound {
    /// Goes by the map's tombstones, and asks the shards that serve. One may have lost pushes in a `recover` of its own, so a position counts only if none has kept it.
    /// If they cannot tell, it waits for the others that are not `lost`, which may only be electing.
    pub(crate) async fn find(
        io: &impl Io,
        map: &Arc<ClusterMap>,
        settled: &ClusterMap,
        tables: &TableSet,
        backup: &dyn Backup,
        lost: &[Restart],
    ) -> Result<Self, Error> {
        let survey = Survey::take_from(io, map.clone(), Op::Inspect).await;
        let groups = groups(&survey.map, &survey.reports);
        let (mut is_kept, mut present) = (BTreeMap::new(), BTreeSet::new());
        let sound = settled.shard_ids().filter(|shard| lost.iter().all(|it| it.shard != *shard));
        let by_turn: BTreeSet<_> =
            sound.map(|shard| (!groups.get(&shard).is_some_and(Group::is_fresh), shard)).collect();
        for (is_down, shard) in by_turn {
            let then = positions(backup.writers(settled, tables, shard));
            if then.keys().all(|key| is_kept.get(key).is_some_and(|is_kept| *is_kept || is_down)) {
                continue;
            }
            let (mut now, births) = writers(io, routes(&survey.map)?, shard, MAX_SILENCE).await?;
            present.extend(positions(now.clone()).into_keys());
            if let Some(index) = backup.cut(settled, shard) {
                // A name that was taken anew may well have passed its old position.
                for (writer, _) in now.iter_mut().zip(births).filter(|(_, born)| *born > index) {
                    writer.positions.clear();
                }
            }
            let now = positions(now);
            for (key, position) in then {
                let has_kept = now.get(&key).is_some_and(|now| *now >= position);
                *is_kept.entry(key).or_insert(false) |= has_kept;
            }
        }
        let told = BTreeSet::from_iter(is_kept.keys().map(|(_, table)| *table));
        let (forgotten_at, version) = (survey.map.tombstones.forgotten_at(), backup.tables_version(settled));
        let mut held = BTreeSet::new();
        for Restart { shard, .. } in lost {
            held.extend(positions(backup.writers(settled, tables, *shard)).into_keys());
        }
        // A restore may have brought a position back on purpose, but nothing tells whether it was of this snapshot.
        is_kept.extend(
            held.iter().filter(|(name, _)| forgotten_at(name) > version).map(|key| (key.clone(), false)),
        );
        let mut stopped =
            BTreeSet::from_iter(is_kept.into_iter().filter(|(_, is_kept)| !is_kept).map(|(key, _)| key));
        let renamed = Vec::from_iter(present.into_iter().filter(|(name, table)| {
            let mut endings = name.char_indices().skip(1).map(|(at, _)| Arc::from(&name[at..]));
            !held.contains(&(name.clone(), *table)) && endings.any(|old| stopped.contains(&(old, *table)))
        }));
        stopped.extend(renamed);
        let mut unlisted = backup.restored_under_other_names(settled, tables);
        unlisted.retain(|id| !told.contains(id) && held.iter().any(|(_, table)| table == id));
        Ok(Self { stopped, unlisted })
    }

    /// Makes their positions unknown.
    pub(crate) fn stop(&self, writers: &mut Vec<WriterState>) {
        for WriterState { name, positions, .. } in writers.iter_mut() {
            positions.retain(|(table, _)| !self.stopped.contains(&(name.clone(), *table)));
        }
        writers.retain(|writer| !writer.positions.is_empty());
        writers.extend(self.stopped.iter().map(|(name, table)| WriterState {
            name: name.clone(),
            holder: None,
            positions: vec![(*table, Batch::UNKNOWN_POSITION)],
        }));
        writers.extend(self.unlisted.iter().map(|table| WriterState::unlisted(&[*table].into())));
    }

    /// For the operator, if there are any.
    pub(crate) fn text(&self) -> Option<String> {
        let unlisted = self.unlisted.first().map(|_| WriterState::UNLISTED);
        let names: BTreeSet<_> = self.stopped.iter().map(|(name, _)| &**name).chain(unlisted).collect();
        Some(format!(
            "writers that have been forgotten, renamed or set back since the snapshot cannot push until forget_writer() is called \
             for them: {:?}, and {} more",
            names.first()?,
            names.len() - 1
        ))
    }
}

impl Admin {
    /// Finds a writer that was forgotten after the `source` was cut, at that version of the tables, and before its `clone` got the
    /// positions. One that is forgotten later loses both.
    pub async fn find_revived_writer(
        &self,
        known: &Arc<WorkerMap>,
        [source, clone]: [TableId; 2],
        cut_version: u64,
        patience: Duration,
    ) -> Result<Option<Arc<str>>, Error> {
        let list = |Owner { map, shard, .. }| async move {
            let all = positions(writers(self, map, shard, patience).await?.0);
            let cloned = all.keys().filter(|(_, table)| *table == clone);
            Ok(Vec::from_iter(
                cloned.map(|(name, _)| (name.clone(), all.contains_key(&(name.clone(), source)))),
            ))
        };
        let mut cloned = ask_every_shard(known, list).await?.into_iter().flat_map(|(_, names)| names);
        let map = self.whole_map(known, patience).await?;
        let (forgotten_at, has_source) = (map.tombstones.forgotten_at(), !map.tables.has_dropped(source));
        // The shards forget a name before the catalog has its tombstone.
        let revived =
            cloned.find(|(name, is_kept)| (has_source && !is_kept) || forgotten_at(name) > cut_version);
        Ok(revived.map(|(name, _)| name))
    }
}

/// The known ones of writers that have pushed.
fn positions(writers: Vec<WriterState>) -> BTreeMap<(Arc<str>, TableId), u64> {
    let own =
        |it: WriterState| it.positions.into_iter().map(move |(table, at)| ((it.name.clone(), table), at));
    writers.into_iter().flat_map(own).filter(|(_, at)| (1..Batch::UNKNOWN_POSITION).contains(at)).collect()
}

/// With their [births](embedps_protocol::WriterPage::births).
async fn writers(
    io: &impl Io,
    map: Arc<WorkerMap>,
    shard: ShardId,
    patience: Duration,
) -> Result<(Vec<WriterState>, Vec<u64>), Error> {
    let mut births = Vec::new();
    let mut writers = Vec::<WriterState>::new();
    loop {
        let after = writers.last().map(|last| last.name.clone()).unwrap_or_default();
        let list = Op::Writers { shard, op: WriterOp::List { after } };
        let page = writer_page(io.ask_shard(map.clone(), shard, list, patience).await?)
            .ok_or_else(|| Error::Invalid(format!("shard {shard} has answered with no list of writers")))?;
        writers.extend(page.writers);
        births.extend(page.births);
        births.resize(writers.len(), 0);
        if !page.more {
            return Ok((writers, births));
        }
    }
}
