//! Fits what was planned for one [`Routing`] to another. Only a split, or a `recover` that undoes one, calls for that.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::{HashRange, Routing, ShardId};
use embedps_table::{Table, batch};

use super::{Payload, PullPlan, Pulled, PushPlan, check_size};
use crate::Error;

/// What one shard now owns of a batch. That may be nothing.
pub(crate) struct Share {
    pub shard: ShardId,
    pub hashes: HashRange,
    pub batch: Vec<u8>,
}

/// Divides a batch whose IDs have these hashes among their present owners.
pub(crate) fn divide(batch: &[u8], hashes: HashRange, routing: &Routing) -> Vec<Share> {
    let owners = Vec::from_iter(routing.ranges.shares(hashes));
    let mut batches = vec![Vec::new(); owners.len()];
    batch::divide(batch, &mut batches, |id| owners.partition_point(|(_, it)| it.last < routing.hash_of(id)));
    owners.into_iter().zip(batches).map(|((shard, hashes), batch)| Share { shard, hashes, batch }).collect()
}

/// Each ID of a pull's keys, with the size of its row.
pub(crate) fn wanted_rows<'a>(keys: &'a [u8], tables: &'a [Table]) -> impl Iterator<Item = (u64, usize)> {
    batch::sections(keys).flatten().flat_map(|section| {
        let table = tables.iter().find(|it| it.id == section.table).expect("the keys were made for these");
        let row_bytes = section.answer_bytes(&table.spec) / section.ids.len();
        section.ids.iter().map(move |id| (u64::from_le_bytes(*id), row_bytes))
    })
}

pub(crate) fn check_cluster(planned: &Routing, present: &Routing) -> Result<(), Error> {
    if planned.seed != present.seed {
        return Err(Error::Invalid("the IDs were laid out by the client of another cluster".into()));
    }
    Ok(())
}

impl PushPlan {
    /// The same push, with a part for each shard of this routing that it concerns.
    pub(crate) fn rerouted(&self, routing: &Routing) -> Result<Cow<'_, Self>, Error> {
        if self.routing == *routing {
            return Ok(Cow::Borrowed(self));
        }
        let mut plan = Self { number: self.number, writer: self.writer.clone(), ..Self::empty(routing) };
        plan.absorb(self)?;
        Ok(Cow::Owned(plan))
    }

    /// Adds a push to other tables, whatever routing that was made for.
    pub(super) fn absorb(&mut self, other: &Self) -> Result<(), Error> {
        check_cluster(&other.routing, &self.routing)?;
        let mut parts = BTreeMap::from_iter(std::mem::take(&mut self.parts));
        let mut add = |shard: ShardId, mut part: Payload| {
            if let Some(earlier) = parts.get(&shard) {
                check_size(shard.0 as usize, earlier.len() + part.len())?;
                part = Payload::Own([earlier.to_bytes(), part.to_bytes()].concat().into());
            }
            parts.insert(shard, part);
            Ok::<_, Error>(())
        };
        for (shard, part) in &other.parts {
            let hashes = other.routing.ranges.of(*shard).expect("only owners have parts");
            if self.routing.ranges.of(*shard) == Some(hashes) {
                add(*shard, part.clone())?;
                continue;
            }
            for Share { shard, batch, .. } in divide(&part.to_bytes(), hashes, &self.routing) {
                if !batch.is_empty() || other.number.is_some() {
                    add(shard, Payload::Own(batch.into()))?;
                }
            }
        }
        self.parts = parts.into_iter().collect();
        self.tables.extend_from_slice(&other.tables);
        self.trained.extend_from_slice(&other.trained);
        self.largest = self.largest.max(other.largest);
        Ok(())
    }
}

impl PullPlan {
    /// Joins the pieces of each part that was divided into the answer that its shard would have given.
    /// Returns the IDs whose pieces are missing. Their rows hold zeros.
    pub(crate) fn mend(&self, pulled: &mut Pulled) -> BTreeSet<u64> {
        let (mut by_shard, mut missing) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (hashes, rows) in &pulled.pieces {
            by_shard
                .entry(self.routing().ranges.shard_at(hashes.first))
                .or_default()
                .push((hashes, &rows[..]));
        }
        for (shard, mut pieces) in by_shard {
            let (_, keys, answer_bytes) = &self.parts[self.parts.partition_point(|(it, ..)| *it < shard)];
            let mut answer = Vec::with_capacity(*answer_bytes);
            for (id, row_bytes) in wanted_rows(keys, &self.tables) {
                let hash = self.routing().hash_of(id);
                if let Some((_, rows)) = pieces.iter_mut().find(|(hashes, _)| hashes.contains(hash)) {
                    answer.extend_from_slice(rows.split_off(..row_bytes).expect("the core checks sizes"));
                } else {
                    answer.resize(answer.len() + row_bytes, 0);
                    missing.insert(id);
                }
            }
            pulled.rows.insert(shard, answer.into());
        }
        missing
    }
}
