//! How much log a node may keep on its disk.
//!
//! A log that is smaller than the rows caps the pushes, since checkpoints must write all rows to free it once. So unless the
//! operator has set a limit, the log may always grow to twice the rows, and a disk that lacks the room for that takes no new rows.
//!
//! What a restore has staged does not count for that, since it soon replaces other rows or goes. Imports and restores go on until
//! the checkpoints would hardly fit. So a backup fits where it came from, even beside the tables that it replaces.

use std::collections::VecDeque;

use embedps_protocol::disk::DiskRoom;
use embedps_protocol::peer::DiskShortage;

use crate::Limits;

/// What the log leaves free on its disk besides the checkpoints' room, for writes that are under way.
const DISK_SLACK_BYTES: u64 = 256 << 20;
/// A log this small is not what fills a disk. It goes on until a write finds no room, and that is then reported.
const MIN_LOG_BOUND_BYTES: u64 = 16 << 20;
const LEAST_LOG_PER_ROW_BYTE: u64 = 2;
/// About what that comes to, with the checkpoints and their drafts.
const DISK_PER_ROW_BYTE: u64 = 4;
/// Within half as many ticks, the store has usually removed the files that the node no longer counts.
const MAX_LOOKS: usize = 160;

/// The rows of the replicas that keep a log.
#[derive(Clone, Copy, Default)]
pub(super) struct RowSizes {
    pub(super) bytes: u64,
    largest_bytes: u64,
}

impl RowSizes {
    pub(super) fn add(&mut self, replica_bytes: u64) {
        self.bytes += replica_bytes;
        self.largest_bytes = self.largest_bytes.max(replica_bytes);
    }

    /// For the checkpoints that are written beside the finished ones.
    fn draft_room_bytes(self) -> u64 {
        self.least_draft_room_bytes().max(self.bytes / 2)
    }

    /// What an import or a restore leaves for the log and the writes under way.
    fn loading_log_bytes(self) -> u64 {
        self.bytes / 4 + DISK_SLACK_BYTES.min(self.bytes / 2)
    }

    /// Without this, nothing would ever free the log. The log's files take a little more than its bound.
    fn least_draft_room_bytes(self) -> u64 {
        self.largest_bytes + self.largest_bytes / 6
    }
}

/// What a node's replicas take.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) all: RowSizes,
    /// Without what a restore has staged, and with what tables have reserved, since their pushes are not refused.
    pub(super) in_use: RowSizes,
    /// On the disk.
    pub(super) checkpoint_bytes: u64,
    pub(super) draft_bytes: u64,
    pub(super) log_bytes: u64,
}

impl Usage {
    /// For the log and the drafts.
    fn room_bytes(&self, disk: DiskRoom) -> u64 {
        disk.free_bytes.saturating_add(self.log_bytes + self.draft_bytes)
    }
}

/// What the node's files could take together, at each of the last ticks.
///
/// A refusal is final, so it rests on their median. Files that are written or freed show in the free space only a moment later.
#[derive(Default)]
pub(super) struct Capacity {
    looks: VecDeque<u64>,
    /// The rows that may come before pushes are refused.
    pub(super) free_row_bytes: Option<u64>,
}

impl Capacity {
    /// At each tick.
    pub(super) fn judge(&mut self, limits: &Limits, disk: DiskRoom, usage: &Usage) -> DiskShortage {
        if !limits.log_grows_with_rows || disk.free_bytes == u64::MAX {
            self.free_row_bytes = (!limits.log_grows_with_rows).then_some(u64::MAX);
            return DiskShortage::default();
        }
        self.looks.push_front(usage.room_bytes(disk).saturating_add(usage.checkpoint_bytes));
        self.looks.truncate(MAX_LOOKS);
        let median_bytes = *Vec::from(self.looks.clone()).select_nth_unstable(self.looks.len() / 2).1;
        // One look does not err by so much, so a disk that has been enlarged counts at once.
        let bytes = median_bytes.max(self.looks[0] / 2);
        let lacks = |rows: RowSizes, log_bytes: u64| {
            rows.bytes * LEAST_LOG_PER_ROW_BYTE > MIN_LOG_BOUND_BYTES
                && bytes < rows.bytes + rows.draft_room_bytes() + log_bytes
        };
        let most_row_bytes = (bytes / DISK_PER_ROW_BYTE).max(MIN_LOG_BOUND_BYTES / LEAST_LOG_PER_ROW_BYTE);
        self.free_row_bytes = Some(most_row_bytes.saturating_sub(usage.in_use.bytes));
        DiskShortage {
            for_pushes: lacks(usage.in_use, usage.in_use.bytes * LEAST_LOG_PER_ROW_BYTE),
            for_loads: lacks(usage.all, usage.all.loading_log_bytes()),
        }
    }
}

