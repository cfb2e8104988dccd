//! Tests on real files, and what they share. They live inside the crate to reach [`Disk`]'s faults.

mod aside;
mod checkpoints;
mod damage;
mod faults;
mod model;
mod parking;
mod traces;
mod trust;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use embedps_protocol::disk::{Damaged, DiskEvent, Found, LogOp, Meta, Record, Ticket, Trust};
use embedps_protocol::{
    ClusterId, ClusterMap, Command, Durability, Entry, Membership, Placement, Position, ReplicaId, Settings,
    ShardId,
};
use tempfile::TempDir;

use crate::error::Action;
use crate::files::{Disk, Fault};
use crate::{OpenError, Options, Store, StoreEvent};

const A: ShardId = ShardId(0);
const B: ShardId = ShardId(1);
const FILE_BYTES: u64 = 64 << 10;
/// Reached only by a test that fails.
const PATIENCE: Duration = Duration::from_secs(120);

/// Every file under a folder, by its path from there.
type Image = BTreeMap<PathBuf, Vec<u8>>;

/// A disk, and a memory for marks.
struct Machine {
    root: TempDir,
    memory: TempDir,
    fault: Arc<Mutex<Option<Arc<Fault>>>>,
    buffer_bytes: Option<usize>,
}

impl Machine {
    fn new() -> Self {
        let machine = Self {
            root: tempfile::tempdir().unwrap(),
            memory: tempfile::tempdir_in("/dev/shm").unwrap(),
            fault: Arc::default(),
            buffer_bytes: None,
        };
        fs::create_dir(machine.marks()).unwrap();
        machine
    }

    fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    fn marks(&self) -> PathBuf {
        self.memory.path().join("marks")
    }

    fn try_open(&self, address: &str) -> Result<(Running, Found), OpenError> {
        let fault = Arc::clone(&self.fault);
        let disk = Disk {
            fault: Some(Arc::new(move |action, path: &Path| {
                let fault = fault.lock().unwrap().clone();
                fault.map_or(Ok(()), |fault| fault(action, path))
            })),
            buffer_bytes: self.buffer_bytes,
            ..Disk::default()
        };
        let options = Options { log_file_bytes: FILE_BYTES, mark_folder: self.marks(), ..Options::default() };
        let (sender, events) = mpsc::channel();
        let send = Box::new(move |event| drop(sender.send(event)));
        let (store, found) = Store::open_on(&disk, &self.data(), &address.into(), &options, send)?;
        Ok((Running { store, events }, found))
    }

    fn open(&self) -> (Running, Found) {
        self.try_open("node:1").unwrap()
    }

    fn break_disk(&self, fault: impl Fn(Action, &Path) -> io::Result<()> + Send + Sync + 'static) {
        *self.fault.lock().unwrap() = Some(Arc::new(fault));
    }

    fn mend_disk(&self) {
        *self.fault.lock().unwrap() = None;
    }

    fn reboot(&self) {
        restore(&self.marks(), &Image::new());
    }

    fn log_files(&self) -> Vec<PathBuf> {
        let mut files =
            Vec::from_iter(fs::read_dir(self.data().join("log")).unwrap().map(|f| f.unwrap().path()));
        files.sort();
        files
    }

    fn has_set_log_aside(&self) -> bool {
        self.data().join("damaged-1/log").exists()
    }
}

/// The marks as a snapshot of the whole machine holds them: the same bytes in the same files.
struct Memory(TempDir, Image);

impl Memory {
    fn empty(machine: &Machine) -> Self {
        Self(tempfile::tempdir_in(machine.memory.path()).unwrap(), Image::new())
    }

    fn of(machine: &Machine) -> Self {
        let (links, marks) = (Self::empty(machine).0, image(&machine.marks()));
        marks
            .keys()
            .for_each(|name| fs::hard_link(machine.marks().join(name), links.path().join(name)).unwrap());
        Self(links, marks)
    }

    fn restore(&self, machine: &Machine) {
        machine.reboot();
        for (name, bytes) in &self.1 {
            fs::hard_link(self.0.path().join(name), machine.marks().join(name)).unwrap();
            fs::write(machine.marks().join(name), bytes).unwrap();
        }
    }
}

