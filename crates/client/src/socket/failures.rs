//! Who has yet to be told of a push that has failed.
//!
//! A flush reports every failure that no flush has reported yet. The flushes that were waiting meanwhile report it too, and
//! so does the next flush of whoever made the push. So no caller's flush hides a failure from another.
//!
//! A program may never flush, so the maker's next pull or push tells it too, once, unless it has seen the push's handle.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use embedps_protocol::ShardId;
use embedps_table::{Table, TableId};

use crate::{CallId, Outcome, PushReport};

/// Beyond so many, failures are merged, which loses only which shards belong to which push.
const MAX_FAILURES: usize = 1024;

/// One of several that share a client, such as a thread. Clones are the same caller, and nothing is kept for it once all
/// are dropped.
#[derive(Clone, Default)]
pub struct Caller(Arc<()>);

/// Whether the program has learnt a push's outcome other than by a flush. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Seen(Arc<AtomicBool>);

impl Seen {
    pub(super) fn mark(&self) {
        self.0.store(true, Relaxed);
    }
}

/// It keeps none of them alive.
#[derive(Clone, Default)]
pub(super) struct Callers(Vec<Weak<()>>);

impl Callers {
    pub(super) fn new(callers: &[Caller]) -> Self {
        Self(callers.iter().map(|caller| Arc::downgrade(&caller.0)).collect())
    }

    fn has(&self, caller: &Weak<()>) -> bool {
        self.0.iter().any(|it| it.ptr_eq(caller))
    }

    fn add(&mut self, others: &Self) {
        self.remove(others);
        self.0.extend(others.0.iter().cloned());
    }

    /// Those that are gone go too. Says whether any of the others was among them.
    fn remove(&mut self, others: &Self) -> bool {
        let had = self.0.iter().any(|it| others.has(it));
        self.0.retain(|it| it.strong_count() > 0 && !others.has(it));
        had
    }
}

#[derive(Default)]
pub(super) struct Failures {
    /// The oldest first.
    kept: Vec<Failure>,
    /// Those that have begun a flush, and have not seen it through.
    flushing: Callers,
    /// Of the restored tables that have been pushed to. Any other table is its own.
    origins: BTreeMap<TableId, TableId>,
}

struct Failure {
    /// Unless it stands for several.
    call: Option<CallId>,
    report: PushReport,
    is_reported: bool,
    untold: Callers,
    /// A push that was given up has none, since whoever gave it up tells its maker.
    seen: Option<Seen>,
    /// Those whose next call has failed for it. That error may have ended them, with nobody else the wiser.
    shown_to: Option<Callers>,
}

impl Failure {
    fn is_seen(&self) -> Option<bool> {
        self.seen.as_ref().map(|seen| seen.0.load(Relaxed))
    }

    /// Once its makers are gone, it is for whoever comes first.
    fn is_for(&self, callers: &Callers) -> bool {
        let is_orphan = !self.is_reported && self.untold.0.iter().all(|it| it.strong_count() == 0);
        is_orphan || self.untold.0.iter().any(|it| callers.has(it))
    }

    fn absorb(&mut self, other: Self) {
        self.seen = match [self.is_seen(), other.is_seen()] {
            [Some(true), Some(true)] => other.seen,
            // A look at one handle must not hide the other failure.
            both => both.contains(&Some(false)).then(Seen::default),
        };
        (self.call, self.is_reported) = (None, self.is_reported && other.is_reported);
        self.untold.add(&other.untold);
        self.shown_to = self.shown_to.take().or(other.shown_to);
        let PushReport { shards, halted, batch } = &mut self.report;
        // A resume answers for a failed batch, and must not hide other failures with it.
        match (batch.as_mut(), other.report.batch) {
            (Some(batch), Some(other)) => {
                batch.tables.extend(other.tables);
                batch.tables.sort_unstable();
                batch.tables.dedup_by_key(|(table, _)| *table);
            }
            _ => *batch = None,
        }
        // A reason may name a row or a size, so there is no end to them. One of each kind will do for a shard.
        let kind = |(shard, outcome): &(ShardId, Outcome)| match outcome {
            Outcome::Saved { .. } => None,
            Outcome::Refused(refusal) => Some((*shard, Some(discriminant(refusal)))),
            Outcome::InDoubt => Some((*shard, None)),
        };
        for part in other.report.shards.into_iter().filter(|part| kind(part).is_some()) {
            if !shards.iter().any(|kept| kind(kept) == kind(&part)) {
                shards.push(part);
            }
        }
        halted.extend(other.report.halted);
        halted.sort_unstable();
        halted.dedup();
    }
}

