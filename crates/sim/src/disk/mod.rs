//! A disk that keeps the contract in [`embedps_replica::disk`], and not a bit more.
//!
//! It also holds the node to its side of that contract. Requests wait in two independent streams, and a
//! crash keeps any prefix of each.

mod image;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::ShardId;
use embedps_replica::disk::{
    AsideOp, CheckpointOp, Damaged, DiskEvent, Found, LogOp, MarkedLife, Record, Trust,
};
use embedps_table::Cursor;

pub use self::image::Image;
use self::image::Kept;
pub(crate) use self::image::{Checkpoint, ShardLog};
use crate::dice::Dice;

/// Whether a disk does its work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskHealth {
    /// It does.
    #[default]
    Sound,
    /// The log is written, and drafts of checkpoints fail.
    Cramped,
    /// Writes to the log wait, and drafts of checkpoints fail.
    Full,
    /// Nothing completes.
    Hung,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Stream {
    Log,
    Checkpoints,
}

#[derive(Default)]
pub(crate) struct Disk {
    pub(crate) image: Image,
    pub(crate) health: DiskHealth,
    /// What each of its steps takes on top of the weather's.
    pub(crate) delay: Duration,
    /// The serial of the last write that the node was told of. It lives in the machine's memory.
    pub(crate) mark: Option<u64>,
    /// They come and go with the mark.
    pub(crate) marked_lives: Vec<MarkedLife>,
    /// The shard for whose checkpoint's head it gives an error.
    pub(crate) unreadable: Option<ShardId>,
    serials_used: u64,
    log_queue: VecDeque<LogOp>,
    checkpoint_queue: VecDeque<(ShardId, CheckpointOp)>,
    /// `None` for one that has failed.
    pub(crate) drafts: BTreeMap<ShardId, Option<Checkpoint>>,
}

impl Disk {
    /// What the mark says about the image.
    pub(crate) fn trust(&self) -> Trust {
        match self.mark {
            None => Trust::Unproven,
            // An empty folder counts as another disk, about which the mark says nothing.
            Some(_) if self.image.serial == 0 => Trust::Unproven,
            Some(mark) if mark > self.image.serial => Trust::RolledBack,
            Some(_) => Trust::Current,
        }
    }

    pub(crate) fn open(&mut self, dice: &mut Dice) -> Found {
        let mut lives = std::mem::take(&mut self.marked_lives);
        lives.retain(|_| self.mark.is_some());
        let mut found = self.image.open(self.trust(), &lives, dice);
        found.unreadable.extend(self.unreadable.filter(|shard| found.checkpoints.remove(shard).is_some()));
        found.aside.extend(self.image.aside.iter().map(|(id, it)| (*id, it.describe(self.unreadable))));
        self.write(Vec::new());
        self.mark = Some(self.image.serial);
        found
    }

    pub(crate) fn mark_life(&mut self, life: Option<MarkedLife>) {
        match life {
            Some(life) => self.marked_lives.push(life),
            None => self.marked_lives.clear(),
        }
    }

    pub(crate) fn submit_log(&mut self, op: LogOp) {
        self.log_queue.push_back(op);
    }

    pub(crate) fn submit_checkpoint(&mut self, shard: ShardId, op: CheckpointOp) {
        self.checkpoint_queue.push_back((shard, op));
    }

    /// How many requests the stream's next step may take on.
    pub(crate) fn ready(&self, stream: Stream) -> usize {
        match (self.health, stream) {
            (DiskHealth::Hung, _) => 0,
            (DiskHealth::Full, Stream::Log) => {
                self.log_queue.iter().take_while(|op| !matches!(op, LogOp::Write { .. })).count()
            }
            (DiskHealth::Sound | DiskHealth::Cramped, Stream::Log) => self.log_queue.len(),
            (_, Stream::Checkpoints) => self.checkpoint_queue.len(),
        }
    }

    pub(crate) fn queued(&self) -> usize {
        self.log_queue.len() + self.checkpoint_queue.len()
    }

    /// Carries out up to `count` requests, and shows `durable` each record that it syncs.
    pub(crate) fn step(
        &mut self,
        stream: Stream,
        count: usize,
        durable: &mut impl FnMut(&Record),
    ) -> Vec<DiskEvent> {
        let count = count.min(self.ready(stream));
        match stream {
            Stream::Log => {
                let events = (0..count).filter_map(|_| self.step_log(durable)).collect();
                self.mark = Some(self.image.serial);
                events
            }
            Stream::Checkpoints => (0..count).filter_map(|_| self.step_checkpoints()).collect(),
        }
    }

