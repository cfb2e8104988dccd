//! One node: its replicas, its copy of the map, and the traffic to and from them.

mod catalog;
mod discovery;
mod hold_ups;
mod init;
mod lobby;
mod log_bound;
mod maps;
mod orders;
mod relay;
mod relics;
mod reports;
mod requests;
mod roll_call;
mod seeds;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use embedps_protocol::peer::{Body, Frame, Lives, Note};
use embedps_protocol::{
    Address, Claim, ClaimKeys, ClusterMap, LevelOffer, Membership, NodeReport, Position, ReplicaId, ShardId,
    Time,
};
use embedps_table::TableSet;

use self::discovery::Discovery;
use self::hold_ups::{HoldUps, News};
use self::maps::Maps;
#[cfg(test)]
pub(crate) use self::maps::tests::map_with;
use self::relics::{Holdings, Inquiries};
use self::reports::Reports;
use self::roll_call::RollCall;
use crate::catalog::Steward;
use crate::context::{Context, Env, Outbox};
use crate::disk::{CheckpointHead, CheckpointOp, DiskEvent, DiskRoom, Found, Record, Ticket};
use crate::given_up::Read;
use crate::group::{Replica, Sender};
use crate::link::{Ages, CpuTimes, Outgoing, forwarding};
use crate::machine::{map_in, tables_in};
use crate::read::Permits;
use crate::stage::Fate;
use crate::{Config, Output, RowResult, Screened};

/// How long a stopping node may take to hand its leaderships over.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(3);

/// All the logic of a server. Feed it inputs through the `handle_` methods, then carry out what
/// [`Node::poll`] returns.
///
/// Each `now` must be read after the input arrived: the freshness of pulls rests on it.
pub struct Node {
    cx: Context,
    zone: String,
    started: Time,
    found_replicas: bool,
    next_tick: Time,
    /// While a stopping node hands its leaderships over.
    hand_over_by: Option<Time>,
    log_offset_at_tick: u64,
    disk_room: DiskRoom,
    disk_capacity: log_bound::Capacity,
    /// Whether the log is at its bound, or has been and checkpoints still fail. It may dip below for a moment.
    has_filled_log: bool,
    small_entries: Option<upkeep::SmallEntries>,
    /// Of the last request since the last tick.
    request_wait: Duration,
    cpu_times: CpuTimes,
    replicas: BTreeMap<ShardId, Replica>,
    /// The replicas that have had an input since the last poll.
    touched: BTreeSet<ShardId>,
    permits: Permits,
    /// The finished checkpoints on the disk, whether or not a replica still goes with them.
    checkpoints: BTreeMap<ShardId, CheckpointHead>,
    /// The newest of those checkpoints that had no log at the start. If all logs are lost, no map may have them.
    salvaged_tables: Option<(TableSet, Option<Claim>)>,
    inquiries: Inquiries,
    discovery: Discovery,
    hold_ups: HoldUps,
    maps: Maps,
    reports: Reports,
    /// For the orders to recover that have yet to be carried out or refused.
    roll_calls: BTreeMap<ShardId, RollCall>,
    /// The run of `embedps recover` whose turn it is, and until when.
    turn: Option<(u64, Time)>,
    /// While this node leads the catalog.
    steward: Option<Steward>,
}

