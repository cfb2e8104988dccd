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
    let count = meta.members.voters.len();
    let promotes = |entry: &Entry| {
        entry.position.index > meta.members.index
            && matches!(&entry.command, Command::Members { voters, .. } if voters.len() > count)
    };
    !(is_bare_majority(cx, count) && outlines.iter().any(promotes))
}

/// Whether the asker, whose members are those of `meta`, can learn from these witnesses all that it has forgotten.
pub(super) fn can_vouch(cx: &Context, meta: &Meta, witnesses: &[&Testimony]) -> bool {
    let theirs = witnesses.iter().flat_map(|witness| &witness.memberships);
    let mut memberships = theirs.filter(|members| members.index > meta.members.index).chain([&meta.members]);
    let is_bare = memberships.any(|members| is_bare_majority(cx, members.voters.len()));
    cx.map.as_ref().is_some_and(|map| witnesses.len() >= map.settings.replicas as usize / 2)
        && !(is_bare && witnesses.iter().any(|witness| witness.unproven))
}

fn is_bare_majority(cx: &Context, voters: usize) -> bool {
    cx.map.as_ref().is_some_and(|map| map.settings.is_bare_majority(voters))
}
