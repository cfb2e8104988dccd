//! One measure of a node's health: its *delay*, the age of its oldest unfinished work.
//!
//! Punctual heartbeats prove little, since a hung disk, a narrow uplink and a slowed CPU all send them. But each of
//! those makes work wait. No delay is too long in itself: it is only ever compared with a peer's, so a cluster that
//! is slow or busy everywhere has no slow node. Every frame carries the sender's delay, and stamps that time the round
//! trip. [`crate::consensus::Voters`] draws the conclusions. Nothing here bears on safety.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embedps_protocol::peer::Delay;
use embedps_protocol::{Address, Time};

use super::effort::{CpuTimes, Effort};
use super::strain::Strain;
use crate::Limits;

/// A peer that has been silent for this long is forgotten.
const MEMORY: Duration = Duration::from_secs(2);
/// A longer round trip is taken for the echo of a stamp from an earlier process.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(60);
/// No delay is remembered for more than so many [`Limits::slow_memory`]. That often, a shard may try another leader in vain.
const MAX_MEMORIES: u32 = 4;

/// The age of some work that is unfinished, or of the oldest.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ages {
    /// Of work that waits for nobody else: requests to be read, writes to be synced, and entries to be applied.
    pub(crate) local: Duration,
    /// Of those writes alone.
    pub(crate) disk: Duration,
    /// Of entries on their way out or in, less what the other end explains.
    pub(crate) in_transit: Duration,
    pub(crate) leads: bool,
}

impl Ages {
    pub(crate) fn max(self, other: Self) -> Self {
        let (local, in_transit) = (self.local.max(other.local), self.in_transit.max(other.in_transit));
        Self { local, disk: self.disk.max(other.disk), in_transit, leads: self.leads || other.leads }
    }
}

/// A node as this one sees it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Health {
    /// See [`Delay`] for these five.
    pub(crate) local: Duration,
    pub(crate) recent: Duration,
    pub(crate) usual: Duration,
    pub(crate) is_saturated: bool,
    pub(crate) millicores: u32,
    /// The latest.
    pub(crate) round_trip: Duration,
    /// The shortest in the last [`Limits::slow_span`].
    pub(crate) least_round_trip: Duration,
    /// Since its last frame.
    pub(crate) silence: Duration,
    /// See [`Delay`] for these three. They are only known of peers.
    pub(crate) strain_percent: Option<u8>,
    pub(crate) was_voted_out: bool,
    pub(crate) wants_no_pulls: bool,
}

/// This node's delay, and what it has heard of its peers'.
#[derive(Default)]
pub(crate) struct Delays {
    /// One for each tick, oldest first.
    samples: VecDeque<Sample>,
    effort: Effort,
    pub(crate) strain: Strain,
    /// See [`Delay::line_ms`].
    pub(crate) line: Duration,
    own: Health,
    /// Its recent delay, if it leads anything.
    as_leader: Duration,
    waits_for_disk: bool,
    peak: Peak,
    voted_out: VotedOut,
    peers: BTreeMap<Address, Peer>,
}

/// The most that a node's delay has been for some time. It fades within seconds once no leader around it is busy.
#[derive(Default)]
struct Peak {
    delay: Duration,
    /// From then on it fades in any case. Otherwise it would excuse a slow leader for as long as that stays slow.
    kept_until: Time,
}

/// The delay for which a node was last voted out.
#[derive(Default)]
struct VotedOut {
    delay: Duration,
    /// For how long that is remembered, and until when.
    memory: Duration,
    until: Time,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Time,
    delay: Duration,
    disk: Duration,
    /// The time that it stands for.
    weight: Duration,
}

struct Peer {
    /// Of its newest frame.
    said: Delay,
    heard: Time,
    /// The latest, and before it the shorter ones of the last [`Limits::slow_span`], in rising order.
    round_trips: VecDeque<(Time, Duration)>,
}

