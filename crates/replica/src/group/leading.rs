//! Hands requests to the [leader](crate::leader), appends the entries that it makes of them, and sends its answers.

use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::peer::Body;
use embedps_protocol::{
    Address, Answer, Change, Claim, ClusterMap, Command, Decline, Entry, Impasse, Member, Membership,
    Progress, PushTag, ReplicaId, SessionId, ShardId, SignedClaim,
};

use super::Replica;
use crate::asker::Asker;
use crate::consensus::Voters;
use crate::context::Context;
use crate::grants::Commitments;
use crate::leader::{Admission, Leader, Trial, Vetted, heir_with_newer_map, steering};
use crate::memory::Allotment;
use crate::push::{Attempt, Proposal};

const INVITE_TICKS: u64 = 4;

impl Replica {
    pub(crate) fn submit(&mut self, cx: &mut Context, asker: Asker, proposal: Proposal) {
        let claims = if let Proposal::Push { claims, .. } = &proposal { Some(&**claims) } else { None };
        let (tag, attempt) = (proposal.tag(), proposal.attempt());
        let taken = self.check_leading(cx, claims, proposal.saves()).and_then(|()| {
            let leader = self.leader.as_mut().ok_or(Decline::NotLeader)?;
            leader.take_in(view!(self, cx), &mut cx.out, &cx.buffers.push_reserve, asker, proposal)
        });
        if let Err(decline) = taken {
            cx.out.counters.declined_pushes += u64::from(tag.is_some());
            self.put_off(cx, asker, attempt, decline);
        }
    }

    pub(crate) fn handle_offer(&mut self, cx: &mut Context, asker: Asker, tag: PushTag, bytes: u32) {
        let taken = self.check_leading(cx, Some(&[]), true).and_then(|()| {
            self.leader.as_mut().ok_or(Decline::NotLeader)?.take_offer(view!(self, cx), asker, tag, bytes)
        });
        match taken {
            Ok(None) => {}
            Ok(Some((asker, tag))) => self.put_off(cx, asker, Some(tag.into()), Decline::Busy),
            Err(decline) => self.put_off(cx, asker, Some(tag.into()), decline),
        }
    }

    fn put_off(&mut self, cx: &mut Context, asker: Asker, attempt: Option<Attempt>, decline: Decline) {
        if let (Some(leader), Some(attempt)) = (&mut self.leader, attempt) {
            leader.note_waiting(view!(self, cx), asker, attempt);
        }
        self.respond(cx, asker, Err(decline));
    }

    /// Moves what has arrived into the log. Returns whether the next request waits for memory.
    pub(super) fn admit(&mut self, cx: &mut Context) -> bool {
        if self.is_in_office() && self.give(cx) {
            cx.links.rush(&cx.env);
            return false;
        }
        let (true, Some(leader)) = (self.is_in_office(), &mut self.leader) else { return false };
        let level = leader.follow_level(view!(self, cx));
        for command in level.into_iter().chain(leader.follow_tables(view!(self, cx))) {
            self.propose(cx, command, Bytes::new());
        }
        while self.has_admissible(cx)
            && let Some(leader) = &mut self.leader
            && let Some(admission) =
                leader.admit_next(view!(self, cx), &mut cx.out, &cx.memory, &mut cx.links)
        {
            self.log_or_decline(cx, admission);
        }
        self.revalidate_offers(cx);
        self.leader.as_ref().is_some_and(Leader::awaits_memory)
    }

    fn log_or_decline(&mut self, cx: &mut Context, Admission { asker, entry, ignored_by }: Admission) {
        for id in ignored_by {
            self.peers.get_mut(id).into_iter().for_each(|peer| peer.ignored_want = Some(cx.now));
        }
        match entry {
            Ok(Vetted { before, command, payload }) => {
                if let Some(before) = before {
                    self.propose(cx, before, Bytes::new());
                }
                let index = self.propose(cx, command, payload);
                if let Some((leader, entry)) = self.leader.as_mut().zip(self.engine.log().get(index)) {
                    leader.note_logged(entry);
                }
            }
            Err(result) => self.respond(cx, asker, result),
        }
    }

    fn revalidate_offers(&mut self, cx: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        for asker in leader.revalidate_offers(cx) {
            cx.cover("an offer is asked for again");
            self.respond(cx, asker, Ok(Answer::OfferAgain));
        }
    }

