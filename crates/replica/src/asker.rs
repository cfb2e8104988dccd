//! Who has sent a request. Parts keep this while the request waits, and hand it back with their verdict.

use embedps_protocol::{Epoch, Team};

/// A client has one claim, and more only for the leaders that it has had within one window of pushes.
pub(crate) const MAX_CLAIMS: usize = 64;

/// What a queued request is charged besides its bytes, so that empty ones are bounded too.
pub(crate) const REQUEST_COST_BYTES: usize = 256;

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub(crate) connection: ConnectionId,
    pub(crate) id: u64,
    pub(crate) route: Route,
    /// That of the request. It is [checked](crate::view::View::check_epoch) when that is served, however long it has waited.
    pub(crate) epoch: Epoch,
    /// A relay of level 1 cannot tell it.
    pub(crate) team: Team,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Direct,
    /// As `Direct`, for rows that a read token asks for.
    Reader,
    /// This is the client's entry node, which may pass the request on.
    EntryNode,
    /// An entry node has passed it on. The connection is one of that process's.
    Relay {
        process: u64,
    },
}

/// The driver's name for a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(pub u64);
