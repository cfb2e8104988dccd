//! Reads the changes of one shard's part of some tables, from whichever of its voters has them.
//!
//! Each answer comes with a claim for the state that it was read from, and the next request shows that claim. So no page
//! is older by the shard's log than the one before, whoever gives it. The claim also tells when `recover` has cut the log
//! short, and the feed then starts over.
//!
//! A voter is late only while no byte of its answer comes. The next is then asked beside it, and all feeds of the [`Admin`]
//! ask it last until it is heard again.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use embedps_protocol::{
    Address, Answer, Claim, ClaimFate, Decline, Epoch, Op, ShardId, SignedClaim, WorkerMap,
};
use embedps_table::{Bookmark, ChangePage, ChangeQuery, TableId, Wire};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::ask::{Pulse, QUICK, Question, SLOW, excuse};
use crate::patience::RETRY_PAUSE;
use crate::{Admin, Error};

const LATE_AFTER: Duration = Duration::from_millis(750);
/// For a voter that was late for others, and has not been heard since.
const LATE_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// For a barrier that a follower passes on, to a leader that may be gone. It doubles with each try.
const FIRST_RELAY_TIMEOUT: Duration = Duration::from_millis(250);
/// When some voters do not reach back to the bookmark, how long the others are waited for before starting over.
const SEARCH_TIME: Duration = Duration::from_secs(3);
/// A replica keeps changes only once it has been asked. So with one read in so many the others are asked too.
const READS_PER_REMINDER: u8 = 8;

/// In one request. A replica takes only a few dozen.
const MAX_CLAIMS: usize = 32;

/// A reader's place in one shard's part of a table. The default has read nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    /// Of the newest state that it has read.
    pub seen: Option<SignedClaim>,
    /// Without one, it starts over.
    pub bookmark: Option<Bookmark>,
    /// Picks the voter to ask first, which is the one that has answered last.
    turn: u8,
    reads: u8,
}

/// What to read.
#[allow(missing_docs)]
pub struct FeedRequest {
    pub shard: ShardId,
    /// Of the range that the reader takes the shard to own. With another, the read fails with [`Error::Split`].
    pub epoch: Epoch,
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
    /// The shard knew of no change of the tables that a map of this version lacks.
    pub map_version: u64,
}

impl Feed {
    /// One that goes on from here.
    pub fn at(seen: Option<SignedClaim>, bookmark: Option<Bookmark>) -> Self {
        Self { seen, bookmark, ..Self::default() }
    }

    /// The next page. It fails after `patience` unless one is on its way. `map` gives the newest that the caller knows.
    pub async fn read(
        self,
        admin: &Arc<Admin>,
        map: impl Fn() -> Arc<WorkerMap>,
        request: &FeedRequest,
        patience: Duration,
    ) -> Result<FeedPage, Error> {
        let pages = Self::read_many(admin, map, vec![(self, request)], patience).await?;
        Ok(pages.into_iter().flatten().next().expect("there is at least one"))
    }

