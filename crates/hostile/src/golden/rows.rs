//! What a log does to rows. Replicas of two releases must agree to the bit, so even another rounding is another level.

use embedps_protocol::{Level, routing_hash};
use embedps_table::batch::{self, Action};
use embedps_table::{
    Admission, Capacity, Cursor, Doubt, Eviction, Init, Optimizer, Portion, Rows, ShrinkStep, Shrinking,
    StateStorage, Storage, Sweep, Table, TableChanges, TableId, TableSet, TableSpec, USE_FLOATS, Wire, mix,
};

use super::frozen;

const TABLE: TableId = TableId(5);
const IDS: u64 = 9000;
const RARE_IDS: u32 = 400;

fn specs() -> Vec<(String, TableSpec)> {
    let optimizers = [
        Optimizer::Sgd { lr: 0.1 },
        Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 },
        Optimizer::Adagrad { lr: 0.1, eps: 1e-8, decay: 0.99 },
        Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.99, eps: 1e-8 },
        Optimizer::Ftrl { lr: 0.1, beta: 1.0, l1: 0.01, l2: 0.1 },
    ];
    let mut specs = Vec::new();
    for optimizer in optimizers {
        // One width has a loop of its own, and the other leaves a rest after any vector.
        let plain = TableSpec::new(64, optimizer, Init::Uniform { low: -1.0, high: 1.0 }, 3);
        let odd = TableSpec { dim: 19, init: Init::Normal { mean: 0.5, std: 2.0 }, ..plain };
        let bounded = |evict| TableSpec { capacity: Some(Capacity { max_rows: 3000, evict }), ..odd };
        let decayed = TableSpec {
            max_gradient: Some(0.5),
            weight_decay: 0.01,
            decoupled_weight_decay: if matches!(optimizer, Optimizer::Ftrl { .. }) { 0.0 } else { 0.02 },
            initial_accumulator: if optimizer.is_adagrad() { 0.1 } else { 0.0 },
            ..odd
        };
        let admission = Some(Admission { pushes: 2, candidates: *Admission::CANDIDATES.start() });
        let kinds = [
            ("plain", plain),
            ("decayed", decayed),
            ("float16", TableSpec { storage: Storage::Float16, wire: Wire::Bfloat16, ..odd }),
            ("int8", TableSpec { wire: Wire::Int8, init: Init::Zeros, ..plain }),
            ("expiring", TableSpec { expire_after_s: Some(8), admission, ..odd }),
            ("lru", bounded(Eviction::Lru)),
            ("lfu", bounded(Eviction::Lfu)),
        ];
        specs.extend(kinds.map(|(kind, spec)| (format!("{}, {kind}", optimizer.name()), spec)));
    }
    specs
}

/// Some IDs come far more often than others.
fn push(index: u64, spec: &TableSpec) -> Vec<u8> {
    let (action, wire, words, count) = match index % 10 {
        3 => (Action::Assign, Wire::Float32, spec.dim, 50),
        7 => (Action::Delete, Wire::Float32, 0, 50),
        _ => (Action::Update, spec.wire, spec.wire_words(), 400),
    };
    let mut draws = (index << 32..).map(mix);
    let mut bytes = Vec::from(action.header(TABLE, words, count));
    for draw in draws.by_ref().take(count as usize) {
        bytes.extend(mix(draw % (1 + (draw >> 32) % IDS)).to_le_bytes());
    }
    for _ in (0..count).filter(|_| words > 0) {
        let row = draws.by_ref().take(spec.dim as usize).map(|draw| draw as i32 as f32 / 2e9);
        wire.pack(&Vec::from_iter(row), &mut bytes);
    }
    bytes
}

/// Each ID gets the same values.
fn section(header: [u8; batch::HEADER_BYTES], first_id: u64, row: &[u8]) -> Vec<u8> {
    let ids = (first_id..).step_by(7).take(RARE_IDS as usize).flat_map(|id| mix(id).to_le_bytes());
    header.into_iter().chain(ids).chain(row.repeat(RARE_IDS as usize)).collect()
}

