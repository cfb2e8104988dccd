//! Keeps retention from deleting a snapshot that is being read, and thereby those that it needs.
//!
//! A reader writes its marker and then looks for retention's. Retention writes its own and then looks for the reader's. So at least
//! one of them sees the other, and gives way before it has done any harm.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use anyhow::{Result, bail, ensure};

use super::markers::{Files, Marker, new_word, pulse};
use super::names::time_of;
use crate::folder::Folder;
use crate::manifest::are_all_parts_in;

/// How long the hold of a reader that has died lasts.
const HOLD_TIME: Duration = Duration::from_secs(24 * 3600);
const RENEWAL_PERIOD: Duration = Duration::from_secs(3600);

/// It holds nothing if no series may delete the snapshot, or if the reader may not write beside it.
pub(crate) struct Hold(Option<Held>);

struct Held {
    series: Folder,
    snapshot: String,
    /// The words of all its markers begin with this.
    reader: String,
}

impl Hold {
    /// Fails if retention has come first.
    pub(crate) async fn take(snapshot: &Folder) -> Result<Self> {
        let Some((series, name)) = snapshot.parent().filter(|(_, name)| time_of(name).is_some()) else {
            return Ok(Self(None));
        };
        // Backups are often read with credentials that can write nothing, or that reach only one snapshot.
        let (reader, location) = (new_word(), &snapshot.location);
        let is_marked = series.list().await.is_ok_and(|files| !Marker::Series.on(&files, &name).is_empty());
        if !is_marked || Marker::Reading.put(&series, &reader, &name).await.is_err() {
            return Ok(Self(None));
        }
        let checking = async {
            if let Some(word) = Marker::Deleting.on(&series.list().await?, &name).first() {
                let file = Marker::Deleting.file(word, &name);
                bail!(
                    "its schedule is deleting {location}; if no schedule is running, delete {file} beside it"
                );
            }
            ensure!(are_all_parts_in(&snapshot.list().await?), "its schedule has just deleted {location}");
            Ok(())
        };
        let (checked, hold) = (checking.await, Self(Some(Held { series, snapshot: name, reader })));
        if checked.is_err() {
            hold.release().await;
        }
        checked.map(|()| hold)
    }

    pub(crate) async fn keep(&self) -> Infallible {
        let Some(Held { series, snapshot, reader }) = &self.0 else { return pending().await };
        pulse(series, RENEWAL_PERIOD, |word| Marker::Reading.file(&format!("{reader}{word}"), snapshot)).await
    }

    /// If this fails, the hold runs out.
    pub(crate) async fn release(&self) {
        let Some(Held { series, reader, .. }) = &self.0 else { return };
        let is_own =
            |file: &str| Marker::Reading.parse(file).is_some_and(|(word, _)| word.starts_with(reader));
        let _ = series.without_retries().delete_all(is_own).await;
    }
}

/// Whether a reader holds the snapshot. The time goes by the storage's own clock, which has just stamped the file `fresh`.
pub(super) async fn is_held(series: &Folder, files: &Files, snapshot: &str, fresh: &str) -> Result<bool> {
    for word in Marker::Reading.on(files, snapshot) {
        let renewed = series.modified(&Marker::Reading.file(word, snapshot)).await?;
        let age =
            renewed.zip(series.modified(fresh).await?).and_then(|(then, now)| now.duration_since(then).ok());
        // A marker that has gone may have been replaced.
        if age.is_none_or(|age| age < HOLD_TIME) {
            return Ok(true);
        }
    }
    Ok(false)
}
