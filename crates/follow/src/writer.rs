//! A [writer's name](Client::take_name) at the destination. It is taken once, so a follower that has been fenced stays fenced.
//!
//! The exception is `recover`, after which a shard may have forgotten who holds the name, and refuses everybody.

use std::sync::Arc;
use std::time::Duration;

use embedps_client::{Client, Edit};
use embedps_protocol::{HistoryId, ShardId, WorkerMap, WriterTag};
use embedps_table::Table;
use tokio::time::{Instant, sleep, timeout};

use crate::PATIENCE;
use crate::ends::{Ends, connect};
use crate::error::Error;
use crate::metrics::Meter;
use crate::record::histories;

const MAP_PAUSE: Duration = Duration::from_millis(100);
/// In one push, so that any node takes it.
const MAX_EDIT_BYTES: usize = 4 << 20;

pub(crate) struct Writer {
    name: String,
    is_of_table: bool,
    ends: Arc<Ends>,
    /// With the [`histories`] from before it took the name.
    held: Option<(Client, u64)>,
}

impl Writer {
    pub(crate) fn of_table(table: &str, ends: &Arc<Ends>) -> Self {
        Self { name: WriterTag::name_of_follower(table), is_of_table: true, ends: ends.clone(), held: None }
    }

    /// Of the right to take up the source's new tables.
    pub(crate) fn of_new_tables(ends: &Arc<Ends>) -> Self {
        Self { name: ends.name_for_all(), is_of_table: false, ends: ends.clone(), held: None }
    }

    /// Does the work as this writer. Whoever was it before is fenced on every shard by then.
    pub(crate) async fn run<T, F>(&mut self, work: impl FnOnce(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let before = present_histories(&self.ends).await?;
        let client = match &self.held {
            Some((client, taken_in)) if *taken_in == before => client.clone(),
            _ => self.held.insert((self.take().await?, before)).0.clone(),
        };
        let result = work(client).await;
        if matches!(result, Err(Error::Fenced)) && present_histories(&self.ends).await? != before {
            return Err(Error::Unfit("a shard at --to has been recovered".into()));
        }
        result
    }

    pub(crate) fn has_taken_name(&self) -> bool {
        self.held.is_some()
    }

    /// The tables' writers share one client. The other pushes nothing, and needs its own to ask whether it is fenced.
    async fn take(&self) -> Result<Client, Error> {
        if self.is_of_table {
            return Ok(self.ends.destination.under_name(&self.name, PATIENCE).await?);
        }
        let client = connect("--to", &self.ends.destination.home().config()).await?;
        client.take_name(&self.name, PATIENCE).await?;
        Ok(client)
    }
}

/// What even a full node takes. A leader may go by another map, so half of its bound is left to spare.
fn max_deletion_bytes(map: &WorkerMap) -> usize {
    map.shards.iter().map(|shard| map.small_part_bytes(shard) as usize / 2).fold(MAX_EDIT_BYTES, usize::min)
}

/// Makes the edit, and waits for every shard's last word however long that takes: sending it again would be no quicker.
/// It is no `flush`, which would report the failures of other tables too.
pub(crate) async fn save(
    client: &Client,
    table: &Table,
    ids: &[u64],
    edit: Edit<'_>,
    meter: &Meter,
) -> Result<(), Error> {
    let (dim, max_bytes) = match edit {
        Edit::Delete => (0, max_deletion_bytes(&client.map())),
        _ => (table.spec.dim as usize, MAX_EDIT_BYTES),
    };
    let rows = max_bytes / (size_of::<u64>() + dim * size_of::<f32>());
    let (mut acks, mut result) = (Vec::new(), Ok(()));
    'sending: for (nth, ids) in ids.chunks(rows).enumerate() {
        let edit = match edit {
            Edit::Weights(all) => Edit::Weights(&all[nth * rows * dim..][..ids.len() * dim]),
            other => other,
        };
        loop {
            // The shards refuse it if they know of a new optimizer that this client does not.
            if client.map().tables.latest(table) != table {
                result = Err(Error::Changed(table.name.clone()));
                break 'sending;
            }
            match client.edit(table, ids, edit, PATIENCE).await {
                Ok(ack) => break acks.push(ack),
                Err(error @ embedps_client::Error::Unavailable(_)) => meter.complain(error),
                Err(error) => {
                    result = Err(error.into());
                    break 'sending;
                }
            }
        }
    }
    let mut failures = Vec::new();
    for ack in &acks {
        while timeout(PATIENCE, ack.wait()).await.is_err() {
            meter.complain(embedps_client::Error::Unavailable(client.unanswered()));
        }
        failures.extend(ack.report().filter(|report| !report.is_saved()).cloned());
    }
    if failures.is_empty() { result } else { Err(embedps_client::Error::Push(failures).into()) }
}

/// A shard that has been recovered serves before the map says so, while `recover` still runs. So this waits until every shard agrees with the map.
async fn present_histories(ends: &Ends) -> Result<u64, Error> {
    let asked_at = Instant::now();
    let mut last = ends.last_look.lock().await;
    if let Some((_, histories)) = last.result.filter(|(began, _)| *began > asked_at) {
        return Ok(histories);
    }
    let (client, admin, began) = (&ends.destination, &ends.destination_admin, Instant::now());
    loop {
        let map = client.map();
        let agrees = |(shard, told): (ShardId, HistoryId)| match map.location(shard).map(|it| it.history) {
            Some(named) if named == HistoryId::default() => {
                *last.first_histories.entry(shard).or_insert(told) == told
            }
            named => named == Some(told),
        };
        if admin.histories(map.clone(), PATIENCE).await?.by_shard.into_iter().all(agrees) {
            return Ok(last.result.insert((began, histories(&map))).1);
        } else if began.elapsed() >= PATIENCE {
            // A catalog that was taken back may have given a shard's number to a new one.
            last.first_histories.clear();
            return Err(Error::Unfit("a shard at --to is still being recovered".into()));
        }
        sleep(MAP_PAUSE).await;
        client.tables(PATIENCE).await?;
    }
}
