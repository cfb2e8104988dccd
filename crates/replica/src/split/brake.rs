//! Slows the parent's pushes if its rows change faster than the child takes them in. Otherwise a split would never end under
//! workers that push as fast as they can.
//!
//! Pushes then wait while the changes to be sent are above a ceiling, which falls by half of what is sent. So they still get
//! half of the child's speed. A child that takes nothing holds up no push.

use embedps_protocol::Time;
use embedps_table::Backlog;

use crate::context::Env;

/// What the IDs of the changes may take. Beyond that the run begins anew.
pub(super) fn max_backlog_bytes(env: &Env) -> usize {
    (env.limits.change_bytes / 4).max(1 << 20)
}

#[derive(Default)]
pub(super) struct PushThrottle {
    behind_since: Option<Time>,
    /// Once the child has been behind for too long, or is too far behind.
    ceiling_ids: Option<usize>,
    holds_until: Time,
}

impl PushThrottle {
    /// After each delivery.
    pub(super) fn hear(&mut self, env: &Env, backlog: Option<Backlog>) {
        self.behind_since = backlog.map(|_| self.behind_since.unwrap_or(env.now));
        let Backlog { ids, sent_ids } = backlog.unwrap_or_default();
        let is_overdue = ids * Backlog::ID_BYTES > max_backlog_bytes(env) / 2
            || self.behind_since.is_some_and(|since| env.now - since > env.limits.congestion_period);
        self.ceiling_ids =
            self.ceiling_ids.map(|it| it.saturating_sub(sent_ids.div_ceil(2))).or(is_overdue.then_some(ids));
        let is_above = self.ceiling_ids.is_some_and(|ceiling| ids > ceiling);
        self.holds_until = if is_above { env.now + env.election_timeout() } else { env.now };
    }

    pub(super) fn is_engaged(&self) -> bool {
        self.ceiling_ids.is_some()
    }

    pub(super) fn holds_pushes(&self, now: Time) -> bool {
        now < self.holds_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;

    #[test]
    fn pushes_that_outrun_the_child_get_half_of_its_speed_until_it_is_level() {
        let (mut env, mut brake) =
            (Env::new("a".into(), Limits::default(), Time::default()), PushThrottle::default());
        let (mut ids, mut braked_ticks, mut braked_ids) = (1, 0, 0);
        while ids > 0 {
            env.now = env.now + env.limits.tick;
            let pushed_ids = if brake.holds_pushes(env.now) { 0 } else { 300 };
            if brake.is_engaged() {
                (braked_ticks, braked_ids) = (braked_ticks + 1, braked_ids + pushed_ids);
            }
            ids = usize::saturating_sub(ids + pushed_ids, 100);
            brake.hear(&env, (ids > 0).then_some(Backlog { ids, sent_ids: 100 }));
            assert!(ids < 20_000, "it does not converge");
        }
        assert!((45..=55).contains(&(braked_ids / braked_ticks)));

        brake.hear(&env, Some(Backlog { ids: 500, sent_ids: 100 }));
        assert!(brake.holds_pushes(env.now) && !brake.holds_pushes(env.now + env.election_timeout()));
    }
}
