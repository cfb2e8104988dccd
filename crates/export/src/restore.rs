//! Loads a snapshot into staged tables, and then has the catalog put them all in place with one change.
//!
//! Until that change nothing that a client can see is touched, so whatever fails before it has changed nothing.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use embedps_admin::{Error as AdminError, MAKE_ROOM, Staged};
use embedps_client::{Error, Outcome};
use embedps_protocol::{Refusal, ShardId, WriterState};
use embedps_table::Table;
use futures_util::future::{Either, select};
use tokio::time::sleep;

use crate::columns::Widths;
use crate::folder::Folder;
use crate::job::Job;
use crate::load::{Source, load};
use crate::manifest::{Listed, Manifest};
use crate::notes::Notes;
use crate::positions::{Disputes, ShardPositions};
use crate::reader::{ColumnNames, Layout};
use crate::subject::{Described, Snapshot};

/// How the error of a restore that has changed nothing begins, also if it could not connect.
pub const NOTHING_RESTORED: &str = "nothing was restored";
const IN_DOUBT: &str = "the tables may or may not be restored; run it again";
/// For a caller that has no job: the default of the commands.
const MANIFEST_PATIENCE: Duration = Duration::from_secs(120);
const SHARD_WATCH_PERIOD: Duration = Duration::from_millis(200);
/// A few of a node's ticks, at each of which it measures its rows.
const MEASURING_TIME: Duration = Duration::from_millis(100);

/// What a restore has done.
pub struct Restored {
    /// The JSON that the snapshot was given.
    pub metadata: String,
    /// As they now are.
    pub tables: Vec<Table>,
    /// In all tables.
    pub rows: u64,
    /// One for each writer that cannot go on.
    pub warnings: Vec<String>,
}

/// Replaces the named tables, or all that the snapshot holds. The job's client must have no other work, and its part is ignored.
pub async fn restore(job: &Job<'_>, names: Option<&[String]>) -> Result<Restored> {
    let folder = Folder::open(job.location, job.patience).context(NOTHING_RESTORED)?;
    let parts = read_parts(&folder).await.context(NOTHING_RESTORED)?;
    let Snapshot { notes, tables, .. } = &parts[0].about;
    let tables = choose_tables(tables, names).context(NOTHING_RESTORED)?;
    let mut positions = ShardPositions::merge(parts.iter().map(|part| &part.about.writers));
    positions.keep_tables(&tables.iter().map(|it| &*it.table).collect());
    let mut disputes = Disputes::new();
    if !parts[0].source.starts_with(&format!("{}/", job.client.map().cluster)) {
        disputes = positions.keep_only_agreed();
    }
    let tables = tables.iter().map(|it| (it.table.clone(), it.definition, it.rate())).collect();
    let mut staged =
        job.admin.stage(job.client.map(), tables, job.patience).await.context(NOTHING_RESTORED)?;

    let loading = async {
        match select(pin!(load_all(job, &folder, &parts, &positions, &staged)), pin!(staged.keep())).await {
            Either::Left((loaded, _)) => loaded,
            Either::Right((never, _)) => match never {},
        }
    };
    let (rows, unlisted) = match loading.await {
        Ok(loaded) => loaded,
        Err(error) => {
            staged.abandon().await;
            return Err(error).context(NOTHING_RESTORED);
        }
    };
    let placed = staged.finish().await.context(IN_DOUBT)?;
    let Some(tables) = placed else {
        bail!("{NOTHING_RESTORED}: {}", given_up());
    };
    let waiting = staged.await_shards(&tables).await;
    waiting.context("the tables are restored, but a shard has yet to hear of that")?;
    // A shard can be recovered between its last answer and the catalog's change, and no rule of the catalog could see that.
    staged.check_histories().await.context("the tables are in place, but may not be whole; run it again")?;
    // The catalog can be recovered too, and the shards then confirm a map that lacks the change.
    let still = staged.placed().await.context(IN_DOUBT)?;
    ensure!(still.is_some(), "the tables were put in place, but have since been dropped, replaced or lost");
    let warnings = positions.warnings(&disputes, &unlisted);
    Ok(Restored { metadata: notes.metadata.clone(), tables, rows, warnings })
}

/// Those of a snapshot whose parts are all there, and the names of its tables.
pub async fn snapshot_notes(location: &str) -> Result<(Notes, Vec<String>)> {
    let Snapshot { notes, tables, .. } =
        read_parts(&Folder::open(location, MANIFEST_PATIENCE)?).await?.remove(0).about;
    Ok((notes, tables.into_iter().map(|it| it.table).collect()))
}

/// At least one.
pub(crate) async fn read_parts(folder: &Folder) -> Result<Vec<Manifest<Snapshot>>> {
    let parts = Manifest::<Snapshot>::read_all(folder, &folder.list().await?).await?;
    let Some(first) = parts.first() else { bail!("there is no finished snapshot at {}", folder.location) };
    ensure!(
        parts.iter().all(|part| part.about.notes.is_like(&first.about.notes)),
        "the parts in {} have different metadata, so they are not of one snapshot",
        folder.location
    );
    ensure!(!first.about.tables.is_empty(), "the snapshot has no table");
    Ok(parts)
}

fn choose_tables<'a>(held: &'a [Described], names: Option<&[String]>) -> Result<Vec<&'a Described>> {
    let Some(names) = names else { return Ok(held.iter().collect()) };
    ensure!(!names.is_empty(), "the list of tables is empty; leave it out to restore all");
    if let Some(name) = names.iter().find(|name| held.iter().all(|it| it.table != **name)) {
        let held: Vec<_> = held.iter().map(|it| format!("{:?}", it.table)).collect();
        bail!("the snapshot has no table {name:?}; it holds {}", embedps_client::abridge(&held));
    }
    Ok(held.iter().filter(|it| names.contains(&it.table)).collect())
}

