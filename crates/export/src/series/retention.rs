//! Decides which snapshots of a series go, and deletes them. Nothing else deletes a finished one.
//!
//! It works at the end of each run, whether that has succeeded or failed, and looks only at the run's snapshot and the older ones
//! with the series' [mark](super::marks). A sound snapshot goes only if a newer one has just been read back. So the newest good one
//! stays, also if two runs overlap. So does the newest one of each table that is gone, and any that another needs or a restore reads.
//!
//! Each deletion is announced, and then considered again. Whoever begins to rely on a snapshot says so first, and then looks for
//! that announcement. `crates/model/src/retention.rs` checks this.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::holds::is_held;
use super::markers::{Files, Marker, new_word};
use super::marks::{Marks, PULSE_PERIOD};
use super::order::{Cuts, Order};
use super::read_back::{Unsound, read_all_back};
use crate::finished::Finished;
use crate::folder::Folder;
use crate::manifest::{is_manifest, is_of_a_part};

/// A run that misses so many counts as dead.
const MISSED_PULSES: u32 = 5;

/// One pass over a series.
pub(super) struct Retention<'a> {
    marks: &'a Marks,
    keep: Option<usize>,
    /// The number and the name of the run's snapshot.
    own: (u64, &'a str),
    /// How many good snapshots it has passed, and their tables.
    kept: usize,
    saved: BTreeSet<String>,
    /// Those of the snapshots that have taken one of the places that `--keep` gives, except the run's own.
    kept_cuts: Vec<Cuts>,
    /// The newest of those, unless it has just been read back.
    unread: Option<String>,
    /// The folder's files after the time in which any run that lives has shown it.
    later: Option<Files>,
    /// Not counting the run's own.
    pub(super) deleted: usize,
}

enum State {
    Unfinished,
    /// It has failed to be read back, so no run has reported it as written.
    Unsound,
    Good(BTreeSet<String>, Cuts),
}

impl<'a> Retention<'a> {
    /// `written` has the tables of the run's snapshot, if that has succeeded.
    pub(super) fn new(
        marks: &'a Marks,
        keep: Option<usize>,
        own: (u64, &'a str),
        written: Option<BTreeSet<String>>,
    ) -> Self {
        let (kept, saved) = (written.is_some().into(), written.unwrap_or_default());
        Self { marks, keep, own, kept, saved, kept_cuts: Vec::new(), unread: None, later: None, deleted: 0 }
    }

    /// Says what it has done.
    pub(super) async fn prune(&mut self) -> Result<String> {
        let (marks, own) = (self.marks, self.own);
        let (listing, mut doubt) = (marks.folder.listing().await?, Ok(()));
        let (order, files) = (Order::of(&listing), &listing.files);
        let mut parents = self.living_needs(files).await?;
        let older = marks.marked(files).filter(|name| *name != own.1 && order.place(name) < own);
        for name in (self.kept == 0).then_some(own.1).into_iter().chain(order.newest_first(older)) {
            // Somebody has moved it elsewhere, which is not this series' to delete in.
            if marks.folder.subfolder(name)?.is_link() {
                continue;
            }
            let state = match self.inspect(files, name).await {
                Ok(state) => state,
                // One that cannot be read now is neither counted nor deleted.
                Err(error) => {
                    doubt = Err(error.context(format!("delete {name} if it is damaged")));
                    continue;
                }
            };
            let (is_good, is_finished) =
                (matches!(state, State::Good(..)), !matches!(state, State::Unfinished));
            let is_wanted = match (state, self.keep) {
                (State::Unfinished, _) => self.may_yet_finish(files, name).await?,
                (State::Unsound, _) => false,
                (State::Good(tables, cuts), Some(keep)) => self.count(name, tables, cuts, keep),
                (State::Good(..), None) => break,
            };
            if is_wanted || parents.values().any(|parent| *parent == name) {
                continue;
            }
            if is_good {
                self.read_newest_back().await?;
            }
            if self.delete(name, is_finished).await? {
                self.deleted += usize::from(name != own.1);
                if let Some(parent) = parents.remove(name) {
                    marks.folder.delete(&marks.need(name, parent)).await?;
                }
            }
        }
        let others = Marker::Series.all(files).filter(|(series, _)| *series != marks.series).count();
        let rest = if others > 0 { format!(" Left {others} of other series.") } else { String::new() };
        doubt.map(|()| format!(" Deleted {} older ones.{rest}", self.deleted))
    }

    /// The parent of each snapshot that is still there. It deletes the needs of the others.
    async fn living_needs<'f>(&self, files: &'f Files) -> Result<BTreeMap<&'f str, &'f str>> {
        let (marks, mut parents) = (self.marks, BTreeMap::new());
        for (child, parent) in marks.needs(files) {
            // A listing may have missed the mark of a run that has just begun.
            if files.contains_key(&marks.mark(child))
                || marks.has(child).await?
                || marks.folder.subfolder(child)?.list().await?.keys().any(|it| is_manifest(it))
            {
                parents.insert(child, parent);
            } else {
                marks.folder.delete(&marks.need(child, parent)).await?;
            }
        }
        Ok(parents)
    }

