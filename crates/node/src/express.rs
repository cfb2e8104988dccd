//! Lets the control lane's connections run ahead of everybody else's.
//!
//! A thread runs its tasks in the order in which they became ready. With thousands of clients, each leg of a
//! freshness proof would wait for all of them; the proof would lapse, the node would decline their pulls, and
//! their retries would keep it so. The runtime's main future gets a turn every few tasks, so on a node with one
//! thread these connections run inside it, beside the driver.
//!
//! With several threads the queue is that much shorter, and the driver may never pause, so they run like any other.

use std::pin::Pin;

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

    /// Runs a connection's task, ahead of the others if it is `urgent`.
    pub(crate) fn spawn(&self, urgent: bool, task: impl Future<Output = ()> + Send + 'static) {
        match &self.0 {
            Some(tasks) if urgent => drop(tasks.send(Box::pin(task))),
            _ => drop(tokio::spawn(task)),
        }
    }
}
