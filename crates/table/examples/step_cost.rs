//! Times gathers and updates as the standard job makes them: `cargo run --release --example step_cost [ROWS] [STRIPES]`.
//!
//! Six shards take skewed batches in turn, and a push waits until it has left the cache.

use std::collections::VecDeque;
use std::hint::black_box;
use std::time::Instant;

use embedps_table::batch::header;
use embedps_table::{Init, Optimizer, Rows, Striping, Table, TableId, TableSet, TableSpec, mix};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const DIM: u32 = 64;
const TABLE: TableId = TableId(1);
const SHARDS: usize = 6;
const BATCH_IDS: usize = 1338;
const ROUNDS: usize = 4000;
const WAITING_PUSHES: usize = 200;

fn main() {
    let argument = |nth, usual| std::env::args().nth(nth).map_or(usual, |it| it.parse().expect("a number"));
    let (count, stripes) = (argument(1, 2_000_000), argument(2, 1) as usize);
    let mut shards = [(); SHARDS].map(|()| filled(count, stripes));
    let (mut dice, mut gathers, mut updates) = (0, Vec::new(), Vec::new());
    let mut waiting = VecDeque::new();
    for round in 0..ROUNDS {
        let keys = batch(&skewed_ids(count, &mut dice), 0);
        gathers.push(time(|| drop(black_box(shards[round % SHARDS].gather(&keys)))));
        waiting.push_back(batch(&skewed_ids(count, &mut dice), DIM));
        if waiting.len() > WAITING_PUSHES {
            let push = waiting.pop_front().expect("there are some");
            updates.push(time(|| shards[(round + SHARDS / 2) % SHARDS].apply(1, &push)));
        }
    }
    println!("median ns a row: gather {}, update {}", median(gathers), median(updates));
}

fn filled(count: u64, stripes: usize) -> Rows {
    let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
    let table = Table::new(TABLE, "t".into(), TableSpec::new(DIM, optimizer, Init::Zeros, 1));
    let mut rows = Rows::new(1).striped(Striping { stripes, min_rows: 0 });
    rows.set_tables(&TableSet { version: 1, tables: vec![table] });
    // The popular rows must not lie side by side.
    let ids = Vec::from_iter((0..count).map(|nth| mix(nth * 2_654_435_761 % count)));
    ids.chunks(BATCH_IDS).for_each(|ids| rows.apply(1, &batch(ids, DIM)));
    rows
}

/// Distinct, and about as one shard's share of a Zipf distribution with the exponent 0.97.
fn skewed_ids(count: u64, dice: &mut u64) -> Vec<u64> {
    let (low, high, mut ids) = (0.07f64.powf(0.03), (count as f64).powf(0.03), Vec::new());
    while ids.len() < BATCH_IDS {
        for _ in ids.len()..BATCH_IDS {
            *dice += 1;
            let share = mix(*dice) as f64 / u64::MAX as f64;
            ids.push(mix((low + share * (high - low)).powf(1.0 / 0.03) as u64 % count));
        }
        ids.sort();
        ids.dedup();
    }
    ids
}

fn batch(ids: &[u64], dim: u32) -> Vec<u8> {
    let values = 0.25f32.to_le_bytes().repeat(ids.len() * dim as usize);
    [&header(TABLE, dim, ids.len() as u32), bytemuck::cast_slice(ids), &values].concat()
}

fn time(work: impl FnOnce()) -> u128 {
    let start = Instant::now();
    work();
    start.elapsed().as_nanos() / BATCH_IDS as u128
}

fn median(mut times: Vec<u128>) -> u128 {
    times.sort_unstable();
    times[times.len() / 2]
}
