//! How a recovering replica reaches its floor when no leader takes it there.
//!
//! The floor may be the log of a voter that cannot lead, or whose appends do not get through. Its last entries may have been
//! committed with the asker's earlier life, so nobody may be elected without them. The asker therefore fetches that *tail*,
//! on the lane for copies, and can then be elected itself.
//!
//! - It takes only entries that are committed, or lead up to its floor. So its log is always the start of some leader's.
//! - The floor's log has all that was committed before the asker's new life. An entry of its own that differs from that
//!   log can count only if it has confirmed it since, and those it never replaces.
//! - It confirms the tail to nobody, so that commits nothing.
//!
//! A tail begins as late as the witness must. If the asker lacks the committed entry before it, it takes a copy.
//! A witness that is still loading sends only what it has in memory, which is what it does not know to be committed.
//! Where large packets are lost, it also goes in fragments (`link/fragments.rs`).

use std::collections::BTreeMap;

use embedps_protocol::peer::{Body, Tail};
use embedps_protocol::{Entry, Position, ReplicaId, Time};

use super::Trust;
use crate::consensus::MAX_INDEX;
use crate::stage::Stage;
use crate::view::View;

/// What a recovering replica must do about a tail.
#[derive(Debug, PartialEq)]
pub(crate) enum TailUse {
    /// It lacks the committed entry that the tail follows.
    Copy { after: Position },
    /// These are new to it, and its log then reaches `end`.
    Append { entries: Vec<Entry>, commit: u64, end: Position },
}

impl Trust {
    /// At each tick. Returns a request for a tail and its receiver, if one is due.
    pub(crate) fn poll_tail(&mut self, view: &View, stage: &Stage) -> Option<(ReplicaId, Body)> {
        let (recovery, last) =
            (self.recovery.as_mut().filter(|_| may_take_tail(view, stage))?, view.log().last());
        let floor = recovery.floor().filter(|floor| last < *floor)?;
        let witness = recovery.poll_source(view.env.now, &view.env.limits, last)?;
        let committed = view.committed_position();
        let after = recovery.fetched().filter(|it| it.index > committed.index && view.log().holds(*it));
        Some((witness, Body::WantTail { after: after.unwrap_or(committed), floor }))
    }

    pub(crate) fn judge_tail(&self, view: &View, stage: &Stage, tail: Tail) -> Option<TailUse> {
        let (Tail { after, floor, commit, mut entries }, log) = (tail, view.log());
        let recovery = self.recovery.as_ref().filter(|_| log.last() < floor)?;
        entries.truncate(count_fitting(view, &entries));
        let end = entries.last().map_or(after, |entry| entry.position);
        if end > floor || end.index >= MAX_INDEX || !may_take_tail(view, stage) || !is_run(after, &entries) {
            return None;
        }
        if !log.holds(after) {
            let is_committed = (view.meta.commit + 1..=commit).contains(&after.index);
            return (is_committed && recovery.floor() == Some(floor)).then_some(TailUse::Copy { after });
        }
        entries.retain(|entry| !log.holds(entry.position));
        if let Some(first) = entries.first().map(|entry| entry.position) {
            let is_twin = log.position(first.index).is_some_and(|own| own.term == first.term);
            if is_twin || first.index <= view.meta.commit || !recovery.admits_tail(floor, first.index) {
                return None;
            }
        }
        Some(TailUse::Append { entries, commit: commit.min(end.index), end })
    }

    /// The log has a tail up to `end`, and now ends at `last`.
    pub(crate) fn note_fetched(&mut self, now: Time, end: Position, last: Position) {
        self.recovery.iter_mut().for_each(|recovery| recovery.note_fetched(now, end, last));
    }

    pub(crate) fn want_tail(&mut self, asker: ReplicaId, after: Position, floor: Position) {
        self.wanted_tails.insert(asker, (after, floor));
    }

    pub(crate) fn take_wanted_tails(&mut self) -> BTreeMap<ReplicaId, (Position, Position)> {
        std::mem::take(&mut self.wanted_tails)
    }

    /// A request waits here for entries that are only on the disk. By the asker's next try they could be evicted again.
    pub(crate) fn cut_tail(
        &mut self,
        view: &View,
        stage: &Stage,
        asker: ReplicaId,
        wanted: Position,
        floor: Position,
    ) -> Option<Tail> {
        let log = view.log();
        let is_loading = matches!(stage, Stage::Loading(_) | Stage::Replaying);
        let unreadable = match is_loading {
            true => (log.cached_from() - 1).min(view.meta.commit),
            false if view.disk.has_trouble(view.env) => (log.cached_from() - 1).min(view.machine.applied()),
            false => 0,
        };
        let start = log.position(unreadable).unwrap_or(log.base());
        let after = if wanted.index < start.index { start } else { wanted };
        let may_send = match is_loading {
            true => log.cached_from() - 1 <= after.index,
            false => stage.is_ready(),
        };
        if !may_send || !log.holds(after) {
            return None;
        }
        let through = if log.holds(floor) { floor.index } else { view.meta.commit }.min(log.synced);
        let entries: Vec<_> =
            log.run(after.index + 1, through, view.env.replication_bytes()).cloned().collect();
        if !entries.is_empty() || after != wanted {
            return Some(Tail { after, floor, commit: view.meta.commit, entries });
        }
        if after.index < through {
            self.want_tail(asker, wanted, floor);
        }
        None
    }
}

/// A learner's log must [end at its promotion](super::end_at_promotion).
fn may_take_tail(view: &View, stage: &Stage) -> bool {
    stage.is_joined() && view.members().is_voter(view.meta.id) && !view.is_backlogged()
}

/// How many of the entries may go into the log, whose room the witness does not know. The rest are asked for again.
fn count_fitting(view: &View, entries: &[Entry]) -> usize {
    let mut offset = view.disk.log_offset();
    let fits = |entry: &&Entry| {
        let has_room = !view.journal.is_open() || offset < view.disk.log_overrun_at;
        offset += if view.log().holds(entry.position) { 0 } else { entry.cost_bytes() as u64 };
        has_room
    };
    entries.iter().take_while(fits).count()
}

/// Whether a log could hold these entries right after that one.
fn is_run(after: Position, entries: &[Entry]) -> bool {
    let positions = || entries.iter().map(|entry| entry.position);
    [after].into_iter().chain(positions()).zip(positions()).all(|(before, next)| {
        next.index == before.index + 1 && (next.term > before.term || next.covers(before))
    })
}
