//! Clients' requests: checked, and handed to the replica that they are for.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{
    Address, Answer, Change, ClusterMap, Command, CutStep, Decline, Epoch, LARGE_PADDING, Level, Op, Refusal,
    Request, Settings, ShardId, SplitChange, SplitStep, TURN_LEASE, Team, Time, WriterOp,
};

use super::Node;
use super::leader_watchers::{CLIENTS_PER_TICK, Question};
use crate::asker::{Asker, Route};
use crate::group::Replica;
use crate::push::Proposal;
use crate::push::sessions::opening;
use crate::read::{Have, Pull, Wanted, may_redirect};
use crate::{ConnectionId, Output, Screened};

impl Node {
    /// A client's request has arrived.
    pub fn handle_request(&mut self, now: Time, from: ConnectionId, request: Request) {
        self.handle_screened_request(now, (from, Team::UNCONFINED), request, None);
    }

    /// As [`Node::handle_request`], with the caller's team, and what another task has found by reading its payload.
    pub fn handle_screened_request(
        &mut self,
        now: Time,
        from: (ConnectionId, Team),
        request: Request,
        screened: Option<Screened>,
    ) {
        let route = if request.relay { Route::EntryNode } else { Route::Direct };
        self.handle_routed_request(now, from, route, request, screened);
    }

    /// As [`Node::handle_request`], for a read token's request for rows. Those leave room for the others'.
    pub fn handle_readers_pull(&mut self, now: Time, from: ConnectionId, request: Request) {
        self.handle_routed_request(now, (from, Team::UNCONFINED), Route::Reader, request, None);
    }

    /// A client's connection has ended.
    pub fn note_closed(&mut self, now: Time, connection: ConnectionId) {
        self.leader_watchers.forget(connection);
        self.silence_watchers.forget(connection);
        self.offers.forget(connection);
        self.end_upload(now, connection);
        self.fail_upload(now, connection);
    }

    /// The driver has answered these under the shard's [`Output::Permit`]. Tell the node once a tick, and before a report.
    pub fn note_permitted_pulls(&mut self, now: Time, shard: ShardId, pulls: u64, rows: u64) {
        self.set_time(now);
        self.read_from(shard, |replica, cx| replica.note_permitted_pulls(cx, pulls, rows));
    }

    fn handle_routed_request(
        &mut self,
        now: Time,
        (from, team): (ConnectionId, Team),
        route: Route,
        request: Request,
        screened: Option<Screened>,
    ) {
        self.set_time(now);
        let asker = Asker { connection: from, id: request.id, route, epoch: request.epoch, team };
        if request.relay && matches!(request.op, Op::Push { .. } | Op::OpenSession { .. }) {
            let released = self.cx.out.bundles.add(now, from, request.id);
            self.cx.out.outputs.extend(released.into_iter().map(|response| Output::Response(from, response)));
        }
        if let Op::Recover(order) = &request.op {
            self.join_on_order(order);
        }
        let redirects =
            |shard| self.replicas.get(&shard).is_some_and(|it: &Replica| it.redirects_pulls(&self.cx));
        let is_redirected = may_redirect(&request) && request.op.shard().is_some_and(redirects);
        let result = match (self.cx.map.clone(), request.op) {
            (Some(map), _) if request.cluster.is_some_and(|theirs| theirs != map.cluster) => {
                Some(Err(Decline::WrongCluster(map.cluster)))
            }
            _ if is_redirected => {
                self.cx.cover("a strained node redirects a pull");
                Some(Err(Decline::Busy))
            }
            (_, Op::Inspect) => Some(Ok(Answer::Report(Box::new(self.report(now))))),
            (_, Op::InspectAncestry) => Some(Ok(Answer::Report(Box::new(self.report_with_ancestry(now))))),
            (_, Op::Echo { .. }) => Some(Ok(Answer::Echo(Bytes::from_static(&LARGE_PADDING)))),
            (_, Op::DiskSize) => Some(Ok(Answer::DiskSize(self.disk_capacity.size(&self.cx.limits)))),
            (_, Op::Init { cluster, nodes, settings }) => {
                Some(self.discovery.init(&mut self.cx, cluster, nodes, settings))
            }
            (None, _) => Some(Err(Decline::Uninitialized)),
            (Some(map), Op::Watch { node }) if map.nodes.contains_key(&node) => {
                self.silence_watchers.remember(node, from, asker.id);
                None
            }
            (_, Op::Watch { .. }) => Some(Err(Decline::NotHere)),
            (Some(map), op) => self.route(&map, asker, op, screened),
        };
        if let Some(result) = result {
            self.cx.respond(asker, None, result);
        }
    }

