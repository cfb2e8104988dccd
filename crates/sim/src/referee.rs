//! Sees every message and every sync, and catches a broken rule at the moment it is broken.
//!
//! The checker judges only what workers saw, and a rule can be broken many times before that costs a worker
//! anything. The referee also tells the nemesis when something delicate is going on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use embedps_protocol::peer::{Beat, Body, Frame, Note, RaftKind, RaftMessage, RelayedRequest, Status};
use embedps_protocol::{
    Answer, Command, Durability, Entry, MAX_STALENESS, Op, Position, PushTag, ReplicaId, ReplicaReport,
    Request, Response, SessionId, Settings, ShardId, SplitStep,
};
use embedps_replica::disk::Record;

use crate::Host;
use crate::agreement::{Agreement, Group};
use crate::erasures::Erasures;
use crate::spread::Spread;
use crate::tenancies::Tenancies;

/// A bad time for a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// A leader has just acknowledged a push.
    Acknowledged,
    /// A leader has just sent out a change of members.
    ChangingMembers,
    /// A replica has just been sent a part of a copy.
    Copying,
    /// A recovering replica has just been answered.
    Recovering,
    /// A replica has just voted.
    Voting,
    /// A leader has just asked another to take over.
    HandingOver,
    /// A node has just begun to write to its log.
    Writing,
    /// A node is writing or reading a checkpoint.
    Checkpointing,
    /// A node has just founded a replica of a split's child.
    Founding,
    /// A child has just taken in some of its parent's rows.
    Filling,
    /// A child has just got ready, so its parent's log is sealed.
    Sealed,
    /// A parent's leader has just sent out the entry that decides a split.
    Deciding,
    /// It has just applied that.
    Ceded,
    /// A child has just opened.
    Opened,
    /// A parent's replica frees the rows that it has ceded.
    Purging,
}

impl Moment {
    pub(crate) const ALL: [Self; 8] = [
        Self::Acknowledged,
        Self::ChangingMembers,
        Self::Copying,
        Self::Recovering,
        Self::Voting,
        Self::HandingOver,
        Self::Writing,
        Self::Checkpointing,
    ];
    pub(crate) const OF_SPLITS: [Self; 7] = [
        Self::Founding,
        Self::Filling,
        Self::Sealed,
        Self::Deciding,
        Self::Ceded,
        Self::Opened,
        Self::Purging,
    ];
}

struct Asked {
    shard: ShardId,
    at: Duration,
    /// `None` for a pull.
    push: Option<PushTag>,
}

#[derive(Default)]
struct SyncedPush {
    /// The lowest at which any log has had it.
    first_index: Option<u64>,
    /// The nodes that have ever synced it to their logs.
    nodes: BTreeSet<usize>,
    /// The highest at which any has.
    index: u64,
}

pub(crate) struct Referee {
    settings: Settings,
    agreement: Agreement,
    spread: Spread,
    pub(crate) tenancies: Tenancies,
    pub(crate) erasures: Erasures,
    /// By shard and term.
    leaders: BTreeMap<(Group, u64), ReplicaId>,
    /// Pulls and pushes without a response, by node, asker and ID.
    asked: BTreeMap<(usize, Host, u64), Asked>,
    synced: BTreeMap<(ShardId, SessionId, u64), SyncedPush>,
    /// The furthest checkpoint that each node has ever finished in each history.
    checkpointed: BTreeMap<Group, BTreeMap<usize, u64>>,
    /// The highest term that each replica has ever synced.
    synced_terms: BTreeMap<ReplicaId, u64>,
    /// Likewise, the highest life of its own.
    synced_lives: BTreeMap<ReplicaId, u64>,
    /// The furthest entry that each node has ever synced in each shard.
    synced_ends: BTreeMap<(usize, ShardId), Position>,
    /// The runs of round numbers that each node has used for its freshness proofs.
    rounds: BTreeMap<usize, Vec<RangeInclusive<u64>>>,
    /// For each shard: when its highest acknowledged index grew, and to what.
    acknowledged: BTreeMap<ShardId, Vec<(Duration, u64)>>,
    /// For each shard: the highest index that the catalog has said it has recorded.
    recorded: BTreeMap<ShardId, u64>,
    /// While a majority may have forgotten its terms, its votes and its entries.
    pub(crate) is_rolled_back: bool,
    pub(crate) may_halt: bool,
    /// Replicas that have ever confirmed a log. No other learner can have been made a voter.
    pub(crate) confirmers: BTreeSet<ReplicaId>,
    /// The index of each group's last change of members that was sent out, and how many voters it leaves.
    pub(crate) proposed_voters: BTreeMap<ShardId, (u64, usize)>,
    /// Shards that have lost their majority, and when.
    pub(crate) doomed: BTreeMap<ShardId, Duration>,
    pub(crate) awaited: Option<Moment>,
    /// The sender and the receiver, once the awaited moment has come.
    pub(crate) caught: Option<[usize; 2]>,
}

