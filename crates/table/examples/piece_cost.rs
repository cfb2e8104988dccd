//! Times the cutting and the installing of pieces on one thread: `cargo run --release -p embedps-table --example piece_cost`.

#![allow(clippy::disallowed_methods)]

use std::time::{Duration, Instant};

use embedps_table::batch::Action;
use embedps_table::{Cursor, Init, Optimizer, Rows, Table, TableId, TableSet, TableSpec};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES: u64 = 2000;
const PIECE_BYTES: usize = 1 << 20;
const PIECE_ROWS: u32 = PIECE_BYTES as u32 / 268;

fn main() {
    let spec = TableSpec::new(64, Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 }, Init::Zeros, 0);
    let mut rows = Rows::new(1);
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TableId(1), "rows".into(), spec)] });
    for index in 1..=BATCHES {
        let mut batch = Action::Assign.header(TableId(1), 64, 1000).to_vec();
        batch.extend((0..1000).flat_map(|nth| (index * 1000 + nth).to_le_bytes()));
        batch.resize(batch.len() + 1000 * 256, 1);
        rows.apply(index, &batch);
    }
    for _ in 0..3 {
        let (mut copy, mut from, mut cuts, mut installs) = (Rows::hollow(1), Cursor::START, vec![], vec![]);
        while from != Cursor::END {
            let began = Instant::now();
            let piece = rows.cut(from, BATCHES, PIECE_BYTES);
            let cut = Instant::now();
            copy.install(&piece).expect("it was just cut");
            cuts.push(cut - began);
            installs.push(cut.elapsed());
            from = piece.to;
        }
        println!("a row: cut {}; install {}", describe(cuts), describe(installs));
    }
}

/// Every other install gets a new huge page from the kernel, which the quartile leaves out.
fn describe(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let mean = times.iter().sum::<Duration>() / times.len() as u32;
    format!(
        "{:?} in the mean, {:?} at the first quartile",
        mean / PIECE_ROWS,
        times[times.len() / 4] / PIECE_ROWS
    )
}
