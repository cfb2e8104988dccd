//! What becomes of writers when a shard has lost entries: all are fenced, and a position that may be wrong becomes unknown.

use std::collections::BTreeSet;
use std::sync::Arc;

use embedps_protocol::{Batch, ClusterMap, Command, WriterOp, WriterState};
use embedps_table::TableId;
use serde::{Deserialize, Serialize};

use super::{POSITION_BYTES, Writers};
use crate::push::stairs::Stairs;

/// So many fit in an entry, even with a position in every table.
const STOPS_PER_ENTRY: usize = 4;

/// What a checkpoint's pieces hold of the writers, beyond what its head says.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Gains {
    /// What the head says of these names is void. Their steps came afterwards.
    pub(crate) forgotten: BTreeSet<Arc<str>>,
    pub(crate) stairs: Stairs,
    /// The tables that may hold parts of any writer's batches.
    pub(crate) unknown: BTreeSet<TableId>,
}

impl Writers {
    /// Makes the positions true of a checkpoint's rows, which no log will even out. Those that would need more than
    /// `max_steps` become unknown.
    pub(crate) fn take_in(&mut self, Gains { forgotten, stairs, unknown }: Gains, max_steps: usize) {
        forgotten.iter().for_each(|name| self.remove(name, 0));
        for ((table, name), steps) in stairs.into_lists() {
            if self.enrol(&name, true).is_err() {
                continue;
            }
            let is_unlisted = self.unlisted_tables().any(|it| it == table);
            let first = steps.first().filter(|step| step.hash == 0).map_or(0, |step| step.position);
            let is_even = steps.iter().all(|step| step.hash == 0);
            let fits = self.stairs.steps().saturating_add(steps.len()) <= max_steps;
            let is_known =
                is_even || (fits && !(is_unlisted && self.by_name[&name].position(table).is_none()));
            steps.into_iter().for_each(|step| self.stairs.add(table, &name, step));
            self.raise(&name, table, if is_known { first } else { Batch::UNKNOWN_POSITION });
        }
        self.lose_track(|table| unknown.contains(&table));
        let unlisted = Arc::from(WriterState::UNLISTED);
        if !unknown.is_empty() && self.enrol(&unlisted, true).is_ok() {
            unknown.iter().for_each(|table| self.raise(&unlisted, *table, Batch::UNKNOWN_POSITION));
        }
    }

    /// Stops the writers that have positions in these tables.
    pub(crate) fn lose_track(&mut self, is_lost: impl Fn(TableId) -> bool) {
        let positions = self.by_name.values_mut().flat_map(|writer| &mut writer.positions);
        positions.filter(|(table, _)| is_lost(*table)).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|table, _| is_lost(table));
    }

    /// Takes every name from its holder, as a history begins at `index`. The entries that were lost may have fenced any of them.
    pub(crate) fn fence_all(&mut self, index: u64) {
        self.by_name.values_mut().for_each(|writer| (writer.holder, writer.taken) = (None, index));
        self.bytes = self.bytes.saturating_sub(self.reserved.remove_tables(|_| true) * POSITION_BYTES);
    }

    /// Makes all positions of these writers unknown.
    pub(crate) fn stop(&mut self, is_stopped: impl Fn(&str) -> bool) {
        let stopped = self.by_name.iter_mut().filter(|(name, _)| is_stopped(name));
        stopped.flat_map(|(_, it)| &mut it.positions).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|_, name| is_stopped(name));
    }

    pub(super) fn stop_one(&mut self, name: &str) {
        let positions = self.by_name.get_mut(name).into_iter().flat_map(|writer| &mut writer.positions);
        positions.for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        self.stairs.remove(|_, of| of == name);
    }

    /// The entries that stop the writers whose forgetting the shard has lost, as it follows the map from this version of the tables.
    ///
    /// If all shards have gone back to before the call, only the catalog knows that the name has a higher ID.
    pub(crate) fn stopping_outlived(&self, map: &ClusterMap, tables_version: u64) -> Vec<Command> {
        let (Some(ids), Some(next_id)) = (&self.ids, map.writer_ids_after(tables_version)) else {
            return Vec::new();
        };
        self.stopping(|name| next_id(name) > ids.of_writer(name))
    }

    /// The entries that do as [`Self::stop`], in a group that runs.
    pub(crate) fn stopping(&self, is_stopped: impl Fn(&str) -> bool) -> Vec<Command> {
        let mut all =
            Vec::from_iter(self.after("").filter(|it| !it.positions.is_empty() && is_stopped(&it.name)));
        all.iter_mut().flat_map(|it| &mut it.positions).for_each(|(_, at)| *at = Batch::UNKNOWN_POSITION);
        let ops = all.chunks(STOPS_PER_ENTRY).map(|some| WriterOp::Raise { writers: some.into() });
        ops.map(|op| Command::Writers { op: op.into(), max_bytes: self.max_bytes as u32 }).collect()
    }
}