    /// The process has died. Returns how many of its requests were lost.
    pub(crate) fn crash(&mut self, dice: &mut Dice, durable: &mut impl FnMut(&Record)) -> usize {
        for _ in 0..dice.below(self.ready(Stream::Log) + 1) {
            self.step_log(durable);
        }
        for _ in 0..dice.below(self.ready(Stream::Checkpoints) + 1) {
            self.step_checkpoints();
        }
        let lost = self.queued();
        self.log_queue.clear();
        self.checkpoint_queue.clear();
        self.drafts.clear();
        lost
    }

    fn write(&mut self, records: Vec<Record>) {
        records.into_iter().for_each(|record| self.image.write(record));
        self.serials_used += 1;
        self.image.serial = self.serials_used;
    }

    fn step_log(&mut self, durable: &mut impl FnMut(&Record)) -> Option<DiskEvent> {
        match self.log_queue.pop_front()? {
            LogOp::Write { ticket, records } => {
                records.iter().for_each(durable);
                if !records.is_empty() {
                    self.write(records);
                }
                Some(DiskEvent::Synced(ticket))
            }
            LogOp::Trim { shard, through } => {
                self.image.logs.get_mut(&shard)?.trim(through);
                None
            }
            LogOp::Park { shard } => {
                self.image.logs.get_mut(&shard)?.is_parked = true;
                None
            }
            LogOp::Aside(op) => self.step_aside(op),
            LogOp::Read { shard, ticket, from, to, max_bytes } => {
                assert!(from <= to, "a read of the log asks for nothing: shard {shard}, {from}..={to}");
                let log = self.image.logs.get(&shard);
                let entries = log.map_or(Ok(Vec::new()), |log| log.read(from, to, max_bytes));
                Some(DiskEvent::Entries { shard, ticket, entries })
            }
        }
    }

    fn step_aside(&mut self, op: AsideOp) -> Option<DiskEvent> {
        let Image { aside, checkpoints, logs, headless, .. } = &mut self.image;
        match op {
            AsideOp::Keep { shard, id, .. } if self.health != DiskHealth::Sound => {
                Some(DiskEvent::SetAside { shard, id, kept: None })
            }
            AsideOp::Keep { shard, id, with_log } => {
                let (checkpoint, log) =
                    (checkpoints.get(&shard).cloned(), logs.get(&shard).filter(|_| with_log).cloned());
                let kept = aside.entry(id).or_insert(Kept {
                    shard: Some(shard),
                    checkpoint,
                    is_headless: headless.contains(&shard),
                    log,
                });
                Some(DiskEvent::SetAside { shard, id, kept: Some(kept.describe(self.unreadable).into()) })
            }
            AsideOp::ReadPiece { shard, id, ticket, number } => {
                let piece = aside.get(&id).and_then(|it| it.checkpoint.as_ref()?.pieces.get(number as usize));
                Some(DiskEvent::Piece { shard, ticket, piece: piece.cloned().unwrap_or(Err(Damaged)) })
            }
            AsideOp::ReadEntries { shard, id, ticket, from, to, max_bytes } => {
                let log = aside.get(&id).and_then(|it| it.log.as_ref());
                let entries =
                    log.and_then(|it| it.read(from, to, max_bytes).ok()).filter(|it| !it.is_empty());
                Some(DiskEvent::Entries { shard, ticket, entries: entries.ok_or(Damaged) })
            }
            AsideOp::Erase(id) => {
                aside.remove(&id);
                if aside.values().all(|it| it.shard.is_some()) {
                    self.image.traces.clear();
                }
                None
            }
        }
    }

