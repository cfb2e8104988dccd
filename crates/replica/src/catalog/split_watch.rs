//! Ends a split that the cluster has outgrown. Tables, rows and writers go on growing after it was accepted, and they come first.
//!
//! The rest of the split is priced again and again, and no child begins while it does not fit. That can pass, since parents
//! free their ceded rows slowly and replicas move. So the split is stopped only once the nodes' memory has stood still.

use std::collections::BTreeMap;

use embedps_protocol::{Address, ClusterMap, Time};

use super::placement::{Facts, Misfit};
use crate::context::Env;

/// A split is stopped after so many times the silence after which a node is down.
const PATIENCE_IN_SILENCES: u32 = 4;
/// A node that has freed so much is taken to be freeing more.
const NOTICED_BYTES: u64 = 256 << 10;
/// A split into so many shards is priced anew before every child.
const MAX_QUICK_SHARDS: u32 = 256;

#[derive(Default)]
pub(super) struct SplitWatch {
    /// When the rest was last found to fit, and the tables' version then.
    fitted: Option<(Time, u64)>,
    /// Since when it has lacked room while nothing made any.
    stuck_since: Option<Time>,
    /// The least that each node has used since room is lacking.
    least_bytes: BTreeMap<Address, u64>,
}

impl SplitWatch {
    /// A long forecast takes time, so a good one holds for a while unless the tables change.
    pub(super) fn verdict(
        &mut self,
        env: &Env,
        map: &ClusterMap,
        forecast: impl FnOnce() -> Result<(), Misfit>,
    ) -> Result<(), Misfit> {
        self.fitted.take_if(|(at, version)| {
            env.now - *at > env.down_after(map.nodes.len()) || *version != map.tables.version
        });
        if self.fitted.is_none() || map.splitting.wanted_shards <= MAX_QUICK_SHARDS {
            forecast()?;
            self.fitted = Some((env.now, map.tables.version));
        }
        Ok(())
    }

    pub(super) fn note_room(&mut self) {
        (self.stuck_since, self.least_bytes) = Default::default();
    }

    /// At each decision that finds no room.
    pub(super) fn is_hopeless(&mut self, env: &Env, map: &ClusterMap, facts: &Facts) -> bool {
        let is_moving = map
            .placements()
            .any(|(_, it)| it.members.members().any(|member| !it.target.contains(&member.node)));
        let mut may_pass = is_moving || map.ranges.pending().next().is_some();
        for (node, usage) in &facts.up {
            let least_bytes = self.least_bytes.entry(node.clone()).or_insert(u64::MAX);
            if usage.used_bytes.saturating_add(NOTICED_BYTES) <= *least_bytes {
                (*least_bytes, may_pass) = (usage.used_bytes, true);
            }
        }
        let since = *self.stuck_since.insert(self.stuck_since.filter(|_| !may_pass).unwrap_or(env.now));
        env.now - since > env.down_after(map.nodes.len()) * PATIENCE_IN_SILENCES
    }
}
