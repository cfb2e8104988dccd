//! How fast the pass over a parent's rows goes. They pass through the child's log, and so cost its nodes as much as pushes do.
//! The rate therefore starts low, rises while the nodes have time to spare, and falls quickly when they have none.

use std::time::Duration;

use embedps_protocol::Time;

use crate::context::Env;

const MOST_BYTES_PER_S: u64 = 50 << 20;
/// Nor does it take more than this part of [`crate::Limits::copy_bytes_per_s`], since a node fills several children at once.
const COPY_RATE_PARTS: u64 = 8;
/// It goes on at this rate under workers that leave no time at all.
const LEAST_BYTES_PER_S: u64 = 4 << 20;
/// From nothing to the most.
const RISING_TICKS: u64 = 128;

pub(super) struct SplitRate {
    bytes_per_s: u64,
    next_at: Time,
}

impl SplitRate {
    pub(super) fn new(env: &Env) -> Self {
        Self { bytes_per_s: bounds(env).0, next_at: env.now }
    }

    /// At each tick.
    pub(super) fn follow_load(&mut self, env: &Env, is_busy: bool) {
        let (least, most) = bounds(env);
        let wanted = if is_busy { self.bytes_per_s / 2 } else { self.bytes_per_s + most / RISING_TICKS };
        self.bytes_per_s = wanted.clamp(least, most);
    }

    pub(super) fn is_due(&self, now: Time) -> bool {
        self.next_at <= now
    }

    pub(super) fn charge(&mut self, env: &Env, bytes: usize) {
        // It is woken only once a tick, so it may make up for that much.
        let lost = (env.now - self.next_at).saturating_sub(env.limits.tick);
        self.next_at = self.next_at + lost + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
    }
}

fn bounds(env: &Env) -> (u64, u64) {
    let most = (env.limits.copy_bytes_per_s / COPY_RATE_PARTS).clamp(1, MOST_BYTES_PER_S);
    (most.min(LEAST_BYTES_PER_S), most)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    #[test]
    fn it_gives_way_to_training_but_never_stops() {
        let mut env = Env::new("a".into(), Limits::default(), Time::default());
        let mut pace = SplitRate::new(&env);
        let mib_per_s = [false, false, true].map(|is_busy| {
            let mut mib = 0;
            for _ in 0..400 {
                (env.now, env.ticks) = (env.now + env.limits.tick, env.ticks + 1);
                pace.follow_load(&env, is_busy);
                while pace.is_due(env.now) {
                    pace.charge(&env, 1 << 20);
                    mib += 1;
                }
            }
            (mib + 5) / 10
        });
        assert_eq!(mib_per_s, [43, 50, 4]);
    }
}
