//! Takes out of an answer what it says of tables and writers outside a prefix.

use std::sync::Arc;

use embedps_table::{Table, TableSet};

use super::Prefix;
use crate::{Activity, Answer, ClientLoad, ClusterMap, MapUpdate, NodeReport, WriterPage};

impl Prefix {
    /// `map` is the node's.
    pub fn redact(&self, answer: &mut Answer, map: &Arc<ClusterMap>) {
        match answer {
            Answer::WorkerMap(update) => self.redact_tables(&mut Arc::make_mut(update).tables),
            Answer::Map(MapUpdate::Deltas(deltas)) if deltas.is_empty() => {}
            Answer::Map(update @ MapUpdate::Deltas(_)) => {
                *update = MapUpdate::Whole(map.clone());
                self.redact(answer, map);
            }
            Answer::Map(MapUpdate::Whole(map)) => {
                let map = Arc::make_mut(map);
                // Mere numbers, by which a follower tells a drop from a rename out of the prefix. It cannot see a table
                // out there that a restore has put in the place of its own, so an origin counts as gone only with the last such table.
                map.tombstones =
                    map.tombstones.of_tables(map.tables.tables.iter().chain(&map.vacated)).into();
                self.redact_tables(&mut map.tables);
                map.quotas.retain(|prefix, _| self.overlaps(prefix));
                map.vacated.retain_mut(|table| self.shows(table));
                map.next_writer_ids = Arc::default();
                // A table may have been restored under a name outside the prefix.
                let own = map.tables.visible().filter(|it| map.was_restored_as(it.id, &it.name));
                map.loads = own.map(|it| (it.id, map.loads[&it.id])).collect();
                map.forget_idle_teams();
                map.rulings = Default::default();
            }
            Answer::Table { table, .. } => _ = self.shows(table),
            Answer::Report(report) => self.redact_report(report, &map.tables),
            Answer::Writers(page) => {
                // A list is in order, and has begun within the prefix.
                page.more &= page.writers.iter().all(|writer| self.covers(&writer.name));
                page.writers.retain(|writer| self.covers(&writer.name));
                page.births.clear();
                self.redact_positions(page, &map.tables);
            }
            Answer::CutWriters(page) => {
                self.redact_positions(page, &map.tables);
                self.unlist_strangers(&mut page.writers);
            }
            // These are about what the request named, or about no table.
            Answer::Done
            | Answer::Rows(_)
            | Answer::Changes { .. }
            | Answer::Saved { .. }
            | Answer::Refused(_)
            | Answer::SessionEnded { .. }
            | Answer::Session(_)
            | Answer::Digest { .. }
            | Answer::Backlog { .. }
            | Answer::Queued { .. }
            | Answer::Silent(_)
            | Answer::Echo(_)
            | Answer::Granted { .. }
            | Answer::OfferAgain
            | Answer::Tenancy(_)
            | Answer::CutOrigin(_)
            | Answer::DiskSize(_)
            | Answer::Edited { .. }
            | Answer::Turn(_) => {}
        }
    }

    /// Whether the table may be shown, now that it has no former names outside.
    fn shows(&self, table: &mut Table) -> bool {
        table.former_names.retain(|name| self.covers(name));
        self.covers(&table.name)
    }

    fn redact_tables(&self, set: &mut TableSet) {
        set.tables.retain_mut(|table| self.shows(table));
    }

    /// A table that is newer than the node's map stays. It may be the token's, and a writer would take a missing position for 0.
    fn redact_positions(&self, page: &mut WriterPage, tables: &TableSet) {
        for writer in &mut page.writers {
            writer.positions.retain(|(id, _)| tables.get(*id).is_none_or(|table| self.covers(&table.name)));
        }
    }

    fn redact_report(&self, report: &mut NodeReport, tables: &TableSet) {
        let NodeReport {
            stray_tables,
            later_tables,
            replicas,
            activity: Activity { hot_ids, events, demand, .. },
            ..
        } = report;
        stray_tables.retain_mut(|(_, table)| table.doubt().is_none() && self.shows(table));
        later_tables.iter_mut().for_each(|set| self.redact_tables(set));
        replicas.iter_mut().for_each(|replica| replica.tables.retain(|(id, _)| self.has(*id, tables)));
        hot_ids.retain(|hot| self.has(hot.table, tables));
        demand.tables.retain(|(id, _)| self.has(*id, tables));
        let is_stranger = |client: &mut ClientLoad| client.prefix.as_ref() != Some(self);
        demand.clients.extract_if(.., is_stranger).for_each(|client| demand.other_clients += client.load);
        // The lines of a node's log may name any table.
        events.clear();
    }
}
