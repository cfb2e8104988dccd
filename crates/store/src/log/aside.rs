//! Replicas that are [set aside](embedps_protocol::disk::AsideOp), each in a folder of its own.
//!
//! ```text
//! aside/7-00c0ffee00c0ffee/checkpoint
//! aside/7-00c0ffee00c0ffee/0000000042.log   the files that have its entries, among other shards'
//! aside/7-00c0ffee00c0ffee/manifest         its `Meta`, and where in those files the entries are
//! ```
//!
//! The files are hard links. So this takes no room and no time, and works on a disk that does not read them today. The log and
//! the checkpoints never reuse a file that has a second name. A folder gets its name once it is whole, and loses it before it is emptied.
//!
//! No error here ends the process: a replica that could not be set aside stays where it is.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use embedps_protocol::disk::{Aside, AsideId, AsideOp, Damaged, DiskEvent, Meta, Record};
use embedps_protocol::{Entry, ShardId};
use serde::{Deserialize, Serialize};

use super::chain::Search;
use super::format::{Location, decode_directory};
use super::run::Run;
use super::{reader, shelf};
use crate::checkpoint::{self, Reader, parse_shard};
use crate::checksum::{decode_body, encode_body};
use crate::files::{Buffer, Disk, Result};
use crate::folder::find_aside;
use crate::outbox::Outbox;

const FOLDER: &str = "aside";
const CHECKPOINT: &str = "checkpoint";
const MANIFEST: &str = "manifest";

/// A request, with what the log had of the shard when its turn came. Holding the paths keeps their files from being recycled.
pub(crate) struct Job {
    pub(super) op: AsideOp,
    pub(super) meta: Option<Meta>,
    pub(super) entries: Vec<(Arc<Path>, Location)>,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    /// It seeds the checksums of the log's files.
    disk_id: u64,
    meta: Option<Meta>,
    /// Each entry's file and offset.
    entries: Vec<(u64, u64)>,
}

/// Entries without their payloads, and where those are.
type Located = Vec<(Entry, Location)>;

struct KeptReplica {
    folder: PathBuf,
    checkpoint: Option<Reader>,
    entries: Run<Location>,
}

pub(crate) struct Asides {
    disk: Disk,
    data: PathBuf,
    disk_id: u64,
    kept: BTreeMap<AsideId, KeptReplica>,
}

impl Asides {
    /// Finds them, and the logs that failed their checks. Call it once the log is open.
    pub(crate) fn open(disk: &Disk, data: &Path, disk_id: u64) -> Result<(Self, BTreeMap<AsideId, Aside>)> {
        let mut this = Self { disk: disk.clone(), data: data.into(), disk_id, kept: BTreeMap::new() };
        let (folder, mut found) = (data.join(FOLDER), BTreeMap::new());
        for name in if folder.is_dir() { disk.list(&folder)? } else { Vec::new() } {
            if name.ends_with(".draft") {
                disk.remove_folder(&folder.join(name))?;
            } else if let Some((shard, id)) = parse_name(&name) {
                found.insert(id, this.describe(shard, id));
            }
        }
        for log in find_aside(disk, data, super::restart::FOLDER) {
            let (id, bytes) = (AsideId(crate::files::random()), byte_len(disk, &log));
            let folder = log.parent().map_or_else(|| log.clone(), Path::to_owned);
            this.kept.insert(id, KeptReplica { folder, checkpoint: None, entries: Run::default() });
            found.insert(id, Aside { shard: None, head: None, record: None, is_unreadable: true, bytes });
        }
        Ok((this, found))
    }

    /// Serves requests until their channel is closed or the disk fails.
    pub(crate) fn serve(mut self, jobs: &Receiver<Job>, outbox: &Outbox) -> Result<()> {
        for job in jobs.iter().take_while(|_| !outbox.has_failed()) {
            match job.op {
                AsideOp::Keep { shard, id, .. } => {
                    let kept = self.keep(shard, id, job).map(|()| Box::new(self.describe(shard, id)));
                    if let Err(error) = &kept {
                        tracing::error!(%shard, "the replica's files cannot be set aside: {error}");
                        _ = self.disk.remove_folder(&self.path(shard, id).with_extension("draft"));
                    }
                    outbox.send(DiskEvent::SetAside { shard, id, kept: kept.ok() });
                }
                AsideOp::ReadPiece { shard, id, ticket, number } => {
                    let reader = self.kept.get_mut(&id).and_then(|it| it.checkpoint.as_mut());
                    let piece = reader.and_then(|it| logged(it.piece(number))?).ok_or(Damaged);
                    outbox.send(DiskEvent::Piece { shard, ticket, piece });
                }
                AsideOp::ReadEntries { shard, id, ticket, from, to, max_bytes } => {
                    let entries = self.read_entries(id, from, to, max_bytes).ok_or(Damaged);
                    outbox.send(DiskEvent::Entries { shard, ticket, entries });
                }
                AsideOp::Erase(id) => _ = logged(self.erase(id)),
            }
        }
        Ok(())
    }

    fn path(&self, shard: ShardId, id: AsideId) -> PathBuf {
        self.data.join(FOLDER).join(format!("{shard}-{:016x}", id.0))
    }

