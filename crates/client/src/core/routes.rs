//! What the client knows of each shard: who serves it, who leads it, and what has gone wrong there.
//!
//! All of it is hearsay and may be out of date. That only costs time, because a node that should not answer
//! declines.
//!
//! A follower that has been asked who leads answers again when that changes. So a request that waits asks once, and hears of an
//! election at once. Only as far as the [crowd](super::crowd) allows does it also keep asking, in case that news is lost.

use std::time::Duration;

use embedps_protocol::{
    Address, Answer, Claim, ClaimFate, Claims, Decline, LeaderHint, Ranges, Response, ShardId, Time,
};
use rand::seq::IndexedRandom;

use super::Output;
use super::budget::Retry;
use super::claims::HeldClaims;
use super::context::Context;
use crate::Outage;

/// The declines remembered for a shard: more than it has members.
const MAX_DECLINES: usize = 8;
/// The longest pause between questions about a leader that is connected, as a multiple of [`crate::Limits::max_backoff`].
const MAX_SEARCH_BACKOFFS: u32 = 4;
/// For how long a member is avoided on the word of one acknowledgement. In a crowd, a step may take minutes.
const AVOIDANCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Route {
    pub claims: HeldClaims,
    /// The shard could not tell whether it holds a claim, and no pull has failed for that yet.
    pub is_unverified: bool,
    /// While no replica serves pulls, though all were tried or the time ran out: when to stop waiting for it.
    pub unavailable_at: Option<Time>,
    next_search: Time,
    /// The followers that will name the next leader by themselves.
    heirs: Vec<Heir>,
    pub leader: Option<LeaderHint>,
    /// The last other node to name that leader, and when.
    named_by: Option<(Address, Time)>,
    /// Since when that leader is known to be out of reach.
    lost_since: Option<Time>,
    /// The last decline from each node, oldest first.
    declines: Vec<(Address, Time, Decline)>,
    /// The member that the last acknowledgement called too slow for pulls, and when.
    avoided: Option<(Address, Time)>,
}

struct Heir {
    node: Address,
    connection: u32,
    asked_at: Time,
    /// The term that it has named since, or 0. Once it names another, it has told its news.
    term: Option<u64>,
}

/// How a request gets to a leader.
pub(super) struct PathToLeader {
    pub leader: LeaderHint,
    /// The entry node, which is asked to pass it on. That may be the leader too.
    pub relay: Option<Address>,
}

impl Heir {
    /// Takes in the leader that it names. Says whether it has yet to tell of the next.
    fn still_waits(&mut self, leader: Option<&LeaderHint>) -> bool {
        let first = *self.term.get_or_insert(leader.map_or(0, |it| it.term));
        leader.is_none_or(|it| it.term == first && it.node != self.node)
    }
}

impl Route {
    /// Whether the node should get the shard's pulls only if no other can.
    pub(super) fn avoids(&self, now: Time, node: &Address) -> bool {
        self.avoided.as_ref().is_some_and(|(avoided, at)| avoided == node && now - *at < AVOIDANCE)
    }

    /// Whether a pull may simply be sent to the entry node.
    pub(super) fn is_untroubled(&self) -> bool {
        self.unavailable_at.is_none() && !self.is_unverified
    }
}

impl PathToLeader {
    pub(super) fn first_stop(&self) -> &Address {
        self.relay.as_ref().unwrap_or(&self.leader.node)
    }
}

impl Context {
    pub(super) fn route(&mut self, shard: ShardId) -> &mut Route {
        self.routes.entry(shard).or_insert_with(|| {
            // Term 0 marks a guess, which any hint replaces.
            let location = self.map.current.as_ref().and_then(|map| map.location(shard));
            let guess = location.and_then(|location| location.leader.as_ref());
            Route { leader: guess.map(|node| LeaderHint { term: 0, node: node.clone() }), ..Route::default() }
        })
    }

    /// For the pushes that the shard has acknowledged.
    pub(super) fn claims(&self, shard: ShardId) -> Claims {
        self.routes.get(&shard).map(|route| route.claims.list()).unwrap_or_default()
    }

