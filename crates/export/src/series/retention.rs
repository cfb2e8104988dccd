//! Which snapshots in a folder are of one series, and which of them may be deleted.
//!
//! A snapshot's subfolder is *marked* by a file beside it, before anything is written there. The mark names the cluster, the
//! choice of tables and the schedule. A series deletes only in subfolders with its own mark, only the files that a snapshot has, and only those older
//! than a snapshot that it has just written and read back. So the newest good one stays, also if two runs overlap or a clock jumps.
//! So does the newest one of each table that is gone.
//!
//! An incremental snapshot also leaves a *need* there, which names its parent and lasts as long as it does. So a parent stays
//! whether its child is unfinished, unreadable just now, or has lost its mark to be kept for good.
//!
//! If the clock is set back, a snapshot can have a later name than one that was taken after it. That one then notes it as *overtaken*.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use super::names::time_of;
use crate::finished::Finished;
use crate::folder::Folder;
use crate::manifest::{are_all_parts_in, is_manifest, is_of_a_part};

const MARK_PREFIX: &str = "_series-";
const MARK_TEXT: &str = "`embedps snapshot --keep` will delete the snapshot that this file is named for. To keep it, delete this file.\n";
const NEED_PREFIX: &str = "_chain-";
const NEED_INFIX: &str = "-needs-";
const NEED_TEXT: &str =
    "While this file is here, `embedps snapshot --keep` leaves the second snapshot that it is named for.\n";
const OVERTAKEN_PREFIX: &str = "_overtaken-";
const OVERTAKEN_TEXT: &str = "The clock has been set back, so a snapshot with an earlier name is newer than the one that this file is named for.\n";

/// Those of one series.
pub(super) struct Marks {
    folder: Folder,
    mark_prefix: String,
    need_prefix: String,
}

/// The series and the snapshot that a file marks.
pub(super) fn marked_by(file: &str) -> Option<(&str, &str)> {
    file.strip_prefix(MARK_PREFIX)?.split_once('-').filter(|(_, name)| time_of(name).is_some())
}

/// Whether these files of a series' folder say that a snapshot with an earlier name was taken after this one.
pub(super) fn is_overtaken(files: &BTreeMap<String, u64>, name: &str) -> bool {
    files.contains_key(&overtaken(name))
}

fn overtaken(name: &str) -> String {
    format!("{OVERTAKEN_PREFIX}{name}")
}

impl Marks {
    pub(super) fn new(folder: &Folder, series: &str) -> Self {
        let [mark_prefix, need_prefix] = [MARK_PREFIX, NEED_PREFIX].map(|it| format!("{it}{series}-"));
        Self { folder: folder.clone(), mark_prefix, need_prefix }
    }

    pub(super) async fn add(&self, name: &str) -> Result<()> {
        self.folder.create(&self.mark(name), MARK_TEXT.into()).await.map(drop)
    }

    pub(super) async fn add_need(&self, child: &str, parent: &str) -> Result<()> {
        self.folder.create(&self.need(child, parent), NEED_TEXT.into()).await.map(drop)
    }

