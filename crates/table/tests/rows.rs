//! `Rows` against a plain model, alone and while it is being copied.

use std::collections::BTreeMap;

use embedps_table::*;
use embedps_table::{Rate, batch::header};
use proptest::collection::vec;
use proptest::prelude::*;

const SEED: u64 = 7;
const WIDE_DIM: u32 = 1024;
const ADAGRAD: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };

fn spec(dim: u32, optimizer: Optimizer) -> TableSpec {
    TableSpec::new(dim, optimizer, Init::Uniform { low: -1.0, high: 1.0 }, 3)
}

fn only(spec: TableSpec) -> TableSet {
    TableSet { version: 1, tables: vec![Table::new(TableId(1), "t".into(), spec)] }
}

fn section(table: TableId, dim: u32, ids: &[u64], values: &[f32]) -> Vec<u8> {
    let mut bytes = header(table, dim, ids.len() as u32).to_vec();
    bytes.extend(ids.iter().flat_map(|id| id.to_le_bytes()));
    bytes.extend(values.iter().flat_map(|value| value.to_le_bytes()));
    bytes
}

fn pull(rows: &Rows, table: TableId, ids: &[u64]) -> Vec<f32> {
    rows.gather(&section(table, 0, ids, &[])).as_chunks().0.iter().map(|v| f32::from_le_bytes(*v)).collect()
}

fn filled(spec: TableSpec, ids: &[u64]) -> Rows {
    let mut rows = Rows::new(SEED);
    rows.set_tables(&only(spec));
    rows.apply(1, &section(TableId(1), spec.dim, ids, &vec![0.5; ids.len() * spec.dim as usize]));
    rows
}

fn digests(rows: &Rows) -> Vec<Digest> {
    let next = |last: &Digest| (last.to != Cursor::END).then(|| rows.digest(last.to));
    std::iter::successors(Some(rows.digest(Cursor::START)), next).collect()
}

fn copy(source: &Rows, max_bytes: usize) -> Rows {
    let (mut copy, mut from) =
        (Rows::hollow(SEED).striped(Striping { stripes: 4, min_rows: 20 }), Cursor::START);
    while from != Cursor::END {
        let piece = source.cut(from, 1, max_bytes);
        copy.install(&piece).unwrap();
        from = piece.to;
    }
    copy
}

#[derive(Clone, Debug)]
enum Step {
    Create(TableSpec),
    Drop(usize),
    HalveRate(usize),
    /// For each section: which table, the first ID's number, how many IDs.
    Push(Vec<(usize, u64, u64)>),
    /// From which of two sources, and at most how many bytes.
    Cut(bool, usize),
    /// The copy gets at most this many of the entries that are no newer than its next piece.
    Replay(usize),
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let dim = prop_oneof![9 => 1..40u32, 1 => Just(WIDE_DIM)];
    let optimizer = prop_oneof![Just(ADAGRAD), Just(Optimizer::Sgd { lr: 0.5 })];
    let count = prop_oneof![9 => 0..30u64, 1 => 0..1500u64];
    let step = prop_oneof![
        2 => (dim, optimizer).prop_map(|(dim, optimizer)| Step::Create(spec(dim, optimizer))),
        1 => prop_oneof![Just(ADAGRAD), Just(Optimizer::Adagrad { lr: 0.5, eps: 1e-8, decay: 1.0 })].prop_map(|it| {
            Step::Create(TableSpec { initial_accumulator: 0.1, decoupled_weight_decay: 0.1, ..spec(5, it) })
        }),
        1 => any::<usize>().prop_map(Step::Drop),
        1 => any::<usize>().prop_map(Step::HalveRate),
        12 => vec((any::<usize>(), 0..40u64, count), 1..3).prop_map(Step::Push),
        4 => (any::<bool>(), prop_oneof![0..300usize, 0..9000usize]).prop_map(|(a, b)| Step::Cut(a, b)),
        3 => (0..6usize).prop_map(Step::Replay),
    ];
    vec(step, 0..90)
}

enum Entry {
    Tables(TableSet),
    Push(Vec<u8>),
}

impl Entry {
    fn feed(&self, index: usize, rows: &mut Rows) {
        match self {
            Self::Tables(set) => rows.set_tables(set),
            Self::Push(batch) => rows.apply(index as u64, batch),
        }
    }
}

