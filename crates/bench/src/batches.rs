//! The IDs and gradients of each step.
//!
//! IDs are drawn afresh for every step, so they never repeat in a cycle. Gradients are windows into one pool
//! of random floats, because making them would cost more than sending them.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use embedps_table::mix;
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::job::{DIM, Job};
use crate::options::Workload;
use crate::zipf::{Zipf, bisect, fit_exponent};

/// Rows at which a step's window into the gradients may begin.
const GRADIENT_OFFSETS: usize = 4096;

pub(crate) type Random = Xoshiro256PlusPlus;

/// The ID of the row with this rank in popularity.
pub(crate) fn id_of(rank: u64) -> u64 {
    mix(rank + 1)
}

pub(crate) fn exponent(job: &Job) -> f64 {
    match job.workload {
        Workload::Steep => fit_exponent(job.rows, 0.0005, 0.86),
        _ => fit_exponent(job.rows, 0.0001, 0.40),
    }
}

pub(crate) fn random_gradients(rows: usize, random: &mut Random) -> Vec<f32> {
    (0..rows * DIM).map(|_| random.random::<f32>() - 0.5).collect()
}

/// Shared by all workers of a process.
pub(crate) struct Batches {
    zipf: Zipf,
    ids_per_step: usize,
    pub(crate) hot_shard: Option<u32>,
    /// Every row of the hot shard, and how many of a step's IDs are drawn evenly from them.
    hot_ids: Vec<u64>,
    hot_draws: usize,
    /// How many are drawn from all 64 bits, and so are new.
    new_draws: usize,
    gradients: Vec<f32>,
}

impl Batches {
    pub(crate) fn new(job: &Job, shards: u32, shard_of: impl Fn(u64) -> u32) -> Result<Batches> {
        let ids_per_step = job.ids_per_step as usize;
        let mut batches = Batches {
            zipf: Zipf::new(job.rows, exponent(job)),
            ids_per_step,
            hot_shard: None,
            hot_ids: vec![],
            hot_draws: 0,
            new_draws: ids_per_step * job.new_ids_percent as usize / 100,
            gradients: random_gradients(
                ids_per_step + GRADIENT_OFFSETS,
                &mut Random::seed_from_u64(job.seed),
            ),
        };
        if job.workload == Workload::HotShard {
            let factor = job.hot_factor;
            ensure!(shards > factor, "hot-shard needs over {factor} shards; this cluster has {shards}");
            let hot = shard_of(id_of(job.seed % job.rows));
            batches.hot_shard = Some(hot);
            batches.hot_ids = (0..job.rows).map(id_of).filter(|id| shard_of(*id) == hot).collect();
            let enough = |draws: f64| {
                batches.hot_draws = draws as usize;
                batches.distinct_share(|id| shard_of(id) == hot) >= f64::from(factor) / f64::from(shards)
            };
            batches.hot_draws = bisect(0.0, ids_per_step as f64, enough) as usize;
        }
        Ok(batches)
    }

    /// Replaces `ids` with those of a new step.
    pub(crate) fn draw_ids(&self, random: &mut Random, ids: &mut Vec<u64>) {
        ids.clear();
        ids.extend((self.hot_draws..self.ids_per_step).map(|_| id_of(self.zipf.rank(random.next_u64()))));
        ids.extend((0..self.hot_draws).map(|_| self.hot_ids[random.random_range(0..self.hot_ids.len())]));
        ids[..self.new_draws].fill_with(|| random.next_u64());
    }

    /// One for each ID of a step.
    pub(crate) fn draw_gradients(&self, random: &mut Random) -> &[f32] {
        &self.gradients[random.random_range(0..GRADIENT_OFFSETS) * DIM..][..self.ids_per_step * DIM]
    }

    /// The share of a step's distinct IDs that pass the test, over a few steps.
    fn distinct_share(&self, test: impl Fn(u64) -> bool) -> f64 {
        let (mut random, mut ids) = (Random::seed_from_u64(0), vec![]);
        let (mut passed, mut all) = (0, 0);
        for _ in 0..4 {
            self.draw_ids(&mut random, &mut ids);
            let distinct: HashSet<u64> = ids.iter().copied().collect();
            all += distinct.len();
            passed += distinct.into_iter().filter(|id| test(*id)).count();
        }
        passed as f64 / all as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hot_shard_gets_ten_times_its_share_of_the_distinct_ids() {
        let job = Job { workload: Workload::HotShard, rows: 1_000_000, ids_per_step: 8192, ..Job::small() };
        let shard_of = |id: u64| (id % 96) as u32;
        let batches = Batches::new(&job, 96, shard_of).unwrap();
        let (mut random, mut ids, mut counts) = (Random::seed_from_u64(1), vec![], [0.0; 96]);
        for _ in 0..20 {
            batches.draw_ids(&mut random, &mut ids);
            ids.iter()
                .collect::<HashSet<_>>()
                .into_iter()
                .for_each(|id| counts[shard_of(*id) as usize] += 1.0);
        }
        let factor = counts.into_iter().fold(0.0, f64::max) / counts.iter().sum::<f64>() * 96.0;
        assert!((9.3..10.7).contains(&factor), "{factor}");
    }
}
