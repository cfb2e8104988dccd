//! A table's changes for a program with a store of its own. All that a reader remembers is in the cursor that it hands out.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use embedps_admin::{Admin, Feed, FeedPage, FeedRequest, MIN_PATIENCE};
use embedps_client::{Client, Config, Error, Outage};
use embedps_net::Credentials;
use embedps_protocol::{ClusterId, Epoch, Ranges, Refusal, ShardId};
use embedps_table::{Changes, Table, TableId, Wire};
use futures_util::{StreamExt, stream};
use serde::Serialize;

use crate::budget::page_bytes;
use crate::paging::Paging;

/// Each takes a connection to every voter of its shard.
const PARALLEL_SHARDS: usize = 64;
/// After so long without an answer the catalog is asked again, since the shard may have moved.
const ATTEMPT: Duration = Duration::from_secs(10);
/// How often a call that is late looks for a newer map.
const MAP_PERIOD: Duration = Duration::from_millis(500);
/// Beyond the timeout, for the voters to say why they do not serve.
const LAST_WORD_TIME: Duration = Duration::from_millis(500);
/// Cursors outlive releases, in their readers' stores.
const CURSOR_FORMAT: [u8; 4] = *b"epc3";
/// It ends before the fence.
const SECOND_CURSOR_FORMAT: [u8; 4] = *b"epc2";
/// It ends before the ranges, which were even.
const FIRST_CURSOR_FORMAT: [u8; 4] = *b"epc1";

/// Reads changes from the cluster of a client.
pub struct Reader {
    client: Client,
    admin: Arc<Admin>,
    paging: Mutex<Paging>,
}

/// What a call has read so far, through all its attempts.
type Pages = BTreeMap<(TableId, ShardId), (Epoch, FeedPage)>;

/// The changes since a cursor, or the first of them.
#[derive(Default)]
pub struct Batch {
    /// Each ID is assigned or deleted at most once.
    pub changes: Changes,
    /// The table's.
    pub dim: u32,
    /// For the next call.
    pub cursor: Vec<u8>,
    /// Whether some were left for the next call.
    pub more: bool,
    /// The shards that start over here, and send all their rows.
    pub begun: Vec<u32>,
    /// Those that have now sent the last.
    pub finished: Vec<u32>,
}

#[derive(Serialize)]
struct Cursor {
    format: [u8; 4],
    cluster: ClusterId,
    table: TableId,
    /// By shard number.
    feeds: Vec<Feed>,
    /// Those that the feeds have read.
    ranges: Ranges,
    /// The table's [name fence](embedps_table::NameFence::min_version). If that has moved, the name has had another table,
    /// whose rows the store may have got after it saved this cursor.
    fence: u64,
}

impl Reader {
    /// `config` is that of the client.
    pub fn new(client: Client, config: &Config) -> Result<Self, Error> {
        let credentials = Credentials::new(config.credentials.clone());
        let credentials = credentials.map_err(|error| Error::Connect(error.to_string()))?;
        let admin = Arc::new(Admin::new(Vec::new(), credentials).reading_for(&client));
        Ok(Self { client, admin, paging: Mutex::default() })
    }

    /// What it asks the shards through.
    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    /// Unless it says that there is more, it holds every push to the table of this name that was acknowledged before the call.
    pub async fn read(
        &self,
        name: &str,
        cursor: Option<&[u8]>,
        wire: Wire,
        timeout: Duration,
    ) -> Result<Batch, Error> {
        let (cursor, began) = (cursor.map(Cursor::decode).transpose()?, Instant::now());
        let left = || timeout.saturating_sub(began.elapsed());
        let whole = timeout.saturating_add(LAST_WORD_TIME).max(MIN_PATIENCE);
        let (limit, mut pages) = (|| whole.saturating_sub(began.elapsed()), Pages::new());
        let result = loop {
            let table = self.open(name, left).await?;
            let attempt = tokio::select! {
                attempt = self.read_table(&table, cursor.as_ref(), wire, &mut pages, left, limit) => attempt,
                never = self.keep_renewing_map(name) => match never {},
            };
            match attempt {
                // A restore may have put another table in its place.
                Err(Error::Unavailable(_) | Error::TableDropped(_)) if !left().is_zero() => {}
                result => break result,
            }
        };
        if limit().is_zero() {
            self.paging().note_timeout();
        } else if result.is_ok() {
            self.paging().note_success(began.elapsed(), whole);
        }
        result
    }

