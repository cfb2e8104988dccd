//! One log for all the node's replicas, so that one sync serves them all.
//!
//! The log is a chain of batches in numbered files. A batch is written only when the one before it is synced, so
//! a crash can tear the last batch and no other: anything else that is unreadable is damage.
//!
//! - [`mod@format`]: what a batch looks like.
//! - [`chain`]: finds the batches after a restart, and tells a torn tail from damage.
//! - [`restart`]: rebuilds the state from them, and settles how far it can be trusted.
//! - [`traces`]: what a log that was set aside still shows.
//! - [`aside`]: keeps a replica's entries, and its checkpoint, out of the way of the next one.
//! - [`index`]: which entries are live, and where.
//! - [`parking`]: keeps a shard's old entries without the files after them.
//! - [`writer`] and [`shelf`]: append batches; recycle files.
//! - [`queue`] and [`reader`]: the two threads.

mod aside;
mod chain;
mod format;
mod index;
mod packing;
mod parking;
mod queue;
mod reader;
mod restart;
mod run;
mod shelf;
mod traces;
mod writer;

pub(crate) use aside::Asides;
pub(crate) use format::BatchId;
pub(crate) use queue::serve;
pub(crate) use reader::serve_reads;
pub(crate) use restart::open;
