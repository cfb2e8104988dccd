//! The replicas that have made way for others without proof, and the logs that failed their checks.
//!
//! Nothing overwrites them, and no group counts on them. `recover` loads one where it lies, with its log if that goes with its checkpoint.

use std::collections::BTreeMap;

use embedps_protocol::{Command, Relic, ShardId, Source, Time};

use super::{Contents, Files, Proof, erase};
use crate::consensus::Log;
use crate::context::{Disk, Env, Outbox};
use crate::disk::{Aside, AsideId, AsideOp, CheckpointHead, LogOp, Meta, Origin};
use crate::machine::{State, ancestry_in, describe_checkpoint};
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
        self.kept.insert(
            id,
            KeptReplica { files, contents, alarm_at, has_bad_log: false, has_bad_checkpoint: false },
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

    pub(crate) fn relics(&self) -> impl Iterator<Item = Relic> {
        self.kept.values().filter_map(KeptReplica::relic)
    }

    pub(crate) fn relics_with_ancestry(&self) -> impl Iterator<Item = Relic> {
        self.kept.values().filter_map(|kept| {
            let ancestry = match kept.parts()? {
                (head, None) => ancestry_in(head),
                (head, Some((meta, log))) => {
                    let committed = log.reign_of_update_after(meta.commit).map_or(meta.commit, |it| it.index);
                    State::decode(&head.state)?.ancestry_with(
                        &log,
                        head.position.index,
                        committed.max(head.position.index),
                    )
                }
            };
            Some(Relic { ancestry, ..kept.relic()? })
        })
    }

    /// The one that an order names.
    pub(crate) fn source(&self, shard: ShardId, source: Source) -> Option<(AsideId, &KeptReplica)> {
        let is_named = |relic: Relic| match source {
            Source::Relic(position) => relic.position == position && !relic.damaged,
            Source::DamagedRelic(position) => relic.position == position,
            _ => false,
        };
        self.iter().find(|(_, it)| it.files.shard == Some(shard) && it.relic().is_some_and(is_named))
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
    /// Its checkpoint, and the log that goes on from that, if there is one.
    pub(crate) fn parts(&self) -> Option<(&CheckpointHead, Option<(&Meta, Log)>)> {
        let head = self.files.head.as_ref()?;
        let record = self.files.record.as_ref().filter(|_| !self.has_bad_log);
        let log = record.and_then(|(meta, outlines)| match pair(meta, outlines, Some(head)) {
            Pairing::Sound(_, log) if log.last() != head.position => Some((meta, *log)),
            _ => None,
        });
        Some((head, log))
    }

    /// As if a checkpoint had been written at the end of its log.
    pub(crate) fn relic(&self) -> Option<Relic> {
        let (head, log) = self.parts()?;
        let mut relic = describe_checkpoint(self.files.shard?, head, self.has_bad_checkpoint)?;
        relic.is_set_aside = true;
        let state = State::decode(&head.state)?;
        (relic.tables_version, relic.load_marks) =
            (Some(state.tables.version), state.load_marks.map(|it| it.loaded));
        if let Some(((meta, log), (_, outlines))) = log.zip(self.files.record.as_ref()) {
            let pushes_through = |index| {
                let later = outlines
                    .iter()
                    .filter(|it| (head.position.index + 1..=index).contains(&it.position.index));
                later
                    .filter(|it| {
                        matches!(it.command, Command::Push(_) | Command::Write(..) | Command::Catalog(_))
                    })
                    .count() as u64
            };
            relic.tables_version = relic.tables_version.max(Some(log.tables_version));
            relic.load_marks.iter_mut().for_each(|marks| marks.extend(&log.load_marks));
            relic.committed_updates = relic.updates + pushes_through(meta.commit);
            relic.updates += pushes_through(u64::MAX);
            (relic.position, relic.is_committed) = (log.last(), log.last().index <= meta.commit);
        }
        Some(relic)
    }
}

/// Whether the record has gone with the shard's checkpoint, and so tells what that holds.
pub(crate) fn has_checkpoint(meta: &Meta) -> bool {
    matches!(meta.origin, Origin::Checkpoint(_) | Origin::Retiring(_))
}
