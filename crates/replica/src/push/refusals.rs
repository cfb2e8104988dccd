//! The refusals that a shard's sessions may still ask about, and what they take.
//!
//! A node at its memory limit refuses a worker's pushes one after the other, for the same reason. Such a run is
//! kept as one, so only a client that is broken or hostile holds many.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use embedps_protocol::codec::encoded_bytes;
use embedps_protocol::{Refusal, Team};
use serde::{Deserialize, Serialize};

/// What a run takes beside its reason, in a tree whose nodes are half empty. Every replica must reckon the same.
const RUN_BYTES: usize = 160;
const _: () = assert!(2 * size_of::<((u64, u64), Run)>() <= RUN_BYTES);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Refusals {
    /// By the index of the session, and the sequence number of the run's first push.
    runs: BTreeMap<(u64, u64), Run>,
    bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    last: u64,
    reason: Refusal,
}

impl Run {
    /// The reason is held once more, in the head of a checkpoint.
    fn bytes(&self) -> usize {
        RUN_BYTES + 2 * encoded_bytes(&self.reason)
    }
}

impl Refusals {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn get(&self, session: u64, sequence: u64) -> Option<&Refusal> {
        let (_, run) = self.runs.range((session, 0)..=(session, sequence)).next_back()?;
        (sequence <= run.last).then_some(&run.reason)
    }

    /// `sequence` is later than any of the session's before.
    pub(super) fn add(&mut self, session: u64, sequence: u64, reason: &Refusal) {
        match self.runs.range_mut((session, 0)..(session, sequence)).next_back() {
            Some((_, run)) if run.last == sequence - 1 && run.reason == *reason => run.last = sequence,
            _ => {
                let run = Run { last: sequence, reason: reason.clone() };
                self.bytes = self.bytes.saturating_add(run.bytes());
                self.runs.insert((session, sequence), run);
            }
        }
    }

    /// Forgets the session's runs that end before `sequence`.
    pub(super) fn forget(&mut self, session: u64, sequence: u64) {
        while let Some((&key, run)) = self.runs.range((session, 0)..(session, sequence)).next()
            && run.last < sequence
        {
            self.bytes = self.bytes.saturating_sub(run.bytes());
            self.runs.remove(&key);
        }
    }

    /// The sessions that must end to keep within `max_bytes`: of the team that holds most, those that hold the most, and of equals the oldest.
    /// They free an eighth more than is needed, so that a full shard does not look for them at every refusal.
    pub(super) fn hoarders(&self, max_bytes: usize, team_of: impl Fn(u64) -> Team) -> BTreeSet<u64> {
        if self.bytes <= max_bytes {
            return BTreeSet::new();
        }
        let mut held = BTreeMap::<u64, usize>::new();
        self.runs.iter().for_each(|((session, _), run)| *held.entry(*session).or_default() += run.bytes());
        let mut held: Vec<_> = held.into_iter().collect();
        let mut by_team = BTreeMap::<Team, usize>::new();
        held.iter().for_each(|(session, bytes)| *by_team.entry(team_of(*session)).or_default() += bytes);
        held.sort_by_cached_key(|(session, bytes)| Reverse((by_team[&team_of(*session)], *bytes)));
        let mut left_bytes = self.bytes;
        let needed = held.into_iter().take_while(|(_, bytes)| {
            let is_needed = left_bytes > max_bytes / 8 * 7;
            left_bytes = left_bytes.saturating_sub(*bytes);
            is_needed
        });
        needed.map(|(session, _)| session).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_covers_no_saved_push_and_no_other_session() {
        let (mut refusals, full, invalid) =
            (Refusals::default(), Refusal::OutOfMemory, Refusal::Invalid("x".into()));
        for (sequence, reason) in [(1, &full), (2, &full), (4, &full), (5, &invalid)] {
            refusals.add(7, sequence, reason);
        }
        refusals.forget(7, 2);
        let found: Vec<_> = (2..=6).map(|sequence| refusals.get(7, sequence)).collect();
        assert_eq!(found, [Some(&full), None, Some(&full), Some(&invalid), None]);
        assert_eq!(refusals.get(8, 2), None);
        refusals.forget(7, u64::MAX);
        assert_eq!(refusals, Refusals::default());
    }
}
