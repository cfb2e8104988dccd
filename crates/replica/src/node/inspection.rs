//! What a node shows of itself to its driver and to operators.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_protocol::{ClusterMap, LevelOffer, NodeReport, Relic, ReplicaReport, ShardId, Time};

use super::Node;
use crate::catalog::Steward;
use crate::group::Replica;
use crate::machine::{State, ancestry_in};

impl Node {
    /// The node's copy of the map, once it belongs to a cluster.
    pub fn map(&self) -> Option<&Arc<ClusterMap>> {
        self.cx.map.as_ref()
    }

    /// See [`crate::Limits::row_bytes`].
    pub fn row_limit_bytes(&self) -> u64 {
        self.cx.limits.row_bytes
    }

    /// Of all shards, and in any stage.
    pub fn replica_count(&self) -> usize {
        self.replicas.len()
    }

    /// How many outputs the inputs since the last poll have caused so far.
    pub fn waiting_outputs(&self) -> usize {
        self.cx.out.outputs.len()
    }

    /// Since when the oldest request or offer has been waiting at any of its leaders.
    pub fn oldest_unanswered(&self) -> Option<Time> {
        self.replicas.values().filter_map(Replica::oldest_unanswered).min()
    }

    /// How often each rare path has been taken.
    pub fn coverage(&self) -> &BTreeMap<&'static str, u64> {
        &self.cx.out.coverage
    }

    /// What it says of its levels in a handshake.
    pub fn level_offer(&self) -> LevelOffer {
        self.cx.level_offer()
    }

    fn shown_replicas(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.values().filter(|replica| replica.fate().is_none() && !replica.is_filling())
    }

    /// Only [`NodeReport::replicas`], which costs far less than the whole report.
    pub fn replica_reports(&self) -> Vec<ReplicaReport> {
        self.shown_replicas().map(|replica| replica.report(&self.cx)).collect()
    }

    /// What the record of its replica says, or in memory mode would say after a stop.
    pub fn stored_trust(&self, shard: ShardId) -> Option<crate::disk::Trust> {
        self.replicas.get(&shard).map(Replica::stored_trust)
    }

    /// Only [`NodeReport::relics`].
    pub fn relics(&self) -> impl Iterator<Item = Relic> {
        self.checkpoints
            .iter()
            .filter_map(|(shard, head)| {
                // A state may be large, so only one that `recover` could start from is decoded.
                let is_source = !self.replicas.get(shard).is_some_and(Replica::is_whole);
                let state = is_source.then(|| State::decode(&head.state)).flatten();
                let tables_version = state.as_ref().map(|it| it.tables.version);
                Some(Relic {
                    tables_version,
                    load_marks: state.and_then(|it| Some(it.load_marks?.loaded)),
                    ..self.relic(*shard)?
                })
            })
            .chain(self.cx.asides.relics(&self.cx))
    }

    /// As [`Self::report`], with what `embedps recover` compares its sources by.
    pub fn report_with_ancestry(&self, now: Time) -> NodeReport {
        let mut report = self.report(now);
        for replica in report.replicas.iter_mut().filter(|it| it.whole) {
            replica.ancestry = self.replicas[&replica.shard].ancestry(&self.cx);
        }
        report.relics.retain(|it| !it.is_set_aside);
        for relic in &mut report.relics {
            if !self.replicas.get(&relic.shard).is_some_and(Replica::is_whole) {
                relic.ancestry = self.checkpoints.get(&relic.shard).map(ancestry_in).unwrap_or_default();
            }
        }
        report.relics.extend(self.cx.asides.relics_with_ancestry(&self.cx));
        report
    }

    /// The node as of its last input.
    pub fn report(&self, now: Time) -> NodeReport {
        let cx = &self.cx;
        let replicas = self.shown_replicas();
        let strays = cx
            .map
            .iter()
            .flat_map(|map| replicas.clone().flat_map(|it| it.machine().state().stray_tables(map)));
        // Shards of two lines of maps may have different tables under one version.
        let mut distinct = BTreeMap::<_, Vec<(_, embedps_table::Table)>>::new();
        for (claim, table) in strays {
            let alike = distinct.entry((table.id, table.version)).or_default();
            if alike.iter().all(|(_, known)| known != table) {
                alike.push((claim, table.clone()));
            }
        }
        let set_aside = self.set_aside_files();
        NodeReport {
            address: cx.address.clone(),
            zone: self.zone.clone(),
            uptime: now - self.started,
            levels: cx.limits.levels,
            folder_levels: cx.levels,
            map_version: cx.map_version(),
            map_claim: cx.map.as_ref().map(|map| map.claim()).unwrap_or_default(),
            stray_tables: distinct.into_values().flatten().collect(),
            later_tables: self.later_tables().cloned(),
            row_bytes: self.memory_bytes() + self.spools().memory_bytes(),
            memory_limit_bytes: cx.limits.row_bytes,
            out_of_memory: cx.memory.out_of_memory
                || self.replicas.values().any(|it| it.lacks_memory_for_copy(cx)),
            log_bytes: self.log_bytes(),
            disk_trouble: cx.disk_trouble() || self.cannot_free_log(),
            disk_is_outgrown: cx.disk.shortage.for_pushes,
            copy_lacks_room: self
                .replicas
                .values()
                .any(|it| it.lacks_room_for_copy() || it.goes_without_checkpoints()),
            unreadable: cx
                .given_up
                .unreadable(cx)
                .filter(|shard| !self.replicas.get(shard).is_some_and(Replica::is_whole))
                .collect(),
            has_set_aside: !set_aside.is_empty(),
            set_aside,
            counters: cx.out.counters.clone(),
            replicas: self.replica_reports(),
            relics: self.relics().collect(),
            shortfall: self.steward.as_ref().and_then(Steward::shortfall),
            split_hold_up: self.steward.as_ref().and_then(Steward::split_hold_up),
            heard: self.steward.as_ref().map(|it| it.heard(cx)).unwrap_or_default(),
            backlog: cx.delays.strain.backlog(),
            relief: self.discovery.relief,
            activity: Default::default(),
        }
    }
}