impl Referee {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            settings,
            agreement: Agreement::default(),
            spread: Spread::default(),
            tenancies: Tenancies::default(),
            erasures: Erasures::default(),
            leaders: BTreeMap::new(),
            asked: BTreeMap::new(),
            synced: BTreeMap::new(),
            checkpointed: BTreeMap::new(),
            synced_terms: BTreeMap::new(),
            synced_lives: BTreeMap::new(),
            synced_ends: BTreeMap::new(),
            rounds: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            recorded: BTreeMap::new(),
            is_rolled_back: false,
            may_halt: false,
            confirmers: BTreeSet::new(),
            proposed_voters: BTreeMap::new(),
            doomed: BTreeMap::new(),
            awaited: None,
            caught: None,
        }
    }

    pub(crate) fn pass(&mut self, moment: Moment, nodes: [usize; 2]) {
        if self.awaited.take_if(|awaited| *awaited == moment).is_some() {
            self.caught = Some(nodes);
        }
    }

    pub(crate) fn expect_rollback(&mut self, catalog_helps: bool) {
        self.is_rolled_back = true;
        let recorded = self.recorded.iter().filter(|_| catalog_helps);
        self.acknowledged = recorded.map(|(shard, index)| (*shard, vec![(Duration::ZERO, *index)])).collect();
    }

    pub(crate) fn end_rollback(&mut self) {
        (self.is_rolled_back, self.agreement, self.leaders, self.recorded) = Default::default();
        self.tenancies.forget_all();
    }

    /// `recover` may lose pushes, and its indexes may be below those of a history that it does not know of.
    pub(crate) fn forget_acknowledged(&mut self, shard: ShardId) {
        self.acknowledged.remove(&shard);
        self.recorded.remove(&shard);
    }

    pub(crate) fn saw_frame(&mut self, sender: usize, receiver: usize, frame: &Frame) {
        self.require_new_round(sender, frame.link.round);
        for note in &frame.notes {
            if let Note::Recorded { shards, .. } = note {
                self.recorded.extend(shards.iter().map(|(shard, claim)| (*shard, claim.position.index)));
            }
            if let Note::Relay(RelayedRequest { op: Op::Split { shard, step, .. }, .. }) = note
                && let SplitStep::Open { seal } = **step
            {
                self.tenancies.saw_opening(*shard, seal, self.settings.majority());
            }
            let Note::Replica { shard, from, to, lives, history, committed, body, .. } = note else {
                continue;
            };
            let group = (*shard, *history);
            if let Some(committed) = committed.filter(|_| !self.is_rolled_back) {
                self.agreement.saw_committed(group, committed);
            }
            let is_synced = lives.of(*from) <= self.synced_lives.get(from).copied().unwrap_or(0);
            assert!(
                is_synced || !self.is_on_disk(*shard),
                "a life is spoken of before it is synced: shard {shard}"
            );
            let moment = match body {
                Body::Raft(message) => self.saw_raft(sender, group, (*from, *to), message),
                Body::Status(Status { beat: Some(beat), knows, .. }) => {
                    // A leader takes this as a confirmation too.
                    if matches!(beat, Beat::Follows { has_answered: true, .. }) && *knows > 0 {
                        self.confirmers.insert(*from);
                    }
                    self.saw_raft(sender, group, (*from, *to), &beat.message())
                }
                Body::Members(members) => {
                    self.agreement.saw_members(*shard, members);
                    None
                }
                Body::Parcel { parcel: Some(_), .. } => Some(Moment::Copying),
                Body::Tell { .. } => Some(Moment::Recovering),
                _ => None,
            };
            if let Some(moment) = moment {
                self.pass(moment, [sender, receiver]);
            }
        }
    }

    fn is_on_disk(&self, shard: ShardId) -> bool {
        shard == ShardId::CATALOG || self.settings.durability == Durability::Disk
    }

    /// A replica speaks of no term, and a leader of no entry of its own, before it has synced it.
    fn require_synced(&self, node: usize, shard: ShardId, from: ReplicaId, message: &RaftMessage) {
        if !self.is_on_disk(shard) || matches!(message.kind, RaftKind::PreVote | RaftKind::PreVoteResponse) {
            return;
        }
        let (kind, term) = (message.kind, message.term);
        let is_synced = self.synced_terms.get(&from).is_some_and(|synced| *synced >= term);
        assert!(is_synced, "a term is spoken of before it is synced: shard {shard}, {kind:?} in term {term}");
        let own = message.entries.last().map(|entry| &entry.position).filter(|last| last.term == term);
        let is_synced = own <= self.synced_ends.get(&(node, shard));
        assert!(is_synced, "a leader sends an entry before it is synced: shard {shard}, {own:?}");
    }

    fn require_new_round(&mut self, node: usize, round: u64) {
        let runs = self.rounds.entry(node).or_default();
        match runs.last_mut() {
            Some(run) if round.wrapping_sub(*run.end()) <= u32::MAX.into() => *run = *run.start()..=round,
            _ => {
                let is_new = runs.iter().all(|run| !run.contains(&round));
                assert!(is_new, "a round number is used again: node {node}, round {round}");
                runs.push(round..=round);
            }
        }
    }

    /// A replica that would answer a pull now must be up to date, whether or not anyone pulls.
    pub(crate) fn saw_replicas(&self, now: Duration, replicas: &[ReplicaReport]) {
        if let Some(replica) = replicas.iter().find(|replica| replica.halted.is_some()) {
            assert!(self.may_halt, "a false alarm: shard {}, {:?}", replica.shard, replica.halted);
        }
        for replica in replicas.iter().filter(|replica| replica.fresh) {
            let (shard, applied) = (replica.shard, replica.applied);
            let mut acknowledged = self.acknowledged.get(&shard).into_iter().flatten().rev();
            if let Some((at, index)) = acknowledged.find(|(at, _)| *at + MAX_STALENESS < now) {
                assert!(
                    applied >= *index,
                    "a stale replica takes itself for fresh: shard {shard} is at {applied}, and {index} was \
                     acknowledged at {at:?}"
                );
            }
        }
    }

    fn saw_raft(
        &mut self,
        node: usize,
        group @ (shard, _): Group,
        (from, to): (ReplicaId, ReplicaId),
        message: &RaftMessage,
    ) -> Option<Moment> {
        self.require_synced(node, shard, from, message);
        if !self.is_rolled_back {
            self.agreement.saw_raft(group, (from, to), message);
        }
        match message.kind {
            RaftKind::Append | RaftKind::Heartbeat => {
                let term = message.term;
                let leader = *self.leaders.entry((group, term)).or_insert(from);
                assert!(
                    leader == from || self.is_rolled_back,
                    "a term has two leaders: shard {shard}, term {term}"
                );
                let cedes = |it: &Entry| matches!(&it.command, Command::Split(step) if matches!(**step, SplitStep::Cede { .. }));
                if message.entries.iter().any(cedes) {
                    return Some(Moment::Deciding);
                }
                let change = message.entries.iter().rev().find_map(|entry| match &entry.command {
                    Command::Members { voters, .. } => {
                        self.spread.saw_voters(shard, voters, self.settings.replicas as usize);
                        Some((entry.position.index, voters.len()))
                    }
                    _ => None,
                })?;
                self.saw_proposed_voters(shard, change);
                Some(Moment::ChangingMembers)
            }
            RaftKind::AppendResponse if !message.reject => {
                self.confirmers.insert(from);
                None
            }
            RaftKind::VoteResponse if !message.reject => Some(Moment::Voting),
            RaftKind::TimeoutNow => Some(Moment::HandingOver),
            _ => None,
        }
    }

    fn saw_proposed_voters(&mut self, shard: ShardId, change: (u64, usize)) {
        let known = self.proposed_voters.entry(shard).or_insert(change);
        *known = change.max(*known);
    }

    /// A change of members binds its leader from the moment that it is written, which can be a turn before it is sent.
    pub(crate) fn saw_write(&mut self, record: &Record) {
        if let Record::Entry(shard, entry) = record
            && let Command::Members { voters, .. } = &entry.command
        {
            self.saw_proposed_voters(*shard, (entry.position.index, voters.len()));
        }
    }

    pub(crate) fn saw_durable(&mut self, node: usize, record: &Record) {
        self.spread.saw_durable(record);
        if let Record::Meta(_, meta) = record {
            let term = self.synced_terms.entry(meta.id).or_default();
            *term = meta.term.max(*term);
            let life = self.synced_lives.entry(meta.id).or_default();
            *life = meta.lives.of(meta.id).max(*life);
        }
        let Record::Entry(shard, entry) = record else { return };
        let end = self.synced_ends.entry((node, *shard)).or_default();
        *end = entry.position.max(*end);
        if let Command::Push(tag) | Command::Write(tag, _) = &entry.command {
            let push = self.synced.entry((*shard, tag.session, tag.sequence)).or_default();
            push.nodes.insert(node);
            push.index = entry.position.index.max(push.index);
            push.first_index = push.first_index.into_iter().chain([entry.position.index]).min();
        }
    }

    /// A new voter has the pushes from before its copy there, and in no log.
    pub(crate) fn saw_checkpoint(&mut self, node: usize, group: Group, index: u64) {
        let furthest = self.checkpointed.entry(group).or_default().entry(node).or_default();
        *furthest = index.max(*furthest);
    }

    pub(crate) fn saw_request(&mut self, now: Duration, node: usize, from: Host, request: &Request) {
        let (shard, push) = match request.op {
            Op::Pull { shard, .. } => (shard, None),
            Op::Push { shard, tag, .. } => (shard, Some(tag)),
            Op::Recover(ref order) => {
                self.erasures.recovered.insert(order.shard);
                return;
            }
            _ => return,
        };
        self.asked.entry((node, from, request.id)).or_insert(Asked { shard, at: now, push });
    }

    pub(crate) fn saw_response(&mut self, now: Duration, node: usize, to: Host, response: &Response) {
        let Some(Asked { shard, at, push }) = self.asked.remove(&(node, to, response.id)) else { return };
        if !matches!(response.result, Ok(Answer::Rows(_) | Answer::Saved { .. })) {
            return;
        }
        if let Some(doomed) = self.doomed.get(&shard) {
            assert!(
                at <= *doomed + MAX_STALENESS,
                "a shard serves without a majority: shard {shard} lost it at {doomed:?}, and was asked at {at:?}"
            );
        }
        let (Some(tag), Ok(Answer::Saved { claim, .. })) = (push, &response.result) else { return };
        self.erasures.saw_acknowledged(shard, claim.claim.position);
        let index = &claim.claim.position.index;
        let acknowledged = self.acknowledged.entry(shard).or_default();
        if !self.is_rolled_back && acknowledged.last().is_none_or(|(_, highest)| highest < index) {
            acknowledged.push((now, *index));
        }
        self.pass(Moment::Acknowledged, [node; 2]);
        if self.settings.durability == Durability::Disk {
            let holders = |(owner, last_index): (ShardId, u64)| {
                let push = self.synced.get(&(owner, tag.session, tag.sequence));
                let push = push.filter(|it| it.first_index <= Some(last_index))?;
                let histories = self.checkpointed.iter().filter(|((of, history), _)| {
                    *of == owner && (owner != shard || *history == claim.claim.history)
                });
                let checkpoints = histories.flat_map(|(_, it)| it).filter(|(_, index)| **index >= push.index);
                Some(BTreeSet::from_iter(checkpoints.map(|(node, _)| node).chain(&push.nodes)))
            };
            // A child also answers the retries of what its parent had applied at the seal. After that, the same
            // number names the push's other half there.
            let nodes = self
                .tenancies
                .inherited_logs(shard)
                .filter_map(holders)
                .max_by_key(BTreeSet::len)
                .unwrap_or_default();
            assert!(
                nodes.len() >= self.settings.majority(),
                "a push is acknowledged before a majority has synced it: shard {shard}, {tag:?}, nodes {nodes:?}"
            );
        }
    }
}
