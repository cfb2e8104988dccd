//! A task for each shard runs its row jobs, in order.
//!
//! Shards take turns of about a millisecond, first come first served, and after a few turns the sockets and
//! the driver run. So a heartbeat waits for those few however many shards are busy, and a hot shard gets no
//! more turns than its neighbours. A job too long for a turn goes to a thread that the kernel can interrupt.
//!
//! The queues have no bound here, because the node bounds in bytes the work that it hands out.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use embedps_protocol::ShardId;
use embedps_replica::{RowJob, RowWorker};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task;

use crate::inbox::{Inbox, Urgent};

const TURN: Duration = Duration::from_millis(1);
/// With fewer, the sockets would take in more than the rows get through, and pulls would wait behind it.
const TURNS_IN_A_ROW: usize = 8;
/// Some 16,000 rows of 64 floats, which take a millisecond or two.
const LONG_BATCH_BYTES: usize = 4 << 20;
const LONG_KEYS_BYTES: usize = 128 << 10;
/// Some 128 rows, which take about ten microseconds.
const SHORT_KEYS_BYTES: usize = 1 << 10;

pub(crate) struct Rows {
    queues: BTreeMap<ShardId, (UnboundedSender<RowJob>, Arc<Shard>)>,
    turns: Arc<Semaphore>,
    inbox: Inbox,
}

struct Shard {
    id: ShardId,
    /// Never contended: the driver takes it only while the task has nothing to do.
    worker: Mutex<RowWorker>,
    /// Jobs whose results have not been posted.
    unfinished: AtomicUsize,
    inbox: Inbox,
}

impl Shard {
    fn run(&self, job: RowJob) {
        if let Some((ticket, result)) = self.worker.lock().expect("a panic aborts the process").run(job) {
            self.inbox.post(Urgent::Rows(self.id, ticket, result));
        }
        self.unfinished.fetch_sub(1, Ordering::Release);
    }
}

impl Rows {
    pub(crate) fn new(threads: usize, inbox: Inbox) -> Self {
        let turns = Arc::new(Semaphore::new(threads * TURNS_IN_A_ROW));
        Self { queues: BTreeMap::new(), turns, inbox }
    }

    pub(crate) fn run(&mut self, id: ShardId, job: RowJob) {
        let (queue, shard) = self.queues.entry(id).or_insert_with(|| {
            let (queue, jobs) = unbounded_channel();
            let (worker, unfinished) = Default::default();
            let shard = Arc::new(Shard { id, worker, unfinished, inbox: self.inbox.clone() });
            tokio::spawn(work(shard.clone(), jobs, self.turns.clone()));
            (queue, shard)
        });
        if shard.unfinished.fetch_add(1, Ordering::Acquire) == 0 && is_short(&job) {
            shard.run(job);
        } else {
            queue.send(job).expect("a shard's task lasts as long as its queue");
        }
    }
}

async fn work(shard: Arc<Shard>, mut jobs: UnboundedReceiver<RowJob>, turns: Arc<Semaphore>) {
    let mut next = jobs.recv().await;
    while let Some(job) = next.take() {
        if is_long(&job) {
            let shard = shard.clone();
            // It fails only when the runtime shuts down.
            let Ok(()) = task::spawn_blocking(move || shard.run(job)).await else { return };
        } else {
            let _turn = turns.acquire().await;
            let began = Instant::now();
            shard.run(job);
            while began.elapsed() < TURN
                && let Ok(job) = jobs.try_recv()
            {
                if is_long(&job) {
                    next = Some(job);
                    break;
                }
                shard.run(job);
            }
            // With the turn still held, or the next shard would start before the sockets were looked at.
            task::yield_now().await;
        }
        if next.is_none() {
            next = jobs.recv().await;
        }
    }
}

fn is_short(job: &RowJob) -> bool {
    matches!(job, RowJob::Gather { keys, .. } if keys.len() <= SHORT_KEYS_BYTES)
}

fn is_long(job: &RowJob) -> bool {
    match job {
        RowJob::Apply { batch, .. } => batch.len() > LONG_BATCH_BYTES,
        RowJob::Gather { keys, .. } => keys.len() > LONG_KEYS_BYTES,
        // These two may give gigabytes back to the kernel.
        RowJob::Reset { .. } => true,
        RowJob::ChangeTables { changes, .. } => !changes.dropped.is_empty(),
        _ => false,
    }
}
