//! What a push does to FTRL's assigned weights depends on its bytes alone, so an old log replays as it was first applied.

use embedps_table::batch::{self, Action};
use embedps_table::{Cursor, Init, Optimizer, Rows, Table, TableId, TableSet, TableSpec};

#[test]
fn only_a_push_that_asks_for_it_refits_the_state() {
    let optimizer = Optimizer::Ftrl { lr: 0.5, beta: 1.0, l1: 0.0, l2: 0.0 };
    let table = Table::new(TableId(1), "t".into(), TableSpec::new(1, optimizer, Init::Zeros, 0));
    let section = |header: [u8; 16], value: f32| [&header[..], &[7; 8], &value.to_le_bytes()].concat();
    let weight_after = |push: Vec<u8>| {
        let mut rows = Rows::new(7);
        rows.set_tables(&TableSet { version: 1, tables: vec![table.clone()] });
        rows.apply(1, &section(Action::Assign.header(table.id, 1, 1), 3.0));
        rows.apply(2, &push);
        let page = rows.scan(Cursor { table: table.id, hash: 0 }, 1000);
        f32::from_le_bytes(batch::Page::parse(&page).unwrap().rows.values[0])
    };
    assert_eq!(weight_after(section(batch::header(table.id, 1, 1), 1.0)), 1.25);
    assert_eq!(weight_after(section(batch::gradient_header(&table, 1, false), 1.0)), 2.75);
    let scheduled = [section(batch::gradient_header(&table, 1, true), 1.0), 2f32.to_le_bytes().into()];
    assert_eq!(weight_after(scheduled.concat()), 2.5);
}
