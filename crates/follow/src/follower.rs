//! `embedps follow`: which tables to follow, what their copies are like, and who may write to them.
//!
//! Each table has a task and a [`Writer`] of its own. When one of them is fenced, the whole follower ends.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Config, Keys};
use embedps_net::Credentials;
use embedps_protocol::{ClusterId, Refusal};
use embedps_table::{Optimizer, Storage, Table, TableSpec, Wire};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

use crate::copy::Copy;
use crate::metrics::{Meter, Metrics};
use crate::record::{self, Record};
use crate::writer::Writer;
use crate::{Error, PATIENCE, connect};

/// How often the source's catalog is asked for tables that are new, dropped or restored.
const CATALOG_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// What to follow, and how.
pub struct Options {
    /// The source. A read token is enough.
    pub from: Config,
    /// The destination. A train token is enough.
    pub to: Config,
    /// If there are none, all that the source has now or later.
    pub tables: Vec<String>,
    /// How often each shard is asked.
    pub interval: Duration,
    /// The form in which rows leave the source.
    pub wire: Wire,
    /// That of the copies, if not their originals'.
    pub storage: Option<Storage>,
}

/// The two clusters.
pub(crate) struct Ends {
    pub(crate) options: Options,
    pub(crate) source: Client,
    pub(crate) source_admin: Arc<Admin>,
    pub(crate) destination_admin: Arc<Admin>,
}

/// Follows until it is dropped, is fenced, or finds its ends swapped. Any other error ends it only at its start, and is later logged and tried again.
pub async fn follow(options: Options, metrics: &Metrics) -> Result<std::convert::Infallible, Error> {
    let (source, destination) =
        (connect("--from", &options.from).await?, connect("--to", &options.to).await?);
    let credentials = [credentials(&options.from)?, credentials(&options.to)?];
    let admin = |config: &Config, nth: usize| Admin::new(config.addresses.clone(), credentials[nth].clone());
    let (source_admin, destination_admin) = (admin(&options.from, 0).into(), admin(&options.to, 1).into());
    let ends = Arc::new(Ends { options, source, source_admin, destination_admin });
    // A follower that is started by mistake must not have fenced the right one when it finds out.
    let mut names = ends.check(&destination).await?;
    let follows_all = ends.options.tables.is_empty();
    drop(destination);
    let mut owner = Writer::new(None, &ends);
    let confirm = async |client: Client| Ok(client.resume(&[], PATIENCE).await?);
    if follows_all {
        owner.run(confirm).await?;
    }

    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        for (name, task) in running.extract_if(.., |name, _| !names.contains(name)) {
            tracing::warn!("table {name:?} has been dropped at the source; its copy stays as it is");
            task.abort();
            metrics.forget(&name);
        }
        for name in &names {
            let start = || tasks.spawn(follow_table(ends.clone(), name.clone(), metrics.meter(name)));
            running.entry(name.clone()).or_insert_with(start);
        }
        let look = async {
            sleep(CATALOG_PERIOD).await;
            credentials.iter().filter(|it| it.has_files()).for_each(|it| drop(it.reload()));
            // This also keeps the map up to date, in which the tasks see a restore or a shard that has moved.
            let listed = ends.listed().await?;
            if follows_all && listed.iter().any(|name| !names.contains(name)) {
                // One that wakes from a pause must not take a new table from its successor.
                owner.run(confirm).await?;
            }
            Ok::<_, Error>(listed)
        };
        tokio::select! {
            Some(ended) = tasks.join_next() => match ended {
                Ok(error) => return Err(error),
                Err(error) => assert!(error.is_cancelled(), "{error}"),
            },
            listed = look => match listed {
                Ok(listed) if follows_all => names = listed,
                Ok(_) => {}
                Err(Error::Fenced) => return Err(Error::Fenced),
                Err(error) => tracing::warn!("cannot look for new tables: {error}"),
            },
        }
    }
}

/// Ends only when it is fenced, or may not even begin.
async fn follow_table(ends: Arc<Ends>, name: String, meter: Arc<Meter>) -> Error {
    let (mut writer, ends, name, meter) = (Writer::new(Some(&name), &ends), &ends, &name, &meter);
    tracing::info!("following table {name:?}");
    loop {
        let attempt = writer.run(async |client| Copy::resume(ends, &client, meter, name).await?.run().await);
        match attempt.await {
            Ok(()) => tracing::info!("table {name:?} has been replaced, or its copy recovered"),
            Err(error @ (Error::Fenced | Error::Swapped(_))) => return error,
            // Its token is valid, but has too few rights. One that has been withdrawn fails otherwise, and is tried again.
            Err(Error::Client(error @ embedps_client::Error::Refused(Refusal::Invalid(_))))
                if !writer.has_taken_name() =>
            {
                return Error::Unfit(format!("--to: {error}"));
            }
            Err(error) => {
                meter.complain(error);
                sleep(RETRY_PAUSE).await;
            }
        }
    }
}

