//! The split keeps the promises in every state, and breaks one without any of its rules. `--nocapture` shows the traces.

use super::Call::{Batch, LowPush, Push, TakeName};
use super::promises::{DOUBT, FENCE, LOST, POSITION, REFUSED, STALE, TWICE, TWO_OWNERS};
use super::{Flaw, Split};
use crate::search::{FUTILE, STUCK, explore};

const ONE_PUSH: Split = Split { calls: [&[Push(0)], &[]], attempts: 1, seals: 1, disasters: 0, flaw: None };
const PUSHES: Split = Split { calls: [&[LowPush(0), Push(1)], &[]], ..ONE_PUSH };
const WRITERS: Split = Split { calls: [&[Batch(0)], &[TakeName]], ..ONE_PUSH };
const RETRIES: Split = Split { attempts: 2, seals: 2, ..ONE_PUSH };
const RECOVER: Split = Split { disasters: 1, ..ONE_PUSH };
const RECOVER_BATCH: Split = Split { calls: [&[Batch(0)], &[]], ..RECOVER };
const NO_CALLS: Split = Split { calls: [&[], &[]], disasters: 1, ..RETRIES };
const TWO_PUSHES: Split = Split { calls: [&[Push(0), Push(1)], &[]], ..RECOVER };

macro_rules! holds {
    ($($(#[$attribute:meta])? $name:ident: $split:expr;)*) => {$(
        #[test]
        $(#[$attribute])?
        fn $name() {
            match explore(&$split) {
                Ok(states) => println!("{}: {states} states", stringify!($name)),
                Err(failure) => panic!("{}, after {:#?}", failure.what, failure.trace),
            }
        }
    )*};
}

holds! {
    pushes_in_flight_count_once: PUSHES;
    a_writer_is_fenced_during_the_split: WRITERS;
    a_split_is_abandoned_and_tried_again: RETRIES;
    recover_leaves_one_owner: RECOVER_BATCH;
    a_name_stays_taken_across_recover: Split { calls: [&[], &[TakeName]], ..RECOVER };
    a_split_can_finish_after_recover: Split { seals: 1, ..NO_CALLS };
    // These take minutes and gigabytes.
    #[ignore] wide_repeated_batch: Split { calls: [&[Batch(0)], &[TakeName, Batch(0)]], ..ONE_PUSH };
    #[ignore] wide_two_disasters: Split { disasters: 2, ..ONE_PUSH };
    #[ignore] wide_two_disasters_and_attempts: Split { disasters: 2, calls: [&[], &[]], ..RETRIES };
    #[ignore] wide_recover_between_attempts: Split { disasters: 1, ..RETRIES };
    #[ignore] wide_recover_with_two_pushes: TWO_PUSHES;
}

#[test]
fn every_rule_is_needed() {
    let mut wrong = Vec::new();
    for (flaw, split, expected) in [
        (Flaw::PullsIgnoreEpochs, ONE_PUSH, STALE),
        (Flaw::PushesIgnoreEpochs, ONE_PUSH, LOST),
        (Flaw::StalePushesAreRefused, ONE_PUSH, REFUSED),
        (Flaw::SealTakesPushes, ONE_PUSH, LOST),
        (Flaw::LastRoundPrecedesSeal, ONE_PUSH, LOST),
        (Flaw::HalvesGetNewSessions, ONE_PUSH, TWICE),
        (Flaw::WritersStayBehind, Split { calls: [&[Push(0)], &[TakeName]], ..ONE_PUSH }, FENCE),
        (Flaw::EmptyHalvesAreNotSent, PUSHES, STUCK),
        (Flaw::ChildOpensWhenReady, ONE_PUSH, TWO_OWNERS),
        (Flaw::ChildOpensOnMereCommit, ONE_PUSH, STALE),
        (Flaw::ReadyFitsAnySeal, RETRIES, LOST),
        (Flaw::ReadyChildFillsAgain, ONE_PUSH, STUCK),
        (Flaw::GraceOutlastsLease, ONE_PUSH, STALE),
        (Flaw::GraceOutlastsPurge, ONE_PUSH, STALE),
        (Flaw::CatalogAbandonsAlone, ONE_PUSH, DOUBT),
        (Flaw::AMajorityIsReady, RECOVER, LOST),
        (Flaw::WritersStayBehind, RECOVER_BATCH, POSITION),
        (Flaw::RecoverAsksNoChild, RECOVER, TWO_OWNERS),
        (Flaw::RecoverKeepsOldMap, RECOVER, DOUBT),
        (Flaw::RecoverSkipsChild, RECOVER, TWO_OWNERS),
        (Flaw::RecoverSkipsCatalog, RECOVER, STUCK),
        (Flaw::RecoveredParentKeepsChild, RECOVER, LOST),
        (Flaw::LiftedSealBarsTheNext, Split { disasters: 0, ..NO_CALLS }, FUTILE),
    ] {
        let outcome = explore(&Split { flaw: Some(flaw), ..split });
        println!("{flaw:?}: {outcome:?}");
        if !outcome.is_err_and(|failure| failure.what == expected) {
            wrong.push(flaw);
        }
    }
    assert_eq!(wrong, []);
}

#[test]
#[ignore = "takes a minute"]
fn wide_recover_must_wait_for_a_majority_to_know() {
    let split = Split { flaw: Some(Flaw::RecoverTrustsMereCommit), ..TWO_PUSHES };
    assert_eq!(explore(&split).unwrap_err().what, STALE);
}
