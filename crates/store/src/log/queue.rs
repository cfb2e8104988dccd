//! The thread that owns the log. It takes requests in order, and gives all the writes that are waiting one sync.
//!
//! While the disk is full, trims and reads overtake the writes that they do not depend on. A trim may be the very
//! thing that makes room, and a peer may need those entries to do without this node.

use std::collections::{BTreeMap, VecDeque};
use std::sync::PoisonError;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError};
use std::time::{Duration, Instant};

use embedps_protocol::disk::{AsideOp, DiskEvent, LogOp, Record};
use embedps_protocol::{Entry, ShardId};

use super::aside::Job;
use super::format::{Contents, Location, MAX_PACKED_BYTES};
use super::reader::Read;
use super::writer::Writer;
use crate::files::{Buffer, Result};
use crate::outbox::Outbox;

/// A batch takes no further write once it has this much. More would gain nothing and delay the first.
const BATCH_BYTES: usize = MAX_PACKED_BYTES;
/// How often an idle log looks for files to give back, and measures the disk's room. Rows may be refused by that measure.
const IDLE_PERIOD: Duration = Duration::from_millis(100);
/// How long its buffers keep the size of a burst.
const SHRINKING_PERIOD: Duration = Duration::from_millis(200);
/// How often a write is tried on a full disk.
const RETRY_PERIOD: Duration = Duration::from_millis(100);
/// How often a busy log measures the disk's room.
const MEASURING_PERIOD: Duration = Duration::from_millis(20);

/// Serves requests until their channel is closed or the disk fails.
pub(crate) fn serve(
    writer: Writer,
    ops: &Receiver<LogOp>,
    (reader, aside): (&Sender<Read>, &Sender<Job>),
    outbox: &Outbox,
) -> Result<()> {
    let mut queue = Queue {
        writer,
        ops,
        reader,
        aside,
        outbox,
        waiting: VecDeque::new(),
        closed: false,
        measured_at: None,
    };
    let bodies = &mut Buffer::default();
    let (mut patience, mut shrunk_at) = (IDLE_PERIOD, Instant::now());
    loop {
        if shrunk_at.elapsed() >= SHRINKING_PERIOD {
            [&mut *bodies, &mut queue.writer.buffer].into_iter().for_each(Buffer::shrink);
            shrunk_at = Instant::now();
        }
        queue.measure();
        queue.receive(patience);
        if queue.waiting.is_empty() {
            outbox.mark.keep();
        }
        if outbox.has_failed() || (queue.closed && queue.waiting.is_empty()) {
            return Ok(());
        }
        while let Some(op) = queue.waiting.front()
            && !is_write(op)
        {
            queue.finish(op.clone(), &mut [].into_iter());
            queue.waiting.pop_front();
        }
        if !queue.write_batch(bodies)? {
            return Ok(());
        }
        queue.writer.release_files()?;
        if outbox.room_wanted.swap(false, Ordering::Relaxed) {
            queue.writer.shelf.delete_spares()?;
        }
        let shrinking = queue.writer.shelf.shrink(Instant::now())?;
        patience = if shrinking || !queue.waiting.is_empty() { Duration::ZERO } else { IDLE_PERIOD };
    }
}

struct Queue<'a> {
    writer: Writer,
    ops: &'a Receiver<LogOp>,
    reader: &'a Sender<Read>,
    aside: &'a Sender<Job>,
    outbox: &'a Outbox,
    waiting: VecDeque<LogOp>,
    closed: bool,
    measured_at: Option<Instant>,
}

