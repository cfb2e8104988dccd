//! The tables under load. They keep their names and IDs from run to run, so that one preload serves them all.

use embedps_table::{Init, Optimizer, TableSpec, Wire};

use crate::options::Workload;

/// Floats in a row of the standard table.
pub(crate) const DIM: usize = 64;

/// Of `many-tables`, in turn. Their mean is near the standard width, so its steps move about as many bytes an ID.
const WIDTHS: [u32; 9] = [64, 4, 128, 16, 32, 256, 8, 48, 20];
const MANY: usize = 4 * WIDTHS.len();

pub(crate) struct Definition {
    pub(crate) name: String,
    pub(crate) spec: TableSpec,
    pub(crate) rows: u64,
}

/// The tables that share so many rows. Where there are many, the nth has an nth as many rows as the first.
pub(crate) fn definitions(workload: Workload, rows: u64, wire: Wire) -> Vec<Definition> {
    let name = if wire == Wire::Float32 { format!("bench-{rows}") } else { format!("bench-{rows}-{wire}") };
    let spec = |dim| {
        let optimizer = Optimizer::RowwiseAdagrad { lr: 0.05, eps: 1e-8 };
        TableSpec { wire, ..TableSpec::new(dim, optimizer, Init::Uniform { low: -0.01, high: 0.01 }, 0) }
    };
    if workload != Workload::ManyTables {
        return vec![Definition { name, spec: spec(DIM as u32), rows }];
    }
    let first_rows = rows as f64 / (1..=MANY).map(|nth| 1.0 / nth as f64).sum::<f64>();
    let define = |(nth, dim): (usize, u32)| Definition {
        name: format!("{name}-table-{nth}"),
        spec: spec(dim),
        rows: (first_rows / nth as f64).ceil() as u64,
    };
    (1..=MANY).zip(WIDTHS.into_iter().cycle()).map(define).collect()
}
