//! Tables that store their weights as float16, or their optimizer's state as bfloat16.

use embedps_table::batch::{Action, Page};
use embedps_table::*;

const TABLE: TableId = TableId(1);
const COLUMNS: usize = 999;
const SGD: Optimizer = Optimizer::Sgd { lr: 1.0 };
const ROWWISE: Optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
const ADAM: Optimizer = Optimizer::Adam { lr: 0.01, beta1: 0.9, beta2: 0.999, eps: 1e-8 };

fn spec(dim: u32, optimizer: Optimizer, storage: Storage) -> TableSpec {
    TableSpec { storage, ..TableSpec::new(dim, optimizer, Init::Uniform { low: -1.0, high: 1.0 }, 3) }
}

fn with_table(mut rows: Rows, spec: TableSpec) -> Rows {
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    rows
}

fn section(action: Action, ids: &[u64], row: &[f32]) -> Vec<u8> {
    let header = action.header(TABLE, row.len() as u32, ids.len() as u32);
    [&header, bytemuck::cast_slice(ids), &bytemuck::cast_slice(row).repeat(ids.len())[..]].concat()
}

fn floats(words: &[[u8; 4]]) -> Vec<f32> {
    words.iter().map(|word| f32::from_le_bytes(*word)).collect()
}

fn pull(rows: &Rows, ids: &[u64]) -> Vec<f32> {
    floats(rows.gather(&section(Action::Update, ids, &[])).as_chunks().0)
}

fn whole_rows(rows: &Rows) -> Vec<f32> {
    floats(Page::parse(&rows.scan(Cursor { table: TABLE, hash: 0 }, 1 << 20)).unwrap().rows.values)
}

#[test]
fn steps_far_below_the_precision_add_up_and_weights_round_independently() {
    let (ids, mut rows) = (Vec::from_iter(0..16), with_table(Rows::new(1), spec(64, SGD, Storage::Float16)));
    rows.apply(1, &section(Action::Assign, &ids, &[1.0; 64]));
    // Each step is a hundredth of the distance to the next float16.
    let push = section(Action::Update, &ids, &[-0.01 / 1024.0; 64]);
    (2..5002).for_each(|index| rows.apply(index, &push));

    let moves: Vec<_> = pull(&rows, &ids).iter().map(|weight| (weight - 1.0) * 1024.0 - 50.0).collect();
    let moment = |lag: usize| moves.iter().zip(&moves[lag..]).map(|(a, b)| a * b).sum::<f32>() / 1024.0;
    assert!((moves.iter().sum::<f32>() / 1024.0).abs() < 1.0);
    // Those of a binomial distribution, with nothing in common between columns or rows.
    assert!((40.0..60.0).contains(&moment(0)), "{}", moment(0));
    assert!([1, 2, 64].iter().all(|lag| moment(*lag).abs() < 7.0));
}

#[test]
fn weights_follow_those_of_float32_and_the_state_is_the_same() {
    for optimizer in [SGD, ROWWISE, ADAM] {
        let [narrow, wide] = [Storage::Float16, Storage::Float32].map(|storage| {
            let mut rows = with_table(Rows::new(1), spec(5, optimizer, storage));
            let push = section(Action::Update, &[7], &[0.01, -0.02, 0.0, 1e-9, 0.003]);
            (1..=20).for_each(|index| rows.apply(index, &push));
            whole_rows(&rows)
        });
        assert!(narrow[..5].iter().zip(&wide).all(|(narrow, wide)| (narrow - wide).abs() < 0.01));
        assert_ne!(narrow[..5], wide[..5]);
        assert_eq!(narrow[5..], wide[5..]);
    }
}

#[test]
fn a_row_starts_as_it_was_pulled_before_it_existed() {
    let mut rows = with_table(Rows::new(1), spec(33, SGD, Storage::Float16));
    let before = pull(&rows, &[4]);
    rows.apply(1, &section(Action::Update, &[4], &[0.0; 33]));
    assert_eq!((rows.row_counts(), pull(&rows, &[4])), (vec![(TABLE, 1)], before));
}

#[test]
fn a_copy_under_writes_and_an_import_of_an_export_equal_their_source() {
    for state in [StateStorage::Float32, StateStorage::Bfloat16] {
        copy_and_import(TableSpec { expire_after_s: Some(9), state, ..spec(3, ADAM, Storage::Float16) });
    }
}

fn copy_and_import(spec: TableSpec) {
    let (mut source, mut copy) = (with_table(Rows::new(1), spec), with_table(Rows::hollow(1), spec));
    let push = section(Action::Update, &Vec::from_iter(0..300), &[0.1, -0.2, 0.3]);
    let (mut from, mut index) = (Cursor::START, 1);
    source.apply(index, &push);
    while from != Cursor::END {
        let piece = source.cut(from, index, 1000);
        copy.install(&piece).unwrap();
        (from, index) = (piece.to, index + 1);
        [&mut source, &mut copy].into_iter().for_each(|rows| rows.apply(index, &push));
    }
    let mut imported = with_table(Rows::new(1), spec);
    imported.apply(1, &source.scan(Cursor { table: TABLE, hash: 0 }, 1 << 20)[8..]);
    assert_eq!([&copy, &imported].map(|rows| rows.digest(Cursor::START)), [source.digest(Cursor::START); 2]);
}

#[test]
fn a_piece_with_an_infinite_weight_or_of_another_storage_is_refused() {
    let mut source = with_table(Rows::new(1), spec(2, SGD, Storage::Float16));
    source.apply(1, &section(Action::Assign, &[1], &[1e9, 1.0]));
    assert_eq!(pull(&source, &[1]), [65504.0, 1.0]);
    let piece = source.cut(Cursor::START, 1, 100);
    let infinite = [&piece.rows[..8], &[0x00, 0x7c], &piece.rows[10..]].concat().into();
    assert!(Rows::hollow(1).install(&Piece { rows: infinite, ..piece.clone() }).is_err());
    assert!(with_table(Rows::hollow(1), spec(2, SGD, Storage::Float32)).install(&piece).is_err());
    Rows::hollow(1).install(&piece).unwrap();
}

