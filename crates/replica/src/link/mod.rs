//! All that a node has for another node, over all their groups, leaves in one frame.
//!
//! - Entries, their confirmations and relayed pushes wait for the node's next [turn](turns).
//! - Each group adds a [`Status`](embedps_protocol::peer::Status) as the frame leaves, once a tick at most. An idle
//!   link carries only those, and only every few ticks, unless one side is in a *hurry* for the other's.
//! - What is rare, such as a vote, or paid for by its size, such as a piece of a copy, leaves at once.
//!
//! Entries have a lane of their own, because they may be slow to cross it. While they are not, the rest rides along.
//! Answers to relayed requests also take that lane while their own [loses them](pings).

mod batches;
mod delay;
mod effort;
pub(crate) mod forwarding;
mod fragments;
mod pings;
mod probes;
mod relayed_payloads;
mod rounds;
mod strain;
mod turns;

use std::collections::BTreeMap;
use std::mem::take;

use embedps_protocol::codec::message_bytes;
use embedps_protocol::peer::{Body, Fragment, Lane, LinkHeader, Note, RaftKind};
use embedps_protocol::{Address, ShardId, Time};

use self::batches::{Batches, OVERDUE_TICKS};
pub(crate) use self::delay::{Ages, Delays, Dropped, Health, Lag};
pub use self::effort::{CpuLoad, CpuTimes};
use self::fragments::Fragments;
use self::pings::Pings;
use self::probes::Probes;
use self::relayed_payloads::RelayedPayloads;
pub(crate) use self::rounds::tick_of;
pub(crate) use self::rounds::{Rounds, is_no_earlier};
pub(crate) use self::strain::{BUSY_PERCENT, Reading, STRAINED_PERCENT, Strain};
pub(crate) use self::turns::Streak;
use self::turns::Turns;
use crate::Limits;
use crate::context::Env;

/// A frame takes no more notes once it holds this much, so that one shard's entry, kept in memory, does
/// not keep a large buffer of other shards' with it.
pub(crate) const FRAME_BYTES: usize = 1 << 20;
/// Small notes ride behind no more entries than this. Beside more, a packet of their own costs little.
const MAX_RIDE_BYTES: usize = 256 << 10;
/// An idle link carries a frame every so many ticks. A proof must last two such gaps and a round trip.
const IDLE_TICKS: usize = 3;
/// And at least this many in an election timeout.
const FRAMES_PER_TIMEOUT: usize = 5;
/// A link that has carried nothing for this many ticks is forgotten.
const FORGET_TICKS: u64 = 400;
/// A number that is this far behind a peer's last is from another of its processes.
const MAX_REORDERING: u64 = 1 << 24;

/// A frame without its sender.
pub(crate) struct Outgoing {
    pub(crate) to: Address,
    pub(crate) lane: Lane,
    pub(crate) header: LinkHeader,
    pub(crate) notes: Vec<Note>,
}

pub(crate) struct Links {
    links: BTreeMap<Address, Link>,
    pub(crate) rounds: Rounds,
    turns: Turns,
    kept: RelayedPayloads,
    turn_bytes: usize,
    idle_ticks: u64,
    /// The number of the last [batch](batches), on any link.
    last_batch: u64,
    /// And that of the last note that went in [fragments].
    last_fragmented: u64,
    /// Whether anything waits for a turn, and whether every link is to carry statuses in it.
    has_news: bool,
    are_all_due: bool,
    /// Of entries, since the last turn began.
    logged_bytes: usize,
    /// The most that has been queued on one link since then.
    queued_bytes: usize,
    ready: Vec<Outgoing>,
}

