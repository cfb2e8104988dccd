//! Seeds that fail, and have no story of their own yet. Any change of timing may make one pass without mending its bug.

use embedps_sim::{Failure, Success, run, run_lasting};

fn demand(outcome: Result<Success, Failure>) {
    if let Err(failure) = outcome {
        panic!("{}", failure.message);
    }
}

/// Open bug: With a tiny log, replicas can take turns at lagging for as long as pushes come.
#[test]
#[should_panic(expected = "a voter does not catch up")]
fn five_nodes_with_tiny_logs_are_all_fresh_at_some_time() {
    demand(run(61_013_287));
}

/// Open bug: A sound node that cannot reach one other can lose its replicas until that link is mended.
#[test]
#[should_panic(expected = "a minority has removed a sound voter")]
fn a_node_that_one_peer_cannot_hear_stays_a_voter() {
    demand(run_lasting(61_016_844));
}
