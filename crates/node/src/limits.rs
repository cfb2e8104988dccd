//! Turns the process's memory and the disk's room into the node's bounds.
//!
//! Rows get what is left after generous slack, and the buffers only a part of that slack. The rest is for
//! pushes that were already under way when the limit was reached, for the allocator and for the kernel's
//! socket buffers: a node must refuse pushes before the kernel would kill it.
//!
//! The shares are only ceilings. When several are reached at once, the ledger in `replica/ledger.rs` says who gives way.

use std::sync::LazyLock;

use embedps_net::descriptor_limit;
use embedps_protocol::CROWD_CLIENTS;
use embedps_replica::{Limits, LineLimits};

use crate::machine::Disk;

/// What a stranger's connection can hold at worst, under TLS.
const STRANGER_BYTES: usize = 64 << 10;
/// All the workers of a job may connect at once.
const MAX_HANDSHAKES: usize = 4096;
const MAX_HTTP_CONNECTIONS: usize = 256;
/// What the store's index takes for an entry on the disk, in lists that have room to spare.
const INDEXED_ENTRY_BYTES: u64 = 48;
/// A thread keeps some megabytes of free blocks and may have a large request in hand, which must be a small part of the slack.
const SLACK_BYTES_PER_THREAD: u64 = 32 << 20;
/// Of answers under way. A thread sends less in a round trip between two zones.
const WINDOW_BYTES_PER_THREAD: usize = 4 << 20;
const MIN_LOG_BYTES: u64 = 16 << 20;
/// A filesystem smaller than this was most likely made for the node alone.
const SMALL_DISK_BYTES: u64 = 16_000_000_000;

/// The memory of the process, divided.
pub(crate) struct MemoryBudget {
    pub(crate) row_bytes: u64,
    pub(crate) slack_bytes: u64,
}

impl MemoryBudget {
    pub(crate) fn new(memory_bytes: u64) -> Self {
        let row_bytes = embedps_protocol::row_limit_bytes(memory_bytes);
        Self { row_bytes, slack_bytes: memory_bytes - row_bytes }
    }

    /// The most threads that a node starts unasked.
    pub(crate) fn default_threads(&self) -> usize {
        self.slack_bytes.div_ceil(SLACK_BYTES_PER_THREAD) as usize
    }

    /// For each of the inbox's two queues of frames.
    pub(crate) fn inbox_bytes(&self) -> u32 {
        self.share(64, 32 << 20) as u32
    }

    /// For the answers that wait to be written to clients.
    pub(crate) fn response_bytes(&self) -> usize {
        self.share(64, 128 << 20) * 7
    }

    /// For the pulls that wait, and the answers that are on their way. One kind of those may take half of
    /// [`Self::response_bytes`].
    pub(crate) fn line(&self, threads: usize) -> LineLimits {
        let bound_bytes = self.response_bytes() / 2;
        let window_bytes = (threads * WINDOW_BYTES_PER_THREAD).min(bound_bytes / 2);
        LineLimits { window_bytes, bound_bytes, key_bytes: self.share(32, 1 << 30) }
    }

    /// What the slack keeps for the kernel's buffers, in each direction. Unsent bytes beyond this count as the process's own memory.
    pub(crate) fn socket_bytes(&self) -> u64 {
        self.slack_bytes / 8
    }

    /// Connections that have not proved a secret yet.
    pub(crate) fn handshakes(&self) -> usize {
        (self.share(16, usize::MAX) / STRANGER_BYTES).min(descriptor_limit() / 8).clamp(1, MAX_HANDSHAKES)
    }

    pub(crate) fn http_connections(&self) -> usize {
        (self.handshakes() / 2).clamp(1, MAX_HTTP_CONNECTIONS)
    }

    /// For each lane to each other node, which may have a lower bound of its own.
    pub(crate) fn lane_bytes(&self) -> usize {
        self.share(4, usize::MAX)
    }

    /// For each of the buffers through which the store writes.
    pub(crate) fn store_buffer_bytes(&self) -> usize {
        self.share(32, usize::MAX)
    }

    /// A start reads the directories of whole files, with all that is no longer needed in the first.
    pub(crate) fn max_log_file_bytes(&self) -> u64 {
        (self.slack_bytes / 8).next_multiple_of(1 << 20)
    }

    pub(crate) fn limits(&self, log_bytes: u64) -> Limits {
        let usual = Limits::default();
        Limits {
            row_bytes: self.row_bytes,
            overdraft_bytes: self.slack_bytes / 4,
            log_cache_bytes: self.share(6, usual.log_cache_bytes),
            change_bytes: self.share(16, usize::MAX),
            queue_bytes: self.share(3, usize::MAX),
            reserve_bytes: self.share(8, usize::MAX),
            pull_bytes: self.share(32, usual.pull_bytes),
            session_bytes: (self.row_bytes / 4) as usize,
            replication_bytes: self.share(64, usual.replication_bytes),
            apply_bytes: self.share(128, usual.apply_bytes),
            all_piece_bytes: self.share(16, usize::MAX),
            log_bytes,
            log_block_bytes: embedps_store::BLOCK_BYTES,
            log_entries: self.slack_bytes / 8 / INDEXED_ENTRY_BYTES,
            log_directory_bytes: self.slack_bytes / 6,
            min_checkpoint_log_bytes: usual.min_checkpoint_log_bytes.min(log_bytes / 4),
            ..usual
        }
    }

