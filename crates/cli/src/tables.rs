//! `tables`: its arguments, whose comments are its `--help`, and what it prints.

use std::str::FromStr;
use std::time::Duration;

use clap::{Args, Subcommand, value_parser};
use embedps_admin::{Admin, ParkedTable, Status, parked_text, tables_text};
use embedps_client::Subject;
use embedps_export::{Cloned, Job, Target};
use embedps_net::Credentials;
use embedps_table::{
    Admission, Alteration, Aspects, Capacity, Eviction, Occupancy, Optimizer, Portion, Rate, StateStorage,
    Storage, Suspension, Table, TableEdit, TableSpec, Wire,
};

use crate::options::{Cluster, duration};
use crate::output::{Outcome, show, tell};
use crate::transfer::Connection;

#[derive(Args)]
pub(crate) struct Tables {
    #[command(flatten)]
    cluster: Cluster,
    /// How long the catalog or a shard may fail to serve
    #[arg(long, global = true, value_name = "TIME", default_value = "1m", value_parser = duration)]
    timeout: Duration,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(Subcommand)]
enum Action {
    /// List the tables (the default)
    List,
    /// Delete a table and all its rows for good, or free a name that a table has given up
    Drop {
        /// The table's name
        name: String,
        /// Delete the parked table that has this ID or last name instead
        #[arg(long)]
        parked: bool,
        /// Drop it only if it has this ID; needed if an earlier run has failed, and another table has the name by now
        #[arg(long, conflicts_with = "parked")]
        id: Option<u64>,
    },
    /// Give a table that `recover` has parked a name again; it has no expiry or max_rows unless they are given
    Adopt {
        /// Its ID, or the name that it last had
        parked: String,
        /// A name that no table has; by default its last one
        new_name: Option<String>,
        /// Accept initial values on the shards that do not hold it
        #[arg(long)]
        empty: bool,
        /// Let --max-rows evict rows, although a parked table does not know which are cold
        #[arg(long, requires = "max_rows")]
        evict_at_random: bool,
        #[command(flatten)]
        settings: Settings,
    },
    /// Let all shards apply a table's expiry and max_rows, which `recover` has left unconfirmed
    Confirm {
        /// The table's name
        name: String,
        /// Instead, accept initial values on the shards that refuse the table because they have lost its rows
        #[arg(long)]
        empty: bool,
        /// Let max_rows evict rows even if the table does not know yet which are cold
        #[arg(long, conflicts_with = "empty")]
        evict_at_random: bool,
    },
    /// Change a table's settings while it is trained; those left out stay
    Alter {
        /// The table's name
        name: String,
        #[command(flatten)]
        settings: Settings,
        /// Let --max-rows evict rows even if the table does not know yet which are cold
        #[arg(long, requires = "max_rows")]
        evict_at_random: bool,
    },
    /// Copy a table's rows and optimizer state into a new one, while it is trained
    Clone {
        /// The table to copy
        name: String,
        /// A name that no table has
        new_name: String,
        /// Floats in a row; added columns get initial values, and surplus ones are cut off
        #[arg(long, value_name = "N")]
        dim: Option<u32>,
        /// Another optimizer, with default constants: sgd, rowwise-adagrad, adagrad, adam or ftrl
        #[arg(long, value_name = "KIND", requires = "lr", value_parser = optimizer)]
        optimizer: Option<Optimizer>,
        /// How the servers hold the weights: float32 or float16
        #[arg(long)]
        storage: Option<Storage>,
        /// How they hold the state of Adagrad, Adam or FTRL: float32 or bfloat16
        #[arg(long)]
        state: Option<StateStorage>,
        #[command(flatten)]
        settings: Settings,
    },
    /// Give a table another name; workers that have it open go on with it, until another table takes its old name
    Rename {
        /// The table's name
        name: String,
        /// A name that no table has, unless --swap is given
        new_name: String,
        /// Give the table that has the new name the old one, in the same step
        #[arg(long)]
        swap: bool,
        /// Rename it only if it has this ID; needed if an earlier run has failed, and this one might be its repeat
        #[arg(long)]
        id: Option<u64>,
    },
}

