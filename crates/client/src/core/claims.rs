//! What one shard has acknowledged to this client. Every request carries it, so that no replica answers without it.
//!
//! A claim is dropped only for a later one of the same reign, or for the acknowledgement of a request that carried it.
//! Keeping just the highest would lose the evidence if a shard that was rolled back acknowledged a push meanwhile.

use embedps_protocol::{Claim, ClaimFate, Claims, SignedClaim};

#[derive(Default)]
pub(super) struct HeldClaims {
    /// Each with the serial number at which it was taken.
    held: Vec<(SignedClaim, u64)>,
    list: Claims,
    /// Those taken up to this serial number may be from after a split that the client's map lacks.
    unplaced_through: u64,
}

impl HeldClaims {
    pub(super) fn list(&self) -> Claims {
        self.list.clone()
    }

    /// `first_sent` is the serial number at which the acknowledged push was first sent, and `serial` is a new one.
    pub(super) fn acknowledged(&mut self, new: SignedClaim, first_sent: u64, serial: u64) {
        self.held.retain(|(old, taken)| *taken > first_sent && !new.claim.covers(&old.claim));
        if !self.held.iter().any(|(old, _)| old.claim.covers(&new.claim)) {
            self.held.push((new, serial));
        }
        self.publish();
    }

    /// What a shard that has taken over some of these rows must hold.
    pub(super) fn for_child(&self) -> Claims {
        let is_before_split = self.held.iter().all(|(_, taken)| *taken > self.unplaced_through);
        if is_before_split { self.list() } else { [SignedClaim::inherited()].into() }
    }

    /// A map of `embedps recover` has taken a split back, which a later one may find again.
    pub(super) fn note_widening(&mut self, serial: u64) {
        self.unplaced_through = serial;
    }

    pub(super) fn inherit(&mut self, claims: &Claims, serial: u64) {
        if self.held.is_empty() {
            self.held.extend(claims.iter().map(|claim| (*claim, serial)));
            self.publish();
        }
    }

    /// Returns whether the claim was still held.
    pub(super) fn retire(&mut self, claim: &Claim, fate: ClaimFate, serial: u64) -> bool {
        let was_held = self.held.extract_if(.., |(held, _)| held.claim == *claim).count() > 0;
        if let (true, ClaimFate::Renewed(new)) = (was_held, fate) {
            // A replica renews a claim before it looks at the request's epoch.
            self.unplaced_through = serial;
            self.held.push((new, serial));
        }
        self.publish();
        was_held
    }

    fn publish(&mut self) {
        self.list = self.held.iter().map(|(claim, _)| *claim).collect();
    }
}

/// The same change, to the list that a pull took when it began.
pub(super) fn without(claims: &Claims, outdated: &Claim, fate: ClaimFate) -> Claims {
    let renewed = if let ClaimFate::Renewed(new) = fate { Some(new) } else { None };
    claims.iter().filter_map(|it| if it.claim == *outdated { renewed } else { Some(*it) }).collect()
}

#[cfg(test)]
mod tests {
    use embedps_protocol::{Position, Reign};

    use super::*;

    fn claim(reign: u32, index: u64) -> SignedClaim {
        let claim = Claim { position: Position { term: 2, index, reign: Reign(reign) }, ..Claim::default() };
        SignedClaim { claim, signature: [0; 16] }
    }

    #[test]
    fn another_reigns_claim_stays_until_a_push_that_carried_it_is_acknowledged() {
        let mut claims = HeldClaims::default();
        claims.acknowledged(claim(7, 5), 1, 3);
        claims.acknowledged(claim(7, 4), 1, 4);
        claims.acknowledged(claim(8, 9), 2, 5);
        assert_eq!(*claims.list(), [claim(7, 5), claim(8, 9)]);
        claims.acknowledged(claim(8, 10), 6, 7);
        assert_eq!(*claims.list(), [claim(8, 10)]);
    }
}
