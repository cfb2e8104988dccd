//! An experiment: a worker keeps the rows of its last pull, and asks only for those that it may not reuse.
//!
//! A row is reused for [`CACHE_SPAN`], and until its shard has saved another push of this worker. Every row that
//! a step pulls it also pushes, so that rule is exact. `cache-without-own-writes` waives it for all but the oracle
//! rows, which breaks a promise and shows the most that a cache could save.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasherDefault, Hasher};
use std::time::Instant;

use embedps_client::Ack;
use embedps_protocol::ClusterMap;
use embedps_protocol::experiment::{CACHE_SPAN, EXPERIMENT};

const MAX_ACKS: usize = 64;

/// Of one table.
#[derive(Default)]
pub(crate) struct Cache {
    fetched_at: Option<Instant>,
    ids: Vec<u64>,
    rows: Vec<f32>,
    spare: Vec<f32>,
    acks: VecDeque<Ack>,
}

#[derive(Default)]
struct Scrambled(u64);

impl Hasher for Scrambled {
    fn finish(&self) -> u64 {
        embedps_table::mix(self.0)
    }
    fn write(&mut self, _: &[u8]) {
        unreachable!("only IDs are hashed")
    }
    fn write_u64(&mut self, id: u64) {
        self.0 = id;
    }
}

/// What the cache holds of a pull.
pub(crate) struct Lookup {
    pub(crate) misses: Vec<u64>,
    pub(crate) distinct_hits: usize,
    hits: Vec<Option<usize>>,
    at: Instant,
}

impl Cache {
    pub(crate) fn pushed(&mut self, ack: &Ack) {
        self.acks.truncate(MAX_ACKS - 1);
        self.acks.push_front(ack.clone());
    }

    pub(crate) fn look_up(&self, map: &ClusterMap, ids: &[u64], is_oracle: bool) -> Lookup {
        let at = Instant::now();
        let mut valid = vec![self.fetched_at.is_some_and(|then| at - then <= CACHE_SPAN); map.shards.len()];
        if is_oracle || *EXPERIMENT == "cache" {
            let saves = self.acks.iter().flat_map(Ack::saved).filter(|(_, at)| Some(*at) >= self.fetched_at);
            saves.for_each(|(shard, _)| valid[shard.0 as usize] = false);
        }
        let mut index = HashMap::<_, _, BuildHasherDefault<Scrambled>>::default();
        if valid.contains(&true) {
            index.reserve(self.ids.len());
            index.extend(
                self.ids.iter().copied().zip(0..).filter(|(id, _)| valid[map.shard_of(*id).0 as usize]),
            );
        }
        let hits: Vec<Option<usize>> = ids.iter().map(|id| index.get(id).copied()).collect();
        let mut used = vec![false; self.ids.len()];
        let distinct_hits =
            hits.iter().flatten().filter(|at| !std::mem::replace(&mut used[**at], true)).count();
        let misses = ids.iter().zip(&hits).filter(|(_, hit)| hit.is_none()).map(|(id, _)| *id).collect();
        Lookup { misses, distinct_hits, hits, at }
    }

    /// Fills `out` from the cache and from what `fetched` writes, which is kept for the next pull.
    pub(crate) fn fill(
        &mut self,
        lookup: Lookup,
        dim: usize,
        fetched: impl FnOnce(&mut [f32]),
        out: &mut [f32],
    ) {
        self.spare.resize(lookup.misses.len() * dim, 0.0);
        fetched(&mut self.spare);
        let mut fresh = self.spare.chunks_exact(dim);
        for (hit, row) in lookup.hits.iter().zip(out.chunks_exact_mut(dim)) {
            row.copy_from_slice(hit.map_or_else(
                || fresh.next().expect("one for each miss"),
                |at| &self.rows[at * dim..][..dim],
            ));
        }
        std::mem::swap(&mut self.rows, &mut self.spare);
        (self.ids, self.fetched_at) = (lookup.misses, Some(lookup.at));
    }
}
