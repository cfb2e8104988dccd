//! How much time a node has to spare, and for how long its clients' requests wait.
//!
//! The [delay](super::delay) counts only the work that a node has taken in. Grants keep the rest at the workers, so a node can
//! be far behind and have a short delay. Its *backlog* counts that wait too. Both figures here are means over about a second.

use std::time::Duration;

use embedps_protocol::Time;

const MEAN_SPAN: Duration = Duration::from_secs(1);
/// A node that is less busy than this answers quickly.
pub(crate) const STRAINED_PERCENT: u8 = 80;
/// A node that is less busy than this has the time for any replay.
pub(crate) const BUSY_PERCENT: u8 = 50;
/// A node that has refused all pulls takes them again below this. Workers hear of either change only with their next step.
const RELAXED_PERCENT: u8 = 55;
/// Being busy ends at 100%. So each second of backlog counts as this much more, up to a bound.
const PERCENT_PER_BACKLOG_S: f64 = 6.0;
const MAX_BACKLOG_PERCENT: f64 = 30.0;

/// What a node sees of itself at one tick.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reading {
    pub(crate) busy_percent: u8,
    /// Of its oldest request.
    pub(crate) wait: Duration,
    /// Whether all its voting replicas answer pulls.
    pub(crate) is_serving: bool,
    /// Whether it has a crowd of clients, and the catalog has found it slower than its partners.
    pub(crate) is_slow_in_crowd: bool,
}

#[derive(Default)]
pub(crate) struct Strain {
    at: Time,
    busy_percent: f64,
    wait: Duration,
    backlog: Duration,
    /// When some replica last could not answer pulls.
    stale_at: Time,
    wants_no_pulls: bool,
    /// Since the last announcement: the sum of its readings, each times the seconds that it stands for, and those seconds.
    busy_percent_s: f64,
    announced_for_s: f64,
}

impl Strain {
    pub(crate) fn tick(&mut self, now: Time, reading: Reading) {
        let span = (now - std::mem::replace(&mut self.at, now)).min(MEAN_SPAN / 2);
        let weight = span.div_duration_f64(MEAN_SPAN);
        self.busy_percent_s += f64::from(reading.busy_percent) * span.as_secs_f64();
        self.announced_for_s += span.as_secs_f64();
        self.busy_percent += (f64::from(reading.busy_percent) - self.busy_percent) * weight;
        self.wait = reading.wait;
        self.backlog = self.backlog.mul_f64(1.0 - weight) + reading.wait.mul_f64(weight);
        let bar = if self.wants_no_pulls { RELAXED_PERCENT } else { STRAINED_PERCENT };
        self.wants_no_pulls = reading.is_slow_in_crowd && self.percent() >= bar;
        if !reading.is_serving {
            self.stale_at = now;
        }
    }

    /// Since the last call. The catalog divides it by the rows of that same time, which is five seconds in a large cluster.
    pub(crate) fn take_mean_busy_percent(&mut self) -> u8 {
        (std::mem::take(&mut self.busy_percent_s) / std::mem::take(&mut self.announced_for_s)).round() as u8
    }

    /// Of its oldest request, at the last tick.
    pub(crate) fn wait(&self) -> Duration {
        self.wait
    }

    pub(crate) fn backlog(&self) -> Duration {
        self.backlog
    }

    /// How busy it is, and more if it has a backlog.
    pub(crate) fn percent(&self) -> u8 {
        (self.busy_percent + (self.backlog.as_secs_f64() * PERCENT_PER_BACKLOG_S).min(MAX_BACKLOG_PERCENT))
            .round() as u8
    }

    /// A node that is this slow is late even with a redirect, so its clients hedge and probe. They had better not come.
    pub(crate) fn wants_no_pulls(&self) -> bool {
        self.wants_no_pulls
    }

    /// The same, if it could take pulls or a lead from another node at all.
    pub(crate) fn offered_percent(&self) -> Option<u8> {
        (self.at - self.stale_at >= MEAN_SPAN / 2 && !self.wants_no_pulls()).then(|| self.percent())
    }
}
