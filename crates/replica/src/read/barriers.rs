//! Reads that must see everything acknowledged before them: the start of an export, and the latest map.
//!
//! Each waits for a [freshness proof](super::freshness) whose question was asked after it arrived. So it writes
//! nothing to the log, which a read token must not be able to fill, and it is answered while the log is full.

use std::collections::VecDeque;

use embedps_protocol::{KnownMap, Time};

use crate::asker::{Asker, REQUEST_COST_BYTES};
use crate::view::View;

/// Oldest first.
#[derive(Default)]
pub(crate) struct Barriers(VecDeque<Barrier>);

#[derive(Clone, Copy)]
pub(crate) struct Barrier {
    pub(crate) asker: Asker,
    /// The first round that begins after its arrival.
    pub(crate) round: u64,
    pub(crate) arrived: Time,
    pub(crate) have: Have,
}

/// The asker's map, to which the catalog's answer adds.
#[derive(Clone, Copy)]
pub(crate) enum Have {
    Map(u64),
    WorkerMap(Option<KnownMap>),
    /// See [`embedps_protocol::Op::FreshWorkerMap`].
    WorkerMapOfAnyVoter(Option<KnownMap>),
}

impl Have {
    /// Whether a replica that does not lead may answer. It must follow a leader, whose election has passed the checks for old disks.
    pub(crate) fn suits_follower(self, view: &View) -> bool {
        matches!(self, Self::WorkerMapOfAnyVoter(_))
            && view.engine.followed().is_some()
            && view.members().is_voter(view.meta.id)
    }
}

impl Barriers {
    /// Returns whether there was room.
    pub(crate) fn push(&mut self, barrier: Barrier, bound_bytes: usize) -> bool {
        let has_room = self.0.len() * REQUEST_COST_BYTES < bound_bytes;
        self.0.extend(has_room.then_some(barrier));
        has_room
    }

    pub(crate) fn oldest(&self) -> Option<Barrier> {
        self.0.front().copied()
    }

    pub(crate) fn remove_oldest(&mut self) {
        self.0.pop_front();
    }
}
