//! Runs the jobs that a replica hands to its rows, wherever the driver has a thread for them.

use bytes::Bytes;
use embedps_table::{Census, Pass, Rows, Striping};

use crate::disk::Ticket;
use crate::{RowJob, RowResult};

/// Holds one shard's rows and runs its [`RowJob`]s.
pub struct RowWorker {
    rows: Rows,
    striping: Striping,
}

/// A job that has begun. Each stripe must be visited by the jobs in the order in which they began.
pub struct BegunJob(Rest);

enum Rest {
    Apply(Ticket, Pass<Bytes>),
    Gather(Ticket, Pass<Bytes>),
    Nothing(Option<(Ticket, RowResult)>),
}

impl RowJob {
    /// Whether it may begin while earlier jobs have stripes left to visit.
    pub fn may_overlap(&self) -> bool {
        matches!(self, Self::Apply { .. } | Self::Gather { .. })
    }
}

impl BegunJob {
    /// One that has been [run](RowWorker::run), with this result.
    pub fn done(result: Option<(Ticket, RowResult)>) -> Self {
        Self(Rest::Nothing(result))
    }

    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        match &self.0 {
            Rest::Apply(_, pass) | Rest::Gather(_, pass) => pass.unvisited(),
            Rest::Nothing(_) => 0,
        }
    }

    /// Does its work in one of those.
    pub fn visit(&mut self, stripe: usize) {
        if let Rest::Apply(_, pass) | Rest::Gather(_, pass) = &mut self.0 {
            pass.visit(stripe);
        }
    }

    /// Does what is left. Its result, if it has one, goes to [`crate::Node::handle_rows`], after those of earlier jobs.
    pub fn finish(self) -> Option<(Ticket, RowResult)> {
        match self.0 {
            Rest::Apply(ticket, pass) => {
                pass.finish();
                Some((ticket, RowResult::Applied))
            }
            Rest::Gather(ticket, pass) => Some((ticket, RowResult::Gathered(pass.finish()))),
            Rest::Nothing(result) => result,
        }
    }
}

impl Default for RowWorker {
    fn default() -> Self {
        Self::new(Striping::NONE)
    }
}

impl RowWorker {
    /// With no rows, until a job resets them.
    pub fn new(striping: Striping) -> Self {
        Self { rows: Rows::hollow(0), striping }
    }

    /// Runs the next job from its beginning to its end, in all stripes at once. No earlier one has a stripe left.
    pub fn run(&mut self, job: RowJob) -> Option<(Ticket, RowResult)> {
        match job {
            RowJob::Apply { ticket, index, batch } => {
                self.rows.apply(index, &batch);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Gather { ticket, keys } => Some((ticket, RowResult::Gathered(self.rows.gather(&keys)))),
            other => self.begin(other).finish(),
        }
    }

    /// Begins the next job. Unless it [may overlap](RowJob::may_overlap), no earlier one has a stripe left.
    pub fn begin(&mut self, job: RowJob) -> BegunJob {
        let rows = &mut self.rows;
        let result = match job {
            RowJob::Apply { ticket, index, batch } => {
                return BegunJob(Rest::Apply(ticket, rows.begin_apply(index, batch)));
            }
            RowJob::Gather { ticket, keys } => {
                return BegunJob(Rest::Gather(ticket, rows.begin_gather(keys)));
            }
            RowJob::Reset { seed, portion, whole } => {
                let empty = if whole { Rows::new(seed) } else { Rows::hollow(seed) };
                *rows = empty.striped(self.striping).with_portion(portion);
                None
            }
            RowJob::Tables(tables) => {
                rows.set_tables(&tables);
                None
            }
            RowJob::ChangeTables { ticket, index, changes } => {
                rows.change_tables(index, &changes);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Age(age_s) => {
                rows.set_age(age_s);
                None
            }
            RowJob::Sweep { ticket, index, sweep } => {
                rows.sweep(index, &sweep);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Scan { ticket, from, frozen_at: None, max_bytes } => {
                Some((ticket, RowResult::Gathered(rows.scan(from, max_bytes))))
            }
            RowJob::Changes { ticket, claim, query } => {
                let page = rows.changes(&query, claim.claim.position.index);
                Some((ticket, RowResult::Changes(claim, page.map(Box::new))))
            }
            RowJob::LimitChanges(max_bytes) => {
                rows.limit_changes(max_bytes);
                None
            }
            RowJob::Scan { ticket, frozen_at: Some(index), .. } if rows.lost_cuts().contains(&index) => {
                Some((ticket, RowResult::CutLost))
            }
            RowJob::Scan { ticket, from, frozen_at: Some(index), max_bytes } => {
                Some((ticket, RowResult::Gathered(rows.scan_frozen(index, from, max_bytes))))
            }
            RowJob::Freeze { index, tables, room } => {
                rows.freeze(index, &tables, room);
                None
            }
            RowJob::Thaw { index, to } => {
                rows.thaw(index, to);
                None
            }
            RowJob::Cut { ticket, from, stamp, max_bytes } => {
                Some((ticket, RowResult::Cut(rows.cut(from, stamp, max_bytes))))
            }
            RowJob::Install { ticket, piece } => {
                Some((ticket, RowResult::Installed { sound: rows.install(&piece).is_ok() }))
            }
            RowJob::Digest { ticket, from } => Some((ticket, RowResult::Digest(rows.digest(from)))),
            RowJob::ListFilled { ticket } => Some((ticket, RowResult::Filled(rows.filled_tables()))),
            RowJob::Weigh { ticket, batch, node_bytes } => {
                Some((ticket, RowResult::Weighed(rows.weigh(&batch, node_bytes))))
            }
            RowJob::Measure { ticket, node_bytes } => {
                rows.collect_evicted();
                let Census { bytes, staged_bytes, largest_crowd, tables } = rows.census(node_bytes);
                Some((
                    ticket,
                    RowResult::Measured {
                        bytes,
                        largest_crowd,
                        staged_bytes,
                        change_bytes: rows.change_bytes(),
                        tables,
                        frozen_bytes: rows.frozen_bytes(),
                        lost_cuts: rows.lost_cuts(),
                    },
                ))
            }
        };
        BegunJob(Rest::Nothing(result))
    }
}
