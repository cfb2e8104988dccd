//! The pushes that a leader knows of, and that still wait at their clients: it has declined them, or they have only been offered.
//!
//! Each is awaited until it is in the log, or its client has stayed away for longer than any pauses. Whatever is merged or
//! overflows here makes a wait seem longer, and never shorter.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embedps_protocol::{PushTag, SessionId, Time};

use super::uploads::Uploads;
use crate::ConnectionId;
use crate::asker::{Asker, Route};

/// A client that was turned away and stays away for this long is gone. Its longest pause is 8 s.
pub const RETRY_PATIENCE: Duration = Duration::from_secs(12);
/// A client that had to wait has as long again, up to this, to tell of the pushes that it has queued meanwhile.
const MAX_FOLLOW_UP: Duration = Duration::from_secs(4);
/// Those count as having reached the shard so long after its last word, if its next comes later.
const TRAVEL_TIME: Duration = Duration::from_secs(2);
/// Places for clients without a session.
const SPARE_PLACES: usize = 64;

/// A slower link counts as cut. A granted push is awaited while its connection brings rows, but no longer than it would take at this rate.
pub const MIN_UPLOAD_BYTES_PER_S: usize = 4 << 10;
/// The leader does not see the connection of one that is relayed, so that is awaited for as long as it would take at this rate.
const MIN_RELAYED_BYTES_PER_S: usize = 128 << 10;

/// Pushes that a client has been told to send. It says nothing more until they have arrived.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    connection: Option<ConnectionId>,
    until: Time,
}

impl Grant {
    pub(crate) fn new(now: Time, asker: Asker, bytes: usize) -> Self {
        let connection = (!matches!(asker.route, Route::Relay { .. })).then_some(asker.connection);
        let travel_s = bytes / connection.map_or(MIN_RELAYED_BYTES_PER_S, |_| MIN_UPLOAD_BYTES_PER_S);
        Self { connection, until: now + RETRY_PATIENCE + Duration::from_secs(travel_s as u64) }
    }

    fn is_on_its_way(&self, now: Time, uploads: &Uploads) -> bool {
        now < self.until && self.connection.is_none_or(|id| uploads.is_on(id))
    }
}

/// A client's push, or the opening of the session for its first. That session has no index yet.
#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub(crate) session: SessionId,
    pub(crate) sequence: u64,
}

impl From<PushTag> for Attempt {
    fn from(tag: PushTag) -> Self {
        Self { session: tag.session, sequence: tag.sequence }
    }
}

/// A session's pushes up to a sequence number.
#[derive(Clone, Copy)]
struct Run {
    last: u64,
    since: Time,
}

struct Client {
    session: SessionId,
    /// From when the pushes count that it has yet to tell of.
    untold_since: Time,
    until: Time,
    unserved_since: Option<Time>,
    grant: Option<Grant>,
    /// Only the later one grows, so the wait of a client that always has a backlog moves on too.
    oldest: Option<Run>,
    later: Option<Run>,
}

#[derive(Default)]
pub(super) struct Awaited {
    /// By their sessions' keys.
    clients: BTreeMap<u64, Client>,
    /// From the first decline of those that have found no place, until they are given up.
    others: Option<Range<Time>>,
}

impl Awaited {
    /// The push may have been on its way during the `upload`, which ends now. There are places for so many `sessions`.
    pub(super) fn add(
        &mut self,
        upload: Range<Time>,
        Attempt { session, sequence }: Attempt,
        sessions: usize,
    ) {
        let now = upload.end;
        if self.clients.len() >= sessions + SPARE_PLACES && !self.clients.contains_key(&session.key) {
            let since = self.others.as_ref().map_or(upload.start, |it| it.start.min(upload.start));
            self.others = Some(since..now + RETRY_PATIENCE);
            return;
        }
        let new = Client {
            session,
            untold_since: now,
            until: now,
            unserved_since: None,
            grant: None,
            oldest: None,
            later: None,
        };
        let client = self.clients.entry(session.key).or_insert(new);
        if client.oldest.is_none_or(|run| run.last < sequence) {
            // It may have been queued right after the client's last word.
            let since = if now < client.until || client.oldest.is_some() {
                client.untold_since.min(upload.start)
            } else {
                upload.start
            };
            let run = if client.oldest.is_none() { &mut client.oldest } else { &mut client.later };
            let run = run.get_or_insert(Run { last: sequence, since });
            run.last = run.last.max(sequence);
        }
        client.unserved_since.get_or_insert(now);
        (client.session, client.untold_since, client.until) =
            (session, now + TRAVEL_TIME, now + RETRY_PATIENCE);
    }

    pub(super) fn unserved_since(&self, session: SessionId) -> Option<Time> {
        self.clients.get(&session.key)?.unserved_since
    }