    fn keep(&self, shard: ShardId, id: AsideId, Job { meta, entries, .. }: Job) -> Result<()> {
        let (disk, folder) = (&self.disk, self.path(shard, id));
        let draft = folder.with_extension("draft");
        disk.create_folder(&self.data.join(FOLDER))?;
        disk.create_folder(&draft)?;
        match disk.link(&checkpoint::path(&self.data, shard), &draft.join(CHECKPOINT)) {
            Err(error) if !error.is_missing() => return Err(error),
            _ => {}
        }
        for (file, path) in BTreeMap::from_iter(entries.iter().map(|(path, at)| (at.file, path))) {
            disk.link(path, &shelf::file_path(&draft, file))?;
        }
        let entries = entries.iter().map(|(_, at)| (at.file, at.offset)).collect();
        let (fields, sum) = encode_body(0, &Manifest { disk_id: self.disk_id, meta, entries }, &[]);
        disk.replace(&draft, MANIFEST, &[&sum.to_le_bytes()[..], &fields].concat())?;
        disk.rename(&draft, &folder)?;
        disk.sync(&self.data.join(FOLDER))
    }

    /// Reads all but the rows and the payloads, as far as the disk allows.
    fn describe(&mut self, shard: ShardId, id: AsideId) -> Aside {
        let folder = self.path(shard, id);
        let mut checkpoint = Reader::new(&self.disk, shard, folder.join(CHECKPOINT));
        let head = logged(checkpoint.head()).flatten().map(|it| checkpoint.add_end(it));
        let is_absent = matches!(folder.join(CHECKPOINT).try_exists(), Ok(false));
        let log = self.read_log(&folder);
        let is_unreadable = !(is_absent || head.as_ref().is_some_and(|it| it.end.is_some())) || log.is_none();
        let (meta, located) = log.unwrap_or_default();
        let mut entries = Run::default();
        located.iter().for_each(|(entry, at)| entries.put(entry.position.index, *at));
        let record = meta.map(|meta| (meta, located.into_iter().map(|(entry, _)| entry).collect()));
        let bytes = byte_len(&self.disk, &folder);
        self.kept.insert(id, KeptReplica { folder, checkpoint: Some(checkpoint), entries });
        Aside { shard: Some(shard), head, record, is_unreadable, bytes }
    }

    /// `None` unless it finds every entry.
    fn read_log(&self, folder: &Path) -> Option<(Option<Meta>, Located)> {
        let bytes = std::fs::read(folder.join(MANIFEST)).ok()?;
        let (sum, fields) = bytes.split_first_chunk()?;
        let (Manifest { disk_id, meta, entries }, _) = decode_body(0, fields, u64::from_le_bytes(*sum))?;
        let (search, buffer) = (Search { disk: &self.disk, folder, disk_id }, &mut Buffer::default());
        let (wanted, mut found) = (BTreeSet::from_iter(entries), Vec::new());
        for file in BTreeSet::from_iter(wanted.iter().map(|(file, _)| *file)) {
            for batch in search.walk(file, buffer).ok()? {
                for (record, at) in batch.header.locate(batch.place, decode_directory(&batch.directory)?) {
                    if let Record::Entry(_, entry) = record
                        && wanted.contains(&(at.file, at.offset))
                    {
                        found.push((entry, at));
                    }
                }
            }
        }
        (found.len() == wanted.len()).then_some((meta, found))
    }

    fn read_entries(&self, id: AsideId, from: u64, to: u64, max_bytes: usize) -> Option<Vec<Entry>> {
        let KeptReplica { folder, entries, .. } = self.kept.get(&id)?;
        let skipped = usize::try_from(from.checked_sub(entries.first)?).ok()?;
        let (mut wanted, mut bytes) = (Vec::new(), 0);
        for (at, _) in entries.items.iter().skip(skipped).zip(from..=to) {
            wanted.push((shelf::file_path(folder, at.file).into(), *at));
            bytes += size_of::<Entry>() + at.body.max_decoded_bytes();
            if bytes >= max_bytes {
                break;
            }
        }
        self.disk.read_gate.iter().for_each(|gate| gate.await_room(bytes as u64));
        logged(reader::read(&self.disk, wanted))?.filter(|entries| !entries.is_empty())
    }

    fn erase(&mut self, id: AsideId) -> Result<()> {
        let Some(KeptReplica { folder, checkpoint, .. }) = self.kept.remove(&id) else { return Ok(()) };
        // Half of a damaged log is no worse than the whole. Half of a replica would pass for an unreadable one.
        if checkpoint.is_none() {
            return self.disk.remove_folder(&folder);
        }
        let draft = folder.with_extension("draft");
        self.disk.rename(&folder, &draft)?;
        self.disk.remove_folder(&draft)
    }
}

fn parse_name(name: &str) -> Option<(ShardId, AsideId)> {
    let (shard, id) = name.split_once('-')?;
    Some((parse_shard(shard)?, AsideId(u64::from_str_radix(id, 16).ok()?)))
}

fn byte_len(disk: &Disk, folder: &Path) -> u64 {
    let names = disk.list(folder).unwrap_or_default();
    names.iter().filter_map(|name| folder.join(name).metadata().ok()).map(|it| it.len()).sum()
}

fn logged<T>(result: Result<T>) -> Option<T> {
    result.inspect_err(|error| tracing::error!("{error}")).ok()
}
