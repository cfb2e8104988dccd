//! Old disks from the time after `embedps recover`, when a minority of the replicas are a majority of the voters.
//!
//! Everywhere else a majority has a sound disk. Here it may not, and it may have let the group grow and then forgotten.
//!
//! - **One voter of three, or two of five.** All the disks may be old. So no replica recovers until it hears of more
//!   voters, or until another `recover`. No later life can begin either, so a mark can be believed. Only where one
//!   replica is the rule does a sole voter go on by itself.
//! - **Three of five.** Two of them can go on without the third, which then knows nothing of it. So they recover only
//!   one at a time. Of two stale marks, one then knows the other's later life (`lives.rs`).
//! - **Three, and a fourth on the way.** Once any replica knows that promotion to be committed, two may recover together.
//!   So from the moment that it is in a log, it takes three of the four to elect a leader or to commit an entry, and
//!   whatever follows is on a sound disk. Other changes of members count only once they are applied.
//!
//!   Until the fourth knows its promotion to be committed, it does not stand, because a voter that recovers may not
//!   know of it, and so not ask it. And it votes for any log, or it could hold up every election. That is safe since
//!   any three of the four include two of the three.

use embedps_protocol::peer::Testimony;
use embedps_protocol::{ReplicaId, Settings};

/// A replica, and what it says or would say.
pub(super) type Heard<'a> = (ReplicaId, &'a Testimony);

/// Whether the asker can learn from these witnesses all that it has forgotten.
pub(super) fn can_vouch(settings: Option<&Settings>, asker: Heard, witnesses: &[Heard]) -> bool {
    let all = || witnesses.iter().chain([&asker]);
    let committed = asker.1.memberships.first().map_or(0, |members| members.index);
    let memberships = all().flat_map(|(_, testimony)| &testimony.memberships);
    let mut bare =
        memberships.filter(|it| it.index >= committed && is_bare_majority(settings, it.voters.len()));
    settings.is_some_and(|settings| witnesses.len() >= settings.replicas as usize / 2)
        && bare.all(|members| all().filter(|(id, it)| it.unproven && members.is_voter(*id)).count() <= 1)
}

pub(super) fn is_bare_majority(settings: Option<&Settings>, voters: usize) -> bool {
    settings.is_some_and(|settings| settings.is_bare_majority(voters))
}
