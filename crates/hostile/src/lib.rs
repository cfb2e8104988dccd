//! Attacks on everything that reads what others wrote: the wire, the files, and a running node.
//!
//! Each attack turns any bytes into one run, and panics if the system misbehaves in it. The fuzzers in `fuzz/`
//! search for such bytes. This crate's tests replay those that were found, and try seeded ones.

mod client;
mod cluster;
mod dice;
mod disk;
mod files;
mod forge;
#[cfg(test)]
mod golden;
mod lifetimes;
mod node;
mod operator;
mod rows;
#[cfg(test)]
mod stories;
mod wire;

pub use files::attack_files;
pub use lifetimes::attack_lifetimes;
pub use node::{attack_by_frames, attack_by_requests, attack_splits};
pub use rows::attack_rows;
pub use wire::attack_wire;
