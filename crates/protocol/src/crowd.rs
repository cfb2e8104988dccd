//! The one number of clients from which nodes and clients behave otherwise.

/// A node with so many clients has a *crowd*. Whatever each of them does about a late answer, or has to do after an election, then
/// adds up to a good part of a slow node's time. So they ration their probes and hedges, and the node its elections, its grants
/// and the answers that it has under way.
pub const CROWD_CLIENTS: u32 = 100;
