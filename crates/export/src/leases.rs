//! Keeps the shards' cuts alive while they are needed, and lets go of the rows that have been read.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use embedps_admin::{CutLease, PARALLEL_REQUESTS, RENEWAL_PERIOD};
use embedps_protocol::ShardId;
use embedps_table::Cursor;
use futures_util::future::{Either, join_all, maybe_done, select};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::job::Job;

/// How soon a shard hears that rows have been read, and stops putting them aside.
const PROGRESS_PERIOD: Duration = Duration::from_millis(50);
/// How long a snapshot that has failed tries to release its cuts. The shard that it failed on will hardly answer.
const RELEASE_TIME: Duration = Duration::from_millis(500);

/// A shard, and how far its cut has been read.
pub(crate) type Progress = (ShardId, Cell<Cursor>);

/// Renews the cuts with this key while the work goes on. If it fails they are released. Those that it leaves unread last for one more lease.
pub(crate) async fn hold<T>(
    job: &Job<'_>,
    key: u64,
    shards: &[Progress],
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (map, room) = (job.client.map(), Semaphore::new(PARALLEL_REQUESTS));
    let lease = |shard| job.admin.cut_lease(map.clone(), shard, key);
    let keeping = join_all(shards.iter().map(|(shard, read_to)| keep(lease(*shard), read_to, &room)));
    let mut keeping = pin!(maybe_done(keeping));
    let result = match select(pin!(work), &mut keeping).await {
        Either::Left((result, _)) => result,
        Either::Right((_, work)) => work.await,
    };
    if result.is_err() {
        shards.iter().for_each(|(_, read_to)| read_to.set(Cursor::END));
        let _ = timeout(RELEASE_TIME, keeping).await;
    } else if shards.iter().all(|(_, read_to)| read_to.get() == Cursor::END) {
        let _ = timeout(job.patience.max(RELEASE_TIME), keeping).await;
    }
    result
}

/// Tells a shard how far it has been read, up to the end. A shard that is not told gives its cut up after the lease.
async fn keep(mut lease: CutLease<'_>, read_to: &Cell<Cursor>, room: &Semaphore) {
    let (mut told, mut told_at) = (Cursor::START, Instant::now());
    while told != Cursor::END {
        sleep(PROGRESS_PERIOD).await;
        if read_to.get() != told || told_at.elapsed() >= RENEWAL_PERIOD {
            let _room = room.acquire().await;
            (told, told_at) = (read_to.get(), Instant::now());
            let _ = lease.renew(told).await;
        }
    }
}
