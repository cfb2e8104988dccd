//! Remembers what names have led to, so that dials neither flood the resolver nor depend on it.
//!
//! - Addresses that have worked are used again without a lookup, for [`KEEP_FOR`]. The handshake shows whom they lead to.
//! - Once a dial has failed, the name may have moved. It is then looked up again, but once in [`RETRY_PERIOD`] at most.
//! - A name has one lookup under way, which all its dials share. It goes on when they give up, so a slow answer is not wasted.
//! - While the resolver fails or hangs, the last addresses stand in.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use embedps_protocol::Address;
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

/// The system's resolver does not tell how long a record may be kept. This is the default of Kubernetes' DNS.
const KEEP_FOR: Duration = Duration::from_secs(30);
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// How long a dial waits for a name's first addresses. A resolver repeats a lost query after 5 s.
const FIRST_PATIENCE: Duration = Duration::from_secs(7);
/// And for later ones, from the start of their lookup.
const LATER_PATIENCE: Duration = Duration::from_millis(250);
/// Each blocks a thread, and a worker dials all nodes at once.
const MAX_LOOKUPS: usize = 32;

/// A handle; its clones share what it knows. It holds an entry for each name that it was asked for.
#[derive(Clone)]
pub struct Names {
    entries: Arc<Mutex<BTreeMap<Address, watch::Sender<Entry>>>>,
    lookups: Arc<Semaphore>,
}

#[derive(Default)]
struct Entry {
    /// From the last lookup that found any.
    addresses: Vec<SocketAddr>,
    /// Of the last lookup, if it found none.
    failure: Option<String>,
    is_doubted: bool,
    under_way_since: Option<Instant>,
    ended_at: Option<Instant>,
}

impl Default for Names {
    fn default() -> Self {
        Self { entries: Arc::default(), lookups: Arc::new(Semaphore::new(MAX_LOOKUPS)) }
    }
}

impl Names {
    /// At least one address. It gives up by itself, within seconds.
    pub(crate) async fn look_up(&self, name: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = name.as_str().parse() {
            return Ok(vec![literal]);
        }
        let entry = self.entries().entry(name.clone()).or_default().clone();
        if entry.send_if_modified(Entry::begin_if_due) {
            tokio::spawn(ask_resolver(name.clone(), entry.clone(), self.lookups.clone()));
        }
        let patience = entry.borrow().patience();
        let _ = timeout(patience, entry.subscribe().wait_for(|it| it.under_way_since.is_none())).await;
        entry.borrow().result()
    }

    /// None of its addresses has led to the node that was meant.
    pub(crate) fn doubt(&self, name: &Address) {
        if let Some(entry) = self.entries().get(name) {
            entry.send_modify(|it| it.is_doubted = true);
        }
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<Address, watch::Sender<Entry>>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Entry {
    fn begin_if_due(&mut self) -> bool {
        let period = if self.is_doubted || self.addresses.is_empty() { RETRY_PERIOD } else { KEEP_FOR };
        let is_due = self.under_way_since.is_none() && self.ended_at.is_none_or(|at| at.elapsed() >= period);
        if is_due {
            self.under_way_since = Some(Instant::now());
        }
        is_due
    }

    fn patience(&self) -> Duration {
        match self.under_way_since {
            Some(since) if !self.addresses.is_empty() => LATER_PATIENCE.saturating_sub(since.elapsed()),
            _ => FIRST_PATIENCE,
        }
    }

    fn result(&self) -> io::Result<Vec<SocketAddr>> {
        match &self.failure {
            _ if !self.addresses.is_empty() => Ok(self.addresses.clone()),
            Some(why) => Err(io::Error::new(io::ErrorKind::NotFound, why.clone())),
            None => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "its name was not resolved in time; check DNS"))
            }
        }
    }

    fn end(&mut self, found: io::Result<Vec<SocketAddr>>) {
        (self.under_way_since, self.ended_at, self.is_doubted) = (None, Some(Instant::now()), false);
        match found {
            Ok(addresses) if addresses.is_empty() => self.failure = Some("the host has no address".into()),
            Ok(addresses) => (self.addresses, self.failure) = (addresses, None),
            Err(error) => self.failure = Some(error.to_string()),
        }
    }
}

async fn ask_resolver(name: Address, entry: watch::Sender<Entry>, lookups: Arc<Semaphore>) {
    let _turn = lookups.acquire().await;
    let found = spawn_blocking(move || name.as_str().to_socket_addrs().map(Vec::from_iter)).await;
    entry.send_modify(|it| it.end(found.unwrap_or_else(|error| Err(error.into()))));
}
