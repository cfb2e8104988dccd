//! Pushes, and everything else that goes through the log: admitted by the leader, in order, and answered
//! only when a majority of the voters know that the entry is committed.
//!
//! That lets any replica prove itself fresh without the leader. It takes one round more than Raft needs, unless a
//! follower can [commit early](crate::trust::EarlyCommit).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    Answer, Change, Claim, Claims, ClusterMap, Command, Decline, Entry, Position, Progress, PushTag,
    SessionId, ShardId, Time,
};

use super::Replica;
use super::aging::Aging;
use super::pulls::REQUEST_COST_BYTES;
use super::state::Outcome;
use super::throttle::{Disk, SYNCS_PER_ENTRY, TURNS_PER_ENTRY, Throttle};
use super::turns::Turns;
use crate::Screened;
use crate::context::{Asker, Context};
use crate::reserve::Loan;
use crate::spare;
use crate::trust::Probation;

/// What a client wants in the log.
pub(crate) enum Proposal {
    Push { tag: PushTag, claims: Claims, tables_version: u64, batch: Bytes, screened: Option<Screened> },
    Command(Command),
}

/// Lives as long as one term of leadership.
pub(super) struct Leader {
    pub(super) term: u64,
    /// Of the entry that opened the term. Until it is applied, the state may lack earlier leaders' entries.
    pub(super) first_index: u64,
    /// Not yet in the log, because it has enough under way, or the term is too new or is being handed over.
    inbox: VecDeque<(Asker, Proposal, Time, Loan)>,
    inbox_bytes: usize,
    turns: Turns,
    /// These two are in the log, and the throttle counts their bytes.
    unapplied: VecDeque<Pending>,
    unacknowledged: VecDeque<(Pending, Outcome)>,
    /// Sessions' next sequence numbers, as they will be at the end of the log.
    pub(super) next_sequences: BTreeMap<SessionId, u64>,
    /// The last map whose tables it has put into the log.
    pub(super) proposed_map: Option<Arc<ClusterMap>>,
    pub(super) throttle: Throttle,
    /// What it may still admit, while its node slows down for [`super::stragglers`].
    pub(super) allowance_bytes: Option<f64>,
    /// When it was elected, or last tried to hand over.
    pub(super) last_handover: Time,
    pub(super) aging: Aging,
    /// The catalog's claim, once that has been found in order in this term. See [`super::rollbacks`].
    pub(super) checked: Option<Claim>,
    /// Whether it has proposed to halt the group.
    pub(super) is_halting: bool,
}

struct Pending {
    index: u64,
    asker: Asker,
    cost_bytes: usize,
    admitted: Time,
    _loan: Loan,
}

impl Leader {
    pub(super) fn new(term: u64, first_index: u64, now: Time) -> Self {
        Self {
            term,
            first_index,
            inbox: VecDeque::new(),
            inbox_bytes: 0,
            turns: Turns::default(),
            unapplied: VecDeque::new(),
            unacknowledged: VecDeque::new(),
            next_sequences: BTreeMap::new(),
            proposed_map: None,
            throttle: Throttle::default(),
            allowance_bytes: None,
            last_handover: now,
            aging: Aging::default(),
            checked: None,
            is_halting: false,
        }
    }

    /// The entry at `index` has been applied, with this outcome.
    pub(super) fn applied(&mut self, index: u64, command: &Command, outcome: Outcome) {
        if let Command::Push(tag) | Command::Refuse(tag, _) = command
            && self.next_sequences.get(&tag.session) == Some(&tag.sequence.wrapping_add(1))
        {
            self.next_sequences.remove(&tag.session);
        }
        if let Some(pending) = self.unapplied.pop_front_if(|pending| pending.index == index) {
            self.unacknowledged.push_back((pending, outcome));
        }
    }

    fn next_to_acknowledge(&self) -> Option<u64> {
        self.unacknowledged.front().map(|(pending, _)| pending.index)
    }

    /// Of all that has been taken in and not yet answered.
    pub(super) fn pending_bytes(&self) -> usize {
        self.inbox_bytes + self.throttle.unanswered_bytes()
    }

    fn lets_in(&mut self, cx: &Context, proposal: &Proposal) -> Option<Loan> {
        let (bytes, bound_bytes) = (self.pending_bytes(), cx.queue_bound(cx.limits.pending_push_bytes));
        let loan = cx.push_reserve.cover(proposal.cost_bytes(), bound_bytes)?;
        let has_room = match proposal {
            Proposal::Push { tag, .. } => {
                self.turns.admit(tag.session, (bytes, bound_bytes), cx.now, cx.election_timeout())
            }
            Proposal::Command(_) => bytes < bound_bytes,
        };
        has_room.then_some(loan)
    }

    pub(super) fn tick(&mut self, cx: &Context) {
        let waiting = self.inbox.iter().filter_map(|(_, proposal, ..)| match proposal {
            Proposal::Push { tag, .. } => Some(tag.session),
            Proposal::Command(_) => None,
        });
        self.throttle.tick(cx.now, cx.election_timeout(), waiting);
        if cx.ticks.is_multiple_of(cx.limits.election_ticks as u64) {
            self.turns.tick(cx.now, cx.election_timeout());
            spare::give_back(&mut self.inbox);
            spare::give_back(&mut self.unapplied);
            spare::give_back(&mut self.unacknowledged);
        }
    }

