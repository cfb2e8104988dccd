//! What is on a disk: all that a power cut leaves of a node, and all that a snapshot holds.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::disk::follow_deltas;
use embedps_protocol::{ClusterMap, Entry, FolderLevels, Position, ReplicaId, ShardId};
use embedps_replica::disk::{
    Aside, AsideId, CheckpointHead, Damaged, Found, MarkedLife, Meta, Origin, Pledge, Record, Trace, Traces,
    Trust,
};
use embedps_table::Piece;

use crate::dice::Dice;
use crate::upgrades::level_of;

/// For each shard: the most trimmed entries that a restart brings back.
const MAX_REVIVED_ENTRIES: usize = 24;

/// The log is deleted in files of this size.
const FILE_BYTES: u64 = 8 << 10;

/// The contents of a disk at one moment.
#[derive(Clone, Default)]
pub struct Image {
    /// Of the last write. A machine never uses one twice, so an older image always has a smaller one.
    pub(crate) serial: u64,
    /// All that was ever written to the log.
    written_bytes: u64,
    /// Likewise, the rows of checkpoints.
    pub(crate) checkpointed_bytes: u64,
    pub(crate) map: Option<Arc<ClusterMap>>,
    pledge: Option<Pledge>,
    pub(crate) levels: FolderLevels,
    pub(crate) logs: BTreeMap<ShardId, ShardLog>,
    pub(crate) checkpoints: BTreeMap<ShardId, Checkpoint>,
    /// The shards whose checkpoints are not among those because their heads are damaged.
    pub(crate) headless: BTreeSet<ShardId>,
    /// Of the logs that were set aside.
    pub(crate) traces: Traces,
    /// The shards whose log and checkpoint a fault has taken from different times.
    pub(crate) mixed: Vec<ShardId>,
    pub(crate) aside: BTreeMap<AsideId, Kept>,
}

/// A replica that was set aside. Without a shard it stands for a damaged log.
#[derive(Clone, Default)]
pub(crate) struct Kept {
    pub(crate) shard: Option<ShardId>,
    pub(crate) checkpoint: Option<Checkpoint>,
    pub(crate) is_headless: bool,
    pub(crate) log: Option<ShardLog>,
}

impl Kept {
    /// `unreadable` is the shard for whose checkpoints the disk gives errors.
    pub(super) fn describe(&self, unreadable: Option<ShardId>) -> Aside {
        let is_unreadable = self.shard.is_none()
            || self.is_headless
            || (self.shard == unreadable && self.checkpoint.is_some());
        let head = self.checkpoint.as_ref().filter(|_| !is_unreadable).map(Checkpoint::head_with_end);
        let record = self.log.as_ref().and_then(|log| Some((log.meta.clone()?, log.outlines())));
        Aside { shard: self.shard, head, record, is_unreadable, bytes: 0 }
    }
}

#[derive(Clone, Default)]
pub(crate) struct ShardLog {
    pub(crate) meta: Option<Meta>,
    /// Trimmed, but a restart may bring them back. `entries` follow them.
    trimmed: VecDeque<Stored>,
    entries: VecDeque<Stored>,
    /// The index of an entry that cannot be read.
    pub(crate) damaged: Option<u64>,
    /// Whether its entries keep none that others have written since.
    pub(super) is_parked: bool,
}

#[derive(Clone)]
struct Stored {
    entry: Entry,
    /// Where in the node's log it lies.
    offset: u64,
}

impl Stored {
    fn index(&self) -> u64 {
        self.entry.position.index
    }
}

#[derive(Clone)]
pub(crate) struct Checkpoint {
    pub(crate) head: CheckpointHead,
    pub(crate) pieces: Vec<Result<Piece, Damaged>>,
}

impl Checkpoint {
    pub(crate) fn head_with_end(&self) -> CheckpointHead {
        self.head.clone().ending_with(self.pieces.iter().flatten().next_back())
    }
}

impl Image {
    pub(crate) fn meta(&self, shard: ShardId) -> Option<&Meta> {
        self.logs.get(&shard)?.meta.as_ref()
    }

    /// Whether the log has a record of a replica of the shard.
    pub fn names_a_replica_of(&self, shard: ShardId) -> bool {
        self.meta(shard).is_some()
    }

