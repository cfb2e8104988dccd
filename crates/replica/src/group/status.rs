//! The one note that replicas keep sending each other: heartbeat, commit index and answer towards a proof.
//!
//! It is written as its frame leaves, so it is later than the round that the frame echoes. It says how things are
//! and not what has changed, so the next one makes up for any that is lost.

use embedps_protocol::peer::{Beat, Body, LogRate, RaftKind, RaftMessage, Status};
use embedps_protocol::{Position, ReplicaId, ShardId};

use super::Replica;
use crate::consensus::Patience;
use crate::context::Context;
use crate::trust::Probation;

impl Replica {
    /// To each member, and to each stranger that has asked, if its link is due.
    pub(crate) fn send_statuses(&mut self, cx: &mut Context) {
        if !self.engine.is_in_group() {
            return;
        }
        let mut last = ReplicaId(0);
        while let Some((id, peer)) = self.peers.after(last) {
            last = id;
            let asks = id != self.meta.id && self.view(cx).is_member(id);
            if (asks || peer.awaits_status) && cx.links.is_status_due(&peer.node) {
                let status = Status { asks, ..self.status_for(cx, id) };
                self.send(cx, id, Body::Status(status));
            }
        }
    }

    fn status_for(&mut self, cx: &Context, to: ReplicaId) -> Status {
        self.peers.get_mut(to).into_iter().for_each(|peer| peer.awaits_status = false);
        let is_synced = self.view(cx).is_meta_synced();
        Status {
            asks: false,
            beat: if is_synced { self.beat_for(to) } else { None },
            knows: if is_synced { self.view(cx).known_commit() } else { 0 },
            trusted: self.trusted_commit(cx).is_some(),
            checked: self.probation == Probation::Over,
            fit: self.proofs.cover(cx.now) && self.view(cx).is_able(),
            prospects: self.prospects(cx),
            room: self.machine.room(),
            log_rate: self.log_rate(cx),
            disk_is_outgrown: cx.disk.is_outgrown,
            want: self.leader.as_ref().and_then(|leader| leader.account().want_of(&self.view(cx), to)),
            backlog_bytes: cx.backlog_bytes().try_into().unwrap_or(u32::MAX),
        }
    }

    fn beat_for(&mut self, to: ReplicaId) -> Option<Beat> {
        if self.leader.is_some() && self.machine.members().contains(to) {
            let commit =
                self.log().position(self.engine.matched(to).min(self.meta.commit)).unwrap_or_default();
            return Some(Beat::Leads { term: self.meta.term, commit });
        }
        let term = self.peers.get_mut(to)?.unanswered_beat.take()?;
        Some(Beat::Follows { term, has_answered: !self.journal.holds_message_for(to) })
    }

    /// `committed` came with the note, and `round` is the one that its frame echoes.
    pub(super) fn handle_status(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        (committed, round): (Position, Option<u64>),
        status: Status,
    ) {
        self.note_reach(cx, from, round, status.prospects.unreached);
        let Some(peer) = self.peers.get_mut(from) else { return };
        if let Some(round) = round.filter(|_| self.meta.members.is_voter(from)) {
            self.early_commit.hear_voter(round);
        }
        peer.awaits_status |= status.asks;
        peer.knows = peer.knows.max(status.knows);
        peer.fit_since = status.fit.then(|| peer.fit_since.unwrap_or(cx.now));
        let is_proofless = !status.fit && status.trusted && status.prospects.can_write;
        peer.proofless_since = is_proofless.then(|| peer.proofless_since.unwrap_or(cx.now));
        (peer.prospects, peer.room) = (status.prospects, status.room);
        peer.backlog_bytes = Some(status.backlog_bytes as usize);
        (peer.log_rate, peer.disk_is_outgrown) = (status.log_rate, status.disk_is_outgrown);
        if status.trusted {
            peer.note_progress(committed.index, cx.now);
            if let Some(round) = round.filter(|_| status.checked) {
                self.proofs.record(round, from, committed);
            }
        }
        if matches!(status.beat, Some(Beat::Leads { .. })) {
            self.last_leader = Some(from);
        }
        self.ask_if_held(cx, from, committed);
        if !self.engine.is_in_group() {
            if status.asks {
                self.excuse(cx, from);
            }
            return;
        }
        // What a follower has committed, it confirms here too. Its own confirmation may be stuck behind its entries.
        if let Some(Beat::Follows { term, has_answered: true }) = status.beat
            && self.log().holds(committed)
            && (self.engine.matched(from) + 1..=committed.index).contains(&status.knows)
            && let Some(position) = self.log().position(status.knows)
        {
            let confirmation =
                RaftMessage { kind: RaftKind::AppendResponse, ..RaftMessage::empty_append(term, position) };
            self.handle_raft(cx, from, confirmation);
        }
        if let Some(beat) = status.beat.filter(|beat| self.is_for_raft(cx, from, *beat)) {
            self.handle_raft(cx, from, beat.message());
        }
        if matches!(status.beat, Some(Beat::Leads { .. })) && self.engine.followed() == Some(from) {
            self.patience = Patience::new(status.prospects.doublings);
            self.retreat.note_successor();
            self.machine.hear_want(status.want);
        }
        // With the leader gone, this lets the follower that heard less from it serve too.
        self.learn_commit(committed);
    }

    /// Raft takes every answer to a heartbeat as a reason to send more, which on a slow link fills the queues with
    /// copies. So it sees one only when nothing is on its way. Whatever is unconfirmed by then was lost.
    fn is_for_raft(&mut self, cx: &mut Context, from: ReplicaId, beat: Beat) -> bool {
        let Beat::Follows { term, has_answered } = beat else { return true };
        if self.leader.as_ref().is_none_or(|leader| leader.term() != term) {
            return true;
        }
        let have_passed = self
            .peers
            .get(from)
            .is_some_and(|peer| peer.append_round.is_none_or(|round| cx.links.has_passed(&peer.node, round)));
        let is_settled = has_answered && have_passed && !self.journal.holds_message_for(from);
        if !self.engine.hear_follower(from) {
            return false;
        }
        if is_settled && self.engine.resend_unconfirmed(from) {
            cx.cover("lost appends sent again");
        }
        is_settled
    }

    /// At each tick. Any two voters may come to depend on their link.
    pub(super) fn probe_links(&self, cx: &mut Context) {
        if cx.ticks.is_multiple_of(cx.limits.election_ticks as u64) {
            self.meta.members.voters.iter().for_each(|voter| cx.links.probe(&voter.node));
        }
    }

    /// A leader does not wait for the idle link's pace to find out what has become of its appends.
    pub(super) fn hurry_overdue_followers(&self, cx: &mut Context) {
        if self.leader.is_none() {
            return;
        }
        for member in self.machine.members().others(self.meta.id) {
            let last_append = self.peers.get(member.id).and_then(|peer| peer.append_round);
            if self.engine.matched(member.id) < self.log().synced
                && self.view(cx).is_present(member.id)
                && last_append.is_some_and(|round| cx.links.is_overdue(round))
            {
                cx.links.hurry(&member.node);
            }
        }
    }

    /// What this replica tells its leader. Slower pushes would not help a disk that does not work.
    pub(super) fn log_rate(&self, cx: &Context) -> Option<LogRate> {
        let is_paced = self.durable && self.shard != ShardId::CATALOG;
        (is_paced && !cx.disk_trouble() && !self.has_failed_checkpoint())
            .then(|| cx.disk.log_pace.rate_of(self.shard, cx.replicas))
    }
}
