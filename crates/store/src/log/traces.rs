//! A log that was set aside cannot be replayed, but may be the only sign of pushes that former members have saved.
//!
//! Batches that follow each other without a gap are what a trimmed log once was, since each file begins with the map and every
//! `Meta`. Each such stretch is read by itself: a batch that is missing may have replaced the entries before it.

use std::collections::BTreeMap;
use std::path::PathBuf;

use embedps_protocol::disk::{Meta, Record, Trace, Traces};
use embedps_protocol::{ClusterId, Entry, ShardId};

use super::chain::{Batch, Search};
use super::format::decode_directory;
use super::run::Run;
use super::shelf;
use crate::files::{Buffer, Disk};

#[derive(Default)]
struct Stretch {
    last_checksum: Option<u64>,
    cluster: Option<ClusterId>,
    metas: BTreeMap<ShardId, Meta>,
    entries: BTreeMap<ShardId, Run<Entry>>,
}

/// What cannot be read shows nothing, and is no error.
pub(super) fn read(disk: &Disk, folders: &[PathBuf], disk_id: u64) -> Traces {
    let mut traces = Traces::new();
    for folder in folders {
        let (search, buffer) = (Search { disk, folder, disk_id }, &mut Buffer::default());
        let files = shelf::list(disk, folder).unwrap_or_default();
        let mut stretch = Stretch::default();
        for batch in files.into_iter().flat_map(|file| search.walk(file, buffer).unwrap_or_default()) {
            if stretch.last_checksum != Some(batch.header.previous) {
                std::mem::take(&mut stretch).finish(&mut traces);
            }
            stretch.add(&batch);
        }
        stretch.finish(&mut traces);
    }
    traces
}

impl Stretch {
    fn add(&mut self, batch: &Batch) {
        let records = decode_directory(&batch.directory);
        self.last_checksum = records.as_ref().map(|_| batch.id().checksum);
        for (record, _) in batch.header.locate(batch.place, records.unwrap_or_default()) {
            match record {
                Record::Map(map) => self.cluster = Some(map.cluster),
                Record::Meta(shard, meta) => drop(self.metas.insert(shard, meta)),
                Record::Entry(shard, entry) => {
                    self.entries.entry(shard).or_default().put(entry.position.index, entry)
                }
                Record::Clear(shard) => drop((self.metas.remove(&shard), self.entries.remove(&shard))),
                Record::Parked(_) | Record::MapDeltas(_) | Record::Pledge(_) | Record::Levels(_) => {}
            }
        }
    }

    /// Its traces replace those of earlier stretches.
    fn finish(mut self, traces: &mut Traces) {
        for (shard, meta) in self.metas {
            let entries = Vec::from(self.entries.remove(&shard).unwrap_or_default().items);
            if let Some((cluster, proof)) = self.cluster.zip(meta.proof_of_pushes(&entries)) {
                traces.insert((shard, meta.id), Trace { cluster, members: meta.members, proof });
            }
        }
    }
}
