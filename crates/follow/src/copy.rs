//! Keeps one table level with its source, in rounds, for as long as both remain the tables that they were.
//!
//! No row is put over a newer one, because of three rules.
//!
//! - A shard's pages follow each other in the order of its log ([`Feed`]), and each is saved before the next is asked for.
//! - The claim of a page is saved before its rows are sent. So whoever takes over reads nothing older than they are, and
//!   learns if a `recover` has lost them. It also begins at a barrier, for the sake of [`crate::room`].
//! - Whoever takes over has fenced this process on every shard before it reads those claims.
//!
//! No change is missed, because a bookmark is saved only after the rows up to it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use embedps_admin::{Feed, FeedPage, FeedRequest};
use embedps_client::{Client, Edit, Keys};
use embedps_protocol::{Refusal, ShardId, WorkerMap};
use embedps_table::{Changes, Table, mix};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::budget::{Allowance, Place, ROUND_BYTES};
use crate::ends::{Ends, PATIENCE};
use crate::error::Error;
use crate::leftovers::{LISTING_PERIOD, Search};
use crate::metrics::{Basis, Meter};
use crate::record::{self, Record, histories};
use crate::writer::save;

/// A record is saved this often even if nothing changes, which is how an idle follower learns that it is fenced.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// A shard's pages begin with at most this, so that a slow link shows results soon.
const FIRST_PAGE_BYTES: u32 = 1 << 20;
/// They double with each full one that is saved within this.
const QUICK_PAGE_TIME: Duration = Duration::from_secs(4);

pub(crate) struct Copy<'a> {
    ends: &'a Arc<Ends>,
    /// The writer of this table.
    client: &'a Client,
    meter: &'a Meter,
    original: Table,
    table: Table,
    records: Table,
    basis: Basis,
    /// What all shards' records have in common.
    blank: Record,
    shards: Vec<Shard>,
    reads: JoinSet<Read>,
    search: Option<Search>,
    saved_at: Instant,
    place: Place,
}

/// One of the source's.
struct Shard {
    feed: Feed,
    /// Its record as it was last saved.
    saved: Option<Record>,
    leftovers: Leftovers,
    is_reading: bool,
    has_more: bool,
    /// Whether it has sent a page since the copy was resumed.
    has_begun: bool,
    page_bytes: u32,
    /// The copy has all that the shard had at this time.
    level_at: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Leftovers {
    None,
    Possible,
    Sought,
}

struct Read {
    shard: usize,
    began: Instant,
    checked: Bytes,
    allowance: Allowance,
    result: Result<FeedPage, embedps_admin::Error>,
}

impl<'a> Copy<'a> {
    /// Finds out where the last follower of this table has got to. `client` must have fenced it.
    pub(crate) async fn resume(
        ends: &'a Arc<Ends>,
        client: &'a Client,
        meter: &'a Meter,
        name: &str,
    ) -> Result<Self, Error> {
        let (original, origin, table) = ends.open(client, name).await?;
        meter.set_unfit(false);
        let records = client.create_table(record::TABLE, record::SPEC, PATIENCE).await?;

        let source = ends.source.map();
        let seal_id = Record::seal_id(name, &client.map());
        let ids = (0..source.shards.len() as u32).map(|shard| Record::id(name, shard));
        let ids: Vec<_> = ids.chain([seal_id]).collect();
        let rows = client.pull_many(&[Keys { table: &records, ids: &ids }], PATIENCE).await?.to_vec(0);
        let found: Vec<_> = rows.chunks(record::FLOATS).map(Record::decode).collect();
        let blank = Record {
            generation: embedps_net::random() | 1,
            source: source.cluster,
            fingerprint: 0,
            seen: None,
            bookmark: None,
            has_leftovers: true,
            origin,
            copy: Some(table.as_ref().map_or(0, record::tag)),
        };
        // Whoever can see the copy must be able to see whose it is, or it might take it for an original.
        let first = found[0].filter(|it| it.source == blank.source).unwrap_or(blank);
        let first = Record { origin, copy: blank.copy, ..first };
        if found[0] != Some(first) {
            save(client, &records, &ids[..1], Edit::Weights(&first.encode()), meter).await?;
        }
        let table = match table {
            Some(table) => table,
            None => ends.create_copy(client, &original).await?,
        };
        let destination = client.map();
        let basis = Basis::new(table.id, &destination);
        let blank = Record { fingerprint: fingerprint(ends, &original, &table, &destination), ..blank };
        let mut usable = record::usable(&found, blank);
        let copy = Some(record::tag(&table));
        let seal = Record { copy, ..usable.pop().expect("it was pulled last") };
        if found.last() != Some(&Some(seal)) {
            save(client, &records, &[seal_id], Edit::Weights(&seal.encode()), meter).await?;
        }
        let shard = |record: &Record| Shard {
            feed: Feed::at(record.seen, record.bookmark),
            saved: None,
            leftovers: if record.has_leftovers { Leftovers::Possible } else { Leftovers::None },
            is_reading: false,
            has_more: true,
            has_begun: false,
            page_bytes: FIRST_PAGE_BYTES,
            level_at: meter.level_at(basis),
        };
        let (shards, blank) = (usable.iter().map(shard).collect(), Record { origin, copy, ..usable[0] });
        let (reads, search, saved_at, place) = (JoinSet::new(), None, Instant::now(), Place::default());
        Ok(Self {
            ends,
            client,
            meter,
            original,
            table,
            records,
            basis,
            blank,
            shards,
            reads,
            search,
            saved_at,
            place,
        })
    }

