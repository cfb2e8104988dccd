//! The pushes that have begun to reach a node, and that no leader has seen yet because they are slow to arrive.
//!
//! A push keeps its rows alive from its first byte. Which rows those are shows only at its last, and by then another node may lead
//! the shard, or the shard may have been split. So an *upload* belongs to its connection, and not to a shard or a term. It holds back
//! the sweeps of its team's tables in every shard that this node leads, and on every node that this one [tells](crate::node) of it.
//!
//! The hold lingers after the upload, while the push finds its leader. That leader then [awaits](super::awaited) it from the hold's start.
//!
//! An upload *fails* if its connection ends or its request is turned away. The client then sends the push again, to any node, and
//! nothing tells that upload from the team's others. So the failed one's hold lasts for as long as any of those does.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::peer::UploadWait;
use embedps_protocol::{Address, Team, Time};

use super::awaited::RETRY_PATIENCE;
use crate::ConnectionId;

/// A hold lingers for as long as its upload took, but at least for this, and at most for [`RETRY_PATIENCE`].
const MIN_LINGER: Duration = Duration::from_secs(1);
/// A failed upload's hold ends after this in any case, since a team on slow links always has other uploads.
const MAX_RESEND_TIME: Duration = Duration::from_secs(600);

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

struct Failure {
    /// The team's other uploads put this off,
    until: Time,
    /// but not beyond this.
    deadline: Time,
    /// The node that had the upload tells the others of it until then.
    tell_until: Time,
}

pub(crate) struct Uploads {
    open: BTreeMap<ConnectionId, Upload>,
    /// By their connections, and the times at which their holds end.
    lingering: BTreeMap<(ConnectionId, Time), Upload>,
    heard: BTreeMap<Address, Heard>,
    /// By their teams, and the whole seconds in which they began.
    failed: BTreeMap<(Team, Time), Failure>,
    /// Of all four, as of the last tick and the uploads that have begun since. Empty while no table's rows expire.
    holds: Holds,
    do_rows_expire: bool,
}

