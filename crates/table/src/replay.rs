//! Replays one log through every row loop. Each gives the bits that it always gave, on any CPU and with any stripes.

use crate::batch::{header, scheduled_header};
use crate::cpu::{Vectors, WIDEST};
use crate::{
    Cursor, Init, Optimizer, Rows, StateStorage, Storage, Striping, Table, TableId, TableSet, TableSpec,
    Wire, mix,
};

const OPTIMIZERS: [Optimizer; 5] = [
    Optimizer::Sgd { lr: 0.3 },
    Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 },
    Optimizer::Adagrad { lr: 0.05, eps: 1e-8, decay: 0.99 },
    Optimizer::Adam { lr: 0.01, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
    Optimizer::Ftrl { lr: 0.1, beta: 1.0, l1: 0.01, l2: 0.1 },
];

/// One for each width, wire and storage, with and without clipping and weight decay.
fn tables(optimizer: Optimizer, state: StateStorage) -> TableSet {
    let table = |nth: usize| {
        let (dim, init) = ([1, 16, 32, 37, 64, 128][nth / 12], Init::Uniform { low: -1.0, high: 1.0 });
        let (max_gradient, weight_decay) = [(None, 0.0), (Some(0.8), 0.01)][nth / 6 % 2];
        let spec = TableSpec {
            wire: [Wire::Float32, Wire::Bfloat16, Wire::Int8][nth % 3],
            storage: [Storage::Float32, Storage::Float16][nth / 3 % 2],
            max_gradient,
            weight_decay,
            state,
            ..TableSpec::new(dim, optimizer, init, 3)
        };
        Table::new(TableId(nth as u64 + 1), nth.to_string(), spec)
    };
    TableSet { version: 72, tables: (0..72).map(table).collect() }
}

/// Tables come in any order and may repeat, as IDs do. Most sections are small, and some span blocks.
fn batch(tables: &TableSet, seed: u64, is_push: bool) -> Vec<u8> {
    let (mut bytes, mut dice) = (Vec::new(), seed << 32);
    let mut draw = |below: u64| {
        dice += 1;
        mix(dice) % below
    };
    for _ in 0..100 {
        let Table { id, spec, .. } = &tables.tables[draw(72) as usize];
        let (most_ids, has_factor) = (if draw(25) == 0 { 600 } else { 12 }, is_push && draw(3) == 0);
        let (count, words) = (draw(most_ids), if is_push { spec.wire_words() } else { 0 });
        bytes.extend(if has_factor { scheduled_header } else { header }(*id, words, count as u32));
        bytes.extend((0..count).flat_map(|_| draw(most_ids).to_le_bytes()));
        for _ in (0..count).filter(|_| is_push) {
            let size = [0.0, 1e-20, 1e-3, 1e4].get(draw(200) as usize).unwrap_or(&1.0);
            let row = Vec::from_iter((0..spec.dim).map(|_| (draw(2001) as f32 / 1000.0 - 1.0) * size));
            spec.wire.pack(&row, &mut bytes);
        }
        bytes.extend(has_factor.then(|| (draw(4) as f32 * 0.4).to_le_bytes()).into_iter().flatten());
    }
    bytes
}

/// A hash of every answer, and of all weights and state at the end.
fn replay(tables: TableSet, stripes: usize, is_shared: bool) -> u64 {
    let mut rows = Rows::new(7).striped(Striping { stripes, min_rows: 10 });
    let mut hash = 0;
    let mut note = |bytes: &[u8]| {
        bytes.as_chunks().0.iter().for_each(|word| hash = mix(hash ^ u64::from(u32::from_le_bytes(*word))));
    };
    rows.set_tables(&tables);
    for index in 1..20 {
        let (push, keys) = (batch(&tables, 2 * index, true), batch(&tables, 2 * index + 1, false));
        if is_shared {
            rows.begin_apply(index, &push).finish();
            note(&rows.begin_gather(&keys).finish());
        } else {
            rows.apply(index, &push);
            note(&rows.gather(&keys));
        }
    }
    for table in &tables.tables {
        let page = rows.scan(Cursor { table: table.id, hash: 0 }, usize::MAX);
        note(crate::batch::Page::parse(&page).unwrap().rows.values.as_flattened());
    }
    hash
}

#[test]
fn every_loop_gives_the_bits_of_earlier_releases() {
    let expected =
        [0x81902e2ed9fc8052, 0x58f5b32896844624, 0x42f366b521b823dd, 0x2fcbb7db24541a12, 0x6ffeb12510c34d85];
    expect(OPTIMIZERS, StateStorage::Float32, expected);
}

#[test]
fn every_loop_rounds_bfloat16_state_alike() {
    let [_, _, with_state @ ..] = OPTIMIZERS;
    expect(with_state, StateStorage::Bfloat16, [0x3edc19d679b32285, 0x8baead8bce8aa4f7, 0x6731fd295147e6d8]);
}

fn expect<const N: usize>(optimizers: [Optimizer; N], state: StateStorage, expected: [u64; N]) {
    for (vectors, stripes, is_shared) in [
        (Vectors::Baseline, 1, false),
        (Vectors::Avx2, 1, false),
        (Vectors::Avx512, 1, false),
        (Vectors::Avx512, 4, false),
        (Vectors::Avx512, 4, true),
    ] {
        WIDEST.set(vectors);
        let hashes = optimizers.map(|optimizer| replay(tables(optimizer, state), stripes, is_shared));
        assert_eq!(hashes, expected, "{vectors:?}, {stripes} stripes, shared: {is_shared}");
    }
}
