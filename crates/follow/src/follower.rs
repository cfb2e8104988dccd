//! `embedps follow`: which tables to follow, and when to give up.
//!
//! Each table has a task and a [`Writer`] of its own. When one of them is fenced, the whole follower ends.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Config};
use embedps_net::Credentials;
use embedps_protocol::{Prefix, Refusal};
use embedps_table::Table;
use tokio::sync::SemaphorePermit;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::PATIENCE;
use crate::budget::RoundBudget;
use crate::copy::Copy;
use crate::drafts::drop_drafts;
use crate::ends::{Ends, Options, connect};
use crate::error::Error;
use crate::metrics::{Meter, Metrics};
use crate::orphans::drop_orphans;
use crate::room::make_room;
use crate::writer::Writer;

/// How often the source's catalog is asked for tables that are new, dropped or restored.
const CATALOG_PERIOD: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// The pause between two passes over a copy that is full is as long as the last pass, up to this.
const MAX_PASS_PAUSE: Duration = Duration::from_secs(60);
/// How often a table that does not fit asks whether it does by now.
const ROOM_PERIOD: Duration = Duration::from_secs(3);
/// A draft that seems to fit and does not holds up the other tables for a moment. So its tries grow rarer, up to this.
const MAX_DRAFT_PAUSE: Duration = Duration::from_secs(600);

/// Follows until it is dropped, is fenced, finds its ends swapped or made anew, or has only unfit copies. Any other error
/// ends it only at its start, and is later logged and tried again.
pub async fn follow(options: Options, metrics: &Metrics) -> Result<std::convert::Infallible, Error> {
    let (source, destination) =
        (connect("--from", &options.from).await?, connect("--to", &options.to).await?);
    let credentials = [credentials(&options.from)?, credentials(&options.to)?];
    let admin = |config: &Config, nth: usize| Admin::new(config.addresses.clone(), credentials[nth].clone());
    let (source_admin, destination_admin) =
        (admin(&options.from, 0).into(), admin(&options.to, 1).reading_for(&destination).into());
    let ends = Arc::new(Ends {
        prefix: narrower(options.prefix.clone(), credentials[0].prefix())?,
        options,
        source,
        destination,
        budget: RoundBudget::new(),
        pool: Default::default(),
        started_at: Instant::now(),
        last_look: Default::default(),
        adopted: Default::default(),
        used_names: Default::default(),
        source_has_changed: Default::default(),
        source_admin,
        destination_admin,
    });
    // A follower that is started by mistake must not have fenced the right one when it finds out.
    let mut names = ends.check().await?;
    let follows_all = ends.options.tables.is_empty();
    let mut owner = Writer::of_new_tables(&ends);
    let confirm = async |client: Client| Ok(client.resume(&[], PATIENCE).await?);
    if follows_all {
        owner.run(confirm).await?;
    }

    metrics.see_destination(ends.destination.map(), Instant::now());
    let mut watching = pin!(watch_destination(&ends, metrics));
    let mut sweeping = pin!(drop_orphans(&ends, metrics));
    let (mut tasks, mut running) = (JoinSet::new(), BTreeMap::<String, AbortHandle>::new());
    loop {
        for (name, task) in running.extract_if(.., |name, _| !names.contains(name)) {
            tracing::warn!("table {name:?} has been dropped or renamed at --from, and is no longer followed");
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
            let _ = timeout(CATALOG_PERIOD, ends.source_has_changed.notified()).await;
            credentials.iter().filter(|it| it.has_files()).for_each(|it| drop(it.reload()));
            // This also keeps the map up to date, in which the tasks see a restore or a shard that has moved.
            let listed = ends.listed(look_at("--from", &ends.source, &ends.source_admin).await?);
            if follows_all && listed.iter().any(|name| !names.contains(name)) {
                // One that wakes from a pause must not take a new table from its successor.
                owner.run(confirm).await?;
            }
            Ok::<_, Error>(listed)
        };
        tokio::select! {
            error = &mut watching => return Err(error),
            never = &mut sweeping => match never {},
            Some(ended) = tasks.join_next() => match ended {
                Ok(error) => return Err(error),
                Err(error) => assert!(error.is_cancelled(), "{error}"),
            },
            listed = look => match listed {
                Ok(listed) if follows_all => names = listed,
                Ok(_) => {}
                Err(error) if error.is_final() => return Err(error),
                Err(error) => tracing::warn!("cannot look for new tables: {error}"),
            },
        }
    }
}

