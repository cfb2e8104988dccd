//! Opens the log, so that a crash at any step leaves the same verdict on the disk for the next start.
//!
//! A disk that is not known to be current says so in every `Meta`, durably, before it gets a new mark. A disk that
//! is current is never more than one batch ahead of its mark.

use std::collections::BTreeMap;
use std::path::Path;

use embedps_protocol::disk::{Found, Record, Trust};
use embedps_protocol::{Entry, ShardId};

use super::chain::{Batch, Broken, Search};
use super::format::{BatchId, Place, decode_directory};
use super::index::{Index, Run};
use super::shelf::{self, Shelf};
use super::writer::Writer;
use crate::files::{Disk, Result};
use crate::folder::set_aside;
use crate::mark::Mark;

const FOLDER: &str = "log";

#[derive(Default)]
struct Replayed {
    index: Index,
    entries: BTreeMap<ShardId, Run<Entry>>,
    history: Vec<BatchId>,
    /// The file where the log starts, and the place where it ends. `None` if it is empty.
    extent: Option<(u64, Place)>,
    log_bytes: u64,
}

/// Returns all of [`Found`] but the checkpoints.
pub(crate) fn open(
    disk: &Disk,
    data: &Path,
    disk_id: u64,
    mut mark: Mark,
    file_bytes: u64,
) -> Result<(Writer, Found)> {
    let folder = data.join(FOLDER);
    disk.create_folder(&folder)?;
    let chain = Search { disk, folder: &folder, disk_id }.chain(&shelf::list(disk, &folder)?);
    let Replayed { index, mut entries, history, extent, log_bytes } = match chain.and_then(replay) {
        Ok(replayed) => replayed,
        Err(Broken::File(error)) => return Err(error),
        Err(Broken::Damaged(reason)) => {
            let kept = set_aside(disk, data, FOLDER)?;
            tracing::error!(
                "the log is damaged: {reason}. It has been moved to {}, and this node has lost its replicas. \
                 A shard that has a majority without them rebuilds them; any other refuses. Check the disk, and \
                 delete that folder once the cluster is healthy",
                kept.display()
            );
            disk.create_folder(&folder)?;
            Replayed::default()
        }
    };
    let (first_file, end) = extent.unwrap_or((1, Place { disk_id, file: 1, offset: 0 }));
    let shelf = Shelf::open(disk, folder, first_file..=end.file, file_bytes)?;
    disk.sync(data)?;

    let (trust, lives) = (mark.judge(&history), mark.lives().unwrap_or_default());
    let last = history.last().copied().unwrap_or_default();
    if trust == Trust::Current {
        mark.advance(last)?;
    }
    let mut records = Vec::new();
    let mut replicas = BTreeMap::new();
    for (&shard, meta) in &index.metas {
        let mut raised = meta.clone();
        raised.add_mark(shard, trust, &lives);
        if raised != *meta {
            records.push(Record::Meta(shard, raised.clone()));
        }
        replicas.insert(shard, (raised, entries.remove(&shard).unwrap_or_default().items.into()));
    }
    // Nobody hears of entries without a `Meta`, so nobody would ever trim them.
    records.extend(entries.into_keys().map(Record::Clear));
    let found = Found { trust, map: index.map.clone(), replicas, log_bytes, ..Found::default() };
    Ok((Writer::start(shelf, index, mark, end, last, &records)?, found))
}

fn replay(batches: Vec<Batch>) -> std::result::Result<Replayed, Broken> {
    let mut state = Replayed::default();
    for batch in batches {
        let Some(records) = decode_directory(&batch.directory) else {
            return Err(Broken::Damaged(format!("batch {} does not parse", batch.header.sequence)));
        };
        for (record, location) in batch.header.locate(batch.place, records) {
            state.index.apply(&record, location);
            match record {
                Record::Entry(shard, entry) => {
                    state.entries.entry(shard).or_default().put(entry.position.index, entry);
                }
                Record::Clear(shard) => drop(state.entries.remove(&shard)),
                Record::Map(_) | Record::Meta(..) => {}
            }
        }
        state.history.push(batch.id());
        state.extent = Some((batch.header.first_file, batch.end()));
        state.log_bytes += batch.header.batch_bytes();
    }
    Ok(state)
}