    /// Whether there is a checkpoint of the shard whose head is sound.
    pub fn has_checkpoint_of(&self, shard: ShardId) -> bool {
        self.checkpoints.contains_key(&shard)
    }

    /// The index at which the shard's checkpoint was begun, and that of its newest piece.
    pub fn span_of_checkpoint(&self, shard: ShardId) -> Option<(u64, u64)> {
        let Checkpoint { head, pieces } = self.checkpoints.get(&shard)?;
        Some((head.position.index, pieces.iter().flatten().next_back()?.stamp))
    }

    /// Whether a start would bring this replica back, damage aside.
    pub(crate) fn holds(&self, shard: ShardId, id: ReplicaId) -> bool {
        self.meta(shard).filter(|meta| meta.id == id).is_some_and(|meta| match meta.origin {
            Origin::Copy(_) | Origin::Draft(_) => true,
            Origin::Retiring(_) => false,
            Origin::Checkpoint(origin) => self
                .checkpoints
                .get(&shard)
                .is_some_and(|it| it.head.replica == id && it.head.position >= origin),
        })
    }

    /// All that was ever written to the log, and to checkpoints.
    pub fn wear_bytes(&self) -> [u64; 2] {
        [self.written_bytes, self.checkpointed_bytes]
    }

    /// Files are deleted oldest first, so the oldest entry that is not trimmed keeps all that came after it.
    pub(crate) fn log_bytes(&self) -> u64 {
        let oldest = self
            .logs
            .values()
            .filter(|log| !log.is_parked)
            .filter_map(|log| Some(log.entries.front()?.offset))
            .min();
        oldest.map_or(0, |offset| self.written_bytes - offset)
    }

    /// What is left when the log is set aside.
    pub(crate) fn without_log(&self) -> Self {
        Self {
            aside: self.aside.clone().into_iter().chain([(AsideId(self.serial), Kept::default())]).collect(),
            levels: self.levels,
            checkpoints: self.checkpoints.clone(),
            headless: self.headless.clone(),
            traces: self.traces.clone(),
            ..Self::default()
        }
    }

    /// What a store would find in the log, if the damage that sets it aside spared its end.
    pub(crate) fn trace_log(&self) -> Traces {
        let traces = self.logs.iter().filter_map(|(shard, log)| {
            let (cluster, meta) = (self.map.as_ref()?.cluster, log.meta.as_ref()?);
            let entries = Vec::from_iter(log.trimmed.iter().chain(&log.entries).map(|it| it.entry.clone()));
            let proof = meta.proof_of_pushes(&entries)?;
            Some(((*shard, meta.id), Trace { cluster, members: meta.members.clone(), proof }))
        });
        traces.collect()
    }

    pub(crate) fn is_damaged(&self, shard: ShardId) -> bool {
        self.logs.get(&shard).is_some_and(|log| log.damaged.is_some())
            || self.checkpoints.get(&shard).is_some_and(|it| it.pieces.iter().any(Result::is_err))
    }

    pub(crate) fn is_sound(&self) -> bool {
        !self.logs.keys().chain(self.checkpoints.keys()).any(|shard| self.is_damaged(*shard))
    }

    pub(super) fn write(&mut self, record: Record) {
        assert!(level_of(&record) <= self.levels.floor, "a record is written above the floor");
        match record {
            Record::Levels(levels) => self.levels = levels,
            Record::Map(map) => (self.map, self.pledge) = (Some(map), None),
            Record::MapDeltas(deltas) => follow_deltas(&mut self.map, &deltas),
            Record::Pledge(pledge) => self.pledge = pledge,
            Record::Meta(shard, meta) => self.logs.entry(shard).or_default().meta = Some(meta),
            Record::Entry(shard, entry) => {
                let offset = self.written_bytes;
                self.written_bytes += entry.cost_bytes() as u64;
                self.logs.entry(shard).or_default().append(shard, Stored { entry, offset });
            }
            Record::Parked(_) => {}
            Record::Clear(shard) => {
                self.logs.remove(&shard);
                self.mixed.retain(|it| *it != shard);
            }
        }
    }

