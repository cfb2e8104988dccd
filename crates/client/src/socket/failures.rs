//! Who has yet to be told of a push that has failed.
//!
//! A flush reports every failure that no flush has reported yet. The flushes that were waiting meanwhile report it too, and
//! so does the next flush of whoever made the push. So no caller's flush hides a failure from another.
//!
//! A program may never flush, so the maker's next pull or push tells it too, once, unless it has seen the push's handle.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use embedps_protocol::{Refusal, Routing, ShardId};
use embedps_table::{Table, TableId, TableSet};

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
    /// All that it was for. A shard refuses the whole push if one of them is gone.
    tables: BTreeSet<TableId>,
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

    /// All that decides who is told of it, and by which call.
    fn audience(&self) -> impl Ord + use<> {
        let living = |callers: &Callers| -> BTreeSet<_> {
            callers.0.iter().filter(|it| it.strong_count() > 0).map(Weak::as_ptr).collect()
        };
        let tables = self.is_of_dropped(|_| true).then(|| self.tables.clone());
        let cause = (self.report.batch.is_some(), self.report.is_turned_down(), tables);
        (self.is_reported, self.is_seen(), living(&self.untold), self.shown_to.as_ref().map(living), cause)
    }

    /// Whether it failed only because such tables were gone.
    fn is_of_dropped(&self, is_meant: impl Fn(TableId) -> bool) -> bool {
        self.report.shards.iter().all(|(_, outcome)| match outcome {
            Outcome::Refused(Refusal::TableDropped(table)) => is_meant(*table),
            other => matches!(other, Outcome::Saved { .. }),
        })
    }

    /// Whether restores have refused it, and would have undone all of it anyway.
    fn is_undone(&self, origins: &BTreeMap<TableId, TableId>, known: &TableSet) -> bool {
        self.is_of_dropped(|_| true) && self.tables.iter().all(|table| is_restored(*table, origins, known))
    }

    fn absorb(&mut self, other: Self) {
        self.tables.extend(&other.tables);
        self.seen = match [self.is_seen(), other.is_seen()] {
            [Some(true), Some(true)] => other.seen,
            // A look at one handle must not hide the other failure.
            both => both.contains(&Some(false)).then(Seen::default),
        };
        (self.call, self.is_reported) = (None, self.is_reported && other.is_reported);
        self.untold.add(&other.untold);
        self.shown_to = self.shown_to.take().or(other.shown_to);
        let PushReport { shards, halted, batch, .. } = &mut self.report;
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
    pub(super) fn keep(
        &mut self,
        call: CallId,
        report: PushReport,
        tables: &[TableId],
        makers: Callers,
        seen: Option<Seen>,
    ) {
        if report.is_saved() {
            return;
        }
        self.kept.push(Failure {
            call: Some(call),
            report,
            tables: tables.iter().copied().collect(),
            is_reported: false,
            untold: makers,
            seen,
            shown_to: None,
        });
        if self.kept.len() <= MAX_FAILURES {
            return;
        }
        // Merging two that are alike changes nothing for anybody. With too many callers for that, at least no flush may
        // report a failure again with a new one.
        let (earlier, later) = self
            .oldest_pair(Failure::audience)
            .or_else(|| self.oldest_pair(|it| it.is_reported))
            .expect("of three, two are of one kind");
        let later = self.kept.remove(later);
        self.kept[earlier].absorb(later);
    }

    /// Keeps the shards that they name in step with [`Routing::shard_of`].
    pub(super) fn reroute(&mut self, routing: &Routing) {
        self.kept.iter_mut().for_each(|failure| failure.report.reroute(routing));
    }

    fn oldest_pair<K: Ord>(&self, kind: impl Fn(&Failure) -> K) -> Option<(usize, usize)> {
        let mut firsts = BTreeMap::new();
        self.kept.iter().enumerate().find_map(|(at, it)| Some((firsts.insert(kind(it), at)?, at)))
    }

    /// Returns those of their failures that they have not learnt of in any way. A flush still reports them.
    ///
    /// It leaves out what a restore would have undone, or may have: pulls go on through one, and the next push has its own error.
    pub(super) fn show(
        &mut self,
        callers: &Callers,
        known: &TableSet,
        is_meant: impl Fn(&PushReport) -> bool,
    ) -> Vec<PushReport> {
        let mut shown = Vec::new();
        for failure in &mut self.kept {
            if failure.is_seen() == Some(false)
                && failure.is_for(callers)
                && is_meant(&failure.report)
                && !failure.is_of_dropped(|table| !known.has_dropped(table))
                && !failure.is_undone(&self.origins, known)
            {
                failure.seen.iter().for_each(Seen::mark);
                failure.shown_to = Some(callers.clone());
                shown.push(failure.report.clone());
            }
        }
        shown
    }

    /// Also those that [restores would have undone](Failure::is_undone).
    pub(super) fn dismiss_seen(&mut self, callers: &Callers, known: &TableSet) {
        let origins = self.origins.clone();
        self.tell(callers, |it| it.is_undone(&origins, known));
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

fn is_restored(table: TableId, origins: &BTreeMap<TableId, TableId>, known: &TableSet) -> bool {
    let origin = *origins.get(&table).unwrap_or(&table);
    known.tables.iter().any(|it| it.id > table && it.origin == origin && it.staged.is_none())
}

#[cfg(test)]
mod tests;
