//! How much log a node may keep on its disk.
//!
//! A log that is smaller than the rows caps the pushes, since checkpoints must write all rows to free it once. So unless the
//! operator has set a limit, the log may always grow to twice the rows, and a disk that lacks the room for that takes no new rows.
//!
//! In memory mode a stop must write all rows, and no full log ever holds pushes up. So the same room is kept, and even with a
//! limit the rows end where their checkpoints would hardly fit.
//!
//! What a restore has staged does not count for that, since it soon replaces other rows or goes. Imports and restores go on until
//! the checkpoints would hardly fit. So a backup fits where it came from, even beside the tables that it replaces.
//!
//! Nodes that share a disk each go by their own files and an equal part of the free space, so together they count it once.

use std::collections::VecDeque;

use embedps_protocol::DiskSize;
use embedps_protocol::disk::DiskRoom;
use embedps_protocol::disk_need::{
    DISK_SLACK_BYTES, LEAST_LOG_PER_ROW_BYTE, MIN_LOG_BOUND_BYTES, RowSizes, most_row_bytes,
};
use embedps_protocol::peer::DiskShortage;

use crate::Limits;

/// With this many times the rows in the log, checkpoints add about a quarter to what the disk writes.
const USUAL_LOG_PER_ROW_BYTE: u64 = 5;
/// What a restart replays in a minute, at half the rate of a local NVMe disk.
const MINUTE_OF_REPLAY_BYTES: u64 = 60 * 1_500_000_000;
/// Within half as many ticks, the store has usually removed the files that the node no longer counts.
const MAX_LOOKS: usize = 160;
/// The last push before new rows are refused may pass their planned size by this part.
const ROWS_PER_OVERSHOT_ROW: u64 = 4;
/// No push adds so much, even if its bytes become floats with Adam's state.
const MAX_GROWTH_MIB: u64 = 4096;

/// What a node's replicas take.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) shards: u64,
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
    /// The other nodes that keep rows on this disk.
    sharers: u32,
    pub(super) has_rows_without_log: bool,
    /// The rows that may come before pushes are refused.
    pub(super) free_row_bytes: Option<u64>,
}

impl Capacity {
    pub(super) fn share_with(&mut self, others: u32) {
        if std::mem::replace(&mut self.sharers, others) != others {
            tracing::debug!(others, "this node shares its disk's free space with other nodes");
            self.looks.clear();
        }
    }

    pub(super) fn sharers(&self) -> u32 {
        self.sharers
    }

    /// With this one.
    pub(super) fn nodes(&self) -> u64 {
        u64::from(self.sharers) + 1
    }

    pub(super) fn own_free_bytes(&self, disk: DiskRoom) -> u64 {
        match disk.free_bytes {
            u64::MAX => u64::MAX,
            free_bytes => disk.spare_bytes + free_bytes.saturating_sub(disk.spare_bytes) / self.nodes(),
        }
    }

    /// At each tick.
    pub(super) fn judge(&mut self, limits: &Limits, disk: DiskRoom, usage: &Usage) -> DiskShortage {
        if disk.free_bytes != u64::MAX {
            self.looks.push_front(
                usage.room_bytes(disk).saturating_add(usage.checkpoint_bytes + disk.replaced_bytes),
            );
            self.looks.truncate(MAX_LOOKS);
        }
        let DiskSize { bytes, limits_rows } = self.size(limits);
        if !limits_rows || disk.free_bytes == u64::MAX {
            self.free_row_bytes = (!limits_rows).then_some(u64::MAX);
            return DiskShortage::default();
        }
        let free_bytes =
            *self.free_row_bytes.insert(most_row_bytes(bytes).saturating_sub(usage.in_use.bytes));
        // A push has a part for each shard.
        let push_mib =
            ((free_bytes + most_row_bytes(bytes) / ROWS_PER_OVERSHOT_ROW) / usage.shards.max(1)) >> 20;
        DiskShortage {
            above_mib: (push_mib < MAX_GROWTH_MIB).then_some(push_mib as u16),
            for_pushes: match limits.log_grows_with_rows {
                true => usage.in_use.fill_for_pushes(bytes),
                false => usage.in_use.fill_for_loads(bytes),
            },
            for_loads: usage.all.fill_for_loads(bytes),
        }
    }

