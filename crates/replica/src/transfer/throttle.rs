//! Gives a node's copies the time that training leaves its threads, and never so little that they would not end.
//!
//! The least rate suits a fast machine, and would take all of a slow one. So a busy node also has a *ceiling*, which goes by how
//! long its pushes wait, as the [pace of a replay](crate::grants::Replays) does.

use std::time::Duration;

use embedps_protocol::Time;

use crate::context::Env;

/// Copies slow down while the threads are busier than this. Beyond it, the queues of pulls grow quickly.
const MAX_BUSY_SHARE: f64 = 0.85;
/// It takes about a seventh of one thread.
const MIN_BYTES_PER_S: f64 = 128.0 * 1024.0 * 1024.0;
/// By which the rate changes at each tick.
const STEP: f64 = 1.1;
/// A copy thus settles where a shard is behind at one tick in four.
const BACKOFF: f64 = 1.5;
/// No node could take so many times the least rate.
const MAX_FACTOR: f64 = 256.0;

/// For the pieces that a node sends, or for those that it asks for.
#[derive(Default)]
pub(crate) struct Throttle {
    /// Of the least rate.
    factor: f64,
    /// Unless no client uses the node.
    bytes_per_s: Option<f64>,
    next_piece_at: Time,
}

impl Throttle {
    /// `busy_share` is how much of the last few ticks the threads have had work, if clients use the node.
    pub(super) fn tick(&mut self, env: &Env, busy_share: Option<f64>, ceiling: Option<f64>) {
        let has_held_back = self.next_piece_at + env.limits.tick > env.now;
        let may_rise = has_held_back && busy_share.is_some_and(|share| share < MAX_BUSY_SHARE);
        self.factor = (self.factor * if may_rise { STEP } else { STEP.recip() }).clamp(1.0, MAX_FACTOR);
        self.bytes_per_s =
            busy_share.map(|_| (self.factor * MIN_BYTES_PER_S).min(ceiling.unwrap_or(f64::MAX)));
    }

    /// A shard has fallen behind with its pushes. It can do so while threads are idle, since its work is partly serial.
    pub(crate) fn back_off(&mut self) {
        self.factor /= BACKOFF;
    }

    pub(crate) fn is_open(&self, now: Time) -> bool {
        now >= self.next_piece_at
    }

    pub(crate) fn bytes_per_s(&self, limit: u64) -> f64 {
        self.bytes_per_s.unwrap_or(f64::INFINITY).min(limit as f64)
    }

    /// A piece has gone through, at no more than `limit` bytes a second.
    pub(crate) fn count(&mut self, env: &Env, bytes: usize, limit: u64) {
        // Time left unused carries over for one tick, since a throttled replica only wakes that often.
        let slack = Time::default() + (env.now - Time::default()).saturating_sub(env.limits.tick);
        self.next_piece_at =
            self.next_piece_at.max(slack) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s(limit));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Scene;

    /// The share of a thread that copies get in ten seconds, if each piece takes a millisecond.
    fn share_beside(training_share: Option<f64>) -> f64 {
        let (mut env, mut throttle, mut pieces, mut all_pieces) =
            (Scene::new().env, Throttle::default(), 0.0, 0.0);
        for _ in 0..400 {
            env.now = env.now + env.limits.tick;
            throttle.tick(&env, training_share.map(|share| share + pieces / 25.0), None);
            pieces = 0.0;
            while pieces < 25.0 && throttle.is_open(env.now) {
                throttle.count(&env, 1 << 20, u64::MAX);
                pieces += 1.0;
            }
            all_pieces += pieces;
        }
        all_pieces / 10_000.0
    }

    #[test]
    fn copies_get_what_training_leaves_and_always_a_little() {
        for (training, expected) in [(None, 1.0), (Some(0.2), 0.65), (Some(0.6), 0.25), (Some(1.0), 0.13)] {
            let share = share_beside(training);
            assert!((share - expected).abs() < 0.05, "{share} beside {training:?}");
        }
    }

    #[test]
    fn a_piece_that_goes_while_pushes_leave_no_time_holds_the_next_back_for_a_second_at_most() {
        let Scene { env, memory, .. } = Scene::new();
        let mut transfers = crate::transfer::Transfers::new(&env.limits);
        transfers.count_logged(1);
        transfers.catch_up_bytes_per_s = Some(0.0);
        transfers.tick(&env, &memory, 1, Some(1.0));
        for throttle in [&mut transfers.sending, &mut transfers.receiving] {
            throttle.count(&env, env.limits.piece_bytes, u64::MAX);
            assert!(throttle.is_open(env.now + Duration::from_secs(1)));
        }
    }
}