impl Node {
    /// Starts from what is on the disk. `seed` must be new at each start.
    pub fn new(config: Config, mut found: Found, seed: u64, now: Time) -> Self {
        // A node that has lost its log still belongs to its cluster, where its checkpoints may be all that is left.
        let is_salvaged = found.map.is_none();
        found.map = found.map.take().or_else(|| map_in(found.checkpoints.get(&ShardId::CATALOG)?));
        let has_checkpoints = !found.checkpoints.is_empty() || !found.unreadable.is_empty();
        let mut cx = Context::new(&config, seed, &found, now);
        (cx.env.map, cx.given_up.traces) = (found.map, found.traces);
        if is_salvaged && let Some(map) = cx.map.clone() {
            tracing::warn!(cluster = %map.cluster, "the log is lost; taking the map from the catalog's checkpoint");
            cx.cover("map taken from a checkpoint");
            cx.write(Record::Map(map));
        }
        for shard in found.unreadable {
            cx.given_up.note_failed_read(shard);
            cx.given_up.rereads.schedule(now, shard, Read::Head, Ticket::default());
        }
        let relics = found.checkpoints.iter().filter(|(shard, _)| !found.replicas.contains_key(shard));
        let salvaged_tables = relics.filter_map(|(_, head)| tables_in(head)).max_by_key(|(it, _)| it.version);
        let mut replicas = BTreeMap::new();
        for (shard, (meta, outlines)) in found.replicas {
            let mut replica = Replica::reopen(&mut cx, shard, meta, outlines, found.checkpoints.get(&shard));
            replica.keep_uncommitted(found.uncommitted.remove(&shard).unwrap_or_default());
            replicas.insert(shard, replica);
        }
        Self {
            discovery: Discovery::new(&mut cx, &config, has_checkpoints, found.pledge),
            cx,
            zone: config.zone,
            started: now,
            found_replicas: !replicas.is_empty(),
            next_tick: now,
            hand_over_by: None,
            log_offset_at_tick: found.log_bytes,
            disk_capacity: Default::default(),
            disk_room: DiskRoom::default(),
            has_filled_log: false,
            small_entries: None,
            request_wait: Duration::ZERO,
            cpu_times: CpuTimes::default(),
            touched: replicas.keys().copied().collect(),
            replicas,
            permits: Permits::default(),
            checkpoints: found.checkpoints,
            salvaged_tables,
            inquiries: Inquiries::default(),
            hold_ups: HoldUps::default(),
            maps: Maps::default(),
            reports: Reports::default(),
            roll_calls: BTreeMap::new(),
            turn: None,
            steward: None,
        }
    }

    /// A frame from another node has arrived.
    pub fn handle_frame(&mut self, now: Time, frame: Frame) {
        self.handle_screened_frame(now, frame, Vec::new());
    }

    /// As [`Node::handle_frame`], with what [`Screened::of_frame`] has found on another task.
    pub fn handle_screened_frame(&mut self, now: Time, frame: Frame, screened: Vec<Option<Screened>>) {
        self.set_time(now);
        if self.screen(&frame) && self.cx.hear_level(frame.levels) {
            self.hear_claim(&frame);
            self.ask_for_newer_map(&frame);
            self.end_arrival(!frame.has_just_started && frame.map_version == self.cx.map_version());
            self.cx.delays.hear(self.cx.now, &self.cx.env.limits, &frame.from, frame.delay);
            let echo = self.cx.links.hear(&frame.from, &frame.link);
            let (out_of_memory, map_version) = (frame.out_of_memory, frame.map_version);
            let sender = Sender { node: &frame.from, out_of_memory, map_version, echo, via: None };
            let mut screened = screened.into_iter();
            for note in frame.notes {
                match note {
                    Note::Relay(request) => {
                        self.handle_relay(sender.node, request, screened.next().flatten())
                    }
                    note => self.handle_note(&sender, note),
                }
            }
        }
    }

    fn handle_note(&mut self, sender: &Sender, note: Note) {
        match note {
            Note::Replica { shard, from, to, lives, history, committed, last_update, body } => {
                let named =
                    if let Body::Raft(message) = &body { message.commit } else { Position::default() };
                let claim = Claim { history, position: committed.unwrap_or(named) };
                self.deliver(sender, shard, (from, to), (&lives, claim, last_update), body)
            }
            Note::Report { process, shards, maps, basis } => {
                self.handle_report(sender.node, process, shards, (maps, basis))
            }
            Note::Recorded { process, shards, map, earlier_maps } => {
                self.handle_recorded(process, shards, map, &earlier_maps)
            }
            Note::Invite { shard, leader, members } => {
                self.handle_invite(sender.node, shard, leader, members)
            }
            Note::Announce(announcement) => self.handle_announce(sender.node, *announcement),
            Note::Silences(silences) => self.discovery.silences = silences,
            Note::Relief(steps) => self.discovery.set_relief(steps),
            Note::Crowded(key) => self.cx.memory.unfit_restore = Some(key),
            Note::Welcome { leads } => self.discovery.welcomed(sender.node, leads, self.cx.now),
            Note::WantMap => self.send_map(sender.node, sender.map_version),
            Note::Map(update) => self.handle_map(sender.node, update),
            Note::Relay(request) => self.handle_relay(sender.node, request, None),
            Note::Relayed { process, connection, response } => {
                self.handle_relayed(process, connection, *response)
            }
            Note::RollCall { shard, nonce, forced, ending } => {
                self.answer_roll_call(sender.node, (shard, nonce), forced, &ending)
            }
            Note::Present { shard, nonce, holding, may_save } => {
                if let Some(call) = self.roll_calls.get_mut(&shard) {
                    call.hear(sender.node, nonce, holding, may_save);
                }
            }
            Note::Probe { .. } => self.cx.send(sender.node, Note::Probed),
            Note::Ping => self.cx.send(sender.node, Note::Pong),
            Note::Pong => {}
            Note::Probed => self.cx.links.handle_probed(sender.node),
            Note::Fragment(fragment) => {
                if let Some(note) = self.cx.links.handle_fragment(sender.node, &fragment) {
                    self.cx.cover("tail arrives in fragments");
                    self.handle_note(&Sender { echo: None, ..*sender }, note);
                }
            }
            Note::GotFragment { id, offset } => self.cx.links.handle_got_fragment(sender.node, id, offset),
            Note::Lobby(note) => self.handle_lobby(sender.node, note),
            Note::Forward { from, to, note } if to != self.cx.address => {
                self.cx.send(&to.clone(), Note::Forward { from, to, note })
            }
            Note::Forward { from, note, .. } => {
                if let Some(note) = forwarding::open(note) {
                    self.cx.cover("note arrives by way of another node");
                    self.handle_note(
                        &Sender { node: &from, echo: None, via: Some(sender.node), ..*sender },
                        note,
                    );
                }
            }
        }
    }