    /// The nodes that may serve the shard. With the catalog down, the leader may be one that the map lacks.
    pub(super) fn replicas(&self, shard: ShardId) -> Vec<Address> {
        let Some(location) = self.map.current.as_ref().and_then(|map| map.location(shard)) else {
            return Vec::new();
        };
        let mut nodes = location.voters.to_vec();
        if nodes.is_empty() {
            nodes.extend(location.leader.clone());
        }
        let hint = self.routes.get(&shard).and_then(|route| route.leader.as_ref());
        nodes
            .extend(hint.filter(|hint| hint.term > 0 && !nodes.contains(&hint.node)).map(|h| h.node.clone()));
        nodes
    }

    /// Takes in what any response says about its shard, and says whether it named a new leader.
    pub(super) fn learn_route(&mut self, shard: ShardId, from: &Address, response: &Response) -> bool {
        if self.map.current.as_ref().and_then(|map| map.location(shard)).is_none() {
            return false;
        }
        if let Err(Decline::Outdated(claim, fate)) = &response.result {
            self.retire_claim(shard, claim, *fate);
        }
        let is_hint_stale = self.leader_hint_is_stale(shard, from);
        let (now, soonest, route) = (self.now, self.limits.max_backoff, self.route(shard));
        let before = route.leader.clone();
        if matches!(response.result, Ok(Answer::Saved { .. })) {
            route.avoided = response.avoid.clone().map(|node| (node, now));
        }
        if let Err(decline) = &response.result {
            if !matches!(decline, Decline::Gap | Decline::NotLeader | Decline::Outdated(..)) {
                route.declines.retain(|(node, ..)| node != from);
                route.declines.push((from.clone(), now, decline.clone()));
                route.declines.drain(..route.declines.len().saturating_sub(MAX_DECLINES));
            }
            if !matches!(decline, Decline::Gap | Decline::Busy | Decline::Outdated(..)) {
                route.leader.take_if(|leader| leader.node == *from);
            }
        } else {
            // A group that has yet to regrow answers pulls and probes all the same.
            let is_saved = matches!(response.result, Ok(Answer::Saved { .. } | Answer::Table { .. }));
            let stands = |why: &Decline| matches!(why, Decline::TooFewReplicas(_)) && !is_saved;
            route.declines.retain(|(node, _, why)| node != from || stands(why));
        }
        // After a rollback terms are lower. So the leader's own word counts whatever its term, and anybody's if it is gone.
        if let Some(hint) = &response.leader
            && !matches!(response.result, Err(Decline::WrongCluster(_)))
            && route.leader.as_ref().is_none_or(|known| {
                known.term < hint.term || is_hint_stale || (known.node == *from && hint.node == *from)
            })
        {
            route.leader = Some(hint.clone());
        }
        let (is_same, leads) = (route.leader == before, route.leader.as_ref().map(|it| it.node == *from));
        if !is_same {
            route.next_search = route.next_search.min(now + soonest);
            (route.named_by, route.lost_since) = (None, None);
        }
        if leads == Some(false) && response.leader == route.leader {
            route.named_by = Some((from.clone(), now));
        } else {
            route.named_by.take_if(|(node, _)| node == from);
        }
        route.heirs.retain_mut(|heir| heir.node != *from || heir.still_waits(response.leader.as_ref()));
        let changed = leads.is_some() && !is_same;
        if matches!(response.result, Err(Decline::NotHere | Decline::WrongCluster(_))) {
            self.doubt_map();
        }
        changed
    }

    /// Forgets the failures of the shards whose ranges are no longer these, which may have been due to that.
    pub(super) fn follow_ranges(&mut self, old: &Ranges) {
        let new = self.routing().ranges.clone();
        for (shard, hashes) in old.changed_in(&new) {
            self.route(shard).unavailable_at = None;
            // Only `recover` takes a whole range away, and what the shard had saved goes with it.
            if new.of(shard).is_none() && !std::mem::take(&mut self.route(shard).claims).list().is_empty() {
                self.outputs.extend(new.shares(hashes).map(|(owner, _)| Output::Lost(owner)));
            } else {
                let (claims, serial) = (self.route(shard).claims.for_child(), self.serial());
                if new.of(shard).is_some_and(|range| range.last > hashes.last) {
                    self.route(shard).claims.note_widening(serial);
                }
                for (child, _) in new.shares(hashes).filter(|(owner, _)| old.of(*owner).is_none()) {
                    self.route(child).claims.inherit(&claims, serial);
                }
            }
        }
    }

