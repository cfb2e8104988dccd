//! The replicas that have made way for others without proof, and the logs that failed their checks.
//!
//! Nothing overwrites them, and no group counts on them. `recover` loads one where it lies, with its log if that goes with its checkpoint.

use std::collections::BTreeMap;

use embedps_protocol::{
    Ancestry, ClusterMap, Command, Entry, HashRange, Order, Position, Relic, ShardId, Source, SplitStep,
    Tenancy, Time,
};

use super::{Contents, Files, Proof, erase};
use crate::consensus::Log;
use crate::context::{Disk, Env, Outbox};
use crate::disk::{Aside, AsideId, AsideOp, CheckpointHead, LogOp, Meta, Origin};
use crate::machine::{State, ancestry_in, describe_checkpoint, range_in, tenancy_in};
use crate::trust::{Pairing, pair};

#[derive(Default)]
pub(crate) struct Asides {
    kept: BTreeMap<AsideId, KeptReplica>,
    /// By shard, what it was last asked to set aside.
    moves: BTreeMap<ShardId, Move>,
}

pub(crate) struct KeptReplica {
    pub(crate) files: Aside,
    /// All of these need a proof.
    pub(crate) contents: Vec<Contents>,
    /// The last entry before the shard ceded a part of the checkpoint's range, if the log gets so far.
    seal: Option<Position>,
    /// From then on it is reported, unless the members say that they hold its pushes.
    pub(crate) alarm_at: Time,
    /// Whether loading has shown the log to be of no use, and likewise the checkpoint.
    has_bad_log: bool,
    has_bad_checkpoint: bool,
}

struct Move {
    id: AsideId,
    contents: Vec<Contents>,
    /// Unless the disk is still at it, or has done it.
    retry_at: Option<Time>,
    has_failed: bool,
}

impl Asides {
    pub(crate) fn add(&mut self, id: AsideId, files: Aside, alarm_at: Time) {
        let checkpoint = files.head.as_ref().filter(|it| it.end.is_some()).map(Contents::of_checkpoint);
        let relic = files
            .shard
            .zip(files.head.as_ref())
            .and_then(|(shard, head)| describe_checkpoint(shard, head, false));
        let tenancy = relic.and_then(|it| it.tenancy);
        let record =
            files.record.as_ref().map(|(meta, outlines)| Contents::of_record(meta, outlines, tenancy));
        let speaks_for_checkpoint = files.record.as_ref().is_some_and(|(meta, _)| has_checkpoint(meta));
        let unread = (files.is_unreadable && !speaks_for_checkpoint).then(Contents::default);
        let contents = [checkpoint, record, unread].into_iter().flatten().collect();
        let both = files.head.as_ref().zip(files.record.as_ref());
        let seal = both.and_then(|(head, (_, outlines))| first_seal(head, outlines));
        self.kept.insert(
            id,
            KeptReplica { files, contents, seal, alarm_at, has_bad_log: false, has_bad_checkpoint: false },
        );
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (AsideId, &KeptReplica)> {
        self.kept.iter().map(|(id, it)| (*id, it))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (AsideId, &mut KeptReplica)> {
        self.kept.iter_mut().map(|(id, it)| (*id, it))
    }

    /// Has the disk keep the shard's checkpoint, and its log too if `with_log`. It does nothing if that has been asked for.
    pub(crate) fn keep(
        &mut self,
        (env, out, disk): (&Env, &mut Outbox, &mut Disk),
        (shard, with_log): (ShardId, bool),
        contents: Vec<Contents>,
        id: impl FnOnce() -> AsideId,
    ) {
        let earlier = self.moves.get(&shard);
        let is_needless = earlier.is_some_and(|it| match it.retry_at {
            Some(at) => env.now < at,
            None => it.contents == contents || !self.kept.contains_key(&it.id),
        });
        if !is_needless {
            let (id, has_failed) = (id(), earlier.is_some_and(|it| it.has_failed));
            self.moves.insert(shard, Move { id, contents, retry_at: None, has_failed });
            disk.log(env, out, LogOp::Aside(AsideOp::Keep { shard, id, with_log }));
        }
    }

    pub(crate) fn handle_kept(
        &mut self,
        env: &Env,
        (shard, id): (ShardId, AsideId),
        kept: Option<Aside>,
        alarm_at: Time,
    ) {
        if let Some(ours) = self.moves.get_mut(&shard).filter(|it| it.id == id) {
            ours.has_failed = kept.is_none();
            ours.retry_at = kept.is_none().then(|| env.now + env.limits.checkpoint_backoff);
        }
        if let Some(files) = kept {
            self.add(id, files, alarm_at);
        }
    }

    /// Whether it has kept the files that are still in the shard's place, and have these contents.
    pub(crate) fn has_kept(&self, shard: ShardId, contents: &Contents) -> bool {
        self.moves
            .get(&shard)
            .is_some_and(|it| self.kept.contains_key(&it.id) && it.contents.contains(contents))
    }

    /// Whether the disk has failed to keep the files in the shard's place.
    pub(crate) fn is_stuck(&self, shard: ShardId) -> bool {
        self.moves.get(&shard).is_some_and(|it| it.has_failed)
    }

    /// The files in the shard's place are gone, or belong to a new replica.
    pub(crate) fn forget_place(&mut self, shard: ShardId) {
        self.moves.remove(&shard);
    }

    pub(crate) fn erase(&mut self, out: &mut Outbox, disk: &mut Disk, id: AsideId, proof: Proof) {
        if self.kept.remove(&id).is_some() {
            self.moves.retain(|_, it| it.id != id);
            erase(out, disk, Files::Aside(id), proof);
        }
    }

    fn sources<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = SourceFiles<'a>> {
        self.iter().flat_map(|(id, kept)| kept.sources(id, env.map.as_deref()))
    }

    pub(crate) fn relics<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = Relic> {
        self.sources(env).filter_map(|it| it.relic())
    }

    pub(crate) fn relics_with_ancestry<'a>(&'a self, env: &'a Env) -> impl Iterator<Item = Relic> {
        self.sources(env).filter_map(|it| Some(Relic { ancestry: it.ancestry()?, ..it.relic()? }))
    }

