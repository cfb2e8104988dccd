//! What the kernel says about this machine and this process.

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use embedps_protocol::Counters;
use embedps_replica::CpuTimes;

use crate::cgroups::Cgroups;
use crate::cpu_clock::used_cpu;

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

/// The least of the machine's memory and the limits of the control groups that the process is in, and whether it is such a limit.
pub(crate) fn memory_bytes() -> (u64, bool) {
    let system = rustix::system::sysinfo();
    let machine_bytes = system.totalram * u64::from(system.mem_unit);
    let cap_bytes = Cgroups::of_this_process().memory_limit_bytes().filter(|bytes| *bytes < machine_bytes);
    (cap_bytes.unwrap_or(machine_bytes), cap_bytes.is_some())
}

/// The cores that the process can count on: those that it may run on, its CPU quota, or what its pod has requested.
pub(crate) fn usable_cores() -> usize {
    let allowed = std::thread::available_parallelism().map_or(1, usize::from);
    let groups = Cgroups::of_this_process();
    // A pod with a limit has said how far it may go beyond its request.
    let has_only_request =
        std::env::var_os("KUBERNETES_SERVICE_HOST").is_some() && groups.cpu_quota().is_none();
    groups.requested_cores().filter(|_| has_only_request).map_or(allowed, |cores| cores.min(allowed))
}

/// Of this process, and of the runtime that calls. Among several threads the driver's is none of the runtime's workers.
pub(crate) fn cpu_times(driver_busy: Duration) -> CpuTimes {
    let runtime = tokio::runtime::Handle::current().metrics();
    let threads = runtime.num_workers();
    let busy: Duration = (0..threads).map(|thread| runtime.worker_total_busy_duration(thread)).sum();
    let (cores, quota) = crate::cores::loads();
    CpuTimes { busy: busy / threads as u32, driver_busy, used: used_cpu(), cores, quota }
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
