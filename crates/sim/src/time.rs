//! True time, which only the simulator knows, and the imperfect clocks through which processes see it.
//!
//! True time is a [`Duration`] since the start of the run.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use embedps_protocol::Time;

use crate::dice::Dice;

const MILLION: u128 = 1_000_000;
/// Just inside the 2% that the promise of fresh reads allows.
const MAX_SLOW_PPM: u64 = 19_900;
/// Half a percent: a hundred times what a bad crystal is off by.
const MAX_FAST_PPM: u64 = 5_000;

/// One process's clock. It has its own origin, and runs a little fast or slow.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    started: Duration,
    first_reading: Time,
    rate_ppm: u128,
}

impl Clock {
    pub(crate) fn new(now: Duration, dice: &mut Dice) -> Self {
        let any = dice.between(0..=MAX_SLOW_PPM + MAX_FAST_PPM);
        let error = dice.pick(&[0, any, MAX_SLOW_PPM + MAX_FAST_PPM]);
        Self {
            started: now,
            first_reading: Time::from_nanos(dice.scale(1..=1 << 55)),
            rate_ppm: MILLION + u128::from(error) - u128::from(MAX_SLOW_PPM),
        }
    }

    pub(crate) fn read(self, now: Duration) -> Time {
        let nanos = (now - self.started).as_nanos() * self.rate_ppm / MILLION;
        self.first_reading + Duration::from_nanos(nanos as u64)
    }

    /// The first true time at which the clock shows at least this.
    pub(crate) fn when(self, reading: Time) -> Duration {
        let nanos = ((reading - self.first_reading).as_nanos() * MILLION).div_ceil(self.rate_ppm);
        self.started + Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }
}

/// Events to come, in order of time and then of arrival.
pub(crate) struct Agenda<E> {
    /// Due time in nanoseconds, serial number and slot. Events are large, so they stay out of the heap.
    order: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<E>>,
    free_slots: Vec<usize>,
    added: u64,
}

impl<E> Default for Agenda<E> {
    fn default() -> Self {
        Self { order: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), added: 0 }
    }
}

impl<E> Agenda<E> {
    pub(crate) fn add(&mut self, due: Duration, event: E) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.added += 1;
        self.order.push(Reverse((due.as_nanos().try_into().unwrap_or(u64::MAX), self.added, slot)));
    }

    /// Makes each event for which there is an answer due by then at the latest.
    pub(crate) fn hasten(&mut self, due_by: impl Fn(&E) -> Option<Duration>) {
        let mut order = std::mem::take(&mut self.order).into_vec();
        for Reverse((nanos, _, slot)) in &mut order {
            if let Some(due) = self.slots[*slot].as_ref().and_then(&due_by) {
                *nanos = due.as_nanos().min(u128::from(*nanos)) as u64;
            }
        }
        self.order = order.into();
    }

    pub(crate) fn len(&self) -> usize {
        self.order.len()
    }

    pub(crate) fn next_due(&self) -> Option<Duration> {
        self.order.peek().map(|Reverse((nanos, ..))| Duration::from_nanos(*nanos))
    }

    /// The next event, if it is due by `deadline`.
    pub(crate) fn take(&mut self, deadline: Duration) -> Option<(Duration, E)> {
        let due = self.next_due().filter(|due| *due <= deadline)?;
        let Reverse((.., slot)) = self.order.pop()?;
        self.free_slots.push(slot);
        Some((due, self.slots[slot].take()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dice::ms;

    #[test]
    fn a_timer_never_fires_early_by_its_own_clock() {
        let mut dice = Dice::new(1);
        for _ in 0..1000 {
            let clock = Clock::new(ms(7), &mut dice);
            let reading = clock.read(ms(9)) + dice.span(ms(1)..=ms(100_000));
            assert!(clock.read(clock.when(reading)) >= reading);
            assert!(clock.read(clock.when(reading) - Duration::from_nanos(1)) < reading);
        }
    }
}