pub(crate) fn files_of<'a>(
    parts: &'a [Manifest<Snapshot>],
    table: &'a str,
) -> impl Iterator<Item = &'a Listed> {
    parts.iter().flat_map(|part| &part.files).filter(move |file| file.table.as_deref() == Some(table))
}

/// Returns the number of rows, and the names of the tables for whose writers there was no room.
async fn load_all(
    job: &Job<'_>,
    folder: &Folder,
    parts: &[Manifest<Snapshot>],
    positions: &ShardPositions,
    staged: &Staged<'_>,
) -> Result<(u64, Vec<String>)> {
    let rows =
        |table: &Table| files_of(parts, &table.name).fold(0, |sum, file| file.rows.saturating_add(sum));
    let bytes = |table: &Table| rows(table).saturating_mul(table.spec.least_row_memory_bytes());
    let reserved_bytes = staged.tables().map(|table| staged.newly_reserved_bytes(table, rows(table))).sum();
    // Each shard keeps all writers.
    let writer_bytes = WriterState::room_bytes_of(&positions.of(ShardId(0), staged.tables()))
        * job.client.map().shards.len();
    // Only now, because staging has freed what an earlier restore had loaded. It refuses only what cannot fit.
    let row_bytes = staged.tables().map(bytes).fold(reserved_bytes, u64::saturating_add);
    let has_memory = match check_room(staged, row_bytes.saturating_add(writer_bytes as u64)).await {
        Ok(()) => true,
        Err(error) if writer_bytes > 0 && matches!(error.downcast_ref(), Some(AdminError::Invalid(_))) => {
            check_room(staged, row_bytes).await?;
            false
        }
        Err(error) => return Err(error),
    };
    let unlisted = staged.set_positions(|shard| positions.of(shard, staged.tables()), has_memory).await?;
    let mut all_rows = 0;
    for table in staged.tables() {
        let sources: Vec<_> = files_of(parts, &table.name).map(Source::listed).collect();
        let rows = files_of(parts, &table.name).map(|file| file.rows).sum();
        let layout = Layout { names: ColumnNames::default(), widths: Widths::whole(&table.spec) };
        load(job, folder, &sources, table, &layout, rows).await.map_err(explain)?;
        all_rows += rows;
    }
    // The last rows may have filled a node, which would refuse everybody's pushes once they are in place.
    sleep(MEASURING_TIME).await;
    check_room(staged, reserved_bytes).await?;
    staged.check_histories().await?;
    Ok((all_rows, staged.tables().filter(|it| unlisted.contains(&it.id)).map(|it| it.name.clone()).collect()))
}

/// A push's own error would not say what has happened to the restore, or what to do.
fn explain(error: anyhow::Error) -> anyhow::Error {
    let refusals: Vec<_> = match error.downcast_ref() {
        Some(Error::Push(reports)) => {
            reports.iter().flat_map(|it| &it.shards).map(|(_, outcome)| outcome).collect()
        }
        Some(Error::TableDropped(_)) => return error.context(given_up()),
        _ => return error,
    };
    if refusals.contains(&&Outcome::Refused(Refusal::OutOfMemory)) {
        anyhow!("a node has no room for the snapshot's rows beside its own; {MAKE_ROOM}")
    } else if refusals.contains(&&Outcome::Refused(Refusal::OutOfDisk)) {
        anyhow!(
            "the disks have no room for the snapshot's rows; drop the old tables first, free some space or add nodes"
        )
    } else if refusals.iter().any(|it| matches!(it, Outcome::Refused(Refusal::TableDropped(_)))) {
        error.context(given_up())
    } else {
        error
    }
}

fn given_up() -> String {
    format!(
        "another restore has begun, the catalog did not hear from this one for too long, or a node needed the memory (then {MAKE_ROOM})"
    )
}

/// That waits for nodes that hang. The shards are asked meanwhile, so that the wait counts towards their timeout.
async fn check_room(staged: &Staged<'_>, bytes: u64) -> Result<()> {
    let mut room = pin!(staged.check_room(bytes));
    loop {
        match select(room, pin!(sleep(SHARD_WATCH_PERIOD))).await {
            Either::Left((result, _)) => return Ok(result?),
            Either::Right(((), pending)) => room = pending,
        }
        match select(room, pin!(staged.check_histories())).await {
            Either::Left((result, asking)) => return Ok(asking.await.and(result)?),
            Either::Right((result, pending)) => room = result.map(|()| pending)?,
        }
    }
}

#[cfg(test)]
mod tests {
    use embedps_table::{Init, Optimizer, TableSpec};

    use super::*;
    use crate::job::Part;

    async fn is_one_snapshot(metadata: [&str; 2]) -> bool {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        for (index, metadata) in (0..).zip(metadata) {
            let definition = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
            let tables = vec![Described { table: "t".into(), definition, lr: 1.0, lr_is_chosen: false }];
            let about = Snapshot {
                notes: Notes { metadata: metadata.into(), dense: None },
                tables,
                writers: ShardPositions::default(),
            };
            let part = Part { index, count: 2 };
            let manifest = Manifest::new("source".into(), about, part, Vec::new());
            folder.create(&part.manifest_name(), manifest.encode().unwrap()).await.unwrap();
        }
        read_parts(&folder).await.is_ok()
    }

    #[tokio::test]
    async fn parts_with_different_notes_are_not_one_snapshot() {
        assert!(is_one_snapshot(["1", "1"]).await);
        assert!(!is_one_snapshot(["1", "2"]).await, "they are taken for one");
    }
}
