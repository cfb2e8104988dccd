//! Makes a crowd of any run's few workers, so that every mode can try the rules for thousands.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use embedps_protocol::CROWD_CLIENTS;
use embedps_replica::LineLimits;

use crate::{Plan, WorkersLink, World};

static IS_FORCED: AtomicBool = AtomicBool::new(false);

/// From now on, one client counts as a crowd in all runs of this process, and pulls pass a line that is full with a few of them.
pub fn force_crowds() {
    IS_FORCED.store(true, Relaxed);
}

impl Plan {
    pub(crate) fn with_forced_line(mut self) -> Self {
        let bytes = [100, 1000, 10_000, 1 << 20][self.seed as usize % 4];
        let line = Some(LineLimits { window_bytes: bytes, bound_bytes: 4 * bytes, key_bytes: 4 * bytes });
        let link = WorkersLink { bytes_per_s: 1e6, line, takes_notices: true };
        self.workers_link = self.workers_link.or(IS_FORCED.load(Relaxed).then_some(link));
        self
    }
}

impl World {
    /// How many clients each node says that it has.
    pub(crate) fn counted_clients(&self) -> u32 {
        (self.plan.workload.workers as u32).max(if IS_FORCED.load(Relaxed) { CROWD_CLIENTS } else { 0 })
    }
}
