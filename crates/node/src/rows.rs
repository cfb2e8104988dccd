//! A task for each shard runs its row jobs, in order.
//!
//! Shards take turns of about a millisecond, first come first served, and after each turn the sockets and
//! the driver run. So a heartbeat waits for one turn however many shards are busy, and a hot shard gets no
//! more turns than its neighbours. A job too long for a turn goes to a thread that the kernel can interrupt.
//!
//! The queues have no bound here, because the node bounds in bytes the work that it hands out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use embedps_protocol::ShardId;
use embedps_replica::disk::Ticket;
use embedps_replica::{RowJob, RowResult, RowWorker};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task;

use crate::inbox::{Inbox, Urgent};

const TURN: Duration = Duration::from_millis(1);
/// Some 16,000 rows of 64 floats, which take a millisecond or two.
const LONG_BATCH_BYTES: usize = 4 << 20;
const LONG_KEYS_BYTES: usize = 128 << 10;

pub(crate) struct Rows {
    queues: BTreeMap<ShardId, UnboundedSender<RowJob>>,
    turns: Arc<Semaphore>,
    inbox: Inbox,
}

impl Rows {
    pub(crate) fn new(threads: usize, inbox: Inbox) -> Self {
        // Where there are several threads, one is always free for the sockets.
        let turns = Arc::new(Semaphore::new((threads - 1).max(1)));
        Self { queues: BTreeMap::new(), turns, inbox }
    }

    pub(crate) fn run(&mut self, shard: ShardId, job: RowJob) {
        let queue = self.queues.entry(shard).or_insert_with(|| {
            let (queue, jobs) = unbounded_channel();
            tokio::spawn(work(shard, jobs, self.turns.clone(), self.inbox.clone()));
            queue
        });
        queue.send(job).expect("a shard's task lasts as long as its queue");
    }
}

async fn work(shard: ShardId, mut jobs: UnboundedReceiver<RowJob>, turns: Arc<Semaphore>, inbox: Inbox) {
    let finish = |done: Option<(Ticket, RowResult)>| {
        if let Some((ticket, result)) = done {
            inbox.post(Urgent::Rows(shard, ticket, result));
        }
    };
    let mut worker = RowWorker::default();
    let mut next = jobs.recv().await;
    while let Some(job) = next.take() {
        if is_long(&job) {
            let running = task::spawn_blocking(move || (worker.run(job), worker));
            // It fails only when the runtime shuts down.
            let Ok((done, returned)) = running.await else { return };
            worker = returned;
            finish(done);
        } else {
            let _turn = turns.acquire().await;
            let began = Instant::now();
            finish(worker.run(job));
            while began.elapsed() < TURN
                && let Ok(job) = jobs.try_recv()
            {
                if is_long(&job) {
                    next = Some(job);
                    break;
                }
                finish(worker.run(job));
            }
            // With the turn still held, or the next shard would start before the sockets were looked at.
            task::yield_now().await;
        }
        if next.is_none() {
            next = jobs.recv().await;
        }
    }
}

fn is_long(job: &RowJob) -> bool {
    match job {
        RowJob::Apply { batch, .. } => batch.len() > LONG_BATCH_BYTES,
        RowJob::Gather { keys, .. } => keys.len() > LONG_KEYS_BYTES,
        // These two may give gigabytes back to the kernel.
        RowJob::Reset { .. } | RowJob::Tables(_) => true,
        _ => false,
    }
}