    fn give_turn(&mut self, run: u64, is_wanted: bool) -> Answer {
        let now = self.cx.now;
        if self.turn.is_none_or(|(holder, until)| holder == run || until <= now) {
            self.turn = is_wanted.then_some((run, now + TURN_LEASE));
        }
        self.replicas.values_mut().for_each(|replica| replica.renew_filling(now));
        Answer::Turn(self.turn.map(|(holder, _)| holder))
    }

    /// `None` if a replica will respond.
    pub(super) fn route(
        &mut self,
        map: &Arc<ClusterMap>,
        mut asker: Asker,
        mut op: Op,
        screened: Option<Screened>,
    ) -> Option<Result<Answer, Decline>> {
        if !matches!(op, Op::Split { .. }) && op.shard().is_some_and(|shard| self.is_orphan(shard)) {
            return Some(Err(Decline::NotHere));
        }
        // Nothing of a later level is relayed or logged.
        op.adapt_to_level(self.cx.levels.active);
        if op.level() > self.cx.levels.active {
            // Its client may not reach the leader, and has a request of an earlier level that can be relayed.
            if asker.route == Route::EntryNode && matches!(op, Op::KeyedEdit(_) | Op::CreateTables(_)) {
                return Some(Ok(op
                    .level()
                    .refuse(&format!("this node is at level {}", self.cx.levels.active))));
            }
            return self.ask_catalog(map, asker, |it| it.refuse_early(op.level()));
        }
        // A relay of level 1 would pass a team's restore off as an operator's, whose writers have no bound.
        let needs_team =
            asker.team != Team::UNCONFINED && matches!(op, Op::Writers { op: WriterOp::Raise { .. }, .. });
        let is_fenced = op.needs_fence() && asker.epoch != Epoch::NONE;
        if !matches!(op, Op::Push { .. })
            && is_fenced == op.needs_fence()
            && (!(needs_team || is_fenced) || self.cx.levels.active >= Level::SECOND)
            && let Some(leader) = op.relayable_to().and_then(|shard| self.next_stop(asker, shard))
        {
            self.cx.cover("a command is relayed");
            self.relay(asker, &leader, op);
            return None;
        }
        if is_fenced {
            let Epoch(version) = std::mem::replace(&mut asker.epoch, Epoch::NONE);
            if let Err(decline) = self.check_fence(map, version) {
                return Some(Err(decline));
            }
        }
        let refuse = |why: String| Some(Ok(Answer::Refused(Refusal::Invalid(why))));
        let command = |shard, command| (shard, Proposal::Command(command));
        let edit = |changes| command(ShardId::CATALOG, Command::Catalog(changes));
        let (shard, proposal) = match op {
            Op::Pull { shard: ShardId::CATALOG, .. }
            | Op::Push { shard: ShardId::CATALOG, .. }
            | Op::Writers { shard: ShardId::CATALOG, .. }
            | Op::MarkLoaded { shard: ShardId::CATALOG, .. }
            | Op::Cut { shard: ShardId::CATALOG, .. } => {
                return refuse("the catalog has no rows".into());
            }
            Op::Pull { shard, hedge: true, .. }
                if self.replicas.get(&shard).is_some_and(|replica| !replica.takes_hedges(&self.cx)) =>
            {
                self.cx.cover("a saturated node declines a hedge");
                return Some(Err(Decline::Busy));
            }
            Op::Pull { shard, claims, tables_version, keys, .. } => {
                let pull =
                    Pull { asker, arrived: self.cx.now, claims, tables_version, wanted: Wanted::Keys(keys) };
                let is_here = self.read_from(shard, |replica, cx| replica.handle_pull(cx, pull));
                return (!is_here).then_some(Err(Decline::NotHere));
            }
            Op::Scan { shard, claims, from, then, cut } => {
                let tables_version = then.iter().map(|id| id.0).fold(from.table.0, u64::max);
                let wanted = Wanted::Pages { from, then, cut };
                let pull = Pull { asker, arrived: self.cx.now, claims, tables_version, wanted };
                return self.hand_to(shard, |replica, cx| replica.handle_pull(cx, pull));
            }
            Op::Changes { shard, claims, queries } => {
                let tables_version = queries.iter().map(|query| query.table.0).fold(0, u64::max);
                let wanted = Wanted::Changes(queries);
                let pull = Pull { asker, arrived: self.cx.now, claims, tables_version, wanted };
                return self.hand_to(shard, |replica, cx| replica.handle_pull(cx, pull));
            }
            // The driver keeps the line, and the clients' names.
            Op::CancelPull | Op::Introduce { .. } => return None,
            Op::Watch { .. } => unreachable!("answered at every level, and never relayed"),
            Op::Offer { shard, tag, bytes } => {
                if self.replicas.get(&shard).is_some_and(Replica::is_leader) {
                    self.offers.note(asker, shard, tag.session);
                }
                return self.hand_to(shard, |replica, cx| replica.handle_offer(cx, asker, tag, bytes));
            }
            Op::FindLeader { shard } => {
                if let Some(replica) = self.replicas.get(&shard).filter(|replica| !replica.is_leader()) {
                    let term = replica.leader_for_clients(&self.cx).map(|leader| leader.term);
                    self.leader_watchers.remember(asker.connection, Question { shard, id: asker.id, term });
                }
                return self.hand_to(shard, |replica, cx| replica.handle_enquiry(cx, asker));
            }
            Op::ReadDigest { shard, index } => {
                return self.hand_to(shard, |replica, cx| replica.read_digest(cx, asker, index));
            }
            Op::CutWriters { shard, key, index, skip } => {
                return self
                    .hand_to(shard, |replica, cx| replica.read_cut_writers(cx, asker, (key, index), skip));
            }
            Op::CutOrigin { shard, key, index } => {
                return self.hand_to(shard, |replica, cx| replica.read_cut_origin(cx, asker, (key, index)));
            }
            Op::Barrier { shard } => {
                return self.hand_to(shard, |replica, cx| replica.handle_barrier(cx, asker, Have::Map(0)));
            }
            Op::LatestMap { have } => {
                return self.hand_to(ShardId::CATALOG, |replica, cx| {
                    replica.handle_barrier(cx, asker, Have::Map(have))
                });
            }
            Op::Recover(_) if self.cx.stopping => return Some(Err(Decline::Stopping)),
            Op::Map { have, claims } => {
                self.reports.hear_claims(&self.cx, map, &claims);
                return Some(Ok(Answer::Map(self.cx.map_updates.for_node(map, have))));
            }
            Op::WorkerMap { known, claims } => {
                self.reports.hear_claims(&self.cx, map, &claims);
                return Some(Ok(Answer::WorkerMap(self.cx.map_updates.for_worker(map, known))));
            }
            Op::LatestWorkerMap { known } => {
                return self.hand_to(ShardId::CATALOG, |replica, cx| {
                    replica.handle_barrier(cx, asker, Have::WorkerMap(known))
                });
            }
            Op::FreshWorkerMap { known } => {
                return self.hand_to(ShardId::CATALOG, |replica, cx| {
                    replica.handle_barrier(cx, asker, Have::WorkerMapOfAnyVoter(known))
                });
            }
            Op::Recover(order) => return Some(self.recover(map, *order)),
            Op::Fill(fill) => return Some(self.fill(*fill, self.session_room_bytes())),
            Op::Turn { run, is_wanted } => return Some(Ok(self.give_turn(run, is_wanted))),
            Op::RaiseFloor(level) if level > self.cx.limits.levels.newest => {
                return refuse(format!(
                    "{} does not speak level {level}; restart it with the new release",
                    self.cx.address
                ));
            }
            Op::RaiseFloor(level) => {
                return Some(self.cx.raise_floor(level).then_some(Answer::Done).ok_or(Decline::DiskTrouble));
            }
            Op::Purge(ids) => {
                self.purge(&ids);
                return Some(Ok(Answer::Done));
            }
            Op::Inspect | Op::InspectAncestry | Op::DiskSize | Op::Echo { .. } | Op::Init { .. } => {
                unreachable!("answered without a map")
            }

            Op::Push { shard, tag, writer, claims, tables_version, batch } => {
                self.submit_or_relay(
                    asker,
                    shard,
                    Proposal::Push { tag, writer, claims, tables_version, batch, screened },
                );
                return None;
            }
            Op::OpenSession { shard, key } => {
                command(shard, opening(key, self.cx.limits.sessions, self.session_room_bytes()))
            }
            Op::Writers { shard, mut op } => {
                let Some(replica) = self.replicas.get(&shard) else { return Some(Err(Decline::NotHere)) };
                // A shard that went back with the catalog would skip the next job's batches. Any node with a later map stops that job.
                if op.needs_catalog() && replica.is_leader() && !self.reports.is_map_confirmed(&self.cx, map)
                {
                    return Some(Err(Decline::Behind));
                }
                // A writer that has yet to hear of a restore names the tables that it has replaced.
                if let WriterOp::Reserve { tables, .. } = &mut op {
                    tables.retain(|id| !replica.machine().state().tables.has_dropped(*id));
                }
                let max_bytes = replica.machine().writer_room_bytes(&op, self.session_room_bytes());
                command(shard, Command::Writers { op: op.into(), max_bytes })
            }
            Op::CloseSession { shard, session } => command(shard, Command::CloseSession(session)),
            Op::StartDigest { shard, from } => command(shard, Command::Digest(from)),
            // A leader puts its node's tables into the log before anything else.
            Op::AwaitTables { tables_version, .. } | Op::MarkLoaded { tables_version, .. }
                if tables_version > map.tables.version =>
            {
                return Some(Err(Decline::Behind));
            }
            Op::AwaitTables { shard, .. } => command(shard, Command::Noop),
            Op::MarkLoaded { shard, key, .. } => {
                command(shard, Command::Loaded(map.tables.staged_by(key).map(|table| table.id).collect()))
            }
            Op::Cut { shard, mut step } => {
                if let CutStep::Take { tables, .. } = &mut step {
                    if tables.iter().any(|id| id.0 > map.tables.version) {
                        return Some(Err(Decline::Behind));
                    }
                    tables.sort_unstable();
                    tables.dedup();
                    tables.retain(|id| map.tables.get(*id).is_some());
                    // The log counts an entry by what it holds, and not by what it has room for.
                    tables.shrink_to_fit();
                }
                command(shard, Command::Cut(step))
            }
            Op::CreateTable { name, spec } => {
                return self.ask_catalog(map, asker, |it| it.create_table(name, *spec));
            }
            Op::CreateTables(tables) => return self.ask_catalog(map, asker, |it| it.create_tables(tables)),
            Op::KeyedEdit(edit) => return self.ask_catalog(map, asker, |it| it.keyed_edit(edit)),
            Op::Restore(step) => return self.ask_catalog(map, asker, |it| it.restore(step)),
            Op::DropTable { id } => return self.ask_catalog(map, asker, |it| it.drop_table(id)),
            Op::EditTable { id, version, edit } => {
                return self.ask_catalog(map, asker, |it| it.edit_table(id, version, edit));
            }
            Op::SetNodeState { nodes, state } => {
                return self.ask_catalog(map, asker, |it| it.set_state(nodes, state));
            }
            Op::RaiseLevel { level, nodes } => {
                return self.ask_catalog(map, asker, |it| it.raise_level(level, &nodes));
            }
            Op::SetShards { shards } => return self.ask_catalog(map, asker, |it| it.set_shards(shards)),
            Op::Split { shard: ShardId::CATALOG, step, .. } => match *step {
                SplitStep::Renounce { child } => command(
                    ShardId::CATALOG,
                    Command::Catalog(vec![Change::Split(SplitChange::Abandon(child))]),
                ),
                _ => return refuse("the catalog has no rows".into()),
            },
            Op::Split { shard, step, payload } => match (&*step, asker.route) {
                (SplitStep::Inherit(..), Route::Relay { .. })
                | (SplitStep::Open { .. } | SplitStep::Cancel, _) => (shard, Proposal::Split(step, payload)),
                (SplitStep::Renounce { child }, _) if child.0 < Settings::MAX_SHARDS => {
                    (shard, Proposal::Split(step, payload))
                }
                _ => return refuse("only a shard's leader takes that step of a split".into()),
            },
            Op::Rule { tables_version, ruling } => {
                return self.ask_catalog(map, asker, |it| it.rule(tables_version, ruling));
            }
            Op::SetQuota { prefix, max_bytes } => {
                if let Some(Err(why)) = max_bytes.map(|_| prefix.check_literal(&map.tables)) {
                    return refuse(why);
                }
                return self.ask_catalog(map, asker, |it| it.set_quota(prefix, max_bytes));
            }
            Op::WriterForgotten { name } => match embedps_protocol::check_writer_name(&name) {
                Ok(()) => edit(vec![Change::WriterForgotten(asker.team, name)]),
                Err(why) => return refuse(why),
            },
            Op::WriterIdForgotten { name, next_id } => match embedps_protocol::check_writer_name(&name) {
                Ok(()) => edit(vec![Change::WriterIdForgotten { team: asker.team, name, next_id }]),
                Err(why) => return refuse(why),
            },
            Op::SetRate { id, version, rate } => edit(vec![Change::SetRate { id, version, rate }]),
            Op::SetRepairs { paused, grace } => edit(vec![Change::Repairs { paused, grace }]),
        };
        self.hand_to(shard, |replica, cx| replica.submit(cx, asker, proposal))
    }

