//! Sends a crowd's pulls from a node that has no time to spare to the other members of its shards.
//!
//! A worker that pulls often learns where answers are quick. One that pulls once a minute cannot, and whatever it was told at its
//! last step is out of date. So a strained node declines a share of its pulls, and the client asks another replica at once. That
//! share grows while a partner is clearly less busy, and shrinks otherwise, so the least busy member declines nothing.
//!
//! A node that is known to be slow declines them all while it is strained, and acknowledgements tell workers to avoid it.
//!
//! Only a pull's first copy is declined, and only before it has waited in a [line](super::line). So no pull is sent round the members,
//! and a client that cannot get its rows elsewhere comes back, and is served.

use std::time::Duration;

use embedps_protocol::{Op, Request};

use super::line::ATTEMPT_BITS;
use crate::link::STRAINED_PERCENT;

/// Equal nodes differ by about so many points.
const TOLERANCE_PERCENT: f64 = 8.0;
/// A difference of ten points beyond that changes the share by a fifth in a second.
const GAIN_PER_POINT_AND_S: f64 = 0.02;

/// Whether the request is a pull that may be declined for another member's sake.
pub(crate) fn may_redirect(request: &Request) -> bool {
    let is_first_copy = request.id % (1 << ATTEMPT_BITS) <= 1;
    matches!(request.op, Op::Pull { hedge: false, .. }) && is_first_copy && !request.relay
}

#[derive(Default)]
pub(crate) struct Redirects {
    /// Of the ticks, in which pulls are declined. Those that a client sends together thus stay together.
    share: f64,
    /// The part of a tick that is owed to that share.
    owed: f64,
    is_due: bool,
}

impl Redirects {
    /// `percents` say how busy this node is and the least busy of its partners, if there is a crowd and such a partner.
    pub(crate) fn tick(&mut self, tick: Duration, percents: Option<(u8, u8)>) {
        self.share = percents.map_or(0.0, |(own, least)| {
            let excess =
                f64::from(own) - f64::from(STRAINED_PERCENT).max(f64::from(least) + TOLERANCE_PERCENT);
            (self.share + excess * GAIN_PER_POINT_AND_S * tick.as_secs_f64()).clamp(0.0, 1.0)
        });
        self.owed += self.share;
        self.is_due = self.owed >= 1.0;
        self.owed = self.owed.fract();
    }

    /// Whether pulls are redirected in this tick.
    pub(crate) fn is_due(&self) -> bool {
        self.is_due
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Epoch, ShardId};

    use super::*;

    const TICK: Duration = Duration::from_millis(25);

    /// In how many of the 40 ticks after ten seconds pulls are redirected.
    fn due_ticks(redirects: &mut Redirects, percents: Option<(u8, u8)>) -> usize {
        let due = (0..440).map(|_| {
            redirects.tick(TICK, percents);
            redirects.is_due()
        });
        Vec::from_iter(due)[400..].iter().filter(|it| **it).count()
    }

    #[test]
    fn only_a_strained_node_with_an_idler_partner_redirects() {
        let cases = [Some((100, 60)), Some((75, 10)), Some((100, 95)), Some((90, 100)), None];
        assert_eq!(cases.map(|it| due_ticks(&mut Redirects::default(), it)), [40, 0, 0, 0, 0]);
    }

    #[test]
    fn redirects_end_once_the_partners_are_as_busy() {
        let mut redirects = Redirects::default();
        assert_eq!([(100, 60), (100, 100)].map(|it| due_ticks(&mut redirects, Some(it))), [40, 0]);
    }

    #[test]
    fn a_client_that_comes_back_is_served_and_so_is_one_that_has_waited() {
        let redirected = [(1, false), (2, false), (1, true)].map(|(attempt, relay)| {
            let ((claims, keys), epoch) = (Default::default(), Epoch::NONE);
            let op = Op::Pull { shard: ShardId(0), claims, tables_version: 0, hedge: false, keys };
            may_redirect(&Request { cluster: None, id: 7 << ATTEMPT_BITS | attempt, relay, epoch, op })
        });
        assert_eq!(redirected, [true, false, false]);
    }
}
