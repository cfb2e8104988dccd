//! Whether a leader waits for a replica that is slower than its majority.
//!
//! **It waits only while its own node is congested and the straggler gains.** Otherwise the straggler itself is slow, and
//! one slow node must not slow the workers. But when a node's link is the limit, TCP gives most of it to the followers that
//! already keep up, and the others would stay behind for as long as the load lasts. So would one with less
//! room for entries than this node, however fast it is. While that is behind, and not [slow as well](super::Stopwatch), the node
//! counts as congested too.
//!
//! It does not wait for a straggler that catches up anyway. Nor is the link to blame for late answers while the node or its
//! majority has no CPU to spare. A [replay](super::Replays) then gets more than its share.
//!
//! To wait, all the node's leaders fill their logs' room at once, and then rest for as long as that took, once for each
//! follower. The pace may have been that of one follower with the link to itself, so this feeds all, and leaves a share to gain with.

use std::mem::take;
use std::time::Duration;

use embedps_protocol::Time;

/// A node is congested if most bytes were late in this many periods in a row. A fault makes only one late.
const LATE_PERIODS: u32 = 2;
/// A period is calm if less than one byte in this many was late.
const CALM_SHARE: usize = 16;
/// An attempt to let stragglers catch up ends with a calm period, or after this many.
const ATTEMPT_PERIODS: u32 = 15;
/// For a straggler with little room, a node rests up to this many times as long as it works.
const MAX_RESTS: u32 = 16;
/// A straggler that has not gained in this many periods in a row is not waited for.
pub(crate) const PERIODS_TO_GAIN: u32 = 2;
/// A straggler catches up by itself if it gains an entry for every so many that it takes.
const TAKEN_PER_GAIN: u64 = 8;

/// What a node's stragglers ask of it at one tick.
#[derive(Default)]
pub(crate) struct StragglerNeed {
    /// A straggler is too far behind to serve.
    pub(crate) is_urgent: bool,
    /// A straggler is behind, and has not yet failed to gain.
    pub(crate) is_hopeful: bool,
    /// If one that is behind has less room for entries than this node: how many times less, rounded up.
    pub(crate) times_less_room: u32,
    /// The node, or a follower that keeps up, has no time to spare.
    pub(crate) is_saturated: bool,
}

#[derive(Clone, Copy, Default)]
enum WaitPhase {
    #[default]
    Open,
    Draining {
        since: Time,
    },
    Resting {
        until: Time,
    },
}

/// Whether a node's link is congested. All its leaders share that link.
#[derive(Default)]
pub(crate) struct Congestion {
    period: Duration,
    period_began: Time,
    /// Of the entries answered in this period.
    answered_bytes: usize,
    late_bytes: usize,
    /// Whether a straggler was short of room in this period.
    is_cramped: bool,
    /// See [`StragglerNeed::is_saturated`].
    is_saturated: bool,
    was_calm: bool,
    late_periods: u32,
    attempt_began: Option<Time>,
    gate: WaitPhase,
}

impl Congestion {
    pub(crate) fn answered(&mut self, bytes: usize, is_late: bool) {
        self.answered_bytes += bytes;
        self.late_bytes += if is_late && !self.is_saturated { bytes } else { 0 };
    }

    pub(crate) fn tick(&mut self, now: Time, period: Duration) {
        self.period = period;
        if now - self.period_began < period {
            return;
        }
        let (bytes, late_bytes) = (take(&mut self.answered_bytes), take(&mut self.late_bytes));
        let is_cramped = take(&mut self.is_cramped);
        let (bytes, late_bytes) = if is_cramped { (1, 1) } else { (bytes, late_bytes) };
        (self.period_began, self.was_calm) = (now, late_bytes < bytes / CALM_SHARE);
        let is_late = late_bytes > bytes / 2 && self.attempt_began.is_none();
        self.late_periods = if is_late { self.late_periods.saturating_add(1) } else { 0 };
        let ended = self.attempt_began.take_if(|at| self.was_calm || now - *at >= period * ATTEMPT_PERIODS);
        // Between two attempts, such a straggler would lose what it has gained.
        if is_cramped && ended.is_some() {
            self.attempt_began = Some(now);
        }
    }

    /// Follows each tick. `is_busy` says whether any leader has entries under way. Returns whether an attempt begins.
    pub(crate) fn decide(&mut self, now: Time, need: &StragglerNeed, is_busy: bool, followers: u32) -> bool {
        self.is_cramped |= need.times_less_room > 0;
        self.is_saturated = need.is_saturated;
        let rests = followers.max(need.times_less_room.saturating_mul(2).min(MAX_RESTS));
        let begins = need.is_urgent && self.late_periods >= LATE_PERIODS;
        if begins {
            (self.attempt_began, self.late_periods) = (Some(now), 0);
        }
        self.gate = match self.gate {
            _ if !need.is_hopeful || self.attempt_began.is_none() => WaitPhase::Open,
            WaitPhase::Open if is_busy => WaitPhase::Draining { since: now },
            // A shard that has lost its majority never drains.
            WaitPhase::Draining { since } if !is_busy || now - since >= self.period / 2 => {
                WaitPhase::Resting { until: now + ((now - since) * rests).min(self.period / 2 * followers) }
            }
            WaitPhase::Resting { until } if now >= until => WaitPhase::Open,
            gate => gate,
        };
        begins
    }