    /// Since when the request that is next to be answered has been in the log, or in line for it.
    pub(super) fn oldest_unanswered(&self) -> Option<Time> {
        let logged = self.unacknowledged.front().map(|(pending, _)| pending).or(self.unapplied.front());
        let in_line = self.inbox.front().map(|(.., arrived, _)| *arrived);
        logged.map(|pending| pending.admitted).into_iter().chain(in_line).min()
    }

    /// When the entry that is next to be answered went into the log, and its size.
    pub(super) fn oldest_entry(&self) -> Option<(Time, usize)> {
        let oldest = self.unacknowledged.front().map(|(pending, _)| pending).or(self.unapplied.front())?;
        Some((oldest.admitted, oldest.cost_bytes))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.pending_bytes() == 0
    }
}

impl Proposal {
    fn tag(&self) -> Option<PushTag> {
        if let Self::Push { tag, .. } = self { Some(*tag) } else { None }
    }

    pub(crate) fn cost_bytes(&self) -> usize {
        REQUEST_COST_BYTES
            + match self {
                Self::Push { claims, batch, .. } => size_of_val(&**claims) + batch.len(),
                Self::Command(command) => command.extra_bytes(),
            }
    }

    /// Whether it may go into a full log. That takes the cluster's secret, and may be what makes room.
    fn is_an_operators(&self) -> bool {
        match self {
            Self::Command(Command::Catalog(changes)) => {
                changes.iter().all(|change| matches!(change, Change::DropTable(_) | Change::Node(..)))
            }
            other => matches!(other, Self::Command(Command::Digest(_))),
        }
    }
}

impl Replica {
    pub(crate) fn submit(&mut self, cx: &mut Context, asker: Asker, proposal: Proposal) {
        let is_push = matches!(proposal, Proposal::Push { .. });
        if let Proposal::Push { claims, .. } = &proposal
            && let Err(decline) = self.check_claims(cx, claims)
        {
            cx.counters.declined_pushes += 1;
            return self.respond(cx, asker, Err(decline));
        }
        let decline = match &mut self.leader {
            _ if self.durable && cx.disk_trouble() => self.why_not(cx, Decline::DiskTrouble),
            None => self.why_not(cx, Decline::NotLeader),
            Some(_) if cx.stopping => Decline::Stopping,
            Some(leader) => {
                let fits_in_log = !(self.durable && cx.log_full) || proposal.is_an_operators();
                if fits_in_log && let Some(loan) = leader.lets_in(cx, &proposal) {
                    leader.inbox_bytes += proposal.cost_bytes();
                    return leader.inbox.push_back((asker, proposal, cx.now, loan));
                }
                cx.cover("push declined as busy");
                if let Some(tag) = proposal.tag() {
                    leader.aging.turned_away(tag, cx.now);
                }
                Decline::Busy
            }
        };
        cx.counters.declined_pushes += u64::from(is_push);
        self.respond(cx, asker, Err(decline));
    }

