//! The handle of a push that is under way.

use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Instant;

use embedps_protocol::{HashRange, Routing};
use tokio::sync::Notify;

use super::driver::Driver;
use super::failures::Seen;
use crate::{Error, PushPlan, PushReport};

/// A push under way. It goes on even if this is dropped, and `flush` and `close` report a failure too.
#[derive(Clone)]
pub struct Ack(Arc<Progress>);

struct Progress {
    driver: Weak<Driver>,
    routing: Routing,
    saved: Mutex<Vec<(HashRange, Instant)>>,
    end: OnceLock<(PushReport, Instant)>,
    ended: Notify,
    seen: Seen,
}

impl Ack {
    pub(super) fn new(driver: &Arc<Driver>, plan: &PushPlan) -> Self {
        let (saved, end, ended, seen) = Default::default();
        let routing = plan.routing.clone();
        Self(Arc::new(Progress { driver: Arc::downgrade(driver), routing, saved, end, ended, seen }))
    }

    /// As it was when the push was taken. The shards that were left out are named by this.
    pub fn routing(&self) -> &Routing {
        &self.0.routing
    }

    /// Waits until every shard has given its last word, or the client is closed.
    pub async fn wait(&self) -> &PushReport {
        loop {
            let ended = self.0.ended.notified();
            match self.report() {
                Some(report) => return report,
                None => ended.await,
            }
        }
    }

    /// What [`Ack::wait`] returns, if it would not wait.
    pub fn report(&self) -> Option<&PushReport> {
        self.0.end.get().map(|(report, _)| report)
    }

    /// If it has ended, and was not saved everywhere. It names the shards that own its IDs now.
    pub fn error(&self) -> Option<Error> {
        let mut report = self.report().filter(|it| !it.is_saved())?.clone();
        self.0.driver.upgrade().iter().for_each(|driver| report.reroute(&driver.map()));
        Some(Error::Push(vec![report]))
    }

    /// When the last shard answered.
    pub fn finished_at(&self) -> Option<Instant> {
        self.0.end.get().map(|(_, at)| *at)
    }

    /// The hashes whose parts have been saved so far, and when the client learnt of it.
    pub fn saved(&self) -> Vec<(HashRange, Instant)> {
        self.0.saved.lock().expect("nothing panics under this lock").clone()
    }

    /// The program has looked at the outcome, so [`Client::check_pushes`](super::Client::check_pushes) need not tell it.
    pub fn mark_seen(&self) {
        self.0.seen.mark();
    }

    pub(super) fn seen(&self) -> Seen {
        self.0.seen.clone()
    }

    pub(super) fn note_saved(&self, range: HashRange) {
        self.0.saved.lock().expect("nothing panics under this lock").push((range, Instant::now()));
    }

    pub(super) fn finish(&self, report: PushReport) {
        self.0.end.get_or_init(|| (report, Instant::now()));
        self.0.ended.notify_waiters();
    }
}
