//! `up` and `tables`, when all is well.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Cluster, ROWS, embedps, wait_until};

/// Runs `embedps up` until it has printed its addresses.
fn up(temporary: &Path) -> (Child, String) {
    let mut command = embedps("up --nodes 3 --shards 2 --port 0");
    command.env("TMPDIR", temporary).env("EMBEDPS_MARK_DIR", temporary);
    let mut up = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines().map(Result::unwrap);
    let addresses = lines.find_map(|line| Some(line.strip_prefix("export EMBEDPS_ADDRESS=")?.to_owned()));
    (up, addresses.expect("it prints its addresses"))
}

fn none_listens(addresses: &str) -> bool {
    addresses.split(',').all(|address| TcpStream::connect(address).is_err())
}

#[test]
fn up_leaves_nothing_behind() {
    let temporary = tempfile::tempdir_in("/dev/shm").unwrap();
    let (mut up, addresses) = up(temporary.path());
    let verified = embedps("verify --address").arg(&addresses).output().unwrap();
    kill_process(Pid::from_child(&up), Signal::INT).unwrap();
    assert!(up.wait().unwrap().success() && verified.status.success());
    assert!(none_listens(&addresses));
    assert_eq!(temporary.path().read_dir().unwrap().count(), 0);
}

#[test]
fn its_nodes_end_even_if_up_is_killed() {
    let temporary = tempfile::tempdir_in("/dev/shm").unwrap();
    let (mut up, addresses) = up(temporary.path());
    up.kill().unwrap();
    up.wait().unwrap();
    wait_until(|| none_listens(&addresses), || "a node still listens".into());
}

#[test]
fn tables_are_listed_and_dropped() {
    let cluster = Cluster::start(2, "--replicas 1 --durability memory");
    cluster.push();
    cluster.wait_for(|status| status["tables"][0]["rows"] == ROWS);
    assert!(cluster.succeeds("tables").contains("counts"));
    cluster.succeeds("tables drop counts");
    assert!(!cluster.succeeds("tables").contains("counts"));
    cluster.push();
    cluster.assert_pushes(1);
}
