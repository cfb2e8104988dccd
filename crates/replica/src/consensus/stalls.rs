//! A leader's measure of how long each replica has lagged and gained nothing.
//!
//! It goes by what a replica achieves, so the cause does not matter: a full disk, a crash at every start, or a node
//! that cannot be called. Only getting further than before is a gain, or a replica that starts over for ever would pass
//! for a slow one. Time counts only while the leader itself works, so a fault of all nodes blames none.
//!
//! A replica lags while it could not take an entry, even if there is none to take.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::Address;
use embedps_protocol::peer::Headway;

/// A sound replica may have to start over too: its node restarts, or it has loaded its disk and is too far behind.
const FORGIVEN_SETBACKS: u32 = 2;
/// A node that dies while it loads may first bring one of its replicas back for a moment.
const LEVEL_TO_BE_FORGOTTEN: Duration = Duration::from_secs(2);

/// What the leader sees of the replica that a node has, or should have.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sighting {
    /// Its log is the leader's up to here.
    pub(crate) matched: u64,
    pub(crate) headway: Headway,
    /// Whether it waits while other replicas of its node gain. That time does not count.
    pub(crate) is_queued: bool,
    /// Whether it has all that the leader has applied, and is ready for more.
    pub(crate) is_level: bool,
}

/// By node and not by replica, since a node that loses its replica is given another.
#[derive(Default)]
pub(crate) struct Stalls(BTreeMap<Address, Laggard>);

#[derive(Default)]
struct Laggard {
    best: Sighting,
    last: Headway,
    setbacks: u32,
    stalled_for: Duration,
    level_for: Duration,
}

impl Stalls {
    /// Counts `span` against the replicas that lag. Any that is not listed is not wanted.
    pub(crate) fn observe<'a>(
        &mut self,
        span: Duration,
        wanted: impl Iterator<Item = (&'a Address, Sighting)>,
    ) {
        let mut before = std::mem::take(&mut self.0);
        for (node, seen) in wanted {
            let known = before.remove(node).or_else(|| (!seen.is_level).then(Laggard::default));
            let Some(mut laggard) = known else { continue };
            laggard.observe(span, seen);
            if laggard.level_for < LEVEL_TO_BE_FORGOTTEN {
                self.0.insert(node.clone(), laggard);
            }
        }
    }

    pub(crate) fn longer_than(&self, span: Duration) -> impl Iterator<Item = &Address> {
        let is_stalled = move |it: &Laggard| it.stalled_for > span && it.level_for.is_zero();
        self.0.iter().filter(move |(_, laggard)| is_stalled(laggard)).map(|(node, _)| node)
    }
}

impl Laggard {
    fn observe(&mut self, span: Duration, seen: Sighting) {
        self.level_for = if seen.is_level { self.level_for + span } else { Duration::ZERO };
        if seen.matched > self.best.matched {
            *self = Self { best: seen, ..Self::default() };
        } else if seen.is_level {
            return;
        } else if seen.headway > self.best.headway {
            (self.best.headway, self.stalled_for) = (seen.headway, Duration::ZERO);
        } else {
            self.stalled_for += if seen.is_queued { Duration::ZERO } else { span };
            if seen.headway < self.last && self.setbacks < FORGIVEN_SETBACKS {
                (self.best.headway, self.setbacks) = (seen.headway, self.setbacks + 1);
            }
        }
        self.last = seen.headway;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a replica that is seen so, once a second, is ever stalled for ten.
    fn stalls(seen: impl Fn(u64) -> Option<Sighting>) -> bool {
        let (mut stalls, node) = (Stalls::default(), Address::from("a:1"));
        (0..1000).any(|second| {
            stalls.observe(Duration::from_secs(1), seen(second).map(|it| (&node, it)).into_iter());
            stalls.longer_than(Duration::from_secs(10)).count() > 0
        })
    }

    fn replayed(index: u64) -> Option<Sighting> {
        Some(Sighting { matched: 5, headway: Headway::Log(index), ..Sighting::default() })
    }

    #[test]
    fn a_slow_replica_is_not_stalled_even_if_it_starts_over_twice() {
        assert!(!stalls(|second| Some(Sighting { matched: second / 9, ..Sighting::default() })));
        assert!(!stalls(|second| replayed(second % 400 / 4)));
    }

    #[test]
    fn a_replica_that_stands_still_or_keeps_starting_over_is_stalled() {
        assert!(stalls(|_| replayed(7)));
        assert!(stalls(|second| replayed(second % 3)));
    }

    #[test]
    fn a_moment_in_the_group_is_not_catching_up() {
        let level_for =
            |seconds| move |second| replayed(7).map(|it| Sighting { is_level: second % 9 < seconds, ..it });
        assert!(stalls(level_for(1)) && !stalls(level_for(3)));
    }

    #[test]
    fn catching_up_wipes_the_slate() {
        assert!(!stalls(|second| replayed(7).filter(|_| second % 10 > 0)));
    }
}
