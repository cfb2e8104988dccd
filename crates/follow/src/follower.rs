//! `embedps follow`: which tables to follow, what their copies are like, and who may write to them.
//!
//! Each table has a task and a [`Writer`] of its own. When one of them is fenced, the whole follower ends.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Config, Keys};
use embedps_net::Credentials;
use embedps_protocol::{ClusterId, MAX_STALENESS, Refusal};
use embedps_table::{Optimizer, Storage, Table, TableSpec, Wire};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep};

use crate::budget::Budget;
use crate::copy::Copy;
use crate::metrics::{Meter, Metrics};
use crate::record::{self, Record};
use crate::room::make_room;
use crate::writer::Writer;
use crate::{Error, PATIENCE, connect};

/// How often the source's catalog is asked for tables that are new, dropped or restored.
const CATALOG_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The pause between two passes over a copy that is full is as long as the last pass, up to this.
const MAX_PASS_PAUSE: Duration = Duration::from_secs(60);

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
    /// All tables' writers share it.
    pub(crate) destination: Client,
    pub(crate) budget: Budget,
    pub(crate) source_admin: Arc<Admin>,
    pub(crate) destination_admin: Arc<Admin>,
}

/// Follows until it is dropped, is fenced, finds its ends swapped or made anew, or has only unfit copies. Any other error
/// ends it only at its start, and is later logged and tried again.
pub async fn follow(options: Options, metrics: &Metrics) -> Result<std::convert::Infallible, Error> {
    let (source, destination) =
        (connect("--from", &options.from).await?, connect("--to", &options.to).await?);
    let credentials = [credentials(&options.from)?, credentials(&options.to)?];
    let admin = |config: &Config, nth: usize| Admin::new(config.addresses.clone(), credentials[nth].clone());
    let (source_admin, destination_admin) = (admin(&options.from, 0).into(), admin(&options.to, 1).into());
    let ends = Arc::new(Ends {
        options,
        source,
        destination,
        budget: Budget::new(),
        source_admin,
        destination_admin,
    });
    // A follower that is started by mistake must not have fenced the right one when it finds out.
    let mut names = ends.check().await?;
    let follows_all = ends.options.tables.is_empty();
    let mut owner = Writer::new(None, &ends);
    let confirm = async |client: Client| Ok(client.resume(&[], PATIENCE).await?);
    if follows_all {
        owner.run(confirm).await?;
    }

    metrics.see_destination(ends.destination.map(), Instant::now());
    let mut watching = pin!(ends.watch_destination(metrics));
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        for (name, task) in running.extract_if(.., |name, _| !names.contains(name)) {
            tracing::warn!("table {name:?} has been dropped at the source; its copy stays as it is");
            task.abort();
            metrics.forget(&name);
        }
        ends.budget.share_among(names.len());
        // All meters first, since a task judges by them whether any table is left to follow.
        let new: Vec<_> =
            names.iter().filter(|it| !running.contains_key(*it)).map(|it| (it, metrics.meter(it))).collect();
        for (name, meter) in new {
            let following = follow_table(ends.clone(), name.clone(), meter, metrics.clone());
            running.insert(name.clone(), tasks.spawn(following));
        }
        let look = async {
            sleep(CATALOG_PERIOD).await;
            credentials.iter().filter(|it| it.has_files()).for_each(|it| drop(it.reload()));
            // This also keeps the map up to date, in which the tasks see a restore or a shard that has moved.
            let listed = listed(look_at("--from", &ends.source, &ends.source_admin).await?);
            if follows_all && listed.iter().any(|name| !names.contains(name)) {
                // One that wakes from a pause must not take a new table from its successor.
                owner.run(confirm).await?;
            }
            Ok::<_, Error>(listed)
        };
        tokio::select! {
            error = &mut watching => return Err(error),
            Some(ended) = tasks.join_next() => match ended {
                Ok(error) => return Err(error),
                Err(error) => assert!(error.is_cancelled(), "{error}"),
            },
            listed = look => match listed {
                Ok(listed) if follows_all => names = listed,
                Ok(_) => {}
                Err(error @ (Error::Fenced | Error::OtherCluster(_))) => return Err(error),
                Err(error) => tracing::warn!("cannot look for new tables: {error}"),
            },
        }
    }
}

