//! Which oracle rows each step carries along with its load.
//!
//! Workers form teams of eight. A team has two rows on every shard, so that a torn push shows, and its members
//! read each other's columns. A step takes the team's rows on a window of the shards. The window slides slowly,
//! so that a shard's rows are pushed and read many times in a row, which is when staleness shows.
//!
//! The two rows have neighbouring hashes, so a split leaves them together. Each team has them elsewhere in the shard's range.

use embedps_protocol::Routing;
use embedps_table::{Init, Optimizer, TableSpec, mix};

use crate::job::Job;

const TEAM_SIZE: u32 = 8;
const STEPS_PER_SLIDE: usize = 4;

/// The window narrows in long or wide runs, to keep the history at about this many pushes.
const HISTORY_PUSHES: f64 = 600_000.0;
const MIN_WINDOW: usize = 2;
const MAX_WINDOW: usize = 8;

/// Floats in an oracle row: a count and a checksum for each member of the team.
pub(crate) const DIM: usize = 2 * TEAM_SIZE as usize;

pub(crate) const TABLE_SPEC: TableSpec =
    TableSpec::new(DIM as u32, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);

/// Oracle rows must start at zero, so every run has a table of its own.
pub(crate) fn table_name(job: &Job) -> String {
    format!("bench-oracle-{}", job.start_at.map_or_else(embedps_net::random, |at| at ^ job.seed << 32))
}

/// The rows of one worker's team.
pub(crate) struct OracleRows {
    /// As the shards were when the run began.
    by_shard: Vec<(u32, [u64; 2])>,
    first_shard: usize,
    window: usize,
}

impl OracleRows {
    pub(crate) fn new(job: &Job, worker: u32, map: &Routing) -> OracleRows {
        let team = worker / TEAM_SIZE;
        let pair = |shard| {
            let range = map.ranges.of(shard)?;
            let hash =
                range.first + ((u128::from(mix(!u64::from(team))) * (range.width() - 1)) >> u64::BITS) as u64;
            Some((shard.0, [hash, hash + 1].map(|hash| map.id_with_hash(hash))))
        };
        let by_shard = Vec::from_iter(map.shard_ids().filter_map(pair));
        let shards = by_shard.len();
        // With no pause, a step still takes some 10 ms.
        let steps = f64::from(job.workers) * job.closes().as_secs_f64() * 1e3 / job.period_ms.max(10.0);
        let window = ((HISTORY_PUSHES / steps) as usize).clamp(MIN_WINDOW, MAX_WINDOW).min(shards);
        let first_shard = team as usize * shards / job.workers.div_ceil(TEAM_SIZE) as usize;
        OracleRows { by_shard, first_shard, window }
    }

    /// The shards of a step, each with its rows.
    pub(crate) fn of_step(&self, step: u32) -> impl Iterator<Item = (u32, &[u64])> {
        let shards = self.by_shard.len();
        let slid = if self.window == shards { 0 } else { step as usize / STEPS_PER_SLIDE };
        let shard = move |at| (self.first_shard + slid + at) % shards;
        (0..self.window).map(shard).map(|at| &self.by_shard[at]).map(|(shard, rows)| (*shard, &rows[..]))
    }

    pub(crate) fn ids_of_step(&self, step: u32) -> Vec<u64> {
        self.of_step(step).flat_map(|(_, rows)| rows).copied().collect()
    }
}
