//! When a leader that gets nothing done gives way.
//!
//! It goes by what the leader achieves, so the cause does not matter, and it needs no complaint from anybody. A leader
//! is at an [`Impasse`] while its oldest work does not move, or while it turns pushes away before they reach its log. It
//! gives way once that has lasted for its *patience*, and only the time counts in which others could have done better. So a
//! group that is full everywhere, or has no majority without the leader, keeps it.
//!
//! The next leader may fare no better, as with one very large push. So the patience is the group's, and doubles each
//! time until the work fits. Time is counted in ticks, so a freeze of all nodes is held against none. Only timers are set
//! here, so nothing bears on safety.

use std::time::Duration;

use embedps_protocol::{Impasse, Time};

use crate::Limits;

const MAX_DOUBLINGS: u8 = 8;
/// The patience is back at its least once a leader has done well for so many times its length. That is before
/// the one who gave way wants the lead again, so a node that is stuck whenever it leads gets no longer each time.
const CALM_PATIENCES: u32 = 2;
/// How often the time may double for which a replica that keeps giving way does not want the lead.
const MAX_RELAPSES: u32 = 5;

/// One thing that a leader cannot get done, as seen at a tick.
#[derive(Clone, Copy)]
pub(crate) struct Obstacle {
    pub(crate) impasse: Impasse,
    /// How far the leader has got with it. Any change is progress.
    pub(crate) reached: (u64, u64),
    /// What the work may take for its size, the distances and the disks, on top of any patience.
    pub(crate) allowance: Duration,
    /// Whether another leader could be elected, and might do better.
    pub(crate) is_avoidable: bool,
}

struct LastingObstacle {
    obstacle: Obstacle,
    span: Duration,
    avoidable_span: Duration,
}

/// Lives as long as one term of leadership.
#[derive(Default)]
pub(crate) struct Impasses {
    lasting: Vec<LastingObstacle>,
    calm_span: Duration,
}

impl Impasses {
    /// Counts a tick. Returns the impasse for which the leader should give way now.
    pub(crate) fn tick(
        &mut self,
        limits: &Limits,
        patience: &mut Patience,
        obstacles: impl Iterator<Item = Obstacle>,
    ) -> Option<Impasse> {
        let before = std::mem::take(&mut self.lasting);
        self.lasting.extend(obstacles.map(|obstacle| {
            let same = (obstacle.impasse, obstacle.reached);
            let earlier = before.iter().find(|it| (it.obstacle.impasse, it.obstacle.reached) == same);
            let (span, avoidable) = earlier.map(|it| (it.span, it.avoidable_span)).unwrap_or_default();
            let avoidable_span = avoidable + limits.tick * u32::from(obstacle.is_avoidable);
            LastingObstacle { obstacle, span: span + limits.tick, avoidable_span }
        }));
        self.calm_span =
            if self.current(limits).is_some() { Duration::ZERO } else { self.calm_span + limits.tick };
        if self.calm_span >= patience.span(limits) * CALM_PATIENCES {
            patience.doublings = 0;
        }
        let is_due = |it: &&mut LastingObstacle| {
            it.obstacle.is_avoidable && it.avoidable_span >= patience.span(limits) + it.obstacle.allowance
        };
        let due = self.lasting.iter_mut().find(is_due)?;
        due.avoidable_span = Duration::ZERO;
        Some(due.obstacle.impasse)
    }

    /// What operators are told, from half the least patience on.
    pub(crate) fn current(&self, limits: &Limits) -> Option<Impasse> {
        let has_lasted =
            |it: &&LastingObstacle| it.span >= limits.leader_patience / 2 + it.obstacle.allowance;
        self.lasting.iter().find(has_lasted).map(|it| it.obstacle.impasse)
    }
}

/// How long the group's leaders may get nothing done. Followers have it from their leader.
#[derive(Clone, Copy, Default)]
pub(crate) struct Patience {
    doublings: u8,
}

impl Patience {
    pub(crate) fn new(doublings: u8) -> Self {
        Self { doublings: doublings.min(MAX_DOUBLINGS) }
    }

    pub(crate) fn doublings(self) -> u8 {
        self.doublings
    }

    /// The time that the last leader was given, if it had to give way. Its successor may be slow for as long, since the lead
    /// could go back to a worse one, and each election loses the work that is under way.
    pub(crate) fn of_predecessor(self, limits: &Limits) -> Duration {
        if self.doublings == 0 { Duration::ZERO } else { self.span(limits) / 2 }
    }

    fn span(self, limits: &Limits) -> Duration {
        limits.leader_patience * (1 << self.doublings)
    }
}

/// Keeps the lead from going straight back to a replica that gave way. As a follower it may well look sound.
#[derive(Default)]
pub(crate) struct CampaignBackoff {
    stands_from: Option<Time>,
    wants_lead_from: Option<Time>,
    relapses: u32,
}

impl CampaignBackoff {
    pub(crate) fn begin(&mut self, now: Time, limits: &Limits) {
        let memory = limits.slow_memory * (1 << MAX_RELAPSES);
        let is_relapse = self.wants_lead_from.is_some_and(|from| now < from + memory);
        self.relapses = if is_relapse { (self.relapses + 1).min(MAX_RELAPSES) } else { 0 };
        self.stands_from = Some(now + limits.leader_patience);
        self.wants_lead_from = Some(now + limits.slow_memory * (1 << self.relapses));
    }

    /// The others have had their election, so it may stand in the next.
    pub(crate) fn note_successor(&mut self) {
        self.stands_from = None;
    }

    pub(crate) fn forbids_standing(&self, now: Time) -> bool {
        self.stands_from.is_some_and(|from| now < from)
    }

    pub(crate) fn declines_lead(&self, now: Time) -> bool {
        self.wants_lead_from.is_some_and(|from| now < from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STUCK: Obstacle = Obstacle {
        impasse: Impasse::Entries,
        reached: (0, 0),
        allowance: Duration::ZERO,
        is_avoidable: true,
    };

    /// In which second a leader that sees this in each gives way.
    fn gives_way_at(patience: &mut Patience, seen: impl Fn(u64) -> Obstacle) -> Option<u64> {
        let (limits, mut impasses) =
            (Limits { tick: Duration::from_secs(1), ..Limits::default() }, Impasses::default());
        (1..1000).find(|second| impasses.tick(&limits, patience, [seen(*second)].into_iter()).is_some())
    }

    #[test]
    fn only_time_without_progress_counts_and_only_while_another_could_do_better() {
        let patience = &mut Patience::default();
        assert_eq!(gives_way_at(patience, |_| STUCK), Some(6));
        assert_eq!(gives_way_at(patience, |second| Obstacle { reached: (second / 5, 0), ..STUCK }), None);
        assert_eq!(
            gives_way_at(patience, |second| Obstacle { is_avoidable: second > 90, ..STUCK }),
            Some(96)
        );
    }

    #[test]
    fn a_doubled_patience_lasts_for_as_long_as_it_is_needed() {
        let patience = &mut Patience::new(1);
        assert_eq!(gives_way_at(patience, |second| Obstacle { reached: (second / 11, 0), ..STUCK }), None);
        assert_eq!(gives_way_at(patience, |_| STUCK), Some(12));
        assert_eq!(gives_way_at(patience, |second| Obstacle { reached: (second, 0), ..STUCK }), None);
        assert_eq!(gives_way_at(patience, |_| STUCK), Some(6));
    }
}
