//! Brings together the connections over which another node has spread one lane.
//!
//! The caller opens the others once the first has been answered, so that one's task is always there to take them.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use embedps_net::{Error, Reader, Writer};
use embedps_protocol::peer::{Lane, Stripe};
use tokio::sync::mpsc::{Receiver, Sender, channel};

/// A node with so many threads can send entries faster than most networks carry one flow.
const LARGE_NODE_THREADS: usize = 8;
const LARGE_NODE_CONNECTIONS: u8 = 4;

type Arrived = (u8, (Reader, Writer));

/// How many connections a node opens for the lane.
pub(crate) fn connections(lane: Lane, threads: usize) -> u8 {
    if lane == Lane::Log && threads >= LARGE_NODE_THREADS { LARGE_NODE_CONNECTIONS } else { 1 }
}

/// One of them all, which come in order.
pub(crate) fn join(connections: impl IntoIterator<Item = (Reader, Writer)>) -> (Reader, Writer) {
    let (readers, writers) = connections.into_iter().unzip();
    (Reader::striped(readers), Writer::striped(writers))
}

/// The calls whose first connection waits for the others.
#[derive(Default)]
pub(crate) struct Calls(Mutex<BTreeMap<u64, Sender<Arrived>>>);

pub(crate) struct JoiningStripes {
    others: Receiver<Arrived>,
    count: usize,
}

impl Calls {
    /// For the first connection, before it is answered.
    pub(crate) fn begin(&self, first: Stripe) -> JoiningStripes {
        let (count, mut calls) = (first.of.max(1).into(), self.calls());
        let (sender, others) = channel(count);
        calls.retain(|_, it| !it.is_closed());
        calls.insert(first.call, sender);
        JoiningStripes { others, count }
    }

    /// For any other. It is closed if nobody waits for it.
    pub(crate) fn add(&self, stripe: Stripe, connection: (Reader, Writer)) {
        if let Some(first) = self.calls().get(&stripe.call) {
            let _ = first.try_send((stripe.nth, connection));
        }
    }

    fn calls(&self) -> MutexGuard<'_, BTreeMap<u64, Sender<Arrived>>> {
        self.0.lock().expect("a panic aborts the process")
    }
}

impl JoiningStripes {
    pub(crate) async fn finish(mut self, first: (Reader, Writer)) -> Result<(Reader, Writer), Error> {
        let mut all = BTreeMap::from([(0, first)]);
        while all.len() < self.count {
            all.extend([self.others.recv().await.ok_or(Error::Closed)?]);
        }
        Ok(join(all.into_values()))
    }
}
