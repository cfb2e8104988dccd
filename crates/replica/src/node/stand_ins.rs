//! Shares the leads of an absent member evenly among those who stay.
//!
//! Each group elects its *stand-in* by itself, so one node may end up with all of them. It then also feeds the whole replay when
//! the member returns, while its partner has time to spare. The catalog may be away too, so the nodes settle this themselves:
//! a busy one passes such a lead to a less busy partner that leads at least two fewer of the shards they share.
//! Both count the same, and each move narrows the gap, so no lead goes to and fro.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use embedps_protocol::{Address, ShardId};

use super::Node;
use crate::link::BUSY_PERCENT;

/// An heir must be so much less busy. Otherwise it is the slower machine.
const SPARE_PERCENT: u8 = 10;

impl Node {
    /// At each tick.
    pub(super) fn share_stand_ins(&mut self) {
        let (cx, own_percent) = (&self.cx, self.cx.delays.strain.percent());
        if own_percent < BUSY_PERCENT {
            return;
        }
        let has_time = |node: &Address| {
            let percent = cx.delays.of(cx.now, node).and_then(|it| it.strain_percent);
            percent.is_some_and(|theirs| theirs <= own_percent - SPARE_PERCENT)
        };
        let surpluses = LazyCell::new(|| self.surplus_leads());
        let shards = self.replicas.iter().filter(|(shard, _)| **shard != ShardId::CATALOG);
        let choices = shards.flat_map(|(shard, replica)| {
            let heirs = replica.other_stand_ins(cx).into_iter().filter(|heir| has_time(&heir.node));
            heirs.filter_map(|heir| Some((*surpluses.get(&heir.node)?, *shard, heir.id)))
        });
        let best = choices.max();
        drop(surpluses);
        if let Some((2.., shard, heir)) = best
            && let Some(replica) = self.replicas.get_mut(&shard)
        {
            self.cx.cover("a stand-in passes the lead on");
            replica.hand_over(&mut self.cx, heir, "this node stands in for more leaders than that one");
        }
    }

    /// For each partner, how many more of the shards that they share this node leads. A lead that is changing hands counts as the
    /// partner's, so that no gap is closed twice.
    fn surplus_leads(&self) -> BTreeMap<&Address, i64> {
        let mut surpluses = BTreeMap::new();
        for (_, replica) in self.replicas.iter().filter(|(shard, _)| **shard != ShardId::CATALOG) {
            let view = replica.view(&self.cx);
            let is_open = view.engine.leader().is_none() || view.engine.is_handing_over();
            for voter in view.other_voters() {
                let is_theirs = is_open || view.engine.followed() == Some(voter.id);
                *surpluses.entry(&voter.node).or_default() +=
                    if is_theirs { -1 } else { i64::from(view.leads()) };
            }
        }
        surpluses
    }
}
