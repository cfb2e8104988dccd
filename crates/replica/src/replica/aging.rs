//! The leader's part in expiry: it tells the shard, through the log, that another second has passed.
//!
//! It raises the shard's age by one, and only when its own monotonic clock has run for a second since it last
//! did, or since it took office. So the age never runs ahead of true time between any two entries, whatever
//! pauses, elections and wall clocks do: a row may expire late, but never early. While a shard has no leader,
//! nobody can push to it, and its rows do not age.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Command, Time};
use embedps_table::Sweep;

use super::Replica;
use crate::context::Context;

const SECOND: Duration = Duration::from_secs(1);
/// The rows that one entry should look at, which takes about a millisecond.
const PART_ROWS: u64 = 4096;
/// One part goes into the log at each tick, and all must fit in a second.
const MAX_PARTS: u64 = 32;

/// The last sweep that this leader proposed, and when its second began.
pub(super) struct Aging {
    last: Sweep,
    began: Time,
}

impl Replica {
    pub(super) fn age(&mut self, cx: &mut Context) {
        if !self.is_in_office() || (self.durable && cx.log_full) {
            return;
        }
        let Some(rows) = self.rows_to_sweep_each_second() else { return };
        let last = Sweep { age_s: self.state.age_s, part: 0, parts: 1 };
        let Aging { last, began } = self.leader_mut().aging.get_or_insert(Aging { last, began: cx.now });
        if last.part + 1 < last.parts {
            last.part += 1;
        } else if cx.now - *began >= SECOND {
            let parts = rows.div_ceil(PART_ROWS).clamp(1, MAX_PARTS) as u8;
            (*last, *began) = (Sweep { age_s: last.age_s.saturating_add(1), part: 0, parts }, cx.now);
        } else {
            return;
        }
        let command = Command::Sweep(*last);
        self.propose(cx, command, Bytes::new());
    }

    /// `None` if no table's rows expire.
    fn rows_to_sweep_each_second(&self) -> Option<u64> {
        let share = |(table, rows): &(_, u64)| {
            Some(rows / u64::from(Sweep::pass_s(self.state.tables.get(*table)?.spec.expire_after_s?)))
        };
        self.row_work.counts.iter().filter_map(share).reduce(|sum, rows| sum + rows)
    }
}