impl Delays {
    /// A tick that is `late` is unfinished work too: the process was not running.
    pub(crate) fn tick(&mut self, now: Time, limits: &Limits, late: Duration, ages: Ages, cpu: CpuTimes) {
        let span = limits.slow_span;
        let local = ages.local.max(late);
        let delay = local.max(ages.in_transit);
        // One freeze is no evidence of a second, however long it was.
        let weight = self.samples.back().map_or(Duration::ZERO, |last| (now - last.at).min(span * 4 / 5));
        self.samples.push_back(Sample { at: now, delay, disk: ages.disk, weight });
        while self.samples.pop_front_if(|sample| now - sample.at > span * 8).is_some() {}

        let remembered = if now < self.voted_out.until { self.voted_out.delay } else { Duration::ZERO };
        let recent = self.reached(now, span, span * 5 / 2, |it| it.delay);
        let of_disk = self.reached(now, span, span * 5 / 2, |it| it.disk);
        self.waits_for_disk = of_disk + limits.slow_margin >= recent;
        self.peers.retain(|_, peer| now - peer.heard < MEMORY);
        self.as_leader = if ages.leads { recent } else { Duration::ZERO };
        // Workers go at the pace of the busiest node, so all others have time to spare and look better than they are.
        // But a follower's disk has the same work as its leader's, so a slow disk hides nothing.
        let is_busy =
            |peer: &Peer| peer.said.recent_us > micros(limits.slow_margin) && !peer.said.waits_for_disk;
        let is_calm = self.as_leader <= limits.slow_margin && !self.peers.values().any(is_busy);
        if is_calm || now >= self.peak.kept_until {
            self.peak.delay = self.peak.delay.mul_f64(1.0 - weight.div_duration_f64(span * 16));
        }
        let lasting = self.reached(now, span * 2, span * 8, |it| it.delay);
        if lasting > self.peak.delay {
            let is_of_disk = self.reached(now, span * 2, span * 8, |it| it.disk) * 2 > lasting;
            let kept_until = now + limits.slow_memory * if is_of_disk { 1 } else { MAX_MEMORIES };
            self.peak = Peak { delay: lasting, kept_until };
        }
        self.effort.tick(now, span, cpu);
        self.own = Health {
            local,
            recent,
            usual: self.peak.delay.max(remembered).max(self.as_leader).max(delay),
            is_saturated: self.effort.is_saturated(span),
            millicores: self.effort.millicores(span),
            ..Health::default()
        };
    }

    /// The highest delay that the node has had for `total` of the last `window`.
    fn reached(
        &self,
        now: Time,
        total: Duration,
        window: Duration,
        delay: fn(&Sample) -> Duration,
    ) -> Duration {
        let samples = self.samples.iter().rev().take_while(|sample| now - sample.at <= window);
        let mut samples: Vec<_> = samples.filter(|sample| !delay(sample).is_zero()).collect();
        samples.sort_unstable_by_key(|sample| Reverse(delay(sample)));
        let mut sum = Duration::ZERO;
        let is_enough = |sample: &&Sample| {
            sum += sample.weight;
            sum >= total
        };
        samples.into_iter().find(is_enough).map_or(Duration::ZERO, delay)
    }

    /// The one damper on handovers. A node that leads nothing may have no delay, and yet be as slow as ever. So it
    /// goes on naming the delay for which it was voted out as its usual one, for [`Limits::slow_memory`]. That time doubles
    /// whenever it is voted out again soon afterwards.
    pub(crate) fn remember(&mut self, now: Time, limits: &Limits, delay: Duration) {
        // The vote came as soon as the delay had crossed the bar, and it was probably still growing.
        self.own.usual = self.own.usual.max(2 * delay);
        let memory = match self.voted_out {
            VotedOut { memory, until, .. } if now < until => memory,
            VotedOut { memory, until, .. } if now < until + memory => {
                (2 * memory).min(limits.slow_memory * MAX_MEMORIES)
            }
            _ => limits.slow_memory,
        };
        self.voted_out = VotedOut { delay: self.own.usual, memory, until: now + memory };
    }

    /// For a frame that leaves now.
    pub(crate) fn stamp(&self, now: Time, to: &Address) -> Delay {
        let echo = |peer: &Peer| peer.said.sent_us.wrapping_add(micros(now - peer.heard));
        Delay {
            local_us: micros(self.own.local),
            recent_us: micros(self.as_leader),
            usual_us: micros(self.own.usual),
            is_saturated: self.own.is_saturated,
            waits_for_disk: self.waits_for_disk,
            millicores: self.own.millicores,
            sent_us: reading_us(now),
            echo_us: self.peers.get(to).map(echo),
            strain_percent: self.strain.offered_percent(),
            wants_no_pulls: self.strain.wants_no_pulls(),
            line_ms: self.line.as_millis().try_into().unwrap_or(u32::MAX),
            was_voted_out: now < self.voted_out.until,
        }
    }

