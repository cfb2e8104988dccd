//! Tells whether one state of a group holds all that another does, so that `embedps recover` never has to compare counts.
//!
//! Two logs that share an entry share all entries before it. So a state holds another's updates if they share an entry at or after
//! the other's last update. Each answer errs towards "no": an entry that a [`Lineage`] has forgotten is not shared.

use serde::{Deserialize, Serialize};

use crate::{History, Lineage};

/// Where a replica, a checkpoint or a snapshot's shard comes from. The default is that of a state without any update.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    /// Its entries, also those of its log that it has not applied.
    pub lineage: Lineage,
    /// Those of the shards that it was split from, as of each split.
    pub inherited: Vec<Lineage>,
    /// No entry after this index is an [update](crate::Command::is_update). It is 0 if none is.
    pub last_update: u64,
    /// The entries up to this index were committed. That includes the first one of the leader that logged the last update.
    pub committed: u64,
}

/// A shard at the entry at which a snapshot has cut it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOrigin {
    /// It ends with that entry.
    pub ancestry: Ancestry,
    /// How many it had applied.
    pub pushes: u64,
    /// Whether it had rows that no snapshot takes, and of which the map may not know.
    pub has_parked_tables: bool,
}

impl Ancestry {
    /// The leaders that a node reports. A state that is further behind another cannot be compared with it.
    pub const MAX_REIGNS: usize = 4096;
    /// The leaders that a snapshot's manifest lists for each shard.
    pub const MAX_SNAPSHOT_REIGNS: usize = 64;

    /// Whether it holds every update of the other that may have been acknowledged.
    pub fn contains(&self, other: &Self) -> bool {
        self.shared_through(other) >= other.last_update
    }

    /// Whether Raft has replaced the other's uncommitted end: this holds what the other knows to be committed, and a later leader
    /// of the same history has left the rest out. That proves nothing once a majority has lost its entries.
    pub fn overrules(&self, other: &Self) -> bool {
        let term = other.lineage.last().term;
        let next = self.lineage.first_term_after(term);
        next.is_some_and(|next| !History::has_begun_between(term, next))
            && self.shared_through(other) >= other.committed.max(1)
    }

    /// The index of the other's newest entry that this holds too, or 0.
    fn shared_through(&self, other: &Self) -> u64 {
        let own = self.inherited.iter().chain([&self.lineage]);
        own.map(|it| it.shared_through(&other.lineage)).fold(0, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Position, Reign};

    const RECOVERED: u64 = 1 << 40;

    /// Each reign is given by its term, its random number and its last index.
    fn state(ends: &[(u64, u32, u64)], last_update: u64, committed: u64) -> Ancestry {
        let mut lineage = Lineage::default();
        for &(term, reign, index) in ends {
            lineage.extend(Position { term, index, reign: Reign(reign) }, 8);
        }
        Ancestry { lineage, inherited: Vec::new(), last_update, committed }
    }

    #[test]
    fn entries_after_the_last_update_do_not_count() {
        let idle = state(&[(2, 7, 10), (3, 8, 14)], 9, 14);
        assert!(state(&[(2, 7, 9)], 9, 9).contains(&idle));
        assert!(!state(&[(2, 7, 8)], 8, 8).contains(&idle));
        assert!(state(&[], 0, 0).contains(&state(&[(2, 7, 10)], 0, 10)));
    }

    #[test]
    fn the_same_term_and_index_under_another_leader_is_another_entry() {
        let [one, other] = [8, 9].map(|reign| state(&[(2, 7, 10), (3, reign, 20)], 20, 20));
        assert!(!one.contains(&other) && !other.contains(&one) && !one.overrules(&other));
    }

    #[test]
    fn a_forgotten_reign_is_not_shared() {
        let (old, mut new) = (state(&[(2, 7, 10)], 10, 10), state(&[(2, 7, 10), (3, 8, 20)], 20, 20));
        assert!(new.contains(&old));
        new.lineage = new.lineage.newest(1);
        assert!(!new.contains(&old) && !new.overrules(&old));
    }

    #[test]
    fn a_child_holds_what_its_parent_had_at_the_split() {
        let mut child = state(&[(1, 5, 12)], 12, 12);
        child.inherited.push(state(&[(2, 7, 30)], 30, 30).lineage);
        assert!(child.contains(&state(&[(2, 7, 25)], 25, 25)));
        assert!(!child.contains(&state(&[(2, 7, 31)], 31, 31)));
    }

    #[test]
    fn only_a_later_leader_of_the_same_history_overrules_an_uncommitted_end() {
        let deposed = |committed| state(&[(2, 7, 15)], 15, committed);
        let elected = state(&[(2, 7, 10), (3, 8, 12)], 12, 12);
        assert!(elected.overrules(&deposed(10)) && !elected.overrules(&deposed(11)));
        let recovered = state(&[(2, 7, 10), (RECOVERED, 9, RECOVERED)], 10, RECOVERED);
        assert!(!recovered.overrules(&deposed(10)));
        let both = state(&[(2, 7, 10), (3, 8, 12), (RECOVERED, 9, RECOVERED)], 12, RECOVERED);
        assert!(both.overrules(&deposed(10)));
    }
}
