//! What the driver hands to the HTTP server, which has a thread of its own and never touches the node.

use std::sync::Arc;

use embedps_protocol::{ClusterMap, NodeReport};

use crate::watch::Totals;

/// The node at one moment, as its driver sees it.
pub(crate) struct View {
    pub(crate) report: NodeReport,
    pub(crate) map: Option<Arc<ClusterMap>>,
    pub(crate) totals: Totals,
    /// Waiting to be written to clients.
    pub(crate) response_bytes: usize,
    /// Waiting to be written to other nodes.
    pub(crate) peer_bytes: usize,
    /// Of the pulls that wait in line.
    pub(crate) line_bytes: usize,
    /// How often a client has been told that its pulls wait there.
    pub(crate) line_notices: u64,
    /// Since 1970.
    pub(crate) certificate_expiry_s: Option<u64>,
    pub(crate) are_credentials_rejected: bool,
}
