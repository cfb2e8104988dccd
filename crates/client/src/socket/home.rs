//! A client belongs to one cluster, and so does every client that is made from it: in a forked child, for a restore, or for a
//! gateway's caller.
//!
//! The addresses that it was given may since have gone, or lead to another cluster. So such a client also gets the present nodes,
//! and the cluster's ID, which each handshake must show.

use std::sync::{Arc, PoisonError, RwLock};

use embedps_protocol::WorkerMap;

use super::Config;

/// The way to a client's cluster. It is the one part of a client that a forked process may use.
pub struct Home {
    given: Config,
    /// The newest map, twice. They are written in turn, so a fork leaves at most one of them locked.
    maps: [RwLock<Option<Arc<WorkerMap>>>; 2],
}

impl Home {
    pub(super) fn new(given: Config) -> Self {
        Self { given, maps: Default::default() }
    }

    /// What the client was made with.
    pub fn given(&self) -> &Config {
        &self.given
    }

    /// Only one thread at a time may call it.
    pub(super) fn follow(&self, map: &Arc<WorkerMap>) {
        for slot in &self.maps {
            *slot.write().unwrap_or_else(PoisonError::into_inner) = Some(map.clone());
        }
    }

    /// For another client of the same cluster.
    pub fn config(&self) -> Config {
        let map = self.maps.iter().cycle().find_map(|slot| Some(slot.try_read().ok()?.clone())).flatten();
        let (map, mut config) = (map.expect("`connect` waited for it"), self.given.clone());
        config
            .addresses
            .extend(map.nodes.keys().filter(|node| !self.given.addresses.contains(node)).cloned());
        Config { cluster: Some(map.cluster), ..config }
    }
}
