//! No batch and no piece makes a shard's rows panic, and a piece that is refused changes nothing.

use bytes::Bytes;
use embedps_table::{Cursor, Init, Optimizer, Rows, Table, TableId, TableSet, TableSpec, batch};

use crate::dice::Dice;
use crate::forge::{forge, mutate};

pub(crate) const SPEC: TableSpec = TableSpec::new(
    3,
    Optimizer::RowwiseAdagrad { lr: 0.1, eps: 1e-8 },
    Init::Uniform { low: -1.0, high: 1.0 },
    1,
);

/// A sound batch. With `dim` 0 it is the keys of a pull.
pub(crate) fn sound_batch(dice: &mut Dice, table: TableId, dim: u32) -> Bytes {
    let (first, count) = (u64::from(dice.byte()), 1 + dice.below(8) as u32);
    let ids = (first..first + u64::from(count)).flat_map(u64::to_le_bytes);
    let values = (0..count * dim).flat_map(|nth| (nth as f32).to_le_bytes());
    batch::header(table, dim, count).into_iter().chain(ids).chain(values).collect()
}

/// Pushes to a shard and copies it, with harm done to some of the batches and pieces.
pub fn attack_rows(input: &[u8]) {
    let dice = &mut Dice::new(input);
    let table = |id| Table::new(TableId(id), id.to_string(), SPEC);
    let tables = TableSet { version: 2, tables: vec![table(1), table(2)] };
    let (mut source, mut copy) = (Rows::new(7), Rows::hollow(7));
    source.set_tables(&tables);
    copy.set_tables(&tables);
    let mut next = Cursor::START;
    for index in 1..=64 {
        let (table, dim) = (TableId(1 + dice.below(2) as u64), [SPEC.dim, 0][dice.below(2)]);
        let mut bytes = sound_batch(dice, table, dim);
        match dice.below(16) {
            0..=4 => {}
            5..=8 => bytes = dice.harm(&bytes),
            9 => bytes = Bytes::copy_from_slice(input),
            10 => forge(dice).into_iter().for_each(|tables| copy.set_tables(&tables)),
            11 => forge(dice).into_iter().for_each(|from| _ = (source.digest(from), source.cut(from, 0, 0))),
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
