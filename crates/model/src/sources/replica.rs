//! One state of a shard, as a replica, a checkpoint or a snapshot has it, and what `recover` gets to see of that.

use embedps_protocol::{Ancestry, Lineage, Position, Reign};

use super::Flaw;

/// The distance between the terms and indexes of two histories.
const LEAD: u64 = 1 << 40;

/// The model draws each reign once, so a greater one is also a later term.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub(super) history: u8,
    pub(super) reign: u8,
    pub(super) is_update: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Replica {
    /// A bit for each push whose rows it has. No rule reads this: it is what the promises are judged by.
    pub(super) rows: u8,
    pub(super) log: Vec<Entry>,
    /// How many of the entries it knows to be committed.
    pub(super) committed: usize,
    /// The log of the shard that it was split from.
    pub(super) inherited: Vec<Entry>,
}

impl Replica {
    /// With one more entry, which is known to be committed.
    pub(super) fn with(&self, entry: Entry, rows: u8) -> Self {
        let log = [&self.log[..], &[entry]].concat();
        Self { rows: self.rows | rows, committed: log.len(), log, inherited: self.inherited.clone() }
    }

    pub(super) fn last(&self) -> Entry {
        *self.log.last().expect("every history has a first entry")
    }

    /// As a node reports it. The comparison itself is the product's.
    pub(super) fn ancestry(&self, flaw: Option<Flaw>) -> Ancestry {
        let index = |count: usize| count.checked_sub(1).map_or(0, |at| position(&self.log, at, flaw).index);
        let counts = |it: &Entry| it.is_update || (flaw == Some(Flaw::ForgetsLastUpdate) && it.history > 0);
        Ancestry {
            lineage: lineage(&self.log, flaw),
            inherited: Vec::from_iter(
                (flaw != Some(Flaw::NoHeritage)).then(|| lineage(&self.inherited, flaw)),
            ),
            last_update: index(self.log.iter().rposition(counts).map_or(0, |at| at + 1)),
            committed: index(self.committed),
        }
    }
}

fn position(log: &[Entry], at: usize, flaw: Option<Flaw>) -> Position {
    let (start, reign) = match flaw {
        Some(Flaw::NoReigns) => (0, 0),
        _ => (u64::from(log[at].history) * LEAD, log[at].reign),
    };
    Position { term: start + u64::from(reign), index: start + at as u64 + 1, reign: Reign(reign.into()) }
}

fn lineage(log: &[Entry], flaw: Option<Flaw>) -> Lineage {
    let mut lineage = Lineage::default();
    (0..log.len()).for_each(|at| lineage.extend(position(log, at, flaw), usize::MAX));
    lineage
}
