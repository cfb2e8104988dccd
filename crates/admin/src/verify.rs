//! Compares the replicas of every shard, while pushes keep arriving.
//!
//! A shard is walked range by range. For each range its leader logs an entry, and every voter fingerprints
//! the range as it applies that entry, so all look at the same moment of the log. A shard passes only if it
//! has its full count of voters and the same voters were compared on every range: not knowing is failing.
//!
//! A shard that is split meanwhile is walked anew, and so is its child.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use embedps_protocol::{Address, Answer, ClusterId, ClusterMap, Decline, Epoch, Member, Op, ShardId};
use embedps_table::{Cursor, Digest};
use futures_util::future::try_join_all;
use futures_util::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::ask::{Question, SLOW, excuse};
use crate::group::{Group, groups};
use crate::patience::RETRY_PAUSE;
use crate::words::{group_names, listed};
use crate::{Admin, Error, Survey};

const PARALLEL_SHARDS: usize = 32;
/// A follower learns of a commit a moment after the leader.
const FOLLOWER_PAUSE: Duration = Duration::from_millis(2);

/// The verdict on each shard that owns IDs.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Verification {
    pub shards: BTreeMap<ShardId, Verdict>,
}

/// What came of comparing one shard's replicas.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Verdict {
    /// Rows, optimizer state, sessions, tables and members.
    Identical { rows: u64 },
    /// Says where and how.
    Different(String),
    /// Says why.
    NotCompared(String),
}

/// How far one shard has been compared.
struct Walk {
    epoch: Epoch,
    voters: Vec<Member>,
    next: Cursor,
    rows: u64,
    advanced: Instant,
    verdict: Verdict,
}

impl Admin {
    /// It waits through elections and rebuilds, and gives a shard up after `patience` without progress.
    pub async fn verify(&self, patience: Duration) -> Result<Verification, Error> {
        let Survey { mut map, mut reports, .. } = self.survey().await?;
        let mut walks = BTreeMap::new();
        loop {
            for (shard, epoch) in map.shard_ids().map(|shard| (shard, map.ranges.epoch(shard))) {
                let stands = |it: &Walk| it.epoch == epoch || matches!(it.verdict, Verdict::Different(_));
                if !walks.get(&shard).is_some_and(stands) {
                    walks.insert(shard, Walk::new(epoch));
                }
            }
            walks.retain(|shard, _| map.ranges.of(*shard).is_some());
            let groups = groups(&map, &reports);
            let open = walks.iter_mut().filter(|(_, walk)| walk.is_open());
            let walking: Vec<_> = open.map(|(shard, walk)| self.walk(&map, &groups[shard], walk)).collect();
            stream::iter(walking).buffer_unordered(PARALLEL_SHARDS).collect::<()>().await;

            if !walks.values().any(|walk| walk.is_open() && walk.advanced.elapsed() < patience) {
                return Ok(Verification {
                    shards: walks.into_iter().map(|(shard, walk)| (shard, walk.verdict)).collect(),
                });
            }
            sleep(RETRY_PAUSE).await;
            Survey { map, reports, .. } = self.survey_from(map.clone()).await;
        }
    }

    async fn walk(&self, map: &ClusterMap, group: &Group<'_>, walk: &mut Walk) {
        walk.verdict = self.compare(map, group, walk).await.unwrap_or_else(Verdict::NotCompared);
    }

    async fn compare(&self, map: &ClusterMap, group: &Group<'_>, walk: &mut Walk) -> Result<Verdict, String> {
        let (shard, voters, missing) = (group.id, &group.members.voters, group.missing());
        if !missing.is_empty() {
            return Err(format!("the replica on {} is missing", listed(&missing)));
        }
        if voters.len() < group.wanted {
            return Err(format!("only {} of {} replicas exist", voters.len(), group.wanted));
        }
        let leader = group.leader().ok_or("there is no leader")?;
        if walk.voters != *voters {
            (walk.voters, walk.next, walk.rows) = (voters.clone(), Cursor::START, 0);
        }
        while walk.next != Cursor::END {
            let op = Question::new(&map.ranges, Op::StartDigest { shard, from: walk.next });
            let index = match self.links.ask(leader, Some(map.cluster), op, SLOW).await {
                Ok(Ok(Answer::Saved { claim, .. })) => claim.claim.position.index,
                other => return Err(excuse(leader, other)),
            };
            let reading = voters.iter().map(|voter| self.read_digest(map.cluster, &voter.node, shard, index));
            let digests = try_join_all(reading).await?;
            if digests.iter().any(|digest| *digest != digests[0]) {
                return Ok(Verdict::Different(difference(index, voters, &digests)));
            }
            let (range, _) = digests[0];
            (walk.next, walk.rows, walk.advanced) = (range.to, walk.rows + range.rows, Instant::now());
        }
        Ok(Verdict::Identical { rows: walk.rows })
    }

    async fn read_digest(
        &self,
        cluster: ClusterId,
        node: &Address,
        shard: ShardId,
        index: u64,
    ) -> Result<(Digest, u64), String> {
        let mut pause = FOLLOWER_PAUSE;
        loop {
            match self.links.ask(node, Some(cluster), Op::ReadDigest { shard, index }, SLOW).await {
                Ok(Ok(Answer::Digest { rows, state })) => return Ok((rows, state)),
                Ok(Err(Decline::Behind | Decline::Busy)) if pause < SLOW / 2 => sleep(pause).await,
                other => return Err(excuse(node, other)),
            }
            pause *= 2;
        }
    }
}

impl Walk {
    fn new(epoch: Epoch) -> Self {
        let verdict = Verdict::NotCompared(String::new());
        Self { epoch, voters: Vec::new(), next: Cursor::START, rows: 0, advanced: Instant::now(), verdict }
    }

    fn is_open(&self) -> bool {
        matches!(self.verdict, Verdict::NotCompared(_))
    }
}

fn difference(index: u64, voters: &[Member], digests: &[(Digest, u64)]) -> String {
    let each = voters.iter().zip(digests).map(|(voter, (range, state))| {
        format!("\n    {}: {} rows with hash {:016x}, state {state:016x}", voter.node, range.rows, range.hash)
    });
    format!("in the range compared at log index {index}{}", each.collect::<String>())
}

impl Verification {
    /// Whether every voter of every shard was compared, and found equal to the others.
    pub fn is_identical(&self) -> bool {
        self.shards.values().all(|verdict| matches!(verdict, Verdict::Identical { .. }))
    }
}

impl fmt::Display for Verification {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut identical, mut total_rows) = (0, 0);
        let mut skipped = BTreeMap::<&str, Vec<ShardId>>::new();
        for (&shard, verdict) in &self.shards {
            match verdict {
                Verdict::Identical { rows } => (identical, total_rows) = (identical + 1, total_rows + rows),
                Verdict::Different(how) => writeln!(f, "shard {shard}: the replicas DIFFER {how}")?,
                Verdict::NotCompared(why) => skipped.entry(why).or_default().push(shard),
            }
        }
        skipped.iter().try_for_each(|(why, ids)| writeln!(f, "{}: not compared: {why}", group_names(ids)))?;
        let shards = self.shards.len();
        writeln!(f, "The replicas of {identical} of {shards} shards are identical, with {total_rows} rows.")
    }
}
