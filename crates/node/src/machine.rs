//! What the kernel says about this machine and this process.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use embedps_protocol::Counters;
use embedps_replica::CpuTimes;
use rustix::time::{ClockId, clock_gettime};

/// The filesystem that holds a folder.
#[derive(Clone, Copy)]
pub(crate) struct Disk {
    pub(crate) total_bytes: u64,
    pub(crate) available_bytes: u64,
}

pub(crate) fn disk(folder: &Path) -> io::Result<Disk> {
    let filesystem = rustix::fs::statvfs(folder)?;
    let total_bytes = filesystem.f_blocks.saturating_mul(filesystem.f_frsize);
    Ok(Disk { total_bytes, available_bytes: embedps_store::available_bytes(folder)? })
}

/// The least of the machine's memory and the limits of the control groups that the process is in.
pub(crate) fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => group_limit("/sys/fs/cgroup", group, "memory.max"),
        [_, "memory", group] => group_limit("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes"),
        _ => None,
    });
    limits.fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

/// A group is bound by every group above it. In a container only the root, which is its own, is there.
fn group_limit(root: &str, group: &str, file: &str) -> Option<u64> {
    let read =
        |group: &Path| fs::read_to_string(Path::new(root).join(group).join(file)).ok()?.trim().parse().ok();
    Path::new(group.trim_start_matches('/')).ancestors().filter_map(read).min()
}

fn used_cpu() -> Duration {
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

/// Of this process, and of the runtime that calls.
pub(crate) fn cpu_times() -> CpuTimes {
    let runtime = tokio::runtime::Handle::current().metrics();
    let threads = runtime.num_workers();
    let busy: Duration = (0..threads).map(|thread| runtime.worker_total_busy_duration(thread)).sum();
    CpuTimes {
        busy: busy / threads as u32,
        used: used_cpu(),
        cores_busy_percent: crate::cores::busy_percent(),
        cores: crate::cores::count(),
    }
}

/// Adds what the IO-free node cannot know.
pub(crate) fn fill_in(counters: &mut Counters) {
    let traffic = embedps_net::traffic();
    (counters.sent_bytes, counters.received_bytes) = (traffic.sent_bytes, traffic.received_bytes);
    counters.packets = traffic.packets;

    counters.cpu = used_cpu();

    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        value.and_then(|kib| kib.trim().parse::<u64>().ok()).unwrap_or(0) << 10
    };
    (counters.resident_bytes, counters.peak_resident_bytes) = (bytes("VmRSS:"), bytes("VmHWM:"));
}