#[derive(Default)]
struct Link {
    /// Each with its size.
    queue: Vec<(Note, usize)>,
    queued_bytes: usize,
    /// The peer's newest round.
    heard: Option<u64>,
    heard_batch: Option<u64>,
    /// The newest of this node's rounds that the peer has echoed.
    echoed: Option<u64>,
    batches: Batches,
    pings: Pings,
    probes: Probes,
    fragments: Fragments,
    /// Whether this node is in a hurry for the peer's statuses, and the peer for this node's.
    hurries: bool,
    is_hurried: bool,
    /// Whether the next turn sends a batch even if that is empty.
    is_on_trial: bool,
    status_round: Option<u64>,
    used_round: u64,
}

impl Links {
    /// `nonce` must be new at each start.
    pub(crate) fn new(limits: &Limits, nonce: u64) -> Self {
        Self {
            links: BTreeMap::new(),
            rounds: Rounds::new(nonce),
            turns: Turns::new(limits.turn),
            kept: RelayedPayloads::new(limits.replication_bytes, nonce),
            turn_bytes: limits.turn_bytes,
            idle_ticks: (limits.election_ticks / FRAMES_PER_TIMEOUT).clamp(1, IDLE_TICKS) as u64,
            last_batch: nonce,
            last_fragmented: nonce,
            has_news: false,
            are_all_due: false,
            logged_bytes: 0,
            queued_bytes: 0,
            ready: Vec::new(),
        }
    }

    /// Begins a round.
    pub(crate) fn tick(&mut self, ticks: u64) {
        self.rounds.tick();
        self.kept.tick();
        if ticks.is_multiple_of(self.idle_ticks) {
            (self.has_news, self.are_all_due) = (true, true);
            let is_used = |link: &Link| self.rounds.ticks_since(link.used_round) < FORGET_TICKS;
            self.links.retain(|_, link| is_used(link) || !link.queue.is_empty());
            self.send_fragments();
        }
    }

    /// Reads a frame's header. Returns the round of this node's that the frame is later than, if any.
    pub(crate) fn hear(&mut self, from: &Address, header: &LinkHeader) -> Option<u64> {
        let echo = header.echo.filter(|round| self.rounds.has_begun(*round));
        self.has_news |= header.hurry;
        let (round, link) = (self.rounds.newest(), self.link(from));
        let is_news = |number: u64, last: Option<u64>| {
            last.is_none_or(|last| last.wrapping_sub(number) > MAX_REORDERING)
        };
        if is_news(header.round, link.heard) {
            link.heard = Some(header.round);
        }
        link.heard_batch =
            header.batch.filter(|batch| is_news(*batch, link.heard_batch)).or(link.heard_batch);
        link.echoed = echo.filter(|round| is_news(*round, link.echoed)).or(link.echoed);
        header.heard_batch.into_iter().for_each(|batch| link.batches.confirm(batch, round));
        link.is_hurried |= header.hurry;
        let link = &self.links[from];
        if link.batches.is_probe_due(&self.rounds, link.echoed) {
            self.hurry(from);
        }
        echo
    }

    /// Call it for each note of a frame, before that is read. Returns whether a [kept] payload was put back.
    pub(crate) fn receive(&mut self, from: &Address, note: &mut Note) -> bool {
        self.kept.receive(from, note)
    }

    /// Takes notes for other nodes. Those that do not wait for a turn are ready at once.
    pub(crate) fn post(&mut self, notes: impl Iterator<Item = (Address, Note)>) {
        let mut prompt: BTreeMap<(Address, Lane), Vec<(Note, usize)>> = BTreeMap::new();
        for (to, mut note) in notes {
            self.kept.send(&to, &mut note);
            // Decoded, the smallest notes take many times their encoding.
            let bytes = size_of::<Note>() + message_bytes(&mut note);
            if note.lane() != Lane::Control && !is_tail(&note) {
                self.link(&to).probes.count_carried(bytes);
            }
            if waits_for_turn(&note) {
                let link = self.link(&to);
                link.queue.push((note, bytes));
                link.queued_bytes += bytes;
                self.queued_bytes = link.queued_bytes.max(self.queued_bytes);
                self.has_news = true;
            } else {
                prompt.entry((to, note.lane())).or_default().push((note, bytes));
            }
        }
        for ((to, lane), notes) in prompt {
            let round = self.rounds.newest();
            let header = self.link(&to).header(round);
            pack(&mut self.ready, (&to, lane), header, notes);
        }
    }