/// The optimizers as their documentation states them, in double precision.
#[derive(Default)]
struct Model {
    set: TableSet,
    /// The weights, and the sum of squares that each goes by.
    rows: BTreeMap<(TableId, u64), (Vec<f64>, Vec<f64>)>,
}

impl Model {
    fn row(&self, table: &Table, id: u64) -> (Vec<f64>, Vec<f64>) {
        self.rows.get(&(table.id, id)).cloned().unwrap_or_else(|| {
            let mut weights = vec![0.0; table.spec.dim as usize];
            initial_row(&table.spec, id, &mut weights);
            let sums = vec![table.spec.initial_accumulator.into(); weights.len()];
            (weights.into_iter().map(f64::from).collect(), sums)
        })
    }

    fn push(&mut self, table: &Table, ids: &[u64], salt: u64) -> Vec<u8> {
        let dim = table.spec.dim as usize;
        let draw = |at| (mix(salt << 32 | at as u64) % 2001) as f32 / 1000.0 - 1.0;
        let values: Vec<f32> = (0..ids.len() * dim).map(draw).collect();
        for (id, gradient) in ids.iter().zip(values.chunks(dim)) {
            let ((mut weights, mut sums), spec) = (self.row(table, *id), table.present_spec());
            let mean_square = gradient.iter().map(|g| f64::from(*g).powi(2)).sum::<f64>() / dim as f64;
            for ((w, s), g) in weights.iter_mut().zip(&mut sums).zip(gradient.iter().copied().map(f64::from))
            {
                let (square, eps) = match spec.optimizer {
                    Optimizer::Sgd { .. } => (0.0, 1.0),
                    Optimizer::RowwiseAdagrad { eps, .. } => (mean_square, eps),
                    Optimizer::Adagrad { eps, .. } => (g * g, eps),
                    other => unreachable!("{other:?} is not drawn"),
                };
                *s += square;
                let step = g / (s.sqrt() + f64::from(eps)) + f64::from(spec.decoupled_weight_decay) * *w;
                *w -= f64::from(spec.optimizer.lr()) * step;
            }
            self.rows.insert((table.id, *id), (weights, sums));
        }
        section(table.id, table.spec.dim, ids, &values)
    }

    fn entry(&mut self, step: &Step, salt: u64) -> Option<Entry> {
        let tables = self.set.tables.len();
        match step {
            Step::Create(spec) => {
                let id = TableId(self.set.version + 1);
                self.set.tables.push(Table::new(id, id.0.to_string(), *spec));
            }
            Step::Drop(pick) => drop(self.set.tables.remove(pick.checked_rem(tables)?)),
            Step::HalveRate(pick) => {
                self.set.tables[pick.checked_rem(tables)?].rate.lr /= 2.0;
            }
            Step::Push(parts) => {
                let mut batch = Vec::new();
                for (pick, first, count) in parts {
                    let table = self.set.tables[pick.checked_rem(tables)?].clone();
                    // The first is repeated.
                    let ids: Vec<u64> = (*first..first + count).chain([*first]).map(nth_id).collect();
                    batch.extend(self.push(&table, &ids, salt));
                }
                return Some(Entry::Push(batch));
            }
            Step::Cut(..) | Step::Replay(_) => return None,
        }
        self.set.version += 1;
        Some(Entry::Tables(self.set.clone()))
    }

    fn check(&self, rows: &Rows) {
        let ids: Vec<u64> = (0..60).chain((60..1600).step_by(23)).map(nth_id).collect();
        for table in &self.set.tables {
            let expected: Vec<f64> = ids.iter().flat_map(|id| self.row(table, *id).0).collect();
            let got = pull(rows, table.id, &ids);
            assert_eq!(got.len(), expected.len());
            assert!(
                got.iter().zip(expected).all(|(got, expected)| (f64::from(*got) - expected).abs() < 1e-4)
            );
        }
        let count = |id| self.rows.range((id, 0)..=(id, u64::MAX)).count() as u64;
        assert_eq!(
            rows.row_counts(),
            self.set.tables.iter().map(|t| (t.id, count(t.id))).collect::<Vec<_>>()
        );
    }
}

