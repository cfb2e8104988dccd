//! Snapshots, restores and clones. Each has a thread and a runtime of its own, so its files hold up no pull or push.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use embedps_admin::{Admin, Purpose};
use embedps_client::{Client, Config, Error, Limits};
use embedps_export::{Cloned, Job, Moment, Notes, Part, RestoreOptions, Restored, Target, Ticket};
use embedps_net::Credentials;
use embedps_table::{Aspects, TableSpec};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::{Notify, SetOnce};

use crate::errors;
use crate::handles::ends_within;
use crate::process::{Local, block_on};
use crate::table::Table;

/// A snapshot or a restore under way. It goes on when this is dropped.
#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Transfer(Local<Arc<Progress>>);

type Report = (String, Vec<Table>, Vec<String>, String);
/// The names of the tables, the metadata, and the subfolder of dense parameters.
pub(crate) type Contents = (Option<Vec<String>>, String, Option<String>);
/// The `tables`, `objects` and `origins` of [`RestoreOptions`].
pub(crate) type Choice = (Option<Vec<String>>, BTreeMap<String, bool>, Vec<(String, u64)>);

#[derive(FromPyObject)]
pub(crate) enum SnapshotOf {
    Ticket(String),
    /// With names, and the origins of the tables that they are to stand for.
    Now(Contents, Vec<(String, u64)>),
}

enum Done {
    Cut(Ticket),
    /// With what it lacks.
    Written(Option<String>),
    Restored(Restored),
}

#[derive(Default)]
struct Progress {
    is_cut: SetOnce<()>,
    end: SetOnce<Result<Done>>,
    cancelled: Notify,
}

impl Transfer {
    pub(crate) fn cut(
        client: Client,
        (contents, meant): (Contents, Vec<(String, u64)>),
        patience: Duration,
    ) -> PyResult<Self> {
        let (names, metadata, dense) = contents;
        Self::spawn(async move |_| {
            let job =
                Job { client: &client, admin: &admin(&client)?, location: "", part: Part::WHOLE, patience };
            let ticket = embedps_export::cut(&job, names.as_deref(), Notes { metadata, dense }).await?;
            check_origins(&ticket, &meant).map(|()| Done::Cut(ticket))
        })
    }

    pub(crate) fn snapshot(
        client: Client,
        (location, part): (String, Part),
        of: SnapshotOf,
        patience: Duration,
    ) -> PyResult<Self> {
        let (moment, meant) = match of {
            SnapshotOf::Ticket(text) => (
                Moment::Cut(text.parse().map_err(|error| PyValueError::new_err(format!("{error}")))?),
                Vec::new(),
            ),
            SnapshotOf::Now((names, metadata, dense), meant) => {
                (Moment::Now(names, Notes { metadata, dense }), meant)
            }
        };
        Self::spawn(async move |progress| {
            let job = Job { client: &client, admin: &admin(&client)?, location: &location, part, patience };
            let on_cut =
                |ticket: &Ticket| check_origins(ticket, &meant).map(|()| _ = progress.is_cut.set(()));
            Ok(Done::Written(embedps_export::snapshot(&job, moment, on_cut).await?.warning()))
        })
    }

    pub(crate) fn restore(
        caller: Client,
        (location, part): (String, Part),
        options: RestoreOptions,
        patience: Duration,
    ) -> PyResult<Self> {
        let work = async move |job: &Job| {
            embedps_export::restore(&Job { location: &location, part, ..*job }, &options).await
        };
        Self::load(caller, Purpose::Restore, patience, work)
    }

    /// It ends as the restore of one table would.
    pub(crate) fn clone_table(
        caller: Client,
        source: embedps_table::Table,
        target: Target,
        patience: Duration,
    ) -> PyResult<Self> {
        Self::load(caller, Purpose::Clone, patience, async move |job| {
            let Cloned { table, rows, warnings } = embedps_export::clone_table(job, &source, target).await?;
            Ok(Restored {
                metadata: "null".into(),
                location: String::new(),
                tables: vec![table],
                rows,
                warnings,
            })
        })
    }

    /// It pushes as a worker of its own, so that its failures and the caller's stay apart.
    fn load(
        caller: Client,
        purpose: Purpose,
        patience: Duration,
        work: impl AsyncFnOnce(&Job) -> Result<Restored> + Send + 'static,
    ) -> PyResult<Self> {
        Self::spawn(async move |_| {
            let admin = admin(&caller).context(purpose.nothing_done())?;
            let config = Config { limits: Limits::default(), ..caller.home().config() };
            let client = Client::connect(config, patience).await.context(purpose.nothing_done())?;
            let loaded =
                work(&Job { client: &client, admin: &admin, location: "", part: Part::WHOLE, patience })
                    .await;
            let _ = client.close(Duration::ZERO).await;
            loaded.map(Done::Restored)
        })
    }