    /// Asks for a turn, in which a replica has something to send.
    pub(crate) fn want_turn(&mut self) {
        self.has_news = true;
    }

    /// Has both sides of the link send their statuses in their next turns.
    pub(crate) fn hurry(&mut self, to: &Address) {
        self.link(to).hurries = true;
        self.has_news = true;
    }

    /// Entries pay for turns, so that the rate is no limit on the bytes.
    pub(crate) fn count_logged(&mut self, bytes: usize) {
        self.logged_bytes += bytes;
    }

    /// A shard has applied a push. See [`turns`].
    pub(crate) fn note_push(&mut self, now: Time, is_alone: bool) {
        self.turns.note_push(now, is_alone);
    }

    /// Call it when the number of clients may have changed.
    pub(crate) fn space_turns(&mut self, env: &Env) {
        self.turns.set_spacing(env.turn());
    }

    /// For the next moment turns keep to no rate, because somebody waits for a chain of commits.
    pub(crate) fn rush(&mut self, env: &Env) {
        self.turns.rush_until(env.now + env.limits.tick);
    }

    /// When a turn may next begin or must end, if one is wanted or under way.
    pub(crate) fn deadline(&self, now: Time, has_writes: bool) -> Option<Time> {
        let begins = self.wants_turn(has_writes).then(|| self.turns.allowed_at(now));
        begins.into_iter().chain(self.turns.send_by()).min()
    }

    /// Returns whether a turn has begun, so that the writes must go to the disk. An `urgent` one waits
    /// neither for the rate nor for its sync.
    pub(crate) fn begin_turn(&mut self, now: Time, has_writes: bool, urgent: bool) -> bool {
        let is_paid = self.logged_bytes.max(self.queued_bytes) >= self.turn_bytes;
        let begins = self.wants_turn(has_writes) && (urgent || is_paid || self.turns.allowed_at(now) <= now);
        if begins {
            (self.logged_bytes, self.queued_bytes) = (0, 0);
            self.turns.begin(now, has_writes && !urgent);
        }
        begins
    }

    /// News alone can leave with the turn that is under way.
    fn wants_turn(&self, has_writes: bool) -> bool {
        has_writes || (self.has_news && self.turns.send_by().is_none())
    }

    pub(crate) fn handle_synced(&mut self, now: Time) {
        self.turns.handle_synced(now);
    }

    /// Returns whether a turn ends. If so, post the last notes and the statuses, and then [`Self::send`] them.
    pub(crate) fn end_turn(&mut self, now: Time) -> bool {
        self.turns.end_if_due(now)
    }

    /// Whether the groups that are shared with this node add their statuses to the turn that is ending.
    pub(crate) fn is_status_due(&self, to: &Address) -> bool {
        self.are_all_due || self.links.get(to).is_some_and(|link| link.is_status_due(&self.rounds))
    }

