//! Pushes, and everything else that goes through the log: admitted by the leader, in order, and answered
//! only when a majority of the voters know that the entry is committed.
//!
//! That lets any replica prove itself fresh without the leader. It takes one round trip more than Raft needs, unless a
//! follower can [commit early](crate::trust::EarlyCommit).
//!
//! After `recover` a majority of the voters can be a minority of the replicas that the group should have. Nothing is
//! said to be saved until a majority of those know it too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::peer::Want;
use embedps_protocol::{
    Answer, Change, Claim, ClusterMap, Command, Decline, Entry, Position, Progress, PushTag, ReplicaId,
    SessionId, ShardId, SignedClaim, Time, WriterOp,
};

use super::Replica;
use super::room::{Fit, Next};
use super::tables::Descent;
use crate::asker::{Asker, REQUEST_COST_BYTES};
use crate::consensus::{Impasses, Stalls};
use crate::context::Context;
use crate::grants::{Followers, Inbox, InboxBounds, Offer, Openings, Pipe, PipeBounds, Stopwatch, Throttle};
use crate::memory::Charges;
use crate::push::{Aging, Outcome, Pending, Proposal, Unanswered};
use crate::trust::Probation;

/// An entry waits for the leader's disk and then a follower's, each time behind a sync that is under way.
pub(super) const SYNCS_PER_ENTRY: u32 = 3;
/// A longer sync is taken for a queue of our own making. Making room for it would make it longer still.
const USUAL_SYNC_TICKS: u32 = 2;
/// With a longer sync, even the working bytes are cut down, in proportion.
const LONG_SYNC_TICKS: u32 = 8;
/// An entry waits for a turn on each of two nodes, too.
pub(super) const TURNS_PER_ENTRY: u32 = 2;
/// An entry is late if its majority takes this much longer than syncs and turns explain.
const LATE_TICKS: u32 = 2;
/// On disk, a node's replicas share the working bytes of this many. A slow sync is known only afterwards.
const WORKING_REPLICAS: usize = 8;

/// Lives as long as one term of leadership.
pub(super) struct Leader {
    pub(super) term: u64,
    /// Of the entry that opened the term. Until it is applied, the state may lack earlier leaders' entries.
    pub(super) first_index: u64,
    /// Not yet in the log, because it has enough under way, or the term is too new or is being handed over.
    pub(super) inbox: Inbox<Asker, (Asker, Proposal)>,
    pub(super) next: Option<Next>,
    pub(super) charges: Charges,
    /// As `charges`, in parts of [`embedps_table::FULL_CROWD`].
    pub(super) crowding: Charges,
    /// The last that it has asked for, and where that push is in the log.
    pub(super) want: Option<(Want, Option<u64>)>,
    pub(super) openings: Openings,
    /// In the log. `majority` counts their bytes.
    unanswered: Unanswered,
    /// Sessions' next sequence numbers, as they will be at the end of the log.
    pub(super) next_sequences: BTreeMap<SessionId, u64>,
    /// The last map whose tables it has put into the log.
    pub(super) proposed_map: Option<Arc<ClusterMap>>,
    /// See [`super::tables`].
    pub(super) descent: Option<Descent>,
    /// What is under way to a majority, and to each follower.
    pub(super) majority: Pipe,
    pub(super) followers: Followers,
    pub(super) throttle: Throttle,
    /// Of the majority.
    pub(super) stopwatch: Stopwatch,
    /// When it was elected, or last tried to hand over.
    pub(super) last_handover: Time,
    /// To whom it last tried to hand over.
    pub(super) heir: Option<ReplicaId>,
    pub(super) aging: Aging,
    pub(super) stalls: Stalls,
    /// The entry by which the voters show that they can do without one that is given up.
    pub(super) trial_index: Option<u64>,
    /// The entry that the voters must save before a learner without a proof is promoted.
    pub(super) seat_trial_index: Option<u64>,
    pub(super) impasses: Impasses,
    /// When it last turned a push away because its client knew newer tables.
    pub(super) declined_for_tables: Option<Time>,
    /// The catalog's claim, once that has been found in order in this term. See [`super::rollbacks`].
    pub(super) checked: Option<Claim>,
    /// Whether it has proposed to halt the group.
    pub(super) is_halting: bool,
    /// Whether any of the [writers](crate::push::writers) may have become a stray since it last looked.
    pub(super) may_have_strays: bool,
}