    /// Reads the snapshot back if its run has not.
    async fn inspect(&self, files: &Files, name: &str) -> Result<State> {
        let marks = self.marks;
        if name == self.own.1 || !Marker::Unchecked.on(files, name).is_empty() {
            if !marks.is_finished(name).await? {
                return Ok(State::Unfinished);
            }
            match read_all_back(&marks.folder.subfolder(name)?).await {
                Err(error) if error.is::<Unsound>() => return Ok(State::Unsound),
                other => other?,
            }
            marks.note_checked(name).await?;
        }
        let snapshot = Finished::if_finished(marks.folder.subfolder(name)?).await?;
        Ok(snapshot.map_or(State::Unfinished, |it| State::Good(it.table_names(), Cuts::of(&it))))
    }

    /// Says whether this good snapshot is one to keep. It stays for as long as an older one has its place.
    fn count(&mut self, name: &str, tables: BTreeSet<String>, cuts: Cuts, keep: usize) -> bool {
        let is_misplaced = self.kept_cuts.iter().any(|kept| cuts.are_after(kept));
        let is_wanted = self.kept < keep || is_misplaced || !tables.is_subset(&self.saved);
        if self.kept < keep {
            self.kept_cuts.push(cuts);
        }
        if self.kept == 0 {
            self.unread = Some(name.into());
        }
        if is_wanted {
            self.saved.extend(tables);
            self.kept += 1;
        }
        is_wanted
    }

    /// Whether an overlapping run still writes it, and no newer snapshot has made that needless.
    async fn may_yet_finish(&mut self, files: &Files, name: &str) -> Result<bool> {
        if name == self.own.1 || self.kept > 0 {
            return Ok(false);
        }
        if self.later.is_none() {
            sleep(MISSED_PULSES * PULSE_PERIOD).await;
            self.later = Some(self.marks.folder.list().await?);
        }
        Ok(self.later.iter().any(|later| Marker::Running.on(later, name) != Marker::Running.on(files, name)))
    }

    async fn read_newest_back(&mut self) -> Result<()> {
        let Some(name) = self.unread.take() else { return Ok(()) };
        let snapshot = Finished::with_chain(self.marks.folder.subfolder(&name)?).await?;
        read_all_back(&snapshot.folder).await.with_context(|| format!("{name} cannot be read back"))
    }

    /// Deletes the snapshot, unless it has been finished, needed, held or kept for good since it was looked at. Says whether it has.
    async fn delete(&self, name: &str, was_finished: bool) -> Result<bool> {
        let (marks, folder) = (self.marks, &self.marks.folder);
        let notice = Marker::Deleting.put(folder, &new_word(), name).await?;
        let considering = async {
            let files = folder.list().await?;
            anyhow::Ok(
                (name == self.own.1 || files.contains_key(&marks.mark(name)))
                    && marks.needs(&files).all(|(_, parent)| parent != name)
                    && !is_held(folder, &files, name, &notice).await?
                    && (was_finished || !marks.is_finished(name).await?),
            )
        };
        let may_go = considering.await;
        if !matches!(may_go, Ok(true)) {
            return folder.delete(&notice).await.and(may_go);
        }
        delete_snapshot(&folder.subfolder(name)?).await?;
        // The mark goes last, so that the next run ends the work.
        let mark = marks.mark(name);
        folder.delete_all(|file| file.starts_with('_') && file.ends_with(name) && file != mark).await?;
        folder.delete(&mark).await.map(|()| true)
    }
}

/// The manifests go first, so that what an interruption leaves is no snapshot.
pub(super) async fn delete_snapshot(folder: &Folder) -> Result<()> {
    folder.delete_all(is_manifest).await?;
    folder.delete_all(is_of_a_part).await?;
    folder.remove_if_empty();
    Ok(())
}