    /// Makes all that is queued ready.
    pub(crate) fn send(&mut self) {
        let are_all_due = take(&mut self.are_all_due);
        (self.has_news, self.queued_bytes) = (false, 0);
        let round = self.rounds.newest();
        for (to, link) in &mut self.links {
            if are_all_due || link.is_status_due(&self.rounds) {
                link.status_round = Some(round);
            }
            let mut header = LinkHeader { hurry: take(&mut link.hurries), ..link.header(round) };
            (link.is_hurried, link.queued_bytes) = (false, 0);
            if link.queue.is_empty() {
                continue;
            }
            let is_clear = link.batches.check_clear(&self.rounds);
            let mut small = take(&mut link.queue);
            if small.iter().any(|(note, _)| is_answer(note))
                && let Some(ping) = link.pings.poll(&self.rounds)
            {
                pack(&mut self.ready, (to, Lane::Control), link.header(round), vec![(ping, 0)]);
            }
            let is_diverted = link.pings.are_lost(&self.rounds) && !link.batches.is_blocked(&self.rounds);
            let is_bulk = |note: &Note| note.lane() == Lane::Log || (is_diverted && is_answer(note));
            let mut bulk: Vec<_> = small.extract_if(.., |(note, _)| is_bulk(note)).collect();
            let bulk_bytes: usize = bulk.iter().map(|(_, bytes)| bytes).sum();
            if (1..=MAX_RIDE_BYTES).contains(&bulk_bytes) && is_clear {
                bulk.append(&mut small);
            } else if !small.is_empty() {
                pack(&mut self.ready, (to, Lane::Control), header, small);
                header.hurry = false;
            }
            header.batch = if !take(&mut link.is_on_trial) && bulk.is_empty() {
                link.batches.probe(&self.rounds, link.echoed)
            } else {
                self.last_batch = self.last_batch.wrapping_add(1);
                link.batches.send(self.last_batch, &self.rounds);
                Some(self.last_batch)
            };
            if header.batch.is_some() {
                pack(&mut self.ready, (to, Lane::Log), header, bulk);
            }
        }
    }

    /// Has the frames for these nodes leave after the others that are ready.
    pub(crate) fn put_last(&mut self, is_late: impl Fn(&Address) -> bool) {
        self.ready.sort_by_key(|frame| is_late(&frame.to));
    }

    /// Whether what was posted for that node in `round` or earlier has either been read there, or is lost.
    pub(crate) fn has_passed(&self, to: &Address, round: u64) -> bool {
        // It may have left a tick after it was posted.
        let ticks = self.rounds.ticks_since(round);
        let is_later = |other: u64| self.rounds.ticks_since(other) + OVERDUE_TICKS <= ticks;
        self.links.get(to).is_some_and(|link| {
            link.echoed.is_some_and(is_later) && link.batches.oldest_round().is_none_or(is_later)
        })
    }

    /// The newest of this node's rounds that the other has echoed.
    pub(crate) fn echoed_by(&self, node: &Address) -> Option<u64> {
        self.links.get(node)?.echoed
    }

    /// Whether the lane for entries and relayed pushes has got nothing through for seconds.
    pub(crate) fn is_blocked(&self, to: &Address) -> bool {
        self.links.get(to).is_some_and(|link| link.batches.is_blocked(&self.rounds))
    }

    /// Finds that out for a lane that has nothing to carry.
    pub(crate) fn try_lane(&mut self, to: &Address) {
        if let Some(link) = self.links.get_mut(to) {
            link.is_on_trial |= link.batches.is_untried(&self.rounds);
        }
    }

    /// Sends that node a [probe](probes), if one is due.
    pub(crate) fn probe(&mut self, to: &Address) {
        let probe = self
            .links
            .get_mut(to)
            .and_then(|link| link.probes.poll(&self.rounds, link.echoed, &link.batches));
        self.post(probe.map(|note| (to.clone(), note)).into_iter());
    }

    pub(crate) fn handle_probed(&mut self, from: &Address) {
        if let Some(link) = self.links.get_mut(from) {
            link.probes.hear_answer(&self.rounds);
            link.fragments.stop_sending();
        }
    }

    pub(crate) fn handle_pong(&mut self, from: &Address) {
        self.links.get_mut(from).into_iter().for_each(|link| link.pings.hear_pong());
    }

    pub(crate) fn loses_large_packets(&self, to: &Address) -> bool {
        self.links.get(to).is_some_and(|link| link.probes.are_lost())
    }

    /// Sends a group's note in [fragments], unless another of that group's is under way.
    pub(crate) fn post_in_fragments(&mut self, to: &Address, shard: ShardId, note: Note) {
        self.link(to).fragments.add(shard, note);
    }

