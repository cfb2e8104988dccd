//! Fills the tables, so that a timed run updates rows and creates none.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embedps_client::{Client, Gradients};
use embedps_table::{Table, Wire};
use rand::SeedableRng;

use crate::batches::{Random, id_of, random_gradients};
use crate::cluster::Cluster;
use crate::options::{Model, Part, Workload};
use crate::tables::{DIM, Definition, definitions};

const MAX_LOADERS: usize = 4;
/// A push has this many rows of the standard width, or more if its parts would be small. A shard's cost is mostly per part.
const MIN_ROWS_PER_PUSH: usize = 16_384;
const MIN_ROWS_PER_PART: usize = 256;
const MAX_UNANSWERED_PUSHES: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Rows are created in steps of this prime through the ranks. In order of rank, the popular rows would lie side
/// by side in the servers' memory, which no real table can count on.
const STRIDE: u128 = (1 << 61) - 1;

/// Loads this part's share of the rows of each table that is not full already.
pub(crate) fn preload(
    cluster: &Cluster,
    workload: Workload,
    model: Model,
    rows: u64,
    wire: Wire,
    part: Part,
) -> Result<()> {
    if workload == Workload::Empty {
        return Ok(());
    }
    let loaders = std::thread::available_parallelism()?.get().min(MAX_LOADERS);
    let (clients, began) = (cluster.connect(loaders, TIMEOUT)?, Instant::now());
    let mut unfilled = vec![];
    for Definition { name, spec, rows } in definitions(workload, model, rows, wire) {
        let table = cluster.runtime.block_on(clients[0].create_table(&name, spec, TIMEOUT))?;
        if rows_held(cluster, &table)? < rows {
            unfilled.push((table, rows));
        }
    }
    if !unfilled.is_empty() {
        eprintln!(
            "preloading {} rows",
            unfilled.iter().map(|(_, rows)| rows).sum::<u64>() / u64::from(part.count)
        );
        unfilled.iter().try_for_each(|(table, rows)| fill(cluster, &clients, table, *rows, part))?;
        eprintln!("preloaded in {:.1} s", began.elapsed().as_secs_f64());
    }
    clients.iter().try_for_each(|client| Ok(cluster.runtime.block_on(client.close(TIMEOUT))?))
}

fn fill(cluster: &Cluster, clients: &[Client], table: &Table, rows: u64, part: Part) -> Result<()> {
    let share = |index: u32| (u128::from(rows) * u128::from(index) / u128::from(part.count)) as u64;
    let (first, end, dim) = (share(part.index), share(part.index + 1), table.spec.dim as usize);
    let floats_per_push = DIM * MIN_ROWS_PER_PUSH.max(MIN_ROWS_PER_PART * clients[0].map().shards.len());
    let rows_per_push = (floats_per_push / dim.max(DIM)) as u64;
    let gradients = random_gradients(floats_per_push, &mut Random::seed_from_u64(0));
    let next = AtomicU64::new(first);

    let load = &async |client: &Client| {
        let mut unanswered = VecDeque::new();
        let claims = std::iter::repeat_with(|| next.fetch_add(rows_per_push, Relaxed));
        for from in claims.take_while(|from| *from < end) {
            let rank = |at: u64| (u128::from(at) * STRIDE % u128::from(rows)) as u64;
            let ids: Vec<u64> = (from..end.min(from + rows_per_push)).map(rank).map(id_of).collect();
            let push = [Gradients { table, ids: &ids, values: &gradients[..ids.len() * dim] }];
            unanswered.push_back(client.push_many(&push, TIMEOUT).await?);
            if unanswered.len() > MAX_UNANSWERED_PUSHES
                && let Some(oldest) = unanswered.pop_front()
            {
                tokio::time::timeout(TIMEOUT, oldest.wait()).await?;
            }
        }
        anyhow::Ok(client.flush(TIMEOUT).await?)
    };
    std::thread::scope(|scope| {
        let spawn = |client| scope.spawn(move || cluster.runtime.block_on(load(client)));
        let threads: Vec<_> = clients.iter().map(spawn).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a loader panicked"))
    })
    .context("cannot preload the table")
}

/// As the fullest replica of each shard reports it.
pub(crate) fn rows_held(cluster: &Cluster, table: &Table) -> Result<u64> {
    let survey = cluster.runtime.block_on(cluster.admin.survey())?;
    let mut by_shard = BTreeMap::new();
    for replica in survey.reports.values().flat_map(|node| &node.replicas) {
        let held = replica.rows_of(table.id);
        by_shard.entry(replica.shard).and_modify(|most: &mut u64| *most = held.max(*most)).or_insert(held);
    }
    Ok(by_shard.values().sum())
}
