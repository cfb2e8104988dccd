//! Decides which nodes should hold each group, and which of them should lead it.
//!
//! The nodes are divided into replica sets ([`sets`]), each shard is given one as its home ([`homes`]), and every move
//! aims there ([`plan`]), unless the shard's set has lost a node ([`orphans`]). All this follows from the map and from what the
//! nodes announce, so a new leader of the catalog carries on where the last one left off. It only sets targets. Each group
//! moves itself, by its own log, so no decision here can lose data.

mod balance;
mod catalog_size;
mod children;
mod facts;
mod forecast;
mod heat;
mod homes;
mod initial;
mod layout;
mod leaders;
mod orphans;
mod plan;
mod planner;
mod pricing;
mod quarantine;
mod readings;
mod relief;
mod room;
mod search;
mod sets;
#[cfg(test)]
mod tests;
mod zones;

use embedps_protocol::{Address, ClusterMap};

pub(crate) use children::NoHome;
pub(crate) use facts::{Facts, Usage};
pub(crate) use forecast::Misfit;
pub(crate) use heat::{Heat, Weights};
pub(crate) use initial::initial;
pub(crate) use planner::Planner;
pub(crate) use quarantine::Quarantine;
pub(crate) use relief::{Advice, Balancer};
pub(crate) use room::{MAX_SHARDS_PER_NODE, check_empty_replicas, is_overfull};
use zones::Zones;

/// Whether the node holds no replica, and is to hold none.
pub(crate) fn is_empty(map: &ClusterMap, node: &Address) -> bool {
    map.placements().all(|(_, placement)| {
        !placement.target.contains(node) && placement.members.members().all(|member| member.node != *node)
    })
}
