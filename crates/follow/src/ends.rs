//! The two clusters, and which table at the destination may hold the copy of one at the source.
//!
//! A follower overwrites and deletes rows. So it takes only a table that a follower has recorded as its copy, that the user has given
//! up, or that is empty and cannot be trained. A record vouches only for a table that cannot be trained as it is, and a copy that is
//! given a learning rate is a copy no more. And it never takes the table of which its source is a copy. It replaces a whole table only if a follower has made
//! that, or the user has given it up.
//!
//! A command may be run again at any time. So a name gives up a table only until a follower has written under it. From then on the
//! user must also give the table's version, which taking it over changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use embedps_admin::{Admin, Owner};
use embedps_client::Error::{NoSuchTable, Refused, TableRenamed};
use embedps_client::{Client, Config};
use embedps_protocol::copies::{FROZEN, LOCKED_RATE, drafted_name, is_frozen, reserves_draft_name};
use embedps_protocol::{ClusterId, ClusterMap, HistoryId, Level, MAX_STALENESS, Prefix, ShardId, WriterTag};
use embedps_table::{NamedSettings, SettingSet, Storage, Table, TableSpec, Wire, name_hash};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use crate::PATIENCE;
use crate::budget::RoundBudget;
use crate::error::Error;
use crate::orders::Pool;
use crate::record::{self, Note, Record, Source, read_records};

/// Of a table at the destination.
#[derive(PartialEq)]
enum Standing {
    /// It is a follower's, or the user has given it up.
    Copy,
    Empty,
}

/// What the destination has under a table's name.
pub(crate) enum Found {
    Nothing,
    /// It can take the source's rows.
    Fit(Table),
    /// A copy of an earlier table with another definition. It serves until a draft replaces it.
    Outgoing(Table),
}

/// What to follow, and how.
pub struct Options {
    /// The source. A read token is enough.
    pub from: Config,
    /// The destination. A train token is enough.
    pub to: Config,
    /// If there are none, all that the source has now or later.
    pub tables: Vec<String>,
    /// Then only those whose names begin with this.
    pub prefix: Option<Prefix>,
    /// Tables at the destination whose rows may be replaced, though no follower has written them.
    pub overwrite: Vec<String>,
    /// The versions that those must have, if a follower has written under their names before.
    pub overwrite_versions: Vec<u64>,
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
    /// The narrower of the user's, and that of the source's token.
    pub(crate) prefix: Option<Prefix>,
    /// All tables' writers share it.
    pub(crate) destination: Client,
    pub(crate) budget: RoundBudget,
    pub(crate) pool: Pool,
    pub(crate) started_at: Instant,
    pub(crate) last_look: tokio::sync::Mutex<LastLook>,
    /// The [tags](record::tag) of the tables that it has taken as copies. They stay so if a `recover` loses their records.
    pub(crate) adopted: Mutex<BTreeSet<u32>>,
    /// Names under which a follower is known to have written, even if the records have been dropped, as they are in a failover.
    pub(crate) used_names: Mutex<BTreeSet<String>>,
    /// A shard has shown a newer map than the follower has.
    pub(crate) source_has_changed: tokio::sync::Notify,
    pub(crate) source_admin: Arc<Admin>,
    pub(crate) destination_admin: Arc<Admin>,
}

impl Ends {
    /// Whether the source's table of this name is followed, if there is one.
    pub(crate) fn follows(&self, name: &str) -> bool {
        let named = &self.options.tables;
        (named.is_empty() || named.iter().any(|it| it == name))
            && self.options.prefix.as_ref().is_none_or(|prefix| prefix.begins(name))
            && self.source_admin.prefix().is_none_or(|prefix| prefix.covers(name))
            && !is_internal(name)
    }

    /// The names of those that are followed.
    pub(crate) fn listed(&self, tables: Vec<Table>) -> Vec<String> {
        tables.into_iter().map(|table| table.name).filter(|name| self.follows(name)).collect()
    }

    /// All tables' rounds are due at the same moments, so that their reads travel together.
    pub(crate) fn next_round(&self, now: Instant) -> Instant {
        let late_ns = (now - self.started_at).as_nanos().checked_rem(self.options.interval.as_nanos());
        now + (self.options.interval - Duration::from_nanos(late_ns.unwrap_or(0) as u64))
    }

