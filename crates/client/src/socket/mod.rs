//! The client that programs use: the core, run over sockets on a tokio runtime.
//!
//! Every `async` method may be dropped halfway, which is how a caller yields to Ctrl-C. A push that is dropped
//! before it returns has sent nothing.

mod ack;
mod claims;
mod driver;
mod edit_notes;
mod edits;
mod failures;
mod first_map;
mod flow;
mod handles;
mod home;
mod introduction;
mod link;
mod losses;
mod matrices;
mod panics;
mod probes;
mod seeds;
#[cfg(test)]
mod tests;
mod unfinished;
mod waits;
mod wires;
mod writers;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use embedps_net::{Credentials, Sources};
use embedps_protocol::{Address, Batch, ClusterId, Decline, Refusal, WorkerMap, WriterTag};
use embedps_table::{Rate, Table, TableSpec};
use tokio::time::Instant;

pub use self::ack::Ack;
use self::driver::{Driver, State, Waiter};
pub use self::edits::Subject;
pub use self::failures::Caller;
use self::failures::Callers;
pub use self::handles::Prefetch;
pub use self::home::Home;
pub use self::losses::Losses;
pub use self::matrices::RowMatrix;
use self::panics::Unanswered;
pub use self::panics::catch_panic;
use crate::{
    CallId, Edit, Error, Gradients, Keys, Limits, Outage, Outcome, Pace, Patience, PullPlan, PushPlan,
    PushReport, Rows, Skip, Stats, TableCall,
};

/// How long all seeds may say that they belong to no cluster: `embedps init` may be just reaching them.
const INIT_GRACE: Duration = Duration::from_secs(1);
/// How long `close` waits for sessions to end. One that stays open only takes up a little room.
const GOODBYE: Duration = Duration::from_millis(250);
/// How long a call waits for the catalog, if it can do without.
const CATALOG_PATIENCE: Duration = Duration::from_secs(2);

/// How to reach a cluster.
#[derive(Clone)]
pub struct Config {
    /// Any of its nodes.
    pub addresses: Vec<Address>,
    /// If it is [known](Home), an address that leads elsewhere counts as out of reach.
    pub cluster: Option<ClusterId>,
    /// Its secret or a token, and the authorities for TLS.
    pub credentials: Sources,
    /// The client's bounds and periods.
    pub limits: Limits,
}

impl Config {
    /// With the credentials that the environment names, and the default limits.
    pub fn new(addresses: Vec<Address>) -> Self {
        Self { addresses, cluster: None, credentials: Sources::from_env(), limits: Limits::default() }
    }
}

/// One worker's connections and sessions. Clones share them.
///
/// Call [`Client::close`] before dropping the last clone, or unanswered pushes end in doubt. A forked process
/// must neither use nor drop it.
#[derive(Clone)]
pub struct Client {
    owner: Arc<Owner>,
    callers: Arc<[Caller]>,
    /// See [`Client::under_name`].
    writer: Option<Arc<WriterTag>>,
    unfinished: Arc<unfinished::Unfinished>,
    has_heard_catalog: Arc<AtomicBool>,
}

/// The driver's tasks keep the driver alive, so it takes another count to know when to stop them.
struct Owner(Arc<Driver>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.abandon();
        if let Err(error) = self.0.lock().report(&Callers::default()) {
            tracing::warn!("a client was dropped without being closed: {error}");
        }
        self.0.stop();
    }
}

