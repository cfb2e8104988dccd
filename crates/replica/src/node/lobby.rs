//! The nodes that wait for `embedps init`, and which of them may carry it out.
//!
//! A cluster is made only of nodes that have none, and that have *pledged* themselves to this one *bid* of one
//! *host*. A node holds one pledge at a time, and only that host ends it, by saying that the bid is over for good.
//! So two clusters never share a founder, whatever is lost or late. And as the founders must include a majority of
//! the seeds, nodes with the same `--join` never make two.
//!
//! Who is host matters only for progress. Each node passes on the least name that it hears from, so all come to
//! the same one, also where a service's name shows each of them a different node.
//!
//! A pledge is synced before its host hears of it, and the host syncs the first map before anybody sees that. So a host
//! that returns without a map has made no cluster, and lets the others go.
//!
//! A seed with an empty disk may have a cluster all the same, which calls on it. So it first listens for that.
//!
//! Any node may be shown a map that counts on it. That may be from before it was drained, or from all that is left of its
//! cluster. So it neither joins nor takes part in `init`, until the leader of that catalog, or an order to recover, has said which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use embedps_protocol::peer::{LobbyNote, Note};
use embedps_protocol::{Address, ClusterId, ClusterMap, Decline, NodeInfo, Time};

use super::seeds::Seeds;
use crate::context::Context;
use crate::disk::{Pledge, Record, Ticket};

const MAX_GUESTS: usize = 65_536;

pub(super) struct Lobby {
    zone: String,
    process: u64,
    has_checkpoints: bool,
    /// The other nodes that have lately said here that they wait.
    guests: BTreeMap<Address, WaitingNode>,
    /// It may be to this node's own bid, which is not written.
    pledge: Option<Pledge>,
    pledge_write: Option<Ticket>,
    /// The host that is to hear of it once it is synced.
    owed_answer: Option<Address>,
    /// Until then a seed takes part in no `init`.
    listens_until: Time,
    /// And until then no node does, since it has been shown a map that counts on it.
    called_until: Time,
    /// The last node that has said that it leads a catalog, and at which of its ticks it first did.
    leader: Option<(Address, u64)>,
    /// The cluster and the version of the map of one that has said so for longer than a deposed leader would.
    present_map: Option<(ClusterId, u64)>,
    /// The map that this node's bid has made, while it is being written.
    pub(super) first_map: Option<(Arc<ClusterMap>, Ticket)>,
    /// When `init` last asked this node as the host.
    last_asked: Time,
}

struct WaitingNode {
    info: NodeInfo,
    heard: Time,
    has_checkpoints: bool,
    /// The bid of this node's that it has pledged itself to.
    pledge: Option<u64>,
}

impl Lobby {
    pub(super) fn new(
        cx: &Context,
        zone: String,
        process: u64,
        has_checkpoints: bool,
        pledge: Option<Pledge>,
    ) -> Self {
        Self {
            zone,
            process,
            has_checkpoints,
            guests: BTreeMap::new(),
            pledge,
            pledge_write: None,
            owed_answer: None,
            listens_until: cx.now + cx.limits.arrival_time,
            called_until: Time::default(),
            leader: None,
            present_map: None,
            first_map: None,
            last_asked: Time::default(),
        }
    }

    /// The node has a cluster, and has no more use for the lobby.
    pub(super) fn close(&mut self) {
        self.guests.clear();
        (self.owed_answer, self.first_map) = (None, None);
    }

    /// A cluster has called on this seed, and its map may take a while to come.
    pub(super) fn listen_on(&mut self, cx: &Context) {
        self.listens_until = cx.now + cx.limits.arrival_time;
    }

    /// A deposed leader steps down within so many of its own ticks. No clock tells that, since either node may be paused.
    pub(super) fn hear_leader(&mut self, cx: &Context, node: &Address, ticks: u64, map: (ClusterId, u64)) {
        self.leader.take_if(|(leader, since)| leader != node || ticks < *since);
        let (_, since) = self.leader.get_or_insert_with(|| (node.clone(), ticks));
        if (ticks - *since) as f64 >= cx.limits.arrival_time.div_duration_f64(cx.limits.tick) {
            self.present_map = Some(map);
        }
    }

    /// This map counts on the node. Returns whether to join: it is the present one, or the node was never emptied.
    pub(super) fn hear_call(&mut self, cx: &Context, map: &ClusterMap) -> bool {
        let is_founder = map.nodes.get(&cx.address).is_some_and(|info| info.founder == Some(self.process));
        let present = self.present_map.filter(|(cluster, _)| *cluster == map.cluster);
        if is_founder || self.has_checkpoints || present.is_some_and(|(_, version)| map.version >= version) {
            return true;
        }
        if cx.now >= self.called_until {
            tracing::info!(
                "a node of cluster {} counts on this one, so it takes part in no `init`; it joins if that catalog's leader agrees",
                map.cluster
            );
        }
        // A large cluster calls less often.
        self.called_until = cx.now + cx.limits.arrival_time.max(cx.down_after(map.nodes.len()));
        false
    }

    fn is_listening(&self, cx: &Context, seeds: &Seeds) -> bool {
        cx.now < self.called_until || (cx.now < self.listens_until && seeds.may_lead_here())
    }

    pub(super) fn handle_synced(&mut self, cx: &mut Context) {
        if self.pledge_write.take_if(|ticket| cx.disk.is_synced(*ticket)).is_some()
            && let Some(host) = self.owed_answer.take()
        {
            self.greet(cx, &host, false);
        }
    }

