//! How one run's files become a part of an export or a snapshot, though other runs of that part may hang and wake at any step.
//!
//! A run writes its rows as *drafts*, which readers pass over. It then gives them names that no other run has, and the first run
//! to create the part's manifest wins. So a finished part never changes, and a run succeeds only with rows that it has read itself.
//! Whoever finds the part finished deletes all other runs' files, and a run that fails deletes its own.
//!
//! A manifest is created only if the folder's [claim](crate::claim) allows it, and a listing shows all its files.

use std::collections::BTreeMap;
use std::fs::File;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::claim::Claim;
use crate::folder::Folder;
use crate::job::Part;
use crate::manifest::{Listed, Manifest, sha256, unhidden};
use crate::subject::Subject;

/// Between the listings of a part that waits for another.
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// S3 copies a file to rename it, which takes about as long as the upload, but none of this machine's memory or network.
const PARALLEL_RENAMES: usize = 32;
/// How long a run that has failed tries to delete its files. The storage that it failed on may never answer.
const DISCARD_TIME: Duration = Duration::from_secs(10);

/// One run's files in a folder.
pub(crate) struct Publisher<'a> {
    folder: &'a Folder,
    part: Part,
    run: u64,
}

impl<'a> Publisher<'a> {
    pub(crate) fn new(folder: &'a Folder, part: Part) -> Self {
        Self { folder, part, run: embedps_net::random() }
    }

    /// The start of the names of this run's files of rows.
    pub(crate) fn rows_prefix(&self) -> String {
        self.part.rows_prefix(self.run)
    }

    /// Refuses a folder in which the part is finished, or that holds anything else.
    pub(crate) async fn check_folder<T: Subject>(&self, present: &BTreeMap<String, u64>) -> Result<()> {
        let (Self { folder: Folder { location, .. }, part, .. }, noun) = (self, T::NOUN);
        if present.contains_key(&part.manifest_name()) {
            // Its run may have died just after the manifest.
            let _ = self.tidy::<T>().await;
            bail!("{location} already holds part {part} of a finished {noun}; name an empty folder");
        }
        if let Some(name) = present.keys().find(|name| !part.may_share_folder_with(name)) {
            bail!("{location} holds {name}, which is not of this {noun}; name an empty folder");
        }
        Ok(())
    }

    /// Its name must have this run's [prefix](Self::rows_prefix), and may be [hidden](crate::manifest::HIDDEN).
    pub(crate) async fn draft(&self, file: &Listed, bytes: Bytes) -> Result<()> {
        self.folder.create(&self.draft_name(file), bytes).await.map(drop)
    }

    /// Opens a draft that is not to be published, and deletes it.
    pub(crate) async fn take_draft(&self, file: &Listed) -> Result<File> {
        let draft = self.folder.read(&self.draft_name(file)).await?;
        self.folder.delete(&self.draft_name(file)).await.map(|()| draft)
    }

    /// Makes the drafts of this manifest the part. If that or the drafting has failed, it deletes them.
    pub(crate) async fn publish<T: Subject>(
        &self,
        drafted: Result<Manifest<T>>,
        patience: Duration,
    ) -> Result<Manifest<T>> {
        let Self { folder, part, .. } = self;
        let preparing = async {
            let ours = drafted?;
            ensure!(!self.is_finished().await?, self.defeat::<T>());
            self.prepare(&ours, patience).await.map(|()| ours)
        };
        let ours = match preparing.await {
            Ok(ours) => ours,
            Err(error) => {
                // A run that finishes first takes the files from under the others.
                let is_beaten = matches!(timeout(DISCARD_TIME, self.discard()).await, Ok(Ok(true)));
                return Err(if is_beaten { self.defeat::<T>() } else { error });
            }
        };
        embedps_net::failpoints::reach("snapshot: its files are in place");
        // After an error the manifest may be there and not durable, so its files stay, and the run has failed.
        folder.create(&part.manifest_name(), ours.encode()?).await?;
        ensure!(self.tidy().await? == ours, self.defeat::<T>());
        Ok(ours)
    }

