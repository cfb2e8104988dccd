//! Drives Raft: its messages, its timers, and who may vote or stand.

use embedps_protocol::peer::{Body, RaftKind, RaftMessage};
use embedps_protocol::{Command, Entry, Membership, Position, Reign, ReplicaId};
use embedps_table::mix;
use rand::Rng;

use super::{Replica, Stage};
use crate::consensus::{Decisions, Log, MAX_INDEX, Situation, Voters, timeout};
use crate::context::Context;
use crate::disk::{Origin, Trust};
use crate::leader::Leader;
use crate::trust::{Accepted, EarlyCommit, Recovery};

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
        self.early_commit = EarlyCommit::new(cx.links.rounds.next());
        self.end_leadership(cx);
        self.proofs.clear();
    }

    /// Leaves the group with its rows whole, and takes back all that it was about to say.
    pub(super) fn step_out(&mut self, cx: &mut Context) {
        self.leave_group(cx);
        self.journal.drop_held_messages();
        if matches!(self.stage, Stage::Joined { .. }) {
            self.stage = Stage::Whole;
        }
    }

    /// The disk has passed for current, and is not. The replica recovers like any whose disk is old.
    pub(super) fn distrust_disk(&mut self, cx: &mut Context) {
        self.step_out(cx);
        self.meta.trust = Trust::RolledBack;
        self.save_meta(cx);
        self.recovery = Some(Recovery::new(cx.now, cx.nonce()));
    }

    /// A leader's heartbeat names no entry beyond those that the follower has confirmed to it. Only a machine that
    /// was restored with its memory, or a disk that lies, can have forgotten one.
    fn has_forgotten(&self, message: &RaftMessage) -> bool {
        message.kind == RaftKind::Heartbeat
            && message.term >= self.meta.term
            && message.commit.index > self.log().last().index
            && self.engine.is_in_group()
            && self.recovery.is_none()
    }

    pub(super) fn handle_raft(&mut self, cx: &mut Context, from: ReplicaId, mut message: RaftMessage) {
        if self.has_forgotten(&message) {
            tracing::error!(
                shard = %self.shard,
                "the replica has forgotten entries that it confirmed, so its disk is an old one; it stops \
                 until it has caught up with all the others"
            );
            cx.cover("replica hears that it forgot entries");
            return self.distrust_disk(cx);
        }
        if self.end_at_promotion(cx, &mut message) && message.entries.is_empty() {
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
            RaftKind::PreVote | RaftKind::Vote if self.floor().is_none_or(|floor| position < floor) => {
                return cx.cover("vote withheld below the floor");
            }
            RaftKind::TimeoutNow if !self.is_eligible(cx) => return,
            // Under load, the last entries are often still on their way to the disk.
            RaftKind::TimeoutNow if !self.may_stand(cx) => {
                cx.cover("heir stands once its log is synced");
                self.stand_in_term = Some(message.term);
                return;
            }
            // A leader that was voted out may go on sending, and each message would end the election of its heir.
            RaftKind::Append | RaftKind::Heartbeat
                if self.complaints.is_upheld(cx.now, message.term, cx.election_timeout()) =>
            {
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
                self.dropped.note(cx.now, message.position.index + 1);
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
            self.note_append(cx, Accepted { leader: from, follower: self.meta.id, term: message.term, end });
        }
    }

    /// See [`EarlyCommit`]. Three voters of five may all be old disks, which `trust/regrowth.rs` does not allow for here.
    fn note_append(&mut self, cx: &Context, append: Accepted) {
        let is_accepted = append.term == self.meta.term && self.log().holds(append.end);
        if is_accepted && let Some(recovery) = &mut self.recovery {
            recovery.note_confirmed(append.end.index);
        }
        if is_accepted && self.recovery.is_none() && !self.view(cx).is_bare_majority() {
            let next_change = self.log().memberships.front().map(|members| members.index);
            self.early_commit.accept(append, self.machine.members(), next_change);
        }
    }

    pub(super) fn commit_early(&mut self, cx: &mut Context) {
        while let Some(position) = self.early_commit.take_synced(self.log().synced) {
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
            self.end_leadership(cx);
            if let Some(term) = leads {
                tracing::debug!(shard = %self.shard, term, "elected");
                cx.out.counters.elections_won += 1;
                self.election_timer.note_leader(term);
                self.leader = Some(Leader::new(term, self.log().last().index, cx.now));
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
    pub(super) fn send_raft(&mut self, cx: &mut Context, to: ReplicaId, message: RaftMessage) {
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
            RaftKind::AppendResponse => return self.journal.hold(to, Body::Raft(message)),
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

    /// The leader no longer has the entries up to `position`, which is committed.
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
            cx.cover("voter copies in place");
            return self.hollow_out(cx, position);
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
        let may_stand = self.stand_in_term.is_some() && self.may_stand(cx);
        let Some(own_term) = self.engine.term() else { return };
        self.engine.note_progress(self.machine.applied());
        if self.stand_in_term.take_if(|term| may_stand || *term != own_term) == Some(own_term) {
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
        self.election_timer
            .note_term(self.meta.term, self.view(cx).committed_position().term == self.meta.term);
        if self.leader.is_none() {
            return self.await_leader(cx, &voters);
        }
        // The library has a leader step down that no majority answers within a fixed number of ticks.
        let stretch = timeout(&cx.limits, voters.round_trip(None)).div_duration_f64(cx.election_timeout());
        if cx.ticks.is_multiple_of(stretch.ceil() as u64) {
            self.engine.tick_leader();
        }
        self.absorb(cx, Vec::new());
        self.give_way_if_stuck(cx, &voters);
    }

    /// Stands once the leader has been silent for as long as the [`crate::consensus::ElectionTimer`] allows.
    fn await_leader(&mut self, cx: &mut Context, voters: &Voters) {
        // Silence is not counted while it may not stand, or all ranks would then be overdue at once.
        if cx.arrival.forbids_standing() && self.engine.followed().is_none() {
            return;
        }
        let situation = Situation {
            term: self.meta.term,
            has_leader: self.engine.followed().is_some(),
            rank: self.rank(cx, voters),
            round_trip: voters.round_trip(self.last_leader),
            sync_time: self.view(cx).sync_time(),
        };
        let wait = self.election_timer.wait(&cx.env.limits, situation, || cx.rng.random());
        let may_stand = self.may_stand(cx);
        let Some(silent_ticks) = self.engine.count_silent_tick() else { return };
        if may_stand && silent_ticks as f64 >= wait.div_duration_f64(cx.limits.tick) {
            self.engine.forget_silence();
            self.election_timer.stand();
            self.engine.stand();
            self.absorb(cx, Vec::new());
        }
    }

    /// How many voters should stand before this one. The catalog's choice comes first, and the rest in an order that
    /// differs between shards. The last leader comes after them, and so does one that would lead badly.
    fn rank(&self, cx: &Context, voters: &Voters) -> u32 {
        let (members, preferred) = (&self.machine.members().voters, self.view(cx).target().first());
        let order = |id: ReplicaId, node| {
            (Some(id) == self.last_leader, Some(node) != preferred, mix(mix(id.0) ^ u64::from(self.shard.0)))
        };
        let own = order(self.meta.id, &cx.address);
        let before = members.iter().filter(|voter| order(voter.id, &voter.node) < own).count();
        let is_poor = voters.is_slow(self.meta.id) || self.is_poor_candidate(cx);
        (before + if is_poor { members.len().saturating_sub(1) } else { 0 }) as u32
    }

    /// The replica that should lead need not wait for a timeout. If there is a leader, its trial vote just fails.
    pub(crate) fn stand_if_wanted(&mut self, cx: &mut Context) {
        let wanted =
            self.view(cx).target().first() == Some(&cx.address) || self.machine.members().voters.len() == 1;
        if wanted && self.may_stand(cx) && self.view(cx).leader_hint().is_none() {
            self.engine.stand();
            self.absorb(cx, Vec::new());
        }
    }

    pub(super) fn may_stand(&self, cx: &Context) -> bool {
        self.is_eligible(cx)
            && self.log().synced == self.log().last().index
            && !cx.arrival.forbids_standing()
            && !self.retreat.forbids_standing(cx.now)
    }

    /// A candidate must have reached its floor, and must count votes under the newest committed members.
    pub(super) fn is_eligible(&self, cx: &Context) -> bool {
        self.view(cx).pending_removal().unwrap_or(self.machine.members()).is_voter(self.meta.id)
            && self.recovery.is_none()
            && self.log().memberships.front().is_none_or(|members| members.index > self.meta.commit)
            && self.view(cx).is_able()
    }

    /// Says whether the node can hold these entries until they are synced and applied.
    pub(super) fn take_room_for_append(&self, cx: &mut Context, entries: &[Entry]) -> bool {
        let bytes = entries.iter().filter(|it| !self.log().holds(it.position)).map(Entry::cost_bytes).sum();
        bytes <= cx.backlog_bytes() || cx.buffers.large_appends.take(&cx.env.limits, bytes)
    }
}
