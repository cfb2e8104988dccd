//! Each attack on the inputs that once broke something, and on seeded ones.
//!
//! `EMBEDPS_ATTACK_SEEDS` multiplies the seeds. A seeded input that fails is saved, to be kept in `inputs/`.

use std::collections::BTreeSet;
use std::panic::RefUnwindSafe;
use std::path::Path;
use std::sync::Mutex;
use std::{env, fs, panic};

use embedps_replica::disk::Trust;
use embedps_table::mix;

fn run(name: &str, attack: impl Fn(&[u8]) + RefUnwindSafe, seeds: u64, max_bytes: u64) {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/inputs").join(name);
    for path in fs::read_dir(kept).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        let input = fs::read(&path).unwrap();
        assert!(panic::catch_unwind(|| attack(&input)).is_ok(), "{} fails again", path.display());
    }
    let factor: u64 = env::var("EMBEDPS_ATTACK_SEEDS").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seeds * factor {
        let input = Vec::from_iter((0..mix(seed) % max_bytes).map(|at| mix(seed << 32 | at) as u8));
        if panic::catch_unwind(|| attack(&input)).is_err() {
            let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}-{seed}"));
            fs::write(&path, input).unwrap();
            panic!("seed {seed} fails; its input is {}", path.display());
        }
    }
}

#[test]
fn wire() {
    run("wire", embedps_hostile::attack_wire, 20_000, 300);
}

#[test]
fn rows() {
    run("rows", embedps_hostile::attack_rows, 2_000, 500);
}

#[test]
fn lifetimes() {
    run("lifetimes", embedps_hostile::attack_lifetimes, 500, 1_000);
}

#[test]
fn files() {
    let verdicts = Mutex::new(BTreeSet::new());
    let attack = |input: &[u8]| {
        let verdict = embedps_hostile::attack_files(input);
        verdicts.lock().unwrap().insert(verdict);
    };
    run("files", attack, 200, 50);
    assert_eq!(*verdicts.lock().unwrap(), [Trust::Current, Trust::Unproven, Trust::RolledBack].into());
}

/// As [`run`], and some run must take each of the paths.
fn run_through(name: &str, attack: fn(&[u8]) -> BTreeSet<&'static str>, size: (u64, u64), paths: &[&str]) {
    let reached = Mutex::new(BTreeSet::new());
    let noting = |input: &[u8]| {
        let taken = attack(input);
        reached.lock().unwrap().extend(taken);
    };
    run(name, noting, size.0, size.1);
    let reached = reached.into_inner().unwrap();
    let missed = Vec::from_iter(paths.iter().filter(|path| !reached.contains(*path)));
    assert!(missed.is_empty(), "no attack got as far as {missed:?}, only {reached:?}");
}

#[test]
fn requests() {
    let paths = [
        "an offer is granted",
        "batch skipped",
        "changes followed",
        "cut read",
        "forged claim declined",
        "level raised",
        "positions read",
        "push answered through a relay",
        "table restored",
        "writer fenced",
    ];
    run_through("requests", embedps_hostile::attack_by_requests, (200, 2_000), &paths);
}

#[test]
fn frames() {
    let paths = [
        "copy taken under writes",
        "entry committed early",
        "group recovered by the operator",
        "halt proposed",
        "learner promoted",
        "recover refused by the group",
        "replica halts",
        "replica on the disk moves to memory",
        "rows of a snapshot loaded",
        "uncommitted entries replaced",
    ];
    run_through("frames", embedps_hostile::attack_by_frames, (500, 3_000), &paths);
}

#[test]
fn splits() {
    let paths = [
        "old range declined",
        "push saved by a child",
        "split: abandoned",
        "split: ceded rows are freed",
        "split: recorded",
    ];
    run_through("splits", embedps_hostile::attack_splits, (120, 3_000), &paths);
}
