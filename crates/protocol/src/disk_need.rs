//! How much of a disk some rows need. Nodes refuse rows by it, and a restore asks it before it changes anything.

/// A log this small is not what fills a disk. It goes on until a write finds no room, and that is then reported.
pub const MIN_LOG_BOUND_BYTES: u64 = 16 << 20;
/// What the log leaves free on its disk besides the checkpoints' room, for writes that are under way.
pub const DISK_SLACK_BYTES: u64 = 256 << 20;
/// A smaller log caps the pushes, since checkpoints must write all rows to free it once.
pub const LEAST_LOG_PER_ROW_BYTE: u64 = 2;
/// About what that comes to, with the checkpoints and their drafts.
pub(crate) const DISK_PER_ROW_BYTE: u64 = 4;

/// The rows of a node's replicas.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowSizes {
    /// Of all.
    pub bytes: u64,
    /// Of one replica.
    pub largest_bytes: u64,
}

impl RowSizes {
    /// One more replica.
    pub fn add(&mut self, replica_bytes: u64) {
        self.bytes = self.bytes.saturating_add(replica_bytes).min(u64::MAX / 8);
        self.largest_bytes = self.largest_bytes.max(replica_bytes).min(self.bytes);
    }

    /// For the checkpoints that are written beside the finished ones.
    pub fn draft_room_bytes(self) -> u64 {
        self.least_draft_room_bytes().max(self.bytes / 2)
    }

    /// Without this, nothing would ever free the log. The log's files take a little more than its bound.
    pub fn least_draft_room_bytes(self) -> u64 {
        self.largest_bytes + self.largest_bytes / 6
    }

    /// Whether such a disk takes no further rows from pushes.
    pub fn fill_for_pushes(self, disk_bytes: u64) -> bool {
        self.fill(disk_bytes, self.bytes * LEAST_LOG_PER_ROW_BYTE)
    }

    /// Nor from an import or a restore, which leave less for the log and the writes under way.
    pub fn fill_for_loads(self, disk_bytes: u64) -> bool {
        self.fill(disk_bytes, self.bytes / 4 + DISK_SLACK_BYTES.min(self.bytes / 2))
    }

    fn fill(self, disk_bytes: u64, log_bytes: u64) -> bool {
        self.bytes > most_row_bytes(0) && disk_bytes < self.bytes + self.draft_room_bytes() + log_bytes
    }
}

/// The rows that may be planned for such a disk.
pub fn most_row_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / DISK_PER_ROW_BYTE).max(MIN_LOG_BOUND_BYTES / LEAST_LOG_PER_ROW_BYTE)
}
