//! What many small tables cost the process. It has one test, because that looks at the whole process.

#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use embedps_table::batch::header;
use embedps_table::*;

const PAGE_BYTES: u64 = 4096;
const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// The first and last address of each mapping that can be written.
fn mappings() -> Vec<(u64, u64)> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let hex = |text| u64::from_str_radix(text, 16).unwrap();
    let range = |line| str::split_once(str::split_once(line, " rw")?.0, '-');
    maps.lines().filter_map(range).map(|(start, end)| (hex(start), hex(end))).collect()
}

/// What the process would hold where huge pages are `always`: each one of which it has touched any part.
fn bytes_in_huge_pages() -> u64 {
    let (pagemap, mut touched) = (File::open("/proc/self/pagemap").unwrap(), BTreeSet::new());
    for (start, end) in mappings() {
        let mut entries = vec![0; ((end - start) / PAGE_BYTES * 8) as usize];
        pagemap.read_exact_at(&mut entries, start / PAGE_BYTES * 8).unwrap();
        let pages = (start..end).step_by(PAGE_BYTES as usize).zip(entries.as_chunks().0);
        let present = pages.filter(|(_, entry)| u64::from_le_bytes(**entry) >> 63 == 1);
        touched.extend(present.map(|(address, _)| address / HUGE_PAGE_BYTES));
    }
    touched.len() as u64 * HUGE_PAGE_BYTES
}

#[test]
fn small_tables_take_no_mappings_of_their_own_and_no_more_memory_than_is_counted() {
    const TABLES: u64 = 400;
    let spec = TableSpec::new(64, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
    let tables = (1..=TABLES).map(|id| Table::new(TableId(id), id.to_string(), spec)).collect();
    let (mappings_before, bytes_before) = (mappings().len(), bytes_in_huge_pages());
    let mut rows = Rows::new(1);
    rows.set_tables(&TableSet { version: TABLES, tables });
    for table in 1..=TABLES {
        let count = 300 + table as usize;
        let ids = (0..count as u64).flat_map(u64::to_le_bytes).collect();
        let values = 1f32.to_le_bytes().repeat(count * 64);
        rows.apply(table, &[header(TableId(table), 64, count as u32).to_vec(), ids, values].concat());
    }

    let (taken_bytes, counted_bytes) = (bytes_in_huge_pages() - bytes_before, rows.memory_bytes());
    let new_mappings = mappings().len().saturating_sub(mappings_before);
    assert!(
        new_mappings < 20 && taken_bytes < counted_bytes * 5 / 4,
        "{new_mappings} mappings, and {taken_bytes} bytes of which {counted_bytes} are counted"
    );
    assert!(counted_bytes < 400 * rows.row_counts().iter().map(|(_, count)| count).sum::<u64>());
}
