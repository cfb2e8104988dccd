//! How a node finds its cluster, keeps out of any other, and tells the catalog that it is alive.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::time::Duration;

use embedps_protocol::peer::{Announcement, Frame, LobbyNote, Note, Relief};
use embedps_protocol::{Address, ClusterMap, Identity, Level, Membership, Price, Time};
use embedps_table::TableId;

use super::Node;
use super::lobby::Lobby;
use super::seeds::Seeds;
use super::tree::has_tree;
use crate::context::Context;
use crate::disk::Pledge;
use crate::group::Sender;
use crate::link::{forwarding, tick_of};
use crate::{Config, Output};

/// For this many announcements after its start, a node exits if its seeds are of another cluster.
const STARTUP_ANNOUNCEMENTS: u32 = 20;
/// Every so many announcements go to the seeds as well, which are then looked up again. If they have all come back
/// empty, they know of nobody but each other.
const SEED_ANNOUNCEMENTS: u64 = 8;
/// See [`Node::call_on_seeds`]. One may be down.
const SEED_CALLERS: usize = 2;
/// The first announcements of a node without a cluster come this many times as often, and are this many.
const EAGER_ANNOUNCEMENTS: u32 = 4;
/// A node that has filled one of so many parts of its room says so early. A small one can fill up in a few periods,
/// and the catalog would let a drain begin that does not fit.
const ANNOUNCED_PARTS: u32 = 32;

/// Whether the node has announced itself in this tick.
#[derive(PartialEq)]
pub(super) enum Announced {
    No,
    Directly,
    /// To this leader of the catalog.
    ByTree(Address),
}

pub(super) struct Discovery {
    pub(super) seeds: Seeds,
    pub(super) lobby: Lobby,
    last_announcement: Option<Time>,
    /// See [`Node::call_on_seeds`].
    next_call_on_seeds: Time,
    announced_bytes: u64,
    announcements: u64,
    catalog_leader: Option<(Address, Time)>,
    /// This node's tick at the start of its last round trip to the catalog's leader over their own link, or at the end of one by the tree.
    answered_tick: u64,
    /// See [`Announcement::working_for`].
    working_since: Option<Time>,
    /// See [`Announcement::relief`].
    pub(super) relief: Relief,
    /// See [`Announcement::silences`].
    pub(super) silences: Vec<(Address, Duration)>,
}

impl Discovery {
    pub(super) fn new(
        cx: &mut Context,
        config: &Config,
        has_checkpoints: bool,
        pledge: Option<Pledge>,
    ) -> Self {
        let process = cx.nonce();
        cx.env.process = process;
        Self {
            seeds: Seeds::new(config.address.clone(), config.join.clone()),
            lobby: Lobby::new(cx, config.zone.clone(), process, has_checkpoints, pledge),
            last_announcement: None,
            next_call_on_seeds: cx.now,
            announced_bytes: 0,
            announcements: 0,
            catalog_leader: None,
            answered_tick: 0,
            working_since: None,
            relief: Relief::default(),
            silences: Vec::new(),
        }
    }

    pub(super) fn set_relief(&mut self, relief: Relief) {
        let before = std::mem::replace(&mut self.relief, relief);
        let share = format_args!("{:.0}%", 100.0 * relief.share());
        match relief.share().total_cmp(&before.share()) {
            Ordering::Less => tracing::warn!(%share, "this node stays behind, and is given fewer shards"),
            Ordering::Greater => tracing::info!(%share, "this node is given more shards again"),
            Ordering::Equal => {}
        }
        match relief.has_leads_by_cost().cmp(&before.has_leads_by_cost()) {
            Ordering::Greater => {
                tracing::warn!("this node is slower than its partners, and is given fewer leads")
            }
            Ordering::Less => tracing::info!("this node is given its share of the leads again"),
            Ordering::Equal => {}
        }
    }

    /// The node has its first map, so the catalog should hear of it at once.
    pub(super) fn joined(&mut self, tick: u64) {
        self.answered_tick = tick;
        self.lobby.close();
        self.last_announcement = None;
    }

    /// The catalog's leader, or if that is unknown, all who might be.
    pub(super) fn catalog_nodes<'a>(&'a self, map: &'a ClusterMap) -> impl Iterator<Item = &'a Address> {
        let leader = self.catalog_leader.as_ref().map(|(leader, _)| leader);
        let members = map.catalog.members.members().map(|member| &member.node).chain(&map.catalog.target);
        members.filter(|_| leader.is_none()).chain(leader).collect::<BTreeSet<_>>().into_iter()
    }

