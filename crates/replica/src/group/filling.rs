//! A shard that `embedps recover` starts from a snapshot.
//!
//! Its rows arrive before its history begins. Until then the replica is in no group, answers no client and has written nothing
//! to the disk. So whatever fails meanwhile, the shard stays closed, and nobody can take a part of its rows for all of them.

use std::time::Duration;

use embedps_protocol::{Answer, Decline, Fill, FillContent, Order, Refusal, ReplicaId, Time};

use super::{Fate, Replica, Takeover};
use crate::context::Context;
use crate::machine::State;
use crate::push::screening;

/// The rows are freed if no `embedps recover` has been heard for so long.
const LEASE: Duration = Duration::from_secs(10);

pub(super) struct Filling {
    next_number: u64,
    has_ended: bool,
    until: Time,
}

impl Replica {
    /// One that has the order's tables, and waits for their rows.
    pub(crate) fn to_fill(cx: &mut Context, order: Order) -> Self {
        let mut state = State::default();
        (state.tables, state.tables_claim) = (order.map.tables.clone(), Some(order.map.claim()));
        order.tables.iter().for_each(|table| state.tables.keep(table.clone()));
        let mut replica = Self::salvage(cx, order.shard, None, Takeover::new(order));
        tracing::info!(shard = %replica.shard, "taking the shard's rows from a snapshot");
        replica.machine.replace(state, 0);
        replica.machine.reset_rows(&cx.env, &mut cx.out, true);
        replica.filling = Some(Filling { next_number: 0, has_ended: false, until: cx.now + LEASE });
        replica
    }

    pub(crate) fn is_filling(&self) -> bool {
        self.filling.is_some()
    }

    /// Whether it takes, or has taken, the rows of this order.
    pub(crate) fn fills_for(&self, order: ReplicaId) -> bool {
        self.is_filling() && self.fate().is_none() && self.meta.id == order
    }

    pub(crate) fn is_filled(&self) -> bool {
        self.filling.as_ref().is_some_and(|filling| filling.has_ended)
    }

    /// Lets the takeover go on, which begins the history.
    pub(crate) fn end_filling(&mut self, cx: &mut Context) {
        (self.filling, self.in_history_since) = (None, cx.now);
    }

    pub(crate) fn renew_filling(&mut self, now: Time) {
        self.filling.iter_mut().for_each(|filling| filling.until = now + LEASE);
    }

    pub(super) fn tick_filling(&mut self, cx: &mut Context) {
        if cx.stopping || self.filling.as_ref().is_some_and(|filling| cx.now > filling.until) {
            tracing::warn!(shard = %self.shard, "dropping the rows of a snapshot that was not loaded to its end");
            self.shut_down(cx, Fate::Abandoned);
        } else {
            self.machine.measure_rows(&cx.env, &mut cx.out);
        }
    }

    /// `None` if it lacks an earlier parcel.
    pub(crate) fn fill(
        &mut self,
        cx: &mut Context,
        fill: Fill,
        session_bytes: usize,
    ) -> Option<Result<Answer, Decline>> {
        let &Filling { next_number, has_ended, until } = self.filling.as_ref()?;
        if fill.number != next_number || has_ended {
            return (fill.number < next_number).then_some(Ok(Answer::Done));
        }
        let (map, has_ended) = (cx.map.clone()?, fill.content == FillContent::End);
        let is_taken = match fill.content {
            _ if cx.memory.out_of_memory => Err(Refusal::OutOfMemory),
            FillContent::Rows(batch) => {
                screening::check(&batch, self.shard, &map, &self.machine.state().tables, None)
                    .map(|()| self.machine.fill_rows(&cx.env, &mut cx.out, &mut cx.memory, batch))
            }
            FillContent::Writers(writers) => self.machine.fill_writers(writers, session_bytes).map(|()| true),
            FillContent::End => Ok(true),
        };
        Some(match is_taken {
            Ok(true) => {
                self.filling = Some(Filling { next_number: next_number + 1, has_ended, until });
                Ok(Answer::Done)
            }
            Ok(false) => Err(Decline::Busy),
            Err(refusal) => Ok(Answer::Refused(refusal)),
        })
    }
}
