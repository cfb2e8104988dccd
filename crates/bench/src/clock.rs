//! The time of a run, counted from the start of its warm-up.
//!
//! The wall clock is read once, to agree on that start with other machines. From then on only the monotonic
//! clock is, so a jump of the wall clock changes nothing.

use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

/// Whoever uses it before it has been set waits until it is.
#[derive(Default)]
pub(crate) struct Clock {
    zero: OnceLock<Instant>,
}

impl Clock {
    pub(crate) fn starting_at(unix_s: f64) -> Result<Clock> {
        let start = Duration::try_from_secs_f64(unix_s).ok().and_then(|since| UNIX_EPOCH.checked_add(since));
        let delay = start.context("--start-at is not a time")?.duration_since(SystemTime::now());
        let delay = delay.context("--start-at passed before the workers were connected; allow more time")?;
        Ok(Clock { zero: OnceLock::from(Instant::now() + delay) })
    }

    /// Has it show `time` after the `delay`. Does nothing to a clock that has its start already.
    pub(crate) fn start_in(&self, delay: Duration, time: Duration) {
        self.zero.get_or_init(|| Instant::now() + delay - time);
    }

    pub(crate) fn at(&self, instant: Instant) -> Duration {
        instant.saturating_duration_since(*self.zero.wait())
    }

    pub(crate) fn now(&self) -> Duration {
        self.at(Instant::now())
    }

    pub(crate) fn sleep_until(&self, time: Duration) {
        std::thread::sleep((*self.zero.wait() + time).saturating_duration_since(Instant::now()));
    }
}

pub(crate) fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

/// What all threads of this process have used.
pub(crate) fn process_cpu() -> Duration {
    cpu(ClockId::ProcessCPUTime)
}

pub(crate) fn thread_cpu() -> Duration {
    cpu(ClockId::ThreadCPUTime)
}

fn cpu(clock: ClockId) -> Duration {
    let reading = clock_gettime(clock);
    Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32)
}