/// What schedulers, refused pushes, restores and imports send.
fn rare_push(table: &Table) -> Vec<u8> {
    let (spec, mut gradient) = (&table.spec, Vec::new());
    spec.wire.pack(&vec![0.3; spec.dim as usize], &mut gradient);
    let (whole, ones) = (spec.whole_row_floats(), |count: u32| 1f32.to_le_bytes().repeat(count as usize));
    [
        section(Action::Assign.header(TABLE, whole, RARE_IDS), 0, &ones(whole)),
        section(batch::import_header(TABLE, whole + USE_FLOATS, RARE_IDS), 1, &ones(whole + USE_FLOATS)),
        section(Action::Keep.header(TABLE, 0, RARE_IDS), 2, &[]),
        section(Action::Count.header(TABLE, 1, RARE_IDS), 3, &ones(1)),
        section(batch::gradient_header(table, RARE_IDS, true), 1400, &gradient),
        0.7f32.to_le_bytes().into(),
    ]
    .concat()
}

fn fingerprint(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, byte| mix(hash.wrapping_add(u64::from(*byte) + 1)))
}

/// The digest that replicas compare, and the fingerprints of a pull and of a checkpoint's piece.
fn outcome(rows: &Rows, index: u64) -> String {
    let ids = (0..IDS).flat_map(|id| mix(id).to_le_bytes());
    let keys = Vec::from_iter(batch::header(TABLE, 0, IDS as u32).into_iter().chain(ids));
    let (pulled, stored) = (rows.gather(&keys), rows.cut(Cursor::START, index, usize::MAX).rows);
    assert!(!pulled.is_empty() && !stored.is_empty());
    let digest = hex::encode(postcard::to_stdvec(&rows.digest(Cursor::START)).unwrap());
    format!("{digest} {:016x} {:016x}", fingerprint(&pulled), fingerprint(&stored))
}

/// Halfway, the table gets another lifetime.
fn replay(name: &str, mut spec: TableSpec) -> (String, Rows, Table) {
    let table = |spec| Table::new(TABLE, "table".into(), spec);
    let (mut rows, mut lines) = (Rows::new(7), String::new());
    rows.set_tables(&TableSet { version: 1, tables: vec![table(spec)] });
    for index in 1..=80 {
        if index == 41 {
            spec.capacity = Some(Capacity { max_rows: 2000, evict: Eviction::Lru });
            spec.expire_after_s = Some(20);
            let defined = vec![Table { version: 2, ..table(spec) }];
            rows.change_tables(index, &TableChanges { version: 2, defined, dropped: Vec::new() });
        } else if index % 5 == 4 {
            rows.sweep(index, &Sweep { age_s: index as u32, part: (index / 5 % 2) as _, parts: 2 });
        } else {
            rows.apply(index, &push(index, &spec));
        }
        if index % 40 == 0 {
            lines += &format!("{name}, entry {index}: {}\n", outcome(&rows, index));
        }
    }
    let push_of_all_kinds = rare_push(&table(spec));
    assert!(batch::sections(&push_of_all_kinds).all(|it| it.is_ok_and(|it| it.fits(&spec))));
    rows.sweep(81, &Sweep { age_s: 85, part: 0, parts: 1 });
    rows.apply(82, &push_of_all_kinds);
    (lines + &format!("{name}, entry 82: {}\n", outcome(&rows, 82)), rows, table(spec))
}