    /// A name that is reserved after a rename leads to the table for which it is. One that a swap has retired has no such name.
    async fn open(&self, name: &str, left: impl Fn() -> Duration) -> Result<Table, Error> {
        match self.client.open_table(name, left()).await {
            Err(error @ Error::TableRenamed { .. }) => {
                let tables = &self.client.map().tables;
                tables.named(name).or_else(|| tables.formerly_named(name)).cloned().ok_or(error)
            }
            opened => opened,
        }
    }

    /// The shards that the client now has for what these owned when the cursor was made.
    pub fn heirs(&self, cursor: &[u8], shards: &[u32]) -> Result<Vec<u32>, Error> {
        let (then, map) = (Cursor::decode(cursor)?.ranges, self.client.map());
        let owned = shards.iter().filter_map(|shard| then.of(ShardId(*shard)));
        let shares = owned.flat_map(|hashes| map.ranges.shares(hashes));
        let heirs = shares.filter(|(shard, share)| map.ranges.of(*shard) == Some(*share));
        Ok(BTreeSet::from_iter(heirs.map(|(shard, _)| shard.0)).into_iter().collect())
    }

    /// Feeds go by the client's map, but their requests pass the client by. So it would not hear of a split or a move.
    async fn keep_renewing_map(&self, name: &str) -> Infallible {
        loop {
            tokio::time::sleep(MAP_PERIOD).await;
            let _ = self.client.open_table(name, ATTEMPT).await;
        }
    }

    fn paging(&self) -> MutexGuard<'_, Paging> {
        self.paging.lock().expect("nothing panics while it is held")
    }

    /// Nodes are tried again while some time is `left`, and awaited up to the `limit`. Both are the whole call's.
    async fn read_table(
        &self,
        table: &Table,
        cursor: Option<&Cursor>,
        wire: Wire,
        pages: &mut Pages,
        left: impl Fn() -> Duration,
        limit: impl Fn() -> Duration,
    ) -> Result<Batch, Error> {
        let (map, began) = (self.client.map(), Instant::now());
        let fence = table.fence.min_version();
        let cursor = cursor.filter(|it| (it.cluster, it.table, it.fence) == (map.cluster, table.id, fence));
        let feed = |shard| cursor.and_then(|it| it.feed(ShardId(shard), &map.ranges)).unwrap_or_default();
        let mut feeds = Vec::from_iter((0..map.shards.len() as u32).map(feed));
        let max_bytes = self.paging().page_bytes(page_bytes(map.shard_ids().count() as u32));
        // Once the call has failed and its time is up, no further shard is waited for.
        let is_given_up = AtomicBool::new(false);
        let read = async |(shard, feed): (ShardId, Feed)| {
            if is_given_up.load(Ordering::Relaxed) {
                return None;
            }
            let to_check = Default::default();
            let request = FeedRequest {
                shard,
                epoch: map.ranges.epoch(shard),
                table: table.id,
                wire,
                max_bytes,
                to_check,
                is_exact: true,
            };
            let patience = left().min(ATTEMPT.saturating_sub(began.elapsed()));
            // A page that is under way may outlast the attempt, since the link may be slow, but not the call.
            let reading = feed.read(&self.admin, || self.client.map(), &request, patience);
            let result = tokio::time::timeout(limit(), reading).await.unwrap_or_else(|_| {
                let why = format!(
                    "shard {shard} does not serve (some of its nodes do not respond, or the link is slow)"
                );
                Err(embedps_admin::Error::TimedOut { what: "changes", why })
            });
            Some((shard, result))
        };
        pages.retain(|(id, shard), (epoch, _)| *id == table.id && *epoch == map.ranges.epoch(*shard));
        let unread = map.shard_ids().map(|shard| (shard, feeds[shard.0 as usize]));
        let unread = unread.filter(|(shard, _)| !pages.contains_key(&(table.id, *shard)));
        let mut reads = stream::iter(unread.map(read).collect::<Vec<_>>()).buffered(PARALLEL_SHARDS);
        let mut outages = Vec::new();
        while let Some((shard, result)) = reads.next().await.flatten() {
            match result {
                Ok(page) => drop(pages.insert((table.id, shard), (map.ranges.epoch(shard), page))),
                Err(embedps_admin::Error::Refused(Refusal::TableDropped(_))) => {
                    return Err(Error::TableDropped(table.name.clone()));
                }
                Err(embedps_admin::Error::Refused(refusal)) => return Err(Error::Refused(refusal)),
                Err(error) => {
                    outages.push(Outage { shard, reason: error.to_string() });
                    is_given_up.store(left().is_zero(), Ordering::Relaxed);
                }
            }
        }
        if !outages.is_empty() {
            return Err(Error::Unavailable(outages));
        }

        let mut batch = Batch { dim: table.spec.dim, ..Batch::default() };
        for ((_, shard), (_, FeedPage { page, begins, feed, .. })) in std::mem::take(pages) {
            let before = &mut feeds[shard.0 as usize];
            let added = batch.changes.extend(&page, batch.dim, wire);
            added.map_err(|error| Error::Refused(Refusal::Invalid(error.to_string())))?;
            let was_scanning = begins || before.bookmark.is_some_and(|it| it.is_scanning());
            batch.begun.extend(begins.then_some(shard.0));
            batch.finished.extend((was_scanning && !page.next.is_scanning()).then_some(shard.0));
            batch.more |= page.more;
            *before = feed;
        }
        let cursor = Cursor {
            format: CURSOR_FORMAT,
            cluster: map.cluster,
            table: table.id,
            feeds,
            ranges: map.ranges.clone(),
            fence,
        };
        batch.cursor = postcard::to_stdvec(&cursor).expect("a Vec accepts everything");
        Ok(batch)
    }
}

