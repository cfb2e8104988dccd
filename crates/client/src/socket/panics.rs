//! A panic in the core or in one of the client's tasks ends the client, and leaves nobody waiting.
//!
//! The core keeps the timeouts too, and after a panic it cannot be trusted to end anything. So the calls are ended
//! from what the driver knows of them.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};

use embedps_protocol::{Batch, ShardId};
use embedps_table::TableId;

use super::Ack;
use super::failures::Callers;
use crate::{Error, Outage, Outcome, PushPlan, PushReport};

/// Does the work, and turns a panic into [`Error::Panicked`].
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(work)).map_err(error_of)
}

pub(super) fn error_of(panic: Box<dyn Any + Send>) -> Error {
    let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    Error::Panicked(text.unwrap_or("a panic").into())
}

/// A push that some shard has yet to answer.
pub(super) struct Unanswered {
    pub ack: Ack,
    pub makers: Callers,
    pub tables: Vec<TableId>,
    shards: Vec<ShardId>,
    batch: Option<Batch>,
}

impl Unanswered {
    pub(super) fn new(plan: &PushPlan, skipped: &[Outage], ack: Ack, makers: Callers) -> Self {
        let shards = plan.parts.iter().map(|(shard, _)| *shard);
        let shards = shards.filter(|shard| !skipped.iter().any(|it| it.shard == *shard)).collect();
        let tables = Vec::from_iter(plan.tables.iter().map(|table| table.id));
        let batch =
            plan.number.map(|number| Batch { number, tables: tables.iter().map(|id| (*id, 0)).collect() });
        Self { ack, makers, tables, shards, batch }
    }

    pub(super) fn report(&self) -> PushReport {
        let (saved, routing) = (self.ack.saved(), self.ack.routing());
        let outcome = |shard| match saved.iter().any(|(it, _)| Some(*it) == routing.ranges.of(shard)) {
            // Only the core knew where in the log.
            true => Outcome::Saved { index: 0 },
            false => Outcome::InDoubt,
        };
        let shards = self.shards.iter().map(|shard| (*shard, outcome(*shard))).collect();
        PushReport { shards, halted: Vec::new(), batch: self.batch.clone(), routing: Some(routing.clone()) }
    }
}
