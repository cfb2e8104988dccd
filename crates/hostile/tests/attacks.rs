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
fn files() {
    let verdicts = Mutex::new(BTreeSet::new());
    let attack = |input: &[u8]| {
        let verdict = embedps_hostile::attack_files(input);
        verdicts.lock().unwrap().insert(verdict);
    };
    run("files", attack, 200, 50);
    assert_eq!(*verdicts.lock().unwrap(), [Trust::Current, Trust::Unproven, Trust::RolledBack].into());
}

#[test]
fn requests() {
    run("requests", embedps_hostile::attack_by_requests, 200, 2_000);
}

#[test]
fn frames() {
    let reached = Mutex::new(BTreeSet::new());
    let attack = |input: &[u8]| {
        let paths = embedps_hostile::attack_by_frames(input);
        reached.lock().unwrap().extend(paths);
    };
    run("frames", attack, 500, 3_000);
    for path in ["copy taken under writes", "learner promoted", "uncommitted entries replaced"] {
        assert!(reached.lock().unwrap().contains(path), "no attack got as far as {path:?}");
    }
}
