//! Everything that one part of a run observed, and the file that carries it to `embedps bench merge`.
//!
//! It holds every step, not summaries, so merging is exact and any window of time can be looked at later.

use std::fmt::Display;
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use embedps_checker::History;
use embedps_client::Stats;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Serialize};

use crate::cluster::{Comparison, Layout};
use crate::fault::FaultTimes;
use crate::job::Job;
use crate::meter::ServerUse;
use crate::options::Part;

/// Opens a file, and gives the version of its format.
const MAGIC: &[u8] = b"embedps bench 9\n";

/// The most error messages kept. Failed steps are all counted.
const MAX_ERROR_MESSAGES: usize = 5;

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) job: Job,
    pub(crate) part: Part,
    pub(crate) layout: Layout,
    pub(crate) trace: Trace,
    /// Of this process, within the timed window.
    pub(crate) client_cpu: Duration,
    pub(crate) client_wire_bytes: u64,
    /// This and the rest are observed by part 0 alone.
    pub(crate) servers: Option<ServerUse>,
    pub(crate) replicas: Option<Comparison>,
    pub(crate) fault: Option<FaultTimes>,
}

/// What one or more workers observed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trace {
    pub(crate) steps: Vec<Step>,
    /// The pulls of the [`crate::bystander`].
    pub(crate) bystander: Vec<Step>,
    pub(crate) history: History,
    pub(crate) errors: Vec<String>,
    /// Counted for each shard.
    pub(crate) pulls: u64,
    pub(crate) hedges: u64,
    pub(crate) push_resends: u64,
}

/// One step of one worker. What is `None` never happened.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) worker: u32,
    pub(crate) due_us: u64,
    pub(crate) skipped: bool,
    pub(crate) wait_us: Option<u32>,
    /// The time inside each call. The rest of the wait is a late start, which an earlier step caused.
    pub(crate) in_pull_us: Option<u32>,
    pub(crate) in_push_us: Option<u32>,
    /// From when its rows were asked for until the last had come. With prefetch, the step before hides that time.
    pub(crate) fetch_us: Option<u32>,
    /// From the call of `push` until it was saved on every shard.
    pub(crate) ack_us: Option<u32>,
    /// From when it was due until then.
    pub(crate) done_us: Option<u32>,
    pub(crate) ids: u32,
    pub(crate) distinct_ids: u32,
}

impl Step {
    pub(crate) fn due_at(due: Duration) -> Step {
        Step { due_us: due.as_micros() as u64, ..Step::default() }
    }

    pub(crate) fn due(&self) -> Duration {
        Duration::from_micros(self.due_us)
    }

    /// When `push` was called, if that push was saved.
    pub(crate) fn pushed(&self) -> Option<Duration> {
        Some(self.due() + Duration::from_micros(self.done_us?.saturating_sub(self.ack_us?).into()))
    }

    pub(crate) fn acknowledge(&mut self, sent: Duration, acknowledged: Duration, distinct_ids: u32) {
        let micros = |span: Duration| Some(u32::try_from(span.as_micros()).unwrap_or(u32::MAX));
        self.ack_us = micros(acknowledged - sent);
        self.done_us = micros(acknowledged - self.due());
        self.distinct_ids = distinct_ids;
    }
}

impl Trace {
    pub(crate) fn note_error(&mut self, error: &dyn Display) {
        if self.errors.len() < MAX_ERROR_MESSAGES {
            let message = error.to_string();
            if !self.errors.contains(&message) {
                self.errors.push(message);
            }
        }
    }

    pub(crate) fn count_calls(&mut self, stats: &Stats) {
        (self.pulls, self.hedges, self.push_resends) = (stats.pulls, stats.hedges, stats.push_resends);
    }

    /// Both must have been timed by the same clock, or their histories taken out.
    pub(crate) fn absorb(&mut self, other: Trace) {
        self.steps.extend(other.steps);
        self.bystander.extend(other.bystander);
        self.history.pushes.extend(other.history.pushes);
        self.history.pulls.extend(other.history.pulls);
        other.errors.iter().for_each(|error| self.note_error(error));
        self.pulls += other.pulls;
        self.hedges += other.hedges;
        self.push_resends += other.push_resends;
    }
}

impl Record {
    pub(crate) fn write(&self, file: File) -> Result<()> {
        let mut writer = BufWriter::new(GzEncoder::new(file, Compression::default()));
        writer.write_all(MAGIC)?;
        postcard::to_io(self, &mut writer)?;
        writer.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    pub(crate) fn read(path: &Path) -> Result<Record> {
        let read = || {
            let mut bytes = vec![];
            GzDecoder::new(BufReader::new(File::open(path)?)).read_to_end(&mut bytes)?;
            let body = bytes
                .strip_prefix(MAGIC)
                .context("this version of `embedps bench --out` did not write it")?;
            anyhow::Ok(postcard::from_bytes(body)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Reads all parts of one run, in order. With one missing, the pushes of its workers would look invented.
pub(crate) fn read_parts(paths: &[impl AsRef<Path>]) -> Result<Vec<Record>> {
    let mut records = paths.iter().map(|path| Record::read(path.as_ref())).collect::<Result<Vec<_>>>()?;
    records.sort_by_key(|record| record.part.index);
    let (job, count) = (&records[0].job, records[0].part.count);
    for other in &records {
        ensure!(
            other.job == *job && other.part.count == count,
            "these are of different runs: {job:?} and {:?}",
            other.job
        );
    }
    for index in 0..count {
        let copies = records.iter().filter(|record| record.part.index == index).count();
        ensure!(copies == 1, "part {index}/{count} was given {copies} times; give each part's file once");
    }
    Ok(records)
}
