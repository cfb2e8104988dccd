//! Frozen rows stay as they were, whatever happens to the table while they are read.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_table::batch::{Action, Page};
use embedps_table::*;

const TABLE: TableId = TableId(1);
const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 };

/// The rows, and the counts of IDs without one.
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

/// Adds a page's rows with their uses, and its counts. Returns where the next starts.
fn read(page: &[u8], into: &mut Model) -> Option<u32> {
    let Page { rows, uses, counts, next_hash, .. } = Page::parse(page).unwrap();
    let mut uses = uses.chunks(USE_FLOATS as usize);
    for part in [rows, counts] {
        for (id, row) in part.ids.iter().zip(part.values.chunks(part.dim as usize)) {
            let row = [row, uses.next().unwrap_or_default()].concat();
            assert!(into.insert(u64::from_le_bytes(*id), row).is_none(), "a row is read twice");
        }
    }
    next_hash
}

fn read_cut(rows: &Rows, index: u64, max_bytes: usize) -> Result<Model, Loss> {
    let (mut model, mut next_hash) = (Model::new(), Some(0));
    while let Some(hash) = next_hash {
        let page = rows.scan_frozen(index, Cursor { table: TABLE, hash }, max_bytes)?.finish()?;
        assert!(page.len() <= max_bytes, "a page has {} bytes", page.len());
        next_hash = read(&page, &mut model);
    }
    Ok(model)
}

fn spools_with(run_bytes: u64, memory_bytes: u64) -> (Spools, Arc<MemoryDisk>) {
    let (spools, disk) = (Spools::default(), Arc::new(MemoryDisk::default()));
    spools.attach(disk.clone());
    spools.limit(SpoolBounds { run_bytes, memory_bytes, spare_disk_bytes: 100_000 });
    (spools, disk)
}

struct Reader {
    index: u64,
    expected: Model,
    found: Model,
    next_hash: Option<u32>,
    draft: Option<PageDraft>,
}

#[test]
fn frozen_rows_are_read_as_they_were() {
    let (mut finished, mut spooled) = (0, 0);
    for seed in 0..60 {
        let plain = TableSpec::new(3, ADAGRAD, Init::Uniform { low: -1.0, high: 1.0 }, 3);
        let admission = Some(Admission { pushes: 2, candidates: 1 << 14 });
        let fancy = TableSpec { admission, expire_after_s: Some(1), storage: Storage::Float16, ..plain };
        let bounded = TableSpec { capacity: Some(Capacity { max_rows: 200, evict: Eviction::Lfu }), ..plain };
        let striping = Striping { stripes: 1 << (seed % 4), min_rows: 50 + seed as usize * 5 };
        let mut rows = rows_of([plain, fancy, bounded][seed as usize % 3], striping);
        let ((spools, disk), mut readers) = (spools_with(100 << (seed % 7), u64::MAX), Vec::<Reader>::new());
        for index in 1..600 {
            let draw = |salt: u64| mix(mix(seed << 32 | index) ^ salt);
            let ids: Vec<_> = (0..draw(1) % 60).map(|nth| draw(10 + nth) % (index * 2)).collect();
            match draw(0) % 20 {
                0 => rows.apply(index, &section(Action::Delete, 0, &ids, 0.0)),
                1 => rows.apply(index, &section(Action::Assign, 3, &ids, index as f32)),
                2 => rows.sweep(index, &Sweep { age_s: index as u32 / 40, part: 0, parts: 1 }),
                3 => {
                    rows.freeze(index, &[TABLE], spools.open());
                    let (expected, mut live) = (read_cut(&rows, index, 1 << 30).unwrap(), Model::new());
                    read(&rows.scan(Cursor { table: TABLE, hash: 0 }, usize::MAX), &mut live);
                    assert!(
                        live.iter().all(|(id, row)| expected[id].starts_with(row)),
                        "a row is not frozen"
                    );
                    assert_eq!(expected.values().filter(|row| row.len() > 1).count(), live.len());
                    readers.push(Reader {
                        index,
                        expected,
                        found: Model::new(),
                        next_hash: Some(0),
                        draft: None,
                    });
                }
                4 => rows.apply(index, &section(Action::Keep, 0, &ids, 0.0)),
                _ => rows.apply(index, &section(Action::Update, 3, &ids, index as f32)),
            }
            if draw(4) % 3 > 0 {
                spools.work();
                spooled += u64::from(disk.used_bytes() > 0);
            }
            // Rows change between the two steps of each page.
            for reader in &mut readers {
                if let Some(draft) = reader.draft.take() {
                    let from = Cursor { table: TABLE, hash: reader.next_hash.unwrap() };
                    reader.next_hash = read(&draft.finish().unwrap(), &mut reader.found);
                    let to = reader.next_hash.map_or(Cursor::END, |hash| Cursor { hash, ..from });
                    if to == Cursor::END || draw(3) % 4 == 0 {
                        rows.thaw(reader.index, to);
                        assert!(
                            rows.scan_frozen(reader.index, from, 1000).is_err(),
                            "thawed rows are served"
                        );
                    }
                }
                let from = reader.next_hash.map(|hash| Cursor { table: TABLE, hash });
                reader.draft =
                    from.map(|it| rows.scan_frozen(reader.index, it, draw(2) as usize % 1500).unwrap());
            }
            for reader in readers.extract_if(.., |reader| reader.next_hash.is_none()) {
                assert!(reader.found == reader.expected, "seed {seed}: frozen rows have changed");
                finished += 1;
            }
        }
        drop((rows, readers));
        while spools.work() {}
        assert_eq!((spools.memory_bytes(), spools.disk_bytes(), disk.used_bytes()), (0, 0, 0));
    }
    assert!(finished > 1000 && spooled > 5000, "{finished}, {spooled}");
}