impl Failures {
    /// Unless the push was saved.
    pub(super) fn keep(&mut self, call: CallId, report: PushReport, makers: Callers, seen: Option<Seen>) {
        if report.is_saved() {
            return;
        }
        self.kept.push(Failure {
            call: Some(call),
            report,
            is_reported: false,
            untold: makers,
            seen,
            shown_to: None,
        });
        if self.kept.len() <= MAX_FAILURES {
            return;
        }
        // Those that have been reported go together first, so that no flush reports them again with a new one.
        let mut reported = (0..self.kept.len()).filter(|at| self.kept[*at].is_reported);
        let mut fresh = (0..self.kept.len()).rev().filter(|at| !self.kept[*at].is_reported);
        let (earlier, later) = reported
            .next()
            .zip(reported.next())
            .or_else(|| fresh.next().zip(fresh.next()).map(|(last, before)| (before, last)))
            .expect("of three, two are of one kind");
        let later = self.kept.remove(later);
        self.kept[earlier].absorb(later);
    }

    /// Returns those of their failures that they have not learnt of in any way. A flush still reports them.
    pub(super) fn show(
        &mut self,
        callers: &Callers,
        is_meant: impl Fn(&PushReport) -> bool,
    ) -> Vec<PushReport> {
        let mut shown = Vec::new();
        for failure in &mut self.kept {
            if failure.is_seen() == Some(false) && failure.is_for(callers) && is_meant(&failure.report) {
                failure.seen.iter().for_each(Seen::mark);
                failure.shown_to = Some(callers.clone());
                shown.push(failure.report.clone());
            }
        }
        shown
    }

    pub(super) fn dismiss_seen(&mut self, callers: &Callers) {
        let is_theirs = |shown_to: &Callers| shown_to.0.iter().all(|it| callers.has(it));
        self.tell(callers, |it| it.is_seen() == Some(true) && it.shown_to.as_ref().is_none_or(is_theirs));
    }

    pub(super) fn begin_flush(&mut self, callers: &Callers) {
        self.flushing.add(callers);
    }

    /// Returns what they must be told.
    pub(super) fn end_flush(&mut self, callers: &Callers) -> Vec<PushReport> {
        self.flushing.remove(callers);
        self.tell(callers, |_| true)
    }

    /// Call it for the tables of each push.
    pub(super) fn note_origin(&mut self, table: &Table) {
        if table.origin != table.id {
            self.origins.insert(table.id, table.origin);
        }
    }

    /// They have learnt by other means what became of their batches in these tables, and in those that these have replaced.
    pub(super) fn dismiss_batches(&mut self, callers: &Callers, tables: &[Table]) {
        let origins = self.origins.clone();
        let is_known = |&(id, _): &(TableId, u64)| {
            let origin = *origins.get(&id).unwrap_or(&id);
            tables.iter().any(|it| it.id == id || (it.id > id && it.origin == origin))
        };
        self.tell(callers, |it| it.report.batch.as_ref().is_some_and(|it| it.tables.iter().all(is_known)));
    }

    /// Likewise for one push.
    pub(super) fn dismiss(&mut self, callers: &Callers, call: CallId) {
        self.tell(callers, |failure| failure.call == Some(call));
    }

    fn tell(&mut self, callers: &Callers, is_meant: impl Fn(&Failure) -> bool) -> Vec<PushReport> {
        let mut told = Vec::new();
        for failure in self.kept.iter_mut().filter(|failure| is_meant(failure)) {
            let is_new = !std::mem::replace(&mut failure.is_reported, true);
            if is_new {
                failure.untold.add(&self.flushing);
            }
            if failure.untold.remove(callers) || is_new {
                told.push(failure.report.clone());
            }
        }
        self.kept.retain(|failure| !failure.is_reported || !failure.untold.0.is_empty());
        told
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Batch, Refusal};
    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;