    /// See [`Leader::commitments`].
    pub(crate) fn commitments(&self) -> Option<Commitments> {
        self.leader.as_ref()?.commitments()
    }

    /// See [`Leader::queued_bytes`].
    pub(crate) fn queued_push_bytes(&self) -> usize {
        self.leader.as_ref().map_or(0, Leader::queued_bytes)
    }

    /// For how long its oldest offer has waited.
    pub(crate) fn line(&self, cx: &Context) -> Option<Duration> {
        Some(cx.now - self.leader.as_ref()?.oldest_offer()?)
    }

    /// The longest line that another of its voters has lately named.
    pub(crate) fn partners_line(&self, cx: &Context) -> Duration {
        let view = self.view(cx);
        let lines =
            view.other_voters().filter_map(|it| cx.delays.line_of(cx.now, &it.node, cx.election_timeout()));
        lines.max().unwrap_or_default()
    }

    /// Grants the session's offer, or else the next, if there is room for it.
    pub(crate) fn grant_offer(
        &mut self,
        cx: &mut Context,
        session: Option<SessionId>,
    ) -> Option<(Asker, Commitments)> {
        let (true, Some(leader)) = (self.is_in_office(), &mut self.leader) else { return None };
        let (asker, grant, commitment) = leader.grant(view!(self, cx), &cx.buffers.push_reserve, session)?;
        cx.cover("an offer is granted");
        if session.is_some() {
            cx.cover("an offer is granted with another of its client");
        }
        self.respond(cx, asker, Ok(grant));
        Some((asker, commitment))
    }

    /// Whether something waits to be admitted that now could be.
    pub(super) fn has_admissible(&self, cx: &Context) -> bool {
        self.is_in_office()
            && self.leader.as_ref().is_some_and(|leader| leader.has_admissible(&self.view(cx)))
            && !cx.congestion.is_waiting()
    }

    /// At each tick.
    pub(super) fn age(&mut self, cx: &mut Context) {
        if self.is_in_office()
            && let Some(leader) = &mut self.leader
            && let Some(sweep) = leader.poll_sweep(view!(self, cx))
        {
            self.propose(cx, sweep, Bytes::new());
        }
        if self.is_in_office()
            && let Some(leader) = &mut self.leader
            && let Some(command) = leader.poll_shrink(view!(self, cx))
        {
            self.propose(cx, command, Bytes::new());
        }
    }

    /// As a turn ends, a leader sends its followers what they lack. Returns whether there was anything.
    pub(crate) fn send_entries(&mut self, cx: &mut Context) -> bool {
        let Some(leader) = &self.leader else { return false };
        let mut has_sent = false;
        for follower in self.machine.members().others(self.meta.id).map(|member| member.id) {
            let window = leader.window_for(&self.view(cx), follower, self.engine.matched(follower));
            self.engine.limit_appends(follower, window);
            has_sent |= self.engine.send_entries(follower);
        }
        self.absorb(cx, Vec::new());
        has_sent
    }

    /// See [`Leader::windows`].
    pub(super) fn windows(&self, cx: &Context) -> usize {
        self.leader.as_ref().map_or(1, |leader| leader.windows(&self.view(cx)))
    }

    /// Answers for the entries that a majority know to be committed.
    pub(super) fn acknowledge(&mut self, cx: &mut Context) {
        let age = self.trust.history_age(view!(self, cx));
        let owes_checkpoint = self.owes_checkpoint_of_child(cx);
        while let Some(leader) = &mut self.leader
            && let Some((asker, result)) =
                leader.answer_next(view!(self, cx), &mut cx.congestion, age, owes_checkpoint)
        {
            self.respond(cx, asker, result);
        }
    }

    /// Sends every client that still waits to the next leader.
    pub(super) fn end_leadership(&mut self, cx: &mut Context) {
        let Some(mut leader) = self.leader.take() else { return };
        leader.giving.end_run(&mut cx.out, self.shard);
        // Its heir's requests for votes may reach nobody.
        if let Some(heir) = leader.last_heir() {
            self.peers.count_bid(cx, heir, leader.term().saturating_add(1));
        }
        tracing::debug!(shard = %self.shard, term = leader.term(), "no longer leads");
        for asker in leader.close() {
            self.respond(cx, asker, Err(Decline::NotLeader));
        }
    }