    fn deliver(
        &mut self,
        sender: &Sender,
        shard: ShardId,
        (from, to): (ReplicaId, ReplicaId),
        known: (&Lives, Claim, Option<Position>),
        body: Body,
    ) {
        if let Some((replica, cx)) = self.touch(shard).filter(|(replica, _)| replica.id() == to) {
            replica.handle_note(cx, sender, from, known, body);
        } else if self.cx.map.is_some() && !matches!(body, Body::Absent) {
            self.inquiries.hear(&mut self.cx.out, shard, to, &body);
            let ((lives, history, committed, last_update), body) = (Default::default(), Body::Absent);
            self.cx.send(
                sender.node,
                Note::Replica { shard, from: to, to: from, lives, history, committed, last_update, body },
            );
        }
    }

    fn handle_invite(&mut self, node: &Address, shard: ShardId, leader: ReplicaId, members: Membership) {
        if self.cx.placement(shard).is_none() || self.cx.stopping {
            return;
        }
        self.bury(shard);
        // A replica that could be read would retire now. The one that is given up must, if it comes back.
        self.cx.given_up.retire_record(&mut self.cx.out, &mut self.cx.disk, shard, &members.history.replaced);
        let held = Holdings { replicas: &self.replicas, checkpoints: &self.checkpoints };
        let is_barred = self.cx.given_up.bars_copy(shard, &members)
            || self.inquiries.bars_copy(&mut self.cx, held, shard, &members);
        if self.cx.has_room_to_join(shard, &members) && !is_barred && !self.replicas.contains_key(&shard) {
            self.replicas.insert(shard, Replica::invited(&mut self.cx, shard, members.clone()));
        }
        self.with(shard, |replica, cx| replica.handle_invite(cx, node, leader, members));
    }

    /// The disk has done something that [`Output::Log`] or [`Output::Checkpoint`] asked for.
    pub fn handle_disk(&mut self, now: Time, event: DiskEvent) {
        self.set_time(now);
        match event {
            DiskEvent::Synced(ticket) => {
                self.cx.handle_synced(ticket);
                self.write_map();
                self.continue_init();
                let waiting = self.replicas.iter().filter(|(_, replica)| replica.awaits_sync());
                self.touched.extend(waiting.map(|(shard, _)| *shard));
            }
            DiskEvent::ReadFailed(shard) => self.cx.given_up.note_failed_read(shard),
            DiskEvent::Head { shard, ticket, head } => {
                if self.is_readable_again(shard, ticket, head.is_ok()) {
                    self.checkpoints.extend(head.map(|head| (shard, head)));
                    self.salvage_map();
                    self.salvage_tables(shard);
                    self.revive(shard);
                }
            }
            DiskEvent::Entries { shard, ticket, entries }
                if self.is_readable_again(shard, ticket, entries.is_ok()) =>
            {
                self.revive(shard)
            }
            DiskEvent::Piece { shard, ticket, piece }
                if self.is_readable_again(shard, ticket, piece.is_ok()) =>
            {
                self.revive(shard)
            }
            DiskEvent::Entries { shard, ticket, entries } => {
                self.with(shard, |replica, cx| replica.handle_entries(cx, ticket, entries));
            }
            DiskEvent::Written { shard, ticket, ok } => {
                self.with(shard, |replica, cx| replica.handle_written(cx, ticket, ok));
            }
            DiskEvent::Piece { shard, ticket, piece } => {
                self.with(shard, |replica, cx| replica.handle_piece(cx, ticket, piece));
            }
        }
    }

