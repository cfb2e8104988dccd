//! Opens the log, so that a crash at any step leaves the same verdict on the disk for the next start.
//!
//! A disk that is not known to be current says so in every `Meta`, durably, before it gets a new mark. A disk that
//! is current is never more than one batch ahead of its mark.

use std::collections::BTreeMap;
use std::path::Path;

use embedps_protocol::disk::{Found, Origin, Parked, Record, Trust};
use embedps_protocol::{Entry, ShardId};

use super::chain::{Batch, Broken, Search};
use super::format::{BatchId, Location, Place, decode_directory};
use super::index::Index;
use super::parking::fingerprint;
use super::reader;
use super::run::Run;
use super::shelf::{self, LogFiles};
use super::traces;
use super::writer::Writer;
use crate::OpenError;
use crate::files::Disk;
use crate::folder::{Identity, find_aside, set_aside};
use crate::mark::Mark;

pub(super) const FOLDER: &str = "log";
/// The disk does not say of any shard's last entries that they are committed. Together they may be more than the memory holds.
const MAX_UNCOMMITTED_BYTES: u64 = 32 << 20;
/// Nor do they take more than so many of the store's buffers. They stay in memory while all the rows are loaded.
const MAX_UNCOMMITTED_BUFFERS: u64 = 6;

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
    identity: Identity,
    mark: Mark,
    file_bytes: u64,
) -> Result<(Writer, Found), OpenError> {
    let Identity { folder: ref data, disk_id, levels, .. } = identity;
    let folder = data.join(FOLDER);
    disk.create_folder(&folder)?;
    let chain = Search { disk, folder: &folder, disk_id }.chain(&shelf::list(disk, &folder)?);
    let Replayed { index, mut entries, history, extent, log_bytes } = match chain.and_then(replay) {
        Ok(replayed) => replayed,
        Err(Broken::File(error)) => return Err(error.into()),
        Err(Broken::NotUnderstood(batch)) => return Err(OpenError::NotUnderstood { folder, batch }),
        Err(Broken::Damaged(reason)) => {
            let kept = set_aside(disk, data, FOLDER)?;
            tracing::error!(
                "the log is damaged: {reason}. It has been moved to {}, and this node has lost its replicas. \
                 A shard that has a majority without them rebuilds them; any other refuses. Check the disk, and \
                 run `embedps purge` once the cluster is healthy",
                kept.display()
            );
            disk.create_folder(&folder)?;
            Replayed::default()
        }
    };
    let (first_file, end) = extent.unwrap_or((1, Place { disk_id, file: 1, offset: 0 }));
    let shelf =
        LogFiles::open(disk, folder, first_file..=end.file, |file| index.parking.keeps(file), file_bytes)?;
    disk.sync(data)?;

    let (trust, lives) = (mark.judge(&history), mark.lives());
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
    let (map, pledge) = (index.map.clone(), index.pledge.clone());
    let uncommitted = read_uncommitted(disk, &data.join(FOLDER), &index);
    let traces = traces::read(disk, &find_aside(disk, data, FOLDER), disk_id);
    let found =
        Found { trust, levels, map, pledge, replicas, uncommitted, traces, log_bytes, ..Found::default() };
    Ok((Writer::start(identity, shelf, index, mark, end, last, &records)?, found))
}

