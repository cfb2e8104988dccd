//! Seeds that have failed. Any change of timing shifts what a seed does, so each bug also has a story of its own.

use embedps_sim::{Failure, Success, run, run_lasting};

fn demand(outcome: Result<Success, Failure>) {
    if let Err(failure) = outcome {
        panic!("{}", failure.message);
    }
}

#[test]
fn five_nodes_with_tiny_logs_are_all_fresh_at_some_time() {
    demand(run(61_013_287));
}

#[test]
fn a_node_that_one_peer_cannot_hear_stays_a_voter() {
    demand(run_lasting(61_016_844));
}

#[test]
fn a_sound_majority_serves_beside_two_lasting_faults() {
    demand(run_lasting(61_026_538));
}

#[test]
fn a_sound_majority_serves_beside_another_lasting_fault() {
    demand(run_lasting(61_028_201));
}

#[test]
fn nothing_is_lost_if_one_of_four_voters_loses_its_disk_and_another_its_power() {
    demand(run_lasting(61_040_624));
}

#[test]
fn replicas_give_digests_after_a_lasting_fault() {
    demand(run_lasting(61_036_499));
}

#[test]
fn a_log_keeps_its_bound_beside_a_lasting_fault() {
    demand(run_lasting(61_039_781));
}

#[test]
fn voters_catch_up_after_a_lasting_fault() {
    demand(run_lasting(61_039_940));
}