    /// The tables to begin with. One that is missing or has an unfit copy is the sign of a mistake, unless it has been
    /// followed from this source before, by its name or as one of all. Then it must not stop the others.
    pub(crate) async fn check(&self) -> Result<Vec<String>, Error> {
        let destination = &self.destination;
        let unfit = |why: String| Err(Error::Unfit(why));
        if self.source.map().cluster == destination.map().cluster {
            return unfit("--from and --to are the same cluster".into());
        }
        self.find_used_names().await?;
        let named = &self.options.tables;
        let mut names =
            if named.is_empty() { self.listed(self.source.tables(PATIENCE).await?) } else { named.clone() };
        names.sort();
        names.dedup();
        if let Some(name) = names.iter().find(|name| is_internal(name)) {
            return unfit(format!("table {name:?} is a follower's own, and cannot be followed"));
        }
        // Side by side, since each waits for a turn of both catalogs.
        let checks = join_all(names.iter().map(|name| async {
            let original = self.source.open_table(name, PATIENCE).await?;
            self.check_direction(destination, &original).await?;
            self.find_copy(destination, &original).await
        }));
        let mut unfit_copies = Vec::new();
        for (name, checked) in names.iter().zip(checks.await) {
            match checked {
                Ok(_) => {}
                Err(
                    error @ (Error::UnfitCopy { .. }
                    | Error::Occupied(_)
                    | Error::Reclaimed { .. }
                    | Error::Trainable(_)
                    | Error::Client(NoSuchTable(_) | TableRenamed { .. })),
                ) => {
                    if !self.has_followed(name).await? {
                        return Err(error);
                    }
                    unfit_copies.extend(Some(error).filter(Error::is_unfit_copy));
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

    async fn has_followed(&self, name: &str) -> Result<bool, Error> {
        let record = first_record(&self.destination, name).await?;
        Ok(record.is_some_and(|it| it.source == self.source.map().cluster)
            || (self.options.tables.is_empty()
                && self.destination.writers(PATIENCE).await?.contains_key(self.name_for_all().as_str())))
    }

    /// The writer's name that a follower of all tables takes once its first check has passed.
    pub(crate) fn name_for_all(&self) -> String {
        let team = self.prefix.as_ref().map(|it| format!("/{:016x}", name_hash(&it.to_string())));
        format!("follow@{}{}", self.source.map().cluster, team.unwrap_or_default())
    }

    /// The source's table, the [origin](Record::origin) for its copy, and what has its name at the destination.
    pub(crate) async fn open(
        &self,
        client: &Client,
        name: &str,
    ) -> Result<(Table, Option<ClusterId>, Found), Error> {
        // Pushes of a task that was ended must not land after anything that this one reads.
        client.settle(PATIENCE).await?;
        let original = self.source.open_table(name, PATIENCE).await?;
        // A record that was acknowledged to another client may take this long to show, at either end.
        sleep(MAX_STALENESS).await;
        // This is what allows it to overwrite and delete rows at the destination.
        let origin = self.check_direction(client, &original).await?;
        let copy = self.find_copy(client, &original).await?;
        if let Found::Fit(table) | Found::Outgoing(table) = &copy {
            self.adopt(table);
        }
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

    pub(crate) fn adopt(&self, copy: &Table) {
        self.adopted.lock().expect("nothing panics under it").insert(record::tag(copy));
        self.used_names.lock().expect("nothing panics under it").insert(copy.name.clone());
    }

    /// Whether the copy's wire rounds pulled rows in a way that neither the source nor `--wire` does.
    pub(crate) fn rounds(&self, original: &Table, copy: &Table) -> bool {
        ![Wire::Float32, original.spec.wire, self.options.wire].contains(&copy.spec.wire)
    }

    /// Gives a copy that [rounds](Self::rounds) the wire that its source has been altered to, if the token allows that.
    pub(crate) async fn pass_on_wire(
        &self,
        client: &Client,
        original: &Table,
        copy: Table,
    ) -> Result<Table, Error> {
        if !(original.spec.altered.wire && self.rounds(original, &copy)) {
            return Ok(copy);
        }
        let alteration = NamedSettings { settings: SettingSet::named(&["wire"]), model: original.spec };
        client.tables(PATIENCE).await?;
        let before = client.map();
        match client.alter_table(&copy, alteration, PATIENCE).await {
            Ok(altered) => {
                // This may have changed its tag. It is still the same copy if there was no other change.
                if before.tables.get(copy.id) == Some(&copy) && altered.version == before.tables.version + 1 {
                    self.adopt(&altered);
                }
                // Somebody else may have changed it at the same time, so it must be checked again.
                Err(Error::Changed(copy.name))
            }
            Err(Refused(_)) => Ok(copy),
            Err(error) => Err(error.into()),
        }
    }

    async fn find_copy(&self, destination: &Client, original: &Table) -> Result<Found, Error> {
        let (name, TableSpec { dim, init, seed, storage, .. }) = (&original.name, original.spec);
        let copy = match destination.open_table(name, PATIENCE).await {
            Err(NoSuchTable(_)) => return Ok(Found::Nothing),
            other => other?,
        };
        // The way out changes the table's version, so this comes before the advice to name that.
        if can_be_trained(&copy) && self.options.overwrite.contains(name) {
            self.map_to_lock(&copy).await?;
        }
        // Before the flaws, since the advice on one is to drop the table.
        let standing = self.standing(destination, &copy).await?;
        // The operator may mend a wire that was altered, but one that suited an earlier source is a flaw.
        let is_wire_altered = original.spec.altered.union(copy.spec.altered).wire
            && !self.was_of_another(destination, original, &copy).await?;
        let unfit = |flaw| Err(Error::UnfitCopy { table: name.clone(), flaw });
        let flaw = if copy.spec.dim != dim {
            "has another dim"
        } else if copy.spec.init != init || (copy.spec.seed != seed && init != embedps_table::Init::Zeros) {
            "has another init or seed, so that IDs without a row would read differently"
        } else if self.options.storage.is_some_and(|storage| storage != copy.spec.storage) {
            "has another storage than --storage"
        } else if ![Storage::Float32, self.options.storage.unwrap_or(storage)].contains(&copy.spec.storage) {
            "would round the rows, since its storage has fewer bits than at --from and --storage does not ask for that"
        } else if self.rounds(original, &copy) && !is_wire_altered {
            "would round the rows that are pulled, since it has another wire than at --from and --wire does not ask for that"
        } else if copy.spec.expire_after_s.is_some() {
            return unfit("lets rows expire by itself");
        } else if copy.spec.capacity.is_some() {
            return unfit("evicts rows by itself");
        } else if standing == Standing::Empty && copy.present_spec().optimizer != FROZEN {
            // A job that has only just begun has yet to push its first row.
            return Err(self.refusal(&copy, &self.records_of(destination, &copy).await?));
        } else {
            return Ok(Found::Fit(copy));
        };
        let is_given_up = self.options.overwrite.contains(name) && is_frozen(&copy);
        let is_ours = reserves_draft_name(&copy)
            && is_frozen(&copy)
            && first_record(destination, name)
                .await?
                .is_some_and(|it| it.source == self.source.map().cluster);
        if standing == Standing::Copy && (is_ours || is_given_up) {
            return Ok(Found::Outgoing(copy));
        }
        unfit(flaw)
    }

    /// Whether the copy was made of an earlier table of that name, or a follower has begun to replace it.
    async fn was_of_another(
        &self,
        destination: &Client,
        original: &Table,
        copy: &Table,
    ) -> Result<bool, Error> {
        let noted = Source::read(destination, self.source.map().cluster, &copy.name).await?;
        let outgoing = read_records(destination, &[Note::Outgoing.id(&copy.name)]).await?[0];
        Ok(noted.is_some_and(|it| it.origin != original.origin) || outgoing.is_some_and(|it| it.is_of(copy)))
    }

    /// Fails if the table has rows of its own.
    async fn standing(&self, destination: &Client, table: &Table) -> Result<Standing, Error> {
        let is_adopted = self.adopted.lock().expect("nothing panics under it").contains(&record::tag(table));
        if is_adopted || self.may_overwrite(table, &self.records_of(destination, table).await?) {
            return Ok(Standing::Copy);
        }
        if !self.has_rows(destination, table).await? {
            return Ok(Standing::Empty);
        }
        // The rows may be those of a follower that has just begun, whose record did not show yet.
        sleep(MAX_STALENESS).await;
        destination.tables(PATIENCE).await?;
        let records = self.records_of(destination, table).await?;
        if self.may_overwrite(table, &records) {
            Ok(Standing::Copy)
        } else {
            Err(self.refusal(table, &records))
        }
    }

    /// Any of the records will do, since a shard of the destination may have lost its own.
    fn may_overwrite(&self, table: &Table, records: &[Record]) -> bool {
        let Options { overwrite, overwrite_versions, .. } = &self.options;
        let is_meant = !self.was_followed(table, records) || overwrite_versions.contains(&table.version);
        let vouches = |record: &Record| record.is_of(table) || table.rate == LOCKED_RATE;
        (!can_be_trained(table) && records.iter().any(vouches))
            || (overwrite.contains(&table.name) && is_meant)
    }

    fn was_followed(&self, table: &Table, records: &[Record]) -> bool {
        let is_used = self.used_names.lock().expect("nothing panics under it").contains(&table.name);
        is_used || !records.is_empty() || reserves_draft_name(table)
    }

    /// For a table that may have been trained.
    fn refusal(&self, table: &Table, records: &[Record]) -> Error {
        if self.was_followed(table, records) {
            return Error::Reclaimed { table: table.name.clone(), version: table.version };
        }
        Error::Occupied(table.name.clone())
    }

    /// Finds the names of `--overwrite` that earlier followers have used. Call it before this one takes any writer's name.
    async fn find_used_names(&self) -> Result<(), Error> {
        if self.options.overwrite.is_empty() {
            return Ok(());
        }
        let writers = self.destination.writers(PATIENCE).await?;
        let is_used = |name: &&String| writers.contains_key(WriterTag::name_of_follower(name).as_str());
        let used = self.options.overwrite.iter().filter(is_used).cloned();
        self.used_names.lock().expect("nothing panics under it").extend(used);
        Ok(())
    }

    /// Those under its name.
    async fn records_of(&self, destination: &Client, table: &Table) -> Result<Vec<Record>, Error> {
        let shards = (0..self.source.map().shards.len() as u32).map(|shard| Record::id(&table.name, shard));
        let ids = Vec::from_iter(shards.chain([Note::Outgoing.id(&table.name)]));
        Ok(read_records(destination, &ids).await?.into_iter().flatten().collect())
    }

    /// Gives a copy that could be trained as it is the [`LOCKED_RATE`], and then fails, so that the copy is judged anew.
    /// A record under its name must have been saved.
    pub(crate) async fn lock_rate(&self, copy: &Table) -> Result<(), Error> {
        if is_frozen(copy) || copy.rate == LOCKED_RATE {
            return Ok(());
        }
        let Some(map) = self.map_to_lock(copy).await? else { return Ok(()) };
        tracing::info!(
            "table {:?} at --to had the learning rate {}, and now takes no gradients until it is given one",
            copy.name,
            copy.rate.lr
        );
        self.destination_admin.set_rate_of_version(map, copy, LOCKED_RATE).await?;
        Err(Error::Changed(copy.name.clone()))
    }

    /// The destination's map, if its level can lock a rate. Otherwise it fails unless the copy's rate is 0 already.
    async fn map_to_lock(&self, copy: &Table) -> Result<Option<Arc<ClusterMap>>, Error> {
        let map = Box::pin(self.destination_map()).await?;
        // An earlier release would apply the gradients at the locked rate, and so train nothing in silence.
        match map.level >= Level::FOURTH {
            false if can_be_trained(copy) => Err(Error::Trainable(copy.name.clone())),
            can_lock => Ok(can_lock.then_some(map)),
        }
    }

    /// The whole and the latest.
    pub(crate) async fn destination_map(&self) -> Result<Arc<ClusterMap>, Error> {
        Ok(self.destination_admin.latest_map_behind(&self.destination.map(), PATIENCE).await?)
    }

    async fn has_rows(&self, destination: &Client, table: &Table) -> Result<bool, Error> {
        let (_turn, map) = (self.budget.starts.acquire().await, destination.map());
        for owner in Owner::all(&map) {
            let mut pages = self.destination_admin.pages(owner, None, std::slice::from_ref(table), PATIENCE);
            while let Some(run) = pages.next().await? {
                if run.pages().iter().any(|(_, page)| !page.rows.ids.is_empty()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// Whether gradients would move its rows without any change that a follower sees.
fn can_be_trained(table: &Table) -> bool {
    table.rate.lr != 0.0 && table.rate != LOCKED_RATE
}

async fn first_record(client: &Client, name: &str) -> Result<Option<Record>, Error> {
    Ok(read_records(client, &[Record::id(name, 0)]).await?[0])
}

/// Whether it is the name of the followers' records, or of a draft.
fn is_internal(name: &str) -> bool {
    name == record::TABLE || drafted_name(name).is_some()
}

pub(crate) async fn connect(option: &str, config: &Config) -> Result<Client, Error> {
    let connected = Client::connect(config.clone(), PATIENCE).await;
    connected.map_err(|error| Error::Unfit(format!("{option}: {error}")))
}

/// At the destination's histories. One look serves all tables that were waiting when it began.
#[derive(Default)]
pub(crate) struct LastLook {
    pub(crate) result: Option<(Instant, u64)>,
    /// The map does not name a shard's history until `recover` has begun another. These are the ones that the shards first told.
    pub(crate) first_histories: BTreeMap<ShardId, HistoryId>,
}
