//! What a child knows of the shards that its rows come from.
//!
//! A parent may be split after a rollback that nobody has noticed yet. So a client shows the child what the parent had acknowledged
//! to it, and the child judges that by the parent's lineage as of the seal.

use embedps_protocol::{Claim, History, Lineage, ShardId, Verdict};
use serde::{Deserialize, Serialize};

/// Of each ancestor. They travel while the parent's pushes wait.
const MAX_REIGNS: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Ancestor {
    shard: ShardId,
    history: History,
    lineage: Lineage,
}

/// The parent comes last.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ancestors(Vec<Ancestor>);

impl Ancestors {
    /// Those of this shard's child.
    pub(super) fn with(&self, shard: ShardId, history: &History, lineage: &Lineage) -> Self {
        let parent = Ancestor { shard, history: history.clone(), lineage: lineage.newest(MAX_REIGNS) };
        Self(self.0.iter().cloned().chain([parent]).collect())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.0.iter().map(|it| it.shard)
    }

    pub(super) fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        self.0.iter().map(|it| &it.lineage)
    }

    pub(crate) fn know_history_of(&self, claim: &Claim) -> bool {
        self.0.iter().any(|it| it.history.includes(claim.history))
    }

    /// The verdict of the first that has nothing against the claim.
    pub(crate) fn excuse(&self, claim: &Claim) -> Option<Verdict> {
        let mut verdicts = self.0.iter().map(|it| it.lineage.judge(&it.history, claim));
        let disowned = || self.0.iter().any(|it| it.history.disowns(claim)).then_some(Verdict::Replaced);
        verdicts.find(|it| !matches!(it, Verdict::Ahead | Verdict::Contradicted)).or_else(disowned)
    }
}
