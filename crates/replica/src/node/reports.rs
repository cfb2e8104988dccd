//! Carries claims between a node's replicas and the catalog. See [`crate::trust`].
//!
//! A map is a claim too, and the catalog is held to it like any group: a node that has a newer map than the catalog
//! shows that the catalog was rolled back. So does a shard that has its tables from such a map. Only the map of
//! former members that [have changed nothing but placement](MapBasis) gives way instead.

use embedps_protocol::peer::{MapBasis, Note};
use embedps_protocol::{
    Address, Claim, ClusterMap, Holder, Loss, MapUpdate, Progress, ShardId, SignedClaim, Time, Verdict,
};

use super::Node;

/// While a replica waits for the answer, a node reports this many times as often as it announces itself.
const URGENT_REPORTS_PER_PERIOD: u32 = 5;

#[derive(Default)]
pub(super) struct Reports {
    last_sent: Option<Time>,
    /// From a client, for a map that this node's own has not come from.
    shown_map: Option<Claim>,
}

impl Node {
    /// Goes in the frame of an announcement, unless it is urgent.
    pub(super) fn report_to_catalog(&mut self, has_announced: bool) {
        let Some((map, basis)) = self.cx.map.clone().zip(self.map_basis()) else { return };
        let shards = || self.replicas.iter().filter(|(shard, _)| **shard != ShardId::CATALOG);
        let pause = self.cx.announce_period(map.nodes.len()) / URGENT_REPORTS_PER_PERIOD;
        let is_rested = self.reports.last_sent.is_none_or(|last| self.cx.now - last >= pause);
        if !(has_announced || is_rested && shards().any(|(_, replica)| replica.awaits_record())) {
            return;
        }
        let concerned = shards().filter(|(_, replica)| replica.is_leader() || replica.awaits_record());
        let mut claims = vec![map.claim()];
        for claim in shards().filter_map(|(_, replica)| replica.open_tables_claim(&map)) {
            if !claims.contains(&claim) {
                claims.push(claim);
            }
        }
        let shards = concerned.map(|(shard, replica)| (*shard, replica.progress(&self.cx))).collect();
        self.reports
            .shown_map
            .take_if(|claim| !matches!(map.judge(claim), Verdict::Ahead | Verdict::Contradicted));
        let own =
            claims.into_iter().map(|claim| Loss { claim, holder: Holder::Node(self.cx.address.clone()) });
        let shown = self.reports.shown_map.map(|claim| Loss { claim, holder: Holder::Client });
        let maps = own.chain(shown).collect();
        let note = Note::Report { process: self.discovery.process, shards, maps, basis };
        self.discovery.catalog_nodes(&map).for_each(|node| self.cx.send(node, note.clone()));
        self.reports.last_sent = Some(self.cx.now);
    }

    pub(super) fn handle_map_claims(&mut self, map: &ClusterMap, claims: &[SignedClaim]) {
        let open =
            claims.iter().find(|it| matches!(map.judge(&it.claim), Verdict::Ahead | Verdict::Contradicted));
        if let Some(signed) = open.filter(|signed| self.cx.is_genuine(ShardId::CATALOG, signed)) {
            self.reports.shown_map = Some(signed.claim);
        }
    }

    pub(super) fn handle_report(
        &mut self,
        from: &Address,
        process: u64,
        shards: Vec<(ShardId, Option<Progress>)>,
        (maps, basis): (Vec<Loss>, MapBasis),
    ) {
        if let Some(map) = self.cx.map.clone().filter(|map| basis.gives_way_to(map)) {
            self.cx.cover("map of former members gives way");
            return self.cx.send(from, Note::Map(MapUpdate::Whole(map)));
        }
        self.with(ShardId::CATALOG, |catalog, cx| {
            maps.iter().for_each(|map| catalog.challenge(cx, map.clone()))
        });
        let Some(catalog) = self.replicas.get(&ShardId::CATALOG) else { return };
        // It may be a catalog of former members, whose records would halt the present ones.
        if maps.iter().any(|map| catalog.lacks_entry(&map.claim)) {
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
                steward.progress.insert(shard, progress);
            }
        }
        if !recorded.is_empty() {
            let earlier_maps = maps.iter().map(|it| it.claim).filter(|it| catalog.has_reached(it)).collect();
            self.cx.send(from, Note::Recorded { process, shards: recorded, map: map.claim(), earlier_maps });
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
        if process == self.discovery.process {
            for (shard, recorded) in shards.into_iter().filter(|(shard, _)| *shard != ShardId::CATALOG) {
                self.with(shard, |replica, cx| {
                    replica.handle_descent(earlier_maps, map);
                    replica.handle_recorded(cx, recorded);
                });
            }
        }
    }
}