const BOUND_BYTES: u64 = 150_000;

/// 10,000 rows, which take twenty times the bound, and what a cut at index 1 must hold.
fn frozen_rows(spools: &Spools) -> (Rows, Model) {
    let mut rows =
        rows_of(TableSpec::new(64, ADAGRAD, Init::Zeros, 0), Striping { stripes: 4, min_rows: 50 });
    rows.apply(1, &section(Action::Update, 64, &Vec::from_iter(0..10_000), 1.0));
    rows.freeze(1, &[TABLE], spools.open());
    let expected = read_cut(&rows, 1, 1 << 20).unwrap();
    assert_eq!(expected.len(), 10_000);
    (rows, expected)
}

fn change_all(rows: &mut Rows, action: Action, mut between: impl FnMut()) {
    for ids in Vec::from_iter(0..10_000).chunks(100) {
        rows.apply(2, &section(action, if action == Action::Delete { 0 } else { 64 }, ids, 2.0));
        between();
    }
}

#[test]
fn a_cut_takes_little_memory_and_spools_each_row_once_though_all_change_or_go() {
    for actions in [[Action::Update, Action::Delete], [Action::Delete, Action::Assign]] {
        let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
        let (mut rows, expected) = frozen_rows(&spools);
        assert_eq!(spools.memory_bytes(), 0);
        let spooled_bytes = actions.map(|action| {
            change_all(&mut rows, action, || while spools.work() {});
            assert!(read_cut(&rows, 1, 100_000).as_ref() == Ok(&expected));
            assert!(spools.memory_bytes() < BOUND_BYTES / 2);
            disk.used_bytes()
        });
        assert!(spooled_bytes[0] > 2_600_000 && spooled_bytes[1] == spooled_bytes[0]);
    }
}

#[test]
fn sixty_cuts_spool_a_row_once_and_each_outlasts_the_earlier_ones() {
    let (spools, disk) = spools_with(50_000, u64::MAX);
    let (mut rows, first) = frozen_rows(&spools);
    let mut expected = vec![first];
    for index in 2..=60 {
        rows.apply(index, &section(Action::Update, 64, &[index, 10_000 + index], 1.0));
        rows.freeze(index, &[TABLE], spools.open());
        expected.push(read_cut(&rows, index, 1 << 20).unwrap());
    }
    rows.apply(61, &section(Action::Update, 64, &Vec::from_iter(0..11_000), 1.0));
    while spools.work() {}
    assert!((2_600_000..3_100_000).contains(&disk.used_bytes()), "{}", disk.used_bytes());
    for (index, expected) in (1..).zip(expected) {
        assert!(read_cut(&rows, index, 100_000) == Ok(expected), "cut {index} has changed");
        rows.thaw(index, Cursor::END);
        while spools.work() {}
    }
    assert_eq!((spools.memory_bytes(), disk.used_bytes()), (0, 0));
}

