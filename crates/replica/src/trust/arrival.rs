//! The first moments after a node's start, in which it listens before it stands for any election.
//!
//! Former members may return together, on disks from before their groups moved elsewhere. Among themselves they are
//! a majority with a catalog that agrees, and nothing that they hold names the present members. Only those can tell
//! them, and the catalog keeps calling on the nodes that it misses or has let go. So a node gives it time for that. Until then it
//! leads nothing, so it commits nothing that would contradict them, and there is no catalog to pass its shards.
//!
//! A peer that has had that time, and has the same map, ends the wait. So only nodes that start together are held up.

use std::time::Duration;

use embedps_protocol::Time;

pub(crate) struct StartupWait {
    /// `None` once it is over.
    until: Option<Time>,
    /// A node that came with no map has nothing old to serve. It only must not end the wait of others.
    has_past: bool,
}

impl StartupWait {
    pub(crate) fn new(now: Time, period: Duration, has_past: bool) -> Self {
        Self { until: Some(now + period), has_past }
    }

    /// What its frames say.
    pub(crate) fn is_recent(&self) -> bool {
        self.until.is_some()
    }

    pub(crate) fn forbids_standing(&self) -> bool {
        self.is_recent() && self.has_past
    }

    /// At each tick, and for each frame of a settled peer with the same map. Returns whether it may now stand, and could not before.
    pub(crate) fn advance(&mut self, now: Time, is_vouched_for: bool) -> bool {
        self.until.take_if(|until| is_vouched_for || now >= *until).is_some() && self.has_past
    }
}
