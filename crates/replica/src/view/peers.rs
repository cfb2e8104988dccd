//! What a replica has heard from the others of its group.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use embedps_protocol::peer::{Body, DiskShortage, Headway, LogRate, MemoryPromise, Prospects, Status};
use embedps_protocol::{Address, Membership, Position, ReplicaId, Time};

use super::bids::Bids;
use crate::grants::{Stopwatch, Straggler};

/// Replicas that are not members and are remembered all the same: a leader not yet known, or one just removed.
const MAX_STRANGERS: usize = 16;

#[derive(Default)]
pub(crate) struct Peers(BTreeMap<ReplicaId, Peer>);

pub(crate) struct Peer {
    pub(crate) node: Address,
    pub(crate) heard: Option<Time>,
    /// For how long the group has had a leader since then. A pause of this node, or a lack of a majority, counts against nobody.
    pub(crate) silence: Duration,
    /// When it was last heard from again after a silence.
    pub(crate) returned: Option<Time>,
    pub(crate) standing: Presence,
    /// Whether the last word was from its node, which does not have it.
    pub(crate) absent: bool,
    /// Since when its node has said that without a break.
    absent_since: Option<Time>,
    /// Whether it has ever spoken after that, as it does once a former disk is put back.
    reappeared: bool,
    pub(crate) out_of_memory: bool,
    /// Of its node.
    pub(crate) map_version: u64,
    pub(crate) prospects: Prospects,
    pub(crate) room: MemoryPromise,
    pub(crate) log_rate: Option<LogRate>,
    pub(crate) disk_shortage: DiskShortage,
    pub(crate) owes_checkpoint: bool,
    /// When a push last waited in vain for its word on room.
    pub(crate) ignored_want: Option<Time>,
    /// Of entries, as it last said.
    pub(crate) backlog_bytes: Option<usize>,
    /// Whether it has asked for a status since the last one.
    pub(crate) awaits_status: bool,
    /// The term of its heartbeat that the next status is to answer.
    pub(crate) unanswered_beat: Option<u64>,
    /// The round in which it was last sent an append.
    pub(crate) append_round: Option<u64>,
    /// Since when it has said without a break that it could lead.
    pub(crate) fit_since: Option<Time>,
    /// Since when it has been in the group and able to write, but without a freshness proof.
    pub(crate) proofless_since: Option<Time>,
    /// The elections in which it has stood as an heir since it was last seen to lead for a while.
    pub(crate) bids: Option<Bids>,
    /// Since when it has said without a break that it cannot recover.
    stuck_since: Option<Time>,
    /// It needs no entry up to here.
    pub(crate) progress: u64,
    /// When that last changed.
    pub(crate) progressed: Option<Time>,
    pub(crate) straggler: Straggler,
    /// Of the appends that it is sent.
    pub(crate) stopwatch: Stopwatch,
    /// As it last said while it was away.
    pub(crate) headway: Headway,
    /// Whether it last said that it [waits its turn](Headway::QUEUED) instead.
    pub(crate) is_queued: bool,
    /// It has synced the log up to here, and knows that much to be committed.
    pub(crate) knows: u64,
    /// The highest commit index that this replica, as leader, has told it.
    pub(crate) told: u64,
    /// The nonce of its last recovery.
    pub(crate) asked: Option<u64>,
    /// The nodes that have forwarded its question since the last answer.
    pub(crate) asked_via: BTreeSet<Address>,
    /// The round of this node's that its last status echoed.
    pub(crate) echoed_round: Option<u64>,
    /// Since when it has reached more voters than this replica.
    pub(crate) reaches_more_since: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    InGroup,
    /// Loading, recovering or copying.
    Away,
    /// Its node no longer has it, or it cannot recover. Only a new member can take its place.
    Lost,
}

impl Peer {
    /// Takes in what a note shows of its sender's standing. `timeout` is that of elections.
    pub(crate) fn hear(&mut self, now: Time, timeout: Duration, body: &Body, is_replaceable: bool) {
        let was_heard = self.standing != Presence::InGroup && self.heard_within(timeout / 2, now);
        if self.heard.is_some() && !self.heard_within(timeout, now) {
            self.returned = Some(now);
        }
        (self.heard, self.silence) = (Some(now), Duration::ZERO);
        self.absent = matches!(body, Body::Absent);
        self.reappeared |= self.absent_since.is_some() && !self.absent;
        self.absent_since = self.absent.then(|| self.absent_since.unwrap_or(now));
        // What its node said before it reappeared may still be on its way, and must not cost the group a voter.
        let is_gone = !self.reappeared || self.absent_since.is_some_and(|since| now - since > timeout);
        if let Body::Away { stuck, headway } = *body {
            self.is_queued = headway == Headway::QUEUED;
            self.headway = if self.is_queued { self.headway } else { headway };
            self.stuck_since = stuck.then(|| self.stuck_since.filter(|_| was_heard).unwrap_or(now));
        }
        // One message may be an old one.
        let is_stuck = self.stuck_since.is_some_and(|since| now - since > timeout) && is_replaceable;
        self.standing = match body {
            Body::Absent if is_gone => Presence::Lost,
            Body::Away { .. } if is_stuck => Presence::Lost,
            Body::Absent | Body::Away { .. } | Body::Joining | Body::Fetch { .. } => Presence::Away,
            Body::Raft(_) | Body::Status(_) => Presence::InGroup,
            _ => self.standing,
        };
        if self.standing != Presence::InGroup {
            (self.fit_since, self.proofless_since) = (None, None);
        }
    }

