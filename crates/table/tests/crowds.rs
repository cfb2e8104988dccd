//! IDs that were chosen for their hashes.

use embedps_table::batch::{self, Action};
use embedps_table::{
    Admission, Cursor, FULL_CROWD, Init, Optimizer, Rows, Striping, Table, TableId, TableSet, TableSpec, mix,
    most_crowding,
};

const SEED: u64 = 1;
const TABLE: TableId = TableId(1);
const NODE_BYTES: u64 = 8 << 30;

/// The ID that has this hash.
fn unhash(mut x: u64) -> u64 {
    x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    x ^ x >> 30 ^ x >> 60 ^ mix(SEED.wrapping_add(0x9e37_79b9_7f4a_7c15))
}

fn shard(dim: u32, admission: Option<Admission>) -> (Rows, TableSet) {
    let spec = TableSpec { admission, ..TableSpec::new(dim, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
    let tables = TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] };
    let mut rows = Rows::new(SEED).striped(Striping::for_threads(4));
    rows.set_tables(&tables);
    (rows, tables)
}

fn section(action: Action, dim: u32, hashes: impl Iterator<Item = u64>) -> Vec<u8> {
    let ids: Vec<u8> = hashes.flat_map(|hash| unhash(hash).to_le_bytes()).collect();
    let count = ids.len() / 8;
    [&action.header(TABLE, dim, count as u32)[..], &ids, &vec![0; 4 * dim as usize * count]].concat()
}

#[test]
fn no_crowd_outgrows_a_piece_unnoticed_and_deletions_make_room() {
    let bucket = Some(Admission { pushes: 2, candidates: 1 << 14 });
    let max_bytes = 32 << 20;
    for (admission, shift) in [(None, 0), (None, 40), (bucket, 40)] {
        let (mut rows, tables) = shard(1024, admission);
        let hashes = |nth: u64| (100 * nth..100 * (nth + 1)).map(move |at| 5 << 56 | at << shift);
        let mut index = 0;
        let refused = loop {
            let batch = section(Action::Assign, 1024, hashes(index));
            let bound =
                rows.census(NODE_BYTES).largest_crowd + most_crowding(&batch, &tables, SEED, NODE_BYTES);
            if rows.weigh(&batch, NODE_BYTES).overcrowds {
                assert!(bound > FULL_CROWD, "a leader would not have looked this batch up");
                break batch;
            }
            index += 1;
            rows.apply(index, &batch);
            assert!(index < 100, "a crowd grows without bound");
        };
        rows.set_tables(&shard(1024, bucket).1);
        let piece_bytes = rows.cut(Cursor { table: TABLE, hash: 5 << 24 }, index, 1).rows.len();
        assert!((max_bytes * 7 / 8..=max_bytes).contains(&piece_bytes), "a piece has {piece_bytes} bytes");

        let (known, ordinary) = (hashes(0), (1..2000).map(mix));
        assert!(!rows.weigh(&section(Action::Update, 1024, known.chain(ordinary)), NODE_BYTES).overcrowds);
        rows.apply(index + 1, &section(Action::Delete, 0, (0..index).flat_map(hashes)));
        assert!(
            !rows.weigh(&refused, NODE_BYTES).overcrowds
                && rows.census(NODE_BYTES).largest_crowd < FULL_CROWD / 2
        );
    }
}

/// One bucket stands for all 1,024, and gets its share of the IDs with which the table would fill the node.
#[test]
fn ordinary_rows_fill_a_large_node_before_any_crowd_is_full() {
    for (dim, node_bytes) in [(1, 24 << 30), (64, 64 << 30), (1024, 64 << 30)] {
        let (rows, tables) = shard(dim, Some(Admission { pushes: 2, candidates: 1 << 14 }));
        let count = node_bytes / tables.tables[0].spec.row_memory_bytes() / 1024 * 5 / 4;
        let batch = section(Action::Assign, dim, (0..count).map(|nth| mix(nth) >> 10));
        assert!(!rows.weigh(&batch, node_bytes).overcrowds, "rows of {dim} are refused while there is room");
    }
}

#[test]
fn sequential_and_strided_ids_do_not_crowd() {
    for stride in [1, 2, 3, 1000, 1 << 10, 1 << 20, 1 << 30, (1 << 30) + 1, 1 << 32, 1 << 44] {
        let (_, tables) = shard(1, Some(Admission { pushes: 2, candidates: 1 << 14 }));
        let count = 1 << 18;
        let ids: Vec<u8> = (0..count).flat_map(|nth: u64| (nth * stride).to_le_bytes()).collect();
        let batch =
            [&Action::Assign.header(TABLE, 1, count as u32)[..], &ids, &vec![0; ids.len() / 2]].concat();
        // A bucket has 256 of these on average, and room for 65,536.
        assert!(most_crowding(&batch, &tables, SEED, 0) < FULL_CROWD / 256 * 3 / 2, "{stride}");
    }
}

#[test]
fn ordinary_ids_need_not_be_looked_up() {
    for (dim, count) in [(1, 20_000), (64, 5000), (1024, 500)] {
        let (mut rows, tables) = shard(dim, None);
        for index in 1..=30 {
            let batch = section(Action::Update, dim, (index * count..(index + 1) * count).map(mix));
            assert!(rows.census(NODE_BYTES).largest_crowd < FULL_CROWD / 4);
            assert!(most_crowding(&batch, &tables, SEED, NODE_BYTES) < FULL_CROWD / 32);
            rows.apply(index, &batch);
        }
    }
}

#[test]
fn no_order_of_hashes_fills_the_index_with_empty_segments() {
    // Each group has one row at every distance from a segment's worth of neighbours.
    let group = |nth: u64| {
        (0..3300).chain((12..56).map(|bit| 1 << bit)).map(move |low| nth << 56 | mix(nth) >> 60 ^ low)
    };
    let (mut rows, _) = shard(1, None);
    let mut hashes: Vec<u64> = (0..256).step_by(8).flat_map(group).collect();
    rows.apply(1, &section(Action::Update, 1, hashes.iter().copied()));
    let row_bytes = rows.memory_bytes() / hashes.len() as u64;
    assert!(row_bytes < 100, "a row of one float takes {row_bytes} bytes");

    hashes.sort_unstable();
    let page = rows.scan(Cursor { table: TABLE, hash: 0 }, usize::MAX);
    let ids = batch::Page::parse(&page).unwrap().rows.ids.iter().map(|id| u64::from_le_bytes(*id));
    assert!(ids.eq(hashes.into_iter().map(unhash)));
}
