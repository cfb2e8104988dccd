//! From IDs to one request for each shard.

use std::sync::Arc;

use bytes::Bytes;
use embedps_protocol::{Routing, ShardId, WorkerMap};
use embedps_table::{Table, TableSet, TableSpec, batch};

use super::pulled::Pulled;
use super::{AHEAD_SHARDS, Layout, Rows, check_size, prefetch_end, row_bytes, section_bytes};
use crate::Error;

/// The rows wanted from one table. IDs may repeat.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Keys<'a> {
    pub table: &'a Table,
    pub ids: &'a [u64],
}

/// A pull from one or more tables, ready to send.
#[derive(Clone, Debug)]
pub struct PullPlan {
    pub(crate) tables: Arc<[Table]>,
    /// Each shard's keys, and the size that its answer must have.
    pub(crate) parts: Vec<(ShardId, Bytes, usize)>,
    layout: Layout,
    pub(crate) is_lookup: bool,
    /// It is sent even if the client knows that its table is gone.
    pub(crate) is_probe: bool,
}

impl PullPlan {
    /// Deduplicates the IDs and splits them by shard.
    pub fn new(map: &WorkerMap, keys: &[Keys]) -> Result<Self, Error> {
        Self::of_keys(map, keys, false)
    }

    /// As [`Self::new`], but an ID without a row gets zeros in place of its initial value, and is not [found](Rows::found).
    pub fn lookup(map: &WorkerMap, keys: &[Keys]) -> Result<Self, Error> {
        Self::of_keys(map, keys, true)
    }

    /// Finds out whether the shard of this ID has reached the table's version.
    pub(crate) fn probe(map: &WorkerMap, table: &Table, id: u64) -> Result<Self, Error> {
        Ok(Self { is_probe: true, ..Self::new(map, &[Keys { table, ids: &[id] }])? })
    }

    /// Asks these shards for no rows, which they give only if they hold the client's claims. `None` if there are no shards.
    pub(crate) fn without_keys(routing: &Routing, shards: impl Iterator<Item = ShardId>) -> Option<Self> {
        let parts = Vec::from_iter(shards.map(|shard| (shard, Bytes::new(), 0)));
        let empty = Layout::new(routing, 0, &[]).and_then(|layout| Self::laid_out([].into(), layout, true));
        (!parts.is_empty()).then(|| Self { parts, ..empty.expect("nothing is too large") })
    }

    fn of_keys(map: &WorkerMap, keys: &[Keys], is_lookup: bool) -> Result<Self, Error> {
        let tables = keys.iter().map(|keys| map.tables.with_present_wire(keys.table).into_owned()).collect();
        Self::laid_out(tables, Layout::of(map, keys.iter().map(|keys| keys.ids))?, is_lookup)
    }

    pub(crate) fn laid_out(tables: Arc<[Table]>, layout: Layout, is_lookup: bool) -> Result<Self, Error> {
        let key_sizes = layout.sum_by_shard(|_| |count| section_bytes(count, 0));
        let answer_sizes = layout.sum_by_shard(|nth| {
            let row_bytes = row_bytes(&tables[nth]);
            move |count| count * row_bytes
        });
        let mut keys: Vec<Vec<u8>> = Vec::with_capacity(layout.shards);
        for (shard, key_bytes) in key_sizes.into_iter().enumerate() {
            check_size(shard, answer_sizes[shard])?;
            keys.push(Vec::with_capacity(check_size(shard, key_bytes)?));
        }
        for (table, split) in tables.iter().zip(&layout.splits) {
            for (shard, ids) in split.sections(0..layout.shards) {
                keys.get(shard + AHEAD_SHARDS).into_iter().for_each(|ahead| prefetch_end(ahead));
                keys[shard].extend_from_slice(&batch::keys_header(table, ids.len() as u32, is_lookup));
                keys[shard].extend_from_slice(bytemuck::cast_slice(ids));
            }
        }
        let parts = (0..).zip(keys).zip(answer_sizes).filter(|(_, answer_bytes)| *answer_bytes > 0);
        let parts =
            parts.map(|((shard, keys), answer_bytes)| (ShardId(shard), keys.into(), answer_bytes)).collect();
        Ok(Self { tables, parts, layout, is_lookup, is_probe: false })
    }

    pub(crate) fn routing(&self) -> &Routing {
        &self.layout.routing
    }

    /// Over all its tables.
    pub fn distinct_ids(&self) -> usize {
        self.layout.rows()
    }

    /// Asks for the same rows of the tables that restores have put in the places of its own. Says whether there are any.
    pub(crate) fn follow_restores(&mut self, known: &TableSet) -> bool {
        if self.tables.iter().all(|table| known.successor(table).is_none()) {
            return false;
        }
        // The caller still expects the old table's wire form.
        let renew = |old: &Table| {
            let new = known.successor(old).unwrap_or(old);
            Table { spec: TableSpec { wire: old.spec.wire, ..new.spec }, ..new.clone() }
        };
        let renewed =
            Self::laid_out(self.tables.iter().map(renew).collect(), self.layout.clone(), self.is_lookup);
        *self = renewed.expect("a successor has rows of the same size");
        true
    }

    /// Joins the plan with the answers that the core collected for it.
    pub fn assemble(self, mut pulled: Pulled) -> Rows {
        let missing = self.mend(&mut pulled);
        Rows::new(self.tables, self.layout, pulled, missing)
    }
}