    /// Whether this replica leads, knows all that earlier leaders did, and is not handing over.
    pub(crate) fn is_in_office(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| self.applied >= leader.first_index && !leader.is_halting)
            && self.probation == Probation::Over
            && self.engine.raft().is_some_and(|raft| raft.lead_transferee.is_none())
    }

    /// How long the first in line has waited for room in the log, if there is a line.
    pub(super) fn queue_time(&self, cx: &Context) -> Option<Duration> {
        let (.., arrived, _) = self.leader.as_ref()?.inbox.front()?;
        (self.is_in_office() && !self.has_admissible(cx)).then(|| cx.now - *arrived)
    }

    pub(crate) fn is_leader(&self) -> bool {
        self.leader.is_some()
    }

    /// The map, if this replica leads the catalog and no change to it is under way.
    pub(crate) fn settled_map(&self) -> Option<&ClusterMap> {
        let is_change = |entry: &Entry| matches!(&entry.command, Command::Catalog(_));
        self.state
            .map
            .as_deref()
            .filter(|_| self.is_in_office() && !self.log().cached_after(self.applied).any(is_change))
    }

    /// Proposes changes that were decided on the [`Self::settled_map`].
    pub(crate) fn change_map(&mut self, cx: &mut Context, changes: Vec<Change>) {
        self.propose(cx, Command::Catalog(changes), Bytes::new());
    }

    /// Has the catalog keep what the shards' leaders have reported.
    pub(crate) fn record(&mut self, cx: &mut Context, reports: Vec<(ShardId, Progress)>) {
        self.propose(cx, Command::Record(reports), Bytes::new());
    }

    /// Moves what has arrived into the log.
    pub(super) fn admit(&mut self, cx: &mut Context) {
        if !self.is_in_office() {
            return;
        }
        self.propose_tables(cx);
        while self.has_admissible(cx)
            && let Some((asker, proposal, _, _loan)) = self.leader_mut().inbox.pop_front()
        {
            self.leader_mut().inbox_bytes -= proposal.cost_bytes();
            let tag = proposal.tag();
            let entry = match proposal {
                Proposal::Command(command) => Ok((command, Bytes::new())),
                Proposal::Push { tag, tables_version, batch, screened, .. } => {
                    self.vet_push(cx, tag, tables_version, batch, screened)
                }
            };
            match (tag, &entry) {
                (Some(tag), Ok(_)) => self.leader_mut().aging.logged(tag),
                (Some(tag), Err(_)) => self.leader_mut().aging.turned_away(tag, cx.now),
                (None, _) => {}
            }
            match entry {
                Ok((command, payload)) => {
                    // A repeat has left its rows behind, and must not take the place of a new push.
                    let cost_bytes = REQUEST_COST_BYTES + command.extra_bytes() + payload.len();
                    let index = self.propose(cx, command, payload);
                    let leader = self.leader_mut();
                    leader.throttle.admitted(cost_bytes);
                    leader.allowance_bytes = leader.allowance_bytes.map(|bytes| bytes - cost_bytes as f64);
                    leader.unapplied.push_back(Pending { index, asker, cost_bytes, admitted: cx.now, _loan });
                }
                Err(decline) => {
                    cx.counters.declined_pushes += 1;
                    self.respond(cx, asker, Err(decline));
                }
            }
        }
    }

    /// Whether something waits to be admitted that now could be.
    pub(super) fn has_admissible(&self, cx: &Context) -> bool {
        let disk = self.disk(cx);
        self.is_in_office()
            && self
                .leader
                .as_ref()
                .is_some_and(|leader| !leader.inbox.is_empty() && leader.throttle.has_room(&cx.limits, disk))
            && !self.has_spent_its_allowance()
            && !self.is_outrunning_its_learners(cx)
    }

    pub(super) fn disk(&self, cx: &Context) -> Disk {
        if self.durable { Disk { sync_time: cx.sync_time, replicas: cx.replicas } } else { Disk::default() }
    }

    /// Hurries the link to each follower that holds more than it knows to be committed.
    pub(super) fn tell_commit(&mut self, cx: &mut Context) {
        if self.leader.is_none() {
            return;
        }
        for member in self.state.members.members().filter(|member| member.id != self.meta.id) {
            let index = self.matched(member.id).min(self.meta.commit);
            if let Some(peer) = self.peers.get_mut(member.id).filter(|peer| peer.told.max(peer.knows) < index)
            {
                peer.told = index;
                cx.links.hurry(&peer.node);
            }
        }
    }

    /// Answers for the entries that a majority know to be committed.
    pub(super) fn acknowledge(&mut self, cx: &mut Context) {
        let (disk, bound_bytes) = (self.disk(cx), cx.queue_bound(cx.limits.pending_push_bytes));
        while let Some(index) = self.leader.as_ref().and_then(Leader::next_to_acknowledge)
            && self.majority_knows(index)
        {
            // A leader answers only for its own entries, and its log ends in them.
            let claim = self.claim_at(Position { index, ..self.log().last() });
            let shard = self.shard;
            let leader = self.leader_mut();
            let (pending, outcome) = leader.unacknowledged.pop_front().expect("just seen");
            let result = match outcome {
                Outcome::Saved => {
                    let credit_bytes = leader.throttle.credit_bytes(&cx.limits, disk, bound_bytes);
                    Ok(Answer::Saved { claim: cx.sign(shard, claim), credit_bytes })
                }
                Outcome::OutOfOrder => Err(Decline::Gap),
                Outcome::Other(answer) => Ok(answer),
            };
            leader.throttle.answered(pending.cost_bytes);
            let delay = (cx.now - pending.admitted)
                .saturating_sub(disk.sync_time * SYNCS_PER_ENTRY + cx.limits.turn * TURNS_PER_ENTRY);
            cx.congestion.answered(&cx.limits, pending.cost_bytes, delay);
            self.respond(cx, pending.asker, result);
        }
    }

    fn majority_knows(&self, index: u64) -> bool {
        let knows = |id| {
            if id == self.meta.id { self.known_commit() } else { self.peers.get(id).map_or(0, |p| p.knows) }
        };
        self.state.members.is_majority(|id| knows(id) >= index)
    }

    /// Sends every client that still waits to the next leader.
    pub(super) fn end_leadership(&mut self, cx: &mut Context) {
        let Some(leader) = self.leader.take() else { return };
        tracing::debug!(shard = %self.shard, term = leader.term, "no longer leads");
        let askers = (leader.unacknowledged.iter().map(|(pending, _)| pending.asker))
            .chain(leader.unapplied.iter().map(|pending| pending.asker))
            .chain(leader.inbox.iter().map(|(asker, ..)| *asker));
        for asker in askers {
            self.respond(cx, asker, Err(Decline::NotLeader));
        }
    }

    pub(super) fn leader_mut(&mut self) -> &mut Leader {
        self.leader.as_mut().expect("only called while leading")
    }
}
