//! The changes of tables whose calls have ended in doubt. The same call again sends the same record, so it changes nothing twice.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_protocol::KeyedEdit;
use embedps_table::{Alteration, Table, TableId, TableSet};

/// A call that comes later than this after the last one has failed may be meant as a new one.
const REPEAT_TIME: Duration = Duration::from_secs(60);

/// What a call asks for. A repeat asks for the same.
#[derive(Clone, PartialEq)]
pub(super) enum Intent {
    Alter(TableId, Box<Alteration>),
    Rename { name: String, new_name: String, swaps: bool },
    Drop(String),
}

impl Intent {
    fn names(&self) -> Vec<&String> {
        match self {
            Self::Alter(..) => Vec::new(),
            Self::Rename { name, new_name, .. } => vec![name, new_name],
            Self::Drop(name) => vec![name],
        }
    }

    /// The origins of the tables that have its names.
    pub(super) fn holders(&self, tables: &TableSet) -> Vec<TableId> {
        self.names().into_iter().filter_map(|name| Some(tables.named(name)?.origin)).collect()
    }

    fn overlaps(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Alter(ours, _), Self::Alter(theirs, _)) if ours == theirs)
            || self.names().iter().any(|name| other.names().contains(name))
    }
}

/// A change that may have happened.
#[derive(Clone)]
pub(super) struct Sent {
    pub table: Table,
    pub record: KeyedEdit,
    /// The [holders](Intent::holders) of the names before.
    pub holders: Vec<TableId>,
    /// A call has come too late to be surely its repeat. Nor is the repeat of that call one.
    pub is_old: bool,
}

/// With each, when its call ended.
#[derive(Default)]
pub(super) struct Unfinished(Mutex<Vec<(Intent, Sent, Instant)>>);

/// One call. If it is dropped with its change in doubt, the next call with the same intent takes that over.
pub(super) struct Attempt<'a> {
    all: &'a Unfinished,
    pub intent: Intent,
    pub in_doubt: Option<Sent>,
}

impl Unfinished {
    fn lock(&self) -> MutexGuard<'_, Vec<(Intent, Sent, Instant)>> {
        self.0.lock().expect("nothing panics under it")
    }

    pub(super) fn begin(&self, intent: Intent, now: Instant) -> Attempt<'_> {
        let mut all = self.lock();
        let earlier = all.iter().position(|(other, ..)| *other == intent).map(|at| all.remove(at));
        // A program has moved on from an alteration once it has tried another.
        all.retain(|(other, ..)| !(matches!(other, Intent::Alter(..)) && other.overlaps(&intent)));
        let in_doubt =
            earlier.map(|(_, it, ended)| Sent { is_old: it.is_old || now - ended >= REPEAT_TIME, ..it });
        Attempt { all: self, intent, in_doubt }
    }

    /// The program has gone on to do this, so no later call repeats an earlier one for those names.
    pub(super) fn supersede(&self, done: &Intent) {
        self.lock().retain(|(intent, ..)| !intent.overlaps(done));
    }

    /// The program has created a table of this name, which its next drop of that name means.
    pub(super) fn note_created(&self, name: &str) {
        self.lock().retain(|(intent, ..)| !matches!(intent, Intent::Drop(dropped) if dropped == name));
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.all.lock().extend(self.in_doubt.take().map(|it| (self.intent.clone(), it, Instant::now())));
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, TableEdit, TableSpec};

    use super::*;

    #[test]
    fn a_late_call_is_no_sure_repeat_and_nor_is_one_after_it() {
        let (all, intent) = (Unfinished::default(), Intent::Drop("t".into()));
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let table = Table::new(TableId(1), "t".into(), spec);
        let record =
            KeyedEdit { key: 1, since: 1, id: table.id, version: 1, partner: None, edit: TableEdit::Drop };
        all.begin(intent.clone(), Instant::now()).in_doubt =
            Some(Sent { table, record, holders: Vec::new(), is_old: false });
        let is_old =
            |pause| all.begin(intent.clone(), Instant::now() + pause).in_doubt.as_ref().map(|it| it.is_old);
        assert_eq!([Duration::ZERO, REPEAT_TIME, Duration::ZERO].map(is_old), [false, true, true].map(Some));
        all.note_created("t");
        assert_eq!(is_old(Duration::ZERO), None);
    }
}
