//! What concerns two nodes, and no one group.

mod delay;

pub(crate) use self::delay::{Ages, Delays, Health, Lag};