    /// Its client has been asked for something, and has time to answer.
    pub(super) fn renew(&mut self, now: Time, session: SessionId) {
        self.clients.entry(session.key).and_modify(|client| client.until = now + RETRY_PATIENCE);
    }

    pub(super) fn granted(&mut self, session: SessionId, grant: Grant) {
        if let Some(client) = self.clients.get_mut(&session.key) {
            let until = client.grant.map_or(grant.until, |earlier| earlier.until.max(grant.until));
            client.grant = Some(Grant { until, ..grant });
        }
    }

    /// For the same replica's next term, whose line has no places to keep.
    pub(super) fn keep_only_granted(&mut self) {
        self.clients.retain(|_, it| it.grant.is_some());
        self.clients.values_mut().for_each(|it| it.unserved_since = None);
        self.others = None;
    }

    /// A push has arrived, whatever becomes of it. If it is the last that its client has told of, no other is on its way.
    pub(super) fn arrived(&mut self, tag: PushTag) {
        if let Some(client) = self.clients.get_mut(&tag.session.key)
            && client.later.or(client.oldest).is_none_or(|run| run.last <= tag.sequence)
        {
            client.grant = None;
        }
    }

    pub(super) fn logged(&mut self, now: Time, tag: PushTag) {
        let Some(client) = self.clients.get_mut(&tag.session.key).filter(|it| it.oldest.is_some()) else {
            return;
        };
        client.unserved_since = None;
        while client.oldest.is_some_and(|run| run.last <= tag.sequence) {
            client.oldest = client.later.take();
        }
        client.until = now
            + if client.oldest.is_some() {
                RETRY_PATIENCE
            } else {
                MAX_FOLLOW_UP.min(now - client.untold_since.min(now))
            };
    }

    /// Gives up those who have stayed away, and says since when any of the rest has waited.
    pub(super) fn review(
        &mut self,
        now: Time,
        uploads: &Uploads,
        is_in_line: impl Fn(SessionId) -> bool,
    ) -> Option<Time> {
        let is_coming =
            |it: &Client| is_in_line(it.session) || it.grant.is_some_and(|it| it.is_on_its_way(now, uploads));
        self.clients.retain(|_, it| now < it.until || (it.oldest.is_some() && is_coming(it)));
        self.others.take_if(|others| now >= others.end);
        let times = self.clients.values().map(|it| it.oldest.map_or(it.untold_since, |run| run.since));
        times.chain(self.others.as_ref().map(|others| others.start)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(s: u64) -> Time {
        Time::default() + Duration::from_secs(s)
    }

    fn push(key: u64, sequence: u64) -> PushTag {
        PushTag { session: SessionId { index: 1, key }, sequence, answered_below: 0 }
    }

    #[test]
    fn a_push_is_awaited_until_it_is_logged_and_the_wait_of_an_endless_backlog_moves_on() {
        let mut awaited = Awaited::default();
        (1..4).for_each(|s| awaited.add(at(s)..at(s), push(1, 10 * s).into(), 0));
        [push(2, 99), push(1, 9)].into_iter().for_each(|other| awaited.logged(at(4), other));
        assert_eq!(awaited.review(at(4), &Uploads::new(), |_| false), Some(at(1)));
        awaited.logged(at(5), push(1, 10));
        awaited.add(at(6)..at(6), push(1, 40).into(), 0);
        awaited.logged(at(7), push(1, 30));
        assert_eq!(awaited.review(at(7), &Uploads::new(), |_| false), Some(at(5)));
        awaited.logged(at(10), push(1, 40));
        assert_eq!([11, 12].map(|s| awaited.review(at(s), &Uploads::new(), |_| false)), [Some(at(8)), None]);
    }

    #[test]
    fn a_client_is_given_up_only_when_it_is_silent_and_not_in_line() {
        let mut awaited = Awaited::default();
        awaited.add(at(1)..at(1), push(1, 0).into(), 0);
        assert!(
            awaited.review(at(12), &Uploads::new(), |_| false).is_some()
                && awaited.review(at(60), &Uploads::new(), |_| true).is_some()
        );
        assert_eq!(awaited.review(at(60), &Uploads::new(), |_| false), None);
    }

    #[test]
    fn a_client_is_awaited_though_too_many_others_are() {
        let (mut awaited, others) = (Awaited::default(), 0..SPARE_PLACES as u64);
        (0..=others.end).for_each(|key| awaited.add(at(1)..at(1), push(key, 0).into(), 0));
        assert_eq!(awaited.clients.len(), SPARE_PLACES);
        others.for_each(|key| awaited.logged(at(1), push(key, 0)));
        assert_eq!([12, 13].map(|s| awaited.review(at(s), &Uploads::new(), |_| false)), [Some(at(1)), None]);
    }
}
