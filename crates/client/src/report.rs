//! What became of a push, shard by shard.

use std::collections::BTreeSet;
use std::fmt;

use embedps_protocol::{Batch, Refusal, Routing, ShardId};

/// What became of one shard's part of a push.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Outcome {
    /// Applied exactly once.
    Saved { index: u64 },
    /// Not applied, and it never will be.
    Refused(Refusal),
    /// Applied once or not at all, and there is no way left to learn which.
    InDoubt,
}

impl Outcome {
    /// Of a part that went in pieces, given that of the earlier ones. If only some were saved, it is in doubt.
    pub(crate) fn after(self, earlier: Option<Self>) -> Self {
        match (earlier, self) {
            (Some(Self::Saved { index }), Self::Saved { index: next }) => {
                Self::Saved { index: index.max(next) }
            }
            (None, outcome) | (Some(outcome @ Self::Refused(_)), Self::Refused(_)) => outcome,
            _ => Self::InDoubt,
        }
    }
}

/// What became of a push. It is atomic within a shard, but not across shards.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PushReport {
    /// For each shard that it touched, in order.
    pub shards: Vec<(ShardId, Outcome)>,
    /// Those on which it is in doubt because they have halted, having lost other pushes.
    pub halted: Vec<ShardId>,
    /// If it had a number.
    pub batch: Option<Batch>,
    /// By which those shards own its IDs.
    pub(crate) routing: Option<Routing>,
}

impl PushReport {
    /// What became of one of its IDs. That is `None` if its shard was left out.
    pub fn outcome_of(&self, id: u64) -> Option<&Outcome> {
        let owner = self.routing.as_ref()?.shard_of(id);
        self.shards.iter().find(|(shard, _)| *shard == owner).map(|(_, outcome)| outcome)
    }

    /// Says of each shard's heirs what it said of the shard. If `recover` has undone a split, the halves count as pieces.
    pub fn reroute(&mut self, new: &Routing) {
        let Some(old) = self.routing.replace(new.clone()).filter(|old| old != new) else { return };
        let heirs =
            |shard| old.ranges.of(shard).into_iter().flat_map(|it| new.ranges.shares(it)).map(|it| it.0);
        let outcomes =
            self.shards.iter().flat_map(|(shard, it)| heirs(*shard).map(|heir| (heir, it.clone())));
        self.shards = outcomes.collect();
        self.shards.sort_by_key(|(shard, _)| *shard);
        self.shards.dedup_by(|(shard, outcome), (kept, earlier)| {
            if shard == kept {
                *earlier = outcome.clone().after(Some(earlier.clone()));
            }
            shard == kept
        });
        self.halted = BTreeSet::from_iter(self.halted.iter().copied().flat_map(heirs)).into_iter().collect();
    }

    /// Whether it was saved on every shard.
    pub fn is_saved(&self) -> bool {
        self.shards.iter().all(|(_, outcome)| matches!(outcome, Outcome::Saved { .. }))
    }

    /// Whether a shard refused it because its writer is fenced.
    pub fn is_fenced(&self) -> bool {
        self.shards.iter().any(|(_, outcome)| *outcome == Outcome::Refused(Refusal::Fenced))
    }

    /// Whether a shard that serves has refused it. Any other failure comes of an outage.
    pub(crate) fn is_turned_down(&self) -> bool {
        self.shards
            .iter()
            .any(|(_, outcome)| matches!(outcome, Outcome::Refused(why) if *why != Refusal::Halted))
    }

    fn shards_where(&self, test: impl Fn(&Outcome) -> bool) -> Vec<u32> {
        self.shards.iter().filter(|(_, outcome)| test(outcome)).map(|(shard, _)| shard.0).collect()
    }
}

impl fmt::Display for PushReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let saved = self.shards_where(|outcome| matches!(outcome, Outcome::Saved { .. }));
        let push = self.batch.as_ref().map_or("a push".into(), |batch| format!("batch {}", batch.number));
        write!(f, "{push} was saved on shards {saved:?}")?;
        let why = |outcome: &Outcome| match outcome {
            Outcome::Refused(refusal) => Some(refusal.to_string()),
            _ => None,
        };
        for reason in self.shards.iter().filter_map(|(_, outcome)| why(outcome)).collect::<BTreeSet<_>>() {
            let refused = self.shards_where(|outcome| why(outcome).as_ref() == Some(&reason));
            write!(f, ", refused on shards {refused:?} ({reason})")?;
        }
        let in_doubt = self.shards_where(|outcome| *outcome == Outcome::InDoubt);
        if !in_doubt.is_empty() {
            let advice = match self.batch {
                Some(_) => "call resume(), and push again from where it says",
                None => "pushing it again may apply it twice",
            };
            write!(f, ", in doubt on shards {in_doubt:?} ({advice})")?;
        }
        if !self.halted.is_empty() {
            write!(
                f,
                ", since on shards {:?} {}",
                self.halted.iter().map(|it| it.0).collect::<Vec<_>>(),
                Refusal::Halted
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use embedps_protocol::Ranges;

    use super::*;

    #[test]
    fn a_part_of_which_only_one_half_was_saved_is_in_doubt_once_the_split_is_undone() {
        let routing = |shards| Routing { seed: 0, ranges: Ranges::even(shards) };
        let shards = vec![(ShardId(0), Outcome::Saved { index: 1 }), (ShardId(1), Outcome::InDoubt)];
        let mut report = PushReport { shards, routing: Some(routing(2)), ..PushReport::default() };
        report.reroute(&routing(1));
        assert_eq!(report.shards, [(ShardId(0), Outcome::InDoubt)]);
    }
}