impl Cursor {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let decode = || {
            let ((format, cluster, table, feeds), rest) =
                postcard::take_from_bytes::<(_, _, _, Vec<_>)>(bytes).ok()?;
            let ((ranges, fence), rest) = match format {
                CURSOR_FORMAT => postcard::take_from_bytes(rest).ok()?,
                SECOND_CURSOR_FORMAT => {
                    postcard::take_from_bytes(rest).map(|(it, rest)| ((it, 0), rest)).ok()?
                }
                FIRST_CURSOR_FORMAT => ((Ranges::even(feeds.len()), 0), rest),
                _ => return None,
            };
            rest.is_empty().then_some(Self { format, cluster, table, feeds, ranges, fence })
        };
        decode().ok_or_else(|| {
            Error::Invalid("the cursor is not one that changes() gave; start over without one".into())
        })
    }

    /// It goes on if its shard has since been split, but not if `recover` has undone a split.
    fn feed(&self, shard: ShardId, present: &Ranges) -> Option<Feed> {
        self.ranges.of(shard)?.covers(present.of(shard)?).then_some(*self.feeds.get(shard.0 as usize)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_of_an_earlier_release_goes_on_within_its_ranges() {
        let old = (FIRST_CURSOR_FORMAT, ClusterId(1), TableId(2), vec![Feed::default(); 2]);
        let cursor = Cursor::decode(&postcard::to_stdvec(&old).unwrap()).unwrap();
        let goes_on = |shards| cursor.feed(ShardId(0), &Ranges::even(shards)).is_some();
        assert_eq!([1, 2, 4].map(goes_on), [false, true, true]);

        let old = (SECOND_CURSOR_FORMAT, old.1, old.2, old.3, Ranges::even(2));
        let cursor = Cursor::decode(&postcard::to_stdvec(&old).unwrap()).unwrap();
        assert!(cursor.fence == 0 && cursor.feed(ShardId(1), &Ranges::even(2)).is_some());
    }
}
