//! How busy the cores are that this process may run on, whoever keeps them so.
//!
//! The process's own time leaves out the kernel's work on its packets, its neighbours, and what a hypervisor takes away.
//! On small virtual machines those are three quarters of a core. A container may also use up its CPU quota on idle cores.

use std::fs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use embedps_replica::CpuLoad;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::cgroups::Cgroups;

/// The kernel counts in hundredths of a second.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    busy: u64,
    all: u64,
}

struct Reading {
    at: Instant,
    ticks: Ticks,
    /// Its cores, and the time that has been used of it.
    quota: Option<(f64, Duration)>,
}

/// Of the cores and of the quota, over the last period. Zero where there is none, or the kernel does not tell.
pub(crate) fn loads() -> (CpuLoad, CpuLoad) {
    static LAST: Mutex<Option<(Reading, (CpuLoad, CpuLoad))>> = Mutex::new(None);
    let mut last = LAST.lock().expect("a panic aborts the process");
    let (before, loads) = last.get_or_insert_with(|| (Reading::take(), Default::default()));
    if before.at.elapsed() >= PERIOD {
        let now = Reading::take();
        *loads = (now.of_cores(before), now.of_quota(before).unwrap_or_default());
        *before = now;
    }
    *loads
}

impl Reading {
    fn take() -> Self {
        let quota = Cgroups::of_this_process().cpu_quota();
        let quota = quota.map(|it| (it.cores, it.used.unwrap_or_else(crate::cpu_clock::used_cpu)));
        Self { at: Instant::now(), ticks: read().unwrap_or_default(), quota }
    }

    fn of_cores(&self, before: &Self) -> CpuLoad {
        let busy = self.ticks.busy.saturating_sub(before.ticks.busy);
        let all = self.ticks.all.saturating_sub(before.ticks.all);
        let cores = sched_getaffinity(None).map_or(1, |ours| ours.count());
        CpuLoad { busy_percent: (100 * busy / all.max(busy).max(1)) as u8, cores: cores.into() }
    }

    fn of_quota(&self, before: &Self) -> Option<CpuLoad> {
        let ((cores, used), (_, used_before)) = self.quota.zip(before.quota)?;
        let share = used.saturating_sub(used_before).div_duration_f64(self.at - before.at) / cores;
        Some(CpuLoad { busy_percent: (100.0 * share.min(1.0)) as u8, cores })
    }
}

fn read() -> Option<Ticks> {
    let (stat, ours) = (fs::read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    Some(sum(&stat, |core| core < CpuSet::MAX_CPU && ours.is_set(core)))
}

/// Work of a low priority would give way, so it counts as idle.
fn sum(stat: &str, is_ours: impl Fn(usize) -> bool) -> Ticks {
    let of_core = |line: &str| {
        let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
        let counts: Vec<u64> = counts.split(' ').map_while(|count| count.parse().ok()).collect();
        let &[user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen] =
            counts.first_chunk()?;
        let busy = user + system + interrupts + soft_interrupts + stolen;
        is_ours(core.parse().ok()?).then_some(Ticks { busy, all: busy + nice + idle + disk_wait })
    };
    let add = |a: Ticks, b: Ticks| Ticks { busy: a.busy + b.busy, all: a.all + b.all };
    stat.lines().filter_map(of_core).fold(Ticks::default(), add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_and_interrupts_count_and_other_cores_do_not() {
        let stat = "cpu  10 11 13 17 25 41 73 137 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\ncpu1 1 2 4 8 16 32 64 128 0 0\nctxt 7\n";
        assert_eq!(sum(stat, |core| core == 1), Ticks { busy: 1 + 4 + 32 + 64 + 128, all: 255 });
    }

    #[test]
    fn a_quota_can_be_used_up_on_idle_cores() {
        let (at, second) = (Instant::now(), Duration::from_secs(1));
        let before = Reading { at, ticks: Ticks::default(), quota: Some((2.0, second)) };
        let now =
            Reading { at: at + second, ticks: Ticks { busy: 2, all: 64 }, quota: Some((2.0, 3 * second)) };
        assert_eq!(
            (now.of_cores(&before).busy_percent, now.of_quota(&before).unwrap().busy_percent),
            (3, 100)
        );
    }
}
