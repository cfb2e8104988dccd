//! Asks every shard something, while shards are being split.

use std::sync::Arc;

use embedps_protocol::{HashRange, ShardId, WorkerMap};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::{Error, PARALLEL_REQUESTS};

/// A shard, and a range that it owns by this map.
#[derive(Clone)]
#[allow(missing_docs)]
pub struct Owner {
    pub map: Arc<WorkerMap>,
    pub shard: ShardId,
    pub range: HashRange,
}

impl Owner {
    /// All that this map has.
    pub fn all(map: &Arc<WorkerMap>) -> Vec<Self> {
        Self::of(map, HashRange::even(0, 1))
    }

    /// Those of these hashes, each with its share of them.
    pub fn of(map: &Arc<WorkerMap>, range: HashRange) -> Vec<Self> {
        map.ranges.shares(range).map(|(shard, range)| Self { map: map.clone(), shard, range }).collect()
    }
}

/// The answers of owners whose ranges tile the hashes. A shard that [is split](Error::Split) is asked again, with its children.
pub async fn ask_every_shard<T, F>(
    map: &Arc<WorkerMap>,
    ask: impl Fn(Owner) -> F,
) -> Result<Vec<(Owner, T)>, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let ask = &ask;
    let ask_heirs = |first: Owner| async move {
        let (mut unasked, mut answers) = (vec![first], Vec::new());
        while let Some(owner) = unasked.pop() {
            match ask(owner.clone()).await {
                Err(Error::Split { map, .. }) => unasked.extend(Owner::of(&map, owner.range)),
                answer => answers.push((owner, answer?)),
            }
        }
        Ok::<_, Error>(answers)
    };
    let asks = Vec::from_iter(Owner::all(map).into_iter().map(ask_heirs));
    let mut answers: Vec<_> = stream::iter(asks).buffer_unordered(PARALLEL_REQUESTS).try_concat().await?;
    answers.sort_by_key(|(owner, _)| owner.shard);
    Ok(answers)
}
