//! What a state keeps, besides its lineage, so that it can be [compared](Ancestry) with another.

use embedps_protocol::{Ancestry, CutOrigin, Lineage, Position, Refusal, Verdict};
use embedps_table::Table;
use serde::{Deserialize, Serialize};

use super::{Machine, State};
use crate::consensus::Log;

/// Replicas may differ in these, so they are no part of what `verify` compares. They are stored from level 3 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bounds {
    /// See [`Ancestry::last_update`]. A checkpoint of an earlier level does not say.
    last_update: Option<u64>,
    /// What the replica knew to be committed when it began to retire, and so to apply its whole log.
    committed: Option<u64>,
}

impl State {
    pub(crate) fn last_update_index(&self) -> u64 {
        self.bounds.last_update.unwrap_or_else(|| match self.updated_reign {
            None if self.updates == 0 => 0,
            reign => reign.and_then(|it| self.lineage.end_of_reign(it)).unwrap_or(self.lineage.last()).index,
        })
    }

    /// Call it before the lineage takes the entry in.
    pub(super) fn note_entry(&mut self, index: u64, is_update: bool) {
        self.bounds.last_update = Some(if is_update { index } else { self.last_update_index() });
    }

    /// Likewise for the first entry of a history. Rows to which no lineage leads count as that entry's.
    pub(super) fn note_founding(&mut self, index: u64) {
        self.note_entry(index, self.lineage == Lineage::default() && self.updates > 0);
        self.bounds.committed = None;
    }

    /// Whether a shard that it was split from had this entry by then.
    pub(crate) fn has_inherited(&self, entry: Position) -> bool {
        self.lineage.judge_heritage(&self.members.history) == Verdict::Held
            && self.ancestors.lineages().any(|it| it.reigns_since(entry).is_some())
    }

    /// For an heir that starts from an ancestor's rows. They may lack pushes from before the split, so it must not tell
    /// clients that it has inherited all of them.
    pub(super) fn forget_origin(&mut self) {
        (self.lineage, self.ancestors, self.updated_reign, self.last_update) = Default::default();
    }

    /// With at most so many leaders of each shard.
    pub(crate) fn ancestry(&self, max_reigns: usize) -> Ancestry {
        let has_heritage = self.lineage.judge_heritage(&self.members.history) == Verdict::Held;
        let inherited = self.ancestors.lineages().filter(|_| has_heritage);
        Ancestry {
            lineage: self.lineage.newest(max_reigns),
            inherited: inherited.map(|it| it.newest(max_reigns)).collect(),
            last_update: self.last_update_index(),
            committed: self.bounds.committed.unwrap_or(self.lineage.last().index),
        }
    }

    /// Of the state as of `applied`, and its log, which is known to be `committed` up to that index.
    pub(crate) fn ancestry_with(&self, log: &Log, applied: u64, committed: u64) -> Ancestry {
        let mut ancestry = self.ancestry(Ancestry::MAX_REIGNS);
        for end in log.ends_of_reigns().filter(|end| end.index > applied) {
            ancestry.lineage.extend(end, Ancestry::MAX_REIGNS);
        }
        if log.last_update() > applied {
            ancestry.last_update = log.last_update();
        }
        Ancestry { committed: self.bounds.committed.unwrap_or(committed), ..ancestry }
    }

    /// For a snapshot that is cut at the applied entry.
    pub(super) fn cut_origin(&self) -> CutOrigin {
        let ancestry = Ancestry { inherited: Vec::new(), ..self.ancestry(Ancestry::MAX_SNAPSHOT_REIGNS) };
        let has_parked_tables = self.tables.tables.iter().any(Table::is_parked);
        CutOrigin { ancestry, pushes: self.updates, has_parked_tables }
    }
}

impl Machine {
    /// Of the state and its log, which is known to be committed up to that index.
    pub(crate) fn ancestry(&self, log: &Log, committed: u64) -> Ancestry {
        self.state.ancestry_with(log, self.applied, committed)
    }

    /// The replica begins to retire, and knows its log to be committed up to this index.
    pub(crate) fn note_retiring(&mut self, committed: u64) {
        (self.committed_updates, self.state.bounds.committed) = (self.state.updates, Some(committed));
    }

    /// Likewise, unless the state has noted that. It has not if the replica has been loaded since, or was unreadable then.
    pub(crate) fn resume_retiring(&mut self, committed: u64) {
        self.state.bounds.committed.get_or_insert(committed);
    }

    /// The state has been [filled](super::fill) with all that the shard had at this cut, so it goes on from there.
    /// Its own history is to begin at `first_index`.
    pub(crate) fn continue_from(&mut self, origin: CutOrigin, first_index: u64) -> Result<(), Refusal> {
        let CutOrigin { ancestry, pushes, .. } = origin;
        let last = ancestry.lineage.last();
        if last.index.max(last.term).max(ancestry.last_update).max(pushes) >= first_index {
            return Err(Refusal::Invalid("the snapshot's lineage reaches beyond the new history".into()));
        }
        self.state.bounds.last_update = Some(ancestry.last_update);
        (self.state.lineage, self.state.updates) = (ancestry.lineage, pushes);
        Ok(())
    }
}