    /// Returns the note that the fragment completes, if that is a tail.
    pub(crate) fn handle_fragment(&mut self, from: &Address, fragment: &Fragment) -> Option<Note> {
        let answer = Note::GotFragment { id: fragment.id, offset: fragment.offset };
        self.post([(from.clone(), answer)].into_iter());
        let whole = self.links.get_mut(from)?.fragments.take(&self.rounds, fragment);
        whole.filter(is_tail)
    }

    pub(crate) fn handle_got_fragment(&mut self, from: &Address, id: u64, offset: u64) {
        self.links
            .get_mut(from)
            .into_iter()
            .for_each(|link| link.fragments.confirm(&self.rounds, id, offset));
        self.send_fragments();
    }

    fn send_fragments(&mut self) {
        let Self { links, rounds, last_fragmented, .. } = self;
        let due = links.iter_mut().filter_map(|(to, link)| {
            link.fragments.poll(rounds, last_fragmented).map(|note| (to.clone(), note))
        });
        let due: Vec<_> = due.collect();
        self.post(due.into_iter());
    }

    /// Whether an answer to what was posted in `round` should have come by now.
    pub(crate) fn is_overdue(&self, round: u64) -> bool {
        self.rounds.ticks_since(round) >= OVERDUE_TICKS
    }

    pub(crate) fn ticks_since(&self, round: u64) -> u64 {
        self.rounds.ticks_since(round)
    }

    pub(crate) fn take_ready(&mut self) -> Vec<Outgoing> {
        take(&mut self.ready)
    }

    fn link(&mut self, node: &Address) -> &mut Link {
        let link = self.links.entry(node.clone()).or_default();
        link.used_round = self.rounds.newest();
        link
    }
}

impl Link {
    fn is_status_due(&self, rounds: &Rounds) -> bool {
        self.hurries
            || self.is_hurried
            || (!self.queue.is_empty() && self.status_round != Some(rounds.newest()))
    }

    fn header(&self, round: u64) -> LinkHeader {
        LinkHeader { round, echo: self.heard, hurry: false, batch: None, heard_batch: self.heard_batch }
    }
}

fn is_answer(note: &Note) -> bool {
    matches!(note, Note::Relayed { .. })
}

fn is_tail(note: &Note) -> bool {
    matches!(note, Note::Replica { body: Body::Tail(_), .. })
}

fn waits_for_turn(note: &Note) -> bool {
    match note {
        Note::Replica { body: Body::Raft(message), .. } => {
            matches!(message.kind, RaftKind::Append | RaftKind::AppendResponse)
        }
        Note::Replica { body, .. } => matches!(body, Body::Status(_) | Body::CommitWhileCopying(_)),
        Note::Relay(_) | Note::Relayed { .. } => note.lane() != Lane::Copy,
        Note::Announce { .. }
        | Note::Welcome { .. }
        | Note::Silences(_)
        | Note::Relief(_)
        | Note::Crowded(_)
        | Note::DiskSharers(_)
        | Note::Uploads(_)
        | Note::Report { .. }
        | Note::Recorded { .. } => true,
        _ => false,
    }
}

/// Into as few frames as their size allows, and at least one. Only the last names the batch.
fn pack(
    ready: &mut Vec<Outgoing>,
    (to, lane): (&Address, Lane),
    header: LinkHeader,
    all: Vec<(Note, usize)>,
) {
    let (mut notes, mut frame_bytes) = (Vec::with_capacity(all.len()), 0);
    for (note, bytes) in all {
        if frame_bytes > 0 && frame_bytes + bytes > FRAME_BYTES {
            let header = LinkHeader { batch: None, ..header };
            ready.push(Outgoing { to: to.clone(), lane, header, notes: take(&mut notes) });
            frame_bytes = 0;
        }
        frame_bytes += bytes;
        notes.push(note);
    }
    ready.push(Outgoing { to: to.clone(), lane, header, notes });
}

#[cfg(test)]
mod tests;