    pub(super) fn size(&self, limits: &Limits) -> DiskSize {
        let bytes = self.looks.front().map_or(u64::MAX, |last_bytes| {
            let median_bytes = *Vec::from(self.looks.clone()).select_nth_unstable(self.looks.len() / 2).1;
            // One look does not err by so much, so a disk that has been enlarged counts at once.
            median_bytes.max(last_bytes / 2)
        });
        DiskSize { bytes, limits_rows: limits.log_grows_with_rows || self.has_rows_without_log }
    }
}

/// The log that checkpoints aim at if there is room. More of it spares the disk their writes, and makes a restart longer.
pub(super) fn wanted_log_bytes(row_bytes: u64) -> u64 {
    MINUTE_OF_REPLAY_BYTES.clamp(row_bytes * LEAST_LOG_PER_ROW_BYTE, row_bytes * USUAL_LOG_PER_ROW_BYTE)
}

/// How much the log must have grown before a shard is checkpointed again. So checkpoints write at most 8/7 of the log's bytes.
///
/// Nothing is awaited for rows so few that they wear no disk, or if the rest of the span would be too short for a round.
pub(super) fn paying_log_bytes(limits: &Limits, row_bytes: u64, span_bytes: u64) -> u64 {
    let bytes = row_bytes / 8 * 7;
    if row_bytes > limits.min_checkpoint_log_bytes / 16 && bytes <= span_bytes / 2 { bytes } else { 0 }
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

/// What the spools of cuts must leave free: the room of the next checkpoints, and enough for the log to grow until a spool
/// has been deleted.
pub(super) fn kept_from_spools(disk: DiskRoom, usage: &Usage) -> u64 {
    let unsaved_bytes = usage.all.bytes.saturating_sub(usage.checkpoint_bytes);
    let checkpoint_bytes =
        (unsaved_bytes + usage.all.least_draft_room_bytes()).saturating_sub(usage.draft_bytes);
    checkpoint_bytes + DISK_SLACK_BYTES.min(disk.free_bytes.saturating_sub(checkpoint_bytes) / 2)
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
            shards: 10,
            all: rows,
            in_use: rows,
            checkpoint_bytes: checkpoints * GIB,
            draft_bytes: drafts * GIB,
            log_bytes: 20 * GIB,
        };
        let disk = DiskRoom { free_bytes: (disk - checkpoints - drafts - 20) * GIB, ..DiskRoom::default() };
        let shortage = Capacity::default().judge(&limits, disk, &usage);
        (log_bound(&limits, disk, &usage) / GIB, shortage.for_pushes)
    }

    #[test]
    fn a_node_counts_its_own_spare_files_and_its_part_of_the_free_space() {
        let (mut capacity, limits) = (Capacity::default(), Limits::default());
        let disk = DiskRoom {
            free_bytes: 10 * GIB,
            spare_bytes: GIB,
            replaced_bytes: 2 * GIB,
            ..DiskRoom::default()
        };
        let sizes = [0, 0, 2].map(|others| {
            capacity.share_with(others);
            let free_bytes = capacity.own_free_bytes(disk);
            capacity.judge(&limits, DiskRoom { free_bytes, ..disk }, &Usage::default());
            capacity.size(&limits).bytes / GIB
        });
        assert_eq!(sizes, [12, 12, 6]);
    }

    #[test]
    fn rows_are_refused_only_if_the_lack_of_space_lasts() {
        let limits = Limits { log_grows_with_rows: true, ..Limits::default() };
        let rows = RowSizes { bytes: GIB, largest_bytes: GIB };
        let (mut capacity, usage) =
            (Capacity::default(), Usage { all: rows, in_use: rows, ..Usage::default() });
        let refusals = [(200, 5), (40, 3), (200, 5), (100, 3), (10, 5), (100, 5)].map(|(ticks, free)| {
            let disk = DiskRoom { free_bytes: free * GIB, ..DiskRoom::default() };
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
    fn a_large_node_keeps_less_log_for_each_row_but_never_less_than_twice_the_rows() {
        assert_eq!([1, 10, 30, 100].map(|rows| wanted_log_bytes(rows * GIB) / GIB), [5, 50, 83, 200]);
    }

    #[test]
    fn no_row_is_refused_for_a_draft_or_for_the_checkpoint_of_a_dropped_table() {
        assert_eq!(bound(true, 350, 100, 10), (200, false));
        assert_eq!(bound(true, 350, 200, 0), (100, false));
    }
}