    /// Whether the known leader is silent, and no node but `from` has lately named it.
    fn leader_hint_is_stale(&self, shard: ShardId, from: &Address) -> bool {
        let is_witness = |(node, at): &(Address, Time)| node != from && self.now - *at < self.limits.resend;
        self.routes.get(&shard).is_some_and(|route| {
            route
                .leader
                .as_ref()
                .is_some_and(|it| self.nodes.is_silent(self.now, &it.node, self.limits.outage))
                && !route.named_by.as_ref().is_some_and(is_witness)
        })
    }

    fn retire_claim(&mut self, shard: ShardId, claim: &Claim, fate: ClaimFate) {
        let serial = self.serial();
        match (self.route(shard).claims.retire(claim, fate, serial), fate) {
            (true, ClaimFate::Lost) => self.outputs.push(Output::Lost(shard)),
            (true, ClaimFate::Unknown) => self.route(shard).is_unverified = true,
            _ => {}
        }
    }

    /// The last time at which the shard is known to have refused this client for good, because it has lost pushes.
    ///
    /// One replica's word is not enough: it may not have heard yet that `embedps recover` has replaced it.
    pub(super) fn halted_as_of(&mut self, shard: ShardId) -> Option<Time> {
        let is_final = |why: &Decline| matches!(why, Decline::Halted | Decline::LacksPush);
        let (_, mut as_of, why) =
            self.routes.get(&shard)?.declines.iter().rfind(|(.., why)| is_final(why))?.clone();
        if why == Decline::LacksPush {
            return Some(as_of);
        }
        let is_no_help =
            |why: &Decline| matches!(why, Decline::Halted | Decline::NotHere | Decline::Uninitialized);
        for node in self.replicas(shard) {
            if !self.is_silent(&node, shard, self.limits.resend) {
                let mut declines = self.route(shard).declines.iter();
                as_of = as_of.min(declines.find(|(from, _, why)| *from == node && is_no_help(why))?.1);
            }
        }
        Some(as_of)
    }

    /// Straight to the leader, or through another member, or `None` while it must be searched for.
    ///
    /// A leader that has died is replaced within a second. If no connection to one can be had for longer, while a member
    /// still names it, only the way from here is broken, and that member becomes the entry node. Silence on a connection
    /// that stands is not enough: behind a slow link or a busy node, another way only adds copies.
    pub(super) fn way_to_leader(&mut self, shard: ShardId) -> Option<PathToLeader> {
        let leader = self.route(shard).leader.clone()?;
        if !self.is_silent(&leader.node, shard, self.leader_patience()) {
            self.route(shard).lost_since = None;
            return Some(PathToLeader { leader, relay: None });
        }
        self.nodes.failure(&leader.node)?;
        let silent_since = self.nodes.silent_since(&leader.node).unwrap_or(self.now);
        let (patience, route) = (self.limits.resend, self.route(shard));
        let lost_since = *route.lost_since.get_or_insert(silent_since);
        let (member, named_at) = route.named_by.clone()?;
        if named_at < lost_since + patience || self.is_silent(&member, shard, patience) {
            return None;
        }
        Some(PathToLeader { leader, relay: Some(member) })
    }

    /// The ways through the remaining members that answer, for a small push that has waited long. Any detour may be broken too, and trying them in
    /// turn takes seconds. Whoever gets one must send a copy.
    pub(super) fn other_detours(&mut self, shard: ShardId, way: &PathToLeader) -> Vec<PathToLeader> {
        let mut members = if self.crowd.is_large(&self.limits) { Vec::new() } else { self.replicas(shard) };
        members.retain(|it| {
            let is_other = *it != way.leader.node && it != way.first_stop();
            is_other && !self.nodes.owes_answer(it) && self.budget.borrow(Retry::Resend, &self.limits)
        });
        self.stats.push_resends += members.len() as u64;
        members.into_iter().map(|it| PathToLeader { leader: way.leader.clone(), relay: Some(it) }).collect()
    }

