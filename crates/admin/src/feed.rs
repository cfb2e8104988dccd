//! Reads the changes of one shard's part of a table, from whichever of its voters has them.
//!
//! Each answer comes with a claim for the state that it was read from, and the next request shows that claim. So no page
//! is older by the shard's log than the one before, whoever gives it. The claim also tells when `recover` has cut the log
//! short, and the feed then starts over.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{Address, Answer, ClaimFate, ClusterMap, Decline, Op, ShardId, SignedClaim};
use embedps_table::{Bookmark, ChangePage, ChangeQuery, TableId, Wire};
use futures_util::future::select_ok;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::ask::{QUICK, SLOW, excuse};
use crate::{Admin, Error, RETRY_PAUSE};

/// For a voter's answer. It doubles with each that runs out, since the link may be slow rather than the voter.
const FIRST_TIMEOUT: Duration = Duration::from_millis(750);
/// When some voters do not reach back to the bookmark, how long the others are waited for before starting over.
const SEARCH_TIME: Duration = Duration::from_secs(3);
/// A replica keeps changes only once it has been asked. So with one read in so many the others are asked too.
const READS_PER_REMINDER: u8 = 8;

/// A reader's place in one shard. The default has read nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// Of the newest state that it has read.
    pub seen: Option<SignedClaim>,
    /// Without one, it starts over.
    pub bookmark: Option<Bookmark>,
    /// Picks the voter to ask, and grows when one fails.
    turn: u8,
    reads: u8,
}

/// What to read.
#[allow(missing_docs)]
pub struct FeedRequest {
    pub shard: ShardId,
    pub table: TableId,
    pub wire: Wire,
    pub max_bytes: u32,
    /// See [`ChangeQuery::to_check`].
    pub to_check: Bytes,
    /// Whether the page must hold every push acknowledged so far, and not only those of 200 ms ago.
    pub is_exact: bool,
}

/// A page, and the feed after it.
pub struct FeedPage {
    /// The changes.
    pub page: ChangePage,
    /// Whether the feed has started over with it. Rows that were read before may have gone unnoticed.
    pub begins: bool,
    /// For the next read.
    pub feed: Feed,
}

impl Feed {
    /// One that goes on from here.
    pub fn at(seen: Option<SignedClaim>, bookmark: Option<Bookmark>) -> Self {
        Self { seen, bookmark, ..Self::default() }
    }

    /// The next page. It fails after `patience` without one. `map` gives the newest that the caller knows.
    pub async fn read(
        mut self,
        admin: &Arc<Admin>,
        map: impl Fn() -> Arc<ClusterMap>,
        request: &FeedRequest,
        patience: Duration,
    ) -> Result<FeedPage, Error> {
        let (shard, began, mut timeout) = (request.shard, Instant::now(), FIRST_TIMEOUT);
        let mut first_miss = None;
        loop {
            let map = map();
            let voters = map.placement(shard).into_iter().flat_map(|placement| &placement.members.voters);
            let voters: Vec<_> = voters.map(|voter| voter.node.clone()).collect();
            let (mut excuses, mut misses, mut barrier) = (Vec::new(), 0, None);
            if request.is_exact {
                barrier = barrier_of(admin, &map, shard, &voters).await.map_err(|why| excuses.push(why)).ok();
            }
            for _ in voters.iter().filter(|_| barrier.is_some() == request.is_exact) {
                let node = &voters[(shard.0 as usize + usize::from(self.turn)) % voters.len()];
                let (claims, query) = (self.seen.into_iter().chain(barrier).collect(), self.query(request));
                let op = Op::Changes { shard, claims, query: query.into() };
                match admin.links.ask_in_turn(node, map.cluster, op, timeout).await {
                    Ok(Ok(Answer::Changes { claim, page: Some(page) })) => {
                        let begins = self.bookmark.is_none();
                        if begins || self.reads.is_multiple_of(READS_PER_REMINDER) {
                            remind(admin, &map, request, voters.iter().filter(|other| *other != node));
                        }
                        (self.seen, self.bookmark) = (Some(claim), Some(page.next));
                        self.reads = self.reads.wrapping_add(1);
                        return Ok(FeedPage { page: *page, begins, feed: self });
                    }
                    Ok(Ok(Answer::Changes { page: None, .. })) => misses += 1,
                    Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                    Ok(Err(Decline::Outdated(old, fate))) if self.seen.is_some_and(|it| it.claim == old) => {
                        match fate {
                            ClaimFate::Renewed(claim) => self.seen = Some(claim),
                            ClaimFate::Lost | ClaimFate::Unknown => (self.seen, self.bookmark) = (None, None),
                        }
                    }
                    Ok(Err(Decline::LacksPush)) => (self.seen, self.bookmark) = (None, None),
                    other => {
                        if matches!(other, Err(embedps_net::Error::TimedOut)) {
                            timeout = timeout.saturating_mul(2).min(patience.max(FIRST_TIMEOUT));
                        }
                        excuses.push(excuse(node, other));
                    }
                }
                self.turn = self.turn.wrapping_add(1);
            }
            let is_missed = misses > 0
                && (misses == voters.len()
                    || first_miss.get_or_insert_with(Instant::now).elapsed()
                        >= SEARCH_TIME.min(patience / 2));
            if is_missed && self.bookmark.take().is_some() {
                continue;
            }
            if began.elapsed() >= patience {
                let why = format!("shard {shard} does not serve ({})", excuses.join("; "));
                return Err(Error::TimedOut { what: "changes", why });
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn query(&self, request: &FeedRequest) -> ChangeQuery {
        let FeedRequest { table, wire, max_bytes, .. } = *request;
        ChangeQuery { table, after: self.bookmark, wire, max_bytes, to_check: request.to_check.clone() }
    }
}

/// All are asked at once, so that one that is silent costs no time.
async fn barrier_of(
    admin: &Admin,
    map: &ClusterMap,
    shard: ShardId,
    voters: &[Address],
) -> Result<SignedClaim, String> {
    if voters.is_empty() {
        return Err("it has no voter".into());
    }
    let ask =
        async |node| match admin.links.ask_in_turn(node, map.cluster, Op::Barrier { shard }, QUICK).await {
            Ok(Ok(Answer::Saved { claim, .. })) => Ok(claim),
            other => Err(excuse(node, other)),
        };
    select_ok(voters.iter().map(|node| Box::pin(ask(node)))).await.map(|(claim, _)| claim)
}

/// Has these voters keep the table's changes, by asking for the smallest page there is.
fn remind<'a>(
    admin: &Arc<Admin>,
    map: &ClusterMap,
    &FeedRequest { shard, table, wire, .. }: &FeedRequest,
    voters: impl Iterator<Item = &'a Address>,
) {
    for node in voters {
        let query = ChangeQuery { table, after: None, wire, max_bytes: 0, to_check: Bytes::new() };
        let op = Op::Changes { shard, claims: Arc::default(), query: query.into() };
        let (admin, node, cluster) = (admin.clone(), node.clone(), map.cluster);
        tokio::spawn(async move { drop(admin.links.ask_in_turn(&node, cluster, op, SLOW).await) });
    }
}
