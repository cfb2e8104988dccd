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
//!
//! A page is read for one range, and its shard declines once that is split. The task then resumes from its records. The parent goes
//! on from its bookmark. The child has none, so it sends all its rows, and those that it lacks are deleted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embedps_admin::Error::{Refused, Split};
use embedps_admin::{Feed, FeedPage, FeedRequest};
use embedps_client::{Client, Edit};
use embedps_protocol::{Refusal, ShardId};
use embedps_table::Changes;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::PATIENCE;
use crate::budget::{Allowance, Place, ROUND_BYTES};
use crate::drafts::put_in_place;
use crate::ends::Ends;
use crate::error::Error;
use crate::leftovers::{LISTING_PERIOD, Search};
use crate::metrics::Meter;
use crate::orders::{Order, Read};
use crate::record::Record;
use crate::resume::{Pair, resume};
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
    pair: Pair,
    shards: BTreeMap<ShardId, Shard>,
    /// It holds at most one for each shard.
    reads: (UnboundedSender<Read>, UnboundedReceiver<Read>),
    search: Option<Search>,
    saved_at: Instant,
    /// When the records of shards without news were last saved.
    refreshed_at: Instant,
    place: Place,
    /// The newest of the source's that came with a page.
    shown_map_version: u64,
}

/// One of the source's.
struct Shard {
    feed: Feed,
    /// Its record as it was last saved.
    saved: Option<Record>,
    /// Whether it has since sent rows, or started over.
    has_news: bool,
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

impl<'a> Copy<'a> {
    /// Finds out where the last follower of this table has got to. `client` must have fenced it.
    pub(crate) async fn resume(
        ends: &'a Arc<Ends>,
        client: &'a Client,
        meter: &'a Meter,
        name: &str,
    ) -> Result<Self, Error> {
        let (pair, records) = resume(ends, client, meter, name).await?;
        let shard = |record: Record| Shard {
            feed: Feed::at(record.seen, record.bookmark),
            saved: None,
            has_news: false,
            leftovers: if record.has_leftovers && !pair.is_new {
                Leftovers::Possible
            } else {
                Leftovers::None
            },
            is_reading: false,
            has_more: true,
            has_begun: false,
            page_bytes: FIRST_PAGE_BYTES,
            level_at: meter.level_at(pair.basis),
        };
        let shards = records.into_iter().map(|(id, record)| (id, shard(record))).collect();
        let (reads, now, place) = (unbounded_channel(), Instant::now(), Place::default());
        Ok(Self {
            ends,
            client,
            meter,
            pair,
            shards,
            reads,
            search: None,
            saved_at: now,
            refreshed_at: now,
            place,
            shown_map_version: 0,
        })
    }

    /// Returns once an `alter`, a restore, a `recover` or a split calls for resuming anew, or a draft has been put in place.
    pub(crate) async fn run(mut self) -> Result<(), Error> {
        let (mut due, mut is_unmeasured) = (Instant::now(), self.pair.is_draft());
        while self.is_current() {
            let now = Instant::now();
            let is_due = now >= due;
            if is_due {
                due = self.ends.next_round(now);
            }
            self.seek_leftovers()?;
            let reads = self.read(is_due).await;
            // A table that one round holds is not worth a look at every node.
            if is_unmeasured && reads.iter().any(|read| read.result.as_ref().is_ok_and(|it| it.page.more)) {
                self.ends.check_room(&self.pair.original, Some(&self.pair.table)).await?;
                is_unmeasured = false;
            }
            self.write(reads).await?;
            let level_at = self.shards.values().map(|shard| shard.level_at).min().flatten();
            if self.pair.is_draft() && level_at.is_some() {
                return self.finish_draft().await;
            }
            let level_at = level_at.filter(|_| !self.pair.rounds && !self.pair.is_draft());
            if level_at.is_none() || self.was_current().await? {
                self.meter.set_level_at(level_at, self.pair.basis);
            }
            if self.pair.rounds {
                self.meter.complain(Error::Rounds { table: self.pair.original.name.clone() });
            }
            if !self.has_more() {
                let pause = if self.search.is_some() { LISTING_PERIOD } else { HEARTBEAT };
                sleep_until(due.min(Instant::now() + pause)).await;
            }
        }
        Ok(())
    }