impl Client {
    /// Fetches the map. The client's tasks run on the runtime that this is awaited on.
    ///
    /// Nodes that cannot be reached are tried until the timeout, and the first handshake is progress. A wrong secret or version fails at once, and so
    /// do addresses of two clusters. If that shows only later, every call fails from then on.
    pub async fn connect(mut config: Config, patience: impl Into<Patience>) -> Result<Self, Error> {
        let (seeds, patience) = (config.addresses.clone(), patience.into());
        if seeds.is_empty() {
            return Err(Error::Invalid("no address was given".into()));
        }
        embedps_net::raise_descriptor_limit();
        // All the workers of a job are given the same list, and must not all ask its first node for the whole map.
        config.addresses.rotate_left(embedps_net::random() as usize % seeds.len());
        let credentials = Credentials::new(config.credentials.clone());
        let credentials = credentials.map_err(|error| Error::Connect(error.to_string()))?;
        let owner = Arc::new(Owner(Driver::start(config, credentials)));
        let (client, started) = (
            Self {
                owner,
                callers: Arc::default(),
                writer: None,
                unfinished: Arc::default(),
                has_heard_catalog: Arc::default(),
            },
            Instant::now(),
        );
        client.driver().lock().first_map.fit_into(patience.span());
        let (mut wait, mut has_met_seed) = (patience.begin(), false);
        let check = |state: &mut State, now, _| {
            if state.core.map().is_some() {
                return Some(Ok(()));
            }
            if !has_met_seed && seeds.iter().any(|seed| state.is_connected(seed)) {
                has_met_seed = true;
                wait.note_progress(now);
            }
            let (mut reasons, mut is_hopeless) = (Vec::new(), true);
            for seed in &seeds {
                let decline = state.core.seed_declines().find(|(node, _)| *node == seed);
                let (reason, is_final) = match (decline, state.link_failure(seed)) {
                    (Some((_, why)), _) => {
                        (why.to_string(), *why == Decline::Uninitialized && started.elapsed() >= INIT_GRACE)
                    }
                    (None, Some(error @ embedps_net::Error::WrongCluster(_))) => (error.to_string(), true),
                    (None, Some(error)) => (error.to_string(), error.is_permanent()),
                    (None, None) => ("does not respond".into(), false),
                };
                reasons.push(format!("{seed}: {reason}"));
                is_hopeless &= is_final;
            }
            (now >= wait.ends_at() || is_hopeless).then(|| Err(Error::Connect(reasons.join("; "))))
        };
        client.driver().wait_until(patience.span(), check).await?;
        if client.home().given().cluster.is_some() {
            return Ok(client);
        }
        let verdict = seeds::start(client.driver(), seeds, &client.map());
        match tokio::time::timeout(patience.after(started.elapsed()).span(), verdict).await {
            Ok(Ok(error)) => Err(Error::Connect(error.to_string())),
            _ => Ok(client),
        }
    }

    /// What other clients of its cluster are made from.
    pub fn home(&self) -> &Arc<Home> {
        &self.driver().home
    }

    /// The newest map that the client has seen.
    pub fn map(&self) -> Arc<WorkerMap> {
        self.driver().map()
    }

    /// Until then the map is from any node, and may list tables that were dropped or renamed long ago.
    pub fn has_heard_catalog(&self) -> bool {
        self.has_heard_catalog.load(Ordering::Relaxed)
    }

    /// Waits for the map that a node has [shown](Rows::map_version). That is `None` if it does not come in time.
    pub async fn map_as_of(&self, version: u64, timeout: Duration) -> Result<Option<Arc<WorkerMap>>, Error> {
        let check = |state: &mut State, _, is_late: bool| {
            let map = state.core.map().filter(|map| map.version >= version).cloned();
            (map.is_some() || is_late).then_some(Ok(map))
        };
        self.driver().wait_until(timeout, check).await
    }

    /// What the client has done so far.
    pub fn stats(&self) -> Stats {
        self.driver().lock().core.stats()
    }

    /// The shards that owe the answer to a push, and what each of their nodes last said or did.
    pub fn unanswered(&self) -> Vec<Outage> {
        let state = self.driver().lock();
        state.core.unanswered(state.last_push)
    }

    /// Where the client notes the shards that have lost its pushes.
    pub fn losses(&self) -> Losses {
        self.driver().losses.clone()
    }

    /// The slowest pulls of the last minutes, and the slowest pushes.
    pub fn slow_calls(&self) -> [Vec<crate::SlowCall>; 2] {
        self.driver().lock().core.slow_calls()
    }

