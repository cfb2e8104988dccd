//! Bounds what a node spends in one tick on counting and freeing the rows that its shards cede.
//!
//! That work runs on the threads that answer pulls. So its replicas share one allowance, however many are being split.

use crate::context::Env;

/// In [`crate::Limits::piece_bytes`]. Each takes a few milliseconds.
const PIECES_PER_TICK: usize = 2;

#[derive(Default)]
pub(crate) struct CleanupBudget {
    tick: u64,
    /// How many have asked in that tick, and in the one before.
    askers: usize,
    earlier_askers: usize,
}

impl CleanupBudget {
    /// How much one job may do now.
    pub(crate) fn take_bytes(&mut self, env: &Env) -> usize {
        if std::mem::replace(&mut self.tick, env.ticks) != env.ticks {
            self.earlier_askers = std::mem::take(&mut self.askers);
        }
        self.askers += 1;
        let shares = self.askers.max(self.earlier_askers).max(PIECES_PER_TICK);
        (env.limits.piece_bytes * PIECES_PER_TICK).div_ceil(shares)
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Time;

    use super::*;
    use crate::Limits;

    #[test]
    fn many_replicas_together_get_no_more_than_two() {
        let (mut env, mut chores) =
            (Env::new("a".into(), Limits::default(), Time::default()), CleanupBudget::default());
        let [one, _, many] = [1, 16, 16].map(|replicas| {
            env.ticks += 1;
            (0..replicas).map(|_| chores.take_bytes(&env)).sum::<usize>() / env.limits.piece_bytes
        });
        assert_eq!([one, many], [1, 2]);
    }
}
