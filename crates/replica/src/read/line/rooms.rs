//! Sorts pulls, so that no kind can shut another out.
//!
//! A *lane* is a size and a role, and lanes get equal bytes. Each lane has a *room* for each pace of a client's link. A room has
//! its own share of the memory for answers, and of that for keys.

use std::ops::{Index, IndexMut};

/// The largest answers of each size but the last.
const SIZE_BYTES: [usize; 2] = [64 << 10, 4 << 20];
pub(super) const LANES: usize = 2 * (SIZE_BYTES.len() + 1);
const PACES: [Pace; 3] = [Pace::Quick, Pace::Untried, Pace::Slow];

/// How a connection has taken answers of about some size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pace {
    Quick,
    Untried,
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Room {
    pub(super) lane: usize,
    pub(super) pace: Pace,
}

impl Room {
    pub(super) fn new(answer_bytes: usize, is_reader: bool, pace: Pace) -> Self {
        let size = SIZE_BYTES.iter().take_while(|most| answer_bytes > **most).count();
        Self { lane: 2 * size + usize::from(is_reader), pace }
    }

    pub(super) fn is_for_readers(self) -> bool {
        self.lane % 2 == 1
    }

    pub(super) fn of_lane(lane: usize) -> [Self; PACES.len()] {
        PACES.map(|pace| Self { lane, pace })
    }

    pub(super) fn all() -> impl Iterator<Item = Self> {
        (0..LANES).flat_map(Self::of_lane)
    }
}

#[derive(Default)]
pub(super) struct ByRoom<T>([[T; PACES.len()]; LANES]);

impl<T> Index<Room> for ByRoom<T> {
    type Output = T;

    fn index(&self, room: Room) -> &T {
        &self.0[room.lane][room.pace as usize]
    }
}

impl<T> IndexMut<Room> for ByRoom<T> {
    fn index_mut(&mut self, room: Room) -> &mut T {
        &mut self.0[room.lane][room.pace as usize]
    }
}
