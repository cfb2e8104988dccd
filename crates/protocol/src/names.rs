use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Drawn at random by `embedps init`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "postcard::fixint::le")] pub u64);

/// `host:port`: how a node is reached, and also its name. The host is resolved anew for each connection.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(Arc<str>);

/// Who a node is. It says so at the start of every connection, because an address may lead to any node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// As the map spells it.
    pub name: Address,
    /// Once it has one.
    pub cluster: Option<ClusterId>,
}

/// The number of a shard, counted from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

/// One member of one shard's group.
///
/// The node that will hold a replica draws its ID when it creates it. So a replica that was lost with its
/// disk can never be made again, and its votes and promises are never taken over by one that forgot them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(#[serde(with = "postcard::fixint::le")] pub u64);

impl ShardId {
    /// The group that keeps the cluster map. It is replicated like a shard, but has no rows.
    pub const CATALOG: Self = Self(u32::MAX);
}

impl Address {
    /// As `host:port`.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// For a message: one node by its name, and several by their number.
    pub fn name_all(nodes: &BTreeSet<Self>) -> String {
        match nodes.first() {
            Some(node) if nodes.len() == 1 => node.to_string(),
            _ => format!("these {} nodes", nodes.len()),
        }
    }

    /// Without the port.
    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::CATALOG { f.pad("catalog") } else { self.0.fmt(f) }
    }
}
