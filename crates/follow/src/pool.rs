//! All tables' reads of one shard travel together, so that a follower's requests grow with the shards and not with the tables.
//!
//! A shard has one request under way at a time. The next takes all reads that have been ordered meanwhile.

use std::sync::Arc;

use embedps_admin::{Error, Feed, FeedPage};
use embedps_protocol::{Refusal, ShardId};

use crate::PATIENCE;
use crate::ends::Ends;
use crate::orders::{Order, Read};

impl Order {
    pub(crate) fn place(self, ends: &Arc<Ends>) {
        let shard = self.request.shard;
        let start = || {
            tokio::spawn(serve(ends.clone(), shard));
            Vec::new()
        };
        ends.pool.lock().entry(shard).or_insert_with(start).push(self);
    }

    fn finish(self, result: Result<FeedPage, Arc<Error>>) {
        let Self { request, began, allowance, reply, .. } = self;
        // The table's task may have started over.
        let _ = reply.send(Read { request, began, allowance, result });
    }
}

async fn serve(ends: Arc<Ends>, shard: ShardId) {
    // The other tables are due at the same moment.
    tokio::task::yield_now().await;
    while let Some(mut orders) = ends.pool.take(shard) {
        while !orders.is_empty() {
            orders = serve_some(&ends, orders).await;
            orders.retain(|order| !order.reply.is_closed());
        }
    }
}

/// Returns the others.
async fn serve_some(ends: &Ends, mut orders: Vec<Order>) -> Vec<Order> {
    let feeds = orders.iter().map(|order| (order.feed, &order.request)).collect();
    match Feed::read_many(&ends.source_admin, || ends.source.map(), feeds, PATIENCE).await {
        Ok(pages) => {
            let (mut pages, mut rest) = (pages.into_iter(), Vec::new());
            for order in orders {
                match pages.next().flatten() {
                    Some(page) => order.finish(Ok(page)),
                    None => rest.push(order),
                }
            }
            rest
        }
        Err(error) => {
            let error = Arc::new(error);
            let is_meant = |Order { request, .. }: &mut Order| match &*error {
                Error::Refused(Refusal::TableDropped(table)) => request.table == *table,
                Error::Split { shard, map } => request.epoch != map.ranges.epoch(*shard),
                _ => true,
            };
            orders.extract_if(.., is_meant).for_each(|order| order.finish(Err(error.clone())));
            orders
        }
    }
}
