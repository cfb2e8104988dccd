//! The retry budget: what a client may send beyond its first tries.
//!
//! A first try is free, and if it is declined, so is one at each other replica, since those cannot outgrow the work. All else is sent
//! because something is late or keeps failing, which under overload is everything, and would keep it so after the load has gone. So it
//! is borrowed here, and must be earned back:
//!
//! - A copy of a pull that may yet be answered adds to the *hedge debt*. First tries repay that, so hedges stay a small share.
//! - Probes, resends and new connections add to the *retry debt*. Prompt answers repay that, since they show that the way is
//!   clear. A client that nobody answers in time soon has only a trickle, and then speeds up as TCP's slow start does.
//! - A request that all have declined adds to the retry debt too. It [backs off](super::backoff), and tests the way with little. If that is served,
//!   however late, it earns as a prompt answer does.

use std::time::Duration;

use embedps_protocol::Time;

use crate::Limits;

/// The price of a request without rows, where one with rows costs 1. It is much smaller, but may need a new connection.
const QUESTION_PRICE: f64 = 0.25;
const MAX_RETRY_DEBT: f64 = 16.0;
const EARNED_BY_PROMPT_ANSWER: f64 = 2.0;
/// Beyond its hedges, a client may resend a whole pull to avoid silent nodes, and at least this many parts.
const MIN_ROOM_AROUND_SILENCE: f64 = 16.0;
/// On a large cluster, hedges can be saved up for this share of a pull.
const HEDGED_SHARE_OF_PULL: f64 = 0.125;
/// A client without budget may still send this many probes, and as many resends, in each [`Limits::resend`]. It may also ask for
/// one map in each [`Limits::outage`].
const TRICKLE: u32 = 3;

/// Why something is to be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Retry {
    /// A pull is late.
    Hedge,
    /// A pull is late, and its node has ignored a probe. Under overload every node does so now and then.
    AroundSilence,
    /// A request is taken for lost.
    Resend,
    /// A request has been declined wherever it could go, and has paused.
    Declined,
    /// A node has not answered the last probe, or its connection has failed.
    Probe,
    /// The map may be out of date.
    Map,
}

#[derive(Default)]
pub(super) struct RetryBudget {
    hedge_debt: f64,
    retry_debt: f64,
    widest_pull_parts: f64,
    /// The fraction by which the minimum allowance of hedges is cut in a crowd, from 0 to 1.
    crowding: f64,
    has_refused_resend: bool,
    last_prompt_answer: Option<Time>,
    /// When the trickle next allows each kind of retry. Each kind has its own time, so that none starves another.
    next_trickle: [Time; 4],
}

impl RetryBudget {
    pub(super) fn pull_began(&mut self, parts: usize, limits: &Limits) {
        self.hedge_debt = (self.hedge_debt - parts as f64 * limits.hedge_share).max(0.0);
        self.widest_pull_parts = self.widest_pull_parts.max(parts as f64);
    }

    /// The minimum allowance of hedges covers several copies of a narrow pull. If hundreds of clients spend that at once, they
    /// multiply the load that has made their pulls late. So each client gets only its `share` of it.
    pub(super) fn share_with_crowd(&mut self, share: f64) {
        self.crowding = 1.0 - share;
    }

    /// Notes that a node has answered, or refused a connection, and how long that `took`. Returns whether a resend was waiting for
    /// the budget that this earns.
    pub(super) fn answered(&mut self, now: Time, took: Duration, limits: &Limits) -> bool {
        if took > limits.prompt {
            return false;
        }
        self.last_prompt_answer = Some(now);
        self.repay_retries()
    }

    /// Returns whether a resend was waiting for budget.
    pub(super) fn repay_retries(&mut self) -> bool {
        self.retry_debt = (self.retry_debt - EARNED_BY_PROMPT_ANSWER).max(0.0);
        std::mem::take(&mut self.has_refused_resend)
    }

    pub(super) fn has_prompt_answer_since(&self, time: Time) -> bool {
        self.last_prompt_answer >= Some(time)
    }

    /// Charges a retry to the budget if it fits, and returns whether it did.
    pub(super) fn borrow(&mut self, retry: Retry, limits: &Limits) -> bool {
        let share = 1.0 - self.crowding;
        let hedges =
            (limits.hedge_burst * share).max(self.widest_pull_parts * HEDGED_SHARE_OF_PULL) - self.retry_debt;
        let (debt, price, limit) = match retry {
            Retry::Hedge => (&mut self.hedge_debt, 1.0, hedges),
            Retry::AroundSilence => {
                // Under overload a crowd finds every node silent, so it gets little more than one whole pull.
                let beyond_pull = hedges.min(hedges * share);
                let pull = self.widest_pull_parts.max(MIN_ROOM_AROUND_SILENCE * share);
                (&mut self.hedge_debt, 1.0, beyond_pull + pull)
            }
            Retry::Resend => (&mut self.retry_debt, 1.0, MAX_RETRY_DEBT),
            Retry::Declined | Retry::Probe | Retry::Map => {
                (&mut self.retry_debt, QUESTION_PRICE, MAX_RETRY_DEBT)
            }
        };
        let fits = *debt + price <= limit;
        *debt += if fits { price } else { 0.0 };
        self.has_refused_resend |= !fits && matches!(retry, Retry::Resend | Retry::Declined);
        fits
    }

    /// Whether a retry that the budget has refused may go all the same, as part of the trickle.
    pub(super) fn trickle(&mut self, now: Time, retry: Retry, limits: &Limits) -> bool {
        let (kind, period) = match retry {
            Retry::Hedge | Retry::AroundSilence => return false,
            Retry::Resend => (0, limits.resend / TRICKLE),
            Retry::Probe => (1, limits.resend / TRICKLE),
            Retry::Map => (2, limits.outage),
            Retry::Declined => (3, limits.resend / TRICKLE),
        };
        let is_due = now >= self.next_trickle[kind];
        if is_due {
            self.next_trickle[kind] = now + period;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exhaust(budget: &mut RetryBudget, retry: Retry) -> usize {
        (0..).take_while(|_| budget.borrow(retry, &Limits::default())).count()
    }

    #[test]
    fn hedges_leave_room_to_go_round_a_silent_node_and_only_first_tries_earn_them_back() {
        let (mut budget, limits) = (RetryBudget::default(), Limits::default());
        budget.pull_began(512, &limits);
        assert_eq!(
            (exhaust(&mut budget, Retry::Hedge), exhaust(&mut budget, Retry::AroundSilence)),
            (64, 512)
        );
        budget.answered(Time::default(), Duration::ZERO, &limits);
        assert_eq!(exhaust(&mut budget, Retry::AroundSilence), 0);
        budget.pull_began(512, &limits);
        assert_eq!((exhaust(&mut budget, Retry::Hedge), exhaust(&mut budget, Retry::AroundSilence)), (0, 23));
    }

    #[test]
    fn retries_crowd_out_hedges_and_only_prompt_answers_earn_them_back() {
        let (mut budget, limits) = (RetryBudget::default(), Limits::default());
        assert_eq!((exhaust(&mut budget, Retry::Probe), exhaust(&mut budget, Retry::Hedge)), (64, 0));
        budget.pull_began(100, &limits);
        budget.answered(Time::default(), 2 * limits.prompt, &limits);
        assert_eq!(exhaust(&mut budget, Retry::Probe), 0);
        budget.answered(Time::default(), limits.prompt, &limits);
        assert_eq!(exhaust(&mut budget, Retry::Resend), 2);
    }
}
