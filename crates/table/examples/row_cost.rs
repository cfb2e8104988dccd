//! Measures memory and time for each row of a large table: `cargo run --release --example row_cost [ROWS]`.

use std::hint::black_box;
use std::time::Instant;

use embedps_table::batch::header;
use embedps_table::{Cursor, Init, Optimizer, Rows, Table, TableId, TableSet, TableSpec, mix};

const DIM: u32 = 64;
const BATCH_IDS: u64 = 4096;
const TABLE: TableId = TableId(1);

fn main() {
    let count: u64 =
        std::env::args().nth(1).map_or(2_000_000, |text| text.parse().expect("a number of rows"));
    let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
    let spec = TableSpec::new(DIM, optimizer, Init::Normal { mean: 0.0, std: 0.1 }, 1);
    let mut rows = Rows::new(1);
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] });

    let ids_end = header(TABLE, 0, 0).len() + 8 * BATCH_IDS as usize;
    let mut batch = vec![0; ids_end];
    batch.extend(0.25f32.to_le_bytes().repeat(BATCH_IDS as usize * DIM as usize));
    let mut pass = |name, dim, id: &dyn Fn(u64) -> u64, rows: &mut Rows| {
        time(name, count, || {
            for first in (0..count).step_by(BATCH_IDS as usize) {
                let (head, ids) = batch[..ids_end].split_first_chunk_mut().expect("a header");
                *head = header(TABLE, dim, BATCH_IDS as u32);
                ids.as_chunks_mut().0.iter_mut().zip(first..).for_each(|(to, n)| *to = id(n).to_le_bytes());
                if dim == 0 { drop(black_box(rows.gather(&batch[..ids_end]))) } else { rows.apply(1, &batch) }
            }
        });
    };
    let before = resident_bytes();
    pass("create", DIM, &|n| n % count, &mut rows);
    let (resident, counted) = (resident_bytes() - before, rows.memory_bytes());
    println!("memory: {} bytes a row resident, {} counted", resident / count, counted / count);
    pass("gather", 0, &|n| mix(n) % count, &mut rows);
    pass("update", DIM, &|n| mix(!n) % count, &mut rows);
    pass("gather, never pushed", 0, &|n| count + n, &mut rows);

    let walk = |step: &mut dyn FnMut(Cursor) -> Cursor| {
        let mut from = Cursor::START;
        while from != Cursor::END {
            from = step(from);
        }
    };
    time("digest", count, || walk(&mut |from| black_box(rows.digest(from)).to));
    time("cut", count, || walk(&mut |from| black_box(rows.cut(from, 1, 1 << 20)).to));
    let mut copy = Rows::hollow(1);
    time("cut and install", count, || {
        walk(&mut |from| {
            let piece = rows.cut(from, 1, 1 << 20);
            copy.install(&piece).expect("a sound piece");
            piece.to
        });
    });
}

fn time(name: &str, rows: u64, work: impl FnOnce()) {
    let start = Instant::now();
    work();
    println!("{name}: {} ns a row", start.elapsed().as_nanos() / u128::from(rows));
}

/// Only Linux tells.
fn resident_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kb = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.trim_end_matches("kB").trim().parse().ok());
    kb.unwrap_or(0) * 1024
}
