//! The parts that a push passes on its way into the log.

pub(crate) mod screening;
