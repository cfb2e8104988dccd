//! How long a node on which a replica has stalled gets no others.
//!
//! It must work for a grace period first. A node may seem sound only because it holds nothing, as when its disk is too
//! small. So that time doubles with each relapse, and such a node costs ever fewer copies.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Address, Time};

const MAX_DOUBLINGS: u32 = 6;
/// A node that has been sound for this many grace periods starts afresh. It is twice the longest quarantine.
const REMEMBERED_GRACES: u32 = 2 << MAX_DOUBLINGS;

#[derive(Default)]
pub(crate) struct Quarantine(BTreeMap<Address, Record>);

struct Record {
    relapses: u32,
    last_blamed: Time,
}

impl Quarantine {
    pub(crate) fn begin(&mut self, now: Time, grace: Duration, node: &Address) {
        self.0.retain(|_, record| now - record.last_blamed <= grace.saturating_mul(REMEMBERED_GRACES));
        let relapses = self.0.get(node).map_or(0, |record| (record.relapses + 1).min(MAX_DOUBLINGS));
        self.0.insert(node.clone(), Record { relapses, last_blamed: now });
    }

    /// Whether it goes on for a node that says it has been `working_for` so long.
    pub(crate) fn holds(
        &mut self,
        now: Time,
        grace: Duration,
        node: &Address,
        is_blamed: bool,
        working_for: Duration,
    ) -> bool {
        // An earlier leader of the catalog may have begun it.
        let record = self.0.entry(node.clone()).or_insert(Record { relapses: 0, last_blamed: now });
        if is_blamed {
            record.last_blamed = now;
        }
        working_for.min(now - record.last_blamed) < grace.saturating_mul(1 << record.relapses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_doubles_with_each_relapse_and_never_ends_for_a_node_that_does_not_work() {
        let (mut quarantine, node, grace) =
            (Quarantine::default(), Address::from("a:1"), Duration::from_secs(1));
        let at = |second: u32| Time::default() + grace * second;
        for (began, lasts) in [(0, 1), (10, 2), (20, 4), (1000, 1)] {
            quarantine.begin(at(began), grace, &node);
            let end = (began..).find(|it| !quarantine.holds(at(*it), grace, &node, false, Duration::MAX));
            assert_eq!(end, Some(began + lasts));
        }
        assert!(quarantine.holds(at(9000), grace, &node, false, grace / 2));
        assert!(quarantine.holds(at(9000), grace, &node, true, Duration::MAX));
    }
}
