//! What a leader logs and refuses for the tables whose rows its shard has lost, by the rules of `machine/load_marks.rs`.
//!
//! A shard parks every table that an unmarked load replaces, and no quota counts those. A team could so take any amount of memory, by
//! leaving the marks out. So the shard refuses a team's pushes while its parked rows exceed twice the shard's part of its quota.

use std::collections::BTreeSet;

use embedps_protocol::{ClusterMap, Command, Decline, Prefix, Refusal};
use embedps_table::{TableId, TableSet, batch};

use crate::machine::State;
use crate::view::View;

#[derive(Default)]
pub(super) struct LostTables {
    /// Those that this leader has logged as [missing](Command::LoadsMissing), which may have yet to be applied.
    logged: BTreeSet<TableId>,
    /// The teams that have parked too much, as of this version of the map and this measurement of the rows.
    overdrawn: Option<((u64, u64), Vec<Prefix>)>,
}

impl LostTables {
    /// The entries that must come before the tables of this map. `old` are those at the end of the log.
    pub(super) fn follow(&mut self, state: &State, map: &ClusterMap, old: &TableSet) -> Vec<Command> {
        let mut lost = BTreeSet::from_iter(state.unmarked_loads(map, old));
        lost.extend(state.revived_tables(map, old));
        let refused = self.logged.iter().chain(state.missing_loads().into_iter().flatten());
        let accepted = &BTreeSet::from_iter(refused.chain(&lost).copied()) & &map.rulings.with_gaps;
        let missing = &lost - &accepted;
        self.logged.extend(&missing);
        self.logged.retain(|id| !accepted.contains(id) && map.tables.get(*id).is_some());
        let entry = |command: fn(_) -> Command, ids: BTreeSet<_>| {
            (!ids.is_empty()).then(|| command(Vec::from_iter(ids)))
        };
        let entries = [entry(Command::LoadsMissing, missing), entry(Command::GapsAccepted, accepted)];
        entries.into_iter().flatten().collect()
    }

    /// Whether the shard takes a push for these tables.
    pub(super) fn check(&mut self, view: &View, batch: &[u8]) -> Result<(), Refusal> {
        let (state, tables) = (view.machine.state(), || batch::sections(batch).flatten().map(|it| it.table));
        let mut missing =
            Some(&self.logged).filter(|it| !it.is_empty()).into_iter().chain(state.missing_loads());
        if missing.any(|ids| tables().any(|id| ids.contains(&id))) {
            return Err(Refusal::Invalid(Decline::LoadMissing.to_string()));
        }
        let Some(map) = view.env.map.as_ref().filter(|map| !map.quotas.is_empty()) else { return Ok(()) };
        let as_of = (map.version, view.machine.rows().measured_index());
        self.overdrawn.take_if(|(known, _)| *known != as_of);
        let (_, teams) = self.overdrawn.get_or_insert_with(|| (as_of, overdrawn_teams(view, map)));
        let covers =
            |team: &&Prefix| tables().filter_map(|id| state.tables.get(id)).any(|it| team.covers(&it.name));
        teams.iter().find(covers).map_or(Ok(()), |team| {
            Err(Refusal::Invalid(format!(
                "the parked tables whose names begin with \"{team}\" exceed their quota; adopt or drop them, as `embedps status` says"
            )))
        })
    }
}

fn overdrawn_teams(view: &View, map: &ClusterMap) -> Vec<Prefix> {
    let tables = &view.machine.state().tables;
    let parked = view.machine.rows().usage().iter().filter_map(|(id, usage)| {
        tables.get(*id).filter(|table| table.is_parked()).map(|table| (&table.name, usage.bytes))
    });
    let (parked, shards) = (Vec::from_iter(parked), map.shard_ids().count() as u64);
    let bytes =
        |team: &Prefix| parked.iter().filter(|(name, _)| team.covers(name)).map(|(_, it)| it).sum::<u64>();
    let overdrawn =
        map.quotas.iter().filter(|(team, max_bytes)| bytes(team).saturating_mul(shards) / 2 > **max_bytes);
    overdrawn.map(|(team, _)| team.clone()).collect()
}
