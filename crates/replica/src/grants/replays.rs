//! How fast a follower that is far behind is sent the log.
//!
//! A replay has a far larger window than pushes have, and waits in none of their queues, so it would take most of a busy node's
//! time. On such a node it is therefore *paced* like one more client: it gets one window in the time for which the node's pushes
//! wait. So it takes all the time that they leave, and the longer they wait the less it takes. Workers that wait for their pushes
//! then slow down until the replay is over. Others do not, so their pushes pile up, and the window shrinks.
//!
//! On top of that it gets a little more than the log grows by, so that it always ends.
//!
//! A long backlog shows that the others cannot keep up without the follower. The sooner that is back the better, so it is not paced.

use std::collections::BTreeMap;
use std::ops::Range;

use embedps_protocol::ReplicaId;

use crate::Limits;
use crate::link::{BUSY_PERCENT, Strain};

/// A backlog is long from so many [`Limits::slow_span`] on.
const LONG_BACKLOG_SPANS: u32 = 20;
/// A replay's window shrinks to nothing as late pushes pile up to these parts of it.
const PILE_WINDOWS: Range<f64> = 0.25..0.5;
/// A replay gets at least so many entries for each that is logged.
const LEAST_PACE: f64 = 1.25;
/// Pushes do not wait yet when a replay begins. So its extra begins with so many entries a tick, and grows while it is used.
const FIRST_EXTRA_ENTRIES: f64 = 0.1;
const GROWTH: f64 = 1.1;
/// What is not used carries over for so many ticks, which outlast a busy node's round trip.
const CREDIT_TICKS: f64 = 20.0;

/// What a node spends on replays and [copies](crate::transfer::Throttle) besides their least pace, if it paces them.
/// `queued_bytes` are those of the pushes that wait at its leaders.
pub(crate) fn catch_up_bytes_per_s(limits: &Limits, strain: &Strain, queued_bytes: usize) -> Option<f64> {
    let window_bytes = limits.replication_bytes as f64;
    let queued_windows =
        if strain.wait() < limits.slow_span { 0.0 } else { queued_bytes as f64 / window_bytes };
    let share =
        ((PILE_WINDOWS.end - queued_windows) / (PILE_WINDOWS.end - PILE_WINDOWS.start)).clamp(0.0, 1.0);
    (strain.percent() >= BUSY_PERCENT && strain.backlog() < limits.slow_span * LONG_BACKLOG_SPANS)
        .then(|| share * window_bytes / strain.wait().max(limits.tick).as_secs_f64())
}

/// Those of one leader that are paced.
#[derive(Default)]
pub(crate) struct Replays {
    paced: BTreeMap<ReplicaId, Replay>,
    /// The end of the log at the last tick, and the mean of the entries that a tick adds.
    logged: Option<u64>,
    mean_entries: f64,
}

struct Replay {
    /// The index that the follower may have reached by now.
    allowed: f64,
    max_extra_entries: f64,
}

impl Replays {
    /// At each tick, with the end of the log, and the followers that are paced. Each comes with what it has confirmed, and its
    /// part of the [extra](catch_up_bytes_per_s), in entries.
    pub(crate) fn tick(&mut self, logged: u64, followers: impl Iterator<Item = (ReplicaId, u64, f64)>) {
        let entries = self.logged.replace(logged).map_or(0, |before| logged.saturating_sub(before)) as f64;
        self.mean_entries += (entries - self.mean_entries) / CREDIT_TICKS;
        let mut before = std::mem::take(&mut self.paced);
        for (id, confirmed, extra_entries) in followers {
            let confirmed = confirmed as f64;
            let new = Replay { allowed: confirmed, max_extra_entries: FIRST_EXTRA_ENTRIES };
            let Replay { allowed, max_extra_entries } = before.remove(&id).unwrap_or(new);
            let extra_entries = extra_entries.min(max_extra_entries);
            // There is always room for one entry, however large.
            let credit = ((self.mean_entries * LEAST_PACE + extra_entries) * CREDIT_TICKS).max(1.0);
            // An append may hold more than was due. But a follower also leaps ahead by a copy, or when a new leader first hears it.
            let allowed = allowed.max(confirmed - credit) + entries * LEAST_PACE + extra_entries;
            let (allowed, most) = (allowed.min(confirmed + credit), confirmed + credit);
            let growth = if allowed < most { GROWTH } else { 1.0 };
            let max_extra_entries = max_extra_entries.max(extra_entries * growth);
            self.paced.insert(id, Replay { allowed, max_extra_entries });
        }
    }

    /// How many more entries than it has confirmed the follower is due, if it is paced.
    pub(crate) fn entries_due(&self, follower: ReplicaId, confirmed: u64) -> Option<usize> {
        Some((self.paced.get(&follower)?.allowed - confirmed as f64) as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::link::Reading;
    use crate::testing::Scene;

    /// What a follower takes in ten seconds, while the log grows by 4,000 entries of 16 KiB. It could take 40,000.
    fn taken(busy_percent: u8, wait_ms: u64, queued_mib: usize) -> u64 {
        let (mut env, mut strain, mut replays) = (Scene::new().env, Strain::default(), Replays::default());
        let (id, mut logged, mut confirmed) = (ReplicaId(1), 1 << 20, 0);
        let [_, taken] = [(); 2].map(|()| {
            let before = confirmed;
            for _ in 0..400 {
                (env.now, logged) = (env.now + env.limits.tick, logged + 10);
                let wait = Duration::from_millis(wait_ms);
                strain.tick(env.now, Reading { busy_percent, wait, ..Reading::default() });
                let extra = catch_up_bytes_per_s(&env.limits, &strain, queued_mib << 20)
                    .map(|it| it / 40.0 / 16384.0);
                replays.tick(logged, extra.map(|extra| (id, confirmed, extra)).into_iter());
                confirmed += replays.entries_due(id, confirmed).map_or(100, |due| due.min(100)) as u64;
            }
            confirmed - before
        });
        taken
    }

    #[test]
    fn a_replay_gets_one_window_for_each_wait_of_the_pushes_and_always_gains() {
        assert_eq!([taken(20, 1000, 64), taken(100, 50, 64)], [40_000; 2]);
        for (wait_ms, queued_mib, extra_per_s) in
            [(1000, 4, 1024), (4000, 4, 256), (1000, 6, 512), (1000, 64, 0)]
        {
            assert!(taken(100, wait_ms, queued_mib).abs_diff(5000 + 10 * extra_per_s) <= 1);
        }
    }

    #[test]
    fn a_follower_owes_nothing_for_a_leap() {
        let (mut replays, id) = (Replays::default(), ReplicaId(1));
        replays.tick(90_000, [(id, 0, 0.1)].into_iter());
        (0..25).for_each(|tick| replays.tick(90_000 + 10 * tick, [(id, 50_000, 0.1)].into_iter()));
        assert!(replays.entries_due(id, 50_000) > Some(0));
    }

    #[test]
    fn a_follower_that_the_others_cannot_do_without_is_not_paced() {
        assert_eq!(taken(100, 6000, 64), 40_000);
    }
}
