//! Finds the most workers that meet the targets.
//!
//! Short trials double the workers and then halve the gap. They may miss a checkpoint and so flatter the
//! cluster; only a run of full length confirms a capacity, and each one that fails lowers the load.

use anyhow::Result;

use crate::job::Job;
use crate::report::{Report, Trial};
use crate::run::Rig;

/// The search ends when the gap is one worker, or this share of them.
const RESOLUTION: f64 = 0.04;

/// What is kept of the workers after a confirming run fails.
const RETREAT: f64 = 0.9;

/// Reports the last run: the confirming one, one that gave a wrong answer, or one worker missing the targets.
pub(crate) fn find(rig: &mut Rig, job: &Job, probe_seconds: u32) -> Result<Report> {
    let (mut search, mut trials) = (Search::starting_with(job.workers), vec![]);
    loop {
        let seconds = if search.confirming { job.seconds } else { probe_seconds };
        let seed = job.seed.wrapping_add(trials.len() as u64);
        let mut report =
            Report::new(vec![rig.run(&Job { workers: search.workers, seconds, seed, ..*job }, None)?]);
        if let Some(speed) = &report.speed {
            let trial = Trial {
                workers: search.workers,
                seconds,
                rows_per_s: speed.rows_per_s,
                p99_step_wait_ms: speed.latency.step_wait_ms.p99,
                p99_ack_ms: speed.latency.ack_ms.p99,
                meets_targets: report.meets_targets(),
            };
            eprintln!("{trial}");
            trials.push(trial);
        }
        if !report.correct || !search.advance(report.meets_targets()) {
            report.capacity_trials = Some(trials);
            return Ok(report);
        }
    }
}

struct Search {
    /// Of the next run.
    workers: u32,
    confirming: bool,
    most_met: u32,
    fewest_missed: Option<u32>,
}

impl Search {
    fn starting_with(workers: u32) -> Search {
        Search { workers, confirming: false, most_met: 0, fewest_missed: None }
    }

    /// Takes the outcome of a run, and says whether another is needed.
    fn advance(&mut self, met: bool) -> bool {
        if self.confirming {
            let again = !met && self.workers > 1;
            if again {
                self.workers = (f64::from(self.workers) * RETREAT) as u32;
            }
            return again;
        }
        if met {
            self.most_met = self.workers
        } else {
            self.fewest_missed = Some(self.workers)
        }
        let near = (f64::from(self.most_met) * RESOLUTION).max(1.0) as u32;
        self.workers = match self.fewest_missed {
            None => self.workers * 2,
            Some(missed) if missed - self.most_met > near => (self.most_met + missed) / 2,
            Some(_) => {
                self.confirming = true;
                self.most_met.max(1)
            }
        };
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the search ends on a cluster that bears so many workers briefly, and so many for long.
    fn found(briefly: u32, for_long: u32) -> u32 {
        let mut search = Search::starting_with(4);
        while search.advance(search.workers <= if search.confirming { for_long } else { briefly }) {}
        assert!(search.confirming);
        search.workers
    }

    #[test]
    fn the_search_ends_on_a_confirmed_load_near_the_limit() {
        (1..50).for_each(|limit| assert_eq!(found(limit, limit), limit));
        assert!((960..=1000).contains(&found(1000, 1000)));
        assert!((18..=20).contains(&found(30, 20)));
        assert_eq!(found(0, 0), 1);
    }
}