/// A value, or `none`.
#[derive(Clone, Copy)]
struct Limit<T>(Option<T>);

#[derive(Args)]
struct Settings {
    /// The learning rate
    #[arg(long, value_name = "RATE")]
    lr: Option<f32>,
    /// The L2 penalty that is added to each gradient
    #[arg(long, value_name = "FACTOR")]
    weight_decay: Option<f32>,
    /// Clip gradients to this, or `none`
    #[arg(long, value_name = "VALUE", value_parser = |text: &str| limit(text, f32::from_str))]
    max_gradient: Option<Limit<f32>>,
    /// The push of an ID that creates its row
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    admit_after: Option<u8>,
    /// Delete rows that go so long without a push, such as 30d, or `none`
    #[arg(long, value_name = "TIME", value_parser = |text: &str| limit(text, duration))]
    expire_after: Option<Limit<Duration>>,
    /// Evict rows beyond so many, or `none`
    #[arg(long, value_name = "N", value_parser = |text: &str| limit(text, u64::from_str))]
    max_rows: Option<Limit<u64>>,
    /// Which rows to evict: lru or lfu
    #[arg(long, value_name = "POLICY")]
    evict: Option<Eviction>,
    /// How rows and gradients travel: float32, bfloat16 or int8
    #[arg(long)]
    wire: Option<Wire>,
}

pub(crate) async fn run(Tables { cluster, timeout, action }: Tables) -> Outcome {
    let connection = Connection { timeout, cluster };
    match action.unwrap_or(Action::List) {
        Action::List => {
            let Status { tables, parked, .. } = connection.cluster.admin()?.status().await?;
            show(tables_text(&tables) + &parked_text(&parked))
        }
        Action::Drop { name, parked: true, .. } => {
            let ParkedTable { id, last_name, .. } = owner(connection.cluster)?.discard(&name).await?;
            show(format_args!("The parked table {id}, which was {last_name:?}, has been dropped.\n"))
        }
        Action::Adopt { parked, new_name, empty, evict_at_random, settings } => {
            let admin = owner(connection.cluster)?;
            let (map, parked) = admin.find_parked(&parked).await?;
            let mut table = parked.table.clone();
            let alteration =
                Alteration { aspects: settings.aspects(), model: settings.apply(table.present_spec())? };
            table.spec = alteration.apply(&table.spec)?;
            let fits =
                Occupancy::new(&table.spec, map.seed, Portion::ALL).is_none_or(|it| it.holds(parked.rows));
            if !fits && !evict_at_random {
                return Err(format!(
                    "that max_rows could evict some of the {} rows at random, since a parked table does not record which are cold. \
                     Give a higher one, train the table for a while and then lower it; or add --evict-at-random",
                    parked.rows
                ).into());
            }
            table.rate = settings.lr.map_or(table.rate, Rate::chosen);
            table.name = new_name.unwrap_or(table.name);
            let lasts = table.spec.expire_after_s.is_none() && table.spec.capacity.is_none();
            let remark = if lasts {
                " It has no expiry and no max_rows; `embedps tables alter` sets them."
            } else {
                ""
            };
            let done = format!("The parked table {} is now {:?}.{remark}\n", parked.id, table.name);
            admin.rule(map, &parked.adoption(table, empty)?).await?;
            show(done)
        }
        Action::Confirm { name, empty: true, .. } => {
            owner(connection.cluster)?.confirm(&name, true).await?;
            show(format_args!(
                "All shards serve {name:?}, with initial values for any rows that they have lost.\n"
            ))
        }
        Action::Confirm { name, empty: false, evict_at_random } => {
            Credentials::from_env()?.require_owner()?;
            connection.run(async |job| confirm(job, &name, evict_at_random).await).await
        }
        Action::Drop { name, parked: false, id } => {
            connection.run(async |job| drop_table(job, &name, id).await).await
        }
        Action::Alter { name, settings, evict_at_random } => {
            connection.run(async |job| alter(job, &name, &settings, evict_at_random).await).await
        }
        Action::Clone { name, new_name, dim, optimizer, storage, state, settings } => {
            let target = |old: TableSpec| {
                let (dim, storage) = (dim.unwrap_or(old.dim), storage.unwrap_or(old.storage));
                let model = TableSpec::new(dim, optimizer.unwrap_or(old.optimizer), old.init, old.seed);
                let old = old.with(Aspects { optimizer: optimizer.is_some(), ..Aspects::NONE }, &model);
                let kept = old.optimizer.has_state_per_weight().then_some(old.state);
                let state = state.or(kept).unwrap_or_default();
                let spec = settings.apply(TableSpec { dim, storage, state, ..old })?;
                let chosen =
                    settings.aspects().union(Aspects { optimizer: optimizer.is_some(), ..Aspects::NONE });
                Ok(Target { name: new_name, spec, keeps_rate: settings.lr.is_none(), chosen })
            };
            connection.run(async |job| clone(job, &name, target).await).await
        }
        Action::Rename { name, new_name, swap, id } => {
            connection.run(async |job| rename(job, &name, &new_name, swap, id).await).await
        }
    }
}