impl Ends {
    async fn listed(&self) -> Result<Vec<String>, Error> {
        let names = self.source.tables(PATIENCE).await?.into_iter().map(|table| table.name);
        Ok(names.filter(|name| name != record::TABLE).collect())
    }

    /// The tables to begin with, none of which has a copy that is unfit.
    async fn check(&self, destination: &Client) -> Result<Vec<String>, Error> {
        let unfit = |why: String| Err(Error::Unfit(why));
        if self.source.map().cluster == destination.map().cluster {
            return unfit("--from and --to are the same cluster".into());
        }
        let named = &self.options.tables;
        let names = if named.is_empty() { self.listed().await? } else { named.clone() };
        for name in &names {
            if name == record::TABLE {
                return unfit(format!(
                    "table {name:?} holds the places of followers, and cannot be followed"
                ));
            }
            let original = self.source.open_table(name, PATIENCE).await?;
            self.check_direction(destination, &original).await?;
            self.find_copy(destination, &original).await?;
        }
        destination.create_table(record::TABLE, record::SPEC, PATIENCE).await?;
        Ok(names)
    }

    /// Fails if `original` is itself a copy of the destination's table. A copy's first record is older than the copy, so
    /// this sees it if `original` was opened [`MAX_STALENESS`](embedps_protocol::MAX_STALENESS) ago.
    ///
    /// Returns the [origin](Record::origin) for a copy of it.
    pub(crate) async fn check_direction(
        &self,
        destination: &Client,
        original: &Table,
    ) -> Result<Option<ClusterId>, Error> {
        let map = self.source.map();
        let Some(table) = map.tables.named(record::TABLE).filter(|it| it.spec == record::SPEC) else {
            return Ok(None);
        };
        let ids = &[Record::id(&original.name, 0)];
        let row = self.source.pull_many(&[Keys { table, ids }], PATIENCE).await?;
        let Some(Record { source, origin, .. }) = Record::decode(&row.to_vec(0)) else { return Ok(None) };
        let origin = origin.unwrap_or(source);
        if [source, origin].contains(&destination.map().cluster) {
            return Err(Error::Swapped(original.name.clone()));
        }
        Ok(Some(origin))
    }

    /// A new copy has no optimizer state, and keeps every row that it is given.
    pub(crate) async fn create_copy(&self, destination: &Client, original: &Table) -> Result<Table, Error> {
        let TableSpec { dim, init, seed, wire, storage, .. } = original.spec;
        let (storage, frozen) = (self.options.storage.unwrap_or(storage), Optimizer::Sgd { lr: 0.0 });
        let spec = TableSpec { wire, storage, ..TableSpec::new(dim, frozen, init, seed) };
        Ok(destination.create_table(&original.name, spec, PATIENCE).await?)
    }

    /// The table that is to hold this one's rows, if there is one already.
    pub(crate) async fn find_copy(
        &self,
        destination: &Client,
        original: &Table,
    ) -> Result<Option<Table>, Error> {
        let (name, TableSpec { dim, init, seed, .. }) = (&original.name, original.spec);
        let copy = match destination.open_table(name, PATIENCE).await {
            Err(embedps_client::Error::NoSuchTable(_)) => return Ok(None),
            other => other?,
        };
        let flaw = if copy.spec.dim != dim {
            "has another dim"
        } else if copy.spec.init != init || (copy.spec.seed != seed && init != embedps_table::Init::Zeros) {
            "has another init or seed, so that IDs without a row would read differently"
        } else if copy.spec.expire_after_s.is_some() {
            "lets rows expire by itself"
        } else if self.options.storage.is_some_and(|storage| storage != copy.spec.storage) {
            "has another storage than --storage"
        } else {
            return Ok(Some(copy));
        };
        Err(Error::Unfit(format!("table {name:?} at --to {flaw}; drop it there, and it is made anew")))
    }
}

fn credentials(config: &Config) -> Result<Credentials, Error> {
    Credentials::new(config.credentials.clone()).map_err(|error| Error::Unfit(error.to_string()))
}
