//! A section names its own wire form, and keys may ask which IDs have no row.

use embedps_table::batch::{ABSENT, gradient_header, keys_header};
use embedps_table::*;

const WIRES: [Wire; 3] = [Wire::Float32, Wire::Bfloat16, Wire::Int8];

fn table(wire: Wire) -> Table {
    let spec = TableSpec { wire, ..TableSpec::new(2, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0) };
    Table::new(TableId(1), "t".into(), spec)
}

fn packed(wire: Wire, row: [f32; 2]) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire.pack(&row, &mut bytes);
    bytes
}

#[test]
fn a_worker_keeps_its_wire_whatever_the_table_has() {
    for (theirs, ours) in WIRES.into_iter().flat_map(|theirs| WIRES.map(|ours| (theirs, ours))) {
        let mut rows = Rows::new(1);
        rows.change_tables(
            0,
            &TableChanges { version: 1, defined: vec![table(theirs)], dropped: Vec::new() },
        );
        let header = gradient_header(&table(ours), 1, false);
        rows.apply(1, &[&header[..], &7u64.to_le_bytes(), &packed(ours, [127.0, -3.0])].concat());

        let read = |is_lookup| {
            let header = keys_header(&table(ours), 2, is_lookup);
            rows.gather(&[&header[..], &7u64.to_le_bytes(), &8u64.to_le_bytes()].concat())
        };
        let row = packed(ours, [-127.0, 3.0]);
        assert_eq!(read(false), [row.clone(), packed(ours, [0.0; 2])].concat());
        assert_eq!(read(true), [&row[..], &ABSENT, &vec![0; row.len() - ABSENT.len()]].concat());
    }
}