/// Other replicas may need these to elect anybody, and the disk may hang before this one has loaded its rows. A failure is
/// left for it to meet when it reads them itself, and so are the longest runs if there is too much.
fn read_uncommitted(disk: &Disk, folder: &Path, index: &Index) -> BTreeMap<ShardId, Vec<Entry>> {
    let locate = |shard, commit: u64| index.locate(shard, commit.saturating_add(1), u64::MAX);
    let members = index.metas.iter().filter(|(_, meta)| matches!(meta.origin, Origin::Checkpoint(_)));
    let mut runs: Vec<(u64, ShardId, u64)> = members
        .map(|(&shard, meta)| {
            (locate(shard, meta.commit).map(|it| it.body.bytes()).sum(), shard, meta.commit)
        })
        .collect();
    runs.sort();
    let buffer_bytes = disk.buffer_bytes.map_or(u64::MAX, |bytes| bytes as u64);
    let mut room_bytes = MAX_UNCOMMITTED_BYTES.min(buffer_bytes.saturating_mul(MAX_UNCOMMITTED_BUFFERS));
    let runs = runs.into_iter().filter_map(|(bytes, shard, commit)| {
        room_bytes = room_bytes.checked_sub(bytes)?;
        let wanted = locate(shard, commit).map(|it| (shelf::file_path(folder, it.file).into(), it));
        Some((shard, reader::read(disk, wanted.collect()).ok()??))
    });
    runs.collect()
}

fn replay(batches: Vec<Batch>) -> Result<Replayed, Broken> {
    let mut state = Replayed::default();
    let Some(last) = batches.last() else { return Ok(state) };
    let from = |file| &batches[batches.partition_point(|batch| batch.place.file < file)..];
    // Each file starts with the list of what is parked, unless that is empty.
    for batch in from(last.place.file) {
        for (record, _) in records(batch)? {
            if let Record::Parked(parked) = record {
                state.index.parking.replace(parked);
            }
        }
    }
    for (shard, parked) in state.index.parking.parked.clone() {
        let (locations, entries) = replay_parked(&batches, shard, &parked)?;
        state.index.entries.insert(shard, locations);
        state.entries.insert(shard, entries);
    }
    for batch in from(last.header.first_file) {
        for (record, location) in records(batch)? {
            match record {
                Record::Parked(_) => continue,
                Record::Entry(shard, _) if state.index.parking.covers(shard, location.file) => continue,
                Record::Clear(shard) if state.index.parking.covers(shard, location.file) => {
                    state.index.metas.remove(&shard);
                    continue;
                }
                _ => state.index.apply(&record, location),
            }
            match record {
                Record::Entry(shard, entry) => {
                    state.entries.entry(shard).or_default().put(entry.position.index, entry);
                }
                Record::Clear(shard) => drop(state.entries.remove(&shard)),
                Record::Map(_)
                | Record::Meta(..)
                | Record::Parked(_)
                | Record::MapDeltas(_)
                | Record::Pledge(_)
                | Record::Levels(_) => {}
            }
        }
        state.history.push(batch.id());
        state.extent = Some((batch.header.first_file, batch.end()));
        state.log_bytes += batch.header.batch_bytes();
    }
    Ok(state)
}

fn replay_parked(
    batches: &[Batch],
    shard: ShardId,
    parked: &Parked,
) -> Result<(Run<Location>, Run<Entry>), Broken> {
    let (mut locations, mut entries) = (Run::default(), Run::default());
    for batch in batches.iter().filter(|batch| parked.files.binary_search(&batch.place.file).is_ok()) {
        for (record, location) in records(batch)? {
            match record {
                Record::Entry(of, entry) if of == shard => {
                    locations.put(entry.position.index, location);
                    entries.put(entry.position.index, entry);
                }
                Record::Clear(of) if of == shard => (locations, entries) = Default::default(),
                _ => {}
            }
        }
    }
    if let Some(trimmed) = parked.first_index.checked_sub(1) {
        locations.trim(trimmed);
        entries.trim(trimmed);
    }
    if fingerprint(&locations) != parked.checksum {
        return Err(Broken::Damaged(format!("files {:?} lack entries of shard {shard}", parked.files)));
    }
    Ok((locations, entries))
}

fn records(batch: &Batch) -> Result<impl Iterator<Item = (Record, Location)>, Broken> {
    let unparsed = || Broken::NotUnderstood(batch.header.sequence);
    Ok(batch.header.locate(batch.place, decode_directory(&batch.directory).ok_or_else(unparsed)?))
}