    fn fail(failures: &mut Failures, shard: u32, maker: &Caller) {
        let shards = vec![(ShardId(shard), Outcome::Refused(Refusal::Halted))];
        failures.keep(
            CallId(0),
            PushReport { shards, ..PushReport::default() },
            only(maker),
            Some(Seen::default()),
        );
    }

    fn only(caller: &Caller) -> Callers {
        Callers::new(std::slice::from_ref(caller))
    }

    /// The shards that it names.
    fn flush(failures: &mut Failures, caller: &Caller) -> Vec<u32> {
        failures.begin_flush(&only(caller));
        let reports = failures.end_flush(&only(caller));
        reports.iter().flat_map(|report| &report.shards).map(|(shard, _)| shard.0).collect()
    }

    #[test]
    fn a_failure_is_told_once_to_its_maker_to_the_first_flush_and_to_those_that_waited() {
        let (failures, [maker, first, waiting, late]) = (&mut Failures::default(), <[Caller; 4]>::default());
        failures.begin_flush(&only(&waiting));
        fail(failures, 7, &maker);
        assert_eq!((flush(failures, &first), flush(failures, &late)), (vec![7], vec![]));
        assert_eq!(flush(failures, &maker), [7], "another's flush hides a failure");
        assert_eq!(flush(failures, &waiting), [7]);
        assert!(failures.kept.is_empty() && failures.flushing.0.is_empty());
    }

    #[test]
    fn a_failure_is_shown_once_to_its_maker_or_to_anybody_when_that_is_gone() {
        let (failures, [maker, other]) = (&mut Failures::default(), <[Caller; 2]>::default());
        let show = |failures: &mut Failures, caller| {
            failures.show(&only(caller), |_| true).iter().map(|it| it.shards.len()).sum::<usize>()
        };
        (0..2 * MAX_FAILURES as u32).for_each(|shard| fail(failures, shard, &maker));
        assert_eq!(failures.show(&only(&maker), PushReport::is_turned_down), [], "a halt is an outage");
        assert_eq!([&other, &maker, &maker].map(|it| show(failures, it)), [0, 2 * MAX_FAILURES, 0]);
        assert_eq!(flush(failures, &maker).len(), 2 * MAX_FAILURES);

        fail(failures, 7, &Caller::default());
        assert_eq!([&other, &maker].map(|it| show(failures, it)), [1, 0]);
    }

    #[test]
    fn a_resume_answers_for_the_tables_that_its_own_have_replaced_and_for_no_other() {
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let tables = [(1, 1), (2, 2), (3, 1), (4, 2), (5, 1), (6, 1)].map(|(id, origin)| Table {
            origin: TableId(origin),
            ..Table::new(TableId(id), "t".into(), spec)
        });
        let (failures, maker) = (&mut Failures::default(), Caller::default());
        for table in &tables {
            let shards = vec![(ShardId(table.id.0 as u32), Outcome::InDoubt)];
            let batch = Some(Batch { number: 0, tables: vec![(table.id, 0)] });
            failures.note_origin(table);
            failures.keep(
                CallId(0),
                PushReport { shards, batch, ..PushReport::default() },
                only(&maker),
                None,
            );
        }
        failures.dismiss_batches(&only(&maker), &tables[4..5]);
        assert_eq!(flush(failures, &maker), [2, 4, 6]);
    }

    #[test]
    fn a_maker_that_never_flushes_takes_bounded_room_and_troubles_no_other() {
        let (failures, [maker, other]) = (&mut Failures::default(), <[Caller; 2]>::default());
        for shard in 0..2 * MAX_FAILURES as u32 {
            fail(failures, shard, &maker);
            assert_eq!(flush(failures, &other), [shard]);
        }
        (0..2 * MAX_FAILURES).for_each(|_| fail(failures, 7, &Caller::default()));
        assert_eq!(failures.kept.len(), MAX_FAILURES);
        assert!(failures.kept.iter().all(|failure| failure.untold.0.len() <= 2));
        assert!(flush(failures, &other).iter().all(|shard| *shard == 7));
        assert_eq!(flush(failures, &maker).len(), 2 * MAX_FAILURES);

        fail(failures, 7, &maker);
        drop(maker);
        assert!(flush(failures, &other) == [7] && failures.kept.is_empty());
    }
}
