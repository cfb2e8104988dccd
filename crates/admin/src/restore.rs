//! The catalog's and the shards' side of a restore. See [`RestoreStep`].

use std::collections::{BTreeMap, BTreeSet};
use std::convert::identity;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use embedps_protocol::{
    Answer, ClusterMap, HashRange, Level, MAX_STALENESS, Op, Price, Refusal, ReplicaReport, RestoreStep,
    WorkerMap, WriterOp, WriterState, load_limit_bytes,
};
use embedps_table::{Rate, Table, TableId, TableSet, TableSpec};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::caller::{Caller, routes};
use crate::scan::writer_page;
use crate::{Admin, Error, Histories, MIN_PATIENCE, Owner, PARALLEL_REQUESTS, ask_every_shard};

/// Several fit into the shortest [lease](embedps_protocol::Settings::lease).
pub const RENEWAL_PERIOD: Duration = Duration::from_secs(2);

/// Keeps a request within the 64 KiB that a node takes from a token, with the longest names and one position each.
pub(crate) const WRITERS_PER_REQUEST: usize = 224;

/// Why tables are staged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// They replace those with their names.
    Restore,
    /// They replace none.
    Clone,
}

impl Purpose {
    /// What the rows are of.
    pub fn source(self) -> &'static str {
        if self == Self::Clone { "clone" } else { "snapshot" }
    }

    /// What has happened to the tables once they are in place.
    pub fn done(self) -> &'static str {
        if self == Self::Clone { "cloned" } else { "restored" }
    }

    /// How an error begins that has changed nothing.
    pub fn nothing_done(self) -> String {
        format!("nothing was {}", self.done())
    }

    /// What helps first if the rows do not fit.
    pub fn make_room(self) -> &'static str {
        if self == Self::Clone {
            "drop another table"
        } else {
            "drop the old tables first (--drop-first does so once it has checked the snapshot)"
        }
    }
}

/// Tables that are being loaded, and that no client sees.
pub struct Staged<'a> {
    pub(crate) admin: &'a Admin,
    key: u64,
    pub(crate) purpose: Purpose,
    pub(crate) map: Arc<ClusterMap>,
    routes: Arc<WorkerMap>,
    /// Before anything was loaded.
    histories: Histories,
    is_sealed: AtomicBool,
    patience: Duration,
}

impl Admin {
    /// The catalog's present map. `known` is any map of the cluster.
    pub async fn whole_map(&self, known: &WorkerMap, patience: Duration) -> Result<Arc<ClusterMap>, Error> {
        self.latest_map_within(self.map_behind(known, patience).await?, patience).await
    }

    /// Stages empty tables with these names, definitions and learning rates. That ends any other restore of one of them.
    /// But if one has staged a table with the name `shared`, this joins that restore instead. `known` is any map of the cluster.
    /// Each definition is [fitted](TableSpec::fitted_to) to that of the table which it is to replace.
    pub async fn stage(
        &self,
        known: Arc<WorkerMap>,
        purpose: Purpose,
        tables: Vec<(String, TableSpec, Rate)>,
        shared: Option<&str>,
        patience: Duration,
    ) -> Result<Staged<'_>, Error> {
        let map = self.whole_map(&known, patience).await?;
        let routes = routes(&map)?;
        let histories = self.histories(routes.clone(), patience).await?;
        let (key, deadline) = (embedps_net::random(), Instant::now() + patience);
        let mut staged =
            Staged { admin: self, key, purpose, map, routes, histories, is_sealed: false.into(), patience };
        while staged.tables().next().is_none() {
            let joined = staged.map.tables.tables.iter().filter(|table| Some(&*table.name) == shared);
            if let Some(key) = joined.filter_map(|table| table.staged).next() {
                return Ok(Staged { key, ..staged });
            }
            if Instant::now() > deadline {
                return Err(Error::TimedOut { what: "the catalog", why: "its tables keep changing".into() });
            }
            let tables_version = staged.map.tables.version;
            // One that an earlier run has staged stands for the table which it dropped.
            let old = staged
                .map
                .tables
                .tables
                .iter()
                .filter(|it| it.staged.is_none() || it.former_names.contains(&it.name));
            let old =
                BTreeMap::from_iter(staged.map.vacated.iter().chain(old).map(|it| (&it.name, &it.spec)));
            let fit = |(name, spec, rate): &(String, TableSpec, Rate)| {
                (name.clone(), old.get(name).map_or(*spec, |old| spec.fitted_to(old).settled_by(old)), *rate)
            };
            let tables = tables.iter().map(fit).collect();
            staged.tell(RestoreStep::Begin { key, tables_version, tables }).await?;
            staged.map = self.latest_map_within(staged.map.clone(), patience).await?;
        }
        Ok(staged)
    }
}