    /// How each node has served the client's pulls, the slowest first.
    pub fn paces(&self) -> Vec<(Address, Pace)> {
        self.driver().lock().core.paces()
    }

    /// Creates the table, or opens it if it has this definition.
    pub async fn create_table(&self, name: &str, spec: TableSpec, timeout: Duration) -> Result<Table, Error> {
        let table = self.ask_catalog(TableCall::Create(name.into(), spec), timeout).await?.remove(0);
        self.unfinished.note_created(std::slice::from_ref(&table), &self.map().tables);
        Ok(table)
    }

    /// Creates those of the tables that do not exist, with a few requests. Returns all in their order, whatever their definitions.
    pub async fn create_missing(
        &self,
        tables: Vec<(String, TableSpec)>,
        timeout: Duration,
    ) -> Result<Vec<Table>, Error> {
        let tables = self.ask_catalog(TableCall::CreateMissing(tables), timeout).await?;
        self.unfinished.note_created(&tables, &self.map().tables);
        Ok(tables)
    }

    /// Opens a table that exists. Only the catalog knows which has the name, so this fails while that is down.
    pub async fn open_table(&self, name: &str, timeout: Duration) -> Result<Table, Error> {
        Ok(self.ask_catalog(TableCall::Open(name.into()), timeout).await?.remove(0))
    }

    /// [What the table stands for](embedps_table::TableSet::present) now or, while the catalog is silent, in the client's map.
    pub async fn present_table(&self, table: &Table, timeout: Duration) -> Result<Table, Error> {
        match self.tables(timeout.min(CATALOG_PATIENCE)).await {
            Ok(_) | Err(Error::Unavailable(_)) => {}
            Err(error) => return Err(error),
        }
        self.map().tables.present(table).cloned().ok_or_else(|| Error::TableDropped(table.name.clone()))
    }

    /// Brings [the map](Self::map) up to every change of a table that has been acknowledged. A crowd shares the catalog's voters for it.
    pub async fn refresh_tables(&self, timeout: Duration) -> Result<(), Error> {
        self.ask_catalog(TableCall::Find, timeout).await.map(drop)
    }

    /// All tables, oldest first.
    pub async fn tables(&self, timeout: Duration) -> Result<Vec<Table>, Error> {
        self.ask_catalog(TableCall::List, timeout).await
    }

    /// Changes a table's learning rate, after waiting for this client's pushes so far. Its later ones get the new
    /// rate, and those of others do as soon as their shard has heard of it.
    pub async fn set_rate(
        &self,
        table: &Table,
        rate: Rate,
        patience: impl Into<Patience>,
    ) -> Result<Table, Error> {
        let left = patience.into().countdown();
        self.settle(left()).await?;
        Ok(self.ask_catalog(TableCall::SetRate(table.clone(), rate), left().span()).await?.remove(0))
    }

