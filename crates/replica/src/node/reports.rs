//! Carries claims between a node's replicas and the catalog. See [`crate::trust`].
//!
//! A map is a claim too, and the catalog is held to it like any group: a node that has a newer map than the catalog
//! shows that the catalog was rolled back. So does a shard that has its tables from such a map. Only the map of
//! former members that [have changed nothing but placement](MapBasis) gives way instead.

use std::collections::BTreeMap;

use embedps_protocol::peer::{MapBasis, Note};
use embedps_protocol::{Claim, ClusterMap, Holder, Loss, ShardId, SignedClaim, Time, Verdict};

use super::discovery::{Announced, Discovery};
use super::gathering::TreeUplink;
use crate::context::{Context, Env};
use crate::group::Replica;

/// While a replica waits for the answer, a node reports this many times as often as it announces itself.
const URGENT_REPORTS_PER_PERIOD: u32 = 5;

/// The catalog's answer to a report counts for so many periods of announcements, in which no disks go back and boot.
const CONFIRMED_PERIODS: u32 = 4;

#[derive(Default)]
pub(super) struct Reports {
    last_sent: Option<Time>,
    last_answered: Option<Time>,
    /// From a client, for a map that this node's own has not come from.
    shown_map: Option<Claim>,
}

impl Reports {
    /// Goes in the frame of an announcement, unless it is urgent.
    pub(super) fn send(
        &mut self,
        cx: &mut Context,
        replicas: &BTreeMap<ShardId, Replica>,
        (discovery, gathering): (&Discovery, &mut TreeUplink),
        basis: Option<MapBasis>,
        announced: Announced,
    ) {
        let Some((map, basis)) = cx.map.clone().zip(basis) else { return };
        let shards = || replicas.iter().filter(|(shard, _)| **shard != ShardId::CATALOG);
        let pause = cx.announce_period(map.nodes.len()) / URGENT_REPORTS_PER_PERIOD;
        let is_rested = self.last_sent.is_none_or(|last| cx.now - last >= pause);
        let is_urgent = is_rested && shards().any(|(_, replica)| replica.awaits_record());
        if announced == Announced::No && !is_urgent {
            return;
        }
        let concerned = shards().filter(|(_, replica)| replica.is_leader() || replica.awaits_record());
        let mut claims = vec![map.claim()];
        for claim in shards().filter_map(|(_, replica)| replica.open_tables_claim(&map)) {
            if !claims.contains(&claim) {
                claims.push(claim);
            }
        }
        let shards = concerned.map(|(shard, replica)| (*shard, replica.progress(cx))).collect();
        self.shown_map.take_if(|claim| !is_open(&map, claim));
        let own = claims.into_iter().map(|claim| Loss { claim, holder: Holder::Node(cx.address.clone()) });
        let shown = self.shown_map.map(|claim| Loss { claim, holder: Holder::Client });
        let maps: Vec<_> = own.chain(shown).collect();
        // Any claim but that for its own map may show a rollback.
        let is_routine = !is_urgent && maps.len() == 1;
        let note = Note::Report { process: cx.process, shards, maps, basis };
        self.last_sent = Some(cx.now);
        if let Announced::ByTree(leader) = &announced {
            gathering.send_up(cx, leader, note.clone());
            if is_routine {
                return;
            }
        }
        discovery.catalog_nodes(&map).for_each(|node| cx.send(node, note.clone()));
        discovery.send_round_cut(cx, &map, || note.clone());
    }

    pub(super) fn hear_answer(&mut self, now: Time) {
        self.last_answered = Some(now);
    }

    /// Whether the catalog has lately shown that it holds this node's map. One that has gone back to before it never does.
    pub(super) fn is_map_confirmed(&self, cx: &Context, map: &ClusterMap) -> bool {
        let lifetime = cx.announce_period(map.nodes.len()) * CONFIRMED_PERIODS;
        self.last_answered.is_some_and(|at| cx.now - at <= lifetime)
    }

    pub(super) fn hear_claims(&mut self, env: &Env, map: &ClusterMap, claims: &[SignedClaim]) {
        let open = claims.iter().find(|it| is_open(map, &it.claim));
        if let Some(signed) = open.filter(|signed| env.is_genuine(ShardId::CATALOG, signed)) {
            self.shown_map = Some(signed.claim);
        }
    }
}

/// Whether a client's claim speaks against this map.
fn is_open(map: &ClusterMap, claim: &Claim) -> bool {
    matches!(map.judge(claim), Verdict::Ahead | Verdict::Contradicted)
        && !map.catalog.members.history.disowns(claim)
}