/// Ends only with the whole follower.
async fn follow_table(ends: Arc<Ends>, name: String, meter: Arc<Meter>, metrics: Metrics) -> Error {
    let (mut writer, ends, name, meter) = (Writer::of_table(&name, &ends), &ends, &name, &meter);
    tracing::info!("following table {name:?}");
    let (mut next_pass, mut draft_pause) = (Instant::now(), None);
    loop {
        let turn = match draft_pause {
            Some(pause) => Some(await_room(ends, meter, name, pause).await),
            None => None,
        };
        let attempt = writer.run(async |client| Copy::resume(ends, &client, meter, name).await?.run().await);
        let mut result = attempt.await;
        let mut has_dropped_draft = false;
        if result.as_ref().is_err_and(Error::is_lack_of_room) {
            match writer.run(async |client| drop_drafts(&client, meter, name, |_| false).await).await {
                Ok((_, has_dropped)) => has_dropped_draft = has_dropped,
                Err(error) => result = Err(error),
            }
        }
        drop(turn);
        draft_pause =
            has_dropped_draft.then(|| draft_pause.map_or(ROOM_PERIOD, |it| MAX_DRAFT_PAUSE.min(4 * it)));
        if has_dropped_draft {
            continue;
        }
        if let Err(error) = &result
            && error.is_lack_of_room()
            && Instant::now() >= next_pass
        {
            meter.complain(error);
            let began = Instant::now();
            result = writer.run(async |client| make_room(ends, &client, meter, name).await).await.and(result);
            next_pass = Instant::now() + began.elapsed().min(MAX_PASS_PAUSE);
        }
        meter.set_unfit(result.as_ref().is_err_and(Error::is_unfit_copy));
        match result {
            Err(error) if error.is_unfit_copy() && metrics.are_all_unfit() => return error,
            Ok(()) => tracing::info!(
                "table {name:?} has been copied, altered or replaced, or a shard was split or recovered"
            ),
            Err(error) if error.is_final() => return error,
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

/// Waits out the pause, and until the table seems to fit and no other that has failed to is being drafted.
async fn await_room<'a>(ends: &'a Ends, meter: &Meter, name: &str, pause: Duration) -> SemaphorePermit<'a> {
    meter.complain(Error::NoRoom(name.into()));
    sleep(pause).await;
    loop {
        let turn = ends.budget.redrafts.acquire().await.expect("it is never closed");
        let source = ends.source.map();
        let Some(original) = source.tables.named(name) else { return turn };
        let Err(error) = ends.check_room(original, None).await else { return turn };
        drop(turn);
        meter.complain(error);
        sleep(ROOM_PERIOD).await;
    }
}

fn narrower(asked: Option<Prefix>, allowed: Option<Prefix>) -> Result<Option<Prefix>, Error> {
    match (&asked, &allowed) {
        (Some(asked), Some(allowed)) if !asked.overlaps(allowed) => Err(Error::Unfit(format!(
            "the token for --from sees only names that begin with {allowed}, and --prefix is {asked}"
        ))),
        // Of two that overlap, the longer sorts last.
        _ => Ok(asked.max(allowed)),
    }
}

/// The cluster's tables. Its client is tied to it, so none of its calls would ever succeed at one that was made anew.
async fn look_at(option: &'static str, client: &Client, admin: &Admin) -> Result<Vec<Table>, Error> {
    let error = match client.tables(PATIENCE).await {
        Ok(tables) => return Ok(tables),
        Err(error @ embedps_client::Error::Panicked(_)) => return Err(error.into()),
        Err(error) => error,
    };
    // A client that has itself met two clusters refuses all calls so.
    let has_met_another = matches!(error, embedps_client::Error::Connect(_));
    if has_met_another || admin.check_cluster(client.map().cluster).await.is_err() {
        return Err(Error::OtherCluster(option));
    }
    Err(error.into())
}

/// Keeps its map up to date whatever the tables' tasks wait for. Ends if it has been made anew.
async fn watch_destination(ends: &Ends, metrics: &Metrics) -> Error {
    loop {
        sleep(CATALOG_PERIOD).await;
        let asked_at = Instant::now();
        match look_at("--to", &ends.destination, &ends.destination_admin).await {
            Ok(_) => metrics.see_destination(ends.destination.map(), asked_at),
            Err(error) if error.is_final() => return error,
            Err(error) => tracing::warn!("--to: {error}"),
        }
    }
}

fn credentials(config: &Config) -> Result<Credentials, Error> {
    Credentials::new(config.credentials.clone()).map_err(|error| Error::Unfit(error.to_string()))
}
