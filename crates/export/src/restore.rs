//! Loads a snapshot into staged tables, and then has the catalog put them all in place with one change.
//!
//! Until that change nothing that a client can see is touched, so whatever fails before it has changed nothing.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use embedps_admin::Purpose;
use embedps_protocol::WorkerMap;
use embedps_table::{Table, TableId, TableSet, TableSpec};
use indicatif::ProgressBar;

use crate::columns::Widths;
use crate::finished::Finished;
use crate::job::{Job, Part, progress_bar};
use crate::ledger::run_part;
use crate::load::{Source, Targets};
use crate::notes::Notes;
use crate::reader::ColumnNames;
use crate::series::{open_chosen, open_named};
use crate::snapshot::{MAX_SEPARATE_TABLES, Written};
use crate::staging::{Filler, Staging, beside};
use crate::subject::Described;

/// How the error of a restore that has changed nothing begins, also if it could not connect.
pub const NOTHING_RESTORED: &str = "nothing was restored";
/// For a caller that has no job: the default of the commands.
const MANIFEST_PATIENCE: Duration = Duration::from_secs(120);

/// What a restore has done.
pub struct Restored {
    /// The JSON that the snapshot was given.
    pub metadata: String,
    /// Of the snapshot, which may have been chosen from a series.
    pub location: String,
    /// As they now are.
    pub tables: Vec<Table>,
    /// In all tables.
    pub rows: u64,
    /// About writers that cannot go on, and tables that are not as the caller may expect.
    pub warnings: Vec<String>,
}

/// What a restore may be told.
#[derive(Default)]
pub struct RestoreOptions {
    /// Those to replace, if not all that the snapshot holds.
    pub tables: Option<Vec<String>>,
    /// Those of them that stand for the tables which have these names now, and so must get no other table's rows.
    /// With each comes whether it is known to have had another name.
    pub objects: BTreeMap<String, bool>,
    /// Names, each with the [origin](Table::origin) of the only table that the restore may replace under it.
    pub origins: Vec<(String, TableId)>,
    /// If there is no room for both, the old tables are dropped once every file has been read and found sound. It is off by default
    /// because their pulls and pushes fail until the restore ends, and a failure then leaves neither. See journal 2162.
    pub drop_first: bool,
    /// It goes before the name of each table and writer. The tables that the rows were taken from then stay as they are.
    pub prefix: String,
    /// Whether a table that has one of the prefixed names is replaced even if it has rows.
    pub replace: bool,
    /// If the location holds a series, the newest snapshot is taken that is no later than this.
    pub at: Option<SystemTime>,
}

impl RestoreOptions {
    /// Whether it replaces only empty tables. With a prefix, the caller has not named the tables that are in the way.
    fn spares_rows(&self) -> bool {
        !self.prefix.is_empty() && !self.replace
    }

    /// What a table of the snapshot is to be called.
    fn name_of(&self, held: &Described) -> String {
        format!("{}{}", self.prefix, held.table)
    }

    /// Fails if a prefix leads back to one of the `chosen` tables, by its name then or now.
    fn check_prefix(&self, snapshot: &Finished, chosen: &[&Described], map: &WorkerMap) -> Result<()> {
        let origins = snapshot.origins(map.cluster);
        let names = BTreeSet::from_iter(chosen.iter().map(|it| &it.table));
        let sources = BTreeSet::from_iter(names.iter().filter_map(|name| origins.get(name)));
        for name in chosen.iter().filter(|_| !self.prefix.is_empty()).map(|it| self.name_of(it)) {
            ensure!(
                !names.contains(&name)
                    && map.tables.named(&name).is_none_or(|it| !sources.contains(&it.origin)),
                "the prefix would replace table {name:?}, which the rows come from; choose another prefix, or name the tables to restore"
            );
        }
        Ok(())
    }

    /// A table that has been dropped is still put back, unless another has taken its name.
    fn check_origins(&self, tables: &TableSet) -> Result<()> {
        let names = BTreeMap::from_iter(tables.visible().map(|table| (table.origin, &table.name)));
        let holders = BTreeMap::from_iter(tables.visible().map(|table| (&table.name, table.origin)));
        for (name, origin) in &self.origins {
            match holders.get(name) {
                Some(holder) if holder == origin => {}
                Some(_) => bail!("another table has got the name {name:?} meanwhile"),
                None => ensure!(!names.contains_key(origin), "table {name:?} has been renamed meanwhile"),
            }
        }
        Ok(())
    }
}

struct Restoring<'a> {
    job: &'a Job<'a>,
    snapshot: &'a Finished,
    options: &'a RestoreOptions,
    /// The cluster's tables when the restore began.
    before: &'a TableSet,
    /// The tables in the way that were last found to be empty.
    empty: RefCell<BTreeSet<TableId>>,
}