    /// The one that an order names. It is of the order's shard, or of one that has ceded that shard's range since.
    pub(crate) fn source<'a>(&'a self, env: &'a Env, order: &Order) -> Option<SourceFiles<'a>> {
        let is_named = |relic: Relic| match order.source {
            Source::Relic(position) => relic.position == position && !relic.damaged,
            Source::DamagedRelic(position) => relic.position == position,
            _ => false,
        };
        self.sources(env).find(|it| {
            let range = it.tenancy.and_then(Tenancy::range).zip(order.range);
            let is_of_ancestor = range.is_some_and(|(held, own)| held.first < own.first && held.covers(own));
            (it.kept.files.shard == Some(order.shard) || is_of_ancestor) && it.relic().is_some_and(is_named)
        })
    }

    /// Loading it has failed, at a piece of its checkpoint or else in its log. The next start of the node tries it again.
    pub(crate) fn note_damage(&mut self, id: AsideId, is_of_checkpoint: bool) {
        if let Some(kept) = self.kept.get_mut(&id) {
            (kept.has_bad_log, kept.has_bad_checkpoint) = (true, kept.has_bad_checkpoint || is_of_checkpoint);
        }
    }

    pub(crate) fn memory_bytes(&self) -> u64 {
        let bytes = |KeptReplica { files, .. }: &KeptReplica| {
            files.head.as_ref().map_or(0, |it| it.state.len())
                + files.record.as_ref().map_or(0, |(_, outlines)| size_of_val(&outlines[..]))
        };
        self.kept.values().map(bytes).sum::<usize>() as u64
    }
}

impl KeptReplica {
    /// The entries after its checkpoint, and their record, if they go with it.
    fn log(&self) -> Option<(&Meta, &[Entry])> {
        let (head, (meta, outlines)) = self.files.head.as_ref().zip(self.files.record.as_ref())?;
        let is_sound = !self.has_bad_log && matches!(pair(meta, outlines, Some(head)), Pairing::Sound(..));
        let covered = outlines.partition_point(|it| it.position.index <= head.position.index);
        is_sound.then(|| (meta, &outlines[covered..]))
    }

