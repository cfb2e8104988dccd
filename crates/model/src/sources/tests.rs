//! The rule holds within each budget, and each of its parts is needed.

use super::{Budget, Flaw, LOSS, NEEDLESS, Rules};
use crate::search::explore;

const NONE: Budget = Budget { pushes: 2, elections: 0, splits: 0, rollbacks: 0, recovers: 2, crashes: 0 };
const REPEATED: Budget = Budget { recovers: 3, ..NONE };
const ELECTED: Budget = Budget { elections: 1, crashes: 1, ..NONE };
const SPLIT: Budget = Budget { splits: 1, crashes: 1, ..NONE };
const ROLLED_BACK: Budget = Budget { rollbacks: 1, crashes: 1, ..NONE };

fn holds(budget: Budget) {
    let states = explore(&Rules { budget, flaw: None }).unwrap();
    println!("{states} states");
}

#[test]
fn ancestry_decides_through_three_runs() {
    holds(REPEATED);
}

#[test]
fn ancestry_decides_beside_an_uncommitted_end_and_a_crash_of_the_command() {
    holds(ELECTED);
}

#[test]
fn ancestry_decides_across_a_split() {
    holds(SPLIT);
}

#[test]
fn ancestry_decides_after_a_rollback() {
    holds(ROLLED_BACK);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (flaw, budget, broken) in [
        (Flaw::RanksByCount, NONE, LOSS),
        (Flaw::NoReigns, NONE, LOSS),
        (Flaw::TrustsPartialSnapshots, NONE, LOSS),
        (Flaw::NoReview, NONE, LOSS),
        (Flaw::NoRaftRule, ELECTED, NEEDLESS),
        (Flaw::ForgetsCommit, ELECTED, NEEDLESS),
        (Flaw::ForgetsLastUpdate, NONE, NEEDLESS),
        (Flaw::NoHeritage, SPLIT, NEEDLESS),
    ] {
        let failure = explore(&Rules { budget, flaw: Some(flaw) }).expect_err("the flaw goes unnoticed");
        assert_eq!(failure.what, broken, "{flaw:?}: {:?}", failure.trace);
    }
}
