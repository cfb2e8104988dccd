//! No batch, piece, cut or query for changes makes a shard's rows panic, and a piece that is refused changes nothing.
//! Neither stripes nor the links in a batch's headers change any row.

use bytes::Bytes;
use embedps_table::batch::{self, Action};
use embedps_table::{
    Admission, Bookmark, Capacity, ChangeQuery, Cursor, Eviction, Init, MemoryDisk, Optimizer, PageDraft,
    Rows, SpoolBounds, Spools, StateStorage, Storage, Striping, Sweep, Table, TableId, TableSet, TableSpec,
    USE_FLOATS, Wire, mix,
};

use crate::dice::Dice;
use crate::forge::{forge, mutate};

const SPEC: TableSpec = TableSpec::new(
    3,
    Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 },
    Init::Uniform { low: -1.0, high: 1.0 },
    1,
);

/// The plainest table, and others that have each feature between them.
pub(crate) const SPECS: [TableSpec; 5] = [
    SPEC,
    TableSpec {
        storage: Storage::Float16,
        wire: Wire::Bfloat16,
        capacity: Some(Capacity { max_rows: 24, evict: Eviction::Lfu }),
        ..SPEC
    },
    TableSpec { expire_after_s: Some(1), wire: Wire::Int8, ..SPEC },
    TableSpec {
        optimizer: Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.99, eps: 1e-8 },
        admission: Some(Admission { pushes: 2, candidates: *Admission::CANDIDATES.start() }),
        ..SPEC
    },
    TableSpec {
        optimizer: Optimizer::Adagrad { lr: 0.1, eps: 1e-8, decay: 0.9 },
        state: StateStorage::Bfloat16,
        initial_accumulator: 0.1,
        ..SPEC
    },
];
const WIRES: [Wire; 3] = [Wire::Float32, Wire::Bfloat16, Wire::Int8];
/// Where a header has the nine bits of its link.
const LINK_SHIFT: u32 = 87;

/// A sound batch. With `dim` 0 it is the keys of a pull.
pub(crate) fn sound_batch(dice: &mut Dice, table: TableId, dim: u32) -> Bytes {
    section(dice, Action::Update, table, dim)
}

/// Mostly gradients, and otherwise an assignment, a count or a deletion.
pub(crate) fn sound_push(dice: &mut Dice, table: TableId, spec: &TableSpec) -> Bytes {
    match dice.below(10) {
        0..=4 => section(dice, Action::Update, table, spec.wire_words()),
        5 => section(dice, Action::Assign, table, spec.dim),
        6 => section(dice, Action::Assign, table, spec.whole_row_floats()),
        7 => section(dice, Action::Assign, table, spec.whole_row_floats() + USE_FLOATS),
        8 => section(dice, Action::Count, table, 1),
        _ => section(dice, Action::Delete, table, 0),
    }
}

fn section(dice: &mut Dice, action: Action, table: TableId, dim: u32) -> Bytes {
    let (first, count) = (u64::from(dice.byte()), 1 + dice.below(8) as u32);
    let ids = (first..first + u64::from(count)).flat_map(u64::to_le_bytes);
    let values = (0..count * dim).flat_map(|nth| (nth as f32).to_le_bytes());
    action.header(table, dim, count).into_iter().chain(ids).chain(values).collect()
}

/// A push and the pull of its rows, each with no links and with wild ones. Tables and IDs repeat, and sections may span blocks.
fn tangle(dice: &mut Dice, tables: &TableSet) -> [[Vec<u8>; 2]; 2] {
    let mut batches: [[Vec<u8>; 2]; 2] = Default::default();
    for _ in 0..=dice.below(4) {
        let Table { id: table, spec, .. } = tables.tables[dice.below(2)];
        let count = u32::from(dice.byte()) * if dice.one_in(8) { 5 } else { 1 };
        let (salt, distinct) = (u64::from(dice.byte()) << 32, 1 << dice.below(13));
        let ids = (0..count).flat_map(|nth| (mix(salt | u64::from(nth)) % distinct).to_le_bytes());
        for (pair, words) in batches.iter_mut().zip([spec.wire_words(), 0]) {
            for (batch, link) in pair.iter_mut().zip([0, dice.below(512) as u128]) {
                let header = u128::from_le_bytes(batch::header(table, words, count)) | link << LINK_SHIFT;
                let values = (0..count * words).flat_map(|nth| (nth as f32).to_le_bytes());
                batch.extend(header.to_le_bytes().into_iter().chain(ids.clone()).chain(values));
            }
        }
    }
    batches
}

