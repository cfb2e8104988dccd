//! The changes of tables whose calls have ended in doubt. The same call again sends the same record, so it changes nothing twice.
//!
//! A doubt lasts until a call succeeds for one of its names. One about a drop, a rename or a swap is also [noted on disk](EditNote).
//!
//! Nothing tells a repeat from a new client from a rival's call. So whichever comes next completes the change. If that is a swap, the
//! first client's next call is then a new one, so that as many swaps happen as calls return.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_protocol::{ClusterId, KeyedEdit};
use embedps_table::{NamedSettings, Table, TableId, TableSet};
use serde::{Deserialize, Serialize};

use super::edit_notes::EditNote;

/// A call that comes later than this after the last one has failed may be meant as a new one.
const REPEAT_TIME: Duration = Duration::from_secs(60);

/// What a call asks for. A repeat asks for the same.
#[derive(Clone, PartialEq)]
pub(super) enum Intent {
    Alter(TableId, Box<NamedSettings>),
    Rename { name: String, new_name: String, swaps: bool },
    Drop(String),
}

impl Intent {
    pub(super) fn names(&self) -> Vec<&String> {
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

    /// An alteration needs none, since it names its table by the ID.
    fn note(&self, cluster: ClusterId) -> Option<EditNote> {
        let call = match self {
            Self::Alter(..) => return None,
            Self::Rename { name, new_name, swaps } => format!("rename\0{name}\0{new_name}\0{swaps}"),
            Self::Drop(name) => format!("drop\0{name}"),
        };
        EditNote::lock(cluster, &call)
    }
}

/// A change that may have happened.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sent {
    /// The table, and the record that changes it. There is none for the release of a name that no visible table reserves.
    pub edit: Option<(Table, KeyedEdit)>,
    /// The [holders](Intent::holders) of the names before.
    pub holders: Vec<TableId>,
    /// A call has come too late to be surely its repeat. Nor is the repeat of that call one.
    pub is_old: bool,
    /// An earlier client has sent it, so this one does not know what its user has done since.
    pub is_inherited: bool,
}

struct Doubt {
    intent: Intent,
    sent: Sent,
    ended: Instant,
    /// That of a swap, unlocked.
    note: Option<EditNote>,
}

#[derive(Default)]
struct Memory {
    doubts: Vec<Doubt>,
    /// The tables that this client has created, and that still exist. Its calls mean those.
    created: BTreeSet<TableId>,
}

#[derive(Default)]
pub(super) struct Unfinished(Mutex<Memory>);

/// One call. If it is dropped with its change in doubt, the next call with the same intent takes that over.
pub(super) struct Attempt<'a> {
    all: &'a Unfinished,
    pub intent: Intent,
    pub in_doubt: Option<Sent>,
    /// It has made or found an earlier call's change, and none of its own.
    pub is_repeat: bool,
    note: Option<EditNote>,
}

impl Unfinished {
    fn lock(&self) -> MutexGuard<'_, Memory> {
        self.0.lock().expect("nothing panics under it")
    }

    pub(super) fn begin(&self, cluster: ClusterId, intent: Intent, now: Instant) -> Attempt<'_> {
        let mut own = {
            let doubts = &mut self.lock().doubts;
            let own = doubts.iter().position(|it| it.intent == intent).map(|at| doubts.remove(at));
            // A program has moved on from an alteration once it has tried another.
            doubts.retain(|it| !(matches!(it.intent, Intent::Alter(..)) && it.intent.overlaps(&intent)));
            own
        };
        let mut note = intent.note(cluster);
        own.take_if(|it| it.note.as_mut().is_some_and(EditNote::is_completed));
        let earlier = own.map(|it| (it.sent, now - it.ended)).or_else(|| {
            let (sent, age) = note.as_mut()?.read()?;
            Some((Sent { is_inherited: true, ..sent }, age))
        });
        let in_doubt = earlier.map(|(it, age)| Sent { is_old: it.is_old || age >= REPEAT_TIME, ..it });
        Attempt { all: self, intent, in_doubt, is_repeat: false, note }
    }

    /// The program has gone on to do this, so no later call repeats an earlier one for those names.
    pub(super) fn supersede(&self, cluster: ClusterId, done: &Intent) {
        let ended = Vec::from_iter(self.lock().doubts.extract_if(.., |it| it.intent.overlaps(done)));
        ended.into_iter().filter_map(|it| it.intent.note(cluster)).for_each(EditNote::remove);
    }

    pub(super) fn note_created(&self, tables: &[Table], known: &TableSet) {
        let created = &mut self.lock().created;
        created.retain(|id| !known.has_dropped(*id));
        created.extend(tables.iter().map(|table| table.id));
    }

    pub(super) fn has_created(&self, table: TableId) -> bool {
        self.lock().created.contains(&table)
    }
}

impl Attempt<'_> {
    /// Call it before the change is sent, since the process may be killed at any moment.
    pub(super) fn note_sending(&mut self, sent: Sent) {
        self.note.iter_mut().for_each(|note| note.write(&sent));
        self.in_doubt = Some(sent);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let Some(sent) = self.in_doubt.take() else {
            let end = if self.is_repeat { EditNote::complete } else { EditNote::remove };
            return self.note.take().into_iter().for_each(end);
        };
        // Its age counts from now.
        self.note.iter_mut().for_each(|note| note.write(&sent));
        let is_swap = matches!(self.intent, Intent::Rename { swaps: true, .. });
        let note = self.note.take().filter(|_| is_swap).and_then(EditNote::unlock);
        self.all.lock().doubts.push(Doubt { intent: self.intent.clone(), sent, ended: Instant::now(), note });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_call_is_no_sure_repeat_and_nor_is_one_after_it() {
        let (all, intent, cluster) =
            (Unfinished::default(), Intent::Drop("t".into()), ClusterId(embedps_net::random()));
        let sent = Sent { edit: None, holders: Vec::new(), is_old: false, is_inherited: false };
        all.begin(cluster, intent.clone(), Instant::now()).note_sending(sent);
        let is_old = |pause| {
            all.begin(cluster, intent.clone(), Instant::now() + pause).in_doubt.as_ref().map(|it| it.is_old)
        };
        assert_eq!([Duration::ZERO, REPEAT_TIME, Duration::ZERO].map(is_old), [false, true, true].map(Some));
        all.supersede(cluster, &intent);
        assert_eq!(is_old(Duration::ZERO), None);
    }
}
