//! A shard that `embedps recover` starts from a snapshot.
//!
//! Its rows arrive before its history begins. Until then the replica is in no group, answers no client and has written nothing
//! to the disk. So whatever fails meanwhile, the shard stays closed, and nobody can take a part of its rows for all of them.

use std::time::Duration;

use embedps_protocol::{Answer, Decline, Fill, FillContent, Order, Refusal, Time};

use crate::context::{Env, Outbox};
use crate::machine::{Machine, State};
use crate::memory::Memory;
use crate::push::screening;

/// The rows are freed if no `embedps recover` has been heard for so long.
const LEASE: Duration = Duration::from_secs(10);

pub(crate) struct Filling {
    next_number: u64,
    /// That of the history which is to begin.
    first_index: u64,
    has_ended: bool,
    until: Time,
}

impl Filling {
    /// It has the order's tables, and nothing else.
    pub(crate) fn first_state(order: &Order) -> State {
        let mut state = State::default();
        (state.tables, state.tables_claim) = (order.map.tables.clone().into(), Some(order.map.claim()));
        state
    }

    pub(crate) fn new(now: Time, first_index: u64) -> Self {
        Self { next_number: 0, first_index, has_ended: false, until: now + LEASE }
    }

    pub(crate) fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub(crate) fn renew(&mut self, now: Time) {
        self.until = now + LEASE;
    }

    pub(crate) fn has_lapsed(&self, now: Time) -> bool {
        now > self.until
    }

    /// `None` if it lacks an earlier parcel.
    pub(crate) fn fill(
        &mut self,
        env: &Env,
        out: &mut Outbox,
        memory: &mut Memory,
        machine: &mut Machine,
        fill: Fill,
        session_bytes: usize,
    ) -> Option<Result<Answer, Decline>> {
        if fill.number != self.next_number || self.has_ended {
            return (fill.number < self.next_number).then_some(Ok(Answer::Done));
        }
        let (map, has_ended) = (env.map.clone()?, fill.content == FillContent::End);
        let is_taken = match fill.content {
            // The shard of a full cluster takes its node past the limit for pushes.
            _ if memory.free_bytes(&env.limits) == 0 => Err(Refusal::OutOfMemory),
            FillContent::Rows(batch) => screening::check(
                &batch,
                (map.seed, machine.tenancy(env).and_then(|it| it.range())),
                &machine.state().tables,
                None,
            )
            .map(|()| machine.fill_rows(env, out, memory, batch)),
            FillContent::Writers(writers) => machine.fill_writers(writers, session_bytes).map(|()| true),
            FillContent::Origin(origin) => machine.continue_from(origin, self.first_index).map(|()| true),
            FillContent::End => Ok(true),
        };
        Some(match is_taken {
            Ok(true) => {
                (self.next_number, self.has_ended) = (self.next_number + 1, has_ended);
                Ok(Answer::Done)
            }
            Ok(false) => Err(Decline::Busy),
            Err(refusal) => Ok(Answer::Refused(refusal)),
        })
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Fill, FillContent};

    use super::*;
    use crate::testing::{SHARD, Scene};

    #[test]
    fn parcels_count_once_and_in_order() {
        let Scene { env, mut out, mut memory, mut machine, meta, .. } = Scene::new();
        let mut filling = Filling::new(env.now, 0);
        let results = [1, 0, 0, 1].map(|number| {
            let end = Fill { shard: SHARD, replica: meta.id, number, content: FillContent::End };
            (filling.fill(&env, &mut out, &mut memory, &mut machine, end, 0).is_some(), filling.has_ended())
        });
        assert_eq!(results, [(false, false), (true, true), (true, true), (false, true)]);
    }
}
