//! Wires the node to [the catalog's parts](crate::catalog), and those to its replica of the catalog.

use std::ops::ControlFlow::{Break, Continue};

use embedps_protocol::peer::{Announcement, MapBasis, Note};
use embedps_protocol::{Answer, Claim, ClusterMap, Decline, Holder, Loss, MapUpdate, Progress, ShardId};

use super::Node;
use crate::asker::Asker;
use crate::catalog::{Checked, Requests, Steward};
use crate::group::Sender;
use crate::link::forwarding;
use crate::push::Proposal;

/// So many replicas tell how large a table is. A restore may ask that of thousands of tables.
const MAX_ESTIMATES: usize = 5;

impl Node {
    /// At each tick.
    pub(super) fn tend_cluster(&mut self) {
        let cx = &mut self.cx;
        let Some(catalog) = self.replicas.get_mut(&ShardId::CATALOG).filter(|it| it.is_leader()) else {
            self.steward = None;
            return;
        };
        let steward = self.steward.get_or_insert_with(|| Steward::new(cx.now));
        if steward.tick(cx)
            && let Some(map) = catalog.settled_map()
        {
            let changes = steward.decide(
                &cx.env,
                &mut cx.out,
                map,
                (catalog.former_nodes(), &catalog.machine().state().records),
                cx.memory.unfit_restore,
            );
            if !changes.is_empty() {
                catalog.change_map(cx, changes);
            }
            if !cx.disk.log_full
                && let Some(progress) = steward.take_progress()
            {
                catalog.record(cx, progress);
            }
        }
    }

    pub(super) fn handle_announce(&mut self, sender: &Sender, said: Announcement) {
        let Some(map) = self.cx.map.clone() else { return };
        self.reply(sender, Note::Welcome { leads: self.steward.is_some() });
        if let Some(steward) = &mut self.steward {
            self.gathering.note_way(&self.cx, &map, sender);
            steward.hear(&self.cx.env, &mut self.cx.out, &map, sender.node, said);
        }
    }

    /// An answer goes back the way that its question came.
    fn reply(&mut self, sender: &Sender, note: Note) {
        match sender.via {
            Some(via) => self.cx.send(via, forwarding::wrap(&self.cx, sender.node, note)),
            None => self.cx.send(sender.node, note),
        }
    }

    /// For a [relayed request](embedps_protocol::Op::needs_fence) that was made for this version of the map. A client that still
    /// waits sends it again with a newer one.
    pub(super) fn check_fence(&self, map: &ClusterMap, version: u64) -> Result<(), Decline> {
        let leader =
            self.replicas.get(&ShardId::CATALOG).filter(|it| it.is_leader()).ok_or(Decline::NotLeader)?;
        if leader.has_waiting_requests() || leader.settled_map().is_none_or(|it| it.claim() != map.claim()) {
            return Err(Decline::Busy);
        }
        if self.cx.map_updates.is_timely(map, version) { Ok(()) } else { Err(Decline::Behind) }
    }

    /// `None` if the catalog's replica will respond.
    pub(super) fn ask_catalog(
        &mut self,
        map: &ClusterMap,
        asker: Asker,
        check: impl FnOnce(Requests) -> Checked,
    ) -> Option<Result<Answer, Decline>> {
        let leader = self.replicas.get(&ShardId::CATALOG).filter(|it| it.is_leader());
        let table_bytes = |id| {
            let own = self.replicas.iter().flat_map(|(shard, it)| it.table_bytes(map.portion(*shard)));
            own.filter(|(table, _)| *table == id).map(|(_, bytes)| bytes).take(MAX_ESTIMATES).collect()
        };
        let checked = check(Requests {
            connection: asker.connection,
            table_bytes: &table_bytes,
            env: &self.cx.env,
            map,
            memory: &mut self.cx.memory,
            steward: self.steward.as_mut(),
            team: asker.team,
            leads: leader.is_some(),
            applied_map: leader
                .filter(|it| it.is_in_office())
                .and_then(|it| it.machine().state().map.as_deref()),
            settled_map: leader.filter(|it| !it.has_waiting_requests()).and_then(|it| it.settled_map()),
        });
        match checked {
            Break(result) => Some(result),
            Continue(command) => {
                self.hand_to(ShardId::CATALOG, |it, cx| it.submit(cx, asker, Proposal::Command(command)))
            }
        }
    }

    pub(super) fn handle_report(
        &mut self,
        sender: &Sender,
        process: u64,
        shards: Vec<(ShardId, Option<Progress>)>,
        (mut maps, basis): (Vec<Loss>, MapBasis),
    ) {
        if let Some(map) = self.cx.map.clone().filter(|map| basis.gives_way_to(map)) {
            self.cx.cover("map of former members gives way");
            return self.cx.send(sender.node, Note::Map(MapUpdate::Whole(map)));
        }
        self.with(ShardId::CATALOG, |catalog, cx| {
            // The sender may not have the map yet that disowns its client's claim.
            maps.retain(|it| it.holder != Holder::Client || !catalog.view(cx).history().disowns(&it.claim));
            maps.iter().for_each(|map| catalog.challenge(cx, map.clone()))
        });
        let Some(catalog) = self.replicas.get(&ShardId::CATALOG) else { return };
        // It may be a catalog of former members, whose records would halt the present ones.
        if maps.iter().any(|map| catalog.view(&self.cx).lacks_entry(&map.claim)) {
            return;
        }
        let Some((records, map)) = catalog.records(&self.cx).zip(catalog.map()) else { return };
        let count = self.cx.map.as_ref().map_or(0, |map| map.shards.len());
        let shards = shards.into_iter().filter(|(shard, _)| (shard.0 as usize) < count);
        let mut recorded = Vec::new();
        for (shard, progress) in shards {
            recorded.push((shard, records.of(shard)));
            if let Some((steward, progress)) = self.steward.as_mut().zip(progress)
                && records.is_news(shard, &progress)
            {
                steward.hear_progress(shard, progress);
            }
        }
        if !recorded.is_empty() {
            let earlier_maps =
                maps.iter().map(|it| it.claim).filter(|it| catalog.view(&self.cx).has_reached(it)).collect();
            self.reply(sender, Note::Recorded { process, shards: recorded, map: map.claim(), earlier_maps });
        }
    }

    /// An answer to an earlier run of the node may be older than what it lost.
    pub(super) fn handle_recorded(
        &mut self,
        process: u64,
        shards: Vec<(ShardId, Claim)>,
        map: Claim,
        earlier_maps: &[Claim],
    ) {
        if process == self.cx.process {
            self.reports.hear_answer(self.cx.now);
            for (shard, recorded) in shards.into_iter().filter(|(shard, _)| *shard != ShardId::CATALOG) {
                self.with(shard, |replica, cx| {
                    replica.handle_descent(earlier_maps, map);
                    replica.handle_recorded(cx, recorded);
                });
            }
        }
    }
}
