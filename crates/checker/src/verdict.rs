//! The checker's answer: whether the promises held, the evidence where they did not, and how much was checked.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{History, Outcome};

/// A verdict spells out this many violations, and counts the rest.
const MAX_LISTED: usize = 20;

/// Which promise was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A value that no choice of the pushes sent explains.
    Invented,
    /// A pull showed a push that was sent after the pull ended.
    FromTheFuture,
    /// A saved push is missing for good.
    Lost,
    /// A push was applied more than once.
    AppliedTwice,
    /// A refused push was applied.
    RefusedButApplied,
    /// A worker did not see a push of its own that it knew to be saved.
    OwnPushMissing,
    /// A pull was more than 200 ms behind an acknowledgement.
    Stale,
    /// A pull showed a push in one row of a shard and not in another.
    Torn,
    /// The record itself makes no sense, so it proves nothing.
    Malformed,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub kind: Kind,
    /// The evidence, in words.
    pub message: String,
}

/// What a history shows. Pushes are counted once for each shard they touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Verdict {
    pub violation_count: u64,
    /// The first few.
    pub violations: Vec<Violation>,
    pub pulls: u64,
    pub saved_pushes: u64,
    pub refused_pushes: u64,
    /// In doubt or pending.
    pub uncertain_pushes: u64,
    /// Saved, but shown by no pull, so their loss could go unnoticed. A final read makes this zero.
    pub unread_pushes: u64,
    /// The longest that a push had been acknowledged when a pull began that lacked it, by the clocks as they
    /// were read.
    pub oldest_data_ns: u64,
    /// The most that a comparison between two histories was loosened by their clocks' errors.
    pub clock_slack_ns: u64,
}

impl Verdict {
    /// Whether every promise held.
    pub fn passed(&self) -> bool {
        self.violation_count == 0
    }

    pub(crate) fn count(&mut self, histories: &[History]) {
        for push in histories.iter().flat_map(|history| &history.pushes) {
            match push.outcome {
                Outcome::Saved => self.saved_pushes += 1,
                Outcome::Refused => self.refused_pushes += 1,
                Outcome::InDoubt | Outcome::Pending => self.uncertain_pushes += 1,
            }
        }
        self.pulls = histories.iter().map(|history| history.pulls.len() as u64).sum();
        let mut errors_ns: Vec<u64> = histories.iter().map(|history| history.clock_error_ns).collect();
        errors_ns.sort_unstable();
        if let [.., second, first] = errors_ns[..] {
            self.clock_slack_ns = first.saturating_add(second);
        }
    }

    pub(crate) fn report(&mut self, evidence: impl FnOnce() -> (Kind, String)) {
        self.violation_count += 1;
        if self.violations.len() < MAX_LISTED {
            let (kind, message) = evidence();
            self.violations.push(Violation { kind, message });
        }
    }
}

pub(crate) fn ms(ns: u64) -> f64 {
    ns as f64 / 1e6
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(f, "{:?}: {}", violation.kind, violation.message)?;
        }
        match self.violation_count {
            0 => write!(f, "promises kept")?,
            count => write!(f, "PROMISES BROKEN, {count} times")?,
        }
        write!(f, ": {} pulls, {} saved pushes", self.pulls, self.saved_pushes)?;
        for (count, what) in [
            (self.refused_pushes, "refused"),
            (self.uncertain_pushes, "in doubt"),
            (self.unread_pushes, "saved but never read back"),
        ] {
            if count > 0 {
                write!(f, ", {count} {what}")?;
            }
        }
        write!(f, "; the oldest data was {:.1} ms behind", ms(self.oldest_data_ns))?;
        if self.clock_slack_ns > 0 {
            write!(f, "; checks between machines allow {:.1} ms for their clocks", ms(self.clock_slack_ns))?;
        }
        Ok(())
    }
}