    /// As [`Self::read`], with one request for several tables of one shard. At least one gets its page. Ask again for those that
    /// get none, or that are beyond the end of the result.
    pub async fn read_many(
        admin: &Arc<Admin>,
        map: impl Fn() -> Arc<WorkerMap>,
        mut feeds: Vec<(Self, &FeedRequest)>,
        patience: Duration,
    ) -> Result<Vec<Option<FeedPage>>, Error> {
        feeds.truncate(count_fitting(&feeds));
        let (&FeedRequest { shard, epoch, .. }, links, began) = (feeds[0].1, &admin.links, Instant::now());
        let is_exact = feeds.iter().any(|(_, request)| request.is_exact);
        // It doubles whenever it runs out, since the link may be slow rather than the voter.
        let mut silence = QUICK;
        let mut barrier = None;
        // Whatever changes the question makes the answers that are under way useless.
        'question: loop {
            let (mut requests, mut awaited) = (FuturesUnordered::new(), BTreeMap::new());
            let (mut excuses, mut missed, mut first_miss) = (BTreeMap::new(), BTreeSet::new(), None);
            let mut may_ask = true;
            loop {
                let map = map();
                if map.ranges.epoch(shard) != epoch {
                    return Err(Error::Split { shard, map });
                }
                let voters = map.location(shard).map_or(Vec::new(), |location| location.voters.to_vec());
                if is_exact && barrier.is_none() {
                    let left = || patience.saturating_sub(began.elapsed());
                    match barrier_of(admin, &map, shard, &voters, left().min(QUICK)).await {
                        Ok(claim) => barrier = Some(admin.begin_read((&map, shard), claim, left()).await?),
                        Err(whys) => excuses = whys,
                    }
                }
                let order = if barrier.is_some() == is_exact {
                    feeds[0].0.order(admin, shard, &voters)
                } else {
                    Vec::new()
                };
                // The step after the last voter's is the pause between two rounds.
                for step in order.into_iter().map(Some).chain([None]) {
                    let (pulse, mut late_after) = (Arc::new(Pulse::new()), RETRY_PAUSE);
                    if let Some(node) = step {
                        if !may_ask || awaited.contains_key(node) || missed.contains(node) {
                            continue;
                        }
                        late_after = links.silence_of(node).map_or(LATE_AFTER, |_| LATE_AGAIN_AFTER);
                        awaited.insert(node.clone(), pulse.clone());
                        let mut claims = Vec::new();
                        feeds.iter().for_each(|(feed, _)| add_claim(&mut claims, feed.seen));
                        let claims = claims.into_iter().chain(barrier).collect();
                        let queries = feeds.iter().map(|(feed, request)| feed.query(request)).collect();
                        let op = Question::new(&map.ranges, Op::Changes { shard, claims, queries })
                            .with_map_version(map.version);
                        let (node, cluster, pulse) = (node.clone(), map.cluster, pulse.clone());
                        requests.push(async move {
                            (links.ask_in_turn((&node, cluster), (op, false), &pulse, silence).await, node)
                        });
                    } else if let Some(first_miss) = first_miss {
                        let search_time = SEARCH_TIME.min(patience / 2);
                        let is_no_hope =
                            |node| missed.contains(node) || links.silence_of(node) >= Some(search_time);
                        let is_arriving =
                            awaited.values().any(|it: &Arc<Pulse>| it.last().elapsed() < LATE_AGAIN_AFTER);
                        if (voters.iter().all(is_no_hope) || Instant::now() >= first_miss + search_time)
                            && !is_arriving
                        {
                            feeds.iter_mut().for_each(|(feed, _)| feed.bookmark = None);
                            continue 'question;
                        }
                    }
                    loop {
                        let ((reply, map_version), node) = tokio::select! {
                            biased;
                            Some(replied) = requests.next() => replied,
                            () = pulse.stopped_for(late_after) => {
                                step.iter().for_each(|node| links.note_silence(node, &pulse));
                                break;
                            }
                        };
                        awaited.remove(&node);
                        match reply {
                            Ok(Ok(Answer::Changes { claim, pages }))
                                if pages.iter().take(feeds.len()).any(Option::is_some) =>
                            {
                                let answered = feeds.iter().zip(&pages).filter(|(_, page)| page.is_some());
                                let due = answered.filter(|((feed, _), _)| feed.is_reminder_due());
                                let due = Vec::from_iter(due.map(|((_, request), _)| *request));
                                remind(admin, &map, &due, voters.iter().filter(|other| **other != node));
                                let read = |((mut feed, _), page): ((Self, _), Option<ChangePage>)| {
                                    let (page, begins) = (page?, feed.bookmark.is_none());
                                    (feed.seen, feed.bookmark) = (Some(claim), Some(page.next));
                                    feed.reads = feed.reads.wrapping_add(1);
                                    feed.turn_to(&node, shard, &voters);
                                    Some(FeedPage { page, begins, feed, map_version })
                                };
                                return Ok(feeds.into_iter().zip(pages).map(read).collect());
                            }
                            Ok(Ok(Answer::Changes { pages, .. }))
                                if pages.len() == feeds.len()
                                    && feeds.iter().all(|(feed, _)| feed.bookmark.is_some()) =>
                            {
                                first_miss.get_or_insert_with(Instant::now);
                                feeds[0].0.turn_to(&node, shard, &voters);
                                missed.insert(node.clone());
                            }
                            // A node answers only as many queries as fit.
                            Ok(Ok(Answer::Changes { pages, .. }))
                                if (1..feeds.len()).contains(&pages.len()) =>
                            {
                                feeds.truncate(pages.len());
                                continue 'question;
                            }
                            Ok(Ok(Answer::Refused(refusal))) => return Err(refusal.into()),
                            Ok(Err(Decline::Outdated(old, fate)))
                                if feeds.iter().any(|(feed, _)| feed.has_seen(old)) =>
                            {
                                for (feed, _) in feeds.iter_mut().filter(|(feed, _)| feed.has_seen(old)) {
                                    match fate {
                                        ClaimFate::Renewed(claim) => feed.seen = Some(claim),
                                        ClaimFate::Lost | ClaimFate::Unknown => {
                                            (feed.seen, feed.bookmark) = (None, None)
                                        }
                                    }
                                }
                                continue 'question;
                            }
                            Ok(Err(Decline::LacksPush))
                                if feeds.iter().any(|(feed, _)| feed.seen.is_some()) =>
                            {
                                // It does not say which claim it lacks.
                                let alike =
                                    feeds.iter().take_while(|(feed, _)| feed.seen == feeds[0].0.seen).count();
                                if alike == feeds.len() {
                                    feeds
                                        .iter_mut()
                                        .for_each(|(feed, _)| (feed.seen, feed.bookmark) = (None, None));
                                }
                                feeds.truncate(alike);
                                continue 'question;
                            }
                            other @ Ok(Err(Decline::Outdated(..) | Decline::LacksPush))
                                if barrier.is_some() =>
                            {
                                if began.elapsed() >= patience {
                                    return Err(unserved(shard, [excuse(&node, other)]));
                                }
                                barrier = None;
                                sleep(RETRY_PAUSE).await;
                                continue 'question;
                            }
                            other => {
                                if matches!(other, Err(embedps_net::Error::TimedOut)) {
                                    silence = silence.saturating_mul(2).min(patience.max(QUICK));
                                }
                                excuses.insert(node.clone(), excuse(&node, other));
                            }
                        }
                        if step == Some(&node) {
                            break;
                        }
                    }
                }
                may_ask = began.elapsed() < patience;
                let is_silent = |(node, pulse): (_, &Arc<Pulse>)| {
                    links.silence_of(node).is_some() && pulse.last().elapsed() >= LATE_AGAIN_AFTER
                };
                if !may_ask && missed.is_empty() && awaited.iter().all(is_silent) {
                    let whys =
                        awaited.keys().map(|it| (it.clone(), excuse(it, Err(embedps_net::Error::TimedOut))));
                    excuses.extend(whys);
                    return Err(unserved(shard, excuses.into_values()));
                }
            }
        }
    }

    fn has_seen(&self, claim: Claim) -> bool {
        self.seen.is_some_and(|seen| seen.claim == claim)
    }

    fn is_reminder_due(&self) -> bool {
        self.bookmark.is_none() || self.reads.is_multiple_of(READS_PER_REMINDER)
    }

    /// In which to ask the voters.
    fn order<'a>(&self, admin: &Admin, shard: ShardId, voters: &'a [Address]) -> Vec<&'a Address> {
        let first = (shard.0 as usize + usize::from(self.turn)) % voters.len().max(1);
        let mut order: Vec<_> = voters[first..].iter().chain(&voters[..first]).collect();
        order.sort_by_cached_key(|node| admin.links.silence_of(node).is_some());
        order
    }

    fn turn_to(&mut self, node: &Address, shard: ShardId, voters: &[Address]) {
        let in_turn = voters.iter().cycle().skip(shard.0 as usize % voters.len().max(1)).take(voters.len());
        self.turn = in_turn.take_while(|voter| *voter != node).count() as u8;
    }

    fn query(&self, request: &FeedRequest) -> ChangeQuery {
        let FeedRequest { table, wire, max_bytes, .. } = *request;
        ChangeQuery { table, after: self.bookmark, wire, max_bytes, to_check: request.to_check.clone() }
    }
}

