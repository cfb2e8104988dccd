//! The handle through which every command reaches a cluster. Each command's file adds its own methods.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use embedps_client::Client;
use embedps_net::{Credentials, TwoClusters};
use embedps_protocol::{Address, ClusterId, ClusterMap, ShardId, SignedClaim, WorkerMap};

use crate::ask::Links;
use crate::{Error, MIN_PATIENCE};

/// An operator's handle to a cluster. It connects when it has something to ask.
pub struct Admin {
    pub(crate) seeds: Vec<Address>,
    pub(crate) links: Links,
    /// See [`Self::reading_for`].
    reader: Option<Client>,
    /// The last that a seed has given. Its nodes stand in for the seeds if those fail while a command runs.
    pub(crate) last_map: Mutex<Option<Arc<ClusterMap>>>,
}

impl Admin {
    /// `addresses` are any of the cluster's nodes.
    pub fn new(addresses: Vec<Address>, credentials: Credentials) -> Self {
        Self { seeds: addresses, links: Links::new(credentials), reader: None, last_map: Mutex::default() }
    }

    /// It then reads no rows that lack a push which a shard has acknowledged to this client.
    pub fn reading_for(self, client: &Client) -> Self {
        Self { reader: Some(client.clone()), ..self }
    }

    /// Every read begins with a claim from the shard's leader, and passes that through here before it uses it.
    pub(crate) async fn begin_read(
        &self,
        (map, shard): (&WorkerMap, ShardId),
        given: SignedClaim,
        patience: Duration,
    ) -> Result<SignedClaim, Error> {
        if let Some((client, hashes)) = self.reader.as_ref().zip(map.ranges.of(shard)) {
            let confirmed =
                client.confirm_pushes(hashes, Some(given.claim), patience.max(MIN_PATIENCE)).await;
            confirmed.map_err(|error| Error::Unserved { what: "rows", shard, why: error.to_string() })?;
        }
        Ok(given)
    }

    /// Its token sees only the tables under this.
    pub fn prefix(&self) -> Option<embedps_protocol::Prefix> {
        self.links.credentials.prefix()
    }

    /// Fails if one of the addresses now leads to another cluster than this one.
    pub async fn check_cluster(&self, cluster: ClusterId) -> Result<(), TwoClusters> {
        TwoClusters::check(cluster, &self.links.meet(&self.seeds).await)
    }
}
