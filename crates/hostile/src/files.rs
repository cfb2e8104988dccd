//! Whatever is done to the files, a node starts, and never takes wrong contents for right ones.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use embedps_protocol::{Command, Entry, Position, ReplicaId, ShardId};
use embedps_replica::disk::{
    CheckpointHead, CheckpointOp, DiskEvent, Found, LogOp, Meta, Record, Ticket, Trust,
};
use embedps_store::{Options, Store, StoreEvent};
use embedps_table::{Cursor, Piece};

use crate::dice::Dice;
use crate::forge::forge;

const SHARD: ShardId = ShardId(0);
const TICKET: Ticket = Ticket(1);
const BLOCK_BYTES: usize = 4096;
const TRIMMED: u64 = 8;
const ENTRIES: u64 = 18;
const PIECES: u64 = 3;

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Harms a sound data folder, opens it, and reads everything.
///
/// Returns the verdict on the disk, so that a test can tell whether the store still finds the mark.
pub fn attack_files(input: &[u8]) -> Trust {
    let dice = &mut Dice::new(input);
    let root = folder_in_memory();
    let mut files = sample(root.path());
    for _ in 0..=dice.below(4) {
        harm(dice, &mut files);
    }
    if dice.one_in(4) {
        fs::remove_dir_all(root.path().join("marks")).unwrap();
    }
    fs::remove_dir_all(root.path().join("data")).unwrap();
    write_all(&root.path().join("data"), files);

    let (store, found, next) = open(root.path());
    if found.trust == Trust::Current {
        assert_eq!(found.replicas[&SHARD].0, meta(ENTRIES), "a current disk lacks something");
    }
    for (&shard, (found_meta, outlines)) in &found.replicas {
        let last = found_meta.commit;
        assert_eq!((shard, found_meta), (SHARD, &Meta { trust: found.trust, ..meta(last) }));
        let first = outlines.first().map_or(0, |entry| entry.position.index);
        assert!(first <= TRIMMED + 1 && outlines.iter().map(|entry| entry.position.index).eq(first..=last));
        for index in first..=last {
            store.log(LogOp::Read { shard, ticket: TICKET, from: index, to: last, max_bytes: 0 });
            let DiskEvent::Entries { entries, .. } = next() else { panic!("no entries") };
            assert!(entries.is_err() || entries == Ok(vec![entry(index)]));
        }
    }
    assert!(found.checkpoints.iter().all(|(shard, found)| (*shard, found) == (SHARD, &head())));
    for number in 0..=PIECES {
        store.checkpoint(SHARD, CheckpointOp::Read { ticket: TICKET, number });
        let DiskEvent::Piece { piece: read, .. } = next() else { panic!("no piece") };
        assert!(read.is_err() || read == Ok(piece(number)));
    }
    found.trust
}

fn harm(dice: &mut Dice, files: &mut Files) {
    let paths = Vec::from_iter(files.keys().cloned());
    let (Some(path), Some(other)) = (dice.pick(&paths), dice.pick(&paths)) else { return };
    let donor = files[other].clone();
    let bytes = files.get_mut(path).expect("just listed");
    let start = dice.below(bytes.len().div_ceil(BLOCK_BYTES)) * BLOCK_BYTES;
    let block = start..bytes.len().min(start + BLOCK_BYTES);
    match dice.below(8) {
        0 => drop(files.remove(path)),
        1 => *bytes = donor,
        2 => *bytes = dice.harm(bytes).into(),
        3 => bytes[block].fill(0),
        4 => {
            let from = dice.below(donor.len().div_ceil(BLOCK_BYTES)) * BLOCK_BYTES;
            bytes[block].iter_mut().zip(&donor[from..]).for_each(|(byte, new)| *byte = *new);
        }
        5 => drop(files.insert(format!("log/{:010}.log", dice.number()).into(), donor)),
        // Headers and directories lie at the starts of blocks.
        _ => bytes[block].iter_mut().skip(dice.below(128)).take(1).for_each(|byte| *byte ^= dice.byte()),
    }
}

/// A folder with recycled and live log files and a checkpoint. It is made anew, since a copy of its mark would not count.
fn sample(root: &Path) -> Files {
    let (store, _, next) = open(root);
    for index in 1..=ENTRIES {
        let records = vec![Record::Entry(SHARD, entry(index)), Record::Meta(SHARD, meta(index))];
        store.log(LogOp::Write { ticket: TICKET, records });
        next();
        if index == TRIMMED + 1 {
            store.log(LogOp::Trim { shard: SHARD, through: TRIMMED });
        }
    }
    store.checkpoint(SHARD, CheckpointOp::Begin(head()));
    (0..PIECES)
        .for_each(|nth| store.checkpoint(SHARD, CheckpointOp::Add { ticket: TICKET, piece: piece(nth) }));
    store.checkpoint(SHARD, CheckpointOp::Finish { ticket: TICKET });
    drop(store);
    read_all(&root.join("data"))
}

/// A mark counts nowhere else.
fn folder_in_memory() -> tempfile::TempDir {
    tempfile::tempdir_in("/dev/shm").expect("a temporary folder")
}

/// Also returns a function that waits for the store's next event.
fn open(root: &Path) -> (Store, Found, impl Fn() -> DiskEvent + use<>) {
    let options = Options { log_file_bytes: 64 << 10, mark_folder: root.join("marks"), ..Options::default() };
    fs::create_dir_all(&options.mark_folder).unwrap();
    let (sender, events) = mpsc::channel();
    let opened =
        Store::open(&root.join("data"), &"a:1".into(), &options, move |event| drop(sender.send(event)));
    let (store, found) = opened.expect("damage does not keep a node from starting");
    (store, found, move || match events.recv().expect("the store is running") {
        StoreEvent::Disk(event) => event,
        StoreEvent::Failed(message) => panic!("{message}"),
    })
}

fn read_all(folder: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(read_all(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

fn write_all(folder: &Path, files: Files) {
    for (path, bytes) in files {
        fs::create_dir_all(folder.join(&path).parent().unwrap()).unwrap();
        fs::write(folder.join(path), bytes).unwrap();
    }
}

fn meta(commit: u64) -> Meta {
    Meta { commit, trust: Trust::Current, ..forge(&mut Dice::new(&[])).expect("zeros make a Meta") }
}

fn entry(index: u64) -> Entry {
    let payload = vec![index as u8; 3_000 * (index as usize % 3)].into();
    Entry { position: Position { term: 1, index, ..Position::default() }, command: Command::Noop, payload }
}

fn head() -> CheckpointHead {
    CheckpointHead {
        replica: ReplicaId(1),
        position: entry(TRIMMED).position,
        state: "state".into(),
        cluster: None,
        is_committed: false,
        is_sealed: false,
        committed_updates: 0,
        end: None,
    }
}

fn piece(stamp: u64) -> Piece {
    Piece { rows: entry(stamp).payload, ..Piece::empty(Cursor::START, Cursor::END, stamp) }
}
