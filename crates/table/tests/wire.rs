//! What packing may lose, and that a shard does with packed gradients what it would do with them unpacked.

use bytemuck::cast_slice;
use embedps_table::batch::{header, sections};
use embedps_table::cpu::vectorized;
use embedps_table::*;
use proptest::collection::vec;
use proptest::prelude::*;

const TABLE: TableId = TableId(1);

fn pack(wire: Wire, row: &[f32]) -> Vec<u8> {
    let mut packed = Vec::new();
    wire.pack(row, &mut packed);
    packed
}

fn unpack(wire: Wire, packed: &[u8], dim: usize) -> Vec<f32> {
    let mut row = vec![f32::NAN; dim];
    wire.unpack(packed.as_chunks().0, &mut row, |value| value);
    row
}

fn spec(wire: Wire, dim: usize) -> TableSpec {
    let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
    TableSpec { wire, ..TableSpec::new(dim as u32, optimizer, Init::Uniform { low: -1.0, high: 1.0 }, 3) }
}

fn with_table(mut rows: Rows, spec: TableSpec) -> Rows {
    rows.set_tables(&TableSet { version: 1, tables: vec![Table::new(TABLE, "t".into(), spec)] });
    rows
}

fn section(ids: &[u64], values: &[u8]) -> Vec<u8> {
    let words = values.len() / 4 / ids.len();
    [&header(TABLE, words as u32, ids.len() as u32), cast_slice(ids), values].concat()
}

fn wires() -> impl Strategy<Value = Wire> {
    prop_oneof![Just(Wire::Float32), Just(Wire::Bfloat16), Just(Wire::Int8)]
}

fn rows() -> impl Strategy<Value = Vec<f32>> {
    let any_bits = any::<u32>().prop_map(f32::from_bits).prop_filter("finite", |value| value.is_finite());
    let extremes = prop_oneof![any_bits, Just(0.0), Just(f32::MAX), Just(f32::MIN), Just(f32::from_bits(1))];
    prop_oneof![vec(-2.0..2.0f32, 1..200), vec(-1e-30..1e-30f32, 1..9), vec(extremes, 1..5)]
}

proptest! {
    #[test]
    fn a_value_comes_back_near_itself_and_the_same_with_wide_vectors(wire in wires(), row in rows()) {
        let packed = pack(wire, &row);
        let (back, mut wide, mut wide_back) = (unpack(wire, &packed, row.len()), Vec::new(), row.clone());
        vectorized(#[inline(always)] || {
            wire.pack(&row, &mut wide);
            wire.unpack(wide.as_chunks().0, &mut wide_back, |value| value);
        });
        prop_assert_eq!((&packed[..], cast_slice::<_, u32>(&back)), (&wide[..], cast_slice(&wide_back)));

        let (batch, spec) = (section(&[7], &packed), spec(wire, row.len()));
        let section = sections(&batch).next().unwrap().unwrap();
        prop_assert!(section.fits(&spec) && section.is_finite(&spec));
        let largest = row.iter().fold(0.0, |most, value| value.abs().max(most));
        for (value, back) in row.iter().zip(back) {
            let bound = match wire {
                Wire::Float32 => 0.0,
                Wire::Bfloat16 => (value.abs() / 256.0).max(f32::MIN_POSITIVE),
                Wire::Int8 if largest > 0.99 * f32::MAX => largest / 127.0,
                Wire::Int8 => (largest / 253.9).max(f32::MIN_POSITIVE),
            };
            prop_assert!((value - back).abs() <= bound, "{value:e} came back as {back:e}");
        }
    }

    #[test]
    fn no_bytes_that_pass_for_finite_unpack_to_anything_else(
        wire in wires(),
        bytes in vec(prop_oneof![any::<u8>(), Just(0x7f), Just(0x80), Just(0xff), Just(0x7c), Just(0)], 24),
    ) {
        let row_bytes = 4 * wire.words(3) as usize;
        let batch = section(&[1, 2], &bytes[..2 * row_bytes]);
        if sections(&batch).next().unwrap().unwrap().is_finite(&spec(wire, 3)) {
            for packed in bytes.chunks(row_bytes).take(2) {
                prop_assert!(unpack(wire, packed, 3).iter().all(|value| value.is_finite()));
            }
        }
    }

    #[test]
    fn a_shard_and_its_copy_keep_the_float32_rows_of_the_unpacked_gradients(wire in wires(), row in rows()) {
        let (dim, ids) = (row.len(), (0..600).map(|at| mix(at) % 400).collect::<Vec<_>>());
        let packed = ids.iter().map(|id| pack(wire, &row.iter().map(|it| it / (1 + id) as f32).collect::<Vec<_>>()));
        let unpacked: Vec<_> = packed.clone().flat_map(|packed| unpack(wire, &packed, dim)).collect();
        let batch = section(&ids, &packed.flatten().collect::<Vec<_>>());
        let mut exact = with_table(Rows::new(1), spec(Wire::Float32, dim));
        let (mut source, mut copy) = (with_table(Rows::new(1), spec(wire, dim)), with_table(Rows::hollow(1), spec(wire, dim)));
        let mut from = Cursor::START;
        for index in 1.. {
            exact.apply(index, &section(&ids, cast_slice(&unpacked)));
            source.apply(index, &batch);
            copy.apply(index, &batch);
            if from == Cursor::END {
                break;
            }
            let piece = source.cut(from, index, 150 * (12 + 4 * dim));
            copy.install(&piece).unwrap();
            from = piece.to;
        }
        let keys = section(&[ids[0], ids[599], 1000], &[]);
        let weights = exact.gather(&keys);
        let expected: Vec<_> = weights.chunks(4 * dim).flat_map(|it| pack(wire, &unpack(Wire::Float32, it, dim))).collect();
        let scan = |rows: &Rows| rows.scan(Cursor { table: TABLE, hash: 0 }, 1 << 20);
        for rows in [source, copy] {
            prop_assert!(scan(&rows) == scan(&exact));
            prop_assert_eq!(rows.gather(&keys), &expected);
        }
    }
}

/// Logs hold these bytes, so their meaning can never change.
#[test]
fn ties_go_to_even_and_rows_are_padded_with_zeros() {
    let row = [0x3f80_8000, 0x3f81_8000, 0xbf80_8001].map(f32::from_bits);
    assert_eq!(pack(Wire::Bfloat16, &row), [0x80, 0x3f, 0x82, 0x3f, 0x81, 0xbf, 0, 0]);
    let packed = pack(Wire::Int8, &[-254.0, 1.0, 3.0, -3.0, 5.1]);
    assert_eq!(packed, [0, 0, 0, 0x40, 0x81, 0, 2, 0xfe, 3, 0, 0, 0]);
    assert_eq!(unpack(Wire::Int8, &packed, 5), [-254.0, 0.0, 4.0, -4.0, 6.0]);
}
