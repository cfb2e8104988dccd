//! How long a call waits. Every wait has a [`Patience`], and the core alone says whether a shard makes progress.

use std::time::Duration;

use embedps_protocol::Time;

/// A shard whose pushes stand still is asked for its progress so often within a timeout. It takes two answers to show any.
const QUESTIONS_PER_TIMEOUT: u32 = 4;

/// How long a call waits. A bare [`Duration`] is one of the first kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    /// For a timeout that the caller gave: the call ends after this time, whatever the shards do.
    Within(Duration),
    /// For a default timeout: the call ends once a shard that it waits for has made no progress for this time.
    WhileServing(Duration),
}

impl From<Duration> for Patience {
    fn from(timeout: Duration) -> Self {
        Self::Within(timeout)
    }
}

impl Patience {
    /// How long it lasts without progress. That is all of it for a step that can show none, such as a request to the catalog.
    pub fn span(self) -> Duration {
        let (Self::Within(span) | Self::WhileServing(span)) = self;
        span
    }

    /// What is left for a call's next step. That a step has ended is progress.
    pub fn after(self, elapsed: Duration) -> Self {
        match self {
            Self::Within(span) => Self::Within(span.saturating_sub(elapsed)),
            Self::WhileServing(_) => self,
        }
    }
}

/// One wait, and when it ends as things stand.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    patience: Patience,
    ends_at: Time,
}

impl Wait {
    pub(crate) fn new(patience: Patience, now: Time) -> Self {
        Self { patience, ends_at: now + patience.span() }
    }

    pub(crate) fn span(&self) -> Duration {
        self.patience.span()
    }

    pub(crate) fn ends_at(&self) -> Time {
        self.ends_at
    }

    pub(crate) fn heeds_progress(&self) -> bool {
        matches!(self.patience, Patience::WhileServing(_))
    }

    pub(crate) fn note_progress(&mut self, at: Time) {
        self.allow_until(at + self.span());
    }

    /// For a node that has said by when it will tell of further progress.
    pub(crate) fn allow_until(&mut self, until: Time) {
        if self.heeds_progress() {
            self.ends_at = self.ends_at.max(until);
        }
    }

    /// The time between two questions about a shard's progress.
    pub(crate) fn question_period(&self) -> Duration {
        self.span() / QUESTIONS_PER_TIMEOUT
    }

    /// Whether it has seen no progress for a period. Most waits end sooner, and cost no question.
    pub(crate) fn wants_news(&self, now: Time) -> bool {
        self.heeds_progress() && self.ends_at - now <= self.span() - self.question_period()
    }
}