    pub(crate) fn share(&self, divisor: u64, at_most: usize) -> usize {
        at_most.min((self.slack_bytes / divisor) as usize)
    }
}

/// The limit of a node that has so much memory to itself. Its buffers and sockets are within that limit, so the rest is for page
/// tables and other programs. Outside a container, which `is_capped`, those include the operating system.
pub(crate) fn default_memory_bytes(memory_bytes: u64, is_capped: bool) -> u64 {
    let (divisor, least_bytes) = if is_capped { (20, 256 << 20) } else { (10, 2 << 30) };
    memory_bytes - (memory_bytes / divisor).max(least_bytes).min(memory_bytes / 5)
}

/// What so many clients count for. In a build with debug assertions, `EMBEDPS_CROWD_CLIENTS` says how many already count for a
/// crowd. So a test with a few clients can run the rules for thousands, both in the node and in the clients that hear its count.
pub(crate) fn counted_clients(clients: u32) -> u32 {
    static CROWD: LazyLock<Option<u32>> =
        LazyLock::new(|| std::env::var("EMBEDPS_CROWD_CLIENTS").ok()?.parse().ok());
    let is_crowd = cfg!(debug_assertions) && CROWD.is_some_and(|least| clients >= least);
    if is_crowd { clients.max(CROWD_CLIENTS) } else { clients }
}

/// The log is freed file by file, and keeps a few spare ones. So a small log needs small files.
pub(crate) fn log_file_bytes(limit_bytes: Option<u64>, disk: Option<Disk>, at_most: u64) -> u64 {
    let on_disk_bytes = disk.filter(|it| it.total_bytes > 0).map(|it| it.total_bytes / 4);
    let log_bytes = limit_bytes.into_iter().chain(on_disk_bytes).min().unwrap_or(u64::MAX);
    (log_bytes / 8).next_multiple_of(64 << 10).min(at_most)
}

/// Leaves room for checkpoints, and for other nodes on the same disk. The present log counts as room, or
/// the limit would shrink with every restart. There is no cap: the less log, the more often all rows are written.
pub(crate) fn default_log_bytes(disk: Disk, present_log_bytes: u64) -> u64 {
    let divisor = if disk.total_bytes < SMALL_DISK_BYTES { 2 } else { 6 };
    (disk.available_bytes.saturating_add(present_log_bytes) / divisor).max(MIN_LOG_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn rows_and_all_full_buffers_fit_in_memory() {
        for memory_bytes in [64 << 20, GIB, 4 * GIB, 100 * GIB] {
            let budget = MemoryBudget::new(memory_bytes);
            let limits = budget.limits(GIB);
            let node = limits.log_cache_bytes + 3 * budget.inbox_bytes() as usize + budget.response_bytes();
            let node = node + 2 * limits.reserve_bytes + limits.change_bytes + budget.line(1).key_bytes;
            assert!(limits.row_bytes + ((limits.queue_bytes + node) as u64) < memory_bytes);
            assert!(limits.row_bytes >= memory_bytes / 2);
        }
    }

    /// Nothing else tells the operator why such a copy stands still.
    #[test]
    fn a_node_without_room_for_a_piece_of_a_copy_is_over_its_limit() {
        for memory_bytes in [64 << 20, GIB, 4 * GIB, 100 * GIB] {
            let limits = MemoryBudget::new(memory_bytes).limits(GIB);
            assert!(limits.piece_bytes as u64 <= limits.overdraft_bytes);
        }
    }

    #[test]
    fn a_large_machine_gives_the_node_nine_tenths_and_a_small_one_keeps_a_fifth() {
        let percent =
            |gib: u64, is_capped| (default_memory_bytes(gib * GIB, is_capped) * 100).div_ceil(gib * GIB + 1);
        assert_eq!([1, 8, 16, 256].map(|gib| percent(gib, false)), [80, 80, 88, 90]);
        assert_eq!([1, 2, 8, 256].map(|gib| percent(gib, true)), [80, 88, 95, 95]);
    }

    #[test]
    fn the_log_takes_a_share_of_the_disk() {
        let log = |total: u64, available: u64, present: u64| {
            default_log_bytes(
                Disk { total_bytes: total * GIB, available_bytes: available * GIB },
                present * GIB,
            )
        };
        assert_eq!(log(1000, 900, 0), 150 * GIB);
        assert_eq!(log(100, 56, 4), 10 * GIB);
        assert_eq!(log(10, 8, 0), 4 * GIB);
        assert_eq!(log(10, 0, 0), MIN_LOG_BYTES);
    }
}