    /// Frames that others have overtaken are ignored. So are a new process's, until the old one's is stale.
    pub(crate) fn hear(&mut self, now: Time, limits: &Limits, from: &Address, said: Delay) {
        let new = || Peer { said, heard: now, round_trips: VecDeque::new() };
        let peer = self.peers.entry(from.clone()).or_insert_with(new);
        if (said.sent_us.wrapping_sub(peer.said.sent_us) as i32) < 0 && now - peer.heard < limits.slow_span {
            return;
        }
        (peer.said, peer.heard) = (said, now);
        // Clocks differ in their rates, so a very short one may come out below zero.
        let round_trip = said.echo_us.map(|echo_us| reading_us(now).wrapping_sub(echo_us) as i32);
        let round_trip = round_trip.map(|us| Duration::from_micros(us.max(0) as u64));
        if let Some(round_trip) = round_trip.filter(|it| *it < MAX_ROUND_TRIP) {
            while peer.round_trips.pop_back_if(|(_, earlier)| *earlier >= round_trip).is_some() {}
            while peer.round_trips.pop_front_if(|(at, _)| now - *at > limits.slow_span).is_some() {}
            peer.round_trips.push_back((now, round_trip));
        }
    }

    /// For how much of the last few ticks the node has had work.
    pub(crate) fn busy_share(&self, limits: &Limits) -> f64 {
        f64::from(self.effort.busy_percent(limits.tick)) / 100.0
    }

    pub(crate) fn busy_percent(&self, limits: &Limits) -> u8 {
        self.effort.busy_percent(limits.slow_span)
    }

    /// The peer's [line](Delay::line_ms), if it has been heard within the `span`.
    pub(crate) fn line_of(&self, now: Time, node: &Address, span: Duration) -> Option<Duration> {
        let peer = self.peers.get(node).filter(|peer| now - peer.heard < span)?;
        Some(Duration::from_millis(peer.said.line_ms.into()))
    }

    /// Whether the node has been silent for the `span` while another has not. If all are, this node is the likelier cause.
    pub(crate) fn is_missed(&self, now: Time, node: &Address, span: Duration) -> bool {
        let is_heard = |peer: &Peer| now - peer.heard < span;
        !self.peers.get(node).is_some_and(is_heard) && self.peers.values().any(is_heard)
    }

    pub(crate) fn own(&self) -> Health {
        self.own
    }

    /// `None` if the peer is silent.
    pub(crate) fn of(&self, now: Time, node: &Address) -> Option<Health> {
        let Peer { said, heard, round_trips } = self.peers.get(node)?;
        let [local, recent, usual] =
            [said.local_us, said.recent_us, said.usual_us].map(|us| Duration::from_micros(us.into()));
        let [least_round_trip, round_trip] =
            [round_trips.front(), round_trips.back()].map(|it| it.map_or(Duration::ZERO, |(_, took)| *took));
        let (Delay { is_saturated, millicores, strain_percent, was_voted_out, wants_no_pulls, .. }, silence) =
            (*said, now - *heard);
        Some(Health {
            local,
            recent,
            usual,
            is_saturated,
            millicores,
            round_trip,
            least_round_trip,
            silence,
            strain_percent,
            was_voted_out,
            wants_no_pulls,
        })
    }
}

fn micros(span: Duration) -> u32 {
    span.as_micros().try_into().unwrap_or(u32::MAX)
}

/// It wraps every 71 minutes.
fn reading_us(now: Time) -> u32 {
    (now.as_nanos() / 1000) as u32
}

/// For how long a replica has known of a committed entry that it has not applied.
#[derive(Default)]
pub(crate) struct Lag(VecDeque<(u64, Time)>);

impl Lag {
    const MAX_INDEXES: usize = 64;

    /// Returns that time, and the index that it is waiting to reach.
    pub(crate) fn tick(&mut self, now: Time, committed: u64, applied: u64) -> Option<(Duration, u64)> {
        self.0.retain(|(index, _)| (applied + 1..=committed).contains(index));
        if committed > self.0.back().map_or(applied, |(index, _)| *index) && self.0.len() < Self::MAX_INDEXES
        {
            self.0.push_back((committed, now));
        }
        self.0.front().map(|(index, since)| (now - *since, *index))
    }
}

/// For how long a follower has lacked an entry because it had no room for it. Its leader is not to blame for that.
#[derive(Default)]
pub(crate) struct Dropped(Option<(u64, Time)>);

impl Dropped {
    pub(crate) fn note(&mut self, now: Time, index: u64) {
        self.0.get_or_insert((index, now));
    }

