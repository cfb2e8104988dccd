//! A series of snapshots in one folder, of which only the newest are kept.
//!
//! A snapshot's subfolder is *marked* by a file beside it, before anything is written there. The mark names the cluster, the
//! choice of tables and the [`Schedule`]. A series deletes only in subfolders with its own mark, only the files that a snapshot has, and only those older
//! than a snapshot that it has just written and read back. So the newest good one stays, also if two runs overlap or a clock jumps.
//! So does the newest one of each table that is gone.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use crate::finished::Finished;
use crate::folder::Folder;
use crate::import::check_listed;
use crate::job::{Job, Part};
use crate::manifest::{CLAIM_NAME, sha256};
use crate::notes::Notes;
use crate::snapshot::{Moment, snapshot};

const MARK_PREFIX: &str = "_series-";
const MARK_TEXT: &str = "`embedps snapshot --keep` will delete the snapshot that this file is named for. To keep it, delete this file.\n";

/// Which snapshots of the same tables form one series.
pub struct Schedule {
    /// If there is one, it alone tells the series, so that the other fields can change.
    pub name: Option<String>,
    /// How many stay.
    pub keep: usize,
    /// Unless something else starts each run.
    pub period: Option<Duration>,
}

/// Writes a snapshot into a new subfolder of the job's location, and deletes all but the newest of its series. Says what it
/// has done. After the inner error the snapshot is there.
pub async fn snapshot_in_series(
    job: &Job<'_>,
    mut names: Option<Vec<String>>,
    notes: Notes,
    schedule: &Schedule,
) -> Result<Result<String>> {
    names.iter_mut().for_each(|names| names.sort());
    // What "all tables" are depends on the token.
    let series = (job.client.map().cluster, &names, job.admin.prefix().filter(|_| names.is_none()));
    let series = (series, schedule.name.as_ref().ok_or((schedule.keep, schedule.period)));
    let folder = Folder::open(job.location, job.patience)?;
    let mark_prefix = format!("{MARK_PREFIX}{:.16}-", sha256(&*serde_json::to_vec(&series)?)?);
    // Its end keeps it apart from any folder that anybody else has made.
    let time = humantime::format_rfc3339_millis(SystemTime::now()).to_string().replace(':', "");
    let name = format!("{time}-{:08x}", embedps_net::random() as u32);
    let (location, mark) = (folder.subfolder(&name)?.location, format!("{mark_prefix}{name}"));
    folder.create(&mark, MARK_TEXT.into()).await?;
    let writing = async {
        let said = snapshot(&Job { location: &location, ..*job }, Moment::Now(names, notes), || ()).await?;
        let written = Finished::open(&location, job.patience).await?;
        let checked = check_listed(&written.folder, &written.sources(|_| true, |_| true).concat()).await;
        checked.with_context(|| format!("the snapshot in {location} cannot be read back"))?;
        anyhow::Ok((said, table_names(&written)))
    };
    let (said, mut saved) = match writing.await {
        Ok(written) => written,
        Err(error) => {
            // It may be what fills the disk, and must not count as one to keep.
            let _ = delete(&folder, &name, &mark).await;
            return Err(error);
        }
    };

    let pruning = async {
        let (mut kept, mut deleted, mut doubt) = (1, 0, Ok(()));
        let files = folder.list().await?;
        let others =
            files.keys().filter(|it| it.starts_with(MARK_PREFIX) && !it.starts_with(&mark_prefix)).count();
        for older in files.keys().rev().filter(|other| **other < mark) {
            let Some(name) = older.strip_prefix(&mark_prefix).filter(|it| it.len() == name.len()) else {
                continue;
            };
            let subfolder = folder.subfolder(name)?;
            // Somebody has moved it elsewhere, which is not this series' to delete in.
            if subfolder.is_link() {
                continue;
            }
            // One that cannot be read now is neither counted nor deleted.
            let held = tables_in(job, &subfolder).await;
            let Ok(held) =
                held.map_err(|error| doubt = Err(error.context(format!("delete {name} if it is damaged"))))
            else {
                continue;
            };
            if !held.is_empty() && (kept < schedule.keep || !held.is_subset(&saved)) {
                saved.extend(held);
                kept += 1;
            } else {
                delete(&folder, name, older).await?;
                deleted += 1;
            }
        }
        let rest = if others > 0 { format!(" Left {others} of other series.") } else { String::new() };
        doubt.map(|()| format!("{said} Deleted {deleted} older ones.{rest}"))
    };
    Ok(pruning.await.with_context(|| format!("{location} is written, but older snapshots are left")))
}

/// An unfinished snapshot has none.
async fn tables_in(job: &Job<'_>, folder: &Folder) -> Result<BTreeSet<String>> {
    if !folder.has(&Part::WHOLE.manifest_name()).await? {
        return Ok(BTreeSet::new());
    }
    Ok(table_names(&Finished::open(&folder.location, job.patience).await?))
}

fn table_names(snapshot: &Finished) -> BTreeSet<String> {
    snapshot.whole_tables().map(|it| it.table.clone()).collect()
}

/// The manifest goes first, so that what an interruption leaves is no snapshot. The mark goes last, so that the next run ends the work.
async fn delete(parent: &Folder, name: &str, mark: &str) -> Result<()> {
    let (folder, part) = (parent.subfolder(name)?, Part::WHOLE);
    folder.delete(&part.manifest_name()).await?;
    folder
        .delete_all(|file| {
            part.has_rows_in(file) || file.starts_with(&part.draft_prefix()) || file == CLAIM_NAME
        })
        .await?;
    folder.remove_if_empty();
    parent.delete(mark).await
}