    /// Whether each of the node's shards has another replica whose connection has not failed.
    pub(super) fn can_do_without(&self, node: &Address) -> bool {
        let is_other_way = |it: &Address| it != node && self.nodes.failure(it).is_none();
        self.map.current.as_ref().is_some_and(|map| {
            map.shards.iter().all(|it| !it.voters.contains(node) || it.voters.iter().any(is_other_way))
        })
    }

    /// For how long a leader may ignore a probe before it is searched for. Among many clients, it is most likely just busy.
    pub(super) fn leader_patience(&self) -> Duration {
        self.limits.silence.max(self.crowd.turn(&self.limits))
    }

    /// Asks each follower to name the next leader, unless it has been asked within `memory`, or before it fell silent.
    ///
    /// A crowd asks only as many as may fail with the leader, and one more. So the followers share the telling.
    pub(super) fn ask_heirs(&mut self, shard: ShardId, memory: Duration) {
        let (mut nodes, mut heirs) = (self.replicas(shard), std::mem::take(&mut self.route(shard).heirs));
        heirs.retain(|it| {
            nodes.contains(&it.node)
                && it.connection == self.nodes.connection(&it.node)
                && (self.now - it.asked_at < memory || self.nodes.is_doubted(&it.node))
        });
        let (leader, enough) = (self.route(shard).leader.as_ref().map(|it| it.node.clone()), nodes.len() / 2);
        heirs.retain(|it| Some(&it.node) != leader.as_ref());
        nodes.retain(|node| {
            Some(node) != leader.as_ref()
                && self.nodes.failure(node).is_none()
                && heirs.iter().all(|it| it.node != *node)
        });
        if self.crowd.is_large(&self.limits) && !nodes.is_empty() {
            // The same for all shards, so that the questions share a packet, and another in the next period.
            let period = (self.now - Time::default()).div_duration_f64(self.crowd.period(&self.limits));
            let first = (self.salt as usize).wrapping_add(period as usize) % nodes.len();
            nodes.sort_unstable();
            nodes.rotate_left(first);
            nodes.sort_by_key(|node| self.nodes.is_awaited(node));
            let standing = heirs.iter().filter(|it| !self.nodes.is_doubted(&it.node)).count();
            nodes.truncate(enough.saturating_sub(standing));
        }
        for node in nodes {
            self.enquire(&node, shard);
            heirs.push(Heir {
                connection: self.nodes.connection(&node),
                node,
                asked_at: self.now,
                term: None,
            });
        }
        self.route(shard).heirs = heirs;
    }

    /// Probes the leader and asks another replica who leads, for a request that has waited since `since`.
    /// Returns when to do so again: often while an election may be ending, and less often after that.
    pub(super) fn search_leader(&mut self, shard: ShardId, since: Time) -> Time {
        let (now, route) = (self.now, self.route(shard));
        let (next_search, leader) = (route.next_search, route.leader.as_ref().map(|it| it.node.clone()));
        // Only a leader that is connected has earned a long pause.
        let is_gone = leader.as_ref().is_some_and(|leader| self.nodes.failure(leader).is_some());
        if now < next_search && !(is_gone && next_search - now > self.limits.max_backoff) {
            return next_search;
        }
        // A leader that answers probes is most likely just busy, and hundreds may be. Questions would add to that.
        let is_there = leader.as_ref().is_some_and(|leader| !self.nodes.is_doubted(leader));
        let is_overdue = now - since >= 2 * self.limits.push_late;
        // Among few clients it keeps asking anyway, at a pace that it sets for each node.
        if self.crowd.is_large(&self.limits) || now - since >= self.limits.resend {
            let is_crowd = self.crowd.is_large(&self.limits);
            let period = self.crowd.period(&self.limits).max(self.limits.resend);
            self.ask_heirs(shard, if is_crowd { period } else { self.longest_pause() });
        }
        let mut others = self.replicas(shard);
        others.retain(|node| {
            Some(node) != leader.as_ref() && !self.is_silent(node, shard, self.limits.silence)
        });
        if let Some(node) = others.choose(&mut self.rng).filter(|_| is_overdue || !is_there) {
            self.ask_who_leads(node, shard);
        }
        if let Some(leader) = &leader {
            self.probe(leader, shard);
        }
        if others.is_empty() || (!is_there && now - since >= self.limits.resend) {
            self.doubt_map();
        }
        let shortest = if is_there { self.limits.push_late } else { self.limits.silence };
        let mut period = ((now - since) / 12).max(shortest).min(self.limits.max_backoff);
        // One that is connected will itself decline what waits there, once it no longer leads. And thousands of
        // clients may be waiting in its queue.
        if leader.is_some() && !is_gone {
            let longest = self.limits.max_backoff * MAX_SEARCH_BACKOFFS;
            let stretched = ((now - since).saturating_sub(self.limits.resend) / 2).min(longest);
            period = period.max(stretched);
        }
        self.route(shard).next_search = now + period;
        now + period
    }

