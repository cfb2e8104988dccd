//! Fills the table, so that a timed run updates rows and creates none.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use embedps_client::{Client, Gradients};
use embedps_table::{Table, TableSpec, Wire};
use rand::SeedableRng;

use crate::batches::{Random, id_of, random_gradients};
use crate::cluster::Cluster;
use crate::job::{DIM, TABLE_SPEC, table_name};
use crate::options::Part;

const MAX_LOADERS: usize = 4;
const ROWS_PER_PUSH: u64 = 16_384;
const MAX_UNANSWERED_PUSHES: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Rows are created in steps of this prime through the ranks. In order of rank, the popular rows would lie side
/// by side in the servers' memory, which no real table can count on.
const STRIDE: u128 = (1 << 61) - 1;

/// Loads this part's share of the rows, unless the table is full already.
pub(crate) fn preload(cluster: &Cluster, rows: u64, wire: Wire, part: Part) -> Result<()> {
    let loaders = std::thread::available_parallelism()?.get().min(MAX_LOADERS);
    let clients = cluster.connect(loaders, TIMEOUT)?;
    let (name, spec) = (table_name(rows, wire), TableSpec { wire, ..TABLE_SPEC });
    let table = cluster.runtime.block_on(clients[0].create_table(&name, spec, TIMEOUT))?;
    if rows_held(cluster, &table)? >= rows {
        return Ok(());
    }
    let share = |index: u32| (u128::from(rows) * u128::from(index) / u128::from(part.count)) as u64;
    let (first, end, began) = (share(part.index), share(part.index + 1), Instant::now());
    eprintln!("preloading {} rows", end - first);
    let gradients = random_gradients(ROWS_PER_PUSH as usize, &mut Random::seed_from_u64(0));
    let next = AtomicU64::new(first);

    let load = &async |client: &Client| {
        let mut unanswered = VecDeque::new();
        let claims = std::iter::repeat_with(|| next.fetch_add(ROWS_PER_PUSH, Relaxed));
        for from in claims.take_while(|from| *from < end) {
            let rank = |at: u64| (u128::from(at) * STRIDE % u128::from(rows)) as u64;
            let ids: Vec<u64> = (from..end.min(from + ROWS_PER_PUSH)).map(rank).map(id_of).collect();
            let push = [Gradients { table: &table, ids: &ids, values: &gradients[..ids.len() * DIM] }];
            unanswered.push_back(client.push_many(&push, TIMEOUT).await?);
            if unanswered.len() > MAX_UNANSWERED_PUSHES
                && let Some(oldest) = unanswered.pop_front()
            {
                tokio::time::timeout(TIMEOUT, oldest.wait()).await?;
            }
        }
        anyhow::Ok(client.close(TIMEOUT).await?)
    };
    std::thread::scope(|scope| {
        let spawn = |client| scope.spawn(move || cluster.runtime.block_on(load(client)));
        let threads: Vec<_> = clients.iter().map(spawn).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a loader panicked"))
    })
    .context("cannot preload the table")?;
    eprintln!("preloaded in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}

/// As the fullest replica of each shard reports it.
pub(crate) fn rows_held(cluster: &Cluster, table: &Table) -> Result<u64> {
    let survey = cluster.runtime.block_on(cluster.admin.survey())?;
    let mut by_shard = BTreeMap::new();
    for replica in survey.reports.values().flat_map(|node| &node.replicas) {
        let held = replica.rows.iter().find(|(id, _)| *id == table.id).map_or(0, |(_, rows)| *rows);
        by_shard.entry(replica.shard).and_modify(|most: &mut u64| *most = held.max(*most)).or_insert(held);
    }
    Ok(by_shard.values().sum())
}
