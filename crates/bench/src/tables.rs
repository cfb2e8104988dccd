//! The tables under load. They keep their names and IDs from run to run, so that one preload serves them all.

use embedps_table::{Init, Optimizer, TableSpec, Wire};

use crate::options::{Model, Workload};

/// Floats in a row of the standard table.
pub(crate) const DIM: usize = 64;

/// Of tables of mixed widths, in turn. Their mean is near the standard width, so their steps move about as many bytes an ID.
const WIDTHS: [u32; 9] = [64, 4, 128, 16, 32, 256, 8, 48, 20];
const MANY: usize = 4 * WIDTHS.len();

pub(crate) struct Definition {
    pub(crate) name: String,
    pub(crate) spec: TableSpec,
    pub(crate) rows: u64,
}

/// The tables that share so many rows. In `many-tables`, the nth has an nth as many rows as the first.
pub(crate) fn definitions(workload: Workload, model: Model, rows: u64, wire: Wire) -> Vec<Definition> {
    let name = if wire == Wire::Float32 { format!("bench-{rows}") } else { format!("bench-{rows}-{wire}") };
    let spec = |dim| {
        let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
        TableSpec { wire, ..TableSpec::new(dim, optimizer, Init::Uniform { low: -0.01, high: 0.01 }, 0) }
    };
    let is_unequal = workload == Workload::ManyTables;
    let count = model.tables.map_or(if is_unequal { MANY } else { 1 }, |count| count as usize);
    if count == 1 {
        return vec![Definition { name, spec: spec(DIM as u32), rows }];
    }
    let (kind, widths) =
        if is_unequal || model.mixed_widths { ("mixed", &WIDTHS[..]) } else { ("alike", &[DIM as u32][..]) };
    let share = |nth: usize| if is_unequal { 1.0 / nth as f64 } else { 1.0 };
    let first_rows = rows as f64 / (1..=count).map(share).sum::<f64>();
    let define = |(nth, dim): (usize, &u32)| Definition {
        name: format!("{name}-{kind}-{nth}-of-{count}"),
        spec: spec(*dim),
        rows: (first_rows * share(nth)).ceil() as u64,
    };
    (1..=count).zip(widths.iter().cycle()).map(define).collect()
}
