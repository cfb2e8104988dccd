//! How one run's files become a part of an export, though other runs of that part may hang and wake at any step.
//!
//! A run writes its rows as *drafts*, which readers pass over, and then offers its manifest. The offer creates a file
//! that only one can create, so one manifest is *chosen*. Any run may then publish that one, and no run any other.
//! Each step of publishing has the same effect whoever takes it, and whenever. So a finished part never changes, and
//! a reader never sees rows of two runs.
//!
//! The choice is deleted only once the manifest is there. So a choice that is read before the manifest is found
//! missing is the first one.
//!
//! Only a manifest that the folder's [claim](crate::claim) allows is offered or created.
//!
//! A snapshot is of its own step, so it cannot take an earlier run's choice for its own, and makes none. Its runs *race*:
//! each gives its rows names that no other run has, and the first to create the manifest wins.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::claim::Claim;
use crate::folder::Folder;
use crate::job::Part;
use crate::manifest::{CLAIM_NAME, Listed, Manifest, sha256};
use crate::subject::Subject;

/// Between the listings of a part that waits for another.
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// S3 copies a file to rename it, which takes about as long as the upload, but none of this machine's memory or network.
const PARALLEL_RENAMES: usize = 32;

/// One part's files in a folder.
pub(crate) struct Publisher<'a> {
    pub(crate) folder: &'a Folder,
    pub(crate) part: Part,
}