    /// From a leader, the claim for its tables if the node's map cannot confirm it.
    pub(crate) fn open_tables_claim(&self, map: &ClusterMap) -> Option<Claim> {
        self.leader.as_ref()?.tables().open_claim(self.machine.state(), map)
    }

    /// See [`Leader::handle_descent`].
    pub(crate) fn handle_descent(&mut self, earlier: &[Claim], to: Claim) {
        self.leader.iter_mut().for_each(|leader| leader.handle_descent(self.machine.state(), earlier, to));
    }

    /// Declines unless this replica may take a request for the log now. Only pushes have claims.
    fn check_leading(
        &mut self,
        cx: &mut Context,
        claims: Option<&[SignedClaim]>,
        saves: bool,
    ) -> Result<(), Decline> {
        claims.map_or(Ok(()), |claims| self.check_claims(cx, claims))?;
        match self.leader {
            _ if self.view(cx).has_disk_trouble() => {
                Err(self.trust.why_not(view!(self, cx), Decline::DiskTrouble))
            }
            None => Err(self.trust.why_not(view!(self, cx), Decline::NotLeader)),
            Some(_) if cx.stopping => Err(Decline::Stopping),
            Some(_) if saves && self.view(cx).has_too_few_replicas() => {
                cx.cover("request declined until the group has regrown");
                Err(Decline::TooFewReplicas(self.trust.history_age(view!(self, cx))))
            }
            Some(_) => Ok(()),
        }
    }

    /// Whether this replica leads, knows all that earlier leaders did, and is not handing over.
    pub(crate) fn is_in_office(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.is_ready(&self.machine))
            && !self.trust.is_on_probation()
            && !self.engine.is_handing_over()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The map, if this replica leads the catalog and neither a change to it nor a halt is under way.
    pub(crate) fn settled_map(&self) -> Option<&ClusterMap> {
        let is_change = |entry: &Entry| {
            entry.command.is_judged() || matches!(&entry.command, Command::Catalog(_) | Command::Halt(_))
        };
        self.machine.state().map.as_deref().filter(|_| {
            self.is_in_office() && !self.log().cached_after(self.machine.applied()).any(is_change)
        })
    }

    /// Proposes changes that were decided on the [`Self::settled_map`].
    pub(crate) fn change_map(&mut self, cx: &mut Context, changes: Vec<Change>) {
        self.propose(cx, Command::Catalog(changes), Bytes::new());
    }

    /// Has the catalog keep what the shards' leaders have reported.
    pub(crate) fn record(&mut self, cx: &mut Context, reports: Vec<(ShardId, Progress)>) {
        self.propose(cx, Command::Record(reports), Bytes::new());
    }

    /// Hurries the link to each follower that holds more than it knows to be committed.
    pub(super) fn tell_commit(&mut self, cx: &mut Context) {
        if self.leader.is_none() {
            return;
        }
        for member in self.machine.members().others(self.meta.id) {
            let index = self.engine.matched(member.id).min(self.meta.commit);
            if let Some(peer) = self.peers.get_mut(member.id).filter(|peer| peer.told.max(peer.knows) < index)
            {
                peer.told = index;
                cx.links.hurry(&peer.node);
            }
        }
    }

    /// At each tick. Returns what this replica has promised, and its rows have yet to take.
    pub(crate) fn review_promise(&mut self) -> u64 {
        if let Some(leader) = &self.leader {
            self.machine.hear_want(leader.account().want_until(self.machine.rows().measured_index()));
        } else if self.engine.followed().is_none() {
            self.machine.hear_want(None);
        }
        self.machine.promised_bytes()
    }

    pub(crate) fn give_room(&mut self, cx: &mut Context, allotment: &mut Allotment) {
        if self.machine.renew_promise(allotment)
            && let Some(leader) = self.engine.followed().and_then(|id| self.peers.get(id))
        {
            cx.links.hurry(&leader.node);
        }
    }

