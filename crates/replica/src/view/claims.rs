//! Which entries a replica has, by its applied state and its log. [`crate::trust`] acts on that.

use embedps_protocol::{Claim, History, Position, SignedClaim, Verdict};

use super::View;

impl<'a> View<'a> {
    pub(crate) fn history(&self) -> &'a History {
        &self.meta.members.history
    }

    pub(crate) fn claim_at(&self, position: Position) -> Claim {
        Claim { history: self.history().id, position }
    }

    /// By the applied state. The default claim names no entry, and says nothing.
    pub(crate) fn judge(&self, claim: &Claim) -> Verdict {
        if claim.position.index == 0 {
            return Verdict::Held;
        }
        let state = self.machine.state();
        let inherited = (claim.history != self.history().id).then(|| state.ancestors.excuse(claim));
        inherited.flatten().unwrap_or_else(|| state.lineage.judge(self.history(), claim))
    }

    pub(crate) fn holds(&self, claim: &Claim) -> bool {
        self.judge(claim) == Verdict::Held
    }

    /// Whether the claim says nothing against the applied state.
    pub(crate) fn has_reached(&self, claim: &Claim) -> bool {
        !matches!(self.judge(claim), Verdict::Ahead | Verdict::Contradicted)
    }

    /// Whether the claim names an entry that is neither applied nor in the log.
    pub(crate) fn lacks_entry(&self, claim: &Claim) -> bool {
        let is_in_log = || claim.history == self.history().id && self.log().holds(claim.position);
        !(self.has_reached(claim) || is_in_log())
    }

    /// Whether this very entry is in its log, or has been applied.
    pub(crate) fn has_entry(&self, position: Position) -> bool {
        self.log().holds(position) || self.machine.state().lineage.reigns_since(position).is_some()
    }

    /// The newest committed entry, also if only an update shows that. A restart or the loss of the leader can hide the rest.
    pub(crate) fn proven_position(&self) -> Position {
        self.log().reign_of_update_after(self.meta.commit).unwrap_or(self.committed_position())
    }

    /// Or a later entry. `None` if one that it has not applied may be an update.
    pub(crate) fn last_update(&self) -> Option<Position> {
        let applied = self.machine.state().lineage.last();
        let is_idle =
            |index| self.log().get(index).is_some_and(|entry| !self.machine.is_update(&entry.command));
        let is_known = applied.index > 0 && (applied.index + 1..=self.log().last().index).all(is_idle);
        is_known.then(|| self.machine.state().last_update.unwrap_or(applied))
    }

    /// A busy group spares the bytes: whoever lacks its leader's reign lacks an update too.
    pub(crate) fn last_update_to_show(&self) -> Option<Position> {
        self.last_update().filter(|it| self.meta.halted.is_some() || !self.committed_position().covers(*it))
    }

    pub(crate) fn applied_claim(&self) -> Claim {
        self.claim_at(self.machine.applied_position(self.log()))
    }

    pub(crate) fn sign_applied(&self) -> SignedClaim {
        self.env.sign(self.shard(), self.applied_claim())
    }
}
