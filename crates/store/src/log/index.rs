//! What the records so far add up to. Writing and restarting use the same rules, so they cannot disagree.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::disk::{Meta, Pledge, Record, follow_deltas};
use embedps_protocol::{ClusterMap, ShardId};

use super::format::Location;
use super::parking::Parking;
use super::run::Run;

#[derive(Default)]
pub(super) struct Index {
    pub(super) map: Option<Arc<ClusterMap>>,
    pub(super) pledge: Option<Pledge>,
    pub(super) metas: BTreeMap<ShardId, Meta>,
    pub(super) entries: BTreeMap<ShardId, Run<Location>>,
    pub(super) parking: Parking,
}

impl Index {
    pub(super) fn apply(&mut self, record: &Record, location: Location) {
        match record {
            Record::Map(map) => (self.map, self.pledge) = (Some(Arc::clone(map)), None),
            Record::Levels(_) => {}
            Record::MapDeltas(deltas) => follow_deltas(&mut self.map, deltas),
            Record::Pledge(pledge) => self.pledge.clone_from(pledge),
            Record::Meta(shard, meta) => drop(self.metas.insert(*shard, meta.clone())),
            Record::Entry(shard, entry) => {
                self.entries.entry(*shard).or_default().put(entry.position.index, location);
                self.parking.note_change(*shard, location.file);
            }
            Record::Clear(shard) => {
                self.metas.remove(shard);
                self.entries.remove(shard);
                self.parking.note_change(*shard, location.file);
            }
            Record::Parked(parked) => self.parking.replace(parked.clone()),
        }
    }

    pub(super) fn trim(&mut self, shard: ShardId, through: u64) {
        if let Some(run) = self.entries.get_mut(&shard) {
            run.trim(through);
        }
    }

    /// The entries in `from..=to`, or none if the first is not there.
    pub(super) fn locate(&self, shard: ShardId, from: u64, to: u64) -> impl Iterator<Item = Location> {
        let entries = self.entries.get(&shard).and_then(|run| {
            let skipped = from.checked_sub(run.first)?.min(run.items.len() as u64);
            Some(run.items.range(skipped as usize..))
        });
        entries.into_iter().flatten().zip(from..=to).map(|(location, _)| *location)
    }

    /// The oldest file that holds a live entry, but for those that are parked.
    pub(super) fn first_file(&self) -> Option<u64> {
        let shards = self.entries.keys().chain(self.parking.parked.keys());
        shards.filter_map(|shard| self.parking.first_file(*shard, self.entries.get(shard))).min()
    }

    /// All but the entries. Each file starts with this, so that only entries keep old files alive.
    pub(super) fn summary(&self) -> Vec<Record> {
        let metas = self.metas.iter().map(|(shard, meta)| Record::Meta(*shard, meta.clone()));
        let pledge = self.pledge.clone().map(|pledge| Record::Pledge(Some(pledge)));
        let parked = Some(self.parking.parked.clone()).filter(|it| !it.is_empty()).map(Record::Parked);
        self.map.clone().map(Record::Map).into_iter().chain(pledge).chain(metas).chain(parked).collect()
    }
}
