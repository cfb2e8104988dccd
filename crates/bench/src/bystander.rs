//! A client that pulls from every shard but the hot one, to show what the hot shard costs the others.
//!
//! Its pulls are small, so that it adds little load. Like a step's, their wait counts from when they were due.

use std::time::Duration;

use embedps_client::{Client, Keys};
use rand::{Rng, SeedableRng};

use crate::batches::{Random, id_of};
use crate::record::Step;
use crate::worker::Shared;

/// No divisor of the workers' period, so that its pulls meet every phase of theirs.
const PERIOD: Duration = Duration::from_micros(19_300);
const IDS_PER_PULL: usize = 256;

/// Returns its pulls, as steps that push nothing.
pub(crate) fn run(shared: &Shared, client: &Client, hot_shard: u32) -> Vec<Step> {
    let Shared { job, tables, clock, runtime, .. } = shared;
    let table = &tables[0];
    let (map, mut random) = (client.map(), Random::seed_from_u64(job.seed));
    let pull = |due| {
        let ids = std::iter::repeat_with(|| id_of(random.random_range(0..job.rows)));
        let ids: Vec<u64> = ids.filter(|id| map.shard_of(*id).0 != hot_shard).take(IDS_PER_PULL).collect();
        clock.sleep_until(due);
        let timeout = (due + job.call_timeout()).saturating_sub(clock.now());
        let rows = runtime.block_on(client.pull_many(&[Keys { table, ids: &ids }], timeout));
        let wait_us = rows.ok().map(|_| clock.now().saturating_sub(due).as_micros() as u32);
        Step { wait_us, ..Step::due_at(due) }
    };
    (0..).map(|nth| PERIOD * nth).take_while(|due| *due < job.closes()).map(pull).collect()
}