impl Uploads {
    pub(crate) const fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            lingering: BTreeMap::new(),
            heard: BTreeMap::new(),
            failed: BTreeMap::new(),
            holds: Holds::new(),
            do_rows_expire: true,
        }
    }

    pub(crate) fn begin(&mut self, on: ConnectionId, team: Team, since: Time) {
        self.open.insert(on, Upload { team, since });
        merge(&mut self.holds, self.do_rows_expire.then_some((team, since)));
    }

    pub(crate) fn end(&mut self, now: Time, on: ConnectionId) {
        if let Some(upload) = self.open.remove(&on) {
            let linger = (now - upload.since.min(now)).clamp(MIN_LINGER, RETRY_PATIENCE);
            self.lingering.insert((on, now + linger), upload);
        }
    }

    /// The client may have to send again what it has lately sent on this connection.
    pub(crate) fn fail(&mut self, now: Time, on: ConnectionId) {
        if let Some((team, since)) = self.on(on).map(|it| (it.team, it.since)).min() {
            let failure = self.failure(now, team, since);
            (failure.until, failure.tell_until) = (now + RETRY_PATIENCE, now + RETRY_PATIENCE);
        }
    }

    fn failure(&mut self, now: Time, team: Team, since: Time) -> &mut Failure {
        let second = Time::default() + Duration::from_secs((since - Time::default()).as_secs());
        let new = Failure { until: now + MIN_LINGER, deadline: now + MAX_RESEND_TIME, tell_until: now };
        self.failed.entry((team, second)).or_insert(new)
    }

    /// If the node then falls silent, its uploads count as failed.
    pub(crate) fn hear(&mut self, now: Time, from: &Address, waits: Vec<UploadWait>) {
        let mut holds = Holds::new();
        for UploadWait { team, wait, has_failed } in waits {
            let since = Time::default() + (now - Time::default()).saturating_sub(wait);
            if has_failed {
                let failure = self.failure(now, team, since);
                failure.until = failure.until.max(now + MIN_LINGER);
            }
            merge(&mut holds, (!has_failed).then_some((team, since)));
            merge(&mut self.holds, [(team, since)]);
        }
        self.heard.insert(from.clone(), Heard { holds, until: now + RETRY_PATIENCE });
    }

    pub(crate) fn tick(&mut self, now: Time, do_rows_expire: impl FnOnce() -> bool) {
        self.lingering.retain(|(_, until), _| now < *until);
        let silent = self.heard.extract_if(.., |_, it| now >= it.until || it.holds.is_empty());
        for (team, since) in Vec::from_iter(silent.flat_map(|(_, it)| it.holds)) {
            self.failure(now, team, since);
        }
        let mut holds = self.own();
        merge(&mut holds, self.heard.values().flat_map(|it| it.holds.clone()));
        self.failed.retain(|(team, _), it| {
            it.until = if holds.contains_key(team) { it.until.max(now + MIN_LINGER) } else { it.until };
            now < it.until.min(it.deadline)
        });
        merge(&mut holds, self.failed.keys().copied());
        self.do_rows_expire = holds.is_empty() || do_rows_expire();
        self.holds = if self.do_rows_expire { holds } else { Holds::new() };
    }

    fn own(&self) -> Holds {
        let (mut holds, uploads) = (Holds::new(), self.open.values().chain(self.lingering.values()));
        merge(&mut holds, uploads.map(|it| (it.team, it.since)));
        holds
    }

    /// What the other nodes must hear, which is only of this node's own connections.
    pub(crate) fn waits(&self, now: Time) -> Vec<UploadWait> {
        if self.holds.is_empty() {
            return Vec::new();
        }
        let mut failed = Holds::new();
        merge(&mut failed, self.failed.iter().filter(|(_, it)| now < it.tell_until).map(|(key, _)| *key));
        let waits = |holds: Holds, has_failed| {
            holds.into_iter().map(move |(team, since)| UploadWait {
                team,
                wait: now - now.min(since),
                has_failed,
            })
        };
        waits(self.own(), false).chain(waits(failed, true)).collect()
    }

    /// Those of this node and of the others.
    pub(crate) fn holds(&self) -> &Holds {
        &self.holds
    }

    fn on(&self, connection: ConnectionId) -> impl Iterator<Item = &Upload> {
        let later = self.lingering.range((connection, Time::default())..);
        let lingering = later.take_while(move |((it, _), _)| *it == connection).map(|(_, upload)| upload);
        lingering.chain(self.open.get(&connection))
    }

    pub(super) fn is_on(&self, connection: ConnectionId) -> bool {
        self.on(connection).next().is_some()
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

    const TEAM: Team = Team::UNCONFINED;

    fn at(s: u64) -> Time {
        Time::default() + Duration::from_secs(s)
    }

    fn held_since(uploads: &mut Uploads, s: u64) -> Option<Time> {
        uploads.tick(at(s), || true);
        uploads.holds().get(&TEAM).copied()
    }

    fn wait(s: u64, has_failed: bool) -> Vec<UploadWait> {
        vec![UploadWait { team: TEAM, wait: Duration::from_secs(s), has_failed }]
    }

    #[test]
    fn the_hold_of_a_connection_that_always_uploads_moves_on() {
        let (uploads, connection) = (&mut Uploads::new(), ConnectionId(1));
        uploads.begin(connection, TEAM, at(0));
        uploads.end(at(30), connection);
        uploads.begin(connection, TEAM, at(30));
        assert_eq!([41, 42].map(|s| held_since(uploads, s)), [Some(at(0)), Some(at(30))]);
        uploads.end(at(43), connection);
        assert!(uploads.is_on(connection) && !uploads.is_on(ConnectionId(0)));
        assert_eq!([54, 55].map(|s| held_since(uploads, s)), [Some(at(30)), None]);
    }

    #[test]
    fn another_nodes_hold_lasts_until_it_is_called_off_or_the_node_has_been_silent() {
        let uploads = &mut Uploads::new();
        uploads.hear(at(20), &"a".into(), wait(5, false));
        assert_eq!([31, 32, 33].map(|s| held_since(uploads, s)), [Some(at(15)), Some(at(15)), None]);
        uploads.hear(at(40), &"a".into(), [wait(5, false), wait(5, true)].concat());
        assert!(uploads.waits(at(40)).is_empty(), "two nodes would keep each other's holds alive");
        uploads.hear(at(41), &"a".into(), Vec::new());
        assert_eq!(held_since(uploads, 41), None);
    }

    #[test]
    fn a_failed_upload_holds_while_its_team_has_another_but_not_for_good() {
        for (ends_at, is_over_at) in [(100, 112), (1000, 608)] {
            let uploads = &mut Uploads::new();
            uploads.hear(at(8), &"a".into(), wait(8, true));
            uploads.hear(at(8), &"a".into(), Vec::new());
            uploads.begin(ConnectionId(2), TEAM, at(8));
            let is_over = |s: &u64| {
                if *s == ends_at {
                    uploads.end(at(*s), ConnectionId(2));
                }
                held_since(uploads, *s) != Some(at(0))
            };
            assert_eq!((8..2000).find(is_over), Some(is_over_at));
        }
    }

    #[test]
    fn an_upload_holds_from_its_start_once_a_table_expires() {
        let uploads = &mut Uploads::new();
        uploads.begin(ConnectionId(1), TEAM, at(0));
        uploads.tick(at(1), || false);
        assert!(uploads.holds().is_empty() && uploads.waits(at(1)).is_empty());
        assert_eq!(held_since(uploads, 2), Some(at(0)));
    }
}