    /// Returns once a restore or a `recover` calls for starting over.
    pub(crate) async fn run(mut self) -> Result<(), Error> {
        let mut due = Instant::now();
        while self.is_current() {
            let now = Instant::now();
            let is_due = now >= due;
            if is_due {
                due = now + self.ends.options.interval;
            }
            self.seek_leftovers()?;
            let reads = self.read(is_due).await;
            self.write(reads).await?;
            self.meter
                .set_level_at(self.shards.iter().map(|shard| shard.level_at).min().flatten(), self.basis);
            if !self.has_more() {
                let pause = if self.search.is_some() { LISTING_PERIOD } else { HEARTBEAT };
                sleep_until(due.min(Instant::now() + pause)).await;
            }
        }
        Ok(())
    }

    fn has_more(&self) -> bool {
        self.shards.iter().any(|shard| shard.has_more && !shard.is_reading)
    }

    fn is_current(&self) -> bool {
        let (source, destination) = (self.ends.source.map(), self.client.map());
        source.tables.keeps_name_of(&self.original)
            && destination.tables.keeps_name_of(&self.table)
            && self.basis.holds_in(&destination)
    }

    /// One search at a time, for all shards that have started over before it.
    fn seek_leftovers(&mut self) -> Result<(), Error> {
        if self.search.take_if(|search| search.is_done()).is_some() {
            let sought = self.shards.iter_mut().filter(|shard| shard.leftovers == Leftovers::Sought);
            sought.for_each(|shard| shard.leftovers = Leftovers::None);
        }
        let is_ready =
            |shard: &Shard| shard.leftovers == Leftovers::Possible && shard.feed.bookmark.is_some();
        if self.search.is_none() && self.shards.iter().any(is_ready) {
            self.shards.iter_mut().filter(|it| is_ready(it)).for_each(|it| it.leftovers = Leftovers::Sought);
            let wanted = self.shards.iter().map(|shard| shard.leftovers == Leftovers::Sought);
            self.search = Some(Search::begin(self.ends.clone(), self.client.map(), self.table.id, wanted));
        }
        self.search.as_mut().map_or(Ok(()), Search::advance)
    }

    /// Large if some shard has more to send than a small page takes, and the table's turn comes soon.
    async fn allowance(&mut self) -> Allowance {
        let (budget, shards) = (&self.ends.budget, self.shards.len() as u32);
        let small = budget.small(shards);
        let wants_more =
            |it: &Shard| it.has_begun && it.has_more && !it.is_reading && it.page_bytes > small.page_bytes;
        if !self.shards.iter().any(wants_more) {
            self.place = Place::default();
            return small;
        }
        // Pages that have come late may hold the very turn that it waits for.
        let patience =
            if self.reads.is_empty() { self.ends.options.interval.min(HEARTBEAT) } else { Duration::ZERO };
        budget.large(&mut self.place, shards, patience).await.unwrap_or(small)
    }

