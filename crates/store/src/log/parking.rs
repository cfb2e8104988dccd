//! Lets the log go on past the entries of a shard that neither writes nor trims, as when its checkpoint cannot be read.
//!
//! Those entries would keep every later file. Instead the files that they are in stay, under their names, and the log's start
//! moves on. Nothing is copied, so this takes no room, and works on a disk that does not read them.
//!
//! A restart takes a parked shard's entries from those files, and then from the records in later ones. So the first such
//! record keeps its file and all after it, until the log has said that the parked entries are no longer needed.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::ShardId;
use embedps_protocol::disk::Parked;

use super::format::Location;
use super::run::Run;
use crate::checksum::checksum;

#[derive(Default)]
pub(super) struct Parking {
    /// As the log last said.
    pub(super) parked: BTreeMap<ShardId, Parked>,
    /// The first file after those in which a parked shard's entries have changed.
    resumed: BTreeMap<ShardId, u64>,
    /// Those that were asked for, and have not changed since.
    wanted: BTreeSet<ShardId>,
}

impl Parking {
    pub(super) fn want(&mut self, shard: ShardId) {
        self.wanted.insert(shard);
    }

    /// A record in this file has changed the shard's entries.
    pub(super) fn note_change(&mut self, shard: ShardId, file: u64) {
        self.wanted.remove(&shard);
        if self.parked.contains_key(&shard) {
            self.resumed.entry(shard).or_insert(file);
        }
    }

    pub(super) fn replace(&mut self, parked: BTreeMap<ShardId, Parked>) {
        self.resumed.retain(|shard, _| parked.get(shard) == self.parked.get(shard));
        self.parked = parked;
    }

    /// Whether the shard's records in this file are among those that are parked.
    pub(super) fn covers(&self, shard: ShardId, file: u64) -> bool {
        self.parked.get(&shard).is_some_and(|it| it.files.last() >= Some(&file))
    }

    pub(super) fn keeps(&self, file: u64) -> bool {
        self.parked.values().any(|it| it.files.contains(&file))
    }

    /// The file from which the shard needs the log to be whole.
    pub(super) fn first_file(&self, shard: ShardId, run: Option<&Run<Location>>) -> Option<u64> {
        if self.parked.contains_key(&shard) {
            return self.resumed.get(&shard).copied();
        }
        Some(run?.items.front()?.file)
    }

    /// What the log should say now, unless it does. Only files before `open_file` can be parked.
    pub(super) fn revise(
        &self,
        entries: &BTreeMap<ShardId, Run<Location>>,
        open_file: u64,
    ) -> Option<BTreeMap<ShardId, Parked>> {
        let mut parked = self.parked.clone();
        let front = |shard: &ShardId| Some(entries.get(shard)?.items.front()?.file);
        parked.retain(|shard, _| front(shard).is_some_and(|file| self.covers(*shard, file)));
        for &shard in &self.wanted {
            let Some((run, front)) = entries.get(&shard).zip(front(&shard)) else { continue };
            let back = run.items.back().map_or(front, |it| it.file);
            if let Some(from) = self.first_file(shard, Some(run)).filter(|_| back < open_file) {
                let earlier = self.parked.get(&shard).into_iter().flat_map(|it| it.files.iter().copied());
                let files = earlier.chain(from..=back).filter(|file| *file >= front).collect();
                parked.insert(shard, Parked { files, first_index: run.first, checksum: fingerprint(run) });
            }
        }
        (parked != self.parked).then_some(parked)
    }
}

/// Tells whether a restart has found the very entries that were parked.
pub(super) fn fingerprint(run: &Run<Location>) -> u64 {
    let add = |sum, it: &Location| checksum(sum, [it.file, it.offset].map(u64::to_le_bytes).as_flattened());
    run.items.iter().fold(run.first, add)
}