    /// One for the whole log, and before that one for each split, which ends at its seal and so has the heir's rows.
    fn sources(&self, id: AsideId, map: Option<&ClusterMap>) -> Vec<SourceFiles<'_>> {
        let Some((shard, head)) = self.files.shard.zip(self.files.head.as_ref()) else { return Vec::new() };
        let (meta, entries) = self.log().map_or((None, &[][..]), |(meta, entries)| (Some(meta), entries));
        let mut tenancy = map.and_then(|map| tenancy_in(shard, head, map));
        let source =
            |tenancy, len| SourceFiles { id, kept: self, head, meta, entries: &entries[..len], tenancy };
        let (mut all, mut previous) = (Vec::new(), head.position);
        for (nth, entry) in entries.iter().enumerate() {
            if let Command::Split(step) = &entry.command
                && let Some(next) = tenancy.and_then(|it| it.take(step, previous))
            {
                all.extend(matches!(**step, SplitStep::Cede { .. }).then(|| source(tenancy, nth)));
                tenancy = Some(next);
            }
            previous = entry.position;
        }
        all.push(source(tenancy, entries.len()));
        all
    }

    /// The range that it had before any split in its log, and the last entry that the heirs of that range must have inherited.
    pub(crate) fn held_for_heirs(&self, map: &ClusterMap) -> Option<(HashRange, Position)> {
        let (shard, head) = self.files.shard.zip(self.files.head.as_ref())?;
        let range = range_in(shard, head, map).filter(|_| map.ranges.of(shard).is_some())?;
        let saved = self.contents.iter().filter_map(Contents::last_saved).max_by_key(|it| it.index)?;
        Some((range, self.seal.filter(|it| it.index < saved.index).unwrap_or(saved)))
    }
}

/// Files that were set aside, up to an entry that `recover` can start from.
pub(crate) struct SourceFiles<'a> {
    pub(crate) id: AsideId,
    kept: &'a KeptReplica,
    pub(crate) head: &'a CheckpointHead,
    meta: Option<&'a Meta>,
    entries: &'a [Entry],
    /// After those entries.
    tenancy: Option<Tenancy>,
}

impl SourceFiles<'_> {
    pub(crate) fn shard(&self) -> Option<ShardId> {
        self.kept.files.shard
    }

    /// The log that goes on from the checkpoint, if there is one, with its record and how far it is known to be committed.
    pub(crate) fn log(&self) -> Option<(&Meta, Log, u64)> {
        let (meta, last) = self.meta.zip(self.entries.last())?;
        Some((meta, Log::on_disk(self.head.position, self.entries)?, meta.commit.min(last.position.index)))
    }

    fn ancestry(&self) -> Option<Ancestry> {
        let Some((_, log, commit)) = self.log() else { return Some(ancestry_in(self.head)) };
        let (applied, committed) =
            (self.head.position.index, log.reign_of_update_after(commit).map_or(commit, |it| it.index));
        Some(State::decode(&self.head.state)?.ancestry_with(&log, applied, committed.max(applied)))
    }

    /// As if a checkpoint had been written at its last entry.
    fn relic(&self) -> Option<Relic> {
        let mut relic = describe_checkpoint(self.shard()?, self.head, self.kept.has_bad_checkpoint)?;
        (relic.is_set_aside, relic.tenancy) = (true, self.tenancy.or(relic.tenancy));
        let state = State::decode(&self.head.state)?;
        (relic.tables_version, relic.load_marks) =
            (Some(state.tables.version), state.load_marks.map(|it| it.loaded));
        if let Some((_, log, commit)) = self.log() {
            let pushes_through = |index| {
                let earlier = self.entries.iter().filter(|it| it.position.index <= index);
                earlier
                    .filter(|it| {
                        matches!(it.command, Command::Push(_) | Command::Write(..) | Command::Catalog(_))
                    })
                    .count() as u64
            };
            relic.tables_version = relic.tables_version.max(Some(log.tables_version));
            relic.load_marks.iter_mut().for_each(|marks| marks.extend(&log.load_marks));
            relic.committed_updates = relic.updates + pushes_through(commit);
            relic.updates += pushes_through(u64::MAX);
            (relic.position, relic.is_committed) = (log.last(), log.last().index <= commit);
        }
        Some(relic)
    }
}

/// The seal of the first cession among these entries that comes after the checkpoint.
fn first_seal(head: &CheckpointHead, outlines: &[Entry]) -> Option<Position> {
    outlines.iter().find_map(|entry| match &entry.command {
        Command::Split(step) => match **step {
            SplitStep::Cede { seal, .. } if seal.index + 1 == entry.position.index => {
                (seal.index >= head.position.index).then_some(seal)
            }
            _ => None,
        },
        _ => None,
    })
}

/// Whether the record has gone with the shard's checkpoint, and so tells what that holds.
pub(crate) fn has_checkpoint(meta: &Meta) -> bool {
    matches!(meta.origin, Origin::Checkpoint(_) | Origin::Retiring(_))
}
