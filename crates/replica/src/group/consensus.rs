//! Drives Raft: its messages, its timers, and who may vote or stand.

use embedps_protocol::peer::{Body, Complaint, RaftKind, RaftMessage};
use embedps_protocol::{Command, Entry, Membership, Position, Reign, ReplicaId};
use rand::Rng;

use super::Replica;
use crate::consensus::{Decisions, Log, MAX_INDEX, Voters, timeout};
use crate::context::Context;
use crate::disk::Origin;
use crate::elections::Cause;
use crate::leader::Leader;
use crate::stage::Stage;
use crate::trust::{Accepted, end_at_promotion};

impl Replica {
    /// Enters the group. The rows are whole, and exact as of `self.machine.applied()`.
    pub(super) fn join(&mut self, cx: &mut Context) {
        let last = self.log().last();
        if last.term > self.meta.term {
            (self.meta.term, self.meta.vote) = (last.term, None);
        }
        self.commit_own_change();
        if !self.engine.enter(&self.meta, self.machine.members(), &cx.limits) {
            return self.give_up(cx, "its members make no sense");
        }
        self.recount(cx);
        self.stage = Stage::Joined { started_at: last };
        self.meta.origin = Origin::Checkpoint(self.meta.origin.position());
        self.save_meta(cx);
        self.learn_commit_of_members();
        self.stand_if_wanted(cx);
    }

    /// A change of members that a sole voter has synced is committed, though its disk may not say so. After a
    /// promotion it must not elect itself alone: the group may have gone on, and used the same term.
    fn commit_own_change(&mut self) {
        let (log, members) = (self.log(), self.machine.members());
        let is_sole_voter = members.voters.len() == 1 && members.is_voter(self.meta.id);
        if let Some(change) = log.memberships.front().filter(|it| is_sole_voter && it.index <= log.synced) {
            self.meta.commit = self.meta.commit.max(change.index);
        }
    }

    pub(super) fn leave_group(&mut self, cx: &mut Context) {
        self.engine.leave();
        self.trust.forget_appends(&cx.links);
        self.end_leadership(cx);
        self.reads.forget_proofs();
    }

    /// Leaves the group with its rows whole, and takes back all that it was about to say.
    pub(super) fn step_out(&mut self, cx: &mut Context) {
        self.leave_group(cx);
        self.storage.drop_held_messages();
        if self.stage.is_joined() {
            self.stage = Stage::Whole;
        }
    }

