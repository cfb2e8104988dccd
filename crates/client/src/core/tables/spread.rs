//! Spreads a crowd's lookups of tables over the catalog's voters. All the workers of a job open their tables at once.
//!
//! A follower gets one try. If it declines, fails or is late, the leader is asked as usual.

use embedps_protocol::{Address, Op, ShardId, Time};

use crate::core::context::{Attempt, Context, Topic};

/// No request to the leader has this number.
pub(super) const ATTEMPT: Attempt = 0;

pub(super) enum LookupBalancer {
    Untried,
    Asked { node: Address, connection: u32, late_at: Time },
    Over,
}

impl LookupBalancer {
    /// Asks a follower if that is due. Returns until when it is waited for, or `None` once it is the leader's turn.
    pub(super) fn drive(&mut self, cx: &mut Context, topic: Topic) -> Option<Time> {
        if let Self::Untried = self {
            *self = choose_follower(cx).map_or(Self::Over, |node| {
                cx.send(&node, topic, ATTEMPT, Op::FreshWorkerMap { known: cx.map.known() });
                let late_at = cx.now + cx.crowd.period(&cx.limits);
                Self::Asked { connection: cx.nodes.connection(&node), node, late_at }
            });
        }
        if let Self::Asked { node, connection, late_at } = self {
            if cx.now < *late_at && *connection == cx.nodes.connection(node) {
                return Some(*late_at);
            }
            // Later calls pass it over until it answers.
            cx.probe(node, ShardId::CATALOG);
        }
        *self = Self::Over;
        None
    }
}

/// Each client keeps to one voter, and prefers one that it is connected to. `None` if that leads, or there is no crowd.
fn choose_follower(cx: &mut Context) -> Option<Address> {
    let mut voters = cx.replicas(ShardId::CATALOG);
    voters.retain(|node| cx.crowd.is_large(&cx.limits) && !cx.nodes.is_doubted(node));
    let first = (cx.salt as usize).checked_rem(voters.len())?;
    voters.rotate_left(first);
    let chosen = voters.into_iter().min_by_key(|node| cx.nodes.heard_at(node) == Time::default());
    chosen.filter(|node| cx.route(ShardId::CATALOG).leader.as_ref().is_none_or(|it| it.node != *node))
}