    async fn finish_draft(&mut self) -> Result<(), Error> {
        // The copy goes on from these, and they show whether this follower is fenced.
        self.save_records().await?;
        self.client.tables(PATIENCE).await?;
        if !self.is_current() {
            return Ok(());
        }
        let Pair { table, original, outgoing, .. } = &self.pair;
        self.ends.adopt(table);
        put_in_place(self.client, table, &original.name, outgoing.as_ref()).await
    }

    /// Whether the pages so far are of the table that had the name when they were read. They are read by its ID, and a swap
    /// returns only once every shard would show the map that has it.
    async fn was_current(&mut self) -> Result<bool, Error> {
        if self.ends.source.map().version < self.shown_map_version {
            self.ends.source_has_changed.notify_one();
            if self.ends.source.map_as_of(self.shown_map_version, HEARTBEAT).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(self.is_current())
    }

    fn has_more(&self) -> bool {
        self.shards.values().any(|shard| shard.has_more && !shard.is_reading)
    }

    fn is_current(&self) -> bool {
        let (source, destination) = (self.ends.source.map(), self.client.map());
        source.tables.keeps_name_of(&self.pair.original)
            && source.tables.latest(&self.pair.original).spec.wire == self.pair.original.spec.wire
            && source.catalog.history == self.pair.source.catalog.history
            && self.pair.source.ranges.changed_in(&source.ranges).next().is_none()
            && destination.tables.keeps_name_of(&self.pair.table)
            && self.pair.basis.holds_in(&destination)
    }

    /// One search at a time, for all shards that have started over before it.
    fn seek_leftovers(&mut self) -> Result<(), Error> {
        if self.search.take_if(|search| search.is_done()).is_some() {
            let sought = self.shards.values_mut().filter(|shard| shard.leftovers == Leftovers::Sought);
            sought.for_each(|shard| shard.leftovers = Leftovers::None);
        }
        let is_ready =
            |shard: &Shard| shard.leftovers == Leftovers::Possible && shard.feed.bookmark.is_some();
        if self.search.is_none() && self.shards.values().any(is_ready) {
            self.shards
                .values_mut()
                .filter(|it| is_ready(it))
                .for_each(|it| it.leftovers = Leftovers::Sought);
            let wanted =
                self.shards.iter().filter(|(_, it)| it.leftovers == Leftovers::Sought).map(|(id, _)| *id);
            self.search = Some(Search::begin(
                self.ends.clone(),
                self.pair.source.clone(),
                self.pair.table.clone(),
                wanted,
            ));
        }
        self.search.as_mut().map_or(Ok(()), Search::advance)
    }

    /// Large if some shard has more to send than a small page takes, and the table's turn comes soon.
    async fn allowance(&mut self) -> Allowance {
        let (budget, shards) = (&self.ends.budget, self.shards.len() as u32);
        let small = budget.small(shards);
        let wants_more =
            |it: &Shard| it.has_begun && it.has_more && !it.is_reading && it.page_bytes > small.page_bytes;
        if !self.shards.values().any(wants_more) {
            self.place = Place::default();
            return small;
        }
        // Pages that have come late may hold the very turn that it waits for.
        let patience = if self.shards.values().all(|it| !it.is_reading) {
            self.ends.options.interval.min(HEARTBEAT)
        } else {
            Duration::ZERO
        };
        budget.large(&mut self.place, shards, patience).await.unwrap_or(small)
    }

    /// A shard that is late holds up one round. What it sends is left for a later one.
    async fn read(&mut self, is_due: bool) -> Vec<Read> {
        let (allowance, dim) = (self.allowance().await, self.pair.original.spec.dim);
        let (began, mut awaited) = (Instant::now(), 0);
        for (&id, shard) in self.shards.iter_mut().filter(|(_, shard)| !shard.is_reading) {
            let to_check = self.search.as_ref().map(|search| search.to_check(id)).unwrap_or_default();
            if !is_due && !shard.has_more && to_check.is_empty() {
                continue;
            }
            let (table, wire) = (self.pair.original.id, self.ends.options.wire);
            // The allowance is for the rows once they are unpacked.
            let max_bytes = shard.page_bytes.min(allowance.page_bytes) / dim.div_ceil(wire.words(dim));
            let (epoch, is_exact) = (self.pair.source.ranges.epoch(id), !shard.has_begun);
            let request = FeedRequest { shard: id, epoch, table, wire, max_bytes, to_check, is_exact };
            let (allowance, reply) = (allowance.clone(), self.reads.0.clone());
            Order { feed: shard.feed, request, began, allowance, reply }.place(self.ends);
            shard.is_reading = true;
            awaited += 1;
        }
        let (mut reads, deadline) = (Vec::new(), began + self.ends.options.interval.min(HEARTBEAT));
        while awaited > 0
            && let Ok(Some(read)) = timeout_at(deadline, self.reads.1.recv()).await
        {
            awaited -= usize::from(read.began == began);
            reads.push(read);
        }
        reads.extend(std::iter::from_fn(|| self.reads.1.try_recv().ok()));
        reads
    }

    async fn write(&mut self, reads: Vec<Read>) -> Result<(), Error> {
        let (mut changes, mut pages) = (Changes::default(), Vec::new());
        for Read { request, began, allowance, result } in reads {
            let shard = self.shards.get_mut(&request.shard).expect("it was asked");
            (shard.is_reading, shard.has_more) = (false, false);
            let FeedPage { page, begins, feed, map_version } = match result {
                Ok(page) => page,
                // The map will soon say so too.
                Err(error) if matches!(*error, Refused(Refusal::TableDropped(_)) | Split { .. }) => continue,
                Err(error) => {
                    self.meter.complain(error);
                    continue;
                }
            };
            changes.extend(&page, self.pair.original.spec.dim, self.ends.options.wire)?;
            self.shown_map_version = self.shown_map_version.max(map_version);
            self.meter.count_page(page.batch.len(), begins);
            if begins && (shard.has_begun || !self.pair.is_new) {
                (shard.feed.bookmark, shard.leftovers) = (None, Leftovers::Possible);
            }
            (shard.feed.seen, shard.has_more, shard.has_begun) = (feed.seen, page.more, true);
            let has_news = begins || !page.is_empty();
            shard.has_news |= has_news;
            pages.push((request, began, has_news, feed, allowance));
        }
        let has_changes = changes != Changes::default();
        if has_changes || self.saved_at.elapsed() >= HEARTBEAT {
            self.save_records().await?;
            self.save_rows(&changes).await?;
        }
        for (request, began, has_news, feed, allowance) in pages {
            let shard = self.shards.get_mut(&request.shard).expect("it was asked");
            (shard.feed, shard.has_news) = (feed, shard.has_news || has_news);
            if shard.has_more && shard.page_bytes <= allowance.page_bytes && began.elapsed() < QUICK_PAGE_TIME
            {
                shard.page_bytes = ROUND_BYTES.min(2 * shard.page_bytes);
            }
            self.search.iter_mut().for_each(|search| search.handle_checked(request.shard, &request.to_check));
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
        // A replica that restarts reaches back to no older bookmark, so even those that pass no change are saved in time.
        let refreshes = self.refreshed_at.elapsed() >= self.ends.budget.refresh_period(self.shards.len());
        if refreshes {
            self.refreshed_at = Instant::now();
        }
        for (&id, shard) in &mut self.shards {
            let (Feed { seen, bookmark, .. }, has_leftovers) =
                (shard.feed, shard.leftovers != Leftovers::None);
            let record = Record {
                seen,
                bookmark,
                has_leftovers,
                ..self.pair.seal.for_range(self.pair.source.ranges.epoch(id))
            };
            let has_news = std::mem::take(&mut shard.has_news);
            let is_due =
                |old: Record| old != record && (has_news || refreshes || old.has_leftovers != has_leftovers);
            if shard.saved.is_none_or(is_due) || id.0 == 0 {
                shard.saved = Some(record);
                ids.push(Record::id(&self.pair.original.name, id.0));
                rows.extend(record.encode());
            }
        }
        self.saved_at = Instant::now();
        save(self.client, &self.pair.records, &ids, Edit::Weights(&rows), self.meter).await
    }

    async fn save_rows(&mut self, Changes { ids, weights, deleted }: &Changes) -> Result<(), Error> {
        // First, since they make room.
        save(self.client, &self.pair.table, deleted, Edit::Delete, self.meter).await?;
        save(self.client, &self.pair.table, ids, Edit::Weights(weights), self.meter).await?;
        self.meter.count_rows(ids.len(), deleted.len());
        Ok(())
    }
}
