//! The thread that reads entries back, so that a replica that lags never holds up a sync.
//!
//! An entry comes back with the bytes that were written, or not at all.

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use embedps_protocol::disk::{Damaged, DiskEvent, Ticket};
use embedps_protocol::{Entry, ShardId};

use super::format::Location;
use crate::files::{Buffer, Disk, Result, Window};
use crate::outbox::Outbox;
use crate::readers::{READERS, Readers};

/// Other shards' entries lie between those of one shard. Up to this much, reading them too beats a second read.
const GAP_BYTES: u64 = 128 << 10;
/// The most that one read takes along.
const READ_AHEAD_BYTES: u64 = 2 << 20;
/// Less is not worth another thread.
const MIN_PART_BYTES: u64 = 1 << 20;

/// A read whose entries have been looked up. Holding the paths keeps their files from being recycled.
pub(crate) struct Read {
    pub(super) shard: ShardId,
    pub(super) ticket: Ticket,
    pub(super) entries: Vec<(Arc<Path>, Location)>,
}

/// Serves reads until their channel is closed or the disk fails.
pub(crate) fn serve_reads(
    disk: &Disk,
    readers: &Readers,
    reads: &Receiver<Read>,
    outbox: &Outbox,
) -> Result<()> {
    for Read { shard, ticket, entries } in reads.iter().take_while(|_| !outbox.has_failed()) {
        if let Some(gate) = &disk.read_gate {
            gate.await_room(entries.iter().map(|(_, at)| at.body.max_decoded_bytes() as u64).sum());
        }
        let entries = match read_in_parts(disk, readers, entries) {
            Err(error) if error.is_missing() => Err(Damaged),
            Err(error) if error.is_loss() => {
                tracing::error!(%shard, "{error}");
                outbox.send(DiskEvent::ReadFailed(shard, ticket));
                Err(Damaged)
            }
            result => result?.ok_or(Damaged),
        };
        if entries.is_err() {
            tracing::error!(%shard, "an entry in the log is damaged; check the disk");
        }
        outbox.send(DiskEvent::Entries { shard, ticket, entries });
    }
    Ok(())
}

fn read_in_parts(
    disk: &Disk,
    readers: &Readers,
    wanted: Vec<(Arc<Path>, Location)>,
) -> Result<Option<Vec<Entry>>> {
    let bytes: u64 = wanted.iter().map(|(_, at)| at.body.bytes()).sum();
    let parts = READERS.min((bytes / MIN_PART_BYTES) as usize);
    if parts < 2 || wanted.len() < 2 {
        return read(disk, wanted);
    }
    let parts = Vec::from_iter(wanted.chunks(wanted.len().div_ceil(parts)).map(|part| {
        let (disk, part) = (disk.clone(), part.to_vec());
        readers.begin(move || read(&disk, part))
    }));
    let parts: Option<Vec<_>> = parts.into_iter().map(|part| part.wait()).collect::<Result<_>>()?;
    Ok(parts.map(|parts| parts.into_iter().flatten().collect()))
}

pub(super) fn read(disk: &Disk, wanted: Vec<(Arc<Path>, Location)>) -> Result<Option<Vec<Entry>>> {
    let buffer = &mut Buffer::default();
    let mut entries = Vec::with_capacity(wanted.len());
    let end = |location: &Location| location.offset + location.body.bytes();
    for in_file in wanted.chunk_by(|(_, a), (_, b)| a.file == b.file) {
        let mut window = Window::new(disk.open(&in_file[0].0)?, buffer);
        for cluster in in_file.chunk_by(|(_, a), (_, b)| b.offset <= end(a) + GAP_BYTES) {
            let cluster_end = end(&cluster[cluster.len() - 1].1);
            for (_, location) in cluster {
                let ahead_bytes = READ_AHEAD_BYTES.min(cluster_end - end(location));
                let Location { offset, body, .. } = *location;
                let entry = if body.is_large_and_plain() {
                    window.take(offset, body.bytes())?.and_then(|bytes| body.decode_in_place(&bytes))
                } else {
                    window.read(offset, body.bytes(), ahead_bytes)?.and_then(|bytes| body.decode(bytes))
                };
                let Some(entry) = entry else { return Ok(None) };
                entries.push(entry);
            }
        }
    }
    Ok(Some(entries))
}
