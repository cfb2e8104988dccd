//! The one order of all snapshots in a folder, whatever their series. Retention, chains and restores all go by it.
//!
//! A run lists the folder before its cut, and gives its snapshot the next number. So a snapshot comes after all that were begun
//! before its run, whatever the clocks say. A number is also at least the clock's milliseconds, so snapshots that were taken
//! in two folders and then copied into one merge by their times. Among equal numbers, the names decide.
//! Those times may have been wrong, so the shards' logs have the last word on what is restored or deleted: see [`Cuts`].
//!
//! A snapshot without a number gets one from the rules in [`Order::of`], which the next run writes down.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::Result;
use embedps_protocol::{ClusterId, Lineage};

use super::markers::Marker;
use super::names::time_of;
use crate::finished::Finished;
use crate::folder::{Folder, Listing};

/// Release 0.5.0 put this before the name of a snapshot that was older than one with an earlier name.
const OVERTAKEN_PREFIX: &str = "_overtaken-";

pub(super) struct Order {
    numbers: BTreeMap<String, u64>,
    /// Those whose numbers are in no marker yet, by name.
    unrecorded: Vec<String>,
    /// The clock just after the listing, and so before any cut that follows it.
    listed_at_ms: u64,
}

impl Order {
    pub(super) fn of(Listing { files, subfolders }: &Listing) -> Self {
        let mut numbers = BTreeMap::<String, u64>::new();
        for (word, name) in Marker::Order.all(files) {
            // Two runs may have numbered the same snapshot.
            if let Ok(number) = word.parse::<u64>() {
                numbers.entry(name.to_owned()).and_modify(|it| *it = number.min(*it)).or_insert(number);
            }
        }
        let is_overtaken = |name: &str| files.contains_key(&format!("{OVERTAKEN_PREFIX}{name}"));
        let overtaken = numbers.iter().filter(|(name, _)| is_overtaken(name));
        let after_overtaken = overtaken.map(|(_, number)| number.saturating_add(1)).max().unwrap_or(0);

        // An earlier release has taken the others. They may have been copied here long after that, so only their names tell when.
        let marked = Marker::Series.all(files).map(|(_, name)| name);
        let names = BTreeSet::from_iter(marked.chain(subfolders.iter().map(String::as_str)));
        let mut unrecorded = Vec::new();
        for name in names {
            let Some(time) = time_of(name).filter(|_| !numbers.contains_key(name)) else { continue };
            let earlier = numbers.range(..name.to_owned()).map(|(_, number)| *number);
            let number = earlier.fold(milliseconds(time).max(after_overtaken), u64::max);
            numbers.insert(name.into(), if is_overtaken(name) { 0 } else { number });
            unrecorded.push(name.to_owned());
        }
        Self { numbers, unrecorded, listed_at_ms: milliseconds(SystemTime::now()) }
    }

    /// The number of a snapshot that is cut after this listing.
    pub(super) fn next(&self) -> u64 {
        self.numbers.values().max().map_or(1, |last| last.saturating_add(1)).max(self.listed_at_ms)
    }

    /// It is greater for a newer snapshot.
    pub(super) fn place<'a>(&self, name: &'a str) -> (u64, &'a str) {
        (self.numbers.get(name).copied().unwrap_or(0), name)
    }

    pub(super) fn newest_first<'a>(&self, names: impl Iterator<Item = &'a str>) -> Vec<&'a str> {
        let mut names = Vec::from_iter(names);
        names.sort_by_cached_key(|name| std::cmp::Reverse(self.place(name)));
        names
    }

    /// Gives this snapshot the [next](Self::next) number. The others are written first, so that they stay before it.
    pub(super) async fn append(&self, folder: &Folder, name: &str) -> Result<()> {
        let unrecorded = self.unrecorded.iter().map(|name| self.place(name));
        for (number, name) in unrecorded.chain([(self.next(), name)]) {
            Marker::Order.put(folder, &format!("{number:015}"), name).await?;
        }
        Ok(())
    }
}

/// The log of each shard up to the entry at which a snapshot has cut it. Manifests before format 4 do not say.
pub(super) struct Cuts {
    cluster: Option<ClusterId>,
    logs: BTreeMap<u32, Lineage>,
}

impl Cuts {
    pub(super) fn of(snapshot: &Finished) -> Self {
        let shards = snapshot.parts.iter().flat_map(|it| it.about.ranges.iter().zip(&it.about.cut_origins));
        let logs = shards.map(|(range, origin)| (range.shard, origin.ancestry.lineage.clone())).collect();
        Self { cluster: snapshot.cluster(), logs }
    }

    /// Whether every shard had passed the other's cut. Cuts on the two sides of a `recover` or a rollback have no such order.
    pub(super) fn are_after(&self, other: &Self) -> bool {
        let has_passed = |(shard, theirs): (&u32, &Lineage)| {
            self.logs
                .get(shard)
                .is_some_and(|own| own.last() != theirs.last() && own.reigns_since(theirs.last()).is_some())
        };
        self.cluster == other.cluster && !other.logs.is_empty() && other.logs.iter().all(has_passed)
    }
}

fn milliseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(hour: u32) -> String {
        format!("2030-01-31T{hour:02}0000.000Z-0000beef")
    }

    fn hours_in_order(hours: &[u32], files: &[(&str, u32)]) -> Vec<u32> {
        let listing = Listing {
            files: files.iter().map(|(prefix, hour)| (format!("{prefix}{}", name(*hour)), 0)).collect(),
            subfolders: hours.iter().copied().map(name).collect(),
        };
        let (order, mut hours) = (Order::of(&listing), hours.to_vec());
        hours.sort_by_key(|hour| (order.place(&name(*hour)).0, *hour));
        hours
    }

    #[test]
    fn a_series_of_an_earlier_release_keeps_its_order() {
        let files = [("_series-a-", 1), ("_series-b-", 3), ("_series-a-", 9), ("_overtaken-", 9)];
        assert_eq!(hours_in_order(&[1, 2, 3, 4, 9], &files), [9, 1, 2, 3, 4]);
    }

    #[test]
    fn a_snapshot_from_after_a_rollback_is_the_newest_and_one_from_an_archive_is_not() {
        let [first, second] =
            [1, 2].map(|it| format!("_order-{}-", milliseconds(time_of(&name(5)).unwrap()) + it));
        let mut files = vec![(&*first, 5), (&second, 4), ("_series-a-", 2), ("_series-a-", 6)];
        assert_eq!(hours_in_order(&[1, 2, 4, 5, 6], &files), [1, 2, 5, 4, 6]);
        // The clock was behind after the rollback.
        files.splice(2.., [("_series-a-", 3), ("_overtaken-", 4), ("_overtaken-", 5)]);
        assert_eq!(hours_in_order(&[3, 4, 5], &files), [5, 4, 3]);
    }
}
