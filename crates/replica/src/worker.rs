//! Runs the jobs that a replica hands to its rows, wherever the driver has a thread for them.

use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use embedps_table::batch::Page;
use embedps_table::{Census, ChangePage, Cutting, PageDraft, Pass, Rows, Striping};

use crate::disk::Ticket;
use crate::{RowJob, RowResult};

/// Only a shard with several threads cuts so much at once. It takes over a millisecond.
const OVERLAPPING_CUT_BYTES: usize = 2 << 20;

/// Holds one shard's rows and runs its [`RowJob`]s.
pub struct RowWorker {
    rows: Rows,
    striping: Striping,
}

/// A job that has begun. Each stripe must be visited by the jobs in the order in which they began.
pub struct BegunJob(RemainingWork);

enum RemainingWork {
    Apply(Ticket, Pass<Bytes>),
    Gather(Ticket, Pass<Bytes>),
    Cut(Ticket, Box<Mutex<Cutting>>),
    Nothing(Option<(Ticket, RowResult)>),
}

impl RowJob {
    /// Whether it may begin while earlier jobs have stripes left to visit.
    pub fn may_overlap(&self) -> bool {
        matches!(
            self,
            Self::Apply { .. } | Self::Gather { .. } | Self::Cut { max_bytes: OVERLAPPING_CUT_BYTES.., .. }
        )
    }
}

impl BegunJob {
    /// A bit for each stripe that it has yet to visit.
    pub fn unvisited(&self) -> u32 {
        match &self.0 {
            RemainingWork::Apply(_, pass) | RemainingWork::Gather(_, pass) => pass.unvisited(),
            RemainingWork::Cut(_, cutting) => lock(cutting).unvisited(),
            RemainingWork::Nothing(_) => 0,
        }
    }

    /// Those of them that it should visit next.
    pub fn next_stripes(&self) -> u32 {
        if let RemainingWork::Cut(_, cutting) = &self.0 {
            lock(cutting).next_stripes()
        } else {
            self.unvisited()
        }
    }

    /// Whether it can visit several at once. Any call on another waits while it visits one.
    pub fn visits_side_by_side(&self) -> bool {
        !matches!(self.0, RemainingWork::Cut(..))
    }

    /// Does its work in one of those.
    pub fn visit(&self, stripe: usize) {
        match &self.0 {
            RemainingWork::Apply(_, pass) | RemainingWork::Gather(_, pass) => pass.visit(stripe),
            RemainingWork::Cut(_, cutting) => lock(cutting).visit(stripe),
            RemainingWork::Nothing(_) => {}
        }
    }

    /// Does what is left. Its result, if it has one, goes to [`crate::Node::handle_rows`], after those of earlier jobs.
    pub fn finish(self) -> Option<(Ticket, RowResult)> {
        match self.0 {
            RemainingWork::Apply(ticket, pass) => {
                pass.finish();
                Some((ticket, RowResult::Applied))
            }
            RemainingWork::Gather(ticket, pass) => Some((ticket, RowResult::Gathered(pass.finish()))),
            RemainingWork::Cut(ticket, cutting) => {
                Some((ticket, RowResult::Cut(cutting.into_inner().expect("no work on rows panics").finish())))
            }
            RemainingWork::Nothing(result) => result,
        }
    }
}

