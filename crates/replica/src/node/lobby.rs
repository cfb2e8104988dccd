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
//! A pledge is kept in memory. If its host dies within the bid, a restart of either node ends it.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::peer::{LobbyNote, Note};
use embedps_protocol::{Address, Decline, NodeInfo, Time};

use super::seeds::Seeds;
use crate::context::Context;

const MAX_GUESTS: usize = 65_536;

pub(super) struct Lobby {
    zone: String,
    process: u64,
    has_checkpoints: bool,
    /// The other nodes that have lately said here that they wait.
    guests: BTreeMap<Address, Guest>,
    /// The host and the bid. It may be this node's own.
    pledge: Option<(Address, u64)>,
    /// When `init` last asked this node as the host.
    last_asked: Time,
}

struct Guest {
    info: NodeInfo,
    heard: Time,
    has_checkpoints: bool,
    /// The bid of this node's that it has pledged itself to.
    pledge: Option<u64>,
}

impl Lobby {
    pub(super) fn new(zone: String, process: u64, has_checkpoints: bool) -> Self {
        Self {
            zone,
            process,
            has_checkpoints,
            guests: BTreeMap::new(),
            pledge: None,
            last_asked: Time::default(),
        }
    }

    /// The node has a cluster, and has no more use for the lobby.
    pub(super) fn close(&mut self) {
        self.guests.clear();
    }

    /// Tells the seeds and the host that this node waits.
    pub(super) fn announce(&mut self, cx: &mut Context, seeds: &Seeds) {
        self.forget_the_silent(cx);
        let hosts = [self.host(cx)].into_iter().chain(self.pledge.clone().map(|(host, _)| host));
        let others: BTreeSet<_> =
            hosts.chain(seeds.names(None).cloned()).filter(|it| *it != cx.address).collect();
        others.iter().for_each(|node| self.greet(cx, node, true));
    }

    pub(super) fn greet(&self, cx: &mut Context, node: &Address, wants_answer: bool) {
        let (zone, process, host) = (self.zone.clone(), self.process, self.host(cx));
        let (pledge, limit_bytes) = (self.pledged_to(node), cx.limits.row_bytes);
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

    pub(super) fn handle(&mut self, cx: &mut Context, from: &Address, note: LobbyNote) {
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
                    let guest = Guest {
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
            LobbyNote::Enlist { bid } => {
                self.pledge.get_or_insert((from.clone(), bid));
                self.greet(cx, from, false);
            }
            LobbyNote::Release { bid } => {
                self.pledge.take_if(|(host, pledged)| (&*host, *pledged) == (from, bid));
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
        let host = self.pledge.as_ref().map_or_else(|| self.host(cx), |(host, _)| host.clone());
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
        let bid = self.pledge.get_or_insert_with(|| (host, cx.nonce())).1;
        let unpledged = self.guests.iter().filter(|(_, guest)| guest.pledge != Some(bid));
        let nodes: Vec<_> = unpledged.map(|(node, _)| node.clone()).collect();
        nodes.iter().for_each(|node| cx.send(node, Note::Lobby(LobbyNote::Enlist { bid })));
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
        self.pledge.as_ref().filter(|(host, _)| host == node).map(|(_, bid)| *bid)
    }

    /// This node's own bid ends too, if `init` has gone away or a better host has come.
    fn forget_the_silent(&mut self, cx: &Context) {
        let silence = cx.down_after(self.guests.len());
        self.guests.retain(|_, guest| cx.now - guest.heard <= silence);
        if cx.now - self.last_asked > silence || self.host(cx) != cx.address {
            self.pledge.take_if(|(host, _)| *host == cx.address);
        }
    }
}

fn founder(zone: String, limit_bytes: u64, process: u64) -> NodeInfo {
    NodeInfo { founder: Some(process), ..NodeInfo::new(zone, limit_bytes) }
}
