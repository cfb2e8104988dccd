//! The client's calls, blocking. Arrays are contiguous and of the right type, and timeouts are in seconds.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use embedps_client::{
    CallId, Config, Edit, GradientMatrix, Gradients, Home, Keys, Patience, PushPlan, RowMatrix, Skip, abridge,
};
use embedps_follow::Reader;
use embedps_table::{NamedSettings, Rate, SettingSet, TableId};
use numpy::{PyArray1, PyReadonlyArray1, PyReadonlyArray2, PyReadwriteArray1};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::callers::on_their_behalf;
use crate::changes::Changes;
use crate::errors::exception;
use crate::handles::{Ack, Pull};
use crate::huge::warn_and_send;
use crate::losses;
use crate::matrices::{self, Layout, Pushed, Values, Wanted};
use crate::process::{Local, block_on, detach, runtime, seconds};
use crate::pulling::Pulling;
use crate::snapshots::{Choice, Contents, SnapshotOf, Transfer};
use crate::table::{Definition, NameOrTable, Table};
use crate::table_stats::{TableStats, table_stats};
use crate::timeouts::{PushWait, Timeout};
use crate::waits::{Wait, is_background};

#[pyclass(frozen, module = "embedps._native")]
pub(crate) struct Client {
    client: Local<embedps_client::Client>,
    home: Arc<Home>,
    cluster: embedps_protocol::ClusterId,
    /// Made when changes are first read.
    reader: Local<OnceLock<Reader>>,
    pull_wait: Wait,
    push_wait: Wait,
}

impl Client {
    fn connect(py: Python, config: Config, timeout: Timeout) -> PyResult<Self> {
        let client = block_on(py, embedps_client::Client::connect(config, timeout.0))?.map_err(exception)?;
        Ok(Self {
            home: client.home().clone(),
            cluster: client.map().cluster,
            client: Local::new(client),
            reader: Local::new(OnceLock::new()),
            pull_wait: Wait::default(),
            push_wait: Wait::default(),
        })
    }
}

fn skip(partial: bool) -> Skip {
    if partial { Skip::Unavailable } else { Skip::Nothing }
}

/// It goes to Python as a dict.
#[derive(IntoPyObject)]
struct SlowCall {
    seconds: f64,
    shard: u32,
    node: Option<String>,
}

