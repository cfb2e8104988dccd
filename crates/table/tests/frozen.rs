//! Frozen rows stay as they were, whatever happens to the table while they are read.

use std::collections::BTreeMap;

use embedps_table::batch::{Action, Page};
use embedps_table::*;

const TABLE: TableId = TableId(1);
const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 };

type Model = BTreeMap<u64, Vec<[u8; 4]>>;

fn rows_of(spec: TableSpec, striping: Striping) -> Rows {
    let mut rows = Rows::new(7).striped(striping);
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    rows
}

fn section(action: Action, dim: u32, ids: &[u64], value: f32) -> Vec<u8> {
    let mut bytes = action.header(TABLE, dim, ids.len() as u32).to_vec();
    bytes.extend(ids.iter().flat_map(|id| id.to_le_bytes()));
    bytes.extend(value.to_le_bytes().repeat(ids.len() * dim as usize));
    bytes
}

/// Adds a page's rows, and returns where the next starts.
fn read(page: &[u8], into: &mut Model) -> Option<u32> {
    let Page { rows, next_hash, .. } = Page::parse(page).unwrap();
    for (id, row) in rows.ids.iter().zip(rows.values.chunks(rows.dim as usize)) {
        assert!(into.insert(u64::from_le_bytes(*id), row.to_vec()).is_none(), "a row is read twice");
    }
    next_hash
}

struct Reader {
    index: u64,
    expected: Model,
    found: Model,
    next_hash: Option<u32>,
}

#[test]
fn frozen_rows_are_read_as_they_were() {
    let mut finished = 0;
    for seed in 0..60 {
        let plain = TableSpec::new(3, ADAGRAD, Init::Uniform { low: -1.0, high: 1.0 }, 3);
        let admission = Some(Admission { pushes: 2, candidates: 1 << 14 });
        let fancy = TableSpec { admission, expire_after_s: Some(1), storage: Storage::Float16, ..plain };
        let striping = Striping { stripes: 1 << (seed % 4), min_rows: 50 + seed as usize * 5 };
        let mut rows = rows_of(if seed % 3 == 0 { plain } else { fancy }, striping);
        let mut readers: Vec<Reader> = Vec::new();
        for index in 1..600 {
            let draw = |salt: u64| mix(mix(seed << 32 | index) ^ salt);
            let ids: Vec<_> = (0..draw(1) % 60).map(|nth| draw(10 + nth) % (index * 2)).collect();
            match draw(0) % 20 {
                0 => rows.apply(index, &section(Action::Delete, 0, &ids, 0.0)),
                1 => rows.apply(index, &section(Action::Assign, 3, &ids, index as f32)),
                2 => rows.sweep(index, &Sweep { age_s: index as u32 / 40, part: 0, parts: 1 }),
                3 => {
                    let mut expected = Model::new();
                    read(&rows.scan(Cursor { table: TABLE, hash: 0 }, usize::MAX), &mut expected);
                    rows.freeze(index, &[TABLE], CutRoom::default());
                    readers.push(Reader { index, expected, found: Model::new(), next_hash: Some(0) });
                }
                _ => rows.apply(index, &section(Action::Update, 3, &ids, index as f32)),
            }
            for reader in &mut readers {
                let from = Cursor { table: TABLE, hash: reader.next_hash.unwrap() };
                let page = rows.scan_frozen(reader.index, from, draw(2) as usize % 1000);
                reader.next_hash = read(&page, &mut reader.found);
                let to = reader.next_hash.map_or(Cursor::END, |hash| Cursor { hash, ..from });
                if to == Cursor::END || draw(3) % 4 == 0 {
                    rows.thaw(reader.index, to);
                    assert!(rows.scan_frozen(reader.index, from, 1000).is_empty(), "thawed rows are served");
                }
            }
            for reader in readers.extract_if(.., |reader| reader.next_hash.is_none()) {
                assert!(reader.found == reader.expected, "seed {seed}: frozen rows have changed");
                finished += 1;
            }
        }
    }
    assert!(finished > 1000, "{finished}");
}

#[test]
fn only_unread_rows_that_change_take_memory() {
    let mut rows = rows_of(TableSpec::new(64, ADAGRAD, Init::Zeros, 0), Striping::NONE);
    let ids: Vec<_> = (0..10_000).collect();
    rows.apply(1, &section(Action::Update, 64, &ids, 1.0));
    let whole = rows.memory_bytes();
    let percent = |rows: &Rows| rows.frozen_bytes().iter().map(|(_, bytes)| bytes * 100 / whole).sum::<u64>();

    rows.freeze(1, &[TABLE], CutRoom::default());
    assert_eq!(percent(&rows), 0);
    (2..5).for_each(|index| rows.apply(index, &section(Action::Update, 64, &ids[..1000], 1.0)));
    assert!((8..13).contains(&percent(&rows)), "{}", percent(&rows));
    rows.thaw(1, Cursor { table: TABLE, hash: u32::MAX });
    rows.apply(5, &section(Action::Update, 64, &ids, 1.0));
    assert!(percent(&rows) < 13);
    rows.thaw(1, Cursor::END);
    assert!(rows.frozen_bytes().is_empty() && rows.memory_bytes() == whole);
}

#[test]
fn a_cut_is_lost_before_it_outgrows_its_room() {
    const BOUND_BYTES: u64 = 500_000;
    let (room, ids) = (CutRoom::default(), Vec::from_iter(0..10_000));
    room.limit(BOUND_BYTES);
    let from = Cursor { table: TABLE, hash: 0 };
    let mut shards = [Striping::NONE, Striping { stripes: 4, min_rows: 50 }].map(|striping| {
        let mut rows = rows_of(TableSpec::new(64, ADAGRAD, Init::Zeros, 0), striping);
        rows.apply(1, &section(Action::Update, 64, &ids, 1.0));
        rows.freeze(1, &[TABLE], room.clone());
        rows
    });
    assert_eq!(room.taken_bytes(), 0);
    // Each would fit by itself.
    shards.iter_mut().for_each(|rows| rows.apply(2, &section(Action::Update, 64, &ids[..1000], 1.0)));
    assert!(room.taken_bytes() <= BOUND_BYTES, "the cuts take {} bytes", room.taken_bytes());
    assert_eq!(shards.each_ref().map(Rows::lost_cuts), [vec![], vec![1]]);
    assert_eq!(shards.each_ref().map(|rows| rows.scan_frozen(1, from, 1000).is_empty()), [false, true]);

    shards.iter_mut().for_each(|rows| rows.thaw(1, Cursor::END));
    assert_eq!(room.taken_bytes(), 0);
}

#[test]
fn a_table_that_comes_back_is_not_served_as_frozen() {
    let spec = TableSpec::new(1, ADAGRAD, Init::Zeros, 0);
    let mut rows = rows_of(spec, Striping::NONE);
    rows.freeze(1, &[TABLE], CutRoom::default());
    rows.set_tables(&TableSet { version: 2, tables: Vec::new() });
    rows.set_tables(&TableSet { version: 3, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    assert!(rows.scan_frozen(1, Cursor { table: TABLE, hash: 0 }, 1000).is_empty());
}
