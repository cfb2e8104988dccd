//! `bench`, `check` and `demo` on real processes. Nothing here asserts on speed.

use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use embedps_local::{Launch, LocalCluster};
use serde_json::Value;

const EMBEDPS: &str = env!("CARGO_BIN_EXE_embedps");
const SMALL_JOB: &str = "--rows 20000 --ids-per-step 256 --warmup 200ms";

fn command(line: &str, folder: &Path) -> Command {
    let mut command = Command::new(EMBEDPS);
    command.args(line.split_whitespace()).current_dir(folder).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Returns standard output, then standard error.
#[track_caller]
fn ended(output: Output, code: i32) -> (String, String) {
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(code), "{stdout}\n{stderr}");
    (stdout, stderr)
}

#[track_caller]
fn run(line: &str, folder: &Path, code: i32) -> (String, String) {
    ended(command(line, folder).output().unwrap(), code)
}

#[track_caller]
fn correct_report(line: &str, folder: &Path) -> Value {
    let report: Value = serde_json::from_str(&run(line, folder, 0).0).unwrap();
    assert_eq!(report["correct"], true, "{report}");
    assert!(report["promises"]["saved_pushes"].as_u64().unwrap() > 0, "{report}");
    report
}

#[test]
fn a_run_through_a_paused_leader_is_checked_and_leaves_no_files() {
    let folder = tempfile::tempdir().unwrap();
    let fault = "--fault pause --fault-after 1s --fault-for 1s --restart";
    let line = format!("bench {SMALL_JOB} --workers 3 --seconds 4 {fault} --no-pin --data . --json");
    let report = correct_report(&line, folder.path());

    assert!(report["speed"]["fault"]["shards_led"].as_u64().unwrap() >= 2);
    assert!(report["speed"]["fault"]["replicated_after_s"].is_f64() && report["restart_s"].is_f64());
    assert_eq!(report["speed"]["worst_wait_ms_per_100_ms"].as_array().unwrap().len(), 40);
    assert!(report["servers"]["stored_rows"].as_u64().unwrap() >= 3 * 20_000);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_crowd_whose_pushes_are_relayed_keeps_the_promises_through_a_kill() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = "--nodes 12 --shards 12 --no-pin --data . --fault kill --fault-after 1s --fault-for 1s";
    let line = format!("bench {SMALL_JOB} --workers 100 --period 500ms --seconds 4 {cluster} --json");
    correct_report(&line, folder.path());
}

#[test]
fn parts_merge_into_one_verdict_that_a_wrong_value_would_overturn() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let cluster =
        LocalCluster::start(Launch { log_to_files: true, ..Launch::new(vec![EMBEDPS.into()], 3) }).unwrap();
    let address = format!("--address {}", cluster.addresses()[0]);
    run(&format!("init {address} --nodes 3 --shards 12"), folder, 0);
    for part in 0..2 {
        run(&format!("bench preload {address} --rows 20000 --part {part}/2"), folder, 0);
    }

    let start = (SystemTime::now() + Duration::from_secs(6)).duration_since(UNIX_EPOCH).unwrap().as_secs();
    let job = format!("{SMALL_JOB} --workers 10 --seconds 2 --soak --seed 1 --start-at {start}");
    let spawn =
        |part| command(&format!("bench {address} {job} --part {part}/2 --out {part}.bench"), folder).spawn();
    for part in [0, 1].map(spawn) {
        ended(part.unwrap().wait_with_output().unwrap(), 0);
    }

    let report =
        correct_report("bench merge 1.bench 0.bench --histories . --steps steps.json --json", folder);
    let steps: Vec<Vec<serde_json::Value>> =
        serde_json::from_slice(&std::fs::read(folder.join("steps.json")).unwrap()).unwrap();
    assert_eq!(steps.len(), 2);
    assert!(
        steps.iter().all(|part| part.len() >= 5 * 20 && part.iter().any(|step| step["fetch_us"].is_u64()))
    );
    assert_eq!(report["speed"]["steps"], 10 * 20);
    assert_eq!(report["promises"]["clock_slack_ns"], 10_000_000);
    let (table, _) = run("bench merge 0.bench 1.bench", folder, 0);
    assert!(table.lines().last().unwrap().contains(" rows/s, p99 step wait "), "{table}");
    assert!(run("bench merge 0.bench", folder, 1).1.contains("part 1/2"));

    assert!(run("check part-0.jsonl part-1.jsonl", folder, 0).0.contains("promises kept"));
    let history = std::fs::read_to_string(folder.join("part-1.jsonl")).unwrap();
    std::fs::write(folder.join("spoiled.jsonl"), history.replacen(r#""saved""#, r#""refused""#, 1)).unwrap();
    assert!(run("check part-0.jsonl spoiled.jsonl", folder, 1).0.contains("RefusedButApplied"));
}

#[test]
fn the_demo_keeps_the_promises_through_a_killed_server() {
    let (summary, story) = run("demo", Path::new("."), 0);
    assert!(story.contains("killing") && story.contains("all its replicas again"), "{story}");
    assert!(summary.contains("step wait") && summary.contains("promises kept"), "{summary}");
}
