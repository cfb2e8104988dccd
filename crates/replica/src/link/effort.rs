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
    /// The same for the one task that makes all decisions. No other thread can take work off it.
    pub driver_busy: Duration,
    /// The CPU time that all its threads have been given.
    pub used: Duration,
    /// Only lately: the cores that it may run on.
    pub cores: CpuLoad,
    /// Likewise, its container's CPU quota.
    pub quota: CpuLoad,
}

/// How busy something is that the process shares with others.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuLoad {
    /// With anybody's work.
    pub busy_percent: u8,
    /// How large it is.
    pub cores: f64,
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
        [span, span * SPANS].into_iter().any(|window| self.busy_share(window) > SATURATED_SHARE)
            || self.fills_its_cores(span)
    }

    /// A node with little work of its own on a machine that others keep busy could still take on more.
    fn fills_its_cores(&self, span: Duration) -> bool {
        let used = self.rate(span * SPANS, |it| it.used);
        self.readings.iter().flat_map(|(_, it)| [it.cores, it.quota]).any(|load| {
            f64::from(load.busy_percent) > 100.0 * SATURATED_SHARE && used >= OWN_SHARE_OF_CORES * load.cores
        })
    }

    /// For how much of the time it or its cores have lately had work.
    pub(crate) fn busy_percent(&self, span: Duration) -> u8 {
        let cores =
            self.readings.back().map_or(0, |(_, it)| it.cores.busy_percent.max(it.quota.busy_percent));
        cores.max((self.busy_share(span * SPANS) * 100.0) as u8)
    }

    /// The thousandths of a core that it has lately used.
    pub(crate) fn millicores(&self, span: Duration) -> u32 {
        (self.rate(span * SPANS, |it| it.used) * 1e3) as u32
    }

    fn busy_share(&self, window: Duration) -> f64 {
        self.rate(window, |it| it.busy).max(self.rate(window, |it| it.driver_busy))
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

    /// `times` gives the readings at each time since the start.
    fn is_saturated(times: impl Fn(Duration) -> CpuTimes) -> bool {
        let (mut effort, span) = (Effort::default(), Duration::from_millis(250));
        (0..8)
            .map(|spans| span * spans)
            .for_each(|time| effort.tick(Time::default() + time, span, times(time)));
        effort.is_saturated(span)
    }

    #[test]
    fn busy_cores_or_a_used_quota_saturate_only_a_node_that_has_a_large_part_in_them() {
        let half_busy = |time| CpuTimes { busy: time / 2, used: time / 5, ..CpuTimes::default() };
        for (busy_percent, cores, expected) in [(90, 1.0, true), (70, 1.0, false), (100, 8.0, false)] {
            let load = CpuLoad { busy_percent, cores };
            assert_eq!(is_saturated(|time| CpuTimes { cores: load, ..half_busy(time) }), expected);
            assert_eq!(is_saturated(|time| CpuTimes { quota: load, ..half_busy(time) }), expected);
        }
    }

    #[test]
    fn a_busy_driver_saturates_a_node_whose_other_threads_are_idle() {
        let with_driver = |share| {
            is_saturated(|time| CpuTimes {
                busy: time / 10,
                driver_busy: time.mul_f64(share),
                ..CpuTimes::default()
            })
        };
        assert_eq!([0.5, 0.95].map(with_driver), [false, true]);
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
