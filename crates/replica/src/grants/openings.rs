//! The clients that a leader has told to try again for a session, so that they get one in the order in which they came.
//!
//! Each team has its own line, which no other can fill.

use std::collections::BTreeMap;
use std::time::Duration;

use embedps_protocol::{Team, Time};

/// Further clients try again without a place.
const MAX_PLACES: usize = 256;

#[derive(Default)]
pub(crate) struct Openings {
    /// Each one's key, and when it last tried.
    lines: BTreeMap<Team, Vec<(u64, Time)>>,
    last_index: u64,
}

impl Openings {
    /// Whether nobody who still tries has come before.
    pub(crate) fn is_next(&self, team: Team, key: u64) -> bool {
        self.lines.get(&team).and_then(|places| places.first()).is_none_or(|(first, _)| *first == key)
    }

    pub(crate) fn keep_place(&mut self, now: Time, team: Team, key: u64) {
        let places = self.lines.entry(team).or_default();
        if let Some((_, tried)) = places.iter_mut().find(|(other, _)| *other == key) {
            *tried = now;
        } else if places.len() < MAX_PLACES {
            places.push((key, now));
        }
    }

    /// Of the entry of the last one that was admitted.
    pub(crate) fn last_index(&self) -> u64 {
        self.last_index
    }

    pub(crate) fn admit(&mut self, team: Team, key: u64, index: u64) {
        self.last_index = index;
        self.lines.entry(team).and_modify(|places| places.retain(|(other, _)| *other != key));
    }

    /// Whoever has not tried for so long may have died.
    pub(crate) fn tick(&mut self, now: Time, lifetime: Duration) {
        self.lines.values_mut().for_each(|places| places.retain(|(_, tried)| now - *tried < lifetime));
        self.lines.retain(|_, places| !places.is_empty());
    }
}