    pub(crate) fn note_progress(&mut self, index: u64, now: Time) {
        if std::mem::replace(&mut self.progress, index) != index {
            self.progressed = Some(now);
        }
    }

    pub(crate) fn heard_within(&self, span: Duration, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard <= span)
    }

    /// `committed` came with the note.
    pub(crate) fn hear_status(&mut self, now: Time, status: &Status, committed: Position) {
        self.is_queued = false;
        self.awaits_status |= status.asks;
        self.knows = self.knows.max(status.knows);
        self.fit_since = status.fit.then(|| self.fit_since.unwrap_or(now));
        let is_proofless = !status.fit && status.trusted && status.prospects.can_write;
        self.proofless_since = is_proofless.then(|| self.proofless_since.unwrap_or(now));
        (self.prospects, self.room) = (status.prospects, status.room);
        self.backlog_bytes = Some(status.backlog_bytes as usize);
        (self.log_rate, self.disk_shortage) = (status.log_rate, status.disk_shortage);
        self.owes_checkpoint = status.owes_checkpoint;
        if status.trusted {
            self.note_progress(committed.index, now);
        }
    }
}

impl Peers {
    pub(crate) fn get(&self, id: ReplicaId) -> Option<&Peer> {
        self.0.get(&id)
    }

    pub(crate) fn get_mut(&mut self, id: ReplicaId) -> Option<&mut Peer> {
        self.0.get_mut(&id)
    }

    /// The next in the order of IDs.
    pub(crate) fn after(&self, id: ReplicaId) -> Option<(ReplicaId, &Peer)> {
        self.0.range((Bound::Excluded(id), Bound::Unbounded)).next().map(|(id, peer)| (*id, peer))
    }

    pub(crate) fn meet(&mut self, id: ReplicaId, node: &Address) -> &mut Peer {
        self.0.entry(id).or_insert_with(|| Peer {
            node: node.clone(),
            heard: None,
            silence: Duration::ZERO,
            returned: None,
            standing: Presence::Away,
            absent: false,
            absent_since: None,
            reappeared: false,
            out_of_memory: false,
            map_version: 0,
            prospects: Prospects::default(),
            room: MemoryPromise::default(),
            log_rate: None,
            owes_checkpoint: false,
            disk_shortage: DiskShortage::default(),
            ignored_want: None,
            backlog_bytes: None,
            awaits_status: false,
            unanswered_beat: None,
            append_round: None,
            fit_since: None,
            proofless_since: None,
            bids: None,
            stuck_since: None,
            progress: 0,
            progressed: None,
            straggler: Straggler::default(),
            stopwatch: Stopwatch::default(),
            headway: Headway::default(),
            is_queued: false,
            knows: 0,
            told: 0,
            asked: None,
            asked_via: BTreeSet::new(),
            echoed_round: None,
            reaches_more_since: None,
        })
    }

    pub(crate) fn meet_all(&mut self, members: &Membership) {
        for member in members.members() {
            self.meet(member.id, &member.node);
        }
    }

    pub(crate) fn count_silence(&mut self, span: Duration) {
        self.0.values_mut().for_each(|peer| peer.silence += span);
    }

    /// Forgets all but the most recently heard of those that are in neither membership.
    pub(crate) fn forget_strangers(&mut self, newest: &Membership, applied: &Membership) {
        if self.0.len() <= MAX_STRANGERS {
            return;
        }
        let strangers = self.0.iter().filter(|(id, _)| !newest.contains(**id) && !applied.contains(**id));
        let mut strangers: Vec<_> = strangers.map(|(id, peer)| (peer.heard, *id)).collect();
        strangers.sort_unstable();
        for (_, id) in strangers.iter().rev().skip(MAX_STRANGERS) {
            self.0.remove(id);
        }
    }

    pub(crate) fn knows(&mut self, id: ReplicaId, index: u64) {
        if let Some(peer) = self.0.get_mut(&id) {
            peer.knows = peer.knows.max(index);
        }
    }

    pub(crate) fn is_lost(&self, id: ReplicaId) -> bool {
        self.get(id).is_some_and(|peer| peer.standing == Presence::Lost)
    }
}
