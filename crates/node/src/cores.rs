//! How busy the cores are that this process may run on, whoever keeps them so.
//!
//! The process's own time leaves out the kernel's work on its packets, its neighbours, and what a hypervisor takes away.
//! On small virtual machines those are three quarters of a core.

use std::fs;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts in hundredths of a second.
const PERIOD: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    busy: u64,
    all: u64,
}

/// Over the last period. Zero if the kernel does not tell.
pub(crate) fn busy_percent() -> u8 {
    static LAST: Mutex<Option<(Instant, Ticks, u8)>> = Mutex::new(None);
    let mut last = LAST.lock().expect("a panic aborts the process");
    let (at, before, percent) = last.get_or_insert_with(|| (Instant::now(), read().unwrap_or_default(), 0));
    if at.elapsed() >= PERIOD {
        let now = read().unwrap_or(*before);
        let (busy, all) = (now.busy.saturating_sub(before.busy), now.all.saturating_sub(before.all));
        (*at, *before, *percent) = (Instant::now(), now, (100 * busy / all.max(busy).max(1)) as u8);
    }
    *percent
}

pub(crate) fn count() -> u32 {
    sched_getaffinity(None).map_or(1, |ours| ours.count())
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
}
