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

use embedps_protocol::peer::{Body, Tail};
use embedps_protocol::{Entry, Position, ReplicaId};

use super::{Replica, Stage};
use crate::consensus::MAX_INDEX;
use crate::context::Context;

impl Replica {
    /// At each tick.
    pub(super) fn fetch_tail(&mut self, cx: &mut Context) {
        let (last, may_take) = (self.log().last(), self.may_take_tail(cx));
        let Some(recovery) = self.recovery.as_mut().filter(|_| may_take) else { return };
        let Some(floor) = recovery.floor().filter(|floor| last < *floor) else { return };
        let Some(witness) = recovery.poll_source(cx.now, &cx.limits, last) else { return };
        let fetched = recovery.fetched();
        let committed = self.view(cx).committed_position();
        let after = fetched.filter(|it| it.index > committed.index && self.log().holds(*it));
        self.send(cx, witness, Body::WantTail { after: after.unwrap_or(committed), floor });
    }

    /// A learner's log must end at its promotion (`members.rs`).
    fn may_take_tail(&self, cx: &Context) -> bool {
        matches!(self.stage, Stage::Joined { .. })
            && self.machine.members().is_voter(self.meta.id)
            && !self.view(cx).is_backlogged()
    }

    /// A request waits here for entries that are only on the disk. By the asker's next try they could be evicted again.
    pub(super) fn serve_tails(&mut self, cx: &mut Context) {
        for (to, (wanted, floor)) in std::mem::take(&mut self.wanted_tails) {
            self.send_tail(cx, to, wanted, floor);
        }
    }

    fn send_tail(&mut self, cx: &mut Context, to: ReplicaId, wanted: Position, floor: Position) {
        let log = self.log();
        let is_loading = matches!(self.stage, Stage::Loading(_) | Stage::Replaying);
        let unreadable = match is_loading {
            true => (log.cached_from() - 1).min(self.meta.commit),
            false if cx.disk_trouble() => (log.cached_from() - 1).min(self.machine.applied()),
            false => 0,
        };
        let start = log.position(unreadable).unwrap_or(log.base());
        let after = if wanted.index < start.index { start } else { wanted };
        let may_send = match is_loading {
            true => log.cached_from() <= after.index + 1,
            false => matches!(self.stage, Stage::Whole | Stage::Joined { .. }),
        };
        if !may_send || !log.holds(after) {
            return;
        }
        let through = if log.holds(floor) { floor.index } else { self.meta.commit }.min(log.synced);
        let entries: Vec<_> = log.run(after.index + 1, through, cx.replication_bytes()).cloned().collect();
        if !entries.is_empty() || after != wanted {
            // A tail names no commit where that could send the asker into a copy which it would not get.
            let tail = |entries, may_name_commit| {
                let commit = if may_name_commit { self.meta.commit } else { 0 };
                Body::Tail(Box::new(Tail { after, floor, commit, entries }))
            };
            if let Some(peer) = self.peers.get(to).filter(|peer| cx.links.loses_large_packets(&peer.node)) {
                let note = self.note_for(cx, to, tail(entries.clone(), after == wanted));
                cx.links.post_in_fragments(&peer.node, self.shard, note);
            }
            self.send(cx, to, tail(entries, !is_loading));
        } else if after.index < through {
            self.wanted_tails.insert(to, (wanted, floor));
        }
    }

    /// How many of the entries may go into the log, whose room the witness does not know. The rest are asked for again.
    fn count_fitting(&self, cx: &Context, entries: &[Entry]) -> usize {
        let mut offset = cx.disk.log_offset();
        let fits = |entry: &&Entry| {
            let has_room = !self.journal.is_open() || offset < cx.disk.log_overrun_at;
            offset += if self.log().holds(entry.position) { 0 } else { entry.cost_bytes() as u64 };
            has_room
        };
        entries.iter().take_while(fits).count()
    }

    pub(super) fn take_tail(&mut self, cx: &mut Context, tail: Tail) {
        let Tail { after, floor, commit, mut entries } = tail;
        let Some(recovery) = self.recovery.as_ref().filter(|_| self.log().last() < floor) else { return };
        entries.truncate(self.count_fitting(cx, &entries));
        let end = entries.last().map_or(after, |entry| entry.position);
        if end > floor || end.index >= MAX_INDEX || !self.may_take_tail(cx) || !is_run(after, &entries) {
            return;
        }
        if !self.log().holds(after) {
            if (self.meta.commit + 1..=commit).contains(&after.index) && recovery.floor() == Some(floor) {
                cx.cover("recovery takes a copy");
                self.hollow_out(cx, after);
            }
            return;
        }
        entries.retain(|entry| !self.log().holds(entry.position));
        if let Some(first) = entries.first().map(|entry| entry.position) {
            let is_twin = self.log().position(first.index).is_some_and(|own| own.term == first.term);
            if is_twin || first.index <= self.meta.commit || !recovery.admits_tail(floor, first.index) {
                return;
            }
            cx.cover("recovery fetches a tail");
            // Raft reads the log anew when the replica enters its group again.
            self.step_out(cx);
            self.meta.commit = self.meta.commit.max(commit.min(end.index));
            entries.into_iter().for_each(|entry| self.append(cx, entry));
        }
        let last = self.log().last();
        self.recovery.iter_mut().for_each(|recovery| recovery.note_fetched(cx.now, end, last));
    }
}

/// Whether a log could hold these entries right after that one.
fn is_run(after: Position, entries: &[Entry]) -> bool {
    let positions = || entries.iter().map(|entry| entry.position);
    [after].into_iter().chain(positions()).zip(positions()).all(|(before, next)| {
        next.index == before.index + 1 && (next.term > before.term || next.covers(before))
    })
}
