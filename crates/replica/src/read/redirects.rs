//! Sends a crowd's pulls from a node that has no time to spare to the other members of its shards.
//!
//! A worker that pulls often learns where answers are quick. One that pulls once a minute cannot, and whatever it was told at its
//! last step is out of date. So a strained node declines a share of its pulls, and the client asks another replica at once. That
//! share grows while a partner is clearly less busy, and shrinks otherwise, so the least busy member declines nothing.
//!
//! A node that is known to be slow declines them all while it is strained, and acknowledgements tell workers to avoid it.
//!
//! No pull is declined twice. A client that cannot get its rows elsewhere comes back, and is served.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use embedps_protocol::{ShardId, Time};

use crate::ConnectionId;
use crate::link::STRAINED_PERCENT;

/// Equal nodes differ by about so many points.
const TOLERANCE_PERCENT: f64 = 8.0;
/// A difference of ten points beyond that changes the share by a fifth in a second.
const GAIN_PER_POINT_AND_S: f64 = 0.02;
/// A client that comes back within this time is served. It is longer than a client's pause between tries.
const MEMORY: Duration = Duration::from_secs(3);
/// While so many redirects are remembered, there are no more.
const MAX_REMEMBERED: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Redirects {
    /// Of the ticks, in which pulls are declined. Those that a client sends together thus stay together.
    share: f64,
    /// The part of a tick that is owed to that share.
    owed: f64,
    is_due: bool,
    /// Oldest first.
    made: VecDeque<(Time, ConnectionId, ShardId)>,
    remembered: BTreeSet<(ConnectionId, ShardId)>,
}

impl Redirects {
    /// `percents` say how busy this node is and the least busy of its partners, if there is a crowd and such a partner.
    pub(crate) fn tick(&mut self, now: Time, tick: Duration, percents: Option<(u8, u8)>) {
        while let Some((_, connection, shard)) = self.made.pop_front_if(|(at, ..)| now - *at >= MEMORY) {
            self.remembered.remove(&(connection, shard));
        }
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

    /// Says whether the client may be sent on, and remembers that it was.
    pub(crate) fn admit(&mut self, now: Time, connection: ConnectionId, shard: ShardId) -> bool {
        let is_first = self.made.len() < MAX_REMEMBERED && self.remembered.insert((connection, shard));
        self.made.extend(is_first.then_some((now, connection, shard)));
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(25);

    /// In how many of the 40 ticks after ten seconds pulls are redirected.
    fn due_ticks(redirects: &mut Redirects, percents: Option<(u8, u8)>) -> usize {
        let due = (0..440).map(|_| {
            redirects.tick(Time::default(), TICK, percents);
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
    fn a_client_that_comes_back_is_served() {
        let (mut redirects, now) = (Redirects::default(), Time::default());
        let admitted = [(1, 0), (1, 1), (2, 0), (1, 0)]
            .map(|(connection, shard)| redirects.admit(now, ConnectionId(connection), ShardId(shard)));
        assert_eq!(admitted, [true, true, true, false]);
        redirects.tick(now + MEMORY, TICK, None);
        assert!(redirects.admit(now + MEMORY, ConnectionId(1), ShardId(0)));
    }
}
