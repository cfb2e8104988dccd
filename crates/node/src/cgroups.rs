//! The limits of the control groups that the process is in, in both versions of the kernel's interface.
//!
//! A group is bound by every group above it. In a container only the root, which is its own, is there.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// What a request for one CPU gets in `cpu.shares`.
const SHARES_PER_CORE: f64 = 1024.0;
/// Container runtimes map the range of `cpu.shares` to that of `cpu.weight`.
const SHARES_PER_WEIGHT: f64 = 262_142.0 / 9_999.0;

pub(crate) struct Cgroups {
    root: PathBuf,
    /// As in `/proc/self/cgroup`.
    memberships: String,
}

/// The CPU time that a group may use, before the kernel stops all its threads for the rest of a period.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct CpuQuota {
    pub(crate) cores: f64,
    /// By all its processes so far, if the kernel tells.
    pub(crate) used: Option<Duration>,
}

impl Cgroups {
    pub(crate) fn of_this_process() -> Self {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self { root: "/sys/fs/cgroup".into(), memberships }
    }

    /// `memory.high` counts too. A group above it is not killed, but all but stopped, since rows cannot be reclaimed.
    pub(crate) fn memory_limit_bytes(&self) -> Option<u64> {
        let files = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        self.folders("memory")
            .flat_map(|group| files.map(|file| number(&group.join(file), "")))
            .flatten()
            .min()
    }

    /// The tightest one.
    pub(crate) fn cpu_quota(&self) -> Option<CpuQuota> {
        let quota = |group: PathBuf| {
            let read = |file| fs::read_to_string(group.join(file)).ok();
            let both = read("cpu.max")
                .or_else(|| Some(read("cpu.cfs_quota_us")? + " " + &read("cpu.cfs_period_us")?))?;
            let mut numbers = both.split_whitespace().map(|it| it.parse::<u64>().ok().filter(|it| *it > 0));
            let cores = numbers.next()?? as f64 / numbers.next()?? as f64;
            let used = (number(&group.join("cpu.stat"), "usage_usec ").map(Duration::from_micros))
                .or_else(|| number(&group.join("cpuacct.usage"), "").map(Duration::from_nanos));
            Some(CpuQuota { cores, used })
        };
        self.folders("cpu").filter_map(quota).min_by(|a, b| a.cores.total_cmp(&b.cores))
    }

    /// The CPUs that a container of Kubernetes has requested. Elsewhere a weight says nothing about cores.
    ///
    /// Less than one is taken for no request, since such a pod lives on what others leave. Runtimes that map
    /// shares to weights by a curve make it seem larger, up to threefold, but never smaller.
    pub(crate) fn requested_cores(&self) -> Option<usize> {
        let shares = |group: PathBuf| match number(&group.join("cpu.weight"), "") {
            Some(weight) => Some(weight as f64 * SHARES_PER_WEIGHT),
            None => number(&group.join("cpu.shares"), "").map(|it| it as f64),
        };
        let cores = self.folders("cpu").find_map(shares)? / SHARES_PER_CORE;
        (cores >= 0.95).then_some(cores.round() as usize)
    }

    /// Of its groups for that controller, each followed by those above it.
    fn folders<'a>(&'a self, controller: &'a str) -> impl Iterator<Item = PathBuf> + 'a {
        let own = self.memberships.lines().filter_map(move |line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
            let mount = match controllers {
                "" => self.root.clone(),
                _ if controllers.split(',').any(|it| it == controller) => self.root.join(controller),
                _ => return None,
            };
            Some((mount, Path::new(group.trim_start_matches('/'))))
        });
        own.flat_map(|(mount, group)| group.ancestors().map(move |it| mount.join(it)))
    }
}

/// On the first line that starts with the label.
fn number(file: &Path, label: &str) -> Option<u64> {
    fs::read_to_string(file).ok()?.lines().find_map(|line| line.strip_prefix(label))?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn groups(memberships: &str, files: &[(&str, &str)]) -> (Cgroups, TempDir) {
        let root = TempDir::new().unwrap();
        for (file, content) in files {
            let file = root.path().join(file);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, format!("{content}\n")).unwrap();
        }
        (Cgroups { root: root.path().into(), memberships: memberships.into() }, root)
    }

    #[test]
    fn the_tightest_limit_of_any_group_above_counts() {
        let files = [
            ("a/b/memory.max", "9000"),
            ("a/b/memory.high", "max"),
            ("a/memory.high", "5000"),
            ("a/b/cpu.max", "max 100000"),
            ("a/cpu.max", "150000 100000"),
            ("a/cpu.stat", "usage_usec 7\nuser_usec 3"),
            ("cpu.max", "400000 100000"),
        ];
        let (groups, _root) = groups("0::/a/b\n", &files);
        assert_eq!(groups.memory_limit_bytes(), Some(5000));
        assert_eq!(groups.cpu_quota(), Some(CpuQuota { cores: 1.5, used: Some(Duration::from_micros(7)) }));
    }

    #[test]
    fn a_container_of_the_first_version_sees_its_own_group_as_the_root() {
        let files = [
            ("memory/memory.limit_in_bytes", "9000"),
            ("cpu/cpu.cfs_quota_us", "50000"),
            ("cpu/cpu.cfs_period_us", "100000"),
            ("cpu/cpu.shares", "4096"),
        ];
        let (groups, _root) = groups("4:memory:/pod/x\n2:cpu,cpuacct:/pod/x\n0::/\n", &files);
        assert_eq!(groups.memory_limit_bytes(), Some(9000));
        assert_eq!(groups.cpu_quota(), Some(CpuQuota { cores: 0.5, used: None }));
        assert_eq!(groups.requested_cores(), Some(4));
    }

    #[test]
    fn weights_give_back_the_request() {
        let cores = |weight| {
            let (groups, _root) = groups("0::/\n", &[("cpu.weight", weight)]);
            groups.requested_cores()
        };
        assert_eq!(["1", "4", "39", "157", "2500"].map(cores), [None, None, Some(1), Some(4), Some(64)]);
    }
}