    fn spawn(work: impl AsyncFnOnce(&Progress) -> Result<Done> + Send + 'static) -> PyResult<Self> {
        let shared = Arc::new(Progress::default());
        let (progress, runtime) =
            (shared.clone(), tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        std::thread::Builder::new().name("embedps-snapshot".into()).spawn(move || {
            let ending = async {
                tokio::select! {
                    end = Box::pin(work(&progress)) => end,
                    () = progress.cancelled.notified() => Err(anyhow::anyhow!("it was interrupted")),
                }
            };
            let end = catch_unwind(AssertUnwindSafe(|| runtime.block_on(ending)));
            let _ = progress.end.set(end.unwrap_or_else(|_| {
                Err(anyhow::anyhow!("embedps has a bug, and has printed a panic; please report it"))
            }));
            runtime.shutdown_background();
        })?;
        Ok(Self(Local::new(shared)))
    }

    fn outcome(&self, py: Python) -> PyResult<&Done> {
        block_on(py, self.0.get()?.end.wait())?.as_ref().map_err(exception)
    }
}

#[pymethods]
impl Transfer {
    /// Raises if the snapshot ends without a cut.
    fn wait_for_cut(&self, py: Python) -> PyResult<()> {
        let progress = self.0.get()?;
        let is_cut = block_on(py, async {
            tokio::select! {
                biased;
                () = progress.is_cut.wait() => true,
                _ = progress.end.wait() => false,
            }
        })?;
        if is_cut { Ok(()) } else { self.check(py) }
    }

    /// Says whether it has ended.
    fn wait(&self, py: Python, timeout: f64) -> PyResult<bool> {
        ends_within(py, timeout, self.0.get()?.end.wait())
    }

    /// Waits, and raises if it has failed.
    fn check(&self, py: Python) -> PyResult<()> {
        self.outcome(py).map(drop)
    }

    fn cancel(&self) -> PyResult<()> {
        self.0.get().map(|progress| progress.cancelled.notify_one())
    }

    /// Waits for a cut's ticket.
    fn ticket(&self, py: Python) -> PyResult<String> {
        let Done::Cut(ticket) = self.outcome(py)? else { return Err(PyValueError::new_err("it is no cut")) };
        Ok(ticket.to_string())
    }

    /// Waits for a snapshot, and returns the warning about the tables that it lacks.
    fn written(&self, py: Python) -> PyResult<Option<String>> {
        let Done::Written(warning) = self.outcome(py)? else {
            return Err(PyValueError::new_err("it is no snapshot"));
        };
        Ok(warning.clone())
    }

    /// Waits for a restore's metadata, tables and warnings, and the location of its snapshot.
    fn restored(&self, py: Python) -> PyResult<Report> {
        let Done::Restored(it) = self.outcome(py)? else {
            return Err(PyValueError::new_err("it is no restore"));
        };
        Ok((
            it.metadata.clone(),
            it.tables.iter().cloned().map(Table).collect(),
            it.warnings.clone(),
            it.location.clone(),
        ))
    }
}

/// A cut goes by names, which another client may have given to other tables by then.
fn check_origins(ticket: &Ticket, meant: &[(String, u64)]) -> Result<()> {
    let origins = BTreeMap::from_iter(ticket.origins.iter().map(|(name, origin)| (name, origin.0)));
    match meant.iter().find(|(name, origin)| origins.get(name).is_some_and(|it| it != origin)) {
        Some((name, _)) => {
            bail!("nothing was saved, since another table has got the name '{name}' meanwhile; try again")
        }
        None => Ok(()),
    }
}

/// A table in a snapshot.
#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct SavedTable {
    spec: TableSpec,
    /// Of the writer that has asked.
    #[pyo3(get)]
    position: u64,
}

#[pymethods]
impl SavedTable {
    /// Whether a program that has opened `table`, and has not given the parts in `left_out`, can go on with this one.
    fn fits(&self, table: &Table, left_out: BTreeSet<String>) -> bool {
        let (saved, opened) = (&self.spec, &table.0.spec);
        let source = |part: &str| if left_out.contains(part) { saved } else { opened };
        let aspects = Aspects { optimizer: left_out.contains("optimizer"), ..Aspects::default() };
        let wanted = TableSpec {
            init: source("init").init,
            state: source("state").state,
            ..opened.with(aspects, saved)
        };
        saved.fitted_to(&wanted).is_like(&wanted)
    }
}

/// The metadata of a finished snapshot, its subfolder of dense parameters, and its tables by name.
#[pyfunction]
pub(crate) fn snapshot_notes(
    py: Python,
    location: &str,
    writer: Option<&str>,
) -> PyResult<(String, Option<String>, BTreeMap<String, SavedTable>)> {
    let (notes, tables) =
        block_on(py, embedps_export::snapshot_notes(location, writer))?.map_err(|error| exception(&error))?;
    let tables = tables.into_iter().map(|(name, (spec, position))| (name, SavedTable { spec, position }));
    Ok((notes.metadata, notes.dense, tables.collect()))
}

/// Raises for a location that a snapshot would refuse as a mangled URL.
#[pyfunction]
pub(crate) fn check_location(location: &str) -> PyResult<()> {
    embedps_export::check_location(location).map_err(|error| exception(&error))
}

/// It has no addresses of its own, so it can reach only the nodes in its job's map.
pub(crate) fn admin(client: &Client) -> Result<Admin> {
    let credentials = Credentials::new(client.home().given().credentials.clone())?;
    Ok(Admin::new(Vec::new(), credentials).reading_for(client))
}

fn exception(error: &anyhow::Error) -> PyErr {
    match error.downcast_ref() {
        Some(of_name @ (Error::NoSuchTable(_) | Error::TableExists(_))) => errors::exception(of_name.clone()),
        _ => errors::snapshot(format!("{error:#}")),
    }
}