    /// At each tick. See [`super::leader_watchers`] and [`super::silence_watchers`]. News of leaders goes first.
    pub(super) fn tell_watchers(&mut self) {
        let asker = |connection, id| Asker {
            connection,
            id,
            route: Route::Direct,
            epoch: Epoch::NONE,
            team: Team::UNCONFINED,
        };
        let mut room = CLIENTS_PER_TICK;
        if !self.leader_watchers.is_empty() {
            let terms = self
                .replicas
                .iter()
                .filter_map(|(shard, it)| Some((*shard, it.leader_for_clients(&self.cx)?.term)));
            let due = self.leader_watchers.tick(terms.collect());
            room -= due.chunk_by(|a, b| a.0 == b.0).count();
            for (connection, Question { shard, id, .. }) in due {
                self.cx.cover("a new leader tells a client");
                self.replicas[&shard].handle_enquiry(&mut self.cx, asker(connection, id));
            }
        }
        let cx = &self.cx;
        let is_missed = |node: &Address| cx.delays.is_missed(cx.now, node, cx.election_timeout());
        for (node, connection, id) in
            self.silence_watchers.tick(is_missed, cx.limits.election_ticks / 2, room)
        {
            self.cx.cover("a client is told of a silent node");
            self.cx.respond(asker(connection, id), None, Ok(Answer::Silent(node)));
        }
    }

    /// For each shard.
    fn session_room_bytes(&self) -> usize {
        self.cx.limits.session_bytes / self.replicas.len().max(1)
    }

    pub(super) fn hand_to(
        &mut self,
        shard: ShardId,
        act: impl FnOnce(&mut Replica, &mut crate::context::Context),
    ) -> Option<Result<Answer, Decline>> {
        let Some((replica, cx)) = self.touch(shard) else { return Some(Err(Decline::NotHere)) };
        act(replica, cx);
        None
    }
}
