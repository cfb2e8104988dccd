//! What another replica says: first what that shows of the sender, and then the sub-protocol that it is for.

use embedps_protocol::peer::{Beat, Body, Headway, Lives, LogRate, Note, RaftKind, RaftMessage, Status};
use embedps_protocol::{Address, Claim, Holder, Level, Position, ReplicaId, ShardId};

use super::{Replica, Sender};
use crate::context::Context;
use crate::link::forwarding;
use crate::stage::Stage;

impl Replica {
    pub(crate) fn handle_note(
        &mut self,
        cx: &mut Context,
        sender: &Sender,
        from: ReplicaId,
        (lives, committed, last_update): (&Lives, Claim, Option<Position>),
        body: Body,
    ) {
        // A founder has not yet written who it is, so it can promise nothing.
        if matches!(self.stage, Stage::Founding | Stage::Gone(_))
            || self.takeover.is_some()
            || self.is_retiring()
            || from == self.meta.id
        {
            return;
        }
        if self.part_ways(cx, (from, sender), (committed, last_update), &body) {
            return;
        }
        if !self.check_peer(cx, sender.node, committed, &body) {
            let peer = self.peers.meet(from, sender.node);
            if sender.via.is_none() {
                peer.heard = Some(cx.now);
            }
            return self.turn_away(cx, from, committed, &body);
        }
        self.hear_lives(cx, lives);
        let peer = self.peers.meet(from, sender.node);
        if lives.of(from) < self.meta.lives.of(from) && takes_part(&body) {
            cx.cover("note from an earlier life dropped");
            // Any note tells it of its later life.
            return self.tell_members(cx, from);
        }
        // Of three voters, the one that a stuck one waits for is needed to replace it too. A learner can always be replaced.
        let is_replaceable = self.meta.members.voters.len() > 3 || !self.meta.members.is_voter(from);
        if sender.via.is_none() {
            peer.out_of_memory = sender.out_of_memory;
            peer.map_version = sender.map_version;
            peer.hear(cx.now, cx.election_timeout(), &body, is_replaceable);
        }
        if !self.meta.members.contains(from)
            && !matches!(body, Body::Members(_) | Body::Absent | Body::Joining)
        {
            self.tell_members(cx, from);
        }
        match body {
            Body::Raft(_) if !self.engine.is_in_group() => self.excuse(cx, from),
            Body::Raft(message) => self.handle_raft(cx, from, message),
            Body::Compacted { term, position } => self.handle_compacted(cx, from, term, position),
            Body::Status(status) => self.handle_status(cx, from, (committed.position, sender.echo), status),
            Body::CommitWhileCopying(commit) => {
                sender.echo.into_iter().for_each(|round| self.reads.hear_answer(round, from, commit))
            }
            Body::Ask { nonce } => self.handle_ask(cx, (from, sender.via), nonce),
            Body::Tell { nonce, testimony } => self.handle_tell(cx, (from, sender), nonce, testimony),
            Body::WantTail { after, floor } => self.trust.want_tail(from, after, floor),
            Body::Tail(tail) => self.take_tail(cx, from, *tail),
            Body::Fetch(fetch) => self.handle_fetch(cx, from, fetch),
            Body::Parcel { nonce, number, parcel } => self.handle_parcel(cx, from, (nonce, number), parcel),
            Body::Complaint(complaint) => self.handle_complaint(cx, from, complaint),
            Body::GivesWay { term, doublings } => self.handle_gives_way(cx, from, term, doublings),
            Body::Joining => self.handle_joining(cx, from, sender.node),
            Body::Away { .. } => {
                // Its disk may be from before this replica was a member, and without it there may be no leader to say so.
                self.tell_members(cx, from);
                // Its tail begins after this, and what comes before must be had from those who know that to be committed.
                if self.meta.members.is_voter(from) {
                    self.learn_commit(committed.position);
                }
            }
            Body::Members(members) if self.meta.members.is_newer_than(&members) => {
                self.tell_members(cx, from)
            }
            Body::Members(members) => self.hear_members(cx, members, Holder::Node(sender.node.clone())),
            Body::IsHeld(position) => self.confirm_if_held(cx, from, position),
            Body::Held(_) if !sender.may_vouch_for(cx, self.shard) => {}
            Body::Held(position) => self.handle_held(cx, position, committed.position),
            Body::Absent | Body::Halted(_) | Body::Dismissed { .. } | Body::Parting { .. } => {}
        }
    }

    /// Answers a note that was not read. Each side learns from the other's members which history must give way.
    fn turn_away(&mut self, cx: &mut Context, to: ReplicaId, committed: Claim, body: &Body) {
        if committed.history == self.history().id {
            self.answer_halted(cx, to, body);
        } else {
            self.tell_members(cx, to);
        }
    }

