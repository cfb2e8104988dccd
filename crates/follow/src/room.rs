//! Gets a copy out of a full destination, by deleting the rows that its source no longer has.
//!
//! A full node takes no new row. So no bookmark moves, and these deletions have no saved
//! claim. They are newer than all before them and older than all after, because every feed of a follower begins at a barrier.
//! But the source may lose them, or the records may be another source's. So the table's [seal](crate::record) is deleted first,
//! and whoever goes on starts over.

use std::collections::BTreeMap;
use std::sync::Arc;

use embedps_admin::{Feed, FeedRequest};
use embedps_client::{Client, Edit};
use embedps_table::Changes;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::PATIENCE;
use crate::ends::{Ends, Found};
use crate::error::Error;
use crate::leftovers::{LISTING_PERIOD, Search};
use crate::metrics::Meter;
use crate::record::{self, Record};
use crate::writer::save;

/// One pass over the copy. `client` must be the table's writer.
pub(crate) async fn make_room(
    ends: &Arc<Ends>,
    client: &Client,
    meter: &Meter,
    name: &str,
) -> Result<(), Error> {
    let (original, _, Found::Fit(copy)) = ends.open(client, name).await? else { return Ok(()) };
    let (source, wire) = (&ends.source.map(), ends.options.wire);
    let mut feeds = BTreeMap::from_iter(source.shard_ids().map(|shard| (shard, Feed::default())));
    let mut search = Search::begin(ends.clone(), source.clone(), copy.clone(), source.shard_ids());
    let records = client.create_table(record::TABLE, record::SPEC, PATIENCE).await?;
    let mut seal = Some(Record::seal_ids(name, &client.map()));
    while !search.is_done() {
        search.advance()?;
        let asks = feeds.iter().map(|(shard, feed)| (*shard, *feed, search.to_check(*shard)));
        let asks: Vec<_> = asks.filter(|(.., to_check)| !to_check.is_empty()).collect();
        let reads = try_join_all(asks.into_iter().map(|(shard, feed, to_check)| async move {
            let is_exact = feed.seen.is_none();
            let request = FeedRequest {
                shard,
                epoch: source.ranges.epoch(shard),
                table: original.id,
                wire,
                max_bytes: 0,
                to_check,
                is_exact,
            };
            let page = feed.read(&ends.source_admin, || ends.source.map(), &request, PATIENCE).await?;
            Ok::<_, Error>((shard, request.to_check, page))
        }));
        let (reads, mut changes) = (reads.await?, Changes::default());
        for (shard, checked, read) in &reads {
            changes.extend(&read.page, original.spec.dim, wire)?;
            search.handle_checked(*shard, checked);
            feeds.insert(*shard, read.feed);
        }
        if let Some(seal) = seal.take_if(|_| !changes.deleted.is_empty()) {
            save(client, &records, &seal, Edit::Delete, meter).await?;
        }
        save(client, &copy, &changes.deleted, Edit::Delete, meter).await?;
        meter.count_rows(0, changes.deleted.len());
        if reads.is_empty() {
            sleep(LISTING_PERIOD).await;
        }
    }
    Ok(())
}