    /// While the catalog's leader does not answer over its own link, a note for it also goes by way of the catalog's voters.
    /// While no leader is known they take turns, since every node is then calling all of them.
    pub(super) fn send_round_cut(&self, cx: &mut Context, map: &ClusterMap, note: impl Fn() -> Note) {
        let period_ticks = cx.announce_period(map.nodes.len()).div_duration_f64(cx.limits.tick);
        if cx.levels.active < Level::SECOND
            || cx.ticks.saturating_sub(self.answered_tick) as f64 <= 2.0 * period_ticks
        {
            return;
        }
        let me = cx.address.clone();
        for to in self.catalog_nodes(map).filter(|it| **it != me) {
            let voters = map.catalog.members.voters.iter().map(|voter| &voter.node);
            let ways = Vec::from_iter(voters.filter(|it| *it != to && **it != me));
            for (nth, via) in ways.iter().enumerate() {
                if self.catalog_leader.is_some() || nth == self.announcements as usize % ways.len() {
                    cx.send(via, forwarding::wrap(cx, to, note()));
                }
            }
        }
    }

    pub(super) fn welcomed(&mut self, sender: &Sender, leads: bool, is_by_tree: bool, cx: &Context) {
        let (by, now) = (sender.node, cx.now);
        if leads {
            let asked_tick =
                sender.echo.map_or(0, |round| cx.ticks.saturating_sub(cx.links.ticks_since(round)));
            self.answered_tick = if is_by_tree { cx.ticks } else { self.answered_tick.max(asked_tick) };
            self.catalog_leader = Some((by.clone(), now));
            self.working_since.get_or_insert(now);
        } else {
            self.catalog_leader.take_if(|(leader, _)| leader == by);
        }
    }
}

impl Node {
    /// Whether the frame may be of this node's cluster.
    pub(super) fn screen(&self, frame: &Frame) -> bool {
        self.cx.map.as_ref().zip(frame.cluster).is_none_or(|(map, theirs)| map.cluster == theirs)
    }

    pub(super) fn hear_claim(&mut self, frame: &Frame) {
        let Some(cluster) = frame.cluster.filter(|_| self.cx.map.is_none()) else { return };
        let Discovery { seeds, lobby, .. } = &mut self.discovery;
        for note in &frame.notes {
            match note {
                Note::Announce(said) if seeds.hear_claim(cluster, said.is_to_seed) => {
                    lobby.listen_on(&self.cx)
                }
                Note::Welcome { leads: true } => lobby.hear_leader(
                    &self.cx,
                    &frame.from,
                    tick_of(frame.link.round),
                    (cluster, frame.map_version),
                ),
                _ => {}
            }
        }
    }

    /// The seed of an [`Output::Meet`] has led to these nodes. `are_most` is whether they have most of its addresses.
    pub fn handle_seed(&mut self, now: Time, seed: &Address, nodes: Vec<Identity>, are_most: bool) {
        self.set_time(now);
        let is_starting_up = self.is_starting_up();
        if self.gathering.place(&self.cx).is_some() {
            let empty = nodes.iter().filter(|node| node.cluster.is_none());
            empty.for_each(|node| self.announce_to_seed(&node.name));
        }
        let (cx, Discovery { seeds, lobby, .. }) = (&mut self.cx, &mut self.discovery);
        let ours = cx.map.as_ref().map(|map| map.cluster);
        for Identity { name, cluster } in seeds.met(seed, nodes, are_most) {
            match (ours, cluster) {
                (Some(ours), Some(theirs)) if ours != theirs => tracing::error!(
                    "this node belongs to cluster {ours}, but {seed} in --join leads to another cluster, {theirs}"
                ),
                (Some(_), _) => cx.send(&name, Note::Welcome { leads: self.steward.is_some() }),
                (None, _) => match cluster.zip(seeds.cluster_besides(cluster)) {
                    Some((one, (node, other))) => tracing::error!(
                        "--join leads to two clusters, {one} at {name} and {other} at {node}, so this node joins \
                         neither; give addresses of one cluster only"
                    ),
                    None => lobby.greet(cx, &name, true),
                },
            }
        }
        if let Some(ours) = ours.filter(|ours| is_starting_up && seeds.are_mostly_foreign(*ours)) {
            cx.out.outputs.push(Output::Fatal(format!(
                "this data folder belongs to cluster {ours}, but --join leads to another cluster; check --data \
                 and --join"
            )));
        }
    }

    fn is_starting_up(&self) -> bool {
        self.cx.now - self.started < self.cx.limits.announce * STARTUP_ANNOUNCEMENTS
    }

