//! The parts that a push passes on its way into the log.

mod refusals;
pub(crate) mod screening;
pub(crate) mod sessions;
