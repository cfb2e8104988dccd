//! One push for the imports into many small tables.

use std::collections::BTreeMap;

use super::{Payload, PushPlan};

impl PushPlan {
    /// Joins [imports](Self::import) into different tables, which were planned with one map.
    pub fn join(mut plans: Vec<Self>) -> Option<Self> {
        if plans.len() <= 1 {
            return plans.pop();
        }
        let (mut tables, mut batches) = (Vec::new(), BTreeMap::<_, Vec<u8>>::new());
        for plan in &mut plans {
            tables.append(&mut plan.tables);
            for (shard, part) in plan.parts.drain(..) {
                batches.entry(shard).or_default().extend_from_slice(&part.to_bytes());
            }
        }
        let parts = batches.into_iter().map(|(shard, batch)| (shard, Payload::Own(batch.into()))).collect();
        Some(Self { tables, parts, ..plans.pop()? })
    }
}