    /// Tells the catalog's leader that this node is alive, or if that is unknown, all who might know.
    pub(super) fn announce(&mut self) -> Announced {
        let memory_bytes = self.memory_bytes();
        let (cx, discovery) = (&mut self.cx, &mut self.discovery);
        let is_eager = cx.map.is_none() && discovery.announcements < EAGER_ANNOUNCEMENTS.into();
        let has_waited = |span| discovery.last_announcement.is_none_or(|last| cx.now - last >= span);
        let grown_bytes = memory_bytes.saturating_sub(discovery.announced_bytes);
        let has_grown = grown_bytes > cx.limits.row_bytes / u64::from(ANNOUNCED_PARTS)
            && has_waited(cx.limits.announce / ANNOUNCED_PARTS);
        if !has_grown && !has_waited(cx.limits.announce / if is_eager { EAGER_ANNOUNCEMENTS } else { 1 }) {
            return Announced::No;
        }
        let mut groups = Vec::new();
        for (shard, replica) in &self.replicas {
            let listed = cx.placement(*shard);
            let is_newer = |members: &&Membership| listed.is_none_or(|it| members.is_newer_than(&it.members));
            let newer = replica.members_to_announce(cx).filter(is_newer);
            groups.extend(newer.map(|members| (*shard, members.clone())));
        }
        let has_news = !groups.is_empty() || self.replicas.values().any(|it| it.settled_child(cx).is_some());
        let period = cx.announce_period(cx.map.as_ref().map_or(0, |map| map.nodes.len()));
        if !is_eager && !has_grown && !has_news && !has_waited(period) {
            return Announced::No;
        }
        let span = discovery.last_announcement.replace(cx.now).map_or(period, |last| cx.now - last);
        let rows =
            Vec::from_iter(self.replicas.iter_mut().map(|(shard, it)| (*shard, it.take_client_rows())));
        let per_s = |count: fn((u64, u64)) -> u64| {
            let counts =
                rows.iter().map(|(shard, rows)| (*shard, count(*rows))).filter(|(_, rows)| *rows > 0);
            Vec::from_iter(counts.map(|(shard, rows)| (shard, (rows as f64 / span.as_secs_f64()) as u32)))
        };
        let (loads, pushes) = (per_s(|(pulled, pushed)| pulled + pushed), per_s(|(_, pushed)| pushed));
        let busy_percent = cx.delays.strain.take_mean_busy_percent();
        discovery
            .catalog_leader
            .take_if(|(_, heard)| cx.now - *heard > period * 2 && !self.gathering.awaits_answer());
        if discovery.catalog_leader.is_none() || cx.disk_trouble() {
            discovery.working_since = None;
        }

        discovery.announcements += 1;
        discovery.announced_bytes = memory_bytes;
        let leader = discovery.catalog_leader.as_ref().map(|(leader, _)| leader);
        // The nodes in a tree take turns, and leave the rest to the catalog's members.
        let rank = self.gathering.place(cx).map(|place| place.rank as u64).filter(|_| leader.is_some());
        let seeds_are_due = match rank.zip(cx.map.as_ref()) {
            Some((rank, map)) => (discovery.announcements + rank).is_multiple_of(map.nodes.len() as u64),
            None => discovery.announcements.is_multiple_of(SEED_ANNOUNCEMENTS),
        };
        cx.out
            .outputs
            .extend(discovery.seeds.to_meet(seeds_are_due, cx.map.is_none()).cloned().map(Output::Meet));
        let Some(map) = &cx.map.clone() else {
            discovery.lobby.announce(cx, &discovery.seeds);
            return Announced::Directly;
        };

        let by_tree = self.gathering.choose_way(cx, leader, has_grown || has_news);
        let mut recipients: BTreeSet<_> =
            discovery.catalog_nodes(map).filter(|_| by_tree.is_none()).cloned().collect();
        // A seed that the map has forgotten may return empty. It should hear of its cluster before `init` finds it.
        let is_due = |seed: &&Address| {
            (seeds_are_due && rank.is_none()) || leader.is_none() || !map.nodes.contains_key(seed)
        };
        let seeds: BTreeSet<_> = discovery.seeds.names(Some(map.cluster)).cloned().collect();
        recipients.extend(seeds.iter().filter(is_due).cloned());
        let grace = cx.grace(map);
        let table_bytes = self.larger_tables();
        let contents = self.contents(&table_bytes);
        let said = Announcement {
            groups,
            loads,
            pushes,
            busy_percent,
            table_bytes,
            contents,
            ..self.condition(grace)
        };
        for node in &recipients {
            let said = Announcement { is_to_seed: seeds.contains(node), ..said.clone() };
            self.cx.send(node, Note::Announce(Box::new(said)));
        }
        let note = Note::Announce(Box::new(said));
        if let Some(leader) = by_tree {
            self.gathering.send_up(&self.cx, &leader, note);
            return Announced::ByTree(leader);
        }
        self.discovery.send_round_cut(&mut self.cx, map, || note.clone());
        Announced::Directly
    }

