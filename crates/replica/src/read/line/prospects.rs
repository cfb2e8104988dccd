//! Tells which pulls are worth a place in line: those that their replica will most likely serve.
//!
//! The others go straight to the node, which declines them at little cost. So nobody is told to wait for a shard without a majority.

use std::time::Duration;

use embedps_protocol::{Op, Request, Time};
use embedps_table::TableSet;

use crate::ReadPermit;
use crate::read::pulls::measure_keys;

/// A replica that was idle has no permit yet, and that of a busy one may be late. Neither lasts so long.
const PATIENCE: Duration = Duration::from_secs(1);

/// Those of one shard's pulls.
#[derive(Default)]
pub struct Prospects {
    /// When a pull first found no permit that holds.
    unpermitted_since: Option<Time>,
}

impl Prospects {
    /// Call it for each permit that the node gives.
    pub fn note_permit(&mut self) {
        self.unpermitted_since = None;
    }

    /// Whether the replica has stopped serving, if this is its present permit.
    pub fn are_gone(&mut self, now: Time, permit: Option<&ReadPermit>) -> bool {
        permit.is_none_or(|it| now > it.lease_end)
            && now - *self.unpermitted_since.get_or_insert(now) > PATIENCE
    }

    /// The bytes of the answer, if the request is a pull that is worth a place. `tables` are those of the node's map.
    pub fn weigh(
        &mut self,
        now: Time,
        permit: Option<&ReadPermit>,
        tables: &TableSet,
        request: &Request,
    ) -> Option<usize> {
        let Op::Pull { keys, tables_version, .. } = &request.op else { return None };
        if self.are_gone(now, permit) || permit.is_some_and(|it| it.is_declined(request)) {
            return None;
        }
        if *tables_version > tables.version {
            return None;
        }
        measure_keys(keys, tables, usize::MAX).ok().map(|(_, bytes)| bytes)
    }
}