    /// Whether this was the repetition of a failed read, and has worked. A successor is left alone, unless it is stranded.
    fn is_readable_again(&mut self, shard: ShardId, ticket: Ticket, is_sound: bool) -> bool {
        self.cx.given_up.rereads.finish(self.cx.now, shard, ticket)
            && is_sound
            && self.replicas.get(&shard).is_none_or(|successor| successor.is_stranded(&self.cx))
            && !self.cx.stopping
    }

    fn revive(&mut self, shard: ShardId) {
        if self.cx.given_up.has_record(shard) {
            self.with(shard, Replica::yield_to_forerunner);
        }
        if let Some(replica) = Replica::revive(&mut self.cx, shard, self.checkpoints.get(&shard)) {
            self.replicas.insert(shard, replica);
            self.touched.insert(shard);
        }
    }

    /// Without its log, and with no peer that has a map, the node would belong to no cluster until its next start.
    fn salvage_map(&mut self) {
        let head = self.checkpoints.get(&ShardId::CATALOG).filter(|_| self.cx.map.is_none());
        if let Some(map) = head.and_then(map_in) {
            self.adopt_map(map);
        }
    }

    /// As the start would have done, had it been able to read this checkpoint.
    fn salvage_tables(&mut self, shard: ShardId) {
        let relic = self.checkpoints.get(&shard).filter(|_| !self.cx.given_up.has_record(shard));
        let both = self.salvaged_tables.take().into_iter().chain(relic.and_then(tables_in));
        self.salvaged_tables = both.max_by_key(|(it, _)| it.version);
    }

    /// A shard's [`crate::RowWorker`] has finished a job.
    pub fn handle_rows(&mut self, now: Time, shard: ShardId, ticket: Ticket, result: RowResult) {
        self.set_time(now);
        if matches!(result, RowResult::Gathered(_)) {
            self.read_from(shard, |replica, cx| replica.handle_rows(cx, ticket, result));
        } else {
            self.with(shard, |replica, cx| replica.handle_rows(cx, ticket, result));
        }
    }

    /// Whether entries wait for a [`RowResult::Applied`]. If none does, those results can wait for the next poll, and
    /// other results may overtake them.
    pub fn awaits_applied(&self) -> bool {
        self.cx.out.rows_lagged_in == Some(self.cx.ticks)
    }

    /// Sets the keys with which it signs and checks clients' claims. They follow the cluster's secrets.
    pub fn set_claim_keys(&mut self, keys: ClaimKeys) {
        self.cx.env.claim_keys = keys;
    }

    /// From now on the node declines requests, and hands over the groups that it leads. In memory mode it then
    /// writes its replicas to the disk.
    pub fn begin_stop(&mut self, now: Time) {
        self.set_time(now);
        if !std::mem::replace(&mut self.cx.env.stopping, true) {
            self.hand_over_by = Some(now + HANDOVER_PATIENCE);
        }
        self.next_tick = now;
    }

    /// Whether the process may end: that loses nothing, and costs no group its leader as far as that can be helped.
    pub fn is_stopped(&self) -> bool {
        self.cx.saving && self.unsaved_replicas() == 0
    }

    /// Those that the end of the process would lose.
    pub fn unsaved_replicas(&self) -> usize {
        self.replicas.values().filter(|replica| !replica.is_saved(&self.cx)).count()
    }

    /// Returns whether the handovers have just ended, so that the saving begins.
    fn end_handovers(&mut self) -> bool {
        let (cx, mut replicas) = (&mut self.cx, self.replicas.values());
        let is_over = |by: &mut Time| cx.now >= *by || !replicas.any(|replica| replica.is_needed(cx));
        if self.hand_over_by.take_if(is_over).is_none() {
            return false;
        }
        cx.env.saving = true;
        self.touched.extend(self.replicas.iter().filter(|(_, it)| !it.is_durable()).map(|(shard, _)| *shard));
        true
    }