/// How many of the first feeds go into one request.
fn count_fitting(feeds: &[(Feed, &FeedRequest)]) -> usize {
    let (mut claims, mut checked_bytes) = (Vec::new(), 0);
    let fits = |(feed, request): &&(Feed, &FeedRequest)| {
        add_claim(&mut claims, feed.seen);
        checked_bytes += request.to_check.len();
        claims.len() <= MAX_CLAIMS
            && checked_bytes <= Op::MAX_CHECKED_BYTES
            && request.epoch == feeds[0].1.epoch
    };
    feeds.iter().take(Op::MAX_READ_TABLES).take_while(fits).count().max(1)
}

/// Keeps only the claims that no other covers.
fn add_claim(claims: &mut Vec<SignedClaim>, new: Option<SignedClaim>) {
    if let Some(new) = new.filter(|new| claims.iter().all(|old| !old.claim.covers(&new.claim))) {
        claims.retain(|old| !new.claim.covers(&old.claim));
        claims.push(new);
    }
}

fn unserved(shard: ShardId, excuses: impl IntoIterator<Item = String>) -> Error {
    Error::Unserved { what: "changes", shard, why: Vec::from_iter(excuses).join("; ") }
}

/// All are asked at once, so that one that is silent costs no time. If one is, those that do not lead are then asked to
/// pass it on, since the leader may be out of this caller's reach alone.
async fn barrier_of(
    admin: &Admin,
    map: &WorkerMap,
    shard: ShardId,
    voters: &[Address],
    patience: Duration,
) -> Result<SignedClaim, BTreeMap<Address, String>> {
    let (began, links) = (Instant::now(), &admin.links);
    let ask = async |node: &Address, relay: bool, silence| {
        let (op, pulse) = (Question::new(&map.ranges, Op::Barrier { shard }), Pulse::new());
        let mut asking =
            pin!(async { links.ask_in_turn((node, map.cluster), (op, relay), &pulse, silence).await.0 });
        let reply = tokio::select! {
            biased;
            reply = &mut asking => reply,
            () = pulse.stopped_for(LATE_AFTER), if !relay => {
                links.note_silence(node, &pulse);
                asking.await
            }
        };
        match reply {
            Ok(Ok(Answer::Saved { claim, .. })) => Ok(claim),
            other => Err((matches!(other, Ok(Err(Decline::NotLeader))), excuse(node, other))),
        }
    };
    let unanswered = AtomicUsize::new(voters.len());
    let insist = async |node: &Address| {
        let (mut result, mut silence) = (ask(node, false, QUICK).await, FIRST_RELAY_TIMEOUT);
        unanswered.fetch_sub(1, Ordering::Relaxed);
        while let Err((true, _)) = result {
            if voters.iter().any(|voter| links.silence_of(voter).is_some()) {
                sleep(RETRY_PAUSE).await;
                result = ask(node, true, silence).await.or(result);
                silence = QUICK.min(2 * silence);
                if began.elapsed() >= patience {
                    break;
                }
            } else if unanswered.load(Ordering::Relaxed) > 0 {
                sleep(RETRY_PAUSE).await;
            } else {
                break;
            }
        }
        result.map_err(|(_, why)| (node.clone(), why))
    };
    let (mut asks, mut excuses) = (FuturesUnordered::new(), BTreeMap::new());
    for node in voters {
        asks.push(insist(node));
    }
    while let Some(result) = asks.next().await {
        match result {
            Ok(claim) => return Ok(claim),
            Err((node, why)) => drop(excuses.insert(node, why)),
        }
    }
    Err(excuses)
}

/// Has these voters keep the tables' changes, by asking for the smallest page there is.
fn remind<'a>(
    admin: &Arc<Admin>,
    map: &WorkerMap,
    requests: &[&FeedRequest],
    voters: impl Iterator<Item = &'a Address>,
) {
    let Some(&&FeedRequest { shard, .. }) = requests.first() else { return };
    let query = |&&FeedRequest { table, wire, .. }: &&FeedRequest| ChangeQuery {
        table,
        after: None,
        wire,
        max_bytes: 0,
        to_check: Bytes::new(),
    };
    for node in voters {
        let queries = requests.iter().map(query).collect();
        let op = Question::new(&map.ranges, Op::Changes { shard, claims: Arc::default(), queries });
        let (admin, node, cluster) = (admin.clone(), node.clone(), map.cluster);
        tokio::spawn(async move {
            let pulse = Pulse::new();
            drop(timeout(SLOW, admin.links.ask_in_turn((&node, cluster), (op, false), &pulse, SLOW)).await)
        });
    }
}
