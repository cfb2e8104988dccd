//! A disk in memory that is instant and never fails. Failing disks are the simulator's business.

use std::collections::BTreeMap;

use embedps_protocol::{Entry, FolderLevels, ShardId};
use embedps_replica::disk::{
    Aside, AsideOp, CheckpointHead, CheckpointOp, Damaged, DiskEvent, Found, LogOp, Meta, Record, Trust,
};
use embedps_table::Piece;

type Checkpoint = (CheckpointHead, Vec<Piece>);

#[derive(Default)]
pub(crate) struct Disk {
    map: Option<std::sync::Arc<embedps_protocol::ClusterMap>>,
    levels: FolderLevels,
    metas: BTreeMap<ShardId, Meta>,
    entries: BTreeMap<ShardId, Vec<Entry>>,
    drafts: BTreeMap<ShardId, Checkpoint>,
    checkpoints: BTreeMap<ShardId, Checkpoint>,
}

impl Disk {
    pub(crate) fn open(&mut self, trust: Trust) -> Found {
        self.drafts.clear();
        let mut found = Found { trust, map: self.map.clone(), levels: self.levels, ..Found::default() };
        for (shard, meta) in &mut self.metas {
            meta.trust = meta.trust.max(trust);
            let entries = self.entries.get(shard).into_iter().flatten();
            let outlines = entries.map(|entry| Entry { payload: Default::default(), ..entry.clone() });
            found.replicas.insert(*shard, (meta.clone(), outlines.collect()));
        }
        found.checkpoints.extend(self.checkpoints.iter().map(|(shard, (head, _))| (*shard, head.clone())));
        found
    }

    pub(crate) fn lose(&mut self, shard: ShardId) {
        self.apply(Record::Clear(shard));
        self.checkpoint(shard, CheckpointOp::Delete);
    }

    pub(crate) fn log(&mut self, op: LogOp) -> Option<DiskEvent> {
        match op {
            LogOp::Write { ticket, records } => {
                records.into_iter().for_each(|record| self.apply(record));
                Some(DiskEvent::Synced(ticket))
            }
            LogOp::Trim { shard, through } => {
                self.entries.get_mut(&shard)?.retain(|entry| entry.position.index > through);
                None
            }
            LogOp::Aside(AsideOp::Keep { shard, id, .. }) => {
                let kept =
                    Aside { shard: Some(shard), head: None, record: None, is_unreadable: true, bytes: 0 };
                Some(DiskEvent::SetAside { shard, id, kept: Some(kept.into()) })
            }
            LogOp::Park { .. } | LogOp::Aside(_) => None,
            LogOp::Read { shard, ticket, from, to, .. } => {
                let all = self.entries.get(&shard).into_iter().flatten();
                let wanted = all.skip_while(|entry| entry.position.index != from).zip(from..=to);
                let entries = Ok(wanted.map(|(entry, _)| entry.clone()).collect());
                Some(DiskEvent::Entries { shard, ticket, entries })
            }
        }
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Map(map) => self.map = Some(map),
            Record::MapDeltas(deltas) => embedps_protocol::disk::follow_deltas(&mut self.map, &deltas),
            // No node restarts here before it has a cluster.
            Record::Pledge(_) => {}
            Record::Levels(levels) => self.levels = levels,
            Record::Meta(shard, meta) => drop(self.metas.insert(shard, meta)),
            Record::Entry(shard, entry) => {
                let entries = self.entries.entry(shard).or_default();
                entries.truncate(entries.partition_point(|old| old.position.index < entry.position.index));
                entries.push(entry);
            }
            Record::Parked(_) => {}
            Record::Clear(shard) => drop((self.metas.remove(&shard), self.entries.remove(&shard))),
        }
    }

    pub(crate) fn checkpoint(&mut self, shard: ShardId, op: CheckpointOp) -> Option<DiskEvent> {
        match op {
            CheckpointOp::Begin(head) => drop(self.drafts.insert(shard, (head, Vec::new()))),
            CheckpointOp::Abandon => drop(self.drafts.remove(&shard)),
            CheckpointOp::Delete | CheckpointOp::SetAside => {
                drop((self.drafts.remove(&shard), self.checkpoints.remove(&shard)))
            }
            CheckpointOp::Add { ticket, piece } => {
                let ok = self.drafts.get_mut(&shard).map(|(_, pieces)| pieces.push(piece)).is_some();
                return Some(DiskEvent::Written { shard, ticket, ok });
            }
            CheckpointOp::Finish { ticket } => {
                let ok =
                    self.drafts.remove(&shard).map(|draft| self.checkpoints.insert(shard, draft)).is_some();
                return Some(DiskEvent::Written { shard, ticket, ok });
            }
            CheckpointOp::ReadHead { ticket } => {
                let head = self
                    .checkpoints
                    .get(&shard)
                    .map(|(head, pieces)| head.clone().ending_with(pieces.last()))
                    .ok_or(Damaged);
                return Some(DiskEvent::Head { shard, ticket, head });
            }
            CheckpointOp::Read { ticket, number } => {
                let piece = self.checkpoints.get(&shard).and_then(|(_, pieces)| pieces.get(number as usize));
                return Some(DiskEvent::Piece { shard, ticket, piece: piece.cloned().ok_or(Damaged) });
            }
        }
        None
    }
}