    /// At each tick, a leader takes one step towards the catalog's target.
    pub(super) fn steer(&mut self, cx: &mut Context) {
        if self.is_in_office()
            && self.is_fresh(cx)
            && let Some(leader) = &mut self.leader
        {
            leader.steering_mut().watch_laggards(view!(self, cx));
        }
        // Also while a change is under way, since the invitation of the replica that it adds must not lapse.
        if self.is_in_office() && cx.ticks.is_multiple_of(INVITE_TICKS) && self.view(cx).are_members_settled()
        {
            steering::invite_lacking(view!(self, cx), &mut cx.out);
        }
        if self.leader.is_none() || !self.may_change_members(cx) {
            return;
        }
        if let Some((members, why)) = steering::next_members(view!(self, cx)) {
            return self.propose_members(cx, members, why);
        }
        for (trial, why) in [
            (Trial::GivenUp, "given-up voter removed"),
            (Trial::Silent, "silent voter demoted"),
            (Trial::LastSeat, "learner promoted"),
        ] {
            if self.leader.as_mut().is_some_and(|it| it.steering_mut().begin_trial(view!(self, cx), trial)) {
                self.propose(cx, Command::Noop, Bytes::new());
            }
            let Some(leader) = &mut self.leader else { return };
            if let Some(members) = leader.steering_mut().end_trial(view!(self, cx), trial) {
                return self.propose_members(cx, members, why);
            }
        }
        self.hand_over_if_wanted(cx);
    }

    pub(super) fn may_change_members(&self, cx: &Context) -> bool {
        self.is_in_office() && self.log().memberships.is_empty() && self.view(cx).are_members_settled()
    }

    pub(super) fn propose_members(&mut self, cx: &mut Context, members: Membership, why: &'static str) {
        tracing::info!(shard = %self.shard, voters = ?nodes(&members.voters), learners = ?nodes(&members.learners), "{why}");
        cx.cover(why);
        self.propose(
            cx,
            Command::Members { history: members.history, voters: members.voters, learners: members.learners },
            Bytes::new(),
        );
    }

    fn hand_over_if_wanted(&mut self, cx: &mut Context) {
        let view = self.view(cx);
        if let Some(heir) = self.leader.as_ref().and_then(|it| it.heir(&view, &cx.links, &cx.delays)) {
            let why = match self.peers.get(heir).map(|peer| &peer.node) {
                _ if cx.stopping => "this node stops",
                _ if view.is_leaving(&cx.address) => "the shard leaves this node",
                node if node == view.target().first() => "the catalog prefers that node",
                _ => "that node reaches more of the voters",
            };
            self.hand_over(cx, heir, why);
        }
    }

    /// See [`Leader::other_stand_ins`].
    pub(crate) fn other_stand_ins<'a>(&'a self, cx: &'a Context) -> Vec<&'a Member> {
        let leader = self.leader.as_ref().filter(|_| self.may_change_members(cx));
        leader.map_or(Vec::new(), |it| it.other_stand_ins(self.view(cx), &cx.links, &cx.delays))
    }

    pub(crate) fn hand_over(&mut self, cx: &mut Context, heir: ReplicaId, why: &str) {
        // It is asked again at each tick while its node stops.
        if let Some(peer) = self.peers.get(heir).filter(|_| !self.engine.is_handing_over()) {
            tracing::info!(shard = %self.shard, to = %peer.node, "the leader hands over, because {why}");
        }
        cx.cover("leadership handed over");
        self.leader.iter_mut().for_each(|leader| leader.note_handover(cx.now, heir));
        self.engine.hand_over(heir);
        self.absorb(cx, Vec::new());
    }

    /// At each tick of a leader.
    pub(super) fn give_way_if_stuck(&mut self, cx: &mut Context, voters: &Voters) {
        let (is_in_office, reserve) = (self.is_in_office(), &cx.buffers.push_reserve);
        let Some(leader) = &mut self.leader else { return };
        let due = leader.watch_obstacles(
            view!(self, cx),
            reserve,
            is_in_office,
            voters,
            self.elections.patience_mut(),
        );
        let Some(impasse) = due else { return };
        tracing::warn!(shard = %self.shard, "the leader gives way to another, because {impasse}");
        cx.cover("stuck leader gives way");
        let doublings = self.elections.campaign_backoff(cx);
        // All else works then, and an election could go to another that lacks the map.
        if let Some(heir) = heir_with_newer_map(&self.view(cx)).filter(|_| impasse == Impasse::Map) {
            return self.hand_over(cx, heir, "that node has a newer map");
        }
        // A handover would need its disk, and its entries to get through.
        let term = self.meta.term;
        self.send_to_voters(cx, &Body::GivesWay { term, doublings });
        self.handle_gives_way(cx, self.meta.id, term, doublings);
    }
}

fn nodes(members: &[Member]) -> Vec<&Address> {
    members.iter().map(|member| &member.node).collect()
}
