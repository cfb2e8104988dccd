//! Old disks from the time after `embedps recover`, when a minority of the replicas are a majority of the voters.
//!
//! Everywhere else a majority has a sound disk. Here it may not, and it may have let the group grow and then forgotten.
//!
//! - **One voter of three, or two of five.** All the disks may be old. So no replica recovers until it hears of more
//!   voters, or until another `recover`. No later life can begin either, so a mark can be believed. Only where one
//!   replica is the rule does a sole voter go on by itself.
//! - **Three of five.** Two of them can go on without the third, which then knows nothing of it. So they recover only
//!   one at a time. Of two stale marks, one then knows the other's later life ([`super::lives`]).

use embedps_protocol::peer::Testimony;
use embedps_protocol::{Command, Entry};

use crate::context::Context;
use crate::disk::Meta;

/// Whether a mark proves this disk current. `outlines` are its entries.
///
/// Not if it ends at the promotion of a fourth voter. With four, this replica and another may have recovered at the
/// same time, and at their stale marks they would be a majority of the three again.
pub(super) fn is_mark_enough(cx: &Context, meta: &Meta, outlines: &[Entry]) -> bool {
    let later = outlines.iter().filter(|entry| entry.position.index > meta.members.index);
    let later = later.filter_map(|entry| match &entry.command {
        Command::Members { voters, .. } => Some(voters.len()),
        _ => None,
    });
    let counts: Vec<_> = [meta.members.voters.len()].into_iter().chain(later).collect();
    !counts.windows(2).any(|step| is_bare_majority(cx, step[0]) && step[1] > step[0])
}

/// Whether the asker, which would itself give the testimony `own`, can learn from these witnesses all that it has
/// forgotten.
pub(super) fn can_vouch(cx: &Context, own: &Testimony, witnesses: &[&Testimony]) -> bool {
    let committed = own.memberships.first().map_or(0, |members| members.index);
    let mut memberships = witnesses.iter().chain([&own]).flat_map(|testimony| &testimony.memberships);
    let is_bare = memberships.any(|it| it.index >= committed && is_bare_majority(cx, it.voters.len()));
    cx.map.as_ref().is_some_and(|map| witnesses.len() >= map.settings.replicas as usize / 2)
        && !(is_bare && witnesses.iter().any(|witness| witness.unproven))
}

fn is_bare_majority(cx: &Context, voters: usize) -> bool {
    cx.map.as_ref().is_some_and(|map| map.settings.is_bare_majority(voters))
}