    /// `last` is the end of the log, or `None` if no leader is there to send the entry again.
    pub(crate) fn tick(&mut self, now: Time, last: Option<u64>) -> Duration {
        self.0.take_if(|(index, _)| last.is_none_or(|last| last >= *index));
        self.0.map_or(Duration::ZERO, |(_, since)| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[derive(Default)]
    struct Node {
        delays: Delays,
        now: Time,
    }

    impl Node {
        fn run(&mut self, span_ms: u64, age_ms: u64) -> Health {
            (0..span_ms / 25).for_each(|_| self.tick(0, age_ms));
            self.delays.own()
        }

        fn tick(&mut self, late_ms: u64, age_ms: u64) {
            self.now = self.now + ms(25 + late_ms);
            let ages = Ages { in_transit: ms(age_ms), ..Ages::default() };
            self.delays.tick(self.now, &Limits::default(), ms(late_ms), ages, CpuTimes::default());
        }
    }

    #[test]
    fn a_spike_is_no_recent_delay_and_a_lasting_one_is() {
        let mut node = Node::default();
        node.run(1000, 5);
        assert_eq!(node.run(200, 900).recent, ms(5));
        assert_eq!(node.run(100, 900).recent, ms(900));
        let health = node.run(700, 5);
        assert_eq!((health.recent, health.usual), (ms(5), ms(5)));
    }

    #[test]
    fn one_freeze_is_no_recent_delay_and_two_are() {
        let mut node = Node::default();
        node.run(1000, 0);
        node.tick(3000, 0);
        assert_eq!(node.run(100, 0).recent, ms(0));
        node.tick(130, 0);
        assert_eq!(node.delays.own().recent, ms(130));
    }

    #[test]
    fn a_node_that_was_voted_out_names_that_delay_for_a_while() {
        let mut node = Node::default();
        node.delays.remember(node.now, &Limits::default(), ms(150));
        let health = node.run(29_000, 0);
        assert_eq!((health.recent, health.usual), (ms(0), ms(300)));
        assert_eq!(node.run(1000, 0).usual, ms(0));
    }

    #[test]
    fn a_node_that_keeps_being_voted_out_is_tried_ever_more_rarely() {
        let mut node = Node::default();
        let remembered_s = [0, 1000, 1000, 1000, 121_000].map(|well_ms| {
            node.run(well_ms, 0);
            (0..3).for_each(|_| node.delays.remember(node.now, &Limits::default(), ms(150)));
            (1..).find(|_| node.run(1000, 0).usual.is_zero()).unwrap()
        });
        assert_eq!(remembered_s, [30, 60, 120, 120, 30]);
    }

    #[test]
    fn a_lasting_delay_is_forgotten_only_while_no_leader_is_held_up() {
        let mut node = Node::default();
        node.run(1000, 800);
        for _ in 0..100 {
            let said = Delay { recent_us: 900_000, ..Delay::default() };
            node.delays.hear(node.now, &Limits::default(), &"busiest".into(), said);
            assert_eq!(node.run(200, 0).usual, ms(800));
        }
        assert!(node.run(20_000, 0).usual < ms(20));
    }

    #[test]
    fn a_round_trip_leaves_out_the_wait_for_a_frame_and_needs_no_common_clock() {
        let (limits, names) = (Limits::default(), [Address::from("a"), Address::from("b")]);
        let (mut a, mut b) = (Delays::default(), Delays::default());
        // The stamps of `a` wrap on the way.
        let at_a = |millis| Time::from_nanos(u64::from(u32::MAX) * 1000) + ms(millis);
        let at_b = |millis| Time::default() + ms(millis);
        b.hear(at_b(10), &limits, &names[0], a.stamp(at_a(0), &names[1]));
        let overtaken = b.stamp(at_b(20), &names[0]);
        a.hear(at_a(110), &limits, &names[1], b.stamp(at_b(100), &names[0]));
        a.hear(at_a(120), &limits, &names[1], overtaken);
        let health = a.of(at_a(130), &names[1]).unwrap();
        assert_eq!((health.round_trip, health.silence), (ms(20), ms(20)));
    }

    #[test]
    fn lag_counts_from_the_news_of_the_oldest_entry_that_is_not_applied() {
        let (mut lag, at) = (Lag::default(), |millis| Time::default() + ms(millis));
        assert_eq!(lag.tick(at(0), 5, 5), None);
        lag.tick(at(25), 7, 5);
        assert_eq!(lag.tick(at(50), 9, 6), Some((ms(25), 7)));
        assert_eq!(lag.tick(at(100), 9, 7), Some((ms(50), 9)));
    }

    #[test]
    fn a_dropped_entry_counts_until_it_has_come_again_or_its_leader_is_gone() {
        let (mut dropped, at) = (Dropped::default(), |millis| Time::default() + ms(millis));
        dropped.note(at(0), 6);
        dropped.note(at(10), 9);
        assert_eq!(dropped.tick(at(25), Some(5)), ms(25));
        assert_eq!(dropped.tick(at(50), Some(6)), ms(0));
        dropped.note(at(60), 9);
        assert_eq!(dropped.tick(at(75), None), ms(0));
    }
}