impl Client {
    /// Returns the patience that is left.
    fn renew_wires<'a>(
        &self,
        py: Python,
        tables: impl Iterator<Item = &'a embedps_table::Table> + Clone,
        patience: Patience,
    ) -> PyResult<Patience> {
        let client = self.client.get()?;
        if !client.doubts_wires(tables.clone()) {
            return Ok(patience);
        }
        let left = patience.countdown();
        block_on(py, client.renew_wires(&Vec::from_iter(tables), patience.span())).map(|()| left())
    }

    fn reader(&self) -> PyResult<&Reader> {
        let reader = self.reader.get()?;
        if let Some(reader) = reader.get() {
            return Ok(reader);
        }
        let new = Reader::new(self.client.get()?.clone(), self.home.given()).map_err(exception)?;
        Ok(reader.get_or_init(|| new))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python,
        addresses: Vec<String>,
        timeout: Timeout,
        max_unacknowledged: usize,
    ) -> PyResult<Self> {
        crate::callers::current(py)?;
        let mut config = Config::new(addresses.iter().map(|text| text.as_str().into()).collect());
        config.limits.max_unacknowledged = max_unacknowledged;
        Self::connect(py, config, timeout)
    }

    #[getter]
    fn cluster(&self) -> String {
        self.cluster.to_string()
    }

    /// A new client of the same cluster. It is the one method that a forked child may call.
    fn reconnect(&self, py: Python, timeout: Timeout) -> PyResult<Self> {
        Self::connect(py, self.home.config(), timeout)
    }

    /// The tables that have these names, by one request. With each name comes whether it may be free.
    fn find_tables(
        &self,
        py: Python,
        names: Vec<(String, bool)>,
        timeout: f64,
    ) -> PyResult<Vec<Option<Table>>> {
        let client = self.client.get()?;
        block_on(py, client.refresh_tables(seconds(timeout)))?.map_err(exception)?;
        let map = client.map();
        let find = |(name, may_be_free): &(String, bool)| match embedps_client::resolve(&map.tables, name) {
            Err(embedps_client::Error::NoSuchTable(_)) if *may_be_free => Ok(None),
            found => found.map(|table| Some(Table(table.clone()))).map_err(exception),
        };
        names.iter().map(find).collect()
    }

    fn create_missing(
        &self,
        py: Python,
        tables: Vec<(String, Definition)>,
        timeout: f64,
    ) -> PyResult<Vec<Table>> {
        let tables = tables.into_iter().map(|(name, it)| Ok((name, it.spec()?))).collect::<PyResult<_>>()?;
        let created = block_on(py, self.client.get()?.create_missing(tables, seconds(timeout)))?;
        Ok(created.map_err(exception)?.into_iter().map(Table).collect())
    }

    fn open_table(&self, py: Python, name: &str, timeout: f64) -> PyResult<Table> {
        block_on(py, self.client.get()?.open_table(name, seconds(timeout)))?.map(Table).map_err(exception)
    }

    fn tables(&self, py: Python, timeout: f64) -> PyResult<Vec<Table>> {
        let tables = block_on(py, self.client.get()?.tables(seconds(timeout)))?.map_err(exception)?;
        Ok(tables.into_iter().map(Table).collect())
    }

    /// What the table stands for in the client's map, unless it has been dropped.
    fn present(&self, table: &Table) -> PyResult<Option<Table>> {
        Ok(self.client.get()?.map().tables.present(&table.0).cloned().map(Table))
    }

    fn drop_table(&self, py: Python, table: NameOrTable, timeout: f64) -> PyResult<()> {
        block_on(py, self.client.get()?.drop_table(table.subject(), seconds(timeout)))?.map_err(exception)
    }

    fn set_lr(&self, py: Python, table: &Table, lr: f32, timeout: Timeout) -> PyResult<Table> {
        let changed = block_on(py, self.client.get()?.set_rate(&table.0, Rate::chosen(lr), timeout.0))?;
        Ok(table.changed_to(changed.map_err(exception)?))
    }

    /// Takes the settings with these names from `model`.
    fn alter_table(
        &self,
        py: Python,
        table: &Table,
        model: Definition,
        names: Vec<String>,
        evicts_at_random: bool,
        timeout: Timeout,
    ) -> PyResult<Table> {
        let named = NamedSettings { settings: SettingSet::named(&names), model: model.spec()? };
        let (client, left) = (self.client.get()?, timeout.0.countdown());
        if !evicts_at_random {
            block_on(
                py,
                crate::loads::check_alteration(
                    client,
                    self.reader()?.admin(),
                    &table.0,
                    &named,
                    left().span(),
                ),
            )??;
        }
        let changed = block_on(py, client.alter_table(&table.0, named, left()))?;
        Ok(table.changed_to(changed.map_err(exception)?))
    }

    fn rename_table(
        &self,
        py: Python,
        table: NameOrTable,
        name: &str,
        swap: bool,
        timeout: f64,
    ) -> PyResult<Table> {
        block_on(py, self.client.get()?.rename_table(table.subject(), name, swap, seconds(timeout)))?
            .map(Table)
            .map_err(exception)
    }

    /// The tables with the wires that they now have.
    fn with_present_wires<'py>(
        &self,
        py: Python<'py>,
        tables: Vec<Bound<'py, Table>>,
    ) -> PyResult<Vec<Bound<'py, Table>>> {
        self.renew_wires(py, tables.iter().map(|it| &it.get().0), seconds(f64::INFINITY).into())?;
        let known = &self.client.get()?.map().tables;
        let follow = |table: &Bound<'py, Table>| match known.with_present_wire(&table.get().0) {
            Cow::Borrowed(_) => Ok(table.clone()),
            Cow::Owned(altered) => Bound::new(table.py(), Table(altered)),
        };
        tables.iter().map(follow).collect()
    }

    /// What the table, or the one that a restore has put in its place, is called in the client's map.
    fn present_name(&self, table: &Table) -> PyResult<String> {
        let known = &self.client.get()?.map().tables;
        Ok(known.successor(&table.0).unwrap_or(known.latest(&table.0)).name.clone())
    }

    /// Assigns weights or whole rows, as their width says, or without them deletes.
    fn edit(
        &self,
        py: Python,
        table: &Table,
        ids: PyReadonlyArray1<u64>,
        rows: Option<PyReadonlyArray2<f32>>,
        batch: Option<u64>,
        timeout: Timeout,
    ) -> PyResult<Ack> {
        let edit = match &rows {
            None => Edit::Delete,
            Some(rows) if rows.as_array().ncols() == table.0.spec.dim as usize => {
                Edit::Weights(rows.as_slice()?)
            }
            Some(rows) => Edit::WholeRows(rows.as_slice()?),
        };
        self.check_pushes(py, false)?;
        let (client, ids) = (on_their_behalf(py, self.client.get()?)?, ids.as_slice()?);
        let editing =
            async { client.push_batch(client.plan_edit(&table.0, ids, edit)?, batch, timeout.0).await };
        let ack = self.push_wait.time(|| block_on(py, editing))?.map_err(exception)?;
        Ok(Ack::new(ack, self.push_wait.clone(), self.client.get()?.losses()))
    }

    fn changes<'py>(
        &self,
        py: Python<'py>,
        name: &str,
        cursor: Option<&[u8]>,
        wire: &str,
        timeout: f64,
    ) -> PyResult<Changes<'py>> {
        let (reader, wire) = (self.reader()?, wire.parse().map_err(PyValueError::new_err)?);
        let batch = block_on(py, reader.read(name, cursor, wire, seconds(timeout)))?.map_err(exception)?;
        losses::warn(py, &self.client.get()?.losses())?;
        Changes::new(py, batch)
    }

    /// Of the table that a pull would read now.
    fn scan(&self, py: Python, table: &Table, timeout: f64) -> PyResult<crate::scans::Scan> {
        let (client, patience) = (self.client.get()?, seconds(timeout).min(crate::loads::MAX_PATIENCE));
        let table = block_on(py, client.present_table(&table.0, patience))?.map_err(exception)?;
        let admin = crate::snapshots::admin(client)
            .map_err(|error| crate::errors::of_read("the scan cannot begin", &error))?;
        crate::scans::Scan::new(py, (client.clone(), admin), table, patience)
    }

    fn heirs(&self, cursor: &[u8], shards: Vec<u32>) -> PyResult<Vec<u32>> {
        self.reader()?.heirs(cursor, &shards).map_err(exception)
    }

    fn table_stats(&self, py: Python, table: &Table, timeout: f64) -> PyResult<TableStats> {
        let asking = table_stats(self.client.get()?, self.reader()?.admin(), &table.0, seconds(timeout));
        block_on(py, asking)?.map_err(exception)
    }

    fn check_load(
        &self,
        py: Python,
        table: &Table,
        ids: PyReadonlyArray1<u64>,
        timeout: f64,
    ) -> PyResult<()> {
        let (client, admin) = (self.client.get()?, self.reader()?.admin());
        block_on(py, crate::loads::check(client, admin, &table.0, ids.as_slice()?, seconds(timeout)))?
    }

    fn shard_of<'py>(
        &self,
        py: Python<'py>,
        ids: PyReadonlyArray1<u64>,
    ) -> PyResult<Bound<'py, PyArray1<i64>>> {
        let (map, ids) = (self.client.get()?.map(), ids.as_slice()?);
        Ok(PyArray1::from_vec(py, py.detach(|| ids.iter().map(|id| map.shard_of(*id).0.into()).collect())))
    }

    #[pyo3(signature = (batches, partial, timeout, lookup = false, is_awaited = true))]
    fn pull(
        &self,
        py: Python,
        batches: Vec<(Bound<Table>, PyReadonlyArray1<u64>)>,
        partial: bool,
        timeout: Timeout,
        lookup: bool,
        is_awaited: bool,
    ) -> PyResult<Pull> {
        let keys =
            batches.iter().map(|(table, ids)| Ok(Keys { table: &table.get().0, ids: ids.as_slice()? }));
        let (client, keys) = (self.client.get()?, keys.collect::<PyResult<Vec<_>>>()?);
        self.check_pushes(py, partial)?;
        let patience =
            self.pull_wait.time(|| self.renew_wires(py, keys.iter().map(|it| it.table), timeout.0))?;
        let start =
            if lookup { embedps_client::Client::lookup_many } else { embedps_client::Client::prefetch };
        let prefetch =
            self.pull_wait.time(|| detach(py, || start(client, &keys, skip(partial), patience)))?;
        let floats = keys.iter().map(|keys| keys.ids.len() * keys.table.spec.dim as usize).sum();
        Ok(Pull::new(
            Pulling::new(runtime(py)?, prefetch.map_err(exception)?, floats, is_awaited),
            self.pull_wait.clone(),
            client.losses(),
        ))
    }

    /// Also returns which IDs were sent, if any were left out. A partial push takes no number and no factors.
    #[pyo3(signature = (batches, rate_factors, partial, batch, timeout, on_huge = None))]
    #[allow(clippy::too_many_arguments)]
    fn push<'py>(
        &self,
        py: Python<'py>,
        batches: Vec<(Bound<Table>, PyReadonlyArray1<u64>, PyReadonlyArray2<f32>)>,
        rate_factors: Vec<f32>,
        partial: bool,
        batch: Option<u64>,
        timeout: Timeout,
        on_huge: Option<Bound<PyAny>>,
    ) -> PyResult<(Ack, Option<Bound<'py, PyArray1<bool>>>)> {
        let gradients = batches.iter().map(|(table, ids, values)| {
            Ok(Gradients { table: &table.get().0, ids: ids.as_slice()?, values: values.as_slice()? })
        });
        let client = on_their_behalf(py, self.client.get()?)?;
        let gradients = gradients.collect::<PyResult<Vec<_>>>()?;
        losses::warn(py, &client.losses())?;
        self.check_pushes(py, partial)?;
        let wait = &self.push_wait;
        let patience = wait.time(|| self.renew_wires(py, gradients.iter().map(|it| it.table), timeout.0))?;
        let plan = || PushPlan::scheduled(&client.map(), &gradients, &rate_factors);
        let send = |plan| async {
            if partial {
                client.push_available(plan, patience).await
            } else {
                Ok((client.push_batch(plan, batch, patience).await?, Vec::new()))
            }
        };
        let (ack, skipped) = wait.time(|| warn_and_send(py, plan, on_huge.as_ref(), send))?;
        let is_sent =
            |id: &u64| skipped.binary_search_by_key(&ack.routing().shard_of(*id), |it| it.shard).is_err();
        let sent = || py.detach(|| gradients.iter().flat_map(|it| it.ids).map(is_sent).collect());
        let sent = (!skipped.is_empty()).then(|| PyArray1::from_vec(py, sent()));
        Ok((Ack::new(ack, wait.clone(), client.losses()), sent))
    }

    /// Finds the distinct IDs of so many tables, and sets each ID's place among them. The IDs come in runs.
    fn lay_out(
        &self,
        py: Python,
        tables: usize,
        ids: PyReadonlyArray1<u64>,
        run_tables: PyReadonlyArray1<i64>,
        run_ends: PyReadonlyArray1<i64>,
        mut places: PyReadwriteArray1<i32>,
    ) -> PyResult<Layout> {
        matrices::give_back(py);
        let (map, ids, places) = (self.client.get()?.map(), ids.as_slice()?, places.as_slice_mut()?);
        if places.len() != ids.len() {
            return Err(PyValueError::new_err("there must be one place for each ID"));
        }
        let runs = matrices::runs(ids, run_tables.as_slice()?, run_ends.as_slice()?)?;
        let lay_out =
            || embedps_client::Layout::new(&map, tables, &runs).inspect(|it| it.write_places(&runs, places));
        detach(py, lay_out)?.map(Layout).map_err(exception)
    }

    /// Fills each array with its layout's rows in the wire's form. Nothing writes there once this has returned or raised.
    #[allow(unsafe_code)]
    #[pyo3(signature = (wanted, timeout, lookup = false))]
    fn pull_into(&self, py: Python, mut wanted: Vec<Wanted>, timeout: Timeout, lookup: bool) -> PyResult<()> {
        let client = self.client.get()?;
        let tables: Vec<_> = wanted.iter().map(|(tables, ..)| matrices::tables(tables)).collect();
        let outs = tables.iter().zip(&mut wanted).map(|(tables, (_, layout, out))| {
            Ok(RowMatrix { tables, layout: &layout.get().0, out: out.as_slice_mut()? })
        });
        self.check_pushes(py, false)?;
        let (outs, timeout) = (outs.collect::<PyResult<_>>()?, timeout.0);
        let pulling = async {
            // SAFETY: `block_on` ends the future or drops it.
            unsafe {
                if lookup {
                    client.lookup_into(outs, timeout).await
                } else {
                    client.pull_into(outs, timeout).await
                }
            }
        };
        let pulled = self.pull_wait.time(|| block_on(py, pulling))?;
        matrices::give_back(py);
        losses::warn(py, &client.losses())?;
        pulled.map_err(exception)
    }

    /// Pushes a gradient for each row of each layout. The arrays must never be written to again.
    #[pyo3(signature = (pushed, batch, timeout, on_huge = None))]
    fn push_from(
        &self,
        py: Python,
        pushed: Vec<Pushed>,
        batch: Option<u64>,
        timeout: Timeout,
        on_huge: Option<Bound<PyAny>>,
    ) -> PyResult<Ack> {
        matrices::give_back(py);
        let client = on_their_behalf(py, self.client.get()?)?;
        losses::warn(py, &client.losses())?;
        self.check_pushes(py, false)?;
        let tables: Vec<_> = pushed.iter().map(|(tables, ..)| matrices::tables(tables)).collect();
        let gradients =
            tables.iter().zip(&pushed).map(|(tables, (_, layout, values, rate_factors, largest))| {
                let (layout, is_packed) = (&layout.get().0, matches!(values, Values::Packed(_)));
                Ok(GradientMatrix {
                    tables,
                    layout,
                    values: values.lend()?,
                    is_packed,
                    rate_factors,
                    largest: *largest,
                })
            });
        let gradients = gradients.collect::<PyResult<Vec<_>>>()?;
        let send = |plan| client.push_batch(plan, batch, timeout.0);
        let pushing = || warn_and_send(py, || client.plan_from(&gradients), on_huge.as_ref(), send);
        Ok(Ack::new(self.push_wait.time(pushing)?, self.push_wait.clone(), client.losses()))
    }

    /// Raises for the calling thread's pushes that have failed unseen. Work in the background would be lost to that.
    fn check_pushes(&self, py: Python, partial: bool) -> PyResult<()> {
        if is_background() {
            return Ok(());
        }
        on_their_behalf(py, self.client.get()?)?.check_pushes(skip(partial)).map_err(exception)
    }

    fn dismiss_seen(&self, py: Python) -> PyResult<()> {
        on_their_behalf(py, self.client.get()?).map(|client| client.dismiss_seen())
    }

    /// Returns a number for `dismiss`.
    fn give_up(
        &self,
        py: Python,
        batches: Vec<(Bound<Table>, PyReadonlyArray1<u64>)>,
        batch: Option<u64>,
        why: &str,
    ) -> PyResult<u64> {
        let keys =
            batches.iter().map(|(table, ids)| Ok(Keys { table: &table.get().0, ids: ids.as_slice()? }));
        let (client, keys) = (on_their_behalf(py, self.client.get()?)?, keys.collect::<PyResult<Vec<_>>>()?);
        Ok(py.detach(|| client.give_up(&keys, batch, why)).0)
    }

    fn dismiss(&self, py: Python, call: u64) -> PyResult<()> {
        on_their_behalf(py, self.client.get()?).map(|client| client.dismiss(CallId(call)))
    }

    fn take_name(&self, py: Python, name: &str, timeout: f64) -> PyResult<()> {
        block_on(py, self.client.get()?.take_name(name, seconds(timeout)))?.map_err(exception)
    }

    fn resume(&self, py: Python, tables: Vec<Bound<Table>>, timeout: Timeout) -> PyResult<u64> {
        let tables: Vec<_> = tables.iter().map(|table| table.get().0.clone()).collect();
        let client = on_their_behalf(py, self.client.get()?)?;
        block_on(py, client.resume(&tables, timeout.0))?.map_err(exception)
    }

    fn is_replay(&self, tables: Vec<Bound<Table>>, batch: u64) -> PyResult<bool> {
        let ids = Vec::from_iter(tables.iter().map(|table| table.get().0.id));
        Ok(self.client.get()?.is_replay(&ids, batch))
    }

    fn furthest_positions(
        &self,
        py: Python,
        writer: &str,
        tables: Vec<Bound<Table>>,
        timeout: f64,
    ) -> PyResult<Vec<u64>> {
        let tables: Vec<_> = tables.iter().map(|table| table.get().0.clone()).collect();
        block_on(py, self.client.get()?.furthest_positions(writer, &tables, seconds(timeout)))?
            .map_err(exception)
    }

    fn raise_position(
        &self,
        py: Python,
        writer: &str,
        tables: Vec<Bound<Table>>,
        position: u64,
        timeout: f64,
    ) -> PyResult<()> {
        let tables: Vec<_> = tables.iter().map(|table| table.get().0.clone()).collect();
        block_on(py, self.client.get()?.raise_position(writer, &tables, position, seconds(timeout)))?
            .map_err(exception)
    }

    /// By the names of writers and tables. `None` is an unknown position.
    fn writers(&self, py: Python, timeout: f64) -> PyResult<BTreeMap<String, BTreeMap<String, Option<u64>>>> {
        let (client, started) = (self.client.get()?, Instant::now());
        let writers = block_on(py, client.writers(seconds(timeout)))?.map_err(exception)?;
        let left = seconds(timeout).saturating_sub(started.elapsed());
        let tables = block_on(py, client.tables(left))?.map_err(exception)?;
        let known =
            |position: &u64| Some(*position).filter(|it| *it != embedps_protocol::Batch::UNKNOWN_POSITION);
        let named = |positions: &BTreeMap<_, u64>| {
            tables
                .iter()
                .filter_map(|table| Some((table.name.clone(), known(positions.get(&table.id)?))))
                .collect()
        };
        Ok(writers.iter().map(|(name, positions)| (name.to_string(), named(positions))).collect())
    }

    fn log_indexes(&self, py: Python, writer: &str, timeout: f64) -> PyResult<embedps_client::LogIndexes> {
        block_on(py, self.client.get()?.log_indexes(writer, seconds(timeout)))?.map_err(exception)
    }

    fn is_recovered_since(
        &self,
        py: Python,
        earlier: embedps_client::LogIndexes,
        writer: &str,
        timeout: f64,
    ) -> PyResult<bool> {
        Ok(embedps_client::is_recovered_between(&earlier, &self.log_indexes(py, writer, timeout)?))
    }

    fn forget_writer(&self, py: Python, name: &str, timeout: f64) -> PyResult<()> {
        block_on(py, self.client.get()?.forget_writer(name, seconds(timeout)))?.map_err(exception)
    }

    fn cut(&self, contents: Contents, meant: Vec<(String, u64)>, timeout: f64) -> PyResult<Transfer> {
        Transfer::cut(self.client.get()?.clone(), (contents, meant), seconds(timeout))
    }

    fn snapshot(&self, location: String, part: &str, of: SnapshotOf, timeout: f64) -> PyResult<Transfer> {
        let target = (location, part.parse().map_err(PyValueError::new_err)?);
        Transfer::snapshot(self.client.get()?.clone(), target, of, seconds(timeout))
    }

    fn restore(
        &self,
        location: String,
        part: &str,
        choice: Choice,
        options: (bool, String, bool, Option<std::time::SystemTime>),
        timeout: f64,
    ) -> PyResult<Transfer> {
        let source = (location, part.parse().map_err(PyValueError::new_err)?);
        let ((tables, objects, origins), (drop_first, prefix, replace, at)) = (choice, options);
        let origins = origins.into_iter().map(|(name, origin)| (name, TableId(origin))).collect();
        Transfer::restore(
            self.client.get()?.clone(),
            source,
            embedps_export::RestoreOptions { tables, objects, origins, drop_first, prefix, replace, at },
            seconds(timeout),
        )
    }

    /// Whether one more push might be more than `max_unacknowledged` for some shard and table.
    fn is_at_lag_bound(&self, py: Python) -> PyResult<bool> {
        let client = self.client.get()?;
        Ok(py.detach(|| client.stats()).unacknowledged_pushes
            >= self.home.given().limits.max_unacknowledged as u64)
    }

    fn clone_table(
        &self,
        source: &Table,
        name: String,
        definition: Definition,
        given: Vec<String>,
        timeout: f64,
    ) -> PyResult<Transfer> {
        let spec = definition.spec()?.with_marks_of(&source.0.spec);
        spec.validate().map_err(|why| PyValueError::new_err(format!("table {name:?}: {why}")))?;
        let [optimizer, lifetime, wire] =
            ["optimizer", "lifetime", "wire"].map(|part| given.iter().any(|it| it == part));
        let chosen = embedps_table::Aspects { optimizer, lifetime, wire };
        let target = embedps_export::Target { name, spec, keeps_rate: !optimizer, chosen };
        Transfer::clone_table(self.client.get()?.clone(), source.0.clone(), target, seconds(timeout))
    }

    /// What the pushes that are unanswered wait for.
    fn unanswered(&self) -> PyResult<String> {
        Ok(abridge(&self.client.get()?.unanswered()))
    }

    fn flush(&self, py: Python, timeout: Timeout) -> PyResult<()> {
        let client = on_their_behalf(py, self.client.get()?)?;
        self.push_wait.time(|| block_on(py, client.flush(timeout.0)))?.map_err(exception)?;
        matrices::give_back(py);
        losses::warn(py, &client.losses())
    }

    /// As `flush`, but leaves the failures to be reported later.
    fn settle(&self, py: Python, timeout: Timeout) -> PyResult<()> {
        block_on(py, self.client.get()?.settle(timeout.0))?.map_err(exception)
    }

    /// Raises if the push is still unanswered when the timeout has run out.
    fn await_push(&self, py: Python, ack: &Ack, timeout: Timeout) -> PyResult<()> {
        let waiting = self.client.get()?.await_push(ack.get()?, timeout.0);
        self.push_wait.time(|| block_on(py, waiting))?.map(drop).map_err(exception)
    }

    fn begin_wait(&self, timeout: Timeout) -> PyResult<PushWait> {
        Ok(PushWait::begin(self.client.get()?, timeout.0))
    }

    fn close(&self, py: Python, timeout: Timeout) -> PyResult<()> {
        let client = on_their_behalf(py, self.client.get()?)?;
        let closed = block_on(py, client.close(timeout.0))?;
        matrices::give_back(py);
        closed.map_err(exception)?;
        losses::warn(py, &client.losses())
    }

    /// For pulls and for pushes, in seconds.
    fn waits(&self) -> (f64, f64) {
        (self.pull_wait.seconds(), self.push_wait.seconds())
    }

    /// Each node, the seconds that a pull takes there, and the pulls that it was late with. The slowest first.
    fn paces(&self) -> PyResult<Vec<(String, f64, u64)>> {
        let paces = self.client.get()?.paces().into_iter();
        Ok(paces.map(|(node, pace)| (node.to_string(), pace.pull.as_secs_f64(), pace.hedged)).collect())
    }

    /// Of pulls, and of pushes.
    fn slow_calls(&self) -> PyResult<[Vec<SlowCall>; 2]> {
        let plain = |it: embedps_client::SlowCall| SlowCall {
            seconds: it.took.as_secs_f64(),
            shard: it.shard.0,
            node: it.node.map(|node| node.to_string()),
        };
        Ok(self.client.get()?.slow_calls().map(|calls| calls.into_iter().map(plain).collect()))
    }

    fn stats(&self) -> PyResult<BTreeMap<&'static str, u64>> {
        let stats = self.client.get()?.stats();
        Ok(BTreeMap::from([
            ("pulls", stats.pulls),
            ("hedges", stats.hedges),
            ("pull_retries", stats.pull_retries),
            ("pushes", stats.pushes),
            ("push_resends", stats.push_resends),
            ("bytes_sent", stats.bytes_sent),
            ("bytes_received", stats.bytes_received),
            ("window_bytes", stats.window_bytes),
            ("unacknowledged_pushes", stats.unacknowledged_pushes),
        ]))
    }
}
