//! Which nodes respond, and how fast.
//!
//! A late answer alone does not tell a paused node from a busy one. A *probe* does: it is a request so cheap
//! that any running node answers it at once. A node that does not is *silent*, and gets nothing but probes
//! until it is heard from again. So a paused node is not buried in retries, and a busy one is not abandoned.
//!
//! A connection keeps its order, so a probe's answer also shows that the node has read all that was sent before.
//! Until then a request may still be queued on this machine, and a copy would only queue behind it.

use std::collections::VecDeque;
use std::time::Duration;

use embedps_protocol::{Address, Op, ShardId, Time};

use super::budget::Retry;
use super::context::{Attempt, Context, Topic};
use crate::QuickMap;

/// A node's slowness is forgotten at this pace, so that one that is avoided gets another chance.
const SLOWNESS_HALF_LIFE: Duration = Duration::from_secs(1);
/// A node that declines a pull counts as at least this many times as slow as usual, and so is avoided for a second or two.
const DECLINE_SLOWNESS: f64 = 8.0;

#[derive(Default)]
pub(super) struct Nodes {
    known: QuickMap<Address, Node>,
    /// Probes that the retry budget had no room for, one for each node. They share its trickle in this order.
    deferred: VecDeque<(Address, ShardId)>,
}

#[derive(Default)]
struct Node {
    /// When the oldest probe since it was last heard from was sent.
    probed_since: Option<Time>,
    last_probe: Option<Time>,
    heard_at: Time,
    /// It has been sent a probe or a question on this connection since it was last heard from.
    is_asked: bool,
    /// Its probes are numbered: the last one sent, and the last one answered.
    probe_sent: Attempt,
    probe_answered: Attempt,
    /// One probe at a time is timed: its number, and when it was sent.
    timed: Option<(Attempt, Time)>,
    is_deferred: bool,
    probe_sent_at: Option<Time>,
    /// Since when it has been probed without a break, and without an answer.
    watched_since: Option<Time>,
    /// Why its connection failed, until it is heard from again.
    failure: Option<String>,
    /// Counts its connections. What was sent in an earlier one is lost.
    connection: u32,
    /// Tasks have avoided it, and must be told when it is back.
    missed: bool,
    /// How many messages with pulls are unanswered. Each may hold several parts.
    pulls_in_flight: u32,
    /// How much longer than usual its pulls took, less one, and when that was.
    slowness: (f64, Time),
    pace: Pace,
}

/// Compares the numbers of two probes, which wrap around.
pub(super) fn is_at_or_after(number: Attempt, other: Attempt) -> bool {
    number.wrapping_sub(other) as i16 >= 0
}

/// How one node has served this client's pulls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pace {
    /// A running mean. A pull that another node answered first counts with the time until then.
    pub pull: Duration,
    /// Pulls that went to another node too, because this one was late or silent.
    pub hedged: u64,
}

impl Node {
    fn owes_answer(&self) -> bool {
        self.probed_since.is_some() || self.probe_sent != self.probe_answered
    }

    fn is_silent(&self, now: Time, patience: Duration) -> bool {
        self.failure.is_some() || self.probed_since.is_some_and(|at| at + patience <= now)
    }

    fn may_be_probed(&self, now: Time, period: Duration) -> bool {
        self.probe_sent_at.is_none_or(|at| at + period <= now)
    }

    fn learn(&mut self, now: Time, times_usual: f64) {
        self.slowness = (0.75 * self.slowness(now) + 0.25 * (times_usual.clamp(0.5, 50.0) - 1.0), now);
    }

    fn slowness(&self, now: Time) -> f64 {
        let half_lives = (now - self.slowness.1).div_duration_f64(SLOWNESS_HALF_LIFE);
        self.slowness.0 / f64::from(1u32 << (half_lives as u32).min(31))
    }
}

impl Nodes {
    fn get(&self, address: &Address) -> Option<&Node> {
        self.known.get(address)
    }

    fn node(&mut self, address: &Address) -> &mut Node {
        match self.known.get_index_of(address) {
            Some(at) => &mut self.known[at],
            None => self.known.entry(address.clone()).or_default(),
        }
    }

