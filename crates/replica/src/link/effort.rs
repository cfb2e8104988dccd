//! How hard a node works, which tells an overloaded node from a slow one.
//!
//! Among equal nodes without time to spare, the whole backlog gathers at whichever has a few percent more work. Its delay is
//! then many times its peers', like that of a sick node. But it gets as much CPU time as they do, and a sick one does not.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::Time;

/// A node that is busy for more of the time could not take on a share of another's work.
const SATURATED_SHARE: f64 = 0.8;
/// A process that uses this much of busy cores is taken for the cause. The kernel may spend several times as much on its packets.
const OWN_SHARE_OF_CORES: f64 = 0.1;
/// Over so many [`crate::Limits::slow_span`], a hiccup makes little difference.
const SPANS: u32 = 4;

/// Since the process began.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// For how long its mean thread has had work, whether or not it was given a core.
    pub busy: Duration,
    /// The CPU time that all its threads have been given.
    pub used: Duration,
    /// Only lately: how busy the cores were that it may run on, with anybody's work.
    pub cores_busy_percent: u8,
    /// How many those are.
    pub cores: u32,
}

#[derive(Default)]
pub(crate) struct Effort {
    /// Oldest first.
    readings: VecDeque<(Time, CpuTimes)>,
}

impl Effort {
    pub(crate) fn tick(&mut self, now: Time, span: Duration, times: CpuTimes) {
        self.readings.push_back((now, times));
        while self.readings.get(1).is_some_and(|(at, _)| now - *at >= span * SPANS) {
            self.readings.pop_front();
        }
    }

    /// Whether it has no time to spare. That begins after one `span`, as fast as a delay can build up, and outlasts a short lull.
    pub(crate) fn is_saturated(&self, span: Duration) -> bool {
        [span, span * SPANS].into_iter().any(|window| self.rate(window, |it| it.busy) > SATURATED_SHARE)
            || self.fills_its_cores(span)
    }

    /// A node with little work of its own on a machine that others keep busy could still take on more.
    fn fills_its_cores(&self, span: Duration) -> bool {
        let used = self.rate(span * SPANS, |it| it.used);
        self.readings.iter().any(|(_, it)| {
            f64::from(it.cores_busy_percent) > 100.0 * SATURATED_SHARE
                && used >= OWN_SHARE_OF_CORES * f64::from(it.cores)
        })
    }

    /// For how much of the time it or its cores have lately had work.
    pub(crate) fn busy_percent(&self, span: Duration) -> u8 {
        let cores = self.readings.back().map_or(0, |(_, it)| it.cores_busy_percent);
        cores.max((self.rate(span * SPANS, |it| it.busy) * 100.0) as u8)
    }

    /// The thousandths of a core that it has lately used.
    pub(crate) fn millicores(&self, span: Duration) -> u32 {
        (self.rate(span * SPANS, |it| it.used) * 1e3) as u32
    }

    fn rate(&self, window: Duration, time: impl Fn(&CpuTimes) -> Duration) -> f64 {
        let Some((now, last)) = self.readings.back() else { return 0.0 };
        let earlier = self.readings.iter().rfind(|(at, _)| *now - *at >= window);
        let (since, first) = earlier.unwrap_or(&self.readings[0]);
        time(last).saturating_sub(time(first)).div_duration_f64(window.max(*now - *since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_cores_saturate_only_a_node_that_has_a_large_part_in_them() {
        let is_saturated = |(cores_busy_percent, cores)| {
            let (mut effort, span) = (Effort::default(), Duration::from_millis(250));
            for time in (0..8).map(|spans| span * spans) {
                let times = CpuTimes { busy: time / 2, used: time / 5, cores_busy_percent, cores };
                effort.tick(Time::default() + time, span, times);
            }
            effort.is_saturated(span)
        };
        assert_eq!([(90, 1), (70, 1), (100, 8)].map(is_saturated), [true, false, false]);
    }

    #[test]
    fn saturation_begins_soon_and_outlasts_a_lull_whatever_share_of_the_core_is_given() {
        let (tick, span) = (Duration::from_millis(25), Duration::from_millis(250));
        let (mut effort, mut now, mut times) = (Effort::default(), Time::default(), CpuTimes::default());
        let mut run = |ticks, busy: f64, used: f64| {
            for _ in 0..ticks {
                (now, times.busy, times.used) =
                    (now + tick, times.busy + tick.mul_f64(busy), times.used + tick.mul_f64(used));
                effort.tick(now, span, times);
            }
            (effort.is_saturated(span), effort.millicores(span))
        };
        assert_eq!(run(80, 0.5, 0.5), (false, 500));
        assert_eq!(run(10, 1.0, 1.0), (true, 625));
        assert_eq!(run(40, 1.0, 0.5), (true, 500));
        assert!(run(6, 0.0, 0.0).0 && !run(4, 0.0, 0.0).0);
    }
}
