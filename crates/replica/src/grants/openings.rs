//! The clients that a leader has told to try again for a session, so that they get one in the order in which they came.

use std::time::Duration;

use embedps_protocol::Time;

/// Further clients try again without a place.
const MAX_PLACES: usize = 256;

#[derive(Default)]
pub(crate) struct Openings {
    /// Each one's key, and when it last tried.
    places: Vec<(u64, Time)>,
    last_index: u64,
}

impl Openings {
    /// Whether nobody who still tries has come before.
    pub(crate) fn is_next(&self, key: u64) -> bool {
        self.places.first().is_none_or(|(first, _)| *first == key)
    }

    pub(crate) fn keep_place(&mut self, now: Time, key: u64) {
        if let Some((_, tried)) = self.places.iter_mut().find(|(other, _)| *other == key) {
            *tried = now;
        } else if self.places.len() < MAX_PLACES {
            self.places.push((key, now));
        }
    }

    /// Of the entry of the last one that was admitted.
    pub(crate) fn last_index(&self) -> u64 {
        self.last_index
    }

    pub(crate) fn admit(&mut self, key: u64, index: u64) {
        self.last_index = index;
        self.places.retain(|(other, _)| *other != key);
    }

    /// Whoever has not tried for so long may have died.
    pub(crate) fn tick(&mut self, now: Time, lifetime: Duration) {
        self.places.retain(|(_, tried)| now - *tried < lifetime);
        self.places.shrink_to_fit();
    }
}