    fn step_checkpoints(&mut self) -> Option<DiskEvent> {
        let (shard, op) = self.checkpoint_queue.pop_front()?;
        let has_room = !matches!(self.health, DiskHealth::Cramped | DiskHealth::Full);
        let no_draft = || panic!("a checkpoint is written that was not begun: shard {shard}");
        match op {
            CheckpointOp::Begin(head) => {
                self.drafts.insert(shard, Some(Checkpoint { head, pieces: Vec::new() }));
            }
            CheckpointOp::Add { ticket, piece } => {
                let Some(draft) = self.drafts.get_mut(&shard) else { no_draft() };
                draft.take_if(|_| !has_room);
                self.image.checkpointed_bytes += piece.rows.len() as u64;
                if let Some(draft) = draft {
                    assert!(
                        piece.from == draft.end() && piece.stamp >= draft.head.position.index,
                        "a piece does not fit its checkpoint: shard {shard}, begun at {:?}, now at {:?}; \
                         the piece starts at {:?} and has stamp {}",
                        draft.head.position,
                        draft.end(),
                        piece.from,
                        piece.stamp,
                    );
                    draft.pieces.push(Ok(piece));
                }
                return Some(DiskEvent::Written { shard, ticket, ok: draft.is_some() });
            }
            CheckpointOp::Finish { ticket } => {
                let Some(draft) = self.drafts.remove(&shard) else { no_draft() };
                let finished = draft.filter(|_| has_room);
                let ok = finished.is_some();
                self.image.headless.retain(|it| !ok || *it != shard);
                self.image.checkpoints.extend(finished.map(|checkpoint| (shard, checkpoint)));
                return Some(DiskEvent::Written { shard, ticket, ok });
            }
            CheckpointOp::Abandon => drop(self.drafts.remove(&shard)),
            CheckpointOp::Read { ticket, number } => {
                let piece = self.image.checkpoints.get(&shard).and_then(|it| it.pieces.get(number as usize));
                return Some(DiskEvent::Piece {
                    shard,
                    ticket,
                    piece: piece.cloned().unwrap_or(Err(Damaged)),
                });
            }
            CheckpointOp::ReadHead { ticket } => {
                let readable = self.image.checkpoints.get(&shard).filter(|_| self.unreadable != Some(shard));
                let head = readable.map(Checkpoint::head_with_end).ok_or(Damaged);
                return Some(DiskEvent::Head { shard, ticket, head });
            }
            CheckpointOp::Delete | CheckpointOp::SetAside => {
                self.drafts.remove(&shard);
                self.image.checkpoints.remove(&shard);
                self.image.headless.remove(&shard);
            }
        }
        None
    }
}

impl Checkpoint {
    fn end(&self) -> Cursor {
        self.pieces.iter().flatten().next_back().map_or(Cursor::START, |piece| piece.to)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use embedps_protocol::{Command, Entry, Membership, Position, ReplicaId};
    use embedps_replica::disk::{Meta, Ticket};

    use super::*;

    const SHARD: ShardId = ShardId(0);

    fn append(disk: &mut Disk, index: u64) {
        let entry = Entry {
            position: Position { term: 1, index, ..Position::default() },
            command: Command::Noop,
            payload: "x".into(),
        };
        let meta = Meta {
            id: ReplicaId(1),
            term: 1,
            vote: None,
            commit: 0,
            trust: Trust::Current,
            members: Membership::default(),
            lives: Default::default(),
            origin: embedps_replica::disk::Origin::Copy(Position::default()),
            halted: None,
        };
        let records = vec![Record::Meta(SHARD, meta), Record::Entry(SHARD, entry)];
        disk.submit_log(LogOp::Write { ticket: Ticket(index), records });
    }

    fn sync(disk: &mut Disk) {
        disk.step(Stream::Log, usize::MAX, &mut |_| ());
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_any_prefix_of_the_rest() {
        let lengths: BTreeSet<_> = (0..100)
            .map(|seed| {
                let (mut disk, mut dice) = (Disk::default(), Dice::new(seed));
                append(&mut disk, 1);
                sync(&mut disk);
                (2..=3).for_each(|index| append(&mut disk, index));
                disk.crash(&mut dice, &mut |_| ());
                let found = disk.open(&mut dice);
                assert_eq!(found.trust, Trust::Current);
                found.replicas[&SHARD].1.len()
            })
            .collect();
        assert_eq!(lengths, [1, 2, 3].into());
    }

    #[test]
    fn a_rollback_is_noticed_and_stays_on_record() {
        let (mut disk, mut dice) = (Disk::default(), Dice::new(0));
        append(&mut disk, 1);
        sync(&mut disk);
        let old = disk.image.clone();
        append(&mut disk, 2);
        sync(&mut disk);
        disk.image = old;
        assert_eq!(disk.open(&mut dice).trust, Trust::RolledBack);
        let again = disk.open(&mut dice);
        assert_eq!((again.trust, again.replicas[&SHARD].0.trust), (Trust::Current, Trust::RolledBack));
    }

    #[test]
    #[should_panic(expected = "gap in the log")]
    fn a_gap_is_caught() {
        let mut disk = Disk::default();
        [1, 3].into_iter().for_each(|index| append(&mut disk, index));
        sync(&mut disk);
    }
}
