//! The one order of all snapshots in a folder, whatever their series. Retention, chains and restores all go by it.
//!
//! A run lists the folder before its cut, and gives its snapshot the next number. So a snapshot comes after all that were begun
//! before its run, whatever the clocks say. Only overlapping runs can share a number, and their names then decide.
//!
//! A snapshot without a number gets one from the rules in [`Order::of`], which the next run writes down.

use std::collections::BTreeMap;

use anyhow::Result;

use super::markers::Marker;
use super::names::time_of;
use crate::folder::{Folder, Listing};

/// Release 0.5.0 put this before the name of a snapshot that was older than one with an earlier name.
const OVERTAKEN_PREFIX: &str = "_overtaken-";

pub(super) struct Order {
    numbers: BTreeMap<String, u64>,
    /// Those whose numbers are in no marker yet, the oldest first.
    unrecorded: Vec<String>,
}

impl Order {
    pub(super) fn of(Listing { files, subfolders }: &Listing) -> Self {
        let mut numbers = BTreeMap::new();
        for (word, name) in Marker::Order.all(files) {
            // Two runs may have numbered the same snapshot, and the lower number comes first in a listing.
            if let Ok(number) = word.parse() {
                numbers.entry(name.to_owned()).or_insert(number);
            }
        }
        let mut order = Self { numbers, unrecorded: Vec::new() };
        let is_overtaken = |name: &str| files.contains_key(&format!("{OVERTAKEN_PREFIX}{name}"));

        // An earlier release has marked these, and has done so since the last run that wrote numbers.
        let mut marked = Vec::from_iter(Marker::Series.all(files).map(|(_, name)| name));
        marked.sort_by_cached_key(|name| (!is_overtaken(name), *name));
        for name in marked {
            order.add(name, Self::next);
        }
        // The others are kept for good, or were copied here, perhaps long after they were taken. Only their names tell when.
        for name in subfolders.iter().filter(|name| time_of(name).is_some()) {
            order.add(name, |order| {
                let earlier = order.numbers.range(..name.clone()).filter(|_| !is_overtaken(name));
                earlier.map(|(_, number)| *number).max().unwrap_or(0)
            });
        }
        order
    }

    fn add(&mut self, name: &str, number: impl FnOnce(&Self) -> u64) {
        if !self.numbers.contains_key(name) {
            self.numbers.insert(name.into(), number(self));
            self.unrecorded.push(name.into());
        }
    }

    /// The number of a snapshot that is cut after this listing.
    pub(super) fn next(&self) -> u64 {
        self.numbers.values().max().map_or(1, |last| last.saturating_add(1))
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

    /// Gives this snapshot the [next](Self::next) number. The oldest are written first, so an interruption changes no place.
    pub(super) async fn append(&self, folder: &Folder, name: &str) -> Result<()> {
        let unrecorded = self.unrecorded.iter().map(|name| self.place(name));
        for (number, name) in unrecorded.chain([(self.next(), name)]) {
            Marker::Order.put(folder, &format!("{number:012}"), name).await?;
        }
        Ok(())
    }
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
        let files = [("_order-1-", 5), ("_order-2-", 4), ("_series-a-", 3)];
        assert_eq!(hours_in_order(&[1, 3, 4, 5], &files), [1, 5, 4, 3]);
    }
}