/// The outcomes of a step towards a lower capacity, and of a split that another lifetime follows.
fn replay_second_level(mut rows: Rows, table: Table) -> Vec<String> {
    let (spec, mut outcomes) = (table.spec, Vec::new());
    rows.shrink(83, TABLE, ShrinkStep::Hold(2500));
    (84..90).for_each(|index| rows.apply(index, &push(index, &spec)));
    rows.shrink(90, TABLE, ShrinkStep::Advance(Shrinking { max_rows: 2100, next_max_rows: 2000, hash: 0 }));
    outcomes.push(outcome(&rows, 90));
    rows.shrink(91, TABLE, ShrinkStep::End);

    let halves =
        [Portion { first: 0, last: u64::MAX / 3 }, Portion { first: u64::MAX / 3 + 1, last: u64::MAX }];
    let mut child = Rows::new(7);
    child.set_tables(&TableSet { version: 2, tables: vec![table.clone()] });
    child.reserve_for(halves[1]);
    rows.begin_outflow(halves[1], usize::MAX);
    let delivery = rows.flow_out(1 << 30, true).unwrap();
    child.flow_in(91, &delivery.payload);
    outcomes.push(format!("{:016x}", fingerprint(&delivery.payload)));
    for (mut half, portion) in [rows, child].into_iter().zip(halves) {
        half.narrow(92, portion);
        half.purge(1 << 30);
        let defined = vec![Table { spec: TableSpec { expire_after_s: Some(30), ..spec }, ..table.clone() }];
        half.change_tables_sparing(93, &TableChanges { version: 3, defined, dropped: Vec::new() });
        outcomes.push(outcome(&half, 93));
    }
    outcomes
}

/// The outcomes of a table that is parked while its rows would expire, that is adopted, and whose ID a rival then takes.
fn replay_third_level(mut rows: Rows, table: Table) -> Vec<String> {
    let define = |version, table, dropped| TableChanges { version, defined: vec![table], dropped };
    rows.change_tables_sparing(83, &define(3, table.in_doubt(Doubt::Parked), Vec::new()));
    rows.sweep(84, &Sweep { age_s: 500, part: 0, parts: 1 });
    let parked = outcome(&rows, 84);
    rows.change_tables_sparing(85, &define(4, table.clone(), Vec::new()));
    rows.apply(86, &push(86, &table.spec));
    let adopted = outcome(&rows, 86);
    let spec = TableSpec { dim: 5, ..table.spec };
    rows.change_tables_sparing(87, &define(5, Table { spec, ..table }, vec![TABLE]));
    rows.apply(88, &push(88, &spec));
    vec![parked, adopted, outcome(&rows, 88)]
}

#[test]
fn a_log_leaves_the_same_rows_on_the_same_shards() {
    let mut now = format!("routing: {:016x?}\n", [0, 1, u64::MAX].map(|id| routing_hash(7, id)));
    now.extend(specs().into_iter().map(|(name, spec)| replay(&name, spec).0));
    check(Level::FIRST, now);
}

#[test]
fn a_log_leaves_the_same_bfloat16_state_and_the_same_rows_after_a_split() {
    let with_state = specs().into_iter().filter(|(_, spec)| spec.optimizer.has_state_per_weight());
    let narrow = with_state
        .map(|(name, spec)| (name + ", narrow", TableSpec { state: StateStorage::Bfloat16, ..spec }));
    let lines = specs().into_iter().chain(narrow).map(|(name, spec)| {
        let (lines, rows, table) = replay(&name, spec);
        let lines = if Level::of_specs([&spec]) == Level::FIRST { String::new() } else { lines };
        lines + &format!("{name}, later: {}\n", replay_second_level(rows, table).join(", "))
    });
    check(Level::SECOND, lines.collect());
}

#[test]
fn a_log_leaves_the_same_rows_of_a_table_in_doubt() {
    let lines = specs().into_iter().map(|(name, spec)| {
        let (_, rows, table) = replay(&name, spec);
        format!("{name}, in doubt: {}\n", replay_third_level(rows, table).join(", "))
    });
    check(Level::THIRD, lines.collect());
}

fn check(level: Level, now: String) {
    let file = frozen(level, "rows", || now.clone());
    file.lines().zip(now.lines()).for_each(|(then, now)| assert_eq!(then, now));
    assert_eq!(file, now);
}