    /// Tells the seeds and the host that this node waits.
    pub(super) fn announce(&mut self, cx: &mut Context, seeds: &Seeds) {
        self.forget_the_silent(cx);
        let hosts = [self.host(cx)].into_iter().chain(self.pledge.clone().map(|it| it.host));
        let others: BTreeSet<_> =
            hosts.chain(seeds.names(None).cloned()).filter(|it| *it != cx.address).collect();
        others.iter().for_each(|node| self.greet(cx, node, true));
    }

    pub(super) fn greet(&self, cx: &mut Context, node: &Address, wants_answer: bool) {
        let (zone, process, host) = (self.zone.clone(), self.process, self.host(cx));
        let (pledge, limit_bytes) =
            (self.pledged_to(node).filter(|_| self.pledge_write.is_none()), cx.limits.row_bytes);
        let has_checkpoints = self.has_checkpoints;
        cx.send(
            node,
            Note::Lobby(LobbyNote::Waiting {
                zone,
                limit_bytes,
                process,
                host,
                pledge,
                wants_answer,
                has_checkpoints,
            }),
        );
    }

    pub(super) fn handle(&mut self, cx: &mut Context, seeds: &Seeds, from: &Address, note: LobbyNote) {
        match note {
            _ if *from == cx.address => {}
            LobbyNote::Waiting {
                zone,
                limit_bytes,
                process,
                host,
                pledge,
                wants_answer,
                has_checkpoints,
            } => {
                if self.guests.len() < MAX_GUESTS || self.guests.contains_key(from) {
                    let guest = WaitingNode {
                        info: founder(zone, limit_bytes, process),
                        heard: cx.now,
                        has_checkpoints,
                        pledge,
                    };
                    self.guests.insert(from.clone(), guest);
                }
                if let Some(bid) = pledge.filter(|bid| self.pledged_to(&cx.address) != Some(*bid)) {
                    cx.send(from, Note::Lobby(LobbyNote::Release { bid }));
                }
                if wants_answer {
                    self.greet(cx, from, false);
                }
                if host < self.host(cx) {
                    self.greet(cx, &host, true);
                }
            }
            LobbyNote::Enlist { bid } if self.pledge.is_none() && !self.is_listening(cx, seeds) => {
                self.pledge = Some(Pledge { host: from.clone(), bid });
                self.pledge_write = Some(cx.write(Record::Pledge(self.pledge.clone())));
                self.owed_answer = Some(from.clone());
            }
            LobbyNote::Enlist { .. } => self.greet(cx, from, false),
            LobbyNote::Release { bid } => {
                if self.pledge.take_if(|it| (&it.host, it.bid) == (from, bid)).is_some() {
                    cx.write(Record::Pledge(None));
                }
            }
        }
    }

    /// Takes `init` a step further. Returns the founders once there are `wanted` or more, and all are pledged.
    pub(super) fn enlist(
        &mut self,
        cx: &mut Context,
        seeds: &Seeds,
        wanted: u32,
    ) -> Result<BTreeMap<Address, NodeInfo>, Decline> {
        self.forget_the_silent(cx);
        if let Some((_, cluster)) = seeds.cluster_besides(None) {
            return Err(Decline::WrongCluster(cluster));
        }
        let host = self.pledge.as_ref().map_or_else(|| self.host(cx), |it| it.host.clone());
        if host != cx.address {
            return Err(Decline::Redirect(host));
        }
        let guests = self.guests.iter().map(|(node, guest)| (node.clone(), guest.info.clone()));
        let own = (host.clone(), founder(self.zone.clone(), cx.limits.row_bytes, self.process));
        let founders: BTreeMap<_, _> = guests.chain([own]).collect();
        if founders.len() < wanted as usize {
            return Err(Decline::TooFewNodes { found: founders.into_keys().collect() });
        }
        seeds
            .check_majority(|node| founders.contains_key(node))
            .map_err(|missing| Decline::TooFewSeeds { missing })?;

        self.last_asked = cx.now;
        let bid = self.pledge.get_or_insert_with(|| Pledge { host, bid: cx.nonce() }).bid;
        let unpledged = self.guests.iter().filter(|(_, guest)| guest.pledge != Some(bid));
        let mut nodes: Vec<_> = unpledged.map(|(node, _)| node.clone()).collect();
        nodes.iter().for_each(|node| cx.send(node, Note::Lobby(LobbyNote::Enlist { bid })));
        nodes.extend(self.is_listening(cx, seeds).then(|| cx.address.clone()));
        if nodes.is_empty() { Ok(founders) } else { Err(Decline::Enlisting { nodes }) }
    }

    /// Those that wait, this node too, and hold checkpoints of an earlier cluster.
    pub(super) fn with_checkpoints(&mut self, cx: &Context) -> Vec<Address> {
        self.forget_the_silent(cx);
        let guests = self.guests.iter().filter(|(_, guest)| guest.has_checkpoints).map(|(node, _)| node);
        guests.chain(self.has_checkpoints.then_some(&cx.address)).cloned().collect()
    }

    fn host(&self, cx: &Context) -> Address {
        self.guests.keys().next().map_or(&cx.address, |least| least.min(&cx.address)).clone()
    }

    fn pledged_to(&self, node: &Address) -> Option<u64> {
        self.pledge.as_ref().filter(|it| it.host == *node).map(|it| it.bid)
    }

    /// This node's own bid ends too, if `init` has gone away or a better host has come.
    fn forget_the_silent(&mut self, cx: &Context) {
        let silence = cx.down_after(self.guests.len());
        self.guests.retain(|_, guest| cx.now - guest.heard <= silence);
        if self.first_map.is_none() && (cx.now - self.last_asked > silence || self.host(cx) != cx.address) {
            self.pledge.take_if(|it| it.host == cx.address);
        }
    }
}

fn founder(zone: String, limit_bytes: u64, process: u64) -> NodeInfo {
    NodeInfo { founder: Some(process), ..NodeInfo::new(zone, limit_bytes) }
}
