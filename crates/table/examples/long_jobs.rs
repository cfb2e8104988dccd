//! For how long the rare jobs on a large table hold up its shard, in milliseconds.
//!
//!     cargo run --release -p embedps-table --example long_jobs [ROWS]

use std::time::Instant;

use embedps_table::batch::Action;
use embedps_table::*;

const TABLE: TableId = TableId(1);
const DIM: u32 = 64;
const STEP_ROWS: u64 = 8192;

fn ms(job: impl FnOnce()) -> f64 {
    let began = Instant::now();
    job();
    began.elapsed().as_secs_f64() * 1e3
}

fn alter(rows: &mut Rows, what: &str, spec: TableSpec) {
    let set = TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] };
    change(rows, what, &set);
}

fn change(rows: &mut Rows, what: &str, set: &TableSet) {
    let (entry_ms, mut chore_ms, mut has_more) = (ms(|| rows.set_tables(set)), 0f64, true);
    while has_more {
        chore_ms = chore_ms.max(ms(|| has_more = rows.do_chore()));
    }
    println!("{entry_ms:8.1}  {what}; its longest chore takes {chore_ms:.1}");
}

fn main() {
    let count: u64 = std::env::args().nth(1).map_or(10_000_000, |it| it.parse().expect("a number of rows"));
    let plain = TableSpec::new(DIM, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    let bounded =
        |max_rows| TableSpec { capacity: Some(Capacity { max_rows, evict: Eviction::Lru }), ..plain };
    let rows = &mut Rows::new(7).striped(Striping::for_threads(4));
    alter(rows, "create", plain);
    for ids in Vec::from_iter((0..count).map(u64::to_le_bytes)).chunks(10_000) {
        let (header, values) =
            (Action::Update.header(TABLE, DIM, ids.len() as u32), ids.len() * DIM as usize);
        rows.apply(1, &[&header[..], ids.as_flattened(), &vec![0; 4 * values]].concat());
    }
    alter(rows, "add max_rows", bounded(2 * count));
    alter(rows, "raise it", bounded(8 * count));
    alter(rows, "replace it by an expiry", TableSpec { expire_after_s: Some(3600), ..plain });
    alter(rows, "replace that by max_rows", bounded(2 * count));
    let admission = Some(Admission { pushes: 2, candidates: 1 << 20 });
    alter(rows, "add admission", TableSpec { admission, ..bounded(2 * count) });
    alter(rows, "remove both", plain);

    let max_rows = count + count / 16;
    rows.shrink(2, TABLE, ShrinkStep::Hold(max_rows));
    alter(rows, "halve the rows", bounded(count / 2));
    let hashes = (0..=u32::MAX).step_by(((STEP_ROWS << 32) / count) as usize);
    let steps =
        hashes.map(|hash| ShrinkStep::Advance(Shrinking { max_rows, next_max_rows: count / 2, hash }));
    let mut times =
        Vec::from_iter(steps.chain([ShrinkStep::End]).map(|step| ms(|| rows.shrink(3, TABLE, step))));
    times.sort_by(f64::total_cmp);
    let (steps, sum) = (times.len(), times.iter().sum::<f64>());
    println!(
        "{:8.1}  the longest of its {steps} steps; p99 {:.1}, sum {sum:.0}",
        times[steps - 1],
        times[steps * 99 / 100]
    );
    change(rows, "drop the other half", &TableSet { version: 2, tables: Vec::new() });
}