    /// Whether the node's leaders must let no push into their logs now.
    pub(crate) fn is_waiting(&self) -> bool {
        !matches!(self.gate, WaitPhase::Open)
    }
}

/// How one replica is doing at catching up.
#[derive(Default)]
pub(crate) struct Straggler {
    /// At the end of the last period, unless it has been level since.
    lag_entries: Option<u64>,
    /// Where it stood then.
    progress: u64,
    periods_without_gain: u32,
    /// In a row, in which it has been behind without catching up by itself.
    helpless_periods: u32,
    /// Each attempt gives it a new chance.
    attempt_began: Option<Time>,
    /// When it last failed to gain on a node that was not congested. Then the fault is its own.
    slow_at: Option<Time>,
    /// An index that the best peer had and this one has not, and for how many ticks that has been so.
    awaited_index: u64,
    trailing_ticks: usize,
}

impl Straggler {
    /// Call it at each tick. Returns for how many ticks the replica has been behind the best peer.
    pub(crate) fn trail(&mut self, progress: u64, best: u64) -> usize {
        self.trailing_ticks += 1;
        if progress >= self.awaited_index {
            (self.awaited_index, self.trailing_ticks) = (best, 0);
        }
        self.trailing_ticks
    }

    /// `lag_entries` is `None` if it is level. Returns what it asks, if the congestion may be to blame.
    pub(crate) fn tick(
        &mut self,
        now: Time,
        node: &Congestion,
        (progress, lag_entries): (u64, Option<u64>),
        is_urgent: bool,
    ) -> StragglerNeed {
        if std::mem::replace(&mut self.attempt_began, node.attempt_began) != node.attempt_began {
            self.periods_without_gain = 0;
        }
        if lag_entries.is_none() || node.period_began == now {
            let lost = lag_entries.zip(self.lag_entries).and_then(|(now, before)| now.checked_sub(before));
            // One that moves, but at less than half the pace of a node that waits for it, needs no second period to show that.
            let is_hopeless = |lost| {
                node.attempt_began.is_some() && (1..lost).contains(&progress.saturating_sub(self.progress))
            };
            self.periods_without_gain = match lost {
                Some(lost) if is_hopeless(lost) => PERIODS_TO_GAIN,
                Some(_) => self.periods_without_gain.saturating_add(1),
                None => 0,
            };
            let gained = self.lag_entries.zip(lag_entries).map(|(before, now)| before.saturating_sub(now));
            let taken = progress.saturating_sub(self.progress);
            let is_helpless = |gained: u64| {
                node.attempt_began.is_some() || gained.saturating_mul(TAKEN_PER_GAIN) < taken.max(1)
            };
            self.helpless_periods =
                if gained.is_some_and(is_helpless) { self.helpless_periods.saturating_add(1) } else { 0 };
            (self.progress, self.lag_entries) = (progress, lag_entries);
        }
        let may_gain = self.periods_without_gain < PERIODS_TO_GAIN;
        if !may_gain && node.was_calm {
            self.slow_at = Some(now);
        }
        let is_excused = self.slow_at.is_none_or(|at| now - at > node.period * ATTEMPT_PERIODS);
        StragglerNeed {
            is_urgent: is_excused && is_urgent && self.helpless_periods >= PERIODS_TO_GAIN,
            is_hopeful: is_excused && may_gain && lag_entries.is_some(),
            ..StragglerNeed::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 20 s, a log's room takes four ticks to drain. Returns how often it was filled.
    fn fills(is_late: bool, lag_entries: impl Fn(u64) -> u64) -> u32 {
        fills_with(false, 10, is_late, lag_entries)
    }

    /// The straggler takes so many entries in each tick.
    fn fills_with(is_saturated: bool, taken: u64, is_late: bool, lag_entries: impl Fn(u64) -> u64) -> u32 {
        let (mut node, mut straggler) = (Congestion::default(), Straggler::default());
        let (mut fills, mut drained_at) = (0, 0);
        for tick in 0..800 {
            let now = Time::default() + Duration::from_millis(25 * tick);
            node.tick(now, Duration::from_secs(2));
            let need = straggler.tick(now, &node, (taken * tick, Some(lag_entries(tick))), true);
            node.decide(now, &StragglerNeed { is_saturated, ..need }, tick < drained_at, 2);
            if tick >= drained_at && !node.is_waiting() {
                (fills, drained_at) = (fills + 1, tick + 4);
                node.answered(1000, is_late);
            }
        }
        fills
    }

    #[test]
    fn only_a_congested_node_waits_and_only_while_the_straggler_gains() {
        assert_eq!(fills(false, |tick| 1000 - tick), 200);
        assert!((90..110).contains(&fills(true, |tick| 1000 - tick)));
        assert!((170..190).contains(&fills(true, |tick| 1000 + tick)));
    }

    #[test]
    fn no_node_waits_for_a_straggler_that_catches_up_anyway_or_while_cpu_is_the_limit() {
        assert_eq!(fills_with(false, 4, true, |tick| 1000 - tick), 200);
        assert_eq!(fills_with(true, 10, true, |tick| 1000 - tick), 200);
    }
}
