//! The troubles that a node reports of itself. `embedps status` and the metrics both go by this list, and each has an alert.

use crate::NodeReport;

/// One thing that can be wrong with a node.
pub struct Trouble {
    /// Of its gauge, without the prefix.
    pub metric: &'static str,
    /// What it means, and what to do about it.
    pub advice: &'static str,
    /// Whether the node has it.
    pub is_in: fn(&NodeReport) -> bool,
}

impl Trouble {
    /// The gravest first.
    pub const ALL: [Self; 5] = [
        Self {
            metric: "out_of_memory",
            advice: "at the memory limit, so pushes that need new rows are refused. Add nodes, drop a table or raise \
                     --memory-limit",
            is_in: |node| node.out_of_memory,
        },
        Self {
            metric: "disk_trouble",
            advice: "the disk is full or does not answer. Free some space, or replace the node",
            is_in: |node| node.disk_trouble,
        },
        Self {
            metric: "disk_outgrown",
            advice: "the disk is too small for more rows, and a shard with a majority of such disks refuses new ones. Free \
                     some space until it holds four times the node's rows, or add nodes",
            is_in: |node| node.disk_is_outgrown,
        },
        Self {
            metric: "copy_lacks_room",
            advice: "a replica has no room for its checkpoint on the disk, so a move waits, and in memory mode a crash can \
                     lose more. Free some space, or replace the node",
            is_in: |node| node.copy_lacks_room,
        },
        Self {
            metric: "disk_unreadable",
            advice: "the disk gave an error when a replica was read, which may still be sound. The node keeps trying. Mend \
                     the disk, and restart the node if that takes it, before you accept any loss. Until then its log grows, \
                     and may fill the disk",
            is_in: |node| !node.unreadable.is_empty(),
        },
    ];
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_trouble_has_an_alert() {
        let rules = include_str!("../../../deploy/prometheus/alerts.yml");
        for Trouble { metric, .. } in Trouble::ALL {
            assert!(rules.contains(&format!("embedps_{metric} == 1")), "no rule reads {metric}");
        }
    }
}
