//! The waits for pushes. Each ends when the core says that it has run out.

use std::time::{Duration, Instant};

use tokio::time::timeout;

use super::driver::{State, Waiter};
use super::{Ack, Client};
use crate::{Error, Patience, PushReport, Wait};

impl Patience {
    /// Tells what is left for each step of a call that begins now.
    pub fn countdown(self) -> impl Fn() -> Self {
        let started = Instant::now();
        move || self.after(started.elapsed())
    }

    /// Begins a wait, for [`Client::pause_in`].
    pub fn begin(self) -> Wait {
        Wait::new(self, embedps_net::now())
    }
}

impl Client {
    /// As [`Client::flush`], but leaves the failures to be reported later.
    pub async fn settle(&self, patience: impl Into<Patience>) -> Result<(), Error> {
        let (last, mut wait) = (self.driver().lock().last_push, patience.into().begin());
        let span = wait.span();
        let check = |state: &mut State, now, _| {
            if !state.waiters.range(..=last).any(|(_, waiter)| matches!(waiter, Waiter::Push(..))) {
                return Some(Ok(()));
            }
            let is_late = state.core.has_run_out(now, &mut wait, |_, oldest| oldest <= last);
            is_late.then(|| Err(Error::Unavailable(state.core.unanswered(last))))
        };
        self.driver().wait_until(span, check).await
    }

    /// Waits for the outcome of one push, and for no other.
    pub async fn await_push<'a>(&self, ack: &'a Ack, patience: Patience) -> Result<&'a PushReport, Error> {
        let (mut wait, mut pause) = (patience.begin(), Duration::ZERO);
        loop {
            if let Ok(report) = timeout(pause, ack.wait()).await {
                return Ok(report);
            }
            pause = self.pause_in(&mut wait)?.ok_or_else(|| Error::Unavailable(self.unanswered()))?;
        }
    }

    /// For a caller who waits by its own means for something that the pushes so far hold up. Says how long to wait before it
    /// asks again, or `None` if the wait has run out.
    pub fn pause_in(&self, wait: &mut Wait) -> Result<Option<Duration>, Error> {
        self.driver().act(|state, now| {
            let longest = if wait.heeds_progress() { wait.question_period() / 4 } else { Duration::MAX };
            (!state.core.has_run_out(now, wait, |_, _| true)).then(|| longest.min(wait.ends_at() - now))
        })
    }
}
