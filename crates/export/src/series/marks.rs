//! Which snapshots in a folder are of one series, and how far each has got.
//!
//! A snapshot's subfolder is *marked* before anything is written there. The mark names the cluster, the choice of tables and the
//! schedule. The snapshot then counts as *unchecked* until it has been read back.
//!
//! An incremental snapshot also leaves a *need*, which names its parent and lasts as long as it does. So a parent stays whether its
//! child is unfinished, unreadable just now, or has lost its mark to be kept for good.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::markers::{Files, Marker, pulse};
use super::order::Order;
use crate::finished::Finished;
use crate::folder::Folder;
use crate::manifest::are_all_parts_in;

const MARK_TEXT: &str = "`embedps snapshot --keep` will delete the snapshot that this file is named for. To keep it, delete this file.\n";
const NEED_INFIX: &str = "-needs-";
const NEED_TEXT: &str =
    "While this file is here, `embedps snapshot --keep` leaves the second snapshot that it is named for.\n";
pub(super) const PULSE_PERIOD: Duration = Duration::from_secs(2);

/// Those of one series.
pub(super) struct Marks {
    pub(super) folder: Folder,
    pub(super) series: String,
    need_prefix: String,
}

impl Marks {
    pub(super) fn new(folder: &Folder, series: &str) -> Self {
        Self { folder: folder.clone(), series: series.into(), need_prefix: format!("_chain-{series}-") }
    }

    pub(super) async fn add(&self, name: &str) -> Result<()> {
        self.folder.create(&self.mark(name), MARK_TEXT.into()).await?;
        Marker::Unchecked.put(&self.folder, &self.series, name).await.map(drop)
    }

    pub(super) async fn add_need(&self, child: &str, parent: &str) -> Result<()> {
        self.folder.create(&self.need(child, parent), NEED_TEXT.into()).await.map(drop)
    }

    /// Shows that the snapshot's run lives.
    pub(super) async fn pulse(&self, name: &str) -> Infallible {
        pulse(&self.folder, PULSE_PERIOD, |word| Marker::Running.file(word, name)).await
    }

    /// Notes that it has been read back. That fails if another run, which has found it unfinished, may be deleting it.
    pub(super) async fn note_checked(&self, name: &str) -> Result<()> {
        ensure!(self.is_there_to_stay(name).await?, "another run has given the snapshot {name} up");
        let is_done = |file: &str| {
            let marker = Marker::Unchecked.parse(file).or(Marker::Running.parse(file));
            marker.is_some_and(|(_, snapshot)| snapshot == name)
        };
        self.folder.delete_all(is_done).await
    }

    /// Whether it is finished, and any run that deletes it will first see all that has been written so far.
    pub(super) async fn is_there_to_stay(&self, name: &str) -> Result<bool> {
        Ok(Marker::Deleting.on(&self.folder.list().await?, name).is_empty() && self.is_finished(name).await?)
    }

    pub(super) async fn is_finished(&self, name: &str) -> Result<bool> {
        Ok(are_all_parts_in(&self.folder.subfolder(name)?.list().await?))
    }

    pub(super) async fn has(&self, name: &str) -> Result<bool> {
        self.folder.has(&self.mark(name)).await
    }

    /// The names of its snapshots, the newest first.
    pub(super) async fn list(&self) -> Result<Vec<String>> {
        let listing = self.folder.listing().await?;
        Ok(Order::of(&listing)
            .newest_first(self.marked(&listing.files))
            .into_iter()
            .map(String::from)
            .collect())
    }

    /// An unfinished snapshot has none.
    pub(super) async fn tables_in(&self, name: &str) -> Result<BTreeSet<String>> {
        let snapshot = Finished::if_finished(self.folder.subfolder(name)?).await?;
        Ok(snapshot.map(|it| it.table_names()).unwrap_or_default())
    }

    pub(super) fn marked<'a>(&self, files: &'a Files) -> impl Iterator<Item = &'a str> {
        Marker::Series.all(files).filter(|(series, _)| *series == self.series).map(|(_, name)| name)
    }

    /// Each child with its parent.
    pub(super) fn needs<'a>(&self, files: &'a Files) -> impl Iterator<Item = (&'a str, &'a str)> {
        files.keys().filter_map(|it| it.strip_prefix(&self.need_prefix)?.split_once(NEED_INFIX))
    }

    pub(super) fn mark(&self, name: &str) -> String {
        Marker::Series.file(&self.series, name)
    }

    pub(super) fn need(&self, child: &str, parent: &str) -> String {
        format!("{}{child}{NEED_INFIX}{parent}", self.need_prefix)
    }
}