/// Replaces tables. The job's client must have no other work. One of several parts loads its share, and waits for the others.
pub async fn restore(job: &Job<'_>, options: &RestoreOptions) -> Result<Restored> {
    job.client.tables(job.patience).await.context(NOTHING_RESTORED)?;
    let before = job.client.map();
    options.check_origins(&before.tables).context(NOTHING_RESTORED)?;
    let (snapshot, hold) =
        open_chosen(job, options.at, options.tables.as_deref()).await.context(NOTHING_RESTORED)?;
    let has_dropped = Cell::new(false);
    let restored = beside(Box::pin(load(job, options, &snapshot, &before, &has_dropped)), hold.keep()).await;
    // Once the old tables are dropped, the snapshot must be there for the next try.
    if restored.is_ok() || !has_dropped.get() {
        hold.release().await;
    }
    restored
}

async fn load(
    job: &Job<'_>,
    options: &RestoreOptions,
    snapshot: &Finished,
    before: &WorkerMap,
    has_dropped: &Cell<bool>,
) -> Result<Restored> {
    let chosen = choose_tables(snapshot.whole_tables().collect(), options.tables.as_deref())
        .context(NOTHING_RESTORED)?;
    let objects =
        before.tables.visible().filter_map(|table| Some((table, *options.objects.get(&table.name)?)));
    snapshot.check_identities(before, objects).context(NOTHING_RESTORED)?;
    options.check_prefix(snapshot, &chosen, before).context(NOTHING_RESTORED)?;
    let (prefix, counts) = (&*options.prefix, snapshot.count_rows());
    let rows =
        |table: &Table| table.name.strip_prefix(prefix).and_then(|it| counts.get(it)).copied().unwrap_or(0);
    let positions = snapshot
        .positions_in(chosen.iter().map(|it| &*it.table))
        .prefixed(prefix)
        .context(NOTHING_RESTORED)?;
    let staging = Staging {
        job,
        purpose: Purpose::Restore,
        is_own: prefix.is_empty() && snapshot.had_room_in(before),
        positions: &snapshot.dealer_of(before.cluster, positions),
        rows: &rows,
        lowers_capacity: false,
        evicted: 0.into(),
        has_dropped,
    };
    let tables = chosen.iter().map(|it| (options.name_of(it), it.definition, it.rate())).collect();
    let restoring = Restoring { job, snapshot, options, before: &before.tables, empty: RefCell::default() };
    let (names, first) = (Vec::from_iter(chosen.iter().map(|it| options.name_of(it))), &snapshot.parts[0]);
    restoring.find_empty(|table| names.contains(&table.name)).await.context(NOTHING_RESTORED)?;
    let (tables, mut warnings) = if job.part == Part::WHOLE {
        staging.run(tables, &restoring).await?
    } else {
        let subject = (&first.source, first.part.count, names, options.drop_first);
        run_part(&staging, tables, &serde_json::to_string(&(subject, &first.files))?, &restoring).await?
    };
    warnings.extend(tables.iter().filter_map(|new| undone_alteration(before.tables.named(&new.name)?, new)));
    if options.tables.is_none() {
        warnings.extend(Written::new(&snapshot.folder.location, job.part, &snapshot.parts).warning());
    }
    Ok(Restored {
        metadata: first.about.notes.metadata.clone(),
        location: snapshot.folder.location.clone(),
        rows: tables.iter().map(rows).sum::<u64>().saturating_sub(staging.evicted.get()),
        tables,
        warnings,
    })
}

impl Restoring<'_> {
    /// Fails if a table is in the way, and has rows that are to be spared.
    async fn find_empty(&self, is_in_the_way: impl Fn(&Table) -> bool) -> Result<()> {
        if !self.options.spares_rows() {
            return Ok(());
        }
        for table in self.job.client.tables(self.job.patience).await?.iter().filter(|it| is_in_the_way(it)) {
            ensure!(self.job.usage(table).await?.rows == 0, name_is_taken(table));
            self.empty.borrow_mut().insert(table.id);
        }
        Ok(())
    }

    /// Fails if a table has been renamed into the way of these, or if one of the caller's objects has been renamed at all.
    /// The catalog sees to the former too, but only while they are staged.
    fn check_names(&self, now: &TableSet, tables: &[Table]) -> Result<()> {
        let replaced =
            BTreeMap::from_iter(tables.iter().filter_map(|it| Some((&it.name, now.named(&it.name)?))));
        let matters = |name| replaced.contains_key(name) || self.options.objects.contains_key(name);
        let older = self.before.visible().filter(|old| {
            now.present(old)
                .is_some_and(|new| new.name != old.name && (matters(&old.name) || matters(&new.name)))
        });
        let newer =
            replaced.values().filter(|it| it.origin.0 > self.before.version).flat_map(|it| &it.former_names);
        match older.map(|old| &old.name).chain(newer).next() {
            Some(name) => bail!("table {name:?} has been renamed meanwhile"),
            None => self.options.check_origins(now),
        }
    }

    /// Where the rows go, and this part's files in the groups that are loaded one after another.
    fn work(&self, tables: &[Table], verb: &'static str) -> (Targets, Vec<Vec<Source>>, ProgressBar) {
        let by_name = BTreeMap::from_iter(tables.iter().map(|table| (&table.name, table)));
        let target = |it: &Described| {
            (Widths::whole(&it.definition), by_name.get(&self.options.name_of(it)).copied().cloned())
        };
        let tables = Vec::from_iter(self.snapshot.tables().iter().map(target));
        let mut groups = self.snapshot.sources(|nth| tables[nth].1.is_some(), |_| true);
        // Format 1 has files for each table, however many there are.
        if groups.len() > MAX_SEPARATE_TABLES {
            groups = vec![groups.concat()];
        }
        let mut shares = (0..).map(|nth| self.job.part.takes(nth));
        groups.iter_mut().for_each(|group| group.retain(|_| shares.next() == Some(true)));
        let rows = groups.iter().flatten().filter_map(|source| source.rows).fold(0, u64::saturating_add);
        (
            Targets { names: ColumnNames::default(), tables, spared: BTreeSet::new() },
            groups,
            progress_bar(verb, rows),
        )
    }
}