/// Rows that are never divided are the measure of those that are, by either way through their stripes.
fn compare_ways(dice: &mut Dice, tables: &TableSet) {
    let striping = Striping { stripes: 1 << dice.below(4), min_rows: dice.byte().into() };
    let (mut plain, mut divided) = (Rows::new(7), Rows::new(7).striped(striping));
    plain.set_tables(tables);
    divided.set_tables(tables);
    for index in 1..=dice.below(5) as u64 {
        let [[push, linked_push], [keys, linked_keys]] = tangle(dice, tables);
        plain.apply(index, &push);
        if dice.one_in(2) {
            divided.begin_apply(index, &linked_push).finish();
        } else {
            divided.apply(index, &linked_push);
        }
        let rows = plain.gather(&keys);
        assert!(divided.gather(&linked_keys) == rows && divided.begin_gather(&linked_keys).finish() == rows);
    }
    assert_eq!(divided.digest(Cursor::START), plain.digest(Cursor::START));
}

pub(crate) fn change_query(dice: &mut Dice, table: TableId, after: Option<Bookmark>) -> ChangeQuery {
    let to_check = sound_batch(dice, table, 0).slice(batch::HEADER_BYTES..);
    ChangeQuery {
        table,
        after,
        wire: WIRES[dice.below(WIRES.len())],
        max_bytes: dice.byte().into(),
        to_check,
    }
}

/// Pushes to a shard, freezes, reads and copies it, with harm done to some of the batches, queries and pieces.
pub fn attack_rows(input: &[u8]) {
    let dice = &mut Dice::new(input);
    let mut table = |id| Table::new(TableId(id), id.to_string(), SPECS[dice.below(SPECS.len())]);
    let tables = TableSet { version: 2, tables: vec![table(1), table(2)] };
    if dice.one_in(4) {
        return compare_ways(dice, &tables);
    }
    let mut striping = || Striping { stripes: 1 << dice.below(4), min_rows: 8 };
    let (mut source, mut copy) = (Rows::new(7).striped(striping()), Rows::hollow(7).striped(striping()));
    source.set_tables(&tables);
    source.limit_changes(1024);
    copy.set_tables(&tables);
    let spools = Spools::default();
    spools.attach(std::sync::Arc::new(MemoryDisk::default()));
    spools.limit(SpoolBounds { run_bytes: 256, ..SpoolBounds::default() });
    let (mut next, mut bookmark, mut frozen_at) = (Cursor::START, None, 0);
    for index in 1..=64 {
        let Table { id: table, spec, .. } = tables.tables[dice.below(2)];
        let mut bytes =
            if dice.one_in(4) { sound_batch(dice, table, 0) } else { sound_push(dice, table, &spec) };
        let place = Cursor { table, hash: u32::from(dice.byte()) << 24 };
        match dice.below(24) {
            0..=4 => {}
            5..=8 => bytes = dice.harm(&bytes),
            9 => bytes = Bytes::copy_from_slice(input),
            10 => forge(dice).into_iter().for_each(|tables| copy.set_tables(&tables)),
            11 => forge(dice).into_iter().for_each(|from| _ = (source.digest(from), source.cut(from, 0, 0))),
            16 => {
                frozen_at = index - 1;
                source.freeze(frozen_at, &[table], spools.open());
            }
            17 => source.thaw(frozen_at, if dice.one_in(4) { forge(dice).unwrap_or(place) } else { place }),
            18 | 19 => {
                spools.work();
                drop(source.scan_frozen(frozen_at, place, dice.below(256)).and_then(PageDraft::finish));
            }
            20..=22 => {
                let after = if dice.one_in(4) { forge(dice) } else { bookmark };
                let mut query = change_query(dice, table, after);
                query.to_check = dice.harm(&query.to_check);
                bookmark = source.changes(&query, index - 1).map(|page| page.next);
            }
            23 => {
                let sweep = forge(dice).unwrap_or(Sweep { age_s: index as u32, part: 0, parts: 1 });
                [&mut source, &mut copy].into_iter().for_each(|rows| rows.sweep(index, &sweep));
                continue;
            }
            kind => {
                let piece = source.cut(next, index - 1, dice.below(256));
                let Some(piece) = (if kind == 12 { Some(piece) } else { mutate(dice, piece) }) else {
                    continue;
                };
                let before = copy.digest(Cursor::START);
                match copy.install(&piece) {
                    Ok(()) => next = piece.to,
                    Err(_) => assert_eq!(copy.digest(Cursor::START), before),
                }
            }
        }
        for rows in [&mut source, &mut copy] {
            rows.apply(index, &bytes);
            rows.gather(&bytes);
        }
        if dice.is_spent() {
            break;
        }
    }
}
