//! A line in which each asker gets an equal share of the bytes, and keeps its own order.
//!
//! This is fair queueing. A clock counts the bytes that each asker would have been served if all were served at once.
//! An item is stamped with the time on that clock at which it would be done, and the lowest stamp goes first. So equal
//! askers take turns, a small item passes large ones, and none starves.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::Time;

pub(super) struct FairQueue<K, T> {
    /// The items by stamp and serial number, with their sizes. They are boxed, since a tree takes room for eleven even for one, and
    /// a node may have thousands of queues.
    items: BTreeMap<(u128, u64), (K, usize, Box<T>)>,
    /// By serial number.
    arrivals: BTreeMap<u64, Time>,
    /// The place of each asker's last item.
    tails: BTreeMap<K, (u128, u64)>,
    clock: u128,
    serial: u64,
    /// The items up to this serial number go first, in their order of arrival.
    promoted: u64,
    bytes: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        let (items, arrivals, tails) = Default::default();
        Self { items, arrivals, tails, clock: 0, serial: 0, promoted: 0, bytes: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub(super) fn join(&mut self, now: Time, asker: K, bytes: usize, item: T) {
        self.serial += 1;
        let start = self.tails.get(&asker).map_or(self.clock, |(stamp, _)| *stamp);
        let place = (start + bytes as u128, self.serial);
        self.tails.insert(asker, place);
        self.items.insert(place, (asker, bytes, Box::new(item)));
        self.arrivals.insert(self.serial, now);
        self.bytes += bytes;
    }

    pub(super) fn next(&self) -> Option<&T> {
        self.items.values().next().map(|(.., item)| &**item)
    }

    pub(super) fn pop(&mut self) -> Option<T> {
        let (place, (asker, bytes, item)) = self.items.pop_first()?;
        let shared = self.clock + (bytes / self.askers()) as u128;
        self.clock = self.clock.max(shared.clamp(place.0.saturating_sub(bytes as u128), place.0));
        self.bytes -= bytes;
        self.arrivals.remove(&place.1);
        if self.tails.get(&asker) == Some(&place) {
            self.tails.remove(&asker);
        }
        self.free_if_empty();
        Some(*item)
    }

    /// Frees the trees, which keep their memory when they become empty.
    fn free_if_empty(&mut self) {
        if self.items.is_empty() {
            (self.items, self.arrivals, self.tails) = Default::default();
        }
    }

    /// Serves an asker that has one item, out of its turn.
    pub(super) fn pop_only(&mut self, asker: K) -> Option<T> {
        let (_, bytes, _) = self.items.get(self.tails.get(&asker)?)?;
        self.clock += (bytes / self.askers()) as u128;
        self.take_only(asker)
    }

    /// For an asker that has one item.
    pub(super) fn take_only(&mut self, asker: K) -> Option<T> {
        let place = self.tails.remove(&asker)?;
        let (_, bytes, item) = self.items.remove(&place)?;
        self.bytes -= bytes;
        self.arrivals.remove(&place.1);
        self.free_if_empty();
        Some(*item)
    }

    /// Lets no item pass those that have had such a `wait`. For askers that have one item each.
    pub(super) fn promote(&mut self, now: Time, wait: Duration) {
        let overdue = self.arrivals.range(self.promoted + 1..).take_while(|(_, at)| now - **at >= wait);
        let Some((&last, _)) = overdue.last() else { return };
        self.promoted = last;
        let moved = Vec::from_iter(self.items.extract_if((1, 0).., |(_, serial), _| *serial <= last));
        for (place @ (_, serial), item) in moved {
            self.tails
                .get_mut(&item.0)
                .filter(|tail| **tail == place)
                .into_iter()
                .for_each(|tail| tail.0 = 0);
            self.items.insert((0, serial), item);
        }
    }

    pub(super) fn has(&self, asker: K) -> bool {
        self.tails.contains_key(&asker)
    }

    pub(super) fn last_of(&mut self, asker: K) -> Option<&mut T> {
        self.items.get_mut(self.tails.get(&asker)?).map(|(.., item)| &mut **item)
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.items.values_mut().map(|(.., item)| &mut **item)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn askers(&self) -> usize {
        self.tails.len()
    }

    pub(super) fn oldest(&self) -> Option<Time> {
        self.arrivals.values().next().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn askers_get_equal_bytes_in_their_own_order_however_many_they_bring() {
        let mut line = FairQueue::default();
        for (asker, bytes, items) in [('a', 1000, 50), ('b', 1000, 2), ('c', 400, 3)] {
            (0..items).for_each(|nth| line.join(Time::default(), asker, bytes, format!("{asker}{nth}")));
        }
        let served: Vec<_> = (0..8).flat_map(|_| line.pop()).collect();
        assert_eq!(served, ["c0", "c1", "a0", "b0", "c2", "a1", "b1", "a2"]);
        assert_eq!((line.askers(), line.bytes()), (1, 47_000));
    }

    #[test]
    fn nothing_passes_the_items_that_have_waited_long() {
        let (mut line, at) = (FairQueue::default(), |s| Time::default() + Duration::from_secs(s));
        (0..4).for_each(|nth| line.join(at(nth), nth, 4000 >> nth, nth));
        line.promote(at(3), Duration::from_secs(2));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| line.pop())), [0, 1, 3, 2]);
        assert_eq!(line.askers(), 0);
    }

    #[test]
    fn a_stream_of_small_items_does_not_starve_a_large_one() {
        let mut line = FairQueue::default();
        line.join(Time::default(), 0, 1000, true);
        let passed = (1..).take_while(|asker| {
            line.join(Time::default(), *asker, 100, false);
            line.pop() == Some(false)
        });
        assert_eq!(passed.count(), 18);
    }
}
