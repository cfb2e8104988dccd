//! The pushes that have begun to reach a node, and that no leader has seen yet because they are slow to arrive.
//!
//! A push keeps its rows alive from its first byte. Which rows those are shows only at its last, and by then another node may lead
//! the shard, or the shard may have been split. So an *upload* belongs to its connection, and not to a shard or a term. It holds back
//! the sweeps of its team's tables in every shard that this node leads, and on every node that this one [tells](crate::node) of it.
//!
//! The hold lingers after the upload, while the push finds its leader. That leader then [awaits](super::awaited) it from the hold's start.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Address, Team, Time};

use super::awaited::RETRY_PATIENCE;
use crate::ConnectionId;

/// A hold lingers for as long as its upload took, but at least for this, and at most for [`RETRY_PATIENCE`].
const MIN_LINGER: Duration = Duration::from_secs(1);

/// Since when each team's oldest upload has lasted.
type Holds = BTreeMap<Team, Time>;

struct Upload {
    team: Team,
    since: Time,
}

/// What another node has last said of its own uploads.
struct Heard {
    holds: Holds,
    until: Time,
}

pub(crate) struct Uploads {
    open: BTreeMap<ConnectionId, Upload>,
    /// By their connections, and the times at which their holds end.
    lingering: BTreeMap<(ConnectionId, Time), Upload>,
    heard: BTreeMap<Address, Heard>,
    /// Of all three, as of the last tick and the uploads that have begun since.
    holds: Holds,
}

impl Uploads {
    pub(crate) const fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            lingering: BTreeMap::new(),
            heard: BTreeMap::new(),
            holds: Holds::new(),
        }
    }

    pub(crate) fn begin(&mut self, on: ConnectionId, team: Team, since: Time) {
        self.open.insert(on, Upload { team, since });
        merge(&mut self.holds, [(team, since)]);
    }

    pub(crate) fn end(&mut self, now: Time, on: ConnectionId) {
        if let Some(upload) = self.open.remove(&on) {
            let linger = (now - upload.since.min(now)).clamp(MIN_LINGER, RETRY_PATIENCE);
            self.lingering.insert((on, now + linger), upload);
        }
    }

    /// If the node then falls silent, its holds last until its clients have had time to go elsewhere.
    pub(crate) fn hear(&mut self, now: Time, from: &Address, waits: Vec<(Team, Duration)>) {
        let since = |wait| Time::default() + (now - Time::default()).saturating_sub(wait);
        let holds = Holds::from_iter(waits.into_iter().map(|(team, wait)| (team, since(wait))));
        merge(&mut self.holds, holds.clone());
        self.heard.insert(from.clone(), Heard { holds, until: now + RETRY_PATIENCE });
    }

    pub(crate) fn tick(&mut self, now: Time) {
        self.lingering.retain(|(_, until), _| now < *until);
        self.heard.retain(|_, it| now < it.until && !it.holds.is_empty());
        self.holds = self.own();
        merge(&mut self.holds, self.heard.values().flat_map(|it| it.holds.clone()));
    }

    /// Those of this node's own connections.
    pub(crate) fn own(&self) -> Holds {
        let (mut holds, uploads) = (Holds::new(), self.open.values().chain(self.lingering.values()));
        merge(&mut holds, uploads.map(|it| (it.team, it.since)));
        holds
    }

    /// Those of this node and of the others.
    pub(crate) fn holds(&self) -> &Holds {
        &self.holds
    }

    pub(super) fn is_on(&self, connection: ConnectionId) -> bool {
        let next = self.lingering.range((connection, Time::default())..).next();
        self.open.contains_key(&connection) || next.is_some_and(|((it, _), _)| *it == connection)
    }
}

pub(super) fn merge(holds: &mut Holds, more: impl IntoIterator<Item = (Team, Time)>) {
    for (team, since) in more {
        holds.entry(team).and_modify(|it| *it = since.min(*it)).or_insert(since);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(s: u64) -> Time {
        Time::default() + Duration::from_secs(s)
    }

    fn held_since(uploads: &mut Uploads, s: u64) -> Option<Time> {
        uploads.tick(at(s));
        uploads.holds().get(&Team::UNCONFINED).copied()
    }

    #[test]
    fn the_hold_of_a_connection_that_always_uploads_moves_on() {
        let (uploads, connection) = (&mut Uploads::new(), ConnectionId(1));
        uploads.begin(connection, Team::UNCONFINED, at(0));
        uploads.end(at(30), connection);
        uploads.begin(connection, Team::UNCONFINED, at(30));
        assert_eq!([41, 42].map(|s| held_since(uploads, s)), [Some(at(0)), Some(at(30))]);
        uploads.end(at(43), connection);
        assert!(uploads.is_on(connection) && !uploads.is_on(ConnectionId(0)));
        assert_eq!([54, 55].map(|s| held_since(uploads, s)), [Some(at(30)), None]);
    }

    #[test]
    fn another_nodes_hold_lasts_until_it_is_called_off_or_the_node_has_been_silent() {
        let (uploads, wait) = (&mut Uploads::new(), || vec![(Team::UNCONFINED, Duration::from_secs(5))]);
        uploads.hear(at(20), &"a".into(), wait());
        assert_eq!([31, 32].map(|s| held_since(uploads, s)), [Some(at(15)), None]);
        uploads.hear(at(40), &"a".into(), wait());
        assert!(uploads.own().is_empty(), "two nodes would keep each other's holds alive");
        uploads.hear(at(41), &"a".into(), Vec::new());
        assert_eq!(held_since(uploads, 41), None);
    }
}