    /// Answers one who expects this replica to be in the group.
    pub(super) fn excuse(&self, cx: &mut Context, to: ReplicaId) {
        let stuck = self.trust.is_stuck(cx);
        let headway = match cx.transfers.turns.is_queued(cx, self.shard) {
            true => Headway::QUEUED,
            false => self.stage.headway(&self.machine, &self.checkpoints),
        };
        self.send(cx, to, Body::Away { stuck, headway });
    }

    /// To each member, and to each stranger that has asked, if its link is due.
    pub(crate) fn send_statuses(&mut self, cx: &mut Context) {
        if !self.engine.is_in_group() {
            return self.answer_proofs_while_copying(cx);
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

    fn answer_proofs_while_copying(&self, cx: &mut Context) {
        let commit = self.trust.commit_while_copying(&self.view(cx), &self.stage);
        let Some(commit) = commit.filter(|_| cx.levels.active >= Level::FOURTH) else { return };
        for member in self.meta.members.others(self.meta.id) {
            if self.meta.members.is_voter(self.meta.id) && cx.links.is_status_due(&member.node) {
                cx.cover("copier answers a proof");
                self.send(cx, member.id, Body::CommitWhileCopying(commit));
            }
        }
    }

    fn status_for(&mut self, cx: &Context, to: ReplicaId) -> Status {
        self.peers.get_mut(to).into_iter().for_each(|peer| peer.awaits_status = false);
        let is_synced = self.view(cx).is_meta_synced();
        let may_beat = cx.disk.is_synced(self.storage.journal().last_own_meta_write());
        Status {
            asks: false,
            beat: if may_beat { self.beat_for(to) } else { None },
            knows: if is_synced && !self.trust.may_be_former() { self.view(cx).known_commit() } else { 0 },
            trusted: self.trust.trusted_commit(view!(self, cx), &self.stage).is_some(),
            checked: !self.trust.is_on_probation(),
            fit: self.reads.proofs().cover(cx.now) && self.view(cx).is_able(),
            prospects: self.elections.prospects(view!(self, cx), &cx.links, &self.trust, &self.detours),
            room: self.machine.room(),
            log_rate: self.log_rate(cx),
            disk_shortage: cx.disk.shortage,
            owes_checkpoint: self.owes_checkpoint_of_child(cx),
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
        Some(Beat::Follows { term, has_answered: !self.storage.journal().holds_message_for(to) })
    }

    /// `committed` came with the note, and `round` is the one that its frame echoes.
    fn handle_status(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        (committed, round): (Position, Option<u64>),
        status: Status,
    ) {
        self.renew_invitation(cx);
        self.note_reach(cx, from, round, status.prospects.unreached);
        let Some(peer) = self.peers.get_mut(from) else { return };
        if let Some(round) = round.filter(|_| self.meta.members.is_voter(from)) {
            self.trust.hear_voter(round);
        }
        peer.hear_status(cx.now, &status, committed);
        if let Some(round) = round.filter(|_| status.trusted && status.checked) {
            self.reads.hear_answer(round, from, committed);
            if self.stage.is_joined() {
                self.trust.hear_checked(view!(self, cx), from, committed);
            }
        }
        if matches!(status.beat, Some(Beat::Leads { .. })) {
            self.elections.hear_heartbeat(from);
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
            self.elections.follow(status.prospects);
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
        let is_settled = has_answered && have_passed && !self.storage.journal().holds_message_for(from);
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
        if cx.ticks.is_multiple_of(cx.limits.election_ticks as u64 / 2) && self.engine.is_in_group() {
            let missing: Vec<_> = self.view(cx).missing_voters().cloned().collect();
            missing.iter().for_each(|node| cx.send(node, Note::Ping));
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
        let is_paced = self.is_durable() && self.shard != ShardId::CATALOG;
        (is_paced && !cx.disk_trouble() && !self.checkpoints.has_failed())
            .then(|| cx.disk.log_pace.rate_of(self.shard, cx.replicas))
    }

    pub(super) fn send(&self, cx: &mut Context, to: ReplicaId, body: Body) {
        if let Some(peer) = self.peers.get(to) {
            cx.send(&peer.node, self.note_for(cx, to, body));
        }
    }

    pub(super) fn send_to_voters(&self, cx: &mut Context, body: &Body) {
        for voter in self.machine.members().voters.iter().filter(|voter| voter.id != self.meta.id) {
            self.send(cx, voter.id, body.clone());
        }
    }

    /// Sends the note by way of each of these nodes.
    pub(super) fn forward<'a>(
        &self,
        cx: &mut Context,
        to: ReplicaId,
        body: &Body,
        vias: impl Iterator<Item = &'a Address>,
    ) {
        let Some(peer) = self.peers.get(to) else { return };
        for via in vias {
            let note = forwarding::wrap(cx, &peer.node, self.note_for(cx, to, body.clone()));
            cx.send(via, note);
        }
    }

    pub(super) fn note_for(&self, cx: &Context, to: ReplicaId, body: Body) -> Note {
        let (shard, from, lives) = (self.shard, self.meta.id, self.trust.lives_for(view!(self, cx), to));
        // An append names its leader's newest commit anyway.
        let is_append = matches!(&body, Body::Raft(message) if message.kind == RaftKind::Append);
        let committed = match body {
            Body::Parting { .. } | Body::IsHeld(_) => Some(self.view(cx).proven_position()),
            _ => Some(self.view(cx).committed_position()).filter(|_| !is_append),
        };
        let (history, last_update) = (self.history().id, self.view(cx).last_update_to_show());
        Note::Replica { shard, from, to, lives, history, committed, last_update, body }
    }

    /// For each status, with the round that its frame echoes.
    fn note_reach(&mut self, cx: &Context, from: ReplicaId, round: Option<u64>, unreached: u8) {
        let reaches_more = self.leader.is_some() && unreached < self.view(cx).unreached_voters(&cx.links);
        let Some(peer) = self.peers.get_mut(from) else { return };
        peer.echoed_round = round;
        peer.reaches_more_since = reaches_more.then(|| peer.reaches_more_since.unwrap_or(cx.now));
    }

    /// Sends the message once all that this replica has written so far is durable, and its rows keep up.
    pub(super) fn send_after_sync(&mut self, cx: &mut Context, to: ReplicaId, body: Body) {
        if cx.disk.is_synced(self.storage.journal().last_write())
            && !self.storage.journal().holds_messages()
            && !self.view(cx).has_backlog()
        {
            self.release(cx, to, body);
        } else {
            self.storage.hold(to, body);
        }
    }

    /// Sends a message that has nothing more to wait for.
    pub(super) fn release(&mut self, cx: &mut Context, to: ReplicaId, mut body: Body) {
        match &mut body {
            Body::Raft(message) if message.kind == RaftKind::Append => {
                if let Some(peer) = self.peers.get_mut(to) {
                    peer.append_round = Some(cx.links.rounds.newest());
                    message
                        .entries
                        .last()
                        .into_iter()
                        .for_each(|it| peer.stopwatch.send(cx.now, it.position.index));
                }
            }
            Body::Raft(message) if message.kind == RaftKind::AppendResponse && self.trust.may_be_former() => {
                message.commit = Position::default();
            }
            Body::Raft(message)
                if message.kind == RaftKind::AppendResponse && self.view(cx).is_meta_synced() =>
            {
                message.commit = self.log().position(self.view(cx).known_commit()).unwrap_or(message.commit);
            }
            Body::Tell { .. } => {
                let vias = self.peers.get_mut(to).map(|peer| std::mem::take(&mut peer.asked_via));
                self.forward(cx, to, &body, vias.iter().flatten());
            }
            _ => {}
        }
        self.send(cx, to, body);
    }

    /// Its checkpoint or its log may lead through more rows than the shard now has, so a replica that is stuck there takes a
    /// copy. Only if it lacks a committed entry do the others hold all that it has confirmed.
    fn is_stuck_behind(&self, cx: &Context, committed: Position) -> bool {
        let may_copy = self.leader.is_none() && self.trust.floor().is_some();
        self.machine.lacks_room(cx) && may_copy && committed.index > self.log().last().index
    }

    /// One that is ahead may have gone another way from an old disk. It then halts at this question.
    fn ask_if_held(&self, cx: &mut Context, to: ReplicaId, committed: Position) {
        if self.is_stuck_behind(cx, committed) {
            self.send(cx, to, Body::IsHeld(self.view(cx).proven_position()));
        }
    }

    /// The one that has `committed` so much has answered.
    pub(super) fn skip_what_does_not_fit(&mut self, cx: &mut Context, committed: Position) {
        if let Some(proof) = self.proof_for_log(cx).filter(|_| self.is_stuck_behind(cx, committed)) {
            cx.cover("replica without room for its log takes a copy");
            match self.stage {
                Stage::Loading(_) | Stage::Replaying | Stage::Joined { .. } => {
                    self.hollow_out(cx, committed, proof)
                }
                Stage::Copying(_) => self.restart_copy(cx),
                _ => {}
            }
        }
    }
}

/// Whether only a replica that trusts its disk says this.
fn takes_part(body: &Body) -> bool {
    matches!(body, Body::Raft(_) | Body::Compacted { .. } | Body::Status(_) | Body::CommitWhileCopying(_))
}