impl Publisher<'_> {
    /// Refuses a folder in which the part is finished, or that holds anything else.
    pub(crate) async fn check_folder<T: Subject>(&self, present: &BTreeMap<String, u64>) -> Result<()> {
        let (Self { folder: Folder { location, .. }, part }, noun) = (self, T::NOUN);
        if present.contains_key(&part.manifest_name()) {
            self.tidy().await?;
            bail!("{location} already holds part {part} of a finished {noun}; name an empty folder");
        }
        if let Some(name) = present.keys().find(|name| !part.may_share_folder_with(name)) {
            bail!("{location} holds {name}, which is not of this {noun}; name an empty folder");
        }
        Ok(())
    }

    /// A draft is named for its contents, so no run can spoil another's.
    pub(crate) async fn draft(&self, file: &Listed, bytes: Bytes) -> Result<()> {
        self.folder.create(&self.draft_name(file), bytes).await
    }

    /// It is chosen unless another has been. All its files must have been drafted.
    pub(crate) async fn offer<T: Subject>(&self, manifest: &Manifest<T>) -> Result<()> {
        self.join::<T>(&Claim::of(manifest)).await?;
        self.folder.create(&self.part.choice_name(), manifest.encode()?).await
    }

    /// Fails unless an earlier run's choice belongs in the folder. Version 0.2.0 made no claim.
    pub(crate) async fn check_choice<T: Subject>(&self) -> Result<()> {
        match Manifest::<T>::read_part(self.folder, &self.part.choice_name()).await {
            Ok(chosen) => self.join::<T>(&Claim::of(&chosen)).await,
            Err(_) if self.is_finished().await? => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fails unless a part with this claim belongs with all others that are or ever will be in the folder.
    pub(crate) async fn join<T: Subject>(&self, ours: &Claim) -> Result<()> {
        self.agree::<T>(ours, ours.make::<T>(self.folder).await?).await
    }

    /// Fails if a snapshot with this claim can never belong in the folder, which has a claim or a manifest already.
    pub(crate) async fn check_claim<T: Subject>(&self, ours: &Claim) -> Result<()> {
        let holding = ours.make::<T>(self.folder).await?;
        if holding.first_of(self.part.count).is_some() {
            Ok(())
        } else {
            self.agree::<T>(ours, holding).await
        }
    }

    /// The claim that this manifest must agree with: that of the first part's manifest, or its own if it may be that one.
    async fn settle<T: Subject>(&self, manifest: &Manifest<T>, patience: Duration) -> Result<Claim> {
        let (Self { folder, part }, ours) = (self, Claim::to_be_first(manifest));
        let holding = ours.make::<T>(folder).await?;
        let Some(first) = holding.first_of(part.count) else { return Ok(holding) };
        if first == *part {
            return Ok(ours);
        }
        let name = first.manifest_name();
        if !self.await_file(&name, patience).await? {
            if let Err(why) = ours.check::<T>(&holding) {
                return Err(self.refusal::<T>(&holding, why));
            }
            bail!(
                "the run of part {first} in {} has stopped just before its end; write part {first} before this one",
                folder.location
            );
        }
        Ok(Claim::of(&Manifest::<T>::read_part(folder, &name).await?))
    }

    /// Says whether it has come. It waits for as long as anybody writes to the folder.
    async fn await_file(&self, name: &str, patience: Duration) -> Result<bool> {
        let (mut present, mut changed_at) = (BTreeMap::new(), Instant::now());
        loop {
            let earlier = std::mem::replace(&mut present, self.folder.list().await?);
            if earlier != present {
                changed_at = Instant::now();
            }
            if present.contains_key(name) || changed_at.elapsed() >= patience {
                return Ok(present.contains_key(name));
            }
            sleep(LOOK_PERIOD).await;
        }
    }

    async fn agree<T: Subject>(&self, ours: &Claim, holding: Claim) -> Result<()> {
        let Self { folder, part } = self;
        // Otherwise the drafts may also be those of a run that does belong here.
        if holding.parts != part.count {
            let _ = folder.delete_all(|name| name.starts_with(&part.draft_prefix())).await;
        }
        ours.check::<T>(&holding).map_err(|why| self.refusal::<T>(&holding, why))
    }

    fn refusal<T: Subject>(&self, holding: &Claim, why: anyhow::Error) -> anyhow::Error {
        let Self { folder, part } = self;
        let or = holding.first_of(part.count).map(|first| format!(", or part {first} before this one"));
        anyhow!(
            "part {part} does not belong to the {} in {}: {why}; write all parts into an empty folder{}",
            T::NOUN,
            folder.location,
            or.unwrap_or_default()
        )
    }

    /// Publishes the chosen manifest, unless the part is finished. Returns the finished part's.
    pub(crate) async fn finish<T: Subject>(&self) -> Result<Manifest<T>> {
        let chosen = Manifest::<T>::read_part(self.folder, &self.part.choice_name()).await;
        let publishing = async { self.publish(&chosen?).await };
        let advice = || format!("the {} is unfinished; run it again, or into an empty folder", T::NOUN);
        self.finish_by(async { publishing.await.with_context(advice) }).await
    }

    /// Publishes this manifest, unless the part is finished. Returns the finished part's. Its files must
    /// have been drafted, and have a [prefix of their own](Part::own_rows_prefix).
    pub(crate) async fn race<T: Subject>(
        &self,
        manifest: &Manifest<T>,
        patience: Duration,
    ) -> Result<Manifest<T>> {
        let finished = self.finish_by::<T>(self.publish_own(manifest, patience)).await?;
        // The rows of runs that lost take room, and do no harm to a restore.
        let listed = finished.names();
        let _ = self.folder.delete_all(|name| self.part.has_rows_in(name) && !listed.contains(name)).await;
        Ok(finished)
    }

    async fn publish_own<T: Subject>(&self, manifest: &Manifest<T>, patience: Duration) -> Result<()> {
        let preparing = async {
            self.rename_drafts(manifest).await?;
            self.agree::<T>(&Claim::of(manifest), self.settle(manifest, patience).await?).await
        };
        if let Err(error) = preparing.await {
            let ours = manifest.names();
            let _ = self.folder.delete_all(|name| ours.contains(name)).await;
            return Err(error);
        }
        self.folder.create(&self.part.manifest_name(), manifest.encode()?).await
    }

    async fn finish_by<T: Subject>(
        &self,
        publishing: impl Future<Output = Result<()>>,
    ) -> Result<Manifest<T>> {
        let Self { folder, part } = self;
        if !self.is_finished().await?
            && let Err(error) = publishing.await
            // A run that finishes first takes the files from under the others.
            && !self.is_finished().await?
        {
            return Err(error);
        }
        self.tidy().await?;
        Manifest::read_part(folder, &part.manifest_name()).await
    }

    /// Deletes the claim, the choice and all runs' drafts. The part must be finished.
    pub(crate) async fn tidy(&self) -> Result<()> {
        let (drafts, choice) = (self.part.draft_prefix(), self.part.choice_name());
        let is_spent =
            |name: &str| name == CLAIM_NAME || name.starts_with(&drafts) || name.starts_with(&choice);
        self.folder.delete_all(is_spent).await
    }

    pub(crate) async fn is_finished(&self) -> Result<bool> {
        self.folder.has(&self.part.manifest_name()).await
    }

    async fn publish(&self, chosen: &Manifest<impl Subject>) -> Result<()> {
        let Self { folder, part } = self;
        self.rename_drafts(chosen).await?;
        let rows = part.rows_prefix();
        folder
            .delete_all(|name| name.starts_with(&rows) && chosen.files.iter().all(|it| it.name != name))
            .await?;
        folder.create(&part.manifest_name(), chosen.encode()?).await
    }

    async fn rename_drafts(&self, manifest: &Manifest<impl Subject>) -> Result<()> {
        let renames = stream::iter(&manifest.files)
            .map(async |file| self.folder.rename(&self.draft_name(file), &file.name).await);
        renames.buffer_unordered(PARALLEL_RENAMES).try_collect().await
    }

    /// Two files of a snapshot may have the same contents.
    fn draft_name(&self, file: &Listed) -> String {
        let both = sha256(format!("{}/{}", file.name, file.sha256).as_bytes());
        self.part.draft_prefix() + &both.expect("a string can be read")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use embedps_table::{Init, Optimizer, Table, TableId, TableSpec};

    use super::*;
    use crate::subject::Described;

    /// Drafts one file, and offers its manifest.
    async fn run(publisher: &Publisher<'_>, rows: &'static str) -> Manifest<Described> {
        let manifest = draft(publisher, "source", rows).await;
        publisher.offer(&manifest).await.unwrap();
        manifest
    }

    async fn draft(publisher: &Publisher<'_>, source: &str, rows: &'static str) -> Manifest<Described> {
        let (name, sha256) = (publisher.part.rows_prefix() + "0", sha256(rows.as_bytes()).unwrap());
        let file = Listed { name, table: None, tables: None, rows: 1, bytes: rows.len() as u64, sha256 };
        publisher.draft(&file, rows.into()).await.unwrap();
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let table = Described::new(&Table::new(TableId(1), "t".into(), spec));
        Manifest::new(source.into(), table, publisher.part, vec![file])
    }

    #[tokio::test]
    async fn only_parts_that_agree_with_the_first_offer_are_offered() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        let publisher = |part: &str| Publisher { folder: &folder, part: part.parse().unwrap() };
        let first = draft(&publisher("0/2"), "source", "rows").await;
        publisher("0/2").offer(&first).await.unwrap();
        for _before_and_after_it_is_published in 0..2 {
            for (part, source) in [("0/1", "source"), ("1/3", "source"), ("1/2", "another")] {
                let stranger = draft(&publisher(part), source, "rows").await;
                assert!(publisher(part).offer(&stranger).await.is_err(), "a stranger is let in");
            }
            publisher("0/2").finish::<Described>().await.unwrap();
        }
        run(&publisher("1/2"), "rows").await;
        publisher("1/2").finish::<Described>().await.unwrap();
        let present = folder.list().await.unwrap();
        assert_eq!(
            (Manifest::<Described>::read_all(&folder, &present).await.unwrap().len(), present.len()),
            (2, 4)
        );
    }

    #[tokio::test]
    async fn whichever_wins_of_a_chosen_run_and_one_that_races_it_has_all_its_rows() {
        for chosen_wins in [true, false] {
            let path = tempfile::tempdir().unwrap();
            let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
            let publisher = Publisher { folder: &folder, part: Part::WHOLE };
            // As a snapshot of version 0.2.0 is.
            let chosen = run(&publisher, "first").await;
            publisher.rename_drafts(&chosen).await.unwrap();
            let mut later = chosen.clone();
            later.files[0].name = Part::WHOLE.own_rows_prefix() + "0";
            publisher.draft(&later.files[0], "first".into()).await.unwrap();
            publisher.rename_drafts(&later).await.unwrap();
            if chosen_wins {
                publisher.publish(&chosen).await.unwrap();
                // The racer has looked for the manifest too early, and goes on.
                publisher.publish_own(&later, Duration::ZERO).await.unwrap();
            }
            let finished = publisher.race(&later, Duration::ZERO).await.unwrap();
            // It has looked for the manifest too early, and goes on.
            let _ = publisher.publish(&chosen).await;
            assert!(finished == if chosen_wins { chosen } else { later });
            let present = folder.list().await.unwrap();
            assert!(Manifest::read_all(&folder, &present).await.unwrap() == [finished] && present.len() == 2);
        }
    }

    #[tokio::test]
    async fn runs_of_two_steps_that_wake_in_any_order_finish_parts_of_one() {
        const RUNS: [(&str, &str); 4] = [("0/2", "old"), ("1/2", "old"), ("0/2", "new"), ("1/2", "new")];
        // Each run takes two turns: up to its manifest, and from there. The claimant sleeps through all the others'.
        for order in 0..3usize.pow(6) {
            let others = (0..6).map(|nth| 1 + order / 3usize.pow(nth) % 3);
            let turns: Vec<_> = [0].into_iter().chain(others).chain([0]).collect();
            if (0..4).any(|run| turns.iter().filter(|it| **it == run).count() != 2) {
                continue;
            }
            let path = tempfile::tempdir().unwrap();
            let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
            let mut cleared: [Option<Manifest<Described>>; 4] = Default::default();
            for (at, run) in turns.iter().copied().enumerate() {
                let publisher = Publisher { folder: &folder, part: RUNS[run].0.parse().unwrap() };
                if !turns[..at].contains(&run) {
                    let manifest = draft(&publisher, RUNS[run].1, "rows").await;
                    let holding = publisher.settle(&manifest, Duration::ZERO).await;
                    cleared[run] = holding
                        .and_then(|it| Claim::of(&manifest).check::<Described>(&it))
                        .ok()
                        .map(|()| manifest);
                } else if let Some(manifest) = &cleared[run] {
                    folder.create(&publisher.part.manifest_name(), manifest.encode().unwrap()).await.unwrap();
                    publisher.tidy().await.unwrap();
                }
            }
            let mut steps = BTreeSet::new();
            for name in folder.list().await.unwrap().keys().filter(|name| name.starts_with("_manifest")) {
                steps.insert(Manifest::<Described>::read_part(&folder, name).await.unwrap().source);
            }
            assert_eq!(steps.len(), 1, "parts of two steps are finished after {turns:?}");
        }
    }

    #[tokio::test]
    async fn only_the_first_offer_is_ever_published() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        let publisher = Publisher { folder: &folder, part: "0/1".parse().unwrap() };
        let first = run(&publisher, "first").await;
        for rows in ["before the first is published", "after it"] {
            run(&publisher, rows).await;
            assert!(publisher.finish().await.unwrap() == first, "another run has replaced the manifest");
            let published = std::fs::read_to_string(path.path().join(&first.files[0].name)).unwrap();
            assert_eq!(published, "first", "another run has replaced the rows");
            assert_eq!(folder.list().await.unwrap().len(), 2);
        }
    }
}