    pub(super) fn handle_raft(&mut self, cx: &mut Context, from: ReplicaId, mut message: RaftMessage) {
        if self.trust.has_forgotten(view!(self, cx), &message) {
            tracing::error!(
                shard = %self.shard,
                "the replica has forgotten entries that it confirmed, so its disk is an old one; it stops \
                 until it has caught up with all the others"
            );
            cx.cover("replica hears that it forgot entries");
            return self.distrust_disk(cx);
        }
        if end_at_promotion(view!(self, cx), &mut message) && message.entries.is_empty() {
            return cx.cover("append dropped until the promotion is committed");
        }
        let position = message.position;
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) && self.view(cx).may_be_fourth() {
            // It cannot stand, so its log must not count against one who can.
            message.position = position.max(self.log().last());
        }
        let Some(checked) = self.engine.check(from, &message) else { return };
        self.peers.note_bids(cx, self.meta.term, from, &message);
        match message.kind {
            RaftKind::PreVote | RaftKind::Vote if self.trust.floor().is_none_or(|floor| position < floor) => {
                return cx.cover("vote withheld below the floor");
            }
            RaftKind::TimeoutNow if !self.trust.is_eligible(view!(self, cx)) => return,
            // Under load, the last entries are often still on their way to the disk.
            RaftKind::TimeoutNow if !self.elections.may_stand(view!(self, cx), &self.trust, &cx.arrival) => {
                cx.cover("heir stands once its log is synced");
                self.elections.become_heir(Some(message.term));
                return;
            }
            RaftKind::TimeoutNow => self.elections.note_cause(Cause::Handover),
            // A leader that was voted out may go on sending, and each message would end the election of its heir.
            RaftKind::Append | RaftKind::Heartbeat if self.elections.is_voted_out(cx, message.term) => {
                return;
            }
            // A new leader commits nothing until its whole log is accepted, so no room could be freed for the uncommitted
            // end of that. The leaders' windows bound that end, but not what comes before it.
            RaftKind::Append
                if (message.commit.term == message.term || position.index < message.commit.index)
                    && message.entries.iter().any(|e| !e.payload.is_empty())
                    && (self.view(cx).is_backlogged()
                        || !self.take_room_for_append(cx, &message.entries)) =>
            {
                self.oldest_work.note_dropped(cx.now, message.position.index + 1);
                return cx.cover("append dropped by a backlogged follower");
            }
            // The library would count it towards a later trial vote, and so depose whoever won in between.
            RaftKind::PreVoteResponse
                if !message.reject && self.engine.term().is_some_and(|term| message.term <= term) =>
            {
                return;
            }
            RaftKind::AppendResponse => {
                self.peers.knows(from, message.commit.index);
                let is_progress = !message.reject && message.position.index > self.engine.matched(from);
                if let Some(leader) =
                    self.leader.as_mut().filter(|it| is_progress && it.term() == message.term)
                {
                    leader.handle_confirmation(from);
                    if let Some(peer) = self.peers.get_mut(from) {
                        peer.stopwatch.confirm(cx.now, message.position.index, &cx.limits);
                    }
                    // The library fills the window again at once.
                    let window = leader.window_for(view!(self, cx), from, message.position.index);
                    self.engine.limit_appends(from, window);
                }
            }
            _ => {}
        }
        let end = message.entries.last().map_or(message.position, |entry| entry.position);
        self.engine.receive(checked);
        self.absorb(cx, message.entries);
        if message.kind == RaftKind::Append {
            self.trust.note_append(
                view!(self, cx),
                Accepted { leader: from, follower: self.meta.id, term: message.term, end },
            );
        }
    }

    pub(super) fn commit_early(&mut self, cx: &mut Context) {
        while let Some(position) = self.trust.take_early_commit(self.log().synced) {
            if position.index > self.meta.commit {
                cx.cover("entry committed early");
                self.learn_commit(position);
            }
        }
    }

    /// Appends an entry as the leader, and returns its index.
    pub(super) fn propose(&mut self, cx: &mut Context, command: Command, payload: bytes::Bytes) -> u64 {
        let position = self.engine.propose();
        self.absorb(cx, vec![Entry { position, command, payload }]);
        position.index
    }

    /// Carries out all that Raft has decided. Follows every call into the engine, with the entries that it was shown.
    pub(super) fn absorb(&mut self, cx: &mut Context, entries: Vec<Entry>) {
        let Some(Decisions { term, vote, commit, leads, appended, messages }) = self.engine.take_decisions()
        else {
            return;
        };
        let leads = leads.then_some(term);
        self.meta.commit = commit;
        if (term, vote) != (self.meta.term, self.meta.vote) {
            (self.meta.term, self.meta.vote) = (term, vote);
            self.save_meta(cx);
        }
        if let Some(appended) = appended {
            let (first, index, term) = (appended.first_index, appended.last_index, appended.last_term);
            if first <= self.log().last().index {
                cx.cover("uncommitted entries replaced");
            }
            let next_change = |log: &Log| log.memberships.front().map(Membership::position);
            let pending = next_change(self.log());
            entries
                .into_iter()
                .filter(|entry| entry.position.index >= first)
                .for_each(|entry| self.append(cx, entry));
            // The one entry that Raft makes by itself is that with which a leader opens its term.
            if (self.log().last().term, self.log().last().index) != (term, index) {
                let position = Position { term, index, reign: Reign(cx.rng.random()) };
                self.append(cx, Entry { position, command: Command::Noop, payload: Default::default() });
            }
            self.engine.confirm_appended(appended);
            if next_change(self.log()) != pending {
                self.recount(cx);
            }
        }
        if leads != self.leader.as_ref().map(|leader| leader.term()) {
            if let Some(leader) = &mut self.leader {
                self.granted = leader.aging_mut().take_granted();
            }
            self.end_leadership(cx);
            if let Some(term) = leads {
                let cause = self.elections.note_win(term);
                tracing::info!(shard = %self.shard, term, "elected, because {cause}");
                cx.out.counters.elections_won += 1;
                let leader = Leader::new(term, self.log().last().index, cx.now);
                self.leader.insert(leader).aging_mut().inherit(std::mem::take(&mut self.granted));
            }
        }
        for message in messages {
            if let Some((to, ours)) = self.engine.translate(&message) {
                self.send_raft(cx, to, ours);
            }
        }
        for follower in self.engine.take_left_behind() {
            self.send(cx, follower, Body::Compacted { term: self.meta.term, position: self.log().base() });
        }
    }

    /// Nothing is said about an entry, a term or a vote before it is synced. Heartbeats and appends of
    /// synced entries need not wait for later entries, so a busy disk causes no election.
    fn send_raft(&mut self, cx: &mut Context, to: ReplicaId, message: RaftMessage) {
        let about_synced_entries = match message.kind {
            RaftKind::Heartbeat => return,
            RaftKind::HeartbeatResponse => {
                return self
                    .peers
                    .get_mut(to)
                    .into_iter()
                    .for_each(|it| it.unanswered_beat = Some(message.term));
            }
            RaftKind::TimeoutNow => true,
            RaftKind::Append => message.position.index + message.entries.len() as u64 <= self.log().synced,
            // It is held even in memory mode, until the next advance, so that it can tell what has been committed early.
            RaftKind::AppendResponse => return self.storage.hold(to, Body::Raft(message)),
            _ => false,
        };
        if about_synced_entries && self.view(cx).is_meta_synced() {
            self.release(cx, to, Body::Raft(message));
        } else {
            self.send_after_sync(cx, to, Body::Raft(message));
        }
    }

    /// Takes note that `position` is committed, if this log has it.
    pub(super) fn learn_commit(&mut self, position: Position) {
        if let Some(commit) = self.engine.learn_commit(position) {
            self.meta.commit = commit;
        }
    }

    /// The replica that their entry removed may have been the only one to know it committed. And until it is
    /// applied, votes would be counted among the members before.
    pub(super) fn learn_commit_of_members(&mut self) {
        self.learn_commit(self.meta.members.position());
    }

    /// The leader does not send the entries up to `position`, which is committed.
    pub(super) fn handle_compacted(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        term: u64,
        position: Position,
    ) {
        if !self.engine.is_in_group() || self.leader.is_some() || position.index >= MAX_INDEX {
            return;
        }
        self.learn_commit(position);
        if self.meta.commit < position.index {
            if let Some(proof) = self.ask_for_proof(cx, from) {
                cx.cover("voter copies in place");
                self.hollow_out(cx, position, proof);
            }
            return;
        }
        // Raft answers an append from before its commit index with that index, and the leader goes on from there.
        self.handle_raft(
            cx,
            from,
            RaftMessage::empty_append(term, Position { term: 1, ..Position::default() }),
        );
    }

    /// Tells Raft how far the log is synced and applied, and asks for a turn if a follower lacks entries.
    pub(super) fn replicate(&mut self, cx: &mut Context) {
        let may_stand =
            self.elections.is_heir() && self.elections.may_stand(view!(self, cx), &self.trust, &cx.arrival);
        let Some(own_term) = self.engine.term() else { return };
        self.engine.note_progress(self.machine.applied());
        if self.elections.stands_as_heir(own_term, may_stand) {
            self.elections.note_cause(Cause::Handover);
            self.engine.stand_as_heir();
        }
        self.absorb(cx, Vec::new());
        if self.has_entries_to_send() {
            cx.links.want_turn();
        }
    }

    fn has_entries_to_send(&self) -> bool {
        let mut followers = self.machine.members().others(self.meta.id);
        self.leader.is_some() && followers.any(|member| self.engine.has_entries_for(member.id))
    }

    pub(super) fn tick_raft(&mut self, cx: &mut Context) {
        let voters = self.view(cx).voters(&cx.delays);
        self.elections.note_term(view!(self, cx));
        if self.leader.is_none() {
            return self.await_leader(cx, &voters);
        }
        // The library has a leader step down that no majority answers within a fixed number of ticks.
        let stretch = timeout(&cx.limits, voters.round_trip(None)).div_duration_f64(cx.election_timeout());
        if cx.ticks.is_multiple_of(stretch.ceil() as u64) {
            self.engine.tick_leader();
        }
        self.absorb(cx, Vec::new());
        if self.leader.is_none() {
            tracing::info!(shard = %self.shard, "the leader steps down, because no majority answers it");
            self.elections.note_cause(Cause::LostMajority);
        }
        self.give_way_if_stuck(cx, &voters);
    }

    /// Stands once the leader has been silent for as long as the [`crate::consensus::ElectionTimer`] allows.
    fn await_leader(&mut self, cx: &mut Context, voters: &Voters) {
        // Silence is not counted while it may not stand, or all ranks would then be overdue at once.
        if cx.arrival.forbids_standing() && self.engine.followed().is_none() {
            return;
        }
        let wait = self.elections.wait(view!(self, cx), voters, || cx.rng.random());
        let may_stand = self.elections.may_stand(view!(self, cx), &self.trust, &cx.arrival);
        let Some(silent_ticks) = self.engine.count_silent_tick() else { return };
        if may_stand && silent_ticks as f64 >= wait.div_duration_f64(cx.limits.tick) {
            if self.engine.followed().is_some() {
                self.elections.note_cause(Cause::Silence);
            }
            self.engine.forget_silence();
            self.elections.stand();
            self.engine.stand();
            self.absorb(cx, Vec::new());
        }
    }

    /// The replica that should lead need not wait for a timeout. If there is a leader, its trial vote just fails.
    pub(crate) fn stand_if_wanted(&mut self, cx: &mut Context) {
        let wanted =
            self.view(cx).target().first() == Some(&cx.address) || self.machine.members().voters.len() == 1;
        if wanted
            && self.elections.may_stand(view!(self, cx), &self.trust, &cx.arrival)
            && self.view(cx).leader_hint().is_none()
        {
            self.engine.stand();
            self.absorb(cx, Vec::new());
        }
    }

    /// Says whether the node can hold these entries until they are synced and applied.
    fn take_room_for_append(&self, cx: &mut Context, entries: &[Entry]) -> bool {
        let bytes = entries.iter().filter(|it| !self.log().holds(it.position)).map(Entry::cost_bytes).sum();
        bytes <= cx.backlog_bytes() || cx.buffers.large_appends.take(&cx.env.limits, bytes)
    }

    /// Tells Raft whose votes and confirmations count. Call it when the changes in the log are no longer the same.
    pub(super) fn recount(&mut self, cx: &Context) {
        let rest = self.view(cx).pending_removal().filter(|rest| rest.is_voter(self.meta.id));
        let members = self.view(cx).fourth_promotion().or(rest).unwrap_or(self.machine.members()).clone();
        self.engine.count_among(&members);
    }

    pub(super) fn handle_complaint(&mut self, cx: &mut Context, from: ReplicaId, complaint: Complaint) {
        let upheld = self.elections.hear_complaint(view!(self, cx), from, complaint);
        let Some(delay) = upheld else { return };
        if complaint.leader == self.meta.id {
            tracing::warn!(shard = %self.shard, ?delay, "this node is much slower than its peers, and loses the lead");
            cx.delays.remember(cx.env.now, &cx.env.limits, delay);
        }
        if (self.engine.term(), self.engine.leader()) == (Some(complaint.term), Some(complaint.leader)) {
            cx.cover("slow leader voted out");
            self.elections.note_slow_leader();
            self.drop_leader(cx, complaint.leader, complaint.term, Cause::Slow);
        }
    }

    /// Has the next election begin at once. The leader may be this replica.
    fn drop_leader(&mut self, cx: &mut Context, leader: ReplicaId, term: u64, cause: Cause) {
        self.elections.note_cause(cause);
        self.engine.step_down(term);
        self.elections.vote_out(leader, term);
        self.absorb(cx, Vec::new());
    }

    pub(super) fn complain_of_slow_leader(&mut self, cx: &mut Context) {
        if let Some(complaint) = self.elections.watch_leader(view!(self, cx), &cx.delays, &self.trust) {
            self.send_to_voters(cx, &Body::Complaint(complaint));
            self.handle_complaint(cx, self.meta.id, complaint);
        }
    }

    pub(super) fn handle_gives_way(&mut self, cx: &mut Context, from: ReplicaId, term: u64, doublings: u8) {
        if (self.engine.term(), self.engine.leader()) == (Some(term), Some(from)) {
            self.elections.hear_giving_way(cx.now, term, doublings);
            self.drop_leader(cx, from, term, Cause::GaveWay);
        }
    }
}