fn owner(cluster: Cluster) -> Outcome<Admin> {
    Credentials::from_env()?.require_owner()?;
    cluster.admin()
}

async fn confirm(job: &Job<'_>, name: &str, evicts_at_random: bool) -> Outcome<String> {
    if !evicts_at_random {
        let table = job.client.open_table(name, job.patience).await?;
        embedps_export::check_ranks(job, &table, &table.spec.confirm())
            .await
            .map_err(|error| format!("{error:#}"))?;
    }
    job.admin.confirm(name, false).await?;
    Ok(format!("The lifetime of {name:?} has been confirmed."))
}

async fn alter(job: &Job<'_>, name: &str, settings: &Settings, evicts_at_random: bool) -> Outcome<String> {
    let Job { client, patience, .. } = job;
    if settings.aspects() == Aspects::NONE {
        return Err("give a setting to change; `embedps tables alter --help` lists them".into());
    }
    if settings.max_rows.is_some() && !evicts_at_random {
        let table = client.open_table(name, *patience).await?;
        let altered = settings.apply(table.spec)?;
        embedps_export::check_alteration(job, &table, &altered)
            .await
            .map_err(|error| format!("{error:#}"))?;
    }
    let alter = |table: &Table| -> Outcome<TableEdit> {
        let alteration =
            Alteration { aspects: settings.aspects(), model: settings.apply(table.present_spec())? };
        Ok(TableEdit::altering(table, alteration, settings.lr.is_some()))
    };
    client.alter_named(name, alter, *patience).await?;
    Ok(format!("The table {name:?} has been altered."))
}

async fn clone(
    job: &Job<'_>,
    name: &str,
    target: impl FnOnce(TableSpec) -> Outcome<Target>,
) -> Outcome<String> {
    let source = job.client.open_table(name, job.patience).await?;
    let cloned = embedps_export::clone_table(job, &source, target(source.spec)?).await;
    let Cloned { table, rows, warnings } = cloned.map_err(|error| format!("{error:#}"))?;
    warnings.iter().for_each(|warning| tell(&format!("WARNING: {warning}")));
    Ok(format!("Cloned {rows} rows of {name:?} into {:?}.", table.name))
}

/// The table with the ID of `--id`, as if it had been opened under the first of these names. It must have one of them.
async fn with_id(job: &Job<'_>, id: Option<u64>, names: &[&str]) -> Outcome<Option<Table>> {
    let Some(id) = id else { return Ok(None) };
    let mut tables = job.client.tables(job.patience).await?.into_iter();
    match tables.find(|it| it.origin.0 == id && names.contains(&&*it.name)) {
        Some(table) => Ok(Some(Table { name: names[0].into(), ..table })),
        None => Err(format!(
            "no table {:?} has the ID {id}, so nothing was changed; see `embedps tables`",
            names[0]
        )
        .into()),
    }
}