    /// Notes that the node has been heard from. Returns whether any task was waiting for that.
    pub(super) fn heard(&mut self, now: Time, address: &Address) -> bool {
        let node = self.node(address);
        node.heard_at = now;
        (node.probed_since, node.watched_since) = (None, None);
        (node.failure, node.is_asked) = (None, false);
        std::mem::take(&mut node.missed)
    }

    pub(super) fn heard_at(&self, address: &Address) -> Time {
        self.get(address).map_or(Time::default(), |node| node.heard_at)
    }

    pub(super) fn connection(&self, address: &Address) -> u32 {
        self.get(address).map_or(0, |node| node.connection)
    }

    /// Whether the node has been probed, and not heard from since.
    pub(super) fn is_doubted(&self, address: &Address) -> bool {
        self.get(address).is_some_and(|node| node.probed_since.is_some())
    }

    /// Whether any probe of the node is unanswered, even if the node has been heard from since.
    pub(super) fn owes_answer(&self, address: &Address) -> bool {
        self.get(address).is_some_and(Node::owes_answer)
    }

    /// As [`Self::is_doubted`], but a question about a leader counts too.
    pub(super) fn is_awaited(&self, address: &Address) -> bool {
        self.get(address).is_some_and(|node| node.is_asked || node.probed_since.is_some())
    }

    /// Whether its connection has failed, or it has ignored a probe for `patience`.
    pub(super) fn is_silent(&self, now: Time, address: &Address, patience: Duration) -> bool {
        self.get(address).is_some_and(|node| node.is_silent(now, patience))
    }

    /// Since when it is known to have been silent. An old failure says nothing of a node not probed since.
    pub(super) fn silent_since(&self, address: &Address) -> Option<Time> {
        self.get(address)?.watched_since
    }

    pub(super) fn failure(&self, address: &Address) -> Option<&str> {
        self.get(address)?.failure.as_deref()
    }

    pub(super) fn pull_sent(&mut self, address: &Address) {
        self.node(address).pulls_in_flight += 1;
    }

    pub(super) fn pull_ended(&mut self, address: &Address) {
        self.node(address).pulls_in_flight -= 1;
    }

    pub(super) fn pull_was_late(&mut self, address: &Address) {
        self.node(address).pace.hedged += 1;
    }

    /// The speed of each node that has been asked for rows, the slowest first.
    pub(super) fn paces(&self) -> Vec<(Address, Pace)> {
        let asked = self.known.iter().filter(|(_, node)| node.pace != Pace::default());
        let mut paces: Vec<_> = asked.map(|(address, node)| (address.clone(), node.pace)).collect();
        paces.sort_by_key(|(_, pace)| std::cmp::Reverse(pace.pull));
        paces
    }

    pub(super) fn pull_took(&mut self, now: Time, address: &Address, took: Duration, usual: Duration) {
        let node = self.node(address);
        node.pace.pull = if node.pace.pull.is_zero() { took } else { (7 * node.pace.pull + took) / 8 };
        node.learn(now, took.div_duration_f64(usual));
    }

    pub(super) fn pull_declined(&mut self, now: Time, address: &Address, took: Duration, usual: Duration) {
        self.node(address).learn(now, took.div_duration_f64(usual).max(DECLINE_SLOWNESS));
    }

    /// In proportion to how long a small pull takes there.
    pub(super) fn pace(&self, now: Time, address: &Address) -> f64 {
        self.get(address).map_or(1.0, |node| 1.0 + node.slowness(now).max(0.0))
    }

    /// In proportion to how long one more pull would take there. None while it owes the answer to a probe.
    pub(super) fn cost(&self, now: Time, address: &Address) -> Option<f64> {
        let Some(node) = self.get(address) else { return Some(1.0) };
        let pace = 1.0 + node.slowness(now).max(0.0);
        node.probed_since.is_none().then(|| f64::from(node.pulls_in_flight + 1) * pace)
    }
}

impl Context {
    pub(super) fn probe_answered(&mut self, address: &Address, number: Attempt) {
        let node = self.nodes.node(address);
        // A new leader answers an old one again.
        if is_at_or_after(number, node.probe_answered) || number == node.probe_sent {
            node.probe_answered = number;
        }
        if let Some((_, sent)) = node.timed.take_if(|(timed, _)| is_at_or_after(number, *timed)) {
            self.note_round_trip(self.now - sent);
        }
    }

