//! Whether staged tables fit the nodes' disks, by the [rules](embedps_protocol::disk_need) with which those refuse rows.
//!
//! A load that only adds rows need not ask, since its refusal changes nothing. A drop and a reservation cannot be taken back.

use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::disk_need::{RowSizes, most_row_bytes};
use embedps_protocol::{Address, Answer, DiskSize, Level, NodeReport, Op, ShardId};
use embedps_table::Usage;
use futures_util::{StreamExt, stream};

use crate::{Error, PARALLEL_REQUESTS, Staged};

/// Of a node that does not say. It is known to have room only for what it holds.
const UNKNOWN_SIZE: DiskSize = DiskSize { bytes: 0, limits_rows: false };

/// One node's disk and rows.
struct Disk {
    size: DiskSize,
    /// Without the staged tables.
    now: RowSizes,
    /// With those too.
    both: RowSizes,
    /// Once they have replaced the old ones.
    after: RowSizes,
}

impl Disk {
    /// By more than the shards' sizes differ.
    fn grows(&self) -> bool {
        self.after.bytes > self.now.bytes + self.now.bytes / 16
    }
}

impl Staged<'_> {
    /// Whether the disks would refuse so many bytes of rows beside the old ones.
    pub async fn lacks_disks_for_both(&self, bytes: u64) -> bool {
        let is_short = |it: Disk| it.size.limits_rows && it.both.fill_for_loads(it.size.bytes);
        self.find_short_disk(bytes, |it| it.bytes, |it| it.is_some_and(is_short)).await.is_some()
    }

    /// Fails unless the disks are known to take so many bytes of rows once the old tables are dropped.
    pub async fn check_disks_for_drop(&self, bytes: u64) -> Result<(), Error> {
        let is_short =
            |it: Disk| (it.size.limits_rows || it.grows()) && it.after.fill_for_loads(it.size.bytes);
        let Some(node) = self.find_short_disk(bytes, |it| it.bytes, |it| it.is_none_or(is_short)).await
        else {
            return Ok(());
        };
        let remedy = if self.map.level < Level::SECOND {
            "run `embedps upgrade finalize` so that the nodes can tell"
        } else {
            "free some space or add nodes"
        };
        Err(Error::Invalid(format!(
            "the snapshot's rows may not fit the disk of {node} even without the old tables; {remedy}, or drop those \
             tables yourself to try it all the same"
        )))
    }

    /// Fails if the tables' capacities and counts would outgrow the disks. They take so many bytes once those are full.
    pub async fn check_disks_for_capacities(&self, bytes: u64, is_backup: bool) -> Result<(), Error> {
        if self.tables().all(|table| table.spec.capacity.is_none() && table.spec.admission.is_none()) {
            return Ok(());
        }
        // A backup fits where it came from, even if those disks refused new rows.
        let is_short = |it: Disk| {
            let is_full = match is_backup {
                true => it.after.fill_for_loads(it.size.bytes),
                false => it.after.bytes > most_row_bytes(it.size.bytes),
            };
            it.size.limits_rows && it.grows() && is_full
        };
        let held_bytes = |it: &Usage| it.bytes.saturating_add(it.reserved_bytes);
        match self.find_short_disk(bytes, held_bytes, |it| it.is_some_and(is_short)).await {
            None => Ok(()),
            Some(node) => Err(Error::Invalid(format!(
                "the disk of {node} has no room for the {}'s `max_rows` or `candidates`; drop another table, free some space or add nodes",
                self.purpose.source()
            ))),
        }
    }

    /// One of a shard's majority that would be short. As with pushes, a minority's disks refuse nothing. A silent node has `None`.
    async fn find_short_disk(
        &self,
        bytes: u64,
        held_bytes: fn(&Usage) -> u64,
        is_short: impl Fn(Option<Disk>) -> bool,
    ) -> Option<&Address> {
        let reports = self.admin.survey_from(self.map.clone()).await.reports;
        let verdicts = stream::iter(self.map.nodes.keys()).map(async |node| match reports.get(node) {
            Some(report) => {
                (node, is_short(Some(self.disk(self.disk_size(node).await, report, bytes, held_bytes))))
            }
            None => (node, is_short(None)),
        });
        let verdicts: BTreeMap<_, _> = verdicts.buffer_unordered(PARALLEL_REQUESTS).collect().await;
        self.map.shards.iter().find_map(|placement| {
            placement
                .target
                .iter()
                .filter(|node| verdicts.get(node) == Some(&true))
                .nth(placement.target.len() / 2)
        })
    }

    fn disk(&self, size: DiskSize, report: &NodeReport, bytes: u64, held_bytes: fn(&Usage) -> u64) -> Disk {
        let staged = BTreeSet::from_iter(self.tables().map(|table| table.id));
        let replaced = BTreeSet::from_iter(self.replaced().map(|table| table.id));
        let [mut now, mut both, mut after] = [RowSizes::default(); 3];
        for replica in report.replicas.iter().filter(|replica| replica.shard != ShardId::CATALOG) {
            let (mut all_bytes, mut kept_bytes) = (0u64, 0u64);
            for (id, usage) in replica.tables.iter().filter(|(id, _)| !staged.contains(id)) {
                all_bytes = all_bytes.saturating_add(held_bytes(usage));
                kept_bytes =
                    kept_bytes.saturating_add(if replaced.contains(id) { 0 } else { held_bytes(usage) });
            }
            let new_bytes = self.map.portion(replica.shard).of(bytes);
            now.add(all_bytes);
            both.add(all_bytes.saturating_add(new_bytes));
            after.add(kept_bytes.saturating_add(new_bytes));
        }
        Disk { size, now, both, after }
    }

    async fn disk_size(&self, node: &Address) -> DiskSize {
        if self.map.level >= Level::SECOND
            && let Ok(Ok(Answer::DiskSize(size))) =
                self.admin.links.ask(node, Some(self.map.cluster), Op::DiskSize, crate::ask::SLOW).await
        {
            return size;
        }
        UNKNOWN_SIZE
    }
}
