//! The handle through which every command reaches a cluster. Each command's file adds its own methods.

use embedps_net::{Credentials, TwoClusters};
use embedps_protocol::{Address, ClusterId};

use crate::ask::Links;

/// An operator's handle to a cluster. It connects when it has something to ask.
pub struct Admin {
    pub(crate) seeds: Vec<Address>,
    pub(crate) links: Links,
}

impl Admin {
    /// `addresses` are any of the cluster's nodes.
    pub fn new(addresses: Vec<Address>, credentials: Credentials) -> Self {
        Self { seeds: addresses, links: Links::new(credentials) }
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