    /// Notes that every replica has just declined a pull, or is silent.
    ///
    /// The shard gets time for an election, unless most of its nodes are silent, when none can help. Their
    /// silence is then counted from its start, so that the shards that they share cost one wait and not one
    /// each. The wait is shorter if their connections have failed, which a node that is merely slow does not do.
    pub(super) fn all_failed(&mut self, shard: ShardId) {
        let nodes = self.replicas(shard);
        let given_up_at = |node: &Address| {
            let is_gone = self.nodes.failure(node).is_some();
            Some(
                self.nodes.silent_since(node)?
                    + if is_gone { self.limits.outage / 4 } else { self.limits.outage },
            )
        };
        let mut times: Vec<_> = nodes.iter().filter_map(given_up_at).collect();
        times.sort_unstable();
        let usual = self.now + self.limits.outage;
        let at = self.route(shard).unavailable_at.get_or_insert(usual);
        *at = times.get(nodes.len() / 2).map_or(*at, |majority| (*at).min(*majority));
    }

    /// Whether pulls have been failing for longer than an election or a hedge could explain.
    pub(super) fn is_unavailable(&self, shard: ShardId) -> bool {
        self.routes.get(&shard).and_then(|route| route.unavailable_at).is_some_and(|at| self.now >= at)
    }

    /// What each of the shard's nodes last said or did.
    pub(super) fn outage(&self, shard: ShardId) -> Outage {
        let declines = self.routes.get(&shard).map_or(&[][..], |route| &route.declines);
        let describe = |node: &Address| {
            let decline = declines.iter().find(|(from, ..)| from == node);
            // An heir is seldom asked again, so its answer stands.
            let heir = self.routes.get(&shard).and_then(|it| it.heirs.iter().find(|it| it.node == *node));
            let decline = decline.filter(|(_, at, _)| {
                self.now - *at <= 2 * self.limits.outage || heir.is_some_and(|it| it.asked_at <= *at)
            });
            match (self.nodes.failure(node), decline) {
                (Some(failure), _) => format!("{node}: {failure}"),
                (None, Some((.., decline))) => format!("{node}: {decline}"),
                (None, None) if self.nodes.is_doubted(node) => format!("{node}: does not respond"),
                (None, None) => format!("{node}: no answer yet"),
            }
        };
        let is_gone = |node: &Address| {
            let has_none = |why: &Decline| matches!(why, Decline::NotHere | Decline::Uninitialized);
            self.nodes.failure(node).is_some()
                || declines.iter().any(|(from, _, why)| from == node && has_none(why))
        };
        let nodes = self.replicas(shard);
        let mut reasons: Vec<_> = nodes.iter().map(describe).collect();
        if shard != ShardId::CATALOG && nodes.iter().all(is_gone) {
            reasons.push(
                "it stays closed while no replica is left, and `embedps status` says what to do".into(),
            );
        }
        Outage { shard, reason: reasons.join("; ") }
    }

    /// Whether most of its nodes have lately said that they hold no replica.
    pub(super) fn is_lost(&self, shard: ShardId) -> bool {
        let declines = self.routes.get(&shard).map_or(&[][..], |route| &route.declines);
        let is_gone = |node: &&Address| {
            declines.iter().any(|(from, at, why)| {
                from == *node
                    && self.now - *at <= 2 * self.limits.outage
                    && matches!(why, Decline::NotHere | Decline::Uninitialized)
            })
        };
        let nodes = self.replicas(shard);
        2 * nodes.iter().filter(is_gone).count() > nodes.len()
    }
}