impl Staged<'_> {
    /// In the order in which they were given.
    pub fn tables(&self) -> impl Iterator<Item = &Table> {
        self.map.tables.staged_by(self.key)
    }

    /// Whether the nodes know assignments that [spare rows](embedps_table::batch::Section::spares_rows).
    pub fn can_spare_rows(&self) -> bool {
        self.map.level >= Level::SECOND
    }

    /// The tables that these are to replace.
    pub fn replaced(&self) -> impl Iterator<Item = &Table> {
        self.tables().filter_map(|table| self.map.tables.named(&table.name))
    }

    /// Whether shards are being split, which takes memory for a while. No split begins while tables are staged.
    pub async fn is_beside_split(&self) -> Result<bool, Error> {
        let map = self.admin.latest_map_within(self.map.clone(), self.patience).await?;
        Ok(map.splitting.wanted_shards > 0 || map.ranges.pending().next().is_some())
    }

    /// Drops the tables that have the names of these, and waits until every shard has. One that is renamed meanwhile stays.
    pub async fn drop_replaced(&self) -> Result<(), Error> {
        loop {
            let set = self.latest_tables().await?;
            // A full node may have had the staged tables given up by now.
            let named = self.replaced().filter_map(|old| set.named(&old.name).filter(|it| it.id == old.id));
            let replaced = Vec::from_iter(named.map(|it| (it.id, it.version)));
            if replaced.is_empty() {
                return self.await_version(set.version).await;
            }
            let drops = stream::iter(replaced).map(|(id, version)| self.drop_version(id, version));
            drops.buffer_unordered(PARALLEL_REQUESTS).try_collect::<()>().await?;
        }
    }

    async fn drop_version(&self, id: TableId, version: u64) -> Result<(), Error> {
        match self.tell(RestoreStep::Vacate { id, version }).await {
            Err(Error::Refused(refusal)) if refusal.is_for_level() => self.drop_table(id).await,
            other => other,
        }
    }

    /// Whatever its name and version. It may be one of these.
    pub async fn drop_table(&self, id: TableId) -> Result<(), Error> {
        self.ask_catalog(Op::DropTable { id }).await
    }

    /// All that the catalog now has, staged or not.
    pub async fn latest_tables(&self) -> Result<TableSet, Error> {
        Ok(self.admin.latest_map_within(self.map.clone(), self.patience).await?.tables.clone())
    }

    /// What the table will reserve once it is in place, beyond so many rows and beyond what the one that it replaces does.
    pub fn newly_reserved_bytes(&self, table: &Table, rows: u64, after_drop: bool) -> u64 {
        let portions = || self.map.shard_ids().map(|shard| self.map.portion(shard));
        let bytes = |table: &Table| portions().map(|portion| table.spec.reserved_bytes(portion)).sum::<u64>();
        let beyond_rows = bytes(table).saturating_sub(rows.saturating_mul(table.spec.row_memory_bytes()));
        beyond_rows
            .saturating_sub(self.map.tables.named(&table.name).filter(|_| !after_drop).map_or(0, bytes))
    }

    /// Fails if what has this price would fill a node. Once the old tables are dropped, it only has to fit, if they are the
    /// cluster's own or no other table would suffer. With `after_drop` it goes by how things will then be.
    /// Returns whether the `optional` fits as well.
    pub async fn check_room(
        &self,
        price: &Price,
        optional: &Price,
        is_own: bool,
        after_drop: bool,
    ) -> Result<bool, Error> {
        let gone = BTreeSet::from_iter(self.replaced().filter(|_| after_drop).map(|table| table.id));
        // A token with a prefix cannot see who would suffer.
        let may_fill = self.admin.prefix().is_none()
            && (is_own
                || self.map.tables.visible().all(|it| it.has_reserved_room() || gone.contains(&it.id)));
        let gives_way =
            (self.map.tables.is_replaced_by(self.key) && !after_drop) || self.purpose == Purpose::Clone;
        let limit = if may_fill && !gives_way { load_limit_bytes } else { identity };
        let position_bytes = self.position_bytes(&gone).await?;
        let each_bytes = |replica: &ReplicaReport, with_optional: bool| {
            let portion = self.map.portion(replica.shard);
            let optional_bytes = if with_optional { optional.of_replica(portion) } else { 0 };
            let freed = replica.tables.iter().filter(|(id, _)| gone.contains(id));
            (
                price.of_replica(portion).saturating_add(optional_bytes),
                freed.map(|(_, it)| it.bytes + it.reserved_bytes).sum::<u64>() + position_bytes,
            )
        };
        self.admin.find_room(&self.map, limit, each_bytes).await.map_err(|shortage| {
            Error::Invalid(format!(
                "{}; {}, add nodes or raise --memory-limit",
                shortage.describe(self.purpose.source()),
                if after_drop { "restore fewer tables, drop others" } else { self.purpose.make_room() }
            ))
        })
    }

    /// What the writers' positions in these tables take in each replica. Every shard has them all, so one is asked.
    async fn position_bytes(&self, tables: &BTreeSet<TableId>) -> Result<u64, Error> {
        let Some(shard) = self.routes.shard_ids().next().filter(|_| !tables.is_empty()) else { return Ok(0) };
        let mut caller = Caller::new(self.admin, self.routes.clone(), shard, self.patience);
        let (mut after, mut count) = (Arc::default(), 0);
        loop {
            let page =
                caller.insist(Op::Writers { shard, op: WriterOp::List { after } }, writer_page).await?;
            count += page
                .writers
                .iter()
                .flat_map(|it| &it.positions)
                .filter(|(id, _)| tables.contains(id))
                .count();
            match page.writers.last().filter(|_| page.more) {
                Some(last) => after = last.name.clone(),
                None => return Ok((count * WriterState::POSITION_BYTES) as u64),
            }
        }
    }

    /// Gives each shard its writers' positions in the tables, as far as it has room, and tells it where some are
    /// [unlisted](WriterState::UNLISTED). Returns those tables. Without `has_memory`, no shard is given any position.
    pub async fn set_positions(
        &self,
        of: &impl Fn(HashRange) -> Vec<WriterState>,
        has_memory: bool,
    ) -> Result<BTreeSet<TableId>, Error> {
        let asks = ask_every_shard(&self.routes, |Owner { map, shard, range }| async move {
            let mut caller = Caller::new(self.admin, map, shard, self.patience);
            let mut raise = async |writers| {
                caller.insist(Op::Writers { shard, op: WriterOp::Raise { writers } }, writer_page).await
            };
            let (mut has_room, mut unlisted) = (has_memory, BTreeSet::new());
            let (mut all, prefix) = (of(range), self.admin.prefix());
            let strangers =
                all.extract_if(.., |it| prefix.as_ref().is_some_and(|prefix| !prefix.covers(&it.name)));
            unlisted.extend(strangers.flat_map(|it| it.positions).map(|(table, _)| table));
            for writers in all.chunks(WRITERS_PER_REQUEST) {
                if has_room {
                    match raise(writers.into()).await {
                        Ok(_) => continue,
                        Err(Error::Refused(Refusal::TooManyWriters)) => has_room = false,
                        Err(error) => return Err(error),
                    }
                }
                unlisted.extend(writers.iter().flat_map(|it| &it.positions).map(|(table, _)| *table));
            }
            for tables in Vec::from_iter(unlisted.iter().copied()).chunks(WRITERS_PER_REQUEST) {
                raise(vec![WriterState::unlisted(&tables.iter().copied().collect())]).await?;
            }
            Ok(unlisted)
        });
        Ok(asks.await?.into_iter().flat_map(|(_, unlisted)| unlisted).collect())
    }

    /// Has every shard log that it has all its rows of the tables, without which it would refuse them once they are in place.
    /// [`Self::finish`] sees to that. Whoever calls it earlier knows of a failure that nothing has been put in place.
    pub async fn seal(&self) -> Result<(), Error> {
        let (key, tables_version) = (self.key, self.map.tables.version);
        // If the upgrade is finalized meanwhile, each shard marks the tables that it has by then.
        if self.map.level < Level::THIRD {
            self.await_version(tables_version).await?;
        }
        let mark = |Owner { map, shard, .. }| async move {
            let op = Op::MarkLoaded { shard, key, tables_version };
            let done = |answer| (answer == Answer::Done).then_some(());
            Caller::new(self.admin, map, shard, self.patience).insist(op, done).await
        };
        if self.admin.latest_map_within(self.map.clone(), self.patience).await?.level >= Level::THIRD {
            ask_every_shard(&self.routes, mark).await?;
        }
        // A shard that was recovered before this is marked all the same.
        self.check_histories().await?;
        self.is_sealed.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Fails if a shard has been recovered since the tables were staged, and so may have lost what it was given.
    pub async fn check_histories(&self) -> Result<(), Error> {
        self.histories.check(self.admin, self.patience).await
    }

    /// Tells the catalog, for as long as it is awaited, that the tables are still wanted.
    pub async fn keep(&self) -> std::convert::Infallible {
        loop {
            sleep(RENEWAL_PERIOD).await;
            // If the catalog has given them up, the loading fails.
            let _ = self.tell(RestoreStep::Renew { key: self.key }).await;
        }
    }

    /// Drops the tables. If this fails, the catalog does so after the lease.
    pub async fn abandon(mut self) {
        self.patience = MIN_PATIENCE;
        let abandoning = async {
            self.tell(RestoreStep::Abandon { key: self.key }).await?;
            let map = self.admin.latest_map_within(self.map.clone(), self.patience).await?;
            // So that whoever hears of the failure finds none of its writers.
            self.await_version(map.tables.version).await
        };
        let _ = timeout(MIN_PATIENCE, abandoning).await;
    }

    /// Puts the tables in place. Returns them, or `None` if they have been given up. After an error other than a refusal, it is not
    /// known whether they are in place. A restore replaces only the tables of a set that `check` has passed.
    pub async fn finish(
        &mut self,
        check: impl Fn(&TableSet) -> Result<(), String>,
    ) -> Result<Option<Vec<Table>>, Error> {
        if !*self.is_sealed.get_mut() {
            self.seal().await?;
        }
        // From here on, giving up leaves the caller in doubt, which a cluster that is well must never do.
        self.patience = self.patience.max(MIN_PATIENCE);
        let (key, mut sent) = (self.key, None);
        if self.purpose == Purpose::Clone {
            self.tell(RestoreStep::FinishAsNew { key }).await?;
            return self.placed().await;
        }
        loop {
            let now = self.latest_tables().await?;
            let replaced = now.replaced_by(key);
            if now.staged_by(key).next().is_none()
                || sent.replace(replaced.clone()).as_ref() == Some(&replaced)
            {
                return self.placed().await;
            }
            check(&now).map_err(|why| Error::Refused(Refusal::Invalid(why)))?;
            // Before level 3 the catalog can only be told to replace no table, or whichever have the names by then.
            let by_name = if replaced.is_empty() {
                RestoreStep::FinishAsNew { key }
            } else {
                RestoreStep::Finish { key }
            };
            match self.tell(RestoreStep::Replace { key, replaced }).await {
                Err(Error::Refused(it)) if it.is_for_level() => self.tell(by_name).await?,
                other => other?,
            }
        }
    }

    /// Those of the tables that the catalog now has in place, or `None` if it has none.
    pub async fn placed(&self) -> Result<Option<Vec<Table>>, Error> {
        let map = self.admin.latest_map_within(self.map.clone(), self.patience).await?;
        if map.tables.staged_by(self.key).next().is_some() {
            return Err(Error::Invalid(
                "the catalog has lost the last step, as in an `embedps recover`".into(),
            ));
        }
        // Somebody may have dropped one since.
        let placed: Vec<_> = self.tables().filter_map(|table| map.tables.get(table.id)).cloned().collect();
        Ok(Some(placed).filter(|placed| !placed.is_empty()))
    }

    /// Waits until no shard takes a push for the tables that these have replaced, and no replica serves a pull of them.
    pub async fn await_shards(&self, placed: &[Table]) -> Result<(), Error> {
        self.await_version(placed.iter().map(|table| table.version).max().unwrap_or(0)).await?;
        sleep(MAX_STALENESS).await;
        Ok(())
    }

    async fn await_version(&self, tables_version: u64) -> Result<(), Error> {
        let ask =
            |it: Owner| Caller::new(self.admin, it.map, it.shard, self.patience).await_tables(tables_version);
        ask_every_shard(&self.routes, ask).await.map(drop)
    }

    async fn tell(&self, step: RestoreStep) -> Result<(), Error> {
        self.ask_catalog(Op::Restore(step)).await
    }

    async fn ask_catalog(&self, op: Op) -> Result<(), Error> {
        self.admin.ask_catalog(self.map.clone(), op, Instant::now() + self.patience).await.map(drop)
    }
}
