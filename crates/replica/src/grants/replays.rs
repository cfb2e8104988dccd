//! How fast a follower that is far behind is sent the log: with the time that its leader has to spare.
//!
//! A replay has a far larger window than pushes have, so it would take most of a busy node's time. On such a node
//! it is therefore *paced*. It gets a little more than the log grows by, so that it always ends, and costs little more
//! than any follower. On top of that it gets a share that shrinks quickly while pushes wait, and grows slowly while they do not.
//!
//! A long backlog shows that the others cannot keep up without the follower. The sooner that is back the better, so it is not paced.

use std::collections::BTreeMap;

use embedps_protocol::ReplicaId;

use crate::Limits;
use crate::link::{BUSY_PERCENT, Strain};

/// A backlog is long from so many [`Limits::slow_span`] on.
const LONG_BACKLOG_SPANS: u32 = 20;
/// A replay gets at least so many entries for each that is logged.
const LEAST_PACE: f64 = 1.25;
/// And so many more in each tick.
const LEAST_EXTRA_ENTRIES: f64 = 0.1;
/// By which those change at each tick.
const GROWTH: f64 = 1.03;
const BACKOFF: f64 = 0.9;
/// What is not used carries over for so many ticks, which outlast a busy node's round trip.
const CREDIT_TICKS: f64 = 20.0;

/// How a node's pushes are doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pressure {
    None,
    Busy,
    PushesWait,
    LongBacklog,
}

impl Pressure {
    pub(crate) fn of(strain: &Strain, is_saturated: bool, limits: &Limits) -> Self {
        if strain.backlog() >= limits.slow_span * LONG_BACKLOG_SPANS {
            Self::LongBacklog
        } else if is_saturated && strain.wait() >= limits.slow_span {
            Self::PushesWait
        } else if strain.percent() >= BUSY_PERCENT {
            Self::Busy
        } else {
            Self::None
        }
    }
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
    extra_entries: f64,
}

impl Replays {
    /// At each tick, with the end of the log, and the followers that may be paced with what each has confirmed.
    pub(crate) fn tick(
        &mut self,
        pressure: Pressure,
        logged: u64,
        followers: impl Iterator<Item = (ReplicaId, u64)>,
    ) {
        let entries = self.logged.replace(logged).map_or(0, |before| logged.saturating_sub(before)) as f64;
        self.mean_entries += (entries - self.mean_entries) / CREDIT_TICKS;
        let mut before = std::mem::take(&mut self.paced);
        for (id, confirmed) in followers.filter(|_| pressure != Pressure::LongBacklog) {
            let (confirmed, pushes_wait) = (confirmed as f64, pressure == Pressure::PushesWait);
            let new = (pressure != Pressure::None)
                .then_some(Replay { allowed: confirmed, extra_entries: LEAST_EXTRA_ENTRIES });
            let Some(Replay { allowed, extra_entries }) = before.remove(&id).or(new) else { continue };
            let credit = (self.mean_entries * LEAST_PACE + extra_entries) * CREDIT_TICKS;
            // An append may hold more than was due. But a follower also leaps ahead by a copy, or when a new leader first hears it.
            let allowed = allowed.max(confirmed - credit) + entries * LEAST_PACE + extra_entries;
            let most = confirmed + credit;
            let extra_entries = match pushes_wait {
                true => (extra_entries * BACKOFF).max(LEAST_EXTRA_ENTRIES),
                false if allowed < most => extra_entries * GROWTH,
                false => extra_entries,
            };
            self.paced.insert(id, Replay { allowed: allowed.min(most), extra_entries });
        }
    }

    /// How many more entries than it has confirmed the follower is due, if it is paced.
    pub(crate) fn entries_due(&self, follower: ReplicaId, confirmed: u64) -> Option<usize> {
        Some((self.paced.get(&follower)?.allowed - confirmed as f64) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a follower takes in each ten seconds, while the log grows by 4,000 entries. It could take 40,000.
    fn taken<const N: usize>(pressures: [Pressure; N]) -> [u64; N] {
        let (mut replays, id, mut logged, mut confirmed) = (Replays::default(), ReplicaId(1), 1 << 20, 0);
        pressures.map(|pressure| {
            let before = confirmed;
            for _ in 0..400 {
                logged += 10;
                replays.tick(pressure, logged, [(id, confirmed)].into_iter());
                confirmed += replays.entries_due(id, confirmed).map_or(100, |due| due.min(100)) as u64;
            }
            confirmed - before
        })
    }

    #[test]
    fn a_replay_gives_way_to_pushes_that_wait_but_always_gains() {
        let [free, pressed, opening, open, pressed_again] = taken([
            Pressure::None,
            Pressure::PushesWait,
            Pressure::None,
            Pressure::None,
            Pressure::PushesWait,
        ]);
        assert_eq!([free, open], [40_000; 2]);
        assert!((4900..5200).contains(&pressed));
        assert!((pressed..pressed + 4000).contains(&pressed_again), "it has given way within a second");
        assert!((15_000..30_000).contains(&opening));
    }

    #[test]
    fn a_follower_owes_nothing_for_a_leap() {
        let (mut replays, id) = (Replays::default(), ReplicaId(1));
        replays.tick(Pressure::Busy, 90_000, [(id, 0)].into_iter());
        (0..25).for_each(|tick| replays.tick(Pressure::Busy, 90_000 + 10 * tick, [(id, 50_000)].into_iter()));
        assert!(replays.entries_due(id, 50_000) > Some(0));
    }

    #[test]
    fn a_follower_that_the_others_cannot_do_without_is_not_paced() {
        assert_eq!(taken([Pressure::PushesWait, Pressure::LongBacklog])[1], 40_000);
    }
}
