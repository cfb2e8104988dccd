//! How a shard's tables follow the catalog's.
//!
//! A table that a map lacks is dropped with all its rows, and a catalog that was rolled back makes maps that lack
//! tables. So the state keeps the claim of the map that gave it its tables, and a leader takes others only from
//!
//! - a map that descends from that one, or
//! - a map of a history that has replaced that one's. The operator has then accepted what the catalog lost.
//!
//! In any other case the shard serves the tables that it has, and shows its claim to the catalog. If that lacks the
//! entry, it halts. If it has it, it says so, which settles the matter for a map that has forgotten so old a claim.

use bytes::Bytes;
use embedps_protocol::{Claim, ClusterMap, Command, ShardId, Verdict};
use embedps_table::{Table, TableSet};

use super::Replica;
use crate::context::Context;

/// The catalog's word that one map descends from another.
#[derive(Clone, Copy)]
pub(super) struct Descent {
    from: Claim,
    to: Claim,
}

impl Replica {
    /// A push is checked against the tables, so a change to them enters the log first.
    pub(super) fn propose_tables(&mut self, cx: &mut Context) {
        let Some(map) = cx.map.clone().filter(|_| self.shard != ShardId::CATALOG) else { return };
        let (tables, claim) = (self.tables_at_end(), self.tables_claim_at_end());
        // Once its claim is forgotten it needs the catalog, which may be down, to take the next change.
        // A malformed map can be forgetting its own claim, and to take that again would never end.
        let is_fading = |claim: Claim| claim != map.claim() && map.is_forgetting(&claim);
        let needs_claim = claim.map_or(!tables.tables.is_empty(), is_fading);
        let is_due = map.tables.version > tables.version || (needs_claim && map.tables == *tables);
        // Without a claim it has no tables yet, or has them from release 0.2.0 and has not been led since.
        if is_due && claim.is_none_or(|claim| self.may_follow(&map, claim)) {
            let command = Command::TablesOf(map.claim().into(), tables.changes_to(&map.tables));
            self.leader_mut().proposed_map = Some(map);
            self.propose(cx, command, Bytes::new());
        }
    }

    /// That is an entry of its own, because those that drop tables must be replayed as earlier releases applied them.
    pub(super) fn forget_strays(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.leader_mut().may_have_strays)
            && self.machine.state().writers.has_strays(&self.machine.state().tables)
        {
            self.propose(cx, Command::ForgetStrays, Bytes::new());
        }
    }

    fn may_follow(&self, map: &ClusterMap, claim: Claim) -> bool {
        match map.judge(&claim) {
            Verdict::Held | Verdict::Replaced => true,
            Verdict::Ahead | Verdict::Contradicted => false,
            Verdict::Forgotten => (self.leader.as_ref().and_then(|leader| leader.descent))
                .is_some_and(|Descent { from, to }| from == claim && map.judge(&to) == Verdict::Held),
        }
    }

    fn proposed_map(&self) -> Option<&ClusterMap> {
        self.leader.as_ref()?.proposed_map.as_deref()
    }

    pub(super) fn tables_at_end(&self) -> &TableSet {
        self.proposed_map().map_or(&self.machine.state().tables, |map| &map.tables)
    }

    fn tables_claim_at_end(&self) -> Option<Claim> {
        self.proposed_map().map(ClusterMap::claim).or(self.machine.state().tables_claim)
    }

    /// Whether the log has the tables of the node's map, or later ones.
    pub(super) fn has_tables_of(&self, map: &ClusterMap) -> bool {
        self.tables_at_end().version >= map.tables.version
            && self.tables_claim_at_end().is_none_or(|claim| map.judge(&claim) != Verdict::Contradicted)
    }

    /// From a leader, the claim for its tables if the node's map cannot confirm it.
    pub(crate) fn open_tables_claim(&self, map: &ClusterMap) -> Option<Claim> {
        let claim = self.tables_claim_at_end().filter(|_| self.is_leader())?;
        (!map.succeeds(&claim)).then_some(claim)
    }

    /// Those on which the node's map [is behind](TableSet::is_behind) or has another rate, unless it is known to be the later.
    /// `recover` keeps them, and asks about the rates.
    pub(crate) fn stray_tables<'a>(
        &'a self,
        map: &'a ClusterMap,
    ) -> impl Iterator<Item = (Claim, &'a Table)> {
        let claim = self.machine.state().tables_claim.filter(|claim| !map.succeeds(claim));
        let differs = |table: &&Table| {
            map.tables.is_behind(table) || map.tables.get(table.id).is_some_and(|it| it.rate != table.rate)
        };
        let lacking = move || self.machine.state().tables.visible().filter(differs);
        claim.into_iter().flat_map(move |claim| lacking().map(move |table| (claim, table)))
    }

    /// The catalog says that its map `to` came after all of `earlier`.
    pub(crate) fn handle_descent(&mut self, earlier: &[Claim], to: Claim) {
        if let Some(from) = self.tables_claim_at_end().filter(|claim| earlier.contains(claim))
            && let Some(leader) = &mut self.leader
        {
            leader.descent = Some(Descent { from, to });
        }
    }
}