async fn drop_table(job: &Job<'_>, name: &str, id: Option<u64>) -> Outcome<String> {
    let table = with_id(job, id, &[name]).await?;
    job.client.drop_table(table.as_ref().map_or(name.into(), Subject::Opened), job.patience).await?;
    Ok(format!("The table {name:?} has been dropped."))
}

async fn rename(job: &Job<'_>, name: &str, new_name: &str, swap: bool, id: Option<u64>) -> Outcome<String> {
    let table = with_id(job, id, &[name, new_name]).await?;
    match job
        .client
        .rename_table(table.as_ref().map_or(name.into(), Subject::Opened), new_name, swap, job.patience)
        .await
    {
        Err(embedps_client::Error::Unavailable(outages)) if swap => {
            let why = embedps_client::abridge(&outages);
            return Err(format!("{why}; the swap may have happened or may yet. The same command completes it if this user runs it on \
                 this machine, and elsewhere it would undo it").into());
        }
        other => other?,
    };
    Ok(format!(
        "The table {name:?} is now {new_name:?}{}.",
        if swap { ", and the other way round" } else { "" }
    ))
}

impl Settings {
    fn aspects(&self) -> Aspects {
        let capacity = self.max_rows.is_some() || self.evict.is_some();
        Aspects {
            optimizer: self.lr.is_some() || self.weight_decay.is_some() || self.max_gradient.is_some(),
            lifetime: self.admit_after.is_some() || self.expire_after.is_some() || capacity,
            wire: self.wire.is_some(),
        }
    }

    fn apply(&self, old: TableSpec) -> Outcome<TableSpec> {
        let max_rows = self.max_rows.map_or(old.capacity.map(|it| it.max_rows), |it| it.0);
        if self.evict.is_some() && max_rows.is_none() {
            return Err("--evict needs --max-rows, unless the table has that already".into());
        }
        let evict = self.evict.or(old.capacity.map(|it| it.evict)).unwrap_or(Eviction::Lru);
        let candidates = old.admission.map_or(Admission::DEFAULT_CANDIDATES, |it| it.candidates);
        let admission = |pushes| (pushes > 1).then_some(Admission { pushes, candidates });
        let seconds = |Limit(time): Limit<Duration>| time.map(|it| it.as_secs_f64().ceil() as u32);
        Ok(TableSpec {
            weight_decay: self.weight_decay.unwrap_or(old.weight_decay),
            max_gradient: self.max_gradient.map_or(old.max_gradient, |it| it.0),
            admission: self.admit_after.map_or(old.admission, admission),
            expire_after_s: self.expire_after.map_or(old.expire_after_s, seconds),
            capacity: max_rows.map(|max_rows| Capacity { max_rows, evict }),
            wire: self.wire.unwrap_or(old.wire),
            suspended: Suspension {
                expiry: old.suspended.expiry && self.expire_after.is_none(),
                capacity: old.suspended.capacity && self.max_rows.is_none(),
            },
            ..old.with_lr(self.lr.unwrap_or(old.optimizer.lr()))
        })
    }
}

fn limit<T, E>(text: &str, parse: impl Fn(&str) -> Result<T, E>) -> Result<Limit<T>, E> {
    (text != "none").then(|| parse(text)).transpose().map(Limit)
}

/// With the defaults of the Python classes, so that workers can name it.
fn optimizer(kind: &str) -> Result<Optimizer, &'static str> {
    Ok(match kind {
        "sgd" => Optimizer::Sgd { lr: 0.0 },
        "rowwise-adagrad" => Optimizer::RowwiseAdagrad { lr: 0.0, eps: 1e-8 },
        "adagrad" => Optimizer::Adagrad { lr: 0.0, eps: 1e-10, decay: 1.0 },
        "adam" => Optimizer::Adam { lr: 0.0, beta1: 0.9, beta2: 0.999, eps: 1e-8 },
        "ftrl" => Optimizer::Ftrl { lr: 0.0, beta: 1.0, l1: 0.0, l2: 0.0 },
        _ => return Err("expected sgd, rowwise-adagrad, adagrad, adam or ftrl"),
    })
}
