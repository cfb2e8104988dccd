//! What the entries of the catalog's log do to the map. Only a change that is made gets into a delta, so whoever follows those judges nothing.

use std::sync::Arc;

use embedps_protocol::{
    Answer, Change, ClusterMap, Entry, KeyedEdit, Level, MapDelta, Position, Refusal, RestoreStep, Team,
};
use embedps_table::{TableEdit, TableSpec};

use super::Machine;
use super::apply::Step;
use crate::catalog::check_room;

impl Machine {
    pub(super) fn add_tables(&mut self, step: &mut Step, entry: &Entry, change: &Change) -> Answer {
        let Some(map) = &self.state.map else { return Answer::Done };
        let Change::EditTable { id, version, edit: TableEdit::KeyedSwap { key, since, .. } } = *change else {
            return self.apply_if_allowed(step, entry, change, None);
        };
        let is_outdated = map.tables.get(id).is_none_or(|table| table.version != version);
        let recalled = self.state.edit_keys.recall(key, since, map).filter(|_| is_outdated);
        recalled.unwrap_or_else(|| self.apply_if_allowed(step, entry, change, Some(key)))
    }

    pub(super) fn apply_keyed_edit(&mut self, step: &mut Step, entry: &Entry, edit: &KeyedEdit) -> Answer {
        let Some(map) = &self.state.map else { return Answer::Done };
        if !edit.is_current(&map.tables) {
            let recalled = self.state.edit_keys.recall(edit.key, edit.since, map);
            return recalled.unwrap_or(Answer::Edited { is_applied: false });
        }
        self.apply_if_allowed(step, entry, &edit.change(), Some(edit.key))
    }

    pub(super) fn create_tables(
        &mut self,
        step: &mut Step,
        entry: &Entry,
        tables: &[(String, TableSpec)],
    ) -> Answer {
        let Some(mut map) = self.state.map.as_deref().cloned() else { return Answer::Done };
        let changes =
            Vec::from_iter(tables.iter().map(|(name, spec)| Change::CreateTable(name.clone(), *spec)));
        for change in &changes {
            if let Err(refusal) = judge(&map, entry, change) {
                return Answer::Refused(refusal);
            }
            map.edit(change);
        }
        self.apply_catalog(step, entry.position, &changes);
        Answer::Done
    }

    fn apply_if_allowed(
        &mut self,
        step: &mut Step,
        entry: &Entry,
        change: &Change,
        key: Option<u64>,
    ) -> Answer {
        let Some(map) = &self.state.map else { return Answer::Done };
        if let Err(refusal) = judge(map, entry, change) {
            return Answer::Refused(refusal);
        }
        let tables_version = map.tables.version;
        let changes = Vec::from_iter([change.clone()].into_iter().chain(staging_team(map, entry, change)));
        let answer = self.apply_catalog(step, entry.position, &changes);
        match key.zip(self.state.map.as_ref().filter(|map| map.tables.version != tables_version)) {
            Some((key, map)) => {
                self.state.edit_keys.note(key, map.version);
                Answer::Edited { is_applied: true }
            }
            None => answer,
        }
    }

    pub(super) fn apply_catalog(&mut self, step: &mut Step, to: Position, changes: &[Change]) -> Answer {
        let Some(map) = &mut self.state.map else { return Answer::Done };
        let delta = MapDelta { from: map.lineage.last(), to, changes: changes.to_vec() };
        changes.iter().for_each(|change| self.state.former_nodes.follow(&map.nodes, change));
        let tables_version = map.tables.version;
        Arc::make_mut(map).apply(&delta);
        self.state.updates += 1;
        step.out.deltas.push(delta);
        let is_edit = match changes {
            [Change::EditTable { edit, .. }] => *edit != TableEdit::Drop,
            other => matches!(other, [Change::SetRate { .. }]),
        };
        if is_edit && map.level >= Level::SECOND {
            return Answer::Edited { is_applied: map.tables.version != tables_version };
        }
        let created =
            if let [Change::CreateTable(name, _)] = changes { map.tables.named(name) } else { None };
        created.map_or(Answer::Done, |table| Answer::Table {
            table: table.clone().into(),
            tables_version: map.tables.version,
        })
    }
}

/// Notes a team's restore, which a snapshot of other teams' tables then outlasts.
fn staging_team(map: &ClusterMap, entry: &Entry, change: &Change) -> Option<Change> {
    let Change::Restore(RestoreStep::Begin { key, tables_version, .. }) = *change else { return None };
    let team = Team::from_payload(&entry.payload);
    (map.level >= Level::FOURTH && team != Team::UNCONFINED && tables_version == map.tables.version)
        .then_some(Change::StagedBy { key, team })
}

/// A drop is never refused, since it is the way out of every bound.
fn judge(map: &ClusterMap, entry: &Entry, change: &Change) -> Result<(), Refusal> {
    if matches!(change, Change::EditTable { edit: TableEdit::Drop, .. }) {
        return Ok(());
    }
    let verdict = check_room(map, change).and_then(|()| match map.level {
        Level::FIRST => map.check_bounds_at_first_level(change),
        _ => map.check_bounds(change, Team::from_payload(&entry.payload)),
    });
    verdict.map_err(Refusal::Invalid)
}