/// Takes in 0 and `u64::MAX`.
fn nth_id(n: u64) -> u64 {
    n.wrapping_sub(20)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn a_copy_made_under_writes_equals_its_source_and_the_model(before in steps(), during in steps()) {
        let (mut model, mut source, mut log) = (Model::default(), Rows::new(SEED), Vec::new());
        let write = |step: &Step, model: &mut Model, source: &mut Rows, log: &mut Vec<Entry>| {
            if let Some(entry) = model.entry(step, log.len() as u64) {
                entry.feed(log.len() + 1, source);
                log.push(entry);
            }
        };
        before.iter().for_each(|step| write(step, &mut model, &mut source, &mut log));
        // Made from pieces, so laid out differently.
        let mut twin = copy(&source, 5000);
        twin.set_tables(&model.set);
        let mut twin_fed = log.len();

        let striping = Striping { stripes: 16, min_rows: 200 };
        let (mut rows, mut from, mut fed) = (Rows::hollow(SEED).striped(striping), Cursor::START, log.len());
        rows.set_tables(&model.set);
        let finish = std::iter::repeat_n(Step::Cut(false, 1 << 20), 400).chain([Step::Replay(usize::MAX)]);
        for step in during.into_iter().chain(finish) {
            write(&step, &mut model, &mut source, &mut log);
            (twin_fed..log.len()).for_each(|at| log[at].feed(at + 1, &mut twin));
            twin_fed = log.len();
            match step {
                Step::Cut(of_twin, max_bytes) if from != Cursor::END => {
                    let piece = if of_twin { &twin } else { &source }.cut(from, log.len() as u64, max_bytes);
                    prop_assert!(piece.rows.len() <= max_bytes.max(12 + 4 * WIDE_DIM as usize));
                    rows.install(&piece).unwrap();
                    from = piece.to;
                }
                Step::Replay(most) => for entry in log[fed..].iter().take(most) {
                    fed += 1;
                    entry.feed(fed, &mut rows);
                },
                _ => {}
            }
        }
        model.check(&source);
        model.check(&rows);
        prop_assert_eq!(digests(&rows), digests(&source));
        prop_assert_eq!(digests(&twin), digests(&source));
    }

    #[test]
    fn hostile_bytes_cause_no_panic_and_leave_rows_that_can_be_copied(
        table in 0..3u64, dim in 0..4u32, count in 0..4u32, rest in vec(any::<u8>(), 0..70),
    ) {
        let mut rows = filled(spec(2, ADAGRAD), &[1, 2]);
        let bytes = [&header(TableId(table), dim, count)[..], &rest].concat();
        rows.apply(2, &bytes);
        rows.gather(&bytes);
        prop_assert_eq!(digests(&copy(&rows, 64)), digests(&rows));
        let piece = Piece { rows: rest.into(), ..rows.cut(Cursor::START, 2, 1000) };
        let _ = Rows::hollow(SEED).install(&piece);
    }
}

#[test]
fn a_flawed_piece_is_refused_and_changes_nothing() {
    let source = filled(spec(2, ADAGRAD), &Vec::from_iter(0..40));
    let first = source.cut(Cursor::START, 5, 64);
    let good = source.cut(first.to, 5, 64);
    let with = |at: usize, value: f32| {
        let rows = [&good.rows[..at], &value.to_le_bytes(), &good.rows[at + 4..]].concat().into();
        Piece { rows, ..good.clone() }
    };
    let flawed = [
        first.clone(),
        source.cut(good.to, 5, 64),
        Piece { to: good.from, rows: Default::default(), ..good.clone() },
        Piece { stamp: 6, ..good.clone() },
        Piece { table: None, ..good.clone() },
        Piece { table: Some((TableId(1), spec(0, ADAGRAD).into())), ..good.clone() },
        Piece { table: Some((TableId(1), spec(3, Optimizer::Sgd { lr: 1.0 }).into())), ..good.clone() },
        Piece { rows: good.rows.slice(..59), ..good.clone() },
        Piece { rows: good.rows[..20].repeat(2).into(), ..good.clone() },
        Piece { rows: first.rows.clone(), ..good.clone() },
        Piece { rows: source.cut(good.from, 5, 80).rows, ..good.clone() },
        with(48, -1.0),
        with(48, f32::INFINITY),
        with(56, f32::NAN),
    ];
    let mut rows = Rows::hollow(SEED);
    rows.install(&first).unwrap();
    rows.apply(7, &[]);
    let before = digests(&rows);
    for (case, piece) in flawed.into_iter().enumerate() {
        let piece = Piece { stamp: if piece.stamp == 5 { 7 } else { piece.stamp }, ..piece };
        assert!(rows.install(&piece).is_err(), "case {case}");
        assert_eq!(digests(&rows), before, "case {case}");
    }
    rows.install(&Piece { stamp: 7, ..good }).unwrap();
}

