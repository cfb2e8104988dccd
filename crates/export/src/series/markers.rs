//! The files beside the snapshots of a series, through which runs, restores and retention tell each other what they do.
//!
//! A marker is named `_KIND-WORD-SNAPSHOT`, so one listing shows them all. Most are empty, so that a full disk takes them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::time::sleep;

use super::names::time_of;
use crate::folder::Folder;

/// Those of a folder, with their sizes.
pub(super) type Files = BTreeMap<String, u64>;

#[derive(Clone, Copy)]
pub(super) enum Marker {
    /// The word names the series that may delete the snapshot.
    Series,
    /// The word is the snapshot's number in the folder's [order](super::order).
    Order,
    /// Nobody has read the snapshot back yet.
    Unchecked,
    /// The run that writes the snapshot keeps replacing this [pulse].
    Running,
    /// A restore [holds](super::holds) the snapshot.
    Reading,
    /// Retention is about to delete the snapshot, unless it then finds a reason not to.
    Deleting,
}

impl Marker {
    fn prefix(self) -> &'static str {
        match self {
            Self::Series => "_series-",
            Self::Order => "_order-",
            Self::Unchecked => "_unchecked-",
            Self::Running => "_running-",
            Self::Reading => "_reading-",
            Self::Deleting => "_deleting-",
        }
    }

    pub(super) fn file(self, word: &str, snapshot: &str) -> String {
        format!("{}{word}-{snapshot}", self.prefix())
    }

    /// Returns the name of the file.
    pub(super) async fn put(self, folder: &Folder, word: &str, snapshot: &str) -> Result<String> {
        let file = self.file(word, snapshot);
        folder.create(&file, Bytes::new()).await.map(|_| file)
    }

    /// The word and the snapshot, if the file is of this kind.
    pub(super) fn parse(self, file: &str) -> Option<(&str, &str)> {
        file.strip_prefix(self.prefix())?.split_once('-').filter(|(_, name)| time_of(name).is_some())
    }

    /// The word and the snapshot of each of this kind.
    pub(super) fn all(self, files: &Files) -> impl Iterator<Item = (&str, &str)> {
        files.keys().filter_map(move |file| self.parse(file))
    }

    /// The words of those of this kind that a snapshot has.
    pub(super) fn on<'a>(self, files: &'a Files, snapshot: &str) -> Vec<&'a str> {
        self.all(files).filter(|(_, name)| *name == snapshot).map(|(word, _)| word).collect()
    }
}

/// One that no other process uses.
pub(super) fn new_word() -> String {
    format!("{:016x}", embedps_net::random())
}

/// Shows that this process lives, by replacing a file in each period with one that is named for a new word.
pub(super) async fn pulse(folder: &Folder, period: Duration, file: impl Fn(&str) -> String) -> Infallible {
    let mut last = None;
    loop {
        sleep(period).await;
        let file = file(&new_word());
        if folder.create(&file, Bytes::new()).await.is_ok()
            && let Some(last) = last.replace(file)
        {
            let _ = folder.delete(&last).await;
        }
    }
}