/// The limit, or less if the log would take the room of the checkpoints that free it.
pub(super) fn log_bound(limits: &Limits, disk: DiskRoom, usage: &Usage) -> u64 {
    let Usage { all, checkpoint_bytes, .. } = *usage;
    let least_bytes = if limits.log_grows_with_rows { all.bytes * LEAST_LOG_PER_ROW_BYTE } else { 0 };
    let room_bytes = usage.room_bytes(disk);
    // As a rule it leaves room for all rows anew and one shard twice, which costs it at most half of its own.
    let ample_bytes = (all.bytes + all.largest_bytes + DISK_SLACK_BYTES).min(room_bytes / 2);
    let unsaved_bytes = all.bytes.saturating_sub(checkpoint_bytes);
    // New rows that are under way will be in the next draft as well as in the log.
    let spare_bytes = room_bytes.saturating_sub(all.least_draft_room_bytes());
    let on_disk_bytes = (room_bytes - ample_bytes)
        .min(spare_bytes - DISK_SLACK_BYTES.min(spare_bytes / 2))
        .max(least_bytes.min(room_bytes.saturating_sub(unsaved_bytes + all.draft_room_bytes())))
        .max(MIN_LOG_BOUND_BYTES);
    let limit_bytes = limits.log_bytes - disk.summary_bytes.min(limits.log_bytes / 2);
    on_disk_bytes.min(limit_bytes.max(least_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// With 100 GiB of rows in ten shards, and a limit of 60 GiB.
    fn bound(log_grows_with_rows: bool, disk: u64, checkpoints: u64, drafts: u64) -> (u64, bool) {
        let limits = Limits { log_bytes: 60 * GIB, log_grows_with_rows, ..Limits::default() };
        let rows = RowSizes { bytes: 100 * GIB, largest_bytes: 10 * GIB };
        let usage = Usage {
            all: rows,
            in_use: rows,
            checkpoint_bytes: checkpoints * GIB,
            draft_bytes: drafts * GIB,
            log_bytes: 20 * GIB,
        };
        let disk = DiskRoom { free_bytes: (disk - checkpoints - drafts - 20) * GIB, summary_bytes: 0 };
        let shortage = Capacity::default().judge(&limits, disk, &usage);
        (log_bound(&limits, disk, &usage) / GIB, shortage.for_pushes)
    }

    #[test]
    fn rows_are_refused_only_if_the_lack_of_space_lasts() {
        let limits = Limits { log_grows_with_rows: true, ..Limits::default() };
        let rows = RowSizes { bytes: GIB, largest_bytes: GIB };
        let (mut capacity, usage) =
            (Capacity::default(), Usage { all: rows, in_use: rows, ..Usage::default() });
        let refusals = [(200, 5), (40, 3), (200, 5), (100, 3), (10, 5), (100, 5)].map(|(ticks, free)| {
            let disk = DiskRoom { free_bytes: free * GIB, summary_bytes: 0 };
            (0..ticks).fold(false, |_, _| capacity.judge(&limits, disk, &usage).for_pushes)
        });
        assert_eq!(refusals, [false, false, false, true, true, false]);
    }

    #[test]
    fn the_log_may_take_twice_the_rows_unless_the_operator_or_the_disk_says_otherwise() {
        for checkpoints in [0, 100] {
            assert_eq!(bound(true, 1000, checkpoints, 0), (200, false));
            assert_eq!(bound(true, 350, checkpoints, 0), (200, false));
            assert_eq!(bound(true, 300, checkpoints, 0), (if checkpoints == 0 { 189 } else { 150 }, true));
            assert_eq!(bound(false, 300, checkpoints, 0), (60, false));
        }
    }

    #[test]
    fn no_row_is_refused_for_a_draft_or_for_the_checkpoint_of_a_dropped_table() {
        assert_eq!(bound(true, 350, 100, 10), (200, false));
        assert_eq!(bound(true, 350, 200, 0), (100, false));
    }
}