    /// A seed that returns empty listens for its cluster only for a moment, and then lets `init` use it. With a tree, some
    /// followers of the catalog make sure that it hears one announcement in that time.
    pub(super) fn call_on_seeds(&mut self) {
        let (cx, discovery) = (&self.cx, &mut self.discovery);
        let Some(map) =
            cx.map.clone().filter(|map| has_tree(cx, map) && cx.now >= discovery.next_call_on_seeds)
        else {
            return;
        };
        discovery.next_call_on_seeds = cx.now + cx.limits.arrival_time * 3 / 4;
        let leader = discovery.catalog_leader.as_ref().map(|(leader, _)| leader);
        let voters = &map.catalog.members.voters;
        let followers = voters.iter().filter(|it| Some(&it.node) != leader || voters.len() == 1);
        if followers.take(SEED_CALLERS).any(|it| it.node == cx.address) {
            let seeds = Vec::from_iter(
                discovery.seeds.names(Some(map.cluster)).filter(|it| Some(*it) != leader).cloned(),
            );
            seeds.iter().for_each(|seed| self.announce_to_seed(seed));
        }
    }

    fn announce_to_seed(&mut self, seed: &Address) {
        let Some(grace) = self.cx.map.as_ref().map(|map| self.cx.grace(map)) else { return };
        let said =
            Announcement { is_to_seed: true, table_bytes: self.larger_tables(), ..self.condition(grace) };
        self.cx.send(seed, Note::Announce(Box::new(said)));
    }

    /// The catalog's leader may have no rows of its own to judge by.
    fn larger_tables(&self) -> Vec<(TableId, u64)> {
        const MAX_TABLES: usize = 64;
        let Some(map) = &self.cx.map else { return Vec::new() };
        let sizes =
            self.replicas.iter().map(|(shard, it)| Vec::from_iter(it.table_bytes(map.portion(*shard))));
        let mut sizes = sizes.into_iter().find(|it| !it.is_empty()).unwrap_or_default();
        // One with a capacity counts as its reservation, and leaves its place to the next.
        sizes.retain(|(id, _)| map.tables.get(*id).is_some_and(|it| !it.has_reserved_room()));
        sizes.sort_unstable_by_key(|(id, bytes)| (Reverse(*bytes), *id));
        sizes.truncate(MAX_TABLES);
        sizes
    }

    /// The part of an announcement that says how things are, and not what has happened since the last.
    fn condition(&self, grace: Duration) -> Announcement {
        let is_cramped = self.replicas.values().any(|it| it.goes_without_checkpoints());
        let mut it = Announcement {
            zone: self.zone.clone(),
            limit_bytes: self.cx.limits.row_bytes,
            used_bytes: self.memory_bytes(),
            disk_free_bytes: if is_cramped { Some(0) } else { self.disk_capacity.free_row_bytes },
            file_system: self.disk_room.file_system,
            disk_sharers: self.disk_capacity.sharers(),
            working_for: self.discovery.working_since.map_or(Duration::ZERO, |since| self.cx.now - since),
            relief: self.discovery.relief,
            busy_percent: self.cx.delays.busy_percent(&self.cx.limits),
            backlog: self.cx.delays.strain.backlog(),
            clients: self.cx.clients,
            silences: self.discovery.silences.clone(),
            found_replicas: self.has_been_member,
            is_seed: self.discovery.seeds.lead_to(&self.cx.address),
            process: self.cx.process,
            ..Announcement::default()
        };
        for (shard, replica) in &self.replicas {
            let bytes = replica.machine().counted_bytes();
            if replica.has_all_rows() && !replica.is_replaying() {
                let state_bytes = replica.machine().state_bytes();
                it.sizes.push((*shard, bytes - state_bytes + Price::of_state(state_bytes)));
            } else {
                it.used_bytes -= bytes;
            }
            if let Some((child, is_open)) = replica.settled_child(&self.cx) {
                if is_open { &mut it.opened } else { &mut it.renounced }.push(child);
            }
            it.pinned_tables.extend(replica.pinned_tables());
            it.leading.extend(replica.is_leader().then_some(*shard));
            it.led.extend(replica.view(&self.cx).leader_hint().map(|_| *shard));
            it.stalled.extend(replica.stalled_for(grace).map(|node| (*shard, node.clone())));
        }
        it
    }

    /// Any frame from a node that has a map makes the waiting one ask for it.
    pub(super) fn handle_lobby(&mut self, from: &Address, note: LobbyNote) {
        match self.cx.map {
            Some(_) => self.cx.send(from, Note::Welcome { leads: self.steward.is_some() }),
            None => self.discovery.lobby.handle(&mut self.cx, &self.discovery.seeds, from, note),
        }
    }
}
