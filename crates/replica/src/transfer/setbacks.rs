//! Lets a copy, an urgent checkpoint or a split end, however often a table's lifetime is altered.
//!
//! An alteration can make such work start over. Once one table has done that twice, the node asks the catalog to put off that table's
//! next alteration until the work is done. Work that stands still asks for nothing, since it may need that very alteration to find room.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::Time;
use embedps_table::TableId;

/// So an alteration can be corrected at once.
const MAX_SETBACKS: u32 = 2;
const STANDSTILL_TIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Setbacks {
    counts: BTreeMap<TableId, u32>,
    last_progress: Time,
}

impl Setbacks {
    pub(crate) fn count(&mut self, now: Time, table: TableId) {
        let count = self.counts.entry(table).or_default();
        (*count, self.last_progress) = (count.saturating_add(1), now);
        if *count == MAX_SETBACKS {
            tracing::info!(
                table = table.0,
                "alterations keep restarting a copy of this table, so the next may wait for it"
            );
        }
    }

    /// Another piece has been dealt with.
    pub(crate) fn note_progress(&mut self, now: Time) {
        self.last_progress = now;
    }

    pub(crate) fn tick(&mut self, now: Time, has_work: bool) {
        if !has_work || now - self.last_progress > STANDSTILL_TIME {
            self.counts.clear();
        }
    }

    pub(crate) fn pinned_tables(&self) -> impl Iterator<Item = TableId> {
        self.counts.iter().filter(|(_, count)| **count >= MAX_SETBACKS).map(|(table, _)| *table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_pinned_from_its_second_setback_until_the_work_ends_or_stands_still() {
        let start = Time::default();
        for (now, has_work) in [(start, false), (start + 2 * STANDSTILL_TIME, true)] {
            let mut setbacks = Setbacks::default();
            [1, 2, 1].into_iter().for_each(|table| setbacks.count(start, TableId(table)));
            setbacks.tick(start + STANDSTILL_TIME, true);
            assert_eq!(Vec::from_iter(setbacks.pinned_tables()), [TableId(1)]);
            setbacks.tick(now, has_work);
            assert_eq!(setbacks.pinned_tables().count(), 0);
        }
    }
}
