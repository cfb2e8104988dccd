//! Queues give back the room of a burst. The bounds count what a queue holds, so it must not keep much more.

use std::collections::VecDeque;

/// A queue may keep room for this many items, so that one in steady use does not keep moving.
const KEPT_ITEMS: usize = 128;

/// Shrinks a queue that is mostly empty.
pub fn give_back<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 4 * queue.len() + KEPT_ITEMS {
        queue.shrink_to(2 * queue.len());
    }
}