#[test]
fn a_row_of_64_takes_at_most_175_bytes_and_300_as_float32() {
    for (storage, max_bytes) in [(Storage::Float16, 175), (Storage::Float32, 300)] {
        let mut rows = with_table(Rows::new(1), spec(64, ROWWISE, storage));
        // The index is emptiest just after it has doubled, which it does on the way.
        for first in (0..1_000_000).step_by(10_000) {
            rows.apply(1, &section(Action::Assign, &Vec::from_iter(first..first + 10_000), &[0.5; 64]));
            let bytes = rows.memory_bytes() / (first + 10_000);
            assert!(first < 700_000 || bytes <= max_bytes, "{storage}: {bytes} at {first}");
        }
    }
}

/// The whole rows of a table with bfloat16 state and of one without, after the same steps.
fn train(optimizer: Optimizer, steps: u64, gradient: impl Fn(u64) -> f32) -> [Vec<f32>; 2] {
    [StateStorage::Bfloat16, StateStorage::Float32].map(|state| {
        let spec = TableSpec { state, ..TableSpec::new(COLUMNS as u32, optimizer, Init::Zeros, 0) };
        let mut rows = with_table(Rows::new(1), spec);
        for index in 1..=steps {
            let row = Vec::from_iter((0..COLUMNS as u64).map(|at| gradient(mix(index << 16 | at))));
            rows.apply(index, &section(Action::Update, &[7], &row));
        }
        whole_rows(&rows)
    })
}

/// The mean and the deviation of the ratios in the `nth` run of two whole rows.
fn ratios([narrow, wide]: &[Vec<f32>; 2], nth: usize) -> (f32, f32) {
    let ratios = (nth * COLUMNS..).take(COLUMNS).map(|at| narrow[at] / wide[at]);
    let mean = ratios.clone().sum::<f32>() / COLUMNS as f32;
    (mean, (ratios.map(|it| (it - mean) * (it - mean)).sum::<f32>() / COLUMNS as f32).sqrt())
}

#[test]
fn bfloat16_sums_neither_stall_nor_underflow_and_the_weights_follow_those_of_float32() {
    let tiny = 1e-20;
    for (optimizer, squares) in [
        (Optimizer::Adagrad { lr: 0.1, eps: tiny, decay: 1.0 }, 1),
        (Optimizer::Adagrad { lr: 0.1, eps: tiny, decay: 0.999 }, 1),
        (Optimizer::Adam { lr: 0.1, beta1: 0.9, beta2: 0.999, eps: tiny }, 2),
        (Optimizer::Ftrl { lr: 0.1, beta: tiny, l1: 0.0, l2: 0.0 }, 2),
    ] {
        for size in [1e-12, 1.0, 1e6] {
            let rows = train(optimizer, 20_000, |draw| size * (0.5 + draw as i32 as f32 / 2e9));
            let (weights, sums) = (ratios(&rows, 0), ratios(&rows, squares));
            println!("{optimizer:?}, gradients of {size}: weights {weights:?}, sums {sums:?}");
            assert!((sums.0 - 1.0).abs() < 0.01 && (0.001..0.07).contains(&sums.1));
            assert!((weights.0 - 1.0).abs() < 0.005 && weights.1 < 0.025);
        }
    }
}

#[test]
fn ftrl_with_bfloat16_state_zeroes_the_same_weights() {
    let ftrl = Optimizer::Ftrl { lr: 0.1, beta: 1.0, l1: 20.0, l2: 0.1 };
    let [narrow, wide] = train(ftrl, 2000, |draw| draw as i32 as f32 / 2e9);
    let count = |test: &dyn Fn(usize) -> bool| (0..COLUMNS).filter(|at| test(*at)).count();
    assert!((COLUMNS / 3..2 * COLUMNS / 3).contains(&count(&|at| wide[at] == 0.0)));
    assert!(count(&|at| (narrow[at] == 0.0) != (wide[at] == 0.0)) < COLUMNS / 25);
}

#[test]
fn bfloat16_state_is_assigned_to_the_nearest_and_must_be_sound_in_a_piece() {
    let wide = spec(3, Optimizer::Adagrad { lr: 0.1, eps: 1e-8, decay: 1.0 }, Storage::Float32);
    let narrow = TableSpec { state: StateStorage::Bfloat16, initial_accumulator: 0.1, ..wide };
    let mut rows = with_table(Rows::new(1), narrow);
    rows.apply(1, &section(Action::Assign, &[1], &[0.1, 0.1, 0.1, 257.0, 257.1, f32::MAX]));
    assert_eq!(whole_rows(&rows), [0.1, 0.1, 0.1, 256.0, 258.0, f32::from_bits(0x7f7f_0000)]);
    rows.apply(2, &section(Action::Assign, &[1], &[0.1; 3]));
    assert_eq!(whole_rows(&rows)[3..], [205.0 / 2048.0; 3]);

    let piece = rows.cut(Cursor::START, 2, 100);
    for unsound in [f32::INFINITY, f32::NAN, -1.0] {
        let rows = [&piece.rows[..24], &unsound.to_le_bytes()[2..], &piece.rows[26..]].concat().into();
        assert!(Rows::hollow(1).install(&Piece { rows, ..piece.clone() }).is_err());
    }
    assert!(with_table(Rows::hollow(1), wide).install(&piece).is_err());
    with_table(Rows::hollow(1), narrow).install(&piece).unwrap();
}
