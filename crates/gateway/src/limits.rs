//! The bounds on one call.

use std::time::Duration;

/// What one call may ask.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Over all its tables.
    pub ids: usize,
    /// Of the rows in its response.
    pub row_bytes: u32,
    /// How long it waits for the cluster, unless its deadline comes sooner.
    pub timeout: Duration,
}

pub(crate) const MAX_KEYS: usize = 1024;

/// What one of a request's keys takes besides its IDs, with the longest name.
const KEYS_HEAD_BYTES: usize = 280;

/// With the tag that it has if it is not packed.
const ID_BYTES: usize = 9;

pub(crate) fn max_message_bytes(limits: Limits) -> usize {
    limits.ids * ID_BYTES + MAX_KEYS * KEYS_HEAD_BYTES
}
