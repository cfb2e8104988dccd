//! How the parts of a schedule, which run on many machines, write one snapshot together. They share only the storage.
//!
//! Part 0 puts a *plan* on the *board*, a subfolder. Each other part writes its shards, and then its *outcome*. Part 0 waits for
//! all outcomes, and clears the board. Meanwhile every part keeps replacing its *pulse*, so nobody waits long for one that has died.
//!
//! The board only says when to work. That a snapshot is whole and of one cut is up to its manifests.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::BufReader;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use embedps_client::abridge;
use futures_util::future::{Either, select, try_join};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::markers::pulse;
use crate::folder::Folder;
use crate::increment::BadParent;
use crate::job::{Job, Part};
use crate::staging::beside;

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// In the time after which a part counts as dead.
const PULSES: u32 = 4;

#[derive(Serialize, Deserialize)]
pub(super) struct Plan {
    pub(super) ticket: String,
    /// The snapshot to build on.
    pub(super) parent: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum Outcome {
    Written,
    Failed { why: String, blames_parent: bool },
}

/// The names of its files begin with that of their snapshot.
pub(super) struct Board {
    folder: Folder,
    part: Part,
    patience: Duration,
}

impl Board {
    pub(super) fn new(folder: &Folder, series: &str, job: &Job) -> Result<Self> {
        let (folder, patience) =
            (folder.subfolder(&format!("_parts-{series}"))?, job.patience.max(PULSES * LOOK_PERIOD));
        Ok(Self { folder, part: job.part, patience })
    }

    /// Does part 0's work, and waits for that of the others.
    pub(super) async fn lead<T>(
        &self,
        name: &str,
        plan: &Plan,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if self.part == Part::WHOLE {
            return work.await;
        }
        self.folder.delete_all(|_| true).await?;
        self.post(&self.plan(name), plan).await?;
        let done = beside(try_join(work, self.await_outcomes(name)), self.pulse(name)).await;
        // The next plan's run does so too.
        let _ = self.folder.delete_all(|file| file.starts_with(name)).await;
        self.folder.remove_if_empty();
        done.map(|(own, ())| own)
    }

    /// The newest for which this part has no outcome, with its snapshot's name. Unless it is to wait for ever, there may be none.
    pub(super) async fn await_plan(&self, is_endless: bool) -> Result<Option<(String, Plan)>> {
        let (began, ending) = (Instant::now(), self.plan(""));
        while is_endless || began.elapsed() < self.patience {
            sleep(LOOK_PERIOD).await;
            let files = self.folder.list().await?;
            let newest = files.keys().rev().find_map(|file| file.strip_suffix(&ending));
            if let Some(name) = newest.filter(|name| !files.contains_key(&outcome(name, self.part.index)))
                && let Some(plan) = self.read(&self.plan(name)).await?
            {
                return Ok(Some((name.into(), plan)));
            }
        }
        Ok(None)
    }

    /// Does the work of another part, and returns once part 0 has ended the round or has died. The work ends with the round.
    pub(super) async fn follow<T>(&self, name: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (mut ending, work) = (pin!(self.await_end(name)), pin!(beside(work, self.pulse(name))));
        let done = match select(work, &mut ending).await {
            Either::Left((done, _)) => done,
            Either::Right((end, _)) => {
                let error = end.err().unwrap_or_else(|| anyhow!("part 0 has given the snapshot {name} up"));
                return self.report(name, Err(error)).await;
            }
        };
        let done = self.report(name, done).await;
        let end = ending.await;
        done.and_then(|done| end.map(|()| done))
    }

    async fn report<T>(&self, name: &str, done: Result<T>) -> Result<T> {
        let failed = |error: &anyhow::Error| Outcome::Failed {
            why: format!("{error:#}"),
            blames_parent: error.is::<BadParent>(),
        };
        self.post(&outcome(name, self.part.index), &done.as_ref().map_or_else(failed, |_| Outcome::Written))
            .await?;
        done
    }

    async fn await_end(&self, name: &str) -> Result<()> {
        let mut pulses = Pulses::default();
        loop {
            let files = self.folder.list().await?;
            if !files.contains_key(&self.plan(name)) {
                return Ok(());
            }
            ensure!(
                pulses.silence(&files, name, 0) < self.patience,
                "nobody runs part 0/{} any more",
                self.part.count
            );
            sleep(LOOK_PERIOD).await;
        }
    }

    async fn await_outcomes(&self, name: &str) -> Result<()> {
        let (mut awaited, mut pulses) = (Vec::from_iter(1..self.part.count), Pulses::default());
        while !awaited.is_empty() {
            sleep(LOOK_PERIOD).await;
            let files = self.folder.list().await?;
            ensure!(files.contains_key(&self.plan(name)), "another run of part {} has taken over", self.part);
            let part = |index| format!("part {}", Part { index, ..self.part });
            for index in
                Vec::from_iter(awaited.extract_if(.., |index| files.contains_key(&outcome(name, *index))))
            {
                if let Some(Outcome::Failed { why, blames_parent }) = self.read(&outcome(name, index)).await?
                {
                    let error = anyhow!("{} has failed: {why}", part(index));
                    return Err(if blames_parent { error.context(BadParent) } else { error });
                }
            }
            let silent =
                awaited.iter().filter(|index| pulses.silence(&files, name, **index) >= self.patience);
            let silent = Vec::from_iter(silent.map(|index| part(*index)));
            if !silent.is_empty() {
                bail!(
                    "nobody runs {}; run all parts at the same time, with the same options",
                    abridge(&silent)
                );
            }
        }
        Ok(())
    }

    async fn pulse(&self, name: &str) -> Infallible {
        let prefix = pulse_prefix(name, self.part.index);
        pulse(&self.folder, self.patience / PULSES, |word| format!("{prefix}{word}")).await
    }

    async fn post(&self, file: &str, content: &impl Serialize) -> Result<()> {
        self.folder.create(file, serde_json::to_vec(content)?.into()).await.map(drop)
    }

    async fn read<T: DeserializeOwned>(&self, file: &str) -> Result<Option<T>> {
        let file = self.folder.read_if_present(file).await?;
        Ok(file.map(|it| serde_json::from_reader(BufReader::new(it))).transpose()?)
    }

    fn plan(&self, name: &str) -> String {
        format!("{name}.plan-for-{}", self.part.count)
    }
}

fn outcome(name: &str, index: u32) -> String {
    format!("{name}.outcome-{index}")
}

fn pulse_prefix(name: &str, index: u32) -> String {
    format!("{name}.pulse-{index}-")
}

/// For each part, its pulses when they last changed, and the time.
#[derive(Default)]
struct Pulses(BTreeMap<u32, (Vec<String>, Instant)>);

impl Pulses {
    fn silence(&mut self, files: &BTreeMap<String, u64>, name: &str, index: u32) -> Duration {
        let prefix = pulse_prefix(name, index);
        let own =
            files.range(prefix.clone()..).map(|(file, _)| file).take_while(|it| it.starts_with(&prefix));
        let own = Vec::from_iter(own.cloned());
        let seen = self.0.entry(index).or_insert_with(|| (own.clone(), Instant::now()));
        if seen.0 != own {
            *seen = (own, Instant::now());
        }
        seen.1.elapsed()
    }
}
