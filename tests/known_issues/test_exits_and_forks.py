"""Signals and forks at moments that tests/test_processes.py does not have."""

import subprocess
import sys

import pytest

from cluster import PATIENCE_S, Cluster, StartCluster

# Its push waits for a paused node when a signal asks it to end, as a scheduler's SIGTERM does.
TERMINATED = """
import os, signal, sys, time, numpy as np, embedps
client = embedps.connect()
table = client.table("t", dim=1)
os.kill(int(sys.argv[1]), signal.SIGSTOP)
time.sleep(0.5)
table.push([7], np.ones((1, 1), np.float32))
handler = signal.default_int_handler if sys.argv[2] == "control" else lambda *_: sys.exit(0)
signal.signal(signal.SIGALRM, handler)
signal.alarm(2)
"""
DAEMON = """
import os, sys, embedps
table = embedps.connect().table("t", dim=1)
if not os.fork():
    if sys.argv[1] != "control":
        os.closerange(3, 1 << 16)
    table.pull([7])
    os._exit(0)
sys.exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


def run(cluster: Cluster, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-c", *arguments]
    return subprocess.run(
        command, env=cluster.environment, capture_output=True, text=True, timeout=PATIENCE_S
    )


@pytest.mark.open_bug("A lost push can leave the exit code at 0", always=False)
@pytest.mark.parametrize("handler", ["control", "sys.exit"])
def test_a_signal_during_the_last_flush_does_not_hide_the_loss(
    start_cluster: StartCluster, handler: str
) -> None:
    """`KeyboardInterrupt` leads to a warning and exit code 1, and `SystemExit` to neither."""
    cluster = start_cluster(1, shards=1, replicas=1)
    (node,) = cluster.nodes
    assert node.process
    done = run(cluster, TERMINATED, str(node.process.pid), handler)
    node.resume()
    with cluster.connect() as client:
        is_saved = client.table("t", timeout=PATIENCE_S).stats(PATIENCE_S)["rows"] == 1
    assert is_saved or done.returncode != 0, "a push is lost, and the process has exited with 0"


@pytest.mark.open_bug("A few valid inputs are mishandled", always=False)
@pytest.mark.parametrize("child", ["control", "closes its descriptors"])
def test_a_child_reconnects_without_its_parents_descriptors(start_cluster: StartCluster, child: str) -> None:
    """A daemon closes what it has inherited, and can then start no runtime."""
    done = run(start_cluster(1, shards=1, replicas=1), DAEMON, child)
    assert done.returncode == 0, f"the child cannot reconnect: {done.stderr.splitlines()[-1]}"
