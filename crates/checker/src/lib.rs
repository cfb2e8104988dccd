//! Judges a recorded history of pulls and pushes against the promises.
//!
//! The simulator, the benchmark and the tests on real processes all use this one checker. It sees only what
//! clients sent and got back, on the rows that [`oracle`] describes.
//!
//! A worker's pushes to one shard are applied in the order sent. So what any pull shows of them must be a
//! prefix of one and the same sequence: the saved pushes, none of the refused ones, and some fixed choice of
//! those whose fate the worker never learned. The checker finds that sequence, and then holds each pull to it:
//! the prefix has nothing sent after the pull ended, lacks nothing acknowledged 200 ms before the pull began
//! (nothing acknowledged at all, for the reader's own pushes), and ends at one push in all rows of the shard.
//!
//! A final, exact read needs no special mark: it is a pull that begins over 200 ms after the last
//! acknowledgement. Time and memory are linear in the history, apart from sorting.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod batches;
mod doubt;
mod history;
mod judge;
mod lane;
pub mod oracle;
mod verdict;

pub use history::{History, Outcome, Pull, Push, Resume};
pub use verdict::{Kind, Verdict, Violation};

/// Judges the histories of one oracle table together. Each worker's pushes must all be in one of them.
pub fn check(histories: &[History]) -> Verdict {
    let mut verdict = Verdict::default();
    let histories = &*batches::fold(histories, &mut verdict);
    verdict.count(histories);
    if let Some(index) = lane::Index::build(histories, &mut verdict) {
        index.check_unowned_columns(&mut verdict);
        for lane in index.lanes() {
            judge::judge(&lane, &doubt::resolve(&lane), &mut verdict);
        }
    }
    verdict
}