#[test]
fn a_cut_keeps_its_heats_in_little_memory_however_often_its_table_is_divided_anew() {
    let spec = |max_rows| TableSpec {
        capacity: Some(Capacity { max_rows, evict: Eviction::Lfu }),
        ..TableSpec::new(1, ADAGRAD, Init::Zeros, 0)
    };
    let (spools, _) = spools_with(u64::MAX, 1 << 20);
    let mut rows = rows_of(spec(100_000), Striping { stripes: 4, min_rows: 50 });
    let push = section(Action::Update, 1, &Vec::from_iter(0..500), 1.0);
    rows.apply(1, &push);
    rows.freeze(1, &[TABLE], spools.open());
    let expected = read_cut(&rows, 1, 1 << 20).unwrap();
    for (version, max_rows) in (2..60).zip([10, 100_000].into_iter().cycle()) {
        rows.set_tables(&TableSet { version, tables: vec![Table::new(TABLE, "t".into(), spec(max_rows))] });
        rows.apply(version, &push);
    }
    assert!(read_cut(&rows, 1, 1 << 20) == Ok(expected));
}

#[test]
fn a_cut_is_lost_with_an_earlier_ones_file() {
    let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
    let (mut rows, _) = frozen_rows(&spools);
    rows.freeze(2, &[TABLE], spools.open());
    change_all(&mut rows, Action::Update, || while spools.work() {});
    rows.thaw(1, Cursor::END);
    disk.resize(Some(0));
    while spools.work() {}
    assert_eq!((read_cut(&rows, 2, 100_000).err(), disk.used_bytes()), (Some(Loss::FullDisk), 0));
}

#[test]
fn rows_that_have_been_read_are_not_spooled() {
    let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
    let (mut rows, _) = frozen_rows(&spools);
    rows.thaw(1, Cursor { table: TABLE, hash: u32::MAX / 10 * 9 });
    change_all(&mut rows, Action::Update, || while spools.work() {});
    assert!((200_000..350_000).contains(&disk.used_bytes()), "{}", disk.used_bytes());
}

#[test]
fn a_cut_is_lost_and_gives_all_back_if_its_disk_is_slow_or_full_or_errs() {
    for loss in [Loss::SlowDisk, Loss::FullDisk, Loss::BadDisk] {
        let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
        let ((mut rows, _), (idle, expected)) = (frozen_rows(&spools), frozen_rows(&spools));
        disk.resize((loss == Loss::FullDisk).then_some(1_000_000));
        change_all(&mut rows, Action::Update, || {
            while (loss != Loss::SlowDisk || disk.used_bytes() == 0) && spools.work() {}
            assert!(spools.memory_bytes() <= BOUND_BYTES && disk.free_bytes() >= 100_000);
        });
        disk.damage();
        assert_eq!(read_cut(&rows, 1, 100_000).err(), Some(loss));
        assert!(read_cut(&idle, 1, 100_000) == Ok(expected), "another cut is lost");
        rows.thaw(1, Cursor::END);
        while spools.work() {}
        assert_eq!((spools.memory_bytes(), disk.used_bytes()), (0, 0));
    }
}

#[test]
fn a_spool_gives_its_room_to_whatever_else_fills_the_disk() {
    let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
    let (mut rows, _) = frozen_rows(&spools);
    change_all(&mut rows, Action::Update, || while spools.work() {});
    disk.resize(Some(disk.used_bytes() + 99_999));
    while spools.work() {}
    assert_eq!((read_cut(&rows, 1, 100_000).err(), disk.used_bytes()), (Some(Loss::FullDisk), 0));
}

#[test]
fn one_push_that_changes_all_rows_waits_for_a_writer_that_keeps_up() {
    let (spools, disk) = spools_with(u64::MAX, BOUND_BYTES);
    disk.set_keeping_up(true);
    let (mut rows, expected) = frozen_rows(&spools);
    rows.apply(2, &section(Action::Delete, 0, &Vec::from_iter(0..10_000), 0.0));
    assert!(read_cut(&rows, 1, 100_000) == Ok(expected));
}

#[test]
fn a_table_that_comes_back_is_not_served_as_frozen() {
    let spec = TableSpec::new(1, ADAGRAD, Init::Zeros, 0);
    let mut rows = rows_of(spec, Striping::NONE);
    rows.freeze(1, &[TABLE], Spools::default().open());
    rows.set_tables(&TableSet { version: 2, tables: Vec::new() });
    rows.set_tables(&TableSet { version: 3, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    assert!(rows.scan_frozen(1, Cursor { table: TABLE, hash: 0 }, 1000).is_err());
}