fn lock(cutting: &Mutex<Cutting>) -> MutexGuard<'_, Cutting> {
    cutting.lock().expect("no work on rows panics")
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

    /// For a simulation to look at.
    pub fn rows(&self) -> &Rows {
        &self.rows
    }

    /// Runs the next job from its beginning to its end, in all stripes at once. No earlier one has a stripe left.
    pub fn run(&mut self, job: RowJob) -> Option<(Ticket, RowResult)> {
        match job {
            RowJob::Apply { ticket, index, batch } => {
                self.rows.apply(index, &batch);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Gather { ticket, keys } => Some((ticket, RowResult::Gathered(self.rows.gather(&keys)))),
            RowJob::Cut { ticket, from, stamp, max_bytes } => {
                Some((ticket, RowResult::Cut(self.rows.cut(from, stamp, max_bytes))))
            }
            other => self.begin(other).finish(),
        }
    }

    /// Begins the next job. Unless it [may overlap](RowJob::may_overlap), no earlier one has a stripe left.
    pub fn begin(&mut self, job: RowJob) -> BegunJob {
        let rows = &mut self.rows;
        let result = match job {
            RowJob::Apply { ticket, index, batch } => {
                return BegunJob(RemainingWork::Apply(ticket, rows.begin_apply(index, batch)));
            }
            RowJob::Gather { ticket, keys } => {
                return BegunJob(RemainingWork::Gather(ticket, rows.begin_gather(keys)));
            }
            RowJob::Cut { ticket, from, stamp, max_bytes } => {
                return BegunJob(RemainingWork::Cut(
                    ticket,
                    Box::new(rows.begin_cut(from, stamp, max_bytes).into()),
                ));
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
            RowJob::ChangeTables { ticket, index, changes, spares_rows } => {
                if spares_rows {
                    rows.change_tables_sparing(index, &changes);
                } else {
                    rows.change_tables(index, &changes);
                }
                Some((ticket, RowResult::Applied))
            }
            RowJob::Age(age_s) => {
                rows.set_age(age_s);
                None
            }
            RowJob::Shrink { ticket, index, table, step } => {
                rows.shrink(index, table, step);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Sweep { ticket, index, sweep, grace } => {
                rows.sweep_with_grace(index, &sweep, &grace);
                Some((ticket, RowResult::Applied))
            }
            RowJob::Scan { ticket, from, then, frozen_at: None, max_bytes } => {
                let pages =
                    Page::join(from, &then, max_bytes, |from, left_bytes| rows.scan(from, left_bytes));
                Some((ticket, RowResult::Gathered(pages)))
            }
            RowJob::Changes { ticket, claim, queries, max_bytes } => {
                let pages = ChangePage::join(queries, max_bytes, |query| {
                    rows.changes(query, claim.claim.position.index)
                });
                Some((ticket, RowResult::Changes(claim, pages)))
            }
            RowJob::LimitChanges(max_bytes) => {
                rows.limit_changes(max_bytes);
                None
            }
            RowJob::Scan { ticket, from, then, frozen_at: Some(index), max_bytes } => {
                let read = |from, left_bytes| rows.scan_frozen(index, from, left_bytes);
                let drafts = PageDraft::join(from, &then, max_bytes, read);
                Some((ticket, drafts.map_or_else(RowResult::CutLost, RowResult::Drafted)))
            }
            RowJob::Freeze { index, tables, reprieves, spool } => {
                rows.freeze(index, &tables, spool);
                rows.reprieve(index, reprieves);
                None
            }
            RowJob::Thaw { index, to } => {
                rows.thaw(index, to);
                None
            }
            RowJob::Install { ticket, piece } => {
                Some((ticket, RowResult::Installed { sound: rows.install(&piece).is_ok() }))
            }
            RowJob::Split(job) => job.run(rows),
            RowJob::Digest { ticket, from } => Some((ticket, RowResult::Digest(rows.digest(from)))),
            RowJob::ListRows { ticket } => Some((ticket, RowResult::Listed(rows.manifest()))),
            RowJob::Weigh { ticket, batch, node_bytes } => {
                Some((ticket, RowResult::Weighed(rows.weigh(&batch, node_bytes))))
            }
            RowJob::Measure { ticket, node_bytes } => {
                rows.collect_evicted();
                let has_chores = rows.do_chore();
                let Census { bytes, staged_bytes, largest_crowd, ceded_rows, tables } =
                    rows.census(node_bytes);
                Some((
                    ticket,
                    RowResult::Measured {
                        bytes,
                        largest_crowd,
                        ceded_rows,
                        staged_bytes,
                        has_chores,
                        change_bytes: rows.change_bytes(),
                        tables,
                    },
                ))
            }
        };
        BegunJob(RemainingWork::Nothing(result))
    }
}