    /// `earlier` were there before the cut of the `newest`, which is complete.
    pub(super) async fn note_overtaken(&self, earlier: &[String], newest: &str) -> Result<()> {
        for name in earlier.iter().filter(|name| name.as_str() > newest) {
            if !self.folder.has(&overtaken(name)).await? {
                self.folder.create(&overtaken(name), OVERTAKEN_TEXT.into()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn has(&self, name: &str) -> Result<bool> {
        self.folder.has(&self.mark(name)).await
    }

    /// The names of its snapshots, the newest first. Those that were overtaken come last.
    pub(super) async fn list(&self) -> Result<Vec<String>> {
        let files = self.folder.list().await?;
        let mut names = Vec::from_iter(self.marked(&files).map(String::from));
        names.sort_by_cached_key(|name| is_overtaken(&files, name));
        Ok(names)
    }

    /// An unfinished snapshot has none.
    pub(super) async fn tables_in(&self, name: &str) -> Result<BTreeSet<String>> {
        let folder = self.folder.subfolder(name)?;
        let present = folder.list().await?;
        if !are_all_parts_in(&present) {
            return Ok(BTreeSet::new());
        }
        Ok(Finished::listed(folder, &present).await?.table_names())
    }

    /// The mark goes last, so that the next run ends the work. That run also deletes its need.
    pub(super) async fn delete(&self, name: &str) -> Result<()> {
        delete_snapshot(&self.folder.subfolder(name)?).await?;
        self.folder.delete(&overtaken(name)).await?;
        self.folder.delete(&self.mark(name)).await
    }

    /// Deletes those before the `newest`, which has `saved` these tables, that are unfinished or not to be kept. Says what it has done.
    pub(super) async fn prune(
        &self,
        newest: &str,
        mut saved: BTreeSet<String>,
        keep: Option<usize>,
    ) -> Result<String> {
        let (files, mut kept, mut deleted, mut doubt) = (self.folder.list().await?, 1, 0, Ok(()));
        let needs = files.keys().filter_map(|it| it.strip_prefix(&self.need_prefix)?.split_once(NEED_INFIX));
        let (mut parents, mut children) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
        for (child, parent) in needs {
            if files.contains_key(&self.mark(child)) || !self.is_gone(child).await? {
                parents.insert(child, parent);
                *children.entry(parent).or_default() += 1;
            } else {
                self.folder.delete(&self.need(child, parent)).await?;
            }
        }
        for name in self.marked(&files).filter(|name| *name < newest) {
            // Somebody has moved it elsewhere, which is not this series' to delete in.
            if self.folder.subfolder(name)?.is_link() {
                continue;
            }
            // One that cannot be read now is neither counted nor deleted.
            let held = self.tables_in(name).await;
            let Ok(held) =
                held.map_err(|error| doubt = Err(error.context(format!("delete {name} if it is damaged"))))
            else {
                continue;
            };
            let is_wanted = match keep {
                _ if held.is_empty() => false,
                Some(keep) => kept < keep || !held.is_subset(&saved),
                None => break,
            };
            if is_wanted {
                saved.extend(held);
                kept += 1;
            } else if children.get(name).is_none_or(|count| *count == 0) {
                self.delete(name).await?;
                deleted += 1;
                if let Some(parent) = parents.get(name) {
                    self.folder.delete(&self.need(name, parent)).await?;
                    children.entry(parent).and_modify(|count| *count -= 1);
                }
            }
        }
        let others = files
            .keys()
            .filter(|it| it.starts_with(MARK_PREFIX) && !it.starts_with(&self.mark_prefix))
            .count();
        let rest = if others > 0 { format!(" Left {others} of other series.") } else { String::new() };
        doubt.map(|()| format!(" Deleted {deleted} older ones.{rest}"))
    }

    /// A listing may have missed the mark of a run that has just begun.
    async fn is_gone(&self, name: &str) -> Result<bool> {
        Ok(!self.has(name).await?
            && !self.folder.subfolder(name)?.list().await?.keys().any(|it| is_manifest(it)))
    }

    fn marked<'a>(&self, files: &'a BTreeMap<String, u64>) -> impl Iterator<Item = &'a str> {
        files
            .keys()
            .rev()
            .filter(|it| it.starts_with(&self.mark_prefix))
            .filter_map(|it| Some(marked_by(it)?.1))
    }

    fn mark(&self, name: &str) -> String {
        format!("{}{name}", self.mark_prefix)
    }

    fn need(&self, child: &str, parent: &str) -> String {
        format!("{}{child}{NEED_INFIX}{parent}", self.need_prefix)
    }
}

/// The manifests go first, so that what an interruption leaves is no snapshot.
pub(super) async fn delete_snapshot(folder: &Folder) -> Result<()> {
    folder.delete_all(is_manifest).await?;
    folder.delete_all(is_of_a_part).await?;
    folder.remove_if_empty();
    Ok(())
}
