//! Measures the log alone: `cargo run --release -p embedps-store --example log_speed -- ENTRY_BYTES WRITES_IN_FLIGHT`.
//!
//! It writes under `$TMPDIR`, first to new files and then to recycled ones, and then restarts and reads back.

use std::error::Error;
use std::sync::mpsc;
use std::time::Instant;

use bytes::Bytes;
use embedps_protocol::disk::{DiskEvent, LogOp, Meta, Record, Ticket};
use embedps_protocol::{Command, Entry, Position, ReplicaId, ShardId};
use embedps_store::{Store, StoreEvent};

/// The node's own. With the system's, reading would be a measure of page faults.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD: ShardId = ShardId(0);
const ROUND_BYTES: u64 = 2 << 30;
const POOL_BYTES: u64 = 256 << 20;
const MAX_ROUND_SYNCS: u64 = 20_000;

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth| std::env::args().nth(nth).ok_or("give ENTRY_BYTES and WRITES_IN_FLIGHT");
    let (entry_bytes, in_flight): (u64, u64) = (argument(1)?.parse()?, argument(2)?.parse()?);
    let count = (ROUND_BYTES / entry_bytes).min(MAX_ROUND_SYNCS * in_flight);
    // Gradients, and too many to stay in the CPU's caches.
    let float = |n: u64| ((embedps_table::mix(n) >> 40) as f32 / (1 << 24) as f32 - 0.5).to_le_bytes();
    let pool = Bytes::from_iter((0..entry_bytes.max(POOL_BYTES).div_ceil(4)).flat_map(float));
    let payloads = Vec::from_iter(pool.chunks_exact(entry_bytes as usize).map(|it| pool.slice_ref(it)));
    let (folder, address) = (tempfile::tempdir()?, "localhost:1".into());
    let (sender, events) = mpsc::channel();
    let open = || {
        let sender = sender.clone();
        Store::open(folder.path(), &address, &Default::default(), move |event| drop(sender.send(event)))
    };
    let next = || match events.recv().expect("the sender is still here") {
        StoreEvent::Disk(event) => event,
        StoreEvent::Failed(message) => panic!("{message}"),
    };
    let report = |what: &str, (start, cpu_s): (Instant, f64)| {
        let (gb, seconds) = ((count * entry_bytes) as f64 / 1e9, start.elapsed().as_secs_f64());
        let (mb_per_s, cpu_s_per_gb) = (1e3 * gb / seconds, (cpu_seconds() - cpu_s) / gb);
        println!("{what:14} {gb:.2} GB {seconds:6.2} s {mb_per_s:6.0} MB/s {cpu_s_per_gb:5.2} CPU-s a GB");
    };

    let (store, _) = open()?;
    let (floor, trust, members) = Default::default();
    let meta = Meta {
        id: ReplicaId(1),
        term: 1,
        vote: None,
        commit: 0,
        trust,
        members,
        lives: Default::default(),
        origin: embedps_protocol::disk::Origin::Copy(floor),
        halted: None,
    };
    store.log(LogOp::Write { ticket: Ticket(0), records: vec![Record::Meta(SHARD, meta)] });
    next();
    for (what, first) in [("new files", 1), ("recycled files", count + 1)] {
        store.log(LogOp::Trim { shard: SHARD, through: first - 1 });
        let start = (Instant::now(), cpu_seconds());
        for index in first..first + count + in_flight {
            if index >= first + in_flight {
                next();
            }
            if index < first + count {
                let payload = payloads[index as usize % payloads.len()].clone();
                let entry = Entry {
                    position: Position { term: 1, index, ..Position::default() },
                    command: Command::Noop,
                    payload,
                };
                store.log(LogOp::Write { ticket: Ticket(index), records: vec![Record::Entry(SHARD, entry)] });
            }
        }
        report(what, start);
    }
    drop(store);

    let start = (Instant::now(), cpu_seconds());
    let (store, _) = open()?;
    report("restart", start);
    let start = (Instant::now(), cpu_seconds());
    let mut from = count + 1;
    while from <= 2 * count {
        store.log(LogOp::Read { shard: SHARD, ticket: Ticket(from), from, to: u64::MAX, max_bytes: 4 << 20 });
        let DiskEvent::Entries { entries: Ok(entries), .. } = next() else { return Err("damaged".into()) };
        from += entries.len() as u64;
    }
    report("read", start);
    embedps_store::remove_mark(folder.path(), &address);
    Ok(())
}

fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