/// Ends only with the whole follower.
async fn follow_table(ends: Arc<Ends>, name: String, meter: Arc<Meter>, metrics: Metrics) -> Error {
    let (mut writer, ends, name, meter) = (Writer::new(Some(&name), &ends), &ends, &name, &meter);
    tracing::info!("following table {name:?}");
    let mut next_pass = Instant::now();
    loop {
        let attempt = writer.run(async |client| Copy::resume(ends, &client, meter, name).await?.run().await);
        let mut result = attempt.await;
        if let Err(error) = &result
            && error.is_lack_of_room()
            && Instant::now() >= next_pass
        {
            meter.complain(error);
            let began = Instant::now();
            result = writer.run(async |client| make_room(ends, &client, meter, name).await).await.and(result);
            next_pass = Instant::now() + began.elapsed().min(MAX_PASS_PAUSE);
        }
        meter.set_unfit(matches!(result, Err(Error::UnfitCopy { .. })));
        match result {
            Err(error @ Error::UnfitCopy { .. }) if metrics.are_all_unfit() => return error,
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

/// The cluster's tables. Its client is tied to it, so none of its calls would ever succeed at one that was made anew.
async fn look_at(option: &'static str, client: &Client, admin: &Admin) -> Result<Vec<Table>, Error> {
    let error = match client.tables(PATIENCE).await {
        Ok(tables) => return Ok(tables),
        Err(error) => error,
    };
    // A client that has itself met two clusters refuses all calls so.
    let has_met_another = matches!(error, embedps_client::Error::Connect(_));
    if has_met_another || admin.check_cluster(client.map().cluster).await.is_err() {
        return Err(Error::OtherCluster(option));
    }
    Err(error.into())
}

fn listed(tables: Vec<Table>) -> Vec<String> {
    tables.into_iter().map(|table| table.name).filter(|name| name != record::TABLE).collect()
}

impl Ends {
    /// Keeps its map up to date whatever the tables' tasks wait for. Ends if it has been made anew.
    async fn watch_destination(&self, metrics: &Metrics) -> Error {
        loop {
            sleep(CATALOG_PERIOD).await;
            let asked_at = Instant::now();
            match look_at("--to", &self.destination, &self.destination_admin).await {
                Ok(_) => metrics.see_destination(self.destination.map(), asked_at),
                Err(error @ Error::OtherCluster(_)) => return error,
                Err(error) => tracing::warn!("--to: {error}"),
            }
        }
    }

    /// The tables to begin with. One that is missing or has an unfit copy is the sign of a mistake, unless it has been
    /// followed from this source before: then it must not keep the others from being followed.
    async fn check(&self) -> Result<Vec<String>, Error> {
        let destination = &self.destination;
        let unfit = |why: String| Err(Error::Unfit(why));
        if self.source.map().cluster == destination.map().cluster {
            return unfit("--from and --to are the same cluster".into());
        }
        let named = &self.options.tables;
        let mut names =
            if named.is_empty() { listed(self.source.tables(PATIENCE).await?) } else { named.clone() };
        names.sort();
        names.dedup();
        let mut unfit_copies = Vec::new();
        for name in &names {
            if name == record::TABLE {
                return unfit(format!(
                    "table {name:?} holds the places of followers, and cannot be followed"
                ));
            }
            let checked = async {
                let original = self.source.open_table(name, PATIENCE).await?;
                self.check_direction(destination, &original).await?;
                self.find_copy(destination, &original).await
            };
            match checked.await {
                Ok(_) => {}
                Err(
                    error @ (Error::UnfitCopy { .. } | Error::Client(embedps_client::Error::NoSuchTable(_))),
                ) => {
                    if first_record(destination, name)
                        .await?
                        .is_none_or(|it| it.source != self.source.map().cluster)
                    {
                        return Err(error);
                    }
                    unfit_copies.extend(Some(error).filter(|it| matches!(it, Error::UnfitCopy { .. })));
                }
                Err(error) => return Err(error),
            }
        }
        if unfit_copies.len() == names.len()
            && let Some(error) = unfit_copies.pop()
        {
            return Err(error);
        }
        destination.create_table(record::TABLE, record::SPEC, PATIENCE).await?;
        Ok(names)
    }

    /// The source's table, the [origin](Record::origin) for its copy, and that copy if there is one.
    pub(crate) async fn open(
        &self,
        client: &Client,
        name: &str,
    ) -> Result<(Table, Option<ClusterId>, Option<Table>), Error> {
        // Pushes of a task that was ended must not land after anything that this one reads.
        client.settle(PATIENCE).await?;
        let original = self.source.open_table(name, PATIENCE).await?;
        // A record that was acknowledged to another client may take this long to show, at either end.
        sleep(MAX_STALENESS).await;
        // This is what allows it to overwrite and delete rows at the destination.
        let origin = self.check_direction(client, &original).await?;
        let copy = self.find_copy(client, &original).await?;
        Ok((original, origin, copy))
    }

    /// Fails if `original` is itself a copy of the destination's table. A copy's first record is older than the copy, so
    /// this sees it if `original` was opened [`MAX_STALENESS`](embedps_protocol::MAX_STALENESS) ago.
    ///
    /// Returns the [origin](Record::origin) for a copy of it.
    async fn check_direction(
        &self,
        destination: &Client,
        original: &Table,
    ) -> Result<Option<ClusterId>, Error> {
        let record = first_record(&self.source, &original.name).await?;
        let Some(Record { source, origin, .. }) = record else { return Ok(None) };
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
    async fn find_copy(&self, destination: &Client, original: &Table) -> Result<Option<Table>, Error> {
        let (name, TableSpec { dim, init, seed, wire, storage, .. }) = (&original.name, original.spec);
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
        } else if ![Storage::Float32, self.options.storage.unwrap_or(storage)].contains(&copy.spec.storage) {
            "would round the rows, since its storage has fewer bits than at --from and --storage does not ask for that"
        } else if ![Wire::Float32, wire, self.options.wire].contains(&copy.spec.wire) {
            "would round the rows that are pulled, since it has another wire than at --from and --wire does not ask for that"
        } else {
            return Ok(Some(copy));
        };
        Err(Error::UnfitCopy { table: name.clone(), flaw })
    }
}

/// What a follower into this cluster has saved of the table.
async fn first_record(client: &Client, name: &str) -> Result<Option<Record>, Error> {
    let map = client.map();
    let Some(table) = map.tables.named(record::TABLE).filter(|it| it.spec == record::SPEC) else {
        return Ok(None);
    };
    let row = client.pull_many(&[Keys { table, ids: &[Record::id(name, 0)] }], PATIENCE).await?;
    Ok(Record::decode(&row.to_vec(0)))
}

fn credentials(config: &Config) -> Result<Credentials, Error> {
    Credentials::new(config.credentials.clone()).map_err(|error| Error::Unfit(error.to_string()))
}