#[test]
fn a_digest_sees_every_bit_of_state_and_weights() {
    let source = filled(spec(3, ADAGRAD), &[9]);
    let piece = source.cut(Cursor::START, 1, 100);
    for bit in 64..piece.rows.len() * 8 {
        let (mut bytes, mut rows) = (piece.rows.to_vec(), Rows::hollow(SEED));
        bytes[bit / 8] ^= 1 << (bit % 8);
        if rows.install(&Piece { rows: bytes.into(), ..piece.clone() }).is_ok() {
            assert_ne!(digests(&rows), digests(&source), "bit {bit}");
        }
    }
}

#[test]
fn a_large_table_is_lean_and_is_copied_and_digested_in_ranges() {
    // The IDs of one shard in 512, enough that some share a cursor.
    let ids: Vec<u64> = (0..).filter(|id| mix(id ^ SEED) >> 55 == 0).take(220_000).collect();
    let source = filled(spec(1, ADAGRAD), &ids);
    assert!(source.memory_bytes() < 44 * ids.len() as u64, "{}", source.memory_bytes());
    let ranges = digests(&source);
    assert_eq!((ranges.len(), ranges.iter().map(|range| range.rows).sum()), (14, ids.len() as u64));
    let copy = copy(&source, 100_000);
    assert_eq!(digests(&copy), ranges);
    assert_eq!(pull(&copy, TableId(1), &ids), pull(&source, TableId(1), &ids));
}

#[test]
fn a_tiny_table_is_tiny_and_a_dropped_one_is_gone() {
    let mut rows = filled(spec(8, ADAGRAD), &Vec::from_iter(0..30));
    assert!(rows.memory_bytes() < 4096);
    let piece = rows.cut(Cursor::START, 1, 1 << 20);
    let dropped = TableSet { version: 2, tables: vec![] };
    rows.set_tables(&dropped);
    assert_eq!(rows.memory_bytes(), 0);

    let mut late = Rows::hollow(SEED);
    late.set_tables(&dropped);
    late.install(&piece).unwrap();
    assert_eq!(late.row_counts(), []);
}

#[test]
fn changes_of_tables_do_what_the_whole_set_would() {
    let table = |id, lr| Table {
        rate: Rate::chosen(lr),
        ..Table::new(TableId(id), id.to_string(), spec(1, ADAGRAD))
    };
    let old = TableSet { version: 3, tables: vec![table(1, 1.0), table(2, 1.0), table(3, 1.0)] };
    let new = TableSet { version: 8, tables: vec![table(1, 1.0), table(3, 0.5), table(6, 1.0)] };
    let (changes, mut changed) = (old.changes_to(&new), old.clone());
    changed.apply(&changes);
    assert_eq!((changed, changes.defined.len()), (new.clone(), 2));

    // Pieces bring a table that is dropped before the new set, and one that is created after it.
    let mut source = Rows::new(SEED);
    source.set_tables(&TableSet { version: 9, tables: [1, 2, 3, 5, 9].map(|id| table(id, 1.0)).into() });
    let push = [1, 2, 3, 5, 6, 9].map(|id| section(TableId(id), 1, &[7], &[1.0])).concat();
    source.apply(1, &push);
    let [mut by_set, mut by_changes] = [(); 2].map(|()| copy(&source, 1000));
    [&mut by_set, &mut by_changes].into_iter().for_each(|rows| rows.set_tables(&old));
    by_set.set_tables(&new);
    by_changes.change_tables(9, &changes);
    [&mut by_set, &mut by_changes].into_iter().for_each(|rows| rows.apply(2, &push));
    assert_eq!(by_changes.row_counts(), [1, 3, 6, 9].map(|id| (TableId(id), 1)));
    assert_eq!(digests(&by_changes), digests(&by_set));
}
