//! What every transfer is given.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use embedps_admin::Admin;
use embedps_client::{Client, Patience};
use embedps_table::{Table, Usage};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::{Deserialize, Serialize};

/// Shards or files that are worked on at once. Each holds the rows of two files in memory, twice over at most.
pub(crate) const PARALLEL_FILES: usize = 4;
/// Files that are read at once, each by a thread that holds a few megabytes.
pub(crate) const PARALLEL_LOADS: usize = 8;

/// What an export, an import, a snapshot and a restore all need.
pub struct Job<'a> {
    /// Of the cluster.
    pub client: &'a Client,
    /// Of the same cluster.
    pub admin: &'a Admin,
    /// A path, or `s3://bucket/prefix`.
    pub location: &'a str,
    /// This machine's share.
    pub part: Part,
    /// How long a shard or the storage may fail to serve.
    pub patience: Duration,
}

impl Job<'_> {
    /// For a pull or a push, which may have to wait for many others.
    pub(crate) fn while_serving(&self) -> Patience {
        Patience::WhileServing(self.patience)
    }

    /// Over all shards, with every push that was acknowledged before the call.
    pub(crate) async fn usage(&self, table: &Table) -> Result<Usage, embedps_admin::Error> {
        let shards = self.admin.usage(self.client.map(), table.id, self.patience).await;
        shards.into_iter().map(|(_, usage)| usage).sum()
    }
}

/// One of several machines' share of the work. It is written `I/N`, with I from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Part {
    /// All of the work.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether it is part 0.
    pub fn is_first(self) -> bool {
        self.index == 0
    }

    pub(crate) fn takes(self, nth: usize) -> bool {
        nth % self.count as usize == self.index as usize
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let part = numbers.map(|(index, count)| Self { index, count });
        part.filter(|part| part.index < part.count).ok_or("a part is I/N, with I from 0 to N - 1")
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

/// It shows only on a terminal.
pub(crate) fn progress_bar(verb: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left").expect("it parses");
    ProgressBar::new(length).with_style(style).with_message(verb).with_finish(ProgressFinish::AndClear)
}