    pub(super) fn disconnected(&mut self, address: &Address, reason: &str) {
        let node = self.nodes.node(address);
        node.connection = node.connection.wrapping_add(1);
        node.probed_since.get_or_insert(self.now);
        let (had_failed, timed) = (node.failure.replace(reason.to_owned()).is_some(), node.timed.take());
        match timed {
            _ if !had_failed => {
                self.map.call_off_fetch(address);
                self.wake_all();
            }
            Some((_, sent)) => self.note_round_trip(self.now - sent),
            None => {}
        }
    }

    /// Whether its connection has failed, or it has ignored a probe for `patience`. If so it is probed again,
    /// and its answer will wake every task.
    pub(super) fn is_silent(&mut self, address: &Address, shard: ShardId, patience: Duration) -> bool {
        let node = self.nodes.node(address);
        let silent = node.is_silent(self.now, patience);
        if silent {
            node.missed = true;
            self.probe(address, shard);
        }
        silent
    }

    /// Probes the node, unless that was done just now. The pace slows as the silence lasts.
    pub(super) fn probe(&mut self, address: &Address, shard: ShardId) {
        let (now, limits, node) = (self.now, &self.limits, self.nodes.node(address));
        let silence = now - node.probed_since.unwrap_or(now);
        // On a connection that stands, the last probe is most likely still waiting its turn.
        let period = if node.failure.is_some() { silence / 4 } else { silence.max(limits.silence) };
        let period = period.max(limits.min_backoff).min(limits.max_backoff);
        // One that has answered the last probe is not silent merely because it is too soon for the next.
        let is_open = node.owes_answer() || node.may_be_probed(now, self.crowd.period(limits));
        if is_open && node.last_probe.is_none_or(|last| last + period <= now) {
            node.watched_since.take_if(|_| node.last_probe.is_some_and(|last| last + limits.resend <= now));
            node.watched_since.get_or_insert(now);
            node.last_probe = Some(now);
            if self.ask_who_leads(address, shard) {
                self.nodes.node(address).probed_since.get_or_insert(now);
            }
        }
    }

    /// Sends what a probe sends, without holding a silence against the node. Says whether it was allowed.
    pub(super) fn ask_who_leads(&mut self, address: &Address, shard: ShardId) -> bool {
        let node = self.nodes.node(address);
        if !node.may_be_probed(self.now, self.crowd.period(&self.limits)) {
            return false;
        }
        if !node.owes_answer() || self.budget.borrow(Retry::Probe, &self.limits) {
            self.send_probe(address, shard);
            return true;
        }
        if !std::mem::replace(&mut node.is_deferred, true) {
            self.nodes.deferred.push_back((address.clone(), shard));
        }
        if self.budget.trickle(self.now, Retry::Probe, &self.limits) {
            while let Some((next, shard)) = self.nodes.deferred.pop_front() {
                let node = self.nodes.node(&next);
                node.is_deferred = false;
                if node.owes_answer() && node.may_be_probed(self.now, self.crowd.period(&self.limits)) {
                    self.send_probe(&next, shard);
                    return next == *address;
                }
            }
        }
        false
    }

    /// A probe that is sent in any case, since its caller keeps a slower pace of its own. Returns its number.
    pub(super) fn question(&mut self, address: &Address, shard: ShardId) -> Attempt {
        self.nodes.node(address).probed_since.get_or_insert(self.now);
        self.send_probe(address, shard)
    }

    fn send_probe(&mut self, address: &Address, shard: ShardId) -> Attempt {
        self.nodes.node(address).probe_sent_at = Some(self.now);
        self.enquire(address, shard)
    }

    /// Asks who leads, without using up the node's next probe. Returns the question's number among the probes.
    pub(super) fn enquire(&mut self, address: &Address, shard: ShardId) -> Attempt {
        let node = self.nodes.node(address);
        let number = node.probe_sent.wrapping_add(1);
        (node.probe_sent, node.is_asked) = (number, true);
        // That one may have been lost, and would make this one's answer look late.
        node.timed.take_if(|(_, sent)| self.now - *sent > self.limits.prompt);
        node.timed.get_or_insert((number, self.now));
        self.send(address, Topic::Probe(shard), number, Op::FindLeader { shard });
        number
    }
}
