//! The CPU time that this process and this thread have used.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub(crate) fn used_cpu() -> Duration {
    cpu_time(ClockId::ProcessCPUTime)
}

/// By the thread that calls. Unlike the time on a clock, it does not grow while others have the core.
pub(crate) fn thread_cpu() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}

fn cpu_time(clock: ClockId) -> Duration {
    let cpu = clock_gettime(clock);
    Duration::new(cpu.tv_sec as u64, cpu.tv_nsec as u32)
}