    /// When [`Node::poll`] must be called, if no input comes first.
    pub fn next_tick(&self) -> Time {
        self.cx
            .links
            .deadline(self.cx.now, self.cx.disk.has_writes())
            .map_or(self.next_tick, |deadline| deadline.min(self.next_tick))
    }

    /// Acts on the inputs so far and on the time, and returns what the driver must do.
    pub fn poll(&mut self, now: Time) -> impl Iterator<Item = Output> + '_ {
        self.set_time(now);
        if now >= self.next_tick {
            // Ticks missed in a pause are not made up for: the others' messages are still in the sockets.
            self.measure_delay(now - self.next_tick);
            let late = now - self.next_tick >= self.cx.limits.tick;
            self.next_tick = if late { now } else { self.next_tick } + self.cx.limits.tick;
            self.tick();
        }
        self.settle();
        loop {
            if self.cx.links.end_turn(self.cx.now) {
                self.end_turn();
            } else if self.cx.begin_turn() {
                self.replicas.values_mut().for_each(|replica| replica.save_commit(&mut self.cx));
                self.cx.disk.flush(&self.cx.env, &mut self.cx.out);
            } else {
                break;
            }
        }
        self.cx.links.take_ready().into_iter().for_each(|frame| self.emit_frame(frame));
        let mut outputs = std::mem::take(&mut self.cx.out.outputs);
        self.permits.follow_map(self.cx.map_version());
        self.permits.review(&mut outputs, |shard| self.replicas.get(&shard)?.read_permit(&self.cx));
        self.cx.out.outputs = outputs;
        self.cx.out.outputs.drain(..)
    }

    /// Does all that the inputs have made possible, and hands the notes for other nodes to their links.
    fn settle(&mut self) {
        loop {
            while let Some(shard) = (self.touched.pop_first())
                .or_else(|| self.cx.buffers.read_backs.call_next(self.cx.now, &self.cx.env.limits))
            {
                self.advance(shard);
            }
            let own: Vec<_> =
                self.cx.out.notes.extract_if(.., |(to, _)| *to == self.cx.env.address).collect();
            if own.is_empty() && !self.end_handovers() {
                break;
            }
            for (node, note) in own {
                let (out_of_memory, map_version) = (self.cx.memory.out_of_memory, self.cx.map_version());
                let sender = Sender { node: &node, out_of_memory, map_version, echo: None, via: None };
                self.handle_note(&sender, note);
            }
        }
        self.cx.links.post(self.cx.out.notes.drain(..));
    }

    fn end_turn(&mut self) {
        for (shard, replica) in &mut self.replicas {
            if replica.send_entries(&mut self.cx) {
                self.touched.insert(*shard);
            }
        }
        self.settle();
        self.replicas.values_mut().for_each(|replica| replica.send_statuses(&mut self.cx));
        let Context { out, links, env, .. } = &mut self.cx;
        links.post(out.notes.extract_if(.., |(to, _)| *to != env.address));
        links.send();
        self.favour_quick_peers();
        self.settle();
    }

    /// Behind a narrow uplink, whoever is sent entries last stays behind, and wins no election. That must not be the only quick peer.
    fn favour_quick_peers(&mut self) {
        let Context { links, delays, env: Env { limits, now, .. }, .. } = &mut self.cx;
        if delays.own().recent > limits.slow_margin {
            links.put_last(|node| delays.of(*now, node).is_some_and(|it| it.usual > limits.slow_margin));
        }
    }

    /// The request that comes next has waited this long in the driver's queue. That counts towards the node's delay.
    pub fn note_request_wait(&mut self, wait: Duration) {
        self.request_wait = wait;
    }

    /// Call it before each [`Node::poll`] that is due by [`Node::next_tick`].
    pub fn note_cpu_times(&mut self, times: CpuTimes) {
        self.cpu_times = times;
    }

    fn measure_delay(&mut self, tick_lateness: Duration) {
        let cx = &mut self.cx;
        let disk = cx.disk.wait(cx);
        let own = Ages { local: disk.max(std::mem::take(&mut self.request_wait)), disk, ..Ages::default() };
        let ages = self.replicas.values_mut().map(|replica| replica.unfinished_work(cx)).fold(own, Ages::max);
        cx.delays.tick(cx.now, &cx.env.limits, tick_lateness, ages, self.cpu_times);
    }

    fn tick(&mut self) {
        self.cx.env.ticks += 1;
        self.cx.links.tick(self.cx.ticks);
        self.end_arrival(false);
        for (shard, replica) in &mut self.replicas {
            replica.tick(&mut self.cx);
            self.touched.insert(*shard);
        }
        let Outbox { bundles, outputs, .. } = &mut self.cx.out;
        outputs.extend(bundles.tick(self.cx.env.now).map(|(to, response)| Output::Response(to, response)));
        self.keep_within_bounds();
        self.wait_for_stragglers();
        self.tell_of_hold_ups();
        let held = Holdings { replicas: &self.replicas, checkpoints: &self.checkpoints };
        self.inquiries.tick(&mut self.cx, held);
        self.tend_cluster();
        let has_announced = self.announce();
        let basis = self.map_basis();
        self.reports.send(&mut self.cx, &self.replicas, &self.discovery, basis, has_announced);
    }

    fn tell_of_hold_ups(&mut self) {
        let (cx, replicas) = (&self.cx, &self.replicas);
        if !cx.ticks.is_multiple_of(cx.limits.election_ticks as u64) {
            return;
        }
        let held_up = replicas.iter().filter(|(_, it)| it.hold_up(cx).is_some()).map(|(shard, _)| *shard);
        match self.hold_ups.observe(cx.now, held_up) {
            Some(News::Lasting { shards, shard, span }) => {
                let (why, it) =
                    (replicas[&shard].hold_up(cx).unwrap_or_default(), replicas[&shard].report(cx));
                tracing::warn!(
                    %shard, shards, term = it.term, last = it.last.index, applied = it.applied, silent = ?it.missing,
                    "held up for {span:.0?}: {why}; see `embedps status`"
                );
            }
            Some(News::Over) => tracing::info!("no shard is held up any more"),
            None => {}
        }
    }

    fn end_arrival(&mut self, is_vouched_for: bool) {
        if self.cx.arrival.advance(self.cx.now, is_vouched_for) {
            self.replicas.values_mut().for_each(|replica| replica.stand_if_wanted(&mut self.cx));
            self.touched.extend(self.replicas.keys());
        }
    }

    fn advance(&mut self, shard: ShardId) {
        self.permits.doubt(shard);
        let Some(replica) = self.replicas.get_mut(&shard) else { return };
        replica.advance(&mut self.cx, self.checkpoints.get(&shard));
        if let Some(head) = replica.take_finished_checkpoint() {
            self.checkpoints.insert(shard, head);
        }
        if shard == ShardId::CATALOG {
            self.follow_catalog();
        }
        self.bury(shard);
    }

    /// Forgets the shard's replica if it has ended. Its checkpoint goes only if a majority of the full count goes on.
    fn bury(&mut self, shard: ShardId) {
        let Some(fate) = self.replicas.get(&shard).and_then(Replica::fate) else { return };
        self.replicas.remove(&shard);
        if fate == Fate::Removed {
            self.delete_checkpoint(shard);
        }
    }

    fn delete_checkpoint(&mut self, shard: ShardId) {
        self.checkpoints.remove(&shard);
        self.cx.out.checkpoint(shard, CheckpointOp::Delete);
    }

    fn emit_frame(&mut self, Outgoing { to, lane, header: link, notes }: Outgoing) {
        let cx = &mut self.cx;
        let (from, cluster) = (cx.address.clone(), cx.map.as_ref().map(|map| map.cluster));
        let (map_version, delay) = (cx.map_version(), cx.delays.stamp(cx.now, &to));
        let (out_of_memory, has_just_started) = (cx.memory.out_of_memory, cx.arrival.is_recent());
        let frame = Frame {
            from,
            cluster,
            levels: cx.level_offer(),
            map_version,
            out_of_memory,
            has_just_started,
            delay,
            link,
            notes,
        };
        cx.out.outputs.push(Output::Frame(to, lane, frame));
    }

    fn set_time(&mut self, now: Time) {
        self.cx.env.now = self.cx.now.max(now);
    }

    /// The shard's replica, which will be advanced at the next poll.
    fn touch(&mut self, shard: ShardId) -> Option<(&mut Replica, &mut Context)> {
        let replica = self.replicas.get_mut(&shard).filter(|replica| replica.fate().is_none())?;
        self.touched.insert(shard);
        Some((replica, &mut self.cx))
    }

    fn with(&mut self, shard: ShardId, act: impl FnOnce(&mut Replica, &mut Context)) {
        if let Some((replica, cx)) = self.touch(shard) {
            act(replica, cx);
        }
    }

    /// As [`Node::with`], for a step of a pull. That leaves the replica nothing further to do, unless its claims
    /// were news. Returns whether there is a replica.
    fn read_from(&mut self, shard: ShardId, act: impl FnOnce(&mut Replica, &mut Context)) -> bool {
        let Some(replica) = self.replicas.get_mut(&shard).filter(|it| it.fate().is_none()) else {
            return false;
        };
        let before = replica.log_indexes();
        act(replica, &mut self.cx);
        if replica.log_indexes() != before {
            self.touched.insert(shard);
        }
        true
    }

    /// The node's copy of the map, once it belongs to a cluster.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.cx.map.as_ref()
    }

    /// See [`crate::Limits::row_bytes`].
    pub fn row_limit_bytes(&self) -> u64 {
        self.cx.limits.row_bytes
    }

    /// How many outputs the inputs since the last poll have caused so far.
    pub fn waiting_outputs(&self) -> usize {
        self.cx.out.outputs.len()
    }

    /// How often each rare path has been taken.
    pub fn coverage(&self) -> &BTreeMap<&'static str, u64> {
        &self.cx.out.coverage
    }

    /// What it says of its levels in a handshake.
    pub fn level_offer(&self) -> LevelOffer {
        self.cx.level_offer()
    }

    /// The node as of its last input.
    pub fn report(&self, now: Time) -> NodeReport {
        let cx = &self.cx;
        let replicas =
            self.replicas.values().filter(|replica| replica.fate().is_none() && !replica.is_filling());
        let strays = cx
            .map
            .iter()
            .flat_map(|map| replicas.clone().flat_map(|it| it.machine().state().stray_tables(map)));
        let strays: BTreeMap<_, _> =
            strays.map(|(claim, it)| ((it.id, it.version, it.rate.lr.to_bits()), (claim, it))).collect();
        NodeReport {
            address: cx.address.clone(),
            zone: self.zone.clone(),
            uptime: now - self.started,
            levels: cx.limits.levels,
            folder_levels: cx.levels,
            map_version: cx.map_version(),
            map_claim: cx.map.as_ref().map(|map| map.claim()).unwrap_or_default(),
            stray_tables: strays.into_values().map(|(claim, table)| (claim, table.clone())).collect(),
            later_tables: self.later_tables().cloned(),
            row_bytes: self.memory_bytes() + self.cut_bytes(),
            memory_limit_bytes: cx.limits.row_bytes,
            out_of_memory: cx.memory.out_of_memory,
            log_bytes: self.log_bytes(),
            disk_trouble: cx.disk_trouble() || self.cannot_free_log(),
            disk_is_outgrown: cx.disk.shortage.for_pushes,
            copy_lacks_room: self.replicas.values().any(Replica::lacks_room_for_copy),
            unreadable: cx
                .given_up
                .unreadable(cx)
                .filter(|shard| !self.replicas.get(shard).is_some_and(Replica::is_whole))
                .collect(),
            keeps_unjudged: replicas.clone().any(Replica::is_unjudged) || self.inquiries.are_unanswered(),
            counters: cx.out.counters.clone(),
            replicas: replicas.map(|replica| replica.report(cx)).collect(),
            relics: self.checkpoints.keys().filter_map(|shard| self.relic(*shard)).collect(),
            shortfall: self.steward.as_ref().and_then(Steward::shortfall),
            activity: Default::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::codec::encode;
    use embedps_protocol::peer::Announcement;

    use super::*;
    use crate::Limits;
    use crate::link::FRAME_BYTES;

    #[test]
    fn notes_without_payloads_are_packed_by_their_size_too() {
        let config =
            Config { address: "a".into(), zone: String::new(), join: Vec::new(), limits: Limits::default() };
        let mut node = Node::new(config, Found::default(), 1, Time::default());
        let note = Note::Announce(Box::new(Announcement { zone: "z".repeat(50_000), ..Default::default() }));
        (0..100).for_each(|_| node.cx.send(&"b".into(), note.clone()));
        let sizes: Vec<_> = (node.poll(Time::default()))
            .filter_map(|output| {
                if let Output::Frame(.., frame) = output { Some(encode(frame).byte_len()) } else { None }
            })
            .collect();
        assert!(sizes.len() == 5 && sizes.iter().all(|bytes| *bytes <= FRAME_BYTES), "{sizes:?}");
    }
}