    /// Does all that must come before the manifest.
    async fn prepare<T: Subject>(&self, manifest: &Manifest<T>, patience: Duration) -> Result<()> {
        let (folder, ours) = (self.folder, Claim::of(manifest));
        // Other programs read an export by its names, so a stranger's rows must never show there.
        if !T::IS_OF_A_CUT {
            self.agree::<T>(&ours, &ours.make::<T>(folder).await?)?;
        }
        let renames = stream::iter(&manifest.files)
            .map(async |file| folder.rename(&self.draft_name(file), &file.name, file.bytes).await);
        renames.buffer_unordered(PARALLEL_RENAMES).try_collect::<()>().await?;
        if T::IS_OF_A_CUT {
            self.agree::<T>(&ours, &self.settle(manifest, patience).await?)?;
        }
        manifest.check_files(&folder.list().await?)
    }

    /// Fails if a snapshot with this claim can never belong in the folder, which has a claim or a manifest already.
    pub(crate) async fn check_claim<T: Subject>(&self, ours: &Claim) -> Result<()> {
        let holding = ours.make::<T>(self.folder).await?;
        if holding.first_of(self.part.count).is_some() { Ok(()) } else { self.agree::<T>(ours, &holding) }
    }

    /// The claim that this manifest must agree with: that of the first part's manifest, or its own if it may be that one.
    async fn settle<T: Subject>(&self, manifest: &Manifest<T>, patience: Duration) -> Result<Claim> {
        let (Self { folder, part, .. }, ours) = (self, Claim::to_be_first(manifest));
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

    fn agree<T: Subject>(&self, ours: &Claim, holding: &Claim) -> Result<()> {
        ours.check::<T>(holding).map_err(|why| self.refusal::<T>(holding, why))
    }

    fn refusal<T: Subject>(&self, holding: &Claim, why: anyhow::Error) -> anyhow::Error {
        let Self { folder, part, .. } = self;
        let or = holding.first_of(part.count).map(|first| format!(", or part {first} before this one"));
        anyhow!(
            "part {part} does not belong to the {} in {}: {why}; write all parts into an empty folder{}",
            T::NOUN,
            folder.location,
            or.unwrap_or_default()
        )
    }

    fn defeat<T: Subject>(&self) -> anyhow::Error {
        let Self { folder: Folder { location, .. }, part, .. } = self;
        anyhow!("{location} already holds part {part} of the {}, which another run has written", T::NOUN)
    }

    /// Deletes this run's files, and says whether another has finished the part.
    async fn discard(&self) -> Result<bool> {
        let (folder, drafts, rows) = (self.folder.without_retries(), self.draft_prefix(), self.rows_prefix());
        folder.delete_all(|name| name.starts_with(&drafts) || unhidden(name).starts_with(&rows)).await?;
        folder.has(&self.part.manifest_name()).await
    }

    /// Returns the manifest of the finished part, once it has deleted the claim and the files of all runs that have lost.
    async fn tidy<T: Subject>(&self) -> Result<Manifest<T>> {
        let Self { folder, part, .. } = self;
        let finished = Manifest::read_part(folder, &part.manifest_name()).await?;
        // Drafts go first, since they could still become rows.
        folder.delete_all(|name| part.outlasts(name)).await?;
        let listed = finished.names();
        folder.delete_all(|name| part.has_rows_in(name) && !listed.contains(name)).await?;
        Ok(finished)
    }

    async fn is_finished(&self) -> Result<bool> {
        self.folder.has(&self.part.manifest_name()).await
    }

    fn draft_prefix(&self) -> String {
        format!("{}{:016x}-", self.part.draft_prefix(), self.run)
    }

    fn draft_name(&self, file: &Listed) -> String {
        self.draft_prefix() + &sha256(file.name.as_bytes()).expect("a string can be read")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use embedps_table::{Init, Optimizer, Table, TableId, TableSpec};

    use super::*;
    use crate::manifest::CLAIM_NAME;
    use crate::subject::Described;

    async fn run(publisher: &Publisher<'_>, source: &str, rows: &'static str) -> Result<Manifest<Described>> {
        publisher.publish(Ok(draft(publisher, source, rows).await), Duration::ZERO).await
    }

    async fn draft(publisher: &Publisher<'_>, source: &str, rows: &'static str) -> Manifest<Described> {
        let (name, sha256) = (publisher.rows_prefix() + "0", sha256(rows.as_bytes()).unwrap());
        let file = Listed { name, table: None, tables: None, rows: 1, bytes: rows.len() as u64, sha256 };
        publisher.draft(&file, rows.into()).await.unwrap();
        let spec = TableSpec::new(1, Optimizer::Sgd { lr: 1.0 }, Init::Zeros, 0);
        let table = Described::new(&Table::new(TableId(1), "t".into(), spec));
        Manifest::new(source.into(), table, publisher.part, vec![file])
    }

    #[tokio::test]
    async fn only_parts_that_agree_with_the_first_claim_are_published() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        let publisher = |part: &str| Publisher::new(&folder, part.parse().unwrap());
        let hung = publisher("0/2");
        hung.prepare(&draft(&hung, "source", "rows").await, Duration::ZERO).await.unwrap();
        for next in ["0/2", "1/2"] {
            for (part, source) in [("0/1", "source"), ("1/3", "source"), ("1/2", "another")] {
                assert!(run(&publisher(part), source, "rows").await.is_err(), "a stranger is let in");
            }
            run(&publisher(next), "source", "rows").await.unwrap();
        }
        let present = folder.list().await.unwrap();
        assert_eq!(
            (Manifest::<Described>::read_all(&folder, &present).await.unwrap().len(), present.len()),
            (2, 4)
        );
    }

    #[tokio::test]
    async fn a_part_whose_file_is_cut_short_gets_no_manifest() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        let publisher = Publisher::new(&folder, Part::WHOLE);
        let manifest = draft(&publisher, "source", "rows").await;
        std::fs::write(path.path().join(publisher.draft_name(&manifest.files[0])), "r").unwrap();
        assert!(publisher.publish(Ok(manifest), Duration::ZERO).await.is_err());
        assert!(folder.list().await.unwrap().keys().all(|name| name == CLAIM_NAME));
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
                let publisher = Publisher::new(&folder, RUNS[run].0.parse().unwrap());
                if !turns[..at].contains(&run) {
                    let manifest = draft(&publisher, RUNS[run].1, "rows").await;
                    let holding = publisher.settle(&manifest, Duration::ZERO).await;
                    cleared[run] = holding
                        .and_then(|it| Claim::of(&manifest).check::<Described>(&it))
                        .ok()
                        .map(|()| manifest);
                } else if let Some(manifest) = &cleared[run] {
                    folder.create(&publisher.part.manifest_name(), manifest.encode().unwrap()).await.unwrap();
                    publisher.tidy::<Described>().await.unwrap();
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
    async fn a_finished_part_never_changes() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path().to_str().unwrap(), Duration::ZERO).unwrap();
        let [hung, winner, late] = [(); 3].map(|()| Publisher::new(&folder, Part::WHOLE));
        let older = draft(&hung, "source", "older").await;
        hung.prepare(&older, Duration::ZERO).await.unwrap();
        let finished = run(&winner, "source", "rows").await.unwrap();
        folder.create(&Part::WHOLE.manifest_name(), older.encode().unwrap()).await.unwrap();
        let now = Manifest::read_part(&folder, &Part::WHOLE.manifest_name()).await.unwrap();
        assert!(now == finished, "another run has replaced the manifest");
        assert!(run(&late, "source", "newer").await.is_err());
        let present = folder.list().await.unwrap();
        assert!(Manifest::read_all(&folder, &present).await.unwrap() == [finished] && present.len() == 2);
    }
}
