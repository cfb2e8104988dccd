//! The cluster's level, for a worker, whose own map does not name it.

use embedps_protocol::{Answer, Level, MapUpdate, Op, WorkerMap};
use futures_util::{StreamExt, stream};

use crate::Admin;
use crate::ask::QUICK;

/// So that a silent node or two cost no time.
const NODES_AT_ONCE: usize = 3;

impl Admin {
    /// A level that the cluster has reached, by the first node that answers. It may have a later one.
    pub async fn level(&self, map: &WorkerMap) -> Level {
        let op = Op::Map { have: 0, claims: [].into() };
        let questions =
            map.nodes.keys().map(|node| self.links.ask(node, Some(map.cluster), op.clone(), QUICK));
        let mut answers = stream::iter(Vec::from_iter(questions)).buffer_unordered(NODES_AT_ONCE);
        while let Some(answer) = answers.next().await {
            if let Ok(Ok(Answer::Map(MapUpdate::Whole(map)))) = answer {
                return map.level;
            }
        }
        Level::FIRST
    }
}
