//! Lets the connections for votes and entries run ahead of everybody else's.
//!
//! A thread runs its tasks in the order in which they became ready. With thousands of clients, each leg of a
//! freshness proof would wait for all of them; the proof would lapse, the node would decline their pulls, and
//! their retries would keep it so. The runtime's main future gets a turn every few tasks, so on a node with one
//! thread these connections run inside it, beside the driver.
//!
//! A push crosses two to four such connections. If it waited for all clients at both ends of each, while a pull waits once,
//! a busy node would take on new steps faster than it finishes old ones (journal 2192).
//!
//! With several threads the queue is that much shorter, and the driver may never pause, so they run like any other.

use std::pin::Pin;

use embedps_net::Purpose;
use embedps_protocol::peer::Lane;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task;

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Its queue holds a task for each new connection to a peer, and only until the main future's next turn.
#[derive(Clone)]
pub(crate) struct Express(Option<UnboundedSender<Task>>);

impl Express {
    /// Must be called within a [`task::LocalSet`].
    pub(crate) fn new(threads: usize) -> Self {
        Self((threads == 1).then(|| {
            let (sender, mut tasks) = unbounded_channel();
            task::spawn_local(async move {
                while let Some(task) = tasks.recv().await {
                    task::spawn_local(task);
                }
            });
            sender
        }))
    }

    /// Runs a connection's task.
    pub(crate) fn spawn(&self, purpose: Purpose, task: impl Future<Output = ()> + Send + 'static) {
        let is_urgent = matches!(purpose, Purpose::Peer(Lane::Control | Lane::Log));
        match &self.0 {
            Some(tasks) if is_urgent => drop(tasks.send(Box::pin(task))),
            _ => drop(tokio::spawn(task)),
        }
    }
}