    /// The rows of all the keys, at most 200 ms behind and with every push of this client that is saved.
    pub async fn pull_many(&self, keys: &[Keys<'_>], patience: impl Into<Patience>) -> Result<Rows, Error> {
        self.prefetch(keys, Skip::Nothing, patience)?.await
    }

    /// Starts a pull. Unless `skip` is [`Skip::Nothing`], its rows may lack shards that are unavailable or late.
    ///
    /// A table that has been restored since it was opened is read as it now is.
    pub fn prefetch(
        &self,
        keys: &[Keys],
        skip: Skip,
        patience: impl Into<Patience>,
    ) -> Result<Prefetch, Error> {
        Ok(Prefetch::start(self.driver().clone(), PullPlan::new(&self.map(), keys)?, skip, patience.into()))
    }

    /// As [`Client::prefetch`], for serving: an ID without a row gets zeros, and is not [found](Rows::found).
    pub fn lookup_many(
        &self,
        keys: &[Keys],
        skip: Skip,
        patience: impl Into<Patience>,
    ) -> Result<Prefetch, Error> {
        Ok(Prefetch::start(
            self.driver().clone(),
            PullPlan::lookup(&self.map(), keys)?,
            skip,
            patience.into(),
        ))
    }

    /// Copies the gradients and returns as soon as every shard's window has room. After an error nothing is sent.
    pub async fn push_many(
        &self,
        gradients: &[Gradients<'_>],
        patience: impl Into<Patience>,
    ) -> Result<Ack, Error> {
        let plan = PushPlan::new(&self.map(), gradients)?;
        Ok(self.push(plan, Skip::Nothing, Skip::Nothing, patience.into()).await?.0)
    }

    /// As [`PushPlan::edit`], with a large deletion packed.
    pub fn plan_edit(&self, table: &Table, ids: &[u64], edit: Edit) -> Result<PushPlan, Error> {
        let map = self.map();
        let mut plan = PushPlan::edit(&map, table, ids, edit)?;
        plan.pack_deletion(&map);
        Ok(plan)
    }

    /// As [`Client::push_many`], for an assignment or a deletion.
    pub async fn edit(
        &self,
        table: &Table,
        ids: &[u64],
        edit: Edit<'_>,
        patience: impl Into<Patience>,
    ) -> Result<Ack, Error> {
        let plan = self.plan_edit(table, ids, edit)?;
        Ok(self.push(plan, Skip::Nothing, Skip::Nothing, patience.into()).await?.0)
    }

    /// As [`Client::push_many`], but leaves out and names the shards that are unavailable or stay full.
    pub async fn push_available(
        &self,
        plan: PushPlan,
        patience: impl Into<Patience>,
    ) -> Result<(Ack, Vec<Outage>), Error> {
        self.push(plan, Skip::Unavailable, Skip::Full, patience.into()).await
    }

    /// Waits for every push so far, and reports those that have failed.
    ///
    /// A failure is reported by the first `flush` or `close` to end, and by those that were waiting then. If the push
    /// was made [on behalf of](Client::on_behalf_of) a caller, that one's next reports it in any case.
    pub async fn flush(&self, patience: impl Into<Patience>) -> Result<(), Error> {
        let callers = self.begin_flush();
        match self.settle(patience).await {
            Err(late @ Error::Unavailable(_)) => Err(late),
            settled => self.driver().lock().report(&Callers::new(&callers)).and(settled),
        }
    }

    /// Fails, once, for the callers' pushes that have failed unseen. It does not wait, and a flush still reports them.
    ///
    /// A caller that may `skip` shards has chosen to go on through outages, and hears only of refusals by shards that serve.
    pub fn check_pushes(&self, skip: Skip) -> Result<(), Error> {
        let map = self.map();
        let mut state = self.driver().lock();
        if let Some(error) = &state.panic {
            return Err(error.clone());
        }
        let is_meant = |report: &PushReport| skip == Skip::Nothing || report.is_turned_down();
        let reports = state.failures.show(&Callers::new(&self.callers), &map.tables, is_meant);
        if reports.is_empty() { Ok(()) } else { Err(Error::EarlierPush(reports)) }
    }

    /// The callers' next flush leaves out the failures that a handle has shown, or that [`Client::check_pushes`] has shown to them.
    pub fn dismiss_seen(&self) {
        let map = self.map();
        self.driver().lock().failures.dismiss_seen(&Callers::new(&self.callers), &map.tables);
    }

    /// Flushes, and ends the sessions and connections. The client is closed even if that fails.
    pub async fn close(&self, patience: impl Into<Patience>) -> Result<(), Error> {
        let callers = self.begin_flush();
        self.driver().lock().is_closing = true;
        // Whatever is still unanswered fails now.
        let _ = self.settle(patience).await;
        self.driver().abandon();
        let _ = self
            .driver()
            .wait_until(GOODBYE, |state, _, is_late| (is_late || state.core.is_closed()).then_some(Ok(())))
            .await;
        self.driver().stop();
        self.driver().lock().report(&Callers::new(&callers))
    }

    /// The same client, for some of those that share it. See [`Client::flush`].
    pub fn on_behalf_of(&self, callers: impl IntoIterator<Item = Caller>) -> Self {
        Self { callers: callers.into_iter().collect(), ..self.clone() }
    }

    /// For a push that was promised to somebody, and then could not be made. It counts as refused by the shards of its
    /// IDs: `flush` reports it, and no later batch overtakes it.
    pub fn give_up(&self, keys: &[Keys], number: Option<u64>, why: &str) -> CallId {
        let map = self.map();
        let shards: BTreeSet<_> = match number {
            Some(_) => map.shard_ids().collect(),
            None => keys.iter().flat_map(|keys| keys.ids).map(|id| map.shard_of(*id)).collect(),
        };
        let refused = Outcome::Refused(Refusal::Invalid(format!("it was never sent: {why}")));
        let shards = shards.into_iter().map(|shard| (shard, refused.clone())).collect();
        let batch =
            number.map(|number| Batch { number, tables: keys.iter().map(|it| (it.table.id, 0)).collect() });
        // After a panic the core gives out no IDs, but the failure must still be reported.
        let call = self.driver().act(|state, now| state.core.give_up(now, batch.as_ref()));
        let (call, mut state) = (call.unwrap_or(CallId(u64::MAX)), self.driver().lock());
        let mut report = PushReport { shards, halted: Vec::new(), batch, routing: Some(map.routing.clone()) };
        state.core.map().into_iter().for_each(|map| report.reroute(map));
        keys.iter().for_each(|it| state.failures.note_origin(it.table));
        let tables = Vec::from_iter(keys.iter().map(|it| it.table.id));
        state.failures.keep(call, report, &tables, Callers::new(&self.callers), None);
        call
    }

    /// The caller has been told of that push's failure, so its `flush` need not.
    pub fn dismiss(&self, call: CallId) {
        self.driver().lock().failures.dismiss(&Callers::new(&self.callers), call);
    }

    /// A flush on nobody's behalf is a caller of its own.
    fn begin_flush(&self) -> Arc<[Caller]> {
        let callers = if self.callers.is_empty() { [Caller::default()].into() } else { self.callers.clone() };
        self.driver().lock().failures.begin_flush(&Callers::new(&callers));
        callers
    }

    fn driver(&self) -> &Arc<Driver> {
        &self.owner.0
    }

    async fn ask_catalog(&self, what: TableCall, timeout: Duration) -> Result<Vec<Table>, Error> {
        let result = self.driver().ask_catalog(what, timeout).await;
        self.has_heard_catalog.fetch_or(result.is_ok(), Ordering::Relaxed);
        result
    }

    async fn push(
        &self,
        plan: PushPlan,
        skip: Skip,
        skip_when_late: Skip,
        patience: Patience,
    ) -> Result<(Ack, Vec<Outage>), Error> {
        let mut plan = PushPlan { writer: self.writer.clone(), ..plan };
        let mut admit = |state: &mut State, now, is_late| {
            // The core would do this anew each time that the push has to wait.
            if let Some(map) = state.core.map()
                && let Cow::Owned(rerouted) = plan.rerouted(map)?
            {
                plan = rerouted;
            }
            let skip = if is_late { skip_when_late } else { skip };
            let (call, skipped) = state.core.push_by(now, &plan, skip, is_late)?;
            let ack = Ack::new(self.driver(), &plan);
            let push = Unanswered::new(&plan, &skipped, ack.clone(), Callers::new(&self.callers));
            state.waiters.insert(call, Waiter::Push(push));
            state.last_push = call;
            plan.tables.iter().for_each(|it| state.failures.note_origin(it));
            Ok((ack, skipped))
        };
        let mut wait = patience.begin();
        let admit_if_open = |state: &mut State, now, _| {
            if state.is_closing {
                return Some(Err(Error::Closed));
            }
            match admit(state, now, false) {
                Err(Error::Unavailable(full)) => {
                    let is_full = |shard, _| full.iter().any(|it| it.shard == shard);
                    state.core.has_run_out(now, &mut wait, is_full).then(|| admit(state, now, true))
                }
                result => Some(result),
            }
        };
        self.driver().wait_until(patience.span(), admit_if_open).await
    }
}
