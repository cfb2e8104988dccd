//! How much log a node may keep on its disk.
//!
//! A log that is smaller than the rows caps the pushes, since checkpoints must write all rows to free it once. So unless the
//! operator has set a limit, the log may always grow to twice the rows, and a disk that lacks the room for that takes no new rows.

use embedps_protocol::disk::DiskRoom;

use crate::Limits;

/// What the log leaves free on its disk besides the checkpoints' room, for writes that are under way.
const DISK_SLACK_BYTES: u64 = 256 << 20;
/// A log this small is not what fills a disk. It goes on until a write finds no room, and that is then reported.
const MIN_LOG_BOUND_BYTES: u64 = 16 << 20;
const LEAST_LOG_PER_ROW_BYTE: u64 = 2;

/// What a node's replicas take.
#[derive(Default)]
pub(super) struct Usage {
    /// Of the replicas that keep a log, and of the largest of them.
    pub(super) row_bytes: u64,
    pub(super) largest_bytes: u64,
    /// On the disk.
    pub(super) checkpoint_bytes: u64,
    pub(super) log_bytes: u64,
}

#[derive(Debug, PartialEq)]
pub(super) struct LogBound {
    pub(super) bytes: u64,
    /// Whether the disk is too small for more rows.
    pub(super) is_outgrown: bool,
}

/// The limit, or less if the log would take the room of the checkpoints that free it.
pub(super) fn log_bound(limits: &Limits, disk: DiskRoom, usage: &Usage) -> LogBound {
    let Usage { row_bytes, largest_bytes, checkpoint_bytes, log_bytes } = *usage;
    let least_bytes = if limits.log_grows_with_rows { row_bytes * LEAST_LOG_PER_ROW_BYTE } else { 0 };
    let room_bytes = disk.free_bytes.saturating_add(log_bytes);
    // As a rule it leaves room for all rows anew and one shard twice, which costs it at most half of its own.
    let ample_bytes = (row_bytes + largest_bytes + DISK_SLACK_BYTES).min(room_bytes / 2);
    let needed_bytes = row_bytes.saturating_sub(checkpoint_bytes) + largest_bytes.max(row_bytes / 2);
    let on_disk_bytes = (room_bytes - ample_bytes)
        .max(least_bytes.min(room_bytes.saturating_sub(needed_bytes)))
        .max(MIN_LOG_BOUND_BYTES);
    let limit_bytes = limits.log_bytes - disk.summary_bytes.min(limits.log_bytes / 2);
    LogBound {
        bytes: on_disk_bytes.min(limit_bytes.max(least_bytes)),
        is_outgrown: on_disk_bytes < least_bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// With 100 GiB of rows in ten shards, and a limit of 60 GiB.
    fn bound(log_grows_with_rows: bool, disk: u64, checkpoints: u64) -> (u64, bool) {
        let limits = Limits { log_bytes: 60 * GIB, log_grows_with_rows, ..Limits::default() };
        let usage = Usage {
            row_bytes: 100 * GIB,
            largest_bytes: 10 * GIB,
            checkpoint_bytes: checkpoints * GIB,
            log_bytes: 20 * GIB,
        };
        let disk = DiskRoom { free_bytes: (disk - checkpoints - 20) * GIB, summary_bytes: 0 };
        let bound = log_bound(&limits, disk, &usage);
        (bound.bytes / GIB, bound.is_outgrown)
    }

    #[test]
    fn the_log_may_take_twice_the_rows_unless_the_operator_or_the_disk_says_otherwise() {
        for checkpoints in [0, 100] {
            assert_eq!(bound(true, 1000, checkpoints), (200, false));
            assert_eq!(bound(true, 350, checkpoints), (200, false));
            assert_eq!(bound(true, 300, checkpoints), (if checkpoints == 0 { 189 } else { 150 }, true));
            assert_eq!(bound(false, 300, checkpoints), (60, false));
        }
    }
}