impl Leader {
    pub(super) fn new(term: u64, first_index: u64, now: Time) -> Self {
        Self {
            term,
            first_index,
            inbox: Inbox::default(),
            next: None,
            charges: Charges::default(),
            crowding: Charges::default(),
            want: None,
            openings: Openings::default(),
            unanswered: Unanswered::default(),
            next_sequences: BTreeMap::new(),
            proposed_map: None,
            descent: None,
            majority: Pipe::default(),
            followers: Followers::default(),
            throttle: Throttle::default(),
            stopwatch: Stopwatch::default(),
            last_handover: now,
            heir: None,
            aging: Aging::after_election(now),
            stalls: Stalls::default(),
            trial_index: None,
            seat_trial_index: None,
            impasses: Impasses::default(),
            declined_for_tables: None,
            checked: None,
            is_halting: false,
            may_have_strays: true,
        }
    }

    /// The entry at `index` has been applied, with this outcome.
    pub(super) fn applied(&mut self, index: u64, command: &Command, outcome: Outcome) {
        if let Command::Push(tag) | Command::Write(tag, _) | Command::Refuse(tag, _) = command
            && self.next_sequences.get(&tag.session) == Some(&tag.sequence.wrapping_add(1))
        {
            self.next_sequences.remove(&tag.session);
        }
        self.may_have_strays |= match command {
            Command::TablesOf(_, changes) => !changes.dropped.is_empty(),
            Command::Writers { op, .. } => matches!(**op, WriterOp::Raise { .. }),
            _ => false,
        };
        self.unanswered.handle_applied(index, outcome);
    }

    /// Of all that has been taken in and not yet answered.
    pub(super) fn pending_bytes(&self) -> usize {
        self.inbox.bytes()
            + self.next.as_ref().map_or(0, |it| it.proposal.cost_bytes())
            + self.majority.bytes()
    }

    pub(super) fn has_requests(&self) -> bool {
        self.next.is_some() || self.inbox.has_requests()
    }

    fn take_next(&mut self, now: Time) -> Option<Next> {
        let popped = |((asker, proposal), loan)| Next::new(asker, proposal, loan, now);
        self.next.take().or_else(|| self.inbox.pop().map(popped))
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        self.inbox.tick(cx.now, 2 * cx.limits.rate_period);
        self.openings.tick(cx.now, cx.limits.push_patience);
        self.majority.tick(cx.now, cx.limits.rate_period);
        self.followers.tick(cx.now, 2 * cx.limits.rate_period);
        if cx.ticks.is_multiple_of(cx.limits.election_ticks as u64) {
            self.unanswered.give_back_room();
        }
    }

    /// Since when the request that is next to be answered has been in the log, or in line for it.
    pub(super) fn oldest_unanswered(&self) -> Option<Time> {
        let logged = self.unanswered.iter().next();
        let next = self.next.as_ref().map(|next| next.since);
        logged.map(|pending| pending.admitted).into_iter().chain(next).chain(self.inbox.oldest()).min()
    }

    /// When the entry that is next to be answered went into the log, and its size.
    pub(super) fn oldest_entry(&self) -> Option<(Time, usize)> {
        let oldest = self.unanswered.iter().next()?;
        Some((oldest.admitted, oldest.cost_bytes))
    }

    /// Of the entry that is next to be answered.
    pub(super) fn oldest_index(&self) -> Option<u64> {
        self.unanswered.iter().next().map(|oldest| oldest.index)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.oldest_unanswered().is_none()
    }
}

/// A leader has one share of its node's queues: half for what waits, and half for what is in the log.
fn half_share(cx: &Context, at_most_bytes: usize) -> usize {
    cx.queue_bound(at_most_bytes.saturating_mul(2)).div_ceil(2)
}

fn inbox_bounds(cx: &Context) -> InboxBounds {
    InboxBounds {
        bytes: half_share(cx, cx.limits.pending_push_bytes),
        grant_lifetime: cx.limits.grant_lifetime,
    }
}

impl Replica {
    pub(crate) fn submit(&mut self, cx: &mut Context, asker: Asker, proposal: Proposal) {
        let claims = if let Proposal::Push { claims, .. } = &proposal { Some(&**claims) } else { None };
        let (tag, waiter) = (proposal.tag(), proposal.waiter());
        let taken = self.check_leading(cx, claims, proposal.saves()).and_then(|()| {
            let fits_in_log = !(self.durable && cx.disk.log_full) || proposal.is_an_operators();
            let (leader, request) =
                (self.leader_mut(), (proposal.pusher(), proposal.cost_bytes(), (asker, proposal)));
            if fits_in_log
                && leader.inbox.take_in(cx.now, request, inbox_bounds(cx), &cx.buffers.push_reserve)
            {
                return Ok(());
            }
            cx.cover("push declined as busy");
            Err(Decline::Busy)
        });
        if let Err(decline) = taken {
            cx.out.counters.declined_pushes += u64::from(tag.is_some());
            self.put_off(cx, asker, waiter, Err(decline));
        }
    }