    /// Reads the disk as a starting node's store does, after it has recorded what the mark says.
    pub(super) fn open(&mut self, trust: Trust, lives: &[MarkedLife], dice: &mut Dice) -> Found {
        let (mut replicas, mut uncommitted) = (BTreeMap::new(), BTreeMap::new());
        // A trimmed entry can come back only from a file that is still there.
        let kept_from = self.written_bytes - self.log_bytes();
        self.logs.retain(|shard, log| {
            let some = dice.below(log.trimmed.len() + 1);
            let revived = log.trimmed.iter().rev().take(dice.pick(&[0, some, log.trimmed.len()]));
            let oldest_offset = kept_from.saturating_sub(FILE_BYTES);
            revived
                .take_while(|it| it.offset >= oldest_offset)
                .for_each(|it| log.entries.push_front(it.clone()));
            log.trimmed.clear();
            // Damage that a start finds costs the whole log. That is a fault of its own.
            log.damaged = None;
            let Some(meta) = &mut log.meta else { return false };
            meta.add_mark(*shard, trust, lives);
            let meta = meta.clone();
            replicas.insert(*shard, (meta.clone(), log.outlines()));
            let last = log.entries.iter().map(|it| &it.entry).filter(|it| it.position.index > meta.commit);
            if matches!(meta.origin, Origin::Checkpoint(_)) {
                uncommitted.insert(*shard, last.cloned().collect());
            }
            true
        });
        Found {
            trust,
            map: self.map.clone(),
            levels: self.levels,
            pledge: self.pledge.clone(),
            replicas,
            uncommitted,
            checkpoints: self.checkpoints.iter().map(|(shard, it)| (*shard, it.head.clone())).collect(),
            unreadable: Default::default(),
            headless: self.headless.clone(),
            traces: self.traces.clone(),
            aside: Default::default(),
            log_bytes: self.log_bytes(),
        }
    }
}

impl ShardLog {
    fn outlines(&self) -> Vec<Entry> {
        self.entries.iter().map(|it| Entry { payload: Bytes::new(), ..it.entry.clone() }).collect()
    }

    pub(crate) fn has(&self, position: Position) -> bool {
        let skipped = self.entries.front().and_then(|first| position.index.checked_sub(first.index()));
        skipped.and_then(|it| self.entries.get(it as usize)).is_some_and(|it| it.entry.position == position)
    }

    fn append(&mut self, shard: ShardId, entry: Stored) {
        let index = entry.index();
        self.is_parked &= !self.entries.is_empty();
        // Trimmed entries count, because after a restart a gap behind them would be a gap in the log.
        if let Some(last) = self.entries.back().or(self.trimmed.back()).map(|last| last.index()) {
            let first = self.entries.front().map_or(last + 1, |first| first.index());
            assert!(
                (first..=last + 1).contains(&index),
                "a write leaves a gap in the log: shard {shard} has {first}..={last}, and appends {index}"
            );
        }
        let kept = self.entries.partition_point(|old| old.index() < index);
        self.entries.truncate(kept);
        self.damaged = self.damaged.filter(|damaged| *damaged < index);
        self.entries.push_back(entry);
    }

    pub(super) fn trim(&mut self, through: u64) {
        let count = self.entries.partition_point(|entry| entry.index() <= through);
        self.trimmed.extend(self.entries.drain(..count));
        self.trimmed.drain(..self.trimmed.len().saturating_sub(MAX_REVIVED_ENTRIES));
        self.damaged = self.damaged.filter(|damaged| *damaged > through);
        self.is_parked &= count == 0;
    }

    pub(super) fn read(&self, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>, Damaged> {
        let Some(skipped) = self.entries.front().and_then(|first| from.checked_sub(first.index())) else {
            return Ok(Vec::new());
        };
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for Stored { entry, .. } in self.entries.iter().skip(skipped as usize) {
            if entry.position.index > to || (!entries.is_empty() && bytes >= max_bytes) {
                break;
            }
            if self.damaged == Some(entry.position.index) {
                return Err(Damaged);
            }
            bytes += entry.cost_bytes();
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    pub(crate) fn damage_entry_at(&mut self, index: u64) {
        assert!(self.entries.iter().any(|it| it.index() == index), "the log lacks entry {index}");
        self.damaged = Some(index);
    }

    /// Does nothing if there are no entries.
    pub(crate) fn damage_an_entry(&mut self, dice: &mut Dice) {
        if !self.entries.is_empty() {
            self.damaged = Some(self.entries[dice.below(self.entries.len())].index());
        }
    }
}