impl Queue<'_> {
    fn measure(&mut self) {
        if self.measured_at.is_none_or(|at| at.elapsed() >= MEASURING_PERIOD) {
            self.measured_at = Some(Instant::now());
            let room = self.writer.shelf.room(self.writer.summary_bytes);
            *self.outbox.room.lock().unwrap_or_else(PoisonError::into_inner) = room;
        }
    }

    /// Waits this long for a request, and then takes all there are.
    fn receive(&mut self, patience: Duration) {
        match self.ops.recv_timeout(patience) {
            Ok(op) => self.waiting.push_back(op),
            Err(RecvTimeoutError::Timeout | RecvTimeoutError::Disconnected) => {}
        }
        loop {
            match self.ops.try_recv() {
                Ok(op) => self.waiting.push_back(op),
                Err(error) => break self.closed = error == TryRecvError::Disconnected,
            }
        }
    }

    /// Carries out the requests at the front, up to one batch of writes. False if it gave up waiting for room.
    fn write_batch(&mut self, bodies: &mut Buffer) -> Result<bool> {
        let mut writes: Vec<Record> = Vec::new();
        let (mut write_count, mut bytes) = (0, 0);
        for op in &self.waiting {
            if let LogOp::Write { records, .. } = op {
                bytes += records.iter().map(cost_bytes).sum::<usize>();
                writes.extend_from_slice(records);
                write_count += 1;
            }
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let mut locations = Vec::new().into_iter();
        if !writes.is_empty() {
            let contents = Contents::new(&writes, bodies, &self.writer.shelf.disk);
            let Some(appended) = self.append(&contents)? else { return Ok(false) };
            locations = appended.into_iter();
        } else if write_count > 0 {
            self.writer.probe()?;
        }
        while let Some(op) = self.waiting.pop_front() {
            if is_write(&op) {
                if write_count == 0 {
                    self.waiting.push_front(op);
                    break;
                }
                write_count -= 1;
            }
            self.finish(op, &mut locations);
        }
        Ok(true)
    }

    fn append(&mut self, contents: &Contents) -> Result<Option<Vec<Location>>> {
        let mut full_since = None;
        loop {
            match self.writer.append(contents) {
                Ok(locations) => {
                    if let Some(since) = full_since.map(|since: Instant| since.elapsed()) {
                        tracing::info!("the disk has room again; the log waited for {since:.1?}");
                    }
                    return Ok(Some(locations));
                }
                Err(error) if !error.wants_room() => return Err(error),
                Err(_) if self.closed || self.outbox.has_failed() => return Ok(None),
                Err(error) if full_since.is_none() => {
                    tracing::warn!("the log is waiting: {error}");
                    full_since = Some(Instant::now());
                }
                Err(_) => std::thread::sleep(RETRY_PERIOD),
            }
            self.writer.shelf.delete_spares()?;
            self.measure();
            self.receive(Duration::ZERO);
            self.overtake();
            self.writer.release_files()?;
            self.writer.shelf.delete_spares()?;
        }
    }

    /// Carries out the trims, reads and parkings that mean the same whether or not the writes before them have happened.
    fn overtake(&mut self) {
        let mut changes_from = BTreeMap::<ShardId, u64>::new();
        for op in std::mem::take(&mut self.waiting) {
            match op {
                LogOp::Write { ref records, .. } => {
                    for record in records {
                        let (shard, index) = match record {
                            Record::Entry(shard, entry) => (shard, entry.position.index),
                            Record::Clear(shard) => (shard, 0),
                            Record::Map(_)
                            | Record::Meta(..)
                            | Record::Parked(_)
                            | Record::MapDeltas(_)
                            | Record::Pledge(_)
                            | Record::Levels(_) => {
                                continue;
                            }
                        };
                        let from = changes_from.entry(*shard).or_insert(index);
                        *from = index.min(*from);
                    }
                }
                LogOp::Trim { shard, through: last } | LogOp::Read { shard, to: last, .. } => {
                    if changes_from.get(&shard).is_none_or(|from| last < *from) {
                        self.finish(op, &mut [].into_iter());
                        continue;
                    }
                }
                LogOp::Aside(AsideOp::Erase(_) | AsideOp::ReadPiece { .. } | AsideOp::ReadEntries { .. }) => {
                    self.finish(op, &mut [].into_iter());
                    continue;
                }
                LogOp::Park { shard } | LogOp::Aside(AsideOp::Keep { shard, .. }) => {
                    if !changes_from.contains_key(&shard) {
                        self.finish(op, &mut [].into_iter());
                        continue;
                    }
                }
            }
            self.waiting.push_back(op);
        }
    }

    /// Gives a request its effect. If it is a write, `locations` says where its records have been synced.
    fn finish(&mut self, op: LogOp, locations: &mut dyn Iterator<Item = Location>) {
        let Writer { index, shelf, .. } = &mut self.writer;
        match op {
            LogOp::Write { ticket, records } => {
                records.iter().zip(locations).for_each(|(record, location)| index.apply(record, location));
                self.outbox.send(DiskEvent::Synced(ticket));
            }
            LogOp::Trim { shard, through } => index.trim(shard, through),
            LogOp::Park { shard } => index.parking.want(shard),
            LogOp::Aside(op) => {
                let mut job = Job { op, meta: None, entries: Vec::new() };
                if let AsideOp::Keep { shard, with_log: true, .. } = op {
                    let entries = index.entries.get(&shard).into_iter().flat_map(|run| &run.items);
                    job.entries.extend(entries.map(|at| (shelf.pin(at.file), *at)));
                    job.meta = index.metas.get(&shard).cloned();
                }
                let _ = self.aside.send(job);
            }
            LogOp::Read { shard, ticket, from, to, max_bytes } => {
                let mut read = Read { shard, ticket, entries: Vec::new() };
                let mut bytes = 0;
                for location in index.locate(shard, from, to) {
                    read.entries.push((shelf.pin(location.file), location));
                    bytes += size_of::<Entry>() + location.body.max_decoded_bytes();
                    if bytes >= max_bytes {
                        break;
                    }
                }
                // The reader is gone only after a failure, and that has been reported.
                let _ = self.reader.send(read);
            }
        }
    }
}

fn is_write(op: &LogOp) -> bool {
    matches!(op, LogOp::Write { .. })
}

fn cost_bytes(record: &Record) -> usize {
    if let Record::Entry(_, entry) = record { entry.cost_bytes() } else { size_of::<Record>() }
}
