//! The IDs and gradients of each step.
//!
//! IDs are drawn afresh for every step, so they never repeat in a cycle. Gradients are windows into one pool
//! of random floats, because making them would cost more than sending them.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use embedps_table::mix;
use rand::{Rng, RngCore, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::job::Job;
use crate::options::Workload;
use crate::tables::DIM;
use crate::zipf::{Zipf, bisect, fit_distinct, fit_exponent};

/// Rows at which a step's window into the gradients may begin.
const GRADIENT_OFFSETS: usize = 4096;

/// On `drift`: one rank in so many is popular enough to be replaced, and how long each ID holds such a rank.
const DRIFTING_ONE_IN: u64 = 100;
const DRIFT_LIFE: Duration = Duration::from_secs(10);

/// On `bursts`: the sizes of four workers' steps, in sixteenths of the job's, when all is calm and in a burst.
const CALM_SIXTEENTHS: [usize; 4] = [1, 4, 4, 16];
const BURST_SIXTEENTHS: [usize; 4] = [1, 4, 16, 64];
/// A burst takes the last second of each such period.
const BURST_PERIOD_S: u64 = 5;

pub(crate) type Random = Xoshiro256PlusPlus;

/// The ID of the row with this rank in popularity.
pub(crate) fn id_of(rank: u64) -> u64 {
    mix(rank + 1)
}

pub(crate) fn exponent(job: &Job) -> f64 {
    match job.workload {
        Workload::Steep => fit_exponent(job.rows, 0.0005, 0.86),
        Workload::RealStep => {
            let tables = job.model.tables.unwrap_or(1);
            fit_distinct(job.rows.div_ceil(tables.into()), job.ids_per_step.div_ceil(tables), 0.79)
        }
        _ => fit_exponent(job.rows, 0.0001, 0.40),
    }
}

pub(crate) fn random_gradients(floats: usize, random: &mut Random) -> Vec<f32> {
    (0..floats).map(|_| random.random::<f32>() - 0.5).collect()
}

/// How many IDs a worker's step draws, if it is due at this time.
pub(crate) fn step_size(job: &Job, worker: u32, due: Duration) -> usize {
    if job.workload != Workload::Bursts {
        return job.ids_per_step as usize;
    }
    let is_burst = due.as_secs() % BURST_PERIOD_S == BURST_PERIOD_S - 1;
    let sixteenths = if is_burst { BURST_SIXTEENTHS } else { CALM_SIXTEENTHS }[worker as usize % 4];
    (job.ids_per_step as usize * sixteenths).div_ceil(16)
}

/// Shared by all workers of a process.
pub(crate) struct Batches {
    /// One for each table.
    zipfs: Vec<Zipf>,
    ids_per_step: usize,
    /// The ranks below this pass from one new ID to the next, and the seed that those come from.
    drifting_ranks: u64,
    seed: u64,
    pub(crate) hot_shard: Option<u32>,
    /// Every row of the hot shard, and how many of a step's IDs are drawn evenly from them.
    hot_ids: Vec<u64>,
    hot_draws: usize,
    /// The share that is drawn from all 64 bits, and so is new.
    new_percent: usize,
    gradients: Vec<f32>,
}

impl Batches {
    pub(crate) fn new(job: &Job, shards: u32, shard_of: impl Fn(u64) -> u32) -> Result<Batches> {
        let ids_per_step = job.ids_per_step as usize;
        let (tables, exponent) = (job.tables(), exponent(job));
        let largest_step = step_size(job, 3, Duration::from_secs(BURST_PERIOD_S - 1));
        let widest = tables.iter().map(|table| table.spec.dim as usize).max().unwrap_or(DIM);
        let most_floats = largest_step.div_ceil(tables.len()) * widest;
        let mut batches = Batches {
            zipfs: tables.iter().map(|table| Zipf::new(table.rows, exponent)).collect(),
            ids_per_step,
            drifting_ranks: if job.workload == Workload::Drift { job.rows / DRIFTING_ONE_IN } else { 0 },
            seed: job.seed,
            hot_shard: None,
            hot_ids: vec![],
            hot_draws: 0,
            new_percent: job.new_ids_percent as usize,
            gradients: random_gradients(
                most_floats + GRADIENT_OFFSETS * DIM,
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

    /// The IDs of a step that is due at this time, shared equally among the tables.
    pub(crate) fn draw_ids(&self, random: &mut Random, count: usize, due: Duration) -> Vec<Vec<u64>> {
        let (tables, lives) = (self.zipfs.len(), due.div_duration_f64(DRIFT_LIFE));
        let draw = |(nth, zipf): (usize, &Zipf)| {
            let count = (count + nth) / tables;
            let mut ids = Vec::with_capacity(count);
            ids.extend((self.hot_draws..count).map(|_| self.id_at(zipf.rank(random.next_u64()), lives)));
            ids.extend((0..self.hot_draws).map(|_| self.hot_ids[random.random_range(0..self.hot_ids.len())]));
            ids[..count * self.new_percent / 100].fill_with(|| random.next_u64());
            ids
        };
        self.zipfs.iter().enumerate().map(draw).collect()
    }

    /// The ID that has this rank after so many lives. Each rank changes hands at a moment of its own.
    fn id_at(&self, rank: u64, lives: f64) -> u64 {
        let id = id_of(rank);
        if rank >= self.drifting_ranks {
            return id;
        }
        match (lives + f64::from(id as u32) / 2f64.powi(32)) as u64 {
            0 => id,
            changes => mix((id ^ self.seed).wrapping_add(changes)),
        }
    }

    /// For the IDs of one table in one step.
    pub(crate) fn draw_gradients(&self, random: &mut Random, floats: usize) -> &[f32] {
        &self.gradients[random.random_range(0..GRADIENT_OFFSETS) * DIM..][..floats]
    }

    /// The share of a step's distinct IDs that pass the test, over a few steps.
    fn distinct_share(&self, test: impl Fn(u64) -> bool) -> f64 {
        let mut random = Random::seed_from_u64(0);
        let (mut passed, mut all) = (0, 0);
        for _ in 0..4 {
            let ids = self.draw_ids(&mut random, self.ids_per_step, Duration::ZERO).remove(0);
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
        let (mut random, mut counts) = (Random::seed_from_u64(1), [0.0; 96]);
        for _ in 0..20 {
            let ids = batches.draw_ids(&mut random, 8192, Duration::ZERO).remove(0);
            ids.iter()
                .collect::<HashSet<_>>()
                .into_iter()
                .for_each(|id| counts[shard_of(*id) as usize] += 1.0);
        }
        let factor = counts.into_iter().fold(0.0, f64::max) / counts.iter().sum::<f64>() * 96.0;
        assert!((9.3..10.7).contains(&factor), "{factor}");
    }

    fn batches(workload: Workload) -> (Job, Batches) {
        let job = Job { workload, ..Job::small() };
        let batches = Batches::new(&job, 8, |_| 0).unwrap();
        (job, batches)
    }

    #[test]
    fn popular_rows_drift_away_one_by_one() {
        let (_, batches) = batches(Workload::Drift);
        let kept = |ranks: std::ops::Range<u64>, lives| {
            ranks.filter(|rank| batches.id_at(*rank, lives) == batches.id_at(*rank, 2.0)).count()
        };
        assert!((900..1100).contains(&kept(0..2000, 2.5)));
        assert_eq!((kept(0..2000, 3.0), kept(2000..4000, 3.0)), (0, 2000));
    }

    #[test]
    fn every_step_has_all_its_ids_and_gradients_for_them() {
        for (workload, sizes) in
            [(Workload::Bursts, [256, 1024, 4096, 16_384]), (Workload::ManyTables, [4096; 4])]
        {
            let ((job, batches), random) = (batches(workload), &mut Random::seed_from_u64(1));
            let due = Duration::from_millis(9_500);
            for (worker, size) in (4..).zip(sizes) {
                let ids = batches.draw_ids(random, step_size(&job, worker, due), due);
                assert_eq!(ids.concat().len(), size);
                let floats =
                    ids.iter().zip(job.tables()).map(|(ids, table)| ids.len() * table.spec.dim as usize);
                assert!(floats.max().unwrap() + GRADIENT_OFFSETS * DIM <= batches.gradients.len());
            }
        }
    }
}