impl Filler for Restoring<'_> {
    fn may_drop_first(&self) -> bool {
        self.options.drop_first
    }

    async fn look_at_replaced(&self, tables: &[Table]) -> Result<()> {
        self.find_empty(|old| tables.iter().any(|new| new.name == old.name && new.id != old.id)).await
    }

    fn check_replaced(&self, now: &TableSet, tables: &[Table]) -> Result<()> {
        let mut replaced = tables.iter().filter_map(|it| now.named(&it.name));
        match replaced.find(|it| self.options.spares_rows() && !self.empty.borrow().contains(&it.id)) {
            Some(table) => bail!(name_is_taken(table)),
            None => self.check_names(now, tables),
        }
    }

    async fn check(&self, tables: &[Table]) -> Result<()> {
        let (targets, groups, bar) = self.work(tables, "Checking");
        Arc::new(targets).check(self.job, &self.snapshot.folder, &groups.concat(), &bar).await?;
        self.job.client.tables(self.job.patience).await?;
        self.check_names(&self.job.client.map().tables, tables)
    }

    async fn fill(&self, job: &Job<'_>, tables: &[Table], spared: &BTreeSet<TableId>) -> Result<()> {
        let (targets, groups, bar) = self.work(tables, "Restoring");
        let targets = Arc::new(Targets { spared: spared.clone(), ..targets });
        for sources in groups {
            targets.load(job, &self.snapshot.folder, &sources, &bar).await?;
            embedps_net::failpoints::reach("restore: a group of files is saved");
        }
        self.job.client.tables(self.job.patience).await?;
        self.check_names(&self.job.client.map().tables, tables)
    }
}

fn name_is_taken(Table { name, .. }: &Table) -> String {
    format!(
        "table {name:?} is in use, and the prefix would replace it; choose another prefix, or add --replace (replace=True) \
         to give up its rows"
    )
}

/// A job that restores at each start would otherwise lose a limit that an operator has added, and nobody would know.
fn undone_alteration(old: &Table, new: &Table) -> Option<String> {
    let kept = TableSpec { suspended: new.spec.suspended, ..new.spec.with(old.spec.altered, &old.spec) };
    (old.spec.is_like(&new.spec) && kept != new.spec).then(|| {
        format!("table {:?} was altered, and now has the snapshot's definition again; alter it anew if you need that", new.name)
    })
}

/// Those of a snapshot whose parts are all there, and for each of its tables, the definition and that writer's greatest position.
pub async fn snapshot_notes(
    location: &str,
    writer: Option<&str>,
) -> Result<(Notes, BTreeMap<String, (TableSpec, u64)>)> {
    let finished = open_named(location, MANIFEST_PATIENCE).await?;
    let positions = writer.map(|it| finished.positions().furthest(it)).unwrap_or_default();
    let position = |table: &str| positions.get(table).copied().unwrap_or(0);
    let tables = finished.whole_tables().map(|it| (it.table.clone(), (it.definition, position(&it.table))));
    Ok((finished.parts[0].about.notes.clone(), tables.collect()))
}

fn choose_tables<'a>(held: Vec<&'a Described>, names: Option<&[String]>) -> Result<Vec<&'a Described>> {
    let Some(names) = names else { return Ok(held) };
    ensure!(!names.is_empty(), "the list of tables is empty; leave it out to restore all");
    if let Some(name) = names.iter().find(|name| held.iter().all(|it| it.table != **name)) {
        let held: Vec<_> = held.iter().map(|it| format!("{:?}", it.table)).collect();
        bail!("the snapshot has no table {name:?}; it holds {}", embedps_client::abridge(&held));
    }
    Ok(held.into_iter().filter(|it| names.contains(&it.table)).collect())
}
