//! What the entries of expiry do: sweeps, and the holds that put off one table's expiry and no other's.
//!
//! A hold lasts for one lifetime of its table. By then every row that it concerns has been pushed again or has truly expired,
//! and no row that was pushed since is due yet.

use std::collections::BTreeMap;

use embedps_protocol::{Entry, Level};
use embedps_table::{Grace, Reprieve, Sweep, TableId};
use serde::{Deserialize, Serialize};

use super::apply::Step;
use super::{Machine, State};
use crate::RowJob;

/// At most one for each table.
pub(super) type Holds = BTreeMap<TableId, Hold>;

/// At this age of the shard, the table's rows may have been younger by so much than their marks say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Hold {
    age_s: u32,
    grace_s: u32,
}

impl State {
    /// What its holds mean for the ages in a cut of the table. A sweep's lag is for pushes that still wait, which the cut lacks.
    pub(super) fn reprieve(&self, table: TableId) -> Option<Reprieve> {
        let lifetime_s = self.tables.get(table)?.spec.expire_after_s?;
        let own = self.holds.get(&table).map(|it| Reprieve { age_s: it.age_s, grace_s: it.grace_s });
        if self.age_s >= self.kept_until_s {
            return own;
        }
        let age_s = (self.kept_until_s - 1).saturating_sub(lifetime_s).max(own.map_or(0, |it| it.age_s));
        Some(Reprieve { age_s, grace_s: u32::MAX })
    }

    pub(super) fn keep_all(&mut self) {
        let lifetimes = self.tables.tables.iter().filter_map(|it| it.spec.expire_after_s);
        let until_s = lifetimes.max().map_or(0, |it| self.age_s.saturating_add(it).saturating_add(1));
        self.kept_until_s = self.kept_until_s.max(until_s);
    }

    pub(super) fn keep_tables(&mut self, tables: &[TableId]) {
        self.holds.retain(|id, _| self.tables.get(*id).is_some());
        let known = tables.iter().filter(|id| self.tables.get(**id).is_some());
        self.holds.extend(known.map(|id| (*id, Hold { age_s: self.age_s, grace_s: u32::MAX })));
    }

    /// The rows of a table that is being restored do not age, since no push can keep them alive.
    fn grow_older(&mut self, age_s: u32, lag_s: impl Fn(TableId) -> u32) {
        let passed_s = age_s.saturating_sub(std::mem::replace(&mut self.age_s, age_s));
        for table in self.tables.tables.iter().filter(|it| it.staged.is_some() && self.level >= Level::SECOND)
        {
            let hold = self.holds.entry(table.id).or_default();
            *hold = Hold { age_s, grace_s: hold.grace_s.saturating_add(passed_s) };
        }
        self.holds.retain(|id, hold| {
            let lifetime_s = self.tables.get(*id).and_then(|table| table.spec.expire_after_s);
            lifetime_s.is_some_and(|it| age_s.saturating_sub(hold.age_s) <= it.saturating_add(lag_s(*id)))
        });
    }
}

impl Machine {
    pub(super) fn apply_sweep(
        &mut self,
        step: &mut Step,
        entry: &Entry,
        sweep: Sweep,
        lag_s: u32,
        table_lags_s: &[(TableId, u32)],
    ) {
        let lags_s = BTreeMap::from_iter(table_lags_s.iter().copied());
        self.state.grow_older(sweep.age_s, |id| lags_s.get(&id).map_or(lag_s, |it| lag_s.max(*it)));
        if sweep.age_s.saturating_sub(lag_s) < self.state.kept_until_s || lag_s == u32::MAX {
            return step.out.rows(self.shard, RowJob::Age(sweep.age_s));
        }
        let grace_s = |hold: &Hold| if hold.age_s == sweep.age_s { u32::MAX } else { hold.grace_s };
        let mut grace = Grace {
            all_s: lag_s,
            more_s: self.state.holds.iter().map(|(id, it)| (*id, grace_s(it))).collect(),
        };
        for (id, own_s) in lags_s {
            let is_kept = sweep.age_s.saturating_sub(own_s) < self.state.kept_until_s;
            let more_s = grace.more_s.entry(id).or_default();
            *more_s = more_s.saturating_add(if is_kept { u32::MAX } else { own_s.saturating_sub(lag_s) });
        }
        let (ticket, index) = (self.begin_applying(step, entry), entry.position.index);
        step.out.rows(self.shard, RowJob::Sweep { ticket, index, sweep, grace });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holds_survive_a_checkpoint() {
        let holds = [(TableId(1), Hold { age_s: 5, grace_s: 9 })].into();
        let state = State { level: Level::SECOND, holds, ..State::default() };
        assert_eq!(State::decode(&state.encode()), Some(state));
    }
}
