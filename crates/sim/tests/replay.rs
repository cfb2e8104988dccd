//! A seed is the whole run.

use std::process::Command;

use embedps_sim::{Plan, run};

/// Seeds whose fingerprint covers every byte of every message.
fn seeds() -> impl Iterator<Item = u64> {
    (0..).filter(|seed| Plan::draw(*seed).codec).take(6)
}

#[test]
fn a_seed_gives_the_same_run_again_and_another_seed_does_not() {
    let runs: Vec<_> = seeds().map(run).collect();
    assert_eq!(runs, seeds().map(run).collect::<Vec<_>>());
    assert!(runs.windows(2).all(|pair| pair[0] != pair[1]));
}

#[test]
fn another_process_gives_the_same_run_even_while_it_traces() {
    for seed in seeds().take(3) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_embedps-sim"));
        let output = command.args(["--seed", &seed.to_string(), "--trace"]).output().unwrap();
        let trace = String::from_utf8(output.stdout).unwrap();
        assert!(trace.contains("STARTS"));
        let fingerprint = format!("fingerprint {:016x}", run(seed).unwrap().fingerprint);
        assert!(trace.trim_end().ends_with(&fingerprint), "seed {seed}: {:?}", trace.lines().last());
    }
}
