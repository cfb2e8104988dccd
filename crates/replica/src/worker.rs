use embedps_table::Rows;

use crate::disk::Ticket;
use crate::{RowJob, RowResult};

/// Holds one shard's rows and runs its [`RowJob`]s.
pub struct RowWorker {
    rows: Rows,
}

impl Default for RowWorker {
    fn default() -> Self {
        Self { rows: Rows::hollow(0) }
    }
}

impl RowWorker {
    /// Runs the next job. Its result, if it has one, goes to [`crate::Node::handle_rows`].
    pub fn run(&mut self, job: RowJob) -> Option<(Ticket, RowResult)> {
        let rows = &mut self.rows;
        Some(match job {
            RowJob::Reset { seed, whole } => {
                *rows = if whole { Rows::new(seed) } else { Rows::hollow(seed) };
                return None;
            }
            RowJob::Tables(tables) => {
                rows.set_tables(&tables);
                return None;
            }
            RowJob::ChangeTables { ticket, changes } => {
                rows.change_tables(&changes);
                (ticket, RowResult::Applied)
            }
            RowJob::Age(age_s) => {
                rows.set_age(age_s);
                return None;
            }
            RowJob::Sweep { ticket, index, sweep } => {
                rows.sweep(index, &sweep);
                (ticket, RowResult::Applied)
            }
            RowJob::Scan { ticket, from, max_bytes } => {
                (ticket, RowResult::Gathered(rows.scan(from, max_bytes)))
            }
            RowJob::Apply { ticket, index, batch } => {
                rows.apply(index, &batch);
                (ticket, RowResult::Applied)
            }
            RowJob::Gather { ticket, keys } => (ticket, RowResult::Gathered(rows.gather(&keys))),
            RowJob::Cut { ticket, from, stamp, max_bytes } => {
                (ticket, RowResult::Cut(rows.cut(from, stamp, max_bytes)))
            }
            RowJob::Install { ticket, piece } => {
                (ticket, RowResult::Installed { sound: rows.install(&piece).is_ok() })
            }
            RowJob::Digest { ticket, from } => (ticket, RowResult::Digest(rows.digest(from))),
            RowJob::Measure { ticket } => {
                (ticket, RowResult::Measured { bytes: rows.memory_bytes(), rows: rows.row_counts() })
            }
        })
    }
}
