//! Exactly once: a session applies push n + 1 only after push n, and answers a retry as it did the first time.
//!
//! Sessions are part of the replicated state. They end only by an entry of the log, never by a timer,
//! which an outage would trip.
//!
//! A killed worker never closes its session, and a broken one never reads its refusals. So both have a bound, which
//! the leader sets from its node's memory. A session that ends for it leaves pushes in doubt, but repeats none.
//! It is always one of the team that holds most.

use std::collections::BTreeMap;

use embedps_protocol::{Command, PushTag, Refusal, SessionId, Team};
use serde::{Deserialize, Serialize};

use super::refusals::Refusals;

/// What a session takes at most: its place in a list that has an eighth to spare, and its encoding in the head of a
/// checkpoint, which stays in memory too.
const SESSION_BYTES: usize = size_of::<Session>() * 9 / 8 + 5 * 10;
/// Refusals get one part in this many of a shard's room for sessions...
const REFUSAL_SHARE: usize = 4;
/// ...up to this, which is enough for every session to have one.
const MAX_REFUSAL_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sessions {
    /// In order of index.
    open: Vec<Session>,
    /// Every other push of a session from `answered_below` up to `next` was saved.
    refusals: Refusals,
    max_refusal_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Session {
    id: SessionId,
    next: u64,
    answered_below: u64,
    /// The index of the last entry that named it.
    used: u64,
    #[serde(skip)]
    team: Team,
}

/// The entry that opens a session, in a shard that may have `max_sessions` and keep them in `room_bytes`.
pub(crate) fn opening(key: u64, max_sessions: u32, room_bytes: usize) -> Command {
    let refusal_bytes = (room_bytes / REFUSAL_SHARE).min(MAX_REFUSAL_BYTES);
    let max_sessions = ((room_bytes - refusal_bytes) / SESSION_BYTES).min(max_sessions as usize) as u32;
    Command::OpenSession { key, max_sessions, max_refusal_bytes: refusal_bytes as u32 }
}

/// The `room_bytes` with which [`opening`] ends none of so many sessions, though an eighth of them restart.
pub(crate) fn least_room_bytes(sessions: usize) -> usize {
    ((sessions + sessions.div_ceil(8)) * SESSION_BYTES * REFUSAL_SHARE).div_ceil(REFUSAL_SHARE - 1)
}

/// What an entry that carries a tag wants.
pub(crate) enum Intent<'a> {
    Apply,
    Refuse(&'a Refusal),
    Repeat,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// This entry is the one to be applied.
    Apply,
    AppliedBefore,
    Refused(Refusal),
    /// It is not the next push, nor one whose answer is remembered.
    OutOfOrder,
    SessionEnded,
}

impl Sessions {
    pub(crate) fn len(&self) -> usize {
        self.open.len()
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.open.capacity() * size_of::<Session>() + self.refusals.bytes()
    }

    pub(crate) fn limit_refusals(&mut self, max_bytes: u32) {
        self.max_refusal_bytes = max_bytes;
    }

    /// Which sessions must end before the `opener` gets another, if any: those of the returned team that were last used up to the
    /// returned index.
    fn cutoff(&self, opener: Team, max_sessions: usize) -> Option<(Team, u64)> {
        if self.len() < max_sessions.max(1) {
            return None;
        }
        let mut counts = BTreeMap::<Team, usize>::new();
        self.open.iter().for_each(|session| *counts.entry(session.team).or_default() += 1);
        let (&team, &count) = counts.iter().max_by_key(|(team, count)| (**count, **team == opener))?;
        let room = max_sessions.saturating_sub(self.len() - count).max(max_sessions / counts.len());
        // A sixty-fourth go at once, so that a full shard does not sort its sessions at every opening.
        let last_to_go = (count - room + room / 64).min(count - 1);
        let mut uses = Vec::from_iter(self.of(team).map(|session| session.used));
        Some((team, *uses.select_nth_unstable(last_to_go).1))
    }

    fn of(&self, team: Team) -> impl Iterator<Item = &Session> {
        self.open.iter().filter(move |session| session.team == team)
    }

    /// The team's own sessions that an opening would end now, each with whether it has had a push.
    pub(crate) fn would_end_of(
        &self,
        team: Team,
        max_sessions: usize,
    ) -> impl Iterator<Item = (SessionId, bool)> {
        let cutoff = self.cutoff(team, max_sessions).filter(|(loser, _)| *loser == team);
        let doomed = |(team, used)| self.of(team).filter(move |session| session.used <= used);
        cutoff.into_iter().flat_map(doomed).map(|session| (session.id, session.next > 0))
    }

    /// As [`Self::would_end_of`], of all its sessions.
    pub(crate) fn all_of(&self, team: Team) -> impl Iterator<Item = (SessionId, bool)> {
        self.of(team).map(|session| (session.id, session.next > 0))
    }

    /// Each session's team, in order, or `None` if none has a prefix. The state encodes teams apart, since level 1 has none.
    pub(crate) fn teams(&self) -> Option<Vec<Team>> {
        let teams = self.open.iter().map(|session| session.team);
        teams.clone().any(|team| team != Team::UNCONFINED).then(|| teams.collect())
    }

    /// Undoes [`Self::teams`].
    pub(crate) fn set_teams(&mut self, teams: Option<Vec<Team>>) {
        self.open.iter_mut().zip(teams.into_iter().flatten()).for_each(|(session, team)| session.team = team);
    }

    /// Opens the session, and says whether others had to end for it.
    pub(crate) fn open(&mut self, id: SessionId, team: Team, max_sessions: usize) -> bool {
        let cutoff = self.cutoff(team, max_sessions);
        if let Some((loser, used)) = cutoff {
            self.end_all(|session| session.team == loser && session.used <= used);
        }
        if self.len() == self.open.capacity() {
            self.open.reserve_exact(self.len() / 8 + 1);
        }
        self.open.push(Session { id, next: 0, answered_below: 0, used: id.index, team });
        cutoff.is_some()
    }

    pub(crate) fn close(&mut self, id: SessionId) {
        if let Some(at) = self.find(id) {
            self.open.remove(at);
            self.refusals.forget(id.index, u64::MAX);
            self.give_back_room();
        }
    }

    fn end_all(&mut self, is_to_end: impl Fn(&Session) -> bool) {
        for ended in self.open.extract_if(.., |session| is_to_end(session)) {
            self.refusals.forget(ended.id.index, u64::MAX);
        }
        self.give_back_room();
    }

    fn give_back_room(&mut self) {
        if self.len() < self.open.capacity() / 4 * 3 {
            self.open.shrink_to_fit();
        }
    }

    fn find(&self, id: SessionId) -> Option<usize> {
        let at = self.open.binary_search_by_key(&id.index, |session| session.id.index).ok()?;
        (self.open[at].id.key == id.key).then_some(at)
    }

    pub(crate) fn has_one_opened_before(&self, index: u64) -> bool {
        self.open.iter().any(|session| session.id.index < index)
    }

    /// `None` if the session is not open.
    pub(crate) fn next_sequence(&self, id: SessionId) -> Option<u64> {
        self.find(id).map(|at| self.open[at].next)
    }

    /// Judges the entry at `index`, and records the verdict.
    pub(crate) fn judge(&mut self, index: u64, tag: &PushTag, intent: Intent<'_>) -> Verdict {
        let Some(session) = self.find(tag.session).map(|at| &mut self.open[at]) else {
            return Verdict::SessionEnded;
        };
        // The client has had answers that this shard never gave, so the shard was rolled back. Left open, the session would wait
        // for ever.
        if tag.answered_below > session.next {
            self.close(tag.session);
            return Verdict::SessionEnded;
        }
        session.used = index;
        if tag.answered_below > session.answered_below {
            session.answered_below = tag.answered_below;
            self.refusals.forget(tag.session.index, session.answered_below);
        }
        if (session.answered_below..session.next).contains(&tag.sequence) {
            let refusal = self.refusals.get(tag.session.index, tag.sequence);
            return refusal.cloned().map_or(Verdict::AppliedBefore, Verdict::Refused);
        }
        if tag.sequence != session.next {
            return Verdict::OutOfOrder;
        }
        match intent {
            Intent::Repeat => Verdict::OutOfOrder,
            Intent::Apply => {
                session.next += 1;
                Verdict::Apply
            }
            Intent::Refuse(refusal) => {
                session.next += 1;
                self.refusals.add(tag.session.index, tag.sequence, refusal);
                let team_of = |index| {
                    let at = self.open.binary_search_by_key(&index, |session| session.id.index);
                    at.map_or(Team::UNCONFINED, |at| self.open[at].team)
                };
                let hoarders = self.refusals.hoarders(self.max_refusal_bytes as usize, team_of);
                if !hoarders.is_empty() {
                    self.end_all(|session| hoarders.contains(&session.id.index));
                }
                Verdict::Refused(refusal.clone())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SESSION: SessionId = SessionId { index: 5, key: 77 };

    fn tag(sequence: u64) -> PushTag {
        PushTag { session: SESSION, sequence, answered_below: 0 }
    }

    fn opened() -> Sessions {
        let mut sessions = Sessions::default();
        sessions.limit_refusals(10_000);
        sessions.open(SESSION, Team::UNCONFINED, 2);
        sessions
    }

    #[test]
    fn a_push_that_overtakes_another_waits_its_turn_and_each_is_applied_once() {
        let mut sessions = opened();
        assert_eq!(sessions.judge(6, &tag(1), Intent::Apply), Verdict::OutOfOrder);
        assert_eq!(sessions.judge(7, &tag(0), Intent::Apply), Verdict::Apply);
        assert_eq!(sessions.judge(8, &tag(1), Intent::Apply), Verdict::Apply);
        assert_eq!(sessions.judge(9, &tag(0), Intent::Apply), Verdict::AppliedBefore);
    }

    #[test]
    fn a_refusal_stays_a_refusal_and_is_never_called_saved_once_forgotten() {
        let mut sessions = opened();
        let refused = Verdict::Refused(Refusal::OutOfMemory);
        assert_eq!(sessions.judge(6, &tag(0), Intent::Refuse(&Refusal::OutOfMemory)), refused);
        assert_eq!(sessions.judge(7, &tag(0), Intent::Apply), refused);
        sessions.judge(8, &PushTag { answered_below: 1, ..tag(1) }, Intent::Apply);
        assert_eq!(sessions.judge(9, &tag(0), Intent::Apply), Verdict::OutOfOrder);
    }

    #[test]
    fn the_least_recently_used_session_ends_and_lets_no_duplicate_in() {
        let mut sessions = opened();
        let other = SessionId { index: 6, key: 1 };
        sessions.open(other, Team::UNCONFINED, 2);
        sessions.judge(7, &tag(0), Intent::Apply);
        assert!(sessions.open(SessionId { index: 8, key: 2 }, Team::UNCONFINED, 2));
        assert_eq!(sessions.next_sequence(other), None);
        sessions.close(SESSION);
        assert_eq!(sessions.judge(10, &tag(0), Intent::Apply), Verdict::SessionEnded);
    }

    #[test]
    fn whoever_hoards_refusals_loses_its_session_and_nobody_else() {
        let (mut sessions, hoarder) = (opened(), SessionId { index: 6, key: 1 });
        sessions.open(hoarder, Team::UNCONFINED, 2);
        for sequence in 0..10_000 {
            sessions.judge(7, &tag(sequence), Intent::Refuse(&Refusal::OutOfMemory));
            let refusal = Refusal::Invalid(sequence.to_string());
            sessions.judge(7, &PushTag { session: hoarder, ..tag(sequence) }, Intent::Refuse(&refusal));
            assert!(sessions.memory_bytes() < 11_000);
        }
        assert_eq!(
            sessions.judge(8, &PushTag { session: hoarder, ..tag(0) }, Intent::Apply),
            Verdict::SessionEnded
        );
        assert_eq!(sessions.judge(9, &tag(5000), Intent::Apply), Verdict::Refused(Refusal::OutOfMemory));
    }

    #[test]
    fn sessions_and_their_encoding_stay_within_the_room_of_their_shard() {
        let Command::OpenSession { max_sessions, .. } = opening(0, u32::MAX, 100_000) else { unreachable!() };
        let mut sessions = Sessions::default();
        for index in u64::MAX - 10_000..u64::MAX {
            sessions.open(SessionId { index, key: u64::MAX }, Team::UNCONFINED, max_sessions as usize);
        }
        let bytes = sessions.memory_bytes() + embedps_protocol::codec::encoded_bytes(&sessions);
        assert!((50_000..=75_000).contains(&bytes), "{bytes}");
    }

    #[test]
    fn a_teams_many_sessions_and_their_refusals_end_no_other_teams() {
        let (mut sessions, long) = (opened(), Refusal::Invalid("a longer reason".into()));
        sessions.judge(6, &tag(0), Intent::Refuse(&long));
        for index in 7..1000 {
            let session = SessionId { index, key: 1 };
            sessions.open(session, Team::of("ads."), 200);
            if index > 500 {
                sessions.judge(index, &PushTag { session, ..tag(0) }, Intent::Refuse(&Refusal::OutOfMemory));
            }
            assert!(sessions.len() <= 200);
        }
        assert_eq!(sessions.judge(1000, &tag(0), Intent::Apply), Verdict::Refused(long));
    }

    #[test]
    fn a_session_is_useless_without_its_key() {
        let mut sessions = opened();
        let forged = SessionId { key: 78, ..SESSION };
        sessions.close(forged);
        assert_eq!(
            sessions.judge(6, &PushTag { session: forged, ..tag(0) }, Intent::Apply),
            Verdict::SessionEnded
        );
        assert_eq!(sessions.next_sequence(SESSION), Some(0));
    }
}
