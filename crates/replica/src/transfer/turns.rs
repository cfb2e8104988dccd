//! A node with many replicas to build works on a few at a time, and is not blamed for those that wait.
//!
//! If all asked at once, their parcels would queue on the link for longer than they wait, and be sent again and again. So a
//! copy begins only while those under way get prompt answers. On a quick link, all are soon under way.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::Headway;
use embedps_protocol::{ShardId, Time};

use crate::context::Env;

/// So many may wait for a parcel before no other begins. A few keep a link busy.
const MAX_SLOW_COPIES: usize = 4;
const PROMPT_TICKS: u32 = 2;
/// For so many timeouts of a parcel, a gain shows that the node works.
const RECENT_TIMEOUTS: u32 = 2;

/// A replica that loads or copies.
pub(crate) struct Build {
    pub(crate) headway: Headway,
    /// When it asked for the parcel that it waits for.
    pub(crate) asked_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct BuildSlots {
    /// The furthest that each has got, and when. Starting over is no gain.
    best: BTreeMap<ShardId, (Headway, Option<Time>)>,
    last_gain: Option<Time>,
    /// How many copies may begin in this tick.
    openings: usize,
}

impl BuildSlots {
    pub(crate) fn tick(&mut self, env: &Env, builds: impl Iterator<Item = (ShardId, Build)>) {
        let (before, mut slow) = (std::mem::take(&mut self.best), 0);
        for (shard, Build { headway, asked_at }) in builds {
            let mut best = before.get(&shard).copied().unwrap_or_default();
            if headway > best.0 {
                (best, self.last_gain) = ((headway, Some(env.now)), Some(env.now));
            }
            self.best.insert(shard, best);
            // One that gets no answer at all must not keep the others waiting.
            let is_late = asked_at.is_some_and(|at| env.now - at > env.limits.tick * PROMPT_TICKS);
            slow +=
                usize::from(is_late && is_within(env, env.limits.parcel_timeout * RECENT_TIMEOUTS, asked_at));
        }
        self.openings = MAX_SLOW_COPIES.saturating_sub(slow);
    }

    pub(crate) fn has_opening(&self) -> bool {
        self.openings > 0
    }

    pub(crate) fn take_opening(&mut self) {
        self.openings = self.openings.saturating_sub(1);
    }

    /// Whether the replica stands still while another of the node's gains.
    pub(crate) fn is_queued(&self, env: &Env, shard: ShardId) -> bool {
        let own_span = env.limits.parcel_timeout / RECENT_TIMEOUTS;
        is_within(env, env.limits.parcel_timeout * RECENT_TIMEOUTS, self.last_gain)
            && self
                .best
                .get(&shard)
                .is_some_and(|(_, at)| *at < self.last_gain && !is_within(env, own_span, *at))
    }
}

fn is_within(env: &Env, span: Duration, at: Option<Time>) -> bool {
    at.is_some_and(|at| env.now - at <= span)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    #[test]
    fn copies_that_get_nothing_or_keep_starting_over_neither_hold_up_nor_excuse_another() {
        let (mut env, mut turns) = (Scene::new().env, BuildSlots::default());
        let asked_at = Some(env.now);
        let mut seen = Vec::from_iter((0..20).map(|second| {
            env.now = env.now + Duration::from_secs(1);
            let asking =
                (1..=4).map(|it| (ShardId(it), Build { headway: Headway::Log(second % 3), asked_at }));
            turns.tick(
                &env,
                asking.chain([(ShardId(0), Build { headway: Headway::Nothing, asked_at: None })]),
            );
            (turns.has_opening(), turns.is_queued(&env, ShardId(0)))
        }));
        seen.dedup();
        assert_eq!(seen, [(false, true), (true, true), (true, false)]);
    }
}