    /// Whether its session is open, as far as this replica can tell. Any other offer holds up expiry only if it is declined:
    /// its client then cannot learn that it needs a new session.
    fn may_be_saved(&self, tag: PushTag) -> bool {
        self.leader.as_ref().is_none_or(|leader| self.machine.applied() < leader.first_index)
            || self.machine.state().sessions.next_sequence(tag.session).is_some()
    }

    /// Every push that is declined, or told to come now, goes through here. So the leader knows which pushes wait.
    fn put_off(
        &mut self,
        cx: &mut Context,
        asker: Asker,
        waiter: Option<PushTag>,
        result: Result<Answer, Decline>,
    ) {
        if let (Some(leader), Some(waiter)) = (&mut self.leader, waiter) {
            leader.aging.turned_away(waiter, cx.now, self.machine.state().sessions.len());
        }
        self.respond(cx, asker, result);
    }

    /// Puts a push of so many bytes in line, before it is sent.
    pub(crate) fn handle_offer(&mut self, cx: &mut Context, asker: Asker, tag: PushTag, bytes: u32) {
        let offer = Offer { asker, tag, bytes: REQUEST_COST_BYTES + bytes as usize };
        let waiter = Some(tag).filter(|tag| self.may_be_saved(*tag));
        let taken = self.check_leading(cx, Some(&[]), true).and_then(|()| {
            let (sessions, leader) = (self.machine.state().sessions.len(), self.leader_mut());
            waiter.into_iter().for_each(|waiter| leader.aging.turned_away(waiter, cx.now, sessions));
            leader.inbox.offer(cx.now, offer, inbox_bounds(cx)).then_some(()).ok_or(Decline::Busy)
        });
        if let Err(decline) = taken {
            self.put_off(cx, asker, Some(tag), Err(decline));
        }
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
            _ if self.durable && cx.disk_trouble() => Err(self.why_not(cx, Decline::DiskTrouble)),
            None => Err(self.why_not(cx, Decline::NotLeader)),
            Some(_) if cx.stopping => Err(Decline::Stopping),
            Some(_) if saves && self.has_too_few_replicas(cx) => {
                cx.cover("request declined until the group has regrown");
                Err(Decline::TooFewReplicas(self.history_age(cx)))
            }
            Some(_) => Ok(()),
        }
    }

    /// Whether the group has yet to regrow before it can save anything. Three voters of five need all three.
    pub(super) fn has_too_few_replicas(&self, cx: &Context) -> bool {
        let members = self.machine.members();
        let counts = |id| id == self.meta.id || self.prospects_of(cx, id).can_write;
        members.majority() < cx.majority()
            && members.voters.iter().filter(|voter| counts(voter.id)).count() < cx.majority()
    }

    /// Whether this replica leads, knows all that earlier leaders did, and is not handing over.
    pub(crate) fn is_in_office(&self) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| self.machine.applied() >= leader.first_index && !leader.is_halting)
            && self.probation == Probation::Over
            && !self.engine.is_handing_over()
    }

    /// The longest that anybody in line has waited for room in the log, if there is a line.
    pub(super) fn queue_time(&self, cx: &Context) -> Option<Duration> {
        let arrived = self.leader.as_ref()?.inbox.oldest()?;
        (self.is_in_office() && !self.has_admissible(cx)).then(|| cx.now - arrived)
    }

    pub(crate) fn has_entries_under_way(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.majority.bytes() > 0)
    }

    /// It has won an election, but no majority has taken an entry from it yet.
    pub(crate) fn is_unconfirmed_leader(&self) -> bool {
        self.is_leader() && !self.engine.has_committed_in_term()
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The map, if this replica leads the catalog and neither a change to it nor a halt is under way.
    pub(crate) fn settled_map(&self) -> Option<&ClusterMap> {
        let is_change = |entry: &Entry| {
            matches!(&entry.command, Command::Catalog(_) | Command::AddTables(_) | Command::Halt(_))
        };
        self.machine.state().map.as_deref().filter(|_| {
            self.is_in_office() && !self.log().cached_after(self.machine.applied()).any(is_change)
        })
    }

    pub(crate) fn has_waiting_requests(&self) -> bool {
        self.leader.as_ref().is_some_and(Leader::has_requests)
    }

    /// Proposes changes that were decided on the [`Self::settled_map`].
    pub(crate) fn change_map(&mut self, cx: &mut Context, changes: Vec<Change>) {
        self.propose(cx, Command::Catalog(changes), Bytes::new());
    }

    /// Has the catalog keep what the shards' leaders have reported.
    pub(crate) fn record(&mut self, cx: &mut Context, reports: Vec<(ShardId, Progress)>) {
        self.propose(cx, Command::Record(reports), Bytes::new());
    }

    /// Moves what has arrived into the log. Returns whether the next request waits for memory.
    pub(super) fn admit(&mut self, cx: &mut Context) -> bool {
        if !self.is_in_office() {
            return false;
        }
        self.propose_tables(cx);
        self.forget_strays(cx);
        while self.has_admissible(cx)
            && let Some(mut next) = self.leader_mut().take_next(cx.now)
        {
            let Some(fit) = self.find_room(cx, &mut next) else {
                self.leader_mut().next = Some(next);
                break;
            };
            let (Next { asker, proposal, loan: _loan, crowding, .. }, mut logged) = (next, None);
            let (tag, waiter, saves) = (proposal.tag(), proposal.waiter(), proposal.saves());
            let entry = match proposal {
                Proposal::Command(command) => self.vet_command(cx, command),
                Proposal::Push { tag, writer, tables_version, batch, screened, .. } => {
                    self.vet_push(cx, tag, writer, tables_version, (batch, screened), fit)
                }
            };
            match entry {
                Ok((command, payload)) => {
                    // The answers to all that is let in may be made at once.
                    let answer_bytes = match &command {
                        Command::Writers { op, .. } => self.machine.state().writers.answer_bytes(op),
                        _ => 0,
                    };
                    // A repeat has left its rows behind, and must not take the place of a new push.
                    let cost_bytes =
                        REQUEST_COST_BYTES + command.extra_bytes() + payload.len() + answer_bytes;
                    let adds_rows = matches!(command, Command::Push(_) | Command::Write(..));
                    let shows = matches!(command, Command::Writers { .. });
                    let index = self.propose(cx, command, payload);
                    let entry_bytes = self.log().get(index).map_or(0, Entry::cost_bytes);
                    if let (true, Fit::Fits(bytes)) = (adds_rows, fit) {
                        logged = Some((index, bytes));
                        self.leader_mut().crowding.add(cx.ticks, index, crowding.unwrap_or(0));
                    }
                    let leader = self.leader_mut();
                    waiter.into_iter().for_each(|waiter| leader.aging.logged(waiter));
                    leader.majority.send(cx.now, index, cost_bytes);
                    leader.stopwatch.send(cx.now, index);
                    leader.throttle.charge(entry_bytes);
                    leader.unanswered.push(Pending {
                        index,
                        asker,
                        saves,
                        shows,
                        cost_bytes,
                        admitted: cx.now,
                        _loan,
                    });
                }
                Err(decline) => {
                    cx.out.counters.declined_pushes += u64::from(tag.is_some());
                    self.put_off(cx, asker, waiter, Err(decline));
                }
            }
            self.charge(cx, logged);
        }
        for asker in self.leader_mut().inbox.doubt_offers(cx.now, inbox_bounds(cx)) {
            cx.cover("an offer is asked for again");
            self.respond(cx, asker, Ok(Answer::OfferAgain));
        }
        while !(self.durable && cx.disk.log_full)
            && let Some(offer) =
                self.leader_mut().inbox.grant(cx.now, inbox_bounds(cx), &cx.buffers.push_reserve)
        {
            cx.cover("an offer is granted");
            let credit_bytes = self.standing_grant(cx, offer.bytes);
            let waiter = Some(offer.tag).filter(|tag| self.may_be_saved(*tag));
            self.put_off(cx, offer.asker, waiter, Ok(Answer::Granted { credit_bytes }));
        }
        self.leader_mut().next.is_some()
    }

    fn standing_grant(&mut self, cx: &Context, push_bytes: usize) -> u64 {
        let (bounds, leader) = (self.pipe_bounds(cx), self.leader_mut());
        leader.inbox.standing_grant(push_bytes, leader.majority.room_bytes(bounds), inbox_bounds(cx))
    }

    /// Whether something waits to be admitted that now could be.
    pub(super) fn has_admissible(&self, cx: &Context) -> bool {
        self.is_in_office()
            && self.leader.as_ref().is_some_and(|leader| {
                leader.has_requests()
                    && leader.throttle.is_open()
                    && leader.majority.has_room(self.pipe_bounds(cx))
            })
            && !cx.congestion.is_waiting()
    }

    pub(super) fn sync_time(&self, cx: &Context) -> Duration {
        if self.durable { cx.disk.sync_time() } else { Duration::ZERO }
    }

    pub(super) fn pipe_bounds(&self, cx: &Context) -> PipeBounds {
        let sharers = if self.durable { cx.replicas.div_ceil(WORKING_REPLICAS).max(1) } else { 1 };
        // What is under way still enters a log that has become full.
        let log_share_bytes =
            if self.durable { cx.limits.log_bytes as usize / cx.replicas.max(1) } else { usize::MAX };
        PipeBounds {
            working_bytes: cx.limits.working_push_bytes / sharers,
            max_bytes: half_share(cx, cx.limits.flight_bytes.min(log_share_bytes)),
            travel_time: cx.limits.turn * (TURNS_PER_ENTRY + 1)
                + self.sync_time(cx).min(cx.limits.tick * USUAL_SYNC_TICKS) * SYNCS_PER_ENTRY,
            period: cx.limits.rate_period,
            excess: self.sync_time(cx).div_duration_f64(cx.limits.tick * LONG_SYNC_TICKS).max(1.0),
        }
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

    /// Answers for the entries that a majority know to be committed.
    pub(super) fn acknowledge(&mut self, cx: &mut Context) {
        let sync_time = self.sync_time(cx);
        while let Some(next @ &Pending { index, .. }) =
            self.leader.as_ref().and_then(|leader| leader.unanswered.next_applied())
            && let is_known = self.majority_knows(cx, next)
            // One that was let in before a voter was missed would hold up the orders that let the group regrow.
            && (is_known || ((next.saves || next.shows) && self.has_too_few_replicas(cx)))
        {
            // A leader answers only for its own entries, and its log ends in them.
            let claim = self.claim_at(Position { index, ..self.log().last() });
            let (pending, outcome) = self.leader_mut().unanswered.pop_applied().expect("just seen");
            let result = match outcome {
                _ if !is_known => Err(Decline::TooFewReplicas(self.history_age(cx))),
                Outcome::Saved => {
                    let credit_bytes = self.standing_grant(cx, pending.cost_bytes);
                    Ok(Answer::Saved { claim: cx.sign(self.shard, claim), credit_bytes })
                }
                Outcome::OutOfOrder => Err(Decline::Gap),
                Outcome::Other(answer) => Ok(answer),
            };
            let leader = self.leader_mut();
            leader.majority.confirm(cx.now, index, cx.limits.rate_period);
            leader.stopwatch.confirm(cx.now, index, &cx.limits);
            let delay = (cx.now - pending.admitted)
                .saturating_sub(sync_time * SYNCS_PER_ENTRY + cx.limits.turn * TURNS_PER_ENTRY);
            cx.congestion.answered(pending.cost_bytes, delay > cx.limits.tick * LATE_TICKS);
            self.respond(cx, pending.asker, result);
        }
    }

    fn majority_knows(&self, cx: &Context, pending: &Pending) -> bool {
        let count = self.voters_that_know(pending.index);
        count >= self.machine.members().majority()
            && (count >= cx.majority() || !pending.saves)
            && (!pending.shows || self.may_show(cx, self.machine.last_visible().min(pending.index)))
    }

    /// How many have synced the entry at `index`, and know it to be committed.
    pub(super) fn voters_that_know(&self, index: u64) -> usize {
        let knows = |id| {
            if id == self.meta.id { self.known_commit() } else { self.peers.get(id).map_or(0, |p| p.knows) }
        };
        self.machine.members().voters.iter().filter(|voter| knows(voter.id) >= index).count()
    }

    /// Sends every client that still waits to the next leader.
    pub(super) fn end_leadership(&mut self, cx: &mut Context) {
        self.note_bid_of_heir(cx);
        let Some(leader) = self.leader.take() else { return };
        tracing::debug!(shard = %self.shard, term = leader.term, "no longer leads");
        let (offerers, requests) = leader.inbox.close();
        let askers = (leader.unanswered.iter().map(|pending| pending.asker))
            .chain(leader.next.map(|next| next.asker))
            .chain(requests.into_iter().map(|(asker, _)| asker))
            .chain(offerers);
        for asker in askers {
            self.respond(cx, asker, Err(Decline::NotLeader));
        }
    }

    pub(super) fn leader_mut(&mut self) -> &mut Leader {
        self.leader.as_mut().expect("only called while leading")
    }
}
