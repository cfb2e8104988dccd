//! For how long the driver has had work, whether or not it was given a core.
//!
//! Every push and every frame passes through it, so it can saturate a node whose other threads are idle.

use std::time::Duration;

use embedps_protocol::Time;

#[derive(Default)]
pub(crate) struct BusyTime {
    /// Up to the last wait.
    earlier: Duration,
    /// `None` while it waits for an input.
    since: Option<Time>,
}

impl BusyTime {
    pub(crate) fn begin_work(&mut self, now: Time) {
        self.since.get_or_insert(now);
    }

    pub(crate) fn begin_wait(&mut self, now: Time) {
        (self.earlier, self.since) = (self.total(now), None);
    }

    pub(crate) fn total(&self, now: Time) -> Duration {
        self.earlier + self.since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_counts_before_it_has_ended_and_waits_do_not() {
        let (mut busy, at) = (BusyTime::default(), Time::from_nanos);
        busy.begin_work(at(10));
        busy.begin_wait(at(13));
        busy.begin_work(at(50));
        assert_eq!(busy.total(at(54)), Duration::from_nanos(7));
    }
}
