//! What clients sent and got back, and its form on disk: one JSON object a line, in any order.
//!
//! ```text
//! {"push":{"worker":0,"shard":1,"rows":[7],"weight":5,"sent_ns":1,"acked_ns":2,"outcome":"saved"}}
//! {"pull":{"worker":0,"rows":[7],"begin_ns":3,"end_ns":4,"values":[1,5,0,0]}}
//! {"resume":{"worker":0,"batch":1200,"end_ns":5}}
//! {"clock_error_ns":2000000}
//! ```
//!
//! Take `sent_ns` and `begin_ns` before the call, and `acked_ns` and `end_ns` after it. A slow recorder can
//! then only make the checker more lenient.

use serde::{Deserialize, Deserializer, Serialize};

/// Everything recorded against one clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// How far this clock may be from the true time. It loosens only comparisons with other histories.
    pub clock_error_ns: u64,
    /// Those of one worker that have the same `sent_ns` must be in the order sent.
    pub pushes: Vec<Push>,
    /// In any order.
    pub pulls: Vec<Pull>,
    /// In any order.
    pub resumes: Vec<Resume>,
}

/// The part of a push that went to one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Push {
    /// One life of one client, or all of a writer's.
    pub worker: u32,
    /// Holds all of `rows`.
    pub shard: u32,
    /// A writer's pushes with the same number are one, however often it was sent.
    #[serde(default)]
    pub batch: Option<u64>,
    /// Distinct IDs, each given the same [`gradient`](crate::oracle::gradient).
    pub rows: Vec<u64>,
    /// What it adds to the worker's checksum.
    pub weight: i32,
    /// When `push` was called.
    pub sent_ns: u64,
    /// When the worker learned that it was saved.
    pub acked_ns: Option<u64>,
    /// As the worker knew it when the history ended.
    pub outcome: Outcome,
}

/// What became of a push.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Acknowledged: it must be applied exactly once.
    Saved,
    /// Refused, or never sent: it must never be applied.
    Refused,
    /// Its session ended first: it was applied once, or not at all.
    InDoubt,
    /// No answer yet. Judged like a push in doubt.
    Pending,
}

/// The rows that a pull returned. Leave out those of unavailable shards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pull {
    /// It need not be a worker that pushes.
    pub worker: u32,
    /// The IDs.
    pub rows: Vec<u64>,
    /// When `pull` or `prefetch` was called.
    pub begin_ns: u64,
    /// When the rows were in hand.
    pub end_ns: u64,
    /// Row after row.
    #[serde(deserialize_with = "values")]
    pub values: Vec<f32>,
}

/// A writer was told that every shard has all its batches below this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct Resume {
    pub worker: u32,
    pub batch: u64,
    pub end_ns: u64,
}

/// JSON writes a NaN as `null`. A server that returned one must get a verdict, not a parse error.
fn values<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f32>, D::Error> {
    if !deserializer.is_human_readable() {
        return Vec::deserialize(deserializer);
    }
    let values = Vec::<Option<f32>>::deserialize(deserializer)?;
    Ok(values.iter().map(|value| value.unwrap_or(f32::NAN)).collect())
}

/// One line of a history on disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
enum Line {
    ClockErrorNs(u64),
    Push(Push),
    Pull(Pull),
    Resume(Resume),
}

impl History {
    /// Adds what one line says. A blank line says nothing.
    pub fn add_json_line(&mut self, line: &str) -> Result<(), serde_json::Error> {
        if !line.trim().is_empty() {
            match serde_json::from_str(line)? {
                Line::ClockErrorNs(error_ns) => self.clock_error_ns = error_ns,
                Line::Push(push) => self.pushes.push(push),
                Line::Pull(pull) => self.pulls.push(pull),
                Line::Resume(resume) => self.resumes.push(resume),
            }
        }
        Ok(())
    }

    /// The history's lines, without their line ends.
    pub fn json_lines(&self) -> impl Iterator<Item = String> + '_ {
        let pushes = self.pushes.iter().cloned().map(Line::Push);
        let pulls = self.pulls.iter().cloned().map(Line::Pull);
        let lines = [Line::ClockErrorNs(self.clock_error_ns)].into_iter().chain(pushes).chain(pulls);
        lines
            .chain(self.resumes.iter().copied().map(Line::Resume))
            .map(|line| serde_json::to_string(&line).expect("a line has no map with odd keys"))
    }
}