    /// A shard that is late holds up one round. What it sends is left for a later one.
    async fn read(&mut self, is_due: bool) -> Vec<Read> {
        let (allowance, dim) = (self.allowance().await, self.original.spec.dim);
        let (began, mut awaited) = (Instant::now(), 0);
        for (nth, shard) in self.shards.iter_mut().enumerate().filter(|(_, shard)| !shard.is_reading) {
            let to_check = self.search.as_ref().map(|search| search.to_check(nth)).unwrap_or_default();
            if !is_due && !shard.has_more && to_check.is_empty() {
                continue;
            }
            let (ends, feed, table) = (self.ends.clone(), shard.feed, self.original.id);
            // The allowance is for the rows once they are unpacked.
            let max_bytes =
                shard.page_bytes.min(allowance.page_bytes) / dim.div_ceil(ends.options.wire.words(dim));
            let (is_exact, allowance) = (!shard.has_begun, allowance.clone());
            self.reads.spawn(async move {
                let (shard, wire) = (ShardId(nth as u32), ends.options.wire);
                let request = FeedRequest { shard, table, wire, max_bytes, to_check, is_exact };
                let result = feed.read(&ends.source_admin, || ends.source.map(), &request, PATIENCE).await;
                Read { shard: nth, began, checked: request.to_check, allowance, result }
            });
            shard.is_reading = true;
            awaited += 1;
        }
        let (mut reads, deadline) = (Vec::new(), began + self.ends.options.interval.min(HEARTBEAT));
        let unwrap = |read: Result<Read, _>| read.expect("a read neither panics nor is cancelled");
        while awaited > 0
            && let Ok(Some(read)) = timeout_at(deadline, self.reads.join_next()).await
        {
            let read = unwrap(read);
            awaited -= usize::from(read.began == began);
            reads.push(read);
        }
        reads.extend(std::iter::from_fn(|| self.reads.try_join_next()).map(unwrap));
        reads
    }

    async fn write(&mut self, reads: Vec<Read>) -> Result<(), Error> {
        let (mut changes, mut pages) = (Changes::default(), Vec::new());
        for Read { shard: nth, began, checked, allowance, result } in reads {
            let shard = &mut self.shards[nth];
            (shard.is_reading, shard.has_more) = (false, false);
            let FeedPage { page, begins, feed } = match result {
                Ok(page) => page,
                // The map will soon say so too.
                Err(embedps_admin::Error::Refused(Refusal::TableDropped(_))) => continue,
                Err(error) => {
                    self.meter.complain(error);
                    continue;
                }
            };
            changes.extend(&page, self.original.spec.dim, self.ends.options.wire)?;
            self.meter.count_page(page.batch.len(), begins);
            (shard.feed.seen, shard.has_more, shard.has_begun) = (feed.seen, page.more, true);
            if begins {
                (shard.feed.bookmark, shard.leftovers) = (None, Leftovers::Possible);
            }
            pages.push((nth, began, checked, feed, allowance));
        }
        let has_changes = changes != Changes::default();
        if has_changes || self.saved_at.elapsed() >= HEARTBEAT {
            self.save_records().await?;
            self.save_rows(&changes).await?;
        }
        for (nth, began, checked, feed, allowance) in pages {
            let shard = &mut self.shards[nth];
            shard.feed = feed;
            if shard.has_more && shard.page_bytes <= allowance.page_bytes && began.elapsed() < QUICK_PAGE_TIME
            {
                shard.page_bytes = ROUND_BYTES.min(2 * shard.page_bytes);
            }
            self.search.iter_mut().for_each(|search| search.handle_checked(nth, &checked));
            if !shard.has_more && shard.leftovers == Leftovers::None {
                shard.level_at = Some(began);
            }
        }
        // With more to come, the next round saves the bookmarks at once.
        if has_changes && !self.has_more() {
            self.save_records().await?;
        }
        Ok(())
    }

    async fn save_records(&mut self) -> Result<(), Error> {
        let (mut ids, mut rows) = (Vec::new(), Vec::new());
        for (nth, shard) in (0..).zip(&mut self.shards) {
            let (Feed { seen, bookmark, .. }, has_leftovers) =
                (shard.feed, shard.leftovers != Leftovers::None);
            let record = Record { seen, bookmark, has_leftovers, ..self.blank };
            if shard.saved.replace(record) != Some(record) || nth == 0 {
                ids.push(Record::id(&self.table.name, nth));
                rows.extend(record.encode());
            }
        }
        self.saved_at = Instant::now();
        save(self.client, &self.records, &ids, Edit::Weights(&rows), self.meter).await
    }

    async fn save_rows(&mut self, Changes { ids, weights, deleted }: &Changes) -> Result<(), Error> {
        // First, since they make room.
        save(self.client, &self.table, deleted, Edit::Delete, self.meter).await?;
        save(self.client, &self.table, ids, Edit::Weights(weights), self.meter).await?;
        self.meter.count_rows(ids.len(), deleted.len());
        Ok(())
    }
}

/// A bookmark is of no use once either table has been replaced, or `recover` may have cost the destination some rows.
fn fingerprint(ends: &Ends, original: &Table, copy: &Table, destination: &WorkerMap) -> u64 {
    let words = [original.id.0, copy.id.0, ends.options.wire as u64, histories(destination)];
    words.into_iter().fold(0, |hash, word| mix(mix(hash) ^ word))
}
