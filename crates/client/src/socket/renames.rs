//! The renames that were sent and have not returned. To repeat such a swap must not swap back.
//!
//! Nor may one swallow a swap that is meant as a new one. Where a call could be either, it fails and changes nothing.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_table::TableId;

use crate::{Error, TableCall};

/// A call that comes later than this after the last one has failed may not be its repeat.
const REPEAT_TIME: Duration = Duration::from_secs(60);

/// The old name and the new one.
type Names = [String; 2];
/// The origins of the tables that have those.
type Holders = [Option<TableId>; 2];

/// A rename that may have happened.
#[derive(Clone)]
pub(super) struct Sent {
    /// Who had the names before.
    pub holders: Holders,
    /// Of a swap, unless the cluster was at level 1.
    pub keyed: Option<TableCall>,
    /// A call has come too late to be its repeat. Nor is the repeat of that call one.
    pub is_old: bool,
}

/// With each, when its call ended.
#[derive(Default)]
pub(super) struct Renames(Mutex<BTreeMap<Names, (Sent, Instant)>>);

/// One call. If it is dropped with its rename in doubt, the next call with the same names takes that over.
pub(super) struct Renaming<'a> {
    all: &'a Renames,
    pub names: Names,
    pub in_doubt: Option<Sent>,
}

impl Renames {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Names, (Sent, Instant)>> {
        self.0.lock().expect("nothing panics under it")
    }

    pub(super) fn begin(&self, names: Names, now: Instant) -> Renaming<'_> {
        let earlier = self.lock().remove(&names);
        let in_doubt =
            earlier.map(|(it, ended)| Sent { is_old: it.is_old || now - ended >= REPEAT_TIME, ..it });
        Renaming { all: self, names, in_doubt }
    }

    /// The program has gone on to do something else with this name.
    pub(super) fn forget(&self, name: &str) {
        self.lock().retain(|names, _| names.iter().all(|it| it != name));
    }
}

impl Renaming<'_> {
    /// The keyed swap that this call repeats, given who has the names now. Only the catalog knows whose swaps left them so.
    pub(super) fn take_repeated(&mut self, [old, new]: Holders, swaps: bool) -> Option<Sent> {
        let is_same = |it: &Sent| it.keyed.is_some() && [[old, new], [new, old]].contains(&it.holders);
        self.in_doubt.take_if(|it| swaps && !it.is_old && is_same(it))
    }

    /// Whether the same request without a key may still arrive. A repeat with one would not know it, and would swap back.
    pub(super) fn repeats_plain(&self, holders: Holders) -> bool {
        self.in_doubt.as_ref().is_some_and(|it| it.keyed.is_none() && it.holders == holders)
    }

    /// Whether any other earlier call has done its work.
    pub(super) fn is_done(&self, [old, new]: Holders, swaps: bool) -> Result<bool, Error> {
        match self.in_doubt.as_ref().map(|it| (it.holders, it.is_old)) {
            Some((before, is_old)) if before == [new, old] && (!is_old || !swaps) => Ok(true),
            Some((before, _)) if swaps && before != [old, new] => {
                Err(Error::SwappedEarlier(self.names.clone()))
            }
            _ => Ok(false),
        }
    }
}

impl Drop for Renaming<'_> {
    fn drop(&mut self) {
        self.all.lock().extend(self.in_doubt.take().map(|it| (self.names.clone(), (it, Instant::now()))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_repeat_of_a_swap_without_a_key_gets_none() {
        let (all, holders) = (Renames::default(), |ids: [u64; 2]| ids.map(|id| Some(TableId(id))));
        let mut renaming = all.begin(["next", "live"].map(String::from), Instant::now());
        assert!(!renaming.repeats_plain(holders([1, 2])));
        renaming.in_doubt = Some(Sent { holders: holders([1, 2]), keyed: None, is_old: false });
        assert_eq!([[1, 2], [3, 2]].map(|it| renaming.repeats_plain(holders(it))), [true, false]);
    }

    #[test]
    fn only_a_prompt_call_for_the_same_tables_passes_for_a_repeat() {
        let is_done = |holders: [u64; 2], pause| {
            let (all, names) = (Renames::default(), ["next", "live"].map(String::from));
            let now = Instant::now();
            all.begin(names.clone(), now).in_doubt =
                Some(Sent { holders: [1, 2].map(|id| Some(TableId(id))), keyed: None, is_old: false });
            all.begin(names, now + pause).is_done(holders.map(|id| Some(TableId(id))), true).ok()
        };
        let holders = [[1, 2], [2, 1], [3, 1], [2, 3]];
        assert_eq!(holders.map(|it| is_done(it, Duration::ZERO)), [Some(false), Some(true), None, None]);
        assert_eq!(holders.map(|it| is_done(it, 100 * REPEAT_TIME)), [Some(false), None, None, None]);
    }

    #[test]
    fn a_late_call_that_fails_does_not_make_an_old_swap_recent() {
        let (all, names) = (Renames::default(), ["next", "live"].map(String::from));
        let [one, two] = [1, 2].map(|id| Some(TableId(id)));
        all.begin(names.clone(), Instant::now()).in_doubt =
            Some(Sent { holders: [one, two], keyed: None, is_old: false });
        drop(all.begin(names.clone(), Instant::now() + REPEAT_TIME));
        assert!(all.begin(names, Instant::now()).is_done([two, one], true).is_err());
    }
}