fn image(folder: &Path) -> Image {
    let mut files = Image::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(image(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

fn restore(folder: &Path, image: &Image) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
    for (path, bytes) in image {
        fs::create_dir_all(folder.join(path).parent().unwrap()).unwrap();
        fs::write(folder.join(path), bytes).unwrap();
    }
}

struct Running {
    store: Store,
    events: mpsc::Receiver<StoreEvent>,
}

impl Running {
    fn next(&self) -> DiskEvent {
        match self.events.recv_timeout(PATIENCE).unwrap() {
            StoreEvent::Disk(event) => event,
            StoreEvent::Failed(message) => panic!("{message}"),
        }
    }

    fn write(&self, records: impl Into<Vec<Record>>) {
        self.store.log(LogOp::Write { ticket: Ticket(0), records: records.into() });
        assert!(matches!(self.next(), DiskEvent::Synced(Ticket(0))));
    }

    fn read(&self, shard: ShardId, from: u64, to: u64) -> Result<Vec<Entry>, Damaged> {
        self.store.log(LogOp::Read { shard, ticket: Ticket(0), from, to, max_bytes: usize::MAX });
        match self.next() {
            DiskEvent::Entries { entries, .. } => entries,
            event => panic!("{event:?}"),
        }
    }

    /// All that was found, with the payloads.
    fn contents(&self, found: &Found) -> Result<State, Damaged> {
        let mut state = State { map: found.map.clone(), ..State::default() };
        for (&shard, (meta, heads)) in &found.replicas {
            let entries =
                self.read(shard, heads.first().map_or(0, |entry| entry.position.index), u64::MAX)?;
            let bare = entries.iter().map(|entry| Entry { payload: Default::default(), ..entry.clone() });
            assert_eq!(&Vec::from_iter(bare), heads);
            state.metas.insert(shard, Meta { trust: Trust::Current, ..meta.clone() });
            state.entries.extend(entries.into_iter().map(|entry| ((shard, entry.position.index), entry)));
        }
        Ok(state)
    }
}

/// What records add up to, worked out in the plainest way.
#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    map: Option<Arc<ClusterMap>>,
    metas: BTreeMap<ShardId, Meta>,
    entries: BTreeMap<(ShardId, u64), Entry>,
}

impl State {
    fn apply(&mut self, records: &[Record]) {
        for record in records.iter().cloned() {
            match record {
                Record::Map(map) => self.map = Some(map),
                Record::MapDeltas(deltas) => embedps_protocol::disk::follow_deltas(&mut self.map, &deltas),
                Record::Pledge(_) | Record::Levels(_) => {}
                Record::Meta(shard, meta) => drop(self.metas.insert(shard, meta)),
                Record::Entry(shard, entry) => {
                    self.entries.retain(|key, _| key.0 != shard || key.1 < entry.position.index);
                    self.entries.insert((shard, entry.position.index), entry);
                }
                Record::Parked(_) => unreachable!("only the store writes it"),
                Record::Clear(shard) => {
                    self.metas.remove(&shard);
                    self.entries.retain(|key, _| key.0 != shard);
                }
            }
        }
    }
}

fn meta(shard: ShardId, term: u64) -> Record {
    let (floor, members) = Default::default();
    let (id, trust) = (ReplicaId(7), Trust::Current);
    Record::Meta(
        shard,
        Meta {
            id,
            term,
            vote: None,
            commit: 0,
            trust,
            members,
            lives: Default::default(),
            origin: embedps_protocol::disk::Origin::Copy(floor),
            halted: None,
        },
    )
}

fn noise(seed: u64, bytes: usize) -> bytes::Bytes {
    (0..bytes as u64).map(|at| embedps_table::mix(seed.wrapping_add(at << 32)) as u8).collect()
}

fn entry(shard: ShardId, term: u64, index: u64, bytes: usize) -> Record {
    let payload = noise(term << 16 | index, bytes);
    Record::Entry(
        shard,
        Entry { position: Position { term, index, ..Position::default() }, command: Command::Noop, payload },
    )
}

fn map(version: u64) -> Record {
    Record::Map(Arc::new(ClusterMap {
        version,
        ..ClusterMap::new(
            ClusterId(1),
            Settings { shards: 1, replicas: 1, durability: Durability::Disk, grace: PATIENCE },
            Vec::new(),
            Placement { members: Membership::default(), target: Vec::new() },
        )
        .with_seed(2)
    }))
}
