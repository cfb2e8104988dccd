//! A [writer's name](Client::take_name) at the destination. It is taken once, so a follower that has been fenced stays fenced.
//!
//! The exception is `recover`, after which a shard may have forgotten who holds the name, and refuses everybody.

use std::sync::Arc;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::Client;
use embedps_protocol::{ClusterMap, ShardId};
use embedps_table::mix;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::follower::Ends;
use crate::record::name_hash;
use crate::{Error, PATIENCE, connect};

/// What a writer's name leaves for a table's.
const MAX_TABLE_BYTES: usize = 200;
const PARALLEL_SHARDS: usize = 8;
const MAP_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Writer {
    name: String,
    ends: Arc<Ends>,
    /// With the [`histories`] from before it took the name.
    held: Option<(Client, u64)>,
}

impl Writer {
    /// Of one table, or else of the right to take up new ones.
    pub(crate) fn new(table: Option<&str>, ends: &Arc<Ends>) -> Self {
        let name = match table {
            None => "follow".into(),
            Some(table) if table.len() <= MAX_TABLE_BYTES => format!("follow/{table}"),
            Some(table) => {
                format!(
                    "follow/{}{:016x}",
                    &table[..table.floor_char_boundary(MAX_TABLE_BYTES)],
                    name_hash(table)
                )
            }
        };
        Self { name, ends: ends.clone(), held: None }
    }

    /// Does the work as this writer. Whoever was it before is fenced on every shard by then.
    pub(crate) async fn run<T, F>(&mut self, work: impl FnOnce(Client) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let ends = self.ends.clone();
        let (to, admin) = (&ends.options.to, &ends.destination_admin);
        let client = match &self.held {
            Some((client, _)) => client.clone(),
            None => connect("--to", to).await?,
        };
        let before = present_histories(&client, admin).await?;
        let client = match self.held.as_ref().map(|(_, taken_in)| *taken_in == before) {
            Some(true) => client,
            // A client takes a name only once.
            Some(false) => self.take(connect("--to", to).await?, before).await?,
            None => self.take(client, before).await?,
        };
        let result = work(client.clone()).await;
        if matches!(result, Err(Error::Fenced)) && present_histories(&client, admin).await? != before {
            return Err(Error::Unfit("a shard at --to has been recovered".into()));
        }
        result
    }

    pub(crate) fn has_taken_name(&self) -> bool {
        self.held.is_some()
    }

    async fn take(&mut self, client: Client, histories: u64) -> Result<Client, Error> {
        client.take_name(&self.name, PATIENCE).await?;
        self.held = Some((client.clone(), histories));
        Ok(client)
    }
}

/// It changes with each `recover` of a shard.
pub(crate) fn histories(map: &ClusterMap) -> u64 {
    map.shards.iter().fold(0, |hash, shard| mix(mix(hash) ^ shard.members.history.id.0))
}

/// A shard that has been recovered serves before the map says so, while `recover` still runs. So this waits until every shard agrees with the map.
async fn present_histories(client: &Client, admin: &Admin) -> Result<u64, Error> {
    let began = Instant::now();
    loop {
        let map = client.map();
        let scans = (0..map.settings.shards).map(|it| admin.scan(map.clone(), ShardId(it), PATIENCE));
        let scans = stream::iter(scans.collect::<Vec<_>>()).buffered(PARALLEL_SHARDS);
        let scans: Vec<_> = scans.try_collect().await?;
        if scans.iter().zip(&map.shards).all(|(scan, shard)| scan.history() == shard.members.history.id) {
            return Ok(histories(&map));
        } else if began.elapsed() >= PATIENCE {
            return Err(Error::Unfit("a shard at --to is still being recovered".into()));
        }
        sleep(MAP_PAUSE).await;
        client.tables(PATIENCE).await?;
    }
}
