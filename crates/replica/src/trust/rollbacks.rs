//! A group that has lost committed entries finds out from whoever knows, and halts.
//!
//! Clients, the catalog and the replicas themselves keep [claims](embedps_protocol::Claim), and show them with all
//! that they say. There is one rule for them all:
//!
//! - A replica serves a request only from a state that holds its claims.
//! - A leader whose log lacks a genuine claim proposes [a halt](embedps_protocol::Command::Halt), and the group halts when that commits. If
//!   the leader was merely deposed, it never does.
//! - Followers that have committed other entries cannot take that one. So a leader also halts if it is elected again
//!   and still lacks the entry. That was committed before it stood, so sound disks would not have elected it.
//! - A replica that hears of another entry in the place of one that it has committed needs no such check. It halts
//!   at once. The one exception is a [former member](super::parting) that has saved nothing.
//!
//! A replica that has halted keeps its rows and its log, and tells the others. Either side may hold acknowledged
//! pushes, so only an operator may choose, with `embedps recover`.

use embedps_protocol::peer::Body;
use embedps_protocol::{Claim, ClaimFate, Decline, Loss, SignedClaim, Tenancy, Verdict};

use super::Trust;
use crate::asker::MAX_CLAIMS;
use crate::context::Outbox;
use crate::stage::Stage;
use crate::view::View;

/// Why a request is not served.
pub(crate) struct Objection {
    pub(crate) decline: Decline,
    /// A genuine claim that this leader's log lacks.
    pub(crate) loss: Option<Claim>,
}

/// Looks at the claims of a client's request. If it passes, a leader's log holds them all.
pub(crate) fn judge_claims(
    view: &View,
    stage: &Stage,
    claims: &[SignedClaim],
    is_fresh: bool,
) -> Option<Objection> {
    let decline = |decline| Some(Objection { decline, loss: None });
    if claims.len() > MAX_CLAIMS {
        return decline(Decline::Busy);
    }
    if !stage.is_joined() {
        return None;
    }
    claims.iter().find_map(|signed @ SignedClaim { claim, .. }| {
        let is_old = view.machine.state().lineage.reigns_since(claim.position)
            > Some(view.machine.max_reigns(&view.env.limits) / 2);
        let outdated = |fate| decline(Decline::Outdated(*claim, fate));
        match judge_shown(view, signed) {
            Verdict::Held if is_old => outdated(ClaimFate::Renewed(view.sign_applied())),
            Verdict::Replaced => outdated(ClaimFate::Lost),
            Verdict::Forgotten => outdated(ClaimFate::Unknown),
            _ if !view.leads() || !view.lacks_entry(claim) => None,
            // Its parent has yet to send the lineage that counts.
            _ if matches!(view.tenancy(), Some(Tenancy::Filling { .. })) => decline(Decline::Behind),
            _ if view.tenancy() == Some(Tenancy::Cancelled) => None,
            _ if is_genuine(view, signed) => Some(Objection { decline: Decline::Behind, loss: Some(*claim) }),
            _ => decline(if is_fresh { Decline::LacksPush } else { Decline::Behind }),
        }
    })
}

fn judge_shown(view: &View, signed @ SignedClaim { claim, .. }: &SignedClaim) -> Verdict {
    let (state, history) = (view.machine.state(), view.history());
    if *signed == SignedClaim::inherited() {
        return state.lineage.judge_heritage(history);
    }
    // `recover` has started this child or an ancestor without its rows, and so without the ancestors before that.
    let is_of_lost_ancestor = || {
        view.env.settings().is_some_and(|it| view.shard().0 >= it.shards)
            && !(history.includes(claim.history) || state.ancestors.know_history_of(claim))
            && !is_genuine(view, signed)
    };
    match view.judge(claim) {
        Verdict::Contradicted if view.tenancy().is_some_and(|it| it.range().is_none()) => {
            Verdict::Contradicted
        }
        Verdict::Contradicted if history.disowns(claim) || is_of_lost_ancestor() => Verdict::Replaced,
        verdict => verdict,
    }
}

fn is_genuine(view: &View, signed: &SignedClaim) -> bool {
    let mut signers = [view.shard()].into_iter().chain(view.machine.state().ancestors.shards());
    signers.any(|shard| view.env.is_genuine(shard, signed))
}

/// Whether a note of the same history, with this claim, proves that its sender has gone another way.
pub(crate) fn shows_fork(view: &View, out: &mut Outbox, claim: &Claim, body: &Body) -> bool {
    if claim.position.index <= view.meta.commit && view.lacks_entry(claim) {
        out.cover("replica hears of another committed entry");
    } else if matches!(body, Body::Raft(message) if view.log().shows_second_leader(message)) {
        out.cover("replica hears of a second leader of a term");
    } else {
        return false;
    }
    true
}

impl Trust {
    /// For a leader that lacks the entry of this loss. Returns a loss that it has known of since before it was elected, and must
    /// halt for: one that was merely deposed wins no election before it has the entry.
    pub(crate) fn note_lacked(&mut self, view: &View, loss: Loss) -> Option<Loss> {
        let earlier = self.lacked.take();
        match earlier.filter(|(it, _)| it.claim.history == view.history().id && view.lacks_entry(&it.claim)) {
            Some((earlier, term)) if term < view.meta.term => return Some(earlier),
            earlier => self.lacked = earlier.or(Some((loss, view.meta.term))),
        }
        None
    }
}
